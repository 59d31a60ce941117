//! The routes of a suspect host, during its absence and after its return.

use std::collections::BTreeSet;

use rand::prelude::*;
use trackmesh_planner::compute_host_loads;
use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::plan::DegradationState::{Inactive, Shed, Unprotected};
use trackmesh_protocol::route::Route;

use crate::create_settled_session;
use crate::model::{Parameters, REFERENCE, Session};

const SMALL: Parameters = Parameters { performer_count: 10, video_count: 6, ..REFERENCE };

fn suspect_host(session: &mut Session, host: HostId) {
    session.measurements.remove(&host);
    session.suspects.insert(host);
    session.settle_plan();
}

fn iter_routes(session: &Session) -> impl Iterator<Item = &Route> {
    session.plan.streams.values().map(|routes| &*routes.current)
}

/// Collects the subscriptions that have a planned or a dormant node.
fn collect_routed_subscriptions(session: &Session) -> BTreeSet<(TrackId, HostId)> {
    let subscriptions = iter_routes(session).flat_map(|route| {
        let subscribers = route.nodes.iter().filter(|node| node.subscriber);
        subscribers.map(|node| (route.stream.track, node.host))
    });
    subscriptions.collect()
}

#[test]
fn a_suspect_host_keeps_its_subscriptions_and_subscribers_but_relays_nothing() {
    let mut session = create_settled_session(SMALL);
    let expected = collect_routed_subscriptions(&session);
    for host in [0, 1].map(HostId) {
        suspect_host(&mut session, host);
        assert_eq!(collect_routed_subscriptions(&session), expected);
        assert!(!compute_host_loads(&session.plan).contains_key(&host));
        assert_eq!(session.count_degradations(Unprotected), 0);
        for route in iter_routes(&session) {
            let suppliers =
                route.nodes.iter().flat_map(|node| [node.parent, node.backup]).flatten();
            let mut relays = suppliers.filter(|index| *index > 0);
            assert!(relays.all(|index| !session.suspects.contains(&route.get_node(index).host)));
        }
    }
}

#[test]
fn dormant_nodes_change_no_planned_node() {
    let [mut suspected, mut removed] = [(); 2].map(|()| create_settled_session(SMALL));
    suspect_host(&mut suspected, HostId(0));
    removed.measurements.remove(&HostId(0));
    removed.settle_plan();
    let [actual, expected] = [&suspected, &removed].map(|session| {
        let trees = iter_routes(session).map(Route::get_planned_nodes);
        Vec::from_iter(trees.filter(|nodes| nodes.len() > 1))
    });
    assert_eq!(actual, expected);
}

#[test]
fn dormant_routes_follow_the_manifest() {
    let mut session = create_settled_session(SMALL);
    suspect_host(&mut session, HostId(0));
    let mut expected = collect_routed_subscriptions(&session);
    expected.retain(|(track, host)| host.0 % 2 == 1 || track.0 % 2 == 1);
    for (id, track) in &mut session.manifest.tracks {
        track.subscriptions.retain(|host, _| expected.contains(&(*id, *host)));
    }
    session.manifest.version += 1;
    session.run_planner();
    assert_eq!(collect_routed_subscriptions(&session), expected);
}

#[test]
fn a_private_host_keeps_its_routes_while_it_or_its_only_relay_node_is_suspect() {
    for host in [0, 10].map(HostId) {
        let mut session =
            create_settled_session(Parameters { private_count: 1, relay_count: 1, ..SMALL });
        let expected = collect_routed_subscriptions(&session);
        suspect_host(&mut session, host);
        assert_eq!(collect_routed_subscriptions(&session), expected, "host={host}");
    }
}

/// Demand is 0.8 of all uplink. An uplink carries six videos, or five beside any audio.
#[test]
fn every_subscription_resumes_when_a_host_returns_near_capacity() {
    let parameters = Parameters {
        performer_count: 8,
        video_bps: 3_755_000,
        video_count: 5,
        audio_count: 1,
        ..REFERENCE
    };
    let mut return_count = 0;
    for seed in 0..100 {
        let mut session = Session::new(parameters, seed);
        session.manifest.tracks.retain(|id, _| id.0 % 4 != 1);
        session.change_scene(0);
        session.settle_plan();
        if session.count_degradations(Shed) > 0 {
            continue;
        }
        let (host, measurements) = (HostId(seed as u32 % 8), session.measurements.clone());
        suspect_host(&mut session, host);
        (session.measurements, session.suspects) = (measurements, BTreeSet::new());
        session.settle_plan();
        assert_eq!(session.count_degradations(Shed), 0, "seed={seed}");
        return_count += 1;
    }
    assert!(return_count >= 40, "return_count={return_count}");
}

