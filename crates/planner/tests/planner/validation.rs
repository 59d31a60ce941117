//! The validator against explicitly constructed deltas.

use std::sync::Arc;

use trackmesh_planner::{HostLoad, PlanViolation, compute_host_loads, validate_delta};
use trackmesh_protocol::ids::{HostId, RouteId, StreamId, TrackId};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::measurement::EncoderState;
use trackmesh_protocol::plan::PlanDelta;
use trackmesh_protocol::route::{Route, RouteNode};

use crate::model::{Parameters, REFERENCE, Session};

const STREAM: StreamId = StreamId { track: TrackId(0), rendition: 0 };

/// The parent and backup of hosts 1, 2 and so on. Host 0 publishes.
type Edges<'a> = &'a [(u8, Option<u8>)];
const STAR: Edges = &[(0, None), (0, None), (0, None)];
const TREE: Edges = &[(0, None), (0, None), (1, Some(2))];
const CHAIN: Edges = &[(0, None), (1, Some(0)), (2, Some(1))];

macro_rules! assert_rejected {
    ($session:expr, $delta:expr, $violation:pat) => {
        let result = validate_delta(&$session.get_input(), &$delta);
        assert!(matches!(result, Err($violation)), "{result:?}");
    };
}

/// Returns a session in which each uplink fits two copies of the stream.
fn create_session() -> Session {
    let parameters = Parameters {
        performer_count: 4,
        video_bps: 10_000_000,
        video_count: 0,
        audio_count: 0,
        ..REFERENCE
    };
    let mut session = Session::new(parameters, 0);
    (1..4).for_each(|host| session.add_subscription(HostId(host), STREAM.track, 0));
    session
}

fn create_delta(session: &Session, edges: Edges) -> PlanDelta {
    let mut nodes =
        vec![RouteNode { host: HostId(0), parent: None, backup: None, subscriber: false }];
    for (host, &(parent, backup)) in (1..).map(HostId).zip(edges) {
        nodes.push(RouteNode { host, parent: Some(parent), backup, subscriber: true });
    }
    let (track, manifest_version) =
        (&session.manifest.tracks[&STREAM.track], session.manifest.version);
    let route = Route {
        id: session.plan.next_route_id,
        stream: STREAM,
        manifest_version,
        track_name: track.name.clone(),
        kind: track.kind,
        bitrate_bps: track.bitrate_bps,
        nodes,
        dormant_count: 0,
    };
    PlanDelta {
        base_version: session.plan.version,
        manifest_version,
        routes: vec![Arc::new(route)],
        ..Default::default()
    }
}

fn commit_route(session: &mut Session, edges: Edges) {
    let delta = create_delta(session, edges);
    assert_eq!(validate_delta(&session.get_input(), &delta), Ok(()));
    session.plan.apply_delta(&delta);
}

#[test]
fn rejects_stale_version_reused_id_and_wrong_bitrate() {
    let mut session = create_session();
    let delta = create_delta(&session, TREE);
    session.get_track_mut(STREAM.track).bitrate_bps += 1;
    assert_rejected!(session, delta, PlanViolation::DescriptorMismatch(_));
    session.plan.next_route_id = RouteId(1);
    assert_rejected!(session, delta, PlanViolation::ReusedRouteId { .. });
    session.plan.version = 1;
    assert_rejected!(session, delta, PlanViolation::VersionMismatch { .. });
}

#[test]
fn rejects_cycles_and_backup_equal_to_parent() {
    let session = create_session();
    for second_edge in [(3, Some(0)), (1, Some(3)), (1, Some(1))] {
        let delta = create_delta(&session, &[(0, None), second_edge, (2, Some(0))]);
        assert_rejected!(session, delta, PlanViolation::MalformedRoute(_));
    }
}

#[test]
fn rejects_unreported_missing_or_unprotected_subscriber() {
    let session = create_session();
    for edges in [&TREE[..2], &[(0, None), (0, None), (1, None)]] {
        let delta = create_delta(&session, edges);
        assert_rejected!(
            session,
            delta,
            PlanViolation::MisreportedSubscription { host: HostId(3), .. }
        );
    }
}

