//! Which tracks an isolated recording may contain.

use super::{Bus, Manifest, Track, TrackKind};

impl Manifest {
    /// Returns false for a track that no broadcast uses, such as the crew's microphone.
    pub fn is_part_of_show(&self, track: &Track) -> bool {
        track.subscriptions.values().any(|subscription| subscription.bus == Bus::Program)
            || self.hosts.get(&track.publisher).is_some_and(|host| !host.layout.slots.is_empty())
    }

    /// Returns whether performers hear `track` in their headphones, and no subscriber airs it.
    pub fn is_talkback(&self, track: &Track) -> bool {
        let mut active = track.subscriptions.values().filter(|it| !it.standby);
        let mut monitored = track.subscriptions.iter().filter(|(_, it)| it.bus == Bus::Monitor);
        track.kind == TrackKind::Audio
            && active.all(|it| it.bus == Bus::Monitor)
            && monitored.any(|(id, _)| !self.is_monitor(*id))
    }
}
