//! The metrics of the report. `docs/recording.md` defines each.

mod broadcast;
mod capacity;
mod control;
mod delivery;
mod director;
mod failure;
mod picture;
mod resources;

pub use delivery::{collect_delays, compute_expected_share, list_worst_freezes};
pub use failure::summarize_faults;

use crate::Analysis;
use crate::event::Event;
use crate::interval::{to_finite_milliseconds, to_milliseconds, to_seconds};
use crate::report::Metrics;

pub fn compute_metrics(analysis: &Analysis) -> Metrics {
    let run = analysis.run;
    let sessions: std::collections::BTreeSet<_> = run
        .events()
        .filter_map(|(_, event)| match event {
            Event::SessionDeclared { session, .. } => Some(session),
            _ => None,
        })
        .collect();
    let mut metrics = Metrics {
        session_count: sessions.len() as u64,
        host_count: run.hosts.len() as u64,
        media_host_count: run.hosts.values().filter(|host| host.carries_media).count() as u64,
        duration_s: to_seconds(run.measurement.duration_us()),
        clock_error_ms: to_milliseconds(run.clock_error_us),
        ..Metrics::default()
    };
    delivery::measure_frames(analysis, &mut metrics);
    delivery::measure_freezes(analysis, &mut metrics);
    failure::measure_host_failures(analysis, &mut metrics);
    control::measure_subscribe_latency(analysis, &mut metrics);
    picture::measure_pictures(analysis, &mut metrics);
    control::measure_changes(analysis, &mut metrics);
    director::measure_plan_latency(analysis, &mut metrics);
    metrics.election_count = director::count_elections(run);
    control::measure_edits(analysis, &mut metrics);
    capacity::measure_demand(analysis, &mut metrics);
    capacity::measure_shedding(analysis, &mut metrics);
    metrics.mean_measured_limit_mbps = capacity::compute_mean_measured_limit_mbps(run);
    broadcast::measure_broadcasts(run, &mut metrics);
    resources::measure_resources(run, &mut metrics);
    metrics
}

/// Returns the nearest-rank percentile, or `None` if it is infinite or `durations_us` is empty.
fn compute_percentile_ms(durations_us: &mut [i64], percent: f64) -> Option<f64> {
    let basis_points = (percent * 100.0).round() as usize;
    let index = (durations_us.len() * basis_points).div_ceil(10_000).checked_sub(1)?;
    to_finite_milliseconds(*durations_us.select_nth_unstable(index).1)
}

fn compute_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| numerator / denominator)
}
