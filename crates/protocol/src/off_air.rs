//! What is off air, and the part of it that a host reports when it joins again.

mod record;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use self::record::{Audience, FormerTrack, HidingEnds, ONGOING, OffAirRecord};
use crate::ids::HostId;
use crate::manifest::{Bus, Manifest, Track, TrackKind};
use crate::name::fold_name;

/// Bounds the size of a `Hello`.
pub const MAX_RETAINED_SUBSCRIPTIONS: usize = 1024;

/// What the last manifest of a host kept off air. It holds hashes of names, because a restored state
/// can give an ID to another host or track, and the names would exceed the size of a `Hello`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OffAirState {
    pub is_session_in_break: bool,
    /// The hosts whose state differs from `is_session_in_break`.
    break_exceptions: BTreeSet<u64>,
    /// By source and subscriber. See [`Self::has_monitor_subscription`].
    monitor_subscriptions: BTreeSet<u64>,
    /// See [`OffAirRecord::create_report`].
    // The wire form can omit only the last field.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hidden_tracks: Vec<FormerTrack>,
}

impl OffAirState {
    /// Holds all breaks, and the monitor subscriptions of which `host` is the publisher or the
    /// subscriber. Audio precedes video within [`MAX_RETAINED_SUBSCRIPTIONS`].
    pub fn new(manifest: &Manifest, host: HostId) -> Self {
        let is_session_in_break = manifest.breaks.is_session_wide();
        let break_exceptions = (manifest.hosts.iter())
            .filter(|(id, _)| manifest.breaks.contains(**id) != is_session_in_break)
            .map(|(_, exception)| hash_names(&[&exception.name]))
            .collect();
        let mut tracks = Vec::from_iter(manifest.tracks.values());
        tracks.sort_by_key(|track| track.kind != TrackKind::Audio);
        let mut monitor_subscriptions = BTreeSet::new();
        for track in tracks {
            let is_publisher = track.publisher == host;
            for (id, subscription) in &track.subscriptions {
                if subscription.bus == Bus::Monitor
                    && (is_publisher || *id == host)
                    && !manifest.is_monitor(*id)
                    && monitor_subscriptions.len() < MAX_RETAINED_SUBSCRIPTIONS
                {
                    let subscriber = &manifest.hosts[id].name;
                    monitor_subscriptions.insert(hash_names(&[&track.name, subscriber]));
                    if is_publisher && track.kind == TrackKind::Audio {
                        let publisher = &manifest.hosts[&host].name;
                        monitor_subscriptions.insert(hash_names(&[publisher, subscriber]));
                    }
                }
            }
        }
        Self {
            is_session_in_break,
            break_exceptions,
            monitor_subscriptions,
            hidden_tracks: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn is_in_break(&self, host: &str) -> bool {
        self.is_session_in_break != self.break_exceptions.contains(&hash_names(&[host]))
    }

    /// Returns whether the host's last track with the name of `track` was removed under an edit.
    pub fn was_removed_under_edit(&self, track: &Track) -> bool {
        self.hidden_tracks.iter().any(|former| former.was_removed_under_edit(track))
    }

    /// `source` is `HOST/TRACK`, or the name of the reporting host for any of its audio tracks.
    pub fn has_monitor_subscription(&self, source: &str, subscriber: &str) -> bool {
        !self.monitor_subscriptions.is_empty()
            && self.monitor_subscriptions.contains(&hash_names(&[source, subscriber]))
    }
}

/// Log entries store the result, so it must not change.
fn hash_names(names: &[&str]) -> u64 {
    let text = Vec::from_iter(names.iter().map(|name| fold_name(name))).join("\n");
    let digest = ring::digest::digest(&ring::digest::SHA256, text.as_bytes());
    u64::from_le_bytes(*digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}
