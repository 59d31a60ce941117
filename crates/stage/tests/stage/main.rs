//! Transcodes streams of x264, and compares what ffmpeg decodes from the input and the outputs.

mod decoding;
mod display;
mod masks;
mod rate_control;

use std::io::Write;
use std::process::{Command, Stdio};

use trackmesh_media::ingest::SourceEvent;
use trackmesh_media::mpegts::{Demuxer, Framing};
use trackmesh_protocol::stage::{PictureSize, StageJob, StageOutput, StagePicture};
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_stage::{DecoderBackend, Transcoder};

const SIZE: PictureSize = PictureSize { width: 328, height: 184 };
const FRAME_COUNT: usize = 100;
const OUTPUT: StageOutput = StageOutput {
    rendition: 0,
    max_size: None,
    size_divisor: 1,
    bitrate_bps: 3_000_000,
    bitrate_percent: 100,
    keyframe_from: None,
};

/// `options` is split at whitespace.
fn run_tool(program: &str, options: &str, input: &[u8]) -> Vec<u8> {
    let mut command = Command::new(program);
    command.args(["-v", "error"]).args(options.split_whitespace());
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

fn run_ffmpeg(options: &str, input: &[u8]) -> Vec<u8> {
    run_tool("ffmpeg", &format!("-xerror {options}"), input)
}

/// Returns ffprobe's `entries` as comma-separated values.
fn probe_stream(pictures: &[StagePicture], entries: &str) -> String {
    let stream = Vec::from_iter(pictures.iter().flat_map(|picture| &picture.payload).copied());
    let options = format!("-f h264 -i - -of csv=p=0 -show_entries {entries}");
    String::from_utf8(run_tool("ffprobe", &options, &stream)).unwrap().trim().to_owned()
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

fn create_transcoder() -> Transcoder {
    Transcoder::new(DecoderBackend::from_environment().unwrap())
}

fn transcode_jobs(jobs: &[StageJob]) -> Vec<StagePicture> {
    run_jobs(create_transcoder(), jobs)
}

fn run_jobs(mut transcoder: Transcoder, jobs: &[StageJob]) -> Vec<StagePicture> {
    jobs.iter().flat_map(|job| transcoder.process_job(job.clone()).unwrap()).collect()
}

/// Returns the luma of each picture.
fn decode_luma<'a>(payloads: impl Iterator<Item = &'a Vec<u8>>, size: PictureSize) -> Vec<Vec<u8>> {
    let stream = Vec::from_iter(payloads.flatten().copied());
    let luma = run_ffmpeg(
        "-flags unaligned -f h264 -i - -fps_mode passthrough -vf extractplanes=y -f rawvideo -",
        &stream,
    );
    luma.chunks((size.width * size.height) as usize).map(Vec::from).collect()
}

fn assert_similar_pictures(actual: &[Vec<u8>], expected: &[Vec<u8>], label: &str) {
    assert_eq!(actual.len(), expected.len(), "{label}");
    for (index, (actual, expected)) in actual.iter().zip(expected).enumerate() {
        let errors = actual.iter().zip(expected).map(|(a, b)| f64::from(a.abs_diff(*b)).powi(2));
        let psnr_db = 10.0 * (255.0 * 255.0 * actual.len() as f64 / errors.sum::<f64>()).log10();
        assert!(psnr_db > 35.0, "{label} index={index} psnr_db={psnr_db}");
    }
}
