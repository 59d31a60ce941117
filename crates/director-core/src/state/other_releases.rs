//! The hosts that cannot join because they run another release.

use std::sync::Arc;

use trackmesh_protocol::control::CONTROL_VERSION;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::keys::SecretHash;

use super::{DirectorState, MemberStatus, Session};
use crate::{Action, CommandResult, Response};

impl Action {
    /// Returns `None` unless the report is news about an invited host.
    pub fn report_release(
        state: &DirectorState,
        session: &str,
        invitation_hash: SecretHash,
        release: &str,
    ) -> Option<Self> {
        let session = state.find_session(session)?;
        let host = session.find_excluded_host(invitation_hash, CONTROL_VERSION)?;
        (session.get_other_release(host) != Some(release)).then(|| Self::ReportRelease {
            session: session.id,
            invitation_hash,
            release: release.to_owned(),
            control_version: CONTROL_VERSION,
        })
    }
}

impl Session {
    /// Returns the release that keeps `host` from joining, until it joins or is invited again.
    pub fn get_other_release(&self, host: HostId) -> Option<&str> {
        self.invitations.get(&host)?.other_release.as_deref()
    }

    /// Returns the host of the invitation, unless another of its processes has joined with
    /// `control_version`.
    fn find_excluded_host(&self, hash: SecretHash, control_version: u32) -> Option<HostId> {
        let (host, _) = self.invitations.iter().find(|(_, invitation)| invitation.hash == hash)?;
        let member = self.members.get(host).filter(|member| member.status == MemberStatus::Up);
        member.is_none_or(|member| member.control_version != control_version).then_some(*host)
    }

    /// Ends an incarnation of another protocol, whose edits would otherwise stay pending.
    pub(super) fn record_other_release(
        &mut self,
        invitation_hash: SecretHash,
        release: &str,
        control_version: u32,
    ) -> CommandResult {
        if let Some(host) = self.find_excluded_host(invitation_hash, control_version) {
            if self.members.get(&host).is_some_and(|it| it.control_version != control_version) {
                self.set_member_status(host, MemberStatus::Expired);
            }
            Arc::make_mut(&mut self.invitations)
                .entry(host)
                .and_modify(|invitation| invitation.other_release = Some(release.to_owned()));
            self.advance_revision();
        }
        Ok(Response::Done)
    }
}
