//! Tells the loss of one path from that of a bottleneck, which all paths share.

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::small_map::SmallMap;

use super::Sample;
use super::monitor::LONG_WINDOW;

/// At a bottleneck, the other paths have at least this share of the overall loss rate.
const MIN_SHARED_LOSS_RATIO: f64 = 0.25;
/// A queue with a byte limit admits smaller packets while it drops full ones.
const MIN_COMPARABLE_BYTES: usize = 1000;
/// The other paths must carry this share of the bytes to show that they lose less.
const MIN_OTHER_SHARE: f64 = 0.1;

#[derive(Clone, Copy, Default)]
struct PathBytes {
    offered: f64,
    lost: f64,
}

/// The bytes of each path, which halve twice in each `LONG_WINDOW`.
#[derive(Default)]
pub struct PathLosses {
    paths: SmallMap<HostId, PathBytes>,
    /// The number of half-lives up to the newest sample.
    period_index: Option<i64>,
}

impl PathLosses {
    pub fn record_sample(&mut self, sample: &Sample) {
        let index = sample.exit_at.0.div_euclid(LONG_WINDOW.as_micros() as i64 / 2);
        let previous_index = *self.period_index.get_or_insert(index);
        if index > previous_index {
            let factor = ((previous_index - index) as f64).exp2();
            self.period_index = Some(index);
            self.paths.retain(|_, path| {
                (path.offered, path.lost) = (path.offered * factor, path.lost * factor);
                path.offered >= 1.0
            });
        }
        if sample.ip_bytes < MIN_COMPARABLE_BYTES && sample.lost_bytes == 0 {
            return;
        }
        let path = self.paths.get_or_insert_with(sample.peer, PathBytes::default);
        path.offered += (sample.ip_bytes + sample.lost_bytes) as f64;
        path.lost += sample.lost_bytes as f64;
    }

    /// Returns whether the paths other than the one that lost most have far less loss.
    pub fn is_confined_to_one_path(&self) -> bool {
        let (mut total, mut worst) = (PathBytes::default(), PathBytes::default());
        for path in self.paths.values() {
            (total.offered, total.lost) = (total.offered + path.offered, total.lost + path.lost);
            if path.lost > worst.lost {
                worst = *path;
            }
        }
        total.offered - worst.offered > MIN_OTHER_SHARE * total.offered
            && (total.lost - worst.lost) * total.offered
                < MIN_SHARED_LOSS_RATIO * total.lost * (total.offered - worst.offered)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use trackmesh_protocol::time::MonotonicTime;

    use super::*;

    #[test]
    fn only_a_path_with_large_packets_shows_that_a_loss_is_confined() {
        for (other_ip_bytes, is_confined) in [(1300, true), (200, false)] {
            let mut losses = PathLosses::default();
            for (peer, ip_bytes, lost_bytes) in [(1, 1300, 1300), (2, other_ip_bytes, 0)].repeat(20)
            {
                losses.record_sample(&Sample {
                    peer: HostId(peer),
                    exit_at: MonotonicTime(0),
                    queue_delay: Duration::ZERO,
                    offered_bytes: 0,
                    ip_bytes,
                    lost_bytes,
                    is_explained: false,
                });
            }
            assert_eq!(losses.is_confined_to_one_path(), is_confined, "ip_bytes={other_ip_bytes}");
        }
    }
}
