//! Incremental changes, retirement, host failure and uplink collapse.

use trackmesh_planner::compute_host_loads;
use trackmesh_protocol::ids::{HostId, StreamId, TrackId};
use trackmesh_protocol::plan::DegradationState::{Inactive, Staged, Unprotected};
use trackmesh_protocol::plan::MAX_PREVIOUS_ROUTES;

use crate::create_settled_session;
use crate::model::{HEAVY, OVERLOAD, Parameters, REFERENCE, Session, UPLINK_BPS};

const IDLE: Parameters = Parameters { video_count: 0, audio_count: 0, ..REFERENCE };
const TRACK: TrackId = TrackId(0);

/// Returns a session in which many streams have two routes, and its host with the highest load.
fn create_session_in_transition() -> (Session, HostId) {
    let mut session = create_settled_session(REFERENCE);
    session.change_scene(1);
    session.run_planner();
    let loads = compute_host_loads(&session.plan);
    (session, loads.into_iter().max_by_key(|(_, load)| load.planned_bps).unwrap().0)
}

#[test]
fn first_delta_serves_a_scene_change_and_moves_few_edges() {
    let mut session = create_settled_session(REFERENCE);
    for _ in 0..5 {
        let parents = session.collect_parents();
        session.change_scene(1);
        session.run_planner();
        assert_eq!(session.plan.degradations, []);
        session.settle_plan();
        assert!(session.count_moved_edges(&parents) < parents.len() / 10);
    }
}

#[test]
fn publisher_only_route_precedes_removal() {
    let mut session = create_settled_session(IDLE);
    assert!(session.plan.streams.is_empty());
    session.add_subscription(HostId(1), TRACK, 0);
    session.settle_plan();
    session.get_track_mut(TRACK).subscriptions.clear();
    assert_eq!(session.run_planner().unwrap().routes[0].nodes.len(), 1);
    assert_eq!(session.run_planner(), None);
    session.adopt_routes();
    assert_eq!(session.run_planner().unwrap().removed, [StreamId::primary(TRACK)]);
}

#[test]
fn slow_publisher_delays_neither_additions_nor_removals() {
    let mut session = create_settled_session(IDLE);
    let stream = StreamId::primary(TRACK);
    for host in (1..30).map(HostId) {
        session.get_track_mut(TRACK).subscriptions.clear();
        session.add_subscription(host, TRACK, 0);
        session.run_planner();
        assert_eq!(Vec::from_iter(session.collect_parents().into_keys()), [(stream, host)]);
    }
    assert_eq!(session.plan.streams[&stream].previous.len(), MAX_PREVIOUS_ROUTES);
}

#[test]
fn staged_subscription_waits_for_one_retirement() {
    (0..8).for_each(assert_scene_changes_take_one_retirement);
}

fn assert_scene_changes_take_one_retirement(seed: u64) {
    let mut session = Session::new(HEAVY, seed);
    session.settle_plan();
    for _ in 0..5 {
        session.change_scene(2);
        session.run_planner();
        let mut staged = session.plan.degradations.clone();
        staged.retain(|entry| entry.state == Staged);
        assert!(!staged.is_empty());
        // Publishers adopt their routes at different times.
        let ids = Vec::from_iter(session.plan.iter_previous_routes().map(|route| route.id));
        for adopted in ids.chunks(40) {
            session.retirable.extend(adopted);
            session.run_planner();
        }
        let parents = session.collect_parents();
        staged.retain(|entry| !parents.contains_key(&(StreamId::primary(entry.track), entry.host)));
        assert_eq!(staged, [], "seed={seed}");
        assert_eq!(session.count_degradations(Staged), 0, "seed={seed}");
        session.settle_plan();
        assert_eq!(session.plan.degradations, []);
    }
}

#[test]
fn down_host_leaves_unretired_routes_at_once() {
    let (mut session, host) = create_session_in_transition();
    session.measurements.remove(&host);
    session.run_planner();
    assert!(
        session
            .collect_parents()
            .iter()
            .all(|((_, child), parent)| ![*child, *parent].contains(&host))
    );
    assert_eq!(session.count_degradations(Staged), 0);
    session.settle_plan();
    assert_eq!(session.count_degradations(Inactive), session.plan.degradations.len());
}

#[test]
fn collapsed_uplink_is_relieved_at_once() {
    let (mut session, host) = create_session_in_transition();
    session.get_measurement_mut(host).uplink_estimate_bps = UPLINK_BPS / 3;
    session.run_planner();
    session.plan.streams.values_mut().for_each(|routes| routes.previous.clear());
    let load = compute_host_loads(&session.plan)[&host];
    assert!(load.planned_bps + load.reserve_bps < UPLINK_BPS / 3, "{load:?}");
    session.settle_plan();
    assert_eq!(session.plan.degradations, []);
}

