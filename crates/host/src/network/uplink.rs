//! Measures the capacity of the uplink, and derives the default uplink limit from it.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::ensure;
use itertools::Itertools;
use trackmesh_host_core::{MAX_DATAGRAM_BYTES, compute_ip_bytes};
use trackmesh_protocol::invitation::Invitation;

use super::prober::Prober;
use crate::MIN_UPLINK_LIMIT_BPS;

/// What a host leaves for its own broadcast unless its user states a bitrate.
pub const DEFAULT_BROADCAST_BPS: u64 = 8_000_000;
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
/// A train shares the uplink with a running broadcast, whose rate the limit would then lack twice.
/// A burst enters the queue too fast for that, and leaves it at the full capacity.
const BURST_RATE_FACTOR: u64 = 32;
/// The time in which a burst passes at the rate of the best train. Most router queues hold more.
const BURST_QUEUE_DURATION: Duration = Duration::from_millis(80);
const BURST_COUNT: usize = 5;
/// The rates of a burst that other traffic can explain, as a share of the best train's. A lower one
/// is noise, and a higher one the burst allowance of a shaper.
const BURST_PERCENT_RANGE: RangeInclusive<u64> = 108..=150;
/// A shaper's burst allowance can raise the rate of a burst's middle, but not that of its last third.
/// The result exceeds the latter by at most this measurement noise.
const MAX_BURST_END_PERCENT: u64 = 103;
/// The share of the capacity that the show and the broadcast may use together.
const USABLE_PERCENT: u64 = 98;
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
            let error = match measure_capacity(&mut prober, director, MAX_DATAGRAM_BYTES).await {
                Ok(capacity_bps) => return Ok(capacity_bps),
                Err(error) => error,
            };
            // A path that drops large datagrams still permits a tunnel.
            tracing::warn!("measuring the uplink over TCP: {error:#}");
            let director = prober.switch_to_websocket().await?;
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

/// Returns the capacity of the uplink to `director`, in IP bits per second.
pub async fn measure_capacity(
    prober: &mut Prober,
    director: SocketAddr,
    datagram_bytes: usize,
) -> anyhow::Result<u64> {
    let packet_bits = 8 * compute_ip_bytes(director, datagram_bytes) as u64;
    let mut search = CapacitySearch::new(packet_bits);
    while let Some(Train { rate_bps, packet_count }) = search.get_next_train() {
        let requests = vec![(director, datagram_bytes); packet_count];
        let samples = prober.send_train(&requests, rate_bps).await?;
        let times_us = samples.iter().map(|sample| sample.response.server_time_us).collect_vec();
        let duration =
            samples.first().zip(samples.last()).map_or(Duration::ZERO, |(first, last)| {
                (last.sent_at + last.round_trip - first.sent_at)
                    .saturating_sub(prober.min_round_trip)
            });
        search.add_result(&times_us, duration);
    }
    let capacity_bps = search.get_capacity_bps();
    ensure!(
        capacity_bps > 0,
        "datagrams of {datagram_bytes} bytes do not reach director={director}; \
         `trackmesh host check` shows the path MTU"
    );
    Ok(capacity_bps)
}

pub struct Train {
    pub rate_bps: u64,
    pub packet_count: usize,
}

enum SearchPhase {
    Trains,
    Bursts,
    Complete,
}

/// Chooses the trains of one measurement and evaluates them, without I/O.
pub struct CapacitySearch {
    packet_bits: u64,
    rate_bps: u64,
    /// The results at `rate_bps`, ascending. A shaper's burst allowance can inflate earlier ones.
    results_bps: Vec<u64>,
    /// The results of the bursts, which follow saturated trains. Ascending.
    burst_results_bps: Vec<u64>,
    /// The same for their last thirds.
    burst_end_results_bps: Vec<u64>,
    phase: SearchPhase,
}

