//! What each host's own broadcast delivered beside the show.

use std::collections::BTreeMap;

use super::compute_ratio;
use crate::event::{Event, FaultScope, HostIndex};
use crate::interval::{Interval, SECOND_US};
use crate::report::Metrics;
use crate::run::Run;

const WINDOW_US: i64 = 2 * SECOND_US;

struct Sample {
    interval: Interval,
    bytes: u64,
    reference_bytes: u64,
}

pub fn measure_broadcasts(run: &Run, metrics: &mut Metrics) {
    let mut samples_by_host = BTreeMap::<HostIndex, Vec<Sample>>::new();
    for (time_us, event) in run.events() {
        if let Event::BroadcastDelivered { host, interval_us, bytes, reference_bytes } = *event {
            let interval = Interval::new(time_us - i64::from(interval_us), time_us);
            let sample = Sample { interval, bytes, reference_bytes };
            samples_by_host.entry(host).or_default().push(sample);
        }
    }
    let find_min_share = |start_skip_us: i64, skips_dips: bool| {
        let shares = samples_by_host.iter().flat_map(|(&host, samples)| {
            let dips = run.find_faults(FaultScope::UplinkDip(host)).filter(|_| skips_dips);
            let skipped = dips.map(|dip| Interval::new(dip.start_us, dip.start_us + WINDOW_US));
            let period = Interval::new(samples[0].interval.start_us + start_skip_us, i64::MAX);
            let periods = period.intersect(run.measurement).subtract(&Vec::from_iter(skipped));
            periods.into_iter().flat_map(|period| list_window_shares(samples, period))
        });
        shares.reduce(f64::min)
    };
    metrics.broadcast_rate_share = find_min_share(0, false);
    metrics.broadcast_rate_share_without_dips = find_min_share(0, true);
    metrics.steady_broadcast_rate_share = find_min_share(WINDOW_US, true);
}

/// Returns the share of the reference flow's bytes in each window that lies within `period`.
fn list_window_shares(samples: &[Sample], period: Interval) -> impl Iterator<Item = f64> {
    samples.iter().enumerate().filter_map(move |(first_index, first)| {
        let end_us = first.interval.start_us + WINDOW_US;
        if first.interval.start_us < period.start_us || end_us > period.end_us {
            return None;
        }
        let later = &samples[first_index..];
        let window = &later[..later.partition_point(|sample| sample.interval.end_us <= end_us)];
        compute_ratio(
            window.iter().map(|sample| sample.bytes as f64).sum(),
            window.iter().map(|sample| sample.reference_bytes as f64).sum(),
        )
    })
}
