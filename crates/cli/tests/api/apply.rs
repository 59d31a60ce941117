//! `manifest apply` keeps what is on air, and reports what it saved.

use serde_json::{Value, json};
use trackmesh_protocol::limits::MAX_REQUEST_BYTES;

use crate::fixture::{Cluster, EXAMPLE_SHOW, assert_contains};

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
