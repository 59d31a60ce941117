//! Each decoder gives the pictures that ffmpeg gives, in presentation order.

use std::path::Path;

use h264_reader::nal::sps::SeqParameterSet;
use h264_reader::nal::{NalHeader, WritableNal};
use trackmesh_media::codec::h264::{AccessUnit, parse_sequence_set, strip_start_code};

use crate::*;

/// Includes the libavcodec of a newer ffmpeg, if `scripts/install-test-tools` has installed one.
fn list_backends() -> Vec<DecoderBackend> {
    let system = DecoderBackend::find_libavcodec()
        .expect("libavcodec is missing; run scripts/install-test-tools");
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/whip-ffmpeg/lib/libavcodec.so");
    let newer = DecoderBackend::load_libavcodec(path.as_os_str()).ok();
    [DecoderBackend::Builtin, system].into_iter().chain(newer).collect()
}

/// The encoder is deterministic, so equal outputs show that the decoders agree in every sample.
fn transcode_with_each_decoder(jobs: &[StageJob]) -> Vec<StagePicture> {
    let transcode = |backend| run_jobs(Transcoder::new(backend), jobs);
    let mut results = Vec::from_iter(list_backends().into_iter().map(transcode));
    results.dedup();
    assert_eq!(results.len(), 1, "the decoders disagree");
    results.remove(0)
}

fn list_failed_jobs(backend: DecoderBackend, jobs: &[StageJob]) -> Vec<usize> {
    let mut transcoder = Transcoder::new(backend);
    (0..jobs.len()).filter(|index| transcoder.process_job(jobs[*index].clone()).is_err()).collect()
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
        ("-bf 0 -x264-params cqm=jvt -qp 51", 0),
        ("-preset medium -coder cavlc -x264-params b-adapt=0:direct=temporal", 2),
        ("-bf 0 -vf pad=iw+8:ih+4:6:2 -x264-params crop-rect=6,2,2,2", 0),
        ("-level 1.0 -refs 8", 2),
    ] {
        let jobs = build_jobs(options, &[OUTPUT]);
        let pictures = transcode_with_each_decoder(&jobs);
        assert_eq!(pictures.len(), FRAME_COUNT - reorder_depth, "options={options:?}");
        assert!(pictures.is_sorted_by_key(|picture| picture.timestamp));
        let expected = decode_luma(jobs.iter().map(|job| &job.payload), SIZE);
        let actual = decode_luma(pictures.iter().map(|picture| &picture.payload), SIZE);
        assert_similar_pictures(&actual, &expected[..pictures.len()], options);
    }
}

/// OpenH264 with `SPS_LISTING` repeats the sets of earlier sizes.
#[test]
fn an_unused_sequence_set_changes_no_picture() {
    let mut jobs = build_jobs("-bf 2 -refs 4", &[OUTPUT]);
    let expected = transcode_with_each_decoder(&jobs);
    let other_job = build_jobs("-s 160x96 -bf 0 -refs 1 -x264-params sps-id=1", &[]).remove(0);
    let is_set = |unit: &&[u8]| matches!(unit[0], 0x67 | 0x68);
    let split_units = |payload| openh264::nal_units(payload).filter_map(strip_start_code);
    let other_sets = Vec::from_iter(split_units(&other_job.payload).filter(is_set));
    for job in jobs.iter_mut().step_by(10) {
        let units = openh264::nal_units(&job.payload).filter_map(strip_start_code);
        let (sets, other_units): (Vec<_>, Vec<_>) = units.partition(is_set);
        let units = [vec![&[][..]], sets, other_sets.clone(), other_units].concat();
        job.payload = units.join(&[0, 0, 1][..]);
    }
    assert!(transcode_with_each_decoder(&jobs) == expected);
}

#[test]
fn a_lost_reference_fails_each_job_until_the_next_idr_picture() {
    let mut jobs = build_jobs("-tune zerolatency", &[OUTPUT]);
    jobs.remove(10);
    for backend in list_backends() {
        assert_eq!(list_failed_jobs(backend, &jobs), Vec::from_iter(10..39));
    }
}

fn is_reference_picture(job: &StageJob) -> bool {
    let mut units = openh264::nal_units(&job.payload).filter_map(strip_start_code);
    units.any(|unit| matches!(unit[0], 0x21 | 0x41 | 0x61))
}

