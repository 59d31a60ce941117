use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use str0m::RtcConfig;
use str0m::media::Direction;
use trackmesh_protocol::time::SessionTimestamp;

use super::*;
use crate::ingest::IngestPipeline;
use crate::test_frames::{
    IDR_SLICE, PPS, PREDICTED_SLICE, RECOVERY_POINT, SPS, build_frame, build_payload, join_units,
};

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
            synchronizer.map_frame(
                index,
                RtpFrameTime {
                    is_audio: index == 0,
                    arrival_us,
                    rtp_timestamp,
                    clock_rate,
                    report,
                },
            )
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

/// Sends audio and video every 20 ms for 60 s, with reports every 5 s and 1 s. No audio is sent
/// during `pause_ms`, and its RTP time pauses. `distort_report` maps the time of a report to the
/// errors of its wall clock and RTP time in ms. Returns the capture time and both errors in us.
fn measure_time_errors(
    pause_ms: std::ops::Range<i64>,
    distort_report: impl Fn(i64) -> (i64, i64),
) -> Vec<(i64, [i64; 2])> {
    let (mut synchronizer, mut reports) = (Synchronizer::default(), [None; 2]);
    let mut map_frame = |time_ms: i64, index: usize| {
        let is_audio = index == 0;
        let (ticks_per_ms, report_interval_ms) = [(48, 5_000), (90, 1_000)][index];
        let paused_ms = if time_ms < pause_ms.end { 0 } else { pause_ms.end - pause_ms.start };
        let rtp_ms = time_ms - paused_ms * i64::from(is_audio);
        if time_ms % report_interval_ms == report_interval_ms * 2 / 5 {
            let (wall_error_ms, rtp_error_ms) = distort_report(time_ms);
            reports[index] = Some(SenderReport {
                wall_clock_us: (1_800_000_000_000 + time_ms + wall_error_ms) * 1000,
                rtp_timestamp: ((rtp_ms + rtp_error_ms) * ticks_per_ms) as u32,
            });
        }
        if is_audio && pause_ms.contains(&time_ms) {
            return 0;
        }
        let frame = RtpFrameTime {
            is_audio,
            arrival_us: time_ms * 1000,
            rtp_timestamp: (rtp_ms * ticks_per_ms) as u32,
            clock_rate: ticks_per_ms as u32 * 1000,
            report: reports[index],
        };
        synchronizer.map_frame(index, frame) - time_ms * 1000
    };
    let times_ms = (0..60_000).step_by(20);
    times_ms.map(|time_ms| (time_ms, [0, 1].map(|index| map_frame(time_ms, index)))).collect()
}

#[test]
fn a_step_of_the_wall_clock_of_the_encoder_changes_no_time() {
    for step_ms in [-3_000, -500, 3_000] {
        let errors = measure_time_errors(0..0, |time_ms| (step_ms * i64::from(time_ms > 8_000), 0));
        assert_eq!(errors.iter().find(|(_, errors_us)| *errors_us != [0, 0]), None);
    }
}

#[test]
fn reports_whose_rtp_time_runs_at_twice_the_speed_are_ignored() {
    for (time_ms, errors_us) in measure_time_errors(0..0, |time_ms| (0, time_ms)) {
        assert_eq!(errors_us, [0, 0], "time_ms={time_ms}");
    }
}

#[test]
fn lip_sync_returns_soon_after_a_pause_of_the_audio_clock() {
    for end_ms in [8_500, 9_500, 11_900, 13_000, 33_000] {
        for (time_ms, errors_us) in measure_time_errors(8_000..end_ms, |_| (0, 0)) {
            let is_detecting = (end_ms..end_ms + 600).contains(&time_ms);
            assert!(is_detecting || errors_us == [0, 0], "{errors_us:?} at time_ms={time_ms}");
        }
    }
}

