//! Takes an encoder's frame, and decides what each stream of its track carries for it.

use std::time::Duration;

use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::stage::{StageJob, StageOutput};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::edit_ledger::{EditLedger, compute_min_timestamp};
use super::frame_output::SendContext;
use super::output_queue::{AdmittedFrame, Content, QueuedFrame};
use super::source_gate::{PayloadKind, StreamFormat, starts_with_b_slice};
use super::stage_output::SourcePosition;
use super::track::PublishedTrack;
use super::{
    MAX_TIMESTAMP_LEAD_US, PublishError, PublishReceipt, StageError, SubmittedFrame,
    compute_oldest_timestamp,
};
use crate::control::ENCODER_TIMEOUT;
use crate::event::HostEvent;
use crate::links::FRAME_LIFETIME;

/// How far B-frames may put a frame's presentation ahead of its submission.
const MAX_REORDER_TIME: Duration = Duration::from_secs(2);
/// Exceeds the lead that ingest gives its timestamps. A greater one is an encoder's error.
const MAX_INHERITED_LEAD: Duration = Duration::from_secs(3);
/// Keeps timestamps distinct on the 90 kHz clock of MPEG-TS.
const MIN_TIMESTAMP_STEP_US: u64 = 100;

impl PublishedTrack {
    /// Publishes `submitted`, a frame of the encoder that feeds the stream `input`.
    pub fn publish_frame(
        &mut self,
        context: &mut SendContext,
        input: usize,
        submitted: &SubmittedFrame,
    ) -> Result<PublishReceipt, PublishError> {
        let timestamp = submitted
            .metadata
            .timestamp_us
            .unwrap_or_else(|| self.choose_default_timestamp(input, submitted.session_time));
        let now = context.links.now;
        let (sequence, kind) = self.record_input(context, input, submitted, timestamp);
        let captured_at = validate_frame(submitted, kind, timestamp, &self.edits)
            .and_then(|()| estimate_capture_time(now, submitted, timestamp))
            .inspect_err(|error| {
                if let PublishError::PrecedesNextFrameEdit { target } = error {
                    self.edits.record_withheld_frame(*target);
                    self.streams[input].gate.record_hidden_frame();
                }
                self.refuse_frame(context, input, submitted, kind, timestamp)
            })?;
        let size_check = self.streams[input].validate_size(
            context.links,
            submitted.payload.len(),
            context.uplink_limit_bps,
        );
        // The stage may still make smaller pictures of an H.264 frame.
        if !kind.is_h264() {
            size_check.clone()?;
        }
        let frame = self.admit_frame(context, submitted, timestamp, captured_at)?;
        let content = self.distribute_frame(context, input, submitted, kind, &frame, sequence)?;
        let (payload, transfer_time) = match content {
            Content::Source => (Some(submitted.payload), size_check?),
            Content::Format => (Some(&submitted.annotations.format[..]), Duration::ZERO),
            _ => (None, Duration::ZERO),
        };
        let mut is_excess = false;
        if let Some(payload) = payload {
            let (queue, keyframe) = (&mut self.streams[input].queue, submitted.metadata.keyframe);
            if queue.is_empty() && (content == Content::Source || !kind.is_h264()) {
                is_excess = self.send_frame(context, input, sequence, &frame, keyframe, payload);
            } else {
                let queued = QueuedFrame { frame, content, keyframe, payload: payload.to_vec() };
                queue.push_frame(now, sequence, queued);
            }
            self.flush_queues(context);
            // The new subscriber's own request would arrive a round trip later.
            if self.streams[input].needs_keyframe {
                context.links.events.queue.extend(self.request_encoder_keyframe(now, input));
            }
        }
        context.links.events.counters.published_frames += 1;
        let incarnation = context.incarnation;
        Ok(PublishReceipt { incarnation, sequence, timestamp, transfer_time, is_excess })
    }

