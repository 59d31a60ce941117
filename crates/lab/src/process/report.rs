//! How closely the harness followed the workload.

use std::fmt;

use serde::Serialize;

use super::pool::PoolMachineReport;
use crate::emulator::EmulatorReport;

/// Above this lateness, the results show the test machine's load as well as the product.
const OVERLOAD_LATENESS_MS: f64 = 5.0;
/// One stall of the harness of this length can make a frame reader record a late delivery.
const STALL_LATENESS_MS: f64 = 100.0;

#[derive(Clone, Debug, Serialize)]
pub struct HarnessReport {
    pub emulator: EmulatorReport,
    /// The longest time from a scheduled capture until the frame was generated.
    pub capture_lateness_max_ms: f64,
    /// Whether hosts wrote traces, without which duplicates on the wire are not counted.
    pub traced: bool,
    /// The parts of the scenario that only the simulator applies.
    pub unsupported_conditions: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub pool_machines: Vec<PoolMachineReport>,
}

impl fmt::Display for HarnessReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let emulator = &self.emulator;
        write!(
            formatter,
            "Emulator: {} datagrams forwarded, {} lost outside the model; lateness p99 {:.2} ms, max {:.1} ms",
            emulator.forwarded_datagrams,
            emulator.queue_drops + emulator.socket_drops.unwrap_or(0),
            emulator.lateness_p99_ms,
            emulator.lateness_max_ms,
        )?;
        if emulator.lateness_p99_ms > OVERLOAD_LATENESS_MS
            || emulator.lateness_max_ms.max(self.capture_lateness_max_ms) > STALL_LATENESS_MS
        {
            formatter
                .write_str("\nThis machine was overloaded, which adds delay. Try fewer --hosts.")?;
        }
        for PoolMachineReport { name, session_count, sent_ip_bytes, cpu_seconds, rss_mib } in
            &self.pool_machines
        {
            let sent_megabytes = sent_ip_bytes / 1_000_000;
            write!(
                formatter,
                "\nPool {name}: {session_count} sessions, {sent_megabytes} MB sent, {cpu_seconds:.1} CPU-s, {rss_mib:.0} MiB"
            )?;
        }
        if !self.unsupported_conditions.is_empty() {
            let conditions = self.unsupported_conditions.join("; ");
            write!(formatter, "\nNot applied (simulator only): {conditions}")?;
        }
        Ok(())
    }
}
