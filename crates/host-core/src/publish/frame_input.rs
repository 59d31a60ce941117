//! Takes an encoder's frame, checks it, and decides which edits apply to it.

use std::time::Duration;

use trackmesh_protocol::limits::{MAX_FRAME_BYTES, MAX_TIMESTAMP_LEAD};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::edit_ledger::{EditLedger, compute_min_timestamp};
use super::frame_output::SendContext;
use super::output_queue::{AdmittedFrame, Content, QueuedFrame};
use super::payload_format::{PayloadKind, StreamFormat, starts_with_b_slice};
use super::stage_jobs::SourcePicture;
use super::stage_output::SourcePosition;
use super::track::PublishedTrack;
use super::{PublishError, PublishReceipt, SubmittedFrame, compute_oldest_timestamp};
use crate::delivery::Delivery;
use crate::links::FRAME_LIFETIME;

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
        let (now, last_input_at) = (context.links.now, self.streams[input].last_input_at);
        if input == 0 {
            self.excuse_common_pause(now);
        }
        let is_replaceable = input > 0 && self.has_usable_source(now);
        if is_replaceable && self.is_derived(now, input) {
            let validation = self.check_frame(now, submitted, PayloadKind::Idr, timestamp);
            self.check_takeover(context, input, submitted, validation.map(drop))?;
        }
        self.publish_input(context, input, submitted, timestamp).inspect_err(|_| {
            if is_replaceable && last_input_at.is_some() {
                self.streams[input].last_input_at = last_input_at;
            }
        })
    }

    /// Returns the frame's capture time.
    fn check_frame(
        &self,
        now: MonotonicTime,
        submitted: &SubmittedFrame,
        kind: PayloadKind,
        timestamp: SessionTimestamp,
    ) -> Result<MonotonicTime, PublishError> {
        validate_frame(submitted, kind, timestamp, &self.edits)?;
        self.list_passed_operations(submitted, timestamp, kind.is_h264())?;
        estimate_capture_time(now, submitted, timestamp)
    }

    fn publish_input(
        &mut self,
        context: &mut SendContext,
        input: usize,
        submitted: &SubmittedFrame,
        timestamp: SessionTimestamp,
    ) -> Result<PublishReceipt, PublishError> {
        let now = context.links.now;
        let (sequence, kind) = self.record_input(context, input, submitted, timestamp);
        self.record_input_delay(&context.relay.delivery.off_air, submitted);
        let captured_at = (self.check_former_tracks(input, submitted, timestamp))
            .and_then(|()| self.check_frame(now, submitted, kind, timestamp))
            .inspect_err(|error| {
                if let PublishError::PrecedesNextFrameEdit { target } = error {
                    self.edits.record_withheld_frame(*target);
                    self.streams[input].gate.record_hidden_frame();
                }
                self.refuse_frame(context, input, submitted, kind, timestamp)
            })?;
        let size_check = self.streams[input].validate_size(context.links, submitted.payload.len());
        // The stage may still make smaller pictures of an H.264 frame.
        if !kind.is_h264() {
            size_check.clone()?;
        }
        let mut frame = self.admit_frame(context, submitted, timestamp, captured_at)?;
        let content = self.distribute_frame(context, input, submitted, kind, &frame, sequence)?;
        let size_check = if content == Content::Source { size_check } else { Ok(Duration::ZERO) };
        // No decision about the network reaches a recording.
        frame.is_local_only = content == Content::Skipped || size_check.is_err();
        let content = match content {
            _ if !frame.is_local_only => content,
            _ if input == 0 && context.has_local_readers => Content::Source,
            _ => Content::Skipped,
        };
        let payload = match content {
            Content::Source => Some(submitted.payload),
            Content::Format => Some(&submitted.annotations.format[..]),
            _ => None,
        };
        let (is_sent, is_silent) = (payload.is_some() && !frame.is_local_only, frame.is_silent);
        let mut is_excess = false;
        if let Some(payload) = payload {
            let (queue, keyframe) = (&mut self.streams[input].queue, submitted.metadata.keyframe);
            let is_due = queue.is_empty() && frame.due_at <= now;
            if is_due && (content == Content::Source || !kind.is_h264()) {
                is_excess = self.send_frame(context, input, sequence, &frame, keyframe, payload);
            } else {
                let queued = QueuedFrame { frame, content, keyframe, payload: payload.to_vec() };
                queue.push_frame(now, sequence, queued);
                is_excess = self.streams[input].meter.is_exceeded(now);
            }
        }
        self.flush_queues(context);
        let transfer_time = size_check?;
        // The new subscriber's own request would arrive a round trip later.
        if is_sent && self.streams[input].needs_keyframe {
            context.links.events.queue.extend(self.request_encoder_keyframe(now, input));
        }
        context.links.events.counters.published_frames += 1;
        self.check_programs(&context.relay.delivery, submitted)?;
        let (incarnation, warning) = (context.incarnation, self.find_warning(now, input));
        Ok(PublishReceipt {
            incarnation,
            sequence,
            timestamp,
            transfer_time,
            is_excess,
            is_silent,
            warning,
        })
    }

    /// Returns `session_time`, unless the stream's previous frame is still ahead of it.
    fn choose_default_timestamp(
        &self,
        input: usize,
        session_time: SessionTimestamp,
    ) -> SessionTimestamp {
        let newest = self.streams[input].gate.newest_timestamp.filter(|it| *it > session_time);
        newest.map_or(session_time, |newest| SessionTimestamp(newest.0 + MIN_TIMESTAMP_STEP_US))
    }

    /// Numbers and classifies a frame, also one that is then refused, so that readers see the gap.
    fn record_input(
        &mut self,
        context: &SendContext,
        input: usize,
        submitted @ SubmittedFrame { metadata, payload, annotations, .. }: &SubmittedFrame,
        timestamp: SessionTimestamp,
    ) -> (u64, PayloadKind) {
        let now = context.links.now;
        let previous_sequence = self.streams[input].last_sequence;
        let sequence = self.assign_sequence(input, timestamp);
        let is_derived = self.is_derived(now, input);
        let stream = &mut self.streams[input];
        if is_derived {
            stream.stop_stage_output();
        }
        if stream.last_input_at.replace(now).is_none() || annotations.starts_connection {
            let Delivery { off_air, manifest, .. } = &context.relay.delivery;
            stream.gate.former_hiding_end = off_air.find_former_end(manifest, self.id);
        }
        if annotations.starts_connection {
            stream.format = StreamFormat::Unknown;
        }
        let previous_format = stream.format;
        let kind = match self.descriptor.kind {
            TrackKind::Video => {
                stream.format.classify_payload(payload, metadata.keyframe, annotations.is_opaque)
            }
            TrackKind::Audio => PayloadKind::Opaque,
        };
        // The first frames of a connection may be predicted from pictures that an edit hid.
        if stream.format != previous_format {
            stream.gate.close();
        }
        let changes_source = annotations.starts_connection || is_derived;
        let has_stale_references = self.detect_stale_references(input, submitted, kind, timestamp);
        let stream = &mut self.streams[input];
        let follows_loss = std::mem::take(&mut stream.has_input_loss)
            || has_stale_references
            || annotations.follows_loss
            || changes_source && !metadata.keyframe && Some(sequence) > stream.last_sent_sequence;
        if has_stale_references {
            stream.gate.record_hidden_frame();
        }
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
        self.streams[input].stage.refused_frame_at = Some(context.links.now);
        if submitted.payload.len() > MAX_FRAME_BYTES {
            self.streams[input].stage.invalidate_references();
        } else if let Some(job) =
            self.start_job(context, input, submitted, kind == PayloadKind::Idr, timestamp)
        {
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
        let Delivery { edit_logs, keyring, .. } = &mut context.relay.delivery;
        let incarnation = context.incarnation;
        let min_timestamp = compute_min_timestamp(compute_oldest_timestamp(submitted.session_time));
        let changes = self.edits.record_frame(timestamp);
        edit_logs.append_changes(keyring, self.id, incarnation, changes, min_timestamp);
        let edit_version = edit_logs.get_version(self.id, incarnation);
        let edits = edit_logs
            .select_edits(self.id, incarnation, edit_version, timestamp)
            .ok_or(PublishError::NotJoined)?;
        let is_held = submitted.is_held || Some(timestamp) <= context.held_through;
        let is_encoder_keyframe = submitted.metadata.keyframe;
        // Under a `mute`, the frames must not show when the host speaks.
        let is_silent = submitted.annotations.is_silent
            && self.descriptor.kind == TrackKind::Audio
            && !edits.removes_payload();
        let lead = Duration::from_micros(timestamp.0.saturating_sub(submitted.session_time.0));
        // The frame waits for its timestamp, while another encoder's later ones may leave.
        let may_be_overtaken =
            (1..self.streams.len()).any(|index| self.has_encoder(context.links.now, index));
        let input_delay = match self.descriptor.kind == TrackKind::Video && may_be_overtaken {
            true => lead,
            false => self.compute_audio_input_delay(submitted),
        };
        Ok(AdmittedFrame {
            timestamp,
            captured_at,
            input_delay,
            submitted_at: context.links.now,
            due_at: context.links.now + lead,
            edit_version,
            edits,
            is_held,
            is_local_only: false,
            is_encoder_keyframe,
            is_silent,
        })
    }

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
        let passed_operations =
            self.list_passed_operations(submitted, timestamp, kind.is_h264())?;
        let earliest_capture = self.compute_earliest_capture(submitted);
        let stream = &mut self.streams[input];
        let position = SourcePosition::new(timestamp, is_idr, stream.gate.newest_timestamp);
        let is_edited = !frame.edits.is_empty() || !passed_operations.is_empty();
        // Subscribers that get the stage's pictures lack the references of the source.
        let is_recovery_point =
            submitted.annotations.is_recovery_point && !stream.stage_output.is_active;
        if is_recovery_point || matches!(kind, PayloadKind::Undeclared { .. }) {
            stream.gate.open_without_keyframe(timestamp, earliest_capture, &self.edits);
        }
        let is_edited = is_edited || submitted.annotations.quarter_turns != 0;
        let is_unedited = stream.gate.admit_frame(kind, timestamp, is_edited, &self.edits);
        let removes_payload = frame.edits.removes_payload();
        let reveals_muted_audio = self.descriptor.kind == TrackKind::Audio
            && stream.opus_gate.reveals_muted_audio(submitted.payload, frame, &self.edits);
        let is_omitted = stream.silence_gate.omit_frame(frame);
        match kind {
            PayloadKind::Idr | PayloadKind::Dependent => {
                let operations = frame.edits.iter().map(|edit| edit.operation);
                let operations = operations.chain(passed_operations).collect();
                let picture = SourcePicture {
                    submitted,
                    frame,
                    sequence,
                    position,
                    operations,
                    is_edited,
                    is_unedited,
                };
                self.distribute_picture(context, input, picture)
            }
            _ if removes_payload => Ok(Content::Format),
            _ if reveals_muted_audio => Ok(Content::Lost),
            _ if is_omitted => {
                stream.chain.omit_frame(sequence);
                Ok(Content::Skipped)
            }
            PayloadKind::Undeclared { .. } if !is_unedited => {
                if frame.edits.is_empty() {
                    context.links.events.queue.extend(self.request_encoder_keyframe(now, input));
                }
                Err(PublishError::UndeclaredFormat)
            }
            _ => Ok(Content::Source),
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
        max_wait if max_wait < FRAME_LIFETIME => Ok(now + offset - max_wait),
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
    let newest = SessionTimestamp(
        frame.session_time.0.saturating_add(MAX_TIMESTAMP_LEAD.as_micros() as u64),
    );
    if !(oldest..=newest).contains(&timestamp) {
        return Err(PublishError::TimestampOutOfRange { timestamp, oldest, newest });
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
