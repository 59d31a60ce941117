//! The edit state of each track that passes through this host. See `journal/edit-log.md`.
//!
//! A publisher appends an edit to its track's log shortly before the target, and removes it after
//! it has ended. Each change travels down the track's routes once, and each frame names the log's
//! version. A host that lacks changes requests them from the peer that named their version.
//!
//! An edit is appended before the first frame at or after its target, so a newer log gives a frame
//! the same edits.
//!
//! Each page has the log's head, with a digest that the publisher has signed. No change takes effect
//! before the copy has that digest.

mod change_codec;
mod digest;
mod held_pictures;
mod log;
mod page;
mod replica;
mod timeline;

use std::sync::Arc;

use bytes::Bytes;
use trackmesh_protocol::control::HeldPictureEdit;
use trackmesh_protocol::edit::EditSet;
use trackmesh_protocol::frame::TrackEdits;
use trackmesh_protocol::ids::{EditId, HostId, Incarnation, TrackId};
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::small_map::SmallMap;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

pub(crate) use self::change_codec::ChangeCodec;
pub use self::digest::LogDigest;
use self::held_pictures::HeldPictureEdits;
pub use self::page::{EditChange, EditPage, LogHead};
use self::replica::{EditReplica, RESPONSE_PAGE_COUNT, URGENT_PAGE_COUNT};
use crate::edit_witness::RETAINED_INCARNATIONS;
use crate::encryption::{Keyring, SignedContent};
use crate::event::HostEvent;
use crate::links::Links;

#[derive(Default)]
struct TrackLogs {
    /// Those of ended incarnations show what their publisher had decided.
    replicas: SmallMap<Incarnation, EditReplica>,
    /// This host publishes the track, so no peer changes its log.
    is_local: bool,
    /// The content of the latest `HostEvent::EditsChanged`, unless it had no edits.
    reported: Option<TrackEdits>,
}

/// Has no entry for a track that never had an edit.
#[derive(Default)]
pub(crate) struct EditLogs {
    tracks: SmallMap<TrackId, Box<TrackLogs>>,
    pub held_pictures: HeldPictureEdits,
}

impl EditLogs {
    /// Extends the log of this host's own `track`. No later frame has a timestamp before `min_timestamp`.
    pub fn append_changes(
        &mut self,
        keyring: &mut Keyring,
        track: TrackId,
        incarnation: Incarnation,
        changes: Vec<EditChange>,
        min_timestamp: SessionTimestamp,
    ) {
        if changes.is_empty() && !self.tracks.contains_key(&track) {
            return;
        }
        let logs = self.tracks.get_or_insert_with(track, Box::default);
        logs.is_local = true;
        // A renewed publisher starts a new log, even if that stays empty.
        logs.replicas.retain(|other, _| *other == incarnation);
        let replica = logs.replicas.get_or_insert_with(incarnation, EditReplica::default);
        replica.is_initialized = true;
        replica.log.append_changes(changes, min_timestamp, |head| {
            let fields = head.encode_signed_fields(track, incarnation);
            keyring.sign_message(SignedContent::EditLogHead, &fields)
        });
    }

    /// Returns the newest version with which this host can deliver a frame.
    pub fn get_version(&self, track: TrackId, incarnation: Incarnation) -> u64 {
        self.get_replica(track, incarnation).map_or(0, |replica| replica.log.get_verified_version())
    }

    /// Returns the edits of a frame that names `version`, which must not exceed `get_version`.
    /// Returns `None` if the frame is so old that they are forgotten.
    pub fn select_edits(
        &mut self,
        track: TrackId,
        incarnation: Incarnation,
        version: u64,
        timestamp: SessionTimestamp,
    ) -> Option<EditSet> {
        if version == 0 {
            return Some(EditSet::default());
        }
        self.get_replica_mut(track, incarnation)?.log.select_edits(timestamp).cloned()
    }

    /// Returns the target of an edit that `incarnation` has put in force.
    pub fn find_target(
        &self,
        track: TrackId,
        incarnation: Incarnation,
        id: EditId,
    ) -> Option<SessionTimestamp> {
        self.get_replica(track, incarnation)?.log.find_target(id)
    }

    /// Records that a frame or a segment from `peer` has named `version`.
    pub fn require_version(
        &mut self,
        now: MonotonicTime,
        peer: HostId,
        track: TrackId,
        incarnation: Incarnation,
        version: u64,
    ) {
        if version == 0 && !self.tracks.contains_key(&track) {
            return;
        }
        let logs = self.tracks.get_or_insert_with(track, Box::default);
        if !logs.is_local {
            let replica = logs.replicas.get_or_insert_with(incarnation, EditReplica::default);
            replica.require_version(now, peer, version);
            if logs.replicas.len() > RETAINED_INCARNATIONS {
                logs.replicas.pop_first();
            }
        }
    }

