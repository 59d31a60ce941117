//! The hosts and tracks that a change has removed, and to which layouts and scenes may still refer.
//!
//! All removals of a change share one scan. A name may be added again before it, so a reference is
//! stale only if it was stored before the removal.

use std::collections::BTreeMap;

use crate::ids::HostId;
use crate::layout::Layout;
use crate::manifest::{Manifest, Scene, SceneHost};

#[cfg(test)]
thread_local!(pub(super) static SCAN_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

/// Each value is the number of removals until the name was last removed, or until the layout or
/// scene was last stored.
#[derive(Default)]
pub(super) struct Removals<'a> {
    removal_count: usize,
    hosts: BTreeMap<&'a str, usize>,
    tracks: BTreeMap<&'a str, usize>,
    layouts: BTreeMap<HostId, usize>,
    scenes: BTreeMap<&'a str, usize>,
}

impl<'a> Removals<'a> {
    pub fn record_removed_host(&mut self, name: &'a str) {
        self.removal_count += 1;
        self.hosts.insert(name, self.removal_count);
    }

    pub fn record_removed_track(&mut self, name: &'a str) {
        self.removal_count += 1;
        self.tracks.insert(name, self.removal_count);
    }

    pub fn record_stored_layout(&mut self, host: HostId) {
        self.layouts.insert(host, self.removal_count);
    }

    pub fn record_stored_scene(&mut self, name: &'a str) {
        self.scenes.insert(name, self.removal_count);
    }

    /// Returns whether the entry of `host` in the scene `scene_name` belongs to a removed host.
    pub fn is_stale_host(&self, scene_name: &str, host: &str) -> bool {
        self.hosts.get(host) > self.scenes.get(scene_name)
    }

    pub fn prune_subscriptions(&self, scene_name: &str, host: &mut SceneHost) {
        let stored_at = self.scenes.get(scene_name);
        host.subscriptions.retain(|entry| self.tracks.get(&*entry.track) <= stored_at);
    }

    pub fn prune_scene(&self, name: &str, scene: &mut Scene) {
        scene.hosts.retain(|host_name, host| {
            self.prune_subscriptions(name, host);
            self.prune_layout(self.scenes.get(name), &mut host.layout);
            !self.is_stale_host(name, host_name)
        });
    }

    pub fn prune_manifest(&self, manifest: &mut Manifest) {
        if self.removal_count == 0 {
            return;
        }
        #[cfg(test)]
        SCAN_COUNT.set(SCAN_COUNT.get() + 1);
        for (id, host) in &mut manifest.hosts {
            self.prune_layout(self.layouts.get(id), &mut host.layout);
        }
        manifest.scenes.iter_mut().for_each(|(name, scene)| self.prune_scene(name, scene));
    }

    fn prune_layout(&self, stored_at: Option<&usize>, layout: &mut Layout) {
        for slot in &mut layout.slots {
            slot.source.take_if(|source| self.tracks.get(source.as_str()) > stored_at);
        }
    }
}
