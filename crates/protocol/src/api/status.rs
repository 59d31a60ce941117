//! The live state of a session.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Degradations;
use crate::ids::Incarnation;
use crate::manifest::HostRole;
use crate::time::SessionTimestamp;

/// The session clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClockResponse {
    pub timestamp_us: SessionTimestamp,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SessionStatus {
    pub session: String,
    pub timestamp_us: SessionTimestamp,
    /// Distinguishes the session from an ended one of the same name.
    #[serde(default)]
    pub created_at_us: SessionTimestamp,
    #[serde(default)]
    pub director_release: String,
    /// See `RestoreStatus`.
    #[serde(default)]
    pub restore_unconfirmed: bool,
    pub manifest_version: u64,
    pub plan_version: u64,
    pub current_scene: Option<String>,
    pub hosts: Vec<HostStatusView>,
    /// Where at least 2% of the packets of the last 10 to 20 s were lost.
    #[serde(default)]
    pub packet_losses: Vec<PacketLossView>,
    #[serde(flatten)]
    pub degradations: Degradations,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    NotJoined,
    Up,
    /// Most of its neighbors do not reach the host.
    Down,
    /// The host exited on purpose.
    Left,
    /// The host's invitation was revoked or replaced.
    Revoked,
    /// The host cannot join, because its `release` differs from `director_release`.
    NeedsUpgrade,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HostStatusView {
    pub host: String,
    pub role: HostRole,
    pub state: HostState,
    /// Present in the state `needs_upgrade`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<String>,
    pub incarnation: Option<Incarnation>,
    pub planned_bps: u64,
    /// The most that the failure of one other host adds to `planned_bps`.
    pub reserve_bps: u64,
    /// Null unless the current leader has a report of the last 5 s from the host.
    pub measurement: Option<MeasurementView>,
}

/// A host's latest report. Bitrates are IP bits per second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MeasurementView {
    pub uplink_limit_bps: u64,
    pub uplink_estimate_bps: u64,
    /// `null` unless the downlink has recently been a bottleneck.
    pub downlink_estimate_bps: Option<u64>,
    pub send_rate_bps: u64,
    pub links: Vec<LinkView>,
    /// The host's tracks whose encoder exceeds the declared bitrate.
    pub tracks_over_bitrate: Vec<String>,
    /// One entry for the source and each declared rendition of the host's tracks, and one for
    /// default renditions that the media stage cannot produce.
    #[serde(default)]
    pub encoders: Vec<EncoderView>,
    /// Why the host refused input that belongs to no track, unless an encoder has started since.
    pub refused_input: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EncoderView {
    pub track: String,
    /// 0 for the full-quality encoding.
    pub rendition: u8,
    pub state: EncoderStateView,
    /// Why the host refuses the frames.
    pub reason: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EncoderStateView {
    /// The host has had no frame since it joined.
    NotStarted,
    Sending,
    /// The host has had no frame for 2 s.
    Stopped,
    /// The host has refused all frames for 2 s, or the latest keyframe for its size.
    Refused,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkView {
    pub peer: String,
    pub reachable: bool,
    pub round_trip_us: u32,
    /// Of the packets sent to `peer` in the last 10 to 20 s.
    pub loss_permille: u16,
}

/// A host's downlink, a host's uplink, or one link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PacketLossView {
    /// `null` if `receiver` loses packets from most hosts.
    pub sender: Option<String>,
    /// `null` if the packets of `sender` to most hosts are lost.
    pub receiver: Option<String>,
    pub loss_permille: u16,
}
