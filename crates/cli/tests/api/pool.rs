//! Sessions whose private subscribers receive only through processes of `trackmesh relay`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use reqwest::Method;
use serde_json::json;
use tokio::task::JoinSet;
use trackmesh_client::DirectorClient;
use trackmesh_host::{FrameReader, Host, HostHandle, HostOptions, Publisher};
use trackmesh_lab::cluster::{DirectorGroup, Launcher, PoolNode, Signal, reserve_port};
use trackmesh_protocol::api::{HostState, InvitationRequest};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::{PrivateKey, Secret};

use crate::fixture::{Cluster, EXECUTABLE, assert_contains, send_request, wait_until};

const FRAMES_PER_SECOND: u64 = 25;

#[derive(Default)]
struct Progress {
    /// Publishers send no frame while it is 0.
    frame_bytes: AtomicU64,
    /// Each frame repeats this byte.
    phase: AtomicU64,
    published_count: AtomicU64,
    delivered_count: AtomicU64,
}

impl Progress {
    /// Returns the published and the delivered frames since the previous call.
    fn take_counts(&self) -> [f64; 2] {
        [&self.published_count, &self.delivered_count]
            .map(|it| it.swap(0, Ordering::Relaxed) as f64)
    }
}

struct Pool {
    tasks: JoinSet<()>,
    hosts: Vec<Host>,
    machines: Vec<PoolNode>,
    directors: DirectorGroup,
    progress: Arc<Progress>,
    /// By subscriber, the phase of its latest frame.
    delivered_phases: Vec<Arc<AtomicU64>>,
    _directory: tempfile::TempDir,
}

async fn start_host(client: &DirectorClient, session: &str, host: &str) -> Host {
    let request = InvitationRequest { host: host.into(), expires_in_seconds: None };
    let invitation = client.create_invitation(session, &request).await.unwrap().invitation;
    let options = HostOptions {
        private_key: PrivateKey(invitation.compute_hash().0),
        invitation: invitation.0.parse().unwrap(),
        instance: None,
        listen_address: ([127, 0, 0, 1], 0).into(),
        advertised_addresses: Vec::new(),
        uplink_limit_bps: Some(100_000_000),
        trace_file: None,
        stage_command: None,
        whip_state_directory: None,
        timeline_file: None,
        replica_file: None,
        exit_file: None,
        clock_skew: None,
    };
    Host::start(options).await.unwrap()
}

