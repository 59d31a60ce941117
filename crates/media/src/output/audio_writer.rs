//! The frames of one audio track of an output: in one format, with its `gain` edits, and with as
//! many samples as their timestamps span.

use bytes::Bytes;
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::manifest::TrackKind;

use super::background_noise::{BackgroundNoise, depends_on_predecessor};
use super::converter::{AudioConverter, AudioFormat};
use super::filler::Filler;
use super::gain::GainFilter;
use super::gate::{EditGate, WithholdReason};
use super::sample_clock::SampleClock;
use crate::codec::Codec;
use crate::codec::audio::{detect_audio_codec, parse_audio_duration_ns};

/// The length of an audio PES packet must fit 16 bits, with its headers.
const MAX_AUDIO_FRAME_BYTES: usize = 64_000;
/// Equals the compositor's limit.
const MAX_GAIN_DB: f64 = 120.0;
/// A smaller difference of samples and timestamps interrupts no sound, and removes no frame.
const MAX_SAMPLE_ERROR_US: i64 = 60_000;
/// Exceeds the interval of the silence gate.
const MAX_NOISE_US: i64 = 400_000;
/// A live reader that has stalled gets no backlog.
const DEFAULT_MAX_CORRECTION_US: i64 = 1_000_000;

pub(super) struct AudioFrame {
    pub timestamp_us: i64,
    pub codec: Codec,
    pub payload: Bytes,
}

pub(super) struct AudioWriter {
    /// A greater difference of samples and timestamps stays a discontinuity.
    pub max_correction_us: i64,
    /// `None` until a frame shows the track's format.
    filler: Option<Filler>,
    /// A silent frame in the track's first format.
    template: Option<Bytes>,
    /// With the duration of the samples that it has not returned yet.
    converter: Option<(AudioConverter, i64)>,
    gain_filter: GainFilter,
    /// That of the latest frame.
    gain_db: Option<f64>,
    noise: BackgroundNoise,
    /// Whether the latest frame was silent, and is in the output.
    follows_silence: bool,
    /// Whether digital silence has followed the latest frame.
    is_filling: bool,
    clock: Option<SampleClock>,
    /// The latest AAC frame. It waits for its successor, whose time its transform window covers.
    held_frame: Option<AudioFrame>,
    pub frames: Vec<AudioFrame>,
}

fn compute_gain_db(metadata: &FrameMetadata) -> Option<f64> {
    let gains_db = metadata.edits.iter().filter_map(|edit| match edit.operation {
        EditOperation::Gain { gain_db } => Some(gain_db),
        _ => None,
    });
    gains_db.reduce(|first, second| first + second).map(|gain_db| gain_db.min(MAX_GAIN_DB))
}

impl AudioWriter {
    pub fn new() -> Self {
        Self {
            max_correction_us: DEFAULT_MAX_CORRECTION_US,
            filler: None,
            template: None,
            converter: None,
            gain_filter: GainFilter::default(),
            gain_db: None,
            noise: BackgroundNoise::default(),
            follows_silence: false,
            is_filling: false,
            clock: None,
            held_frame: None,
            frames: Vec::new(),
        }
    }

    pub fn find_codec(&self) -> Option<Codec> {
        self.filler.as_ref().map(|filler| filler.codec)
    }

    /// Returns the end of the latest frame.
    pub fn find_end_us(&self) -> Option<i64> {
        self.clock.as_ref().map(|clock| clock.end_us)
    }

    /// Returns the format of `payload` and the template, if they differ.
    pub fn find_format_change(&self, payload: &[u8]) -> Option<(AudioFormat, Bytes)> {
        let change = AudioFormat::parse(payload).zip(self.template.clone());
        change.filter(|(format, template)| Some(*format) != AudioFormat::parse(template))
    }

    fn find_conversion(&self, payload: &[u8]) -> Option<(AudioFormat, Bytes)> {
        self.find_format_change(payload).filter(|(format, _)| format.is_decodable())
    }

    /// Takes the format of `payload` as the track's first.
    pub fn set_format(&mut self, payload: &[u8]) {
        self.filler = Filler::from_audio_frame(payload);
        self.template = self.filler.as_mut().map(Filler::take_frame);
    }

    /// Takes the default format, unless a frame has shown one.
    pub fn assume_format(&mut self) {
        if self.filler.is_none() {
            let filler = self.filler.insert(Filler::create_default(TrackKind::Audio));
            self.template = Some(filler.take_frame());
        }
    }

