//! Decides when the host sends its measurement to the director.

use std::time::Duration;

use trackmesh_protocol::measurement::HostMeasurement;
use trackmesh_protocol::time::MonotonicTime;

use super::cpu_capacity::CpuCapacity;

const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// How often the measurement is compared with the last report.
pub(super) const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// Link changes within this time share one report, and a shorter suspicion causes none.
const LINK_CHANGE_DELAY: Duration = Duration::from_millis(40);
/// A change of an estimate by more than 1/25 is reported at once.
const ESTIMATE_CHANGE_DIVISOR: u64 = 25;
/// A greater change of the clock's lead is reported at once, because edit offsets depend on it.
const CLOCK_LEAD_CHANGE_US: u64 = 20_000;
/// A host is stalling once stalls have cost this share of its uplink, and for this long afterwards.
/// The time spans the quiet periods of a busy machine, because each change moves routes.
const MIN_STALL_SHARE: f64 = 0.05;
const STALL_HOLD_DURATION: Duration = Duration::from_secs(5);

pub(crate) struct Reporter {
    next_review_at: MonotonicTime,
    /// `None` if the next review must report.
    last_report: Option<HostMeasurement>,
    last_report_at: MonotonicTime,
    report_count: u64,
    last_sent_ip_bytes: u64,
    estimates_bps: [u64; 4],
    stalling_until: MonotonicTime,
    pub cpu_capacity: CpuCapacity,
}

impl Reporter {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            next_review_at: now,
            last_report: None,
            last_report_at: now,
            report_count: 0,
            last_sent_ip_bytes: 0,
            estimates_bps: [0; 4],
            stalling_until: now,
            cpu_capacity: CpuCapacity::new(now),
        }
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        self.next_review_at
    }

    pub fn request_report(&mut self, now: MonotonicTime) {
        self.next_review_at = now;
        self.last_report = None;
    }

    pub fn handle_link_change(&mut self, now: MonotonicTime) {
        self.next_review_at = self.next_review_at.min(now + LINK_CHANGE_DELAY);
    }

    /// Starts a review at once if one of `estimates_bps` differs from the previous call.
    pub fn handle_estimates(&mut self, now: MonotonicTime, estimates_bps: [u64; 4]) {
        if std::mem::replace(&mut self.estimates_bps, estimates_bps) != estimates_bps {
            self.next_review_at = now;
        }
    }

    /// Returns `measurement`, with its sequence and send rate filled in, if it is to be reported now.
    pub fn review_measurement(
        &mut self,
        now: MonotonicTime,
        mut measurement: HostMeasurement,
        sent_ip_bytes: u64,
        stall_share: f64,
    ) -> Option<HostMeasurement> {
        self.next_review_at = now + REVIEW_INTERVAL;
        if stall_share > MIN_STALL_SHARE {
            self.stalling_until = now + STALL_HOLD_DURATION;
        }
        measurement.is_stalling = now < self.stalling_until;
        if let Some(capacity_bps) = self.cpu_capacity.update_capacity(now, sent_ip_bytes) {
            measurement.uplink_estimate_bps = measurement.uplink_estimate_bps.min(capacity_bps);
            measurement.unconfirmed_uplink_bps.take_if(|uplink_bps| *uplink_bps >= capacity_bps);
        }
        let elapsed = now - self.last_report_at;
        if elapsed < REPORT_INTERVAL
            && self.last_report.as_ref().is_some_and(|last| !has_changed(last, &measurement))
        {
            return None;
        }
        let sent_bits = (sent_ip_bytes - self.last_sent_ip_bytes) * 8;
        measurement.send_rate_bps =
            (sent_bits as f64 / elapsed.max(LINK_CHANGE_DELAY).as_secs_f64()) as u64;
        self.last_sent_ip_bytes = sent_ip_bytes;
        self.last_report_at = now;
        self.report_count += 1;
        measurement.sequence = self.report_count;
        self.last_report = Some(measurement.clone());
        Some(measurement)
    }
}

fn has_changed(last: &HostMeasurement, current: &HostMeasurement) -> bool {
    let [last_links, current_links] = [last, current]
        .map(|measurement| measurement.links.iter().map(|(peer, link)| (*peer, link.reachable)));
    // The reason of a refusal has values that change with every frame.
    let [last_encoders, current_encoders] = [last, current].map(|measurement| {
        measurement.encoders.iter().map(|(stream, state)| (*stream, std::mem::discriminant(state)))
    });
    !last_links.eq(current_links)
        || !last_encoders.eq(current_encoders)
        || std::iter::zip(last.get_capacities_bps(), current.get_capacities_bps())
            .any(|(old_bps, new_bps)| old_bps.abs_diff(new_bps) > old_bps / ESTIMATE_CHANGE_DIVISOR)
        || last.clock_lead_us.abs_diff(current.clock_lead_us) > CLOCK_LEAD_CHANGE_US
        || last.stage_errors.len() != current.stage_errors.len()
        || last.raised_bitrates_bps != current.raised_bitrates_bps
        || last.is_stalling != current.is_stalling
        || last.crop_percents != current.crop_percents
        || last.tracks_over_bitrate != current.tracks_over_bitrate
}