async fn publish_frames(host: HostHandle, progress: Arc<Progress>) {
    std::pin::pin!(host.watch_manifests().await.unwrap()).next().await;
    let publisher = Publisher::open(&host, "camera".into(), None).await.unwrap();
    let mut timer = tokio::time::interval(Duration::from_millis(1000 / FRAMES_PER_SECOND));
    timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    loop {
        timer.tick().await;
        let length = progress.frame_bytes.load(Ordering::Relaxed) as usize;
        let payload = vec![progress.phase.load(Ordering::Relaxed) as u8; length];
        let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
        // A host refuses frames after a stall of the machine.
        if length > 0 && publisher.publish_frame(metadata, payload.into()).await.is_ok() {
            progress.published_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

async fn verify_frames(host: HostHandle, progress: Arc<Progress>, phase: Arc<AtomicU64>) {
    let mut reader = FrameReader::open(&host, Default::default()).await.unwrap();
    let mut last_position = None;
    while let Some(frame) = reader.read_frame().await {
        let position = Some((frame.metadata.incarnation, frame.metadata.sequence));
        assert!(std::mem::replace(&mut last_position, position) < position);
        assert_eq!(frame.payload[1..], frame.payload[..frame.payload.len() - 1]);
        phase.store(frame.payload[0].into(), Ordering::Relaxed);
        progress.delivered_count.fetch_add(1, Ordering::Relaxed);
    }
}

impl Pool {
    async fn start(machine_count: usize, uplink_limit_bps: u64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let launcher = Launcher::create(EXECUTABLE.as_ref(), directory.path()).unwrap();
        let directors = DirectorGroup::start(&launcher, 1, |_, address| Ok(address)).await.unwrap();
        let mut machines = Vec::new();
        for index in 0..machine_count {
            let (name, port) = (format!("m{index}"), reserve_port().unwrap());
            let address = port.address;
            let node =
                PoolNode::start(&launcher, &directors, &name, (port, address), uplink_limit_bps);
            machines.push(node.await.unwrap());
        }
        let (tasks, hosts, progress, delivered_phases) = Default::default();
        Self {
            tasks,
            hosts,
            machines,
            directors,
            progress,
            delivered_phases,
            _directory: directory,
        }
    }

    async fn add_session(&mut self, session: &str, subscriber_count: usize, bitrate_bps: u64) {
        let (client, track) = (&self.directors.client, "publisher/camera");
        let subscribers = Vec::from_iter((0..subscriber_count).map(|index| format!("s{index}")));
        let mut operations = vec![
            json!({"op": "add_host", "host": "publisher"}),
            json!({"op": "add_track", "track": track, "kind": "video", "bitrate_bps": bitrate_bps}),
        ];
        for host in &subscribers {
            operations.push(json!({"op": "add_host", "host": host, "private": true}));
            operations.push(json!({"op": "subscribe", "host": host, "track": track}));
        }
        client.create_session(session).await.unwrap();
        let change = serde_json::from_value(json!({"operations": operations})).unwrap();
        client.submit_change(session, &change).await.unwrap();
        let publisher = start_host(client, session, "publisher").await;
        self.tasks.spawn(publish_frames(publisher.handle().clone(), self.progress.clone()));
        self.hosts.push(publisher);
        for host in join_all(subscribers.iter().map(|it| start_host(client, session, it))).await {
            let (progress, phase) = (self.progress.clone(), Arc::<AtomicU64>::default());
            self.tasks.spawn(verify_frames(host.handle().clone(), progress, phase.clone()));
            self.delivered_phases.push(phase);
            self.hosts.push(host);
        }
    }

    /// Returns once every subscriber has a frame that was published after this call.
    async fn transfer_frames(&mut self, frame_bytes: u64) {
        let phase = self.progress.phase.fetch_add(1, Ordering::Relaxed) + 1;
        self.progress.frame_bytes.store(frame_bytes, Ordering::Relaxed);
        wait_until(async || {
            assert!(self.tasks.try_join_next().is_none(), "a publisher or a reader has failed");
            self.delivered_phases.iter().all(|it| it.load(Ordering::Relaxed) == phase)
        })
        .await;
    }

    /// Waits until the machine `host` is up in `session`, and returns its share of the uplink.
    async fn wait_for_share(&self, session: &str, host: &str, min_incarnation: u32) -> u64 {
        let mut share_bps = None;
        wait_until(async || {
            let hosts = self.directors.client.get_status(session).await.unwrap().hosts;
            let relay = hosts.into_iter().find(|it| it.host == host && it.state == HostState::Up);
            let relay = relay.filter(|it| it.incarnation.unwrap().0 >= min_incarnation);
            share_bps = relay.and_then(|it| Some(it.measurement?.uplink_limit_bps));
            share_bps.is_some()
        })
        .await;
        share_bps.unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ten_sessions_share_two_machines_through_a_hang_a_restart_and_a_revocation() {
    const LIMIT_BPS: u64 = 200_000_000;
    let mut pool = Pool::start(2, LIMIT_BPS).await;
    let sessions = Vec::from_iter((0..10).map(|index| format!("show-{index}")));
    for session in &sessions {
        pool.add_session(session, 2, 400_000).await;
    }
    pool.transfer_frames(1500).await;
    for host in ["pool/m0", "pool/m1"] {
        wait_until(async || {
            let shares = join_all(sessions.iter().map(|it| pool.wait_for_share(it, host, 1))).await;
            shares.iter().sum::<u64>() <= LIMIT_BPS && shares.iter().all(|it| *it >= 9_000_000)
        })
        .await;
    }
    pool.machines[0].node.send_signal(Signal::Stop).unwrap();
    pool.transfer_frames(1500).await;

    pool.machines[0].node.kill_process();
    pool.machines[0].node.start_process().unwrap();
    join_all(sessions.iter().map(|session| pool.wait_for_share(session, "pool/m0", 2))).await;
    let client = pool.directors.client.clone();
    client.revoke_relay("m1").await.unwrap();
    wait_until(async || pool.machines[1].node.poll_exit().is_some()).await;
    assert_contains(&pool.machines[1].node.describe_failure(""), "is unknown or revoked");
    pool.transfer_frames(1500).await;

    assert_eq!(client.list_relays().await.unwrap().relays[0].sessions, sessions);
    let manifest = client.get_manifest("show-0").await.unwrap();
    assert_eq!((manifest.version, manifest.hosts.len()), (1, 3));
    assert_eq!(pool.hosts[0].handle().get_manifest().await.unwrap().version, 1);
}

#[tokio::test]
async fn an_operator_manages_a_machine_that_the_show_file_does_not_notice() {
    let cluster = Cluster::start().await;
    let private =
        json!({"operations": [{"op": "update_host", "host": "host-01", "private": true}]});
    assert_eq!(cluster.post_body("changes", private).await.0, 200);
    let export = cluster.run_text(&["manifest", "export"]);
    cluster.run_text(&["relay", "create", "東京-1", "--output-file", "credential"]);
    cluster.assert_command_fails(&["relay", "create", "東京-1"], "already exists");
    cluster.assert_command_fails(&["relay", "create", "a/b"], "\"a/b\"");
    cluster.assert_command_fails(&["host", "--invitation-file", "credential"], "trackmesh relay");
    let run = ["relay", "--credential-file", "credential", "--uplink-limit", "1Gbps", "--listen"];
    cluster.assert_command_fails(&[&run[..], &["0.0.0.0:0"]].concat(), "add --advertise");

    let text = std::fs::read_to_string(cluster.directory.path().join("credential")).unwrap();
    let Secret(token) = text.parse::<Invitation>().unwrap().secret;
    for path in ["/v1/sessions", "/v1/relays", "manifest"] {
        assert_eq!(send_request(cluster.build_request(Method::GET, path, &token)).await.0, 403);
    }
    let heartbeat = json!({"address": "127.0.0.1:1", "uplink_limit_bps": 1_000_000_000});
    assert_eq!(cluster.post_body("/v1/relay-heartbeats", heartbeat).await.0, 403);
    assert_eq!(cluster.get_json("/v1/tokens").await["tokens"], json!([]));

    let port = reserve_port().unwrap();
    let command = cluster.build_command(&[&run[..], &[&port.address.to_string()]].concat());
    let mut command = tokio::process::Command::from(command);
    let mut process =
        command.stderr(std::process::Stdio::null()).kill_on_drop(true).spawn().unwrap();
    wait_until(async || {
        let status = cluster.get_json("status").await;
        status["hosts"][3]["host"] == "pool/東京-1" && status["hosts"][3]["state"] == "up"
    })
    .await;
    assert_contains(&cluster.run_text(&["status"]), "pool/東京-1");
    assert_contains(&cluster.run_text(&["relay", "list"]), "東京-1");
    let metrics = cluster.get_json("/metrics").await;
    assert_contains(metrics.as_str().unwrap(), "trackmesh_director_pool_assignments 1\n");
    assert_eq!(cluster.run_text(&["manifest", "export"]), export);
    std::fs::write(cluster.directory.path().join("export.toml"), export).unwrap();
    let history = cluster.get_json("history").await;
    cluster.run_text(&["manifest", "apply", "--prune", "export.toml"]);
    assert_eq!(cluster.get_json("history").await, history);

    cluster.run_text(&["relay", "revoke", "東京-1"]);
    assert_eq!(process.wait().await.unwrap().code(), Some(1));
    assert_eq!(cluster.run_json(&["relay", "list"])["relays"], json!([]));
    cluster.assert_command_fails(&["relay", "revoke", "東京-1"], "does not exist");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement; journal/relay-pool.md has the command"]
async fn measure_missed_frames_when_a_machine_hangs() {
    let mut pool = Pool::start(2, 1_000_000_000).await;
    let sessions = Vec::from_iter((0..10).map(|index| format!("show-{index}")));
    for session in &sessions {
        pool.add_session(session, 3, 1_500_000).await;
    }
    pool.transfer_frames(100).await;
    for PoolNode { node, .. } in pool.machines.iter().cycle().take(4) {
        let (progress, mut child_count) = (&pool.progress, 0);
        let play_frames = async |frame_bytes, seconds| {
            progress.frame_bytes.store(frame_bytes, Ordering::Relaxed);
            tokio::time::sleep(Duration::from_secs(seconds)).await;
        };
        play_frames(0, 5).await;
        progress.take_counts();
        play_frames(7000, 2).await;
        for session in &sessions {
            let plan = pool.directors.client.get_plan(session).await.unwrap();
            let parents = plan.routes.iter().flat_map(|it| &it.nodes).flat_map(|it| &it.parent);
            child_count += parents.filter(|parent| parent.ends_with(&node.name)).count();
        }
        node.send_signal(Signal::Stop).unwrap();
        play_frames(7000, 5).await;
        play_frames(0, 1).await;
        let [published_count, delivered_count] = progress.take_counts();
        let expected_count = 3.0 * published_count;
        println!("children={child_count} expected={expected_count} delivered={delivered_count}");
        node.send_signal(Signal::Continue).unwrap();
    }
}

/// The hosts run in this process, and need several times the CPU time of the pool machine.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement; journal/relay-pool.md has the command"]
async fn measure_a_machine_with_150_sessions() {
    const SUBSCRIBER_COUNT: usize = 4;
    let mut pool = Pool::start(1, 40_000_000_000).await;
    for index in 0..150 {
        pool.add_session(&format!("show-{index}"), SUBSCRIBER_COUNT, 8_000_000).await;
    }
    pool.transfer_frames(100).await;
    for bitrate_bps in [0, 500_000, 1_500_000, 3_000_000, 6_000_000] {
        let (progress, frame_bytes) = (&pool.progress, bitrate_bps / 8 / FRAMES_PER_SECOND);
        progress.frame_bytes.store(frame_bytes, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_secs(3)).await;
        let read_usage = || pool.machines[0].node.read_resource_usage().unwrap();
        let (_, first_usage, started_at) = (progress.take_counts(), read_usage(), Instant::now());
        tokio::time::sleep(Duration::from_secs(8)).await;
        let ([published_count, delivered_count], usage) = (progress.take_counts(), read_usage());
        let seconds = started_at.elapsed().as_secs_f64();
        println!(
            "payload_gbps={:.2} delivered_share={:.4} cores={:.2} rss_mib={}",
            delivered_count * frame_bytes as f64 * 8.0 / seconds / 1e9,
            delivered_count / published_count / SUBSCRIBER_COUNT as f64,
            (usage.cpu_us - first_usage.cpu_us) as f64 / 1e6 / seconds,
            usage.rss_bytes >> 20,
        );
    }
}
