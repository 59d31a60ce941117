//! Every release opens the data directories of earlier ones. Never regenerate a released fixture.
//!
//! An archive holds a one-replica group with test keys, and in `expected.json` the replies that
//! its release gave.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::process::Command;
use trackmesh_lab::cluster::reserve_port;

use crate::fixture::{EXECUTABLE, WAIT_TIMEOUT, send_request};

/// Both the snapshot and the log contain changes, joins, plans, edits and tokens.
#[tokio::test]
async fn a_data_directory_of_release_0_1_opens_whole_and_accepts_changes() {
    check_archive("director-0.1").await;
}

/// The log has refused commands that later rules accept, such as a `mute` after 512 edits, and
/// accepted ones that they refuse, such as the reuse of a refused key and invisible names.
#[tokio::test]
async fn a_log_of_release_0_1_3_replays_by_the_rules_of_that_release() {
    check_archive("director-0.1.3-refusals").await;
}

async fn check_archive(name: &str) {
    let archive = &format!("{}/tests/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let directory = tempfile::tempdir().unwrap();
    assert!(
        Command::new("tar")
            .args(["-xzf", archive])
            .current_dir(&directory)
            .status()
            .await
            .unwrap()
            .success()
    );
    let read_file = |name| std::fs::read_to_string(directory.path().join(name)).unwrap();

    let port = reserve_port().unwrap();
    let _director = Command::new(EXECUTABLE)
        .args([
            "director",
            "--group-file=group.toml",
            "--data-directory=data",
            "--advertise=127.0.0.1:7400",
        ])
        .arg(format!("--listen={}", port.address))
        .current_dir(&directory)
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let client = trackmesh_support::tls::create_http_client_builder(None).build().unwrap();
    let format_url = |path: &str| format!("http://{}{path}", port.address);
    let wait_until_ready = async {
        while !client
            .get(format_url("/readyz"))
            .send()
            .await
            .is_ok_and(|reply| reply.status() == 200)
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(WAIT_TIMEOUT, wait_until_ready).await.unwrap();

    let token = read_file("admin.token").trim().to_owned();
    let expected: BTreeMap<String, Value> =
        serde_json::from_str(&read_file("expected.json")).unwrap();
    assert_eq!(expected.len(), 5);
    for (path, body) in expected {
        let (status, mut reply) =
            send_request(client.get(format_url(&path)).bearer_auth(&token)).await;
        remove_later_fields(&mut reply, &body);
        assert_eq!((status, reply), (200, body), "path={path}");
    }
    let change = json!({"operations": [{"op": "add_host", "host": "new"}]});
    let request =
        client.post(format_url("/v1/sessions/show/changes")).bearer_auth(&token).json(&change);
    assert_eq!(send_request(request).await.0, 200);
}

/// Removes the fields that the release of `expected` did not have. Scenes are keyed by name, so
/// an additional one is a difference.
fn remove_later_fields(reply: &mut Value, expected: &Value) {
    match (reply, expected) {
        (Value::Object(fields), Value::Object(expected)) => fields.retain(|name, value| {
            if name != "scenes"
                && let Some(expected) = expected.get(name)
            {
                remove_later_fields(value, expected);
            }
            expected.contains_key(name)
        }),
        (Value::Array(elements), Value::Array(expected)) => {
            elements
                .iter_mut()
                .zip(expected)
                .for_each(|(value, expected)| remove_later_fields(value, expected));
        }
        _ => {}
    }
}
