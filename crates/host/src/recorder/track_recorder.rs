//! Writes the frames of one track to its files, and tells when it cannot.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;
use trackmesh_media::output::{MpegTsOutput, WithholdReason};
use trackmesh_protocol::manifest::{Track, TrackKind};
use trackmesh_protocol::time::MonotonicTime;

use super::file_names::{SOURCE_FORMAT_SUFFIX, build_file_prefix};
use super::keyframe_need::{KeyframeNeed, KeyframeSupplier, KeyframeUrgency};
use super::segment_writer::{
    SegmentWriter, SharedState, WriterOptions, WriterState, WriterThreads,
};
use crate::driver::Call;
use crate::handle::HostHandle;
use crate::output::{OutputStep, SourceOutput, select_payload};
use crate::publisher::Refusal;

/// A shorter wait for a keyframe within a file is no change of state.
const WAITING_TIMEOUT: Duration = Duration::from_secs(3);
/// Exceeds the time after which the media stage provides a keyframe.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
struct Progress {
    /// When the files last got a frame of the source, or else the start of the recording.
    recorded_at: MonotonicTime,
    /// Since when the track's frames are left out of its files without an edit, and why.
    withholding: Option<(MonotonicTime, WithholdReason)>,
}

/// Records until it is dropped.
pub(super) struct TrackRecording {
    pub task: AbortOnDropHandle<()>,
    /// `HOST/TRACK`.
    pub track_name: String,
    writer_state: SharedState,
    progress: Arc<Mutex<Progress>>,
}

struct TrackRecorder {
    host: HostHandle,
    track: Track,
    directory: PathBuf,
    writer_threads: WriterThreads,
    writer: SegmentWriter,
    progress: Arc<Mutex<Progress>>,
    keyframe_need: Option<KeyframeNeed>,
    /// The track's main files convert audio to its first format, so that they can be joined. These
    /// keep the source's frames meanwhile.
    source_files: Option<(MpegTsOutput, SegmentWriter)>,
}

impl TrackRecording {
    pub fn start(
        host: &HostHandle,
        directory: PathBuf,
        track: &Track,
        threads: &WriterThreads,
    ) -> Self {
        let options = WriterOptions::new(directory.clone(), build_file_prefix(&track.name));
        let recorder = TrackRecorder {
            host: host.clone(),
            track: track.clone(),
            directory,
            writer_threads: threads.clone(),
            writer: SegmentWriter::start(options, threads),
            progress: Arc::new(Mutex::new(Progress {
                recorded_at: host.clock.now(),
                withholding: None,
            })),
            keyframe_need: None,
            source_files: None,
        };
        Self {
            track_name: track.name.clone(),
            writer_state: recorder.writer.state.clone(),
            progress: recorder.progress.clone(),
            task: AbortOnDropHandle::new(tokio::spawn(recorder.record_frames())),
        }
    }

    /// Returns `None` for a track that has had no frame, and has no source.
    pub fn find_state(
        &self,
        now: MonotonicTime,
        has_source: bool,
        refusal: Option<Refusal>,
    ) -> Option<WriterState> {
        let Progress { recorded_at, withholding } = *self.progress.lock();
        let withholding =
            withholding.filter(|_| has_source).map(|(since, it)| (since, it.to_string()));
        // A frame that is refused only for subscribers is still recorded.
        let refusal = refusal.map(|Refusal { since, error }| {
            let reason =
                error.map_or(WithholdReason::MissingReference.to_string(), |it| it.to_string());
            (since.max(recorded_at), reason)
        });
        let interruption = withholding.into_iter().chain(refusal).min_by_key(|(since, _)| *since);
        match (self.writer_state.lock().clone(), interruption) {
            (state @ WriterState::Failed(_), _) => Some(state),
            (_, Some((since, reason))) if now - since >= FAILURE_TIMEOUT => Some(
                WriterState::Failed(format!("track={} is not recorded: {reason}", self.track_name)),
            ),
            (_, Some((since, _))) if now - since >= WAITING_TIMEOUT => Some(WriterState::Waiting),
            (WriterState::Waiting, _) if !has_source => None,
            (state, _) => Some(state),
        }
    }
}

/// Returns the start of the track's first file, if the take has one from before talkback or a restart.
fn read_first_packets(directory: &Path, track: &str) -> Option<Vec<u8>> {
    const MAX_BYTES: u64 = 128 << 10;
    let prefix = build_file_prefix(track) + "_";
    let entries = std::fs::read_dir(directory).ok()?.flatten();
    let files = entries.filter(|entry| {
        entry.file_name().to_string_lossy().starts_with(&prefix)
            && entry.metadata().is_ok_and(|metadata| metadata.len() > 0)
    });
    let file = std::fs::File::open(files.map(|entry| entry.path()).min()?).ok()?;
    let mut packets = Vec::new();
    file.take(MAX_BYTES).read_to_end(&mut packets).ok().map(|_| packets)
}

