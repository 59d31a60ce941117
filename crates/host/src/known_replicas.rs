//! The replicas that a host tries: those of its invitation, and those that a replica listed last.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::ReplicaList;
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::SecretHash;
use trackmesh_support::{DirectorUrls, read_text_file, write_secret_file};

use crate::director_link::parse_control_urls;

#[derive(Serialize, Deserialize)]
struct StoredList {
    /// Another invitation may be for another group.
    invitation_hash: SecretHash,
    list: ReplicaList,
}

#[derive(Clone)]
pub struct KnownReplicas(Arc<Shared>);

struct Shared {
    invitation: Invitation,
    file: Option<PathBuf>,
    list: Mutex<Option<ReplicaList>>,
    write_lock: Mutex<()>,
}

impl KnownReplicas {
    /// Without a `file`, the host connects only to the URLs of `invitation`.
    pub fn open(invitation: &Invitation, file: Option<PathBuf>) -> anyhow::Result<Self> {
        parse_control_urls(&invitation.director_urls)?;
        let stored = file.as_ref().filter(|path| path.exists()).and_then(|path| {
            let result = read_text_file(path).and_then(|text| Ok(serde_json::from_str(&text)?));
            result.inspect_err(|error| tracing::warn!("ignoring {path:?}: {error:#}")).ok()
        });
        let list = stored
            .filter(|stored: &StoredList| {
                stored.invitation_hash == invitation.secret.compute_hash()
            })
            .map(|stored| stored.list);
        let (invitation, list) = (invitation.clone(), Mutex::new(list));
        Ok(Self(Arc::new(Shared { invitation, file, list, write_lock: Mutex::default() })))
    }

    pub fn list_base_urls(&self) -> Vec<String> {
        let Shared { invitation, file, .. } = &*self.0;
        let listed_urls = self.get_list().filter(|_| file.is_some()).map(|list| list.urls);
        let urls = invitation.director_urls.iter().chain(listed_urls.iter().flatten());
        Some(urls.unique().cloned().collect_vec())
            .filter(|urls| parse_control_urls(urls).is_ok())
            .unwrap_or_else(|| invitation.director_urls.clone())
    }

    pub(crate) fn list_control_urls(&self) -> DirectorUrls {
        parse_control_urls(&self.list_base_urls()).expect("`open` has parsed the invitation's URLs")
    }

    pub(crate) fn get_list(&self) -> Option<ReplicaList> {
        self.0.list.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Does not wait for the disk, and continues if the write fails.
    pub(crate) fn set_list(&self, list: ReplicaList) {
        let previous =
            self.0.list.lock().unwrap_or_else(PoisonError::into_inner).replace(list.clone());
        let Some(path) = self.0.file.clone().filter(|_| previous != Some(list)) else { return };
        let replicas = self.clone();
        tokio::task::spawn_blocking(move || {
            let _guard = replicas.0.write_lock.lock().unwrap_or_else(PoisonError::into_inner);
            let invitation_hash = replicas.0.invitation.secret.compute_hash();
            let stored = replicas.get_list().map(|list| StoredList { invitation_hash, list });
            let text = serde_json::to_string(&stored).expect("the list has no map");
            if let Err(error) = write_secret_file(&path, &text) {
                tracing::warn!("a restart will forget the later replicas: {error:#}");
            }
        });
    }
}