/// Each of `formats` is a kind, a payload type and its `rtpmap` value.
fn build_offer(formats: &[(&str, u8, &str)]) -> String {
    let mids = Vec::from_iter((0..formats.len()).map(|mid| mid.to_string())).join(" ");
    let fingerprint = ["AB"; 32].join(":");
    let mut offer = format!("v=0\no=- 1 0 IN IP4 0.0.0.0\ns=-\nt=0 0\na=group:BUNDLE {mids}\n");
    for (mid, (kind, payload_type, codec)) in formats.iter().enumerate() {
        offer += &format!(
            "m={kind} 9 UDP/TLS/RTP/SAVPF {payload_type}\nc=IN IP4 0.0.0.0\na=mid:{mid}\n\
             a=setup:actpass\na=ice-ufrag:user\na=ice-pwd:passwordpasswordpassword\na=sendonly\n\
             a=fingerprint:sha-256 {fingerprint}\na=rtcp-mux\na=rtpmap:{payload_type} {codec}\n"
        );
    }
    offer.replace('\n', "\r\n")
}

fn create_answer(offer: &str) -> (WhipReceiver, String) {
    let address = "127.0.0.1:5000".parse().unwrap();
    WhipReceiver::accept_offer(Instant::now(), offer, &[address], (1, 2)).unwrap()
}

#[test]
fn each_media_line_is_answered_with_its_own_payload_type() {
    let (h264, opus) = ("H264/90000", "opus/48000/2");
    let formats =
        [("video", 96, h264), ("video", 97, h264), ("audio", 111, opus), ("audio", 112, opus)];
    let (receiver, answer) = create_answer(&build_offer(&formats));
    for ((kind, payload_type, codec), section) in formats.iter().zip(answer.split("\nm=").skip(1)) {
        let first_line = format!("{kind} 9 UDP/TLS/RTP/SAVPF {payload_type}\r");
        assert!(section.starts_with(&first_line), "{answer}");
        assert!(section.contains(&format!("a=rtpmap:{payload_type} {codec}")), "{answer}");
        assert!(receiver.rtc.codec_config().iter().any(|entry| *entry.pt() == *payload_type));
    }
    let ambiguous_offer = build_offer(&[("video", 96, h264), ("audio", 96, opus)]);
    assert!(matches!(accept_offer(&ambiguous_offer), Err(WhipError::InvalidOffer(_))));
}

#[test]
fn the_answer_accepts_rotated_pictures() {
    let offer = create_offer(Rtc::builder());
    assert!(offer.contains("video-orientation"));
    assert!(create_answer(&offer).1.contains("video-orientation"));
}

#[test]
fn audio_without_offered_nacks_gets_them_only_from_an_encoder_without_rtx() {
    let answers_nacks =
        |offer: &str| list_offered_streams(&parse_offer(offer).unwrap())[0].answers_nacks;
    assert!(answers_nacks(&build_offer(&[("audio", 111, "opus/48000/2")])));
    assert!(!answers_nacks(&create_offer(Rtc::builder())));
}

#[test]
fn nal_units_with_their_own_markers_are_joined_into_whole_pictures() {
    const LATER_SLICE: &[u8] = b"\x41\x40\x21";
    let (keyframe, predicted) = ([SPS, PPS, IDR_SLICE], [RECOVERY_POINT, PREDICTED_SLICE]);
    for later_slices in [&[][..], &[LATER_SLICE; 2]] {
        let (mut assembler, now) = (PictureAssembler::default(), Instant::now());
        let mut expected = Vec::new();
        for (index, units) in [&keyframe[..], &predicted, &predicted].into_iter().enumerate() {
            let units = [units, later_slices].concat();
            for unit in &units {
                assembler.handle_part(now, index as u32, index as i64, &join_units(&[unit]));
            }
            expected.push(Ok((index as i64, join_units(&units).to_vec())));
        }
        // Only a picture that may lack slices is still pending.
        assembler.handle_loss(LossCause::MissingPackets);
        expected.truncate(if later_slices.is_empty() { 3 } else { 2 });
        expected.push(Err(LossCause::MissingPackets));
        assert_eq!(assembler.frames, expected);
    }
}

#[test]
fn audio_whose_delay_looks_like_a_pause_states_that_delay_and_never_leads() {
    check_delayed_audio(10_900);
}

#[test]
fn a_lasting_delay_of_audio_is_stated_until_it_ends() {
    check_delayed_audio(i64::MAX);
    check_delayed_audio(14_500);
}

