use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use str0m::RtcConfig;
use str0m::media::Direction;

use super::*;

fn create_offer(config: RtcConfig) -> String {
    let mut encoder = config.build(Instant::now());
    let mut changes = encoder.sdp_api();
    changes.add_media(MediaKind::Audio, Direction::SendOnly, None, None, None);
    changes.add_media(MediaKind::Video, Direction::SendOnly, None, None, None);
    changes.add_media(MediaKind::Video, Direction::RecvOnly, None, None, None);
    changes.apply().unwrap().0.to_sdp_string()
}

fn accept_offer(offer: &str) -> Result<WhipReceiver, WhipError> {
    let address = "127.0.0.1:5000".parse().unwrap();
    Ok(WhipReceiver::accept_offer(Instant::now(), offer, &[address], (1, 2))?.0)
}

#[test]
fn sending_media_lines_become_streams() {
    let streams = accept_offer(&create_offer(Rtc::builder())).unwrap().list_streams();
    assert_eq!(streams, [Codec::Opus.into(), Codec::H264.into()]);
    let offer =
        create_offer(Rtc::builder().clear_codecs().enable_opus(true, false).enable_vp8(true));
    assert_eq!(accept_offer(&offer).unwrap().list_streams()[1].codec, Err("VP8".into()));
}

#[test]
fn foreign_datagrams_do_not_keep_a_connection_open() {
    let mut receiver = accept_offer(&create_offer(Rtc::builder())).unwrap();
    let now = Instant::now() + IDLE_TIMEOUT;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let [source, destination] = ["127.0.0.1:9", "127.0.0.1:5000"].map(|text| text.parse().unwrap());
    for length in 0..2_000 {
        let datagram: Vec<u8> = (0..length % 100).map(|_| random.random()).collect();
        receiver.handle_datagram(now, source, destination, &datagram).unwrap();
    }
    assert!(matches!(receiver.handle_timeout(now), Err(WhipError::IdleTimeout)));
}

#[test]
fn malformed_offers_never_panic() {
    let valid_offer =
        create_offer(Rtc::builder().clear_codecs().enable_opus(true, false).enable_h264(true));
    let mut refused_count = 0;
    for seed in 0..2_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut lines: Vec<_> = valid_offer.lines().map(str::to_owned).collect();
        for _ in 0..random.random_range(1..4) {
            let [index, other] = [(); 2].map(|()| random.random_range(0..lines.len()));
            let offset = random.random_range(0..=lines[index].len());
            match random.random_range(0..4) {
                0 => drop(lines.remove(index)),
                1 => lines.insert(index, lines[other].clone()),
                2 => lines[index].truncate(offset),
                _ => lines[index].insert(offset, random.random_range('0'..='9')),
            }
        }
        match accept_offer(&(lines.join("\r\n") + "\r\n")) {
            Ok(mut receiver) => assert!(receiver.poll_output().is_ok(), "seed={seed}"),
            Err(_) => refused_count += 1,
        }
    }
    assert!(refused_count > 0);
    for offer in ["", "v=0\r\n", "{}"] {
        assert!(matches!(accept_offer(offer), Err(WhipError::InvalidOffer(_))), "offer={offer:?}");
    }
}

#[test]
fn sender_reports_restore_lip_sync_through_drift_and_the_32_bit_wrap() {
    // The clock rate, drift in ppm, first RTP timestamp and encoder delay of audio and video.
    let streams = [(48_000, 300, u32::MAX - 480_000, 5_000), (90_000, -100, 12_345, 180_000)];
    let mut synchronizer = Synchronizer::default();
    let mut previous_times_us = [i64::MIN; 2];
    for capture_us in (0..3_600_000_000_i64).step_by(40_000) {
        let times_us = [0, 1].map(|index| {
            let (clock_rate, drift_ppm, origin, delay_us) = streams[index];
            let read_clock = |time_us: i64| {
                let drifted_us = time_us + time_us * drift_ppm / 1_000_000;
                origin.wrapping_add((drifted_us * i64::from(clock_rate) / 1_000_000) as u32)
            };
            let report_us = (capture_us - 1_000_000) / 5_000_000 * 5_000_000 + 1_000_000;
            let report = (capture_us >= report_us).then(|| SenderReport {
                wall_clock_us: 1_800_000_000_000_000 + report_us,
                rtp_timestamp: read_clock(report_us),
            });
            let (arrival_us, rtp_timestamp) = (capture_us + delay_us, read_clock(capture_us));
            synchronizer
                .map_frame(index, RtpFrameTime { arrival_us, rtp_timestamp, clock_rate, report })
        });
        assert!(times_us[0] > previous_times_us[0] && times_us[1] > previous_times_us[1]);
        previous_times_us = times_us;
        let error_us = times_us[0].abs_diff(times_us[1]);
        assert!(capture_us < 3_000_000 || error_us < 15_000, "error_us={error_us} at {capture_us}");
    }
}

#[test]
fn a_sendrecv_offer_gets_a_recvonly_answer() {
    let offer = create_offer(Rtc::builder()).replace("a=sendonly", "a=sendrecv");
    let address = "127.0.0.1:5000".parse().unwrap();
    let (_, answer) =
        WhipReceiver::accept_offer(Instant::now(), &offer, &[address], (1, 2)).unwrap();
    assert_eq!(answer.matches("a=recvonly").count(), 2, "{answer}");
}

#[test]
fn a_bundled_media_line_may_have_port_0() {
    let offer = create_offer(Rtc::builder()).replace("m=video 9 ", "m=video 0 ");
    assert!(offer.contains("m=video 0 "));
    assert_eq!(accept_offer(&offer).unwrap().list_streams()[1], Codec::H264.into());
}

#[test]
fn every_h264_profile_and_level_is_accepted_and_answered() {
    let offer = create_offer({
        let mut config = Rtc::builder().clear_codecs().enable_opus(true, false);
        config.codec_config().add_h264(96.into(), None, true, 0x64001f);
        config
    });
    for id in ["640c1f", "64081f", "42c00c", "42f00b", "4d4028", "58a01e", "64003e", "6e0033"] {
        let address = "127.0.0.1:5000".parse().unwrap();
        let (receiver, answer) = WhipReceiver::accept_offer(
            Instant::now(),
            &offer.replace("id=64001f", &format!("id={id}")),
            &[address],
            (1, 2),
        )
        .unwrap();
        assert_eq!(receiver.list_streams()[1], Codec::H264.into(), "id={id}");
        assert!(answer.contains(&format!("profile-level-id={id}")), "{answer}");
    }
}

#[test]
fn a_missing_packet_holds_those_beyond_the_window_until_its_repair_or_its_timeout() {
    for is_repaired in [true, false] {
        let (mut window, mut now) = (RepairWindow::default(), Instant::now());
        let to_sequence = |index: u16| index.wrapping_sub(50);
        for index in (0..300).filter(|index| *index != 10) {
            window.push_packet(to_sequence(index), index);
        }
        assert_eq!(std::iter::from_fn(|| window.poll_packet(now)).last(), Some(109));
        if is_repaired {
            window.push_packet(to_sequence(10), 10);
            assert_eq!(window.poll_packet(now), Some(10));
        } else {
            now = window.poll_timeout().unwrap();
        }
        assert!(std::iter::from_fn(|| window.poll_packet(now)).eq(110..300));
        assert_eq!(window.poll_timeout(), None);
    }
}
