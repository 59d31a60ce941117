use std::collections::BTreeSet;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{FutureExt, SinkExt, StreamExt};
use tokio_tungstenite::tungstenite::Message;
use trackmesh_host::{ClockSkew, FrameReader, HostError, Publisher};
use trackmesh_host_core::PublishError;
use trackmesh_media::codec::h264::AccessUnit;
use trackmesh_protocol::api::PublisherMessage;
use trackmesh_protocol::edit::{Edit, EditOperation, Verdict};
use trackmesh_protocol::frame::{
    FrameMetadata, PublishMetadata, TrackEdits, decode_frame_message, encode_frame_message,
};
use trackmesh_protocol::ids::{EditId, Incarnation};
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::time::SessionTimestamp;

use crate::fixture::*;

const PUBLISH_PATH: &str = "/v1/publish/camera";

fn build_payload() -> Vec<u8> {
    (0..5_000_u32).flat_map(u32::to_le_bytes).collect()
}

fn build_frame(keyframe: bool, payload: &[u8]) -> Message {
    Message::Binary(encode_frame_message(
        &PublishMetadata { keyframe, timestamp_us: None },
        payload,
    ))
}

/// Publishes until the connection ends, and returns the host's messages.
fn start_encoder(socket: ApiSocket, keyframe: bool) -> impl ApiStream {
    let (mut sink, stream) = socket.split();
    tokio::spawn(async move {
        while sink.send(build_frame(keyframe, &build_payload())).await.is_ok() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    });
    stream
}

type SocketItem = tokio_tungstenite::tungstenite::Result<Message>;
trait ApiStream: StreamExt<Item = SocketItem> + Unpin {}
impl<T: StreamExt<Item = SocketItem> + Unpin> ApiStream for T {}

async fn read_message(socket: &mut impl ApiStream) -> Bytes {
    run_with_timeout(socket.next()).await.unwrap().unwrap().into_data()
}

async fn read_frame(socket: &mut ApiSocket) -> FrameMetadata {
    let (metadata, payload) = decode_frame_message(&read_message(socket).await).unwrap();
    assert_eq!(payload, build_payload());
    metadata
}

async fn read_reply(socket: &mut impl ApiStream) -> PublisherMessage {
    serde_json::from_slice(&read_message(socket).await).unwrap()
}

async fn read_error_code(socket: &mut ApiSocket) -> String {
    loop {
        if let PublisherMessage::Error { code, .. } = read_reply(socket).await {
            return code;
        }
    }
}

#[tokio::test]
async fn frames_pass_over_ipv4_and_dual_stack_sockets() {
    for listen_address in ["127.0.0.1:0", "0.0.0.0:0", "[::]:0"] {
        let session =
            TestSession::start(|options| options.listen_address = listen_address.parse().unwrap())
                .await;
        let mut reader = session.bob.open_socket("/v1/frames?track=alice/camera").await;
        let filter = ["alice/screen".into()].into();
        let mut other_reader = FrameReader::open(session.bob.host.handle(), filter).await.unwrap();
        let _replies = start_encoder(session.alice.open_socket(PUBLISH_PATH).await, true);

        let (first, second) = (read_frame(&mut reader).await, read_frame(&mut reader).await);
        assert_eq!(&*first.track, "alice/camera");
        assert!(first.keyframe && first.sequence < second.sequence);
        assert!(other_reader.read_frame().now_or_never().is_none());
    }
}

#[tokio::test]
async fn stalled_readers_lose_expired_frames_and_delay_no_other_reader() {
    let session = TestSession::start(|_| {}).await;
    let mut active = session.bob.open_socket("/v1/frames").await;
    let mut stalled_socket = session.bob.open_socket("/v1/frames").await;
    let mut stalled_reader =
        FrameReader::open(session.bob.host.handle(), BTreeSet::new()).await.unwrap();
    let _replies = start_encoder(session.alice.open_socket(PUBLISH_PATH).await, true);

    // 2 MB exceeds the socket buffers. Each frame in it has expired one second later.
    let mut expired = read_frame(&mut active).await;
    for _ in 0..100 {
        expired = read_frame(&mut active).await;
    }
    while read_frame(&mut active).await.timestamp_us.0 < expired.timestamp_us.0 + 1_000_000 {}

    let resumed = stalled_reader.read_frame().await.unwrap().metadata;
    assert!(resumed.gap && resumed.sequence > expired.sequence, "{resumed:?}");

    let mut buffered_count = 0;
    let resumed = loop {
        match read_frame(&mut stalled_socket).await {
            frame if frame.sequence > expired.sequence => break frame,
            _ => buffered_count += 1,
        }
    };
    assert!(resumed.gap && buffered_count < 25, "buffered_count={buffered_count}, {resumed:?}");
}

