//! `manifest apply` keeps what is on air, and reports what it saved.

use serde_json::{Value, json};
use trackmesh_protocol::limits::MAX_REQUEST_BYTES;

use crate::fixture::{Cluster, EXAMPLE_SHOW, assert_contains, wait_until};

/// Writes the example as `edit` changes it, and returns the command that applies it.
fn prepare_apply<'a>(
    cluster: &Cluster,
    edit: impl Fn(&str) -> String,
    options: &[&'a str],
) -> Vec<&'a str> {
    let text = edit(&std::fs::read_to_string(EXAMPLE_SHOW).unwrap());
    std::fs::write(cluster.directory.path().join("show.toml"), text).unwrap();
    [&["manifest", "apply", "show.toml"], options].concat()
}

fn remove_scenes(text: &str) -> String {
    text.split_once("[scenes.").unwrap().0.to_owned()
}

fn export_host(cluster: &Cluster, host: &str) -> Value {
    cluster.run_json(&["manifest", "export"])["hosts"][host].take()
}

#[tokio::test]
async fn a_track_of_the_live_scene_is_removed_only_with_leave_scene() {
    let cluster = Cluster::start().await;
    cluster.run_text(&["manifest", "take", "finale"]);
    let initial_state = cluster.read_saved_state().await;
    let rename = |text: &str| remove_scenes(text).replace("game", "screen");
    cluster.assert_command_fails(&prepare_apply(&cluster, rename, &[]), "track=\"host-00/game\"");
    assert_eq!(cluster.read_saved_state().await, initial_state);
    cluster.run_text(&prepare_apply(&cluster, rename, &["--leave-scene"]));
    assert_contains(&export_host(&cluster, "host-02").to_string(), "host-00/screen");
    let manifest = cluster.get_json("manifest").await;
    assert!(manifest["current_scene"].is_null() && manifest["scenes"]["finale"].is_object());
}

#[tokio::test]
async fn a_host_stays_on_a_scene_that_is_pruned_or_that_other_hosts_leave() {
    let cluster = Cluster::start().await;
    cluster.run_text(&["manifest", "take", "finale"]);
    let expected = export_host(&cluster, "host-02");
    cluster.run_text(&prepare_apply(&cluster, |_| "[hosts.guest]".into(), &["--leave-scene"]));
    assert_eq!(cluster.get_json("manifest").await["current_scene"], "finale");
    for _ in 0..2 {
        cluster.run_text(&prepare_apply(&cluster, remove_scenes, &["--prune"]));
        assert_eq!(export_host(&cluster, "host-02"), expected);
    }
}

#[tokio::test]
async fn an_export_changes_the_hosts_of_a_removed_scene() {
    let cluster = Cluster::start().await;
    cluster.run_text(&["manifest", "take", "finale"]);
    cluster.run_text(&prepare_apply(&cluster, remove_scenes, &["--prune"]));
    let slot_name = export_host(&cluster, "host-02")["layout"]["slots"][0]["name"].to_string();
    let exported = cluster.run_text(&["manifest", "export"]);
    cluster.run_text(&prepare_apply(&cluster, |_| exported.replace(&slot_name, "\"stage\""), &[]));
    assert_eq!(export_host(&cluster, "host-02")["layout"]["slots"][0]["name"], "stage");
}

#[tokio::test]
async fn a_host_that_the_current_scene_gains_keeps_its_composition() {
    let cluster = Cluster::start().await;
    let subscriptions = json!({"subscriptions": [{"track": "host-00/game"}]});
    let change = json!({"operations": [
        {"op": "take_scene", "name": "finale"},
        {"op": "add_host", "host": "guest"},
        {"op": "subscribe", "host": "guest", "track": "host-00/game"},
        {"op": "set_scene", "name": "finale", "scene": {"hosts": {"guest": subscriptions}}},
    ]});
    assert_eq!(cluster.post_body("changes", change).await.0, 200);
    let expected = export_host(&cluster, "guest");
    cluster.run_text(&prepare_apply(&cluster, |_| "[hosts.guest]".into(), &[]));
    assert_eq!(export_host(&cluster, "guest"), expected);
}

#[tokio::test]
async fn leave_scene_with_a_file_of_only_scenes_applies_to_all_hosts() {
    let cluster = Cluster::start().await;
    cluster.run_text(&["manifest", "take", "finale"]);
    cluster.run_text(&prepare_apply(&cluster, |_| "[scenes.empty]".into(), &["--leave-scene"]));
    let manifest = cluster.get_json("manifest").await;
    assert!(manifest["current_scene"].is_null() && manifest["hosts_on_scene"].is_null());
}

#[tokio::test]
async fn two_clears_of_one_edit_do_not_hide_another_edit() {
    let cluster = Cluster::start().await;
    let submit_edit = async |operation: &Value, offset_us: Option<u64>| {
        let edit = json!({"track": "host-00/game", "operation": operation, "offset_us": offset_us});
        cluster.post_body("edits", edit).await
    };
    let blank = json!({"type": "blank"});
    submit_edit(&blank, None).await;
    // The second clear is valid only before the target of the first.
    wait_until(async || {
        let clear = json!({"type": "clear", "edit_id": submit_edit(&blank, None).await.1["id"]});
        submit_edit(&clear, Some(1_000_000)).await;
        submit_edit(&clear, None).await.0 == 200
    })
    .await;
    // Lets both targets pass. The refusal is expected at any time.
    tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
    let rename = |text: &str| text.replace("game", "screen");
    cluster.assert_command_fails(&prepare_apply(&cluster, rename, &[]), "--end-edits");
}