impl CapacitySearch {
    pub fn new(packet_bits: u64) -> Self {
        Self {
            packet_bits,
            rate_bps: MIN_TRAIN_RATE_BPS,
            results_bps: Vec::new(),
            burst_results_bps: Vec::new(),
            burst_end_results_bps: Vec::new(),
            phase: SearchPhase::Trains,
        }
    }

    /// Returns `None` once the measurement is complete.
    pub fn get_next_train(&self) -> Option<Train> {
        let (rate_bps, duration) = match self.phase {
            SearchPhase::Trains => (self.rate_bps, TRAIN_DURATION),
            SearchPhase::Bursts => (
                self.get_best_train_bps() * BURST_RATE_FACTOR,
                BURST_QUEUE_DURATION / BURST_RATE_FACTOR as u32,
            ),
            SearchPhase::Complete => return None,
        };
        let train_bits = rate_bps * duration.as_micros() as u64 / 1_000_000;
        Some(Train { rate_bps, packet_count: (train_bits / self.packet_bits) as usize })
    }

    /// `arrival_times_us` are the director's timestamps of the answered packets. `duration` runs
    /// from sending the first of them to the last response, less the shortest round trip.
    pub fn add_result(&mut self, arrival_times_us: &[i64], duration: Duration) {
        let arrival_bps = compute_arrival_rate(arrival_times_us, self.packet_bits);
        if let SearchPhase::Bursts = self.phase {
            self.burst_results_bps.push(arrival_bps);
            self.burst_results_bps.sort_unstable();
            self.burst_end_results_bps.push(compute_end_rate(arrival_times_us, self.packet_bits));
            self.burst_end_results_bps.sort_unstable();
            if self.burst_results_bps.len() == BURST_COUNT {
                self.phase = SearchPhase::Complete;
            }
            return;
        }
        let arrival_bps = arrival_bps.min(self.rate_bps);
        let is_saturated = arrival_bps < self.rate_bps / 100 * SATURATION_PERCENT;
        if !is_saturated && self.rate_bps < MAX_TRAIN_RATE_BPS {
            (self.rate_bps, self.results_bps) = (2 * self.rate_bps, Vec::new());
            return;
        }
        // No stall can raise the rate of the whole train on the local clock.
        let train_bits = arrival_times_us.len() as u64 * self.packet_bits;
        let response_bps = train_bits * 1_000_000 / (duration.as_micros() as u64).max(1);
        self.results_bps.push(arrival_bps.min(response_bps));
        self.results_bps.sort_unstable();
        if !is_saturated {
            self.phase = SearchPhase::Complete;
        } else if is_conclusive(&self.results_bps) {
            self.phase = SearchPhase::Bursts;
        }
    }

    /// Returns the capacity in IP bits per second, including what other traffic uses.
    pub fn get_capacity_bps(&self) -> u64 {
        let train_bps = self.get_best_train_bps();
        let is_plausible =
            |rate_bps: &u64| BURST_PERCENT_RANGE.contains(&(rate_bps * 100 / train_bps.max(1)));
        (self.burst_results_bps.get(BURST_COUNT / 2).copied().filter(is_plausible))
            .zip(self.burst_end_results_bps.get(BURST_COUNT / 2))
            .map(|(burst_bps, end_bps)| burst_bps.min(end_bps / 100 * MAX_BURST_END_PERCENT))
            .filter(is_plausible)
            .unwrap_or(train_bps)
    }

    fn get_best_train_bps(&self) -> u64 {
        self.results_bps.last().copied().unwrap_or_default()
    }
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

/// Returns the rate of the last third of a train.
fn compute_end_rate(arrival_times_us: &[i64], packet_bits: u64) -> u64 {
    let end_times_us = &arrival_times_us[arrival_times_us.len() * 2 / 3..];
    let [first_us, .., last_us] = *end_times_us else { return 0 };
    (end_times_us.len() as u64 - 1) * packet_bits * 1_000_000 / first_us.abs_diff(last_us).max(1)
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