    pub fn handle_frame(
        &mut self,
        timestamp_us: i64,
        metadata: &FrameMetadata,
        payload: &Bytes,
        gate: &mut EditGate,
    ) -> Result<Codec, WithholdReason> {
        if metadata.edits.removes_payload() {
            self.silence_held_frame();
        }
        let is_consecutive = self.fill_interruption(timestamp_us, metadata);
        let template = self.find_conversion(payload).map(|(_, template)| template);
        if let Some(mut filler) = Filler::from_audio_frame(template.as_ref().unwrap_or(payload)) {
            self.template.get_or_insert_with(|| filler.take_frame());
            self.filler = Some(filler);
        }
        let result = self.write_source_frame(timestamp_us, metadata, payload, gate, is_consecutive);
        self.follows_silence = metadata.silent && result.is_ok();
        if result.is_err() {
            // A withheld frame must leave no samples behind.
            (self.noise, self.gain_filter) = Default::default();
            self.discard_converter();
        }
        result
    }

    /// Pads the samples up to the frame at `end_us`. Returns whether it directly follows its predecessor.
    fn fill_interruption(&mut self, end_us: i64, metadata: &FrameMetadata) -> bool {
        // The frames before a loss may hold speech.
        if metadata.gap && !self.follows_silence {
            self.noise = BackgroundNoise::default();
        }
        let Some(previous_end_us) = self.find_end_us() else { return true };
        let is_consecutive = !metadata.gap && !self.is_filling;
        if self.follows_silence && is_consecutive && !metadata.edits.removes_payload() {
            self.repeat_noise(end_us);
        }
        let is_pause = self.follows_silence || !is_consecutive;
        // A deficit from drift waits for a pause, because padding would interrupt the sound.
        let is_interrupted = end_us - previous_end_us > MAX_SAMPLE_ERROR_US;
        let deficit_us = self.review_deficit_us(end_us);
        if is_pause && deficit_us > 0 || is_interrupted && deficit_us > MAX_SAMPLE_ERROR_US {
            self.write_silence(end_us);
        }
        is_consecutive && self.find_end_us() == Some(previous_end_us)
    }

    fn write_source_frame(
        &mut self,
        timestamp_us: i64,
        metadata: &FrameMetadata,
        payload: &Bytes,
        gate: &mut EditGate,
        is_consecutive: bool,
    ) -> Result<Codec, WithholdReason> {
        self.gain_db = compute_gain_db(metadata);
        let scaled = self.apply_gain(payload);
        gate.admit_audio_frame(metadata, self.gain_db.is_some() && scaled.is_some())?;
        let (scaled, codec, duration_ns) = scaled
            .filter(|scaled| scaled.len() <= MAX_AUDIO_FRAME_BYTES)
            .and_then(|it| {
                Some((it.clone(), detect_audio_codec(&it)?, parse_audio_duration_ns(&it)?))
            })
            .ok_or(WithholdReason::UnsupportedPayload)?;
        let is_in_pause = self.follows_silence && metadata.silent;
        if is_consecutive || !is_in_pause || !depends_on_predecessor(duration_ns / 1000) {
            self.noise.record_frame(payload, (duration_ns / 1000).max(1));
        }
        self.is_filling = false;
        if let Some(clock) = self.clock.as_mut().filter(|_| is_in_pause)
            && clock.compute_deficit_us(timestamp_us) < -MAX_SAMPLE_ERROR_US
        {
            clock.end_us = timestamp_us + duration_ns / 1000;
            return Ok(self.find_codec().unwrap_or(codec));
        }
        self.write_sound(timestamp_us, scaled).ok_or(WithholdReason::UnsupportedPayload)
    }

    fn apply_gain(&mut self, payload: &Bytes) -> Option<Bytes> {
        let Some(gain_db) = self.gain_db else {
            self.gain_filter = GainFilter::default();
            return Some(payload.clone());
        };
        self.gain_filter.apply_gain(payload, gain_db)
    }

    /// Returns the codec in which `payload` is written, or `None` if it is malformed.
    fn write_sound(&mut self, timestamp_us: i64, payload: Bytes) -> Option<Codec> {
        let (codec, duration_ns) =
            (detect_audio_codec(&payload)?, parse_audio_duration_ns(&payload)?);
        let conversion = self.find_conversion(&payload);
        let is_continued = (self.converter.as_ref().zip(conversion.as_ref())).is_some_and(
            |((converter, _), (format, _))| converter.is_continued_by(*format, timestamp_us),
        );
        if !is_continued {
            self.discard_converter();
        }
        let codec = if let Some((format, template)) = conversion {
            self.convert_sound(timestamp_us, format, &template, &payload, duration_ns)?
        } else {
            self.push_frame(AudioFrame { timestamp_us, codec, payload });
            self.held_frame = self.frames.pop_if(|_| codec == Codec::Aac);
            codec
        };
        let clock = self.clock.get_or_insert_with(|| SampleClock::new(timestamp_us));
        clock.record_frame(timestamp_us, duration_ns);
        Some(codec)
    }

