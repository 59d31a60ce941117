//! The part of a session that one host may see.

use trackmesh_protocol::control::{HostSnapshot, SessionUpdate};
use trackmesh_protocol::ids::HostId;

use crate::{Audience, LoggedUpdate, Session};

/// Returns what `host` may see of `logged`, if anything.
pub(super) fn select_update(
    session: &Session,
    host: HostId,
    logged: &LoggedUpdate,
) -> Option<SessionUpdate> {
    if matches!(logged.audience, Audience::Host(other) if other != host) {
        return None;
    }
    let mut update = logged.update.clone();
    if let SessionUpdate::PeerChanged { host: other, peer, .. } = &mut update
        && !may_see_peer(session, host, *other)
    {
        *peer = None;
    }
    Some(update)
}

fn may_see_peer(session: &Session, host: HostId, other: HostId) -> bool {
    host == other || session.may_link(host, other)
}

pub(super) fn build_snapshot(session: &Session, host: HostId) -> HostSnapshot {
    let peers = session
        .members
        .iter()
        .filter(|(id, member)| member.status.is_joined() && may_see_peer(session, host, **id));
    let is_own_track = |track| session.find_publisher(track) == Some(host);
    let routes = session.plan.streams.values().map(|routes| &routes.current);
    let tracks = session.manifest.tracks.keys().filter(|track| is_own_track(**track));
    let mut edits: Vec<_> =
        tracks.flat_map(|track| session.edits.list_active(*track)).copied().collect();
    edits.sort_by_key(|edit| edit.id);
    HostSnapshot {
        revision: session.revision,
        timestamp: session.updated_at,
        proof: Default::default(),
        manifest: session.manifest.clone(),
        peers: peers.map(|(id, member)| (*id, member.peer.clone())).collect(),
        ended_incarnations: (session.members.iter())
            .map(|(id, member)| (*id, member.get_ended_incarnation()))
            .collect(),
        routes: routes.filter(|route| route.publisher() == host).cloned().collect(),
        edits,
    }
}