#[tokio::test]
async fn a_subscriber_without_a_keyframe_requests_one() {
    let session = TestSession::start(|_| {}).await;
    let _reader = session.bob.open_socket("/v1/frames").await;
    let encoder = session.alice.open_socket(&format!("{PUBLISH_PATH}?feedback=true")).await;
    let mut replies = start_encoder(encoder, false);
    run_with_timeout(async {
        while read_reply(&mut replies).await != PublisherMessage::KeyframeRequest {}
    })
    .await;
}

/// Sends `pair_count` pairs of invalid messages. Each differs from its predecessor, so each causes
/// an error.
async fn send_invalid_messages(encoder: &mut ApiSocket, pair_count: usize) {
    for _ in 0..pair_count {
        encoder.feed(Message::text("")).await.unwrap();
        encoder.feed(Message::binary(Bytes::new())).await.unwrap();
    }
}

#[tokio::test]
async fn unread_replies_do_not_stall_an_encoder() {
    let session = TestSession::start(|_| {}).await;
    let mut reader = session.bob.open_socket("/v1/frames").await;
    let mut encoder = session.alice.open_socket(&format!("{PUBLISH_PATH}?feedback=true")).await;
    // 1 MB of replies exceeds the socket buffers.
    run_with_timeout(send_invalid_messages(&mut encoder, 5_000)).await;
    let _unread_replies = start_encoder(encoder, true);
    assert!(read_frame(&mut reader).await.keyframe);
}

#[tokio::test]
async fn an_encoder_without_feedback_gets_eight_errors_and_no_keyframe_request() {
    let session = TestSession::start(|_| {}).await;
    let mut reader = session.bob.open_socket("/v1/frames").await;
    let mut encoder = session.alice.open_socket(PUBLISH_PATH).await;
    send_invalid_messages(&mut encoder, 20).await;
    let mut replies = start_encoder(encoder, false);
    // The subscriber requests a keyframe every 500 ms.
    let first = read_frame(&mut reader).await;
    while read_frame(&mut reader).await.timestamp_us.0 < first.timestamp_us.0 + 600_000 {}

    let _replacement = session.alice.open_socket(PUBLISH_PATH).await;
    for expected_code in ["invalid_frame"; 8].into_iter().chain(["publisher_replaced"]) {
        let reply = read_reply(&mut replies).await;
        let is_expected =
            matches!(&reply, PublisherMessage::Error { code, .. } if code == expected_code);
        assert!(is_expected, "reply={reply:?}, expected_code={expected_code}");
    }
}

#[tokio::test]
async fn a_new_publisher_replaces_the_old_one() {
    let session = TestSession::start(|_| {}).await;
    let mut reader = session.bob.open_socket("/v1/frames").await;
    let mut old = session.alice.open_socket(PUBLISH_PATH).await;
    let new = session.alice.open_socket(PUBLISH_PATH).await;
    old.send(build_frame(true, b"from the replaced encoder")).await.unwrap();
    assert_eq!(read_error_code(&mut old).await, "publisher_replaced");

    let _replies = start_encoder(new, true);
    assert!(read_frame(&mut reader).await.keyframe);
}