#[test]
fn rejects_unsubscribed_or_down_receiver() {
    let mut session = create_session();
    let delta = create_delta(&session, TREE);
    session.get_track_mut(STREAM.track).subscriptions.remove(&HostId(3));
    assert_rejected!(session, delta, PlanViolation::IneligibleHost { host: HostId(3), .. });
    session.measurements.remove(&HostId(2));
    assert_rejected!(session, delta, PlanViolation::IneligibleHost { host: HostId(2), .. });
}

#[test]
fn rejects_unconfirmed_or_forbidden_link() {
    let mut session = create_session();
    let delta = create_delta(&session, TREE);
    session.get_measurement_mut(HostId(2)).links.remove(&HostId(3));
    assert_rejected!(session, delta, PlanViolation::UnusableLink { peer: HostId(2), .. });
    session.manifest.hosts.get_mut(&HostId(0)).unwrap().private = true;
    assert_rejected!(session, delta, PlanViolation::UnusableLink { peer: HostId(0), .. });
}

#[test]
fn rejects_slow_path_and_slow_repaired_path() {
    for supplier in [1, 2] {
        let mut session = create_session();
        for (host, peer) in [(supplier, 3), (3, supplier)] {
            let links = &mut session.get_measurement_mut(HostId(host)).links;
            links.get_mut(&HostId(peer)).unwrap().round_trip_us = 800_000;
        }
        assert_rejected!(
            session,
            create_delta(&session, TREE),
            PlanViolation::DelayExceeded { .. }
        );
    }
}

#[test]
fn rejects_overload_with_or_without_a_failure() {
    let session = create_session();
    let delta = create_delta(&session, STAR);
    assert_rejected!(session, delta, PlanViolation::CapacityExceeded { failed_host: None, .. });
    let delta = create_delta(&session, &[(0, None), (0, None), (1, Some(0))]);
    assert_rejected!(
        session,
        delta,
        PlanViolation::CapacityExceeded { failed_host: Some(HostId(1)), .. }
    );
}

/// Sets the limit of the publisher's uplink to `percent` of one copy of the stream.
fn limit_publisher(session: &mut Session, percent: u64) {
    let uplink_bps = create_delta(session, CHAIN).routes[0].wire_bitrate_bps() * percent / 100;
    let measurement = session.get_measurement_mut(HostId(0));
    (measurement.uplink_limit_bps, measurement.uplink_estimate_bps) = (uplink_bps, uplink_bps);
}

#[test]
fn failed_child_frees_one_video_copy_of_a_weak_publisher() {
    let two_orphans: Edges = &[(0, None), (1, Some(0)), (1, Some(0))];
    for (kind, edges) in [(TrackKind::Video, two_orphans), (TrackKind::Audio, CHAIN)] {
        let mut session = create_session();
        session.get_track_mut(STREAM.track).kind = kind;
        limit_publisher(&mut session, 150);
        assert_rejected!(
            session,
            create_delta(&session, edges),
            PlanViolation::CapacityExceeded { failed_host: Some(HostId(1)), .. }
        );
    }
    let mut session = create_session();
    limit_publisher(&mut session, 150);
    commit_route(&mut session, CHAIN);
    assert_rejected!(
        session,
        create_delta(&session, &[(0, None), (1, Some(0)), (2, Some(0))]),
        PlanViolation::CapacityExceeded { failed_host: Some(HostId(2)), .. }
    );
}

#[test]
fn rejects_a_freed_copy_as_soon_as_a_reserve_fits_the_budget() {
    let mut session = create_session();
    limit_publisher(&mut session, 210);
    assert_rejected!(
        session,
        create_delta(&session, &[(0, None), (0, None), (1, Some(0))]),
        PlanViolation::CapacityExceeded { failed_host: Some(HostId(1)), .. }
    );
}