#[tokio::test]
async fn a_track_with_an_uncleared_edit_is_removed_only_with_end_edits() {
    let cluster = Cluster::start().await;
    cluster.run_text(&["edit", "blank", "host-00/game"]);
    let initial_state = cluster.read_saved_state().await;
    let rename = |text: &str| text.replace("game", "screen");
    cluster.assert_command_fails(&prepare_apply(&cluster, rename, &[]), "--end-edits");
    cluster.assert_command_fails(&prepare_apply(&cluster, rename, &["--dry-run"]), "--end-edits");
    let remove_hosts = prepare_apply(&cluster, |_| "[hosts]".into(), &["--prune"]);
    cluster.assert_command_fails(&remove_hosts, "track=\"host-00/game\"");
    assert_eq!(cluster.read_saved_state().await, initial_state);
    cluster.run_text(&prepare_apply(&cluster, rename, &["--end-edits"]));
}

#[tokio::test]
async fn a_repeated_apply_returns_its_first_result() {
    let cluster = Cluster::start().await;
    let cases = [
        ("2 Mbps", &["--idempotency-key=a", "--expected-version=2"][..]),
        ("4 Mbps", &["--idempotency-key=b"]),
    ];
    for (bitrate, options) in cases {
        let arguments = prepare_apply(&cluster, |text| text.replace("3 Mbps", bitrate), options);
        let version = cluster.run_json(&arguments)["version"].take();
        assert_eq!(cluster.run_json(&arguments)["version"], version);
        cluster.run_text(&["manifest", "subscribe", "host-02", "host-01/camera"]);
        let expected_state = cluster.read_saved_state().await;
        assert_eq!(cluster.run_json(&arguments), json!({"version": version, "operations": []}));
        assert_eq!(cluster.read_saved_state().await, expected_state);
    }
    let other_file = prepare_apply(&cluster, str::to_owned, &["--idempotency-key=b"]);
    cluster.assert_command_fails(&other_file, "idempotency_key_reused");
}

#[tokio::test]
async fn a_key_of_an_ended_session_is_not_reported_as_saved() {
    let cluster = Cluster::start().await;
    let arguments =
        prepare_apply(&cluster, str::to_owned, &["--session=friday", "--idempotency-key=setup"]);
    cluster.run_text(&["session", "create", "friday"]);
    cluster.run_text(&arguments);
    cluster.run_text(&["session", "end", "friday"]);
    cluster.run_text(&["session", "create", "friday"]);
    cluster.assert_command_fails(&arguments, "which has ended; use a new key");
}

#[tokio::test]
async fn a_show_file_may_exceed_the_limit_of_a_request() {
    let cluster = Cluster::start().await;
    let add_comment = |text: &str| format!("{text}{}", "#".repeat(MAX_REQUEST_BYTES));
    assert_contains(
        &cluster.run_text(&prepare_apply(&cluster, add_comment, &[])),
        "changes nothing",
    );
}

#[tokio::test]
async fn a_change_for_an_ended_session_is_refused_by_its_successor() {
    let cluster = Cluster::start().await;
    cluster.run_text(&["session", "create", "friday"]);
    let change = json!({
        "operations": [{"op": "add_host", "host": "aoi"}],
        "expected_created_at_us": cluster.get_json("/v1/sessions/friday/status").await["created_at_us"],
    });
    assert_eq!(cluster.post_body("/v1/sessions/friday/changes", &change).await.0, 200);
    cluster.run_text(&["session", "end", "friday"]);
    cluster.run_text(&["session", "create", "friday"]);
    assert_eq!(cluster.post_body("/v1/sessions/friday/changes", &change).await.0, 409);
}

#[tokio::test]
async fn a_viewer_may_apply_a_file_only_if_it_changes_nothing() {
    let cluster = Cluster::start().await;
    let viewer = json!({"name": "viewer", "role": "viewer", "session": "show"});
    let (_, reply) = cluster.post_body("/v1/tokens", viewer).await;
    let apply_file = |edit: fn(&str) -> String| {
        let mut command = cluster.build_command(&prepare_apply(&cluster, edit, &[]));
        command.env("TRACKMESH_TOKEN", reply["token"].as_str().unwrap()).output().unwrap()
    };
    let output = apply_file(str::to_owned);
    assert!(output.status.success(), "output={output:?}");
    let output = apply_file(|text| format!("{text}\n[hosts.guest]\n"));
    assert_contains(&String::from_utf8_lossy(&output.stderr), "needs role=crew");
}

#[tokio::test]
async fn a_take_accepts_each_body_without_fields() {
    let cluster = Cluster::start().await;
    for body in ["", "{}", "null"] {
        assert_eq!(cluster.post_body("scenes/finale/take", body).await.0, 200, "body={body:?}");
    }
}
