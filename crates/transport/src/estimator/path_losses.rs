//! Tells the loss of one path from that of a bottleneck, which all paths share.

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::small_map::SmallMap;

use super::Sample;
use super::monitor::LONG_WINDOW;

/// At a bottleneck, the other paths have at least this share of the overall loss rate.
const MIN_SHARED_LOSS_RATIO: f64 = 0.25;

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
        (total.lost - worst.lost) * total.offered
            < MIN_SHARED_LOSS_RATIO * total.lost * (total.offered - worst.offered)
    }
}
