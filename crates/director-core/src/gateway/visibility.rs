//! The part of a session that one host may see.

use trackmesh_protocol::control::{HostSnapshot, SessionUpdate};
use trackmesh_protocol::edit::Edit;
use trackmesh_protocol::ids::{HostId, TrackId};

use crate::{Audience, LoggedUpdate, Session};

/// Returns what `host` may see of `logged`, if anything.
pub(super) fn select_update(
    session: &Session,
    host: HostId,
    logged: &LoggedUpdate,
) -> Option<SessionUpdate> {
    if ![Audience::All, Audience::Host(host)].contains(&logged.audience) {
        return None;
    }
    Some(match logged.update {
        SessionUpdate::PeerChanged { host: other, peer: Some(ref peer), ended_incarnation }
            if !may_see_peer(session, host, other) =>
        {
            let public_key = peer.public_key;
            SessionUpdate::HiddenPeerChanged { host: other, public_key, ended_incarnation }
        }
        _ => logged.update.clone(),
    })
}

fn may_see_peer(session: &Session, host: HostId, other: HostId) -> bool {
    host == other || session.may_link(host, other)
}

pub(super) fn build_snapshot(session: &Session, host: HostId) -> HostSnapshot {
    let (peers, hidden_peers): (Vec<_>, Vec<_>) = session
        .members
        .iter()
        .filter(|(_, member)| member.status.is_joined())
        .partition(|(id, _)| may_see_peer(session, host, **id));
    let routes = session.plan.streams.values().map(|routes| &routes.current);
    HostSnapshot {
        off_air: session.off_air.select_for_host(&session.manifest.hosts[&host].name),
        revision: session.revision,
        timestamp: session.updated_at,
        proof: Default::default(),
        manifest: session.manifest.clone(),
        peers: peers.into_iter().map(|(id, member)| (*id, member.peer.clone())).collect(),
        hidden_peers: hidden_peers.into_iter().map(|(id, it)| (*id, it.peer.public_key)).collect(),
        ended_incarnations: (session.members.iter())
            .map(|(id, member)| (*id, member.get_ended_incarnation()))
            .collect(),
        routes: routes.filter(|route| route.publisher() == host).cloned().collect(),
        edits: list_edits(session, host),
    }
}

pub(super) fn list_tracks(session: &Session, publisher: HostId) -> impl Iterator<Item = TrackId> {
    let tracks = session.manifest.tracks.iter();
    tracks.filter(move |(_, track)| track.publisher == publisher).map(|(id, _)| *id)
}

/// Includes the pending edits of removed tracks, which still need a decision.
pub(super) fn list_edits(session: &Session, publisher: HostId) -> Vec<Edit> {
    let active = list_tracks(session, publisher).flat_map(|track| session.edits.list_active(track));
    let removed = session.edits.list_pending().filter(|record| {
        record.publisher == publisher && session.find_publisher(record.edit.track).is_none()
    });
    let mut edits = Vec::from_iter(active.chain(removed.map(|record| &record.edit)).copied());
    edits.sort_by_key(|edit| edit.id);
    edits
}
