//! Carries the edges of staged subscriptions from one run to the next.
//!
//! A new search would pack the uplinks differently, and stage some subscriptions a second time.

use trackmesh_protocol::plan::{Degradation, Reservation};

use super::draft::{Draft, Stream, StreamIndex};
use super::network::HostIndex;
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

    /// Adds each staged subscription as a staged node on its reserved edges, if those are still
    /// feasible. Returns whether it added any.
    pub fn restore_reservations(&mut self) -> bool {
        let degradations = self.input.plan.degradations.iter();
        let mut pending: Vec<_> =
            degradations.filter(|entry| entry.reservation.is_some()).collect();
        let reservation_count = pending.len();
        // The parent or backup of an entry may be a later entry.
        loop {
            let pending_count = pending.len();
            pending.retain(|entry| self.restore_reservation(entry).is_none());
            if pending.len() == pending_count {
                return pending_count < reservation_count;
            }
        }
    }

    fn restore_reservation(&mut self, entry: &Degradation) -> Option<()> {
        let (reservation, network) = (entry.reservation?, &self.network);
        let track = self.input.manifest.tracks.get(&entry.track)?;
        let renditions = self.find_renditions(entry.track, track);
        let stream = renditions.clone().nth(reservation.rendition.into())?;
        let (host, parent) =
            (network.find_host(entry.host)?, network.find_host(reservation.parent)?);
        let is_served = |state: &Stream| state.tree.find_index(host).is_some();
        if !track.subscriptions.contains_key(&entry.host)
            || self.streams[stream].tree.nodes().is_empty()
            || self.streams[renditions].iter().any(is_served)
        {
            return None;
        }
        let constraints = Constraints {
            required_parent: Some(parent),
            required_backup: reservation.backup.and_then(|backup| network.find_host(backup)),
            ..Constraints::PROTECTED
        };
        let node = Node::new_detached(host, true, true);
        let attach = |draft: &mut Self| draft.attach_leaf(stream, node, constraints);
        let lacks_relay =
            [Some(parent), constraints.required_backup].iter().flatten().any(|host| {
                network.hosts[*host].is_relay
                    && self.streams[stream].tree.find_index(*host).is_none()
            });
        if lacks_relay {
            self.retry_with_relays(stream, node, constraints, &attach)
        } else {
            attach(self)
        }
        .then_some(())
    }

    /// Moves each staged subscriber whose edges fit before any retirement into this run's route.
    pub fn activate_staged_nodes(&mut self) {
        for stream in 0..self.streams.len() {
            let tree = &self.streams[stream].tree;
            for host in tree.select_hosts(|node| node.is_staged && node.is_subscriber) {
                self.run_transaction(|draft| draft.activate_node(stream, host));
            }
        }
    }

    /// Clears `is_staged` of `host` and its suppliers. Returns false if one of them does not fit.
    fn activate_node(&mut self, stream: StreamIndex, host: HostIndex) -> bool {
        let node = self.streams[stream].tree.find_node(host);
        let Some(node @ Node { parent: Some(parent), backup, is_staged: true, .. }) = node else {
            return true;
        };
        if !backup.into_iter().chain([parent]).all(|supplier| self.activate_node(stream, supplier))
        {
            return false;
        }
        let (ledger, hosts, usage) =
            (&self.ledger, &self.network.hosts, &self.streams[stream].usage);
        let has_capacity = ledger.predict_parent_load_bps(usage, parent, true)
            <= hosts[parent].budget_bps
            && backup.is_none_or(|backup| {
                ledger.predict_backup_load_bps(usage, backup, parent) <= hosts[backup].budget_bps
            });
        if has_capacity {
            self.replace_node(stream, Node { is_staged: false, ..node });
        }
        has_capacity
    }
}
