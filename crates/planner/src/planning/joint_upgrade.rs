//! Changes the renditions of all subscribers of one track together, if no single upgrade fits.
//!
//! A single upgrade needs the old and the new rendition on one uplink. The media stage changes all
//! streams of a track at one frame, so after a joint upgrade only the new trees must fit.
//! Declared renditions may have encoders that overlap until a keyframe, so their subscribers are
//! staged until the old routes have retired.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};

use trackmesh_protocol::plan::Degradation;
use trackmesh_protocol::plan::DegradationState::{Shed, Unprotected};

use super::draft::{Draft, StreamIndex};
use super::network::HostIndex;
use super::placement::Guarantee;
use super::tree::Node;

/// The subscribers that one upgrade tries as the publisher's first child.
const MAX_FIRST_CHILD_COUNT: usize = 4;

/// The change of one subscriber's rendition.
#[derive(Clone, Copy, PartialEq)]
struct Switch {
    host: HostIndex,
    from: StreamIndex,
    to: StreamIndex,
}

impl Draft<'_> {
    /// Upgrades at most one track, and only while no other route changes, because publishers adopt
    /// their routes at different times. The retirement starts the run for the next track.
    pub fn upgrade_track_jointly(&mut self) {
        let must_wait = self.has_transition() || self.has_staged_node();
        let may_be_prepared = !self.is_overloaded
            && self.has_capacity_shortfall()
            && self.input.plan.manifest_version == self.input.manifest.version;
        if must_wait && !may_be_prepared {
            return;
        }
        let upgrades = self.list_joint_upgrades();
        if must_wait {
            // An optimization could undo the preparation.
            self.has_prepared_edit |= upgrades.iter().any(|it| self.can_switch_subscribers(it));
            return;
        }
        // The copies of monitors are in no tree now, but they flow until their routes retire.
        let budgets_bps = Vec::from_iter(self.network.hosts.iter().map(|host| host.budget_bps));
        self.withhold_capacity(&self.ledger.transitional.list_peak_loads_bps());
        self.has_prepared_edit |= (upgrades.iter())
            .any(|switches| self.switch_subscribers(switches) || self.prepare_switches(switches));
        for (host, budget_bps) in self.network.hosts.iter_mut().zip(budgets_bps) {
            host.budget_bps = budget_bps;
        }
    }

    /// Lists the upgrades for whose first copies the publisher has room, the highest quality rank
    /// and the best rendition first. Oversized renditions end with them, or else by themselves.
    fn list_joint_upgrades(&self) -> Vec<Vec<Switch>> {
        let mut requests = self.collect_served_requests(Ordering::Greater);
        if requests.is_empty() && !self.has_capacity_shortfall() {
            return Vec::new();
        }
        requests.extend(self.collect_served_requests(Ordering::Less));
        let mut tracks = BTreeMap::<_, (_, Vec<Switch>)>::new();
        for request in requests {
            let (to, rank) = (request.renditions.start, request.get_quality_rank());
            if let Some((from, _)) = self.find_request_node(&request) {
                let entry = tracks.entry(self.streams[to].id.track).or_insert((rank, Vec::new()));
                entry.0 = rank.max(entry.0);
                entry.1.push(Switch { host: request.host, from, to });
            }
        }
        let mut tracks = Vec::from_iter(tracks);
        tracks.sort_by_key(|(_, (rank, _))| Reverse(*rank));
        let mut upgrades = Vec::new();
        for (track, (_, switches)) in tracks {
            for best in self.find_renditions(track) {
                let limited =
                    switches.iter().map(|it| Switch { to: it.to.max(best.min(it.from)), ..*it });
                let all = Vec::from_iter(limited.filter(|it| it.to != it.from));
                let rising = Vec::from_iter(all.iter().copied().filter(|it| it.to < it.from));
                for switches in [all, rising] {
                    if !upgrades.contains(&switches) && self.is_eligible(&switches) {
                        upgrades.push(switches);
                    }
                }
            }
        }
        upgrades
    }

    /// Returns whether the publisher can send each of its streams once after `switches`. Those
    /// that interrupt also require that it has no room for both renditions and their reserves.
    fn is_eligible(&self, switches: &[Switch]) -> bool {
        let Some(new) = switches.iter().map(|it| it.to).min().map(|it| &self.streams[it]) else {
            return false;
        };
        let publisher = new.tree.nodes()[0].host;
        let compute_load_bps = |ended: &[Switch]| -> i64 {
            let streams = self.streams.iter().enumerate().filter(|(stream, state)| {
                let stays = |node: &Node| {
                    node.is_subscriber
                        && !ended.iter().any(|it| (it.from, it.host) == (*stream, node.host))
                };
                state.usage.publisher == Some(publisher)
                    && (switches.iter().any(|it| it.to == *stream)
                        || state.tree.nodes().iter().any(stays))
            });
            streams.map(|(_, state)| state.usage.copy_bps).sum()
        };
        let needs_reserve = new.usage.handovers.is_none() && new.count_subscriptions() > 1;
        let reserve_bps = new.usage.copy_bps + self.streams[switches[0].from].usage.copy_bps;
        let overlap_bps = || compute_load_bps(&[]) + i64::from(needs_reserve) * reserve_bps;
        let budget_bps = self.network.hosts[publisher].budget_bps;
        compute_load_bps(switches) <= budget_bps
            && (!new.may_have_own_encoder() || !self.is_overloaded && overlap_bps() > budget_bps)
    }

    fn can_switch_subscribers(&mut self, switches: &[Switch]) -> bool {
        let mut is_possible = false;
        self.run_transaction(|draft| {
            is_possible = draft.switch_subscribers(switches);
            false
        });
        is_possible
    }

    /// Changes only the trees of the track, and nothing unless all of `switches` fit.
    fn switch_subscribers(&mut self, switches: &[Switch]) -> bool {
        let insert =
            |draft: &mut Self, stream, node| draft.insert_leaf(stream, node, Guarantee::Protected);
        // The publisher's streams share its reserve only if their first children differ.
        let first_children = std::iter::once(None).chain((0..MAX_FIRST_CHILD_COUNT).map(Some));
        let may_rebuild =
            !self.streams[switches[0].to].may_have_own_encoder() && !self.is_overloaded;
        self.ignores_transitions = true;
        let is_switched =
            first_children.filter(|it| it.is_none() || may_rebuild).any(|first_child| {
                self.run_transaction(|draft| draft.apply_switches(switches, first_child, insert))
            });
        self.ignores_transitions = false;
        is_switched
    }

    /// Changes the trees of other tracks, if `switches` fit after their retirement.
    fn prepare_switches(&mut self, switches: &[Switch]) -> bool {
        // The preparations for a backup or an admission come first, and could undo this one forever.
        let mut states = self.input.plan.degradations.iter().flat_map(Degradation::iter_states);
        let has_other_need = states.any(|(state, _)| matches!(state, Unprotected | Shed));
        if has_other_need || self.is_overloaded || self.remaining_lookaheads == 0 {
            return false;
        }
        self.remaining_lookaheads -= 1;
        let insert = |draft: &mut Self, stream, node| {
            draft.insert_leaf(stream, node, Guarantee::Protected)
                || draft.search_insertion(stream, node)
        };
        let mut trees = Vec::new();
        self.ignores_transitions = true;
        self.run_transaction(|draft| {
            if draft.apply_switches(switches, None, insert) {
                trees = draft.copy_edited_trees();
            }
            false
        });
        self.ignores_transitions = false;
        let track = self.streams[switches[0].to].id.track;
        trees.retain(|(stream, _)| self.streams[*stream].id.track != track);
        let count_unprotected = |draft: &Self| -> usize {
            draft.streams.iter().map(|stream| stream.tree.count_unprotected_nodes()).sum()
        };
        let unprotected_count = count_unprotected(self);
        self.run_transaction(|draft| {
            while let Some(index) =
                trees.iter().position(|(it, nodes)| draft.adopt_tree(*it, nodes))
            {
                trees.swap_remove(index);
            }
            draft.has_transition()
                && count_unprotected(draft) <= unprotected_count
                && draft.can_switch_subscribers(switches)
        })
    }

    /// With `first_child`, builds the new trees from nothing, starting at the subscriber with that
    /// index. Returns false if a node loses its edge or its protection. Must run in a transaction.
    fn apply_switches(
        &mut self,
        switches: &[Switch],
        first_child: Option<usize>,
        insert: impl Fn(&mut Self, StreamIndex, Node) -> bool,
    ) -> bool {
        let mut insertions = Vec::new();
        for stream in BTreeSet::from_iter(switches.iter().flat_map(|it| [it.from, it.to])) {
            let select_hosts = |get_stream: fn(&Switch) -> StreamIndex| {
                Vec::from_iter(
                    switches.iter().filter(|it| get_stream(it) == stream).map(|it| it.host),
                )
            };
            let (mut leaving, mut entering) =
                (select_hosts(|it| it.from), select_hosts(|it| it.to));
            let tree = &self.streams[stream].tree;
            if first_child.is_some() && !entering.is_empty() {
                entering.extend(
                    tree.select_hosts(|it| it.is_subscriber && !leaving.contains(&it.host)),
                );
                leaving = tree.select_hosts(|_| true);
            }
            let unprotected_count = tree.count_unprotected_nodes();
            self.remove_hosts(stream, &leaving);
            let removed_hosts = self.reattach_orphans(stream, &[Guarantee::Protected], None);
            self.assign_missing_backups(stream);
            if !removed_hosts.is_empty()
                || self.streams[stream].tree.count_unprotected_nodes() > unprotected_count
            {
                return false;
            }
            insertions.push((stream, entering));
        }
        insertions.into_iter().all(|(stream, mut hosts)| {
            let is_staged = self.streams[stream].may_have_own_encoder();
            // A host with headroom can become the parent of the next one.
            hosts.sort_by_key(|host| Reverse(self.get_headroom_bps(*host)));
            if let Some(index) = first_child.filter(|index| *index < hosts.len()) {
                hosts[..=index].rotate_right(1);
            }
            hosts
                .into_iter()
                .all(|host| insert(self, stream, Node::new_detached(host, true, is_staged)))
        })
    }
}
