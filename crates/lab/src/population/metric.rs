//! The compared metrics, and how each is read from the report of `lab run --json`.

use serde_json::Value;

pub struct Metric {
    pub name: &'static str,
    /// 1 if a higher value is worse, and -1 if a lower one is.
    pub cost_sign: f64,
    /// A change of the mean by at most this share of the baseline's mean is no finding.
    pub relative_tolerance: f64,
}

const ON_TIME_FRAMES: &str = "on_time_frames";

pub const METRICS: [Metric; 10] = [
    Metric::minimize("missed_frames", 0.1),
    // Unlike `missed_frames`, this shows the frames that `exclude_shed` excludes.
    Metric { name: ON_TIME_FRAMES, cost_sign: -1.0, relative_tolerance: 0.01 },
    Metric::minimize("max_freeze_ms", 0.1),
    Metric::minimize("max_decodable_freeze_ms", 0.1),
    // Shows a slower repair before it costs a frame.
    Metric::minimize("max_delivery_gap_ms", 0.05),
    Metric::minimize("shed_subscriptions", 0.1),
    Metric::minimize("delay_p50_ms.video", 0.05),
    Metric::minimize("delay_p99_ms.video", 0.05),
    Metric::minimize("delay_p99_ms.audio", 0.05),
    Metric::minimize("wire_bytes_per_payload_byte", 0.02),
];

impl Metric {
    const fn minimize(name: &'static str, relative_tolerance: f64) -> Self {
        Self { name, cost_sign: 1.0, relative_tolerance }
    }

    /// Returns the value in `report`, rounded to four decimals, or `None` if the report lacks it.
    pub fn read_value(&self, report: &Value) -> Option<f64> {
        let read_field = |name: &str| {
            let value = name.split('.').try_fold(report, |value, key| value.get(key))?;
            if value.is_null() { Some(f64::INFINITY) } else { value.as_f64() }
        };
        let value = match self.name {
            ON_TIME_FRAMES => read_field("expected_frames")? - read_field("missed_frames")?,
            name => read_field(name)?,
        };
        Some((value * 1e4).round() / 1e4)
    }
}
