//! Keeps a gain of this machine's monotonic clock out of the session clock, which all replicas take
//! from the most advanced one and never set back. See `journal/bugs/one-replica-moves-session-clock.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trackmesh_director_core::{ClockReport, GroupClock, SessionClock};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::consensus::ReplicaId;

/// The clock runs at most 1/2,000 faster than the oscillator, which is NTP's greatest correction of
/// its frequency. A time daemon that slews an offset away runs it up to 1/12 faster.
const MAX_GAIN_DIVISOR: i64 = 2000;
/// Covers the time between the readings of the two clocks.
const MAX_ALLOWANCE_US: i64 = 5000;
/// Read the clock at least this often.
pub(super) const READING_INTERVAL: Duration = Duration::from_millis(50);
/// A longer time between two readings is a pause or a jump.
const MAX_READING_GAP_US: i64 = 150_000;
/// The delay of a report can exceed a gap up to this length, so the voters decide on its claim.
const MAX_SHORT_GAP_US: i64 = 1_000_000;
/// Short pauses are common, so a short gap that no voter refutes within this time counts as one.
const REFUTATION_TIMEOUT: Duration = Duration::from_millis(600);
/// The hardware clock may measure a suspend in whole seconds.
const SUSPEND_RESOLUTION_US: i64 = 1_000_000;
/// A long gap was a pause if the other clocks have advanced by its length, less this.
const MAX_VERIFICATION_ERROR_US: u64 = 600_000;
/// A claim that leads the clock of its receiver by more is false.
const MAX_CLAIM_LEAD_US: u64 = 50_000;
/// After a pause of all replicas, their system clocks confirm it within this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(1500);

/// The session time if a gap was a pause. A delay cannot make a true claim lead its receiver's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ClockClaim {
    detected_at: MonotonicTime,
    length_us: i64,
    timestamp: SessionTimestamp,
}

/// One reading of the machine's clocks.
#[derive(Clone, Copy)]
pub(super) struct ClockSample {
    pub monotonic: MonotonicTime,
    /// Not subject to a time daemon.
    pub raw_us: i64,
    /// Also advances while the machine is suspended.
    pub boot_us: i64,
}

/// A gap that does not count until the group's reports confirm it, and lasts until a majority refutes its claim.
struct UnverifiedGap {
    /// The session clock if it was a pause.
    paused_clock: SessionClock,
    /// How far that led the Unix time of the majority, which confirms a pause of all replicas.
    lead_us: Option<i64>,
    /// False after a suspend, which the hardware clock may measure in whole seconds.
    is_exact: bool,
    /// Includes the earlier gaps that were still unverified.
    length_us: i64,
    detected_at: MonotonicTime,
    confirmers: BTreeSet<ReplicaId>,
    /// Whether `confirmers` are a majority.
    is_confirmed: bool,
    refuters: BTreeSet<ReplicaId>,
}

impl UnverifiedGap {
    /// Consecutive gaps have one `detected_at`, because that time omits them.
    fn is_claimed_by(&self, claim: ClockClaim) -> bool {
        (claim.detected_at, claim.length_us) == (self.detected_at, self.length_us)
    }

    fn is_short(&self) -> bool {
        self.is_exact && self.length_us <= MAX_SHORT_GAP_US
    }
}

pub(super) struct ReplicaClock {
    pub group: GroupClock<ReplicaId>,
    /// The time that `group` sees.
    now: MonotonicTime,
    last_sample: ClockSample,
    /// How much the monotonic clock may still gain on the oscillator.
    allowance_us: i64,
    gap: Option<UnverifiedGap>,
}

impl ReplicaClock {
    pub fn new(sample: ClockSample) -> Self {
        let (now, allowance_us) = (sample.monotonic, MAX_ALLOWANCE_US);
        Self { group: GroupClock::new(now), now, last_sample: sample, allowance_us, gap: None }
    }

