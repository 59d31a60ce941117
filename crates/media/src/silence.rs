//! Recognizes audio frames that hold nothing but digital silence or steady background noise.
//!
//! A level alone cannot tell noise from quiet speech or music. So a frame is silent only at the end of a
//! run of frames that are quiet, have one spectrum, and have no tone in it. Any change ends the run
//! within its own frame. `journal/silence-gate.md` has the measurements.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use realfft::{RealFftPlanner, RealToComplex};
use trackmesh_protocol::panic_guard::catch_panic;

use crate::codec::audio::{parse_audio_duration_us, parse_opus_duration_us};
use crate::output::converter::{AudioFormat, Decoder};

/// Exceeds the pauses within a sentence.
pub(crate) const MIN_RUN_US: i64 = 500_000;
/// The mean spectrum follows a drift that is slower than this.
const AVERAGING_US: i64 = 2_000_000;
/// A mean square of -42 dBFS. Louder noise may be content, such as rain or applause.
const MAX_NOISE_POWER: f32 = 6.3e-5;
/// The power of one bin of white noise at -85 dBFS, below which nothing is audible.
const MIN_BIN_POWER: f32 = 3.2e-9;
const WINDOW_LENGTH: usize = 1024;
const BIN_COUNT: usize = WINDOW_LENGTH / 2 + 1;
/// The first bin of each band, and the end of the last: 94 Hz to 15 kHz at 48 kHz.
const BAND_EDGES: [usize; 14] = [2, 7, 12, 18, 25, 34, 46, 62, 84, 112, 148, 194, 250, 320];
/// Steady noise almost never exceeds its mean by this factor in a band of 5 bins.
const MAX_BAND_RATIO: f32 = 6.0;
/// The mean of all bands' ratios varies less.
const MEAN_RATIO_RANGE: Range<f32> = 0.4..1.8;
/// The window hides a click at the end of a frame, but its peak power exceeds the mean by this factor.
const MAX_CREST_RATIO: f32 = 40.0;
/// A tone's bin exceeds both bins at `TONE_DISTANCE` by this factor in the mean spectrum.
const MIN_TONE_RATIO: f32 = 3.0;
const TONE_DISTANCE: usize = 2;
/// Bass notes and dense chords have no separate peaks, but end more steeply than any noise.
const MAX_SLOPE_RATIO: f32 = 20.0;
/// Below the cutoff frequency of any encoder.
const SLOPE_BINS: Range<usize> = 1..64;

static TRANSFORM: LazyLock<Arc<dyn RealToComplex<f32>>> =
    LazyLock::new(|| RealFftPlanner::new().plan_fft_forward(WINDOW_LENGTH));
/// A Hann window, scaled so that each bin of white noise has the noise's mean square.
static WINDOW: LazyLock<[f32; WINDOW_LENGTH]> = LazyLock::new(|| {
    let length = WINDOW_LENGTH as f32;
    let scale = (length * 3.0 / 8.0).sqrt();
    std::array::from_fn(|index| {
        (std::f32::consts::PI * index as f32 / length).sin().powi(2) / scale
    })
});

/// The state of consecutive frames of one track.
#[derive(Default)]
pub struct SilenceDetector {
    decoder: Option<(AudioFormat, Decoder)>,
    /// The latest `WINDOW_LENGTH` samples.
    history: Vec<[f32; 2]>,
    run: Run,
}

/// The frames since the latest change.
#[derive(Default)]
struct Run {
    duration_us: i64,
    power: f32,
    spectrum: Vec<f32>,
}

impl SilenceDetector {
    /// Returns whether `payload` is silent. A frame that cannot be decoded is not.
    pub fn detect_silence(&mut self, payload: &[u8]) -> bool {
        let decoded = self.decode_frame(payload).zip(parse_audio_duration_us(payload));
        if !decoded.is_some_and(|(samples, duration_us)| self.extend_run(&samples, duration_us)) {
            self.run = Run::default();
        }
        self.run.duration_us > MIN_RUN_US
            && self.run.power < find_max_power(payload)
            && !has_tone(&self.run.spectrum)
    }

    fn decode_frame(&mut self, payload: &[u8]) -> Option<Vec<[f32; 2]>> {
        let format = AudioFormat::parse(payload).filter(|format| format.is_decodable())?;
        if self.decoder.as_ref().is_none_or(|(current, _)| *current != format) {
            self.decoder = Some((format, Decoder::new(format)?));
        }
        let (_, decoder) = self.decoder.as_mut()?;
        let result = catch_panic(|| decoder.decode_frame(payload));
        result.inspect_err(|_| self.decoder = None).ok()?
    }

