//! The send rate for which the host's forwarding thread has time.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

const WINDOW_DURATION: Duration = Duration::from_millis(250);
/// A thread that is busy for this share of two successive windows falls behind. One window may
/// only contain a pause of the process.
const SATURATED_SHARE: f64 = 0.95;
/// The rest is for keyframes and repairs.
const TARGET_SHARE: f64 = 0.85;
/// Below this share, fixed costs dominate, so the send rate says nothing about the capacity.
const MIN_MEASURED_SHARE: f64 = 0.2;

pub(crate) struct CpuCapacity {
    window_started_at: MonotonicTime,
    sent_bytes_at_start: u64,
    busy_time: Duration,
    /// The busy share and the send rate of the previous window.
    previous_window: (f64, f64),
    capacity_bps: Option<u64>,
}

impl CpuCapacity {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            window_started_at: now,
            sent_bytes_at_start: 0,
            busy_time: Duration::ZERO,
            previous_window: (0.0, 0.0),
            capacity_bps: None,
        }
    }

    pub fn record_busy_time(&mut self, duration: Duration) {
        self.busy_time += duration;
    }

    /// Returns the capacity in IP bits per second, from a saturation until the load is small.
    pub fn update_capacity(&mut self, now: MonotonicTime, sent_ip_bytes: u64) -> Option<u64> {
        let elapsed = now - self.window_started_at;
        if elapsed < WINDOW_DURATION {
            return self.capacity_bps;
        }
        let busy_share = std::mem::take(&mut self.busy_time).div_duration_f64(elapsed);
        let sent_bits = (sent_ip_bytes - self.sent_bytes_at_start) as f64 * 8.0;
        let rate_bps = sent_bits / elapsed.as_secs_f64();
        (self.window_started_at, self.sent_bytes_at_start) = (now, sent_ip_bytes);
        let (previous_share, previous_bps) =
            std::mem::replace(&mut self.previous_window, (busy_share, rate_bps));
        let sample_bps =
            ((rate_bps + previous_bps) / (busy_share + previous_share) * TARGET_SHARE) as u64;
        self.capacity_bps = if busy_share.min(previous_share) >= SATURATED_SHARE {
            Some(sample_bps)
        } else if busy_share.max(previous_share) < MIN_MEASURED_SHARE {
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

    #[test]
    fn only_a_lasting_saturation_sets_a_capacity_and_spare_time_raises_it() {
        let mut now = MonotonicTime(0);
        let (mut capacity, mut sent_bytes) = (CpuCapacity::new(now), 0);
        for (index, (busy_share, rate_mbps, expected_mbps)) in [
            (0.9, 1000, None),
            (1.0, 10, None),
            (0.9, 1000, None),
            (1.0, 1000, None),
            (1.0, 1000, Some(850)),
            (0.7, 700, Some(850)),
            (0.3, 800, Some(1275)),
            (0.9, 800, Some(1275)),
            (0.1, 50, Some(1275)),
            (0.1, 50, None),
        ]
        .into_iter()
        .enumerate()
        {
            now += WINDOW_DURATION;
            sent_bytes += rate_mbps * 1_000_000 / 8 / 4;
            capacity.record_busy_time(WINDOW_DURATION.mul_f64(busy_share));
            let actual_bps = capacity.update_capacity(now, sent_bytes);
            let actual_mbps = actual_bps.map(|bps| (bps + 500_000) / 1_000_000);
            assert_eq!(actual_mbps, expected_mbps, "index={index}");
        }
    }
}