    /// Returns `session_time`, unless the stream's previous encoder was slightly ahead of it, or an
    /// earlier incarnation of the track was.
    fn choose_default_timestamp(
        &self,
        input: usize,
        session_time: SessionTimestamp,
    ) -> SessionTimestamp {
        let advance = |it: SessionTimestamp| SessionTimestamp(it.0 + MIN_TIMESTAMP_STEP_US);
        let earliest = self.held_through.map(advance).into_iter().fold(session_time, Ord::max);
        let newest = self.streams[input].gate.newest_timestamp.filter(|newest| {
            (*newest > session_time && *newest >= earliest)
                && Duration::from_micros(newest.0 - earliest.0) <= MAX_INHERITED_LEAD
        });
        newest.map_or(earliest, advance)
    }

    /// Numbers and classifies a frame, also one that is then refused, so that readers see the gap.
    fn record_input(
        &mut self,
        context: &SendContext,
        input: usize,
        SubmittedFrame { metadata, payload, annotations, .. }: &SubmittedFrame,
        timestamp: SessionTimestamp,
    ) -> (u64, PayloadKind) {
        let (now, is_restarted) = (context.links.now, context.incarnation.0 > 1);
        let previous_sequence = self.streams[input].last_sequence;
        let sequence = self.assign_sequence(input, timestamp);
        let is_derived = self.is_derived(now, input);
        let stream = &mut self.streams[input];
        if is_derived {
            stream.stop_stage_output();
        }
        stream.last_input_at = Some(now);
        if annotations.starts_connection {
            stream.gate.start_connection();
        }
        let kind = match self.descriptor.kind {
            TrackKind::Video => {
                stream.gate.classify_payload(payload, metadata.keyframe, annotations, is_restarted)
            }
            TrackKind::Audio => PayloadKind::Opaque,
        };
        let changes_source = annotations.starts_connection || is_derived;
        let follows_loss = std::mem::take(&mut stream.has_input_loss)
            || annotations.follows_loss
            || changes_source && !metadata.keyframe && Some(sequence) > stream.last_sent_sequence;
        if follows_loss || annotations.starts_connection {
            stream.stage.invalidate_references();
        }
        for index in 0..self.streams.len() {
            if self.find_input(now, index) == input {
                let chain = &mut self.streams[index].chain;
                let has_missed_source = chain.get_last_sequence() < previous_sequence;
                chain.record_frame(sequence, follows_loss || has_missed_source);
            }
        }
        (sequence, kind)
    }

    pub fn has_encoder(&self, now: MonotonicTime, index: usize) -> bool {
        self.streams[index].last_input_at.is_some_and(|time| now - time < ENCODER_TIMEOUT)
    }

    /// Returns whether the stage would produce the stream `index` from a frame of the source.
    pub fn is_derivable(&self, now: MonotonicTime, index: usize) -> bool {
        (1..=self.descriptor.renditions.len()).contains(&index)
            && self.streams[0].gate.format == StreamFormat::H264
            && !self.has_encoder(now, index)
    }

    /// Returns whether the stage produces the stream `index` from the source.
    fn is_derived(&self, now: MonotonicTime, index: usize) -> bool {
        self.is_derivable(now, index) && self.has_encoder(now, 0)
    }

    /// Returns the stream whose encoder feeds the stream `index`.
    pub fn find_input(&self, now: MonotonicTime, index: usize) -> usize {
        if self.is_derived(now, index) { 0 } else { index }
    }

    /// The stage still decodes the frame, and encodes those that refer to it.
    fn refuse_frame(
        &mut self,
        context: &mut SendContext,
        input: usize,
        submitted: &SubmittedFrame,
        kind: PayloadKind,
        timestamp: SessionTimestamp,
    ) {
        if !kind.is_h264() {
            return;
        }
        self.streams[input].gate.refuse_frame(kind);
        if submitted.payload.len() > MAX_FRAME_BYTES {
            self.streams[input].stage.invalidate_references();
        } else if let Some(job) = self.start_job(context, input, submitted, kind, timestamp) {
            self.submit_job(context, input, job);
        }
    }

