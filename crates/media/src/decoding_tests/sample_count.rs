//! The samples of an output against its timestamps, through pauses, losses, stalls and edits.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::silence::{build_noise_filter, demux_frames, encode_audio, measure_levels_db};
use super::*;
use crate::codec::audio::parse_audio_duration_ns;
use crate::output::PRESENTATION_DELAY_US;

fn encode_noise(encoder: &str) -> Vec<Bytes> {
    let input = format!("-filter_complex {} -t 2", build_noise_filter(-50));
    encode_audio(&input, encoder, &[]).into_iter().skip(5).map(|frame| frame.payload).collect()
}

/// Sends frames to an output of one audio track.
struct Source {
    output: MpegTsOutput,
    stream: Vec<u8>,
    time_ns: i64,
    frame_count: usize,
    has_lost_frame: bool,
}

#[derive(Clone, Copy, Debug)]
enum Passage {
    Speech,
    /// The timestamps advance faster or slower than the samples, by this percentage.
    Drift(i64),
    Silence,
    GatedSilence(Option<f64>),
    /// One frame in 400 ms, which is not marked as silent.
    Dtx,
    Loss,
    /// The host does not run.
    Stall,
    Mute,
}

impl Source {
    fn new(output: MpegTsOutput) -> Self {
        let time_ns = SESSION_START_US * 1000;
        Self { output, stream: Vec::new(), time_ns, frame_count: 0, has_lost_frame: false }
    }

    fn send_passage(&mut self, payloads: &[Bytes], passage: Passage, duration_ms: i64) {
        let (end_ns, mut sent_at_ns) = (self.time_ns + duration_ms * 1_000_000, 0);
        while self.time_ns < end_ns {
            let payload = &payloads[self.frame_count % payloads.len()];
            let now = SessionTimestamp((self.time_ns / 1000).cast_unsigned());
            let idle_ms = (self.time_ns - sent_at_ns) / 1_000_000;
            let (is_sent, operation) = match passage {
                Passage::GatedSilence(gain_db) => {
                    (idle_ms >= 200, gain_db.map(|gain_db| EditOperation::Gain { gain_db }))
                }
                Passage::Dtx => (idle_ms >= 400, None),
                Passage::Loss | Passage::Stall => (false, None),
                Passage::Mute => (true, Some(EditOperation::Mute)),
                _ => (true, None),
            };
            self.has_lost_frame |= matches!(passage, Passage::Loss | Passage::Stall);
            if is_sent {
                let edit =
                    |operation| AppliedEdit { id: EditId(1), target_timestamp_us: now, operation };
                let metadata = FrameMetadata {
                    silent: matches!(passage, Passage::Silence | Passage::GatedSilence(_)),
                    gap: std::mem::take(&mut self.has_lost_frame),
                    edits: operation.map(edit).into_iter().collect(),
                    ..build_metadata(now)
                };
                self.output.handle_frame(now, 0, &metadata, payload).ok();
                sent_at_ns = self.time_ns;
            }
            if !matches!(passage, Passage::Stall) {
                self.stream.extend(self.output.take_output(now));
            }
            let percent = if let Passage::Drift(percent) = passage { 100 + percent } else { 100 };
            self.time_ns += parse_audio_duration_ns(payload).unwrap() * percent / 100;
            self.frame_count += 1;
        }
    }
}

#[test]
fn a_recording_has_as_many_samples_as_its_timestamps_span() {
    require_program!("ffmpeg");
    let encoders =
        ["aac -ar 44100", "aac", "libopus", "libopus -frame_duration 5"].map(encode_noise);
    for seed in 0..24 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut source = Source::new(MpegTsOutput::create_recording(TrackKind::Audio));
        let mut payloads = encoders.choose(&mut random).unwrap();
        for _ in 0..40 {
            use Passage::*;
            if random.random_ratio(1, 30) {
                payloads = encoders.choose(&mut random).unwrap();
            }
            source.send_passage(payloads, Speech, 100);
            let passages = [Drift(10), Drift(-10), GatedSilence(None), Dtx, Loss, Stall, Mute];
            let passage = *passages.choose(&mut random).unwrap();
            source.send_passage(payloads, passage, random.random_range(10..1_500));
            if let Drift(_) = passage {
                source.send_passage(payloads, Silence, 300);
            }
        }
        source.send_passage(payloads, Passage::Speech, 100);
        let frames = demux_frames(&source.stream);
        let mut position_ns = frames[0].presentation_time_us * 1000;
        let mut errors_ms = Vec::new();
        for frame in &frames {
            errors_ms.push((position_ns / 1000 - frame.presentation_time_us) / 1000);
            position_ns += parse_audio_duration_ns(&frame.payload).unwrap();
        }
        let max_error_ms = errors_ms.iter().map(|error_ms| error_ms.abs()).max().unwrap();
        let span_ms = (position_ns / 1000 - frames[0].presentation_time_us) / 1000;
        let expected_ms = (source.time_ns / 1000 - SESSION_START_US) / 1000;
        assert!(
            max_error_ms < 250 && (span_ms - expected_ms).abs() < 120,
            "seed={seed} max_error_ms={max_error_ms} span_ms={span_ms} expected_ms={expected_ms}"
        );
    }
}

