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
#[should_panic(expected = "the audio ends at the change")]
fn known_issue_a_recording_loses_its_audio_at_a_change_of_codec() {
    let (mut output, mut bytes) = (MpegTsOutput::new(&[TrackKind::Audio]).unwrap(), Vec::new());
    for (time_us, codec) in [(0, crate::codec::Codec::Aac), (21_333, crate::codec::Codec::Opus)] {
        let now = SessionTimestamp(time_us);
        output.handle_frame(now, 0, &build_metadata(now), &build_payload(codec, 10)).unwrap();
        bytes.extend(output.take_output(now));
    }
    // ffmpeg records only the streams of the first program.
    let events = demux_frames(&bytes);
    let programs = events.iter().filter(|event| matches!(event, SourceEvent::Streams(_)));
    assert_eq!(programs.count(), 1, "the audio ends at the change");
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
#[should_panic(expected = "published without its reference")]
fn known_issue_a_second_outage_that_wraps_frame_num_is_missed() {
    let mut pipeline = IngestPipeline::with_lossy_transport();
    pipeline.set_streams(&[crate::codec::Codec::H264.into()], SessionTimestamp(0));
    let frames = (0..).zip(select_frames(demux_frames(&encode_clip("-an -g 50 -bf 0"))));
    for (index, frame) in frames.filter(|(index, _)| !(10..26).contains(&(index % 50))) {
        let now = SessionTimestamp((SESSION_START_US + index * 40_000).cast_unsigned());
        let is_withheld = pipeline.handle_frame(now, frame).unwrap().is_none();
        assert!(index < 76 || is_withheld, "index={index} is published without its reference");
    }
}