    /// Decides the frame's edits. From now on, an edit with a target up to `timestamp` is too late.
    fn admit_frame(
        &mut self,
        context: &mut SendContext,
        submitted: &SubmittedFrame,
        timestamp: SessionTimestamp,
        captured_at: MonotonicTime,
    ) -> Result<AdmittedFrame, PublishError> {
        let (edit_logs, incarnation) = (&mut context.relay.delivery.edit_logs, context.incarnation);
        let min_timestamp = compute_min_timestamp(compute_oldest_timestamp(submitted.session_time));
        let changes = self.edits.record_frame(timestamp);
        edit_logs.append_changes(self.id, incarnation, changes, min_timestamp);
        let edit_version = edit_logs.get_version(self.id, incarnation);
        let edits = edit_logs
            .select_edits(self.id, incarnation, edit_version, timestamp)
            .ok_or(PublishError::NotJoined)?;
        let is_held =
            submitted.is_held || Some(timestamp) <= context.held_through.max(self.held_through);
        let is_encoder_keyframe = submitted.metadata.keyframe;
        Ok(AdmittedFrame {
            timestamp,
            captured_at,
            submitted_at: context.links.now,
            edit_version,
            edits,
            is_held,
            is_encoder_keyframe,
        })
    }

    /// Queues the frame in the streams that the stage encodes, and gives the stage its job.
    /// Returns what the stream `input` carries; the caller sends a `Source` or a `Format`.
    fn distribute_frame(
        &mut self,
        context: &mut SendContext,
        input: usize,
        submitted: &SubmittedFrame,
        kind: PayloadKind,
        frame: &AdmittedFrame,
        sequence: u64,
    ) -> Result<Content, PublishError> {
        let (now, timestamp, is_idr) =
            (context.links.now, frame.timestamp, kind == PayloadKind::Idr);
        let stream = &mut self.streams[input];
        let newest = stream.gate.newest_timestamp;
        let passed_operations = list_passed_operations(submitted, timestamp, &self.edits);
        let is_edited = !frame.edits.is_empty() || !passed_operations.is_empty();
        // Subscribers that get the stage's pictures lack the references of the source.
        if submitted.annotations.is_recovery_point && !stream.stage_output.is_active {
            let added_delay = submitted.annotations.added_delay;
            stream.gate.open_at_recovery_point(timestamp, added_delay, &self.edits);
        }
        let is_edited = is_edited || submitted.annotations.quarter_turns != 0;
        let is_unedited = stream.gate.admit_frame(kind, timestamp, is_edited, &self.edits);
        let removes_payload = frame.edits.removes_payload();
        let reveals_muted_audio = self.descriptor.kind == TrackKind::Audio
            && stream.opus_gate.reveals_muted_audio(submitted.payload, frame, &self.edits);
        match kind {
            PayloadKind::Idr | PayloadKind::Dependent => {}
            _ if removes_payload => return Ok(Content::Format),
            _ if reveals_muted_audio => return Ok(Content::Lost),
            PayloadKind::Undecodable { .. } if !is_unedited => {
                if frame.edits.is_empty() || submitted.annotations.awaits_first_keyframe {
                    context.links.events.queue.extend(self.request_encoder_keyframe(now, input));
                }
                return Err(PublishError::StageUnavailable(StageError::UnsupportedCodec));
            }
            _ => return Ok(Content::Source),
        }
        // An encoder that takes over from the stage may start at a picture that was already sent.
        let is_repeated = Some(sequence) <= stream.last_sent_sequence;
        if is_repeated {
            stream.gate.close();
        }
        let position = SourcePosition::new(sequence, timestamp, is_idr, newest);
        let boundary = position.boundary;
        let mut job = self.start_job(context, input, submitted, kind, timestamp);
        let stage_error = self.streams[input].stage.find_error();
        let mut own_content = Content::Lost;
        let mut lacks_stage = false;
        for index in self.list_outputs(now, input) {
            let has_readers = self.has_readers(context, index);
            let stream = &mut self.streams[index];
            stream.queue.record_boundary(boundary);
            let is_own = index == input;
            let content = if is_own && is_repeated {
                Content::Lost
            } else if removes_payload {
                Content::Format
            } else if is_own && is_unedited {
                Content::Source
            } else if !has_readers || frame.is_held || boundary.is_none() && stream.queue.is_empty()
            {
                Content::Lost
            } else if let (Some(job), None) = (&mut job, &stage_error) {
                job.outputs.push(self.plan_output(now, input, index, position));
                Content::Awaited
            } else {
                lacks_stage = true;
                Content::Lost
            };
            let stream = &mut self.streams[index];
            stream.stage_output.is_active = content == Content::Awaited;
            if is_own {
                own_content = content;
            } else {
                // An encoder that takes over the stream must start at an IDR picture.
                stream.gate.close();
            }
            let is_format = content == Content::Format;
            if content == Content::Awaited || !is_own && is_format {
                let payload =
                    if is_format { submitted.annotations.format.to_vec() } else { Vec::new() };
                let queued =
                    QueuedFrame { frame: frame.clone(), content, keyframe: is_idr, payload };
                stream.queue.push_frame(now, sequence, queued);
            }
        }
        lacks_stage |= self.list_outputs(now, input).len() > 1
            && self.streams[input].stage.is_restart_due(now);
        let awaits_idr = job.is_none() && lacks_stage
            || !is_unedited && !is_edited && self.streams[input].gate.may_open_at_idr();
        if awaits_idr {
            context.links.events.queue.extend(self.request_encoder_keyframe(now, input));
        }
        if let Some(mut job) = job {
            let operations = frame.edits.iter().map(|edit| edit.operation);
            add_hidden_regions(&mut job, operations.chain(passed_operations));
            self.submit_job(context, input, job);
        }
        match stage_error {
            Some(error) if own_content == Content::Lost && self.has_readers(context, input) => {
                Err(PublishError::StageUnavailable(error))
            }
            _ => Ok(own_content),
        }
    }

