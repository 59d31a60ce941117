//! The packets that passed one bottleneck, in bins of the time at which they left it.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use super::path_losses::PathLosses;

pub const BIN_DURATION: Duration = Duration::from_millis(25);
const BIN_COUNT: usize = 64;
/// A window ends where a majority of the peers has reported, or this many.
const MAX_QUORUM: usize = 3;

/// One packet that arrived.
pub struct Sample {
    pub peer: HostId,
    /// The send time plus `queue_delay` at the sender, and the arrival time at the receiver.
    pub exit_at: MonotonicTime,
    /// The one-way delay above the minimum of its path.
    pub queue_delay: Duration,
    /// The IP bytes offered to the bottleneck, up to and including this packet.
    pub offered_bytes: u64,
    /// Includes the preceding packets that arrived without a sample.
    pub ip_bytes: usize,
    /// The packets lost on its path directly before it.
    pub lost_bytes: usize,
    /// Whether the other end of the path reports an overload of its own.
    pub is_explained: bool,
}

#[derive(Clone, Copy)]
struct Bin {
    index: i64,
    /// These three describe the packet with the least delay, to which jitter added least.
    queue_delay: Duration,
    exit_at: MonotonicTime,
    offered_bytes: u64,
    totals: Totals,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    received_bytes: f64,
    explained_bytes: f64,
    lost_bytes: f64,
    /// The sum of the squared sizes of the loss bursts.
    loss_variance: f64,
}

impl std::ops::AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.received_bytes += other.received_bytes;
        self.explained_bytes += other.explained_bytes;
        self.lost_bytes += other.lost_bytes;
        self.loss_variance += other.loss_variance;
    }
}

/// A summary of consecutive bins.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub duration: Duration,
    pub least_delay: Duration,
    pub first_delay: Duration,
    pub last_delay: Duration,
    /// The change of the delay from the first bin to the last, per second.
    pub delay_slope: f64,
    pub longest_gap: Duration,
    /// The rate at which bytes left the queue or were dropped.
    pub offered_bps: f64,
    pub loss: f64,
    /// The standard deviation of `loss`, if its bursts are independent.
    pub loss_deviation: f64,
    /// Whether most bytes came from paths whose other end reports an overload.
    pub is_explained: bool,
    pub last_exit_at: MonotonicTime,
    pub last_offered_bytes: u64,
}

impl Window {
    /// Returns the delay of a packet that entered the queue when the window's last one left it.
    pub fn extrapolate_delay(&self) -> Duration {
        self.last_delay.div_f64(1.0 - self.delay_slope.clamp(0.0, 0.8))
    }

    pub fn compute_delivery_bps(&self) -> f64 {
        self.offered_bps * (1.0 - self.loss)
    }
}

/// The latest event of each of the peers that had one last, latest first.
struct RecentPeers([(Option<HostId>, MonotonicTime); MAX_QUORUM]);

impl RecentPeers {
    const EMPTY: Self = Self([(None, MonotonicTime::MIN); MAX_QUORUM]);

    fn record_event(&mut self, peer: HostId, time: MonotonicTime) {
        let position = self.0.iter().position(|(other, _)| *other == Some(peer));
        let mut index = position.unwrap_or(MAX_QUORUM - 1);
        if time > self.0[index].1 {
            while index > 0 && time > self.0[index - 1].1 {
                self.0[index] = self.0[index - 1];
                index -= 1;
            }
            self.0[index] = (Some(peer), time);
        }
    }

    /// Returns the latest time since which `peer_count` peers have had an event.
    fn get_shared_time(&self, peer_count: usize) -> MonotonicTime {
        self.0[peer_count.clamp(1, MAX_QUORUM) - 1].1
    }
}

pub struct Series {
    /// Whether `Sample::offered_bytes` includes the lost packets.
    offers_lost_bytes: bool,
    /// A ring, indexed by `Bin::index`.
    bins: Box<[Option<Bin>; BIN_COUNT]>,
    reporting_peers: RecentPeers,
    lossy_peers: RecentPeers,
    pub path_losses: PathLosses,
}

fn to_bin_index(time: MonotonicTime) -> i64 {
    time.0.div_euclid(BIN_DURATION.as_micros() as i64)
}

impl Series {
    pub fn new(offers_lost_bytes: bool) -> Self {
        Self {
            offers_lost_bytes,
            bins: Box::new([None; BIN_COUNT]),
            reporting_peers: RecentPeers::EMPTY,
            lossy_peers: RecentPeers::EMPTY,
            path_losses: PathLosses::default(),
        }
    }

