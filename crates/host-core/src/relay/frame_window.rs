//! The recent frames of one stream: duplicate filter, backfill cache and reorder buffer.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use trackmesh_protocol::ids::{HostId, StreamId};
use trackmesh_protocol::limits::{DELIVERY_DEADLINE, MAX_FRAME_BYTES};
use trackmesh_protocol::time::MonotonicTime;
use trackmesh_transport::InboundMessage;

use crate::delivery::KeyframeRequest;
use crate::links::FRAME_LIFETIME;
use crate::message::{
    FragmentHeader, FrameDecryptor, FrameHeader, Holding, PARITY_GROUP_COUNT, assemble_frame,
    decode_frame_header, reconstruct_fragment,
};

/// A full window refuses fragments until frames expire.
const MAX_WINDOW_FRAMES: usize = 4096;
const MAX_WINDOW_BYTES: usize = 4 * MAX_FRAME_BYTES;
/// Holds a delta frame of 1.5 Mbps video without a reallocation.
const INITIAL_FRAGMENT_CAPACITY: usize = 8;
/// A frame of this age no longer waits for earlier ones. It leaves two maintenance intervals
/// before `FRAME_LIFETIME`.
const MAX_REORDER_AGE: Duration = FRAME_LIFETIME.saturating_sub(Duration::from_millis(20));
/// From this age on, a missing frame that later ones have passed causes an early keyframe request.
/// A retransmission on a link within one continent arrives sooner.
const EARLY_REQUEST_AGE: Duration = Duration::from_millis(200);

pub(crate) struct CachedFrame {
    number: u64,
    pub segment: u32,
    pub captured_at: MonotonicTime,
    pub excess: bool,
    /// False until the first fragment has arrived, and for a frame that has no other.
    pub keyframe: bool,
    /// `FrameHeader::edit_version`, or 0 until the first fragment has arrived.
    pub edit_version: u64,
    /// False for an excess frame that met a busy uplink.
    pub forwardable: bool,
    /// The single fragment of an audio frame needs no allocation.
    fragments: SmallVec<[Option<Bytes>; 1]>,
    /// The parity messages that arrived while the frame was incomplete, with their groups.
    parities: Vec<(u16, Bytes)>,
    received_count: usize,
    has_last: bool,
    /// The indexes of the fragments that have arrived only as repairs, so their originals may follow.
    pub repaired_indexes: BTreeSet<u16>,
    /// The peers that sent a stored fragment or parity.
    pub sources: SmallVec<[HostId; 2]>,
    /// Only a subscriber can tell.
    pub is_authentic: bool,
    /// Present from the frame's decryption until its release.
    pub plaintext: Option<(FrameHeader, Bytes)>,
}

impl CachedFrame {
    pub fn is_complete(&self) -> bool {
        self.has_last && self.received_count == self.fragments.len()
    }

    /// Returns whether the complete frame is authentic.
    pub fn decrypt_payload(&mut self, decryptor: &FrameDecryptor) -> bool {
        let assembled = assemble_frame(self.iter_fragments().map(|(_, message)| message));
        self.plaintext = assembled.and_then(|(header, ciphertext)| {
            let metadata = header.encode_metadata();
            Some((header, decryptor.decrypt_payload(self.number, &metadata, ciphertext)?))
        });
        self.is_authentic = self.plaintext.is_some();
        self.is_authentic
    }

    fn record_source(&mut self, peer: HostId) {
        if !self.sources.contains(&peer) {
            self.sources.push(peer);
        }
    }

    fn count_bytes(&self) -> usize {
        let parities = self.parities.iter().map(|(_, message)| message);
        self.iter_fragments().map(|(_, message)| message).chain(parities).map(Bytes::len).sum()
    }

    /// Returns the received messages with their fragment indices.
    pub fn iter_fragments(&self) -> impl Iterator<Item = (usize, &Bytes)> {
        self.fragments
            .iter()
            .enumerate()
            .filter_map(|(index, message)| Some((index, message.as_ref()?)))
    }

    /// Returns the highest fragment index received, plus one.
    pub fn get_fragment_count(&self) -> usize {
        self.fragments.len()
    }

    /// Returns the index of each fragment of a parity group, with the message if it was received.
    pub fn iter_group(&self, group: u16) -> impl Iterator<Item = (u16, Option<&Bytes>)> + Clone {
        let all_but_last = self.fragments[..self.fragments.len() - 1].iter().map(Option::as_ref);
        (0..).zip(all_but_last).skip(group.into()).step_by(PARITY_GROUP_COUNT)
    }