/// The publisher has room for two copies, and no other host can relay.
#[test]
fn a_retirement_serves_the_oldest_staged_subscription() {
    let parameters = Parameters { performer_count: 5, video_count: 0, audio_count: 0, ..REFERENCE };
    let mut session = Session::new(parameters, 0);
    (0..3).for_each(|track| session.get_track_mut(TrackId(track)).bitrate_bps = 10_000_000);
    (1..5).for_each(|host| session.get_measurement_mut(HostId(host)).uplink_estimate_bps = 500_000);
    [1, 2].into_iter().for_each(|host| session.add_subscription(HostId(host), TrackId(2), 0));
    session.settle_plan();
    for (old_host, new_host, track) in [(1, 3, 1), (2, 4, 0)] {
        session.get_track_mut(TrackId(2)).subscriptions.remove(&HostId(old_host));
        session.add_subscription(HostId(new_host), TrackId(track), 0);
        session.run_planner();
    }
    assert_eq!(session.count_degradations(Staged), 2);
    session.retirable = session.plan.iter_previous_routes().take(1).map(|route| route.id).collect();
    session.run_planner();
    let staged_hosts = session.plan.degradations.iter().map(|entry| entry.host);
    assert_eq!(Vec::from_iter(staged_hosts), [HostId(4)]);
}

/// Each uplink has room for three copies. Hosts 1 to 3 receive `TRACK` and fill theirs.
#[test]
fn staged_subscription_does_not_wait_for_a_slow_publisher_if_another_parent_has_room() {
    let parameters = Parameters { performer_count: 5, video_bps: 7_000_000, ..IDLE };
    let mut session = Session::new(parameters, 0);
    let other_tracks = [4, 8, 12].map(TrackId);
    for (host, track) in (1..).map(HostId).zip(other_tracks) {
        session.get_track_mut(track).bitrate_bps = 20_000_000;
        session.add_subscription(HostId(4), track, 1);
        session.add_subscription(host, TRACK, 0);
    }
    session.settle_plan();
    other_tracks.into_iter().for_each(|track| session.get_track_mut(track).subscriptions.clear());
    session.get_measurement_mut(HostId(4)).uplink_estimate_bps = 500_000;
    session.add_subscription(HostId(4), TRACK, 0);
    session.run_planner();
    let slow_publisher = session.plan.degradations[0].reservation.unwrap().parent;
    let adopted =
        session.plan.iter_previous_routes().filter(|route| route.publisher() != slow_publisher);
    session.retirable = adopted.map(|route| route.id).collect();
    session.run_planner();
    assert_eq!(session.plan.degradations, []);
}

/// The publisher has room for four copies, and only hosts 1 and 2 can relay. They leave `TRACK`
/// together, so its three orphans have two edges.
#[test]
fn a_retirement_resumes_an_interrupted_subscription_before_an_older_staged_one() {
    let mut session = Session::new(Parameters { performer_count: 8, ..IDLE }, 0);
    (0..4).for_each(|track| session.get_track_mut(TrackId(track)).bitrate_bps = 5_000_000);
    (3..8).for_each(|host| session.get_measurement_mut(HostId(host)).uplink_estimate_bps = 500_000);
    (1..3).for_each(|host| session.forbid_relaying(HostId(host)));
    (2..4).for_each(|track| session.add_subscription(HostId(6), TrackId(track), 0));
    (1..6).for_each(|host| session.add_subscription(HostId(host), TRACK, 0));
    session.settle_plan();
    assert_eq!(session.plan.degradations, []);
    session.get_track_mut(TrackId(2)).subscriptions.clear();
    session.add_subscription(HostId(7), TrackId(1), 0);
    session.run_planner();
    let first_routes = session.plan.iter_previous_routes().map(|route| route.id).collect();
    session.get_track_mut(TrackId(3)).subscriptions.clear();
    session.get_track_mut(TRACK).subscriptions.retain(|host, _| *host > HostId(2));
    session.run_planner();
    assert_eq!(session.count_degradations(Staged), 2);
    session.retirable = first_routes;
    session.run_planner();
    let staged_hosts = session.plan.degradations.iter().map(|entry| entry.host);
    assert_eq!(Vec::from_iter(staged_hosts), [HostId(7)]);
}

#[test]
fn overload_starts_no_subscription_below_an_unprotected_one() {
    let mut unprotected_count = 0;
    for seed in 0..8 {
        let mut session = Session::new(Parameters { performer_count: 12, ..OVERLOAD }, seed);
        session.settle_plan();
        for run in 0..20 {
            let parents = session.collect_parents();
            if run % 4 == 0 {
                session.change_scene(1);
            }
            session.run_planner();
            session.adopt_routes();
            for entry in session.plan.degradations.iter().filter(|entry| entry.state == Unprotected)
            {
                let was_running =
                    parents.contains_key(&(StreamId::primary(entry.track), entry.host));
                assert!(was_running, "seed={seed} run={run}: {entry:?}");
                unprotected_count += 1;
            }
        }
    }
    assert!(unprotected_count > 0);
}
