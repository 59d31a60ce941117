use itertools::Itertools;
use trackmesh_media::codec::h264::AccessUnit;
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::stage::{PictureSize, SizeLimit};
use trackmesh_protocol::time::SessionTimestamp;

use super::*;

const FRAME_INTERVAL_US: u32 = 33_333;
const LARGE_SIZE: PictureSize = PictureSize { width: 1280, height: 720 };
const LARGE_OUTPUT: StageOutput = StageOutput {
    rendition: 1,
    max_size: Some(SizeLimit::Area(LARGE_SIZE)),
    size_divisor: 1,
    bitrate_bps: 2_000_000,
    bitrate_percent: 100,
    keyframe_from: None,
};

fn build_source(frame: u32) -> SyntheticPicture {
    SyntheticPicture {
        track: 256,
        frame,
        capture_time_us: i64::from(frame * FRAME_INTERVAL_US),
        frame_interval_us: FRAME_INTERVAL_US,
        rendition: 0,
        size: SOURCE_SIZE,
        reference_frame: (!frame.is_multiple_of(60)).then(|| frame - 1),
        is_transcoded: false,
        hidden_region_count: 0,
    }
}

fn build_job(frame: u32, outputs: &[StageOutput]) -> StageJob {
    let source = build_source(frame);
    StageJob {
        timestamp: SessionTimestamp(source.capture_time_us as u64),
        is_idr: source.reference_frame.is_none(),
        payload: source.encode_payload(1000),
        outputs: outputs.to_vec(),
        ..StageJob::default()
    }
}

fn encode_picture(model: &mut CodecModel, job: &StageJob) -> SyntheticPicture {
    SyntheticPicture::decode_payload(&model.process_job(0, job).0.unwrap()[0].payload).unwrap()
}

#[test]
fn a_payload_is_an_access_unit_in_which_every_changed_byte_is_detected() {
    for picture in [build_source(0), build_source(1)] {
        let payload = picture.encode_payload(400);
        assert_eq!(payload.len(), 400);
        assert_eq!(SyntheticPicture::decode_payload(&payload), Some(picture));
        assert_eq!(AccessUnit::parse(&payload).is_keyframe(), picture.frame == 0);
        for index in 0..payload.len() {
            let mut corrupted = payload.clone();
            corrupted[index] ^= 2;
            assert_eq!(SyntheticPicture::decode_payload(&corrupted), None, "index={index}");
            assert_eq!(SyntheticPicture::decode_payload(&payload[..index]), None, "length={index}");
        }
    }
}

#[test]
fn an_output_has_a_keyframe_at_its_start_on_request_and_at_a_new_size() {
    let requested = StageOutput { keyframe_from: Some(SessionTimestamp(0)), ..LARGE_OUTPUT };
    let halved = StageOutput { size_divisor: 2, ..LARGE_OUTPUT };
    let mut model = CodecModel::default();
    assert_eq!(model.process_job(0, &build_job(0, &[])).0, Ok(Vec::new()));
    let outputs = [LARGE_OUTPUT, LARGE_OUTPUT, requested, LARGE_OUTPUT, halved];
    let pictures = (1..).zip(outputs).map(|(frame, output)| {
        let picture = encode_picture(&mut model, &build_job(frame, &[output]));
        (picture.reference_frame, picture.size.width)
    });
    let expected = [(None, 1280), (Some(1), 1280), (None, 1280), (Some(3), 1280), (None, 640)];
    assert_eq!(Vec::from_iter(pictures), expected);
}

#[test]
fn a_picture_states_what_its_job_hid() {
    let mut job = build_job(0, &[LARGE_OUTPUT]);
    let region = Region { x: 0.0, y: 0.0, width: 0.5, height: 0.5 };
    (job.masks, job.crops) = (vec![region; 2], vec![region]);
    let picture = encode_picture(&mut CodecModel::default(), &job);
    assert_eq!((picture.is_transcoded, picture.hidden_region_count), (true, 3));
}

#[test]
fn jobs_fail_from_a_missing_reference_until_an_idr_picture() {
    let mut model = CodecModel::default();
    let results =
        [0, 2, 3, 60, 61].map(|frame| model.process_job(0, &build_job(frame, &[])).0.is_ok());
    assert_eq!(results, [true, false, false, true, true]);
}

#[test]
fn sizes_keep_to_the_limits_of_the_rate_control() {
    for request_interval in [60, 8] {
        let mut model = CodecModel::default();
        let sizes = Vec::from_iter((0..3000_u32).map(|frame| {
            let keyframe_from =
                frame.is_multiple_of(request_interval).then_some(SessionTimestamp(0));
            let job = build_job(frame, &[StageOutput { keyframe_from, ..LARGE_OUTPUT }]);
            model.process_job(0, &job).0.unwrap()[0].payload.len() as f64 / 250_000.0
        }));
        let mean_share = sizes.iter().sum::<f64>() / 100.0;
        assert!((0.94..0.96).contains(&mean_share), "mean_share={mean_share}");
        let max_seconds = sizes.iter().copied().fold(0.0, f64::max);
        assert!((0.15..0.18).contains(&max_seconds), "max_seconds={max_seconds}");
    }
}

#[test]
fn a_job_waits_for_earlier_ones_but_its_decoding_overlaps_their_encoding() {
    let measure_times_ms = |interval_us: i64| {
        let mut model = CodecModel::default();
        let times_us = (0..1000).map(|frame| {
            let now_us = i64::from(frame) * interval_us;
            model.process_job(now_us, &build_job(frame, &[LARGE_OUTPUT])).1 - now_us
        });
        Vec::from_iter(times_us.sorted().map(|time_us| time_us / 1000))
    };
    let times_ms = measure_times_ms(FRAME_INTERVAL_US.into());
    assert!((23..28).contains(&times_ms[500]) && (45..60).contains(&times_ms[990]), "{times_ms:?}");
    let total_ms = measure_times_ms(0)[999];
    assert!((16_500..18_500).contains(&total_ms), "total_ms={total_ms}");
}