    /// Returns the missing fragment of a group that has its parity and lacks exactly one.
    fn reconstruct_fragment(&self) -> Option<(u16, Bytes)> {
        let reconstruct_group = |(group, parity): &(u16, Bytes)| {
            let members = self.iter_group(*group);
            let mut missing = members.clone().filter(|(_, message)| message.is_none());
            let (index, _) = missing.next().filter(|_| missing.next().is_none())?;
            let others = members.filter_map(|(_, message)| message).chain([parity]);
            Some((index, reconstruct_fragment(others, index)?))
        };
        self.parities.iter().find_map(reconstruct_group)
    }

    /// The size of each group is unknown until the last fragment has arrived.
    pub fn has_usable_parity(&self) -> bool {
        self.has_last && !self.parities.is_empty()
    }

    fn describe_holding(&self) -> Holding {
        if self.is_complete() {
            return Holding::Complete;
        }
        let mut bitmap = vec![0; self.fragments.len().div_ceil(8)];
        for (index, _) in self.iter_fragments() {
            bitmap[index / 8] |= 1 << (index % 8);
        }
        Holding::Partial(bitmap)
    }
}

pub(crate) enum Insertion<'a> {
    New(&'a mut CachedFrame),
    Duplicate(&'a mut CachedFrame),
    /// The fragment and the stored ones cannot belong to one frame.
    Contradiction,
    /// The window is full.
    Refused,
}

/// A frame that is known to exist.
#[derive(Clone, Copy)]
struct FramePosition {
    frame: u64,
    captured_at: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct FrameWindow {
    /// In order of number.
    frames: VecDeque<CachedFrame>,
    /// Copies of the first and last of `frames`, so that most calls need not read the heap.
    bounds: Option<[FramePosition; 2]>,
    byte_count: usize,
    /// The next frame to release in order; `None` until the starting frame is known.
    cursor: Option<u64>,
    /// The latest frame at or before the cursor with a known capture time.
    anchor: Option<FramePosition>,
    /// The newest frame that any message has named.
    newest: Option<FramePosition>,
    /// The newest authentic frame that was released.
    newest_released: Option<u64>,
}

impl FrameWindow {
    pub fn cursor(&self) -> Option<u64> {
        self.cursor
    }

    pub fn iter_frames(
        &self,
        first_frame: u64,
    ) -> impl DoubleEndedIterator<Item = (u64, &CachedFrame)> {
        self.frames.range(self.find_index(first_frame)..).map(|frame| (frame.number, frame))
    }

    pub fn get_frame(&self, number: u64) -> Option<&CachedFrame> {
        self.frames.get(self.find_index(number)).filter(|frame| frame.number == number)
    }

    pub fn get_frame_mut(&mut self, number: u64) -> Option<&mut CachedFrame> {
        self.frames.get_mut(self.find_index(number)).filter(|frame| frame.number == number)
    }

    pub fn remove_frame(&mut self, number: u64) -> Option<CachedFrame> {
        self.get_frame(number)?;
        let frame = self.frames.remove(self.find_index(number))?;
        self.byte_count -= frame.count_bytes();
        self.update_bounds();
        Some(frame)
    }

    /// Returns to the authentic frame `number` if the cursor has skipped it before its time. A forged
    /// fragment with a later number would otherwise end the stream.
    pub fn rewind_cursor(&mut self, now: MonotonicTime, number: u64) {
        let is_due = |frame: &CachedFrame| now - frame.captured_at >= MAX_REORDER_AGE;
        if self.newest_released < Some(number)
            && Some(number) < self.cursor
            && let Some(frame) = self.get_frame(number).filter(|frame| !is_due(frame))
        {
            let position = Some(FramePosition { frame: number, captured_at: frame.captured_at });
            let overdue = self.iter_frames(number).filter(|(_, frame)| is_due(frame));
            for overdue_number in Vec::from_iter(overdue.map(|(number, _)| number)) {
                self.remove_frame(overdue_number);
            }
            (self.cursor, self.anchor) = (Some(number), position);
            self.newest = self.bounds.map(|[_, last]| last);
        }
    }

    pub fn get_newest_frame(&self) -> Option<(u64, &CachedFrame)> {
        self.iter_frames(0).next_back()
    }

    /// Stops waiting for the frames before `frame`, which were not addressed to this host. Segments
    /// can arrive out of order, so an earlier start replaces one from which no frame has been released.
    pub fn start_at(&mut self, frame: u64, captured_at: MonotonicTime) {
        let is_at_start = self.anchor.map(|anchor| anchor.frame) == self.cursor;
        if is_at_start || self.cursor <= Some(frame) {
            self.cursor = Some(frame);
            self.anchor = Some(FramePosition { frame, captured_at });
        }
    }

    /// Records that `frame` has been published.
    pub fn record_existence(&mut self, frame: u64, captured_at: MonotonicTime) {
        if self.newest.is_none_or(|newest| newest.frame < frame) {
            self.newest = Some(FramePosition { frame, captured_at });
        }
    }

    /// Stores a fragment. `forwardable` applies if it is the first of its frame.
    pub fn insert_fragment(
        &mut self,
        header: &FragmentHeader,
        message: &InboundMessage,
        forwardable: bool,
    ) -> Insertion<'_> {
        let InboundMessage { peer, body: ref message, origin_time: captured_at, .. } = *message;
        if self.frames.len() >= MAX_WINDOW_FRAMES || self.byte_count >= MAX_WINDOW_BYTES {
            return Insertion::Refused;
        }
        self.record_existence(header.frame, captured_at);
        let frame_index = self.find_index(header.frame);
        if self.frames.get(frame_index).is_none_or(|frame| frame.number != header.frame) {
            let capacity = if header.last { 0 } else { INITIAL_FRAGMENT_CAPACITY };
            let frame = CachedFrame {
                number: header.frame,
                segment: header.segment,
                captured_at,
                excess: header.excess,
                forwardable,
                keyframe: false,
                edit_version: 0,
                fragments: SmallVec::with_capacity(capacity),
                parities: Vec::new(),
                received_count: 0,
                has_last: false,
                repaired_indexes: BTreeSet::new(),
                sources: SmallVec::new(),
                is_authentic: false,
                plaintext: None,
            };
            self.frames.insert(frame_index, frame);
            self.update_bounds();
        }
        let frame = &mut self.frames[frame_index];
        let index = usize::from(header.index);
        if frame.segment != header.segment {
            return Insertion::Contradiction;
        }
        if frame.fragments.get(index).is_some_and(Option::is_some) {
            return Insertion::Duplicate(frame);
        }
        let extends_frame = index >= frame.fragments.len();
        if (extends_frame && frame.has_last) || (!extends_frame && header.last) {
            return Insertion::Contradiction;
        }
        frame.record_source(peer);
        if extends_frame {
            frame.fragments.resize(index + 1, None);
        }
        frame.fragments[index] = Some(message.clone());
        if index == 0
            && let Some(frame_header) = decode_frame_header(message)
        {
            frame.keyframe = frame_header.is_keyframe() && !header.last;
            frame.edit_version = frame_header.edit_version;
        }
        frame.received_count += 1;
        frame.has_last |= header.last;
        self.byte_count += message.len();
        Insertion::New(frame)
    }

    /// Stores a parity message if its frame is partly received.
    pub fn insert_parity(&mut self, header: &FragmentHeader, message: &InboundMessage) {
        let frame_index = self.find_index(header.frame);
        if self.byte_count < MAX_WINDOW_BYTES
            && let Some(frame) = self.frames.get_mut(frame_index)
            && (frame.number, frame.segment) == (header.frame, header.segment)
            && !frame.is_complete()
            && frame.parities.iter().all(|(group, _)| *group != header.index)
        {
            frame.parities.push((header.index, message.body.clone()));
            frame.record_source(message.peer);
            self.byte_count += message.body.len();
        }
    }

    /// Returns a missing fragment of frame `number` that its parity determines, and its index.
    pub fn reconstruct_fragment(&self, number: u64) -> Option<(u16, Bytes)> {
        self.get_frame(number).filter(|frame| frame.has_usable_parity())?.reconstruct_fragment()
    }

    /// Moves the cursor past each frame that `release` accepts or that can no longer be awaited.
    ///
    /// `release` gets complete frames in order, and returns false while it lacks the segment or
    /// the edits. Returns the ranges of the skipped frames.
    pub fn advance_cursor(
        &mut self,
        now: MonotonicTime,
        mut release: impl FnMut(u64, &CachedFrame) -> bool,
    ) -> Vec<Range<u64>> {
        let mut skipped = Vec::new();
        let first_index = self.find_index(self.cursor.unwrap_or(0));
        let mut pending = self.frames.range_mut(first_index..).peekable();
        while let Some(frame) = pending.next() {
            let number = frame.number;
            let is_due = |frame: &CachedFrame| now - frame.captured_at >= MAX_REORDER_AGE;
            let cursor = *self.cursor.get_or_insert(number);
            if cursor < number {
                if !is_due(frame) {
                    break;
                }
                skipped.push(cursor..number);
                self.cursor = Some(number);
            }
            let is_expired = now - frame.captured_at > FRAME_LIFETIME;
            if is_expired || !(frame.is_complete() && release(number, frame)) {
                if !is_expired && !pending.peek().is_some_and(|next| is_due(next)) {
                    break;
                }
                skipped.push(number..number + 1);
            } else if frame.plaintext.take().is_some() {
                self.newest_released = Some(number);
            }
            self.cursor = Some(number + 1);
            self.anchor = Some(FramePosition { frame: number, captured_at: frame.captured_at });
        }
        skipped
    }

    /// Returns the capture time of the frame at the cursor, if that frame is known to exist.
    ///
    /// Without a fragment of it, the time is interpolated between its known neighbors.
    pub fn estimate_missing_capture_time(&self) -> Option<MonotonicTime> {
        let cursor = self.cursor?;
        let next = match self.iter_frames(cursor).next() {
            Some((frame, cached)) => FramePosition { frame, captured_at: cached.captured_at },
            None => self.newest.filter(|newest| newest.frame >= cursor)?,
        };
        let Some(anchor) = self.anchor.filter(|_| next.frame > cursor) else {
            return Some(next.captured_at);
        };
        let fraction = (cursor - anchor.frame) as f64 / (next.frame - anchor.frame) as f64;
        Some(anchor.captured_at + (next.captured_at - anchor.captured_at).mul_f64(fraction))
    }

    /// Returns a request if the frame at the cursor is lost or overdue, and later frames arrive without
    /// a keyframe. While no frame arrives, a keyframe would only add to the queue that delays them.
    pub fn find_keyframe_request(
        &self,
        now: MonotonicTime,
        stream: StreamId,
    ) -> Option<KeyframeRequest> {
        let (cursor, age) = (self.cursor?, now - self.estimate_missing_capture_time()?);
        let is_early = age < MAX_REORDER_AGE;
        let captured_at = now - if is_early { EARLY_REQUEST_AGE } else { MAX_REORDER_AGE };
        let iter_pending = || self.iter_frames(cursor).map(|(_, frame)| frame);
        let is_usable_keyframe = |frame: &CachedFrame| {
            frame.keyframe && (frame.captured_at > captured_at || is_early && frame.is_complete())
        };
        // A complete frame waits only for its segment, its edits or the previous rendition.
        let is_overdue = || !self.get_frame(cursor).is_some_and(CachedFrame::is_complete);
        (age >= EARLY_REQUEST_AGE
            && (!is_early || is_overdue())
            && iter_pending().any(CachedFrame::is_complete)
            && !iter_pending().any(is_usable_keyframe))
        .then_some(KeyframeRequest { stream, captured_at, is_early })
    }

    /// Returns the capture time of the newest frame that is known to exist.
    pub fn get_newest_capture_time(&self) -> MonotonicTime {
        self.newest.map_or(MonotonicTime::MIN, |newest| newest.captured_at)
    }

    /// Describes what the window holds of each frame in `range`.
    pub fn describe_holdings(&self, range: Range<u64>) -> Vec<Holding> {
        let describe = |number| {
            self.get_frame(number)
                .map_or(Holding::Partial(Vec::new()), CachedFrame::describe_holding)
        };
        range.take(MAX_WINDOW_FRAMES).map(describe).collect()
    }

    pub fn remove_expired_frames(&mut self, now: MonotonicTime) {
        while self.bounds.is_some_and(|[first, _]| now - first.captured_at > DELIVERY_DEADLINE)
            && let Some(frame) = self.frames.pop_front()
        {
            self.byte_count -= frame.count_bytes();
            self.update_bounds();
        }
    }

    /// Returns the index in `frames` of the first frame whose number is at least `number`.
    fn find_index(&self, number: u64) -> usize {
        let Some([first, last]) = self.bounds else { return 0 };
        let frame_count = self.frames.len() as u64;
        if last.frame - first.frame + 1 == frame_count {
            return number.saturating_sub(first.frame).min(frame_count) as usize;
        }
        self.frames.partition_point(|frame| frame.number < number)
    }

    fn update_bounds(&mut self) {
        let get_position = |frame: &CachedFrame| FramePosition {
            frame: frame.number,
            captured_at: frame.captured_at,
        };
        let ends = self.frames.front().zip(self.frames.back());
        self.bounds = ends.map(|(first, last)| [first, last].map(get_position));
    }
}
