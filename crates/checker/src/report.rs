//! The result of checking a recording. `docs/recording.md` defines each metric.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::criteria::Threshold;

/// Serializes to the JSON report; `Display` gives the text report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// True if `violations` is empty: the recording is complete and all promises and gates held.
    pub passed: bool,
    /// The first few violations of each rule. `promises` has the full counts.
    pub violations: Vec<Violation>,
    pub promises: Vec<PromiseResult>,
    pub gates: Vec<ThresholdResult>,
    pub goals: Vec<ThresholdResult>,
    #[serde(flatten)]
    pub metrics: Metrics,
    pub worst_freezes: Vec<Freeze>,
    pub faults: Vec<FaultSummary>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rule {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
    P8,
    /// The recording is incomplete or inconsistent.
    #[serde(rename = "recording")]
    Recording,
    #[serde(rename = "gate")]
    Gate,
    /// The session did not recover as [`crate::Recovery`] requires.
    #[serde(rename = "recovery")]
    Recovery,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub rule: Rule,
    /// Seconds from the start of the measurement, as all times in the report.
    pub time_s: f64,
    pub message: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PromiseResult {
    pub promise: Rule,
    /// The number of observations checked. 0 means that the run did not exercise the promise.
    pub check_count: u64,
    pub violation_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ThresholdResult {
    pub threshold: Threshold,
    pub value: Option<f64>,
    pub met: bool,
}

/// `video` covers all video frames, and `keyframe` the keyframes among them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PerClass<T> {
    pub audio: T,
    pub video: T,
    pub keyframe: T,
}

/// `None` is a value that is infinite or that the recording does not show.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metrics {
    pub session_count: u64,
    pub host_count: u64,
    pub media_host_count: u64,
    /// The host faults that started during the measurement.
    pub host_fault_count: u64,
    pub duration_s: f64,
    pub clock_error_ms: f64,
    pub demand_ratio: Option<f64>,

    pub expected_frames: u64,
    pub missed_frames: u64,
    /// The missed frames that arrived after the deadline.
    pub late_frames: u64,
    pub on_time_share: PerClass<Option<f64>>,
    /// The lowest value in `on_time_share`.
    pub min_on_time_share: Option<f64>,
    /// The share of all expected frames, pooled over the classes.
    pub total_on_time_share: Option<f64>,
    pub delay_p50_ms: PerClass<Option<f64>>,
    pub delay_p99_ms: PerClass<Option<f64>>,
    pub delay_p9999_ms: PerClass<Option<f64>>,
    pub delay_max_ms: PerClass<Option<f64>>,
    pub max_freeze_ms: f64,
    /// `keyframe` is the longest video freeze in which a keyframe was missed.
    #[serde(default)]
    pub max_class_freeze_ms: PerClass<f64>,
    pub max_decodable_freeze_ms: f64,
    pub max_delivery_gap_ms: f64,
    /// The longest freeze of a subscription whose path did not include a failed host.
    pub max_unaffected_freeze_ms: f64,
    pub max_unaffected_decodable_freeze_ms: f64,
    /// The longest freeze of a subscription that was not unprotected, staged or shed at its start.
    pub max_protected_freeze_ms: f64,
    pub max_protected_decodable_freeze_ms: f64,
    /// Missed frames captured before the second host fault could affect them.
    pub missed_frames_before_second_host_fault: u64,
    /// What the victim of the first host fault relayed for other publishers.
    pub victim_relayed_tracks: Option<u64>,
    pub victim_dependent_subscriptions: Option<u64>,
    /// From a host fault to the first observed plan without the victim, and with no more unprotected
    /// or shed subscriptions than before.
    pub protection_restore_ms: Option<f64>,

    pub subscribe_latency_p50_ms: Option<f64>,
    pub subscribe_latency_p99_ms: Option<f64>,
    /// From submitting a change to the first decodable frame of each video that it adds or resizes.
    pub first_picture_latency_p50_ms: Option<f64>,
    pub first_picture_latency_p99_ms: Option<f64>,
    pub commit_latency_p50_ms: Option<f64>,
    pub commit_latency_p99_ms: Option<f64>,
    pub director_fault_commit_latency_max_ms: Option<f64>,
    /// From submitting a change until a control host has a route that was planned from it.
    pub plan_latency_p50_ms: Option<f64>,
    pub plan_latency_p99_ms: Option<f64>,
    /// The increase of the leader's term during the run.
    pub election_count: Option<u64>,
    pub changes_per_second: f64,
    pub rejected_changes: u64,
    /// From the start of a director fault to the next saved change.
    pub changes_resume_after_fault_ms: Option<f64>,
    /// From the end of a director fault to the next saved change.
    pub changes_resume_after_restart_ms: Option<f64>,

    /// The share of the subscribed video frames that are expected, after all exclusions.
    pub expected_video_share: Option<f64>,
    /// Of the worst slot size: the share of the expected frames that are on time and suit their slot.
    pub full_quality_share: Option<f64>,
    /// Like the next two, counts those that were reported so at any time in the measurement.
    pub shed_subscriptions: u64,
    pub shed_audio_subscriptions: u64,
    pub downgraded_subscriptions: u64,
    /// The longest time that a subscription was without frames before it was reported as shed.
    pub shed_report_latency_ms: f64,

    pub accepted_edits: u64,
    pub refused_edits: u64,
    /// Commands that ended `pending`, `indeterminate` or without a reply.
    pub unsettled_edits: u64,
    pub wrong_edit_frames: u64,
    pub max_refused_edit_lead_ms: Option<f64>,
    /// The accepted share of the commands submitted at least 100 ms before their target.
    pub edit_accepted_share_at_100ms_lead: Option<f64>,
    /// Of the commands with an offset: how far from the requested time a frame was captured that
    /// is on the wrong side of the target.
    pub max_edit_offset_error_ms: Option<f64>,

    pub wire_bytes_per_payload_byte: Option<f64>,
    /// The highest share of its limit that any host sent in one second.
    pub max_uplink_utilization: Option<f64>,
    /// On-time payload over the sum of uplink limits, while demand is within 5% of its peak.
    pub on_time_payload_uplink_share: Option<f64>,
    /// The mean uplink limit of the hosts that measured their own.
    pub mean_measured_limit_mbps: Option<f64>,
    /// The least that a host's own broadcast delivered in 2 s, over what it delivers without the show.
    pub broadcast_rate_share: Option<f64>,
    /// The same without the 2 s after the host's uplink dips.
    pub broadcast_rate_share_without_dips: Option<f64>,
    /// The same, also without the first 2 s of each broadcast.
    pub steady_broadcast_rate_share: Option<f64>,
    pub repair_duplicates: Option<u64>,
    pub non_repair_duplicates: Option<u64>,
    pub cpu_seconds_per_gigabit: Option<f64>,
    pub host_rss_max_mib: Option<f64>,
    pub director_cpu_max_cores: Option<f64>,
    pub director_rss_max_mib: Option<f64>,
}

impl Metrics {
    /// Returns every metric by the name that a [`Threshold`] uses.
    pub fn to_values(&self) -> BTreeMap<String, Option<f64>> {
        let json = serde_json::to_value(self).expect("metrics serialize to JSON");
        let mut values = BTreeMap::new();
        for (name, value) in json.as_object().into_iter().flatten() {
            if let Value::Object(classes) = value {
                for (class, value) in classes {
                    values.insert(format!("{name}.{class}"), value.as_f64());
                }
            } else {
                values.insert(name.clone(), value.as_f64());
            }
        }
        values
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Freeze {
    pub host: String,
    pub track: String,
    pub start_s: f64,
    pub duration_ms: f64,
    /// The duration of the decodable freeze that contains this one.
    pub decodable_duration_ms: f64,
    pub missed_frames: u64,
}

/// A fault, and the frames captured from 400 ms before it until 400 ms before the next one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultSummary {
    pub description: String,
    pub start_s: f64,
    pub end_s: Option<f64>,
    pub missed_frames: u64,
    pub max_freeze_ms: f64,
    pub max_decodable_freeze_ms: f64,
}