/// An uplink carries four or five videos.
fn create_tight_session(seed: u64) -> Session {
    let parameters = Parameters {
        performer_count: 6 + seed as u32 % 3,
        video_bps: [4_000_000, 4_600_000][seed as usize % 2],
        video_count: 4,
        audio_count: 2,
        ..REFERENCE
    };
    let mut session = Session::new(parameters, seed);
    session.manifest.tracks.retain(|id, _| id.0 % 4 != 1);
    session.change_scene(0);
    session.settle_plan();
    session
}

/// In the last three histories, a child can move back to a copy that a new subscriber has taken.
#[test]
fn every_delta_is_valid_while_hosts_return_near_capacity() {
    for seed in (0..100).chain([1061, 1167, 1705]) {
        let mut session = create_tight_session(seed);
        let measurements = session.measurements.clone();
        for step in (0..12).chain(0..12) {
            let host = HostId(session.random.random_range(0..session.parameters.performer_count));
            match step {
                0 | 1 if step == 0 || session.random.random_bool(0.3) => {
                    session.measurements.remove(&host);
                    session.suspects.insert(host);
                }
                6 => {
                    session.measurements.clone_from(&measurements);
                    session.suspects.clear();
                }
                _ if session.random.random_bool(0.3) => session.replace_subscriptions(host, 1),
                _ => {}
            }
            session.manifest.version += 1;
            let previous_ids = session.plan.iter_previous_routes().map(|route| route.id);
            let adopted = previous_ids.filter(|_| session.random.random_bool(0.7));
            session.retirable.extend(adopted);
            session.run_planner();
        }
        session.settle_plan();
    }
}

/// Collects the subscriptions that are inactive, and reported to have capacity or to lack it.
fn collect_inactive(session: &Session, has_capacity: bool) -> BTreeSet<(TrackId, HostId)> {
    let entries = session
        .plan
        .degradations
        .iter()
        .filter(|entry| entry.state == Inactive && entry.may_lack_capacity != has_capacity);
    entries.map(|entry| (entry.track, entry.host)).collect()
}

#[test]
fn an_inactive_subscription_has_a_dormant_copy_that_fits_or_a_capacity_cause() {
    let mut counts = [0; 2];
    for seed in 0..30 {
        let mut session = create_tight_session(seed);
        suspect_host(&mut session, HostId(0));
        let assured = collect_inactive(&session, true);
        assert!(assured.is_subset(&collect_routed_subscriptions(&session)), "seed={seed}");
        let mut loads = compute_host_loads(&session.plan);
        for route in iter_routes(&session) {
            for node in &route.nodes[1..] {
                if assured.contains(&(route.stream.track, node.host)) {
                    let parent = route.get_node(node.parent.unwrap()).host;
                    loads.entry(parent).or_default().planned_bps += route.wire_bitrate_bps();
                }
            }
        }
        for (host, measurement) in &session.measurements {
            let load_bps = loads.get(host).map_or(0, |load| load.planned_bps);
            assert!(load_bps <= measurement.uplink_limit_bps / 100 * 97, "seed={seed} host={host}");
        }
        counts[0] += assured.len();
        counts[1] += collect_inactive(&session, false).len();
    }
    assert!(counts[0] > counts[1] && counts[1] > 0, "counts={counts:?}");
}

#[test]
fn a_subscription_that_is_saved_while_one_of_its_hosts_is_suspect_gets_a_dormant_node() {
    for (private_count, relay_count) in [(0, 0), (1, 1)] {
        let mut session =
            create_settled_session(Parameters { private_count, relay_count, ..SMALL });
        let expected = collect_routed_subscriptions(&session);
        let (suspect, tracks) = (HostId(0), session.manifest.tracks.clone());
        for track in session.manifest.tracks.values_mut() {
            let publisher = track.publisher;
            track.subscriptions.retain(|host, _| ![*host, publisher].contains(&suspect));
        }
        session.manifest.version += 1;
        session.settle_plan();
        suspect_host(&mut session, suspect);

        session.manifest.version += 1;
        for (id, track) in &mut session.manifest.tracks {
            for (host, mut subscription) in tracks[id].subscriptions.clone() {
                subscription.since_version = session.manifest.version;
                track.subscriptions.entry(host).or_insert(subscription);
            }
        }
        session.settle_plan();
        assert_eq!(collect_routed_subscriptions(&session), expected, "relay_count={relay_count}");
        assert!(!compute_host_loads(&session.plan).contains_key(&suspect));
    }
}

#[test]
fn a_suspect_host_gets_its_dormant_nodes_back_when_a_peer_has_left_and_joined_again() {
    let mut session = create_settled_session(SMALL);
    let expected = collect_routed_subscriptions(&session);
    suspect_host(&mut session, HostId(0));
    let measurement = session.measurements.remove(&HostId(1)).unwrap();
    session.settle_plan();
    session.measurements.insert(HostId(1), measurement);
    session.settle_plan();
    assert_eq!(collect_routed_subscriptions(&session), expected);
}
