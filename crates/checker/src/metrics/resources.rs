//! Wire bytes, duplicates, CPU and memory.

use std::collections::{BTreeMap, VecDeque};

use super::compute_ratio;
use crate::clock_correction::interpolate;
use crate::event::{Event, Process};
use crate::interval::{Interval, SECOND_US, to_seconds};
use crate::report::Metrics;
use crate::run::Run;

const MEBIBYTE: f64 = (1 << 20) as f64;

pub fn measure_resources(run: &Run, metrics: &mut Metrics) {
    let payload_bytes = run
        .deliveries
        .values()
        .flatten()
        .filter(|delivery| {
            delivery.capture_index.is_some() && run.measurement.contains(delivery.time_us)
        })
        .map(|delivery| f64::from(delivery.frame.payload_bytes))
        .sum();
    measure_traffic(run, payload_bytes, metrics);
    metrics.repair_duplicates = count_duplicates(run, true);
    metrics.non_repair_duplicates = count_duplicates(run, false);
    measure_processes(run, payload_bytes, metrics);
}

fn update_maximum(maximum: &mut Option<f64>, value: Option<f64>) {
    *maximum = maximum.iter().copied().chain(value).reduce(f64::max);
}

/// The samples of one host that end within the last second.
#[derive(Default)]
struct RateWindow {
    samples: VecDeque<(Interval, u64)>,
    byte_count: u64,
}

impl RateWindow {
    /// Adds a sample and returns the bits per second of the window that ends with it.
    fn add_sample(&mut self, interval: Interval, byte_count: u64) -> f64 {
        let start_us = interval.end_us - SECOND_US;
        while let Some((_, expired)) = self.samples.pop_front_if(|(old, _)| old.end_us <= start_us)
        {
            self.byte_count -= expired;
        }
        self.samples.push_back((interval, byte_count));
        self.byte_count += byte_count;
        let duration_us = interval.end_us - self.samples[0].0.start_us.min(start_us);
        self.byte_count as f64 * 8.0 / to_seconds(duration_us)
    }
}

fn measure_traffic(run: &Run, payload_bytes: f64, metrics: &mut Metrics) {
    let mut wire_bytes = None;
    let mut windows = BTreeMap::<_, RateWindow>::new();
    for (time_us, event) in run.events() {
        let Event::WireSent { host, interval_us, ip_bytes } = *event else { continue };
        let interval = Interval::new(time_us - i64::from(interval_us.max(1)), time_us);
        let measured_us = interval.intersect(run.measurement).duration_us();
        let measured_share = measured_us as f64 / interval.duration_us() as f64;
        *wire_bytes.get_or_insert(0.0) += ip_bytes as f64 * measured_share;
        let rate_bps = windows.entry(host).or_default().add_sample(interval, ip_bytes);
        let utilization = compute_ratio(rate_bps, run.hosts[&host].uplink_limit_bps as f64);
        update_maximum(&mut metrics.max_uplink_utilization, utilization);
    }
    metrics.wire_bytes_per_payload_byte =
        wire_bytes.and_then(|wire_bytes| compute_ratio(wire_bytes, payload_bytes));
}

/// Returns `None` if the recording has nothing from host traces, which alone show duplicates.
fn count_duplicates(run: &Run, is_repair: bool) -> Option<u64> {
    let counts = run.events().filter_map(|(_, event)| match *event {
        Event::DuplicatesReceived { count, repair, .. } if repair == is_repair => {
            Some(count.into())
        }
        Event::DuplicatesReceived { .. } | Event::MediaReceived { .. } => Some(0),
        _ => None,
    });
    counts.reduce(u64::saturating_add)
}

/// The CPU time of one node, accumulated over its restarts.
#[derive(Default)]
struct CpuHistory {
    /// Harness time and accumulated CPU time.
    points: Vec<(i64, i64)>,
    last_sample_us: u64,
}

impl CpuHistory {
    fn add_sample(&mut self, time_us: i64, cpu_us: u64) {
        // A counter that decreased belongs to a new process.
        let increase_us = cpu_us.checked_sub(self.last_sample_us).unwrap_or(cpu_us);
        let total_us = self.points.last().map_or(0, |point| point.1) + increase_us as i64;
        self.points.push((time_us, total_us));
        self.last_sample_us = cpu_us;
    }

    fn compute_cpu_seconds(&self, interval: Interval) -> f64 {
        let get_total_us = |time_us| interpolate(&self.points, time_us).unwrap_or(0);
        to_seconds(get_total_us(interval.end_us) - get_total_us(interval.start_us))
    }
}

fn measure_processes(run: &Run, payload_bytes: f64, metrics: &mut Metrics) {
    let mut histories = BTreeMap::<Process, CpuHistory>::new();
    for (time_us, event) in run.events() {
        let Event::ResourceUsage { process, cpu_us, rss_bytes } = *event else { continue };
        histories.entry(process).or_default().add_sample(time_us, cpu_us);
        let max_rss_mib = match process {
            Process::Host(_) => &mut metrics.host_rss_max_mib,
            Process::Director(_) => &mut metrics.director_rss_max_mib,
        };
        update_maximum(max_rss_mib, Some(rss_bytes as f64 / MEBIBYTE));
    }
    let mut host_cpu_s = None;
    for (process, history) in histories {
        let cpu_s = history.compute_cpu_seconds(run.measurement);
        match process {
            Process::Host(_) => *host_cpu_s.get_or_insert(0.0) += cpu_s,
            Process::Director(_) => {
                update_maximum(
                    &mut metrics.director_cpu_max_cores,
                    compute_ratio(cpu_s, metrics.duration_s),
                );
            }
        }
    }
    metrics.cpu_seconds_per_gigabit =
        host_cpu_s.and_then(|cpu_s| compute_ratio(cpu_s, payload_bytes * 8.0 / 1e9));
}
