//! Random takes near the capacity of uneven uplinks, with private hosts, priorities and faults.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use trackmesh_planner::{PlanInput, plan_without_improvements, preview_plan, validate_delta};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::panic_guard::catch_panic;
use trackmesh_protocol::plan::DegradationState;

use crate::histories::apply_random_event;
use crate::model::{OVERLOAD, Parameters, Session, create_slot};
use crate::monitors::{MONITOR, add_monitor};

const MBPS: u64 = 1_000_000;

fn choose_value<T: Copy>(session: &mut Session, values: &[T]) -> T {
    *values.choose(&mut session.random).unwrap()
}

fn create_show(seed: u64) -> Session {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let parameters = Parameters {
        performer_count: random.random_range(5..=12),
        relay_count: random.random_range(1..=3),
        private_count: random.random_range(0..=3),
        video_count: 0,
        audio_count: 0,
        ..OVERLOAD
    };
    let mut session = Session::new(parameters, seed);
    let populations: [&[u64]; 5] = [&[3, 3, 20], &[4, 6, 20], &[5, 10, 25], &[8], &[4, 4, 4, 100]];
    let uplinks_mbps = choose_value(&mut session, &populations);
    for host in Vec::from_iter(session.measurements.keys().copied()) {
        let is_relay = host.0 >= parameters.performer_count;
        let uplinks_mbps = if is_relay { &[7, 10, 20, 50] } else { uplinks_mbps };
        let uplink_bps = MBPS * choose_value(&mut session, uplinks_mbps);
        let measurement = session.get_measurement_mut(host);
        (measurement.uplink_limit_bps, measurement.uplink_estimate_bps) = (uplink_bps, uplink_bps);
    }
    take_random_scene(&mut session);
    session
}

fn take_random_scene(session: &mut Session) {
    session.manifest.version += 1;
    let share = choose_value(session, &[0.2, 0.4, 1.0]);
    let (max_count, max_priority) =
        (choose_value(session, &[2, 3, 4, 6, 10]), choose_value(session, &[0, 2, 2, 9]));
    let scales = choose_value(session, &[&[0.33, 0.66][..], &[0.15, 0.33, 0.66, 1.0]]);
    let mut tracks = Vec::from_iter(session.manifest.tracks.keys().copied());
    for id in &tracks {
        session.get_track_mut(*id).subscriptions.retain(|host, _| *host == MONITOR);
    }
    tracks.retain(|_| session.random.random_bool(share));
    for host in (0..session.parameters.performer_count).map(HostId) {
        tracks.shuffle(&mut session.random);
        let mut slots = Vec::new();
        for &id in tracks.iter().take(session.random.random_range(0..=max_count)) {
            let track = session.manifest.tracks[&id].clone();
            if track.publisher != host {
                let priority = session.random.random_range(0..=max_priority);
                session.add_subscription(host, id, priority);
                if track.kind == TrackKind::Video {
                    slots.push(create_slot(Some(&track.name), choose_value(session, scales)));
                }
            }
        }
        session.manifest.hosts.get_mut(&host).unwrap().layout.slots = slots;
    }
}

/// `Session::run_planner` fails on a panic, on the work limit and on an invalid delta.
fn run_show(seed: u64) {
    let mut session = create_show(seed);
    let initial = session.measurements.clone();
    if seed % 4 == 1 {
        add_monitor(&mut session);
        let links = &mut session.get_measurement_mut(MONITOR).links;
        links.retain(|peer, _| u64::from(peer.0) > seed % 11);
    }
    for _ in 0..3 {
        for _ in 0..6 {
            let input = session.get_input();
            if let Some(delta) = plan_without_improvements(&input) {
                assert_eq!(validate_delta(&input, &delta), Ok(()));
            }
            session.run_planner();
            session.adopt_routes();
        }
        match session.random.random_bool(0.5) {
            true => take_random_scene(&mut session),
            false => apply_random_event(&mut session, &initial),
        }
    }
}

/// `TIGHT_SHOW_SEEDS=START..END` selects other shows.
fn select_seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("TIGHT_SHOW_SEEDS").unwrap_or_else(|_| "0..300".into());
    let (start, end) = seeds.split_once("..").unwrap();
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn every_run_ends_with_a_valid_delta() {
    let failures =
        select_seeds().filter_map(|seed| Some((seed, catch_panic(|| run_show(seed)).err()?)));
    assert_eq!(Vec::from_iter(failures), []);
}

/// Returns whether the show serves every target again after dips, or `None` if it did not before.
fn check_return_after_dips(seed: u64) -> Option<bool> {
    let is_at_targets = |session: &Session| {
        session.plan.degradations.iter().all(|entry| entry.state == DegradationState::Unprotected)
    };
    let mut session = create_show(seed);
    session.settle_plan();
    if !is_at_targets(&session) {
        return None;
    }
    let mut hosts = Vec::from_iter(session.measurements.keys().copied());
    hosts.shuffle(&mut session.random);
    hosts.truncate(choose_value(&mut session, &[1, 3, 20]));
    let percents =
        choose_value(&mut session, &[&[20, 100][..], &[50, 100], &[10, 30, 60, 80, 100]]);
    for percent in percents {
        for &host in &hosts {
            let measurement = session.get_measurement_mut(host);
            measurement.uplink_estimate_bps = measurement.uplink_limit_bps / 100 * percent;
        }
        session.settle_plan();
    }
    Some(is_at_targets(&session))
}

/// The search for a packing is bounded, and misses that of under 1% of these shows.
#[test]
fn nearly_every_show_that_fits_returns_to_its_targets_after_dips() {
    let results = select_seeds().filter_map(|seed| Some((seed, check_return_after_dips(seed)?)));
    let (passed, failed): (Vec<_>, Vec<_>) = results.partition(|(_, has_returned)| *has_returned);
    assert!(failed.len() * 50 < passed.len(), "passed_count={} failed={failed:?}", passed.len());
}

#[test]
#[should_panic(expected = "a subscription stays downgraded")]
fn known_issue_a_packing_of_full_uplinks_is_not_found_again_after_a_dip() {
    assert_eq!(check_return_after_dips(997), Some(true), "a subscription stays downgraded");
}

#[test]
fn a_downgrade_ends_although_each_repair_adds_an_unprotected_relay() {
    run_show(2438);
}

/// The moment of the cancellation depends on the scheduler, and the assertion holds for every moment.
#[test]
fn a_canceled_preview_returns_the_complete_plan_or_none() {
    for seed in 0..60 {
        let mut session = create_show(seed);
        session.plan = preview_plan(&session.get_input());
        take_random_scene(&mut session);
        let expected = preview_plan(&session.get_input());
        let delay = Duration::from_micros(session.random.random_range(0..3000));
        let cancellation = AtomicBool::new(false);
        let input = PlanInput { cancellation: Some(&cancellation), ..session.get_input() };
        let result = std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(delay);
                cancellation.store(true, Ordering::Relaxed);
            });
            catch_panic(|| preview_plan(&input))
        });
        match result {
            Ok(plan) => assert!(plan == expected, "seed={seed}"),
            Err(error) => assert_eq!(error.to_string(), "the planner run was canceled"),
        }
    }
}
