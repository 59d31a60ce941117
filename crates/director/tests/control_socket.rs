//! The control WebSocket of a single replica, on a real socket and disk.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{SinkExt, StreamExt};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};
use trackmesh_director::driver::Driver;
use trackmesh_director::group::{GroupFile, NewGroup};
use trackmesh_director::platform::page_cache::{CachedFile, Device, FileWrite};
use trackmesh_director::platform::{Platform, SystemPlatform};
use trackmesh_director::server::{ReplicaServer, ServerConfig};
use trackmesh_director_core::{Action, CrewRequest, DirectorState, SessionId};
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::control::DirectorMessage::{self, *};
use trackmesh_protocol::control::{
    CONTROL_PATH, Checkpoint, Hello, HelloIntent, HostMessage, HostReport, InstanceId, Rejection,
};
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::keys::{PublicKey, Secret};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

type Socket = WebSocketStream<MaybeTlsStream<tokio::net::TcpStream>>;

/// The replica has the session `show`, whose host `a` has the invitation `valid`.
async fn start_replica(directory: &std::path::Path) -> (Driver, SocketAddr) {
    start_replica_on_platform(directory, &SystemPlatform).await
}

async fn start_replica_on_platform(
    directory: &std::path::Path,
    platform: &'static dyn Platform,
) -> (Driver, SocketAddr) {
    // Bound but not listening, which keeps other tests off the port until the replica has it.
    let reservation = tokio::net::TcpSocket::new_v4().unwrap();
    reservation.set_reuseaddr(true).unwrap();
    reservation.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listen_address = reservation.local_addr().unwrap();
    let files = NewGroup {
        group_file: directory.join("group"),
        token_file: directory.join("token"),
        data_directory: directory.join("data"),
        replicas: vec![listen_address.to_string()],
    };
    files.create_files(&DirectorState::default()).unwrap();
    let (group, data_directory) =
        (GroupFile::read_file(&files.group_file).unwrap(), files.data_directory);
    let config =
        ServerConfig { group, data_directory, listen_address, advertised_address: None, platform };
    let (server, messages) = ReplicaServer::open(&config).unwrap();
    let mut leadership = server.consensus.watch_leadership();
    let driver = Driver::start(server.consensus.clone(), messages, &config);
    tokio::spawn(server.serve(driver.create_control_router(), std::future::pending()));
    leadership.wait_for(|leadership| leadership.is_leader).await.unwrap();
    driver.submit_action(Action::CreateSession { session: "show".into() }).await.unwrap();
    invite_host(&driver, "a", "valid").await;
    (driver, listen_address)
}

async fn invite_host(driver: &Driver, host: &str, invitation: &str) {
    add_host(driver, host).await;
    let action = Action::CreateInvitation {
        session: "show".into(),
        host: host.into(),
        hash: Secret(invitation.into()).compute_hash(),
        expires_at: SessionTimestamp(u64::MAX),
    };
    driver.submit_action(action).await.unwrap();
}

async fn add_host(driver: &Driver, host: &str) {
    let request =
        CrewRequest { session: "show".into(), author: "crew".into(), ..CrewRequest::default() };
    let operations =
        [Operation::AddHost { host: host.into(), role: Default::default(), private: false }].into();
    driver
        .submit_action(Action::ChangeManifest { request, operations, expected_version: None })
        .await
        .unwrap();
}

fn create_join(nonce: u64) -> HelloIntent {
    HelloIntent::Join { nonce, instance: InstanceId(0), addresses: Vec::new() }
}

async fn connect_host(address: SocketAddr, invitation: &str, intent: HelloIntent) -> Socket {
    let (mut socket, _) =
        tokio_tungstenite::connect_async(format!("ws://{address}{CONTROL_PATH}")).await.unwrap();
    let hello = Hello {
        session: "show".into(),
        invitation: Secret(invitation.into()),
        public_key: PublicKey([1; 32]),
        key_proof: Secret("proof".into()),
        intent,
        retained: None,
        started_at: None,
        process_age_us: 0,
        process_history: Default::default(),
    };
    socket.send(Message::binary(encode_wire(&HostMessage::Hello(hello.into())))).await.unwrap();
    socket
}