    /// Returns the streams that carry the frames of the stream `input`.
    pub fn list_outputs(&self, now: MonotonicTime, input: usize) -> Vec<usize> {
        let is_output =
            |index: &usize| *index == input || input == 0 && self.is_derived(now, *index);
        (0..self.streams.len()).filter(is_output).collect()
    }

    fn has_readers(&self, context: &SendContext, index: usize) -> bool {
        self.streams[index].route.is_some() || index == 0 && context.has_local_readers
    }

    /// Returns a job without outputs, if the stage decodes the frame.
    fn start_job(
        &mut self,
        context: &SendContext,
        input: usize,
        submitted: &SubmittedFrame,
        kind: PayloadKind,
        timestamp: SessionTimestamp,
    ) -> Option<StageJob> {
        let (now, is_idr) = (context.links.now, kind == PayloadKind::Idr);
        // A subscriber of any rendition may change to this one.
        let has_readers = (0..self.streams.len()).any(|index| self.has_readers(context, index));
        let stage = &mut self.streams[input].stage;
        let is_idr = stage.select_start(is_idr, submitted.annotations.is_recovery_point);
        stage.admit_job(now, timestamp, is_idr, has_readers).then(|| StageJob {
            timestamp,
            is_idr,
            is_flush: false,
            payload: submitted.payload.to_vec(),
            quarter_turns: submitted.annotations.quarter_turns,
            masks: Vec::new(),
            crops: Vec::new(),
            outputs: Vec::new(),
        })
    }

    pub fn submit_job(&self, context: &mut SendContext, input: usize, job: StageJob) {
        let input = StreamId { track: self.id, rendition: input as u8 };
        context.links.events.push_event(HostEvent::StageJob { input, job: Box::new(job) });
    }