#[test]
fn a_report_confirms_a_pause_of_the_audio_clock_but_not_a_delay() {
    for (is_paused, reports_capture_time, report_phase_ms) in [
        (true, true, 0),
        (true, true, 500),
        (false, true, 0),
        (false, true, 500),
        (true, false, 500),
    ] {
        let (mut synchronizer, mut report, mut pauses_us) =
            (Synchronizer::new(reports_capture_time), None, vec![]);
        for arrival_ms in (0..15_000_i64).step_by(20) {
            let late_ms = if arrival_ms < 8_000 { 0 } else { 1_000 };
            let rtp_timestamp = (arrival_ms - late_ms) as u32 * 48;
            if arrival_ms % 1_000 == report_phase_ms && !(7_000..8_000).contains(&arrival_ms) {
                let wall_clock_ms = 1_000_000 + arrival_ms - if is_paused { 0 } else { late_ms };
                report = Some(SenderReport { wall_clock_us: wall_clock_ms * 1000, rtp_timestamp });
            }
            let arrival_us = arrival_ms * 1000;
            let audio = RtpFrameTime {
                is_audio: true,
                arrival_us,
                rtp_timestamp,
                clock_rate: 48_000,
                report,
            };
            let rtp_timestamp = arrival_ms as u32 * 48;
            synchronizer.map_frame(
                1,
                RtpFrameTime { is_audio: false, rtp_timestamp, report: None, ..audio },
            );
            if !(7_000..8_000).contains(&arrival_ms) {
                synchronizer.map_frame(0, audio);
                pauses_us.extend(synchronizer.take_assumed_pause_us(0));
            }
        }
        let expected_us = if is_paused && reports_capture_time { 0 } else { 1_000_000 };
        assert_eq!(pauses_us.last().unwrap_or(&0), &expected_us, "phase_ms={report_phase_ms}");
    }
}

/// Audio arrives 900 ms late from 8 s until `end_ms`.
fn check_delayed_audio(end_ms: i64) {
    let mut schedule = Vec::new();
    for time_ms in (0..15_000_i64).step_by(20) {
        let delayed_ms = (time_ms + 900).min(time_ms.max(end_ms));
        schedule.push((if time_ms > 8_000 { delayed_ms } else { time_ms }, 0, time_ms));
        schedule.push((time_ms, 1, time_ms));
    }
    schedule.sort_unstable();
    let mut synchronizer = Synchronizer::default();
    let mut pipeline = IngestPipeline::with_independent_streams();
    pipeline.set_streams(&[Codec::Opus.into(), Codec::Opus.into()], SessionTimestamp(0));
    for (arrival_ms, index, time_ms) in schedule {
        let frame = RtpFrameTime {
            is_audio: index == 0,
            arrival_us: arrival_ms * 1000,
            rtp_timestamp: time_ms as u32 * 48,
            clock_rate: 48_000,
            report: None,
        };
        let time_us = synchronizer.map_frame(index, frame);
        if let Some(duration_us) = synchronizer.take_assumed_pause_us(index) {
            pipeline.handle_assumed_pause(index, duration_us);
        }
        let [now, captured_at] =
            [arrival_ms, time_ms].map(|ms| SessionTimestamp((60_000 + ms as u64) * 1000));
        let source = build_frame(index, time_us, build_payload(Codec::Opus, 1));
        let mapped = pipeline.handle_frame(now, source).unwrap().unwrap();
        let stated_us = mapped.timestamp.0 - mapped.added_delay.as_micros() as u64;
        assert!(
            stated_us <= captured_at.0,
            "the stated capture time is too late at time_ms={time_ms}"
        );
        let lead_us = time_us - frame.arrival_us;
        assert!(lead_us <= 40_000, "lead_us={lead_us} time_ms={time_ms}");
    }
}