/// Skips `ReportRequested` and `Replicas`, whose positions depend on the time of the election.
async fn receive_message(socket: &mut Socket) -> DirectorMessage {
    loop {
        let message = tokio::time::timeout(Duration::from_secs(60), socket.next()).await.unwrap();
        match decode(&message.unwrap().unwrap().into_data()).unwrap() {
            ReportRequested | DirectorMessage::Replicas(_) => {}
            message => return message,
        }
    }
}

#[tokio::test]
async fn host_joins_resumes_and_is_fenced() {
    let directory = tempfile::tempdir().unwrap();
    let (driver, address) = start_replica(directory.path()).await;

    let mut socket = connect_host(address, "invalid", create_join(1)).await;
    assert!(matches!(receive_message(&mut socket).await, Rejected(Rejection::Unauthorized(_))));

    socket = connect_host(address, "valid", create_join(1)).await;
    let Welcome { incarnation, .. } = receive_message(&mut socket).await else {
        panic!("no Welcome")
    };
    let Snapshot(snapshot) = receive_message(&mut socket).await else { panic!("no Snapshot") };
    add_host(&driver, "b").await;
    let update = receive_message(&mut socket).await;
    assert!(matches!(update, Update { revision, .. } if revision == snapshot.revision + 1));

    socket = connect_host(
        address,
        "valid",
        HelloIntent::Resume(Checkpoint {
            incarnation,
            revision: snapshot.revision,
            manifest_version: snapshot.manifest.version,
            timestamp: snapshot.timestamp,
            proof: snapshot.proof,
            ..Checkpoint::default()
        }),
    )
    .await;
    assert!(matches!(receive_message(&mut socket).await, Welcome { .. }));
    assert_eq!(receive_message(&mut socket).await, update);

    let _successor = connect_host(address, "valid", create_join(2)).await;
    assert_eq!(receive_message(&mut socket).await, Rejected(Rejection::Fenced(Incarnation(2))));
}

#[tokio::test]
async fn messages_beyond_the_burst_are_delayed_but_not_lost() {
    let directory = tempfile::tempdir().unwrap();
    let (_driver, address) = start_replica(directory.path()).await;
    let mut socket = connect_host(address, "valid", create_join(1)).await;
    let started_at = std::time::Instant::now();
    let report = HostMessage::Report(HostReport::RoutesAdopted { through: Default::default() });
    for _ in 0..5500 {
        socket.feed(Message::binary(encode_wire(&report))).await.unwrap();
    }
    let ping = HostMessage::Ping { sent_at: MonotonicTime(0) };
    socket.send(Message::binary(encode_wire(&ping))).await.unwrap();
    while !matches!(receive_message(&mut socket).await, Pong { .. }) {}
    assert!(started_at.elapsed() >= Duration::from_secs(1), "500 messages exceed the burst");
}

/// The replica shares this thread, so a blocking sleep pauses it. A further stall only adds to the
/// time between two replies.
#[tokio::test]
async fn a_ping_that_waits_during_a_pause_gets_a_time_that_includes_the_pause() {
    const PAUSE_US: u64 = 1_200_000;
    let directory = tempfile::tempdir().unwrap();
    let (_driver, address) = start_replica(directory.path()).await;
    let mut socket = connect_host(address, "valid", create_join(1)).await;
    let Welcome { timestamp: before, .. } = receive_message(&mut socket).await else {
        panic!("no Welcome")
    };
    let ping = HostMessage::Ping { sent_at: MonotonicTime(0) };
    socket.send(Message::binary(encode_wire(&ping))).await.unwrap();
    std::thread::sleep(Duration::from_micros(PAUSE_US));
    let after = loop {
        if let Pong { timestamp, .. } = receive_message(&mut socket).await {
            break timestamp;
        }
    };
    // The session clock follows the oscillator, which a time daemon does not slew.
    assert!(after.0 >= before.0 + PAUSE_US * 3 / 4, "before={before} after={after}");
}

#[tokio::test]
async fn ended_session_disconnects_its_hosts_and_releases_its_state() {
    let directory = tempfile::tempdir().unwrap();
    let (driver, address) = start_replica(directory.path()).await;
    let mut socket = connect_host(address, "valid", create_join(1)).await;
    while !matches!(receive_message(&mut socket).await, Snapshot(_)) {}
    // Every version of the session shares this allocation.
    let name = Arc::downgrade(&driver.watch_session(SessionId(0)).borrow().as_ref().unwrap().name);

    driver.submit_action(Action::EndSession { session: "show".into() }).await.unwrap();
    assert_eq!(receive_message(&mut socket).await, Rejected(Rejection::Removed));
    let wait_for_release = async {
        while name.strong_count() > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_release).await.unwrap();
}