#[tokio::test]
async fn a_page_is_refused_after_the_claim_of_another_and_closed_when_silent() {
    let alice = TestSession::start(|_| {}).await.alice;
    let claim = r#"{"expected_version": 0, "owner": "phone"}"#;
    let (client, request) =
        alice.build_request("/v1/page/camera").bearer_auth(TOKEN).body(claim).build_split();
    let mut request = request.unwrap();
    *request.method_mut() = reqwest::Method::POST;
    assert_eq!(client.execute(request).await.unwrap().status(), 200);
    let mut phone = alice.open_socket(&format!("{PUBLISH_PATH}?page=phone")).await;
    let mut computer = alice.open_socket(&format!("{PUBLISH_PATH}?page=computer")).await;
    assert_eq!(read_error_code(&mut computer).await, "publisher_replaced");
    assert_eq!(read_error_code(&mut phone).await, "idle_timeout");
}

#[tokio::test]
async fn malformed_frames_of_varying_size_get_one_error() {
    let session = TestSession::start(|_| {}).await;
    let mut encoder = session.alice.open_socket(PUBLISH_PATH).await;
    for length in [10, 200, 3_000] {
        encoder.send(Message::binary(vec![0xff; length])).await.unwrap();
    }
    encoder.send(build_frame(true, &vec![0; MAX_FRAME_BYTES + 1])).await.unwrap();
    assert_eq!(read_error_code(&mut encoder).await, "invalid_frame");
    assert_eq!(read_error_code(&mut encoder).await, "frame_too_large");
}

#[tokio::test]
async fn a_repeated_invalid_frame_gets_one_error_and_keeps_the_connection() {
    let session = TestSession::start(|_| {}).await;
    let mut unknown = session.alice.open_socket("/v1/publish/screen").await;
    unknown.send(build_frame(true, b"picture")).await.unwrap();
    assert_eq!(read_error_code(&mut unknown).await, "unknown_track");

    let mut encoder = session.alice.open_socket(PUBLISH_PATH).await;
    for (message, expected_code) in [
        (Message::text("picture"), "invalid_frame"),
        (Message::binary(&b"\x00\x00\x00\x01{"[..]), "invalid_frame"),
        (Message::binary(&b"\x00\x00\x00\x12{\"timestamp_us\":1}"[..]), "invalid_timestamp"),
        (build_frame(true, &vec![0; MAX_FRAME_BYTES + 1]), "frame_too_large"),
    ] {
        encoder.send(message.clone()).await.unwrap();
        encoder.send(message).await.unwrap();
        assert_eq!(read_error_code(&mut encoder).await, expected_code);
    }
}

#[tokio::test]
async fn readers_get_thousands_of_edits_without_a_frame_and_on_frames_in_full_or_merged() {
    let director = MockDirector::bind().await;
    let alice = TestHost::start(director.build_options("alice")).await;
    let alice_connection = director.accept_host().await;
    let bob = TestHost::start(director.build_options("bob")).await;
    let bob_connection = director.accept_host().await;
    let mut snapshot = build_snapshot(&[&alice_connection, &bob_connection]);
    let (track, target) = (snapshot.routes[0].stream.track, SessionTimestamp(0));
    snapshot.edits.extend((1..=3000).map(|id| Edit {
        id: EditId(id),
        track,
        incarnation: Incarnation(1),
        target: Some(target),
        operation: EditOperation::Crop(Region::default()),
        verdict: Verdict::Accepted { target },
        min_target: None,
    }));
    for mut connection in [alice_connection, bob_connection] {
        connection.admit_host(snapshot.clone()).await;
        tokio::spawn(connection.collect_reports());
    }
    for host in [&alice, &bob] {
        let message =
            read_message(&mut host.open_socket("/v1/edits?track=alice/camera").await).await;
        let TrackEdits { track, edits } = serde_json::from_slice(&message).unwrap();
        assert_eq!((&*track, edits.len()), ("alice/camera", 65));
    }
    let _replies =
        start_encoder(alice.open_socket(&format!("{PUBLISH_PATH}?format=opaque")).await, true);
    for (path, expected_count) in [("/v1/frames", 3000), ("/v1/frames?edits=merged", 65)] {
        let frame = read_frame(&mut bob.open_socket(path).await).await;
        assert_eq!(frame.edits.len(), expected_count, "path={path}");
    }
}

