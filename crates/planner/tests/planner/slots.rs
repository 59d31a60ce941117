//! Renditions that follow the layouts.

use std::collections::BTreeMap;

use trackmesh_planner::select_target_rendition;
use trackmesh_protocol::ids::{HostId, StreamId, TrackId};
use trackmesh_protocol::layout::{Layout, Region, Slot};
use trackmesh_protocol::manifest::Quality;
use trackmesh_protocol::measurement::EncoderState;
use trackmesh_protocol::plan::DegradationCause::UplinkCapacity;
use trackmesh_protocol::plan::DegradationState::{Downgraded, Shed};
use trackmesh_protocol::stage::PictureSize;

use crate::create_settled_session;
use crate::model::{OVERLOAD, Parameters, REAL_SHOW, Session, create_slot};

const CAMERAS: [TrackId; 2] = [TrackId(0), TrackId(1)];
const VIEWER: HostId = HostId(1);
/// No host has a subscription.
const IDLE: Parameters =
    Parameters { performer_count: 3, video_count: 0, audio_count: 0, ..OVERLOAD };

/// Returns the rendition of each served subscription.
fn collect_renditions(session: &Session) -> BTreeMap<(TrackId, HostId), u8> {
    let renditions = session.plan.streams.iter().flat_map(|(stream, routes)| {
        routes.current.iter_subscribers().map(|host| ((stream.track, host), stream.rendition))
    });
    renditions.collect()
}

fn assert_at_targets(session: &Session) {
    assert_eq!(session.plan.degradations, []);
    for ((track, host), rendition) in collect_renditions(session) {
        assert_eq!(
            rendition,
            select_target_rendition(&session.manifest, &session.measurements, track, host)
        );
    }
}

fn get_layout_mut(session: &mut Session, host: HostId) -> &mut Layout {
    &mut session.manifest.hosts.get_mut(&host).unwrap().layout
}

/// Subscribes `host` to `track`, and draws that in one slot of `scale`.
fn draw_track(session: &mut Session, host: HostId, track: TrackId, scale: f64, priority: i32) {
    session.manifest.version += 1;
    session.add_subscription(host, track, priority);
    let slot = create_slot(Some(&session.manifest.tracks[&track].name), scale);
    let slots = &mut get_layout_mut(session, host).slots;
    slots.retain(|other| other.source != slot.source);
    slots.push(slot);
}

fn report_renditions(session: &mut Session, track: TrackId, renditions: &[u8]) {
    let publisher = session.manifest.tracks[&track].publisher;
    let encoders = &mut session.get_measurement_mut(publisher).encoders;
    encoders.retain(|stream, _| stream.track != track);
    let streams = renditions.iter().map(|&rendition| StreamId { track, rendition });
    encoders.extend(streams.map(|stream| (stream, EncoderState::Sending)));
}

#[test]
fn the_target_is_the_lowest_rendition_that_covers_the_largest_slot() {
    let mut session = Session::new(IDLE, 0);
    session.add_subscription(VIEWER, CAMERAS[0], 0);
    let create_region = |width, height| Region { x: 0.0, y: 0.0, width, height };
    let scale = |scale| create_slot(Some("host0/track0"), scale);
    let portrait = Slot { region: create_region(360.0 / 1920.0, 640.0 / 1080.0), ..scale(1.0) };
    let zoomed = Slot { crop: Some(create_region(0.5, 0.5)), ..scale(1.0 / 3.0) };
    let small_canvas = Some(PictureSize { width: 1280, height: 720 });
    for (slots, canvas_size, expected) in [
        (vec![], None, 0),
        (vec![scale(1.0)], None, 0),
        (vec![scale(0.667)], None, 1),
        (vec![scale(0.35)], None, 1),
        (vec![scale(1.0 / 3.0)], None, 2),
        (vec![scale(0.1)], None, 3),
        (vec![scale(0.1), scale(0.3), create_slot(Some("host0/track1"), 1.0)], None, 2),
        (vec![portrait], None, 2),
        (vec![zoomed], None, 1),
        (vec![scale(1.0)], small_canvas, 1),
        (vec![scale(0.5)], small_canvas, 2),
    ] {
        let layout = Layout { slots, canvas_size, background: None };
        *get_layout_mut(&mut session, VIEWER) = layout.clone();
        let target =
            select_target_rendition(&session.manifest, &session.measurements, CAMERAS[0], VIEWER);
        assert_eq!(target, expected, "{layout:?}");
    }
    let subscriptions = &mut session.get_track_mut(CAMERAS[0]).subscriptions;
    subscriptions.get_mut(&VIEWER).unwrap().quality = Quality::Source;
    assert_eq!(
        select_target_rendition(&session.manifest, &session.measurements, CAMERAS[0], VIEWER),
        0
    );
}

