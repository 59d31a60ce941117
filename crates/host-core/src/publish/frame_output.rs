//! Sends a track's frames to subscribers and local readers, and takes the media stage's pictures.

use bytes::Bytes;
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::off_air::Audience;
use trackmesh_protocol::stage::StageResult;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::capture_time::find_earliest_content;
use super::output_queue::{AdmittedFrame, Content, QueuedFrame};
use super::stream::OutgoingFrame;
use super::track::PublishedTrack;
use crate::event::{DeliveredFrame, HostEvent};
use crate::links::{FRAME_LIFETIME, Links, to_microseconds_u32};
use crate::message::FrameType;
use crate::relay::Relay;

/// What a track needs from its host to send a frame.
pub(super) struct SendContext<'a, 'b> {
    pub links: &'a mut Links<'b>,
    pub relay: &'a mut Relay,
    pub incarnation: Incarnation,
    pub held_through: Option<SessionTimestamp>,
    pub has_local_readers: bool,
}

impl PublishedTrack {
    /// Takes the result of the job with `timestamp` of the stage that decodes the stream `input`.
    pub fn handle_stage_result(
        &mut self,
        now: MonotonicTime,
        input: usize,
        timestamp: SessionTimestamp,
        result: StageResult,
    ) {
        let Some(stream) = self.streams.get_mut(input) else { return };
        if !stream.stage.finish_job(now, timestamp, result.as_ref().err()) {
            return;
        }
        let (restart_timestamp, outputs) =
            (stream.stage.find_pending_idr(), self.list_outputs(now, input));
        let Ok(pictures) = result else {
            for index in outputs {
                self.streams[index].queue.cancel_pictures(restart_timestamp);
            }
            return;
        };
        for picture in pictures {
            let index = usize::from(picture.rendition);
            if outputs.contains(&index) {
                self.streams[index].queue.insert_picture(picture);
            }
        }
    }

    /// Sends the queued frames that wait for nothing.
    pub fn flush_queues(&mut self, context: &mut SendContext) {
        for index in 0..self.streams.len() {
            while let Some((sequence, mut queued)) =
                self.streams[index].queue.pop_frame(context.links.now)
            {
                self.complete_switch(context.links.now, index, sequence);
                if queued.content == Content::Skipped {
                    self.streams[index].chain.skip_frame(sequence);
                } else if self.admit_queued_frame(context, index, &mut queued) {
                    let QueuedFrame { frame, keyframe, payload, .. } = &queued;
                    self.send_frame(context, index, sequence, frame, *keyframe, payload);
                    self.streams[index].stage_output.is_decodable =
                        queued.content == Content::Encoded;
                } else {
                    self.streams[index].stage_output.is_decodable = false;
                }
            }
            if self.streams[index].queue.is_empty() {
                self.complete_switch(context.links.now, index, u64::MAX);
            }
            // The stage encodes nothing for such a route, so no frame would start its segment.
            if self.is_derived(context.links.now, index)
                && self.streams[index].has_unannounced_end()
            {
                let SendContext { links, relay, incarnation, .. } = context;
                let edit_version = relay.delivery.edit_logs.get_version(self.id, *incarnation);
                self.streams[index].send_idle_segment(links, relay, *incarnation, edit_version);
            }
        }
    }

    fn admit_queued_frame(
        &mut self,
        context: &mut SendContext,
        index: usize,
        QueuedFrame { frame, content, keyframe, payload }: &mut QueuedFrame,
    ) -> bool {
        let (edit_logs, incarnation) = (&mut context.relay.delivery.edit_logs, context.incarnation);
        let edit_version = edit_logs.get_version(self.id, incarnation);
        // Only an `indeterminate` verdict can add an edit to a frame that was admitted.
        let has_same_edits = std::mem::replace(&mut frame.edit_version, edit_version)
            == edit_version
            || edit_logs.select_edits(self.id, incarnation, edit_version, frame.timestamp).as_ref()
                == Some(&frame.edits);
        let stream = &mut self.streams[index];
        let is_valid = has_same_edits && context.links.now < frame.captured_at + FRAME_LIFETIME;
        match content {
            Content::Source if !is_valid => {
                stream.gate.close();
                stream.queue.cancel_source_frames();
                false
            }
            Content::Source | Content::Format => is_valid,
            Content::Encoded
                if is_valid && Some(frame.timestamp) > stream.newest_sent_timestamp =>
            {
                let size_check = stream.validate_size(context.links, payload.len());
                stream.stage_output.admit_picture(*keyframe, size_check.err())
            }
            Content::Encoded | Content::Awaited | Content::Skipped | Content::Lost => false,
        }
    }

