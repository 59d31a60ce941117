//! Transcodes streams of x264, and compares what ffmpeg decodes from the input and the outputs.

use std::io::Write;
use std::process::{Command, Stdio};

use trackmesh_media::codec::h264::AccessUnit;
use trackmesh_media::ingest::SourceEvent;
use trackmesh_media::mpegts::{Demuxer, Framing};
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::stage::{PictureSize, StageJob, StageOutput, StagePicture};
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_stage::Transcoder;

const SIZE: PictureSize = PictureSize { width: 328, height: 184 };
const FRAME_COUNT: usize = 100;
const OUTPUT: StageOutput = StageOutput {
    rendition: 0,
    max_size: None,
    size_divisor: 1,
    bitrate_bps: 3_000_000,
    keyframe_from: None,
};

/// `options` is split at whitespace.
fn run_ffmpeg(options: &str, input: &[u8]) -> Vec<u8> {
    let mut command = Command::new("ffmpeg");
    command.args(["-v", "error", "-xerror"]).args(options.split_whitespace());
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().expect("ffmpeg is missing; run scripts/install-test-tools");
    let mut stdin = child.stdin.take().unwrap();
    let output = std::thread::scope(|scope| {
        scope.spawn(move || stdin.write_all(input));
        child.wait_with_output().unwrap()
    });
    assert!(output.status.success(), "{command:?} failed");
    output.stdout
}

/// Returns a job for each picture, with a keyframe every 40. `options` override the defaults.
fn build_jobs(options: &str, outputs: &[StageOutput]) -> Vec<StageJob> {
    let PictureSize { width, height } = SIZE;
    let command = format!(
        "-f lavfi -i testsrc2=s={width}x{height}:r=25 -frames {FRAME_COUNT} -c:v libx264 -threads 1
        -preset veryfast -pix_fmt yuv420p -g 40 -sc_threshold 0 {options} -f mpegts -"
    );
    let mut demuxer = Demuxer::new(Framing::ByteStream);
    let events =
        [demuxer.handle_input(&run_ffmpeg(&command, &[])).unwrap(), demuxer.finish_input()];
    let frames = events.into_iter().flatten().filter_map(|event| match event {
        SourceEvent::Frame(frame) => Some(frame),
        _ => None,
    });
    let jobs = frames.enumerate().map(|(index, frame)| StageJob {
        timestamp: SessionTimestamp(frame.presentation_time_us.cast_unsigned()),
        is_idr: index % 40 == 0,
        is_flush: false,
        payload: frame.payload.into(),
        quarter_turns: 0,
        masks: Vec::new(),
        crops: Vec::new(),
        outputs: outputs.to_vec(),
    });
    jobs.collect()
}

fn transcode_jobs(jobs: &[StageJob]) -> Vec<StagePicture> {
    let mut transcoder = Transcoder::default();
    jobs.iter().flat_map(|job| transcoder.process_job(job.clone()).unwrap()).collect()
}

/// Returns the luma of each picture.
fn decode_luma<'a>(payloads: impl Iterator<Item = &'a Vec<u8>>, size: PictureSize) -> Vec<Vec<u8>> {
    let stream = Vec::from_iter(payloads.flatten().copied());
    let luma =
        run_ffmpeg("-f h264 -i - -fps_mode passthrough -vf extractplanes=y -f rawvideo -", &stream);
    luma.chunks((size.width * size.height) as usize).map(Vec::from).collect()
}