#[tokio::test]
async fn undecodable_message_is_rejected_with_its_cause() {
    let directory = tempfile::tempdir().unwrap();
    let (_driver, address) = start_replica(directory.path()).await;
    let mut socket = connect_host(address, "valid", create_join(1)).await;
    while !matches!(receive_message(&mut socket).await, Snapshot(_)) {}
    socket.send(Message::binary(encode_wire("FutureMessage"))).await.unwrap();
    let Rejected(Rejection::Unavailable(reason)) = receive_message(&mut socket).await else {
        panic!("no Unavailable")
    };
    assert!(reason.contains("another release") && reason.contains("FutureMessage"), "{reason}");
}

/// Syncs wait while this lock is held.
static SYNC_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// A disk that stores nothing.
#[derive(Debug)]
struct StallingDisk;

impl Device for StallingDisk {
    fn check_free_space(&self) -> std::io::Result<()> {
        Ok(())
    }

    fn sync_writes(&mut self, _: &[FileWrite], _: usize) -> std::io::Result<()> {
        while SYNC_LOCK.try_lock().is_err() {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }
}

impl Platform for StallingDisk {
    fn read_unix_time_us(&self) -> i64 {
        SystemPlatform.read_unix_time_us()
    }

    fn open_database(
        &self,
        builder: &redb::Builder,
        path: &std::path::Path,
    ) -> anyhow::Result<redb::Database> {
        Ok(builder.create_with_backend(CachedFile::new(Self, std::fs::read(path)?))?)
    }
}

#[tokio::test]
async fn a_queued_host_receives_keepalives_and_then_joins() {
    let directory = tempfile::tempdir().unwrap();
    let (driver, address) = start_replica_on_platform(directory.path(), &StallingDisk).await;
    let hosts: Vec<_> = (0..100).map(|index| format!("host-{index}")).collect();
    for host in &hosts {
        invite_host(&driver, host, host).await;
    }
    let sync_guard = SYNC_LOCK.lock().await;
    let mut first_messages = FuturesUnordered::from_iter(hosts.iter().map(async |host| {
        let mut socket = connect_host(address, host, create_join(1)).await;
        (decode(&socket.next().await.unwrap().unwrap().into_data()).unwrap(), socket)
    }));
    let mut queued_socket = loop {
        if let (ReportRequested, socket) = first_messages.next().await.expect("no keepalive") {
            break socket;
        }
    };
    drop(sync_guard);
    assert!(matches!(receive_message(&mut queued_socket).await, Welcome { .. }));
}

#[tokio::test]
async fn a_host_of_another_release_is_told_both_releases_and_recorded() {
    let directory = tempfile::tempdir().unwrap();
    let (driver, address) = start_replica(directory.path()).await;
    let mut session = driver.watch_session(SessionId(0));
    for (path, expected) in [
        ("/v5/control", "before 0.3.0 (control protocol 5)"),
        ("/v99/control?release=9.1.0&later=1", "9.1.0 (control protocol 99)"),
    ] {
        let url = format!("ws://{address}{path}");
        let (mut socket, _) = tokio_tungstenite::connect_async(url).await.unwrap();
        let fields = ("show", "valid", PublicKey([1; 32]), [(); 3]);
        let hello = std::collections::BTreeMap::from([("Hello", fields)]);
        socket.send(Message::binary(encode_wire(&hello))).await.unwrap();
        let Rejected(Rejection::Unavailable(reason)) = receive_message(&mut socket).await else {
            panic!("path={path} was not rejected")
        };
        assert!(
            reason.contains(expected) && reason.contains(env!("CARGO_PKG_VERSION")),
            "{reason}"
        );
        let recording = session.wait_for(|session| {
            let session = session.as_ref().unwrap();
            let host = session.manifest.find_host("a");
            host.and_then(|host| session.get_other_release(host)) == Some(expected)
        });
        tokio::time::timeout(Duration::from_secs(60), recording).await.unwrap().unwrap();
    }
}
