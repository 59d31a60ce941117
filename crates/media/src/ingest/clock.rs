//! Maps an encoder's times to the session clock.
//!
//! Streams share one [`Timeline`] while their times are related. A stream whose time jumps joins
//! another timeline or starts one, and never disturbs the others.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::time::SessionTimestamp;

use super::timeline::{MAX_ARRIVAL_AGE_US, MAX_JUMP_US, Point, Timeline};
use super::verification::VerifiedTimeline;
use super::{IngestError, SourceFrame};

/// A smaller decrease of a stream's time is jitter, and a larger one a restart.
const MAX_JITTER_US: i64 = 100_000;
/// Separates a frame from a predecessor that has an equal or later time.
const MIN_INTERVAL_US: i64 = 100;
/// Separates a postponed picture from its successor.
const HELD_FRAME_LEAD_US: i64 = 2_000;
/// A decode time that leads its presentation time by more is ignored.
const MAX_DECODE_LEAD_US: i64 = 5_000_000;
/// An independent stream that lags for longer is buffered by its encoder.
const MAX_STREAM_STALL_US: i64 = 4_000_000;
/// A smaller rise of a stream's transit is jitter.
const MIN_STREAM_STALL_US: i64 = 40_000;

/// How the presentation time of a frame relates to those of its stream's earlier frames.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FrameOrder {
    /// The stream has no reordering.
    Sequential,
    /// A keyframe of a stream with B-frames.
    Keyframe,
    Reordered,
}

#[derive(Default)]
struct StreamClock {
    timeline_id: Option<u64>,
    decode_time_us: i64,
    /// Arrival time minus `decode_time_us`.
    transit_us: i64,
    newest_timestamp_us: i64,
    /// The last time that was mapped before the stream's delay was known, and the offset with
    /// which its frames up to that time are still deliverable.
    late_range: Option<(i64, i64)>,
    /// The arrival of the latest frame that did not lag behind other streams.
    last_punctual_arrival: Option<Point>,
    /// The timeline that the stream has left, and when. A reordered frame looks like a restart.
    previous_timeline: Option<(u64, i64)>,
    /// The part of the stream's times that may be a delay instead of a pause.
    assumed_pause_us: i64,
    /// The part of `assumed_pause_us` that a confirmation has covered.
    confirmed_pause_us: i64,
    /// The punctual transit of a discarded timeline, until the next frame.
    inherited_transit_us: Option<i64>,
    /// That of the timeline of the latest frame.
    is_verified: bool,
    earlier_timeline: Option<VerifiedTimeline>,
    /// How long the demuxer has held the next frame, and the time of that frame's successor.
    hold_us: i64,
    successor_time_us: Option<i64>,
    was_held_long: bool,
}

#[derive(Default)]
pub(super) struct EncoderClock {
    /// Each belongs to at least one stream.
    timelines: BTreeMap<u64, Timeline>,
    next_timeline_id: u64,
    /// By stream index.
    streams: BTreeMap<usize, StreamClock>,
    /// The timestamps of a new timeline are greater than this.
    newest_timestamp: SessionTimestamp,
    pub has_independent_streams: bool,
    /// The session time after the latest step of the session clock, and the sum of its steps.
    clock_step: Option<(i64, i64)>,
    /// The arrival of the connection's first frame, if that was not mapped.
    pub discarded_origin: Option<Point>,
}

impl EncoderClock {
    pub fn record_timestamp(&mut self, timestamp: SessionTimestamp) {
        self.newest_timestamp = self.newest_timestamp.max(timestamp);
    }

    /// Discards the timelines, after the session clock has stepped forward to `now`.
    pub fn record_clock_step(&mut self, now: SessionTimestamp, step_us: i64) {
        for stream in self.streams.values_mut() {
            let timeline = stream.timeline_id.and_then(|id| self.timelines.get(&id));
            stream.inherited_transit_us = (timeline.map(|it| it.punctual_transit_us))
                .or(stream.inherited_transit_us.map(|transit_us| transit_us + step_us));
        }
        self.timelines.clear();
        let total_us = step_us + self.clock_step.map_or(0, |(_, total_us)| total_us);
        self.clock_step = Some((now.0.cast_signed(), total_us));
    }

    pub fn set_earlier_timeline(&mut self, stream_index: usize, earlier: Option<VerifiedTimeline>) {
        self.streams.entry(stream_index).or_default().earlier_timeline = earlier;
    }

