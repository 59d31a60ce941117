//! The rules for manifest changes that only the director applies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use trackmesh_protocol::api::{ExpectedSubscription, SubscriptionSettings};
use trackmesh_protocol::layout::Layout;
use trackmesh_protocol::manifest::{Manifest, Subscription};
use trackmesh_protocol::name::NameIndex;
use trackmesh_protocol::operation::{Operation, validate_change_cost};
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::InvalidValue;

use super::idempotency::Receipt;
use super::{MemberStatus, Quirk, Session};
use crate::command::{CommandError, CrewRequest, MemberChange, MemberUpdate};

/// 400 for each of the greatest number of hosts.
const MAX_SUBSCRIPTIONS: usize = 100_000;
const MAX_TEXT_BYTES: usize = 32 << 20;

/// Shared by all states of a session, so that each name is folded once. No result depends on it.
pub(super) type NameCache = Arc<Mutex<CachedNames>>;

#[derive(Debug, Default)]
pub(super) struct CachedNames {
    index: NameIndex,
    /// The manifest that has exactly the names of `index`, if any.
    manifest: Weak<Manifest>,
}

impl Session {
    pub(super) fn save_change(
        &mut self,
        request: &CrewRequest,
        operations: &Arc<[Operation]>,
        expected_version: Option<u64>,
    ) -> Result<Receipt, CommandError> {
        let (author, previous) = (&request.author, self.manifest.clone());
        if self.has_quirk(Quirk::UncheckedRequests) {
            return self.change_manifest(author, operations, expected_version);
        }
        self.validate_creation_time(request.expected_created_at)?;
        self.validate_subscriptions(&request.expected_subscriptions)?;
        let is_current = expected_version.is_none_or(|version| version == previous.version);
        if request.fingerprint.is_some() && operations.is_empty() && is_current {
            self.saved_requests.record_request(self.updated_at, 0);
            return Ok(Receipt::Change { version: previous.version });
        }
        let operations: Arc<[Operation]> =
            self.prepare_operations(operations, request.keep_priorities)?.into();
        if request.keep_edits || !request.end_edits && !self.has_quirk(Quirk::ImplicitEndOfEdits) {
            self.validate_kept_edits(&operations)?;
        }
        let receipt = self.change_manifest(author, &operations, expected_version)?;
        validate_growth(&previous, &self.manifest)?;
        if operations.iter().any(|operation| matches!(operation, Operation::AddHost { .. })) {
            self.reinstate_latest_backup();
        }
        self.expire_relinked_hosts(&previous);
        if !self.has_quirk(Quirk::NoDerivedNames) {
            let expanded_names = self.lock_names().index.collect_expanded_names();
            self.expanded_names = expanded_names.into();
        }
        Ok(receipt)
    }

    pub(crate) fn validate_creation_time(
        &self,
        expected: Option<SessionTimestamp>,
    ) -> Result<(), CommandError> {
        match expected.filter(|expected| *expected != self.created_at) {
            Some(expected) => {
                Err(CommandError::SessionConflict { expected, current: self.created_at })
            }
            None => Ok(()),
        }
    }

    pub(crate) fn validate_subscriptions(
        &self,
        expected: &[ExpectedSubscription],
    ) -> Result<(), CommandError> {
        if expected.is_empty() {
            return Ok(());
        }
        let find_subscription = index_subscriptions(&self.manifest);
        for ExpectedSubscription { host, track, settings } in expected {
            let current = find_subscription(host, track).map(
                |Subscription { priority, standby, quality, bus, .. }| SubscriptionSettings {
                    priority,
                    standby,
                    quality,
                    bus,
                },
            );
            if current != *settings {
                let (host, track) = (host.clone(), track.clone());
                return Err(CommandError::SubscriptionConflict { host, track });
            }
        }
        Ok(())
    }

    /// Checks the cost of `operations`, and returns them with the spellings of the manifest and,
    /// if `keep_priorities`, with the priorities of its subscriptions.
    pub(crate) fn prepare_operations(
        &self,
        operations: &[Operation],
        keep_priorities: bool,
    ) -> Result<Vec<Operation>, CommandError> {
        let mut names = self.lock_names();
        names.manifest = Weak::new();
        let mut operations = names.index.resolve_operations(operations)?;
        validate_change_cost(self.manifest.estimate_change_cost(&operations))?;
        if keep_priorities {
            copy_priorities(&self.manifest, &mut operations);
        }
        Ok(operations)
    }

    /// Fails if the prepared `operations` remove a track that has an uncleared edit.
    pub(crate) fn validate_kept_edits(&self, operations: &[Operation]) -> Result<(), CommandError> {
        let removed_names =
            BTreeSet::from_iter(operations.iter().filter_map(|operation| match operation {
                Operation::RemoveHost { host: name } | Operation::RemoveTrack { track: name } => {
                    Some(name)
                }
                _ => None,
            }));
        let mut tracks = self.manifest.tracks.iter().filter(|(_, track)| {
            removed_names.contains(&track.name)
                || removed_names.contains(&self.manifest.hosts[&track.publisher].name)
        });
        match tracks.find(|(id, _)| self.edits.has_uncleared_edits(self.updated_at, **id, 1)) {
            Some((_, track)) => Err(CommandError::EditsInForce(track.name.clone())),
            None => Ok(()),
        }
    }

