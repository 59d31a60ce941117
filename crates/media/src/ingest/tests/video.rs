use trackmesh_protocol::time::SessionTimestamp;

use crate::codec::Codec;
use crate::codec::h264::AccessUnit;
use crate::ingest::{IngestPipeline, IngestWarning, LossCause, TrackFrame};
use crate::test_frames::*;

fn create_pipeline() -> IngestPipeline {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::H264.into()], SessionTimestamp(0));
    pipeline
}

fn send_units(pipeline: &mut IngestPipeline, time_s: u64, units: &[&[u8]]) -> Option<TrackFrame> {
    let now = SessionTimestamp((100 + time_s) * 1_000_000);
    pipeline.handle_frame(now, build_frame(0, now.0.cast_signed(), join_units(units))).unwrap()
}

#[test]
fn every_keyframe_gets_parameter_sets_and_loses_its_filler() {
    let mut pipeline = create_pipeline();
    let filler = b"\x0c\xff\xff\x80";
    for units in
        [&[SPS, PPS, IDR_SLICE][..], &[IDR_SLICE, filler], &[PPS, IDR_SLICE], &[SPS, IDR_SLICE]]
    {
        let frame = send_units(&mut pipeline, 0, units).unwrap();
        assert!(frame.keyframe);
        assert_eq!(frame.payload, join_units(&[DELIMITER, SPS, PPS, IDR_SLICE]));
    }
    assert_eq!(pipeline.take_warning(), None);
}

#[test]
fn parameter_sets_that_came_in_parts_all_precede_each_keyframe() {
    let mut pipeline = create_pipeline();
    let message = b"\x06\x05\x01\x01\x80";
    assert_eq!(send_units(&mut pipeline, 0, &[SPS]), None);
    assert!(send_units(&mut pipeline, 0, &[PPS, IDR_SLICE]).is_some());
    assert!(send_units(&mut pipeline, 0, &[SECOND_PPS, PREDICTED_SLICE]).is_some());
    pipeline.set_streams(&[Codec::H264.into(), Codec::Aac.into()], SessionTimestamp(0));
    assert!(send_units(&mut pipeline, 0, &[PREDICTED_SLICE]).is_some());
    for units in [&[message, IDR_SLICE][..], &[message, SPS, PPS, IDR_SLICE]] {
        let expected = join_units(&[DELIMITER, SPS, PPS, SECOND_PPS, message, IDR_SLICE]);
        assert_eq!(send_units(&mut pipeline, 0, units).unwrap().payload, expected);
    }
}

#[test]
fn video_starts_and_resumes_after_a_loss_at_a_keyframe() {
    let mut pipeline = create_pipeline();
    for _ in 0..2 {
        assert_eq!(send_units(&mut pipeline, 0, &[PREDICTED_SLICE]), None);
        assert!(pipeline.needs_keyframe(0));
        assert!(send_units(&mut pipeline, 0, &[SPS, PPS, IDR_SLICE]).is_some());
        assert!(!send_units(&mut pipeline, 0, &[PREDICTED_SLICE]).unwrap().keyframe);
        assert!(!pipeline.needs_keyframe(0));
        pipeline.handle_data_loss(0, LossCause::MissingPackets);
    }
}

#[test]
fn bytes_after_the_stop_bit_of_an_sps_are_ignored() {
    let sps = [SPS, b"\x01"].concat();
    assert!(send_units(&mut create_pipeline(), 0, &[&sps, PPS, IDR_SLICE]).is_some());
}

#[test]
fn unsuitable_encoder_settings_are_reported() {
    let mut pipeline = create_pipeline();
    assert_eq!(send_units(&mut pipeline, 0, &[IDR_SLICE]), None);
    assert_eq!(pipeline.take_warning(), Some(IngestWarning::MissingParameterSets));
    assert_eq!(send_units(&mut pipeline, 4, &[PREDICTED_SLICE]), None);
    assert_eq!(pipeline.take_warning(), Some(IngestWarning::MissingKeyframe { wait_ms: 4_000 }));
    assert!(send_units(&mut pipeline, 5, &[SPS_YUV444, PPS, IDR_SLICE]).is_some());
    assert_eq!(pipeline.take_warning(), Some(IngestWarning::PixelFormat));
}

#[test]
fn a_recovery_point_gets_parameter_sets_and_ends_a_loss_but_is_no_keyframe() {
    let mut pipeline = create_pipeline();
    send_units(&mut pipeline, 0, &[SPS, PPS, IDR_SLICE]).unwrap();
    pipeline.handle_data_loss(0, LossCause::MissingPackets);
    let frame = send_units(&mut pipeline, 0, &[RECOVERY_POINT, PREDICTED_SLICE]).unwrap();
    assert_eq!(frame.payload, join_units(&[DELIMITER, SPS, PPS, RECOVERY_POINT, PREDICTED_SLICE]));
    assert!(!frame.keyframe);
}

#[test]
fn the_format_is_that_of_the_sps_which_the_picture_uses() {
    let parse_format = |units: &[&[u8]]| AccessUnit::parse(&join_units(units)).parse_format();
    // Baseline profile, with the ID 1.
    let unused_sps = b"\x67\x42\x00\x0a\x56\x9e\x40";
    assert_eq!(parse_format(&[unused_sps, PPS, IDR_SLICE]).unwrap().reorder_depth, 0);
    assert_eq!(parse_format(&[unused_sps, SPS, PPS, IDR_SLICE]).unwrap().reorder_depth, 2);
}
