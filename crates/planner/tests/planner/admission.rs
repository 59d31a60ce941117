//! Capacity, priorities, renditions and shedding.

use trackmesh_planner::preview_plan;
use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::plan::DegradationCause::DownlinkCapacity;
use trackmesh_protocol::plan::DegradationState::{Downgraded, Shed};

use crate::create_settled_session;
use crate::model::{GLOBAL, HEAVY, HOME_NETWORKS, OVERLOAD, Parameters, REFERENCE, Session};

#[test]
fn feasible_workloads_are_served_and_protected() {
    let large = Parameters { performer_count: 100, ..REFERENCE };
    let with_relays = Parameters { relay_count: 2, ..OVERLOAD };
    for parameters in [REFERENCE, HEAVY, GLOBAL, HOME_NETWORKS, large, with_relays] {
        for seed in 0..3 {
            let mut session = Session::new(parameters, seed);
            session.settle_plan();
            assert_eq!(session.plan.degradations, [], "seed={seed} {parameters:?}");
        }
    }
}

#[test]
fn scene_changes_near_capacity_shed_nothing() {
    for seed in 0..8 {
        let mut session = Session::new(HEAVY, seed);
        session.measurements.remove(&HostId(0));
        for _ in 0..4 {
            session.settle_plan();
            session.change_scene(2);
            session.run_planner();
            assert_eq!(session.count_degradations(Shed), 0, "seed={seed}");
        }
    }
}

#[test]
fn demand_ratio_of_88_percent_is_served_after_hosts_join_in_groups() {
    for seed in 0..8 {
        let mut session = Session::new(Parameters { video_bps: 2_000_000, ..REFERENCE }, seed);
        let measurements = Vec::from_iter(std::mem::take(&mut session.measurements));
        for group in measurements.chunks(6) {
            session.measurements.extend(group.iter().cloned());
            session.run_planner();
        }
        for _ in 0..2 {
            session.settle_plan();
            assert_eq!(session.plan.degradations, [], "seed={seed}");
            session.change_scene(2);
        }
    }
}

#[test]
fn two_relay_nodes_serve_a_demand_that_barely_fits_with_one() {
    let mut session = Session::new(Parameters { relay_count: 2, ..OVERLOAD }, 0);
    for relay in [40, 41].map(HostId) {
        let measurement = session.get_measurement_mut(relay);
        (measurement.uplink_limit_bps, measurement.uplink_estimate_bps) =
            (500_000_000, 500_000_000);
    }
    for _ in 0..4 {
        session.change_scene(2);
        session.settle_plan();
        assert_eq!(session.plan.degradations, []);
    }
}

#[test]
fn overload_sheds_video_fairly_and_restores_it() {
    let mut session = create_settled_session(OVERLOAD);
    assert!(session.compute_payload_share() >= 0.78);
    let mut shed_counts = [0; 40];
    for entry in &session.plan.degradations {
        assert_eq!(
            (entry.state, session.manifest.tracks[&entry.track].kind),
            (Shed, TrackKind::Video)
        );
        shed_counts[entry.host.0 as usize] += 1;
    }
    assert!(shed_counts.iter().all(|count| (2..=5).contains(count)), "{shed_counts:?}");

    session.parameters = Parameters { video_count: 5, audio_count: 15, ..OVERLOAD };
    session.change_scene(0);
    session.settle_plan();
    assert_eq!(session.plan.degradations, []);
}

#[test]
fn renditions_replace_shedding_until_capacity_returns() {
    let light = Parameters { rendition_bps: Some(1_000_000), video_count: 5, ..OVERLOAD };
    let mut session = create_settled_session(light);
    session.parameters.video_count = 10;
    session.change_scene(0);
    session.settle_plan();
    assert_eq!(session.count_degradations(Shed), 0);
    assert!(session.count_degradations(Downgraded) > 0);

    session.parameters = light;
    session.change_scene(0);
    session.settle_plan();
    assert_eq!(session.plan.degradations, []);
}