    /// Returns the time to pass to `group`.
    pub fn advance_time(&mut self, sample: ClockSample) -> MonotonicTime {
        let last = std::mem::replace(&mut self.last_sample, sample);
        let elapsed_us = sample.monotonic.0 - last.monotonic.0;
        let limit_us = (sample.raw_us - last.raw_us)
            + (sample.raw_us / MAX_GAIN_DIVISOR - last.raw_us / MAX_GAIN_DIVISOR)
            + self.allowance_us;
        let counted_us = elapsed_us.min(limit_us).max(0);
        self.allowance_us = (limit_us - counted_us).clamp(0, MAX_ALLOWANCE_US);
        let suspended_us = sample.boot_us - last.boot_us - elapsed_us;
        let is_exact = suspended_us < SUSPEND_RESOLUTION_US;
        let max_gap_us =
            if self.group.has_peer_majority() { MAX_READING_GAP_US } else { MAX_SHORT_GAP_US };
        if counted_us <= max_gap_us && is_exact {
            self.now.0 += counted_us;
        } else {
            let gap_us = if is_exact { counted_us } else { counted_us + suspended_us };
            let earlier_gap = self.gap.iter().map(|gap| gap.paused_clock.get_timestamp(self.now));
            let timestamp = earlier_gap.fold(self.group.get_timestamp(self.now), Ord::max);
            let timestamp_us = timestamp.0.saturating_add_signed(gap_us);
            let is_exact = is_exact && self.gap.as_ref().is_none_or(|gap| gap.is_exact);
            let length_us = gap_us + self.gap.as_ref().map_or(0, |gap| gap.length_us);
            let unix_time = self.group.get_unix_time(self.now);
            let lead_us = match &self.gap {
                Some(gap) => gap.lead_us,
                None => {
                    unix_time.and_then(|unix_time| timestamp.0.checked_signed_diff(unix_time.0))
                }
            };
            let paused_clock = SessionClock::new(self.now, SessionTimestamp(timestamp_us));
            self.gap = Some(UnverifiedGap {
                paused_clock,
                lead_us,
                is_exact,
                length_us,
                detected_at: self.now,
                confirmers: BTreeSet::new(),
                is_confirmed: false,
                refuters: BTreeSet::new(),
            });
        }
        self.verify_gap();
        self.now
    }

    /// Call [`Self::advance_time`] first.
    pub fn handle_report(
        &mut self,
        voters: &BTreeSet<ReplicaId>,
        sender: ReplicaId,
        report: ClockReport,
    ) {
        self.group.handle_report(self.now, voters, sender, report);
        self.verify_gap();
    }

    pub fn create_claim(&self) -> Option<ClockClaim> {
        let UnverifiedGap { paused_clock, detected_at, length_us, .. } = self.gap.as_ref()?;
        Some(ClockClaim {
            detected_at: *detected_at,
            length_us: *length_us,
            timestamp: paused_clock.get_timestamp(self.now),
        })
    }

    pub fn refutes_claim(&mut self, claim: ClockClaim) -> bool {
        self.gap.as_ref().is_none_or(|gap| self.now - gap.detected_at > CONFIRMATION_TIMEOUT)
            && self.group.get_timestamp(self.now).0 + MAX_CLAIM_LEAD_US < claim.timestamp.0
    }

    /// A pause of this replica's own counts, so that a majority can confirm a common pause.
    pub fn confirms_claim(&mut self, claim: ClockClaim) -> bool {
        let paused = self.create_claim().map(|own| own.timestamp).unwrap_or_default();
        self.group.get_timestamp(self.now).max(paused).0 + MAX_CLAIM_LEAD_US >= claim.timestamp.0
    }

    pub fn handle_confirmation(
        &mut self,
        voters: &BTreeSet<ReplicaId>,
        sender: ReplicaId,
        claim: ClockClaim,
    ) {
        if let Some(gap) = self.gap.as_mut().filter(|gap| gap.is_claimed_by(claim)) {
            gap.confirmers.insert(sender);
            gap.is_confirmed |= 2 * gap.confirmers.intersection(voters).count() > voters.len();
        }
        self.verify_gap();
    }

    pub fn handle_refutation(
        &mut self,
        voters: &BTreeSet<ReplicaId>,
        sender: ReplicaId,
        claim: ClockClaim,
    ) {
        self.gap.take_if(|gap| {
            gap.refuters.extend(gap.is_claimed_by(claim).then_some(sender));
            2 * gap.refuters.intersection(voters).count() > voters.len()
        });
    }