#[test]
fn a_crop_edit_raises_the_target_until_it_ends() {
    let mut session = Session::new(IDLE, 0);
    draw_track(&mut session, VIEWER, CAMERAS[0], 1.0 / 6.0, 0);
    for (crop_percent, expected) in [(100, 3), (25, 2), (7, 1), (0, 0), (100, 3)] {
        session.get_measurement_mut(HostId(0)).crop_percents = vec![(CAMERAS[0], crop_percent)];
        session.settle_plan();
        assert_eq!(collect_renditions(&session)[&(CAMERAS[0], VIEWER)], expected);
        assert_at_targets(&session);
    }
}

#[test]
fn a_measured_bitrate_counts_only_above_the_declared_one() {
    let mut session = Session::new(Parameters { uplink_bps: 4_000_000, ..IDLE }, 0);
    draw_track(&mut session, VIEWER, CAMERAS[0], 1.0, 0);
    let source = StreamId::primary(CAMERAS[0]);
    for (measured_bps, expected) in
        [(1000, (0, 3_000_000)), (3_375_000, (0, 3_375_000)), (6_000_000, (1, 2_000_000))]
    {
        session.get_measurement_mut(HostId(0)).raised_bitrates_bps =
            [(source, measured_bps)].into();
        session.settle_plan();
        let routes = session.plan.streams.values().map(|routes| &routes.current);
        let actual = routes.map(|route| (route.stream.rendition, route.bitrate_bps));
        assert_eq!(Vec::from_iter(actual), [expected]);
    }
    assert_eq!(session.count_degradations(Downgraded), 1);
}

#[test]
fn a_target_that_is_not_sent_is_replaced_by_the_next_better_rendition() {
    let mut session = Session::new(IDLE, 0);
    draw_track(&mut session, VIEWER, CAMERAS[0], 0.3, 0);
    for (sent, expected) in [(&[][..], 2), (&[0], 0), (&[0, 1, 3], 1), (&[0, 1, 2, 3], 2)] {
        report_renditions(&mut session, CAMERAS[0], sent);
        session.settle_plan();
        assert_eq!(collect_renditions(&session)[&(CAMERAS[0], VIEWER)], expected, "{sent:?}");
        assert_eq!(session.plan.degradations, []);
    }
}

#[test]
fn a_track_without_a_slot_has_default_renditions_only_once_they_are_reported() {
    let mut session = Session::new(Parameters { uplink_bps: 2_000_000, ..IDLE }, 0);
    session.add_subscription(VIEWER, CAMERAS[0], 0);
    session.settle_plan();
    assert_eq!(session.count_degradations(Shed), 1);
    // The last report is that of a publisher that has restarted.
    for sent in [&[0, 1, 2, 3][..], &[]] {
        report_renditions(&mut session, CAMERAS[0], sent);
        session.settle_plan();
        assert_eq!(collect_renditions(&session)[&(CAMERAS[0], VIEWER)], 2);
    }
}

#[test]
fn a_host_without_a_link_to_its_target_tree_gets_a_better_rendition() {
    let mut session = Session::new(IDLE, 0);
    session.get_measurement_mut(VIEWER).links.remove(&HostId(0));
    draw_track(&mut session, VIEWER, CAMERAS[0], 0.1, 0);
    draw_track(&mut session, HostId(2), CAMERAS[0], 0.6, 0);
    session.settle_plan();
    assert_eq!(collect_renditions(&session)[&(CAMERAS[0], VIEWER)], 1);
}

