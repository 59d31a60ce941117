//! The operations that turn one manifest into another.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use clap::Args;
use trackmesh_protocol::layout::Layout;
use trackmesh_protocol::manifest::{
    Bus, HostRole, Rendition, Scene, SceneHost, SceneSubscription, get_default_input_delay_ms,
};
use trackmesh_protocol::operation::Operation;

use super::{
    ShowFile, ShowHost, ShowSceneHost, ShowTrack, Subscriptions, compute_composition_digest,
    compute_program_digest,
};

#[derive(Clone, Copy, Default, Args)]
pub struct DiffOptions {
    /// Also remove the hosts and scenes that the file omits; a removed host needs a new invitation
    #[arg(long)]
    pub prune: bool,
    /// Also give the hosts that show a scene the file's subscriptions and layouts, which ends the scene
    #[arg(long)]
    pub leave_scene: bool,
}

pub struct ShowDiff {
    pub operations: Vec<Operation>,
    /// The hosts that keep the subscriptions and layout of a scene instead of those in the file.
    pub hosts_on_scene: Vec<String>,
}

/// Removals come first, and each other operation follows those that add what it names.
#[derive(Default)]
struct Diff {
    operations: Vec<Operation>,
    /// Removing a track also removes its subscriptions.
    removed_tracks: BTreeSet<String>,
    removed_hosts: BTreeSet<String>,
}

impl ShowFile {
    /// Returns the operations that make the hosts and scenes of `target` match it, except for what
    /// a taken scene has put on air.
    pub fn compute_diff(
        self,
        mut target: ShowFile,
        DiffOptions { prune, leave_scene }: DiffOptions,
    ) -> anyhow::Result<ShowDiff> {
        target.adopt_spellings(&self)?;
        let mut diff = Diff::default();
        let (new_host, no_hosts) = (ShowHost::default(), BTreeMap::new());
        let [hosts, target_hosts] =
            [&self.hosts, &target.hosts].map(|hosts| hosts.as_ref().unwrap_or(&no_hosts));
        let get_host = |name| hosts.get(name).unwrap_or(&new_host);
        for (name, host) in hosts {
            match target_hosts.get(name) {
                Some(target_host) => diff.remove_tracks(name, host, target_host),
                None if prune && target.hosts.is_some() => diff.remove_host(name, host),
                None => {}
            }
        }
        // A host gets tracks after it stops being a relay node, and becomes one after it loses them.
        let mut new_relays = Vec::new();
        for (name, target_host) in target_hosts {
            let host = hosts.get(name).cloned().unwrap_or_else(|| {
                let &ShowHost { role, private, .. } = target_host;
                diff.operations.push(Operation::AddHost {
                    host: name.clone(),
                    role: role.unwrap_or_default(),
                    private: private.unwrap_or_default(),
                });
                ShowHost { role, private, ..ShowHost::default() }
            });
            let update = build_host_update(name, &host, target_host, prune);
            match target_host.role {
                Some(HostRole::Relay) => new_relays.extend(update),
                _ => diff.operations.extend(update),
            }
            diff.set_tracks(name, get_host(name), target_host);
        }
        for name in self.hosts_on_scene.iter().filter(|_| leave_scene && target.hosts.is_none()) {
            diff.operations.push(Operation::LeaveScene { host: name.clone() });
        }
        let mut hosts_on_scene = Vec::new();
        for (name, target_host) in target_hosts {
            let (host, is_on_scene) = (get_host(name), self.hosts_on_scene.contains(name));
            if is_on_scene && leave_scene {
                diff.operations.push(Operation::LeaveScene { host: name.clone() });
            } else if is_on_scene
                && !self.is_exported_on_scene(&target, name, [host, target_host])
                && !target_host.has_composition(&host.subscriptions, &host.layout)
            {
                hosts_on_scene.push(name.clone());
                diff.add_monitor_subscriptions(name, host, target_host);
                continue;
            }
            diff.set_composition(name, host, target_host);
        }
        let omitted_hosts = (self.hosts_on_scene.iter()).filter(|name| {
            !target_hosts.contains_key(*name) && !diff.removed_hosts.contains(*name)
        });
        for name in hosts_on_scene.iter().chain(omitted_hosts).filter(|_| !leave_scene) {
            let ShowHost { subscriptions, layout, .. } = &hosts[name];
            let sources = layout.slots.iter().flat_map(|slot| &slot.source);
            let aired = subscriptions.0.keys().filter(|track| !subscriptions.is_on_monitor(track));
            let mut tracks = aired.chain(sources);
            if let Some(track) = tracks.find(|track| diff.removed_tracks.contains(*track)) {
                bail!(
                    "the file removes or replaces track={track:?}, which host={name:?} uses in the \
                     scene that it shows; pass --leave-scene, or take a scene without the track first"
                );
            }
        }
        for name in self.scenes.keys().filter(|name| prune && !target.scenes.contains_key(*name)) {
            diff.operations.push(Operation::RemoveScene { name: name.clone() });
        }
        for (name, hosts) in &target.scenes {
            if diff.alters_scene(hosts) || self.scenes.get(name) != Some(hosts) {
                let scene = build_scene(hosts, [&self.hosts, &target.hosts]);
                diff.operations.push(Operation::SetScene { name: name.clone(), scene });
            }
        }
        diff.operations.extend(new_relays);
        Ok(ShowDiff { operations: diff.operations, hosts_on_scene })
    }

