//! Records each of the host's own tracks to files while the manifest says so.

mod segment_writer;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};
use trackmesh_protocol::api::{RecordingState, RecordingStatus};
use trackmesh_protocol::ids::TrackId;
use trackmesh_protocol::manifest::Track;

use self::segment_writer::{SegmentWriter, SharedState, WriterOptions, WriterState};
use crate::handle::{HostError, HostHandle};
use crate::output::SourceOutput;

const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// A disk that hangs delays the exit of the process by this much.
const FINISH_TIMEOUT: Duration = Duration::from_secs(10);

pub struct RecorderTask {
    task: AbortOnDropHandle<Result<(), HostError>>,
    writer_threads: TaskTracker,
}

impl RecorderTask {
    /// Writes each take to a subdirectory of `root_directory`, until the host stops.
    pub fn start(host: HostHandle, root_directory: PathBuf) -> Self {
        let writer_threads = TaskTracker::new();
        let task = tokio::spawn(run_recorder(host, root_directory, writer_threads.clone()));
        Self { task: AbortOnDropHandle::new(task), writer_threads }
    }

    /// Stops recording, and waits until the queued media is on disk. Call it before the process exits.
    pub async fn finish_files(self) {
        drop(self.task);
        self.writer_threads.close();
        if timeout(FINISH_TIMEOUT, self.writer_threads.wait()).await.is_err() {
            tracing::warn!(
                "the end of a recording was not written within timeout={FINISH_TIMEOUT:?}"
            );
        }
    }
}

struct TrackRecording {
    task: AbortOnDropHandle<()>,
    state: SharedState,
}

struct Recorder {
    host: HostHandle,
    root_directory: PathBuf,
    /// By take and track.
    recordings: BTreeMap<(u64, TrackId), TrackRecording>,
    status: RecordingStatus,
    writer_threads: TaskTracker,
}

async fn run_recorder(
    host: HostHandle,
    root_directory: PathBuf,
    writer_threads: TaskTracker,
) -> Result<(), HostError> {
    let mut recorder = Recorder {
        host,
        root_directory: std::path::absolute(&root_directory).unwrap_or(root_directory),
        recordings: BTreeMap::new(),
        status: RecordingStatus::default(),
        writer_threads,
    };
    let manifests = recorder.host.watch_manifests().await?;
    let mut manifests = std::pin::pin!(manifests);
    loop {
        // An idle recorder wakes only for a manifest.
        let is_active = recorder.status.state != RecordingState::Stopped;
        tokio::select! {
            manifest = futures_util::StreamExt::next(&mut manifests) => {
                let manifest = manifest.ok_or(HostError::Stopped)?;
                if !is_active && manifest.hosts.values().all(|host| host.take_number.is_none()) {
                    continue;
                }
            }
            () = sleep(REVIEW_INTERVAL), if is_active => {}
        }
        match recorder.review_recordings().await {
            Ok(()) | Err(HostError::NotJoined) => {}
            Err(error) => return Err(error),
        }
    }
}

impl Recorder {
    async fn review_recordings(&mut self) -> Result<(), HostError> {
        let session = self.host.get_status().await?.session;
        let (host_id, manifest) = self.host.get_membership().await?;
        let take_number = manifest.hosts[&host_id].take_number;
        let mut previous = std::mem::take(&mut self.recordings);
        previous.retain(|_, recording| !recording.task.is_finished());
        let mut status =
            RecordingStatus { directory: self.status.directory.clone(), ..Default::default() };
        if let Some(take_number) = take_number {
            let directory =
                self.root_directory.join(format!("{}_take-{take_number}", escape_name(&session)));
            for (id, track) in manifest.tracks.iter().filter(|(_, it)| it.publisher == host_id) {
                if !manifest.is_talkback(track) {
                    let recording = previous.remove(&(take_number, *id));
                    let recording =
                        recording.unwrap_or_else(|| self.start_track(&directory, track));
                    self.recordings.insert((take_number, *id), recording);
                }
            }
            status = self.describe_take(&directory);
        }
        if status != self.status {
            let RecordingStatus { state, directory, error } = &status;
            match error {
                Some(error) => tracing::warn!(directory, error, "the recording loses media"),
                None => tracing::info!(?state, directory, "the state of the recording changed"),
            }
            self.status = status.clone();
            self.host.call(|state, _| state.core.set_recording_status(status)).await?;
        }
        Ok(())
    }

    fn start_track(&self, directory: &Path, track: &Track) -> TrackRecording {
        let names = Vec::from_iter(track.name.split('/').map(escape_name));
        let options = WriterOptions::new(directory.into(), names.join("_"));
        let writer = SegmentWriter::start(options, &self.writer_threads);
        let state = writer.state.clone();
        let task = tokio::spawn(record_track(self.host.clone(), track.name.clone(), writer));
        TrackRecording { task: AbortOnDropHandle::new(task), state }
    }

    fn describe_take(&self, directory: &Path) -> RecordingStatus {
        let states = self.recordings.values().map(|recording| recording.state.lock().clone());
        let (state, error) = match states.max().unwrap_or_default() {
            WriterState::Waiting => (RecordingState::Waiting, None),
            WriterState::Writing => (RecordingState::Recording, None),
            WriterState::Failed(cause) => (RecordingState::Failed, Some(cause)),
        };
        RecordingStatus { state, directory: Some(directory.display().to_string()), error }
    }
}

async fn record_track(host: HostHandle, track: String, mut writer: SegmentWriter) {
    let mut output = match SourceOutput::open_recording(&host, &track).await {
        Ok(output) => output,
        Err(problem) => return writer.report_failure(problem.detail).await,
    };
    loop {
        if writer.needs_segment() {
            output.request_segment();
        }
        let Some(chunk) = output.read_chunk().await else { return };
        writer.write_chunk(chunk);
    }
}

/// Percent-encodes the ASCII characters other than letters, digits, `-` and `_`.
fn escape_name(name: &str) -> String {
    let escape_character = |character: char| match character {
        '-' | '_' | 'a'..='z' | 'A'..='Z' | '0'..='9' | '\u{80}'.. => character.to_string(),
        _ => format!("%{:02X}", character as u32),
    };
    name.chars().map(escape_character).collect()
}

#[cfg(test)]
mod tests {
    use trackmesh_media::output::{OutputChunk, SegmentStart};
    use trackmesh_protocol::time::SessionTimestamp;

    use super::*;

    #[tokio::test]
    async fn the_queued_media_is_written_before_an_exit() {
        let (directory, writer_threads) = (tempfile::tempdir().unwrap(), TaskTracker::new());
        let mut options = WriterOptions::new(directory.path().into(), "camera".into());
        options.reserved_bytes = 0;
        let mut writer = SegmentWriter::start(options, &writer_threads);
        let segment_start = Some(SegmentStart { offset: 0, timestamp: SessionTimestamp(1) });
        writer.write_chunk(OutputChunk { packets: vec![1; 188], segment_start });
        // As in `record_track`, the thread's queue stays open until the task is dropped.
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let _writer = writer;
            std::future::pending().await
        }));
        RecorderTask { task, writer_threads }.finish_files().await;
        assert_eq!(std::fs::read(directory.path().join("camera_1.ts")).unwrap(), [1; 188]);
    }

    #[test]
    fn a_name_cannot_leave_the_directory() {
        assert_eq!(escape_name(r"..\C: 星街_2"), "%2E%2E%5CC%3A%20星街_2");
    }
}