#[test]
fn a_take_resizes_every_slot_without_interrupting_a_subscription() {
    for seed in 0..4 {
        let mut session = Session::new(REAL_SHOW, seed);
        for _ in 0..4 {
            let mut running = collect_renditions(&session);
            session.change_scene(2);
            running.retain(|(track, host), _| {
                session.manifest.tracks[track].subscriptions.contains_key(host)
            });
            while session.run_planner().is_some() {
                let served = collect_renditions(&session);
                assert!(running.keys().all(|key| served.contains_key(key)), "seed={seed}");
                session.adopt_routes();
            }
            assert_at_targets(&session);
        }
    }
}

#[test]
fn an_oversized_rendition_on_a_full_uplink_yields_only_to_another_subscription() {
    // The uplink carries the source, but no rendition beside it.
    let mut session = Session::new(Parameters { uplink_bps: 3_500_000, ..IDLE }, 0);
    session.add_subscription(VIEWER, CAMERAS[0], 0);
    session.settle_plan();
    draw_track(&mut session, VIEWER, CAMERAS[0], 0.3, 0);
    session.run_planner();
    assert_eq!(collect_renditions(&session)[&(CAMERAS[0], VIEWER)], 0);
    draw_track(&mut session, VIEWER, CAMERAS[1], 0.3, 0);
    session.settle_plan();
    assert_at_targets(&session);
}

#[test]
fn the_higher_priority_and_then_the_larger_slot_keeps_its_target_in_either_order() {
    // The uplink carries one 720p rendition beside a lower one.
    let parameters = Parameters { uplink_bps: 3_700_000, ..IDLE };
    for [winner, loser] in [[(0.5, 1), (0.6, 0)], [(0.6, 0), (0.5, 0)]] {
        for order in [[0, 1], [1, 0]] {
            let mut session = Session::new(parameters, 0);
            for index in order {
                let (scale, priority) = [winner, loser][index];
                draw_track(&mut session, VIEWER, CAMERAS[index], scale, priority);
                session.settle_plan();
            }
            let renditions = collect_renditions(&session);
            assert_eq!(CAMERAS.map(|track| renditions[&(track, VIEWER)]), [1, 2], "{order:?}");
            let entry = session.plan.degradations[0];
            assert_eq!((entry.state, entry.cause), (Downgraded, UplinkCapacity));
        }
    }
}

#[test]
fn the_renditions_of_a_small_uplink_come_before_its_reserve() {
    // The uplink carries one copy of each of three renditions, but no second copy of the largest.
    let mut session = Session::new(Parameters { performer_count: 7, ..IDLE }, 0);
    let measurement = session.get_measurement_mut(HostId(0));
    (measurement.uplink_limit_bps, measurement.uplink_estimate_bps) = (4_000_000, 4_000_000);
    for (host, scale) in (1..7).zip([0.1, 0.1, 0.3, 0.3, 0.6, 0.6]) {
        draw_track(&mut session, HostId(host), CAMERAS[0], scale, 0);
        session.settle_plan();
        assert_at_targets(&session);
    }
}

#[test]
fn a_featured_track_gets_full_quality_on_every_host_of_an_overloaded_show() {
    for (performer_count, video_count) in [(8, 14), (40, 10)] {
        for seed in 0..4 {
            let parameters = Parameters {
                performer_count,
                video_count,
                rendition_bps: Some(300_000),
                uplink_bps: 14_500_000,
                ..OVERLOAD
            };
            let mut session = Session::new(parameters, seed);
            session.settle_plan();
            session.manifest.version += 1;
            let viewers = (1..performer_count).map(HostId);
            viewers.clone().for_each(|host| session.add_subscription(host, CAMERAS[0], 10));
            session.settle_plan();
            let renditions = collect_renditions(&session);
            let downgraded = viewers.filter(|host| renditions[&(CAMERAS[0], *host)] > 0);
            assert_eq!(Vec::from_iter(downgraded), [], "seed={seed} {parameters:?}");
            assert_eq!(session.count_degradations(Shed), 0);
        }
    }
}

