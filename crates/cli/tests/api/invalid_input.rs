//! Invalid input gets an error that names it, and changes nothing.

use reqwest::Method;
use serde_json::json;
use trackmesh_protocol::limits::{MAX_REQUEST_BYTES, MAX_SHOW_FILE_BYTES};

use crate::fixture::{Cluster, EXAMPLE_SHOW, assert_contains, send_request};

#[tokio::test]
async fn invalid_requests_change_nothing() {
    let cluster = Cluster::start().await;
    let initial_state = cluster.read_saved_state().await;
    let valid = json!({"op": "add_host", "host": "guest"});
    let build_change = |operation| json!({"operations": [valid, operation]}).to_string();
    let subscribe =
        |track| build_change(json!({"op": "subscribe", "host": "host-00", "track": track}));
    let build_edit = |track, operation| json!({"track": track, "operation": operation}).to_string();
    let negative_bitrate =
        json!({"op": "update_track", "track": "host-00/game", "bitrate_bps": -5});
    let wide_mask = json!({"type": "mask", "x": 0.5, "y": 0, "width": 0.75, "height": 1});
    let stale_change = json!({"operations": [valid], "expected_version": 1});
    let two_targets = r#"{"track": "host-00/game", "offset_us": 1, "target_timestamp_us": 2, "operation": {"type": "blank"}}"#;
    for (path, body, expected_status, expected_detail) in [
        ("changes", subscribe("host-01/unknown"), 422, "track=\"host-01/unknown\""),
        ("changes", subscribe("host-00/game"), 422, "is published by host=\"host-00\""),
        ("changes", stale_change.to_string(), 409, "expected_version=1"),
        (
            "changes",
            build_change(negative_bitrate),
            422,
            "operations[1].bitrate_bps=-5 must be an integer of at least 0",
        ),
        ("changes", build_change(json!({"op": "rename"})), 422, "op=\"rename\" must be one of"),
        ("changes", r#"{"operations": []}"#.into(), 422, "operations has 0 elements"),
        ("changes", r#"{"operations": ["#.into(), 400, "line 1"),
        (
            "changes",
            format!(r#"{{"operations": [{{"a": {}"#, "[".repeat(100_000)),
            400,
            "recursion",
        ),
        ("changes", " ".repeat(MAX_REQUEST_BYTES + 1), 413, "8388608 bytes"),
        ("changes?dryrun=true", subscribe("host-01/voice"), 400, "dryrun is not a known field"),
        (
            "changes?dry_run=1",
            subscribe("host-01/voice"),
            400,
            "dry_run=\"1\" must be true or false",
        ),
        ("/v1/sessions/other/changes", subscribe("host-01/voice"), 404, "session=\"other\""),
        ("edits", build_edit("host-00/unknown", json!({"type": "blank"})), 422, "host-00/unknown"),
        ("edits", build_edit("host-00/game", json!({"type": "mute"})), 422, "type=\"mute\""),
        ("edits", build_edit("host-00/game", wide_mask), 422, "width=0.75"),
        ("edits", two_targets.into(), 422, "offset_us=1"),
        ("scenes/intro/take", String::new(), 422, "\"intro\""),
        ("invitations", r#"{"host": "guest"}"#.into(), 404, "host=\"guest\""),
        ("/v1/sessions", r#"{"name": "show"}"#.into(), 409, "session=\"show\""),
        ("/v1/sessions", r#"{"name": "a/b"}"#.into(), 422, "session=\"a/b\""),
        ("/v1/tokens", r#"{"name": "mika", "role": "crew"}"#.into(), 422, "requires a session"),
        (
            "changes",
            build_change(json!({"op": "add_host", "host": "ｇuest"})),
            422,
            "\"guest\" already exists",
        ),
        (
            "changes",
            build_change(json!({"op": "add_host", "host": "\u{200b}"})),
            422,
            "a visible character",
        ),
        ("manifest", String::new(), 405, "method=POST"),
        ("/v2/sessions", String::new(), 404, "/v2/sessions"),
    ] {
        let (status, problem) = cluster.post_body(path, body).await;
        assert_contains(problem["detail"].as_str().unwrap(), expected_detail);
        assert_eq!(status, expected_status, "problem={problem}");
    }
    let request = cluster.build_request(Method::GET, "edits/first", &cluster.description.token.0);
    assert_eq!(send_request(request).await.0, 400);
    assert_eq!(cluster.read_saved_state().await, initial_state);
}

#[tokio::test]
async fn invalid_show_files_change_nothing() {
    let cluster = Cluster::start().await;
    let initial_state = cluster.read_saved_state().await;
    let example = std::fs::read_to_string(EXAMPLE_SHOW).unwrap().replace("64 kbps", "96 kbps");
    let arguments = ["manifest", "apply", "invalid.toml", "--prune"];
    cluster.assert_command_fails(&arguments, "cannot read \"invalid.toml\"");
    let file = std::fs::File::create(cluster.directory.path().join("invalid.toml")).unwrap();
    file.set_len(MAX_SHOW_FILE_BYTES as u64 + 1).unwrap();
    cluster.assert_command_fails(&arguments, "exceeds the limit");
    for (contents, expected_message) in [
        (Vec::new(), "is empty"),
        (b"[hosts.\x82\xb3]".to_vec(), "save it as UTF-8"),
        (example.replace("[hosts.host-00]", "[hosts.host-00").into(), "line 4"),
        (example.replace("3 Mbps", "3 MB/s").into(), "\"3 MB/s\""),
        (
            example.replace("host-01/camera", "host-01/cam").into(),
            "subscribe host-00 to host-01/cam",
        ),
    ] {
        std::fs::write(cluster.directory.path().join("invalid.toml"), contents).unwrap();
        cluster.assert_command_fails(&arguments, expected_message);
    }
    assert_eq!(cluster.read_saved_state().await, initial_state);
}

#[tokio::test]
async fn a_node_whose_port_is_in_use_exits_without_fencing_the_running_one() {
    let cluster = Cluster::start().await;
    let initial_state = cluster.read_saved_state().await;
    for argv in [&cluster.description.directors[0].argv, &cluster.description.hosts[0].argv] {
        cluster
            .assert_command_fails(&Vec::from_iter(argv[1..].iter().map(String::as_str)), "in use");
    }
    assert_eq!(cluster.get_json("status").await["hosts"][0]["incarnation"], 1);
    assert_eq!(cluster.read_saved_state().await, initial_state);
}
