//! The tracks of one source host as MPEG-TS.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use trackmesh_host_core::DeliveredFrame;
use trackmesh_media::codec::h264::AccessUnit;
use trackmesh_media::output::{IDLE_INTERVAL, MpegTsOutput, OutputChunk, WithholdReason};
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::edit::{AppliedEdit, EditSet};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::{Bus, Track, TrackKind};
use trackmesh_protocol::name::find_spelling;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::frame_reader::{FrameOrigin, FrameReader};
use crate::handle::HostHandle;
use crate::media_status::{ConnectionRecord, ConnectionRole, StreamStatus};

const STILL_PICTURE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// For this long after a picture, the edits in force may still include one that ended before it.
const EDIT_REPORT_DELAY: Duration = Duration::from_millis(300);
/// After this long without a successor, a picture is still.
const STILL_PICTURE_TIME: Duration = Duration::from_millis(500);

/// The latest frame of a stream in the output.
#[derive(Clone)]
struct WrittenFrame {
    timestamp: SessionTimestamp,
    written_at: MonotonicTime,
    /// Those that the publisher has applied.
    edits: EditSet,
    /// Whether a later edit has replaced it.
    is_hidden: bool,
    /// Whether it is a picture that ends such black, and no successor has been requested.
    needs_successor: bool,
}

impl WrittenFrame {
    /// A reader such as FFmpeg decodes a picture only once the next begins, and would stay black.
    fn take_successor_request(&mut self, now: MonotonicTime) -> bool {
        now - self.written_at >= STILL_PICTURE_TIME && std::mem::take(&mut self.needs_successor)
    }

    fn lacks_edit(&self, now: MonotonicTime, edit: &AppliedEdit) -> bool {
        let may_have_ended =
            edit.target_timestamp_us <= self.timestamp && now - self.written_at < EDIT_REPORT_DELAY;
        !self.edits.contains(edit.id) && !may_have_ended
    }
}

pub struct SourceOutput {
    host: HostHandle,
    host_id: HostId,
    reader: FrameReader,
    /// `HOST/TRACK`, by stream index.
    track_names: Vec<String>,
    /// By stream index.
    written_frames: Vec<Option<WrittenFrame>>,
    next_still_poll_at: MonotonicTime,
    pub(crate) output: MpegTsOutput,
    record: ConnectionRecord,
    /// True until a recording has a frame with which it can start.
    awaits_start: bool,
}

/// What one frame, or [`IDLE_INTERVAL`] without any, has added to an output.
pub(crate) struct OutputStep {
    pub now: SessionTimestamp,
    /// With the reason, if the output lacks it.
    pub frame: Option<(DeliveredFrame, Option<WithholdReason>)>,
    pub chunk: OutputChunk,
}

impl SourceOutput {
    /// Carries the tracks of `source` named in `selection` or, if it is empty, all of them that
    /// this host publishes or subscribes to now.
    pub async fn open(
        host: &HostHandle,
        source: &str,
        selection: &[String],
    ) -> Result<Self, Problem> {
        Self::open_with_transport(host, source, selection, "http").await
    }

    /// Carries this host's own `track`, named `HOST/TRACK`, and also its frames that are overdue.
    pub(crate) async fn open_recording(host: &HostHandle, track: &Track) -> Result<Self, Problem> {
        let (source, name) = track.name.split_once('/').unwrap_or_default();
        let mut this = Self::open_with_transport(host, source, &[name.into()], "file").await?;
        (this.reader.is_recorder, this.awaits_start) = (true, true);
        this.output = MpegTsOutput::create_recording(track.kind);
        Ok(this)
    }

