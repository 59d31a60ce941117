//! Ends a monitor with the token that invited it, because it receives every track for that person.

use trackmesh_protocol::operation::Operation;

use super::{DirectorState, Session, SessionId};
use crate::{Command, Response};

const REVOCATION_AUTHOR: &str = "revocation";

impl DirectorState {
    /// Lists the sessions with a monitor that the revocation of a token may remove.
    pub fn list_monitored_sessions(&self) -> impl Iterator<Item = SessionId> {
        let sessions = self.sessions.values();
        (sessions.filter(|session| session.invitations.values().any(|it| it.issuer.is_some())))
            .map(|session| session.id)
    }

    pub(super) fn remove_revoked_monitors(&mut self, command: &Command) {
        for id in Vec::from_iter(self.list_monitored_sessions()) {
            let Session { invitations, manifest, .. } = &*self.sessions[&id];
            let revoked = (invitations.iter())
                .filter(|(_, it)| it.issuer.is_some_and(|hash| !self.tokens.contains_key(&hash)));
            let removals = Vec::from_iter(revoked.map(|(host, _)| Operation::RemoveHost {
                host: manifest.hosts[host].name.clone(),
            }));
            if !removals.is_empty() {
                let outcome = self.update_session(command, id, |session| {
                    session.change_manifest(REVOCATION_AUTHOR, &removals.into(), None)?;
                    Ok(Response::Done)
                });
                outcome.expect("any host of the manifest can be removed");
            }
        }
    }
}