    /// Returns false if the frame ends the run. A long frame is analyzed in overlapping windows.
    fn extend_run(&mut self, samples: &[[f32; 2]], duration_us: i64) -> bool {
        let part_count = samples.len().div_ceil(WINDOW_LENGTH / 2).max(1);
        let mut is_steady = !samples.is_empty();
        for part in samples.chunks(samples.len().div_ceil(part_count).max(1)) {
            self.history.extend_from_slice(part);
            self.history.drain(..self.history.len().saturating_sub(WINDOW_LENGTH));
            is_steady =
                is_steady && self.run.append_window(&self.history, duration_us / part_count as i64);
        }
        is_steady
    }
}

impl Run {
    /// Returns false, and changes nothing, if `samples` are loud or differ from the run.
    fn append_window(&mut self, samples: &[[f32; 2]], duration_us: i64) -> bool {
        let squares = samples.as_flattened().iter().map(|sample| sample * sample);
        let power = squares.clone().sum::<f32>() / (2 * samples.len()) as f32;
        if !(..MAX_NOISE_POWER * MAX_BAND_RATIO).contains(&power) {
            return false;
        }
        let spectrum = compute_spectrum(samples);
        // The mean of fewer windows varies as much as a single one.
        if self.duration_us >= MIN_RUN_US / 5 {
            let ratios = BAND_EDGES.windows(2).map(|edges| {
                let sum_band = |bins: &[f32]| bins[edges[0]..edges[1]].iter().sum::<f32>();
                sum_band(&spectrum) / sum_band(&self.spectrum)
            });
            let mean_ratio = ratios.clone().sum::<f32>() / ratios.len() as f32;
            if ratios.fold(0.0, f32::max) > MAX_BAND_RATIO
                || has_steep_slope(&self.spectrum)
                || !MEAN_RATIO_RANGE.contains(&mean_ratio)
                || squares.fold(0.0, f32::max) > (self.power + MIN_BIN_POWER) * MAX_CREST_RATIO
            {
                return false;
            }
        }
        self.duration_us += duration_us;
        let weight = duration_us as f32 / self.duration_us.clamp(1, AVERAGING_US) as f32;
        self.power += (power - self.power) * weight;
        self.spectrum.resize(BIN_COUNT, 0.0);
        for (mean, value) in self.spectrum.iter_mut().zip(spectrum) {
            *mean += (value - *mean) * weight;
        }
        true
    }
}

/// Returns the mean power of both channels in each bin, plus `MIN_BIN_POWER`.
fn compute_spectrum(samples: &[[f32; 2]]) -> [f32; BIN_COUNT] {
    let mut spectrum = [MIN_BIN_POWER; BIN_COUNT];
    let mut output = TRANSFORM.make_output_vec();
    for channel in 0..2 {
        let windowed = samples.iter().zip(&*WINDOW).map(|(pair, weight)| pair[channel] * weight);
        let mut input = Vec::from_iter(windowed);
        input.resize(WINDOW_LENGTH, 0.0);
        TRANSFORM.process(&mut input, &mut output).expect("the buffers have the planned lengths");
        for (power, bin) in spectrum.iter_mut().zip(&output) {
            *power += bin.norm_sqr() / 2.0;
        }
    }
    spectrum
}

/// Opus frames of under 10 ms predict their energy so strongly from their predecessors that noise
/// decodes up to 30 dB louder after an omitted one.
fn find_max_power(payload: &[u8]) -> f32 {
    const FRAME_COUNT_MASK: u8 = 3;
    let is_short_opus = AudioFormat::parse(payload) == Some(AudioFormat::Opus)
        && parse_opus_duration_us(&[payload[0] & !FRAME_COUNT_MASK]) < Some(10_000);
    if is_short_opus { MIN_BIN_POWER } else { MAX_NOISE_POWER }
}

fn has_tone(spectrum: &[f32]) -> bool {
    spectrum
        .windows(2 * TONE_DISTANCE + 1)
        .any(|bins| bins[TONE_DISTANCE] > bins[0].max(bins[2 * TONE_DISTANCE]) * MIN_TONE_RATIO)
}

/// The last trace of a word has such a slope too, and must not stay in the mean of a run.
fn has_steep_slope(spectrum: &[f32]) -> bool {
    let mut windows = spectrum[SLOPE_BINS].windows(TONE_DISTANCE + 2);
    windows.any(|bins| bins[0] > bins[TONE_DISTANCE + 1] * MAX_SLOPE_RATIO)
}
