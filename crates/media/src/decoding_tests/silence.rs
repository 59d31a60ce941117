//! The silence detector on synthesized speech and music, and an output that lacks the silent frames.

use super::*;
use crate::output::converter::{AudioFormat, Decoder};
use crate::silence::SilenceDetector;

const ENCODERS: [&str; 4] = [
    "libopus -b:a 64k",
    "libopus -b:a 64k -frame_duration 10 -application lowdelay",
    "libopus -b:a 24k -application voip",
    "aac -b:a 64k -ar 44100",
];
/// Its words start with fricatives, plosives and vowels. It has a mean square of about -21 dBFS.
const SPEECH: &str = "<speak><break time='2s'/>Fifty<break time='2s'/>hosts speak softly.
    <break time='2s'/>Take two<break time='2s'/>and smile.<break time='2s'/>Cut.</speak>";

/// Returns pink noise with a mean square of `level_db`.
pub(super) fn build_noise_filter(level_db: i32) -> String {
    format!("anoisesrc=c=pink:r=48000:seed=1,volume={}dB", level_db + 14)
}

/// `input` has ffmpeg's input and filter options.
pub(super) fn encode_audio(input: &str, encoder: &str, standard_input: &[u8]) -> Vec<SourceFrame> {
    let command = format!("ffmpeg -v error {input} -ac 1 -c:a {encoder} -f mpegts -");
    demux_frames(&run_tool(&command, standard_input).0)
}

pub(super) fn demux_frames(stream: &[u8]) -> Vec<SourceFrame> {
    let mut demuxer = Demuxer::new(Framing::ByteStream);
    select_frames([demuxer.handle_input(stream).unwrap(), demuxer.finish_input()].concat())
}

fn encode_speech(wave: &[u8], gain_db: i32, noise_db: i32, encoder: &str) -> Vec<SourceFrame> {
    let noise = build_noise_filter(noise_db);
    let graph = format!(
        "[0]aresample=48000,volume={gain_db}dB[a];{noise}[b];[a][b]amix=duration=first:normalize=0"
    );
    encode_audio(&format!("-i - -filter_complex {graph}"), encoder, wave)
}

fn synthesize_speech() -> Vec<u8> {
    run_tool("espeak-ng -m --stdin --stdout", SPEECH.as_bytes()).0
}

fn detect_silence(frames: &[SourceFrame]) -> Vec<bool> {
    let mut detector = SilenceDetector::default();
    frames.iter().map(|frame| detector.detect_silence(&frame.payload)).collect()
}

pub(super) fn measure_levels_db(frames: &[SourceFrame]) -> Vec<f32> {
    let mut decoder = Decoder::new(AudioFormat::parse(&frames[0].payload).unwrap()).unwrap();
    Vec::from_iter(frames.iter().map(|frame| {
        let samples = decoder.decode_frame(&frame.payload).unwrap();
        let energy: f32 = samples.iter().map(|[left, _]| left * left).sum();
        10.0 * (energy / samples.len() as f32).log10()
    }))
}

#[test]
fn pauses_are_silent_and_no_speech_3_db_above_the_noise_is() {
    require_program!("espeak-ng");
    require_program!("ffmpeg");
    let wave = synthesize_speech();
    let mut failures = Vec::new();
    for encoder in ENCODERS {
        for (gain_db, noise_db) in [(0, -200), (0, -45), (0, -60), (-30, -60), (-45, -200)] {
            let levels_db = measure_levels_db(&encode_speech(&wave, gain_db, -200, encoder));
            let verdicts = detect_silence(&encode_speech(&wave, gain_db, noise_db, encoder));
            let omitted = levels_db.iter().zip(&verdicts).filter(|(_, is_silent)| **is_silent);
            let max_level_db = omitted.clone().fold(f32::MIN, |max, (level, _)| level.max(max));
            let silent_share = omitted.count() as f64 / verdicts.len() as f64;
            // The pauses beyond `MIN_RUN_US` take half of the clip.
            if max_level_db > (noise_db + 3).max(-80) as f32 || silent_share < 0.35 {
                failures.push((encoder, gain_db, noise_db, max_level_db, silent_share));
            }
        }
    }
    assert_eq!(failures, []);
}

