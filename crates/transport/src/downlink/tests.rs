use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trackmesh_protocol::ids::HostId;

use super::*;

const PACKET_BYTES: usize = 1250;
const TRACK_BPS: u64 = 1_680_000;
const TRACK_COUNT: usize = 10;
const ROUND_TRIP_MS: i64 = 40;

/// Video from one peer for each track, through a tail-drop queue, shed as the planner would.
struct Downlink {
    estimator: DownlinkEstimator,
    rng: ChaCha8Rng,
    capacity_bps: u64,
    queue_us: i64,
    /// The size of the token bucket, as sending time at `capacity_bps`.
    bucket_us: i64,
    path_delay_us: i64,
    /// The maximum of a uniform delay behind the bottleneck, which keeps the packet order.
    max_jitter_us: i64,
    loss_probability: f64,
    sends_padding: bool,
    peer_count: usize,
    now_ms: i64,
    idle_at_us: i64,
    last_arrival_us: i64,
    lost_counts: [i64; TRACK_COUNT],
    /// The send times of the requested padding packets, latest first.
    padding_times_ms: Vec<i64>,
}

impl Downlink {
    fn new(capacity_bps: u64, queue_us: i64) -> Self {
        let mut estimator = DownlinkEstimator::new(MonotonicTime(0));
        estimator.demand_bps = TRACK_COUNT as u64 * TRACK_BPS;
        Self {
            estimator,
            rng: ChaCha8Rng::seed_from_u64(1),
            capacity_bps,
            queue_us,
            bucket_us: 0,
            path_delay_us: 0,
            max_jitter_us: 0,
            loss_probability: 0.0,
            sends_padding: true,
            peer_count: TRACK_COUNT,
            now_ms: 0,
            idle_at_us: 0,
            last_arrival_us: 0,
            lost_counts: [0; TRACK_COUNT],
            padding_times_ms: Vec::new(),
        }
    }

    fn count_served_tracks(&self) -> usize {
        let capacity_bps = self.estimator.get_capacity_bps().unwrap_or(u64::MAX);
        let budget_bps = (capacity_bps - self.estimator.get_reserve_bps()) / 10 * 9;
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
                (0..packet_count).for_each(|_| self.send_packet(track, false));
            }
            self.send_padding();
        }
        unrestricted_ms
    }

    fn send_padding(&mut self) {
        if let Some(padding) = self.estimator.take_padding_request()
            && self.sends_padding
        {
            let duration_ms = padding.duration.as_millis() as i64;
            let packet_count = padding.rate_bps as i64 * duration_ms / 8000 / PACKET_BYTES as i64;
            self.padding_times_ms = (0..packet_count)
                .rev()
                .map(|index| self.now_ms + ROUND_TRIP_MS + index * duration_ms / packet_count)
                .collect();
        }
        while self.padding_times_ms.pop_if(|time_ms| *time_ms <= self.now_ms).is_some() {
            let track = self.rng.random_range(0..TRACK_COUNT);
            self.send_packet(track, true);
        }
    }

    fn send_packet(&mut self, track: usize, is_requested_padding: bool) {
        let now_us = self.now_ms * 1000;
        let peer_index = track % self.peer_count;
        let peer = HostId(peer_index as u32);
        if self.rng.random_bool(self.loss_probability) || self.idle_at_us - now_us > self.queue_us {
            self.lost_counts[peer_index] += 1;
            return;
        }
        let packet_us = (PACKET_BYTES as u64 * 8_000_000 / self.capacity_bps) as i64;
        self.idle_at_us = self.idle_at_us.max(now_us - self.bucket_us) + packet_us;
        let mut arrival_us = self.idle_at_us.max(now_us) + self.path_delay_us;
        if self.max_jitter_us > 0 {
            arrival_us += self.rng.random_range(0..self.max_jitter_us);
        }
        self.last_arrival_us = self.last_arrival_us.max(arrival_us);
        let arrived_at = MonotonicTime(self.last_arrival_us);
        let packet = InboundPacket {
            peer,
            is_from_sole_link: self.estimator.sole_link.is_sole_sender(arrived_at, peer),
            ip_bytes: PACKET_BYTES,
            queue_delay: arrived_at - MonotonicTime(now_us),
            lost_count: std::mem::take(&mut self.lost_counts[peer_index]),
            is_requested_padding,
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
            let percent = downlink.estimator.get_capacity_bps().unwrap_or(0) * 100 / capacity_bps;
            assert!((95..=100).contains(&percent), "capacity_bps={capacity_bps} percent={percent}");
            downlink.advance_ms(100);
        }
        downlink.capacity_bps = 100_000_000;
        downlink.advance_ms(4000);
        assert_eq!(downlink.count_served_tracks(), TRACK_COUNT, "capacity_bps={capacity_bps}");
    }
}

