//! Keeps the default mapping of streams across encoder connections and restarts of the host.

use std::path::PathBuf;
use std::pin::pin;

use anyhow::Context;
use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use trackmesh_media::ingest::TrackOrder;
use trackmesh_protocol::keys::{Secret, SecretHash};
use trackmesh_support::{read_text_file, write_secret_file};

use crate::handle::HostHandle;

#[derive(Clone, Serialize, Deserialize)]
struct StoredOrder {
    /// Another invitation may be for another show, to which the order does not apply.
    invitation_hash: SecretHash,
    order: TrackOrder,
}

#[derive(Default)]
pub struct TrackOrderStore {
    order: TrackOrder,
    file: Option<(PathBuf, SecretHash)>,
}

impl TrackOrderStore {
    pub fn open(path: PathBuf, invitation: &Secret) -> anyhow::Result<Self> {
        let (mut order, invitation_hash) = (TrackOrder::default(), invitation.compute_hash());
        if path.exists() {
            let stored: StoredOrder =
                serde_json::from_str(&read_text_file(&path)?).with_context(|| {
                    format!("{path:?} is corrupt; delete it to map streams in manifest order")
                })?;
            if stored.invitation_hash == invitation_hash {
                order = stored.order;
            }
        }
        Ok(Self { order, file: Some((path, invitation_hash)) })
    }

    pub fn get_order(&self) -> TrackOrder {
        self.order.clone()
    }

    /// A failed write keeps no encoder off the air.
    pub async fn store_order(&mut self, order: TrackOrder) {
        if std::mem::replace(&mut self.order, order.clone()) == order {
            return;
        }
        let Some((path, invitation_hash)) = self.file.clone() else { return };
        let write_file = move || {
            write_secret_file(&path, &serde_json::to_vec(&StoredOrder { invitation_hash, order })?)
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write_file).await {
            tracing::warn!("streams may map to other tracks after a restart: {error:#}");
        }
    }
}

/// Records which of the host's tracks exist together, until the host stops.
pub async fn follow_manifests(host: HostHandle) {
    let Ok(manifests) = host.watch_manifests().await else { return };
    let (mut manifests, mut name) = (pin!(manifests), None);
    while let Some(manifest) = manifests.next().await {
        if name.is_none() {
            name = host.get_status().await.ok().and_then(|status| status.name);
        }
        let Some(host_id) = name.as_ref().and_then(|name| manifest.find_host(name)) else {
            continue;
        };
        let tracks = Vec::from_iter(manifest.tracks.values().filter(|it| it.publisher == host_id));
        let mut store = host.track_order.lock().await;
        let mut order = store.get_order();
        order.record_tracks(&tracks, |_| false);
        store.store_order(order).await;
    }
}
