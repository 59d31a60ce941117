//! The report as text for a terminal.

use std::fmt::{self, Display, Formatter};

use crate::report::{Metrics, PerClass, Report, Rule, ThresholdResult};

/// Displays a metric with a precision that suits its magnitude, and `None` as `-`.
pub struct Value(pub Option<f64>);

impl Display for Value {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        output.pad(&match self.0 {
            None => "-".to_owned(),
            Some(value) if value.fract() == 0.0 => format!("{value}"),
            Some(value) if value.abs() >= 10.0 => format!("{value:.1}"),
            Some(value) if (0.99..1.0).contains(&value) => format!("{value:.6}"),
            Some(value) => format!("{value:.3}"),
        })
    }
}

impl Rule {
    pub fn description(self) -> &'static str {
        match self {
            Self::P1 => "saved changes are never lost or reverted",
            Self::P2 => "frames arrive in order, once, never late",
            Self::P3 => "subscribers resume within 2 s of a host failure",
            Self::P4 => "edits apply to exactly their frames",
            Self::P5 => "media flows while directors are down",
            Self::P6 => "no host exceeds its uplink limit",
            Self::P7 => "restarted nodes catch up first",
            Self::P8 => "only subscribers read a track",
            Self::Recording => "the recording is complete",
            Self::Gate => "the scenario's gates hold",
            Self::Recovery => "the session recovers after the last fault",
        }
    }
}

impl Display for Report {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        write_frame_table(output, &self.metrics)?;
        write_scalar_metrics(output, &self.metrics)?;
        self.write_faults_and_freezes(output)?;
        write_thresholds(output, "Gates", "FAILED", &self.gates)?;
        write_thresholds(output, "Goals", "missed", &self.goals)?;
        self.write_verdicts(output)
    }
}

impl Report {
    fn write_faults_and_freezes(&self, output: &mut Formatter<'_>) -> fmt::Result {
        write_section(output, "Faults", &self.faults, |fault| {
            let end = fault.end_s.map_or(String::new(), |end_s| format!(" until {end_s:.2} s"));
            format!(
                "{:7.2} s  {}{end}: {} missed frames, longest freeze {:.0} ms, decodable {:.0} ms",
                fault.start_s,
                escape_controls(&fault.description),
                fault.missed_frames,
                fault.max_freeze_ms,
                fault.max_decodable_freeze_ms
            )
        })?;
        write_section(output, "Worst freezes", &self.worst_freezes, |freeze| {
            format!(
                "{:7.2} s  {:5.0} ms, decodable {:5.0} ms  {} at {} ({} frames)",
                freeze.start_s,
                freeze.duration_ms,
                freeze.decodable_duration_ms,
                escape_controls(&freeze.track),
                escape_controls(&freeze.host),
                freeze.missed_frames
            )
        })
    }

    fn write_verdicts(&self, output: &mut Formatter<'_>) -> fmt::Result {
        write_section(output, "Promises", &self.promises, |result| {
            let verdict = match (result.violation_count, result.check_count) {
                (0, 0) => "not exercised".to_owned(),
                (0, check_count) => format!("held ({check_count} checks)"),
                (count, check_count) => format!("BROKEN ({count} of {check_count} checks)"),
            };
            format!("{:?}  {:<50}{verdict}", result.promise, result.promise.description())
        })?;
        write_section(output, "Violations", &self.violations, |violation| {
            format!(
                "{:7.2} s  {:?}: {}",
                violation.time_s,
                violation.rule,
                escape_controls(&violation.message)
            )
        })?;
        write!(output, "\n{}", if self.passed { "PASSED" } else { "FAILED" })
    }
}

/// Keeps recorded text from being interpreted by the terminal.
fn escape_controls(text: &str) -> String {
    text.replace(char::is_control, " ")
}

fn write_section<T>(
    output: &mut Formatter<'_>,
    title: &str,
    rows: &[T],
    format_row: impl Fn(&T) -> String,
) -> fmt::Result {
    if !rows.is_empty() {
        writeln!(output, "\n{title}")?;
    }
    rows.iter().try_for_each(|row| writeln!(output, "  {}", format_row(row)))
}

