//! The health of a session, and its incident log.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::incident::IncidentKind;
use crate::time::SessionTimestamp;

/// In order from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HealthLevel {
    /// Media is missing now.
    Critical,
    /// Media is at risk or at a lower quality, or has frozen in the last 5 minutes.
    Warning,
    Ok,
    /// No host is connected or expected back.
    Idle,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SessionHealth {
    pub level: HealthLevel,
    /// For people, worst first.
    pub problems: Vec<String>,
    pub hosts_up: usize,
    pub hosts_down: usize,
    /// The hosts that have a problem of the worst level. It orders the sessions of one level.
    pub affected_host_count: usize,
    pub last_incident_at_us: Option<SessionTimestamp>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct IncidentQuery {
    /// Omits the incidents that ended before this session time.
    pub since_us: Option<u64>,
    /// Omits the incidents that started after this session time.
    pub until_us: Option<u64>,
    /// Lists only the incidents that this host had or caused.
    pub host: Option<String>,
    /// The maximum number of incidents, of which the latest are listed; 200 by default.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IncidentList {
    /// In order of their start.
    pub incidents: Vec<IncidentView>,
    /// The earlier matching incidents that `limit` has left out.
    pub omitted_count: usize,
    /// The log has evicted entries that lasted up to this time.
    pub evicted_through_us: Option<SessionTimestamp>,
}

/// What happened to one or more hosts at about the same time, for the same cause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IncidentView {
    pub kind: IncidentKind,
    pub started_at_us: SessionTimestamp,
    /// Null while it lasts at any of `hosts`.
    pub ended_at_us: Option<SessionTimestamp>,
    pub hosts: Vec<AffectedHost>,
    /// The likely cause of a `freeze`.
    pub cause: Option<FreezeCause>,
    pub cause_host: Option<String>,
    /// For people: what happened, and why.
    pub description: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AffectedHost {
    pub host: String,
    pub tracks: Vec<String>,
    /// Occurrences less than 10 s apart form one incident.
    pub occurrence_count: u32,
    /// Of the occurrences that have ended.
    pub longest_us: u64,
    /// Whether it still lasts at this host, on any of `tracks`.
    #[serde(default)]
    pub is_ongoing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FreezeCause {
    /// The subscriber itself stalled or was cut off.
    SubscriberFailed,
    PublisherFailed,
    EncoderStopped,
    /// A host that forwarded the tracks failed or left.
    RelayFailed,
    Shed,
    SlowUplink,
    SlowDownlink,
    /// Frames were lost, and no host reported a fault.
    PacketLoss,
    /// No frame arrived, and no host reported a fault.
    Unknown,
}
