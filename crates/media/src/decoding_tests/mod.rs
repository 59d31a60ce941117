//! Sends streams of real encoders through the demuxer, the pipeline and the output in virtual
//! time, and compares what ffmpeg decodes from the input and from the output.

mod conversion;
mod filler;
mod gain;
mod perturbation;
mod sample_count;
mod silence;
mod streams;

use std::io::Write;
use std::process::{Command, Stdio};

use bytes::Bytes;
use trackmesh_protocol::edit::{AppliedEdit, EditOperation};
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::SessionTimestamp;

use crate::ingest::{IngestPipeline, IngestWarning, SourceEvent, SourceFrame, TrackFrame};
use crate::mpegts::{Demuxer, Framing, Muxer};
use crate::output::{MpegTsOutput, describe_format};
use crate::test_frames::*;

const SESSION_START_US: i64 = 1_800_000_000_000_000;
/// The streams of every test, in this order.
const KINDS: [TrackKind; 2] = [TrackKind::Video, TrackKind::Audio];

/// Returns from the test if a program is not installed, or fails if `CI` is set.
macro_rules! require_program {
    ($program:expr) => {
        if std::process::Command::new($program).output().is_err() {
            assert!(std::env::var_os("CI").is_none(), "run scripts/install-test-tools");
            return eprintln!("skipped: program={:?} is not installed", $program);
        }
    };
}
use require_program;

/// Runs `command`, which is split at whitespace. Returns its output and its log.
fn run_tool(command: &str, input: &[u8]) -> (Vec<u8>, String) {
    let mut words = command.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    let output = std::thread::scope(|scope| {
        scope.spawn(move || stdin.write_all(input));
        child.wait_with_output().unwrap()
    });
    let log = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(output.status.success(), "{command:?} failed: {log}");
    (output.stdout, log)
}

/// Encodes 4 s at 25 frames/s with one keyframe a second. `options` override the defaults.
fn encode_clip(options: &str) -> Vec<u8> {
    let command = format!(
        "ffmpeg -v error -f lavfi -i testsrc2=s=168x94:r=25 -f lavfi -i sine=r=48000 -t 4
        -c:v libx264 -threads 1 -preset veryfast -pix_fmt yuv420p -g 25 -sc_threshold 0 -c:a aac
        {options} -f mpegts -"
    );
    run_tool(&command, &[]).0
}

/// Returns the checksums of the decoded frames by stream, and fails on a decoding error.
fn decode_frames(stream: &[u8]) -> [Vec<String>; 2] {
    let command = "ffmpeg -v error -threads 1 -f mpegts -i - -map 0:v -map 0:a -copyts
        -fps_mode passthrough -enc_time_base -1 -autoscale 0 -f framecrc -";
    let (output, log) = run_tool(command, stream);
    assert!(log.lines().all(|line| line.starts_with("[framecrc")), "log={log}");
    let output = String::from_utf8(output).unwrap();
    ["0,", "1,"].map(|prefix| {
        let lines = output.lines().filter(|line| line.starts_with(prefix));
        lines.map(|line| line.split(',').skip(4).take(2).collect()).collect()
    })
}

fn demux_frames(stream: &[u8]) -> Vec<SourceEvent> {
    let mut demuxer = Demuxer::new(Framing::ByteStream);
    [demuxer.handle_input(stream).unwrap(), demuxer.finish_input()].concat()
}

/// A frame that the pipeline published, and when.
struct Published {
    now: SessionTimestamp,
    stream_index: usize,
    frame: TrackFrame,
}

#[derive(Default)]
struct Ingest {
    pipeline: IngestPipeline,
    kinds: Vec<TrackKind>,
    published: Vec<Published>,
    warnings: Vec<IngestWarning>,
}

