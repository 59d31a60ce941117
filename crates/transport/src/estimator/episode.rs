//! Measures the rates into and out of an occupied queue.

use std::collections::VecDeque;
use std::time::Duration;

use super::{DelayReport, MIN_EPISODE_DURATION};
use crate::stall_history::StallHistory;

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
pub fn find_last_interruption(
    episode: &VecDeque<DelayReport>,
    stalls: &StallHistory,
) -> Option<usize> {
    episode.iter().zip(episode.iter().skip(1)).rposition(|(report, next)| {
        let period = report.get_send_time()..next.get_send_time();
        stalls.measure_overlap(period) >= report.queue_delay / 2
    })
}

/// Compares the means of the older and the newer half of `episode`.
pub fn measure_episode(episode: &VecDeque<DelayReport>) -> Option<EpisodeMeasurement> {
    let mut delays: Vec<Duration> = episode.iter().map(|report| report.queue_delay).collect();
    let median_delay = *delays.select_nth_unstable(episode.len() / 2).1;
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
