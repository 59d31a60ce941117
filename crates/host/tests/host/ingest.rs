use tokio_util::sync::CancellationToken;
use trackmesh_host::{IngestAddress, IngestListener};
use trackmesh_media::codec::Codec;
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

/// Returns a datagram with the tables and one picture.
fn build_datagram(muxer: &mut Muxer, time_us: i64) -> Vec<u8> {
    let mut datagram = Vec::new();
    muxer.write_tables(&mut datagram);
    let payload = b"\0\0\0\x01\x09\xf0\0\0\0\x01\x41\x9a\x21"[..].into();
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
    encoder.send(&build_datagram(&mut muxer, 0)).unwrap();
    // The next picture completes each one, which is then withheld for lack of a keyframe.
    for frame_count in 1..=3 {
        encoder.send(&build_datagram(&mut muxer, frame_count * 40_000)).unwrap();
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
