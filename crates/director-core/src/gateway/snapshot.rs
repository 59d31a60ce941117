//! The part of a session that one host may see.

use trackmesh_protocol::control::HostSnapshot;
use trackmesh_protocol::ids::HostId;

use crate::{Audience, Session};

pub(super) fn build_snapshot(session: &Session, host: HostId) -> HostSnapshot {
    let peers = session.members.iter().filter(|(id, member)| {
        member.status.is_joined() && session.is_in_audience(host, Audience::NeighborsOf(**id))
    });
    let is_own_track = |track| session.find_publisher(track) == Some(host);
    let routes = session.plan.streams.values().map(|routes| &routes.current);
    let tracks = session.manifest.tracks.keys().filter(|track| is_own_track(**track));
    let mut edits: Vec<_> =
        tracks.flat_map(|track| session.edits.list_active(*track)).copied().collect();
    edits.sort_by_key(|edit| edit.id);
    HostSnapshot {
        revision: session.revision,
        manifest: session.manifest.clone(),
        peers: peers.map(|(id, member)| (*id, member.peer.clone())).collect(),
        routes: routes.filter(|route| route.publisher() == host).cloned().collect(),
        edits,
    }
}
