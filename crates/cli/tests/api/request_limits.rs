//! A request is bounded before it enters the log, and one within the limits is served.

use futures_util::future::select_all;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::{Cluster, assert_contains, send_request, wait_until};

/// NFKC expands it to 18 characters.
const LIGATURE: &str = "\u{fdfa}";

fn create_layout(slot_prefix: &str) -> Value {
    json!({"slots": Vec::from_iter((0..128).map(|index| json!({"name": format!("{slot_prefix}{index}")})))})
}

/// A request that enters the log uses up its key, even if it is refused.
#[tokio::test]
async fn oversized_requests_are_refused_before_the_log() {
    let cluster = Cluster::start().await;
    let name = LIGATURE.repeat(200);
    let set_layout = |prefix: &str| json!({"op": "set_layout", "host": "host-00", "layout": create_layout(prefix)});
    let scene = json!({"hosts": {"host-00": {"layout": create_layout("")}}});
    let scenes =
        (0..500).map(|index| json!({"op": "set_scene", "name": index.to_string(), "scene": scene}));
    let scans = [
        json!({"op": "add_track", "track": "host-00/a", "kind": "audio", "bitrate_bps": 1}),
        json!({"op": "remove_track", "track": "host-00/a"}),
    ];
    let changes = [
        (vec![json!({"op": "add_host", "host": name})], "600 UTF-8 bytes"),
        (
            vec![json!({"op": "set_scene", "name": "a", "scene": {"hosts": {&name: {}}}})],
            "600 UTF-8 bytes",
        ),
        (vec![set_layout(&LIGATURE.repeat(41)); 50], "after Unicode normalization"),
        (scenes.chain(scans.into_iter().cycle().take(1000)).collect(), "operations.cost"),
    ];
    let changes =
        changes.map(|(operations, detail)| ("changes", json!({"operations": operations}), detail));
    let other_requests = [
        ("edits", json!({"track": format!("host-00/{name}"), "operation": {"type": "blank"}})),
        ("invitations", json!({"host": name})),
        ("/v1/sessions", json!({"name": name})),
        ("/v1/tokens", json!({"name": name, "role": "administrator"})),
    ];
    let other_requests = other_requests.map(|(path, body)| (path, body, "600 UTF-8 bytes"));
    for (key, (path, body, expected_detail)) in
        changes.into_iter().chain(other_requests).enumerate()
    {
        let post_body = async |body: &Value| {
            let request = cluster.build_request(Method::POST, path, &cluster.description.token.0);
            send_request(request.header("idempotency-key", key).json(body)).await
        };
        let (status, problem) = post_body(&body).await;
        assert_eq!(status, 422, "key={key} problem={problem}");
        assert_contains(problem["detail"].as_str().unwrap(), expected_detail);
        let small_body = match path {
            "changes" => json!({"operations": []}),
            _ => body.to_string().replace(&name, "other").parse().unwrap(),
        };
        assert_ne!(post_body(&small_body).await.1["code"], "idempotency_key_reused", "key={key}");
    }
}