#[test]
fn each_kind_of_stream_keeps_its_pictures_and_their_order() {
    for (options, reorder_depth) in [
        ("-profile:v baseline", 0),
        ("-profile:v main", 2),
        ("-tune zerolatency -slices 4", 0),
        ("-bf 1", 1),
        ("-preset medium -bf 3 -b_strategy 0", 2),
        ("-preset slow -x264-params cqm=jvt:nal-hrd=cbr -b:v 1M -maxrate 1M -bufsize 1M", 2),
        ("-coder cavlc -color_range pc", 2),
        ("-level 6.2", 2),
        ("-level 1.0 -refs 8", 2),
    ] {
        let jobs = build_jobs(options, &[OUTPUT]);
        let pictures = transcode_jobs(&jobs);
        assert_eq!(pictures.len(), FRAME_COUNT - reorder_depth, "options={options:?}");
        assert!(pictures.is_sorted_by_key(|picture| picture.timestamp));
        let expected = decode_luma(jobs.iter().map(|job| &job.payload), SIZE);
        let actual = decode_luma(pictures.iter().map(|picture| &picture.payload), SIZE);
        assert_similar_pictures(&actual, &expected[..pictures.len()], options);
    }
}

#[test]
fn masks_and_crops_make_the_outputs_independent_of_what_they_hide() {
    let small = StageOutput { rendition: 1, size_divisor: 3, ..OUTPUT };
    let transcode_clip = |color: &str| {
        // The boxes touch the edges of the hidden regions. Without the deblocking filter and at this
        // quantizer, the source's visible pixels do not depend on them.
        let options = format!(
            "-vf drawbox=32:16:64:32:{color}:fill,drawbox=256:0:72:184:{color}:fill -g 1 -qp 1
            -x264-params no-deblock=1"
        );
        let mut jobs = build_jobs(&options, &[OUTPUT, small]);
        for job in &mut jobs {
            job.masks = vec![Region {
                x: 33. / 328.,
                y: 17. / 184.,
                width: 62. / 328.,
                height: 30. / 184.,
            }];
            job.crops = vec![Region { width: 257. / 328., ..Region::default() }, Region::default()];
        }
        let pictures = transcode_jobs(&jobs[..5]);
        let payloads = pictures.iter().filter(|it| it.rendition == 0).map(|it| &it.payload);
        decode_luma(payloads, SIZE)
    };
    for (white, black) in transcode_clip("white").iter().zip(transcode_clip("black")) {
        let difference = white.iter().zip(&black).map(|(a, b)| a.abs_diff(*b)).max().unwrap();
        assert!(difference < 48, "difference={difference}");
        assert!(white.iter().any(|luma| *luma > 128));
    }
}

