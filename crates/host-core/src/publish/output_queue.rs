//! Keeps one stream's frames in order while some of them wait for the media stage or their timestamp.
//!
//! Sequence numbers follow the source's decode order, but the stage encodes in presentation order.
//! So the queue sorts its pictures by timestamp, and gives each the least unused sequence number.

use std::collections::VecDeque;
use std::time::Duration;

use trackmesh_protocol::edit::EditSet;
use trackmesh_protocol::limits::MAX_SENT_FRAME_LEAD;
use trackmesh_protocol::stage::StagePicture;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::links::FRAME_LIFETIME;

/// Beyond this many frames, the first one stops waiting.
const MAX_QUEUE_LENGTH: usize = 256;
/// Small frames wait for their timestamps up to this many, which is `MAX_TIMESTAMP_LEAD` at 1 ms each.
pub(super) const MAX_EARLY_FRAME_COUNT: usize = 2048;
const MAX_EARLY_FRAME_BYTES: usize = 64 << 20;
/// The longest that a frame which needs no stage waits for earlier ones.
const MAX_HOLD_TIME: Duration = Duration::from_millis(150);
/// The stage holds a picture for B-frames this long after both its capture and its submission.
const REORDER_TIMEOUT: Duration = Duration::from_millis(70);
/// Within `REORDER_MEMORY_US` of a B-frame, it also holds a picture up to this age.
const MAX_REORDERED_AGE: Duration = Duration::from_millis(250);
const REORDER_MEMORY_US: u64 = 2_000_000;

/// A frame whose edits are decided.
#[derive(Clone)]
pub(super) struct AdmittedFrame {
    pub timestamp: SessionTimestamp,
    /// With B-frames, this can be ahead of the time of submission.
    pub captured_at: MonotonicTime,
    pub input_delay: Duration,
    pub submitted_at: MonotonicTime,
    /// When the session clock reaches `timestamp`, or else `submitted_at`.
    pub due_at: MonotonicTime,
    pub edit_version: u64,
    pub edits: EditSet,
    /// Whether only local readers may get it.
    pub is_held: bool,
    /// Whether only this host's own readers get it, because it is silent or exceeds the uplink.
    pub is_local_only: bool,
    pub is_encoder_keyframe: bool,
    pub is_silent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Content {
    /// The encoder's own bytes.
    Source,
    /// The format, in place of a payload that `blank` removes.
    Format,
    /// Waits for the stage.
    Awaited,
    Encoded,
    /// The stage has left the picture out, and no later one refers to it.
    Skipped,
    Lost,
}

pub(super) struct QueuedFrame {
    pub frame: AdmittedFrame,
    pub content: Content,
    pub keyframe: bool,
    pub payload: Vec<u8>,
}

#[derive(Default)]
pub(super) struct OutputQueue {
    /// Each frame with the time at which it stops waiting.
    frames: VecDeque<(QueuedFrame, MonotonicTime)>,
    sequences: VecDeque<u64>,
    /// `boundary` at the source's latest frame that precedes an earlier one in presentation order.
    reordered_at: Option<SessionTimestamp>,
    /// The latest `SourcePosition::boundary`.
    boundary: SessionTimestamp,
    /// Set while the first frame waits only for its timestamp.
    pub release_at: Option<MonotonicTime>,
}

impl OutputQueue {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Takes the `SourcePosition::boundary` of each source frame, queued or not.
    pub fn record_boundary(&mut self, boundary: Option<SessionTimestamp>) {
        match boundary {
            Some(boundary) => self.boundary = boundary,
            None => self.reordered_at = Some(self.boundary),
        }
    }

    /// Returns the greatest timestamp of a picture that the stage must not hold any longer.
    pub fn find_due_picture(&self, now: MonotonicTime) -> Option<SessionTimestamp> {
        let is_due = |frame: &&AdmittedFrame| {
            let expects_b_frames = (self.reordered_at)
                .is_some_and(|it| frame.timestamp.0.saturating_sub(it.0) < REORDER_MEMORY_US);
            now - frame.captured_at.max(frame.submitted_at) >= REORDER_TIMEOUT
                && (!expects_b_frames || now - frame.captured_at >= MAX_REORDERED_AGE)
        };
        let awaited = self.frames.iter().filter(|(queued, _)| queued.content == Content::Awaited);
        awaited.map(|(queued, _)| &queued.frame).filter(is_due).map(|frame| frame.timestamp).max()
    }