/// Sends like Chromium for 40 s, and no frames from 8 s for `outage_ms`. The RTP time of the audio
/// pauses meanwhile if `is_paused`; otherwise all later frames are delayed. Returns the stream index,
/// capture time, timestamp and added delay of each frame, in ms. Video, if any, returns `video_lag_ms` later.
fn map_frames_after_outage(
    video_lag_ms: Option<i64>,
    outage_ms: i64,
    is_paused: bool,
) -> Vec<[i64; 4]> {
    let (mut synchronizer, mut reports) = (Synchronizer::new(true), [None; 2]);
    let mut pipeline = IngestPipeline::with_independent_streams();
    pipeline.set_streams(&[Codec::Opus.into(), Codec::Opus.into()], SessionTimestamp(0));
    let mut frames = Vec::new();
    for arrival_ms in (0..40_000).step_by(20).filter(|it| !(8_000..8_000 + outage_ms).contains(it))
    {
        let late_ms = if arrival_ms < 8_000 { 0 } else { outage_ms };
        let capture_ms = if is_paused { arrival_ms } else { arrival_ms - late_ms };
        let has_video =
            video_lag_ms.is_some_and(|it| !(8_000..8_000 + outage_ms + it).contains(&arrival_ms));
        for index in 0..=usize::from(has_video) {
            let rtp_timestamp = 48 * [arrival_ms - late_ms, capture_ms][index] as u32;
            if capture_ms % [5_000, 1_000][index] == 900 {
                let wall_clock_us = (1_000_000 + capture_ms) * 1000;
                reports[index] = Some(SenderReport { wall_clock_us, rtp_timestamp });
            }
            let (is_audio, arrival_us, report) = (index == 0, arrival_ms * 1000, reports[index]);
            let frame =
                RtpFrameTime { is_audio, arrival_us, rtp_timestamp, clock_rate: 48_000, report };
            let time_us = synchronizer.map_frame(index, frame);
            if let Some(duration_us) = synchronizer.take_assumed_pause_us(index) {
                pipeline.handle_assumed_pause(index, duration_us);
            }
            let now = SessionTimestamp(60_000_000 + arrival_us.cast_unsigned());
            let source = build_frame(index, time_us, build_payload(Codec::Opus, 1));
            let mapped = pipeline.handle_frame(now, source).unwrap().unwrap();
            let timestamp_ms = mapped.timestamp.0.cast_signed() / 1000 - 60_000;
            let delay_ms = mapped.added_delay.as_millis() as i64;
            frames.push([index as i64, capture_ms, timestamp_ms, delay_ms]);
        }
    }
    frames
}

#[test]
fn audio_that_resumes_with_or_before_the_video_is_on_time_once_that_has_resumed() {
    for lag_ms in [0, 1_300, 2_000] {
        for pause_ms in [500, 1_500, 4_000, 15_000] {
            let frames = map_frames_after_outage(Some(lag_ms), pause_ms, true);
            for frame @ [_, capture_ms, timestamp_ms, _] in frames {
                let is_detecting = (0..200 + lag_ms).contains(&(capture_ms - 8_000 - pause_ms));
                assert!(
                    is_detecting || (timestamp_ms - capture_ms).abs() < 100,
                    "lag_ms={lag_ms} pause_ms={pause_ms} frame={frame:?}"
                );
            }
        }
    }
}

#[test]
fn a_pause_of_the_audio_clock_delays_no_clear_after_the_next_report() {
    for (video_lag_ms, shortest_ms) in [(None, 140), (Some(0), 220), (Some(1_300), 220)] {
        for pause_ms in [shortest_ms, 500, 1_500, 4_000, 7_900, 15_000] {
            let frames = map_frames_after_outage(video_lag_ms, pause_ms, true);
            for frame @ [_, capture_ms, timestamp_ms, delay_ms] in frames {
                assert!(
                    capture_ms < 15_000 + pause_ms || delay_ms == 0 && timestamp_ms == capture_ms,
                    "video_lag_ms={video_lag_ms:?} pause_ms={pause_ms} frame={frame:?}"
                );
            }
        }
    }
}

#[test]
fn a_delay_of_all_streams_is_no_pause() {
    for video_lag_ms in [None, Some(0), Some(1_300)] {
        for outage_ms in [220, 500, 1_500, 4_000, 15_000] {
            let frames = map_frames_after_outage(video_lag_ms, outage_ms, false);
            let exposed = frames.iter().find(|it| it[2] - it[3] > it[1] + 80);
            assert_eq!(exposed, None, "video_lag_ms={video_lag_ms:?} outage_ms={outage_ms}");
        }
    }
}

