//! `gain` edits, as a player decodes them.

use std::f64::consts::TAU;

use oxideav_aac::adts_crc::protect_adts_stream;
use oxideav_aac::he_aac_encoder::{HeAacConfig, HeAacEncoder};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const AUDIO_OPTIONS: [&str; 7] = [
    "-ar 44100",
    "-af aeval=val(0)+random(0)/20|random(1)/9:c=stereo,aformat=channel_layouts=stereo",
    "-af aformat=channel_layouts=5.1",
    "-c:a libopus -ac 2",
    "-c:a libopus -application voip -b:a 10k",
    "-c:a libopus -application voip -b:a 32k -ac 2",
    "-c:a libopus -frame_duration 60",
];

/// Returns the level of each 250 ms from 0.5 s to 3.5 s.
fn measure_levels_db(stream: &[u8]) -> Vec<f64> {
    let command = "ffmpeg -v error -f mpegts -i - -ss 0.5 -to 3.5 -ac 1 -ar 48000 -f f32le -";
    let (bytes, log) = run_tool(command, stream);
    // ffmpeg logs once that the high band of HE-AAC has ended.
    assert!(
        log.is_empty() || log.ends_with("sbr_dequant.\n") && log.lines().count() == 1,
        "log={log}"
    );
    let square_sample = |sample: &[u8; 4]| f64::from(f32::from_le_bytes(*sample)).powi(2);
    let windows = bytes.as_chunks().0.as_chunks::<12_000>().0.iter();
    windows.map(|window| 10.0 * window.iter().map(square_sample).sum::<f64>().log10()).collect()
}

#[test]
fn a_gain_changes_the_level_of_the_output() {
    require_program!("ffmpeg");
    for (options, gain_db) in AUDIO_OPTIONS.into_iter().zip([6.0, -20.0].into_iter().cycle()) {
        for change_db in measure_changes_db(options, gain_db) {
            assert!((change_db - gain_db).abs() < 0.8, "change_db={change_db} for {options:?}");
        }
    }
}

#[test]
fn damaged_audio_under_a_gain_never_panics() {
    require_program!("ffmpeg");
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for options in AUDIO_OPTIONS {
        let clip = encode_clip(&format!("{options} -pes_payload_size 0"));
        for _ in 0..5 {
            let mut frames = Ingest::receive_in_real_time(&clip).published;
            frames.retain(|published| published.stream_index == 1);
            for Published { frame, .. } in &mut frames {
                let mut payload = frame.payload.to_vec();
                for limit in [payload.len(), payload.len().min(12)] {
                    payload[random.random_range(0..limit)] = random.random();
                }
                frame.payload = payload.into();
            }
            let gain_db = random.random_range(-120.0..40.0);
            assert!(!write_output(&frames, |_| Some(EditOperation::Gain { gain_db })).is_empty());
        }
    }
}

/// Returns the change of the level in each 250 ms of a clip with `options`.
fn measure_changes_db(options: &str, gain_db: f64) -> Vec<f64> {
    let clip = encode_clip(&format!("{options} -pes_payload_size 0"));
    let frames = Ingest::receive_in_real_time(&clip).published;
    let [source_db, output_db] = [None, Some(EditOperation::Gain { gain_db })].map(|edit| {
        measure_levels_db(&write_output(&frames, |it| edit.filter(|_| it.stream_index == 1)))
    });
    assert!(output_db.len() > 10);
    output_db.iter().zip(source_db).map(|(output, source)| output - source).collect()
}

#[test]
fn a_gain_lowers_aac_whose_global_gain_is_low() {
    require_program!("ffmpeg");
    let filter = "-af aeval=0.2*sin(2*PI*440*t)+0.02*random(0)-0.01|0.2*sin(2*PI*650*t):c=stereo,\
        aformat=channel_layouts=stereo";
    for sample_rate in [22_050, 48_000] {
        for change_db in measure_changes_db(&format!("{filter} -ar {sample_rate}"), -60.0) {
            assert!(change_db < -58.0, "change_db={change_db} sample_rate={sample_rate}");
        }
    }
}

#[test]
fn a_gain_changes_the_level_of_opus_packets_over_60_ms() {
    require_program!("ffmpeg");
    for duration_ms in [80, 100, 120] {
        let options = format!("-c:a libopus -frame_duration {duration_ms}");
        for change_db in measure_changes_db(&options, -20.0) {
            assert!((change_db + 20.0).abs() < 0.8, "change_db={change_db} for {options:?}");
        }
    }
}

#[test]
fn a_gain_changes_the_level_of_he_aac_and_of_aac_with_a_crc() {
    require_program!("ffmpeg");
    let compute_sample = |index: i32| {
        let tones = [440.0, 12_000.0].map(|hertz| (f64::from(index) * hertz * TAU / 48e3).sin());
        (8_000.0 * tones[0] + 2_000.0 * tones[1]) as i16
    };
    let mut encoder = HeAacEncoder::new(HeAacConfig::new(48_000, 1, 32_000)).unwrap();
    let he_aac = encoder.encode_all(&Vec::from_iter((0..60_000).map(compute_sample))).unwrap();
    let (plain, _) =
        run_tool("ffmpeg -v error -f lavfi -i sine=r=48000:d=1.3 -ac 2 -f adts -", &[]);
    for adts in [he_aac, protect_adts_stream(&plain).unwrap()] {
        let (clip, _) =
            run_tool("ffmpeg -v error -f aac -i - -c copy -pes_payload_size 0 -f mpegts -", &adts);
        let frames = Ingest::receive_in_real_time(&clip).published;
        // The gain starts in mid-stream, when the decoder has detected HE-AAC.
        let start = frames[5].frame.timestamp;
        let [source_db, output_db] =
            [None, Some(EditOperation::Gain { gain_db: -30.0 })].map(|edit| {
                measure_levels_db(&write_output(&frames, |it| {
                    edit.filter(|_| it.frame.timestamp >= start)
                }))[0]
            });
        assert!((output_db - source_db + 30.0).abs() < 0.8, "levels_db={source_db},{output_db}");
    }
}
