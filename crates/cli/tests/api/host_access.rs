//! Invitations, removal and private addresses, with host processes that join over TLS.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use reqwest::Method;
use serde_json::{Value, json};
use trackmesh_client::HostClient;
use trackmesh_lab::cluster::{ReservedPort, reserve_port};
use trackmesh_protocol::invitation::Invitation;
use trackmesh_support::tls::create_http_client_builder;
use trackmesh_support::{generate_secret, load_or_create_secret};

use crate::fixture::{Cluster, WAIT_TIMEOUT, assert_contains, send_request, wait_until};
use crate::media::MediaPath;

/// Only the host `guest` uses this address, so a search for it finds every leak.
const GUEST_IP: &str = "127.0.0.77";

struct HostProcess {
    process: tokio::process::Child,
    client: HostClient,
    log_path: PathBuf,
    media_address: String,
    _api_port: ReservedPort,
}

impl HostProcess {
    fn start(cluster: &Cluster, invitation: &Invitation, key_file: &str) -> Self {
        let api_port = reserve_port().unwrap();
        let api_address = api_port.address;
        let directory = cluster.directory.path().join("guest");
        let token = load_or_create_secret(&directory.join("trackmesh-host.token")).unwrap();
        let log_path = directory.join(format!("{}.log", api_address.port()));
        let ip = if invitation.host == "guest" { GUEST_IP } else { "127.0.0.1" };
        let media_address = format!("{ip}:{}", api_address.port());
        let arguments = format!(
            "host --uplink-limit 25Mbps --listen {media_address} --api-listen {api_address}"
        );
        let mut command = cluster.build_command(&arguments.split(' ').collect::<Vec<_>>());
        command.args(["--key-file", key_file]).env("TRACKMESH_INVITATION", invitation.to_string());
        command.args(["--api-token-file", "trackmesh-host.token"]);
        command.current_dir(directory).stderr(File::create(&log_path).unwrap());
        let process = tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap();
        let client = HostClient::new(&format!("http://{api_address}"), token).unwrap();
        Self { process, client, log_path, media_address, _api_port: api_port }
    }

    async fn join_session(cluster: &Cluster, invitation: &Invitation) -> Self {
        let guest = Self::start(cluster, invitation, "first.key");
        wait_until(async || guest.client.is_ready().await).await;
        guest
    }

    fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap()
    }

    async fn assert_rejected(mut self, expected_message: &str) {
        let status = tokio::time::timeout(WAIT_TIMEOUT, self.process.wait()).await;
        assert_contains(&self.read_log(), expected_message);
        assert_eq!(status.unwrap().unwrap().code(), Some(1));
    }
}

async fn change_manifest(cluster: &Cluster, operations: Value) {
    let (status, body) = cluster.post_body("changes", json!({"operations": operations})).await;
    assert_eq!(status, 200, "body={body}");
}

async fn invite_host(cluster: &Cluster, host: &str, expires_in_seconds: u64) -> Invitation {
    let request = json!({"host": host, "expires_in_seconds": expires_in_seconds});
    cluster.post_body("invitations", request).await.1["invitation"]
        .as_str()
        .unwrap()
        .parse()
        .unwrap()
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.into()],
    }
}

fn read_lossy_text(path: &Path) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap()).into()
}

/// Concatenates the responses of every documented GET route; of a feed, its first event.
async fn read_all_routes(api_url: &str, token: &str) -> String {
    let client = create_http_client_builder(None).build().unwrap();
    let send_get = async |path: &str| {
        client.get(format!("{api_url}{path}")).bearer_auth(token).send().await.unwrap()
    };
    let description: Value = send_get("/openapi.json").await.json().await.unwrap();
    let mut bodies = Vec::new();
    for template in description["paths"].as_object().unwrap().keys() {
        let mut response = send_get(&template.replace("{session}", "show")).await;
        bodies.extend(match response.content_length() {
            Some(_) => response.bytes().await.unwrap(),
            None => response.chunk().await.unwrap().unwrap_or_default(),
        });
    }
    String::from_utf8_lossy(&bodies).into()
}

