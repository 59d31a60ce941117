//! When to send heartbeats and silence reports, and when to suspect the peer.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::{MonotonicTime, to_microseconds};

use crate::clock::StandingDelay;

/// Slightly over the 20 ms period of audio, so that a link with one audio track needs few.
const FAST_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(24);
/// Follows a heartbeat, so that three datagrams are due within the shortest silence timeout.
const REPEAT_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(16);
const SLOW_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A link is idle after this time without a message in either direction.
const IDLE_DELAY: Duration = Duration::from_secs(2);
/// The heartbeat interval of idle links grows by the slow one for each such number of peers, so that
/// their total rate is bounded. See `journal/idle-links.md`.
const PEERS_PER_IDLE_FACTOR: usize = 32;
/// Smaller sessions have uplink to spare, and missed more frames when a quarter of their hosts failed.
const MIN_IDLE_PEER_COUNT: usize = 128;
const MAX_IDLE_FACTOR: usize = 16;
const SUSPECTED_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(60);
/// Fast heartbeats after a message or the end of the promise. They reveal tail loss.
const TRAILING_HEARTBEAT_COUNT: u8 = 3;
/// A peer sends no silence report until it has learned of the promise, so a new promise is repeated
/// often enough to outlast a loss burst.
const ANNOUNCEMENT_COUNT: u8 = 10;
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(4);
/// A shorter link recovers in time without silence reports.
const MIN_ANNOUNCED_ROUND_TRIP: Duration = Duration::from_millis(50);

const MIN_FAST_TIMEOUT: Duration = Duration::from_millis(65);
const MAX_FAST_TIMEOUT: Duration = Duration::from_millis(160);
/// The fast timeout decreases by 1 ms per this many milliseconds of reception.
const TIMEOUT_DECAY_DIVISOR: u32 = 250;
/// The most that a gap with lost packets adds to the fast timeout. One long burst predicts no
/// other, and a longer timeout delays the repair of a real failure.
const MAX_TIMEOUT_INCREASE_PER_LOSS: Duration = Duration::from_millis(4);
/// Once a slow heartbeat is this late, feedback is requested, so loss alone causes no suspicion.
const SLOW_QUERY_MARGIN: Duration = Duration::from_millis(70);
const SLOW_TIMEOUT_MARGIN: Duration = Duration::from_millis(450);
/// A probe fails after one round trip plus this margin.
const PROBE_MARGIN: Duration = Duration::from_millis(60);
/// Jitter that delays most packets also causes long gaps. The fast timeout and a probe therefore
/// wait longer by this multiple of the standing queueing delay above `TOLERATED_QUEUE_DELAY`.
const DELAY_MARGIN_FACTOR: u32 = 3;
const TOLERATED_QUEUE_DELAY: Duration = Duration::from_millis(10);
const MAX_DELAY_MARGIN: Duration = Duration::from_millis(160);
/// From this fast timeout on, the path has recently paused, and a new queueing delay counts too.
const PAUSED_PATH_TIMEOUT: Duration = Duration::from_millis(100);
/// The time constant of the usual queueing delay, and the most by which a sample may exceed it.
const SMOOTHING_PACKET_COUNT: u32 = 32;
const MAX_QUEUE_DELAY_INCREASE: Duration = Duration::from_millis(50);

/// The silence after which a fast heartbeat is overdue.
const FIRST_REPORT_SILENCE: Duration = Duration::from_millis(32);
/// The same after a full datagram, which the rest of its frame normally follows at once.
const MID_FRAME_REPORT_SILENCE: Duration = Duration::from_millis(14);
/// A slow sender pauses in every frame, so the shorter silence applies only while this many packets
/// arrive for each report.
const PACKETS_PER_REPORT: u8 = 8;
const SILENCE_REPORT_INTERVAL: Duration = Duration::from_millis(10);
/// A longer silence is left to suspicion and repair.
const MAX_REPORTED_SILENCE: Duration = Duration::from_millis(105);

/// Returns the heartbeat interval of idle links, in slow intervals.
pub fn compute_idle_factor(peer_count: usize) -> u8 {
    if peer_count < MIN_IDLE_PEER_COUNT {
        return 1;
    }
    (peer_count / PEERS_PER_IDLE_FACTOR).min(MAX_IDLE_FACTOR) as u8
}