    fn verify_gap(&mut self) {
        let Some(gap) = self.gap.take() else { return };
        let expected = gap.paused_clock.get_timestamp(self.now);
        let unix_reading_us = (self.group.get_unix_time(self.now).zip(gap.lead_us))
            .map_or(0, |(unix_time, lead_us)| unix_time.0.saturating_add_signed(lead_us));
        let reading_us = self.group.get_timestamp(self.now).0.max(unix_reading_us);
        // A confirmation shows that the delay of the reports explains their error.
        let max_error_us = match gap.is_confirmed {
            _ if !gap.is_exact => SUSPEND_RESOLUTION_US.cast_unsigned(),
            true if gap.is_short() => MAX_SHORT_GAP_US.cast_unsigned(),
            false if gap.is_short() || self.group.has_peer_majority() => MAX_CLAIM_LEAD_US,
            _ => MAX_VERIFICATION_ERROR_US,
        };
        let is_unrefuted = gap.is_short()
            && gap.refuters.is_empty()
            && self.now - gap.detected_at > REFUTATION_TIMEOUT;
        if reading_us + max_error_us >= expected.0 || is_unrefuted {
            let timestamp_us = if gap.is_exact { expected.0 } else { reading_us.min(expected.0) };
            self.group.observe_lower_bound(self.now, SessionTimestamp(timestamp_us));
        } else {
            self.gap = Some(gap);
        }
    }

    /// Returns whether the voters are to decide on the claim at once.
    pub fn has_short_gap(&self) -> bool {
        self.gap.as_ref().is_some_and(UnverifiedGap::is_short)
    }

    /// Returns false while the session clock may be behind by a pause of this process.
    pub fn is_verified(&self) -> bool {
        self.gap.is_none()
    }
}

