//! Fits the copies that a host sends into its uplink: admits leases and sheds under congestion.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trackmesh_protocol::ids::{HostId, RouteId, StreamId};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::route::RouteNode;
use trackmesh_protocol::time::MonotonicTime;

use super::Streams;
use super::budget::UplinkBudget;
use super::offload::Offloader;
use super::position::{Output, RoutePosition};
use super::upstream::Upstream;
use crate::event::TraceEvent;
use crate::links::Links;
use crate::message::{RepairCause, Signal};

/// The share of the uplink that media may take; the rest carries feedback.
const BUDGET_PERCENT: u64 = 97;
/// The share just after the estimate has decreased, which lets the queue drain.
const CONGESTED_BUDGET_PERCENT: u64 = 75;

/// A bypassed child then gets its copy back. It may be a working subscriber, and otherwise could not
/// show that it has recovered.
const MAX_BYPASS_DURATION: Duration = Duration::from_millis(1200);
/// The shortest time from the start of one bypass to the next.
const BYPASS_PERIOD: Duration = Duration::from_secs(2);
/// Stalls cluster, so the share of one deadline that they take reaches this multiple of their mean.
const STALL_PEAK_FACTOR: f64 = 2.0;
/// Adaptive streams free this share of that reserve. All of it would cost much quality for little.
const ADAPTIVE_RESERVE_PERCENT: u64 = 75;

/// What happens to a copy that does not fit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Restriction {
    /// The copy fits only into the reserve for stalls. It is declined, and sent after all others.
    Deferred,
    Shed,
    /// The copy is shed in favor of an orphan of its receiver.
    Bypassed,
    /// The receiver has released the copy, so it is not declined.
    Suspended,
}

type Restrictions = BTreeMap<(StreamId, HostId), Restriction>;

/// Orders copies before their track kind does.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    Planned,
    /// Such a lease displaces no planned copy, whose receiver may have no other supplier.
    Unplanned,
    /// The receiver is dormant. The plan may have given its capacity to any other copy.
    Dormant,
    /// An offload whose receiver still has its previous supplier.
    Trial,
    /// The crew's monitors get only what the broadcasts leave.
    Monitor,
    /// A child that has found another supplier on request.
    Released,
}

/// Why a copy is sent, in the order of admission.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    /// The publisher's first copy, without which the track reaches nobody.
    FirstCopy,
    /// A host's own tracks precede its relay work.
    ChildOfPublisher,
    ChildWithoutBackup,
    Child,
    /// A planned backup whose host cannot reach the failed parent either, or has its exit notice.
    CorroboratedFailure,
    /// The plan reserves capacity for the children of a failed host. Their descendants see the
    /// same lag, so a lease closer to the publisher comes first.
    PlannedBackup {
        is_starved: Reverse<bool>,
        cause: Reverse<RepairCause>,
        depth: usize,
    },
    /// A child of the publisher that is alive but does not supply its own child.
    BypassedChild,
    OtherLease {
        is_starved: Reverse<bool>,
        cause: Reverse<RepairCause>,
    },
    UnrequestedLease,
}

/// A copy that competes for the uplink. The field order is the order of admission.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    tier: Tier,
    kind: TrackKind,
    precedence: Precedence,
    granted_at: Option<MonotonicTime>,
    output_index: usize,
    stream: StreamId,
    host: HostId,
    bitrate_bps: u64,
    is_starved: bool,
    is_dormant: bool,
    is_adaptive: bool,
}

impl Candidate {
    /// Returns whether a lower bitrate of this host's streams is preferable to shedding the copy,
    /// because its receiver's picture would freeze.
    fn justifies_lower_bitrate(&self) -> bool {
        let is_child =
            self.tier == Tier::Planned && self.precedence <= Precedence::ChildOfPublisher;
        let is_orphan = match self.precedence {
            Precedence::PlannedBackup { cause, .. } => cause.0 >= RepairCause::Declined,
            precedence => precedence == Precedence::CorroboratedFailure,
        };
        self.is_adaptive && self.tier != Tier::Monitor && (is_child || is_orphan || self.is_starved)
    }
}

