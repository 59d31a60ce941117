//! What the directors know of a host's process that has ended without a report.

use std::fs::File;
use std::path::PathBuf;
use std::process::Command;

use serde_json::json;
use tokio::process::Child;
use tokio::time::timeout;
use trackmesh_client::HostClient;
use trackmesh_lab::cluster::reserve_port;
use trackmesh_protocol::keys::Secret;

use crate::fixture::{Cluster, WAIT_TIMEOUT, wait_until};

/// Starts `guest` as another instance, as after a reboot, and waits until it has joined.
async fn start_guest(cluster: &Cluster, launcher: &str, invitation: &str) -> Child {
    let lock_path = cluster.directory.path().join("trackmesh-host.key.lock");
    if lock_path.exists() {
        // A renamed file keeps its inode from being used again.
        std::fs::rename(&lock_path, lock_path.with_extension("old")).unwrap();
    }
    start_guest_process(cluster, launcher, invitation).await
}

async fn start_guest_process(cluster: &Cluster, launcher: &str, invitation: &str) -> Child {
    let port = reserve_port().unwrap();
    let mut command = tokio::process::Command::new("env");
    command.args(["--default-signal=HUP", launcher, env!("CARGO_BIN_EXE_trackmesh"), "host"]);
    command.args(["--uplink-limit=25Mbps", "--listen=127.0.0.1:0", "--invitation", invitation]);
    command.arg("--key-file=trackmesh-host.key");
    command.arg(format!("--api-listen={}", port.address)).current_dir(cluster.directory.path());
    let log = File::options().create(true).append(true).open(get_log_path(cluster)).unwrap();
    command.stderr(log).env("TRACKMESH_LOG", "trackmesh=info");
    let process = command.kill_on_drop(true).spawn().unwrap();
    let client =
        HostClient::new(&format!("http://{}", port.address), Secret("unused".into())).unwrap();
    wait_until(async || client.is_ready().await).await;
    process
}

fn get_log_path(cluster: &Cluster) -> PathBuf {
    cluster.directory.path().join("guest.log")
}

fn send_signal(process: &Child, signal: &str) {
    let arguments = [signal, &process.id().unwrap().to_string()];
    assert!(Command::new("kill").args(arguments).status().unwrap().success());
}

async fn invite_guest(cluster: &Cluster) -> String {
    let operations = json!([
        {"op": "add_host", "host": "guest"},
        {"op": "add_track", "track": "guest/camera", "kind": "video", "bitrate_bps": 100_000},
    ]);
    let body = json!({"operations": operations});
    assert_eq!(cluster.post_body("/v1/sessions/show/changes", body).await.0, 200);
    cluster.run_text(&["session", "invite", "guest"])
}

#[tokio::test]
async fn a_hangup_is_an_exit_that_needs_no_confirmation_and_a_kill_is_not() {
    for (signal, expected) in [("-HUP", "accepted"), ("-KILL", "indeterminate")] {
        let cluster = Cluster::start().await;
        let invitation = invite_guest(&cluster).await;
        let mut process = start_guest(&cluster, "env", invitation.trim()).await;
        // The process cannot report its exit.
        let directors = cluster.description.directors.iter().map(|it| it.pid.to_string());
        let signal_directors = |signal| {
            assert!(
                Command::new("kill")
                    .arg(signal)
                    .args(directors.clone())
                    .status()
                    .unwrap()
                    .success()
            )
        };
        signal_directors("-STOP");
        send_signal(&process, signal);
        let status = timeout(WAIT_TIMEOUT, process.wait()).await;
        signal_directors("-CONT");
        assert_eq!(status.unwrap().unwrap().success(), signal == "-HUP");
        let log = std::fs::read_to_string(get_log_path(&cluster)).unwrap();
        assert_eq!(log.contains("SIGHUP"), signal == "-HUP", "log={log}");
        let _process = start_guest(&cluster, "env", invitation.trim()).await;
        let edit = json!({"track": "guest/camera", "offset_us": 20_000_000, "operation": {"type": "blank"}});
        let (_, body) = cluster.post_body("/v1/sessions/show/edits", edit).await;
        assert_eq!(body["verdict"], expected, "signal={signal} body={body}");
    }
}

#[tokio::test]
async fn a_host_under_nohup_outlives_a_hangup() {
    let cluster = Cluster::start().await;
    let invitation = invite_guest(&cluster).await;
    let mut process = start_guest(&cluster, "nohup", invitation.trim()).await;
    send_signal(&process, "-HUP");
    assert!(timeout(std::time::Duration::from_secs(1), process.wait()).await.is_err());
}

#[tokio::test]
async fn a_restart_proves_the_crash_of_a_process_that_started_beside_its_predecessor() {
    let cluster = Cluster::start().await;
    let invitation = invite_guest(&cluster).await;
    let mut first = start_guest_process(&cluster, "env", invitation.trim()).await;
    let mut second = start_guest_process(&cluster, "env", invitation.trim()).await;
    timeout(WAIT_TIMEOUT, first.wait()).await.unwrap().unwrap();
    second.kill().await.unwrap();
    let _third = start_guest_process(&cluster, "env", invitation.trim()).await;
    let edit =
        json!({"track": "guest/camera", "offset_us": 20_000_000, "operation": {"type": "blank"}});
    let (_, body) = cluster.post_body("/v1/sessions/show/edits", edit).await;
    assert_eq!(body["verdict"], "accepted", "the restart is not recognized: body={body}");
}
