//! The operations that turn one manifest into another.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use trackmesh_protocol::layout::Layout;
use trackmesh_protocol::manifest::{Rendition, Scene, SceneHost, SceneSubscription};
use trackmesh_protocol::operation::Operation;

use super::{ShowFile, ShowHost, ShowSceneHost};

/// Removals come first, and each other operation follows those that add what it names.
#[derive(Default)]
struct Diff {
    operations: Vec<Operation>,
    /// Removing a track also removes its subscriptions.
    removed_tracks: BTreeSet<String>,
    removed_hosts: BTreeSet<String>,
}

impl ShowFile {
    /// Returns the operations that make the hosts and scenes of `target` match it. `prune` also
    /// removes all others, and permits replacing a host whose role or privacy differs.
    pub fn compute_diff(
        mut self,
        target: &ShowFile,
        prune: bool,
    ) -> anyhow::Result<Vec<Operation>> {
        let mut diff = Diff::default();
        for (name, host) in &self.hosts.clone() {
            let target_host = target.hosts.get(name);
            if let Some(target_host) = target_host
                && (host.role, host.private) == (target_host.role, target_host.private)
            {
                diff.remove_tracks(name, host, target_host);
            } else if prune {
                diff.remove_host(name, host);
                self.hosts.remove(name);
            } else {
                ensure!(
                    target_host.is_none(),
                    "changing `role` or `private` of host={name:?} removes the host and revokes \
                     its invitation; pass --prune to allow this"
                );
            }
        }
        let new_host = ShowHost::default();
        for (name, target_host @ &ShowHost { role, private, .. }) in &target.hosts {
            if !self.hosts.contains_key(name) {
                diff.operations.push(Operation::AddHost { host: name.clone(), role, private });
            }
            diff.set_tracks(name, self.hosts.get(name).unwrap_or(&new_host), target_host);
        }
        for (name, target_host) in &target.hosts {
            diff.set_composition(name, self.hosts.get(name).unwrap_or(&new_host), target_host);
        }
        for name in self.scenes.keys().filter(|name| prune && !target.scenes.contains_key(*name)) {
            diff.operations.push(Operation::RemoveScene { name: name.clone() });
        }
        for (name, hosts) in &target.scenes {
            if diff.alters_scene(hosts) || self.scenes.get(name) != Some(hosts) {
                diff.operations
                    .push(Operation::SetScene { name: name.clone(), scene: build_scene(hosts) });
            }
        }
        Ok(diff.operations)
    }
}

impl Diff {
    /// Returns whether a removal empties a slot of `layout`. The layout is then set again, which
    /// restores the slot if the track was replaced, and fails if the file no longer has the track.
    fn alters_layout(&self, layout: &Layout) -> bool {
        layout
            .slots
            .iter()
            .flat_map(|slot| &slot.source)
            .any(|track| self.removed_tracks.contains(track))
    }

    /// See [`Self::alters_layout`].
    fn alters_scene(&self, hosts: &BTreeMap<String, ShowSceneHost>) -> bool {
        hosts.iter().any(|(name, host)| {
            self.removed_hosts.contains(name)
                || self.alters_layout(&host.layout)
                || host.subscriptions.0.keys().any(|track| self.removed_tracks.contains(track))
        })
    }

    fn remove_host(&mut self, host: &str, current: &ShowHost) {
        self.removed_hosts.insert(host.to_owned());
        self.removed_tracks.extend(current.tracks.keys().map(|name| format!("{host}/{name}")));
        self.operations.push(Operation::RemoveHost { host: host.to_owned() });
    }

    fn remove_tracks(&mut self, host: &str, current: &ShowHost, target: &ShowHost) {
        for (name, current_track) in &current.tracks {
            let target_kind = target.tracks.get(name).map(|track| track.kind);
            if target_kind != Some(current_track.kind) {
                let track = format!("{host}/{name}");
                self.removed_tracks.insert(track.clone());
                self.operations.push(Operation::RemoveTrack { track });
            }
        }
    }

    fn set_tracks(&mut self, host: &str, current: &ShowHost, target: &ShowHost) {
        for (name, target_track) in &target.tracks {
            let (track, kind, bitrate_bps) =
                (format!("{host}/{name}"), target_track.kind, target_track.bitrate.0);
            let renditions = (target_track.renditions.iter())
                .map(|(name, bitrate)| Rendition { name: name.clone(), bitrate_bps: bitrate.0 })
                .collect();
            self.operations.push(match current.tracks.get(name) {
                Some(current_track) if current_track == target_track => continue,
                Some(current_track) if current_track.kind == kind => {
                    Operation::UpdateTrack { track, bitrate_bps, renditions }
                }
                _ => Operation::AddTrack { track, kind, bitrate_bps, renditions },
            });
        }
    }

    /// Sets the subscriptions and the layout of a host.
    fn set_composition(&mut self, host: &str, current: &ShowHost, target: &ShowHost) {
        let mut remaining = current.subscriptions.0.clone();
        remaining.retain(|track, _| !self.removed_tracks.contains(track));
        for track in remaining.keys().filter(|track| !target.subscriptions.0.contains_key(*track)) {
            self.operations
                .push(Operation::Unsubscribe { host: host.to_owned(), track: track.clone() });
        }
        for (track, subscription) in &target.subscriptions.0 {
            if remaining.get(track) != Some(subscription) {
                let SceneSubscription { track, priority, standby } = subscription.clone();
                self.operations.push(Operation::Subscribe {
                    host: host.to_owned(),
                    track,
                    priority,
                    standby,
                });
            }
        }
        if current.layout != target.layout || self.alters_layout(&target.layout) {
            self.operations.push(Operation::SetLayout {
                host: host.to_owned(),
                layout: target.layout.clone(),
            });
        }
    }
}

fn build_scene(hosts: &BTreeMap<String, ShowSceneHost>) -> Scene {
    let hosts = hosts.iter().map(|(name, host)| {
        let subscriptions = host.subscriptions.0.values().cloned().collect();
        (name.clone(), SceneHost { subscriptions, layout: host.layout.clone() })
    });
    Scene { hosts: hosts.collect() }
}
