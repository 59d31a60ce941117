//! The replicas that a host tries: those of its invitation, and those that a replica listed last.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trackmesh_protocol::control::ReplicaList;
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::SecretHash;
use trackmesh_support::{DirectorUrls, read_text_file, write_secret_file};
use url::Url;

use crate::director_link::parse_control_urls;

/// A restore at retired addresses may be a drill. It counts only once it has answered for this time
/// while no listed replica has, which exceeds a restart of the group.
const RETIRED_REPLICA_DELAY: Duration = Duration::from_secs(10);
/// Exceeds the time between two attempts at one replica. A longer gap may be this host's own outage.
const MAX_ANSWER_INTERVAL: Duration = Duration::from_secs(8);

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
    /// The first and the latest answer of retired replicas, since a listed one has answered.
    retired_answers: Mutex<Option<(Instant, Instant)>>,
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
        let (write_lock, retired_answers) = Default::default();
        Ok(Self(Arc::new(Shared { invitation, file, list, write_lock, retired_answers })))
    }

    pub fn list_base_urls(&self) -> Vec<String> {
        let (invitation, listed_urls) = (&self.0.invitation, self.find_listed_urls());
        let urls = invitation.director_urls.iter().chain(listed_urls.iter().flatten());
        Some(urls.unique().cloned().collect_vec())
            .filter(|urls| parse_control_urls(urls).is_ok())
            .unwrap_or_else(|| invitation.director_urls.clone())
    }

    pub(crate) fn list_control_urls(&self) -> DirectorUrls {
        parse_control_urls(&self.list_base_urls()).expect("`open` has parsed the invitation's URLs")
    }

    /// Omits the retired replicas, unless the listed ones are unreachable.
    pub(crate) fn list_eligible_urls(&self) -> Vec<String> {
        let answers = *self.0.retired_answers.lock().unwrap_or_else(PoisonError::into_inner);
        let admits_retired = answers.is_some_and(|(first, latest)| {
            latest - first >= RETIRED_REPLICA_DELAY && latest.elapsed() < MAX_ANSWER_INTERVAL
        });
        self.find_listed_urls().filter(|_| !admits_retired).unwrap_or_else(|| self.list_base_urls())
    }

    pub(crate) fn list_retired_urls(&self) -> Vec<String> {
        let Some(listed) = self.find_listed_urls() else { return Vec::new() };
        self.list_base_urls().into_iter().filter(|url| !listed.contains(url)).collect()
    }

    pub(crate) fn is_eligible(&self, control_url: &Url) -> bool {
        contains_control_url(&self.list_eligible_urls(), control_url)
    }

    pub(crate) fn is_retired(&self, control_url: &Url) -> bool {
        self.find_listed_urls().is_some_and(|urls| !contains_control_url(&urls, control_url))
    }

    /// Call it whenever a replica has answered.
    pub(crate) fn record_answer(&self, is_retired: bool) {
        let mut answers = self.0.retired_answers.lock().unwrap_or_else(PoisonError::into_inner);
        let now = Instant::now();
        let earlier = answers.filter(|(_, latest)| now - *latest < MAX_ANSWER_INTERVAL);
        *answers = is_retired.then_some((earlier.map_or(now, |(first, _)| first), now));
    }

    fn find_listed_urls(&self) -> Option<Vec<String>> {
        let urls = self.get_list().filter(|_| self.0.file.is_some())?.urls;
        parse_control_urls(&urls).is_ok().then_some(urls)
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

fn contains_control_url(base_urls: &[String], control_url: &Url) -> bool {
    parse_control_urls(base_urls).is_ok_and(|parsed| parsed.urls.contains(control_url))
}

#[cfg(test)]
mod tests {
    use trackmesh_protocol::keys::Secret;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_retired_replica_is_eligible_only_after_it_alone_has_answered_for_a_time() {
        let [retired, listed] = [1, 2].map(|port| format!("http://127.0.0.1:{port}"));
        let invitation = Invitation {
            director_urls: vec![retired.clone()],
            session: "show".into(),
            host: "aoi".into(),
            secret: Secret("secret".into()),
        };
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("replicas");
        let replicas = KnownReplicas::open(&invitation, Some(file)).unwrap();
        let retired_url = replicas.list_control_urls().urls.remove(0);
        assert!(replicas.is_eligible(&retired_url));
        replicas.set_list(ReplicaList { urls: vec![listed.clone()], proof: Vec::new() });
        // A listed replica answers in between, or the host's own network fails.
        for is_outage in [false, true, false, true] {
            for _ in 0..10 {
                replicas.record_answer(true);
                assert!(!replicas.is_eligible(&retired_url));
                tokio::time::advance(RETIRED_REPLICA_DELAY / 10).await;
            }
            match is_outage {
                true => tokio::time::advance(MAX_ANSWER_INTERVAL).await,
                false => replicas.record_answer(false),
            }
        }
        for _ in 0..=10 {
            tokio::time::advance(RETIRED_REPLICA_DELAY / 10).await;
            replicas.record_answer(true);
        }
        assert_eq!(replicas.list_eligible_urls(), [retired, listed]);
    }
}
