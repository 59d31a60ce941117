//! Which tracks an isolated recording may contain.

use super::{Bus, HostRole, Manifest, Track};

impl Manifest {
    /// Returns false for a track that no broadcast uses, such as the crew's microphone.
    pub fn is_part_of_show(&self, track: &Track) -> bool {
        track.subscriptions.values().any(|subscription| subscription.bus == Bus::Program)
            || self.hosts.get(&track.publisher).is_some_and(|host| !host.layout.slots.is_empty())
    }

    /// Returns whether performers hear `track` in their headphones, and no broadcast uses it.
    pub fn is_talkback(&self, track: &Track) -> bool {
        let mut listeners = track.subscriptions.keys().filter_map(|id| self.hosts.get(id));
        !self.is_part_of_show(track) && listeners.any(|host| host.role == HostRole::Performer)
    }
}