#[tokio::test]
async fn a_clear_of_opaque_frames_without_timestamps_waits_for_the_input_delay() {
    let director = MockDirector::bind().await;
    let alice = TestHost::start(director.build_options("alice")).await;
    let mut connection = director.accept_host().await;
    let _bob = TestHost::start(director.build_options("bob")).await;
    let mut snapshot = build_snapshot(&[&connection, &director.accept_host().await]);
    let (track, end) = (snapshot.routes[0].stream.track, read_director_clock());
    let tracks = &mut std::sync::Arc::make_mut(&mut snapshot.manifest).tracks;
    tracks.get_mut(&track).unwrap().input.max_delay_ms = 3_600_000;
    let clear = EditOperation::Clear { edit_id: EditId(1) };
    for (id, operation, target) in [(1, EditOperation::Blank, SessionTimestamp(0)), (2, clear, end)]
    {
        snapshot.edits.push(Edit {
            id: EditId(id),
            track,
            incarnation: Incarnation(1),
            target: None,
            operation,
            verdict: Verdict::Accepted { target },
            min_target: (operation == clear).then_some(end),
        });
    }
    connection.admit_host(snapshot).await;
    tokio::spawn(connection.collect_reports());
    let socket = alice.open_socket(&format!("{PUBLISH_PATH}?format=opaque")).await;
    let mut replies = start_encoder(socket, true);
    let is_withheld = |reply| format!("{reply:?}").contains("captured under an edit");
    run_with_timeout(async { while !is_withheld(read_reply(&mut replies).await) {} }).await;
}

/// Writes a frame to the socket of `encoder`, then blocks the runtime, and with it both hosts.
fn send_frame_and_pause(encoder: &mut ApiSocket, pause: Duration) {
    encoder.send(build_frame(true, &build_payload())).now_or_never().unwrap().unwrap();
    std::thread::sleep(pause);
}

#[tokio::test]
async fn a_frame_without_timestamp_that_waited_through_a_short_pause_keeps_its_age() {
    let session = TestSession::start(|_| {}).await;
    let mut reader = session.bob.open_socket("/v1/frames").await;
    let mut encoder = session.alice.open_socket(PUBLISH_PATH).await;
    let mut wait_for_delay = async |pause_ms: u32, expected_ms: std::ops::Range<u32>| loop {
        send_frame_and_pause(&mut encoder, Duration::from_millis(pause_ms.into()));
        // A loaded machine can delay the frame further, or beyond its deadline.
        if let Ok(frame) =
            tokio::time::timeout(Duration::from_secs(1), read_frame(&mut reader)).await
        {
            assert!(frame.delay_us >= expected_ms.start * 1000, "delay_us={}", frame.delay_us);
            if frame.delay_us < expected_ms.end * 1000 {
                break;
            }
        }
    };
    run_with_timeout(wait_for_delay(0, 0..400)).await;
    run_with_timeout(wait_for_delay(150, 140..400)).await;
    run_with_timeout(wait_for_delay(0, 0..100)).await;
}

#[tokio::test]
async fn a_frame_without_timestamp_that_waited_through_a_pause_is_withheld() {
    let session = TestSession::start(|_| {}).await;
    let mut reader = session.bob.open_socket("/v1/frames").await;
    let mut encoder = session.alice.open_socket(PUBLISH_PATH).await;
    send_frame_and_pause(&mut encoder, Duration::from_millis(410));
    assert_eq!(read_error_code(&mut encoder).await, "frame_withheld");
    let _replies = start_encoder(encoder, true);
    assert!(read_frame(&mut reader).await.sequence > 0);
}

#[tokio::test]
async fn readers_of_subscribed_and_published_frames_can_request_a_keyframe() {
    let session = TestSession::start(|_| {}).await;
    for (host, path) in [(&session.alice, "/v1/published-frames"), (&session.bob, "/v1/frames")] {
        let mut reader = host.open_socket(path).await;
        // The reader starts at a keyframe, so the host has no reason of its own to request one.
        let _replies = start_encoder(session.alice.open_socket(PUBLISH_PATH).await, true);
        assert_eq!(&*read_frame(&mut reader).await.track, "alice/camera");
        let encoder = session.alice.open_socket(&format!("{PUBLISH_PATH}?feedback=true")).await;
        let mut replies = start_encoder(encoder, false);
        while read_frame(&mut reader).await.keyframe {}
        let request = r#"{"type": "keyframe_request", "track": "alice/camera"}"#;
        reader.send(Message::text(request)).await.unwrap();
        while read_reply(&mut replies).await != PublisherMessage::KeyframeRequest {}
    }
}

