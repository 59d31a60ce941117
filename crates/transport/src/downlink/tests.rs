use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trackmesh_protocol::ids::HostId;

use super::*;

const PACKET_BYTES: usize = 1250;
const TRACK_BPS: u64 = 1_680_000;
const TRACK_COUNT: usize = 10;

/// Video from one peer for each track, through a tail-drop queue, shed as the planner would.
struct Downlink {
    estimator: DownlinkEstimator,
    rng: ChaCha8Rng,
    capacity_bps: u64,
    queue_us: i64,
    path_delay_us: i64,
    loss_probability: f64,
    now_ms: i64,
    idle_at_us: i64,
    lost_counts: [i64; TRACK_COUNT],
}

impl Downlink {
    fn new(capacity_bps: u64, queue_us: i64) -> Self {
        Self {
            estimator: DownlinkEstimator::new(MonotonicTime(0)),
            rng: ChaCha8Rng::seed_from_u64(1),
            capacity_bps,
            queue_us,
            path_delay_us: 0,
            loss_probability: 0.0,
            now_ms: 0,
            idle_at_us: 0,
            lost_counts: [0; TRACK_COUNT],
        }
    }

    fn count_served_tracks(&self) -> usize {
        let budget_bps = self.estimator.get_usable_bps().unwrap_or(u64::MAX) / 10 * 9;
        (budget_bps / TRACK_BPS).min(TRACK_COUNT as u64) as usize
    }

    /// Returns the number of milliseconds in which all tracks were served.
    fn advance_ms(&mut self, duration_ms: i64) -> i64 {
        let mut unrestricted_ms = 0;
        for _ in 0..duration_ms {
            self.now_ms += 1;
            unrestricted_ms += i64::from(self.count_served_tracks() == TRACK_COUNT);
            for track in 0..self.count_served_tracks() {
                let packet_count = match self.now_ms + 201 * track as i64 {
                    time_ms if time_ms % (60 * 33) == 0 => 40,
                    time_ms if time_ms % 33 == 0 => self.rng.random_range(3..=7),
                    _ => 0,
                };
                (0..packet_count).for_each(|_| self.send_packet(track));
            }
        }
        unrestricted_ms
    }

    fn send_packet(&mut self, track: usize) {
        let now_us = self.now_ms * 1000;
        if self.rng.random_bool(self.loss_probability) || self.idle_at_us - now_us > self.queue_us {
            self.lost_counts[track] += 1;
            return;
        }
        let packet_us = (PACKET_BYTES as u64 * 8_000_000 / self.capacity_bps) as i64;
        self.idle_at_us = self.idle_at_us.max(now_us) + packet_us;
        let arrived_at = MonotonicTime(self.idle_at_us + self.path_delay_us);
        let packet = InboundPacket {
            peer: HostId(track as u32),
            ip_bytes: PACKET_BYTES,
            queue_delay: arrived_at - MonotonicTime(now_us),
            lost_count: std::mem::take(&mut self.lost_counts[track]),
        };
        self.estimator.record_packet(arrived_at, &packet, &StallHistory::default());
    }
}

#[test]
fn bottleneck_is_measured_and_held_until_it_ends() {
    let cases = [
        (15_000_000, 100_000),
        (6_000_000, 100_000),
        (12_000_000, 2_000_000),
        (10_000_000, 20_000),
    ];
    for (capacity_bps, queue_us) in cases {
        let mut downlink = Downlink::new(capacity_bps, queue_us);
        downlink.advance_ms(1200);
        for _ in 0..300 {
            let percent = downlink.estimator.estimate_bps.unwrap_or(0) * 100 / capacity_bps;
            assert!((95..=100).contains(&percent), "capacity_bps={capacity_bps} percent={percent}");
            downlink.advance_ms(100);
        }
        downlink.capacity_bps = 100_000_000;
        downlink.advance_ms(4000);
        assert_eq!(downlink.count_served_tracks(), TRACK_COUNT, "capacity_bps={capacity_bps}");
    }
}

#[test]
fn random_loss_or_a_longer_path_is_no_bottleneck() {
    for (loss_probability, path_delay_us) in [(0.1, 0), (0.4, 0), (0.03, 60_000), (0.0, 200_000)] {
        let mut downlink =
            Downlink { loss_probability, path_delay_us, ..Downlink::new(100_000_000, 100_000) };
        assert_eq!(downlink.advance_ms(30_000), 30_000, "loss_probability={loss_probability}");
    }
}

#[test]
fn decrease_that_leaves_the_loss_unchanged_is_reverted() {
    let mut downlink = Downlink::new(100_000_000, 100_000);
    (downlink.loss_probability, downlink.path_delay_us) = (0.2, 60_000);
    let unrestricted_ms = downlink.advance_ms(10_000);
    assert!((9000..10_000).contains(&unrestricted_ms), "unrestricted_ms={unrestricted_ms}");
}