    async fn open_with_transport(
        host: &HostHandle,
        source: &str,
        selection: &[String],
        transport: &str,
    ) -> Result<Self, Problem> {
        let (host_id, manifest) = host.get_membership().await?;
        let source_id = manifest.find_host(&manifest.spell_host(source)).ok_or_else(|| {
            Problem::new(404, "unknown_host", format!("host={source:?} is not in the manifest"))
        })?;
        let is_local = source_id == host_id;
        let published = manifest.tracks.values().filter(|track| track.publisher == source_id);
        let tracks: Vec<&Track> = if selection.is_empty() {
            published.filter(|track| is_received_by(track, host_id)).collect()
        } else {
            let names = published.clone().map(Track::local_name);
            let spellings =
                selection.iter().map(|name| find_spelling(name, names.clone()).to_owned());
            select_tracks(published.collect(), &Vec::from_iter(spellings))?
        };
        if tracks.is_empty() {
            let detail =
                format!("this host receives no track of host={source:?} on the program bus");
            return Err(Problem::new(404, "not_subscribed", detail));
        }
        let kinds: Vec<_> = tracks.iter().map(|track| track.kind).collect();
        let mut output = MpegTsOutput::new(&kinds).map_err(|error| {
            Problem::new(422, "too_many_tracks", format!("{error}; select some with ?track="))
        })?;
        output.requires_all_tracks = !selection.is_empty();
        let track_names: Vec<_> = tracks.iter().map(|track| track.name.clone()).collect();
        let origin = if is_local { FrameOrigin::Published } else { FrameOrigin::Subscribed };
        let track_filter = track_names.iter().cloned().collect();
        let mut reader = FrameReader::open_with_origin(host, origin, track_filter).await?;
        // ffmpeg ignores a stream that first appears at the end of a break.
        reader.mutes_monitor_audio = true;
        let record = host.media.register_connection(ConnectionRole::Output, transport.into())?;
        let describe =
            |track: &&Track| StreamStatus::new(track.kind, None, Some(track.name.clone()));
        record.set_streams(tracks.iter().map(describe).collect());
        let written_frames = vec![None; kinds.len()];
        let next_still_poll_at = host.clock.now();
        Ok(Self {
            host: host.clone(),
            host_id,
            reader,
            track_names,
            written_frames,
            next_still_poll_at,
            output,
            record,
            awaits_start: false,
        })
    }

    /// Returns the next packets, or `None` once the host has stopped.
    pub async fn read_packets(&mut self) -> Option<Bytes> {
        loop {
            let packets = self.read_step().await?.chunk.packets;
            if !packets.is_empty() {
                return Some(packets.into());
            }
        }
    }

    pub(crate) async fn read_step(&mut self) -> Option<OutputStep> {
        loop {
            let frame = match timeout(IDLE_INTERVAL, self.reader.read_frame()).await {
                Ok(frame) => Some(frame?),
                Err(_elapsed) => None,
            };
            // The host has no session clock while it rejoins.
            let now = self.host.get_session_timestamp().await.ok();
            let Some(now) = now.or(frame.as_ref().map(|frame| frame.metadata.timestamp_us)) else {
                continue;
            };
            let frame = frame.map(|frame| {
                self.awaits_start = self.awaits_start && !can_start_recording(&frame);
                let reason = match self.awaits_start {
                    true => Some(WithholdReason::BeforeFirstKeyframe),
                    false => self.write_frame(now, &frame),
                };
                (frame, reason)
            });
            self.report_still_pictures(now).await;
            self.report_edits();
            self.report_removals().await;
            return Some(OutputStep { now, frame, chunk: self.output.take_chunk(now) });
        }
    }

    async fn report_still_pictures(&mut self, now: SessionTimestamp) {
        if self.host.clock.now() < self.next_still_poll_at {
            return;
        }
        self.next_still_poll_at = self.host.clock.now() + STILL_PICTURE_POLL_INTERVAL;
        let names = self.track_names.clone();
        let pictures = self.host.call(move |state, time| {
            state.query_held_pictures(time);
            let list_pictures = |name| state.still_pictures.get(name).cloned().unwrap_or_default();
            (time, Vec::from_iter(names.iter().map(list_pictures)))
        });
        let Ok((time, pictures)) = pictures.await else { return };
        for (index, pictures) in pictures.into_iter().enumerate() {
            for (timestamp, announced_at) in pictures {
                let age_us = (time - announced_at).as_micros() as u64;
                let current_at = SessionTimestamp(now.0.saturating_sub(age_us));
                self.output.handle_still_picture(index, timestamp, current_at);
            }
        }
    }

    /// A stopped encoder's last picture is also subject to the edits that follow it.
    fn report_edits(&mut self) {
        let receiver = self.host.watch_edits();
        let edits_by_track = receiver.borrow();
        for (index, name) in self.track_names.iter().enumerate() {
            let edits =
                edits_by_track.get(name.as_str()).into_iter().flat_map(|edits| edits.iter());
            let (now, frame) = (self.host.clock.now(), self.written_frames[index].as_ref());
            let edits = edits.filter(|edit| frame.is_none_or(|frame| frame.lacks_edit(now, edit)));
            let edits = Vec::from_iter(edits);
            for edit in edits.iter().filter(|edit| edit.operation.removes_payload()) {
                self.output.handle_mute(index, edit.target_timestamp_us);
            }
            if let Some(target) = edits.iter().map(|edit| edit.target_timestamp_us).min() {
                self.output.handle_edit(index, target);
                self.written_frames[index].iter_mut().for_each(|frame| frame.is_hidden = true);
            } else if let Some(frame) = &mut self.written_frames[index]
                && frame.take_successor_request(now)
            {
                self.reader.request_keyframe(name.as_str().into());
            }
        }
    }