/// The properties of the peer's newest packet.
pub struct Arrival {
    pub fast_heartbeats: bool,
    /// `None` if the packet waited for a local stall.
    pub queue_delay: Option<Duration>,
    pub is_full: bool,
    /// Whether the packet before it is missing, on a link without recent congestion.
    pub follows_random_loss: bool,
}

struct Probe {
    /// Feedback for this packet number or a later one completes the probe.
    first_number: i64,
    started_at: MonotonicTime,
    deadline: MonotonicTime,
    failed: bool,
}

pub struct Liveness {
    pub sends_fast_heartbeats: bool,
    pub receives_fast_heartbeats: bool,
    /// Whether either direction drops all full-size packets.
    pub has_black_hole: bool,
    pub last_received_at: MonotonicTime,
    /// Whether the silence timeout has expired.
    pub silent: bool,
    /// Whether the fast timeout expires within one heartbeat interval, or has expired. The timer of
    /// the silence reports updates it.
    pub heartbeat_overdue: bool,
    /// `last_received_at`, advanced by the local stalls since then.
    silence_start: MonotonicTime,
    fast_timeout: Duration,
    /// The moving average of the inbound queueing delay.
    pub usual_queue_delay: Duration,
    standing_delay: StandingDelay,
    delay_margin: Duration,
    /// The silence at which the next silence report is due.
    next_report_silence: Duration,
    /// Packets received, minus `PACKETS_PER_REPORT` for each report. Saturates at both ends.
    report_credit: u8,
    /// Whether a slow heartbeat of the peer is overdue.
    querying: bool,
    probe: Option<Probe>,
    last_sent_at: MonotonicTime,
    last_sent_bare: bool,
    trailing_heartbeat_count: u8,
    /// The packets that must still announce a new promise of fast heartbeats.
    announcement_count: u8,
    /// When a message was last sent or received.
    pub last_message_at: MonotonicTime,
    /// The slow intervals within which the latest packet of each end has promised the next.
    idle_factor: u8,
    pub peer_idle_factor: u8,
    /// The offset of idle heartbeats in their interval, in units of 2^-32. As the peers' offsets
    /// differ, the first of them notice a failure as early as on a slow link.
    idle_phase: u32,
}

impl Liveness {
    pub fn new(now: MonotonicTime, peer: HostId) -> Self {
        Self {
            sends_fast_heartbeats: false,
            receives_fast_heartbeats: false,
            has_black_hole: false,
            last_received_at: now,
            silent: false,
            heartbeat_overdue: false,
            silence_start: now,
            fast_timeout: MIN_FAST_TIMEOUT,
            usual_queue_delay: Duration::ZERO,
            standing_delay: StandingDelay::new(now),
            delay_margin: Duration::ZERO,
            next_report_silence: FIRST_REPORT_SILENCE,
            report_credit: u8::MAX,
            querying: false,
            probe: None,
            last_sent_at: now,
            last_sent_bare: false,
            trailing_heartbeat_count: TRAILING_HEARTBEAT_COUNT,
            announcement_count: 0,
            last_message_at: now,
            idle_factor: 1,
            peer_idle_factor: 1,
            // The golden ratio spreads any run of consecutive IDs evenly.
            idle_phase: peer.0.wrapping_mul(0x9e37_79b9),
        }
    }

    pub fn is_suspected(&self) -> bool {
        self.has_black_hole || self.is_unresponsive()
    }

    fn is_unresponsive(&self) -> bool {
        self.silent || self.probe.as_ref().is_some_and(|probe| probe.failed)
    }

    /// Returns the time after which the link may not have carried media in both directions.
    pub fn get_last_contact_time(&self) -> MonotonicTime {
        match &self.probe {
            _ if self.has_black_hole => MonotonicTime::MIN,
            Some(probe) => probe.started_at.min(self.last_received_at),
            None => self.last_received_at,
        }
    }

    /// Returns the longest time between two packets that the peer has promised.
    pub fn get_peer_heartbeat_interval(&self) -> Duration {
        if self.receives_fast_heartbeats {
            FAST_HEARTBEAT_INTERVAL
        } else {
            self.get_peer_slow_interval()
        }
    }

    fn get_peer_slow_interval(&self) -> Duration {
        SLOW_HEARTBEAT_INTERVAL * self.peer_idle_factor.into()
    }

