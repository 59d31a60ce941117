//! Reads, verifies and records the frames that one host delivers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::time::sleep;
use trackmesh_checker::{HostIndex, TrackIndex};
use trackmesh_client::HostClient;
use trackmesh_protocol::frame::FrameMetadata;

use super::{Playback, RECONNECT_INTERVAL};
use crate::test_pattern::{Clip, PictureInspector};

/// Several seconds of a host's frames.
const DECODING_QUEUE_CAPACITY: usize = 4096;

struct Delivery {
    time_us: i64,
    metadata: FrameMetadata,
    payload: Bytes,
}

struct DeliveryRecorder {
    playback: Arc<Playback>,
    host: HostIndex,
    inspectors: BTreeMap<TrackIndex, PictureInspector>,
}

pub(super) async fn record_deliveries(
    playback: Arc<Playback>,
    host: HostIndex,
    client: HostClient,
) {
    let create_recorder =
        || DeliveryRecorder { playback: playback.clone(), host, inspectors: BTreeMap::new() };
    let mut recorder = create_recorder();
    // Decoding on this task would delay the reading of later frames, which counts as their delay.
    let decoding_queue =
        playback.workload.tracks.iter().any(|track| track.clip.is_some()).then(|| {
            let (mut recorder, (sender, mut queue)) =
                (create_recorder(), mpsc::channel(DECODING_QUEUE_CAPACITY));
            std::thread::spawn(move || {
                while let Some(delivery) = queue.blocking_recv() {
                    recorder.record_delivery(&delivery);
                }
            });
            sender
        });
    let mut stalled = playback.hosts[host as usize].reader_stalled.subscribe();
    loop {
        if let Ok(mut reader) = client.open_frame_reader().await {
            while let Ok(Some((metadata, payload))) = reader.read_frame().await {
                let delivery =
                    Delivery { time_us: playback.recorder.clock.now_us(), metadata, payload };
                match &decoding_queue {
                    Some(queue) => _ = queue.send(delivery).await,
                    None => recorder.record_delivery(&delivery),
                }
                playback.delivered_frame_count.fetch_add(1, Ordering::Relaxed);
                stalled.wait_for(|stalled| !stalled).await.expect("playback owns the sender");
            }
        }
        sleep(RECONNECT_INTERVAL).await;
    }
}

impl DeliveryRecorder {
    fn record_delivery(&mut self, Delivery { time_us, metadata, payload }: &Delivery) {
        let Playback { workload, recorder, clip_frames, .. } = &*self.playback;
        let inspect_clip_frame = |track: TrackIndex, clip: &Clip| {
            let (_, frame) = *(clip_frames[track as usize].lock().iter())
                .rfind(|(timestamp, _)| *timestamp == metadata.timestamp_us)?;
            let index = workload.tracks[track as usize].get_clip_index(clip, frame);
            let inspector = self.inspectors.entry(track).or_default();
            inspector.inspect_frame(clip, (frame, index), metadata, payload)
        };
        let event = workload.describe_delivery(self.host, metadata, payload, inspect_clip_frame);
        recorder.record_event_at(*time_us, event);
    }
}