impl Ingest {
    /// Fails if a frame is lost, withheld or late.
    fn handle_event(&mut self, elapsed_us: i64, event: SourceEvent) {
        let now = SessionTimestamp((SESSION_START_US + elapsed_us).cast_unsigned());
        match event {
            SourceEvent::Streams(streams) => {
                self.kinds = streams.iter().map(|stream| stream.kind).collect();
                self.pipeline.set_streams(&streams, SessionTimestamp(0));
            }
            SourceEvent::Progress { stream_index, decode_time_us } => {
                self.pipeline.handle_progress(now, stream_index, decode_time_us);
            }
            SourceEvent::Frame(frame) => {
                let stream_index = usize::from(self.kinds[frame.stream_index] == TrackKind::Audio);
                let frame = self.pipeline.handle_frame(now, frame).unwrap().unwrap();
                let age_us = now.0.saturating_sub(frame.timestamp.0);
                assert!(u128::from(age_us) < DELIVERY_DEADLINE.as_micros(), "age_us={age_us}");
                self.published.push(Published { now, stream_index, frame });
            }
            event => panic!("unexpected event={event:?}"),
        }
        self.warnings.extend(self.pipeline.take_warning());
    }

    /// Receives each frame of `stream` at its decode time, or with the frame before it.
    fn receive_in_real_time(stream: &[u8]) -> Self {
        let (mut ingest, mut origin_us, mut elapsed_us) = (Self::default(), None, 0);
        for event in demux_frames(stream) {
            if let SourceEvent::Frame(SourceFrame { decode_time_us: time_us, .. }) = event {
                elapsed_us = elapsed_us.max(time_us - *origin_us.get_or_insert(time_us));
            }
            ingest.handle_event(elapsed_us, event);
        }
        ingest
    }
}

/// Returns the output for `frames`. `find_edit` gives the edit that applies to each.
fn write_output(
    frames: &[Published],
    find_edit: impl Fn(&Published) -> Option<EditOperation>,
) -> Vec<u8> {
    let (mut output, mut bytes) = (MpegTsOutput::new(&KINDS).unwrap(), Vec::new());
    let mut formats = [Bytes::new(), Bytes::new()];
    for published in frames {
        let Published { now, stream_index, frame } = published;
        let format = &mut formats[*stream_index];
        *format = describe_format(&frame.payload, frame.keyframe).unwrap_or(format.clone());
        let operation = find_edit(published);
        let apply = |operation| AppliedEdit {
            id: EditId(1),
            target_timestamp_us: frame.timestamp,
            operation,
        };
        let metadata = FrameMetadata {
            edits: operation.map(apply).into_iter().collect(),
            delay_us: now.0.saturating_sub(frame.timestamp.0) as u32,
            ..build_metadata(frame.timestamp)
        };
        let is_removed = operation.is_some_and(|operation| operation.removes_payload());
        let payload = if is_removed { format } else { &frame.payload };
        // The decoded frames show which were withheld.
        output.handle_frame(*now, *stream_index, &metadata, payload).ok();
        bytes.extend(output.take_output(*now));
    }
    output.release_held_frames();
    bytes.extend(output.take_output(frames[frames.len() - 1].now));
    bytes
}

/// Silence fills a pause of the input, and changes how the frame after it decodes.
fn remove_silence(stream: &[u8]) -> Vec<u8> {
    let (mut muxer, mut output) = (Muxer::default(), Vec::new());
    for event in demux_frames(stream) {
        if let SourceEvent::Streams(streams) = event {
            for (index, stream) in streams.into_iter().enumerate() {
                muxer.set_codec(index, stream.codec.unwrap());
            }
            muxer.write_tables(&mut output);
        } else if let SourceEvent::Frame(frame) = event
            && describe_format(&frame.payload, false).as_ref() != Some(&frame.payload)
        {
            muxer.write_frame(&frame, false, &mut output);
        }
    }
    output
}

/// Checks that a reader from the start decodes `expected`, and that one who joins after the first
/// keyframe decodes the same pictures from a later one on, and all of its audio frames.
#[track_caller]
fn assert_intact(frames: &[Published], expected: &[Vec<String>; 2]) {
    assert_eq!(&decode_frames(&remove_silence(&write_output(frames, |_| None))), expected);
    let later_frames = &frames[frames.len() / 3..];
    let [pictures, sounds] = decode_frames(&write_output(later_frames, |_| None));
    assert!(pictures.len() >= 25 && expected[0].ends_with(&pictures), "pictures={pictures:?}");
    assert!(sounds.len() >= later_frames.iter().filter(|frame| frame.stream_index == 1).count());
}