    fn plan_output(
        &mut self,
        now: MonotonicTime,
        input: usize,
        index: usize,
        position: SourcePosition,
    ) -> StageOutput {
        let rendition = index as u8;
        let mut deferrals = self.streams.iter().filter_map(|stream| stream.deferred.as_ref());
        let is_switch_pending = deferrals.any(|it| it.awaited_renditions.contains(&rendition));
        let stream = &mut self.streams[index];
        stream.stage_output.needs_keyframe |= std::mem::take(&mut stream.needs_keyframe);
        StageOutput {
            rendition,
            keyframe_from: stream.stage_output.schedule_keyframe(now, position, is_switch_pending),
            max_size: (index != input)
                .then(|| self.descriptor.renditions[index - 1].get_max_size()),
            size_divisor: self.streams[input].stage.get_size_divisor(),
            bitrate_bps: self.get_bitrate_bps(index),
        }
    }
}

/// Lists the ended edits under which `frame` may have been captured.
fn list_passed_operations(
    frame: &SubmittedFrame,
    timestamp: SessionTimestamp,
    edits: &EditLedger,
) -> Vec<EditOperation> {
    let stated_us = frame.metadata.timestamp_us.unwrap_or(frame.session_time).0;
    let added_delay_us = frame.annotations.added_delay.as_micros() as u64;
    let captured_at = SessionTimestamp(stated_us.saturating_sub(added_delay_us));
    if captured_at >= timestamp {
        return Vec::new();
    }
    edits.list_ended_operations(captured_at, timestamp)
}

fn add_hidden_regions(job: &mut StageJob, operations: impl Iterator<Item = EditOperation>) {
    for operation in operations {
        match operation {
            EditOperation::Mask(region) => job.masks.push(region),
            EditOperation::Crop(region) => job.crops.push(region),
            _ => {}
        }
    }
}

fn estimate_capture_time(
    now: MonotonicTime,
    frame: &SubmittedFrame,
    timestamp: SessionTimestamp,
) -> Result<MonotonicTime, PublishError> {
    let offset = Duration::from_micros(frame.session_time.0.abs_diff(timestamp.0));
    if timestamp < frame.session_time {
        return Ok(now - offset);
    }
    match frame.annotations.max_wait {
        Duration::ZERO => Ok(now + offset.min(MAX_REORDER_TIME)),
        max_wait if max_wait < FRAME_LIFETIME => Ok(now - max_wait),
        _ => Err(PublishError::UnknownFrameAge),
    }
}

fn validate_frame(
    frame: &SubmittedFrame,
    kind: PayloadKind,
    timestamp: SessionTimestamp,
    edits: &EditLedger,
) -> Result<(), PublishError> {
    if frame.payload.len() > MAX_FRAME_BYTES {
        return Err(PublishError::FrameTooLarge { payload_bytes: frame.payload.len() });
    }
    let oldest = compute_oldest_timestamp(frame.session_time);
    let newest = SessionTimestamp(frame.session_time.0.saturating_add(MAX_TIMESTAMP_LEAD_US));
    if !(oldest..=newest).contains(&timestamp) {
        return Err(PublishError::TimestampOutOfRange { timestamp, oldest, newest });
    }
    let is_applied_by_stage = |operation: &EditOperation| {
        kind.is_h264() && matches!(operation, EditOperation::Mask(_) | EditOperation::Crop(_))
    };
    if !list_passed_operations(frame, timestamp, edits).iter().all(is_applied_by_stage) {
        return Err(PublishError::UnknownFrameAge);
    }
    if let Some(edit) = edits.find_unsettled_edit(timestamp) {
        return Err(PublishError::EditUnsettled { edit });
    }
    let is_b_frame = kind == PayloadKind::Dependent && starts_with_b_slice(frame.payload);
    if let Some(target) = edits.find_delayed_target(timestamp, frame.session_time, is_b_frame) {
        return Err(PublishError::PrecedesNextFrameEdit { target });
    }
    Ok(())
}
