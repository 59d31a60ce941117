//! Continuous video through the local APIs of hosts in other namespaces.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use trackmesh_protocol::frame::PublishMetadata;

use crate::namespace::{enter_namespace, wait_until};
use crate::show::Show;

const FRAME_INTERVAL: Duration = Duration::from_millis(20);
/// 1.4 Mbps in several full datagrams per frame.
pub const CAMERA_FRAME_BYTES: usize = 3500;
/// Each payload repeats it. No program but the test contains it.
pub const PAYLOAD_MARKER: &[u8] = b"unreleased video 7f3a";
const CONSECUTIVE_FRAME_COUNT: usize = 25;

async fn wait_until_joined(show: &Show, name: &str) {
    let has_joined = async || show.get_host_status(name).await["name"] == name;
    wait_until(&format!("{name} has joined"), has_joined).await;
}

/// Publishes the track `camera` of `name` until the host or the test ends.
pub async fn start_camera(show: &Show, name: &str, frame_bytes: usize) {
    wait_until_joined(show, name).await;
    let _guard = enter_namespace(name);
    let (mut writer, _) =
        show.create_host_client().open_publisher("camera", None, true).await.unwrap();
    tokio::spawn(async move {
        let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
        let mut interval = tokio::time::interval(FRAME_INTERVAL);
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        let payload = Vec::from_iter(PAYLOAD_MARKER.iter().copied().cycle().take(frame_bytes));
        while writer.write_frame(metadata, &payload).await.is_ok() {
            interval.tick().await;
        }
    });
}

struct Delivery {
    track: Arc<str>,
    sequence: u64,
    time: Instant,
}

pub struct Subscriber {
    name: &'static str,
    deliveries: Arc<Mutex<Vec<Delivery>>>,
}

impl Subscriber {
    pub async fn start(show: &Show, name: &'static str) -> Self {
        wait_until_joined(show, name).await;
        let _guard = enter_namespace(name);
        let mut reader = show.create_host_client().open_frame_reader().await.unwrap();
        let subscriber = Self { name, deliveries: Arc::default() };
        let deliveries = subscriber.deliveries.clone();
        tokio::spawn(async move {
            while let Ok(Some((frame, _))) = reader.read_frame().await {
                let (track, sequence, time) = (frame.track, frame.sequence, Instant::now());
                deliveries.lock().unwrap().push(Delivery { track, sequence, time });
            }
        });
        subscriber
    }

    /// Waits for a run of new, consecutive frames of `track`.
    pub async fn wait_for_frames(&self, track: &str) {
        let start = Instant::now();
        wait_until(&format!("{} receives {track}", self.name), async || {
            let frames = self.list_frames(track, start);
            (frames.chunk_by(|previous, next| previous.0 + 1 == next.0))
                .any(|run| run.len() >= CONSECUTIVE_FRAME_COUNT)
        })
        .await;
    }

    /// Returns the longest time without a frame of `track` since `start`.
    pub fn measure_max_gap(&self, track: &str, start: Instant) -> Duration {
        let times = self.list_frames(track, start).into_iter().map(|(_, time)| time);
        let times = Vec::from_iter([start].into_iter().chain(times));
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }

    fn list_frames(&self, track: &str, start: Instant) -> Vec<(u64, Instant)> {
        let deliveries = self.deliveries.lock().unwrap();
        let frames = deliveries.iter().filter(|frame| *frame.track == *track && frame.time > start);
        frames.map(|frame| (frame.sequence, frame.time)).collect()
    }
}
