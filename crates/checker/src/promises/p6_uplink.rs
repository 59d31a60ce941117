//! P6: a host never sends more than its uplink limit.
//!
//! Each host's bytes enter a leaky bucket that drains at its limit. Any sustained excess, however
//! small, overflows the bucket, and so does a burst that would overflow a home router's queue.

use std::collections::BTreeMap;

use crate::event::Event;
use crate::findings::Findings;
use crate::interval::to_seconds;
use crate::report::Rule;
use crate::run::Run;

/// The bucket's capacity, as time at the uplink limit.
const MAX_BACKLOG_SECONDS: f64 = 0.1;

pub fn check_uplinks(run: &Run, findings: &mut Findings) {
    // The time at which each host's bucket is empty, in report time.
    let mut drain_times = BTreeMap::new();
    let mut measured_limits_bps = BTreeMap::new();
    for (time_us, event) in run.events() {
        if let Event::UplinkLimitMeasured { host, limit_bps } = *event {
            measured_limits_bps.insert(host, limit_bps);
        }
        let Event::WireSent { host, interval_us, ip_bytes } = *event else { continue };
        let declaration = run.hosts[&host];
        if run.hosts_without_limit.contains(&host) {
            continue;
        }
        let limit_bps = *measured_limits_bps.get(&host).unwrap_or(&declaration.uplink_limit_bps);
        let end_s = run.to_report_time(time_us);
        let start_s = end_s - to_seconds(interval_us.into());
        let drained_s = drain_times.entry(host).or_insert(start_s);
        *drained_s = drained_s.max(start_s) + ip_bytes as f64 * 8.0 / limit_bps as f64;
        let backlog_s = *drained_s - end_s;
        findings.require(Rule::P6, backlog_s <= MAX_BACKLOG_SECONDS, time_us, || {
            format!(
                "host={:?} sent {:.0} ms of traffic beyond uplink_limit_bps={limit_bps}",
                declaration.name,
                backlog_s * 1000.0
            )
        });
    }
}
