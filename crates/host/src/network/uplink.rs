//! Measures the capacity of the uplink, and derives the default uplink limit from it.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::ensure;
use itertools::Itertools;
use trackmesh_host_core::{MAX_DATAGRAM_BYTES, compute_ip_bytes};
use trackmesh_protocol::invitation::Invitation;

use super::prober::{Prober, Sample};
use crate::MIN_UPLINK_LIMIT_BPS;

/// The rate doubles from here until the uplink no longer delivers it.
const MIN_TRAIN_RATE_BPS: u64 = 1_000_000;
/// Bounds the traffic that one host sends to a director.
const MAX_TRAIN_RATE_BPS: u64 = 128_000_000;
const TRAIN_DURATION: Duration = Duration::from_millis(200);
/// A train that arrives at less than this share of its rate has saturated the uplink.
const SATURATION_PERCENT: u64 = 85;
/// A stall of either machine lowers a train's result, so saturated trains repeat until the best
/// two agree within this share.
const AGREEMENT_PERCENT: u64 = 3;
const MIN_SATURATED_TRAINS: usize = 3;
const MAX_SATURATED_TRAINS: usize = 10;
/// The share of the capacity that the show and the broadcast may use together.
const USABLE_PERCENT: u64 = 90;
/// The share of the capacity that the show gets even if the broadcast then does not fit.
const MIN_LIMIT_PERCENT: u64 = 40;
const RETRY_INTERVAL: Duration = Duration::from_secs(3);

/// Measures the uplink to the nearest director, and returns a limit that leaves `broadcast_bps`.
/// Retries until a director answers.
pub async fn measure_uplink_limit(
    invitation: &Invitation,
    listen_address: SocketAddr,
    broadcast_bps: u64,
) -> anyhow::Result<u64> {
    let capacity_bps = loop {
        let mut prober = Prober::new(invitation, listen_address)?;
        let attempt = async {
            let director = prober.survey_directors().await?.nearest.director;
            measure_capacity(&mut prober, director, MAX_DATAGRAM_BYTES).await
        };
        match attempt.await {
            Ok(capacity_bps) => break capacity_bps,
            Err(error) => tracing::warn!("cannot measure the uplink; retrying: {error:#}"),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    };
    let uplink_limit_bps = compute_uplink_limit(capacity_bps, broadcast_bps);
    tracing::info!(capacity_bps, broadcast_bps, uplink_limit_bps, "measured the uplink");
    let max_broadcast_bps = compute_max_broadcast(capacity_bps);
    if broadcast_bps > max_broadcast_bps {
        tracing::warn!(max_broadcast_bps, "the uplink is slow; lower the broadcast's bitrate");
    }
    Ok(uplink_limit_bps)
}

/// Returns the highest rate, in IP bits per second, at which `director` received a train.
pub async fn measure_capacity(
    prober: &mut Prober,
    director: SocketAddr,
    datagram_bytes: usize,
) -> anyhow::Result<u64> {
    let packet_bits = 8 * compute_ip_bytes(director, datagram_bytes) as u64;
    // The results at `rate_bps`, ascending. A shaper's burst allowance can inflate earlier ones.
    let (mut rate_bps, mut results_bps) = (MIN_TRAIN_RATE_BPS, Vec::new());
    while !is_conclusive(&results_bps) {
        let count = (rate_bps * TRAIN_DURATION.as_millis() as u64 / 1000 / packet_bits) as usize;
        let samples = prober.send_train(&vec![(director, datagram_bytes); count], rate_bps).await?;
        let times_us = samples.iter().map(|sample| sample.response.server_time_us).collect_vec();
        let arrival_bps = compute_arrival_rate(&times_us, packet_bits).min(rate_bps);
        let is_saturated = arrival_bps < rate_bps / 100 * SATURATION_PERCENT;
        if !is_saturated && rate_bps < MAX_TRAIN_RATE_BPS {
            (rate_bps, results_bps) = (2 * rate_bps, Vec::new());
            continue;
        }
        results_bps.push(arrival_bps.min(compute_response_rate(
            &samples,
            packet_bits,
            prober.min_round_trip,
        )));
        results_bps.sort_unstable();
        if !is_saturated {
            break;
        }
    }
    let capacity_bps = results_bps.pop().unwrap_or_default();
    ensure!(
        capacity_bps > 0,
        "datagrams of {datagram_bytes} bytes do not reach director={director}; \
         `trackmesh host check` shows the path MTU"
    );
    Ok(capacity_bps)
}

fn is_conclusive(results_bps: &[u64]) -> bool {
    let [.., second_bps, best_bps] = *results_bps else { return false };
    let has_agreement = best_bps - second_bps <= best_bps / 100 * AGREEMENT_PERCENT;
    results_bps.len() >= if has_agreement { MIN_SATURATED_TRAINS } else { MAX_SATURATED_TRAINS }
}

/// Returns the median rate over all windows of a third of the train. The median rejects the
/// timestamps of a stalled director. The first third is skipped, because a shaper passes a burst.
fn compute_arrival_rate(arrival_times_us: &[i64], packet_bits: u64) -> u64 {
    let window_length = arrival_times_us.len() / 3;
    let windows = arrival_times_us[window_length..].windows(window_length + 1);
    let durations_us = windows.map(|window| window[0].abs_diff(window[window_length]));
    let durations_us = durations_us.sorted().collect_vec();
    let window_bits = window_length as u64 * packet_bits;
    (durations_us.get(durations_us.len() / 2))
        .map_or(0, |duration_us| window_bits * 1_000_000 / duration_us.max(&1))
}

/// Returns the rate of the whole train on the local clock, which no stall can raise.
fn compute_response_rate(samples: &[Sample], packet_bits: u64, min_round_trip: Duration) -> u64 {
    let [first, .., last] = samples else { return 0 };
    let duration = (last.sent_at + last.round_trip - first.sent_at).saturating_sub(min_round_trip);
    samples.len() as u64 * packet_bits * 1_000_000 / (duration.as_micros() as u64).max(1)
}

pub fn compute_uplink_limit(capacity_bps: u64, broadcast_bps: u64) -> u64 {
    let reserved_bps = broadcast_bps.min(compute_max_broadcast(capacity_bps));
    (capacity_bps / 100 * USABLE_PERCENT - reserved_bps).max(MIN_UPLINK_LIMIT_BPS)
}

pub fn compute_max_broadcast(capacity_bps: u64) -> u64 {
    capacity_bps / 100 * (USABLE_PERCENT - MIN_LIMIT_PERCENT)
}

#[cfg(test)]
mod tests;