    /// Returns whether the frame exceeds the bitrate of the stream `index`.
    pub fn send_frame(
        &mut self,
        context: &mut SendContext,
        index: usize,
        sequence: u64,
        frame: &AdmittedFrame,
        keyframe: bool,
        payload: &[u8],
    ) -> bool {
        let now = context.links.now;
        let captured_at = frame.captured_at.min(now);
        if index == 0 {
            self.deliver_local_frame(context, sequence, frame, keyframe, payload);
        }
        if frame.is_local_only {
            return false;
        }
        self.complete_switch(now, index, sequence);
        if keyframe {
            self.complete_swap(index);
        }
        let frame_type = match (keyframe, frame.is_encoder_keyframe) {
            _ if frame.is_silent => FrameType::Silent,
            (false, _) => FrameType::Dependent,
            (true, true) if self.has_switching_subscriber(index) => FrameType::SwitchKeyframe,
            (true, _) => FrameType::Keyframe,
        };
        let is_excess = self.measure_frame(now, index, &frame.edits, keyframe, payload.len());
        let stream = &mut self.streams[index];
        if Some(sequence) <= stream.last_sent_sequence {
            stream.chain.discard_frame(sequence);
            return is_excess;
        }
        stream.last_sent_sequence = Some(sequence);
        let previous_sequence = stream.chain.take_predecessor(sequence);
        let timestamps = [Some(frame.timestamp), stream.newest_sent_timestamp];
        let earliest_content =
            find_earliest_content(self.descriptor.kind, timestamps, frame.input_delay);
        stream.newest_sent_timestamp =
            stream.newest_sent_timestamp.filter(|_| !keyframe).max(Some(frame.timestamp));
        stream.stage_output.is_decodable = false;
        if !frame.is_held {
            let outgoing = OutgoingFrame {
                incarnation: context.incarnation,
                sequence,
                previous_sequence,
                timestamp: frame.timestamp,
                captured_at,
                earliest_content,
                input_delay: frame.input_delay,
                frame_type,
                excess: is_excess,
                edit_version: frame.edit_version,
                payload,
            };
            stream.send_frame(context.links, context.relay, &outgoing);
            stream.needs_keyframe &= !keyframe;
            stream.is_keyframe_pending &= !keyframe;
        }
        self.record_sent_frame(now, index, keyframe && !frame.is_held);
        is_excess
    }

    /// Call it before the frame is sent to subscribers.
    fn deliver_local_frame(
        &mut self,
        context: &mut SendContext,
        sequence: u64,
        frame: &AdmittedFrame,
        keyframe: bool,
        payload: &[u8],
    ) {
        let (now, stream) = (context.links.now, &mut self.streams[0]);
        if Some(sequence) <= stream.last_local_sequence {
            return;
        }
        let last_sequence = stream.last_local_sequence.replace(sequence);
        if !context.has_local_readers {
            return;
        }
        let (captured_at, previous_sequence) =
            (frame.captured_at.min(now), stream.chain.find_local_predecessor(sequence));
        let timestamps = [Some(frame.timestamp), stream.newest_sent_timestamp];
        let earliest_content =
            find_earliest_content(self.descriptor.kind, timestamps, frame.input_delay);
        let (record, payload) = (&context.relay.delivery.off_air, Bytes::copy_from_slice(payload));
        let (payload, format) = match frame.edits.removes_payload() {
            true => (Bytes::new(), payload),
            false => (payload, Bytes::new()),
        };
        context.links.events.push_event(HostEvent::FramePublished(DeliveredFrame {
            metadata: FrameMetadata {
                track: self.descriptor.name.as_str().into(),
                incarnation: context.incarnation,
                sequence,
                timestamp_us: frame.timestamp,
                keyframe,
                edits: frame.edits.clone(),
                rendition: 0,
                gap: previous_sequence.map_or(sequence > 0, |it| Some(it) != last_sequence),
                silent: frame.is_silent,
                delay_us: to_microseconds_u32(now - captured_at),
            },
            previous_sequence,
            kind: self.descriptor.kind,
            bus: record.select_bus(self.id, Audience::Publisher, earliest_content),
            is_talkback: record.is_talkback(self.id, earliest_content),
            payload,
            format,
            expires_at: captured_at + FRAME_LIFETIME,
        }));
    }
}
