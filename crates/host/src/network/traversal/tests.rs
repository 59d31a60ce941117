use std::ops::Range;

use if_addrs::Ifv4Addr;
use serde_json::json;
use trackmesh_protocol::control::{DirectorMessage, HostSnapshot, InstanceId, Peer};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::{Incarnation, RouteId, StreamId};
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::{PrivateKey, Secret};
use trackmesh_protocol::manifest::{Manifest, TrackKind};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::route::{Route, RouteNode};
use trackmesh_protocol::time::SessionTimestamp;

use super::*;
use crate::KnownReplicas;

/// The first two hosts share a LAN. Their datagrams exist only in memory.
const HOSTS: [&str; 4] = ["alice", "bob", "carol", "dave"];
const IPV6_ADDRESSES: [&str; 3] =
    ["[2001:db8:1::1]:5000", "[2001:db8:1::2]:5000", "[2001:db8:2::1]:5000"];
const REDUCED_CAPACITY_BPS: u64 = 2_000_000;
/// The estimate also covers the LAN traffic, which is up to half of the total.
const EXPECTED_ESTIMATE_BPS: Range<u64> =
    REDUCED_CAPACITY_BPS * 3 / 4..REDUCED_CAPACITY_BPS * 5 / 2;

fn create_config(index: usize, addresses: &[SocketAddr]) -> HostConfig {
    HostConfig {
        session: "show".into(),
        invitation: Secret(HOSTS[index].into()),
        private_key: PrivateKey([index as u8 + 1; 32]),
        instance: InstanceId(1),
        addresses: vec![addresses[index]],
        uplink_limit_bps: Some(25_000_000),
        seed: [index as u8; 32],
        process_history: Default::default(),
        trace: false,
    }
}

/// Returns the joined hosts of a session in which `alice` sends one video to all others.
fn create_cores<const N: usize>(now: MonotonicTime, addresses: &[SocketAddr; N]) -> [HostCore; N] {
    let names: [&str; N] = std::array::from_fn(|index| HOSTS[index]);
    let (track_name, bitrate_bps) = ("alice/camera", 4_000_000);
    let mut operations = Vec::from(names.map(|name| json!({"op": "add_host", "host": name})));
    operations.push(
        json!({"op": "add_track", "track": track_name, "kind": "video", "bitrate_bps": bitrate_bps}),
    );
    operations.extend(
        names[1..].iter().map(|name| json!({"op": "subscribe", "host": name, "track": track_name})),
    );
    let operations: Vec<Operation> = serde_json::from_value(operations.into()).unwrap();
    let manifest = Arc::new(Manifest::default().apply_operations(&operations).unwrap());
    let ids = names.map(|name| manifest.find_host(name).unwrap());
    let nodes = ids.map(|host| {
        let subscriber = host != ids[0];
        RouteNode { host, parent: subscriber.then_some(0), backup: None, subscriber }
    });
    let routes = vec![Arc::new(Route {
        id: RouteId(1),
        stream: StreamId::primary(manifest.find_track(track_name).unwrap()),
        manifest_version: manifest.version,
        track_name: track_name.into(),
        kind: TrackKind::Video,
        bitrate_bps,
        nodes: nodes.into(),
        dormant_count: 0,
    })];
    let (incarnation, timestamp) = (Incarnation(1), SessionTimestamp(1_000_000_000));
    let peers = BTreeMap::from_iter((0..N).map(|index| {
        let HostConfig { private_key, addresses, .. } = create_config(index, addresses);
        (ids[index], Peer { incarnation, public_key: private_key.derive_public_key(), addresses })
    }));
    let snapshot = HostSnapshot { revision: 1, manifest, peers, routes, ..HostSnapshot::default() };
    std::array::from_fn(|index| {
        let mut core = HostCore::new(create_config(index, addresses), now);
        core.handle_director_connected(now, Duration::ZERO);
        let welcome = DirectorMessage::Welcome { host: ids[index], incarnation, timestamp };
        core.handle_director_message(now, welcome);
        let mut snapshot = snapshot.clone();
        snapshot.routes.retain(|route| route.publisher() == ids[index]);
        core.handle_director_message(now, DirectorMessage::Snapshot(snapshot.into()));
        core
    })
}