#[test]
fn a_rendition_fits_its_size_holds_its_bitrate_and_has_keyframes_on_request() {
    let max_size = Some(PictureSize { width: 164, height: 164 });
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
fn a_lost_reference_fails_each_job_until_the_next_idr_picture() {
    let mut jobs = build_jobs("-tune zerolatency", &[OUTPUT]);
    jobs.remove(10);
    let mut transcoder = Transcoder::default();
    let failed = (0..).zip(jobs).filter(|(_, job)| transcoder.process_job(job.clone()).is_err());
    assert_eq!(Vec::from_iter(failed.map(|(index, _)| index)), Vec::from_iter(10..39));
}

#[test]
fn an_unsupported_format_is_named() {
    for options in ["-pix_fmt yuv444p", "-flags +ildct"] {
        let job = build_jobs(options, &[OUTPUT]).remove(0);
        let error = Transcoder::default().process_job(job).unwrap_err().to_string();
        assert!(error.contains("not progressive 8-bit 4:2:0"), "error={error}");
    }
}

#[test]
fn wrong_timestamps_delay_the_pictures_of_later_groups_by_at_most_four_jobs() {
    for (wrong_indexes, expected_delay) in [(10..11, 1), (10..30, 4)] {
        let mut jobs = build_jobs("-tune zerolatency", &[OUTPUT]);
        jobs[wrong_indexes].iter_mut().for_each(|job| job.timestamp.0 += 60_000_000);
        let last_timestamp = transcode_jobs(&jobs).last().unwrap().timestamp;
        assert_eq!(last_timestamp, jobs[FRAME_COUNT - 1 - expected_delay].timestamp);
    }
}

#[test]
fn the_first_picture_with_more_hidden_pixels_is_predicted_from_no_earlier_one() {
    let mut jobs = build_jobs("-tune zerolatency", &[OUTPUT]);
    let region = Region { x: 0.25, y: 0.25, width: 0.5, height: 0.5 };
    for (index, job) in jobs.iter_mut().enumerate() {
        job.masks = match index {
            10..20 => vec![region],
            20..30 => vec![region, Region { width: 0.1, ..region }],
            30..50 => vec![Region { x: 0.3, ..region }],
            _ => Vec::new(),
        };
        job.crops.extend((index >= 60).then_some(region));
    }
    let keyframes = (0..).zip(transcode_jobs(&jobs)).filter(|(_, picture)| picture.keyframe);
    assert_eq!(Vec::from_iter(keyframes.map(|(index, _)| index)), [0, 10, 30, 60]);
}

#[test]
fn outputs_keep_the_sample_aspect_ratio() {
    let small = StageOutput { rendition: 1, size_divisor: 2, ..OUTPUT };
    let pictures = transcode_jobs(&build_jobs("-vf setsar=4/3", &[OUTPUT, small])[..5]);
    for picture in &pictures[..2] {
        let output = run_ffmpeg("-f h264 -i - -f framecrc -", &picture.payload);
        let output = String::from_utf8(output).unwrap();
        assert!(output.contains("#sar 0: 4/3"), "output={output}");
    }
}

#[test]
fn a_flush_releases_the_pictures_that_wait_for_b_frames() {
    let mut transcoder = Transcoder::default();
    let mut jobs = build_jobs("-tune zerolatency", &[OUTPUT]);
    jobs[10].timestamp.0 -= 60_000;
    jobs.drain(..40).for_each(|job| drop(transcoder.process_job(job).unwrap()));
    for job in jobs {
        let timestamp = job.timestamp;
        assert!(transcoder.process_job(job).unwrap().iter().all(|it| it.timestamp < timestamp));
        let flush = StageJob { timestamp, is_flush: true, ..StageJob::default() };
        assert_eq!(transcoder.process_job(flush).unwrap()[0].timestamp, timestamp);
    }
}

#[test]
fn a_lossless_stream_is_refused_instead_of_garbled() {
    let job = build_jobs("-qp 0", &[OUTPUT]).remove(0);
    let error = Transcoder::default().process_job(job).unwrap_err().to_string();
    assert!(error.contains("lossless"), "error={error}");
}

#[test]
fn a_moving_mask_gets_one_keyframe_a_second_and_delays_none_for_a_new_mask() {
    let mut jobs = build_jobs("-tune zerolatency", &[OUTPUT]);
    let region = Region { x: 0.0, y: 0.0, width: 0.1, height: 0.1 };
    for (index, job) in jobs.iter_mut().enumerate() {
        job.masks = vec![Region { x: 0.01 * index.min(65) as f64, ..region }];
        job.masks.extend((index >= 30).then_some(Region { y: 0.8, ..region }));
    }
    let keyframes = (0..).zip(transcode_jobs(&jobs)).filter(|(_, picture)| picture.keyframe);
    assert_eq!(Vec::from_iter(keyframes.map(|(index, _)| index)), [0, 1, 25, 30, 75]);
}

#[test]
fn a_moving_mask_keeps_no_dark_content() {
    let options =
        "-tune zerolatency -vf drawbox=0:0:160:96:black:fill,drawbox=68:36:6:24:0x202020:fill";
    for bitrate_bps in [40_000, 80_000, 160_000] {
        let mut jobs = build_jobs(options, &[StageOutput { bitrate_bps, ..OUTPUT }]);
        for (index, job) in jobs.iter_mut().enumerate() {
            let width = 0.04 * (index + 1).min(10) as f64;
            job.masks = vec![Region { x: 0.0, y: 0.0, width, height: 0.5 }];
        }
        let pictures = transcode_jobs(&jobs[..12]);
        let indexes = (0..12).filter(|index| !pictures[*index].payload.is_empty());
        let planes = decode_luma(pictures.iter().map(|it| &it.payload), SIZE);
        let masked = indexes.zip(planes).filter(|(index, _)| *index >= 5);
        let luma = masked.map(|(_, plane)| plane[48 * 328 + 70]).max().unwrap();
        assert!(luma < 24, "the mask shows the earlier picture: luma={luma}");
    }
}

fn assert_similar_pictures(actual: &[Vec<u8>], expected: &[Vec<u8>], label: &str) {
    assert_eq!(actual.len(), expected.len(), "{label}");
    for (index, (actual, expected)) in actual.iter().zip(expected).enumerate() {
        let errors = actual.iter().zip(expected).map(|(a, b)| f64::from(a.abs_diff(*b)).powi(2));
        let psnr_db = 10.0 * (255.0 * 255.0 * actual.len() as f64 / errors.sum::<f64>()).log10();
        assert!(psnr_db > 35.0, "{label} index={index} psnr_db={psnr_db}");
    }
}

/// Starts at the second recovery point, and checks the pictures from the third on.
fn check_start_at_recovery_point(options: &str) {
    let mut jobs = build_jobs(options, &[OUTPUT]);
    let expected = decode_luma(jobs.iter().map(|job| &job.payload), SIZE);
    let is_recovery_point =
        |index: &usize| AccessUnit::parse(&jobs[*index].payload).is_recovery_point();
    let starts = Vec::from_iter((1..jobs.len()).filter(is_recovery_point));
    for (index, job) in jobs.iter_mut().enumerate() {
        job.is_idr = index == starts[1];
        job.outputs.retain(|_| index >= starts[2]);
    }
    let pictures = transcode_jobs(&jobs[starts[1]..]);
    assert!(pictures.len() >= 25, "options={options:?}");
    let first_index = (pictures[0].timestamp.0 - jobs[0].timestamp.0) as usize / 40_000;
    let actual = decode_luma(pictures.iter().map(|picture| &picture.payload), SIZE);
    assert_similar_pictures(&actual, &expected[first_index..][..actual.len()], options);
}

#[test]
fn decoding_can_start_at_a_recovery_point() {
    for options in [
        "-tune zerolatency -intra-refresh 1 -g 23",
        "-profile:v baseline -intra-refresh 1 -g 16",
        "-intra-refresh 1 -g 20 -b-pyramid none",
        "-g 20 -b-pyramid none -x264-params open-gop=1:b-adapt=0",
        "-preset slow -g 21 -b-pyramid none -x264-params open-gop=1",
    ] {
        check_start_at_recovery_point(options);
    }
}

#[test]
fn decoding_can_start_at_a_recovery_point_of_a_b_pyramid() {
    for options in [
        "-intra-refresh 1 -g 20",
        "-intra-refresh 1 -g 23 -b-pyramid strict -x264-params b-adapt=0",
        "-g 21 -x264-params open-gop=1:b-adapt=0",
        "-preset slow -g 22 -bf 5 -x264-params open-gop=1",
    ] {
        check_start_at_recovery_point(&format!("{options} -frames 150"));
    }
}

#[test]
fn a_picture_is_rotated_before_its_masks_apply() {
    for (quarter_turns, filter) in
        [(1, "transpose=clock"), (2, "hflip,vflip"), (3, "transpose=cclock")]
    {
        let mut jobs = build_jobs("-frames 5 -bf 0", &[OUTPUT]);
        for job in &mut jobs {
            job.quarter_turns = quarter_turns;
            job.masks = vec![Region { height: 0.5, ..Region::default() }];
        }
        let options = format!("-frames 5 -bf 0 -vf {filter},drawbox=0:0:iw:ih/2:black:fill -qp 1");
        let expected = decode_luma(build_jobs(&options, &[]).iter().map(|job| &job.payload), SIZE);
        let actual =
            decode_luma(transcode_jobs(&jobs).iter().map(|picture| &picture.payload), SIZE);
        assert_similar_pictures(&actual, &expected, filter);
    }
}

#[test]
fn a_moving_mask_keeps_no_color_of_dark_content() {
    // Only the chroma of the stripes differs from black.
    let options = "-tune zerolatency -vf geq=16:128+24*not(mod(trunc(X/2)\\,5)):128";
    let (chroma_width, chroma_height) = (SIZE.width as usize / 2, SIZE.height as usize / 2);
    for bitrate_bps in [10_000, 20_000, 40_000, 80_000] {
        let mut jobs = build_jobs(options, &[StageOutput { bitrate_bps, ..OUTPUT }]);
        for (index, job) in jobs.iter_mut().enumerate() {
            let width = 0.04 * (index + 1).min(20) as f64;
            job.masks = vec![Region { x: 0.0, y: 0.0, width, height: 0.5 }];
        }
        let pictures = transcode_jobs(&jobs[..20]);
        let indexes = Vec::from_iter((0..20).filter(|index| !pictures[*index].payload.is_empty()));
        let stream = Vec::from_iter(pictures.into_iter().flat_map(|picture| picture.payload));
        let options = "-f h264 -i - -fps_mode passthrough -vf extractplanes=u -f rawvideo -";
        let planes = run_ffmpeg(options, &stream);
        assert_eq!(planes.len(), indexes.len() * chroma_width * chroma_height);
        for (index, plane) in indexes.into_iter().zip(planes.chunks(chroma_width * chroma_height)) {
            let row = &plane[20 * chroma_width..][..index * chroma_width / 25];
            let deviation = row.iter().map(|chroma| chroma.abs_diff(128)).max().unwrap_or(0);
            assert!(deviation < 8, "the mask shows the earlier color: deviation={deviation}");
        }
    }
}

#[test]
fn a_moving_mask_over_dark_content_keeps_to_the_bitrate() {
    let bitrate_bps = 80_000;
    let options = "-tune zerolatency -vf lutyuv=y=16+(val-16)/4";
    let mut jobs = build_jobs(options, &[StageOutput { bitrate_bps, ..OUTPUT }]);
    for (index, job) in jobs.iter_mut().enumerate() {
        job.masks = vec![Region { x: 0.007 * index as f64, y: 0.2, width: 0.3, height: 0.6 }];
    }
    let pictures = transcode_jobs(&jobs);
    let picture_count = decode_luma(pictures.iter().map(|it| &it.payload), SIZE).len();
    assert!(picture_count >= FRAME_COUNT * 2 / 5, "picture_count={picture_count}");
    let byte_count: usize = pictures.iter().map(|it| it.payload.len()).sum();
    let actual_bps = (byte_count * 8 * 25 / FRAME_COUNT) as u64;
    assert!(actual_bps < bitrate_bps * 5 / 4, "the moving mask exceeds the bitrate: {actual_bps}");
}

#[test]
fn a_moving_mask_over_fine_dark_content_leaves_no_long_pause() {
    let bitrate_bps = 25_000;
    let options = "-tune zerolatency -vf lutyuv=y=30:u=128:v=128,drawgrid=w=12:h=18:t=2:c=0x909090";
    let mut jobs = build_jobs(options, &[StageOutput { bitrate_bps, ..OUTPUT }]);
    for (index, job) in jobs.iter_mut().enumerate() {
        let x = 0.02 * (index / 2 % 40).abs_diff(20) as f64;
        job.masks = vec![Region { x, y: 0.2, width: 0.3, height: 0.4 }];
    }
    let mut pictures = transcode_jobs(&jobs);
    pictures.retain(|picture| !picture.payload.is_empty());
    let interval_us =
        pictures.windows(2).map(|pair| pair[1].timestamp.0 - pair[0].timestamp.0).max();
    assert!(interval_us <= Some(200_000), "interval_us={interval_us:?}");
    let second_half = pictures.iter().filter(|it| it.timestamp >= jobs[FRAME_COUNT / 2].timestamp);
    let byte_count: usize = second_half.map(|picture| picture.payload.len()).sum();
    let actual_bps = (byte_count * 8 * 25 / (FRAME_COUNT / 2)) as u64;
    assert!(actual_bps < bitrate_bps * 5 / 4, "actual_bps={actual_bps}");
}

#[test]
fn a_moving_mask_leaves_out_no_picture_of_a_slow_source() {
    let options = "-tune zerolatency -frames 30 -vf lutyuv=y=16+(val-16)/4";
    let mut jobs = build_jobs(options, &[StageOutput { bitrate_bps: 10_000, ..OUTPUT }]);
    for (index, job) in jobs.iter_mut().enumerate() {
        job.timestamp = SessionTimestamp(index as u64 * 166_667);
        job.masks = vec![Region { x: 0.02 * index as f64, y: 0.2, width: 0.3, height: 0.6 }];
    }
    assert!(transcode_jobs(&jobs).iter().all(|picture| !picture.payload.is_empty()));
}

#[test]
fn a_moving_mask_over_small_bright_video_takes_few_keyframes() {
    let mut jobs =
        build_jobs("-tune zerolatency", &[StageOutput { bitrate_bps: 200_000, ..OUTPUT }]);
    for (index, job) in jobs.iter_mut().enumerate() {
        let x = 0.02 * (index * 2 / 5).abs_diff(20) as f64;
        job.masks = vec![Region { x, y: 0.2, width: 0.3, height: 0.4 }];
    }
    let keyframe_count = transcode_jobs(&jobs).iter().filter(|picture| picture.keyframe).count();
    assert!(keyframe_count <= 10, "keyframe_count={keyframe_count}");
}

#[test]
fn a_moving_mask_over_a_slow_dark_source_keeps_to_the_bitrate() {
    let bitrate_bps = 25_000;
    let options = "-tune zerolatency -vf lutyuv=y=30:u=128:v=128,drawgrid=w=12:h=18:t=2:c=0x909090";
    let mut jobs = build_jobs(options, &[StageOutput { bitrate_bps, ..OUTPUT }]);
    for (index, job) in jobs.iter_mut().enumerate() {
        job.timestamp = SessionTimestamp(index as u64 * 166_667);
        job.masks = vec![Region { x: 0.03 * index as f64, y: 0.2, width: 0.3, height: 0.4 }];
    }
    let byte_count: usize = transcode_jobs(&jobs[..18]).iter().map(|it| it.payload.len()).sum();
    let actual_bps = (byte_count * 8 / 3) as u64;
    assert!(actual_bps < bitrate_bps * 5 / 4, "the moving mask exceeds the bitrate: {actual_bps}");
}

#[test]
#[should_panic(expected = "visible_count=")]
fn known_issue_a_slowly_moving_mask_keeps_dark_content_in_a_reduced_output() {
    let luma = r"if(lt(Y\,11)\,16+219*random(0)\,16+24*lt(mod(7*X*X+13*Y*Y+X*Y\,11)\,5))";
    let options = &format!(
        "-tune zerolatency -preset ultrafast -crf 18
        -vf scale=80:46,geq={luma}:128:128,scale=1280:720:flags=neighbor"
    );
    let size = PictureSize { width: 320, height: 180 };
    let output = StageOutput { bitrate_bps: 150_000, size_divisor: 4, ..OUTPUT };
    let mut jobs = build_jobs(options, &[output]);
    for (index, job) in jobs.iter_mut().enumerate() {
        job.timestamp = SessionTimestamp(index as u64 * 33_333);
        job.masks = vec![Region { x: index as f64 / 1280.0, y: 0.3, width: 0.2, height: 0.4 }];
    }
    let pictures = transcode_jobs(&jobs);
    let indexes = (0..jobs.len()).filter(|index| !pictures[*index].payload.is_empty());
    for (index, luma) in indexes.zip(decode_luma(pictures.iter().map(|it| &it.payload), size)) {
        let rows = luma.chunks(320).take(124).skip(57);
        let samples = rows.flat_map(|row| &row[index / 4 + 3..index / 4 + 62]);
        let visible_count = samples.filter(|luma| **luma >= 26).count();
        assert!(visible_count < 30, "visible_count={visible_count} index={index}");
    }
}