#[tokio::test]
async fn an_invalid_reader_message_gets_an_error() {
    let session = TestSession::start(|_| {}).await;
    let mut reader = session.bob.open_socket("/v1/frames").await;
    reader.send(Message::text(r#"{"type": "keyframe_request"}"#)).await.unwrap();
    assert_eq!(read_error_code(&mut reader).await, "invalid_message");
}

#[tokio::test]
async fn mpegts_output_continues_after_the_last_frame() {
    let session = TestSession::start(|_| {}).await;
    let mut output = session.alice.fetch_path("/v1/output/alice").await;
    let publisher =
        Publisher::open(session.alice.host.handle(), "camera".into(), None).await.unwrap();
    let mut frame_count = 0;
    let publish_frames = async {
        loop {
            frame_count += 1;
            let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
            // A host that was paused withholds frames, and the next one is then tried.
            publisher.publish_frame(metadata, build_payload().into()).await.ok();
            tokio::time::sleep(20 * POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        _ = publish_frames => {}
        chunk = run_with_timeout(output.chunk()) => assert!(chunk.unwrap().is_some()),
    }
    for _ in 0..=frame_count {
        assert!(run_with_timeout(output.chunk()).await.unwrap().is_some());
    }
}

#[derive(Debug)]
struct ClockJump(AtomicI64);

impl ClockSkew for ClockJump {
    fn compute_skew_us(&self, _elapsed_us: i64) -> i64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[tokio::test]
async fn a_frame_waits_while_the_host_verifies_its_clock() {
    static JUMP: ClockJump = ClockJump(AtomicI64::new(0));
    let session = TestSession::start(|options| options.clock_skew = Some(&JUMP)).await;
    let publisher =
        Publisher::open(session.alice.host.handle(), "camera".into(), None).await.unwrap();
    JUMP.0.store(1_000_000, Ordering::Relaxed);
    let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
    let result = run_with_timeout(publisher.publish_frame(metadata, build_payload().into())).await;
    // The frame has reached its track, which may find it too old.
    let expected = HostError::Publish(PublishError::UnknownFrameAge);
    assert!(result.as_ref().err().is_none_or(|error| *error == expected), "result={result:?}");
}

#[tokio::test]
async fn published_video_starts_at_a_recovery_point() {
    let session = TestSession::start(|_| {}).await;
    let mut reader = session.bob.open_socket("/v1/frames").await;
    let mut encoder = session.alice.open_socket(PUBLISH_PATH).await;
    let mut payload = AccessUnit::build_black_format(Default::default()).to_annex_b();
    payload.extend(b"\0\0\x01\x06\x06\x01\xc4\x80\0\0\x01\x41\x9a\x21");
    let frame = build_frame(true, &payload);
    tokio::spawn(async move {
        while encoder.send(frame.clone()).await.is_ok() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    });
    let message = read_message(&mut reader).await;
    assert_eq!(decode_frame_message::<FrameMetadata>(&message).unwrap().1, payload);
}

#[tokio::test]
async fn publishers_and_readers_may_use_an_equivalent_spelling() {
    let session = TestSession::start(|_| {}).await;
    // The `c` and the `m` are full-width letters.
    let mut reader = session.bob.open_socket("/v1/frames?track=alice/%EF%BD%83amera").await;
    let output = session.bob.fetch_path("/v1/output/ali%EF%BD%83e?track=%EF%BD%83amera").await;
    assert_eq!(output.status(), 200);
    let socket = session.alice.open_socket("/v1/publish/ca%EF%BD%8Dera?feedback=true").await;
    let mut replies = start_encoder(socket, false);
    assert_eq!(&*read_frame(&mut reader).await.track, "alice/camera");
    assert!(matches!(read_reply(&mut replies).await, PublisherMessage::KeyframeRequest));
}