#[test]
fn media_lines_may_give_one_payload_type_different_h264_profiles() {
    let mut offer = build_offer(&[("video", 96, "H264/90000"); 2]);
    let ids = ["64000d", "42c00d"];
    for (mid, id) in ids.iter().enumerate() {
        let line = format!("a=mid:{mid}\r\n");
        let parameters = format!("a=fmtp:96 packetization-mode=1;profile-level-id={id}\r\n");
        offer = offer.replace(&line, &format!("{line}{parameters}"));
    }
    let (receiver, answer) = create_answer(&offer);
    assert_eq!(receiver.list_streams(), [Codec::H264.into(), Codec::H264.into()]);
    for (id, section) in ids.iter().zip(answer.split("\nm=").skip(1)) {
        assert!(section.starts_with("video 9 UDP/TLS/RTP/SAVPF 96\r"), "{answer}");
        assert!(section.contains(&format!("profile-level-id={id}")), "{answer}");
    }
}

#[test]
fn an_encoder_may_start_to_mark_each_slice_in_mid_stream() {
    const LATER_SLICE: &[u8] = b"\x41\x40\x21";
    let (mut assembler, now) = (PictureAssembler::default(), Instant::now());
    assembler.handle_part(now, 0, 0, &join_units(&[SPS, PPS, IDR_SLICE]));
    assembler.handle_part(now, 1, 1, &join_units(&[PREDICTED_SLICE, LATER_SLICE]));
    for slice in [PREDICTED_SLICE, LATER_SLICE] {
        assembler.handle_part(now, 2, 2, &join_units(&[slice]));
    }
    assembler.handle_part(now, 3, 3, &join_units(&[PREDICTED_SLICE]));
    let whole = Ok((2, join_units(&[PREDICTED_SLICE, LATER_SLICE]).to_vec()));
    assert_eq!(assembler.frames[2..], [whole]);
}

#[test]
fn a_backlog_whose_reports_show_a_pause_states_its_delay_and_is_reverted() {
    for late_index in 0..2 {
        // One stream stalls for 1.5 s, and catches up at twice real time.
        let compute_arrival_ms = |index: usize, time_ms: i64| {
            let is_late = index == late_index && time_ms >= 8_000;
            if is_late { time_ms.max(9_500 + (time_ms - 8_000) / 2) } else { time_ms }
        };
        let times_ms = (0..20_000).step_by(20);
        let mut schedule = Vec::from_iter(times_ms.flat_map(|time_ms| {
            [0, 1].map(|index| (compute_arrival_ms(index, time_ms), index, time_ms))
        }));
        schedule.sort_unstable();
        let (mut synchronizer, mut reports) = (Synchronizer::new(false), [None::<SenderReport>; 2]);
        let mut pauses_us = [0; 2];
        for (arrival_ms, index, time_ms) in schedule {
            let (rtp_timestamp, wall_clock_us) =
                (time_ms as u32 * 48, (1_000_000 + arrival_ms) * 1000);
            if reports[index].is_none_or(|it| wall_clock_us - it.wall_clock_us >= 1_000_000) {
                reports[index] = Some(SenderReport { wall_clock_us, rtp_timestamp });
            }
            let frame = RtpFrameTime {
                is_audio: index == 0,
                arrival_us: arrival_ms * 1000,
                rtp_timestamp,
                clock_rate: 48_000,
                report: reports[index],
            };
            let shift_us = synchronizer.map_frame(index, frame) - time_ms * 1000;
            pauses_us[index] =
                synchronizer.take_assumed_pause_us(index).unwrap_or(pauses_us[index]);
            let label = format!(
                "shift_us={shift_us} index={index} late_index={late_index} time_ms={time_ms}"
            );
            assert!(shift_us <= pauses_us[index] + 5_000, "{label}");
            assert!(shift_us >= -5_000, "{label}");
            assert!(time_ms < 12_000 || shift_us <= 45_000, "{label}");
        }
    }
}

#[test]
fn an_offer_with_rtx_does_not_make_its_reports_trusted() {
    let offer = build_offer(&[("video", 96, "H264/90000")]).replace("SAVPF 96", "SAVPF 96 97")
        + "a=rtpmap:97 rtx/90000\r\na=fmtp:97 apt=96\r\n";
    assert!(!reports_capture_time(&offer));
    let extension = "a=extmap:7 http://www.webrtc.org/experiments/rtp-hdrext/video-timing\r\n";
    assert!(reports_capture_time(&(offer + extension)));
}

