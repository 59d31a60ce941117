//! Frames and edits through the host API.

use std::time::Duration;

use serde_json::{Value, json};
use trackmesh_client::{FrameReader, FrameWriter, HostClient, PublisherFeedback};
use trackmesh_protocol::frame::{FrameMetadata, PublishMetadata};
use trackmesh_protocol::limits::MAX_FRAME_BYTES;

use crate::fixture::{Cluster, assert_contains, wait_until};

const KEYFRAME: PublishMetadata = PublishMetadata { keyframe: true, timestamp_us: None };

/// A host's track `camera`, from its encoder to a reader on another host.
pub struct MediaPath {
    writer: FrameWriter,
    feedback: PublisherFeedback,
    reader: FrameReader,
}

impl MediaPath {
    async fn open(cluster: &Cluster) -> Self {
        Self::connect_hosts(&cluster.connect_to_host(0), &cluster.connect_to_host(1)).await
    }

    pub async fn connect_hosts(publisher: &HostClient, subscriber: &HostClient) -> Self {
        let (writer, feedback) = publisher.open_publisher("camera", None, true).await.unwrap();
        let reader = subscriber.open_frame_reader().await.unwrap();
        Self { writer, feedback, reader }
    }

    /// Publishes `payload` repeatedly until a frame with it is delivered.
    pub async fn transfer_frame(&mut self, payload: &[u8]) -> FrameMetadata {
        let mut delivered = None;
        wait_until(async || {
            self.writer.write_frame(KEYFRAME, payload).await.unwrap();
            let read_timeout = Duration::from_millis(50);
            while let Ok(frame) = tokio::time::timeout(read_timeout, self.reader.read_frame()).await
            {
                let (metadata, actual_payload) = frame.unwrap().unwrap();
                assert!(actual_payload.len() <= MAX_FRAME_BYTES);
                delivered = (actual_payload == payload).then_some(metadata);
            }
            delivered.is_some()
        })
        .await;
        delivered.unwrap()
    }
}

#[tokio::test]
async fn an_edit_is_named_on_its_frames_until_cleared_and_a_late_one_is_refused() {
    let cluster = Cluster::start().await;
    // These frames state no capture times, so a clear would wait for the input delay.
    let delay =
        json!({"op": "set_input_delay", "track": "host-00/camera", "max_input_delay_ms": 0});
    assert_eq!(cluster.post_body("changes", json!({"operations": [delay]})).await.0, 200);
    let mut path = MediaPath::open(&cluster).await;
    let first_frame = path.transfer_frame(b"first").await;
    let late_edit = json!({
        "track": "host-00/camera",
        "target_timestamp_us": first_frame.timestamp_us,
        "operation": {"type": "mask", "x": 0, "y": 0, "width": 1, "height": 1},
    });
    let (status, refusal) = cluster.post_body("edits", late_edit).await;
    assert_eq!(status, 409);
    assert_eq!([&refusal["verdict"], &refusal["reason"]], ["refused", "too_late"]);

    let mask =
        cluster.run_json(&["edit", "mask", "host-00/camera", "--width", "0.5", "--height", "1"]);
    assert_eq!(mask["verdict"], "accepted");
    let expected_edits = json!([{
        "id": mask["id"],
        "target_timestamp_us": mask["target_timestamp_us"],
        "operation": {"type": "mask", "x": 0.0, "y": 0.0, "width": 0.5, "height": 1.0},
    }]);
    assert_eq!(json!(path.transfer_frame(b"masked").await.edits), expected_edits);

    let id = mask["id"].to_string();
    assert_eq!(cluster.run_json(&["edit", "show", &id]), mask);
    cluster.run_text(&["edit", "blank", "host-00/camera", "--in", "1h"]);
    cluster.run_text(&["edit", "clear", &id]);
    assert!(path.transfer_frame(b"cleared").await.edits.is_empty());
    assert_contains(&cluster.run_text(&["edit", "list"]), "refused (too_late by");
}

#[tokio::test]
async fn an_oversized_frame_and_malformed_datagrams_do_not_interrupt_a_track() {
    let cluster = Cluster::start().await;
    let mut path = MediaPath::open(&cluster).await;
    let first_frame = path.transfer_frame(b"first").await;

    path.writer.write_frame(KEYFRAME, &vec![0; MAX_FRAME_BYTES + 1]).await.unwrap();
    wait_until(async || {
        let message: Value = path.feedback.read_message().await.unwrap().unwrap();
        message["code"] == "frame_too_large"
    })
    .await;
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for host in &cluster.description.hosts {
        let address = host.argv.iter().skip_while(|word| *word != "--listen").nth(1).unwrap();
        for (value, length) in (0..=u8::MAX).zip([0, 1, 17, 200, 1400].into_iter().cycle()) {
            socket.send_to(&vec![value; length], address).unwrap();
        }
    }

    let last_frame = path.transfer_frame(b"last").await;
    assert_eq!(last_frame.incarnation, first_frame.incarnation);
    assert!(last_frame.sequence > first_frame.sequence);
}

#[tokio::test]
async fn an_edit_of_a_track_that_was_removed_and_added_again_is_marked() {
    let cluster = Cluster::start().await;
    let id = cluster.run_json(&["edit", "blank", "host-00/camera"])["id"].clone();
    assert_eq!(cluster.get_json(&format!("edits/{id}")).await["track_removed"], Value::Null);
    let operations = json!([
        {"op": "remove_track", "track": "host-00/camera"},
        {"op": "add_track", "track": "host-00/camera", "kind": "video", "bitrate_bps": 500_000},
    ]);
    let (status, reply) = cluster.post_body("changes", json!({"operations": operations})).await;
    assert_eq!((status, &reply["code"]), (409, &json!("edits_in_force")));
    let change = json!({"operations": operations, "end_edits": true});
    assert_eq!(cluster.post_body("changes", change).await.0, 200);
    assert_eq!(cluster.get_json("edits").await["edits"][0]["track_removed"], true);
    assert_contains(&cluster.run_text(&["edit", "list"]), "host-00/camera (removed)");
}
