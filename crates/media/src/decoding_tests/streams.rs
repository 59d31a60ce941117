//! Streams as their muxers write them.

use super::*;

fn assert_stream_intact(stream: &[u8]) {
    let mut expected = decode_frames(stream);
    let ingest = Ingest::receive_in_real_time(stream);
    let is_skew = |warning: &IngestWarning| matches!(warning, IngestWarning::StreamSkew { .. });
    assert!(ingest.warnings.iter().all(is_skew), "warnings={:?}", ingest.warnings);
    // The end of the input does not prove that the last picture of a splitting muxer is complete.
    let picture_count = ingest.published.iter().filter(|frame| frame.stream_index == 0).count();
    assert!(picture_count + 1 >= expected[0].len(), "picture_count={picture_count}");
    expected[0].truncate(picture_count);
    assert_intact(&ingest.published, &expected);
}

#[test]
fn streams_from_ffmpeg_arrive_intact() {
    require_program!("ffmpeg");
    for options in [
        "",
        "-c:a libopus -ac 2 -tune zerolatency -pes_payload_size 0",
        "-b:a 24k -ar 44100 -muxdelay 1.4",
        "-b:a 16k -pes_payload_size 60000 -muxdelay 3 -tune zerolatency",
        "-b:v 300k -maxrate 300k -bufsize 300k -nal-hrd cbr -muxrate 1M -slices 3",
        "-flags +ildct -s 160x96 -omit_video_pes_length 0 -metadata service_provider=other",
        "-af aformat=channel_layouts=5.1(side)",
        "-af aformat=channel_layouts=2.1",
        "-s 320x180 -level 1.0",
        "-level 1.0 -refs 16",
    ] {
        eprintln!("options={options:?}");
        assert_stream_intact(&encode_clip(options));
    }
}

#[test]
fn streams_from_gstreamer_arrive_intact() {
    require_program!("gst-launch-1.0");
    let x264 = "x264enc threads=1 key-int-max=25";
    for (video, audio) in [
        (format!("{x264} bframes=2 ! video/x-h264,profile=high"), "voaacenc ! aacparse"),
        (
            format!(
                "{x264} tune=zerolatency option-string=slices=3 ! h264parse ! video/x-h264,alignment=nal"
            ),
            "opusenc",
        ),
        ("openh264enc gop-size=25 ! h264parse".into(), "voaacenc ! aacparse"),
    ] {
        let command = format!(
            "gst-launch-1.0 -q mpegtsmux name=muxer ! fdsink
            videotestsrc pattern=ball num-buffers=100
            ! video/x-raw,format=I420,width=160,height=96,framerate=25/1 ! {video} ! queue ! muxer.
            audiotestsrc num-buffers=200 samplesperbuffer=960
            ! audio/x-raw,rate=48000,channels=2 ! {audio} ! queue ! muxer."
        );
        eprintln!("video={video:?} audio={audio:?}");
        assert_stream_intact(&run_tool(&command, &[]).0);
    }
}

#[test]
fn pictures_that_are_missing_without_a_packet_loss_end_their_group() {
    require_program!("ffmpeg");
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[crate::codec::Codec::H264.into()], SessionTimestamp(0));
    let frames = select_frames(demux_frames(&encode_clip("-tune zerolatency -an")));
    let mut withheld_indexes = Vec::new();
    for (index, frame) in frames.into_iter().enumerate().filter(|(index, _)| index / 5 != 6) {
        let now = SessionTimestamp((SESSION_START_US + frame.decode_time_us).cast_unsigned());
        if pipeline.handle_frame(now, frame).unwrap().is_none() {
            withheld_indexes.push(index);
        }
        assert_eq!(pipeline.take_warning().is_some(), index == 35, "index={index}");
    }
    assert_eq!(withheld_indexes, Vec::from_iter(35..50));
}

#[test]
fn codecs_without_a_stream_type_are_refused_or_reported() {
    require_program!("ffmpeg");
    let events = demux_frames(&encode_clip("-t 0.5 -c:v ffv1"));
    let SourceEvent::Streams(streams) = &events[0] else { panic!("event={:?}", events[0]) };
    assert!(streams.iter().any(|stream| stream.kind == TrackKind::Video && stream.codec.is_err()));

    let warning = IngestWarning::UnknownStream { pid: 0x101, stream_type: 6 };
    assert!(
        demux_frames(&encode_clip("-t 0.5 -c:a flac")).contains(&SourceEvent::Warning(warning))
    );
}