#[cfg(target_os = "linux")]
pub(super) fn sample_clocks(read_monotonic_time: impl Fn() -> MonotonicTime) -> ClockSample {
    use nix::time::ClockId;

    let read_us = |id: ClockId| {
        let time = id.now().expect("Linux has had both clocks since 2.6.39");
        trackmesh_protocol::time::to_microseconds(time.into())
    };
    loop {
        let raw_us = read_us(ClockId::CLOCK_MONOTONIC_RAW);
        let (monotonic, boot_us) = (read_monotonic_time(), read_us(ClockId::CLOCK_BOOTTIME));
        // A preemption between the readings would look like a gain.
        if read_us(ClockId::CLOCK_MONOTONIC_RAW) - raw_us < MAX_ALLOWANCE_US / 2 {
            return ClockSample { monotonic, raw_us, boot_us };
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn sample_clocks(read_monotonic_time: impl Fn() -> MonotonicTime) -> ClockSample {
    let monotonic = read_monotonic_time();
    ClockSample { monotonic, raw_us: monotonic.0, boot_us: monotonic.0 }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const ORIGIN_US: i64 = 1 << 50;
    const STEP_US: i64 = 100_000;

    /// Runs three replicas for a minute. `read_sample` maps the real time to the monotonic and raw clocks of replica 0,
    /// or to `None` while it is paused. Returns the greatest error of any verified session clock.
    fn measure_max_error_us(read_sample: impl Fn(i64) -> Option<[i64; 2]>) -> i64 {
        measure_with_partition(0..0, read_sample)
    }

    /// The same, while replica 0 exchanges no report with the others during `partition_us`.
    fn measure_with_partition(
        partition_us: Range<i64>,
        read_sample: impl Fn(i64) -> Option<[i64; 2]>,
    ) -> i64 {
        let create_sample = |time_us: i64, [monotonic_us, raw_us]: [i64; 2]| ClockSample {
            monotonic: MonotonicTime(monotonic_us),
            raw_us,
            boot_us: monotonic_us.max(time_us),
        };
        let mut clocks = [(); 3].map(|()| ReplicaClock::new(create_sample(0, [0, 0])));
        let (voters, mut max_error_us) = ([0, 1, 2].map(ReplicaId).into(), 0);
        for time_us in (0..600).map(|step| step * STEP_US) {
            let samples = [read_sample(time_us), Some([time_us; 2]), Some([time_us; 2])];
            let running = Vec::from_iter((0..3).filter_map(|index| Some((index, samples[index]?))));
            let unix_time = SessionTimestamp((ORIGIN_US + time_us).cast_unsigned());
            for &(sender, sample) in &running {
                let now = clocks[sender].advance_time(create_sample(time_us, sample));
                let session_time = clocks[sender].group.get_timestamp(now);
                if time_us > 0 && clocks[sender].is_verified() {
                    max_error_us =
                        max_error_us.max(session_time.0.abs_diff(unix_time.0).cast_signed());
                }
                for &(receiver, sample) in running.iter().filter(|_| time_us % (5 * STEP_US) == 0) {
                    if (sender == 0) != (receiver == 0) && partition_us.contains(&time_us) {
                        continue;
                    }
                    clocks[receiver].advance_time(create_sample(time_us, sample));
                    let report = ClockReport { unix_time, session_time: Some(session_time) };
                    clocks[receiver].handle_report(&voters, ReplicaId(sender as u64), report);
                    // A report precedes the answer to a claim.
                    if clocks[sender].create_claim().is_some() && receiver != sender {
                        let now = clocks[receiver].now;
                        let session_time = Some(clocks[receiver].group.get_timestamp(now));
                        let (id, report) =
                            (ReplicaId(receiver as u64), ClockReport { unix_time, session_time });
                        clocks[sender].handle_report(&voters, id, report);
                    }
                    if let Some(claim) = clocks[sender].create_claim()
                        && clocks[receiver].confirms_claim(claim)
                    {
                        let id = ReplicaId(receiver as u64);
                        clocks[sender].handle_confirmation(&voters, id, claim);
                    }
                    if let Some(claim) = clocks[sender].create_claim()
                        && clocks[receiver].refutes_claim(claim)
                    {
                        clocks[sender].handle_refutation(
                            &voters,
                            ReplicaId(receiver as u64),
                            claim,
                        );
                    }
                }
            }
        }
        assert!(clocks.iter().all(ReplicaClock::is_verified));
        max_error_us
    }

    #[test]
    fn a_slew_of_one_monotonic_clock_does_not_move_the_session_clock() {
        let error_us = measure_max_error_us(|time_us| Some([time_us + time_us / 12, time_us]));
        assert!(error_us < 40_000, "error_us={error_us}");
    }

    #[test]
    fn a_jump_of_one_monotonic_clock_does_not_move_the_session_clock() {
        for jump_us in [1_000_000, 3_000_000, 3_600_000_000] {
            let add_jump = |time_us| time_us + if time_us > 10_000_000 { jump_us } else { 0 };
            let error_us = measure_max_error_us(|time_us| Some([add_jump(time_us); 2]));
            assert!(error_us < 1000, "jump_us={jump_us} error_us={error_us}");
        }
    }

    #[test]
    fn short_jumps_of_one_monotonic_clock_do_not_move_the_session_clock() {
        for jump_us in [110_000, 300_000, 700_000, 880_000] {
            let add_jumps = |time_us: i64| time_us + (time_us / 2_100_000).min(10) * jump_us;
            let error_us = measure_max_error_us(|time_us| Some([add_jumps(time_us); 2]));
            // The replica also omits the real time since its previous reading, until the next report.
            assert!(error_us <= STEP_US, "jump_us={jump_us} error_us={error_us}");
        }
    }

    #[test]
    fn a_jump_during_a_pause_does_not_move_the_session_clock() {
        for (pause_us, jump_us) in [(1_200_000, 500_000), (5_000_000, 100_000), (400_000, 300_000)]
        {
            let error_us = measure_max_error_us(|time_us| match time_us - 10_000_000 {
                ..0 => Some([time_us; 2]),
                since_us => (since_us >= pause_us).then_some([time_us + jump_us; 2]),
            });
            assert!(error_us < 1000, "pause_us={pause_us} jump_us={jump_us} error_us={error_us}");
        }
    }

    #[test]
    fn short_pauses_count_also_during_a_partition() {
        for partition_us in [0..0, 9_000_000..60_000_000] {
            let error_us = measure_with_partition(partition_us, |time_us| {
                (time_us % 5_000_000 < 4_600_000 || time_us > 50_000_000).then_some([time_us; 2])
            });
            assert!(error_us < 1000, "error_us={error_us}");
        }
    }

    #[test]
    fn a_replica_does_not_use_its_clock_after_a_suspend_until_it_has_a_report() {
        for suspended_us in [3_200_000, 20_200_000] {
            let error_us = measure_max_error_us(|time_us| match time_us - 10_000_000 {
                ..0 => Some([time_us; 2]),
                since_us => (since_us >= suspended_us).then_some([time_us - suspended_us; 2]),
            });
            assert!(error_us < 1000, "suspended_us={suspended_us} error_us={error_us}");
        }
    }

    #[test]
    fn a_pause_stays_unverified_during_a_partition() {
        let error_us = measure_with_partition(10_000_000..30_000_000, |time_us| {
            (!(10_000_000..18_000_000).contains(&time_us)).then_some([time_us; 2])
        });
        assert!(error_us < 1000, "error_us={error_us}");
    }

    /// Replica 0 reads the same clocks and reports as after a jump of `PAUSE_US` without any delay.
    #[test]
    fn a_short_pause_counts_although_the_later_reports_are_delayed() {
        const PAUSE_US: i64 = 3_000_000;
        let create_sample = |time_us| ClockSample {
            monotonic: MonotonicTime(time_us),
            raw_us: time_us,
            boot_us: time_us,
        };
        let (mut clock, voters) = (ReplicaClock::new(create_sample(0)), [0, 1, 2].map(ReplicaId));
        for sent_us in (0..40).map(|index| index * 5 * STEP_US) {
            let time_us = sent_us + if sent_us > 10_000_000 { PAUSE_US } else { 0 };
            let now = clock.advance_time(create_sample(time_us));
            for (sender, report_us) in voters.into_iter().zip([time_us, sent_us, sent_us]) {
                let unix_time = SessionTimestamp((ORIGIN_US + report_us).cast_unsigned());
                let session_time = (sender != voters[0]).then_some(unix_time);
                clock.handle_report(
                    &voters.into(),
                    sender,
                    ClockReport { unix_time, session_time },
                );
            }
            let lag_us = ORIGIN_US + time_us - clock.group.get_timestamp(now).0.cast_signed();
            assert!(!clock.is_verified() || lag_us == 0, "time_us={time_us} lag_us={lag_us}");
        }
    }

    #[test]
    fn a_pause_of_a_sole_voter_counts_although_its_session_clock_leads() {
        const LEAD_US: u64 = 3_600_000_000;
        let create_sample = |time_us| ClockSample {
            monotonic: MonotonicTime(time_us),
            raw_us: time_us,
            boot_us: time_us,
        };
        let (mut clock, id) = (ReplicaClock::new(create_sample(0)), ReplicaId(0));
        clock.group.observe_lower_bound(MonotonicTime(0), SessionTimestamp(LEAD_US));
        for time_us in [0, 20_000_000] {
            let now = clock.advance_time(create_sample(time_us));
            let unix_time = SessionTimestamp(time_us.cast_unsigned());
            clock.handle_report(&[id].into(), id, ClockReport { unix_time, session_time: None });
            assert!(clock.is_verified());
            assert_eq!(clock.group.get_timestamp(now).0, LEAD_US + unix_time.0);
        }
    }

    #[test]
    fn a_replica_has_the_session_time_after_a_pause() {
        for pause_us in [2_000_000, 20_200_000] {
            let is_paused = |time_us| (10_000_000..10_000_000 + pause_us).contains(&time_us);
            let error_us =
                measure_max_error_us(|time_us| (!is_paused(time_us)).then_some([time_us; 2]));
            assert!(error_us < 1000, "pause_us={pause_us} error_us={error_us}");
        }
    }
}
