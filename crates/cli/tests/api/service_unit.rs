//! The systemd unit of a host, against the exit statuses of real processes.

use tokio::time::timeout;
use trackmesh_client::HostClient;
use trackmesh_lab::cluster::reserve_port;
use trackmesh_protocol::keys::Secret;

use crate::fixture::{Cluster, WAIT_TIMEOUT, assert_contains, wait_until};

const HOST_UNIT: &str = include_str!("../../../../packaging/systemd/trackmesh-host@.service");

/// A restarted process would be the newer one, and replace its successor.
#[tokio::test]
async fn the_unit_does_not_restart_a_host_that_a_newer_process_has_replaced() {
    let cluster = Cluster::start().await;
    let change = serde_json::json!({"operations": [{"op": "add_host", "host": "guest"}]});
    assert_eq!(cluster.post_body("changes", change).await.0, 200);
    let invitation = cluster.run_text(&["session", "invite", "guest"]);
    let start_host = async |key_file: &str| {
        let port = reserve_port().unwrap();
        let mut command =
            cluster.build_command(&["host", "--uplink-limit=25Mbps", "--listen=127.0.0.1:0"]);
        command.args(["--key-file", key_file, "--api-listen", &port.address.to_string()]);
        command.env("TRACKMESH_INVITATION", invitation.trim());
        let process = tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap();
        let client =
            HostClient::new(&format!("http://{}", port.address), Secret("unused".into())).unwrap();
        wait_until(async || client.is_ready().await).await;
        process
    };
    let mut replaced = start_host("first.key").await;
    let directory = cluster.directory.path();
    std::fs::copy(directory.join("first.key"), directory.join("spare.key")).unwrap();
    let _spare = start_host("spare.key").await;

    let status = timeout(WAIT_TIMEOUT, replaced.wait()).await.unwrap().unwrap();
    assert_contains(HOST_UNIT, &format!("\nRestartPreventExitStatus={}\n", status.code().unwrap()));
}
