//! No output shows what masks and crops hide.

use trackmesh_protocol::layout::Region;

use crate::*;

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
fn a_moving_mask_hides_a_bounded_margin_ahead_until_it_stops_and_delays_no_new_mask() {
    let mut jobs = build_jobs("-tune zerolatency -vf lutyuv=y=235", &[OUTPUT]);
    let region = Region { x: 0.0, y: 0.0, width: 0.1, height: 0.1 };
    for (index, job) in jobs.iter_mut().enumerate() {
        job.masks = vec![Region { x: 0.01 * index.min(65) as f64, ..region }];
        job.masks.extend((index >= 30).then_some(Region { y: 0.8, ..region }));
    }
    let pictures = transcode_jobs(&jobs);
    let keyframes = (0..).zip(&pictures).filter(|(_, picture)| picture.keyframe);
    assert_eq!(Vec::from_iter(keyframes.map(|(index, _)| index)), [0, 1, 2, 20, 30, 47, 64]);
    for (index, luma) in decode_luma(pictures.iter().map(|it| &it.payload), SIZE).iter().enumerate()
    {
        let find_black = |row: usize| {
            let mut columns = (0..328).filter(|column| luma[row * 328 + column] < 128);
            columns
                .next()
                .zip(columns.next_back())
                .map(|(first, last)| (first as f64, last as f64 + 1.0))
        };
        let (left, max_margin) =
            (328.0 * jobs[index].masks[0].x, if index < 78 { 57.0 } else { 2.0 });
        let (start, end) = find_black(8).unwrap();
        assert!((left - 2.0..=left + 0.01).contains(&start), "index={index} start={start}");
        assert!((-0.01..=max_margin).contains(&(end - left - 32.8)), "index={index} end={end}");
        assert_eq!(find_black(20), None);
        assert_eq!(find_black(155), (index >= 30).then_some((0.0, 34.0)));
    }
}

#[test]
fn each_picture_of_a_moving_crop_is_a_keyframe_within_the_bitrate() {
    let mut jobs =
        build_jobs("-tune zerolatency", &[StageOutput { bitrate_bps: 200_000, ..OUTPUT }]);
    for (index, job) in jobs.iter_mut().enumerate() {
        job.crops = vec![Region { x: 0.007 * index as f64, width: 0.3, ..Region::default() }];
    }
    let pictures = transcode_jobs(&jobs);
    assert!(pictures.iter().all(|it| it.keyframe || it.payload.is_empty()));
    assert!(pictures.windows(3).all(|window| window.iter().any(|it| it.keyframe)));
    let bit_count = 8 * pictures.iter().map(|it| it.payload.len()).sum::<usize>();
    assert!(bit_count <= 4 * 200_000, "bit_count={bit_count}");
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
fn a_slowly_moving_mask_keeps_no_dark_content_in_a_reduced_output() {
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
