use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use serde_json::json;
use trackmesh_host::{HostHandle, Publisher, RecorderTask};
use trackmesh_protocol::api::RecordingState;
use trackmesh_protocol::control::HostSnapshot;
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::SessionTimestamp;

use crate::fixture::*;

const PARAMETER_SETS: &[u8] = b"\0\0\0\x01\x67\x42\x00\x0a\xda\x79\0\0\0\x01\x68\xce\x38\x80";
const IDR_SLICE: &[u8] = b"\0\0\0\x01\x65\x88\x84";
const RECOVERY_POINT: &[u8] = b"\0\0\0\x01\x06\x06\x01\xc4\x80";
const PREDICTED_SLICE: &[u8] = b"\0\0\0\x01\x41\x9a\x21";
const AAC_FRAME: &[u8] = b"\xff\xf1\x4c\x40\x01\x7f\xfc\x01\x40\x20\x07";
const OPUS_PACKET: &[u8] = b"\xfcsource packet";

/// One host that is to record the tracks `camera` and `voice`.
struct Take {
    host: TestHost,
    directory: tempfile::TempDir,
}

impl Take {
    async fn start() -> Self {
        let director = MockDirector::bind().await;
        let host = TestHost::start(director.build_options("alice")).await;
        let operations = json!([
            {"op": "add_host", "host": "alice"},
            {"op": "add_track", "track": "alice/camera", "kind": "video", "bitrate_bps": 1_000_000},
            {"op": "add_track", "track": "alice/voice", "kind": "audio", "bitrate_bps": 64_000},
            {"op": "start_recording", "host": "alice"},
        ]);
        let operations: Vec<Operation> = serde_json::from_value(operations).unwrap();
        let manifest = Arc::new(Manifest::default().apply_operations(&operations).unwrap());
        let mut connection = director.accept_host().await;
        connection.admit_host(HostSnapshot { revision: 1, manifest, ..Default::default() }).await;
        tokio::spawn(connection.collect_reports());
        Self { host, directory: tempfile::tempdir().unwrap() }
    }

    fn get_handle(&self) -> &HostHandle {
        self.host.host.handle()
    }

    fn get_root_directory(&self) -> PathBuf {
        self.directory.path().join("recordings")
    }

    fn start_recorder(&self) -> RecorderTask {
        RecorderTask::start(self.get_handle().clone(), self.get_root_directory())
    }

    async fn open_publisher(&self, track: &str) -> Publisher {
        Publisher::open(self.get_handle(), track.into(), None).await.unwrap()
    }

    async fn has_state(&self, state: RecordingState) -> bool {
        self.get_handle().get_status().await.is_ok_and(|status| status.recording.state == state)
    }

    /// Returns whether a file whose name starts with `prefix` contains `bytes`.
    fn has_recorded(&self, prefix: &str, bytes: &[u8]) -> bool {
        let entries = std::fs::read_dir(self.get_root_directory().join("show_take-1"));
        let mut entries = entries.into_iter().flatten().flatten();
        entries.any(|entry| {
            entry.file_name().to_string_lossy().starts_with(prefix)
                && std::fs::read(entry.path()).unwrap().windows(bytes.len()).any(|it| it == bytes)
        })
    }
}

/// Returns whether the host has taken the frame.
async fn publish_frame(publisher: &Publisher, keyframe: bool, parts: &[&[u8]]) -> bool {
    let metadata = PublishMetadata { keyframe, timestamp_us: None };
    publisher.publish_frame(metadata, Bytes::from(parts.concat())).await.is_ok()
}

async fn repeat_until(mut run_step: impl AsyncFnMut() -> bool) {
    run_with_timeout(async {
        while !run_step().await {
            tokio::time::sleep(2 * POLL_INTERVAL).await;
        }
    })
    .await;
}