    pub fn find_verified_timeline(&self, stream_index: usize) -> Option<VerifiedTimeline> {
        let timeline = self.find_timeline(stream_index)?;
        let StreamClock { decode_time_us, earlier_timeline, .. } = self.streams[&stream_index];
        Some(earlier_timeline.unwrap_or_default().follow_encoder(timeline, decode_time_us))
    }

    pub fn confirm_input(&mut self, stream_index: usize) {
        let Some(stream) = self.streams.get_mut(&stream_index) else { return };
        stream.confirmed_pause_us = stream.assumed_pause_us;
        if let Some(timeline) = stream.timeline_id.and_then(|id| self.timelines.get_mut(&id)) {
            timeline.confirm_input();
        }
    }

    pub fn record_progress(&mut self, now: SessionTimestamp, stream_index: usize, time_us: i64) {
        self.streams.entry(stream_index).or_default().successor_time_us = Some(time_us);
        if let Some(timeline) =
            self.find_timeline_id(stream_index).and_then(|id| self.timelines.get_mut(&id))
        {
            timeline
                .record_progress(Point { encoder_us: time_us, session_us: now.0.cast_signed() });
        }
    }

    pub fn record_silence(&mut self, stream_index: usize, is_silent: bool) {
        let id = self.find_timeline_id(stream_index);
        id.and_then(|id| self.timelines.get_mut(&id))
            .into_iter()
            .for_each(|it| it.record_silence(is_silent));
    }

    pub fn record_hold(&mut self, stream_index: usize, duration_us: i64) {
        self.streams.entry(stream_index).or_default().hold_us = duration_us;
    }

    pub fn discard_hold(&mut self, stream_index: usize) {
        if let Some(stream) = self.streams.get_mut(&stream_index) {
            (stream.hold_us, stream.successor_time_us) = (0, None);
        }
    }

    pub fn record_assumed_pause(&mut self, stream_index: usize, duration_us: i64) {
        let stream = self.streams.entry(stream_index).or_default();
        stream.assumed_pause_us = duration_us;
        stream.confirmed_pause_us = stream.confirmed_pause_us.min(duration_us);
    }

    pub fn record_clock_adjustment(&mut self, adjustment_us: i64) {
        self.timelines.values_mut().for_each(|it| it.record_clock_adjustment(adjustment_us));
    }

    /// Returns the timestamp of a frame that arrived at `now`.
    pub fn map_frame(
        &mut self,
        now: SessionTimestamp,
        frame: &SourceFrame,
        order: FrameOrder,
    ) -> Result<SessionTimestamp, IngestError> {
        let time_us = frame.presentation_time_us;
        let is_decode_time_valid =
            (0..MAX_DECODE_LEAD_US).contains(&(time_us - frame.decode_time_us));
        let encoder_us = if is_decode_time_valid { frame.decode_time_us } else { time_us };
        let has_other_streams = (self.streams.iter())
            .any(|(index, it)| *index != frame.stream_index && it.timeline_id.is_some());
        let stream = self.streams.entry(frame.stream_index).or_default();
        let hold_us = std::mem::take(&mut stream.hold_us);
        let shift_us =
            stream.postpone_held_frame([encoder_us, time_us], hold_us, has_other_streams);
        let input = Point { encoder_us, session_us: now.0.cast_signed() - hold_us };
        let (time_us, encoder_us) = (time_us + shift_us, encoder_us + shift_us);
        let arrival = Point { encoder_us, session_us: now.0.cast_signed() };
        let previous_id = self.streams.get(&frame.stream_index).and_then(|it| it.timeline_id);
        let timeline_id = self.select_timeline(frame.stream_index, arrival, order);
        let timeline = self.timelines.get_mut(&timeline_id).expect("the timeline has a stream");
        let stream = self.streams.entry(frame.stream_index).or_default();
        let origin = if timeline.origin == arrival { input } else { timeline.origin };
        let origin = self.discarded_origin.take().unwrap_or(origin);
        // After the first frame, `earlier_timeline` has the time of this encoder itself.
        let origin = (previous_id != Some(timeline_id)).then_some(origin);
        // The times of WHIP start with its offer.
        timeline.is_verified |= self.has_independent_streams;
        let earlier = stream.earlier_timeline.unwrap_or_default();
        timeline.is_ambiguous |= origin.is_some_and(|it| earlier.resumes_replaced_encoder(it));
        if !timeline.is_verified
            && !timeline.is_ambiguous
            && let Some(transit_us) = earlier.find_verified_transit_us(origin, input)
        {
            timeline.is_verified = true;
            timeline.punctual_transit_us = timeline.punctual_transit_us.min(transit_us);
        }
        stream.is_verified = timeline.is_verified;
        let is_lagging = timeline.is_lagging(encoder_us);
        if !is_lagging && !timeline.is_starting() {
            stream.record_leading_arrival(arrival, timeline.is_late(arrival));
        }
        let is_stalled = self.has_independent_streams && is_lagging && stream.is_stalled(arrival);
        let is_buffered = !is_stalled && timeline.record_arrival(arrival, hold_us - shift_us)?;
        let mapped_us = timeline.map_time(time_us);
        let mut timestamp_us = stream.apply_late_range(time_us, mapped_us);
        if is_buffered && arrival.session_us - timestamp_us > MAX_ARRIVAL_AGE_US {
            let end_us = timeline.get_last_point().encoder_us;
            stream.late_range = Some((end_us, timeline.compute_target_offset_us()));
            timestamp_us = stream.apply_late_range(time_us, mapped_us);
        }
        if order == FrameOrder::Sequential && timestamp_us <= stream.newest_timestamp_us {
            timestamp_us = stream.newest_timestamp_us + MIN_INTERVAL_US;
        }
        stream.newest_timestamp_us = stream.newest_timestamp_us.max(timestamp_us);
        let timestamp = SessionTimestamp(timestamp_us.max(0).cast_unsigned());
        self.record_timestamp(timestamp);
        Ok(timestamp)
    }