#[test]
fn capacity_between_the_traffic_and_the_demand_is_measured() {
    for (demand_bps, is_limiting) in [(30_000_000, true), (18_000_000, false)] {
        let mut downlink = Downlink::new(17_500_000, 100_000);
        downlink.estimator.demand_bps = demand_bps;
        downlink.advance_ms(1000);
        let percent = downlink.estimator.get_capacity_bps().map(|bps| bps / 175_000);
        let is_accurate = percent.map(|percent| (95..=100).contains(&percent));
        assert_eq!(is_accurate, is_limiting.then_some(true), "demand_bps={demand_bps}");
    }
}

/// Jitter behind the bottleneck raises the rate of this probe by a third.
#[test]
fn probe_that_displaces_traffic_in_a_full_queue_tolerates_a_higher_rate() {
    let build_packet = |index: u32, lost_count, is_requested_padding| InboundPacket {
        peer: HostId(index % 2),
        is_from_sole_link: false,
        ip_bytes: PACKET_BYTES,
        queue_delay: Duration::from_millis(100),
        lost_count,
        is_requested_padding,
    };
    let mut baseline = Sample::EMPTY;
    for index in 0..50 {
        baseline.add_packet(&build_packet(index, 1, false), Duration::from_millis(4), 0);
    }
    let mut probe = Probe::new(MonotonicTime(0), ProbePurpose::Loss, baseline);
    for index in 0..40 {
        let now = MonotonicTime(i64::from(index) * 3000);
        probe.record_packet(now, &build_packet(index, 3, index % 3 < 2));
    }
    assert!(probe.find_saturated_period(probe.ends_at, &StallHistory::default()).is_some());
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
fn heavy_loss_on_a_longer_path_is_no_bottleneck() {
    let mut downlink = Downlink::new(100_000_000, 100_000);
    (downlink.loss_probability, downlink.path_delay_us) = (0.2, 60_000);
    assert_eq!(downlink.advance_ms(10_000), 10_000);
}

#[test]
fn estimate_expires_if_no_peer_has_uplink_for_padding() {
    let mut downlink = Downlink::new(6_000_000, 100_000);
    downlink.advance_ms(5000);
    assert_eq!(downlink.count_served_tracks(), 3);
    (downlink.capacity_bps, downlink.sends_padding) = (100_000_000, false);
    downlink.advance_ms(6000);
    assert_eq!(downlink.estimator.get_capacity_bps(), None);
}

#[test]
fn estimate_follows_the_capacity_despite_random_loss() {
    for (queue_us, loss_probability) in [(100_000, 0.0), (100_000, 0.15), (20_000, 0.03)] {
        let mut downlink = Downlink { loss_probability, ..Downlink::new(100_000_000, queue_us) };
        for capacity_bps in [8_000_000, 14_000_000, 6_000_000] {
            downlink.capacity_bps = capacity_bps;
            downlink.advance_ms(8000);
            let percent = downlink.estimator.get_capacity_bps().unwrap_or(0) * 100 / capacity_bps;
            assert!(
                (84..=100).contains(&percent),
                "loss_probability={loss_probability} capacity_bps={capacity_bps} percent={percent}"
            );
        }
    }
}

#[test]
fn bottleneck_behind_the_only_link_is_measured() {
    for queue_us in [20_000, 100_000, 600_000] {
        let mut downlink = Downlink { peer_count: 1, ..Downlink::new(100_000_000, queue_us) };
        downlink.estimator.sole_link.session_host_count = 5;
        downlink.loss_probability = 0.1;
        assert_eq!(downlink.advance_ms(5000), 5000, "random loss is no bottleneck");
        (downlink.capacity_bps, downlink.loss_probability) = (10_000_000, 0.0);
        downlink.advance_ms(2000);
        let percent = downlink.estimator.get_capacity_bps().unwrap_or(0) / 100_000;
        assert!((90..=100).contains(&percent), "queue_us={queue_us} percent={percent}");
    }
}

#[test]
#[should_panic(expected = "the tracks return late")]
fn known_issue_repeated_dips_of_a_downlink_delay_the_return_of_its_tracks() {
    let mut downlink = Downlink::new(100_000_000, 100_000);
    for dip_index in 0..6 {
        downlink.capacity_bps = 6_000_000;
        downlink.advance_ms(3000);
        assert!(downlink.count_served_tracks() < TRACK_COUNT, "dip_index={dip_index}");
        downlink.capacity_bps = 100_000_000;
        let start_ms = downlink.now_ms;
        while downlink.advance_ms(100) < 100 {
            let elapsed_ms = downlink.now_ms - start_ms;
            assert!(elapsed_ms <= 4000, "the tracks return late: dip_index={dip_index}");
        }
    }
}

/// Returns for how long the served tracks exceed a policer of 8 Mbps, from 10 to 30 s after its start.
fn measure_policed_overload_ms(seed: u64, bucket_us: i64) -> usize {
    let rng = ChaCha8Rng::seed_from_u64(seed);
    let mut downlink = Downlink { rng, bucket_us, ..Downlink::new(8_000_000, 2000) };
    downlink.advance_ms(10_000);
    let overloads = (0..20_000).filter(|_| {
        downlink.advance_ms(1);
        downlink.count_served_tracks() as u64 * TRACK_BPS > downlink.capacity_bps
    });
    overloads.count()
}

#[test]
#[should_panic(expected = "the tracks exceed the policer: bucket_us=300000")]
fn known_issue_a_token_bucket_passes_the_probes_of_a_policed_downlink() {
    for bucket_us in [20_000, 300_000] {
        let overloads_ms =
            Vec::from_iter((0..8).map(|seed| measure_policed_overload_ms(seed, bucket_us)));
        assert!(
            overloads_ms.iter().all(|&duration_ms| duration_ms == 0),
            "the tracks exceed the policer: bucket_us={bucket_us} overloads_ms={overloads_ms:?}"
        );
    }
}

/// Returns the time until all tracks are served after a downlink had 8 Mbps for 6 s.
fn measure_return_ms(seed: u64, max_jitter_us: i64) -> i64 {
    let rng = ChaCha8Rng::seed_from_u64(seed);
    let mut downlink = Downlink { rng, max_jitter_us, ..Downlink::new(100_000_000, 100_000) };
    downlink.advance_ms(7000);
    downlink.capacity_bps = 8_000_000;
    downlink.advance_ms(6000);
    assert!(downlink.count_served_tracks() < TRACK_COUNT, "seed={seed}");
    downlink.capacity_bps = 100_000_000;
    60_000 - downlink.advance_ms(60_000)
}

#[test]
#[should_panic(expected = "the tracks return late: max_jitter_us=50000")]
fn known_issue_jitter_on_a_downlink_delays_the_return_of_its_tracks() {
    for max_jitter_us in [0, 50_000] {
        let returns_ms = Vec::from_iter((0..12).map(|seed| measure_return_ms(seed, max_jitter_us)));
        assert!(
            returns_ms.iter().all(|&duration_ms| duration_ms <= 4000),
            "the tracks return late: max_jitter_us={max_jitter_us} returns_ms={returns_ms:?}"
        );
    }
}

#[test]
fn increase_that_a_token_bucket_caused_is_reverted_without_a_probe() {
    for seed in 0..8 {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut downlink = Downlink { rng, bucket_us: 1_000_000, ..Downlink::new(3_000_000, 2000) };
        let has_increased = (0..10_000).any(|_| {
            downlink.advance_ms(1);
            downlink.estimator.decrease_count == 1 && downlink.count_served_tracks() >= 5
        });
        assert!(has_increased, "seed={seed}");
        downlink.sends_padding = false;
        downlink.advance_ms(1500);
        let estimate_bps = downlink.estimator.get_capacity_bps();
        assert!(
            estimate_bps.is_some_and(|bps| (2_900_000..=3_100_000).contains(&bps)),
            "seed={seed} estimate_bps={estimate_bps:?}"
        );
    }
}