#[test]
fn the_loss_of_any_one_reference_fails_the_next_job_and_that_of_another_picture_none() {
    for (options, allows_gaps) in [("-bf 1", false), ("-bf 3", false), ("-bf 1", true)] {
        let mut jobs = build_jobs(&format!("{options} -b_strategy 0 -frames 24"), &[]);
        jobs[0].payload = edit_sequence_sets(&jobs[0].payload, |sps| {
            sps.gaps_in_frame_num_value_allowed_flag = allows_gaps;
        });
        for index in 1..jobs.len() - 1 {
            let mut jobs = jobs.clone();
            let expected = is_reference_picture(&jobs.remove(index)).then_some(index);
            for backend in list_backends() {
                let failed_index = list_failed_jobs(backend, &jobs).first().copied();
                assert_eq!(failed_index, expected, "options={options:?} allows_gaps={allows_gaps}");
            }
        }
    }
}

#[test]
fn a_loss_of_15_references_is_not_taken_for_a_second_field() {
    let mut jobs = build_jobs("-tune zerolatency -frames 22", &[]);
    jobs.drain(5..20);
    assert_eq!(list_failed_jobs(DecoderBackend::Builtin, &jobs), [5, 6]);
    assert_eq!(list_failed_jobs(DecoderBackend::from_environment().unwrap(), &jobs), [5, 6]);
}

