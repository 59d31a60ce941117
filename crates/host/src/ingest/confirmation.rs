//! Passes the crew's `confirm_input` operations to the encoders that are connected at that time.

use std::pin::pin;

use futures_util::StreamExt;

use crate::handle::HostHandle;

/// Runs until the host stops.
pub async fn follow_input_confirmations(host: HostHandle) {
    let Ok(manifests) = host.watch_manifests().await else { return };
    let mut manifests = pin!(manifests);
    let Some(mut previous) = manifests.next().await else { return };
    while let Some(manifest) = manifests.next().await {
        for (id, track) in &manifest.tracks {
            let previous_count = previous.tracks.get(id).map(|it| it.input.confirmation_count);
            if track.input.confirmation_count > previous_count.unwrap_or(0)
                && host.get_membership().await.is_ok_and(|(id, _)| id == track.publisher)
            {
                host.media.confirm_input(track.local_name());
            }
        }
        previous = manifest;
    }
}
