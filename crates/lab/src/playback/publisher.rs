//! The synthetic encoder of one track.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use tokio::sync::mpsc;
use trackmesh_checker::TrackIndex;
use trackmesh_client::{FrameWriter, HostClient, PublisherFeedback};
use trackmesh_protocol::api::PublisherMessage;
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::time::SessionTimestamp;

use super::{Playback, RECONNECT_INTERVAL};
use crate::workload::{FrameSource, Track};

/// Frames that wait for a host that does not read. Later ones are dropped, so capture continues.
const QUEUE_CAPACITY: usize = 64;
/// Exceeds the frames that a stalled reader can have buffered.
const MAX_CLIP_FRAME_HISTORY: usize = 4096;

type EncodedFrame = (PublishMetadata, Vec<u8>);

struct Encoder<'a> {
    playback: &'a Playback,
    client: HostClient,
    track: &'a Track,
    keyframe_requested: AtomicBool,
}

pub(super) async fn publish_track(playback: Arc<Playback>, index: TrackIndex, client: HostClient) {
    let track = &playback.workload.tracks[index as usize];
    let encoder = Encoder { playback: &playback, client, track, keyframe_requested: false.into() };
    let (mut queues, mut connections) = (Vec::new(), Vec::new());
    let lower_renditions = track.renditions.iter().map(|rendition| Some(&*rendition.name));
    for rendition in std::iter::once(None).chain(lower_renditions) {
        let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
        queues.push(sender);
        connections.push(encoder.maintain_connection(rendition, receiver));
    }
    let source = FrameSource::new(&playback.workload, index);
    tokio::join!(encoder.capture_frames(source, &queues), join_all(connections));
}

impl Encoder<'_> {
    async fn capture_frames(&self, mut source: FrameSource, queues: &[mpsc::Sender<EncodedFrame>]) {
        let Playback { recorder, start_us, hosts, max_capture_lateness_us, .. } = self.playback;
        let mut last_timestamp_us = 0;
        loop {
            self.playback.sleep_until(source.next_capture_time_us()).await;
            if self.keyframe_requested.swap(false, Relaxed) {
                source.request_keyframe();
            }
            let frame = source.capture_frame();
            let captured_at_us = start_us + frame.capture_time_us;
            max_capture_lateness_us.fetch_max(recorder.clock.now_us() - captured_at_us, Relaxed);
            let offset_us = *hosts[self.track.publisher as usize].clock_offset_us.lock();
            let timestamp_us = offset_us.map(|offset_us| {
                last_timestamp_us = (captured_at_us + offset_us).max(last_timestamp_us + 1);
                SessionTimestamp(last_timestamp_us as u64)
            });
            if let Some(timestamp) = timestamp_us.filter(|_| self.track.clip.is_some()) {
                let mut frames = self.playback.clip_frames[frame.track as usize].lock();
                if frames.len() == MAX_CLIP_FRAME_HISTORY {
                    frames.pop_front();
                }
                frames.push_back((timestamp, frame.index));
            }
            let mut queued = false;
            if timestamp_us.is_some() {
                let metadata = PublishMetadata { keyframe: frame.keyframe, timestamp_us };
                for ((_, payload), queue) in frame.encode_payloads(self.track).zip(queues) {
                    queued |= queue.try_send((metadata, payload)).is_ok();
                }
            }
            recorder
                .record_event_at(captured_at_us, frame.to_event(timestamp_us.filter(|_| queued)));
        }
    }

    async fn maintain_connection(
        &self,
        rendition: Option<&str>,
        mut queue: mpsc::Receiver<EncodedFrame>,
    ) {
        loop {
            let connection = self
                .client
                .open_publisher(&self.track.local_name, rendition, !self.track.has_pictures)
                .await;
            // A live encoder discards what it captured while it was disconnected.
            while queue.try_recv().is_ok() {}
            if let Ok((writer, feedback)) = connection {
                tokio::select! {
                    () = write_frames(writer, &mut queue) => {}
                    () = self.read_feedback(feedback) => {}
                }
            }
            tokio::time::sleep(RECONNECT_INTERVAL).await;
        }
    }

    async fn read_feedback(&self, mut feedback: PublisherFeedback) {
        while let Ok(Some(message)) = feedback.read_message().await {
            match message {
                PublisherMessage::KeyframeRequest => self.keyframe_requested.store(true, Relaxed),
                error => tracing::debug!(track = self.track.name, ?error, "frame refused"),
            }
        }
    }
}

async fn write_frames(mut writer: FrameWriter, queue: &mut mpsc::Receiver<EncodedFrame>) {
    while let Some((metadata, payload)) = queue.recv().await
        && writer.write_frame(metadata, &payload).await.is_ok()
    {}
}
