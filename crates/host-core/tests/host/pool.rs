//! Hosts 1 and 2 are the pool relays of the subscribers 3 and 4.

use std::sync::Arc;

use trackmesh_host_core::HostEvent;
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::ids::HostId;

use crate::network::Network;
use crate::traffic::MediaLog;

fn set_pool_relay(network: &mut Network, host: u32, name: Option<&str>) {
    for index in (0..5).filter(|index| name.is_some() || *index != host as usize) {
        let (host, name) = (HostId(host), name.map(str::to_owned));
        network.send_update(index, SessionUpdate::PoolRelayChanged { host, name });
    }
}

fn start_session() -> Network {
    let mut network = Network::new(5);
    set_pool_relay(&mut network, 1, Some("first"));
    set_pool_relay(&mut network, 2, Some("second"));
    let mut route =
        network.build_route(0, &[(1, 0, None), (2, 0, None), (3, 1, Some(2)), (4, 1, Some(2))]);
    Arc::make_mut(&mut route).nodes[1..3].iter_mut().for_each(|node| node.subscriber = false);
    network.send_update(0, SessionUpdate::RoutesChanged { routes: vec![route], removed: vec![] });
    network.publish_frames(30);
    network
}

#[test]
fn a_pool_relay_that_hangs_and_is_removed_costs_no_frame_and_no_manifest_version() {
    for removal_frame_count in [0, 3, 60] {
        let mut network = start_session();
        network.hosts[1].is_paused = true;
        network.publish_frames(removal_frame_count);
        set_pool_relay(&mut network, 1, None);
        network.publish_frames(60);
        network.assert_all_delivered(&[3, 4]);
        let events = network.hosts[3].events.iter();
        assert_eq!(events.filter(|it| matches!(it, HostEvent::ManifestApplied(_))).count(), 1);
    }
}

#[test]
fn a_changed_share_costs_no_frame_and_bounds_what_the_relay_sends() {
    let mut network = start_session();
    for share_bps in [900_000_000, 5_000_000, 40_000_000] {
        network.hosts[1].core.set_uplink_limit(network.now, share_bps);
        network.publish_frames(30);
    }
    network.assert_all_delivered(&[3, 4]);
    network.hosts[1].core.set_uplink_limit(network.now, 2_000_000);
    let media = MediaLog::start(&mut network);
    network.publish_frames(30);
    let sent_bytes = media.count_link_bytes(1, 3) + media.count_link_bytes(1, 4);
    assert!(sent_bytes <= 2_000_000 / 8, "sent_bytes={sent_bytes}");
}