#[test]
fn in_overload_larger_slots_keep_more_quality_and_the_plan_settles() {
    let mut session = create_settled_session(Parameters { uplink_bps: 7_000_000, ..REAL_SHOW });
    for _ in 0..3 {
        session.change_scene(2);
        session.settle_plan();
        assert_eq!(session.count_degradations(Shed), 0);
        let mut lowest_counts = [0; 4];
        for ((track, host), rendition) in collect_renditions(&session) {
            let target =
                select_target_rendition(&session.manifest, &session.measurements, track, host);
            lowest_counts[usize::from(target)] += usize::from(rendition == 3);
        }
        // Of 40 large and 120 medium slots.
        assert!(lowest_counts[1] <= 8 && lowest_counts[2] >= 40, "{lowest_counts:?}");
    }
}

#[test]
fn shedding_is_spread_evenly_over_publishers() {
    let parameters = Parameters { performer_count: 8, uplink_bps: 14_500_000, ..IDLE };
    let mut session = create_settled_session(parameters);
    for (host, publisher) in (0..8).flat_map(|host| (0..8).map(move |other| (host, other))) {
        if host != publisher {
            session.add_subscription(HostId(host), TrackId(4 * publisher), 0);
        }
    }
    session.settle_plan();
    let mut shed_counts = [[0; 8]; 2];
    for entry in session.plan.degradations.iter().filter(|entry| entry.state == Shed) {
        shed_counts[0][entry.host.0 as usize] += 1;
        shed_counts[1][entry.track.0 as usize / 4] += 1;
    }
    assert!(
        shed_counts.as_flattened().iter().all(|count| (3..=5).contains(count)),
        "{shed_counts:?}"
    );
}

/// Asserts that the subscribers of a source of 6 Mbps return to it after a dip. Only a declared
/// rendition for which the uplink has no room beside the source may end before the source starts.
fn assert_source_returns(uplink_bps: u64, rendition_bps: Option<u64>) {
    for (performer_count, dip_bps) in [(2, 3_700_000), (4, 3_700_000), (9, 1_000_000)] {
        let parameters =
            Parameters { performer_count, video_bps: 6_000_000, rendition_bps, ..IDLE };
        let mut session = Session::new(parameters, 0);
        for host in (1..performer_count).map(HostId) {
            draw_track(&mut session, host, CAMERAS[0], 1.0, 0);
        }
        // The estimate rises through rates at which only a lower rendition fits.
        for estimate_bps in [uplink_bps, dip_bps, 5_000_000, uplink_bps] {
            session.get_measurement_mut(HostId(0)).uplink_estimate_bps = estimate_bps;
            while session.run_planner().is_some() {
                let served_count = collect_renditions(&session).len() as u32;
                let may_interrupt = rendition_bps.is_some() && uplink_bps < 18_000_000;
                assert!(
                    estimate_bps == dip_bps || may_interrupt || served_count == performer_count - 1
                );
                session.adopt_routes();
            }
            let degradations = &session.plan.degradations;
            assert!(
                degradations.is_empty() == (estimate_bps == uplink_bps),
                "wrong degradations={degradations:?} at estimate_bps={estimate_bps}"
            );
        }
    }
}

#[test]
fn a_source_that_fits_returns_after_any_dip() {
    for uplink_bps in (7_300_000..20_000_000).step_by(300_000) {
        [None, Some(2_000_000)].into_iter().for_each(|it| assert_source_returns(uplink_bps, it));
    }
}

#[test]
fn subscribers_leave_the_source_together_once_the_stage_offers_renditions_again() {
    let mut session = Session::new(Parameters { performer_count: 5, ..IDLE }, 0);
    session.get_measurement_mut(HostId(0)).uplink_estimate_bps = 3_700_000;
    (1..4).for_each(|host| draw_track(&mut session, HostId(host), CAMERAS[0], 0.3, 0));
    report_renditions(&mut session, CAMERAS[0], &[0]);
    session.settle_plan();
    draw_track(&mut session, HostId(4), CAMERAS[1], 0.3, 0);
    report_renditions(&mut session, CAMERAS[1], &[0, 2]);
    session.settle_plan();
    assert_eq!(session.count_degradations(Shed), 1);
    report_renditions(&mut session, CAMERAS[0], &[0, 2]);
    session.settle_plan();
    assert_at_targets(&session);
}
