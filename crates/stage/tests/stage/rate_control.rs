//! Outputs keep to their bitrate with any content.

use trackmesh_protocol::stage::SizeLimit;

use crate::*;

/// Black and white dots of 2x2 pixels, which cost as much as small text.
const DOTS: &str =
    r"scale=164:92,geq=16+219*gt(random(0)\,0.7):128:128,scale=328:184:flags=neighbor";

#[test]
fn a_rendition_fits_its_size_holds_its_bitrate_and_has_keyframes_on_request() {
    let max_size = Some(SizeLimit::Sides(PictureSize { width: 164, height: 164 }));
    let output = StageOutput { rendition: 1, max_size, bitrate_bps: 100_000, ..OUTPUT };
    let mut jobs = build_jobs("-bf 3 -b_strategy 0", &[output]);
    let requested = jobs[21].timestamp;
    jobs[21].outputs[0].keyframe_from = Some(requested);
    let pictures = transcode_jobs(&jobs);
    let keyframes = pictures.iter().filter(|it| it.keyframe).map(|it| it.timestamp);
    assert_eq!(Vec::from_iter(keyframes), [jobs[0].timestamp, requested]);
    let size = PictureSize { width: 164, height: 92 };
    assert_eq!(decode_luma(pictures.iter().map(|it| &it.payload), size).len(), pictures.len());
    for second in pictures.windows(25) {
        let bit_count = 8 * second.iter().map(|it| it.payload.len()).sum::<usize>();
        assert!((50_000..140_000).contains(&bit_count), "bit_count={bit_count}");
    }
    let bit_count = 8 * pictures.iter().map(|it| it.payload.len()).sum::<usize>();
    assert!(bit_count <= 420_000, "bit_count={bit_count}");
}

#[test]
fn the_bitrate_follows_bitrate_percent_without_a_keyframe() {
    let mut jobs =
        build_jobs("-tune zerolatency", &[StageOutput { bitrate_bps: 400_000, ..OUTPUT }]);
    jobs[25..50].iter_mut().for_each(|job| job.outputs[0].bitrate_percent = 30);
    let pictures = transcode_jobs(&jobs);
    assert!(pictures[1..].iter().all(|picture| !picture.keyframe && !picture.payload.is_empty()));
    let count_bits =
        |second: &[StagePicture]| 8 * second.iter().map(|it| it.payload.len()).sum::<usize>();
    let bit_counts = Vec::from_iter(pictures.chunks(25).map(count_bits));
    assert!((80_000..=138_000).contains(&bit_counts[1]), "bit_counts={bit_counts:?}");
    assert!(bit_counts[0] > 250_000 && bit_counts[2] > 250_000, "bit_counts={bit_counts:?}");
}

#[test]
fn no_content_exceeds_the_limits_of_a_picture_or_a_second_or_causes_a_long_pause() {
    let still = format!("trim=end_frame=1,{DOTS},loop=-1:1,setpts=N/25/TB");
    for filter in [
        DOTS.to_owned(),
        format!("{still},scroll=v=0.02"),
        format!(r"{still},noise=c0s=100:c0f=t:enable=gte(n\,50)"),
        format!(r"{still},vflip=enable=lt(mod(n\,14)\,7)"),
        r"noise=alls=100:allf=t:enable=gte(n\,30),drawbox=t=fill:enable=lt(n\,30)".to_owned(),
    ] {
        let bitrates_bps = [50_000, 300_000, 5_000_000];
        let outputs = (0..).zip(bitrates_bps);
        let outputs = outputs.map(|(rendition, bitrate_bps)| StageOutput {
            rendition,
            bitrate_bps,
            ..OUTPUT
        });
        let options = format!("-preset ultrafast -vf {filter}");
        let mut jobs = build_jobs(&options, &Vec::from_iter(outputs));
        for job in jobs.iter_mut().skip(60).step_by(7) {
            job.outputs.iter_mut().for_each(|it| it.keyframe_from = Some(SessionTimestamp(0)));
        }
        let pictures = transcode_jobs(&jobs);
        for (rendition, bitrate_bps) in (0..).zip(bitrates_bps) {
            let pictures = pictures.iter().filter(|picture| picture.rendition == rendition);
            let sizes = Vec::from_iter(pictures.clone().map(|it| 8 * it.payload.len() as u64));
            let label = format!("filter={filter} bitrate_bps={bitrate_bps} sizes={sizes:?}");
            assert!(sizes.iter().all(|bits| *bits <= bitrate_bps / 5), "{label}");
            let mut seconds = sizes.windows(26).map(|window| window.iter().sum::<u64>());
            assert!(seconds.all(|bits| bits <= bitrate_bps * 115 / 100), "{label}");
            assert!(sizes.windows(5).all(|window| window != [0; 5]), "{label}");
            let picture_count = decode_luma(pictures.map(|it| &it.payload), SIZE).len();
            assert_eq!(picture_count, sizes.iter().filter(|bits| **bits > 0).count(), "{label}");
        }
    }
}