#[test]
fn a_later_reader_decodes_intra_refresh_and_open_gops() {
    require_program!("ffmpeg");
    let hash_pictures = |stream: &[u8]| {
        let command = "ffmpeg -v error -f mpegts -i - -map 0:v -fps_mode passthrough -f framecrc -";
        let lines = String::from_utf8(run_tool(command, stream).0).unwrap();
        Vec::from_iter(lines.lines().filter_map(|line| Some(line.split(',').nth(5)?.to_owned())))
    };
    for options in ["-tune zerolatency -intra-refresh 1", "-x264-params open-gop=1:b-adapt=0"] {
        let clip = encode_clip(&format!("{options} -g 24 -pes_payload_size 0"));
        let frames = Ingest::receive_in_real_time(&clip).published;
        let pictures = hash_pictures(&write_output(&frames[30..], |_| None));
        assert!(pictures.len() >= 50, "picture_count={} for {options:?}", pictures.len());
        assert!(hash_pictures(&clip).ends_with(&pictures), "options={options:?}");
    }
}

#[test]
fn no_picture_is_published_between_an_unreported_loss_and_the_next_keyframe() {
    require_program!("ffmpeg");
    // `frame_num` wraps at 16, and does not advance after a B-frame.
    for (b_frame_count, lost_indexes) in [(1, 11..12), (0, 10..25), (0, 10..26), (1, 10..42)] {
        let clip = encode_clip(&format!("-an -g 50 -bf {b_frame_count} -b_strategy 0"));
        let mut pipeline = IngestPipeline::with_lossy_transport();
        pipeline.set_streams(&[crate::codec::Codec::H264.into()], SessionTimestamp(0));
        let frames = (0..).zip(select_frames(demux_frames(&clip)));
        for (index, frame) in frames.filter(|(index, _)| !lost_indexes.contains(index)) {
            let now = SessionTimestamp((SESSION_START_US + index * 40_000).cast_unsigned());
            let is_withheld = pipeline.handle_frame(now, frame).unwrap().is_none();
            let expected = (lost_indexes.end..50).contains(&index);
            assert_eq!(is_withheld, expected, "index={index} lost_indexes={lost_indexes:?}");
        }
    }
}

#[test]
fn a_second_outage_that_wraps_frame_num_is_a_loss_too() {
    require_program!("ffmpeg");
    let mut pipeline = IngestPipeline::with_lossy_transport();
    pipeline.set_streams(&[crate::codec::Codec::H264.into()], SessionTimestamp(0));
    let frames = (0..).zip(select_frames(demux_frames(&encode_clip("-an -g 50 -bf 0"))));
    for (index, frame) in frames.filter(|(index, _)| !(10..26).contains(&(index % 50))) {
        let now = SessionTimestamp((SESSION_START_US + index * 40_000).cast_unsigned());
        let is_withheld = pipeline.handle_frame(now, frame).unwrap().is_none();
        assert_eq!(is_withheld, index % 50 >= 26, "index={index}");
    }
}

#[test]
fn recurring_pauses_of_the_video_over_udp_are_no_losses() {
    require_program!("ffmpeg");
    let pauses = "-t 8 -g 1000 -force_key_frames 2 -fps_mode passthrough -pes_payload_size 0 \
        -vf select=not(between(mod(n\\,50)\\,10\\,25))";
    // Without audio, only the tables show a pause, and the first one counts as a loss.
    for (options, expected_count) in [("-bf 0", 0), ("-bf 2", 0), ("-bf 0 -an", 24)] {
        let clip = encode_clip(&format!("{pauses} {options}"));
        let (mut demuxer, mut pipeline) =
            (Demuxer::new(Framing::Datagrams), IngestPipeline::with_lossy_transport());
        let mut withheld_count = 0;
        for event in clip.chunks(188).flat_map(|packet| demuxer.handle_input(packet).unwrap()) {
            match event {
                SourceEvent::Streams(list) => pipeline.set_streams(&list, SessionTimestamp(0)),
                SourceEvent::Continuity { stream_index, decode_time_us } => {
                    pipeline.handle_continuity(stream_index, decode_time_us);
                }
                SourceEvent::Frame(frame) => {
                    let now =
                        SessionTimestamp((SESSION_START_US + frame.decode_time_us).cast_unsigned());
                    withheld_count +=
                        u32::from(pipeline.handle_frame(now, frame).unwrap().is_none());
                }
                _ => {}
            }
        }
        assert_eq!(withheld_count, expected_count, "options={options:?}");
    }
}