#[tokio::test]
async fn a_body_whose_tree_would_exhaust_memory_is_not_deserialized() {
    let cluster = Cluster::start().await;
    let element = format!("{}0{}", r#"{"":"#.repeat(50), "}".repeat(50));
    let body = format!(
        r#"{{"operation": {{"type": "blank", "a": [{}]}}}}"#,
        vec![element; 15_000].join(",")
    );
    let (status, problem) = cluster.post_body("edits", body).await;
    assert_eq!(status, 422);
    assert_contains(problem["detail"].as_str().unwrap(), "body has too many values");
}

#[tokio::test]
async fn unknown_fields_and_parameters_are_refused_on_every_write() {
    let cluster = Cluster::start().await;
    let initial_state = cluster.read_saved_state().await;
    let create_edit = |mut operation: Value| {
        operation["offset_us"] = json!(60_000_000);
        let body = json!({"track": "host-00/voice", "operation": operation});
        (Method::POST, "edits", body, 422, "operation.offset_us")
    };
    let mute = json!({"track": "host-00/voice", "operation": {"type": "mute"}});
    for (method, path, body, expected_status, parameter) in [
        create_edit(json!({"type": "mute"})),
        create_edit(json!({"type": "blank"})),
        create_edit(json!({"type": "gain", "gain_db": 1})),
        create_edit(json!({"type": "clear", "edit_id": 1})),
        (Method::POST, "edits?dry_run=true", mute, 400, "dry_run"),
        (
            Method::POST,
            "scenes/finale/take",
            json!({"expected_version": 1}),
            422,
            "expected_version",
        ),
        (Method::DELETE, "invitations/host-00", json!({"dry_run": true}), 422, "dry_run"),
        (Method::DELETE, "/v1/sessions/show?dry_run=true", json!({}), 400, "dry_run"),
    ] {
        let request = cluster.build_request(method, path, &cluster.description.token.0);
        let (status, problem) = send_request(request.json(&body)).await;
        assert_eq!(status, expected_status, "path={path} body={body}");
        assert_contains(
            problem["detail"].as_str().unwrap(),
            &format!("{parameter} is not a known field"),
        );
    }
    assert_eq!(cluster.read_saved_state().await, initial_state);
    assert_eq!(cluster.post_body("scenes/finale/take", "{}").await.0, 200);
}

#[tokio::test]
async fn another_spelling_names_the_same_session_or_token() {
    let cluster = Cluster::start().await;
    let token = cluster.run_text(&[
        "session",
        "tokens",
        "create",
        "山田\u{3000}花子",
        "--session",
        "ｓhow",
    ]);
    let show_manifest = ["manifest", "show", "--session", "sｈow", "--token", token.trim()];
    cluster.run_text(&show_manifest);
    cluster.assert_command_fails(
        &["session", "tokens", "create", "administrator\u{200b}"],
        "reserved",
    );
    for _ in 0..2 {
        cluster.run_text(&[
            "session",
            "tokens",
            "revoke",
            "山田 花子",
            "--idempotency-key",
            "revoke",
        ]);
    }
    cluster.assert_command_fails(&show_manifest, "revoked");
    for _ in 0..2 {
        cluster.run_text(&["session", "end", "shｏw", "--idempotency-key", "end"]);
    }
    assert_eq!(cluster.get_json("/v1/sessions").await["sessions"], json!([]));
}

#[tokio::test]
async fn headers_just_over_64_kib_are_refused() {
    let cluster = Cluster::start().await;
    for (value_bytes, expected_status) in [(65_000, 200), (66_000, 431)] {
        let request = cluster.build_request(Method::GET, "/healthz", "");
        let response = request.header("cookie", "a".repeat(value_bytes)).send().await.unwrap();
        assert_eq!(response.status(), expected_status);
    }
}

/// Planning the large show takes seconds.
#[tokio::test]
async fn a_long_dry_run_blocks_no_other_session_and_ends_with_its_request() {
    let cluster = Cluster::start().await;
    cluster.run_text(&["session", "create", "large"]);
    let change = create_show_of_private_hosts();
    let path = "/v1/sessions/large/changes?dry_run=true";
    // The third request ends once it has waited in vain for a worker.
    let (_, _, long_runs) =
        select_all([(); 3].map(|()| Box::pin(cluster.post_body(path, &change)))).await;
    wait_until(async || cluster.post_body("scenes/finale/take?dry_run=true", "").await.0 == 200)
        .await;
    drop(long_runs);
    wait_until(async || cluster.post_body(path, json!({"operations": []})).await.0 == 200).await;
}

fn create_show_of_private_hosts() -> serde_json::Value {
    let relays = (0..25).map(|index| format!("relay-{index}")).flat_map(|host| {
        [
            json!({"op": "add_host", "host": host, "role": "relay"}),
            json!({"op": "update_host", "host": host, "uplink_bps": 100_000_000}),
        ]
    });
    let hosts = (0..220).map(
        |index| json!({"op": "add_host", "host": index.to_string(), "private": index % 10 != 9}),
    );
    let tracks = (0..10).flat_map(|publisher| {
        let track = format!("{publisher}/camera");
        let addition =
            json!({"op": "add_track", "track": track, "kind": "video", "bitrate_bps": 1_500_000});
        let subscribers = (0..220).filter(move |index| *index != publisher);
        [addition].into_iter().chain(subscribers.map(
            move |index| json!({"op": "subscribe", "host": index.to_string(), "track": track}),
        ))
    });
    json!({"operations": Vec::from_iter(relays.chain(hosts).chain(tracks))})
}

/// The body has 3.5 MB, and its stored form 25 MB.
#[tokio::test]
async fn a_change_of_nearly_the_greatest_cost_is_saved() {
    let cluster = Cluster::start().await;
    cluster.run_text(&["session", "create", "large"]);
    let mut operations =
        vec![json!({"op": "set_layout", "host": "a", "layout": create_layout("")}); 1900];
    operations[0] = json!({"op": "add_host", "host": "a"});
    let body = json!({"operations": operations}).to_string();
    wait_until(async || {
        let request = cluster.build_request(
            Method::POST,
            "/v1/sessions/large/changes",
            &cluster.description.token.0,
        );
        send_request(request.header("idempotency-key", "key").body(body.clone())).await.0 == 200
    })
    .await;
}
