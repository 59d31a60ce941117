//! An encoder with another audio format takes over, as a recording decodes it.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// A tone that starts after 2 s of each clip, with its right channel 6 dB lower.
const SIGNAL: &str =
    "-af aeval=val(0)*gte(t\\,2)|val(0)*gte(t\\,2)/2:c=stereo,aformat=channel_layouts=stereo";
const CLIP_US: u64 = 4_000_000;
const SAMPLE_RATE: usize = 48_000;

/// Returns the stereo samples of `stream`, as the manual's command records it.
fn record_samples(stream: &[u8]) -> Vec<[f32; 2]> {
    let (recording, log) =
        run_tool("ffmpeg -v error -f mpegts -i - -map 0:a:0 -c copy -f nut -", stream);
    assert_eq!(log, "");
    let command =
        "ffmpeg -v error -i - -af aresample=48000:async=1:min_hard_comp=0.005 -ac 2 -f f32le -";
    let (bytes, log) = run_tool(command, &recording);
    assert_eq!(log, "");
    let samples = Vec::from_iter(bytes.as_chunks().0.iter().map(|it| f32::from_le_bytes(*it)));
    samples.as_chunks().0.to_vec()
}

/// Returns the audio frames of one clip for each of `options`, in sequence.
fn publish_clips(options: [&str; 2]) -> Vec<Published> {
    let publish_clip = |(options, start_us): (&str, u64)| {
        let clip = encode_clip(&format!("-vn {SIGNAL} {options} -pes_payload_size 0"));
        let mut frames = Ingest::receive_in_real_time(&clip).published;
        frames.retain(|it| {
            it.frame.timestamp.0 < SESSION_START_US.cast_unsigned() + CLIP_US - 30_000
        });
        for published in &mut frames {
            published.now.0 += start_us;
            published.frame.timestamp.0 += start_us;
        }
        frames
    };
    options.into_iter().zip([0, CLIP_US]).flat_map(publish_clip).collect()
}

#[test]
fn a_recording_keeps_its_audio_at_a_change_of_format() {
    require_program!("ffmpeg");
    for options in [
        ["-c:a aac", "-c:a libopus"],
        ["-c:a libopus", "-c:a aac"],
        ["-ar 44100", "-c:a libopus -frame_duration 60"],
        ["-c:a libopus", "-ar 44100"],
        ["-ar 22050", "-ar 48000"],
        ["-ac 6", "-c:a libopus"],
    ] {
        let stream = write_output(&publish_clips(options), |_| None);
        let is_program = |event: &&SourceEvent| matches!(event, SourceEvent::Streams(_));
        assert_eq!(
            demux_frames(&stream).iter().filter(is_program).count(),
            1,
            "options={options:?}"
        );
        let samples = record_samples(&stream);
        let [first, second] =
            [1, 5].map(|start_s| &samples[start_s * SAMPLE_RATE..][..5 * SAMPLE_RATE / 2]);
        let [first_onset, second_onset] = [first, second]
            .map(|clip| clip.iter().position(|[left, _]| left.abs() > 0.02).unwrap());
        // The two encoders' own delays differ by up to one AAC frame.
        let error_ms = first_onset.abs_diff(second_onset) * 1000 / SAMPLE_RATE;
        assert!(error_ms < 30, "error_ms={error_ms} options={options:?}");
        for channel in 0..2 {
            let [first_tone, second_tone] = [first, second].map(|clip| {
                Vec::from_iter(clip[3 * SAMPLE_RATE / 2..].iter().map(|it| f64::from(it[channel])))
            });
            let [first_db, second_db] = [&first_tone, &second_tone].map(|it| compute_level_db(it));
            assert!(
                (first_db - second_db).abs() < 0.5,
                "levels_db={first_db},{second_db} {options:?}"
            );
            // This filter cancels a sine of 440 Hz, and leaves noise and clicks.
            let factor = 2.0 * (std::f64::consts::TAU * 440.0 / SAMPLE_RATE as f64).cos();
            let noise =
                Vec::from_iter(second_tone.windows(3).map(|it| it[0] - factor * it[1] + it[2]));
            let noise_db = compute_level_db(&noise) - second_db;
            assert!(noise_db < -45.0, "noise_db={noise_db} options={options:?}");
        }
    }
}

fn compute_level_db(samples: &[f64]) -> f64 {
    10.0 * samples.iter().map(|sample| sample * sample).sum::<f64>().log10()
}

#[test]
fn converted_audio_is_silent_under_a_mute() {
    require_program!("ffmpeg");
    for options in [["-ar 44100", "-c:a libopus"], ["-c:a libopus", "-c:a aac"]] {
        let muted_us = 6_500_000..7_000_000;
        let stream = write_output(&publish_clips(options), |published| {
            let time_us = published.frame.timestamp.0 - SESSION_START_US.cast_unsigned();
            muted_us.contains(&time_us).then_some(EditOperation::Mute)
        });
        let samples = record_samples(&stream);
        let is_audible = |start_ms: usize, end_ms: usize| {
            samples[start_ms * 48..end_ms * 48].iter().any(|[left, _]| left.abs() > 0.001)
        };
        assert!(is_audible(6_300, 6_400) && is_audible(7_100, 7_200), "options={options:?}");
        assert!(!is_audible(6_550, 6_990), "options={options:?}");
    }
}

#[test]
fn damaged_audio_never_panics_in_a_conversion() {
    require_program!("ffmpeg");
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for options in [["-ar 44100", "-c:a libopus"], ["-c:a libopus", "-ar 44100"]] {
        let mut frames = publish_clips(options);
        for Published { frame, .. } in frames.iter_mut().skip(1) {
            let mut payload = frame.payload.to_vec();
            for limit in [payload.len(), payload.len().min(12)] {
                payload[random.random_range(0..limit)] = random.random();
            }
            frame.payload = payload.into();
        }
        assert!(!write_output(&frames, |_| None).is_empty());
    }
}

#[test]
fn audio_is_converted_to_the_lowest_sample_rate() {
    require_program!("ffmpeg");
    let samples =
        record_samples(&write_output(&publish_clips(["-ar 7350", "-c:a libopus"]), |_| None));
    assert!(samples[7 * SAMPLE_RATE..].iter().any(|[left, _]| left.abs() > 0.05));
}