/// Decides which outputs send, and declines the others. Returns the hosts that need fast heartbeats.
///
/// A host that is `leaving` declines every relayed copy but keeps sending it.
pub(super) fn admit_outputs(
    links: &mut Links,
    streams: &mut Streams,
    restrictions: &Restrictions,
    leaving: bool,
) -> BTreeSet<HostId> {
    let (mut monitoring_hosts, mut audio_rate_bps) = (BTreeSet::new(), 0);
    for stream in streams.values_mut() {
        let current_route = stream.get_current_route_id();
        let (is_active, is_paused) = (stream.is_active(links.now), stream.is_paused(links));
        for (&route, position) in stream.positions.iter_mut() {
            let is_relayed = position.upstream.is_some();
            let lacks_supplier = position.upstream.as_ref().is_some_and(Upstream::lacks_supplier);
            let needs_handover = position.needs_handover(links);
            let leaving = leaving || needs_handover || is_paused;
            let revoked_hosts = position.list_revoked_hosts(links.now);
            position.outputs.retain_mut(|output| {
                let restriction = restrictions.get(&(stream.id, output.host)).copied();
                let restriction = restriction.filter(|_| Some(route) == current_route);
                let is_shed =
                    matches!(restriction, Some(Restriction::Shed | Restriction::Bypassed))
                        || revoked_hosts.contains(&output.host);
                output.is_deferred = restriction == Some(Restriction::Deferred);
                // A receiver whose backup is this host, or that has none, gets no advertisement of
                // newer frames, so it would not notice the outage.
                let is_unaware = lacks_supplier
                    && position.route.nodes.iter().any(|node| {
                        node.host == output.host
                            && node.backup.is_none_or(|backup| backup == position.index)
                    });
                let declined =
                    is_shed || output.is_deferred || is_unaware || (leaving && is_relayed);
                let is_bypass = restriction == Some(Restriction::Bypassed);
                if is_bypass && links.now - stream.bypass_started_at >= BYPASS_PERIOD {
                    stream.bypass_started_at = links.now;
                }
                // A child returns to a parent that still delivers, and would not notice its revocation.
                let is_repeated = needs_handover && is_active && output.sending;
                if declined && (!output.declined || is_repeated) && !output.is_unrequested() {
                    send_decline(links, output.host, stream.id, route);
                }
                if is_shed && is_relayed && output.sending {
                    // Its backlog would delay the admitted copies, and another supplier backfills it.
                    links.defer_stream(output.host, stream.id);
                }
                output.declined = declined;
                output.sending = !is_shed
                    && restriction != Some(Restriction::Suspended)
                    && !stream.paused_hosts.contains_host(links.now, output.host)
                    && !links.is_absent(output.host);
                output.one_way_delay = links.get_round_trip(output.host) / 2;
                if output.sending && is_active {
                    monitoring_hosts.insert(output.host);
                    if position.route.kind == TrackKind::Audio && Some(route) == current_route {
                        audio_rate_bps += position.route.wire_bitrate_bps();
                    }
                }
                output.lease.is_none_or(|lease| output.sending && lease.expires_at > links.now)
            });
            if is_active {
                monitoring_hosts.extend(position.iter_distant_backups(links));
            }
        }
    }
    links.endpoint.set_audio_rate(audio_rate_bps);
    monitoring_hosts
}

pub(super) fn send_decline(links: &mut Links, peer: HostId, stream: StreamId, route: RouteId) {
    links.send_signal(peer, stream, &Signal::Decline { route });
    links.events.counters.declined_outputs += 1;
    links.events.push_trace(|| TraceEvent::OutputDeclined { stream, route, peer });
}