    /// Returns whether `target` was exported while the host `name` showed the scene that it shows.
    fn is_exported_on_scene(
        &self,
        target: &ShowFile,
        name: &str,
        [host, target_host]: [&ShowHost; 2],
    ) -> bool {
        let exported = target.composition_digests.get(name);
        // The digests of release 0.3.0 include the monitor bus.
        let shown = [compute_program_digest, compute_composition_digest]
            .map(|compute_digest| compute_digest(&host.subscriptions, &host.layout));
        if exported.is_some_and(|digest| shown.contains(digest)) {
            return true;
        }
        // The name of the scene counts only with its content, which may have changed since.
        let written = compute_program_digest(&target_host.subscriptions, &target_host.layout);
        self.current_scene == target.current_scene
            && self.find_scene_digest(name).is_some_and(|stored| {
                target.find_scene_digest(name) == Some(written)
                    || exported.is_none_or(|digest| *digest == stored)
            })
    }
}

impl ShowHost {
    fn has_composition(&self, subscriptions: &Subscriptions, layout: &Layout) -> bool {
        self.subscriptions == *subscriptions && self.layout == *layout
    }
}

/// A setting that `target` omits stays, so that an older file does not make a private host public.
/// `prune` resets it.
fn build_host_update(
    name: &str,
    current: &ShowHost,
    target: &ShowHost,
    prune: bool,
) -> Option<Operation> {
    fn find_change<T: Default + PartialEq>(
        current: Option<T>,
        target: Option<T>,
        prune: bool,
    ) -> Option<T> {
        target
            .or_else(|| prune.then(T::default))
            .filter(|value| *value != current.unwrap_or_default())
    }
    let role = find_change(current.role, target.role, prune);
    let private = find_change(current.private, target.private, prune);
    let get_uplink_bps = |host: &ShowHost| host.uplink.map(|bitrate| bitrate.0);
    let uplink_bps = find_change(get_uplink_bps(current), get_uplink_bps(target), prune);
    (role.is_some() || private.is_some() || uplink_bps.is_some()).then(|| Operation::UpdateHost {
        host: name.to_owned(),
        role,
        private,
        uplink_bps,
    })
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
                .map(|(name, rendition)| Rendition {
                    name: name.clone(),
                    bitrate_bps: rendition.bitrate_bps,
                    size: rendition.size,
                })
                .collect();
            let kept = current.tracks.get(name).filter(|kept| kept.kind == kind);
            self.operations.extend(match kept {
                None => Some(Operation::AddTrack { track, kind, bitrate_bps, renditions }),
                Some(kept) => (kept.bitrate != target_track.bitrate
                    || kept.renditions != target_track.renditions)
                    .then_some(Operation::UpdateTrack { track, bitrate_bps, renditions }),
            });
            let max_input_delay_ms = target_track.get_input_delay_ms();
            if max_input_delay_ms
                != kept.map_or_else(get_default_input_delay_ms, ShowTrack::get_input_delay_ms)
            {
                let track = format!("{host}/{name}");
                self.operations.push(Operation::SetInputDelay { track, max_input_delay_ms });
            }
        }
    }

    fn subscribe_host(&mut self, host: &str, subscription: SceneSubscription) {
        let SceneSubscription { track, priority, standby, quality, bus } = subscription;
        let host = host.to_owned();
        self.operations.push(Operation::Subscribe { host, track, priority, standby, quality, bus });
    }

    /// Gives a host that keeps its scene the new monitor subscriptions, which alter no broadcast.
    fn add_monitor_subscriptions(&mut self, host: &str, current: &ShowHost, target: &ShowHost) {
        for (track, subscription) in &target.subscriptions.0 {
            let is_new =
                !current.subscriptions.0.contains_key(track) || self.removed_tracks.contains(track);
            if target.subscriptions.is_on_monitor(track) && is_new {
                self.subscribe_host(host, subscription.clone());
            }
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
                self.subscribe_host(
                    host,
                    state_bus(subscription, current.subscriptions.is_on_monitor(track)),
                );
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

/// In a file, an omitted bus is `program`. The director would keep the current one.
fn state_bus(subscription: &SceneSubscription, is_on_monitor: bool) -> SceneSubscription {
    let bus = subscription.bus.or(is_on_monitor.then_some(Bus::Program));
    SceneSubscription { bus, ..subscription.clone() }
}

/// `live_hosts` has the hosts before and after the change.
fn build_scene(
    hosts: &BTreeMap<String, ShowSceneHost>,
    live_hosts: [&Option<BTreeMap<String, ShowHost>>; 2],
) -> Scene {
    let hosts = hosts.iter().map(|(name, host)| {
        let subscriptions =
            Vec::from_iter(host.subscriptions.0.iter().map(|(track, subscription)| {
                let mut states = live_hosts.iter().filter_map(|hosts| hosts.as_ref()?.get(name));
                state_bus(subscription, states.any(|live| live.subscriptions.is_on_monitor(track)))
            }));
        (name.clone(), SceneHost { subscriptions, layout: host.layout.clone() })
    });
    Scene { hosts: hosts.collect() }
}