#[test]
fn a_muxer_that_drops_15_pictures_ends_their_group() {
    require_program!("ffmpeg");
    check_dropped_pictures(15);
}

#[test]
fn a_muxer_that_drops_a_multiple_of_16_pictures_ends_their_group() {
    require_program!("ffmpeg");
    [16, 32].into_iter().for_each(check_dropped_pictures);
}

/// Returns the indexes of the withheld pictures, on a reliable transport.
fn list_withheld_pictures(frames: impl Iterator<Item = (i64, SourceFrame)>) -> Vec<i64> {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[crate::codec::Codec::H264.into()], SessionTimestamp(0));
    let withheld = frames.filter(|(_, frame)| {
        let now = SessionTimestamp((SESSION_START_US + frame.decode_time_us).cast_unsigned());
        pipeline.handle_frame(now, frame.clone()).unwrap().is_none()
    });
    withheld.map(|(index, _)| index).collect()
}

#[test]
fn a_muxer_that_drops_many_pictures_with_b_frames_ends_their_group() {
    require_program!("ffmpeg");
    let frames = select_frames(demux_frames(&encode_clip("-an -g 1000 -bf 2 -b_strategy 0")));
    for end_index in 26..70 {
        let kept = (0..).zip(frames.clone()).filter(|(index, _)| !(10..end_index).contains(index));
        assert_eq!(list_withheld_pictures(kept), Vec::from_iter(end_index..frames.len() as i64));
    }
}

#[test]
fn a_pause_before_a_keyframe_is_no_loss_among_its_b_frames() {
    require_program!("ffmpeg");
    let clip = encode_clip(
        "-an -t 6 -g 1000 -bf 2 -force_key_frames 2,4 -fps_mode passthrough \
        -vf select=lt(mod(n\\,50)\\,25)",
    );
    assert_eq!(list_withheld_pictures((0..).zip(select_frames(demux_frames(&clip)))), [0; 0]);
}

#[test]
fn pauses_of_any_length_are_no_losses_once_the_frame_rate_has_varied() {
    require_program!("ffmpeg");
    for b_frame_count in [0, 2] {
        let clip = encode_clip(&format!(
            "-an -t 8 -g 1000 -bf {b_frame_count} -fps_mode passthrough \
            -vf select=not(eq(n\\,8)+between(n\\,20\\,35)+between(n\\,60\\,91))"
        ));
        assert_eq!(list_withheld_pictures((0..).zip(select_frames(demux_frames(&clip)))), [0; 0]);
    }
}

#[test]
fn a_drop_that_wraps_frame_num_at_a_variable_frame_rate_names_the_stale_references() {
    require_program!("ffmpeg");
    for options in ["-bf 0 -refs 1", "-bf 0 -refs 3", "-bf 2 -b_strategy 0"] {
        let clip = encode_clip(&format!(
            "-an -t 6 -g 1000 {options} -fps_mode passthrough -vf select=not(eq(n\\,8))"
        ));
        let frames = select_frames(demux_frames(&clip));
        for end_index in 31..100 {
            let mut pipeline = IngestPipeline::default();
            pipeline.set_streams(&[crate::codec::Codec::H264.into()], SessionTimestamp(0));
            for index in (0..30).chain([end_index]) {
                let frame = frames[index].clone();
                let gap_us = frame.decode_time_us - frames[29].decode_time_us;
                let now = SessionTimestamp((SESSION_START_US + frame.decode_time_us) as u64);
                let frame = pipeline.handle_frame(now, frame).unwrap();
                let age_us = frame.map(|it| it.stale_reference_age.map(|it| it.as_micros() as i64));
                match age_us {
                    _ if index < 30 => assert_eq!(age_us, Some(None)),
                    // A drop of pictures to which none refers leaves the references intact.
                    Some(None) => assert!(end_index < 33, "end_index={end_index} {options}"),
                    Some(Some(age_us)) => assert!(age_us > gap_us - 200_000),
                    None => {}
                }
            }
        }
    }
}