    fn get_query_time(&self) -> MonotonicTime {
        self.silence_start + self.get_peer_slow_interval() + SLOW_QUERY_MARGIN
    }

    fn is_idle(&self, time: MonotonicTime) -> bool {
        !(self.sends_fast_heartbeats || self.receives_fast_heartbeats || self.is_suspected())
            && time >= self.last_message_at + IDLE_DELAY
    }

    /// Returns the number of slow intervals within which the packet that is sent now promises the next.
    pub fn promise_idle_factor(&mut self, now: MonotonicTime, max_factor: u8) -> u8 {
        self.idle_factor = if self.is_idle(now) { max_factor } else { 1 };
        self.idle_factor
    }

    fn get_idle_heartbeat_delay(&self) -> Duration {
        let interval_us = to_microseconds(SLOW_HEARTBEAT_INTERVAL * self.idle_factor.into());
        let phase_us = (interval_us * i64::from(self.idle_phase)) >> 32;
        let elapsed_us = (self.last_sent_at.0 - phase_us).rem_euclid(interval_us);
        Duration::from_micros((interval_us - elapsed_us) as u64)
    }

    pub fn needs_feedback(&self) -> bool {
        self.querying || self.probe.is_some()
    }

    pub fn set_fast_heartbeats(&mut self, enabled: bool, round_trip: Duration) {
        if self.sends_fast_heartbeats && !enabled {
            self.trailing_heartbeat_count = 2 * TRAILING_HEARTBEAT_COUNT;
        }
        if !self.sends_fast_heartbeats && enabled && round_trip >= MIN_ANNOUNCED_ROUND_TRIP {
            self.announcement_count = ANNOUNCEMENT_COUNT;
        }
        self.sends_fast_heartbeats = enabled;
    }

    /// Fast heartbeats follow a packet that `needs_loss_detection`.
    pub fn record_sent(&mut self, now: MonotonicTime, needs_loss_detection: bool) {
        self.last_sent_at = now;
        self.announcement_count = self.announcement_count.saturating_sub(1);
        self.last_sent_bare = !needs_loss_detection;
        let minimum = if needs_loss_detection { TRAILING_HEARTBEAT_COUNT } else { 0 };
        self.trailing_heartbeat_count =
            self.trailing_heartbeat_count.saturating_sub(1).max(minimum);
    }

    /// Records the arrival of the peer's newest packet.
    pub fn record_received(&mut self, now: MonotonicTime, arrival: Arrival) {
        let gap = now - self.silence_start;
        // A longer gap is an outage, which says nothing about the jitter of the link.
        if self.receives_fast_heartbeats && gap < MAX_FAST_TIMEOUT {
            let mut required_timeout = gap + FAST_HEARTBEAT_INTERVAL;
            if arrival.follows_random_loss {
                required_timeout =
                    required_timeout.min(self.fast_timeout + MAX_TIMEOUT_INCREASE_PER_LOSS);
            }
            self.fast_timeout = (self.fast_timeout - gap / TIMEOUT_DECAY_DIVISOR)
                .max(required_timeout)
                .clamp(MIN_FAST_TIMEOUT, MAX_FAST_TIMEOUT);
        }
        if let Some(queue_delay) = arrival.queue_delay {
            self.record_queue_delay(now, queue_delay);
        }
        self.receives_fast_heartbeats = arrival.fast_heartbeats;
        self.peer_idle_factor = 1;
        self.last_received_at = now;
        self.silence_start = now;
        self.silent = false;
        self.heartbeat_overdue = false;
        self.querying = false;
        self.report_credit = self.report_credit.saturating_add(1);
        let is_mid_frame = arrival.is_full && self.report_credit >= PACKETS_PER_REPORT;
        self.next_report_silence =
            if is_mid_frame { MID_FRAME_REPORT_SILENCE } else { FIRST_REPORT_SILENCE };
    }

    /// Returns whether to send feedback now, from which the peer infers the loss of its packets.
    pub fn take_silence_report(&mut self, now: MonotonicTime) -> bool {
        let is_due = now >= self.get_silence_report_time();
        if is_due {
            self.report_credit = self.report_credit.saturating_sub(PACKETS_PER_REPORT);
            self.next_report_silence = now - self.silence_start + SILENCE_REPORT_INTERVAL;
        }
        is_due
    }