    pub fn record_sample(&mut self, sample: &Sample) {
        let &Sample { peer, exit_at, queue_delay, offered_bytes, .. } = sample;
        let (received_bytes, lost_bytes) = (sample.ip_bytes as f64, sample.lost_bytes as f64);
        let index = to_bin_index(exit_at);
        let slot = &mut self.bins[index.rem_euclid(BIN_COUNT as i64) as usize];
        slot.take_if(|bin| bin.index < index);
        let empty = Bin { index, queue_delay, exit_at, offered_bytes, totals: Totals::default() };
        let bin = slot.get_or_insert(empty);
        if bin.index > index {
            return;
        }
        if queue_delay <= bin.queue_delay {
            *bin = Bin { totals: bin.totals, ..empty };
        }
        bin.totals += Totals {
            received_bytes,
            explained_bytes: if sample.is_explained { received_bytes } else { 0.0 },
            lost_bytes,
            loss_variance: lost_bytes * lost_bytes,
        };
        self.reporting_peers.record_event(peer, exit_at);
        self.path_losses.record_sample(sample);
        if sample.lost_bytes > 0 {
            self.lossy_peers.record_event(peer, exit_at);
        }
    }

    /// Returns the start of the last bin that a quorum of `peer_count` peers has reached. One
    /// packet without delay, of any peer, then disproves a queue.
    pub fn find_horizon(&self, peer_count: usize) -> Option<MonotonicTime> {
        let time = self.reporting_peers.get_shared_time(peer_count / 2 + 1);
        (time > MonotonicTime::MIN)
            .then(|| MonotonicTime(to_bin_index(time) * BIN_DURATION.as_micros() as i64))
    }

    /// Returns whether two of `peer_count` peers, or the only one, lost packets after `start`.
    pub fn is_loss_shared(&self, peer_count: usize, start: MonotonicTime) -> bool {
        self.lossy_peers.get_shared_time(peer_count.min(2)) > start
    }

    /// Returns the magnitude of the second difference of the delay, which a steady slope leaves at 0.
    pub fn measure_delay_noise(&self, end: MonotonicTime, length: Duration) -> Option<Duration> {
        let bins = self.iter_bins(end, length).rev();
        let mut delays = bins.map(|bin| bin.queue_delay);
        let [third, second, first] = [delays.next()?, delays.next()?, delays.next()?];
        Some((third + first).abs_diff(2 * second))
    }

    /// Returns the rate in the steepest recent decrease of the delay by more than `min_decrease`.
    pub fn measure_drain_bps(
        &self,
        end: MonotonicTime,
        min_decrease: Duration,
        capacity_bps: f64,
    ) -> Option<f64> {
        let iter_bins = || self.iter_bins(end, 3 * BIN_DURATION);
        let rates_bps = iter_bins().zip(iter_bins().skip(1)).filter_map(|(first, second)| {
            let bytes = second.offered_bytes.checked_sub(first.offered_bytes)? as f64;
            // The queue dropped what was offered beyond its capacity.
            let send_duration =
                (second.exit_at - second.queue_delay) - (first.exit_at - first.queue_delay);
            let bits = (bytes * 8.0).min(capacity_bps * send_duration.as_secs_f64());
            let duration = (second.exit_at - first.exit_at).max(BIN_DURATION);
            (first.queue_delay > second.queue_delay + 2 * min_decrease)
                .then(|| bits / duration.as_secs_f64())
        });
        rates_bps.reduce(f64::max)
    }

    /// Summarizes the bin of `end` and those of the `length` before it. Returns `None` if they
    /// are too few to show a rate.
    pub fn summarize_window(&self, end: MonotonicTime, length: Duration) -> Option<Window> {
        let mut bins = self.iter_bins(end, length);
        let first = bins.next()?;
        let (mut last, mut totals) = (first, Totals::default());
        let (mut least_delay, mut longest_gap) = (first.queue_delay, Duration::ZERO);
        for bin in bins {
            totals += bin.totals;
            least_delay = least_delay.min(bin.queue_delay);
            longest_gap = longest_gap.max(bin.exit_at - last.exit_at);
            last = bin;
        }
        let duration = last.exit_at - first.exit_at;
        let offered_bytes = last.offered_bytes.checked_sub(first.offered_bytes)?;
        let (duration_s, bytes) =
            (duration.as_secs_f64(), totals.received_bytes + totals.lost_bytes);
        (duration >= length / 2 && !duration.is_zero()).then(|| Window {
            duration,
            least_delay,
            first_delay: first.queue_delay,
            last_delay: last.queue_delay,
            delay_slope: (last.queue_delay.as_secs_f64() - first.queue_delay.as_secs_f64())
                / duration_s,
            longest_gap,
            offered_bps: offered_bytes as f64 * 8.0 / duration_s
                * if self.offers_lost_bytes { 1.0 } else { bytes / totals.received_bytes },
            loss: totals.lost_bytes / bytes,
            loss_deviation: totals.loss_variance.sqrt() / bytes * (totals.received_bytes / bytes),
            is_explained: totals.explained_bytes > totals.received_bytes / 2.0,
            last_exit_at: last.exit_at,
            last_offered_bytes: last.offered_bytes,
        })
    }

    fn iter_bins(
        &self,
        end: MonotonicTime,
        length: Duration,
    ) -> impl DoubleEndedIterator<Item = &Bin> {
        (to_bin_index(end - length + BIN_DURATION / 2)..=to_bin_index(end)).filter_map(|index| {
            let slot = &self.bins[index.rem_euclid(BIN_COUNT as i64) as usize];
            slot.as_ref().filter(|bin| bin.index == index)
        })
    }
}