fn check_dropped_pictures(lost_count: i64) {
    let frames = select_frames(demux_frames(&encode_clip("-g 50 -bf 0 -pes_payload_size 0")));
    let start_us = frames.iter().find(|frame| frame.stream_index == 0).unwrap().decode_time_us;
    for has_audio in [true, false] {
        let mut pipeline = IngestPipeline::default();
        let streams = [crate::codec::Codec::H264.into(), crate::codec::Codec::Aac.into()];
        pipeline.set_streams(&streams, SessionTimestamp(0));
        for frame in frames.iter().filter(|frame| has_audio || frame.stream_index == 0) {
            let index = (frame.decode_time_us - start_us) / 40_000;
            if !(10..10 + lost_count).contains(&index) {
                let now =
                    SessionTimestamp((SESSION_START_US + frame.decode_time_us).cast_unsigned());
                let is_withheld = pipeline.handle_frame(now, frame.clone()).unwrap().is_none();
                let expected = frame.stream_index == 0 && (10..50).contains(&index);
                assert_eq!(is_withheld, expected, "index={index} lost_count={lost_count}");
            }
        }
    }
}

#[test]
fn a_pause_of_the_video_beside_batched_audio_is_no_loss_on_a_reliable_transport() {
    require_program!("ffmpeg");
    let clip = encode_clip(
        "-t 30 -g 1000 -b:a 48k -b_strategy 0 -vf fps=60,select=lt(mod(n\\,73)\\,40) -fps_mode passthrough -enc_time_base 1:60",
    );
    let mut pipeline = IngestPipeline::default();
    for event in demux_frames(&clip) {
        if let SourceEvent::Streams(streams) = event {
            pipeline.set_streams(&streams, SessionTimestamp(0));
        } else if let SourceEvent::Frame(frame) = event {
            let now = SessionTimestamp((SESSION_START_US + frame.decode_time_us).cast_unsigned());
            assert!(pipeline.handle_frame(now, frame).unwrap().is_some(), "now={now}");
        }
    }
}

#[test]
fn a_drop_of_published_pictures_that_wraps_frame_num_names_the_stale_references() {
    require_program!("ffmpeg");
    for (b_frame_count, lost_indexes) in
        [(0, 0..0), (3, 0..0), (0, 10..26), (1, 11..43), (3, 9..41)]
    {
        let clip = encode_clip(&format!("-an -g 80 -bf {b_frame_count} -b_strategy 0"));
        let mut inspector = crate::ingest::PictureInspector::default();
        let frames = (0..).zip(select_frames(demux_frames(&clip)));
        for (index, frame) in frames.filter(|(index, _)| !lost_indexes.contains(index)) {
            let picture = inspector.inspect_picture(frame.presentation_time_us, &frame.payload);
            let expected = !lost_indexes.is_empty() && index == lost_indexes.end;
            assert_eq!(picture.stale_reference_age.is_some(), expected, "{index} {lost_indexes:?}");
        }
    }
}

/// Returns the indexes of the pictures that name stale references, if the second IDR picture is lost.
fn list_pictures_after_lost_idr(options: &str) -> (Vec<usize>, usize) {
    let clip = encode_clip(&format!("-an -t 4 -sc_threshold 0 -b_strategy 0 {options}"));
    let mut frames = select_frames(demux_frames(&clip));
    let is_idr = |payload| crate::codec::h264::AccessUnit::parse(payload).is_keyframe();
    let lost_index = (1..frames.len()).find(|index| is_idr(&frames[*index].payload)).unwrap();
    frames.remove(lost_index);
    let mut inspector = crate::ingest::PictureInspector::default();
    let indexes = (0..frames.len()).filter(|index| {
        let frame = &frames[*index];
        let picture = inspector.inspect_picture(frame.presentation_time_us, &frame.payload);
        picture.stale_reference_age.is_some()
    });
    (indexes.collect(), lost_index)
}

#[test]
fn a_dropped_idr_picture_at_which_frame_num_continues_names_the_stale_references() {
    require_program!("ffmpeg");
    for options in ["-bf 0 -g 33", "-bf 1 -g 33", "-bf 2 -b-pyramid none -g 49", "-bf 3 -g 33"] {
        let (indexes, lost_index) = list_pictures_after_lost_idr(options);
        assert_eq!(indexes, [lost_index], "{options}");
    }
}
