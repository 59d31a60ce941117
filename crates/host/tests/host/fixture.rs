//! A mock director, and a session in which `alice` sends `alice/camera` to `bob`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};
use tokio_util::task::AbortOnDropHandle;
use trackmesh_host::api::{AccessPolicy, PageStore, serve_api};
use trackmesh_host::{Host, HostOptions};
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::control::*;
use trackmesh_protocol::ids::{Incarnation, RouteId, StreamId};
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::{PrivateKey, Secret};
use trackmesh_protocol::manifest::{Manifest, TrackKind};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::route::{Route, RouteNode};
use trackmesh_protocol::time::SessionTimestamp;

pub const TOKEN: &str = "test-token";
pub const ALLOWED_ORIGIN: &str = "https://overlay.example";
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Fails the test if `future` hangs.
pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), future).await.expect("timed out after 60 s")
}

pub fn read_director_clock() -> SessionTimestamp {
    SessionTimestamp(trackmesh_support::read_unix_time_us().cast_unsigned())
}

pub struct MockDirector(TcpListener);

pub struct ControlConnection {
    socket: WebSocketStream<TcpStream>,
    pub hello: Hello,
}

impl MockDirector {
    pub async fn bind() -> Self {
        Self(TcpListener::bind("127.0.0.1:0").await.unwrap())
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.0.local_addr().unwrap())
    }

    /// The invitation's secret is the host's name.
    pub fn build_options(&self, name: &str) -> HostOptions {
        HostOptions {
            invitation: Invitation {
                director_urls: vec![self.url()],
                session: "show".into(),
                host: name.into(),
                secret: Secret(name.into()),
            },
            instance: None,
            private_key: PrivateKey(rand::random()),
            listen_address: "127.0.0.1:0".parse().unwrap(),
            advertised_addresses: vec![],
            uplink_limit_bps: Some(100_000_000),
            stage_command: None,
            replica_file: None,
            exit_file: None,
            clock_skew: None,
            whip_state_directory: None,
            timeline_file: None,
            trace_file: None,
        }
    }

    pub async fn accept_host(&self) -> ControlConnection {
        let (stream, _) = run_with_timeout(self.0.accept()).await.unwrap();
        let mut socket = tokio_tungstenite::accept_async(stream).await.unwrap();
        match decode(&socket.next().await.unwrap().unwrap().into_data()).unwrap() {
            HostMessage::Hello(hello) => ControlConnection { socket, hello: *hello },
            message => panic!("expected Hello, received {message:?}"),
        }
    }
}

impl ControlConnection {
    pub async fn send_message(&mut self, message: DirectorMessage) {
        self.socket.send(Message::binary(encode_wire(&message))).await.unwrap();
    }

    pub async fn admit_host(&mut self, mut snapshot: HostSnapshot) {
        let host = snapshot.manifest.find_host(&self.hello.invitation.0).unwrap();
        snapshot.routes.retain(|route| route.publisher() == host);
        let (incarnation, timestamp) = (Incarnation(1), read_director_clock());
        self.send_message(DirectorMessage::Welcome { host, incarnation, timestamp }).await;
        self.send_message(DirectorMessage::Snapshot(Box::new(snapshot))).await;
    }

    /// Answers pings until the connection ends, and returns the host's reports.
    pub async fn collect_reports(mut self) -> Vec<HostReport> {
        let mut reports = Vec::new();
        while let Some(Ok(Message::Binary(bytes))) = self.socket.next().await {
            match decode(&bytes).unwrap() {
                HostMessage::Ping { sent_at } => {
                    let timestamp = read_director_clock();
                    self.send_message(DirectorMessage::Pong { sent_at, timestamp, signature: 0 })
                        .await;
                }
                HostMessage::Report(report) => reports.push(report),
                message => panic!("unexpected {message:?}"),
            }
        }
        reports
    }
}

