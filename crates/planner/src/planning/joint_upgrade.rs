//! Upgrades all downgraded subscribers of one track together, if no single one fits.
//!
//! A single upgrade needs the old and the new rendition on one uplink. The media stage changes all
//! streams of a track at one frame, so after a joint upgrade only the new trees must fit.

use std::cmp::{Ordering, Reverse};

use super::draft::{Draft, StreamIndex};
use super::placement::Guarantee;
use super::target::Request;
use super::tree::Node;

impl Draft<'_> {
    /// Upgrades at most one track, and only while no other route changes, because publishers adopt
    /// their routes at different times. The retirement starts the run for the next track.
    pub fn upgrade_track_jointly(&mut self) {
        if self.has_transition() || self.has_staged_node() {
            return;
        }
        let requests = self.collect_served_requests(Ordering::Greater);
        let get_track = |request: &Request| self.streams[request.renditions.start].id.track;
        let mut tracks =
            Vec::from_iter(requests.chunk_by(|left, right| get_track(left) == get_track(right)));
        tracks
            .sort_by_key(|requests| Reverse(requests.iter().map(Request::get_quality_rank).max()));
        // The copies of monitors are in no tree now, but they flow until their routes retire.
        let budgets_bps = Vec::from_iter(self.network.hosts.iter().map(|host| host.budget_bps));
        self.withhold_capacity(&self.ledger.transitional.list_peak_loads_bps());
        let is_upgraded = tracks.into_iter().any(|requests| {
            let renditions =
                self.find_renditions(self.streams[requests[0].renditions.start].id.track);
            renditions.into_iter().any(|stream| self.move_subscribers(requests, stream))
        });
        for (host, budget_bps) in self.network.hosts.iter_mut().zip(budgets_bps) {
            host.budget_bps = budget_bps;
        }
        self.has_prepared_edit |= is_upgraded;
    }

    /// Moves each of `requests` that is below `stream`, and whose target is not, to it. Changes
    /// nothing, and returns false, unless all fit and no other node loses its edge or protection.
    fn move_subscribers(&mut self, requests: &[Request], stream: StreamIndex) -> bool {
        let mut moves = Vec::from_iter(requests.iter().filter_map(|request| {
            let (current, _) = self.find_request_node(request)?;
            (request.renditions.start..current).contains(&stream).then_some((current, request.host))
        }));
        // Encoders of their own overlap until a keyframe, so their subscribers wait for the retirement.
        let is_staged = self.streams[stream].may_have_own_encoder();
        if moves.is_empty() || is_staged && self.is_overloaded {
            return false;
        }
        self.ignores_transitions = true;
        let is_moved = self.run_transaction(|draft| {
            let is_removed = moves.chunk_by(|left, right| left.0 == right.0).all(|moves| {
                let (current, hosts) = (moves[0].0, Vec::from_iter(moves.iter().map(|it| it.1)));
                let unprotected_count = draft.streams[current].tree.count_unprotected_nodes();
                draft.remove_hosts(current, &hosts);
                let removed_hosts = draft.reattach_orphans(current, &[Guarantee::Protected], None);
                draft.assign_missing_backups(current);
                removed_hosts.is_empty()
                    && draft.streams[current].tree.count_unprotected_nodes() <= unprotected_count
            });
            // A host with headroom can become the parent of the next one.
            moves.sort_by_key(|(_, host)| Reverse(draft.get_headroom_bps(*host)));
            is_removed
                && moves.iter().all(|&(_, host)| {
                    let node = Node::new_detached(host, true, is_staged);
                    draft.insert_leaf(stream, node, Guarantee::Protected)
                })
        });
        self.ignores_transitions = false;
        is_moved
    }
}
