use std::future::{pending, ready};

use trackmesh_host::{Host, HostOptions, TraceRecord};
use trackmesh_host_core::TraceEvent;
use trackmesh_protocol::control::*;
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::operation::Operation;

use crate::fixture::*;

async fn assert_next_version(events: &mut reqwest::Response, expected_version: u64) {
    let chunk = run_with_timeout(events.chunk()).await.unwrap().unwrap();
    let expected = format!(r#"data: {{"type":"manifest_applied","version":{expected_version}}}"#);
    assert_eq!(String::from_utf8_lossy(&chunk).trim(), expected);
}

#[tokio::test]
async fn a_host_resumes_on_the_next_replica_and_exits_when_rejected() {
    let replicas = [MockDirector::bind().await, MockDirector::bind().await];
    let mut options = replicas[0].build_options("alice");
    options.invitation.director_urls.push(replicas[1].url());
    let host = TestHost::start(options).await;
    let mut events = host.fetch_path("/v1/events").await;
    let (mut connection, other_replica) = tokio::select! {
        connection = replicas[0].accept_host() => (connection, &replicas[1]),
        connection = replicas[1].accept_host() => (connection, &replicas[0]),
    };
    let snapshot = build_snapshot(&[&connection]);
    connection.admit_host(snapshot.clone()).await;
    assert_next_version(&mut events, 1).await;
    drop(connection);

    let mut connection = other_replica.accept_host().await;
    let timestamp = snapshot.timestamp;
    assert_eq!(
        connection.hello.intent,
        HelloIntent::Resume(Checkpoint {
            incarnation: Incarnation(1),
            revision: 1,
            manifest_version: 1,
            timestamp,
            ..Checkpoint::default()
        })
    );
    connection.admit_host(snapshot).await;
    let operations = [Operation::RemoveHost { host: "bob".into() }].into();
    let update = SessionUpdate::ManifestChanged { version: 2, operations };
    connection
        .send_message(DirectorMessage::Update {
            revision: 2,
            timestamp,
            update,
            proof: Default::default(),
        })
        .await;
    assert_next_version(&mut events, 2).await;
    let metrics = host.fetch_path("/metrics").await.text().await.unwrap();
    assert!(metrics.contains("\ntrackmesh_host_manifest_version 2\n"), "{metrics}");
    assert!(metrics.contains("\ntrackmesh_host_published_frames_total 0\n"), "{metrics}");

    connection.send_message(DirectorMessage::Rejected(Rejection::Removed)).await;
    let error = run_with_timeout(host.host.run_until(pending())).await.unwrap_err();
    assert_eq!(error.downcast_ref(), Some(&Rejection::Removed));
}

#[tokio::test]
async fn shutdown_reports_the_leave_and_completes_the_trace() {
    let directory = tempfile::tempdir().unwrap();
    let session = TestSession::start(|options| {
        options.trace_file = Some(directory.path().join(&options.invitation.host));
    })
    .await;
    run_with_timeout(session.bob.host.run_until(ready(()))).await.unwrap();
    assert!(
        run_with_timeout(session.bob_reports)
            .await
            .unwrap()
            .iter()
            .any(|report| matches!(report, HostReport::Left(_)))
    );

    let trace = std::fs::read_to_string(directory.path().join("bob")).unwrap();
    let mut records = trace.lines().map(|line| serde_json::from_str::<TraceRecord>(line).unwrap());
    assert!(
        records
            .any(|record| matches!(record.event, TraceEvent::Joined { name, .. } if name == "bob"))
    );
}

#[tokio::test]
async fn invalid_options_are_refused_by_name() {
    let valid = MockDirector::bind().await.build_options("alice");
    let occupied = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let listen_address = occupied.local_addr().unwrap();
    let advertised_addresses = vec!["0.0.0.0:7000".parse().unwrap()];
    let mut invitation = valid.invitation.clone();
    invitation.director_urls = vec!["localhost:7400".into()];
    for (options, expected_text) in [
        (HostOptions { listen_address, ..valid.clone() }, &*listen_address.to_string()),
        (HostOptions { advertised_addresses, ..valid.clone() }, "address=0.0.0.0:7000"),
        (HostOptions { uplink_limit_bps: Some(25), ..valid.clone() }, "uplink_limit_bps=25"),
        (HostOptions { invitation, ..valid }, r#"director_url="localhost:7400""#),
    ] {
        let error = Host::start(options).await.err().unwrap().to_string();
        assert!(error.contains(expected_text), "{error}");
    }
}
