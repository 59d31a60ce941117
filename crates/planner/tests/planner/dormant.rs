//! The routes of a suspect host, during its absence and after its return.

use std::collections::BTreeSet;

use trackmesh_planner::compute_host_loads;
use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::plan::DegradationState::{Shed, Unprotected};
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
