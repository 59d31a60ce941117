//! A priority queue for messages that mostly arrive in runs, as the fragments of a frame do.
//!
//! A binary heap moves a logarithmic number of messages for each one, which cost a busy relay over a
//! third of its time; see `journal/relay-throughput.md`.

use std::collections::VecDeque;

use trackmesh_protocol::time::MonotonicTime;

use super::QueuedMessage;
use crate::MessageClass;

/// Holds a delta frame of 1.5 Mbps video without a reallocation.
const INITIAL_RUN_CAPACITY: usize = 8;
/// The buffer of a keyframe is not kept.
const MAX_SPARE_CAPACITY: usize = 32;

/// The messages with one class and `send_by`, in order of `sequence`. Never empty.
struct Run {
    key: (MessageClass, MonotonicTime),
    messages: VecDeque<QueuedMessage>,
}

#[derive(Default)]
pub(super) struct RunQueue {
    /// In order of key.
    runs: VecDeque<Run>,
    /// The buffer of an ended run, so that a link without a backlog allocates nothing.
    spare_buffer: VecDeque<QueuedMessage>,
}

impl RunQueue {
    pub fn push_message(&mut self, queued: QueuedMessage) {
        let key = (queued.message.class, queued.message.send_by);
        let index = self.runs.partition_point(|run| run.key < key);
        if self.runs.get(index).is_none_or(|run| run.key != key) {
            let mut messages = std::mem::take(&mut self.spare_buffer);
            messages.reserve(INITIAL_RUN_CAPACITY);
            self.runs.insert(index, Run { key, messages });
        }
        let messages = &mut self.runs[index].messages;
        if messages.back().is_none_or(|last| last.sequence <= queued.sequence) {
            messages.push_back(queued);
        } else {
            let index = messages.partition_point(|other| other.sequence <= queued.sequence);
            messages.insert(index, queued);
        }
    }

    /// Returns the message with the smallest priority.
    pub fn peek_message(&self) -> Option<&QueuedMessage> {
        self.runs.front()?.messages.front()
    }

    pub fn pop_message(&mut self) -> Option<QueuedMessage> {
        let queued = self.runs.front_mut()?.messages.pop_front();
        if let Some(run) = self.runs.pop_front_if(|run| run.messages.is_empty())
            && run.messages.capacity() <= MAX_SPARE_CAPACITY
        {
            self.spare_buffer = run.messages;
        }
        queued
    }

    pub fn into_messages(self) -> impl Iterator<Item = QueuedMessage> {
        self.runs.into_iter().flat_map(|run| run.messages)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::OutboundMessage;

    fn create_message((is_audio, send_by_us, sequence): (bool, i64, u64)) -> QueuedMessage {
        let message = OutboundMessage {
            class: if is_audio { MessageClass::Audio } else { MessageClass::Video },
            origin_time: MonotonicTime(0),
            expires_at: MonotonicTime::MAX,
            send_by: MonotonicTime(send_by_us),
            retransmitted: false,
            reports_sending: false,
            body: Default::default(),
        };
        QueuedMessage {
            message,
            fragment: None,
            sequence,
            speculative: false,
            replaces_original: false,
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), ..ProptestConfig::default() })]
        #[test]
        fn messages_leave_in_order_of_priority(steps in vec(prop::option::weighted(0.6, (any::<bool>(), 0..4_i64, 0..50_u64)), 0..300)) {
            let (mut queue, mut expected) = (RunQueue::default(), VecDeque::new());
            for step in steps {
                if let Some(queued) = step.map(create_message) {
                    expected.push_back(queued.get_priority());
                    expected.make_contiguous().sort();
                    queue.push_message(queued);
                } else {
                    prop_assert_eq!(queue.pop_message().map(|it| it.get_priority()), expected.pop_front());
                }
                prop_assert_eq!(queue.peek_message().map(QueuedMessage::get_priority), expected.front().copied());
            }
            prop_assert!(queue.into_messages().map(|it| it.get_priority()).eq(expected));
        }
    }
}
