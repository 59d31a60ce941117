//! One timer per link. Scanning the array reads fewer cache lines than updating a tree.

use trackmesh_protocol::time::MonotonicTime;

/// A timer that is not set has the time `MonotonicTime::MAX`.
#[derive(Default)]
pub struct TimerTable {
    times: Vec<MonotonicTime>,
    earliest: Option<(MonotonicTime, usize)>,
}

impl TimerTable {
    pub fn get_time(&self, index: usize) -> MonotonicTime {
        self.times.get(index).copied().unwrap_or(MonotonicTime::MAX)
    }

    /// Returns the time and index of the first timer to expire.
    pub fn get_earliest(&self) -> Option<(MonotonicTime, usize)> {
        self.earliest.filter(|(time, _)| *time < MonotonicTime::MAX)
    }

    pub fn set_time(&mut self, index: usize, time: MonotonicTime) {
        if index >= self.times.len() {
            self.times.resize(index + 1, MonotonicTime::MAX);
        }
        self.times[index] = time;
        self.earliest = match self.earliest {
            Some(earliest) if earliest.1 != index || time <= earliest.0 => {
                Some(earliest.min((time, index)))
            }
            _ => self.times.iter().copied().zip(0..).min_by_key(|(time, _)| *time),
        };
    }
}