fn write_thresholds(
    output: &mut Formatter<'_>,
    title: &str,
    miss_label: &str,
    results: &[ThresholdResult],
) -> fmt::Result {
    write_section(output, title, results, |result| {
        let verdict = if result.met { "met" } else { miss_label };
        format!("{:<54}{verdict} ({})", result.threshold.to_string(), Value(result.value))
    })
}

fn write_frame_table(output: &mut Formatter<'_>, metrics: &Metrics) -> fmt::Result {
    writeln!(
        output,
        "{} hosts ({} with media), {:.1} s, demand ratio {}",
        metrics.host_count,
        metrics.media_host_count,
        metrics.duration_s,
        Value(metrics.demand_ratio)
    )?;
    writeln!(
        output,
        "{} of {} expected frames missed",
        metrics.missed_frames, metrics.expected_frames
    )?;
    let title = format!("{:<26}{:>10}{:>10}{:>10}", "Frames", "audio", "video", "keyframe");
    let rows = [
        ("on-time share", metrics.on_time_share),
        ("delay p50 (ms)", metrics.delay_p50_ms),
        ("delay p99 (ms)", metrics.delay_p99_ms),
        ("delay p99.99 (ms)", metrics.delay_p9999_ms),
        ("delay max (ms)", metrics.delay_max_ms),
    ];
    write_section(output, &title, &rows, |&(label, PerClass { audio, video, keyframe })| {
        format!("{label:<24}{:>10}{:>10}{:>10}", Value(audio), Value(video), Value(keyframe))
    })
}

fn write_scalar_metrics(output: &mut Formatter<'_>, metrics: &Metrics) -> fmt::Result {
    let count = |count: u64| Some(count as f64);
    let mut rows = vec![
        ("longest freeze (ms)", Some(metrics.max_freeze_ms)),
        ("longest audio freeze (ms)", Some(metrics.max_class_freeze_ms.audio)),
        ("longest decodable freeze (ms)", Some(metrics.max_decodable_freeze_ms)),
        ("longest delivery gap (ms)", Some(metrics.max_delivery_gap_ms)),
        ("protection restored after (ms)", metrics.protection_restore_ms),
        ("subscribe latency p99 (ms)", metrics.subscribe_latency_p99_ms),
        ("first picture latency p99 (ms)", metrics.first_picture_latency_p99_ms),
        ("full quality share", metrics.full_quality_share),
        ("commit latency p99 (ms)", metrics.commit_latency_p99_ms),
        ("plan latency p99 (ms)", metrics.plan_latency_p99_ms),
        ("elections", metrics.election_count.and_then(count)),
        ("changes per second", Some(metrics.changes_per_second)),
        ("rejected changes", count(metrics.rejected_changes).filter(|count| *count > 0.0)),
        ("shed subscriptions", count(metrics.shed_subscriptions)),
        ("accepted edits", count(metrics.accepted_edits)),
        ("refused edits", count(metrics.refused_edits)),
        ("unsettled edits", count(metrics.unsettled_edits).filter(|count| *count > 0.0)),
        ("wire bytes per payload byte", metrics.wire_bytes_per_payload_byte),
        ("highest uplink utilization", metrics.max_uplink_utilization),
        ("mean measured limit (Mbps)", metrics.mean_measured_limit_mbps),
        ("broadcast rate share", metrics.broadcast_rate_share),
        ("steady broadcast rate share", metrics.steady_broadcast_rate_share),
        ("CPU seconds per gigabit", metrics.cpu_seconds_per_gigabit),
        ("largest host RSS (MiB)", metrics.host_rss_max_mib),
        ("clock error (ms)", Some(metrics.clock_error_ms).filter(|error| *error > 0.0)),
    ];
    rows.retain(|(_, value)| value.is_some());
    write_section(output, "Metrics", &rows, |(label, value)| {
        format!("{label:<34}{:>10}", Value(*value))
    })
}
