//! Measures the rates into and out of an occupied queue.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::{DelayReport, MAX_EPISODE_REPORTS, MIN_EPISODE_DURATION};
use crate::stall_history::StallHistory;

/// While a queue is served, each peer reports a packet about every 25 ms. An interval between
/// departures is a pause if it is this multiple of their median, within the two bounds.
const PAUSE_INTERVAL_FACTOR: f64 = 2.5;
const MIN_PAUSE_THRESHOLD: Duration = Duration::from_millis(30);
const MAX_PAUSE_THRESHOLD: Duration = Duration::from_millis(80);
/// Pauses limit the capacity only if a backlog of `MIN_BACKLOG_DELAY` outlasts them for this long,
/// or for `MIN_BACKLOG_PAUSE_COUNT` times the longest.
const MIN_BACKLOG_DURATION: Duration = Duration::from_secs(1);
const MIN_BACKLOG_PAUSE_COUNT: u32 = 6;
const MIN_BACKLOG_DELAY: Duration = Duration::from_millis(100);

struct Pauses {
    /// The send time of the first reported packet that waited for the last pause.
    resumed_send_time: MonotonicTime,
    max_duration: Duration,
}

pub struct EpisodeMeasurement {
    pub send_rate_bps: f64,
    /// The rate out of the queue divided by the rate into it.
    pub delivery_ratio: f64,
    pub loss_ratio: f64,
    /// The smallest queueing delay in the newer half of the episode.
    pub queue_delay: Duration,
}

/// Returns the index of the last report after which a local stall let most of the queue drain.
/// The uplink may have been idle then, so the rate across that gap is not its capacity.
pub fn find_last_interruption(episode: &[DelayReport], stalls: &StallHistory) -> Option<usize> {
    episode.iter().zip(episode.iter().skip(1)).rposition(|(report, next)| {
        let period = report.get_send_time()..next.get_send_time();
        stalls.measure_overlap(period) >= report.queue_delay / 2
    })
}

pub fn get_duration(reports: &[DelayReport]) -> Duration {
    let ends = reports.first().zip(reports.last());
    ends.map_or(Duration::ZERO, |(first, last)| last.get_send_time() - first.get_send_time())
}

/// Returns the reports since the last pause, or all if the path does not catch up between pauses.
pub fn select_measurable_reports(episode: &[DelayReport]) -> &[DelayReport] {
    let Some(pauses) = find_pauses(episode) else { return episode };
    let min_duration = MIN_BACKLOG_DURATION.min(pauses.max_duration * MIN_BACKLOG_PAUSE_COUNT);
    let duration =
        episode[episode.len() - 1].get_departure_time() - episode[0].get_departure_time();
    let is_long = duration >= min_duration || episode.len() == MAX_EPISODE_REPORTS;
    // The backlog forms in the first quarter.
    let later_reports = &episode[episode.len() / 4..];
    if is_long && later_reports.iter().all(|report| report.queue_delay >= MIN_BACKLOG_DELAY) {
        return episode;
    }
    &episode[episode.partition_point(|report| report.get_send_time() < pauses.resumed_send_time)..]
}

/// A pause adds its delay at once, whereas a bottleneck adds a little with each packet.
fn find_pauses(episode: &[DelayReport]) -> Option<Pauses> {
    let mut reports = Vec::from_iter(episode);
    reports.sort_by_key(|report| report.get_departure_time());
    let get_interval =
        |pair: &[&DelayReport]| pair[1].get_departure_time() - pair[0].get_departure_time();
    let threshold = compute_median(reports.windows(2).map(get_interval))?
        .mul_f64(PAUSE_INTERVAL_FACTOR)
        .clamp(MIN_PAUSE_THRESHOLD, MAX_PAUSE_THRESHOLD);
    let last_pause = reports.windows(2).rfind(|pair| {
        get_interval(pair) >= threshold
            && pair[1].queue_delay >= pair[0].queue_delay + threshold / 2
    })?;
    Some(Pauses {
        resumed_send_time: last_pause[1].get_send_time(),
        max_duration: reports.windows(2).map(get_interval).max()?,
    })
}

fn compute_median(durations: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut durations = Vec::from_iter(durations);
    durations.sort_unstable();
    durations.get(durations.len() / 2).copied()
}

/// Compares the means of the older and the newer half of `episode`.
pub fn measure_episode(episode: &[DelayReport]) -> Option<EpisodeMeasurement> {
    let median_delay = compute_median(episode.iter().map(|report| report.queue_delay))?;
    // A much larger delay includes a queue on one path, or a stall of one peer.
    let reports: Vec<&DelayReport> =
        episode.iter().filter(|report| report.queue_delay <= median_delay * 2).collect();
    let start = reports.first()?.get_send_time();
    let (older, newer) = reports.split_at(reports.len() / 2);
    let compute_increase = |select: &dyn Fn(&DelayReport) -> f64| {
        let compute_mean = |half: &[&DelayReport]| {
            half.iter().map(|report| select(report)).sum::<f64>() / half.len() as f64
        };
        compute_mean(newer) - compute_mean(older)
    };
    let send_seconds = compute_increase(&|report| (report.get_send_time() - start).as_secs_f64());
    let departure_seconds =
        send_seconds + compute_increase(&|report| report.queue_delay.as_secs_f64());
    let uplink_bytes = compute_increase(&|report| report.interval.last_packet.uplink_bytes as f64);
    if send_seconds.min(departure_seconds) < MIN_EPISODE_DURATION.as_secs_f64() / 3.0 {
        return None;
    }
    let (sent_bytes, lost_bytes) = (reports.iter().map(|report| &report.interval))
        .filter(|interval| interval.started_at >= start)
        .fold((1, 0), |(sent, lost), interval| {
            (sent + interval.sent_bytes, lost + interval.lost_bytes)
        });
    let loss_ratio = (lost_bytes as f64 / sent_bytes as f64).clamp(0.0, 1.0);
    Some(EpisodeMeasurement {
        send_rate_bps: uplink_bytes * 8.0 / send_seconds,
        delivery_ratio: (1.0 - loss_ratio) * send_seconds / departure_seconds,
        loss_ratio,
        queue_delay: newer.iter().map(|report| report.queue_delay).min()?,
    })
}
