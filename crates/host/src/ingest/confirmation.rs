//! Passes the crew's `confirm_input` operations to the encoders that are connected at that time.

use std::pin::pin;

use futures_util::StreamExt;
use trackmesh_host_core::HostStatus;
use trackmesh_protocol::manifest::{Manifest, Track};

use crate::handle::HostHandle;

/// Runs until the host stops.
pub async fn follow_input_confirmations(host: HostHandle) {
    let Ok(manifests) = host.watch_manifests().await else { return };
    let mut manifests = pin!(manifests);
    let mut previous = None;
    while let Some(manifest) = manifests.next().await {
        let Ok(HostStatus { name, incarnation, .. }) = host.get_status().await else { return };
        // A restore changes the incarnation and skips versions. Its counts are of another history.
        if let Some((previous, previous_incarnation)) =
            previous.replace((manifest.clone(), incarnation))
            && (previous_incarnation == incarnation || previous.version + 1 == manifest.version)
        {
            for track in list_confirmed_tracks(&previous, &manifest) {
                if Some(&manifest.hosts[&track.publisher].name) == name.as_ref() {
                    host.media.confirm_input(track.local_name());
                }
            }
        }
    }
}

/// The count with which a track appears may date from any earlier encoder.
fn list_confirmed_tracks<'a>(
    previous: &'a Manifest,
    manifest: &'a Manifest,
) -> impl Iterator<Item = &'a Track> {
    manifest.tracks.iter().filter_map(|(id, track)| {
        let earlier = previous.tracks.get(id).filter(|earlier| earlier.name == track.name)?;
        (track.input.confirmation_count > earlier.input.confirmation_count).then_some(track)
    })
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use trackmesh_protocol::operation::Operation;

    use super::*;

    fn apply_change(manifest: &Manifest, operations: Value) -> Manifest {
        let operations: Vec<Operation> = serde_json::from_value(operations).unwrap();
        manifest.apply_operations(&operations).unwrap()
    }

    #[test]
    fn a_track_that_returns_with_an_old_confirmation_is_not_confirmed() {
        let add_track = |track| json!([{"op": "add_track", "track": track, "kind": "video", "bitrate_bps": 64000}]);
        let empty = apply_change(&Manifest::default(), json!([{"op": "add_host", "host": "a"}]));
        let added = apply_change(&empty, add_track("a/camera"));
        let confirmed = apply_change(&added, json!([{"op": "confirm_input", "track": "a/camera"}]));
        let reused_id = apply_change(&empty, add_track("a/screen"));
        let counts = [&added, &confirmed, &empty, &reused_id]
            .map(|previous| list_confirmed_tracks(previous, &confirmed).count());
        assert_eq!(counts, [1, 0, 0, 0]);
    }
}