#[test]
fn quiet_music_tones_and_loud_noise_are_never_silent() {
    require_program!("ffmpeg");
    let signals = [
        "0.0005*sin(2*PI*440*t)",
        "0.002*sin(2*PI*55*t)",
        "0.002*sin(2*PI*11000*t)",
        // A chord, a cluster, a slow sweep, vibrato, plucked notes and a hi-hat.
        "0.001*(sin(2*PI*262*t)+sin(2*PI*330*t)+sin(2*PI*392*t)+sin(2*PI*523*t))",
        "0.001*(sin(2*PI*131*t)+sin(2*PI*165*t)+sin(2*PI*196*t)+sin(2*PI*262*t)+sin(2*PI*330*t))",
        "0.002*sin(2*PI*(300+40*t)*t)",
        "0.002*sin(2*PI*880*t+8*sin(2*PI*6*t))",
        "0.01*exp(-2*(t-floor(t)))*sin(2*PI*220*(2+floor(t))*t)",
        "0.004*exp(-20*(3*t-floor(3*t))/3)*(random(0)-0.5)",
        "0.05*(random(0)-0.5)",
    ];
    let mut failures = Vec::new();
    for encoder in ENCODERS {
        for signal in signals {
            let noise = build_noise_filter(-75);
            let input = format!(
                "-filter_complex aevalsrc={signal}:s=48000[a];{noise}[b];[a][b]amix=normalize=0 -t 5"
            );
            let verdicts = detect_silence(&encode_audio(&input, encoder, &[]));
            let silent_count = verdicts.iter().filter(|is_silent| **is_silent).count();
            failures.extend((silent_count > 0).then_some((signal, encoder, silent_count)));
        }
    }
    assert_eq!(failures, []);
}

#[test]
fn opus_frames_of_under_10_ms_are_silent_only_without_noise() {
    require_program!("ffmpeg");
    for frame_ms in ["2.5", "5"] {
        for (noise_db, expected) in [(-50, false), (-200, true)] {
            let input = format!("-filter_complex {} -t 3", build_noise_filter(noise_db));
            let encoder = format!("libopus -b:a 128k -frame_duration {frame_ms}");
            let verdicts = detect_silence(&encode_audio(&input, &encoder, &[]));
            assert_eq!(verdicts.contains(&true), expected, "frame_ms={frame_ms}");
        }
    }
}

#[test]
fn an_output_without_the_silent_frames_keeps_the_time_and_the_level_of_each_word() {
    require_program!("espeak-ng");
    require_program!("ffmpeg");
    let wave = synthesize_speech();
    for encoder in ENCODERS {
        let frames = encode_speech(&wave, 0, -55, encoder);
        let mut output = MpegTsOutput::new(&[TrackKind::Audio]).unwrap();
        let (mut stream, mut omitted_count) = (Vec::new(), 0);
        let verdicts = detect_silence(&frames);
        for (index, frame) in frames.iter().enumerate() {
            let now = SessionTimestamp((SESSION_START_US + frame.presentation_time_us) as u64);
            let has_successor = verdicts.get(index + 1).is_some();
            if verdicts[index] && verdicts[index - 1] && has_successor && index % 9 > 0 {
                omitted_count += 1;
            } else {
                let metadata = FrameMetadata { silent: verdicts[index], ..build_metadata(now) };
                output.handle_frame(now, 0, &metadata, &frame.payload).unwrap();
            }
            if !has_successor {
                output.release_held_frames();
            }
            stream.extend(output.take_output(now));
        }
        assert!(omitted_count > frames.len() / 3, "encoder={encoder:?}");
        let filled = demux_frames(&stream);
        assert_eq!(filled.len(), frames.len(), "encoder={encoder:?}");
        let levels_db = measure_levels_db(&frames).into_iter().zip(measure_levels_db(&filled));
        for (index, (expected_db, level_db)) in levels_db.enumerate() {
            let [expected_us, time_us] = [&frames, &filled]
                .map(|frames| frames[index].presentation_time_us - frames[0].presentation_time_us);
            assert!(
                (time_us - expected_us).abs() < 100
                    && if expected_db > -45.0 {
                        (level_db - expected_db).abs() < 6.0
                    } else {
                        level_db < -40.0
                    },
                "encoder={encoder:?} index={index} time_us={time_us} expected_us={expected_us} \
                 level_db={level_db} expected_db={expected_db}"
            );
        }
    }
}
