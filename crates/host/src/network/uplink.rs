//! Measures the capacity of the uplink, and derives the default uplink limit from it.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::ensure;
use itertools::Itertools;
use trackmesh_host_core::{MAX_DATAGRAM_BYTES, compute_ip_bytes};
use trackmesh_protocol::invitation::Invitation;

use super::prober::Prober;
use crate::MIN_UPLINK_LIMIT_BPS;

/// The rate doubles from here until the uplink no longer delivers it.
const MIN_TRAIN_RATE_BPS: u64 = 1_000_000;
/// Bounds the traffic that one host sends to a director, to about 9 MB.
const MAX_TRAIN_RATE_BPS: u64 = 128_000_000;
const TRAIN_DURATION: Duration = Duration::from_millis(200);
/// A train that arrives at less than this share of its rate has saturated the uplink.
const SATURATION_PERCENT: u64 = 85;
/// One saturated train may be a stall of either machine.
const SATURATED_TRAIN_COUNT: usize = 2;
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
    let (mut rate_bps, mut capacity_bps, mut saturated_count) = (MIN_TRAIN_RATE_BPS, 0, 0);
    while rate_bps <= MAX_TRAIN_RATE_BPS && saturated_count < SATURATED_TRAIN_COUNT {
        let count = (rate_bps * TRAIN_DURATION.as_millis() as u64 / 1000 / packet_bits) as usize;
        let samples = prober.send_train(&vec![(director, datagram_bytes); count], rate_bps).await?;
        let times_us = samples.iter().map(|sample| sample.response.server_time_us).collect_vec();
        let arrival_bps = compute_arrival_rate(&times_us, packet_bits).min(rate_bps);
        if arrival_bps >= rate_bps / 100 * SATURATION_PERCENT {
            (rate_bps, saturated_count) = (2 * rate_bps, 0);
        } else {
            saturated_count += 1;
        }
        // A shaper's burst allowance can pass a train above the capacity, so only the trains at
        // the last rate count.
        capacity_bps =
            if saturated_count > 1 { arrival_bps.max(capacity_bps) } else { arrival_bps };
    }
    ensure!(
        capacity_bps > 0,
        "datagrams of {datagram_bytes} bytes do not reach director={director}; \
         `trackmesh host check` shows the path MTU"
    );
    Ok(capacity_bps)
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

pub fn compute_uplink_limit(capacity_bps: u64, broadcast_bps: u64) -> u64 {
    let reserved_bps = broadcast_bps.min(compute_max_broadcast(capacity_bps));
    (capacity_bps / 100 * USABLE_PERCENT - reserved_bps).max(MIN_UPLINK_LIMIT_BPS)
}

pub fn compute_max_broadcast(capacity_bps: u64) -> u64 {
    capacity_bps / 100 * (USABLE_PERCENT - MIN_LIMIT_PERCENT)
}

#[cfg(test)]
mod tests;