#[tokio::test]
async fn only_the_first_key_joins_with_a_current_invitation() {
    let cluster = Cluster::start().await;
    cluster.run_text(&["session", "create", "other"]);
    change_manifest(&cluster, json!([{"op": "add_host", "host": "guest"}])).await;
    let start_guest =
        |invitation: &Invitation| HostProcess::start(&cluster, invitation, "first.key");
    let read_clock = async || cluster.get_json("/v1/clock").await["timestamp_us"].as_u64().unwrap();
    let expired = invite_host(&cluster, "guest", 1).await;
    let expiry_us = read_clock().await + 1_000_000;
    wait_until(async || read_clock().await > expiry_us).await;
    start_guest(&expired).assert_rejected("the invitation expired").await;

    let valid = invite_host(&cluster, "guest", 3600).await;
    for invalid in [
        Invitation { session: "other".into(), ..valid.clone() },
        Invitation { secret: generate_secret(), ..valid.clone() },
    ] {
        start_guest(&invalid).assert_rejected("the invitation is unknown").await;
    }
    let (url, _) = valid.director_urls[0].split_once('#').unwrap();
    let director_urls = vec![format!("{url}#sha256//{}=", "A".repeat(43))];
    let guest =
        HostProcess::start(&cluster, &Invitation { director_urls, ..valid.clone() }, "second.key");
    wait_until(async || guest.read_log().contains("does not match the pin")).await;
    drop(guest);

    let guest = HostProcess::join_session(&cluster, &valid).await;
    HostProcess::start(&cluster, &valid, "second.key").assert_rejected("another host key").await;
    assert!(guest.client.is_ready().await);
    let revocation =
        cluster.build_request(Method::DELETE, "invitations/guest", &cluster.description.token.0);
    assert_eq!(send_request(revocation).await.0, 204);
    guest.assert_rejected("removed").await;
    start_guest(&valid).assert_rejected("was revoked").await;

    let guest =
        HostProcess::join_session(&cluster, &invite_host(&cluster, "guest", 3600).await).await;
    change_manifest(&cluster, json!([{"op": "remove_host", "host": "guest"}])).await;
    guest.assert_rejected("removed").await;
}

#[tokio::test]
async fn a_private_address_reaches_only_the_relay_node_and_no_secret_is_logged() {
    let cluster = Cluster::start().await;
    let operations = json!([
        {"op": "add_host", "host": "guest", "private": true},
        {"op": "add_host", "host": "node", "role": "relay"},
        {"op": "add_track", "track": "guest/camera", "kind": "video", "bitrate_bps": 500_000},
        {"op": "subscribe", "host": "host-00", "track": "guest/camera"},
        {"op": "subscribe", "host": "guest", "track": "host-00/camera"},
    ]);
    change_manifest(&cluster, operations).await;
    let invitation = invite_host(&cluster, "guest", 3600).await;
    let guest = HostProcess::join_session(&cluster, &invitation).await;
    let relay =
        HostProcess::join_session(&cluster, &invite_host(&cluster, "node", 3600).await).await;
    let performer = cluster.connect_to_host(0);
    MediaPath::connect_hosts(&guest.client, &performer).await.transfer_frame(b"sent").await;
    MediaPath::connect_hosts(&performer, &guest.client).await.transfer_frame(b"received").await;

    let list_links = async |client: &HostClient| {
        client.get_status::<Value>().await.unwrap()["links"].to_string()
    };
    assert_contains(&list_links(&relay.client).await, "guest");
    assert!(!list_links(&performer).await.contains("guest"));
    assert!(!list_links(&guest.client).await.contains("host-0"));
    let viewer_token = cluster.run_text(&["session", "tokens", "create", "v", "--role", "viewer"]);
    let (director, host) = (&cluster.description.directors[0], &cluster.description.hosts[0]);
    for (api_url, token) in
        [(&director.api_url, viewer_token.trim()), (&host.api_url, &host.token.0)]
    {
        let responses = read_all_routes(api_url, token).await;
        assert_contains(&responses, "guest/camera");
        assert!(!responses.contains(GUEST_IP), "responses={responses}");
    }

    let secrets =
        [&invitation.secret.0, viewer_token.trim(), &cluster.description.token.0, &host.token.0];
    let paths = list_files(cluster.directory.path());
    assert!(paths.iter().any(|path| path.ends_with("log.redb")) && paths.contains(&relay.log_path));
    for path in paths {
        let contents = read_lossy_text(&path);
        let has_extension = |extension| path.extension().is_some_and(|actual| actual == extension);
        if has_extension("log") && path != guest.log_path {
            assert!(!contents.contains(GUEST_IP), "path={path:?}");
        }
        if has_extension("key")
            || contents.contains("PRIVATE KEY")
            || secrets.iter().any(|secret| contents.contains(secret))
        {
            let mode = std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap());
            assert_eq!(mode & 0o777, 0o600, "path={path:?}");
            assert!(!has_extension("log") && !has_extension("redb"), "path={path:?}");
        }
    }
}

#[tokio::test]
async fn initiation_of_another_wire_version_is_logged() {
    let cluster = Cluster::start().await;
    change_manifest(&cluster, json!([{"op": "add_host", "host": "guest"}])).await;
    let guest =
        HostProcess::join_session(&cluster, &invite_host(&cluster, "guest", 3600).await).await;
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    // The first datagram is no initiation, so it must not use up the throttled warning.
    for first_byte in [0xc0, 0x11] {
        socket.send_to(&[first_byte; 107], &guest.media_address).unwrap();
    }
    wait_until(async || guest.read_log().contains("another release")).await;
    assert_contains(&guest.read_log(), "unsupported wire version=1,");
}
