//! The operations on subscriptions.

#[cfg(test)]
mod tests;

use super::draft::{Draft, Result};
use crate::ids::{HostId, TrackId};
use crate::manifest::{Bus, HostRole, SceneSubscription, Subscription};
use crate::validation::InvalidValue;

impl Draft<'_> {
    pub fn subscribe_host(&mut self, host: &str, entry: &SceneSubscription) -> Result {
        let (host, track, bus) = self.resolve_subscription(host, entry)?;
        self.upsert_subscription(host, track, entry, bus);
        Ok(())
    }

    /// Checks that the host may subscribe to the track. An omitted bus is the current one, so that a
    /// client that knows of no buses cannot put talkback on air.
    pub fn resolve_subscription(
        &self,
        host: &str,
        entry: &SceneSubscription,
    ) -> Result<(HostId, TrackId, Bus)> {
        let host_id = self.resolve_host(host)?;
        let track_id = self.resolve_track("track", &entry.track)?;
        if self.manifest.hosts[&host_id].role == HostRole::Relay {
            return Err(InvalidValue::new("host", host, "is a relay node, which cannot subscribe"));
        }
        let track = &self.manifest.tracks[&track_id];
        let bus = entry.bus.or(track.find_stated_bus(host_id)).unwrap_or_default();
        if track.publisher == host_id {
            let reason = format!("is published by host={host:?}, which cannot subscribe to it");
            return Err(InvalidValue::new("track", &entry.track, reason));
        }
        Ok((host_id, track_id, bus))
    }

    pub fn upsert_subscription(
        &mut self,
        host: HostId,
        track_id: TrackId,
        &SceneSubscription { priority, standby, quality, .. }: &SceneSubscription,
        bus: Bus,
    ) {
        let version = self.manifest.version;
        let track = self.get_track_mut(track_id);
        let since_version = track.subscriptions.get(&host).map_or(version, |old| old.since_version);
        let subscription = Subscription { priority, standby, since_version, quality, bus };
        track.subscriptions.insert(host, subscription);
        if let Some(subscribed_tracks) = &mut self.subscribed_tracks {
            subscribed_tracks.entry(host).or_default().push(track_id);
        }
    }

    pub fn remove_subscription(&mut self, host: &str, name: &str) -> Result {
        let host_id = self.resolve_host(host)?;
        let track = self.get_track_mut(self.resolve_track("track", name)?);
        if track.subscriptions.remove(&host_id).is_none() {
            let reason = format!("has no subscription to track={name:?}");
            return Err(InvalidValue::new("host", host, reason));
        }
        Ok(())
    }

    /// Applies the take of a scene that does not list the track for `host`.
    pub fn remove_scene_subscription(&mut self, host: HostId, track: TrackId) {
        let Some(track) = self.manifest.tracks.get_mut(&track) else { return };
        if track.find_stated_bus(host) == Some(Bus::Program) {
            track.subscriptions.remove(&host);
        }
    }
}
