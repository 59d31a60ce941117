//! The subscriptions that follow from the role `monitor`.

use super::draft::Draft;
use crate::manifest::{Bus, HostRole, Manifest, Quality, Subscription};

impl Draft<'_> {
    /// Subscribes each monitor to each track that it lacks.
    pub fn subscribe_monitors(&mut self) {
        let Manifest { version, hosts, tracks, .. } = &mut self.manifest;
        let subscription = Subscription {
            priority: i32::MIN,
            standby: false,
            since_version: *version,
            quality: Quality::Slot,
            bus: Bus::Monitor,
        };
        for (id, _) in hosts.iter().filter(|(_, host)| host.role == HostRole::Monitor) {
            for track in tracks.values_mut() {
                track.subscriptions.entry(*id).or_insert(subscription);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use crate::api::ManifestView;
    use crate::change::ChangeError;
    use crate::manifest::Manifest;
    use crate::operation::Operation;

    fn apply_change(manifest: &Manifest, operations: Value) -> Result<Manifest, ChangeError> {
        manifest.apply_operations(&serde_json::from_value::<Vec<Operation>>(operations).unwrap())
    }

    fn build_manifest() -> Manifest {
        let operations = json!([
            {"op": "add_host", "host": "a"},
            {"op": "add_track", "track": "a/voice", "kind": "audio", "bitrate_bps": 64000},
            {"op": "add_host", "host": "crew", "role": "monitor"},
        ]);
        apply_change(&Manifest::default(), operations).unwrap()
    }

    #[test]
    fn a_monitor_receives_every_track_and_the_view_lists_no_subscription() {
        let addition =
            json!([{"op": "add_track", "track": "a/game", "kind": "video", "bitrate_bps": 64000}]);
        let manifest = apply_change(&build_manifest(), addition).unwrap();
        let monitor = manifest.find_host("crew").unwrap();
        let versions = manifest.tracks.values().map(|it| it.subscriptions[&monitor].since_version);
        assert_eq!(Vec::from_iter(versions), [1, 2]);
        assert_eq!(ManifestView::from(&manifest).subscriptions, []);

        let removed = apply_change(&manifest, json!([{"op": "remove_host", "host": "crew"}]));
        assert!(removed.unwrap().tracks.values().all(|track| track.subscriptions.is_empty()));
    }

    #[test]
    fn a_monitor_has_no_part_in_the_show() {
        for operation in [
            json!({"op": "add_track", "track": "crew/mic", "kind": "audio", "bitrate_bps": 64000}),
            json!({"op": "subscribe", "host": "crew", "track": "a/voice", "priority": 9}),
            json!({"op": "unsubscribe", "host": "crew", "track": "a/voice"}),
            json!({"op": "set_scene", "name": "talk", "scene": {"hosts": {"crew": {}}}}),
            json!({"op": "update_host", "host": "crew", "role": "performer"}),
            json!({"op": "update_host", "host": "a", "role": "monitor"}),
        ] {
            let error = apply_change(&build_manifest(), json!([operation])).unwrap_err();
            assert!(error.to_string().contains("a monitor"), "{error}");
        }
    }
}
