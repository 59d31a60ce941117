//! The operations on layouts and scenes.
//!
//! Layouts and scenes refer to existing hosts and tracks only, so a stored scene can always be
//! taken.

use std::collections::{BTreeMap, BTreeSet};

use super::draft::{Draft, Result};
use super::entry_counter::EntryCounter;
use crate::ids::{HostId, TrackId};
use crate::layout::{Layout, Slot};
use crate::limits::{CANVAS_PIXEL_RANGE, MAX_LABEL_BYTES, MAX_SLOTS_PER_LAYOUT};
use crate::manifest::{Bus, Manifest, Scene, SceneHost, TrackKind};
use crate::validation::{
    InvalidValue, validate_color, validate_name, validate_range, validate_region,
};

/// Scenes, their hosts, subscriptions and slots, counted together. Bounds the manifest's size.
const MAX_SCENE_ENTRIES_PER_SESSION: usize = 100_000;

impl<'a> Draft<'a> {
    pub fn set_layout(&mut self, host: &str, layout: &Layout) -> Result {
        let id = self.resolve_host(host)?;
        self.validate_layout(layout)?;
        self.manifest.hosts.entry(id).and_modify(|host| host.layout = layout.clone());
        self.pending_removals.record_stored_layout(id);
        Ok(())
    }

    pub fn set_scene(&mut self, name: &'a str, scene: &Scene) -> Result {
        validate_name("name", name)?;
        let mut stored_scene = scene.clone();
        for (host, scene_host) in &mut stored_scene.hosts {
            let id = self.resolve_host(host).map_err(|error| error.nest_in("scene"))?;
            if self.manifest.current_scene.as_deref() == Some(name) {
                self.manifest.hosts_on_scene.get_or_insert_default().insert(id);
            }
            self.resolve_scene_host(host, scene_host)
                .map_err(|error| error.nest_in(format_args!("scene.hosts[{host:?}]")))?;
        }
        let scenes = &mut self.manifest.scenes;
        let previous_count =
            self.scene_entry_count.unwrap_or_else(|| scenes.values().map(count_entries).sum());
        let replaced = scenes.insert(name.to_owned(), stored_scene);
        self.pending_removals.record_stored_scene(name);
        let mut entry_count =
            previous_count + count_entries(scene) - replaced.as_ref().map_or(0, count_entries);
        self.scene_entry_count = Some(entry_count);
        if entry_count > MAX_SCENE_ENTRIES_PER_SESSION || self.entry_counter.is_some() {
            let mut counter = self.entry_counter.take().unwrap_or_else(|| self.count_exactly());
            counter.set_scene(name, scene);
            entry_count = self.entry_counter.insert(counter).total;
        }
        if entry_count > MAX_SCENE_ENTRIES_PER_SESSION {
            let reason = format!(
                "raises the hosts, subscriptions and slots of all scenes to {entry_count}, \
                 expected at most {MAX_SCENE_ENTRIES_PER_SESSION}"
            );
            return Err(InvalidValue::new("name", name, reason));
        }
        Ok(())
    }

    pub fn remove_scene(&mut self, name: &str) -> Result {
        let entry_count = count_entries(self.resolve_scene(name)?);
        self.scene_entry_count = self.scene_entry_count.map(|total| total - entry_count);
        self.entry_counter.iter_mut().for_each(|counter| counter.remove_scene(name));
        self.manifest.scenes.remove(name);
        self.manifest.current_scene.take_if(|current| current == name);
        Ok(())
    }

    /// A subscription that the scene keeps also keeps its `since_version`.
    pub fn take_scene(&mut self, name: &str) -> Result {
        let mut scene = self.resolve_scene(name)?.clone();
        self.pending_removals.prune_scene(name, &mut scene);
        for (host_name, scene_host) in scene.hosts {
            let host = self.resolve_host(&host_name)?;
            let previous_tracks = self.take_subscribed_tracks(host);
            let mut scene_tracks = BTreeSet::new();
            for subscription in &scene_host.subscriptions {
                let track = self.resolve_track("track", &subscription.track)?;
                let bus = subscription.bus.unwrap_or_default();
                let descriptor = &self.manifest.tracks[&track];
                let keeps_talkback = subscription.standby
                    && !self.standby_ends_talkback
                    && descriptor.kind == TrackKind::Audio
                    && descriptor.find_stated_bus(host) == Some(Bus::Monitor);
                if !keeps_talkback {
                    self.upsert_subscription(host, track, subscription, bus);
                }
                scene_tracks.insert(track);
            }
            for id in previous_tracks.iter().filter(|id| !scene_tracks.contains(id)) {
                self.remove_scene_subscription(host, *id);
            }
            self.set_layout(&host_name, &scene_host.layout)?;
            self.manifest.hosts_on_scene.get_or_insert_default().insert(host);
        }
        self.manifest.current_scene = Some(name.to_owned());
        Ok(())
    }

