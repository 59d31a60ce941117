//! One published track: the sequence numbers and edit state that its renditions share.

use std::collections::{BTreeSet, VecDeque};

use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::limits::MAX_RENDITIONS_PER_TRACK;
use trackmesh_protocol::manifest::Track;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::edit_ledger::EditLedger;
use super::maintenance::EditAnnouncements;
use super::payload_format::StreamFormat;
use super::stream::PublishedStream;
use crate::control::ENCODER_TIMEOUT;
use crate::event::HostEvent;

/// How many frames one rendition's encoder may run behind another's.
const RECENT_FRAME_COUNT: usize = 64;

pub(super) struct PublishedTrack {
    pub id: TrackId,
    pub descriptor: Track,
    /// The hosts that draw the track in a slot.
    pub viewers: BTreeSet<HostId>,
    pub edits: EditLedger,
    /// Indexed by rendition.
    pub streams: [PublishedStream; MAX_RENDITIONS_PER_TRACK + 1],
    pub next_sequence: u64,
    pub edit_announcements: EditAnnouncements,
    /// The percentage of the latest frame that crops leave, and since when frames have had a crop.
    pub crop: Option<(u8, MonotonicTime)>,
    recent_frames: VecDeque<(SessionTimestamp, u64)>,
}

impl PublishedTrack {
    pub fn new(id: TrackId, descriptor: Track, edits: EditLedger, first_sequence: u64) -> Self {
        Self {
            id,
            descriptor,
            viewers: BTreeSet::new(),
            edits,
            streams: Default::default(),
            next_sequence: first_sequence,
            edit_announcements: EditAnnouncements::default(),
            crop: None,
            recent_frames: VecDeque::new(),
        }
    }

    /// Resets each stream that has lost its rendition or its encoder, so that its subscribers see a
    /// gap and wait for a keyframe. The stage continues a stream at the size of its new rendition.
    pub fn update_descriptor(&mut self, descriptor: &Track) {
        let streams = self.streams[1..].iter_mut().zip(self.descriptor.list_renditions());
        for (index, (stream, old)) in streams.enumerate() {
            let has_encoder = stream.last_input_at.is_some();
            let new = descriptor.list_renditions().get(index);
            if new.is_none_or(|new| has_encoder && new.name != old.name) {
                stream.reset_input();
            }
        }
        self.descriptor.clone_from(descriptor);
    }

    /// Returns the index of a rendition; `None` names the full quality.
    pub fn find_rendition(&self, name: Option<&str>) -> Option<usize> {
        let Some(name) = name else { return Some(0) };
        Some(
            self.descriptor
                .list_renditions()
                .iter()
                .position(|rendition| rendition.name == name)?
                + 1,
        )
    }

    pub fn get_bitrate_bps(&self, index: usize) -> u64 {
        let rendition =
            index.checked_sub(1).and_then(|lower| self.descriptor.list_renditions().get(lower));
        rendition.map_or(self.descriptor.bitrate_bps, |rendition| rendition.bitrate_bps)
    }

    /// Returns the event for the encoder of the stream `index`, unless it was asked recently.
    pub fn request_encoder_keyframe(
        &mut self,
        now: MonotonicTime,
        index: usize,
    ) -> Option<HostEvent> {
        self.create_keyframe_event(index)
            .filter(|_| self.streams[index].admit_keyframe_request(now))
    }

    pub fn create_keyframe_event(&self, index: usize) -> Option<HostEvent> {
        let rendition = match index.checked_sub(1) {
            Some(lower_index) => {
                Some(self.descriptor.list_renditions().get(lower_index)?.name.clone())
            }
            None => None,
        };
        Some(HostEvent::KeyframeRequested {
            track: self.descriptor.local_name().to_owned(),
            rendition,
        })
    }

    /// Returns the sequence number that another rendition used for `timestamp`, or a new one.
    pub fn assign_sequence(&mut self, rendition: usize, timestamp: SessionTimestamp) -> u64 {
        let last_sequence = &mut self.streams[rendition].last_sequence;
        let shared = self
            .recent_frames
            .iter()
            .find(|(other, sequence)| *other == timestamp && Some(*sequence) > *last_sequence);
        if let Some(&(_, sequence)) = shared {
            return *last_sequence.insert(sequence);
        }
        if self.recent_frames.len() == RECENT_FRAME_COUNT {
            self.recent_frames.pop_front();
        }
        self.recent_frames.push_back((timestamp, self.next_sequence));
        self.next_sequence += 1;
        *last_sequence.insert(self.next_sequence - 1)
    }

    pub fn has_encoder(&self, now: MonotonicTime, index: usize) -> bool {
        self.streams[index].last_input_at.is_some_and(|time| now - time < ENCODER_TIMEOUT)
    }

    /// Returns whether the stage would produce the stream `index` from a frame of the source.
    pub fn is_derivable(&self, now: MonotonicTime, index: usize) -> bool {
        (1..=self.descriptor.list_renditions().len()).contains(&index)
            && self.streams[0].format == StreamFormat::H264
            && !self.has_encoder(now, index)
    }

    /// Returns whether the stage produces the stream `index` from the source.
    pub fn is_derived(&self, now: MonotonicTime, index: usize) -> bool {
        self.is_derivable(now, index) && self.has_encoder(now, 0)
    }

    /// Returns the stream whose encoder feeds the stream `index`.
    pub fn find_input(&self, now: MonotonicTime, index: usize) -> usize {
        if self.is_derived(now, index) { 0 } else { index }
    }

    /// Returns the streams that carry the frames of the stream `input`.
    pub fn list_outputs(&self, now: MonotonicTime, input: usize) -> Vec<usize> {
        let is_output =
            |index: &usize| *index == input || input == 0 && self.is_derived(now, *index);
        (0..self.streams.len()).filter(is_output).collect()
    }
}
