use super::*;

const LATER_IDR_SLICE: &[u8] = b"\x65\x01\xe2\x22";

/// Sends arbitrary video PES packets to a demuxer.
struct Source {
    demuxer: Demuxer,
    writer: PesWriter,
}

impl Source {
    fn new() -> Self {
        let mut demuxer = Demuxer::new(Framing::ByteStream);
        demuxer.handle_input(&mux_frames(&[Codec::H264], &[])).unwrap();
        Self { demuxer, writer: PesWriter::default() }
    }

    fn send_part(&mut self, time_us: Option<i64>, payload: &[u8]) -> Vec<SourceEvent> {
        let input = self.writer.write_packet(0, time_us.map(|time| [time; 2]), true, payload);
        self.demuxer.handle_input(&input).unwrap()
    }

    fn send_clock(&mut self, time_us: i64) -> Vec<SourceEvent> {
        let mut input = Vec::new();
        Muxer::default().write_clock(time_us, false, &mut input);
        self.demuxer.handle_input(&input).unwrap()
    }

    /// Only the first part has a PTS.
    fn send_picture(&mut self, frame: &SourceFrame, part_bytes: usize) -> Vec<SourceEvent> {
        let mut time_us = Some(frame.decode_time_us);
        frame
            .payload
            .chunks(part_bytes)
            .flat_map(|part| self.send_part(time_us.take(), part))
            .collect()
    }
}

fn build_pictures(body_sizes: &[usize]) -> Vec<SourceFrame> {
    let payloads = body_sizes.iter().map(|size| build_payload(Codec::H264, *size));
    payloads.zip(0..).map(|(payload, index)| build_frame(0, index * 20_000, payload)).collect()
}

fn to_events(frames: &[SourceFrame]) -> Vec<SourceEvent> {
    frames.iter().cloned().map(SourceEvent::Frame).collect()
}

#[test]
fn pictures_split_by_size_are_joined_also_after_many_that_were_not() {
    let frames = build_pictures(&[3_000, 100, 200, 2_000, 150_000, 100, 70_000, 100]);
    for part_bytes in [50, 1_000, 4_000, 65_000] {
        let mut source = Source::new();
        let events = frames.iter().flat_map(|frame| source.send_picture(frame, part_bytes));
        assert!(Vec::from_iter(events) == to_events(&frames[..7]), "part_bytes={part_bytes}");
        assert_eq!(source.demuxer.finish_input(), [], "the last picture may lack a part");
    }
}

#[test]
fn pictures_split_at_slices_are_joined_and_a_lost_part_costs_the_whole_picture() {
    let parts = [join_units(&[DELIMITER, SPS, PPS, IDR_SLICE]), join_units(&[LATER_IDR_SLICE])];
    for repeats_time in [false, true] {
        let (mut source, mut events) = (Source::new(), Vec::new());
        for number in 0..16 {
            let time_us = (number % 2 == 0 || repeats_time).then_some(number / 2 * 20_000);
            if [3, 10].contains(&number) {
                source.writer.packet_counts[0] += 1;
            } else {
                events.extend(source.send_part(time_us, &parts[number as usize % 2]));
            }
        }
        assert!(events.contains(&build_video_loss(LossCause::MissingPackets)));
        // Part 10 could also have been a third part of picture 4.
        let expected =
            [0, 2, 3, 6].map(|index| build_frame(0, index * 20_000, parts.concat().into()));
        assert_eq!(select_frames(events), expected, "repeats_time={repeats_time}");
    }
}

#[test]
fn a_later_slice_continues_its_picture_although_it_has_the_time_of_the_next() {
    let parts = [join_units(&[DELIMITER, SPS, PPS, IDR_SLICE]), join_units(&[LATER_IDR_SLICE])];
    let (mut source, mut events) = (Source::new(), Vec::new());
    for time_us in [0, 20_000, 40_000] {
        events.extend(source.send_part(Some(time_us), &parts[0]));
        events.extend(source.send_part(Some(time_us + 20_000), &parts[1]));
    }
    let expected = [0, 20_000].map(|time_us| build_frame(0, time_us, parts.concat().into()));
    assert_eq!(events, to_events(&expected));
}

#[test]
fn a_packet_may_end_one_picture_and_start_the_next() {
    let (frames, mut source) = (build_pictures(&[500; 4]), Source::new());
    let (mut remainder, mut events) = (&[][..], Vec::new());
    for frame in &frames {
        let payload = [remainder, &frame.payload[..200]].concat();
        events.extend(source.send_part(Some(frame.decode_time_us), &payload));
        remainder = &frame.payload[200..];
    }
    assert_eq!(events, to_events(&frames[..3]));
}

#[test]
fn the_first_split_picture_is_complete_after_larger_ones_that_were_not_split() {
    let frames = build_pictures(&[9_000, 70_000, 500, 4_000, 500, 500]);
    let (mut source, mut events) = (Source::new(), Vec::new());
    for (index, frame) in frames.iter().enumerate() {
        events.extend(source.send_picture(frame, if index < 3 { usize::MAX } else { 1_000 }));
    }
    assert!(events == to_events(&frames[..5]));
}

#[test]
fn every_picture_from_ffmpeg_ends_before_the_next_one_starts() {
    // The packet of 70 kB has no length.
    let (frames, mut source) =
        (build_pictures(&[9_000, 500, 9_000, 70_000, 30_000]), Source::new());
    source.demuxer.handle_input(&build_ffmpeg_service_table()).unwrap();
    for frame in frames.chunks(1) {
        assert_eq!(source.send_picture(&frame[0], usize::MAX), to_events(frame));
    }
}

#[test]
fn a_still_picture_is_released_once_the_clock_of_the_input_has_passed_it() {
    let (frames, mut source) = (build_pictures(&[500]), Source::new());
    assert_eq!(source.send_clock(-200_000), []);
    assert_eq!(source.send_picture(&frames[0], usize::MAX), []);
    assert_eq!(source.send_clock(-50_000), []);
    assert_eq!(source.send_clock(50_000), to_events(&frames));
    let events = source.send_part(None, &join_units(&[LATER_IDR_SLICE, DELIMITER]));
    assert_eq!(events, [build_video_loss(LossCause::LateRemainder)]);
}

#[test]
fn parameter_sets_in_a_packet_without_times_join_the_next_picture() {
    let mut source = Source::new();
    let parts = [join_units(&[SPS, PPS]), join_units(&[DELIMITER, IDR_SLICE])];
    source.send_part(Some(0), &build_payload(Codec::H264, 10));
    source.send_part(None, &parts[0]);
    source.send_part(Some(70_000), &parts[1]);
    let events = source.send_part(Some(90_000), &parts[1]);
    assert_eq!(events, to_events(&[build_frame(0, 70_000, parts.concat().into())]));
}

#[test]
fn parts_beyond_the_frame_limit_are_discarded() {
    let (frames, mut source) = (build_pictures(&[MAX_FRAME_BYTES, 10, 10]), Source::new());
    let events = frames.iter().flat_map(|frame| source.send_picture(frame, 60_000));
    assert_eq!(
        Vec::from_iter(events),
        [build_video_loss(LossCause::OversizedFrame), SourceEvent::Frame(frames[1].clone())]
    );
}
