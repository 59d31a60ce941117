//! The rules for manifest changes that only the director applies.

use std::sync::Arc;

use trackmesh_protocol::layout::Layout;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::name::NameIndex;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::validation::InvalidValue;

use super::idempotency::Receipt;
use super::{MemberStatus, Session};
use crate::RulesVersion;
use crate::command::{CommandError, MemberChange, MemberUpdate};

/// Bounds the time for which one change blocks the state machine. Admits storing and taking scenes
/// of the greatest total size.
const MAX_CHANGE_COST: usize = 250_000;
/// 400 for each of the greatest number of hosts.
const MAX_SUBSCRIPTIONS: usize = 100_000;
const MAX_TEXT_BYTES: usize = 32 << 20;

impl Session {
    pub(super) fn save_change(
        &mut self,
        author: &str,
        operations: &Arc<[Operation]>,
        expected_version: Option<u64>,
    ) -> Result<Receipt, CommandError> {
        if self.rules_version < RulesVersion::V2 {
            return self.change_manifest(author, operations, expected_version);
        }
        let previous = self.manifest.clone();
        let operations = prepare_operations(&previous, operations)?.into();
        let receipt = self.change_manifest(author, &operations, expected_version)?;
        validate_growth(&previous, &self.manifest)?;
        self.expire_relinked_hosts(&previous);
        Ok(receipt)
    }

    /// Returns the stored spelling of `name`, where the rules accept other spellings.
    pub(super) fn spell_name(&self, spell: fn(&Manifest, &str) -> String, name: &str) -> String {
        if self.rules_version < RulesVersion::V2 {
            return name.to_owned();
        }
        spell(&self.manifest, name)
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

/// Checks the cost of `operations`, and returns them with the spellings of `manifest`.
pub(crate) fn prepare_operations(
    manifest: &Manifest,
    operations: &[Operation],
) -> Result<Vec<Operation>, CommandError> {
    let operations = NameIndex::from(manifest).resolve_operations(operations)?;
    let cost = manifest.estimate_change_cost(&operations);
    if cost > MAX_CHANGE_COST {
        let reason = format!(
            "exceeds {MAX_CHANGE_COST}, with each scene counted by its entries; split the change"
        );
        return Err(InvalidValue::new("operations.cost", cost, reason).into());
    }
    Ok(operations)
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