    pub fn enter_scene(&mut self, host: &str) -> Result {
        let id = self.resolve_host(host)?;
        self.manifest.hosts_on_scene.get_or_insert_default().insert(id);
        Ok(())
    }

    pub fn leave_scene(&mut self, host: &str) -> Result {
        let id = self.resolve_host(host)?;
        let Manifest { scenes, current_scene, hosts_on_scene, .. } = &mut self.manifest;
        hosts_on_scene.get_or_insert_default().remove(&id);
        current_scene.take_if(|name| {
            scenes.get(name).is_some_and(|scene| scene.hosts.contains_key(host))
                && !self.pending_removals.is_stale_host(name, host)
        });
        Ok(())
    }

    /// The caller must upsert each subscription that a later scene could remove.
    fn take_subscribed_tracks(&mut self, host: HostId) -> Vec<TrackId> {
        let subscribed_tracks = self.subscribed_tracks.get_or_insert_with(|| {
            let mut subscribed_tracks = BTreeMap::<_, Vec<_>>::new();
            for (id, track) in &self.manifest.tracks {
                for subscriber in track.subscriptions.keys() {
                    subscribed_tracks.entry(*subscriber).or_default().push(*id);
                }
            }
            subscribed_tracks
        });
        subscribed_tracks.remove(&host).unwrap_or_default()
    }

    /// Removes the references to `pending_removals` from all layouts and scenes.
    pub fn flush_removals(&mut self) {
        std::mem::take(&mut self.pending_removals).prune_manifest(&mut self.manifest);
    }

    fn count_exactly(&mut self) -> EntryCounter {
        self.flush_removals();
        let mut counter = EntryCounter::default();
        self.manifest.scenes.iter().for_each(|(name, scene)| counter.set_scene(name, scene));
        counter
    }

    fn resolve_scene(&self, name: &str) -> Result<&Scene> {
        let scene = self.manifest.scenes.get(name);
        scene.ok_or_else(|| InvalidValue::new("name", name, "is not a scene of the session"))
    }

    /// Validates `scene_host`, and leaves `bus` absent exactly where it is `program`.
    fn resolve_scene_host(&self, host: &str, scene_host: &mut SceneHost) -> Result {
        let mut tracks = BTreeSet::new();
        for (index, subscription) in scene_host.subscriptions.iter_mut().enumerate() {
            let nest = |error: InvalidValue| error.nest_in(format_args!("subscriptions[{index}]"));
            let (_, track, bus) = self.resolve_subscription(host, subscription).map_err(nest)?;
            subscription.bus = bus.omit_default();
            if !tracks.insert(track) {
                return Err(nest(InvalidValue::new(
                    "track",
                    &subscription.track,
                    "is listed twice",
                )));
            }
        }
        self.validate_layout(&scene_host.layout)
    }

    fn validate_layout(&self, layout: &Layout) -> Result {
        validate_range("layout.slots.length", layout.slots.len(), 0..=MAX_SLOTS_PER_LAYOUT)?;
        if let Some(size) = layout.canvas_size {
            validate_range("layout.canvas_size.width", size.width, CANVAS_PIXEL_RANGE)?;
            validate_range("layout.canvas_size.height", size.height, CANVAS_PIXEL_RANGE)?;
        }
        if let Some(background) = &layout.background {
            validate_color("layout.background", background)?;
        }
        for (index, slot) in layout.slots.iter().enumerate() {
            self.validate_slot(slot, &layout.slots[..index])
                .map_err(|error| error.nest_in(format_args!("layout.slots[{index}]")))?;
        }
        Ok(())
    }

    fn validate_slot(&self, slot: &Slot, earlier_slots: &[Slot]) -> Result {
        validate_name("name", &slot.name)?;
        if earlier_slots.iter().any(|other| other.name == slot.name) {
            return Err(InvalidValue::new("name", &slot.name, "must be unique in the layout"));
        }
        if let Some(source) = &slot.source
            && self.manifest.tracks[&self.resolve_track("source", source)?].kind != TrackKind::Video
        {
            return Err(InvalidValue::new("source", source, "must be a video track"));
        }
        validate_region(&slot.region).map_err(|error| error.nest_in("region"))?;
        slot.crop.iter().try_for_each(validate_region).map_err(|error| error.nest_in("crop"))?;
        if let Some(chroma_key) = &slot.chroma_key {
            validate_color("chroma_key.color", &chroma_key.color)?;
            validate_range("chroma_key.tolerance", chroma_key.tolerance, 0.0..=1.0)?;
        }
        let label_bytes = slot.label.as_ref().map_or(0, String::len);
        validate_range("label.length", label_bytes, 0..=MAX_LABEL_BYTES)
    }
}

pub(super) fn count_entries(scene: &Scene) -> usize {
    let count_host = |host: &SceneHost| 1 + host.subscriptions.len() + host.layout.slots.len();
    1 + scene.hosts.values().map(count_host).sum::<usize>()
}
