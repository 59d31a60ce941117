//! Replaces a working supplier that sent `Signal::OffloadRequest`, without losing a frame.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use super::{HeldLease, RepairAction, SOURCE_IDLE_TIME, Upstream};
use crate::links::Links;
use crate::message::RepairCause;
use crate::relay::offload::OFFLOAD_REQUEST_INTERVAL;

/// A search asks each candidate at most once in this time.
const SEARCH_DURATION: Duration = Duration::from_millis(600);
/// A parent that has sent no request for this long has resumed its copy.
const PARENT_RELEASE_DURATION: Duration = OFFLOAD_REQUEST_INTERVAL.saturating_mul(4);

pub(super) struct SupplierSearch {
    requester: HostId,
    expires_at: MonotonicTime,
    candidates: std::vec::IntoIter<HostId>,
    /// Replaces `requester` once it delivers.
    pub trial_lease: Option<HeldLease>,
}

impl Upstream {
    /// Does nothing unless `requester` is the current supplier and no search is running.
    pub fn start_supplier_search(&mut self, now: MonotonicTime, requester: HostId) {
        if self.search.is_some() || requester != self.get_supplier() {
            return;
        }
        let mut candidates = self.alternatives.clone();
        candidates.retain(|host| *host != requester);
        candidates.sort_by_key(|host| Some(*host) != self.backup);
        self.search = Some(SupplierSearch {
            requester,
            expires_at: now + SEARCH_DURATION,
            candidates: candidates.into_iter(),
            trial_lease: None,
        });
    }

    /// Returns whether `requester` is the parent, and a search has replaced it.
    pub fn extend_parent_release(&mut self, now: MonotonicTime, requester: HostId) -> bool {
        let is_replaced = requester == self.parent && self.has_offload_lease();
        if is_replaced {
            self.parent_released_until = now + PARENT_RELEASE_DURATION;
        }
        is_replaced
    }

    /// Returns whether the parent may have suspended its copy.
    pub fn is_parent_released(&self, now: MonotonicTime) -> bool {
        now < self.parent_released_until
    }

    /// Returns the current supplier, if that is the parent or the backup.
    pub fn find_planned_supplier(&self) -> Option<HostId> {
        let supplier = self.get_supplier();
        (self.is_supplied_by_parent() || self.backup == Some(supplier)).then_some(supplier)
    }

    pub(super) fn has_offload_lease(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.cause == RepairCause::Offload)
    }

    fn get_supplier(&self) -> HostId {
        self.lease.as_ref().map_or(self.parent, |lease| lease.supplier)
    }

    /// `may_form_cycle` tells whether a host could receive the stream through this host's leases.
    pub(super) fn review_supplier_search(
        &mut self,
        links: &Links,
        may_form_cycle: impl Fn(HostId) -> bool,
    ) -> Option<RepairAction> {
        let now = links.now;
        if self.is_parent_released(now) && !self.has_offload_lease() {
            self.parent_released_until = now;
            return Some(RepairAction::Renew {
                supplier: self.parent,
                cause: RepairCause::Declined,
            });
        }
        let current_supplier = self.get_supplier();
        let search = self.search.as_mut()?;
        let is_obsolete = search.requester != current_supplier;
        let Some(trial) = &search.trial_lease else {
            if is_obsolete || now >= search.expires_at {
                self.search = None;
                return None;
            }
            let supplier = search
                .candidates
                .find(|host| links.is_reachable(*host) && !may_form_cycle(*host))?;
            search.trial_lease = Some(HeldLease::new(now, supplier, RepairCause::Offload));
            return Some(RepairAction::Request { supplier, cause: RepairCause::Offload });
        };
        let supplier = trial.supplier;
        let timeout = links.get_round_trip(supplier) + 2 * SOURCE_IDLE_TIME;
        if is_obsolete || may_form_cycle(supplier) || now - trial.requested_at > timeout {
            search.trial_lease = None;
            return (supplier != current_supplier).then_some(RepairAction::Release { supplier });
        }
        if !trial.activity.is_current(now) {
            return None;
        }
        self.lease = self.search.take()?.trial_lease;
        self.extend_parent_release(now, current_supplier);
        Some(RepairAction::Release { supplier: current_supplier })
    }
}
