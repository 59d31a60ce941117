//! The structured log.

use std::process::{Command, Stdio};

use reqwest::Method;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;
use trackmesh_client::HostClient;
use trackmesh_lab::cluster::reserve_port;
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::Secret;
use trackmesh_support::tls::create_http_client_builder;

use crate::fixture::{Cluster, WAIT_TIMEOUT, assert_contains, send_request, wait_until};
use crate::media::MediaPath;

const DROPPED_LINES_METRIC: &str = "trackmesh_host_log_dropped_lines_total ";

#[test]
fn fatal_error_is_a_json_line_with_any_log_filter() {
    let output = Command::new(env!("CARGO_BIN_EXE_trackmesh"))
        .args("host --invitation invalid --log-format json --log-filter off".split(' '))
        .output()
        .unwrap();
    let line: Value = serde_json::from_slice(&output.stderr).unwrap();
    assert_eq!((output.status.code(), line["level"].as_str()), (Some(1), Some("ERROR")));
    assert_contains(line["fields"]["message"].as_str().unwrap(), "invalid invitation");
}

#[tokio::test]
async fn a_host_whose_log_is_not_read_carries_media_reports_dropped_lines_and_exits() {
    let cluster = Cluster::start().await;
    let description = &cluster.description.hosts[0];
    send_sigterm(description.pid);
    let publisher = cluster.connect_to_host(0);
    wait_until(async || publisher.get_status::<Value>().await.is_err()).await;
    let mut command = tokio::process::Command::new(&description.argv[0]);
    command.args(&description.argv[1..]).stderr(Stdio::piped()).kill_on_drop(true);
    let mut process = command.spawn().unwrap();
    wait_until(async || publisher.get_manifest().await.is_ok()).await;

    let client = create_http_client_builder(None).timeout(WAIT_TIMEOUT).build().unwrap();
    let build_request = |method, path| {
        let url = format!("{}{path}", description.api_url);
        client.request(method, url).bearer_auth(&description.token.0)
    };
    let overflow_log = async || {
        let read_metric = async || {
            let (_, body) = send_request(build_request(Method::GET, "/metrics")).await;
            let mut lines = body.as_str().unwrap().lines();
            lines.find(|line| line.starts_with(DROPPED_LINES_METRIC)).unwrap().to_owned()
        };
        let initial_metric = read_metric().await;
        while read_metric().await == initial_metric {
            // The host logs each refused offer.
            for _ in 0..500 {
                let request = build_request(Method::POST, "/v1/whip").body("v=0");
                let request = request.header("content-type", "application/sdp");
                assert_eq!(send_request(request).await.0, 400);
            }
        }
    };
    overflow_log().await;
    let mut path = MediaPath::connect_hosts(&publisher, &cluster.connect_to_host(1)).await;
    path.transfer_frame(b"while the log is blocked").await;

    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    let read_report =
        async { while !lines.next_line().await.unwrap().unwrap().contains("line_count=") {} };
    timeout(WAIT_TIMEOUT, read_report).await.unwrap();

    overflow_log().await;
    send_sigterm(process.id().unwrap());
    assert!(timeout(WAIT_TIMEOUT, process.wait()).await.unwrap().unwrap().success());
}

#[tokio::test]
async fn the_trace_log_has_no_secret_in_text_or_in_hexadecimal() {
    let cluster = Cluster::start().await;
    let invitation: Invitation =
        cluster.run_text(&["session", "invite", "host-00"]).parse().unwrap();
    let (port, log_path) = (reserve_port().unwrap(), cluster.directory.path().join("trace.log"));
    let mut command =
        cluster.build_command(&["host", "--uplink-limit=25Mbps", "--listen=127.0.0.1:0"]);
    command.arg(format!("--api-listen={}", port.address)).env("TRACKMESH_LOG", "trace");
    command.env("TRACKMESH_INVITATION", invitation.to_string());
    command.stderr(std::fs::File::create(&log_path).unwrap());
    let mut process = tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap();
    let client =
        HostClient::new(&format!("http://{}", port.address), Secret("unused".into())).unwrap();
    wait_until(async || client.is_ready().await).await;
    send_sigterm(process.id().unwrap());
    timeout(WAIT_TIMEOUT, process.wait()).await.unwrap().unwrap();
    let (log, secret) = (std::fs::read_to_string(log_path).unwrap(), &invitation.secret.0);
    assert_contains(&log, "DEBUG");
    assert!(!log.contains(secret) && !log.contains(&hex::encode(secret)));
}

fn send_sigterm(pid: u32) {
    assert!(Command::new("kill").arg(pid.to_string()).status().unwrap().success());
}