    /// Assigns the stream to the timeline that `arrival` continues, or to a new one.
    fn select_timeline(&mut self, stream_index: usize, arrival: Point, order: FrameOrder) -> u64 {
        let stream = self.streams.entry(stream_index).or_default();
        let previous_us = std::mem::replace(&mut stream.decode_time_us, arrival.encoder_us);
        let gain_us =
            std::mem::replace(&mut stream.transit_us, arrival.offset_us()) - arrival.offset_us();
        let has_restarted =
            order != FrameOrder::Reordered && arrival.encoder_us < previous_us - MAX_JITTER_US;
        let resumed = stream.previous_timeline.take_if(|(id, left_at_us)| {
            self.timelines.get(id).is_some_and(|it| it.is_concurrent(*left_at_us, arrival))
        });
        let current = stream.timeline_id.and_then(|id| self.timelines.get(&id));
        // The stream's own time has not jumped, but the others are too far ahead of it.
        let overtaken = current.filter(|it| !has_restarted && it.is_late(arrival));
        // Its time has jumped forward, so that the other streams would seem to be buffered.
        let has_jumped = self.has_independent_streams
            && gain_us > MAX_ARRIVAL_AGE_US
            && current.is_some_and(|it| !it.is_starting() && it.is_early(arrival));
        if let (Some(id), Some(timeline), None) = (stream.timeline_id, current, resumed)
            && !has_restarted
            && !has_jumped
            && (timeline.is_continuous(arrival)
                || self.has_independent_streams && stream.is_stalled(arrival))
        {
            return id;
        }
        let floor_us = self.newest_timestamp.0.cast_signed();
        let mut new_timeline = Timeline::new(arrival, floor_us);
        // A stream keeps its lateness unless its own time restarts.
        let is_continued = !has_restarted && arrival.encoder_us >= previous_us - MAX_JUMP_US;
        if let Some(current) = current.filter(|_| is_continued) {
            new_timeline.punctual_transit_us = current.punctual_transit_us.min(arrival.offset_us());
        }
        new_timeline.is_verified = is_continued && stream.is_verified;
        let inherited_transit_us = stream.inherited_transit_us.take().filter(|_| is_continued);
        let other = self.timelines.iter().rfind(|(id, timeline)| {
            Some(**id) != stream.timeline_id
                && arrival.session_us - timeline.frontier.session_us < MAX_JUMP_US
                && timeline.is_continuous(arrival)
        });
        self.next_timeline_id += 1;
        let id = other.map_or(self.next_timeline_id, |(id, _)| *id);
        let id = resumed.map_or(id, |(id, _)| id);
        let may_return = has_restarted || overtaken.is_some();
        stream.previous_timeline =
            stream.timeline_id.filter(|_| may_return).zip(Some(arrival.session_us));
        (stream.timeline_id, stream.late_range) = (Some(id), None);
        let punctual_us = &mut self.timelines.entry(id).or_insert(new_timeline).punctual_transit_us;
        *punctual_us = inherited_transit_us.into_iter().fold(*punctual_us, i64::min);
        self.timelines
            .retain(|id, _| self.streams.values().any(|user| user.timeline_id == Some(*id)));
        id
    }

