//! The part of an uplink that a plan may use.

use trackmesh_protocol::measurement::HostMeasurement;
use trackmesh_protocol::route::estimate_signaling_bps;

/// Bitrates are clamped to this value, so that their sums cannot overflow.
pub const MAX_BITRATE_BPS: u64 = 1 << 40;
/// Hosts admit repairs up to 97% of the uplink estimate and spend 1.5% on feedback.
const BUDGET_PERMILLE: u64 = 955;

pub fn get_uplink_bps(measurement: &HostMeasurement) -> u64 {
    measurement.uplink_estimate_bps.min(measurement.uplink_limit_bps).min(MAX_BITRATE_BPS)
}

pub fn is_congested(measurement: &HostMeasurement) -> bool {
    measurement.uplink_estimate_bps < measurement.uplink_limit_bps
}

/// Returns the bitrate up to which the planner adds load to the host.
pub fn compute_budget_bps(measurement: &HostMeasurement) -> u64 {
    let uplink_bps = get_uplink_bps(measurement);
    (uplink_bps * BUDGET_PERMILLE / 1000).min(uplink_bps - estimate_signaling_bps(uplink_bps))
}