/// Returns the uplink estimate of `alice` 4 s after her router slows to `REDUCED_CAPACITY_BPS`.
async fn measure_uplink_estimate<const N: usize>(
    addresses: [&str; N],
    has_advertised_address: bool,
) -> u64 {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let invitation = Invitation {
        director_urls: vec![format!("http://{}", listener.local_addr().unwrap())],
        session: "show".into(),
        host: "aoi".into(),
        secret: trackmesh_support::generate_secret(),
    };
    let replicas = KnownReplicas::open(&invitation, None).unwrap();
    let urls = replicas.list_control_urls();
    let socket = MediaSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let addresses = addresses.map(|address| address.parse::<SocketAddr>().unwrap());
    let discovery = Discovery::start(addresses[0], move || urls.urls.clone()).await;
    let discovery = (!has_advertised_address).then_some(discovery);
    let mut director = DirectorLink::start(replicas);
    let clock = Clock::start(None);
    let start = clock.now();
    let mut traversal =
        Traversal::new(clock, &create_config(0, &addresses), socket.local_address, discovery);
    let (ip, netmask) = ([198, 51, 100, 1].into(), [255, 255, 255, 0].into());
    traversal.subnets.0 = vec![Ifv4Addr { ip, netmask, prefixlen: 24, broadcast: None }];
    let mut cores = create_cores(start, &addresses);
    let mut in_flight: Vec<(MonotonicTime, usize, usize, Vec<u8>)> = Vec::new();
    let mut uplink_idle_at = start;
    for elapsed_ms in 0..6000 {
        let now = start + Duration::from_millis(elapsed_ms);
        for (_, sender, receiver, datagram) in in_flight.extract_if(.., |entry| entry.0 <= now) {
            cores[receiver].handle_datagram(now, addresses[sender], &datagram).ok();
        }
        if elapsed_ms >= 1000 && elapsed_ms % 20 == 0 {
            let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
            cores[0].publish_frame(now, "camera", None, metadata, &[0; 10_000]).unwrap();
        }
        traversal.update_paths(now, &mut cores[0], &socket, &mut director);
        let capacity_bps = if elapsed_ms < 2000 { 25_000_000 } else { REDUCED_CAPACITY_BPS };
        for (sender, core) in cores.iter_mut().enumerate() {
            core.handle_timeout(now);
            while core.poll_director_message().is_some() || core.poll_event().is_some() {}
            let mut buffer = Vec::new();
            while let Some(transmit) = core.poll_transmit(now, &mut buffer) {
                let receiver = addresses.iter().position(|other| *other == transmit.destination);
                let Some(receiver) = receiver else { continue };
                for datagram in buffer[transmit.range].chunks(transmit.segment_size) {
                    let mut departure = now;
                    if sender == 0 && receiver >= 2 {
                        let duration_us = datagram.len() as u64 * 8_000_000 / capacity_bps;
                        departure = uplink_idle_at.max(now) + Duration::from_micros(duration_us);
                        uplink_idle_at = departure;
                    }
                    let delay =
                        Duration::from_millis(if sender.max(receiver) < 2 { 1 } else { 20 });
                    in_flight.push((departure + delay, sender, receiver, datagram.into()));
                }
            }
        }
    }
    cores[0].get_status(start + Duration::from_secs(6)).uplink_estimate_bps
}

#[tokio::test(start_paused = true)]
async fn host_with_discovered_addresses_detects_a_bottleneck_beside_a_lan_peer() {
    let estimate_bps = measure_uplink_estimate(IPV6_ADDRESSES, false).await;
    assert!(EXPECTED_ESTIMATE_BPS.contains(&estimate_bps), "estimate_bps={estimate_bps}");
}

#[tokio::test(start_paused = true)]
async fn host_with_advertised_address_detects_a_bottleneck_beside_a_lan_peer() {
    let estimate_bps = measure_uplink_estimate(IPV6_ADDRESSES, true).await;
    assert!(EXPECTED_ESTIMATE_BPS.contains(&estimate_bps), "estimate_bps={estimate_bps}");
}

