//! Records each of the host's own tracks to files while the manifest says so.

mod file_names;
mod keyframe_need;
mod segment_writer;
mod track_recorder;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use trackmesh_media::ingest::TrackTarget;
use trackmesh_protocol::api::{RecordingState, RecordingStatus};
use trackmesh_protocol::ids::TrackId;

use self::file_names::build_directory_name;
use self::segment_writer::{WriterState, WriterThreads};
use self::track_recorder::TrackRecording;
use crate::handle::{HostError, HostHandle};

const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// A disk that hangs delays the exit of the process by this much.
const FINISH_TIMEOUT: Duration = Duration::from_secs(10);

pub struct RecorderTask {
    task: AbortOnDropHandle<Result<(), HostError>>,
    writer_threads: WriterThreads,
}

impl RecorderTask {
    /// Writes each take to a subdirectory of `root_directory`, until the host stops.
    pub fn start(host: HostHandle, root_directory: PathBuf) -> Self {
        let writer_threads = WriterThreads::default();
        let task = tokio::spawn(run_recorder(host, root_directory, writer_threads.clone()));
        Self { task: AbortOnDropHandle::new(task), writer_threads }
    }

    /// Stops recording, and waits until the queued media is on disk. Call it before the process exits.
    pub async fn finish_files(self) {
        drop(self.task);
        if !self.writer_threads.wait_until_finished(FINISH_TIMEOUT).await {
            tracing::warn!(
                "the end of a recording is lost, because the disk took nothing for timeout={FINISH_TIMEOUT:?}"
            );
        }
    }
}

struct Recorder {
    host: HostHandle,
    root_directory: PathBuf,
    /// By take and track.
    recordings: BTreeMap<(u64, TrackId), TrackRecording>,
    status: RecordingStatus,
    writer_threads: WriterThreads,
}

async fn run_recorder(
    host: HostHandle,
    root_directory: PathBuf,
    writer_threads: WriterThreads,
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
            let directory = self.root_directory.join(build_directory_name(&session, take_number));
            for (id, track) in manifest.tracks.iter().filter(|(_, it)| it.publisher == host_id) {
                if !manifest.is_talkback(track) {
                    let recording = previous.remove(&(take_number, *id));
                    let recording = recording.unwrap_or_else(|| {
                        TrackRecording::start(
                            &self.host,
                            directory.clone(),
                            track,
                            &self.writer_threads,
                        )
                    });
                    self.recordings.insert((take_number, *id), recording);
                }
            }
            status = self.describe_take(&directory).await?;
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

    async fn describe_take(&self, directory: &Path) -> Result<RecordingStatus, HostError> {
        let names = Vec::from_iter(self.recordings.values().map(|it| it.track_name.clone()));
        let sources = self.host.call(move |state, now| {
            Vec::from_iter(names.iter().map(|name| {
                let track = name.split_once('/').unwrap_or_default().1.to_owned();
                let target = TrackTarget { track, rendition: None };
                let refusal = state.publishers.find_refusal(now, target.clone());
                (!state.publishers.is_vacant(now, target), refusal)
            }))
        });
        let recordings = self.recordings.values().zip(sources.await?);
        let now = self.host.clock.now();
        let states = recordings
            .filter_map(|(it, (has_source, refusal))| it.find_state(now, has_source, refusal));
        let (state, error) = summarize_states(states);
        Ok(RecordingStatus { state, directory: Some(directory.display().to_string()), error })
    }
}

/// Returns the worst state, and its cause.
fn summarize_states(states: impl Iterator<Item = WriterState>) -> (RecordingState, Option<String>) {
    let get_rank = |state: &WriterState| match state {
        WriterState::Writing => 0,
        WriterState::Waiting => 1,
        WriterState::Failed(_) => 2,
    };
    match states.max_by_key(get_rank).unwrap_or_default() {
        WriterState::Waiting => (RecordingState::Waiting, None),
        WriterState::Writing => (RecordingState::Recording, None),
        WriterState::Failed(cause) => (RecordingState::Failed, Some(cause)),
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_media::output::{OutputChunk, SegmentStart};
    use trackmesh_protocol::time::SessionTimestamp;

    use super::segment_writer::{SegmentWriter, WriterOptions};
    use super::*;

    #[tokio::test]
    async fn the_queued_media_is_written_before_an_exit() {
        let (directory, writer_threads) = (tempfile::tempdir().unwrap(), WriterThreads::default());
        let mut options = WriterOptions::new(directory.path().into(), "camera".into());
        options.reserved_bytes = 0;
        let mut writer = SegmentWriter::start(options, &writer_threads);
        let segment_start = Some(SegmentStart { offset: 0, timestamp: SessionTimestamp(1) });
        writer.write_chunk(OutputChunk { packets: vec![1; 188], segment_start });
        // As in a `TrackRecording`, the thread's queue stays open until the task is dropped.
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let _writer = writer;
            std::future::pending().await
        }));
        RecorderTask { task, writer_threads }.finish_files().await;
        assert_eq!(std::fs::read(directory.path().join("camera_1.ts")).unwrap(), [1; 188]);
    }
}
