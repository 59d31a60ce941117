//! `status --follow` omits nothing when its feed is interrupted.

use std::process::Stdio;

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::fixture::{Cluster, WAIT_TIMEOUT};

/// Dropping the future closes its connections.
async fn forward_connections(listener: &TcpListener, address: &str) -> ! {
    let mut tasks = JoinSet::new();
    loop {
        let (mut client, _) = listener.accept().await.unwrap();
        let mut server = TcpStream::connect(address).await.unwrap();
        tasks.spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut server).await });
    }
}

#[tokio::test]
async fn changes_edits_and_host_states_during_an_interruption_are_printed() {
    let cluster = Cluster::start().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("--director=http://{}", listener.local_addr().unwrap());
    let mut command =
        cluster.build_command(&["status", "--follow", "--json", "--timeout=60s", &url]);
    command.env_remove("TRACKMESH_CLUSTER").env("TRACKMESH_TOKEN", &cluster.description.token.0);
    let mut command = tokio::process::Command::from(command);
    let mut follower = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let address = cluster.description.directors[0].api_url.trim_start_matches("http://");
    // The follower reaches the director only during this call.
    let mut wait_for_lines = async |expected_values: &[(&str, &str)]| {
        let read_lines = async {
            for (pointer, expected) in expected_values {
                let mut value = Value::Null;
                while value.pointer(pointer).is_none_or(|value| value != expected) {
                    value = lines.next_line().await.unwrap().unwrap().parse().unwrap();
                }
            }
        };
        tokio::select! {
            result = tokio::time::timeout(WAIT_TIMEOUT, read_lines) => result.unwrap(),
            never = forward_connections(&listener, address) => never,
        }
    };
    wait_for_lines(&[("/type", "synchronized")]).await;
    cluster.run_text(&["manifest", "take", "finale"]);
    cluster.run_text(&["edit", "blank", "host-00/game"]);
    cluster.run_text(&["session", "uninvite", "host-02"]);
    wait_for_lines(&[
        ("/operations/0/op", "take_scene"),
        ("/operation/type", "blank"),
        ("/hosts/2/state", "revoked"),
    ])
    .await;
    cluster.run_text(&["session", "end", "show"]);
    wait_for_lines(&[("/type", "session_ended")]).await;
}
