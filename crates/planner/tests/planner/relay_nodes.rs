//! Private hosts whose two relay nodes are small enough to fill up.

use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::plan::DegradationState;

use crate::model::{Parameters, REFERENCE, Session};

const RELAYS: [HostId; 2] = [HostId(8), HostId(9)];
/// Demand is half of the performers' uplinks.
const FITTING_VIDEO_BPS: u64 = 2_900_000;
/// Demand fits, but most uplinks are full.
const TIGHT_VIDEO_BPS: u64 = 3_600_000;

fn create_session(video_bps: u64, seed: u64) -> Session {
    let parameters = Parameters {
        performer_count: 8,
        relay_count: 2,
        private_count: 1,
        video_bps,
        video_count: 4,
        audio_count: 2,
        ..REFERENCE
    };
    let mut session = Session::new(parameters, seed);
    for relay in RELAYS {
        let measurement = session.get_measurement_mut(relay);
        (measurement.uplink_limit_bps, measurement.uplink_estimate_bps) = (38_000_000, 38_000_000);
    }
    session
}

#[test]
fn other_hosts_leave_full_relay_nodes_to_a_private_host() {
    for seed in 0..20 {
        let mut session = create_session(FITTING_VIDEO_BPS, seed);
        for _ in 0..5 {
            session.change_scene(1);
            session.settle_plan();
            assert_eq!(session.plan.degradations, [], "seed={seed}");
        }
    }
}

#[test]
fn overload_neither_sheds_audio_nor_leaves_a_subscription_staged() {
    for seed in 0..20 {
        let mut session = create_session(7_480_000, seed);
        for _ in 0..5 {
            session.change_scene(1);
            session.settle_plan();
            assert_eq!(session.count_degradations(DegradationState::Staged), 0, "seed={seed}");
            for entry in &session.plan.degradations {
                let kind = session.manifest.tracks[&entry.track].kind;
                assert_eq!(kind, TrackKind::Video, "seed={seed} entry={entry:?}");
            }
        }
    }
}

#[test]
fn a_second_relay_node_that_joins_later_protects_a_private_host() {
    for seed in 0..20 {
        let mut session = create_session(TIGHT_VIDEO_BPS, seed);
        let measurement = session.measurements.remove(&RELAYS[1]).unwrap();
        session.settle_plan();
        session.measurements.insert(RELAYS[1], measurement);
        session.settle_plan();
        assert_eq!(session.plan.degradations, [], "seed={seed}");
    }
}

#[test]
fn children_that_stay_below_a_collapsed_uplink_keep_a_backup() {
    for seed in 0..20 {
        let mut session = create_session(TIGHT_VIDEO_BPS, seed);
        session.settle_plan();
        session.get_measurement_mut(RELAYS[0]).uplink_estimate_bps = 6_000_000;
        session.run_planner();
        for route in session.plan.streams.values().map(|routes| &routes.current) {
            let Some(index) = route.find_index(RELAYS[0]) else { continue };
            let mut children = route.nodes.iter().filter(|node| node.parent == Some(index));
            assert!(children.all(|node| node.backup.is_some()), "seed={seed} route={route:?}");
        }
    }
}

/// The private host is the cheapest parent for the second relay node, which could then not back it up.
#[test]
fn a_relay_node_does_not_join_below_the_host_that_it_protects() {
    let parameters = Parameters {
        performer_count: 2,
        relay_count: 2,
        private_count: 1,
        video_count: 0,
        audio_count: 0,
        ..REFERENCE
    };
    let mut session = Session::new(parameters, 0);
    for (host, peer, round_trip_us) in
        [(1, 2, 10_000), (0, 2, 10_000), (0, 3, 10_000), (1, 3, 400_000), (2, 3, 400_000)]
    {
        for (host, peer) in [(host, peer), (peer, host)] {
            let links = &mut session.get_measurement_mut(HostId(host)).links;
            links.get_mut(&HostId(peer)).unwrap().round_trip_us = round_trip_us;
        }
    }
    let measurement = session.measurements.remove(&HostId(3)).unwrap();
    session.add_subscription(HostId(0), TrackId(4), 0);
    session.settle_plan();
    session.measurements.insert(HostId(3), measurement);
    session.run_planner();
    assert_eq!(session.plan.degradations, []);
}

#[test]
fn a_new_route_crosses_two_relay_nodes_if_each_end_reaches_only_one() {
    let parameters = Parameters {
        performer_count: 2,
        relay_count: 2,
        private_count: 2,
        video_count: 1,
        audio_count: 1,
        ..REFERENCE
    };
    let mut session = Session::new(parameters, 0);
    for (host, peer) in [(0, 3), (3, 0), (1, 2), (2, 1)] {
        session.get_measurement_mut(HostId(host)).links.get_mut(&HostId(peer)).unwrap().reachable =
            false;
    }
    session.settle_plan();
    assert_eq!(session.count_degradations(DegradationState::Shed), 0);
    assert_eq!(session.collect_parents().len(), 4 * 3);
}
