//! Keeps one copy of an edit log as new as the frames and segments that name its version.

use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::ids::{HostId, Incarnation, StreamId, TrackId};
use trackmesh_protocol::time::MonotonicTime;

use super::log::EditLog;
use super::page::{EditPage, LogHead};
use crate::links::Links;
use crate::message::{Signal, encode_edit_pages};

/// A page normally precedes the frames that need it, so only a longer absence is worth a request.
const REQUEST_DELAY: Duration = Duration::from_millis(15);
/// A request is repeated after a round trip and this time without progress.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(100);
/// The pages that answer one request.
pub(crate) const RESPONSE_PAGE_COUNT: usize = 32;
/// The pages that precede media in the uplink's queue. Further ones use only an idle uplink.
pub(crate) const URGENT_PAGE_COUNT: usize = 4;

/// The transfer of the changes that this host is known to lack.
struct Transfer {
    required_version: u64,
    /// The peer that named a missing version most recently.
    supplier: HostId,
    request_at: MonotonicTime,
    /// The pages received since the last request.
    page_count: usize,
}

#[derive(Default)]
pub(super) struct EditReplica {
    pub log: EditLog,
    /// Whether the copy has ever had all the changes that it knew of.
    pub is_initialized: bool,
    /// The version up to which the changes have been passed down the routes.
    forwarded_version: u64,
    transfer: Option<Transfer>,
    /// The head of the latest page, whose signature need not be verified again.
    pub authentic_head: Option<LogHead>,
    /// The publisher, from a forged page until the copy is complete. While it is reachable, it is
    /// the only supplier.
    pub trusted_supplier: Option<HostId>,
}

impl EditReplica {
    /// Records that `peer` has named `version`.
    pub fn require_version(&mut self, now: MonotonicTime, peer: HostId, version: u64) {
        if version > self.log.get_verified_version() {
            let transfer = self.transfer.get_or_insert(Transfer {
                required_version: version,
                supplier: peer,
                request_at: now + REQUEST_DELAY,
                page_count: 0,
            });
            transfer.required_version = transfer.required_version.max(version);
            transfer.supplier = peer;
        }
        self.is_initialized |= self.transfer.is_none();
    }

    pub fn handle_page(
        &mut self,
        links: &mut Links,
        publisher: HostId,
        peer: HostId,
        page: EditPage,
    ) {
        self.authentic_head = Some(page.head);
        if self.trusted_supplier.is_some_and(|host| host != peer && links.is_reachable(host)) {
            return;
        }
        let (track, incarnation) = (page.track, page.incarnation);
        let previous_version = self.log.get_received_version();
        // A page that a parent forwards is no part of a response.
        let is_response = page.get_last_version() < page.head.version;
        self.require_version(links.now, peer, page.head.version);
        let is_consistent = self.log.handle_page(page);
        if !is_consistent {
            self.trusted_supplier = Some(publisher);
        } else if self.log.get_head().is_some() {
            self.trusted_supplier = None;
        }
        self.transfer
            .take_if(|transfer| transfer.required_version <= self.log.get_verified_version());
        self.is_initialized |= self.transfer.is_none() || self.log.get_verified_version() > 0;
        let Some(transfer) = &mut self.transfer else { return };
        transfer.page_count += usize::from(is_response);
        let received_version = self.log.get_received_version();
        if transfer.page_count >= RESPONSE_PAGE_COUNT || !is_consistent {
            transfer.request_at = links.now;
        } else if received_version > previous_version && is_response {
            let is_requested = transfer.request_at > links.now + REQUEST_DELAY;
            transfer.request_at =
                links.now + if is_requested { REQUEST_TIMEOUT } else { REQUEST_DELAY };
        }
        self.send_due_request(links, track, incarnation);
    }

    pub fn send_due_request(
        &mut self,
        links: &mut Links,
        track: TrackId,
        incarnation: Incarnation,
    ) {
        let Some(transfer) =
            self.transfer.as_mut().filter(|transfer| transfer.request_at <= links.now)
        else {
            return;
        };
        let trusted_supplier = self.trusted_supplier.filter(|host| links.is_reachable(*host));
        let supplier = trusted_supplier.unwrap_or(transfer.supplier);
        transfer.request_at = links.now + links.get_round_trip(supplier) + REQUEST_TIMEOUT;
        transfer.page_count = 0;
        let base_version = self.log.get_received_version();
        let signal = Signal::EditRequest { incarnation, base_version };
        links.send_signal(supplier, StreamId { track, rendition: 0 }, &signal);
    }

    /// Returns the first pages after `base_version`, or none while this copy is incomplete.
    pub fn encode_pages(
        &self,
        track: TrackId,
        incarnation: Incarnation,
        base_version: u64,
        page_count: usize,
    ) -> Vec<Bytes> {
        let Some(head) = self.log.get_head() else { return Vec::new() };
        let page = EditPage { track, incarnation, head, base_version, changes: Vec::new() };
        encode_edit_pages(page, self.log.iter_changes(base_version)).take(page_count).collect()
    }

    /// Returns the first pages of the changes that no earlier call has covered.
    pub fn take_new_pages(&mut self, track: TrackId, incarnation: Incarnation) -> Vec<Bytes> {
        let Some(head) = self.log.get_head().filter(|head| head.version > self.forwarded_version)
        else {
            return Vec::new();
        };
        let base_version = std::mem::replace(&mut self.forwarded_version, head.version);
        self.encode_pages(track, incarnation, base_version, URGENT_PAGE_COUNT)
    }
}