/// Subscribes each of 10 hosts to one more video track.
fn add_video_subscriptions(session: &mut Session, priority: i32) -> Vec<(TrackId, HostId)> {
    session.manifest.version += 1;
    Vec::from_iter((0..10).map(HostId).map(|host| {
        let mut tracks = (10 + host.0..40).map(|publisher| TrackId(4 * publisher));
        let track = tracks
            .find(|id| !session.manifest.tracks[id].subscriptions.contains_key(&host))
            .unwrap();
        session.add_subscription(host, track, priority);
        (track, host)
    }))
}

#[test]
fn equal_priority_does_not_displace_running_subscriptions() {
    let mut session = create_settled_session(OVERLOAD);
    let running = session.collect_parents();
    add_video_subscriptions(&mut session, 0);
    while session.run_planner().is_some() {
        let parents = session.collect_parents();
        assert!(running.keys().all(|receiver| parents.contains_key(receiver)));
        session.adopt_routes();
    }
}

#[test]
fn higher_priority_preempts_lower_priority() {
    let mut session = create_settled_session(OVERLOAD);
    let added = add_video_subscriptions(&mut session, 1);
    session.settle_plan();
    for entry in session.plan.degradations.iter().filter(|entry| entry.state == Shed) {
        assert!(!added.contains(&(entry.track, entry.host)), "{entry:?}");
        assert_eq!(session.manifest.tracks[&entry.track].kind, TrackKind::Video);
    }
}

#[test]
fn preview_equals_the_settled_plan() {
    let mut session = create_settled_session(HEAVY);
    session.change_scene(3);
    let preview = preview_plan(&session.get_input());
    assert!(session.settle_plan() > 2, "the change must need staging");
    assert_eq!(preview, session.plan);
}

#[test]
fn audio_yields_to_half_of_the_downlink_reserve_and_video_to_all_of_it() {
    // Ten audio tracks need 1.04 Mbps, each video 1.77 Mbps, and the links 0.08 Mbps.
    for (reserve_bps, expected_shed_count) in [(0, 9), (2_000_000, 10), (4_000_000, 12)] {
        let mut session = create_settled_session(REFERENCE);
        let measurement = session.get_measurement_mut(HostId(3));
        measurement.downlink_estimate_bps = Some(3_000_000);
        measurement.downlink_reserve_bps = reserve_bps;
        session.settle_plan();
        assert_eq!(
            session.count_degradations(Shed),
            expected_shed_count,
            "reserve_bps={reserve_bps}"
        );
    }
}

#[test]
fn slow_downlink_degrades_only_its_host_by_priority_until_capacity_returns() {
    let host = HostId(3);
    for (rendition_bps, expected_counts) in [(None, [5, 0]), (Some(500_000), [0, 8])] {
        let mut session = create_settled_session(Parameters { rendition_bps, ..REFERENCE });
        let (&preferred, _) = (session.manifest.tracks.iter())
            .rfind(|(_, track)| {
                track.kind == TrackKind::Video && track.subscriptions.contains_key(&host)
            })
            .unwrap();
        session.add_subscription(host, preferred, 1);
        session.get_measurement_mut(host).downlink_estimate_bps = Some(10_000_000);
        session.settle_plan();
        assert_eq!(
            [Shed, Downgraded].map(|state| session.count_degradations(state)),
            expected_counts
        );
        for entry in &session.plan.degradations {
            assert_eq!((entry.host, entry.cause), (host, DownlinkCapacity));
            assert_eq!(session.manifest.tracks[&entry.track].kind, TrackKind::Video);
            assert_ne!(entry.track, preferred);
        }
        session.get_measurement_mut(host).downlink_estimate_bps = None;
        session.settle_plan();
        assert_eq!(session.plan.degradations, []);
    }
}