#[test]
fn an_output_keeps_its_limit_while_it_pauses_or_changes_its_size() {
    let output = StageOutput { bitrate_bps: 300_000, ..OUTPUT };
    for other_outputs in [vec![], vec![StageOutput { size_divisor: 2, ..output }]] {
        let mut jobs = build_jobs(&format!("-preset ultrafast -vf {DOTS}"), &[output]);
        jobs.iter_mut().step_by(4).for_each(|job| job.outputs.clone_from(&other_outputs));
        let pictures = transcode_jobs(&jobs);
        for first in &pictures {
            let second = first.timestamp.0..first.timestamp.0 + 1_000_000;
            let pictures = pictures.iter().filter(|it| second.contains(&it.timestamp.0));
            let bit_count = 8 * pictures.map(|it| it.payload.len()).sum::<usize>();
            assert!(bit_count <= 345_000, "bit_count={bit_count} other_outputs={other_outputs:?}");
        }
        assert!(pictures.iter().filter(|it| !it.payload.is_empty()).count() >= 40);
    }
}

#[test]
fn a_still_picture_that_exceeds_a_keyframe_becomes_sharp_and_stays_so() {
    let options =
        format!("-bf 0 -g 1000 -qp 10 -vf trim=end_frame=1,{DOTS},loop=-1:1,setpts=N/25/TB");
    let mut jobs = build_jobs(&options, &[StageOutput { bitrate_bps: 200_000, ..OUTPUT }]);
    jobs[1..].iter_mut().for_each(|job| job.is_idr = false);
    let pictures = transcode_jobs(&jobs);
    assert!(pictures[1..].iter().all(|it| !it.keyframe && !it.payload.is_empty()));
    let actual = decode_luma(pictures.iter().map(|picture| &picture.payload), SIZE);
    let expected = decode_luma(jobs.iter().map(|job| &job.payload), SIZE);
    assert_similar_pictures(&actual[75..], &expected[75..], "still picture");
}

#[test]
fn a_cut_to_noise_fails_no_encoder_of_several_slices() {
    let options = r"-preset ultrafast -frames 8 -qp 30
        -vf scale=960:540,lutyuv=y=16,noise=alls=100:allf=t:enable=gte(n\,4)";
    let outputs = [OUTPUT, StageOutput { rendition: 1, bitrate_bps: 100_000_000, ..OUTPUT }];
    let pictures = transcode_jobs(&build_jobs(options, &outputs));
    for rendition in 0..2 {
        let pictures = pictures.iter().filter(|picture| picture.rendition == rendition);
        let size = PictureSize { width: 960, height: 540 };
        let planes = decode_luma(pictures.map(|picture| &picture.payload), size);
        assert!(planes.len() > 4 && planes.last() != planes.first());
    }
}