#[test]
fn an_unsupported_format_is_named() {
    for (options, cause) in [
        ("-pix_fmt yuv444p", "YUV444"),
        ("-pix_fmt yuv420p10le", "bit_depth=10"),
        ("-flags +ildct", "interlaced"),
    ] {
        let job = build_jobs(options, &[OUTPUT]).remove(0);
        let error = create_transcoder().process_job(job).unwrap_err().to_string();
        assert!(
            error.contains("not progressive 8-bit 4:2:0") && error.contains(cause),
            "error={error}"
        );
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
fn a_flush_releases_the_pictures_that_wait_for_b_frames() {
    let mut transcoder = create_transcoder();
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
    let error = create_transcoder().process_job(job).unwrap_err().to_string();
    assert!(error.contains("lossless"), "error={error}");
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
    let pictures = transcode_with_each_decoder(&jobs[starts[1]..]);
    for (index, job) in jobs.iter_mut().enumerate() {
        job.is_idr = index == 0;
        job.outputs.retain(|_| job.timestamp >= pictures[0].timestamp);
    }
    assert!(pictures == transcode_jobs(&jobs), "options={options:?}");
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
fn a_truncated_frame_fails_each_job_until_the_next_idr_picture() {
    for (slice_count, keeps_half_a_slice) in [(1, true), (4, true), (4, false)] {
        let mut jobs = build_jobs(&format!("-bf 0 -frames 45 -slices {slice_count}"), &[OUTPUT]);
        let payload = &mut jobs[10].payload;
        let last_length = openh264::nal_units(payload).last().unwrap().len();
        payload.truncate(payload.len() - last_length / if keeps_half_a_slice { 2 } else { 1 });
        for backend in list_backends() {
            let failed_jobs = list_failed_jobs(backend, &jobs);
            assert_eq!(failed_jobs, Vec::from_iter(10..40), "the truncation is not reported");
        }
    }
}

#[test]
fn pixels_that_are_zero_in_all_planes_are_no_missing_macroblocks() {
    // The bottom rows are green from the start, or from the picture 10 on.
    let green = ["lum", "cb", "cr"].map(|plane| format!(r"{plane}=p(X\,Y)*lt(Y\,H*0.8)")).join(":");
    for options in ["-bf 0", "-profile:v baseline", "-slices 4 -bf 2 -b-pyramid none", "-bf 3"] {
        for first_index in [0, 10] {
            let filter = format!(r"geq={green}:enable=gte(n\,{first_index})");
            let mut jobs = build_jobs(&format!("{options} -frames 20 -vf {filter}"), &[OUTPUT]);
            assert!(transcode_with_each_decoder(&jobs).len() >= 18, "options={options:?}");
            jobs.truncate(1);
            let length = jobs[0].payload.len();
            jobs[0].payload.truncate(length * 2 / 3);
            assert_eq!(
                list_failed_jobs(DecoderBackend::Builtin, &jobs),
                [0],
                "options={options:?}"
            );
        }
    }
}

#[test]
fn the_builtin_decoder_reports_nearly_every_truncation() {
    let mut missed = Vec::new();
    for options in ["-bf 0", "-bf 0 -slices 4", "-bf 0 -coder cavlc", "-g 1"] {
        let mut jobs = build_jobs(&format!("{options} -frames 3"), &[]);
        assert_eq!(list_failed_jobs(DecoderBackend::Builtin, &jobs), [0; 0], "options={options:?}");
        let payload = jobs[2].payload.clone();
        for percentage in 50..100 {
            jobs[2].payload = payload[..payload.len() * percentage / 100].to_vec();
            if list_failed_jobs(DecoderBackend::Builtin, &jobs) != [2] {
                missed.push((options, percentage));
            }
        }
    }
    // About 1 in 300 truncations yields a valid picture.
    assert!(missed.len() <= 6, "of 200 truncations, missed={missed:?}");
}

#[test]
fn outputs_can_start_at_any_job_after_jobs_without_outputs() {
    let mut jobs = build_jobs("-bf 3 -b_strategy 0 -frames 40", &[OUTPUT]);
    let expected = decode_luma(jobs.iter().map(|job| &job.payload), SIZE);
    let start = SessionTimestamp(jobs[0].timestamp.0 + 23 * 40_000);
    jobs.iter_mut().filter(|job| job.timestamp < start).for_each(|job| job.outputs.clear());
    let pictures = transcode_with_each_decoder(&jobs);
    let actual = decode_luma(pictures.iter().map(|picture| &picture.payload), SIZE);
    assert_similar_pictures(&actual, &expected[23..38], "late start");
}

fn edit_sequence_sets(payload: &[u8], edit: impl Fn(&mut SeqParameterSet)) -> Vec<u8> {
    let mut output = Vec::new();
    for unit in openh264::nal_units(payload).filter_map(strip_start_code) {
        output.extend([0, 0, 1]);
        if unit[0] == 0x67 {
            let mut sps = parse_sequence_set(unit).unwrap();
            edit(&mut sps);
            sps.write_with_header(NalHeader::new(unit[0]).unwrap(), &mut output).unwrap();
        } else {
            output.extend(unit);
        }
    }
    output
}

#[test]
fn undeclared_reordering_loses_no_picture() {
    // The second stream has no B-frames at first, and is not delayed then.
    for (options, undelayed_index) in [
        ("-bf 3 -b_strategy 0", None),
        ("-bf 2 -b_strategy 0 -b-pyramid none -force_key_frames expr:lt(n,30)", Some(25)),
    ] {
        let mut jobs = build_jobs(options, &[OUTPUT]);
        for job in &mut jobs {
            job.is_idr = AccessUnit::parse(&job.payload).is_keyframe();
            // This also removes the declared reorder depth.
            job.payload = edit_sequence_sets(&job.payload, |sps| sps.vui_parameters = None);
        }
        if let Some(index) = undelayed_index {
            assert_eq!(transcode_jobs(&jobs[..index]).len(), index);
        }
        let mut expected = Vec::from_iter(jobs.iter().map(|job| job.timestamp));
        expected.sort();
        jobs.push(StageJob { timestamp: expected[99], is_flush: true, ..StageJob::default() });
        let pictures = transcode_with_each_decoder(&jobs);
        assert_eq!(Vec::from_iter(pictures.iter().map(|it| it.timestamp)), expected);
    }
}

#[test]
fn a_picture_beyond_the_encoders_limit_is_halved_and_one_beyond_8k_is_refused() {
    let build_job = |size: &str| {
        let options = format!("-frames 1 -preset ultrafast -sws_flags neighbor -s {size}");
        build_jobs(&options, &[StageOutput { bitrate_bps: 20_000_000, ..OUTPUT }]).remove(0)
    };
    let pictures = transcode_with_each_decoder(&[build_job("5120x2160")]);
    assert!(probe_stream(&pictures, "stream=width,height").starts_with("2560,1080"));
    let error = create_transcoder().process_job(build_job("8192x4368")).unwrap_err().to_string();
    assert!(error.contains("more pixels than 8192x4352"), "error={error}");
}

#[test]
fn pipelined_jobs_have_the_same_results_as_single_ones() {
    let mut jobs =
        build_jobs("", &[OUTPUT, StageOutput { rendition: 1, size_divisor: 2, ..OUTPUT }]);
    jobs.drain(10..20);
    let (mut transcoder, mut results) = (create_transcoder(), Vec::new());
    let expected = Vec::from_iter(jobs.iter().map(|job| transcoder.process_job(job.clone()).ok()));
    let record_result = |result: anyhow::Result<_>| {
        results.push(result.ok());
        Ok(())
    };
    create_transcoder().process_jobs(jobs.into_iter().map(Ok), record_result).unwrap();
    assert!(results == expected && results.contains(&None));
}
