//! Passes the edit log along the edges of an earlier route, to the hosts that the route has dropped.
//!
//! Such a subscriber may still show its last picture, and may have no link to the publisher.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::ids::{HostId, Incarnation, TrackId};
use trackmesh_protocol::time::MonotonicTime;

use crate::delivery::Delivery;
use crate::links::Links;

/// How often subscribers without a route get the changes of the edit log.
pub(crate) const EDIT_REPETITION_INTERVAL: Duration = Duration::from_secs(1);
/// For this long after its last route, a subscriber may hold a picture, and gets each change at once.
pub(crate) const PICTURE_HOLD_TIME: Duration = Duration::from_secs(10);
/// A host without a subscription passes the changes on for as long as a page shows a held picture.
const UNSUBSCRIBED_FORWARDING_TIME: Duration = Duration::from_secs(3);

pub(crate) type FormerChildren = BTreeMap<(TrackId, HostId), FormerChild>;

pub(crate) struct FormerChild {
    incarnation: Incarnation,
    dropped_at: MonotonicTime,
    has_descendants: bool,
    /// Whether the host only forwarded the stream.
    is_relay: bool,
    /// The version of the log at `dropped_at`.
    first_version: u64,
    sent_version: u64,
    repeated_at: MonotonicTime,
}

impl Delivery {
    pub fn record_former_child(
        &mut self,
        now: MonotonicTime,
        (track, incarnation): (TrackId, Incarnation),
        host: HostId,
        has_descendants: bool,
        is_relay: bool,
    ) {
        let version = self.edit_logs.get_version(track, incarnation);
        let child = FormerChild {
            incarnation,
            dropped_at: now,
            has_descendants,
            is_relay,
            first_version: version,
            sent_version: version,
            repeated_at: now,
        };
        self.former_children.insert((track, host), child);
    }

    pub fn send_edits_to_former_children(&mut self, links: &mut Links) {
        let now = links.now;
        self.former_children.retain(|_, child| now - child.dropped_at < PICTURE_HOLD_TIME);
        for (&(id, host), child) in &mut self.former_children {
            let version = self.edit_logs.get_version(id, child.incarnation);
            let base_version = if now - child.repeated_at >= EDIT_REPETITION_INTERVAL {
                child.repeated_at = now;
                child.first_version
            } else {
                child.sent_version
            };
            child.sent_version = version;
            let Some(track) = self.manifest.tracks.get(&id).filter(|_| base_version < version)
            else {
                continue;
            };
            // The publisher serves its subscribers in `send_edits_to_unrouted_subscribers`.
            let is_due = if track.subscriptions.contains_key(&host) {
                track.publisher != links.local_host
            } else {
                child.has_descendants && now - child.dropped_at < UNSUBSCRIBED_FORWARDING_TIME
                    || child.is_relay
            };
            if is_due && links.is_reachable(host) {
                self.edit_logs.handle_request(links, host, id, child.incarnation, base_version);
            }
        }
    }
}