    /// Returns the stored spelling of `name`, where the rules accept other spellings.
    pub(super) fn spell_name(&self, spell: fn(&Self, &str) -> String, name: &str) -> String {
        if self.has_quirk(Quirk::UncheckedRequests) {
            return name.to_owned();
        }
        spell(self, name)
    }

    /// Returns the stored spelling of `host`, or else `host`.
    pub fn spell_host(&self, host: &str) -> String {
        let mut host = host.to_owned();
        if self.manifest.find_host(&host).is_none() {
            self.lock_names().index.resolve_host(&mut host);
        }
        host
    }

    /// Returns the stored spelling of `track`, or else `track`.
    pub fn spell_track(&self, track: &str) -> String {
        let mut track = track.to_owned();
        if self.manifest.find_track(&track).is_none() {
            self.lock_names().index.resolve_track(&mut track);
        }
        track
    }

    fn lock_names(&self) -> MutexGuard<'_, CachedNames> {
        let mut names = self.name_cache.lock().unwrap_or_else(|error| {
            // A contained panic may have left the index half updated.
            self.name_cache.clear_poison();
            let mut names = error.into_inner();
            *names = CachedNames::default();
            names
        });
        let manifest = Arc::downgrade(&self.manifest);
        if !names.manifest.ptr_eq(&manifest) {
            names.index.set_manifest(&self.manifest, &self.expanded_names);
            names.manifest = manifest;
        }
        names
    }

    /// A host whose role or privacy has changed joins again, which replaces all its links.
    fn expire_relinked_hosts(&mut self, previous: &Manifest) {
        let get_link_policy = |manifest: &Manifest, host| {
            manifest.hosts.get(&host).map(|host| (host.role, host.private))
        };
        for (&host, member) in self.members.clone().iter() {
            if get_link_policy(previous, host) != get_link_policy(&self.manifest, host) {
                let change = MemberChange::Status(MemberStatus::Expired);
                let incarnation = member.peer.incarnation;
                self.update_member(&MemberUpdate { host, incarnation, change });
            }
        }
    }
}

/// Returns a function that finds a subscription by the names of its host and its track.
fn index_subscriptions(manifest: &Manifest) -> impl Fn(&str, &str) -> Option<Subscription> {
    let host_ids = BTreeMap::from_iter(manifest.hosts.iter().map(|(id, host)| (&*host.name, id)));
    let tracks = BTreeMap::from_iter(manifest.tracks.values().map(|track| (&*track.name, track)));
    move |host, track| tracks.get(track)?.subscriptions.get(*host_ids.get(host)?).copied()
}

fn copy_priorities(manifest: &Manifest, operations: &mut [Operation]) {
    let find_subscription = index_subscriptions(manifest);
    for operation in operations {
        if let Operation::Subscribe { host, track, priority, .. } = operation
            && let Some(subscription) = find_subscription(host, track)
        {
            *priority = subscription.priority;
        }
    }
}

/// A manifest that release 0.1.3 saved above a limit may still change, unless it grows.
pub(crate) fn validate_growth(previous: &Manifest, next: &Manifest) -> Result<(), InvalidValue> {
    let check = |parameter, measure: fn(&Manifest) -> usize, limit| match measure(next) {
        size if size > limit && size > measure(previous) => Err(InvalidValue::new(
            parameter,
            size,
            format!("exceeds the limit of {limit} per session"),
        )),
        _ => Ok(()),
    };
    check("subscription_count", count_subscriptions, MAX_SUBSCRIPTIONS)?;
    check("layout_and_scene_text_bytes", count_text_bytes, MAX_TEXT_BYTES)
}

fn count_subscriptions(manifest: &Manifest) -> usize {
    manifest.tracks.values().map(|track| track.subscriptions.len()).sum()
}

fn count_text_bytes(manifest: &Manifest) -> usize {
    let count_layout = |layout: &Layout| -> usize {
        let texts = (layout.slots.iter())
            .flat_map(|slot| [&slot.name].into_iter().chain(&slot.source).chain(&slot.label));
        texts.map(String::len).sum()
    };
    let scene_hosts =
        manifest.scenes.values().flat_map(|scene| &scene.hosts).map(|(name, host)| {
            let track_bytes: usize = host.subscriptions.iter().map(|entry| entry.track.len()).sum();
            name.len() + track_bytes + count_layout(&host.layout)
        });
    manifest.hosts.values().map(|host| count_layout(&host.layout)).chain(scene_hosts).sum()
}