    pub fn push_frame(&mut self, now: MonotonicTime, sequence: u64, queued: QueuedFrame) {
        let wait_time =
            if queued.content == Content::Awaited { FRAME_LIFETIME } else { MAX_HOLD_TIME };
        let mut index = self.frames.len();
        if queued.content == Content::Source {
            for (_, deadline) in &mut self.frames {
                *deadline = (*deadline).min(now + MAX_HOLD_TIME);
            }
        } else {
            let later = self.frames.iter().rev().take_while(|(other, _)| {
                other.content != Content::Source && other.frame.timestamp > queued.frame.timestamp
            });
            index -= later.count();
        }
        let deadline = queued.frame.captured_at + wait_time;
        self.frames.insert(index, (queued, deadline));
        self.sequences.push_back(sequence);
    }

    pub fn insert_picture(&mut self, picture: StagePicture) {
        self.cancel_pictures(Some(picture.timestamp));
        let mut frames = self.frames.iter_mut().map(|(queued, _)| queued);
        if let Some(queued) = frames.find(|queued| {
            queued.content == Content::Awaited && queued.frame.timestamp == picture.timestamp
        }) {
            queued.content =
                if picture.payload.is_empty() { Content::Skipped } else { Content::Encoded };
            (queued.keyframe, queued.payload) = (picture.keyframe, picture.payload);
        }
    }

    /// Stops waiting for the pictures before `end`, or for all.
    pub fn cancel_pictures(&mut self, end: Option<SessionTimestamp>) {
        for (queued, _) in &mut self.frames {
            if queued.content == Content::Awaited
                && end.is_none_or(|end| queued.frame.timestamp < end)
            {
                queued.content = Content::Lost;
            }
        }
    }

    pub fn cancel_source_frames(&mut self) {
        for (queued, _) in self.frames.iter_mut().filter(|(it, _)| it.content == Content::Source) {
            queued.content = Content::Lost;
        }
    }

    fn has_too_many_early_frames(&self) -> bool {
        let sizes = self.frames.iter().map(|(queued, _)| queued.payload.len());
        self.frames.len() > MAX_EARLY_FRAME_COUNT
            || self.frames.len() > MAX_QUEUE_LENGTH && sizes.sum::<usize>() > MAX_EARLY_FRAME_BYTES
    }

    /// Returns the next frame and its sequence number, unless it must wait.
    pub fn pop_frame(&mut self, now: MonotonicTime) -> Option<(u64, QueuedFrame)> {
        self.release_at = None;
        let (first, deadline) = self.frames.front()?;
        let must_wait = match first.content {
            Content::Awaited => true,
            // B-frames from before the edit's target may follow.
            Content::Format => {
                self.reordered_at.is_some() && first.frame.timestamp >= self.boundary
            }
            Content::Source | Content::Encoded | Content::Skipped | Content::Lost => false,
        };
        if must_wait && now < *deadline && self.frames.len() <= MAX_QUEUE_LENGTH {
            return None;
        }
        if first.frame.due_at > now && first.content != Content::Lost {
            // B-frames need the later picture that precedes them in decode order.
            let first_due_at = self.frames.iter().map(|(queued, _)| queued.frame.due_at).min()?;
            let release_at = first_due_at.max(first.frame.due_at - MAX_SENT_FRAME_LEAD);
            let blocks_others =
                release_at >= first_due_at + FRAME_LIFETIME || self.has_too_many_early_frames();
            if release_at > now && !blocks_others {
                self.release_at = Some(release_at);
                return None;
            } else if release_at > now {
                self.frames.front_mut()?.0.content = Content::Lost;
            }
        }
        Some((self.sequences.pop_front()?, self.frames.pop_front()?.0))
    }
}
