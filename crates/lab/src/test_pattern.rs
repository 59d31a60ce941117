//! Real H.264 for the process engine: a moving test pattern, encoded once and then repeated.

mod inspector;

use std::f32::consts::TAU;
use std::ops::Range;

use anyhow::{Context, Result, bail};
use openh264::encoder::{BitRate, Encoder, EncoderConfig, FrameRate, RateControlMode};
use openh264::formats::YUVBuffer;
use trackmesh_checker::PictureSize;

pub use self::inspector::PictureInspector;
use crate::workload::TraceFrame;

/// The rows of the progress bar, which shows a picture's index in its clip, as shares of the height.
const BAR_ROWS: Range<f32> = 0.46..0.54;
const BAR_FILLED_LUMA: u8 = 230;
/// Nothing in the pattern is darker, so a black area is one that an edit hides.
const BAR_EMPTY_LUMA: u8 = 70;
/// 360 degrees divided by the square of the golden ratio, so that the hues of all tracks differ.
const HUE_STEP: f32 = 0.382 * TAU;
/// OpenH264 exceeds its target in a clip as short as one keyframe interval.
const BITRATE_SHARE: f32 = 0.85;
const MAX_ATTEMPT_COUNT: usize = 10;

/// One keyframe interval of a track, after which its motion repeats.
#[derive(Debug, PartialEq)]
pub struct Clip {
    pub size: PictureSize,
    /// Access units in Annex B. Only the first is a keyframe.
    pub frames: Vec<Vec<u8>>,
}

pub struct ClipSettings {
    pub size: PictureSize,
    pub frame_count: u32,
    pub frames_per_second: f64,
    pub bitrate_bps: u64,
    /// Selects the color.
    pub hue_index: usize,
}

impl Clip {
    pub fn encode_pattern(settings: &ClipSettings) -> Result<Self> {
        let config = EncoderConfig::new()
            .rate_control_mode(RateControlMode::Bitrate)
            .bitrate(BitRate::from_bps((settings.bitrate_bps as f32 * BITRATE_SHARE) as u32))
            .max_frame_rate(FrameRate::from_hz(settings.frames_per_second as f32))
            .scene_change_detect(false);
        let mut encoder = Encoder::with_api_config(trackmesh_stage::load_library()?, config)?;
        let frames = (0..settings.frame_count).map(|index| {
            let picture = draw_picture(settings, index as f32 / settings.frame_count as f32);
            // The rate control skips a picture until its buffer has room.
            for _ in 0..MAX_ATTEMPT_COUNT {
                let frame =
                    encoder.encode(&picture).context("cannot encode the test pattern")?.to_vec();
                if !frame.is_empty() {
                    return Ok(frame);
                }
            }
            bail!("bitrate={} is too low for the test pattern", settings.bitrate_bps)
        });
        Ok(Self { size: settings.size, frames: frames.collect::<Result<_>>()? })
    }

    pub fn list_frame_sizes(&self) -> impl Iterator<Item = TraceFrame> {
        let frames = self.frames.iter().enumerate();
        frames.map(|(index, frame)| TraceFrame { bytes: frame.len() as u32, keyframe: index == 0 })
    }
}

/// Draws interfering waves, a disc in orbit and the bar. `progress` is in `0.0..1.0`.
fn draw_picture(settings: &ClipSettings, progress: f32) -> YUVBuffer {
    let (width, height) = (usize::from(settings.size.width), usize::from(settings.size.height));
    let (angle, hue) = (progress * TAU, settings.hue_index as f32 * HUE_STEP);
    let sample_wave = |length: usize, period_count: f32, phase: f32| {
        let step = period_count * TAU / length as f32;
        Vec::from_iter((0..length).map(|index| (index as f32 * step + phase).sin()))
    };
    let columns = sample_wave(width, 16.0, angle);
    let rows = sample_wave(height, 9.0, -angle);
    let diagonals = sample_wave(width + height, 70.0, 3.0 * angle);
    let disc_x = width as f32 * (0.5 + 0.35 * (angle + hue).cos());
    let disc_y = height as f32 * (0.5 + 0.35 * (angle + hue).sin());
    let squared_radius = (height as f32 / 10.0).powi(2);
    let mut samples = Vec::with_capacity(width * height * 3 / 2);
    for (y, row) in rows.iter().enumerate() {
        let is_bar = BAR_ROWS.contains(&(y as f32 / height as f32));
        samples.extend(columns.iter().enumerate().map(|(x, column)| {
            let squared_distance = (x as f32 - disc_x).powi(2) + (y as f32 - disc_y).powi(2);
            match is_bar {
                true if (x as f32) < progress * width as f32 => BAR_FILLED_LUMA,
                true => BAR_EMPTY_LUMA,
                false if squared_distance < squared_radius => BAR_FILLED_LUMA,
                false => (135.0 + 35.0 * row * column + 14.0 * diagonals[x + y] * column) as u8,
            }
        }));
    }
    for component in [hue.cos(), hue.sin()] {
        samples.resize(samples.len() + width * height / 4, (128.0 + 45.0 * component) as u8);
    }
    YUVBuffer::from_vec(samples, width, height)
}

#[cfg(test)]
mod tests;
