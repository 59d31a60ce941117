use tokio_util::sync::CancellationToken;
use trackmesh_host::{IngestAddress, IngestListener, Publisher};
use trackmesh_media::codec::Codec;
use trackmesh_media::codec::h264::AccessUnit;
use trackmesh_media::ingest::SourceFrame;
use trackmesh_media::mpegts::Muxer;

use crate::fixture::*;

#[tokio::test]
async fn listeners_default_to_loopback_and_report_a_port_in_use() {
    for (text, scheme) in [("udp://:0", "udp"), (" TCP://localhost:0/?video=カメラ", "tcp")] {
        let listener = IngestListener::bind(text.parse().unwrap()).await.unwrap();
        let address = listener.local_address().unwrap();
        assert!(address.ip().is_loopback(), "address={address}");
        let second = IngestListener::bind(format!("{scheme}://{address}").parse().unwrap()).await;
        assert!(second.err().unwrap().to_string().contains(&address.to_string()));
    }
}

#[test]
fn invalid_addresses_name_the_value() {
    for text in ["", "5000", "srt://:5000", "udp://:70000", "udp://127.0.0.1", "pipe:1"] {
        let message = text.parse::<IngestAddress>().unwrap_err().to_string();
        assert!(message.starts_with(&format!("ingest={text:?}")), "message={message:?}");
    }
    assert!("udp://:5000?pkt_size=1316".parse::<IngestAddress>().is_err());
}

const PREDICTED_PICTURE: &[u8] = b"\0\0\0\x01\x09\xf0\0\0\0\x01\x41\x9a\x21";

/// Returns a datagram with the tables and one picture.
fn build_datagram(muxer: &mut Muxer, time_us: i64, payload: &[u8]) -> Vec<u8> {
    let mut datagram = Vec::new();
    muxer.write_tables(&mut datagram);
    let payload = payload.to_vec().into();
    let (presentation_time_us, decode_time_us) = (time_us, time_us);
    let frame = SourceFrame { stream_index: 0, presentation_time_us, decode_time_us, payload };
    muxer.write_frame(&frame, false, &mut datagram);
    datagram
}

#[tokio::test]
async fn a_udp_encoder_keeps_its_connection_through_a_stall_of_over_60_s() {
    let session = TestSession::start(|_| {}).await;
    let (host, shutdown) = (session.alice.host.handle().clone(), CancellationToken::new());
    let _shutdown_guard = shutdown.clone().drop_guard();
    let (address_sender, address_receiver) = tokio::sync::oneshot::channel();
    // The listener's clock skips each idle period, so every pause of the encoder is a long stall.
    std::thread::spawn(move || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().start_paused(true).build().unwrap().block_on(async {
            let listener = IngestListener::bind("udp://:0".parse().unwrap()).await.unwrap();
            address_sender.send(listener.local_address().unwrap()).unwrap();
            shutdown.run_until_cancelled(listener.serve(host)).await;
        });
    });
    let encoder = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    encoder.connect(address_receiver.await.unwrap()).unwrap();
    let mut muxer = Muxer::default();
    muxer.set_codec(0, Codec::H264);
    encoder.send(&build_datagram(&mut muxer, 0, PREDICTED_PICTURE)).unwrap();
    // The next picture completes each one, which is then withheld for lack of a keyframe.
    for frame_count in 1..=3 {
        encoder.send(&build_datagram(&mut muxer, frame_count * 40_000, PREDICTED_PICTURE)).unwrap();
        let is_stalled = async || {
            let response = session.alice.fetch_path("/v1/media").await;
            let status: serde_json::Value = response.json().await.unwrap();
            let connections = status.as_array().unwrap();
            assert!(connections.len() <= 1, "the stall ends the connection: {status}");
            let connection = &status[0];
            connection["open"] == false
                && connection["streams"][0]["withheld_frames"] == frame_count
        };
        run_with_timeout(async {
            while !is_stalled().await {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        })
        .await;
    }
}

/// Sends a keyframe every `POLL_INTERVAL` until the status of its stream satisfies `predicate`.
async fn send_keyframes_until(
    host: &TestHost,
    send_keyframe: &mut impl FnMut(),
    predicate: impl Fn(&serde_json::Value) -> bool,
) -> serde_json::Value {
    run_with_timeout(async {
        loop {
            send_keyframe();
            tokio::time::sleep(POLL_INTERVAL).await;
            let status: serde_json::Value =
                host.fetch_path("/v1/media").await.json().await.unwrap();
            if predicate(&status[0]["streams"][0]) {
                return status[0]["streams"][0].clone();
            }
        }
    })
    .await
}

#[tokio::test]
async fn a_confirmation_does_not_reach_a_replaced_encoder() {
    let session = TestSession::start(|_| {}).await;
    let (alice, host) = (&session.alice, session.alice.host.handle());
    let listener = IngestListener::bind("udp://:0".parse().unwrap()).await.unwrap();
    let encoder = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    encoder.connect(listener.local_address().unwrap()).unwrap();
    tokio::spawn(listener.serve(host.clone()));
    let (mut muxer, started_at) = (Muxer::default(), std::time::Instant::now());
    muxer.set_codec(0, Codec::H264);
    // The host has missed the first 100 s.
    let mut send_keyframe = || {
        let time_us = 100_000_000 + started_at.elapsed().as_micros() as i64;
        let payload = AccessUnit::build_black_format(Default::default()).to_annex_b();
        let payload = [&payload[..], b"\0\0\0\x01\x65\x88\x84"].concat();
        encoder.send(&build_datagram(&mut muxer, time_us, &payload)).unwrap();
    };
    let confirm_camera = async || {
        let (client, request) = alice.build_request("/v1/input-confirmations").build_split();
        let request = client.post(request.unwrap().url().clone()).bearer_auth(TOKEN);
        request.json(&serde_json::json!({"track": "camera"})).send().await.unwrap();
    };
    send_keyframes_until(alice, &mut send_keyframe, |it| it["is_verified"] == false).await;
    let spare = Publisher::open(host, "camera".into(), None).await.unwrap();
    confirm_camera().await;
    let replaced = send_keyframes_until(alice, &mut send_keyframe, |it| {
        it["warning"].as_str().is_some_and(|warning| warning.contains("newer connection"))
    })
    .await;
    drop(spare);
    let has_resumed = |it: &serde_json::Value| it["passed_frames"] != replaced["passed_frames"];
    let resumed = send_keyframes_until(alice, &mut send_keyframe, has_resumed).await;
    assert_eq!(resumed["is_verified"], false);
    confirm_camera().await;
    send_keyframes_until(alice, &mut send_keyframe, |it| it["is_verified"] == true).await;
}
