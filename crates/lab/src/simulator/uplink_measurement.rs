//! Runs a host's start-up measurement of its uplink, before the process starts in virtual time.

use std::sync::Arc;
use std::time::Duration;

use trackmesh_host::network::{CapacitySearch, DEFAULT_BROADCAST_BPS, compute_uplink_limit};
use trackmesh_host_core::MAX_DATAGRAM_BYTES;

use super::world::MachineIndex;
use crate::network::{IP_HEADER_BYTES, NetworkConfig, Uplink};

/// How long a live broadcast has been running when its host's process starts.
pub(super) const BROADCAST_LEAD_US: i64 = 2_000_000;

/// Returns the default uplink limit of a host whose trains share the queue with `broadcast_bps`.
pub(super) fn measure_uplink_limit(
    network: &Arc<NetworkConfig>,
    machine: MachineIndex,
    broadcast_bps: Option<u64>,
    seed: u64,
) -> u64 {
    let mut uplink = Uplink::new(network.clone(), machine, seed);
    broadcast_bps.inspect(|&bitrate_bps| uplink.start_broadcast(0, bitrate_bps));
    let site = network.access_links[machine as usize].site;
    let response_delay_us = network.site_delays_us[0][site];
    let round_trip_us = network.site_delays_us[site][0] + response_delay_us;
    let packet_bits = 8 * (MAX_DATAGRAM_BYTES + IP_HEADER_BYTES) as u64;
    let mut search = CapacitySearch::new(packet_bits);
    let mut now_us = BROADCAST_LEAD_US;
    while let Some(train) = search.get_next_train() {
        let interval_us = packet_bits as f64 * 1e6 / train.rate_bps as f64;
        let send_times_us = (0..train.packet_count)
            .map(|index| now_us + (index as f64 * interval_us) as i64)
            .collect::<Vec<_>>();
        let (answered_times_us, arrival_times_us): (Vec<_>, Vec<_>) = (send_times_us.iter())
            .filter_map(|&time_us| {
                Some((time_us, uplink.send_to_director(time_us, MAX_DATAGRAM_BYTES)?))
            })
            .unzip();
        let last_response_us = arrival_times_us.last().map_or(0, |time| time + response_delay_us);
        let first_send_us = answered_times_us.first().unwrap_or(&0);
        let duration_us = (last_response_us - first_send_us - round_trip_us).max(0);
        search.add_result(&arrival_times_us, Duration::from_micros(duration_us as u64));

        // The host waits for all responses, until a timeout.
        let timeout_us = round_trip_us + CapacitySearch::QUEUE_ALLOWANCE.as_micros() as i64;
        now_us = match arrival_times_us.len() == train.packet_count {
            true => last_response_us,
            false => send_times_us.last().unwrap_or(&now_us) + timeout_us,
        };
    }
    compute_uplink_limit(search.get_capacity_bps(), DEFAULT_BROADCAST_BPS)
}