impl TrackRecorder {
    async fn record_frames(mut self) {
        let mut source = match SourceOutput::open_recording(&self.host, &self.track).await {
            Ok(source) => source,
            Err(problem) => return self.writer.report_failure(problem.detail).await,
        };
        if self.track.kind == TrackKind::Audio {
            let (directory, track) = (self.directory.clone(), self.track.name.clone());
            let reading =
                tokio::task::spawn_blocking(move || read_first_packets(&directory, &track));
            source.output.continue_audio_format(&reading.await.ok().flatten().unwrap_or_default());
        }
        while let Some(step) = source.read_step().await {
            self.record_withholding(&step);
            match self.track.kind {
                TrackKind::Audio => self.write_source_files(&source.output, &step),
                TrackKind::Video => self.review_keyframe_need(&source.output, &step),
            }
            if !step.chunk.packets.is_empty() {
                self.writer.write_chunk(step.chunk);
                source.output.is_segment_requested |= self.writer.needs_segment();
            }
        }
    }

    fn record_withholding(&self, step: &OutputStep) {
        let Some((_, reason)) = &step.frame else { return };
        let (now, mut progress) = (self.host.clock.now(), self.progress.lock());
        if reason.is_none() {
            progress.recorded_at = now;
        }
        let since = progress.withholding.map_or(now, |(since, _)| since);
        let reason = reason.filter(|reason| !matches!(reason, WithholdReason::Edited(_)));
        progress.withholding = reason.map(|reason| (since, reason));
    }

    fn write_source_files(
        &mut self,
        main: &MpegTsOutput,
        OutputStep { now, frame, .. }: &OutputStep,
    ) {
        if let Some((frame, reason)) = frame {
            let payload = select_payload(frame);
            // A new output would not know that the frame follows a muted one.
            let is_converted = reason.is_none() && main.changes_audio_format(0, payload);
            self.source_files.take_if(|(output, _)| output.changes_audio_format(0, payload));
            if is_converted && self.source_files.is_none() {
                let prefix = build_file_prefix(&self.track.name) + SOURCE_FORMAT_SUFFIX;
                let options = WriterOptions::new(self.directory.clone(), prefix);
                let writer = SegmentWriter::start(options, &self.writer_threads);
                self.source_files =
                    Some((MpegTsOutput::create_recording(TrackKind::Audio), writer));
            }
            if let Some((output, _)) = &mut self.source_files {
                // The main files report a withheld frame.
                output.handle_frame(*now, 0, &frame.metadata, payload).ok();
            }
        }
        if let Some((output, writer)) = &mut self.source_files {
            let chunk = output.take_chunk(*now);
            if !chunk.packets.is_empty() {
                writer.write_chunk(chunk);
                output.is_segment_requested |= writer.needs_segment();
            }
        }
    }

    fn review_keyframe_need(&mut self, output: &MpegTsOutput, step: &OutputStep) {
        let now = self.host.clock.now();
        let is_writing = *self.writer.state.lock() == WriterState::Writing;
        let urgency = match output.is_segment_requested {
            _ if self.progress.lock().withholding.is_some() => Some(KeyframeUrgency::Interruption),
            true if is_writing => Some(KeyframeUrgency::Rotation),
            true => Some(KeyframeUrgency::Interruption),
            false => None,
        };
        if self.keyframe_need.as_ref().map(|need| need.urgency) != urgency {
            self.keyframe_need = urgency.map(|urgency| KeyframeNeed::new(now, urgency));
        }
        let Some(need) = &mut self.keyframe_need else { return };
        if let Some((frame, _)) = &step.frame {
            need.record_frame(now, !frame.metadata.edits.is_empty());
        }
        if let Some(supplier) = need.take_request(now) {
            self.request_keyframe(supplier);
        }
    }

    /// A request that finds the call queue full is repeated like any other.
    fn request_keyframe(&self, supplier: KeyframeSupplier) {
        let name = self.track.local_name().to_owned();
        let call: Call = Box::new(move |state, _| {
            if supplier == KeyframeSupplier::Encoder
                || !state
                    .core
                    .request_recording_keyframe(&name, supplier == KeyframeSupplier::Stage)
            {
                state.publishers.request_keyframe(name, None);
            }
        });
        self.host.calls.try_send(call).ok();
    }
}