    pub fn handle_page(
        &mut self,
        links: &mut Links,
        keyring: &Keyring,
        publisher: HostId,
        peer: HostId,
        page: EditPage,
    ) {
        let replica = self.get_replica_mut(page.track, page.incarnation);
        if replica.as_ref().is_none_or(|replica| replica.authentic_head != Some(page.head)) {
            let fields = page.head.encode_signed_fields(page.track, page.incarnation);
            let content = SignedContent::EditLogHead;
            match keyring.verify_signature(publisher, content, &fields, &page.head.signature) {
                Some(true) => {}
                Some(false) => {
                    links.events.counters.authentication_failures += 1;
                    return replica
                        .into_iter()
                        .for_each(|it| it.trusted_supplier = Some(publisher));
                }
                None => return,
            }
        }
        self.require_version(links.now, peer, page.track, page.incarnation, page.head.version);
        if let Some(logs) = self.tracks.get_mut(&page.track).filter(|logs| !logs.is_local)
            && let Some(replica) = logs.replicas.get_mut(&page.incarnation)
        {
            replica.handle_page(links, publisher, peer, page);
        }
    }

    pub fn handle_request(
        &self,
        links: &mut Links,
        peer: HostId,
        track: TrackId,
        incarnation: Incarnation,
        base_version: u64,
    ) {
        let Some(replica) = self.get_replica(track, incarnation) else { return };
        let pages = replica.encode_pages(track, incarnation, base_version, RESPONSE_PAGE_COUNT);
        for (index, page) in pages.into_iter().enumerate() {
            if index < URGENT_PAGE_COUNT {
                links.send_control_message(peer, page);
            } else {
                links.send_background_message(peer, &page);
            }
        }
    }

    /// Returns the pages to pass down the routes of `track`. A receiver requests any further ones.
    pub fn take_new_pages(&mut self, track: TrackId, incarnation: Incarnation) -> Vec<Bytes> {
        let replica = self.get_replica_mut(track, incarnation);
        replica.map_or_else(Vec::new, |replica| replica.take_new_pages(track, incarnation))
    }

    /// `is_received` tells whether this host still gets a track from that incarnation.
    pub fn send_due_requests(
        &mut self,
        links: &mut Links,
        is_received: impl Fn(TrackId, Incarnation) -> bool,
    ) {
        for (track, logs) in self.tracks.iter_mut() {
            if let Some((incarnation, replica)) = logs.replicas.iter_mut().next_back()
                && is_received(*track, *incarnation)
            {
                replica.send_due_request(links, *track, *incarnation);
            }
        }
    }

    /// Replaces the edits that a director has reported. Each counts until a log has it.
    pub fn set_held_picture_edits(
        &mut self,
        edits: Vec<HeldPictureEdit>,
        timestamp: SessionTimestamp,
    ) {
        for held in &edits {
            self.tracks.get_or_insert_with(held.track, Box::default);
        }
        self.held_pictures.replace_edits(edits, timestamp);
    }

    /// Emits an event for each track whose edits at `timestamp` differ from those last reported. A
    /// track that is neither published nor subscribed has only those of its held picture.
    pub fn report_changes(
        &mut self,
        links: &mut Links,
        manifest: &Manifest,
        timestamp: SessionTimestamp,
    ) {
        let has_readers = self.held_pictures.has_readers(links.now);
        let is_received = |id: &TrackId, logs: &TrackLogs| {
            let track = manifest.tracks.get(id);
            logs.is_local
                || track.is_some_and(|it| it.subscriptions.contains_key(&links.local_host))
        };
        self.held_pictures.edits.retain(|held| {
            let logs = self.tracks.get(&held.track).filter(|logs| is_received(&held.track, logs));
            let mut replicas = logs.into_iter().flat_map(|it| it.replicas.values());
            has_readers && replicas.all(|replica| replica.log.find_target(held.edit.id).is_none())
        });
        for (id, logs) in self.tracks.iter_mut() {
            let has_log = is_received(id, logs);
            let replica = logs.replicas.values_mut().rfind(|it| has_log && it.is_initialized);
            let current = manifest.tracks.get(id).and_then(|track| {
                let logged = replica.map(|it| it.log.take_current_edits(timestamp));
                let mut edits = logged.unwrap_or_default();
                edits.extend(self.held_pictures.list_current_edits(*id, timestamp));
                (!edits.is_empty())
                    .then(|| TrackEdits { track: Arc::from(track.name.as_str()), edits })
            });
            let previous = std::mem::replace(&mut logs.reported, current.clone());
            if previous != current {
                let ended = previous.map(|old| TrackEdits { edits: EditSet::default(), ..old });
                links.events.queue.extend(current.or(ended).map(HostEvent::EditsChanged));
            }
        }
    }

    pub fn retain_tracks(&mut self, is_retained: impl Fn(TrackId) -> bool) {
        self.tracks.retain(|id, logs| logs.reported.is_some() || is_retained(*id));
    }

    fn get_replica(&self, track: TrackId, incarnation: Incarnation) -> Option<&EditReplica> {
        self.tracks.get(&track)?.replicas.get(&incarnation)
    }

    fn get_replica_mut(
        &mut self,
        track: TrackId,
        incarnation: Incarnation,
    ) -> Option<&mut EditReplica> {
        self.tracks.get_mut(&track)?.replicas.get_mut(&incarnation)
    }
}
