//! Outputs look like their source: size, colors, orientation and captions.

use trackmesh_protocol::stage::SizeLimit;

use crate::*;

const LOW_OUTPUT: StageOutput = StageOutput {
    max_size: Some(SizeLimit::Area(PictureSize { width: 640, height: 360 })),
    bitrate_bps: 800_000,
    ..OUTPUT
};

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
fn an_output_states_its_size_its_colors_and_a_level_for_60_frames_a_second() {
    for (options, expected) in [
        ("-s 1280x720", "640,360,31,bt709"),
        ("-s 720x1280", "360,640,31,bt709"),
        ("-s 1280x720 -colorspace smpte170m", "640,360,31,smpte170m"),
        ("-s 854x480", "640,360,31,unknown"),
    ] {
        let pictures =
            transcode_jobs(&build_jobs(&format!("{options} -frames 1 -bf 0"), &[LOW_OUTPUT]));
        assert_eq!(probe_stream(&pictures, "stream=width,height,level,color_space"), expected);
    }
}

#[test]
fn each_ratio_of_sizes_gives_the_mean_of_the_covered_pixels() {
    let jobs = build_jobs("-s 576x384 -frames 1 -bf 0 -vf gblur=sigma=2", &[]);
    for (width, height) in
        [(384, 256), (288, 192), (192, 128), (144, 96), (96, 64), (72, 48), (240, 160)]
    {
        let size = PictureSize { width, height };
        let outputs = vec![StageOutput { max_size: Some(SizeLimit::Sides(size)), ..OUTPUT }];
        let pictures = transcode_jobs(&[StageJob { outputs, ..jobs[0].clone() }]);
        let actual = run_ffmpeg("-f h264 -i - -f rawvideo -", &pictures[0].payload);
        let options = format!("-f h264 -i - -s {size} -sws_flags area -f rawvideo -");
        let expected = run_ffmpeg(&options, &jobs[0].payload);
        assert_similar_pictures(&[actual], &[expected], &size.to_string());
    }
}

#[test]
fn each_keyframe_repeats_the_display_orientation() {
    let options = "-frames 10 -bf 0 -bsf:v h264_metadata=display_orientation=insert:rotate=90";
    let mut jobs = build_jobs(options, &[OUTPUT]);
    jobs[5].outputs[0].keyframe_from = Some(SessionTimestamp(0));
    let pictures = transcode_jobs(&jobs);
    for index in [0, 5] {
        assert_eq!(probe_stream(&pictures[index..=index], "frame_side_data=rotation"), "90");
    }
}

#[test]
fn captions_pass_in_presentation_order_also_from_omitted_pictures() {
    let prefix = b"\0\0\x01\x06\x04\x0e\xb5\0\x31GA94\x03\x41\xff\xfc";
    let mut jobs = build_jobs("-bf 3 -b_strategy 0", &[OUTPUT]);
    let start = jobs[0].timestamp;
    for job in &mut jobs {
        let index = (job.timestamp.0 - start.0) / 40_000;
        job.payload.splice(..0, [&prefix[..], &[0x80 + index as u8, 0x80, 0xff, 0x80]].concat());
        // At 125 frames/s, outputs leave pictures out.
        job.timestamp = SessionTimestamp(index * 8_000);
    }
    let pictures = transcode_jobs(&jobs);
    let sent = Vec::from_iter(pictures.iter().filter(|picture| !picture.payload.is_empty()));
    assert!((48..=56).contains(&sent.len()), "picture_count={}", sent.len());
    let windows = sent.iter().flat_map(|picture| picture.payload.windows(prefix.len() + 1));
    let indexes =
        windows.filter_map(|window| Some(u64::from(window.strip_prefix(prefix)?[0] - 0x80)));
    let last_index = sent.last().unwrap().timestamp.0 / 8_000;
    assert_eq!(Vec::from_iter(indexes), Vec::from_iter(0..=last_index));
    assert_eq!(decode_luma(sent.iter().map(|it| &it.payload), SIZE).len(), sent.len());
}