/// Only each stream's newest route counts, because the others carry no new frames.
pub(super) fn find_copies_over_budget(
    links: &Links,
    streams: &Streams,
    monitor_hosts: &BTreeSet<HostId>,
    offloader: &mut Offloader,
) -> (Restrictions, UplinkBudget) {
    let estimate_bps = links.endpoint.uplink_estimate_bps();
    let has_decreased = estimate_bps < links.endpoint.confirmed_uplink_estimate_bps();
    let mut candidates = Vec::new();
    for stream in streams.values().filter(|stream| stream.is_active(links.now)) {
        let Some(position) = stream.get_current_position() else { continue };
        let is_adaptive = stream.is_adaptive(links.now);
        let may_bypass = !is_adaptive
            && !(MAX_BYPASS_DURATION..BYPASS_PERIOD)
                .contains(&(links.now - stream.bypass_started_at));
        let revoked_hosts = position.list_revoked_hosts(links.now);
        let outputs = (position.outputs.iter()).filter(|output| {
            !links.is_absent(output.host)
                && !revoked_hosts.contains(&output.host)
                && !stream.paused_hosts.contains_host(links.now, output.host)
        });
        candidates.extend(outputs.enumerate().map(|(output_index, output)| {
            // Just after a decrease, this uplink's own queue is why an orphan lags.
            let precedence = if !has_decreased && may_bypass && is_bypassed(position, output) {
                Precedence::BypassedChild
            } else {
                rank_output(links, position, output_index, output)
            };
            let is_dormant = position.is_dormant(output.host);
            Candidate {
                tier: match precedence {
                    _ if links.now < output.released_until => Tier::Released,
                    _ if monitor_hosts.contains(&output.host) => Tier::Monitor,
                    Precedence::OtherLease {
                        is_starved: Reverse(false),
                        cause: Reverse(RepairCause::Offload),
                    } => Tier::Trial,
                    _ if is_dormant => Tier::Dormant,
                    Precedence::OtherLease { .. } | Precedence::UnrequestedLease => Tier::Unplanned,
                    _ => Tier::Planned,
                },
                kind: position.route.kind,
                precedence,
                granted_at: output.lease.map(|lease| lease.granted_at),
                output_index,
                stream: stream.id,
                host: output.host,
                bitrate_bps: position.route.wire_bitrate_bps(),
                is_starved: output.is_starved(),
                is_dormant,
                is_adaptive,
            }
        }));
    }
    candidates.sort_unstable();

    let percent = if has_decreased { CONGESTED_BUDGET_PERCENT } else { BUDGET_PERCENT };
    let mut budget = UplinkBudget::new(estimate_bps / 100 * percent);
    let stall_share = links.endpoint.compute_stall_share() * STALL_PEAK_FACTOR;
    let reserve_bps = (budget.remaining_bps as f64 * stall_share) as u64;
    let (mut restrictions, mut yielding_bps) = (BTreeMap::new(), 0);
    for candidate in candidates {
        let is_refused = match candidate.tier {
            // The trial would take the capacity that this host has freed for a starved one.
            Tier::Trial => candidate.kind == TrackKind::Video && offloader.has_shortfall(),
            Tier::Released => candidate.is_dormant,
            _ => false,
        };
        let fits = candidate.bitrate_bps <= budget.remaining_bps
            || (candidate.justifies_lower_bitrate()
                && budget.fits_reduced_copy(candidate.bitrate_bps));
        let restriction = if fits && !is_refused {
            budget.add_copy(candidate.bitrate_bps, candidate.is_adaptive);
            select_reserve_restriction(&candidate)
                .filter(|_| budget.remaining_bps < reserve_bps)
                .inspect(|_| yielding_bps += candidate.bitrate_bps)
        } else if candidate.tier == Tier::Released {
            Some(Restriction::Suspended)
        } else if candidate.precedence == Precedence::BypassedChild {
            Some(Restriction::Bypassed)
        } else {
            if candidate.is_starved && !has_decreased && candidate.tier != Tier::Monitor {
                offloader.record_shortfall(links.now, candidate.bitrate_bps - budget.remaining_bps);
            }
            Some(Restriction::Shed)
        };
        restrictions.extend(restriction.map(|value| ((candidate.stream, candidate.host), value)));
    }
    budget.reserve_capacity(
        (reserve_bps * ADAPTIVE_RESERVE_PERCENT / 100).saturating_sub(yielding_bps),
    );
    (restrictions, budget)
}

/// The reserve restricts only video whose receiver has another supplier.
fn select_reserve_restriction(candidate: &Candidate) -> Option<Restriction> {
    match candidate.precedence {
        _ if candidate.kind == TrackKind::Audio => None,
        Precedence::FirstCopy
        | Precedence::ChildOfPublisher
        | Precedence::ChildWithoutBackup
        | Precedence::BypassedChild
        | Precedence::CorroboratedFailure => None,
        Precedence::Child => Some(Restriction::Deferred),
        Precedence::PlannedBackup { .. }
        | Precedence::OtherLease { .. }
        | Precedence::UnrequestedLease => Some(Restriction::Shed),
    }
}

/// Returns whether an orphan of `output` needs its copy. The plan leaves a weak publisher no other
/// reserve.
fn is_bypassed(position: &RoutePosition, output: &Output) -> bool {
    let is_orphan = |other: &Output| {
        other.is_starved()
            && position.find_node(other.host).is_some_and(|node| {
                node.backup == Some(position.index)
                    && node.parent == position.route.find_index(output.host)
            })
    };
    position.upstream.is_none() && output.lease.is_none() && position.outputs.iter().any(is_orphan)
}

fn rank_output(
    links: &Links,
    position: &RoutePosition,
    output_index: usize,
    output: &Output,
) -> Precedence {
    let node = position.find_node(output.host).expect("every output is a member of its route");
    match output.lease {
        None if position.upstream.is_none() && output_index == 0 => Precedence::FirstCopy,
        None if position.upstream.is_none() => Precedence::ChildOfPublisher,
        None if node.backup.is_none() => Precedence::ChildWithoutBackup,
        None => Precedence::Child,
        Some(_) if output.is_unrequested() => Precedence::UnrequestedLease,
        Some(lease)
            if node.backup == Some(position.index) && lease.cause != RepairCause::Offload =>
        {
            let get_parent = |node: &RouteNode| Some(*position.route.get_node(node.parent?));
            let reaches_parent =
                get_parent(node).is_some_and(|parent| links.is_reachable(parent.host));
            if lease.replaces_leaving_parent
                || (lease.cause == RepairCause::Silence && !reaches_parent)
            {
                return Precedence::CorroboratedFailure;
            }
            let depth = std::iter::successors(get_parent(node), get_parent).count();
            Precedence::PlannedBackup {
                is_starved: Reverse(lease.is_starved),
                cause: Reverse(lease.cause),
                depth,
            }
        }
        Some(lease) => Precedence::OtherLease {
            is_starved: Reverse(lease.is_starved),
            cause: Reverse(lease.cause),
        },
    }
}