#[test]
fn a_step_that_follows_a_late_first_picture_is_no_delay() {
    let (mut synchronizer, mut reports) = (Synchronizer::new(false), [None; 2]);
    let mut schedule = Vec::from_iter(
        (0..6_000_i64)
            .step_by(20)
            .flat_map(|time_ms| [(time_ms, 0, time_ms), (time_ms.max(600), 1, time_ms)]),
    );
    schedule.sort_unstable();
    let mut shifts_us = [0; 2];
    for (arrival_ms, index, time_ms) in schedule {
        let rtp_timestamp = time_ms as u32 * 48;
        if time_ms % 1_000 == 900 {
            let wall_clock_us = (1_000_000 + arrival_ms) * 1000;
            reports[index] = Some(SenderReport { wall_clock_us, rtp_timestamp });
        }
        let (is_audio, arrival_us, report) = (index == 0, arrival_ms * 1000, reports[index]);
        let frame =
            RtpFrameTime { is_audio, arrival_us, rtp_timestamp, clock_rate: 48_000, report };
        shifts_us[index] = synchronizer.map_frame(index, frame) - time_ms * 1000;
        assert_eq!(synchronizer.take_assumed_pause_us(index), None, "time_ms={time_ms}");
    }
    assert!((shifts_us[0] - shifts_us[1]).abs() <= 5_000, "shifts_us={shifts_us:?}");
}

#[test]
fn the_first_picture_with_several_marked_slices_is_whole() {
    let (mut assembler, now) = (PictureAssembler::default(), Instant::now());
    assembler.handle_part(now, 0, 0, &join_units(&[SPS, PPS, IDR_SLICE]));
    for slice in [PREDICTED_SLICE, b"\x41\x40\x21"] {
        assembler.handle_part(now, 1, 1, &join_units(&[slice]));
    }
    let truncated = Ok((1, join_units(&[PREDICTED_SLICE]).to_vec()));
    assert!(!assembler.frames.contains(&truncated), "a truncated picture is emitted");
    assembler.handle_part(now, 2, 2, &join_units(&[PREDICTED_SLICE]));
    let whole = Ok((1, join_units(&[PREDICTED_SLICE, b"\x41\x40\x21"]).to_vec()));
    assert_eq!(assembler.frames[1..], [whole]);
}

#[test]
fn only_libwebrtc_gets_a_limit_for_each_stream_below_the_greatest_bitrate() {
    let offer = build_offer(&[("video", 96, "H264/90000\na=fmtp:96 packetization-mode=1"); 2]);
    let extension = "a=extmap:7 http://www.webrtc.org/experiments/rtp-hdrext/video-timing\r\n";
    let list_limits = |offer: &str, bitrates_bps: [u64; 2]| {
        let (receiver, answer) = create_answer(offer);
        let answer = receiver.limit_stream_bitrates(&answer, &bitrates_bps.map(Some));
        let has_limit = |section: &str| {
            section.contains("\r\nb=AS:0\r\n") && section.contains(";x-google-max-bitrate=150\r\n")
        };
        assert_eq!(answer.matches("b=AS").count(), answer.matches("x-google-max").count());
        Vec::from_iter(answer.split("m=video").skip(1).map(has_limit))
    };
    assert_eq!(list_limits(&offer, [900_000, 150_000]), [false, false]);
    let offer = offer + extension;
    assert_eq!(list_limits(&offer, [900_000, 150_000]), [false, true]);
    assert_eq!(list_limits(&offer, [150_000, 900_000]), [true, false]);
    assert_eq!(list_limits(&offer, [150_000, 150_000]), [false, false]);
}

