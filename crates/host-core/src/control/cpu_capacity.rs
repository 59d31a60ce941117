//! The send rate for which the host's forwarding thread has time.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

const WINDOW_DURATION: Duration = Duration::from_millis(250);
/// A thread that is busy for this share of two successive windows falls behind. One window may
/// only contain a pause of the process.
const SATURATED_SHARE: f64 = 0.95;
/// The rest is for keyframes and repairs.
const TARGET_SHARE: f64 = 0.85;
/// A thread that is busy for this share of two successive windows confirms that it has a capacity.
const RENEWAL_SHARE: f64 = 0.6;
/// A capacity ends this long after its last confirmation. A plan fills it within this time.
const CAPACITY_LIFETIME: Duration = Duration::from_millis(1500);
/// The first copies of a track's renditions take at most this multiple of its source's bitrate.
const RENDITION_BITRATE_FACTOR: u64 = 2;

pub(crate) struct CpuCapacity {
    /// The wire bitrate of the host's own tracks.
    pub published_bps: u64,
    window_started_at: MonotonicTime,
    sent_bytes_at_start: u64,
    busy_time: Duration,
    /// The busy share and the send rate of the previous window.
    previous_window: (f64, f64),
    capacity_bps: Option<u64>,
    expires_at: MonotonicTime,
}

impl CpuCapacity {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            published_bps: 0,
            window_started_at: now,
            sent_bytes_at_start: 0,
            busy_time: Duration::ZERO,
            previous_window: (0.0, 0.0),
            capacity_bps: None,
            expires_at: now,
        }
    }

    pub fn record_busy_time(&mut self, duration: Duration) {
        self.busy_time += duration;
    }

    /// Returns the capacity in IP bits per second, from a saturation until it expires.
    pub fn update_capacity(&mut self, now: MonotonicTime, sent_ip_bytes: u64) -> Option<u64> {
        let elapsed = now - self.window_started_at;
        if elapsed < WINDOW_DURATION {
            return self.capacity_bps;
        }
        // An iteration is recorded at its end, so it may have begun in the previous window.
        let busy_share = std::mem::take(&mut self.busy_time).div_duration_f64(elapsed).min(1.0);
        let sent_bits = (sent_ip_bytes - self.sent_bytes_at_start) as f64 * 8.0;
        let rate_bps = sent_bits / elapsed.as_secs_f64();
        (self.window_started_at, self.sent_bytes_at_start) = (now, sent_ip_bytes);
        let (previous_share, previous_bps) =
            std::mem::replace(&mut self.previous_window, (busy_share, rate_bps));
        let sample_bps =
            ((rate_bps + previous_bps) / (busy_share + previous_share) * TARGET_SHARE) as u64;
        // Without its first copies a track reaches nobody, and shedding them saves little time.
        let sample_bps =
            sample_bps.max(self.published_bps.saturating_mul(RENDITION_BITRATE_FACTOR));
        let lasting_share = busy_share.min(previous_share);
        if lasting_share >= RENEWAL_SHARE {
            self.expires_at = now + CAPACITY_LIFETIME;
        }
        self.capacity_bps = if lasting_share >= SATURATED_SHARE {
            Some(sample_bps)
        } else if now >= self.expires_at {
            None
        } else {
            self.capacity_bps.map(|capacity_bps| capacity_bps.max(sample_bps))
        };
        self.capacity_bps
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each window has a busy share, a send rate and the expected capacity, both in Mbps.
    #[track_caller]
    fn assert_capacities(windows: &[(f64, u64, Option<u64>)]) {
        let mut now = MonotonicTime(0);
        let (mut capacity, mut sent_bytes) = (CpuCapacity::new(now), 0);
        for (index, &(busy_share, rate_mbps, expected_mbps)) in windows.iter().enumerate() {
            now += WINDOW_DURATION;
            sent_bytes += rate_mbps * 1_000_000 / 8 / 4;
            capacity.record_busy_time(WINDOW_DURATION.mul_f64(busy_share));
            let actual_bps = capacity.update_capacity(now, sent_bytes);
            let actual_mbps = actual_bps.map(|bps| (bps + 500_000) / 1_000_000);
            assert_eq!(actual_mbps, expected_mbps, "index={index}");
        }
    }

    #[test]
    fn only_a_lasting_saturation_sets_a_capacity_and_spare_time_raises_it() {
        assert_capacities(&[
            (0.9, 1000, None),
            (1.0, 10, None),
            (0.9, 1000, None),
            (1.0, 1000, None),
            (1.0, 1000, Some(850)),
            (0.7, 700, Some(850)),
            (0.3, 800, Some(1275)),
            (0.9, 800, Some(1275)),
            (0.1, 50, Some(1275)),
        ]);
    }

    #[test]
    fn a_capacity_leaves_room_for_the_own_tracks() {
        let mut now = MonotonicTime(0);
        let mut capacity = CpuCapacity { published_bps: 3_000_000, ..CpuCapacity::new(now) };
        let capacities_bps = [30_000, 60_000].map(|sent_bytes| {
            now += WINDOW_DURATION;
            capacity.record_busy_time(WINDOW_DURATION);
            capacity.update_capacity(now, sent_bytes)
        });
        assert_eq!(capacities_bps, [None, Some(6_000_000)]);
    }

    #[test]
    fn a_capacity_lasts_while_the_load_is_near_it() {
        let saturation = [(1.0, 1000, None), (1.0, 1000, Some(850))];
        assert_capacities(&[&saturation[..], &[(0.8, 800, Some(850)); 100]].concat());
    }

    #[test]
    fn a_capacity_expires_although_receiving_keeps_the_thread_partly_busy() {
        let stalls = [(3.0, 20, None), (3.0, 20, Some(17))];
        assert_capacities(&[&stalls[..], &[(0.3, 1, Some(17)); 5], &[(0.3, 1, None)]].concat());
    }
}
