//! Compares the samples of an audio stream with the time that its timestamps span.
//!
//! Editors and PCM files count samples. Each correction refers to the whole stream, so rounding and
//! jitter cannot accumulate.

use super::decode_time::MIN_INTERVAL_US;

pub(super) struct SampleClock {
    /// The first timestamp plus the duration of all samples.
    position_ns: i128,
    /// The latest frame's timestamp plus its duration.
    pub end_us: i64,
}

impl SampleClock {
    pub fn new(time_us: i64) -> Self {
        Self { position_ns: i128::from(time_us) * 1000, end_us: time_us }
    }

    pub fn get_position_us(&self) -> i64 {
        (self.position_ns / 1000) as i64
    }

    pub fn record_frame(&mut self, timestamp_us: i64, duration_ns: i64) {
        self.position_ns += i128::from(duration_ns);
        self.end_us = timestamp_us + duration_ns / 1000;
    }

    /// Takes back samples that were recorded and will not be written.
    pub fn discard_samples(&mut self, duration_ns: i64) {
        self.position_ns -= i128::from(duration_ns);
    }

    /// Returns the duration that the samples lack up to `time_us`. It is negative for a surplus.
    pub fn compute_deficit_us(&self, time_us: i64) -> i64 {
        time_us - self.get_position_us()
    }

    /// Returns the latest timestamp for a padding frame that leaves room for the others before
    /// `end_us`, or `None` unless most of that frame is lacking.
    pub fn find_latest_padding_us(&self, end_us: i64, duration_us: i64) -> Option<i64> {
        let frame_count = (self.compute_deficit_us(end_us) + (duration_us - 1) / 2) / duration_us;
        (frame_count > 0).then(|| end_us - frame_count * MIN_INTERVAL_US)
    }
}