/// Sends like Chromium, whose audio pauses three times for 2 s, every 2.5 s from 8 s on. Its reports
/// extrapolate the RTP time through a pause. Returns the first time at which a stream has an error.
fn find_error_after_repeated_pauses(
    pauses_video: bool,
    report_interval_ms: i64,
    report_phase_ms: i64,
) -> Option<(i64, usize, i64)> {
    let (mut synchronizer, mut reports) = (Synchronizer::new(true), [None; 2]);
    let ends_ms = [10_000, 12_500, 15_000];
    for time_ms in (0..30_000).step_by(20) {
        let paused_ms = 2_000 * ends_ms.iter().filter(|end_ms| **end_ms <= time_ms).count() as i64;
        let is_near_end = |range: std::ops::Range<i64>| {
            ends_ms.iter().any(|end_ms| range.contains(&(time_ms - end_ms)))
        };
        for (index, rtp_ms) in [time_ms - paused_ms, time_ms].into_iter().enumerate() {
            let (is_audio, rtp_timestamp) = (index == 0, 48 * rtp_ms as u32);
            if (time_ms + report_phase_ms) % [report_interval_ms, 1_000][index] == 0 {
                let wall_clock_us = (1_000_000 + time_ms) * 1000;
                reports[index] = Some(SenderReport { wall_clock_us, rtp_timestamp });
            }
            if is_near_end(-2_000..0) && (is_audio || pauses_video) {
                continue;
            }
            let (arrival_us, report) = (time_ms * 1000, reports[index]);
            let frame =
                RtpFrameTime { is_audio, arrival_us, rtp_timestamp, clock_rate: 48_000, report };
            let error_us = synchronizer.map_frame(index, frame) - arrival_us;
            if error_us.abs() > 20_000 && !(is_audio && is_near_end(0..120)) {
                return Some((time_ms, index, error_us));
            }
        }
    }
    None
}

#[test]
fn repeated_pauses_of_the_audio_clock_keep_lip_sync() {
    for pauses_video in [false, true] {
        for interval_ms in [1_000, 2_600, 5_000, 7_400] {
            for phase_ms in (0..interval_ms).step_by(20) {
                assert_eq!(
                    find_error_after_repeated_pauses(pauses_video, interval_ms, phase_ms),
                    None,
                    "pauses_video={pauses_video} interval_ms={interval_ms} phase_ms={phase_ms}"
                );
            }
        }
    }
}

#[test]
fn repeated_pauses_of_all_streams_add_no_delay() {
    for (pause_ms, video_delay_ms) in [(250, 40), (400, 40), (2_000, 0), (2_000, 40), (2_000, 200)]
    {
        let mut synchronizer = Synchronizer::new(true);
        let mut pipeline = IngestPipeline::with_independent_streams();
        pipeline.set_streams(&[Codec::Opus.into(), Codec::Opus.into()], SessionTimestamp(0));
        let ends_ms = [0, 1, 2].map(|index| 10_000 + index * (pause_ms + 500));
        let mut dropped_count = 0;
        for time_ms in (0..20_000_i64).step_by(10) {
            let paused_ms = pause_ms * ends_ms.iter().filter(|it| **it <= time_ms).count() as i64;
            let now = SessionTimestamp(60_000_000 + time_ms.cast_unsigned() * 1000);
            for (index, rtp_ms, delay_ms) in
                [(0, time_ms - paused_ms, 0), (1, time_ms, video_delay_ms)]
            {
                if ends_ms.iter().any(|end_ms| (-pause_ms..delay_ms).contains(&(time_ms - end_ms)))
                {
                    continue;
                }
                let (is_audio, arrival_us, rtp_timestamp) =
                    (index == 0, time_ms * 1000, 48 * rtp_ms as u32);
                let time = RtpFrameTime {
                    is_audio,
                    arrival_us,
                    rtp_timestamp,
                    clock_rate: 48_000,
                    report: None,
                };
                let time_us = synchronizer.map_frame(index, time);
                if synchronizer.is_resuming(index) {
                    dropped_count += 1;
                    continue;
                }
                let frame = build_frame(index, time_us, build_payload(Codec::Opus, 1));
                let timestamp = pipeline.handle_frame(now, frame).unwrap().unwrap().timestamp;
                assert!(
                    time_ms < ends_ms[2] + 2_000 || timestamp.0.abs_diff(now.0) < 100_000,
                    "pause_ms={pause_ms} video_delay_ms={video_delay_ms} time_ms={time_ms}"
                );
            }
        }
        assert!(dropped_count * 10 <= 3 * (100 + video_delay_ms), "dropped_count={dropped_count}");
    }
}
