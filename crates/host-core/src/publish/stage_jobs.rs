//! Decides what each stream of a track carries for an H.264 picture, and gives the stage its job.

use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::stage::{StageJob, StageOutput};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::frame_output::SendContext;
use super::output_queue::{AdmittedFrame, Content, QueuedFrame};
use super::payload_format::StreamFormat;
use super::stage_output::SourcePosition;
use super::track::PublishedTrack;
use super::{PublishError, SubmittedFrame};
use crate::event::HostEvent;

/// An encoder's H.264 frame that has passed the checks.
pub(super) struct SourcePicture<'a> {
    pub submitted: &'a SubmittedFrame<'a>,
    pub frame: &'a AdmittedFrame,
    pub sequence: u64,
    pub position: SourcePosition,
    /// The edits under which it may have been captured.
    pub operations: Vec<EditOperation>,
    /// Whether the stage must change this picture.
    pub is_edited: bool,
    /// Whether the encoder's bytes may pass, because no edit has touched its group of pictures.
    pub is_unedited: bool,
}

impl PublishedTrack {
    /// Queues the picture in the streams that the stage encodes, and gives the stage its job.
    /// Returns what the stream `input` carries; the caller sends a `Source` or a `Format`.
    pub fn distribute_picture(
        &mut self,
        context: &mut SendContext,
        input: usize,
        picture: SourcePicture,
    ) -> Result<Content, PublishError> {
        let SourcePicture { submitted, frame, sequence, position, is_edited, .. } = picture;
        let (now, SourcePosition { is_idr, boundary }) = (context.links.now, position);
        let removes_payload = frame.edits.removes_payload();
        let mut job = self.start_job(context, input, submitted, is_idr, frame.timestamp);
        let stage_error = self.streams[input].stage.find_error();
        if input == 0 && boundary.is_none() {
            self.postpone_switches(now);
        }
        self.review_switches(now);
        let is_late = self.streams[input].stage.predict_late_picture(now, frame.captured_at);
        let is_withheld = frame.is_held || is_late && stage_error.is_none();
        let allows_switch = boundary.is_some() && stage_error.is_none() && !is_withheld;
        let keyframe_indexes =
            if allows_switch && input == 0 { self.schedule_switches(sequence) } else { Vec::new() };
        let is_requested = (allows_switch || is_idr)
            && std::mem::take(&mut self.streams[input].needs_stage_keyframe);
        let is_replaced = is_requested && !is_idr && self.can_replace_frames(input);
        // An encoder that takes over from the stage may start at a picture that was already sent.
        let is_repeated = Some(sequence) <= self.streams[input].last_sent_sequence;
        if is_repeated || is_replaced {
            self.streams[input].gate.close();
        }
        let is_unedited = picture.is_unedited && !is_replaced;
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
            } else if !has_readers || is_withheld || boundary.is_none() && stream.queue.is_empty() {
                Content::Lost
            } else if let (Some(job), None) = (&mut job, &stage_error) {
                job.outputs.push(self.plan_output(
                    context,
                    input,
                    index,
                    position,
                    keyframe_indexes.contains(&index),
                ));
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
            add_hidden_regions(&mut job, picture.operations);
            self.submit_job(context, input, job);
        }
        match stage_error {
            Some(error) if own_content == Content::Lost && self.has_readers(context, input) => {
                Err(PublishError::StageUnavailable(error))
            }
            _ => Ok(own_content),
        }
    }

    /// Returns whether the stage can make a keyframe of the stream `index` from the source's next frame.
    pub fn can_encode_from_source(&self, now: MonotonicTime, index: usize) -> bool {
        let source = &self.streams[0];
        source.format == StreamFormat::H264
            && self.has_encoder(now, 0)
            && source.stage.find_error().is_none()
            && self.find_input(now, index) == 0
            && (index > 0 || source.stage_output.is_active || self.can_replace_frames(0))
    }

    /// Returns whether the stage may replace the frames of the encoder of the stream `input` until
    /// its next IDR picture, only to provide a keyframe. A stage that lacks CPU time may not do so
    /// for subscribers that can already decode the encoder's frames.
    fn can_replace_frames(&self, input: usize) -> bool {
        let stream = &self.streams[input];
        stream.stage.get_size_divisor() == 1 || !stream.routes.has_served_subscriber()
    }

    pub fn has_readers(&self, context: &SendContext, index: usize) -> bool {
        self.streams[index].routes.has_receivers() || index == 0 && context.has_local_readers
    }

    /// Returns a job without outputs, if the stage decodes the frame. It does so also without
    /// readers, so that the first one needs no keyframe of the encoder.
    pub fn start_job(
        &mut self,
        context: &SendContext,
        input: usize,
        submitted: &SubmittedFrame,
        is_idr: bool,
        timestamp: SessionTimestamp,
    ) -> Option<StageJob> {
        let now = context.links.now;
        let stage = &mut self.streams[input].stage;
        let is_idr = stage.select_start(is_idr, submitted.annotations.is_recovery_point);
        stage.admit_job(now, timestamp, is_idr).then(|| StageJob {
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
        context: &mut SendContext,
        input: usize,
        index: usize,
        position: SourcePosition,
        starts_subscribers: bool,
    ) -> StageOutput {
        let (now, rendition) = (context.links.now, index as u8);
        let stream_id = StreamId { track: self.id, rendition };
        let stream = &mut self.streams[index];
        stream.stage_output.needs_keyframe |= std::mem::take(&mut stream.needs_keyframe);
        StageOutput {
            rendition,
            keyframe_from: stream.stage_output.schedule_keyframe(
                now,
                position,
                starts_subscribers,
                index != input,
            ),
            max_size: (index != input)
                .then(|| (&self.descriptor.list_renditions()[index - 1]).into()),
            size_divisor: self.streams[input].stage.get_size_divisor(),
            bitrate_bps: self.get_bitrate_bps(index),
            bitrate_percent: context.relay.select_bitrate_percent(context.links, stream_id),
        }
    }
}

fn add_hidden_regions(job: &mut StageJob, operations: Vec<EditOperation>) {
    for operation in operations {
        match operation {
            EditOperation::Mask(region) => job.masks.push(region),
            EditOperation::Crop(region) => job.crops.push(region),
            _ => {}
        }
    }
}
