//! When `trackmesh monitor` continues, and when it ends.

use std::process::Stdio;

use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::fixture::{Cluster, WAIT_TIMEOUT, send_request, wait_until};

async fn wait_for_state(cluster: &Cluster, name: &Value, state: &str) {
    wait_until(async || {
        let status = cluster.get_json("status").await;
        let mut hosts = status["hosts"].as_array().unwrap().iter();
        hosts.any(|host| host["host"] == *name && host["state"] == state)
    })
    .await;
}

/// Returns the process and the name of its host, once that has joined.
async fn start_monitor(cluster: &Cluster, token: &str) -> (Child, Value) {
    let arguments = ["monitor", "--no-browser", "--json", "--listen=127.0.0.1:0"];
    let mut process = Command::from(cluster.build_command(&arguments))
        .env("TRACKMESH_TOKEN", token)
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let line = BufReader::new(process.stdout.take().unwrap()).lines().next_line().await.unwrap();
    let name = serde_json::from_str::<Value>(&line.unwrap()).unwrap()["host"].take();
    wait_for_state(cluster, &name, "up").await;
    (process, name)
}

async fn assert_process_fails(mut process: Child) {
    let status = tokio::time::timeout(WAIT_TIMEOUT, process.wait()).await.unwrap().unwrap();
    assert_eq!(status.code(), Some(1));
}

#[tokio::test]
async fn a_monitor_returns_if_another_has_removed_it_but_not_if_the_crew_has() {
    let cluster = Cluster::start().await;
    let (process, name) = start_monitor(&cluster, &cluster.description.token.0).await;
    let removal = json!({"op": "remove_host", "host": name});
    let addition = json!({"op": "add_host", "host": "monitor-2", "role": "monitor"});
    assert_eq!(
        cluster.post_body("changes", json!({"operations": [removal, addition]})).await.0,
        200
    );
    wait_for_state(&cluster, &name, "up").await;
    assert_eq!(cluster.post_body("changes", json!({"operations": [removal]})).await.0, 200);
    assert_process_fails(process).await;
}

#[tokio::test]
async fn a_monitor_ends_with_its_token() {
    let cluster = Cluster::start().await;
    let token = cluster.run_text(&["session", "tokens", "create", "mika", "--role=crew"]);
    let (process, _) = start_monitor(&cluster, &token).await;
    let token = &cluster.description.token.0;
    let revocation = cluster.build_request(Method::DELETE, "/v1/tokens/mika", token);
    assert_eq!(send_request(revocation).await.0, 204);
    assert_process_fails(process).await;
}

#[cfg(unix)]
#[tokio::test]
async fn a_monitor_ends_with_the_token_of_the_group_file() {
    let cluster = Cluster::start().await;
    let (director, token) = (&cluster.description.directors[0], &cluster.description.token);
    let (process, _) = start_monitor(&cluster, &token.0).await;
    let kill = format!("kill -KILL {}", director.pid);
    assert!(Command::new("sh").args(["-c", &kill]).status().await.unwrap().success());
    let group_file =
        director.argv.iter().skip_while(|word| *word != "--group-file").nth(1).unwrap();
    let text = std::fs::read_to_string(group_file).unwrap();
    let replaced = text.replace(&hex::encode(token.compute_hash().0), &"0".repeat(64));
    assert_ne!(replaced, text);
    std::fs::write(group_file, replaced).unwrap();
    // A start fails until the killed process has released its data directory.
    let run_director = async {
        let mut command = Command::new(&director.argv[0]);
        command.args(&director.argv[1..]).stderr(Stdio::null()).kill_on_drop(true);
        while !command.status().await.unwrap().success() {}
    };
    tokio::select! {
        () = run_director => panic!("the director has exited"),
        () = assert_process_fails(process) => {}
    }
}

#[cfg(unix)]
#[tokio::test]
async fn monitors_that_start_together_all_remove_one_that_has_crashed() {
    let cluster = Cluster::start().await;
    let token = &cluster.description.token.0;
    let (mut process, name) = start_monitor(&cluster, token).await;
    process.kill().await.unwrap();
    wait_for_state(&cluster, &name, "down").await;
    futures_util::future::join_all((0..4).map(|_| start_monitor(&cluster, token))).await;
}
