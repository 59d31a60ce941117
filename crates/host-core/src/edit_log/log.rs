//! One host's copy of the edit log of one track and incarnation.

use std::collections::{BTreeMap, VecDeque};

use trackmesh_protocol::edit::EditSet;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::keys::Signature;
use trackmesh_protocol::limits::MAX_EDITS_PER_TRACK;
use trackmesh_protocol::time::SessionTimestamp;

use super::digest::LogDigest;
use super::page::{EditChange, EditPage, LogHead};
use super::timeline::EditTimeline;

/// A copy that has missed more removals is transferred again from the start.
const MAX_RETAINED_REMOVALS: usize = 1024;
/// Pages that wait for an earlier one.
const MAX_BUFFERED_PAGES: usize = 64;
/// Exceeds what a director admits: the limit, as many cuts again, a `clear` for each, and the
/// edits that have just ended.
const MAX_RECEIVED_EDITS: usize = 8 * MAX_EDITS_PER_TRACK;

#[derive(Default)]
pub(super) struct EditLog {
    /// By version. A removal deletes the insertion of its edit.
    changes: BTreeMap<u64, EditChange>,
    insertion_versions: BTreeMap<EditId, u64>,
    removal_versions: VecDeque<u64>,
    digest: LogDigest,
    /// The edits of `verified_head`. Later changes may be forged.
    timeline: EditTimeline,
    /// The latest head at which this copy equaled the publisher's log.
    verified_head: LogHead,
    /// The greatest head of an applied page. That page omitted the edits removed by then.
    head_version: u64,
    min_timestamp: SessionTimestamp,
    /// By base version.
    buffered_pages: BTreeMap<u64, EditPage>,
}

impl EditLog {
    /// Returns the version up to which this copy has received the changes.
    pub fn get_received_version(&self) -> u64 {
        self.changes.last_key_value().map_or(0, |(version, _)| *version)
    }

    pub fn get_verified_version(&self) -> u64 {
        self.verified_head.version
    }

    /// Returns `None` during a transfer, when this copy cannot supply another.
    pub fn get_head(&self) -> Option<LogHead> {
        let version = self.verified_head.version;
        (self.get_received_version() == version && self.head_version <= version)
            .then_some(self.verified_head)
    }

    pub fn iter_changes(&self, base_version: u64) -> impl Iterator<Item = (u64, EditChange)> {
        let changes = self.changes.range(base_version.saturating_add(1)..);
        changes.map(|(version, change)| (*version, *change))
    }

    pub fn find_target(&self, id: EditId) -> Option<SessionTimestamp> {
        self.timeline.get_edit(id).map(|edit| edit.target_timestamp_us)
    }

    /// Returns `None` if an edit that applied at `timestamp` may have been removed.
    pub fn select_edits(&mut self, timestamp: SessionTimestamp) -> Option<&EditSet> {
        (timestamp >= self.min_timestamp).then(|| self.timeline.select_edits(timestamp))
    }

    /// Returns the edits to report at `timestamp`, or later if this host's clock is behind the log.
    pub fn take_current_edits(&mut self, timestamp: SessionTimestamp) -> EditSet {
        self.timeline.take_current_edits(timestamp.max(self.min_timestamp))
    }

    /// Extends the publisher's own log. No later frame has a timestamp before `min_timestamp`.
    pub fn append_changes(
        &mut self,
        changes: Vec<EditChange>,
        min_timestamp: SessionTimestamp,
        sign_head: impl FnOnce(&LogHead) -> Signature,
    ) {
        if changes.is_empty() {
            return;
        }
        for change in changes {
            if matches!(change, EditChange::Remove(_)) {
                self.min_timestamp = self.min_timestamp.max(min_timestamp);
            }
            self.store_change(self.get_received_version() + 1, change);
        }
        let head = LogHead {
            version: self.get_received_version(),
            digest: self.digest.compute_hash(&self.changes),
            min_timestamp: self.min_timestamp,
            signature: Signature::default(),
        };
        self.adopt_head(LogHead { signature: sign_head(&head), ..head });
    }

    /// Accepts pages with an authentic head, in any order and from any hosts. Returns false if the
    /// copy has reached a head without its digest, and so starts again.
    pub fn handle_page(&mut self, page: EditPage) -> bool {
        let buffered = self.buffered_pages.get(&page.base_version);
        if buffered.is_none_or(|other| other.get_last_version() < page.get_last_version()) {
            self.buffered_pages.insert(page.base_version, page);
        }
        if self.buffered_pages.len() > MAX_BUFFERED_PAGES {
            self.buffered_pages.pop_last();
        }
        loop {
            let received_version = self.get_received_version();
            match self.buffered_pages.first_entry() {
                Some(entry) if *entry.key() <= received_version => {
                    let page = entry.remove();
                    if !self.apply_page(&page, received_version) {
                        return false;
                    }
                }
                _ => return true,
            }
        }
    }

    fn apply_page(&mut self, page: &EditPage, received_version: u64) -> bool {
        if page.get_last_version() <= received_version {
            return true;
        }
        self.head_version = self.head_version.max(page.head.version);
        self.min_timestamp = self.min_timestamp.max(page.head.min_timestamp);
        for (version, change) in &page.changes {
            if *version > received_version {
                self.store_change(*version, *change);
            }
        }
        let has_reached_head = page.get_last_version() == self.head_version;
        if has_reached_head && self.digest.compute_hash(&self.changes) == page.head.digest {
            self.adopt_head(page.head);
        } else if has_reached_head || self.insertion_versions.len() > MAX_RECEIVED_EDITS {
            // The copy has missed a removal, or a peer has altered a change.
            (self.changes, self.insertion_versions, self.removal_versions) = Default::default();
            (self.digest, self.buffered_pages) = Default::default();
            return false;
        }
        true
    }

    /// Call it once the insertions are known to be those of `head`.
    fn adopt_head(&mut self, head: LogHead) {
        let previous_version = std::mem::replace(&mut self.verified_head, head).version;
        for (_, change) in self.changes.range(previous_version.saturating_add(1)..) {
            match change {
                EditChange::Insert(edit) => self.timeline.insert_edit(*edit),
                EditChange::Remove(id) if self.insertion_versions.contains_key(id) => {}
                EditChange::Remove(id) => self.timeline.remove_edit(*id),
            }
        }
        if self.timeline.count_edits() > self.insertion_versions.len() {
            let ids = self.timeline.iter_ids();
            for id in Vec::from_iter(ids.filter(|id| !self.insertion_versions.contains_key(id))) {
                self.timeline.remove_edit(id);
            }
        }
    }

    fn store_change(&mut self, version: u64, change: EditChange) {
        self.changes.insert(version, change);
        self.digest.record_change(version);
        let replaced_version = match change {
            EditChange::Insert(edit) => self.insertion_versions.insert(edit.id, version),
            EditChange::Remove(id) => {
                self.removal_versions.push_back(version);
                self.insertion_versions.remove(&id)
            }
        };
        replaced_version.inspect(|version| self.digest.record_change(*version));
        let is_full = self.removal_versions.len() > MAX_RETAINED_REMOVALS;
        let oldest_removal = self.removal_versions.pop_front_if(|_| is_full);
        for version in replaced_version.into_iter().chain(oldest_removal) {
            self.changes.remove(&version);
        }
    }
}