#[test]
fn rejects_use_of_capacity_that_an_unretired_route_holds() {
    let mut session = create_session();
    let subscriptions = std::mem::take(&mut session.get_track_mut(STREAM.track).subscriptions);
    session.add_subscription(HostId(1), TrackId(1), 1);
    session.add_subscription(HostId(2), TrackId(1), 1);
    session.settle_plan();
    assert!(!session.plan.streams.contains_key(&STREAM));
    session.get_track_mut(TrackId(1)).subscriptions.clear();
    session.run_planner();
    session.get_track_mut(STREAM.track).subscriptions = subscriptions;
    assert_rejected!(session, create_delta(&session, TREE), PlanViolation::CapacityExceeded { .. });
}

#[test]
fn rejects_early_retirement_and_early_removal() {
    let mut session = create_session();
    commit_route(&mut session, CHAIN);
    let removal =
        PlanDelta { routes: vec![], removed: vec![STREAM], ..create_delta(&session, TREE) };
    assert_rejected!(session, removal, PlanViolation::PrematureRetirement(STREAM));
    commit_route(&mut session, TREE);
    let retired = vec![(STREAM, session.plan.streams[&STREAM].previous[0].id)];
    let retirement = PlanDelta { retired, ..create_delta(&session, CHAIN) };
    assert_rejected!(session, retirement, PlanViolation::PrematureRetirement(STREAM));
    session.adopt_routes();
    assert_eq!(validate_delta(&session.get_input(), &retirement), Ok(()));
}

#[test]
fn accepts_only_improvements_of_an_overloaded_host() {
    for (old_edges, new_edges, is_accepted) in [(TREE, CHAIN, true), (CHAIN, TREE, false)] {
        let mut session = create_session();
        commit_route(&mut session, old_edges);
        session.get_measurement_mut(HostId(0)).uplink_estimate_bps = 1_000_000;
        let result = validate_delta(&session.get_input(), &create_delta(&session, new_edges));
        assert_eq!(result.is_ok(), is_accepted, "{result:?}");
    }
}

#[test]
fn host_loads_take_the_maximum_over_unretired_routes() {
    let mut session = create_session();
    commit_route(&mut session, CHAIN);
    commit_route(&mut session, TREE);
    let copy_bps = session.plan.streams[&STREAM].current.wire_bitrate_bps();
    let expected = [(2, 0), (1, 1), (1, 0)].map(|(planned, reserve)| HostLoad {
        planned_bps: planned * copy_bps,
        reserve_bps: reserve * copy_bps,
    });
    assert_eq!(Vec::from_iter(compute_host_loads(&session.plan).into_values()), expected);
}

#[test]
fn only_the_renditions_of_the_stage_replace_each_other_without_an_overlap() {
    for rendition_bps in [None, Some(2_000_000)] {
        let parameters = Parameters { rendition_bps, ..create_session().parameters };
        let mut session = Session::new(Parameters { performer_count: 2, ..parameters }, 0);
        session.add_subscription(HostId(1), STREAM.track, 0);
        let streams = [STREAM, StreamId { rendition: 1, ..STREAM }];
        let measurement = session.get_measurement_mut(HostId(0));
        measurement.encoders = streams.map(|stream| (stream, EncoderState::Sending)).into();
        measurement.uplink_estimate_bps = 5_000_000;
        session.settle_plan();
        session.get_measurement_mut(HostId(0)).uplink_estimate_bps = 12_000_000;
        let mut delta = create_delta(&session, &[(0, None)]);
        let mut ended = Route::clone(&session.plan.streams[&streams[1]].current);
        ended.id = RouteId(delta.routes[0].id.0 + 1);
        ended.nodes.truncate(1);
        delta.routes.push(Arc::new(ended));
        delta.degradations = Some(Vec::new());
        match rendition_bps {
            None => assert_eq!(validate_delta(&session.get_input(), &delta), Ok(())),
            Some(_) => {
                assert_rejected!(session, delta, PlanViolation::CapacityExceeded { .. });
            }
        }
        session.get_measurement_mut(HostId(0)).uplink_estimate_bps = 10_000_000;
        assert_rejected!(session, delta, PlanViolation::CapacityExceeded { .. });
    }
}
