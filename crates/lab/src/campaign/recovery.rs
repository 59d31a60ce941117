//! Every restriction ends: soon after its last disturbance, a show serves what it does without any.

mod show;

use std::collections::BTreeMap;
use std::sync::Mutex;

use anyhow::{Result, bail};
use trackmesh_checker::{Event, HostIndex, Payload, TrackIndex};
use trackmesh_test_support::{assert_failure_rates, assert_no_seed_fails};

use self::show::Show;
use super::expand_schedule;
use crate::simulator::Simulation;

const MAX_RECOVERY_US: i64 = 20_000_000;
/// The recovered show is compared for this long.
const OBSERVATION_US: i64 = 2_000_000;
const STEP_US: i64 = 250_000;
/// Encoders vary, and the stage lowers its bitrate while the uplink has a queue.
const MIN_PAYLOAD_SHARE: f64 = 0.8;

/// The decodable frames of one subscription in one step.
#[derive(Clone, Copy, Debug, Default)]
struct Service {
    /// Of the latest frame: its rendition, and its width if it is a picture.
    quality: Option<(u8, u16)>,
    payload_bytes: u64,
}

impl Service {
    /// A better rendition than that of `baseline` also suffices.
    fn is_as_good_as(self, baseline: Self) -> bool {
        match (self.quality, baseline.quality) {
            (Some(own), Some(other)) => own.0 <= other.0 && own.1 >= other.1,
            (_, baseline) => baseline.is_none(),
        }
    }
}

/// By host and track, and then by step since the end of the disturbances.
type Services = BTreeMap<(HostIndex, TrackIndex), Vec<Service>>;

/// Also returns whether the last plan serves every subscription at its target.
fn measure_services(text: &str, seed: u64, start_us: i64) -> (Services, bool) {
    let workload = expand_schedule(seed, text).unwrap();
    let mut simulation = Simulation::new(&workload, None).unwrap();
    let step_count = ((workload.end_us - start_us) / STEP_US) as usize;
    let (mut services, mut is_decodable, mut fits) = (Services::new(), BTreeMap::new(), false);
    for record in simulation.run_until(workload.end_us - 1).unwrap().records {
        let frame = match record.event {
            Event::FrameDelivered(frame) => frame,
            Event::PlanObserved(plan) => {
                fits = plan.shed.is_empty() && plan.downgraded.is_empty();
                continue;
            }
            _ => continue,
        };
        let key = (frame.host, frame.track);
        let steps = services.entry(key).or_insert_with(|| vec![Service::default(); step_count]);
        let is_decodable = is_decodable.entry(key).or_insert(false);
        *is_decodable = frame.keyframe || *is_decodable && !frame.gap;
        if *is_decodable && record.time_us >= start_us {
            let service = &mut steps[((record.time_us - start_us) / STEP_US) as usize];
            let width = if let Payload::Picture(it) = frame.payload { it.size.width } else { 0 };
            service.quality = Some((frame.rendition, width));
            service.payload_bytes += u64::from(frame.payload_bytes);
        }
    }
    (services, fits)
}

/// Returns the time from the last disturbance until every subscription is served like that of the
/// undisturbed show to the end, or `None` if that show does not fit its uplinks.
fn measure_recovery_us(seed: u64) -> Result<Option<i64>> {
    let show = Show::new(seed);
    let start_us = show.disturbed_until_us;
    let end_us = start_us + MAX_RECOVERY_US + OBSERVATION_US;
    let (baseline, fits) = measure_services(&show.format_scenario(false, end_us), seed, start_us);
    if !fits {
        return Ok(None);
    }
    let text = show.format_scenario(true, end_us);
    let (disturbed, _) = measure_services(&text, seed, start_us);
    let first_observed = (MAX_RECOVERY_US / STEP_US) as usize;
    let sum_bytes = |steps: &[Service]| -> f64 {
        steps[first_observed..].iter().map(|it| it.payload_bytes as f64).sum()
    };
    let mut recovery_us = 0;
    for (key @ (host, track), expected) in &baseline {
        let actual = &disturbed[key];
        let last_expected = *expected.last().unwrap();
        let last_worse = actual.iter().zip(expected).rposition(|(actual, expected)| {
            !actual.is_as_good_as(*expected) && !actual.is_as_good_as(last_expected)
        });
        let payload_share = sum_bytes(actual) / sum_bytes(expected);
        if last_worse >= Some(first_observed) || payload_share < MIN_PAYLOAD_SHARE {
            let step = last_worse.unwrap_or(first_observed);
            bail!(
                "host={host} track={track} payload_share={payload_share:.2}: got {:?} instead of {:?} in step={step} of\n{text}",
                actual[step].quality,
                expected[step].quality
            );
        }
        recovery_us = recovery_us.max(last_worse.map_or(0, |step| (step as i64 + 1) * STEP_US));
    }
    Ok(Some(recovery_us))
}

/// `TRACKMESH_RECOVERY_SEED_COUNT` requires that many seeds to recover, and prints their times.
#[test]
fn a_disturbed_show_returns_to_the_service_of_an_undisturbed_one() {
    let Ok(text) = std::env::var("TRACKMESH_RECOVERY_SEED_COUNT") else {
        return assert_failure_rates(&[()], 40, |(), seed| measure_recovery_us(seed).map(drop));
    };
    let seed_count = text.parse().expect("TRACKMESH_RECOVERY_SEED_COUNT must be an integer");
    let (times_us, finished_count) = (Mutex::new(Vec::new()), Mutex::new(0));
    assert_no_seed_fails(&[()], seed_count, |(), seed| {
        let result = measure_recovery_us(seed);
        let mut times_us = times_us.lock().unwrap();
        times_us.extend(result.as_ref().map_or(Some(i64::MAX), |time_us| *time_us));
        let mut finished_count = finished_count.lock().unwrap();
        *finished_count += 1;
        if *finished_count == seed_count {
            println!("{} of {seed_count} shows fit", times_us.len());
            for limit_s in [1, 2, 3, 5, 10, 15, 20] {
                let count = times_us.iter().filter(|it| **it <= limit_s * 1_000_000).count();
                println!("{count} recovered within {limit_s} s");
            }
        }
        result.map(drop)
    });
}
