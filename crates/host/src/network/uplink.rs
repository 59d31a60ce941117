//! Measures the capacity of the uplink, and derives the default uplink limit from it.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::ensure;
use trackmesh_host_core::{MAX_DATAGRAM_BYTES, compute_ip_bytes};
use trackmesh_protocol::invitation::Invitation;

use super::prober::{Prober, Sample};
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
    let packet_bits = 8.0 * compute_ip_bytes(director, datagram_bytes) as f64;
    let (mut rate_bps, mut capacity_bps, mut saturated_count) = (MIN_TRAIN_RATE_BPS, 0, 0);
    while rate_bps <= MAX_TRAIN_RATE_BPS && saturated_count < SATURATED_TRAIN_COUNT {
        let count = (rate_bps as f64 * TRAIN_DURATION.as_secs_f64() / packet_bits) as usize;
        let samples = prober.send_train(&vec![(director, datagram_bytes); count], rate_bps).await?;
        let arrival_bps = compute_arrival_rate(&samples).min(rate_bps);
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

/// Skips the first half of `samples`, which a shaper may have passed as a burst.
fn compute_arrival_rate(samples: &[Sample]) -> u64 {
    let [first, rest @ ..] = &samples[samples.len() / 2..] else { return 0 };
    let Some(last) = rest.last() else { return 0 };
    let duration_us = last.response.server_time_us.abs_diff(first.response.server_time_us);
    let bits: u64 = rest.iter().map(|sample| 8 * sample.ip_bytes as u64).sum();
    bits * 1_000_000 / duration_us.max(1)
}

pub fn compute_uplink_limit(capacity_bps: u64, broadcast_bps: u64) -> u64 {
    let reserved_bps = broadcast_bps.min(compute_max_broadcast(capacity_bps));
    (capacity_bps / 100 * USABLE_PERCENT - reserved_bps).max(MIN_UPLINK_LIMIT_BPS)
}

pub fn compute_max_broadcast(capacity_bps: u64) -> u64 {
    capacity_bps / 100 * (USABLE_PERCENT - MIN_LIMIT_PERCENT)
}
