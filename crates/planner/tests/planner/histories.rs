//! Random histories of manifest changes, faults and adoptions.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::prelude::{Just, Strategy, any, prop, prop_oneof, proptest};
use proptest::test_runner::{Config, RngSeed};
use rand::prelude::*;
use trackmesh_planner::plan_session;
use trackmesh_protocol::ids::{HostId, StreamId, TrackId};
use trackmesh_protocol::measurement::{EncoderState, HostMeasurement};
use trackmesh_protocol::plan::DegradationState;

use crate::capacity_rule::assert_capacity_rule;
use crate::model::{Parameters, REFERENCE, Session};

fn generate_parameters() -> impl Strategy<Value = Parameters> {
    let hosts = (4..14u32, 0..3u32, 0..2u32);
    let load = (1_000_000..6_000_000u64, prop::option::of(Just(500_000)), 1..6usize);
    let network = (10.0..250.0, prop_oneof![Just(0.0), 0.0..0.5]);
    let slot_scales = prop_oneof![Just(&[][..]), Just(&[1.0, 0.5, 0.3, 0.1][..])];
    (hosts, load, network, slot_scales).prop_map(|(hosts, load, network, slot_scales)| Parameters {
        slot_scales,
        performer_count: hosts.0,
        relay_count: hosts.1,
        private_count: hosts.2,
        video_bps: load.0,
        rendition_bps: load.1,
        video_count: load.2,
        audio_count: load.2,
        max_one_way_delay_ms: network.0,
        unreachable_share: network.1,
        ..REFERENCE
    })
}

pub fn apply_random_event(session: &mut Session, initial: &BTreeMap<HostId, Arc<HostMeasurement>>) {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(session.random.random());
    let host = *initial.keys().choose(&mut random).unwrap();
    let performer = HostId(host.0 % session.parameters.performer_count);
    let track_id = TrackId(random.random_range(0..4 * session.parameters.performer_count));
    session.manifest.version += 1;
    let measurement = session.measurements.get_mut(&host).map(Arc::make_mut);
    match (random.random_range(0..21), measurement, session.manifest.tracks.get_mut(&track_id)) {
        (0, ..) => session.change_scene(random.random_range(1..4)),
        (1, ..) => {
            session.measurements.remove(&host);
            session.suspects.insert(host);
            session.suspects.retain(|_| random.random_bool(0.8));
        }
        (2 | 3, ..) => {
            session.measurements.insert(host, initial[&host].clone());
            session.suspects.remove(&host);
        }
        (4 | 5, Some(measurement), _) => {
            measurement.uplink_estimate_bps = random.random_range(0..25_000_000)
        }
        (6, Some(measurement), _) => {
            for link in measurement.links.values_mut() {
                link.reachable = random.random_bool(0.7);
                link.loss_permille = random.random_range(0..60);
            }
        }
        (7, Some(measurement), _) => {
            measurement
                .links
                .values_mut()
                .for_each(|link| link.round_trip_us = random.random_range(0..900_000));
        }
        (8, Some(measurement), _) => measurement.links.retain(|_, _| random.random_bool(0.5)),
        (9, _, Some(track)) => track.bitrate_bps = random.random_range(600_000..8_000_000),
        (10, _, Some(track)) if random.random_bool(0.5) => track.renditions.clear(),
        (10, ..) => drop(session.manifest.tracks.remove(&track_id)),
        (11 | 12, _, Some(track)) if track.publisher != performer => {
            session.add_subscription(performer, track_id, random.random_range(-2..3));
        }
        (13, ..) => session.manifest.hosts.get_mut(&performer).unwrap().private ^= true,
        (14..=16, Some(measurement), _) => {
            if let Some(link) = measurement.links.values_mut().choose(&mut random) {
                link.reachable = false;
            }
        }
        (17, Some(measurement), _) => measurement.is_tunneled ^= true,
        (20, Some(measurement), _) => {
            for track in [4 * host.0, 4 * host.0 + 1].map(TrackId) {
                let state = [EncoderState::Sending, EncoderState::Stopped].choose(&mut random);
                let stream = StreamId { track, rendition: random.random_range(0..2) };
                measurement.encoders.insert(stream, state.unwrap().clone());
            }
        }
        _ => session.replace_subscriptions(performer, 1),
    }
}

fn assert_settled(session: &Session) {
    assert_eq!(session.count_degradations(DegradationState::Staged), 0);
    assert_capacity_rule(session);
    for (stream, routes) in &session.plan.streams {
        assert_eq!(routes.previous, []);
        assert!(routes.current.nodes.iter().any(|node| node.subscriber), "{routes:?}");
        for (index, node) in (0..).zip(&routes.current.nodes).skip(1) {
            let subscriptions = &session.manifest.tracks[&stream.track].subscriptions;
            let is_suspect =
                session.suspects.contains(&node.host) && routes.current.is_dormant(index);
            assert!(session.measurements.contains_key(&node.host) || is_suspect);
            assert_eq!(node.subscriber, subscriptions.contains_key(&node.host));
            let mut suppliers = routes.current.nodes.iter().flat_map(|it| [it.parent, it.backup]);
            assert!(node.subscriber || suppliers.any(|supplier| supplier == Some(index)));
        }
    }
}

fn run_history(parameters: Parameters, seed: u64, event_count: usize) -> Session {
    let mut session = Session::new(parameters, seed);
    let initial = session.measurements.clone();
    for _ in 0..event_count {
        apply_random_event(&mut session, &initial);
        let previous_ids = session.plan.iter_previous_routes().map(|route| route.id);
        let adopted = previous_ids.filter(|_| session.random.random_bool(0.4));
        session.retirable.extend(adopted);
        let expected = plan_session(&session.get_input());
        assert_eq!(session.run_planner(), expected, "the planner must be deterministic");
        assert!(
            session.count_degradations(DegradationState::Staged) == 0
                || session.plan.iter_previous_routes().next().is_some(),
            "a staged subscription must have a retirement to wait for"
        );
    }
    session
}

#[test]
fn a_rendition_that_ends_while_a_subscriber_is_down_overloads_no_backup() {
    let parameters = Parameters {
        performer_count: 12,
        private_count: 1,
        video_bps: 3_253_187,
        rendition_bps: Some(500_000),
        video_count: 5,
        audio_count: 5,
        max_one_way_delay_ms: 51.0,
        unreachable_share: 0.41,
        ..REFERENCE
    };
    run_history(parameters, 19046, 40);
}

/// As in the director, only a retirement starts another run.
#[test]
fn preparations_that_undo_each_other_stop_issuing_routes() {
    let parameters = Parameters {
        performer_count: 21,
        video_bps: 2_762_790,
        rendition_bps: Some(500_000),
        video_count: 12,
        audio_count: 12,
        max_one_way_delay_ms: 81.0,
        unreachable_share: 0.42,
        ..REFERENCE
    };
    let mut session = run_history(parameters, 1140, 8);
    let has_stopped = (0..60).any(|_| {
        session.adopt_routes();
        session.run_planner();
        session.plan.iter_previous_routes().next().is_none()
    });
    assert!(has_stopped);
    assert_settled(&session);
}

proptest! {
    // `PROPTEST_RNG_SEED` and `PROPTEST_CASES` select other histories.
    #![proptest_config(Config { rng_seed: RngSeed::Fixed(0), ..Config::default() })]

    #[test]
    fn every_delta_is_valid_and_the_plan_settles(parameters in generate_parameters(), seed in any::<u64>()) {
        let mut session = run_history(parameters, seed, 40);
        session.settle_plan();
        assert_settled(&session);
    }
}