/// Returns the state of the session after the hosts of `connections` have joined.
pub fn build_snapshot(connections: &[&ControlConnection]) -> HostSnapshot {
    let (track_name, bitrate_bps) = ("alice/camera", 40_000_000);
    let operations = json!([
        {"op": "add_host", "host": "alice"},
        {"op": "add_host", "host": "bob"},
        {"op": "add_track", "track": track_name, "kind": "video", "bitrate_bps": bitrate_bps},
        {"op": "subscribe", "host": "bob", "track": track_name},
    ]);
    let operations: Vec<Operation> = serde_json::from_value(operations).unwrap();
    let manifest = Arc::new(Manifest::default().apply_operations(&operations).unwrap());
    let nodes = [("alice", None), ("bob", Some(0))].map(|(name, parent)| {
        let host = manifest.find_host(name).unwrap();
        RouteNode { host, parent, backup: None, subscriber: parent.is_some() }
    });
    let route = Route {
        id: RouteId(1),
        stream: StreamId::primary(manifest.find_track(track_name).unwrap()),
        manifest_version: manifest.version,
        track_name: track_name.into(),
        kind: TrackKind::Video,
        bitrate_bps,
        nodes: nodes.into(),
        dormant_count: 0,
    };
    let peers = connections.iter().map(|ControlConnection { hello, .. }| {
        let HelloIntent::Join { addresses, .. } = hello.intent.clone() else { panic!("{hello:?}") };
        let peer = Peer { incarnation: Incarnation(1), public_key: hello.public_key, addresses };
        (manifest.find_host(&hello.invitation.0).unwrap(), peer)
    });
    let peers = peers.collect();
    HostSnapshot {
        revision: 1,
        manifest,
        peers,
        routes: vec![Arc::new(route)],
        ..HostSnapshot::default()
    }
}

pub type ApiSocket = WebSocketStream<MaybeTlsStream<TcpStream>>;

pub struct TestHost {
    pub host: Host,
    pub api_address: SocketAddr,
}

impl TestHost {
    pub async fn start(options: HostOptions) -> Self {
        let host = Host::start(options).await.unwrap();
        let listener =
            trackmesh_support::bind_tcp_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let api_address = listener.local_addr().unwrap();
        let policy = AccessPolicy {
            token_hash: Secret(TOKEN.into()).compute_hash(),
            allowed_hosts: vec!["studio.example".into()],
            allowed_origins: vec![ALLOWED_ORIGIN.parse().unwrap()],
        };
        tokio::spawn(serve_api(listener, host.handle().clone(), policy, PageStore::default()));
        Self { host, api_address }
    }

    /// Builds a GET request without a token.
    pub fn build_request(&self, path: &str) -> reqwest::RequestBuilder {
        let client = trackmesh_support::tls::create_http_client_builder(None).build().unwrap();
        client.get(format!("http://{}{path}", self.api_address))
    }

    pub async fn fetch_path(&self, path: &str) -> reqwest::Response {
        run_with_timeout(self.build_request(path).bearer_auth(TOKEN).send()).await.unwrap()
    }

    pub async fn open_socket(&self, path: &str) -> ApiSocket {
        let mut url = url::Url::parse(&format!("ws://{}{path}", self.api_address)).unwrap();
        url.query_pairs_mut().append_pair("token", TOKEN);
        run_with_timeout(tokio_tungstenite::connect_async(url.as_str())).await.unwrap().0
    }
}

pub struct TestSession {
    pub alice: TestHost,
    pub bob: TestHost,
    pub bob_reports: AbortOnDropHandle<Vec<HostReport>>,
}

impl TestSession {
    /// Calls `configure` with the options of each host, and returns once they are linked.
    pub async fn start(configure: impl Fn(&mut HostOptions)) -> Self {
        let director = MockDirector::bind().await;
        let start_host = async |name| {
            let mut options = director.build_options(name);
            configure(&mut options);
            (TestHost::start(options).await, director.accept_host().await)
        };
        let (alice, mut alice_connection) = start_host("alice").await;
        let (bob, mut bob_connection) = start_host("bob").await;
        let snapshot = build_snapshot(&[&alice_connection, &bob_connection]);
        alice_connection.admit_host(snapshot.clone()).await;
        bob_connection.admit_host(snapshot).await;
        tokio::spawn(alice_connection.collect_reports());
        let bob_reports = AbortOnDropHandle::new(tokio::spawn(bob_connection.collect_reports()));
        for TestHost { host, .. } in [&alice, &bob] {
            run_with_timeout(async {
                while host.handle().get_status().await.unwrap().links.is_empty() {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            })
            .await;
        }
        Self { alice, bob, bob_reports }
    }
}