    fn get_silence_report_time(&self) -> MonotonicTime {
        if self.receives_fast_heartbeats && self.next_report_silence <= MAX_REPORTED_SILENCE {
            self.silence_start + self.next_report_silence
        } else {
            MonotonicTime::MAX
        }
    }

    /// Has no effect while an earlier probe is unanswered.
    pub fn start_probe(&mut self, now: MonotonicTime, first_number: i64, round_trip: Duration) {
        let deadline = now + round_trip + PROBE_MARGIN + self.delay_margin;
        self.probe.get_or_insert(Probe { first_number, started_at: now, deadline, failed: false });
    }

    pub fn record_acknowledgement(&mut self, packet_number: i64) {
        self.probe.take_if(|probe| packet_number >= probe.first_number);
    }

    /// Excludes a local stall of `duration`, which ended at `now`, from the timeouts.
    pub fn discount_stall(&mut self, now: MonotonicTime, duration: Duration) {
        self.silence_start = now.min(self.silence_start + duration);
        if let Some(probe) = &mut self.probe {
            probe.deadline += duration;
        }
    }

    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        self.silent |= now >= self.get_silence_deadline();
        self.heartbeat_overdue |= self.receives_fast_heartbeats
            && now + FAST_HEARTBEAT_INTERVAL >= self.get_silence_deadline();
        self.querying |= now >= self.get_query_time();
        if let Some(probe) = &mut self.probe {
            probe.failed |= now >= probe.deadline;
        }
    }

    /// Returns the next time at which `handle_timeout` changes the state or a report is due.
    pub fn poll_timeout(&self) -> MonotonicTime {
        let mut timeout = match &self.probe {
            Some(probe) if !probe.failed => probe.deadline,
            _ => MonotonicTime::MAX,
        };
        if !self.silent {
            timeout = timeout.min(self.get_silence_deadline());
        }
        if !self.querying {
            timeout = timeout.min(self.get_query_time());
        }
        timeout.min(self.get_silence_report_time())
    }

    pub fn get_heartbeat_time(&self) -> MonotonicTime {
        let is_trailing = self.trailing_heartbeat_count > 0;
        let is_probing = self.needs_feedback() && !self.is_suspected();
        let interval = if self.announcement_count > 0 {
            ANNOUNCEMENT_INTERVAL
        } else if is_probing || (is_trailing && self.last_sent_bare) {
            REPEAT_HEARTBEAT_INTERVAL
        } else if self.sends_fast_heartbeats || is_trailing {
            FAST_HEARTBEAT_INTERVAL
        } else if self.is_unresponsive() {
            SUSPECTED_HEARTBEAT_INTERVAL
        } else if self.idle_factor > 1 && self.is_idle(self.last_sent_at) {
            self.get_idle_heartbeat_delay()
        } else {
            SLOW_HEARTBEAT_INTERVAL
        };
        self.last_sent_at + interval
    }

    fn record_queue_delay(&mut self, now: MonotonicTime, queue_delay: Duration) {
        let sample = queue_delay.min(self.usual_queue_delay + MAX_QUEUE_DELAY_INCREASE);
        self.usual_queue_delay = (self.usual_queue_delay * (SMOOTHING_PACKET_COUNT - 1) + sample)
            / SMOOTHING_PACKET_COUNT;
        // A new queue gets no margin, because early repairs relieve the uplink that has slowed.
        // They only add to the backlog of a path that has paused.
        let delay_increase = self.standing_delay.record_sample(now, self.usual_queue_delay);
        let has_paused = self.fast_timeout >= PAUSED_PATH_TIMEOUT;
        let delay =
            self.usual_queue_delay - if has_paused { Duration::ZERO } else { delay_increase };
        self.delay_margin = (delay.saturating_sub(TOLERATED_QUEUE_DELAY) * DELAY_MARGIN_FACTOR)
            .min(MAX_DELAY_MARGIN);
    }

    fn get_silence_deadline(&self) -> MonotonicTime {
        self.silence_start
            + if self.receives_fast_heartbeats {
                self.fast_timeout + self.delay_margin
            } else {
                self.get_peer_slow_interval() + SLOW_TIMEOUT_MARGIN
            }
    }
}