#[test]
fn a_recording_keeps_each_frame_of_a_source_whose_timestamps_jitter() {
    require_program!("ffmpeg");
    let payloads = encode_noise("libopus");
    let mut source = Source::new(MpegTsOutput::create_recording(TrackKind::Audio));
    for percent in [40, -40].repeat(50) {
        source.send_passage(&payloads, Passage::Drift(percent), 60 + 60 * percent / 100);
    }
    let recorded = demux_frames(&source.stream).into_iter().map(|frame| frame.payload);
    assert!(recorded.eq(payloads.iter().cloned().cycle().take(source.frame_count)));
}

#[test]
fn a_slow_encoder_clock_cuts_no_hole_in_continuous_sound() {
    require_program!("ffmpeg");
    let payloads = encode_noise("libopus");
    let mut source = Source::new(MpegTsOutput::create_recording(TrackKind::Audio));
    source.send_passage(&payloads, Passage::Drift(1), 30_000);
    let recorded = demux_frames(&source.stream).into_iter().map(|frame| frame.payload);
    assert!(recorded.eq(payloads.iter().cloned().cycle().take(source.frame_count)));
}

#[test]
fn the_decay_of_a_sound_directly_follows_it_despite_a_surplus_of_samples() {
    require_program!("ffmpeg");
    let payloads = encode_noise("libopus");
    let mut source = Source::new(MpegTsOutput::create_recording(TrackKind::Audio));
    source.send_passage(&payloads, Passage::Drift(-10), 3_000);
    let last_index = source.frame_count - 1;
    source.send_passage(&payloads, Passage::Mute, 1_000);
    let frames = demux_frames(&source.stream);
    let interval_us =
        frames[last_index + 1].presentation_time_us - frames[last_index].presentation_time_us;
    assert!(interval_us <= 20_100, "interval_us={interval_us}");
}

/// Returns the level of each frame of `stream`, with its time in milliseconds.
fn list_levels_db(stream: &[u8]) -> Vec<(i64, f32)> {
    let frames = demux_frames(stream);
    let start_us = frames[0].presentation_time_us - PRESENTATION_DELAY_US;
    let times_ms =
        frames.iter().map(|it| (it.presentation_time_us - PRESENTATION_DELAY_US - start_us) / 1000);
    times_ms.zip(measure_levels_db(&frames)).collect()
}

#[test]
fn repeated_noise_has_the_current_gain() {
    require_program!("ffmpeg");
    for encoder in ["aac", "libopus"] {
        let payloads = encode_noise(encoder);
        let mut source = Source::new(MpegTsOutput::new(&[TrackKind::Audio]).unwrap());
        source.send_passage(&payloads, Passage::Speech, 500);
        source.send_passage(&payloads, Passage::GatedSilence(Some(24.0)), 3_000);
        source.send_passage(&payloads, Passage::GatedSilence(None), 3_000);
        for (time_ms, level_db) in list_levels_db(&source.stream) {
            let is_valid = match time_ms {
                600..3_450 => level_db > -38.0,
                3_650.. => (-62.0..-38.0).contains(&level_db),
                _ => true,
            };
            assert!(is_valid, "encoder={encoder} time_ms={time_ms} level_db={level_db}");
        }
    }
}

#[test]
fn the_repeated_noise_of_10_ms_opus_frames_has_only_consecutive_ones() {
    require_program!("ffmpeg");
    let payloads = encode_noise("libopus -b:a 128k -frame_duration 10 -application lowdelay");
    let mut source = Source::new(MpegTsOutput::new(&[TrackKind::Audio]).unwrap());
    source.send_passage(&payloads, Passage::Speech, 500);
    source.send_passage(&payloads, Passage::GatedSilence(None), 10_000);
    let find_index = |frame: &SourceFrame| payloads.iter().position(|it| *it == frame.payload);
    let indexes = Vec::from_iter(demux_frames(&source.stream).iter().filter_map(find_index));
    let jump_count = indexes.windows(2).filter(|pair| pair[1] != pair[0] + 1).count();
    assert!(indexes.len() > 1_000 && jump_count < 150, "jump_count={jump_count}");
}