    async fn report_removals(&mut self) {
        let Ok(manifest) = self.host.get_manifest().await else { return };
        for (index, name) in self.track_names.iter().enumerate() {
            if !manifest
                .find_track(name)
                .is_some_and(|id| is_received_by(&manifest.tracks[&id], self.host_id))
            {
                self.output.handle_removal(index);
            }
        }
    }

    fn write_frame(
        &mut self,
        now: SessionTimestamp,
        frame: &DeliveredFrame,
    ) -> Option<WithholdReason> {
        let metadata = &frame.metadata;
        let index = self.track_names.iter().position(|name| **name == *metadata.track)?;
        let result = self.output.handle_frame(now, index, metadata, select_payload(frame));
        if result.is_ok() {
            let ends_black = self.written_frames[index].as_ref().is_some_and(|it| it.is_hidden);
            self.written_frames[index] = Some(WrittenFrame {
                timestamp: metadata.timestamp_us,
                written_at: self.host.clock.now(),
                edits: metadata.edits.clone(),
                is_hidden: false,
                needs_successor: ends_black
                    && frame.kind == TrackKind::Video
                    && !self.reader.is_recorder,
            });
        }
        if frame.kind == TrackKind::Video
            && matches!(
                result,
                Err(WithholdReason::PredictedFromEdited(_) | WithholdReason::AfterBlack)
            )
        {
            match result {
                Err(WithholdReason::AfterBlack) if metadata.edits.is_empty() => {
                    self.reader.request_recovery(metadata.track.clone())
                }
                _ => self.reader.request_keyframe(metadata.track.clone()),
            }
        }
        self.record.update_stream(index, |stream| match result {
            Ok(codec) => {
                stream.codec = Some(codec.to_string());
                stream.passed_frames += 1;
                stream.record_timestamp(metadata.timestamp_us);
            }
            Err(WithholdReason::BeforeFirstKeyframe) => stream.withheld_frames += 1,
            Err(reason) => {
                stream.withheld_frames += 1;
                stream.record_warning(reason);
            }
        });
        result.err()
    }
}

/// Returns the frame's payload, or its format if an edit has removed that.
pub(crate) fn select_payload(frame: &DeliveredFrame) -> &Bytes {
    if frame.format.is_empty() { &frame.payload } else { &frame.format }
}

/// Keeps a recording from starting with black of another size than its pictures.
fn can_start_recording(DeliveredFrame { metadata, kind, payload, .. }: &DeliveredFrame) -> bool {
    *kind == TrackKind::Audio
        || metadata.keyframe
        || metadata.edits.removes_payload()
        || AccessUnit::parse(payload).is_recovery_point()
}

fn is_received_by(track: &Track, host_id: HostId) -> bool {
    track.find_stated_bus(host_id) == Some(Bus::Program)
}

fn select_tracks<'a>(
    mut candidates: Vec<&'a Track>,
    names: &[String],
) -> Result<Vec<&'a Track>, Problem> {
    let known_names: Vec<_> = candidates.iter().map(|track| track.local_name()).collect();
    let take_track = |name: &String| {
        let index = candidates
            .iter()
            .position(|track| [&track.name[..], track.local_name()].contains(&name.as_str()));
        index.map(|index| candidates.remove(index)).ok_or_else(|| {
            let detail = format!("track={name:?} must be one of {known_names:?}, given once");
            Problem::new(404, "unknown_track", detail)
        })
    };
    names.iter().map(take_track).collect()
}

#[cfg(test)]
mod tests {
    use trackmesh_protocol::edit::EditOperation;
    use trackmesh_protocol::ids::EditId;

    use super::*;

    fn build_frame() -> WrittenFrame {
        let (timestamp, written_at) = (SessionTimestamp(5_000_000), MonotonicTime(0));
        let edits = EditSet::default();
        WrittenFrame { timestamp, written_at, edits, is_hidden: false, needs_successor: true }
    }

    #[test]
    fn a_still_picture_after_black_asks_for_one_successor() {
        let mut frame = build_frame();
        let requests =
            [400_000, 500_000, 9_000_000].map(|it| frame.take_successor_request(MonotonicTime(it)));
        assert_eq!(requests, [false, true, false]);
    }

    #[test]
    fn an_edit_before_a_picture_hides_it_only_once_its_report_is_current() {
        let frame = build_frame();
        for (target_us, age_us, expected) in
            [(5_000_001, 0, true), (4_000_000, 60_000, false), (4_000_000, 300_000, true)]
        {
            let (target_timestamp_us, operation) =
                (SessionTimestamp(target_us), EditOperation::Blank);
            let edit = AppliedEdit { id: EditId(1), target_timestamp_us, operation };
            assert_eq!(frame.lacks_edit(MonotonicTime(age_us), &edit), expected);
        }
    }
}
