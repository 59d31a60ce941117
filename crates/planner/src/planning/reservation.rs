//! Carries the edges of staged subscriptions from one run to the next.
//!
//! A new search would pack the uplinks differently, and stage some subscriptions a second time.

use trackmesh_protocol::plan::{Degradation, Reservation};

use super::draft::{Draft, Stream};
use super::placement::Constraints;
use super::tree::Node;

impl Draft<'_> {
    /// Returns `None` unless `node` is staged.
    pub fn create_reservation(&self, stream: &Stream, node: &Node) -> Option<Reservation> {
        Some(Reservation {
            rendition: stream.id.rendition,
            parent: self.network.hosts[node.parent.filter(|_| node.is_staged)?].id,
            backup: node.backup.map(|backup| self.network.hosts[backup].id),
        })
    }

    /// Adds each staged subscription on its reserved edges, if those are still feasible. Returns
    /// whether any of them remains staged.
    pub fn restore_reservations(&mut self) -> bool {
        let degradations = self.input.plan.degradations.iter();
        let mut pending: Vec<_> =
            degradations.filter(|entry| entry.reservation.is_some()).collect();
        let mut has_staged_node = false;
        // The parent or backup of an entry may be a later entry.
        loop {
            let pending_count = pending.len();
            pending.retain(|entry| {
                let node = self.restore_reservation(entry);
                has_staged_node |= node.is_some_and(|node| node.is_staged);
                node.is_none()
            });
            if pending.len() == pending_count {
                return has_staged_node;
            }
        }
    }

    fn restore_reservation(&mut self, entry: &Degradation) -> Option<Node> {
        let (reservation, network) = (entry.reservation?, &self.network);
        let track = self.input.manifest.tracks.get(&entry.track)?;
        let renditions = self.find_renditions(entry.track, track);
        let stream = renditions.clone().nth(reservation.rendition.into())?;
        let (host, parent) =
            (network.find_host(entry.host)?, network.find_host(reservation.parent)?);
        let is_served = |state: &Stream| state.tree.find_index(host).is_some();
        if !track.subscriptions.contains_key(&entry.host)
            || self.streams[renditions].iter().any(is_served)
        {
            return None;
        }
        let constraints = Constraints {
            required_parent: Some(parent),
            required_backup: reservation.backup.and_then(|backup| network.find_host(backup)),
            ..Constraints::PROTECTED
        };
        let nodes = [false, true].map(|is_staged| Node::new_detached(host, true, is_staged));
        nodes.into_iter().find(|node| self.attach_leaf(stream, *node, constraints))
    }
}