#[tokio::test(start_paused = true)]
async fn host_without_nat_detects_a_bottleneck_beside_a_peer_on_its_machine() {
    let addresses = ["198.51.100.1:5000", "198.51.100.1:5001", "198.51.100.3:5000"];
    let estimate_bps = measure_uplink_estimate(addresses, false).await;
    assert!(EXPECTED_ESTIMATE_BPS.contains(&estimate_bps), "estimate_bps={estimate_bps}");
}

#[tokio::test(start_paused = true)]
async fn slow_path_to_the_only_routed_peer_does_not_limit_the_subnet() {
    let addresses = ["198.51.100.1:5000", "198.51.100.2:5000", "203.0.113.1:5000"];
    assert_eq!(measure_uplink_estimate(addresses, false).await, 25_000_000);
}

#[tokio::test(start_paused = true)]
async fn host_with_two_routed_peers_detects_a_bottleneck_beside_a_peer_in_its_subnet() {
    let addresses =
        ["198.51.100.1:5000", "198.51.100.2:5000", "203.0.113.1:5000", "203.0.113.2:5000"];
    let estimate_bps = measure_uplink_estimate(addresses, false).await;
    assert!(EXPECTED_ESTIMATE_BPS.contains(&estimate_bps), "estimate_bps={estimate_bps}");
}

#[tokio::test(start_paused = true)]
async fn full_size_checks_use_a_small_share_of_a_low_uplink_limit() {
    let address: SocketAddr = "198.51.100.1:5000".parse().unwrap();
    let config = HostConfig { uplink_limit_bps: Some(800_000), ..create_config(0, &[address]) };
    // `run_checks` sends nothing to the directors.
    let discovery = Discovery::start(address, || vec!["http://127.0.0.1:1".parse().unwrap()]).await;
    let clock = Clock::start(None);
    let start = clock.now();
    let mut traversal = Traversal::new(clock, &config, address, Some(discovery));
    let neighbors = BTreeMap::from_iter((1..=30).map(|index: u8| {
        let public_key = PrivateKey([index + 1; 32]).derive_public_key();
        let addresses = vec![SocketAddr::from(([203, 0, 113, index], 5000))];
        let peer = Peer { incarnation: Incarnation(1), public_key, addresses };
        (HostId(index.into()), Neighbor { peer, is_relay: index == 30 })
    }));
    traversal.apply_topology(start, Topology { host: HostId(0), is_relay: false, neighbors });
    traversal.peers.values_mut().for_each(|peer| peer.update_check_size(start, false, true));
    // Without `update_paths`, the checks only accumulate in `outgoing`.
    for elapsed_ms in (0..20_000).step_by(10) {
        for index in 1..=30 {
            traversal.run_checks(start + Duration::from_millis(elapsed_ms), HostId(index), false);
        }
    }
    let relay_address = traversal.peers[&HostId(30)].neighbor.peer.addresses[0];
    let checks = &traversal.outgoing;
    let relay_check_count = checks.iter().filter(|(address, _)| *address == relay_address).count();
    let rate_bps = checks.iter().map(|(_, datagram)| datagram.len() * 8).sum::<usize>() / 20;
    assert!(relay_check_count >= 16, "relay_check_count={relay_check_count}");
    assert!(rate_bps <= 80_000, "rate_bps={rate_bps}");
}

#[test]
fn only_a_black_hole_soon_after_a_return_to_udp_starts_the_backoff() {
    for (working_s, has_backoff) in [(5, true), (100, false)] {
        let start = MonotonicTime(0);
        let public_key = PrivateKey([1; 32]).derive_public_key();
        let peer = Peer { incarnation: Incarnation(1), public_key, addresses: vec![] };
        let mut state = PeerState::new(start, Neighbor { peer, is_relay: true });
        state.update_check_size(start, false, true);
        assert_eq!(state.backoff_until, start);
        state.update_outage(start, IPV6_ADDRESSES[0].parse().ok());
        state.update_check_size(start, true, false);
        let now = start + Duration::from_secs(working_s);
        state.update_check_size(now, false, true);
        assert_eq!(state.backoff_until > now, has_backoff, "working_s={working_s}");
    }
}