    fn find_timeline_id(&self, stream_index: usize) -> Option<u64> {
        self.streams.get(&stream_index)?.timeline_id
    }

    pub fn find_timeline(&self, stream_index: usize) -> Option<&Timeline> {
        self.timelines.get(&self.find_timeline_id(stream_index)?)
    }

    /// Returns how far `timestamp` is past the earliest time at which `frame` could have arrived.
    pub fn compute_added_delay(
        &self,
        frame: &SourceFrame,
        timestamp: SessionTimestamp,
    ) -> Duration {
        let (timeline, stream) =
            (self.find_timeline(frame.stream_index), &self.streams[&frame.stream_index]);
        let offset_us = timestamp.0.cast_signed() - frame.presentation_time_us;
        let pause_us = stream.assumed_pause_us - stream.confirmed_pause_us;
        let delay_us = timeline.map_or(0, |it| it.compute_added_delay_us(offset_us, pause_us));
        let captured_us = timestamp.0.cast_signed() - delay_us.max(0);
        // The edits of a frame that was captured before a step have the earlier session times.
        let step = self.clock_step.filter(|(end_us, _)| captured_us < *end_us);
        let step_us = step.map_or(0, |(_, step_us)| step_us);
        Duration::from_micros((delay_us.max(0) + step_us).cast_unsigned())
    }

    /// Returns whether two timelines are in use, and have been for longer than a restart takes.
    pub fn has_unrelated_streams(&self, now: SessionTimestamp) -> bool {
        let since_us = now.0.cast_signed() - MAX_JUMP_US;
        let started_at_us =
            self.timelines.values().map(|timeline| timeline.origin.session_us).max();
        let is_in_use = |timeline: &&Timeline| {
            timeline.frontier.session_us > since_us.max(started_at_us.unwrap_or(0) + MAX_JUMP_US)
        };
        self.timelines.values().filter(is_in_use).count() > 1
    }
}

impl StreamClock {
    /// Returns what to add to the times of a still picture that only its successor has released. It
    /// then directly precedes that one, so it neither expires nor delays later frames. A hold that
    /// recurs beside other streams counts as buffering instead, which keeps lip sync.
    fn postpone_held_frame(
        &mut self,
        [encoder_us, presentation_us]: [i64; 2],
        hold_us: i64,
        has_other_streams: bool,
    ) -> i64 {
        let interval_us = self.successor_time_us.take().map_or(0, |time_us| time_us - encoder_us);
        let shift_us = hold_us.min(interval_us - HELD_FRAME_LEAD_US);
        // A picture that is presented later than it is decoded could pass its successors.
        let is_held_long = presentation_us == encoder_us && shift_us > MAX_ARRIVAL_AGE_US;
        let is_buffering =
            std::mem::replace(&mut self.was_held_long, is_held_long) && has_other_streams;
        if is_held_long && !is_buffering { shift_us } else { 0 }
    }

    /// After an outage of all streams, the first old frame does not lag, but is not punctual either.
    fn record_leading_arrival(&mut self, arrival: Point, is_late: bool) {
        let offset_us = (self.last_punctual_arrival.map(Point::offset_us))
            .filter(|offset_us| is_late && arrival.offset_us() - offset_us > MAX_ARRIVAL_AGE_US)
            .unwrap_or(arrival.offset_us());
        self.last_punctual_arrival =
            Some(Point { encoder_us: arrival.session_us - offset_us, ..arrival });
    }

    /// A stream whose own transit has not risen lags only because another one has caught up.
    fn is_stalled(&self, arrival: Point) -> bool {
        self.last_punctual_arrival.is_some_and(|punctual| {
            arrival.session_us - punctual.session_us < MAX_STREAM_STALL_US
                && arrival.offset_us() - punctual.offset_us() > MIN_STREAM_STALL_US
        })
    }

    fn apply_late_range(&self, time_us: i64, mapped_us: i64) -> i64 {
        let late_range = self.late_range.filter(|(end_us, _)| time_us <= *end_us);
        late_range.map_or(mapped_us, |(_, offset_us)| mapped_us.max(time_us + offset_us))
    }
}
