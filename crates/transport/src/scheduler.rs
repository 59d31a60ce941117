//! Indexes over all links: which one sends next, and which one has the next timer.

use std::collections::{BTreeSet, VecDeque};

use trackmesh_protocol::time::MonotonicTime;

use crate::link::Link;
use crate::queued_bytes::QueuedBytes;
use crate::send_queue::{Priority, QueuedMessage};
use crate::timer_table::TimerTable;

/// The state under which one link is indexed.
#[derive(Clone, Default)]
struct Entry {
    priority: Option<Priority>,
    has_signaling: bool,
    queued_bytes: QueuedBytes,
}

#[derive(Default)]
pub struct Scheduler {
    entries: Vec<Entry>,
    /// The first queued message of each link.
    priorities: BTreeSet<(Priority, usize)>,
    /// A timer is not moved when a packet postpones it. It fires early and is then set again.
    timers: TimerTable,
    /// Links with a heartbeat, feedback, a NACK or an advisory message due.
    signaling: VecDeque<usize>,
    pub queued_bytes: QueuedBytes,
}

impl Scheduler {
    /// Indexes the current state of `link`. `None` removes the link at `index`.
    pub fn update_link(&mut self, now: MonotonicTime, index: usize, link: Option<&Link>) {
        if index >= self.entries.len() {
            self.entries.resize(index + 1, Entry::default());
        }
        let entry = &mut self.entries[index];
        let connection = link.and_then(|link| link.connection.as_ref());
        let queue = connection.map(|connection| &connection.queue);

        let priority =
            queue.and_then(|queue| queue.peek_reliable()).map(QueuedMessage::get_priority);
        replace_key(&mut self.priorities, index, &mut entry.priority, priority);
        let queued_bytes = queue.map(|queue| queue.queued_bytes).unwrap_or_default();
        self.queued_bytes += queued_bytes;
        self.queued_bytes -= std::mem::replace(&mut entry.queued_bytes, queued_bytes);

        let signaling_time =
            connection.map_or(MonotonicTime::MAX, |connection| connection.get_signaling_time());
        let has_signaling = signaling_time <= now;
        if has_signaling && !entry.has_signaling {
            self.signaling.push_back(index);
        } else if !has_signaling && entry.has_signaling {
            self.signaling.retain(|&other| other != index);
        }
        entry.has_signaling = has_signaling;

        let signaling_timer = if has_signaling { MonotonicTime::MAX } else { signaling_time };
        let previous_timer = self.timers.get_time(index);
        let timer = link.map(|link| link.poll_timeout().min(signaling_timer).min(previous_timer));
        self.timers.set_time(index, timer.unwrap_or(MonotonicTime::MAX));
    }

    /// Returns a link whose timer has expired. The caller must then call `update_link` for it.
    pub fn pop_expired_timer(&mut self, now: MonotonicTime) -> Option<usize> {
        let (_, index) = self.timers.get_earliest().filter(|(time, _)| *time <= now)?;
        self.timers.set_time(index, MonotonicTime::MAX);
        Some(index)
    }

    pub fn get_next_timer(&self) -> MonotonicTime {
        self.timers.get_earliest().map_or(MonotonicTime::MAX, |(time, _)| time)
    }

    pub fn peek_signaling(&self) -> Option<usize> {
        self.signaling.front().copied()
    }

    /// Returns the priority and the link index of the most urgent message.
    pub fn peek_message(&self) -> Option<(Priority, usize)> {
        self.priorities.first().copied()
    }
}

fn replace_key<K: Copy + Ord>(
    set: &mut BTreeSet<(K, usize)>,
    index: usize,
    current: &mut Option<K>,
    key: Option<K>,
) {
    if *current == key {
        return;
    }
    if let Some(previous) = std::mem::replace(current, key) {
        set.remove(&(previous, index));
    }
    if let Some(key) = key {
        set.insert((key, index));
    }
}