    fn convert_sound(
        &mut self,
        timestamp_us: i64,
        format: AudioFormat,
        template: &Bytes,
        payload: &Bytes,
        duration_ns: i64,
    ) -> Option<Codec> {
        let codec = detect_audio_codec(template)?;
        if self.converter.is_none() {
            self.converter = Some((AudioConverter::new(format, template)?, 0));
        }
        let (converter, pending_ns) = self.converter.as_mut()?;
        let Some(frames) = converter.convert_frame(timestamp_us, payload) else {
            self.discard_converter();
            return None;
        };
        let durations_ns = frames.iter().filter_map(|(_, it)| parse_audio_duration_ns(it));
        *pending_ns += duration_ns - durations_ns.sum::<i64>();
        for (timestamp_us, payload) in frames {
            self.push_frame(AudioFrame { timestamp_us, codec, payload });
        }
        Some(codec)
    }

    fn discard_converter(&mut self) {
        if let (Some((_, pending_ns)), Some(clock)) = (self.converter.take(), &mut self.clock) {
            clock.discard_samples(pending_ns);
        }
    }

    /// Continues the noise of a silent frame up to `end_us`, with the gain of that frame.
    fn repeat_noise(&mut self, end_us: i64) {
        while let Some(clock) = self.clock.as_ref().filter(|it| end_us - it.end_us <= MAX_NOISE_US)
            && let Some((payload, duration_us)) = self.noise.peek_frame()
            && let Some(latest_us) = clock.find_latest_padding_us(end_us, duration_us)
        {
            let timestamp_us = clock.end_us.min(latest_us);
            self.noise.advance_loop();
            if self.apply_gain(&payload).and_then(|it| self.write_sound(timestamp_us, it)).is_none()
            {
                return;
            }
        }
    }

    /// Returns the deficit of samples at `time_us`, after giving up one that is too large.
    fn review_deficit_us(&mut self, time_us: i64) -> i64 {
        let max_correction_us = self.max_correction_us;
        self.clock.take_if(|it| it.compute_deficit_us(time_us).abs() > max_correction_us);
        self.clock.get_or_insert_with(|| SampleClock::new(time_us)).compute_deficit_us(time_us)
    }

    /// Writes the silent frames that start by `end_us`. The first of all starts at `start_us`.
    pub fn fill_until(&mut self, start_us: i64, end_us: i64) {
        let Some(interval_us) = self.filler.as_ref().map(|it| it.interval_us) else { return };
        self.clock.get_or_insert_with(|| SampleClock::new(start_us));
        self.review_deficit_us(end_us);
        self.release_held_frame();
        self.write_silence(end_us + interval_us / 2 + 1);
    }

    fn write_silence(&mut self, end_us: i64) {
        while let (Some(filler), Some(clock)) = (&mut self.filler, &mut self.clock)
            && let Some(latest_us) = clock.find_latest_padding_us(end_us, filler.interval_us)
        {
            if self.converter.is_some() {
                self.discard_converter();
                continue;
            }
            // A decoder plays the decay of a sound in the first silent frame, so no gap precedes it.
            let timestamp_us = if self.is_filling {
                clock.end_us.max(clock.get_position_us())
            } else {
                clock.end_us
            };
            let timestamp_us = timestamp_us.min(latest_us);
            let (codec, payload) = (filler.codec, filler.take_frame());
            let duration_ns =
                parse_audio_duration_ns(&payload).unwrap_or(filler.interval_us * 1000);
            clock.record_frame(timestamp_us, duration_ns);
            self.is_filling = true;
            self.push_frame(AudioFrame { timestamp_us, codec, payload });
        }
    }

    fn push_frame(&mut self, frame: AudioFrame) {
        self.release_held_frame();
        self.frames.push(frame);
    }

    pub fn release_held_frame(&mut self) {
        self.frames.extend(self.held_frame.take());
    }

    /// Takes the target of a `mute` whose frames may never arrive.
    pub fn handle_mute(&mut self, target_us: i64) {
        let precedes_target = |frame: &AudioFrame| {
            let duration_us = parse_audio_duration_ns(&frame.payload).unwrap_or(0) / 1000;
            (1..duration_us * 3 / 2).contains(&target_us.saturating_sub(frame.timestamp_us))
        };
        if self.held_frame.as_ref().is_some_and(precedes_target) {
            self.silence_held_frame();
        }
    }

    /// A decoder would play the start of a muted frame from the second half of the held one.
    fn silence_held_frame(&mut self) {
        self.held_frame = self.held_frame.take().and_then(|frame| {
            let payload = Filler::from_audio_frame(&frame.payload)?.take_frame();
            Some(AudioFrame { payload, ..frame })
        });
    }
}
