//! The manifest by name, changes to it and their history.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::PlanView;
use crate::layout::Layout;
use crate::manifest::{
    Bus, HostRole, Manifest, Quality, Rendition, Scene, SceneSubscription, TrackKind,
};
use crate::operation::Operation;
use crate::time::SessionTimestamp;

/// The request header that makes a repeated write return the result of the first.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ManifestView {
    pub version: u64,
    pub hosts: Vec<HostView>,
    pub tracks: Vec<TrackView>,
    pub subscriptions: Vec<SubscriptionView>,
    pub scenes: BTreeMap<String, Scene>,
    pub current_scene: Option<String>,
    /// The hosts for which a scene was taken, and that have not left it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts_on_scene: Vec<String>,
    /// The performers whose audio no broadcast plays.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts_in_break: Vec<String>,
    /// Whether a host that is added is in a break.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub session_in_break: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HostView {
    pub host: String,
    pub role: HostRole,
    pub private: bool,
    pub layout: Layout,
    /// The uplink limit that dry runs assume while the host is not up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uplink_bps: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TrackView {
    /// `HOST/TRACK`.
    pub track: String,
    pub kind: TrackKind,
    pub bitrate_bps: u64,
    pub renditions: Vec<Rendition>,
    /// Postpones each `clear` while the track's input states no capture times.
    #[serde(default = "crate::manifest::get_default_input_delay_ms")]
    pub max_input_delay_ms: u64,
}

/// What a client has read of one host and one track, which it names as the manifest does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExpectedSubscription {
    pub host: String,
    pub track: String,
    /// Absent if the host is not subscribed to the track.
    #[serde(default)]
    pub settings: Option<SubscriptionSettings>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SubscriptionSettings {
    pub priority: i32,
    pub standby: bool,
    pub quality: Quality,
    pub bus: Bus,
}

impl ManifestView {
    /// Describes the subscription, or its absence, for each pair of a host and a track.
    pub fn describe_subscriptions<'a>(
        &self,
        pairs: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> Vec<ExpectedSubscription> {
        let entries = BTreeMap::from_iter(self.subscriptions.iter().map(
            |&SubscriptionView { ref host, ref track, priority, standby, quality, bus }| {
                ((&**host, &**track), SubscriptionSettings { priority, standby, quality, bus })
            },
        ));
        let describe_pair = |pair @ (host, track): (&str, &str)| ExpectedSubscription {
            host: host.to_owned(),
            track: track.to_owned(),
            settings: entries.get(&pair).copied(),
        };
        pairs.into_iter().map(describe_pair).collect()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SubscriptionView {
    /// The subscriber.
    pub host: String,
    /// `HOST/TRACK`.
    pub track: String,
    pub priority: i32,
    pub standby: bool,
    #[serde(default, skip_serializing_if = "Quality::is_default")]
    pub quality: Quality,
    #[serde(default, skip_serializing_if = "Bus::is_default")]
    pub bus: Bus,
}

impl From<SubscriptionView> for SceneSubscription {
    fn from(
        SubscriptionView { track, priority, standby, quality, bus, .. }: SubscriptionView,
    ) -> Self {
        Self { track, priority, standby, quality, bus: bus.omit_default() }
    }
}

impl From<&Manifest> for ManifestView {
    fn from(manifest: &Manifest) -> Self {
        let hosts = manifest.iter_crew_hosts().map(|(_, host)| HostView {
            host: host.name.clone(),
            role: host.role,
            private: host.private,
            layout: host.layout.clone(),
            uplink_bps: host.uplink_bps,
        });
        let tracks = manifest.tracks.values().map(|track| TrackView {
            track: track.name.clone(),
            kind: track.kind,
            bitrate_bps: track.bitrate_bps,
            renditions: track.renditions.clone(),
            max_input_delay_ms: track.input.max_delay_ms,
        });
        let subscriptions = manifest.tracks.values().flat_map(|track| {
            // A monitor's subscriptions follow from its role.
            let stated =
                track.subscriptions.iter().filter(|(host, _)| !manifest.is_monitor(**host));
            stated.map(|(host, subscription)| SubscriptionView {
                host: manifest.hosts[host].name.clone(),
                track: track.name.clone(),
                priority: subscription.priority,
                standby: subscription.standby,
                quality: subscription.quality,
                bus: subscription.bus,
            })
        });
        Self {
            version: manifest.version,
            hosts: hosts.collect(),
            tracks: tracks.collect(),
            subscriptions: subscriptions.collect(),
            scenes: manifest.scenes.clone(),
            current_scene: manifest.current_scene.clone(),
            hosts_on_scene: (manifest.list_hosts_on_scene().iter())
                .filter_map(|id| Some(manifest.hosts.get(id)?.name.clone()))
                .collect(),
            hosts_in_break: (manifest.iter_crew_hosts())
                .filter(|(id, host)| {
                    host.role == HostRole::Performer && manifest.breaks.contains(**id)
                })
                .map(|(_, host)| host.name.clone())
                .collect(),
            session_in_break: manifest.breaks.is_session_wide(),
        }
    }
}

/// Operations that are saved together or not at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeRequest {
    pub operations: Vec<Operation>,
    /// The change is refused with 409 unless the manifest has this version.
    #[serde(default)]
    pub expected_version: Option<u64>,
    /// The change is refused with 409 unless the session's status has this `created_at_us`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_created_at_us: Option<SessionTimestamp>,
    /// The change is refused with 409 unless each of these holds. Other changes may intervene.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub expected_subscriptions: Vec<ExpectedSubscription>,
    /// Without it, a change that removes a track with an uncleared edit is refused with 409.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub end_edits: bool,
    /// Overrides `end_edits`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keep_edits: bool,
    /// `subscribe` keeps the priority of a subscription that exists before the change.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keep_priorities: bool,
    /// Identifies the request to its idempotency key, in place of the other fields, for a client
    /// that computes them again for each attempt. `operations` may then be empty.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<String>,
}

impl From<Vec<Operation>> for ChangeRequest {
    fn from(operations: Vec<Operation>) -> Self {
        Self { operations, ..Self::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChangeResponse {
    /// The saved version or, after a dry run, the unchanged current version.
    pub version: u64,
    /// Whether `version` is the first result of the idempotency key in a session that has ended.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub session_ended: bool,
    /// With `plan`: whether no subscription would be shed or downgraded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fits: Option<bool>,
    /// After a dry run or with `report`: the plan that results if nothing else changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plan: Option<PlanView>,
    /// The hosts that `plan` includes without a report of their uplink.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub assumed_uplinks: Vec<AssumedUplink>,
    /// The hosts that `plan` omits, with their uplinks, because they are not up.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absent_hosts: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssumedUplink {
    pub host: String,
    pub uplink_bps: u64,
    pub source: UplinkSource,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UplinkSource {
    /// The `uplink_bps` of the host in the manifest.
    Stated,
    /// The estimate from when the host was last up.
    LastKnown,
    /// Nothing is known about the host's uplink.
    Default,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct History {
    /// In order of increasing version.
    pub changes: Vec<HistoryEntry>,
}

/// One saved change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HistoryEntry {
    pub version: u64,
    pub timestamp_us: SessionTimestamp,
    /// The name of the token that submitted the change.
    pub author: String,
    pub operations: Vec<Operation>,
}