#[tokio::test]
async fn video_without_idr_pictures_is_reported_as_missing_until_its_recovery_point() {
    let take = Take::start().await;
    let [camera, voice] = [take.open_publisher("camera").await, take.open_publisher("voice").await];
    repeat_until(async || publish_frame(&camera, true, &[PARAMETER_SETS, IDR_SLICE]).await).await;
    let _recorder = take.start_recorder();
    let mut step_count = 0;
    repeat_until(async || {
        publish_frame(&camera, false, &[PREDICTED_SLICE]).await;
        publish_frame(&voice, true, &[OPUS_PACKET]).await;
        assert!(!take.has_state(RecordingState::Recording).await);
        // The state follows the files within a few steps.
        step_count += u32::from(take.has_recorded("alice_voice_", OPUS_PACKET));
        step_count > 20
    })
    .await;
    repeat_until(async || {
        publish_frame(&camera, false, &[PARAMETER_SETS, RECOVERY_POINT, PREDICTED_SLICE]).await;
        take.has_recorded("alice_camera_", RECOVERY_POINT)
            && take.has_state(RecordingState::Recording).await
    })
    .await;
}

#[tokio::test]
async fn a_failed_recording_asks_for_the_keyframe_with_which_it_resumes() {
    let take = Take::start().await;
    std::fs::write(take.get_root_directory(), "").unwrap();
    let (mut camera, _recorder) = (take.open_publisher("camera").await, take.start_recorder());
    // The media stage, which is absent here, would ask for keyframes too.
    camera.declare_opaque_payloads();
    let mut needs_keyframe = true;
    for expected in [RecordingState::Failed, RecordingState::Recording] {
        repeat_until(async || {
            needs_keyframe |= camera.wait_for_keyframe_request().now_or_never().is_some();
            let parts: &[_] =
                if needs_keyframe { &[PARAMETER_SETS, IDR_SLICE] } else { &[PREDICTED_SLICE] };
            needs_keyframe = !publish_frame(&camera, needs_keyframe, parts).await;
            take.has_state(expected).await
        })
        .await;
        std::fs::remove_file(take.get_root_directory()).ok();
    }
}

#[tokio::test]
async fn audio_in_a_later_format_is_also_recorded_unchanged() {
    let take = Take::start().await;
    let (voice, _recorder) = (take.open_publisher("voice").await, take.start_recorder());
    for (prefix, payload) in [("alice_voice_", OPUS_PACKET), ("alice_voice.source_", AAC_FRAME)] {
        repeat_until(async || {
            publish_frame(&voice, true, &[payload]).await;
            take.has_recorded(prefix, payload)
        })
        .await;
    }
    assert!(!take.has_recorded("alice_voice_", AAC_FRAME));
}

#[tokio::test]
async fn a_take_keeps_its_audio_format_when_its_recorder_starts_again() {
    let take = Take::start().await;
    let voice = take.open_publisher("voice").await;
    for (prefix, payload) in [("alice_voice_", OPUS_PACKET), ("alice_voice.source_", AAC_FRAME)] {
        let recorder = take.start_recorder();
        repeat_until(async || {
            publish_frame(&voice, true, &[payload]).await;
            take.has_recorded(prefix, payload)
        })
        .await;
        recorder.finish_files().await;
    }
}

#[tokio::test]
async fn a_track_whose_frames_are_refused_is_not_reported_as_recording() {
    let take = Take::start().await;
    let (voice, _recorder) = (take.open_publisher("voice").await, take.start_recorder());
    let (accepted, refused) = (None, Some(SessionTimestamp(1)));
    for (timestamp_us, expected) in [
        (accepted, RecordingState::Recording),
        (refused, RecordingState::Waiting),
        (accepted, RecordingState::Recording),
    ] {
        repeat_until(async || {
            let metadata = PublishMetadata { keyframe: true, timestamp_us };
            voice.publish_frame(metadata, OPUS_PACKET.into()).await.ok();
            take.has_state(expected).await
                || timestamp_us == refused && take.has_state(RecordingState::Failed).await
        })
        .await;
    }
}
