//! Tells the hosts the group's voters, and learns from them of a membership that this replica lacks.

use std::time::Duration;

use ring::hmac;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use trackmesh_protocol::codec::{decode, encode_stored};
use trackmesh_protocol::control::{Rejection, ReplicaList};
use trackmesh_support::tls::KeyPin;

use super::Driver;
use crate::consensus::{StoredMembership, can_run_without, list_voter_addresses};
use crate::group::{GroupFile, format_director_url};

const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
const TAG_BYTES: usize = 32;

/// [`ReplicaList::proof`] is an HMAC tag, followed by this. Hosts store it across releases.
#[derive(Serialize, Deserialize)]
struct GroupMembership {
    group_id: String,
    restored_at_us: i64,
    membership: StoredMembership,
}

pub(super) struct ReplicaLists {
    pub current: watch::Sender<Option<ReplicaList>>,
    group_id: String,
    restored_at_us: i64,
    pin: KeyPin,
    /// The same after a restore.
    key: hmac::Key,
}

impl ReplicaLists {
    pub fn new(group: &GroupFile) -> Self {
        Self {
            current: watch::Sender::new(None),
            group_id: group.group_id.clone(),
            restored_at_us: group.restored_at_us,
            pin: group.tls.compute_pin().expect("the server has loaded this TLS identity"),
            key: hmac::Key::new(hmac::HMAC_SHA256, group.tls.get_private_key().0.as_bytes()),
        }
    }

    fn create_list(&self, membership: StoredMembership) -> ReplicaList {
        let addresses = list_voter_addresses(membership.membership());
        let (group_id, restored_at_us) = (self.group_id.clone(), self.restored_at_us);
        let message = encode_stored(&GroupMembership { group_id, restored_at_us, membership });
        ReplicaList {
            urls: addresses.iter().map(|address| format_director_url(address, self.pin)).collect(),
            proof: [hmac::sign(&self.key, &message).as_ref(), &message].concat(),
        }
    }

    fn verify_list(&self, list: &ReplicaList) -> Option<GroupMembership> {
        let (tag, message) = list.proof.split_at_checked(TAG_BYTES)?;
        hmac::verify(&self.key, message, tag).ok()?;
        decode(message).ok()
    }
}

pub(super) async fn refresh_replica_list(driver: Driver) {
    let (lists, mut log_id) = (&driver.inner.replica_lists, None);
    loop {
        let membership = driver.inner.consensus.get_committed_membership();
        if std::mem::replace(&mut log_id, *membership.log_id()) != log_id {
            lists.current.send_replace(Some(lists.create_list(membership)));
        }
        tokio::time::sleep(REFRESH_INTERVAL).await;
    }
}

impl Driver {
    /// Each established connection follows the list.
    pub fn count_host_connections(&self) -> usize {
        self.inner.replica_lists.current.receiver_count()
    }

    /// Refuses a host whose later replicas may still run without these. An epoch would instead make
    /// that host revert to this replica's state.
    pub(super) fn check_replica_list(&self, list: &ReplicaList) -> Result<(), Rejection> {
        let (lists, consensus) = (&self.inner.replica_lists, &self.inner.consensus);
        let Some(GroupMembership { group_id, restored_at_us, membership }) =
            lists.verify_list(list)
        else {
            return Ok(());
        };
        let is_outdated = if group_id == lists.group_id {
            consensus.observe_host_membership(&membership)
        } else {
            // The other group may be a drill, so it must not stop this one.
            restored_at_us > lists.restored_at_us
                && can_run_without(&membership, &consensus.get_committed_membership())
        };
        // A replica that is not ready refuses the host anyway, and may only lag.
        if is_outdated && consensus.get_leadership().is_ready {
            let voters = list_voter_addresses(membership.membership());
            return Err(Rejection::Unavailable(format!(
                "the host has joined the later voters={voters:?}; if those are gone for good, \
                 back up this group and restore it, or restart the host without its `.replicas` file"
            )));
        }
        Ok(())
    }
}
