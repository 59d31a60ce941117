//! Invitations, joins and the status of each joined host.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::{
    InstanceId, Peer, ProcessHistory, Rejection, RetainedState, SessionUpdate,
};
use trackmesh_protocol::ids::{HostId, Incarnation, StreamId};
use trackmesh_protocol::keys::SecretHash;
use trackmesh_protocol::manifest::{HostRole, Manifest};
use trackmesh_protocol::proxy::ProxyKeys;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::InvalidValue;

use super::migration::LegacyFence;
use super::{Audience, Quirk, Session};
use crate::command::{
    CommandError, CommandResult, HostCredentials, MemberChange, MemberUpdate, Response,
};
use crate::{CheckpointSigner, Measurements};

/// Nonces retained per host, so that a delayed duplicate of an old join fences no later one.
const MAX_JOIN_NONCES: usize = 8;

/// A host's latest incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub peer: Peer,
    pub status: MemberStatus,
    /// The uplink for which the plan was computed. A new leader uses it until the host reports.
    pub uplink: Option<Uplink>,
    /// The last one belongs to the current incarnation.
    pub(crate) join_nonces: Vec<u64>,
    #[serde(default)]
    pub(super) instance: Option<InstanceId>,
    /// `ProcessHistory::id`.
    #[serde(default)]
    pub(super) process_id: Option<u64>,
    #[serde(default)]
    pub(super) fence: Arc<LegacyFence>,
    #[serde(default)]
    pub(crate) joined_at: SessionTimestamp,
    /// When the process started, if its join said so.
    #[serde(default)]
    started_at: Option<SessionTimestamp>,
    /// How often the publisher was renewed since the join.
    #[serde(default)]
    renewal_count: u32,
    /// Whether that has happened since the host was last up or reported. Its edits are then refused.
    #[serde(default)]
    pub(crate) is_publisher_unavailable: bool,
    /// The host's role at the join.
    #[serde(default)]
    pub(super) is_relay: bool,
    /// The revision that preceded the join.
    #[serde(default)]
    pub(crate) joined_revision: u64,
    /// Ended incarnations whose fences are forgotten may have sent frames up to this timestamp.
    #[serde(default)]
    pub(super) forgotten_through: Option<SessionTimestamp>,
    /// That of the join.
    #[serde(default)]
    pub(super) control_version: u32,
    /// When the host was last declared down.
    #[serde(default)]
    pub(crate) down_at: Option<SessionTimestamp>,
    /// When the host last got a track, since its join.
    #[serde(default)]
    pub(crate) track_added_at: Option<SessionTimestamp>,
}

impl Member {
    /// Returns the incarnation of the host's frames and edits. Its links and its connections to the
    /// directors keep that of `peer`.
    pub fn get_publisher_incarnation(&self) -> Incarnation {
        Incarnation(self.peer.incarnation.0 + self.renewal_count)
    }

    /// Returns whether the join of a process that started at `started_at` is rejected.
    pub(crate) fn supersedes_process(&self, started_at: Option<SessionTimestamp>) -> bool {
        self.status.is_joined() && started_at.is_some() && started_at < self.started_at
    }

    /// Returns the latest incarnation that has ended, or 0.
    pub(crate) fn get_ended_incarnation(&self) -> Incarnation {
        Incarnation(self.get_publisher_incarnation().0 - u32::from(self.status.is_joined()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberStatus {
    Up,
    /// The connected hosts do not reach the host, so it is suspect: it relays nothing, and its own tracks
    /// and subscriptions are dormant. The incarnation and its media continue when they reach it.
    Down,
    /// The host exited on purpose.
    Left,
    /// A new epoch began.
    Expired,
    /// The host's invitation was revoked or replaced.
    Revoked,
}

impl MemberStatus {
    /// Returns whether peers keep their links to the incarnation. Other statuses are final.
    pub fn is_joined(self) -> bool {
        matches!(self, Self::Up | Self::Down)
    }
}

/// A host's uplink and its other planner inputs that no neighbor measures. See `HostMeasurement`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uplink {
    pub limit_bps: u64,
    pub estimate_bps: u64,
    /// The estimate and the reserve.
    #[serde(default)]
    pub downlink_bps: Option<(u64, u64)>,
    #[serde(default)]
    pub is_tunneled: bool,
    /// Each stream that has had an encoder, and whether that has stopped.
    #[serde(default)]
    pub encoders: Vec<(StreamId, bool)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct StoredInvitation {
    pub hash: SecretHash,
    /// Applies until the first use.
    expires_at: SessionTimestamp,
    /// The credentials of the first use.
    bound_to: Option<HostCredentials>,
    /// See `Session::get_other_release`.
    #[serde(default)]
    pub other_release: Option<String>,
    /// For a monitor, the stored token that invited it.
    #[serde(default)]
    pub issuer: Option<SecretHash>,
    /// Whether it awaits the confirmation of a restore, for the connections that it has opened.
    #[serde(default)]
    pub is_suspended: bool,
}

impl Session {
    /// Returns the member if `incarnation` is its current one and has not ended.
    pub(crate) fn get_joined_member(
        &self,
        host: HostId,
        incarnation: Incarnation,
    ) -> Option<&Member> {
        let member = self.members.get(&host)?;
        (member.peer.incarnation == incarnation && member.status.is_joined()).then_some(member)
    }

    /// Lists the joined hosts without an entry in `measurements`: those that are down or connecting.
    pub(crate) fn list_suspects(&self, measurements: &Measurements) -> BTreeSet<HostId> {
        let joined = self.members.iter().filter(|(_, member)| member.status.is_joined());
        joined.map(|(id, _)| *id).filter(|id| !measurements.contains_key(id)).collect()
    }

    /// Returns `None` if the session has no such invitation. `first_use_at` is the current time, or
    /// `None` if the host has proved an earlier use, which this state may have lost.
    pub(crate) fn authenticate_host(
        &self,
        first_use_at: Option<SessionTimestamp>,
        credentials: &HostCredentials,
    ) -> Option<Result<HostId, Rejection>> {
        let mut invitations = self.invitations.iter();
        let (host, invitation) =
            invitations.find(|(_, invitation)| invitation.hash == credentials.invitation_hash)?;
        let reason = match &invitation.bound_to {
            Some(bound) if bound != credentials => Rejection::KEY_MISMATCH_REASON.to_owned(),
            None if first_use_at >= Some(invitation.expires_at) => {
                format!("the invitation expired at timestamp_us={}", invitation.expires_at)
            }
            _ => return Some(Ok(*host)),
        };
        Some(Err(Rejection::Unauthorized(reason)))
    }

    /// Returns the keys of the current incarnation of `host`, while it has an invitation.
    pub(crate) fn derive_proxy_keys(&self, host: HostId) -> Option<ProxyKeys> {
        let credentials = self.invitations.get(&host)?.bound_to?;
        let incarnation = self.members.get(&host)?.peer.incarnation;
        Some(ProxyKeys::derive(credentials.key_proof_hash, host, incarnation))
    }

    /// Returns `None` unless `host` has used its invitation.
    pub fn derive_host_signer(&self, host: HostId) -> Option<CheckpointSigner> {
        Some(self.signer.derive_host_signer(&self.invitations.get(&host)?.bound_to?))
    }

    pub(super) fn create_invitation(
        &mut self,
        host_name: &str,
        hash: SecretHash,
        expires_at: SessionTimestamp,
        token_hash: Option<SecretHash>,
    ) -> CommandResult {
        let host = self.resolve_host(host_name)?;
        if expires_at <= self.updated_at {
            let reason = format!("must be later than timestamp_us={}", self.updated_at);
            return Err(InvalidValue::new("expires_at_us", expires_at.0, reason).into());
        }
        self.replace_invitation(host, hash, expires_at);
        if self.manifest.is_monitor(host) && !self.has_quirk(Quirk::UnboundMonitors) {
            Arc::make_mut(&mut self.invitations)
                .entry(host)
                .and_modify(|invitation| invitation.issuer = token_hash);
        }
        Ok(Response::Done)
    }

    pub(super) fn replace_invitation(
        &mut self,
        host: HostId,
        hash: SecretHash,
        expires_at: SessionTimestamp,
    ) {
        self.set_member_status(host, MemberStatus::Revoked);
        self.record_new_invitation(host);
        let invitation = StoredInvitation {
            hash,
            expires_at,
            bound_to: None,
            other_release: None,
            issuer: None,
            is_suspended: false,
        };
        if Arc::make_mut(&mut self.invitations).insert(host, invitation).is_some() {
            self.announce_revocation();
        }
    }

    pub(super) fn revoke_invitation(&mut self, host_name: &str) -> CommandResult {
        let host = self.resolve_host(host_name)?;
        Arc::make_mut(&mut self.invitations).remove(&host);
        self.set_member_status(host, MemberStatus::Revoked);
        self.announce_revocation();
        Ok(Response::Done)
    }

    pub(super) fn join_host(
        &mut self,
        credentials: &HostCredentials,
        nonce: u64,
        (instance, process_history, control_version): (Option<InstanceId>, &ProcessHistory, u32),
        addresses: &[SocketAddr],
        retained: Option<&RetainedState>,
        started_at: Option<SessionTimestamp>,
    ) -> CommandResult {
        let first_use_at = retained.is_none().then_some(self.updated_at);
        let host =
            self.authenticate_host(first_use_at, credentials).ok_or(Rejection::Removed)??;
        let previous = self.members.get(&host);
        let mut join_nonces = previous.map(|member| member.join_nonces.clone()).unwrap_or_default();
        if join_nonces.contains(&nonce) {
            return Ok(Response::Done);
        }
        if let Some(member) = previous.filter(|member| member.supersedes_process(started_at)) {
            return Err(Rejection::Superseded(member.peer.incarnation).into());
        }
        if let Some(retained) = retained {
            self.merge_retained_state(host, retained).map_err(|error| {
                Rejection::Unauthorized(format!(
                    "the restored manifest cannot keep this host private and off air: {error}"
                ))
            })?;
        }
        let previous = self.members.get(&host);
        join_nonces.push(nonce);
        join_nonces.drain(..join_nonces.len().saturating_sub(MAX_JOIN_NONCES));
        let last = previous.map_or(self.removed_incarnation, Member::get_publisher_incarnation);
        let peer = Peer {
            incarnation: Incarnation(last.max(self.epoch_incarnation).0 + 1),
            public_key: credentials.public_key,
            addresses: addresses.to_vec(),
        };
        let uplink = previous.and_then(|member| member.uplink.clone());
        if previous.is_some_and(|member| member.status.is_joined()) {
            self.raise_fence(host, false);
        }
        let fence = self.members.get(&host).map(|old| old.fence.clone()).unwrap_or_default();
        let has_fences = self.fences.is_some();
        let member = Member {
            peer,
            status: MemberStatus::Up,
            uplink,
            join_nonces,
            instance,
            process_id: process_history.id,
            fence,
            joined_at: self.updated_at,
            started_at,
            renewal_count: 0,
            is_publisher_unavailable: false,
            is_relay: has_fences && self.manifest.hosts[&host].role != HostRole::Performer,
            joined_revision: if has_fences { self.revision } else { 0 },
            forgotten_through: None,
            control_version,
            down_at: None,
            track_added_at: None,
        };
        Arc::make_mut(&mut self.members).insert(host, member);
        // The fences from before an epoch also stand for the processes of the lost commands.
        if !self.has_quirk(Quirk::IgnoredFinalTimestamps)
            && let Some(RetainedState { checkpoint, final_timestamps, .. }) = retained
            && !self.is_of_earlier_epoch(checkpoint)
        {
            self.record_exit(host, checkpoint.incarnation, Some(*final_timestamps));
        }
        self.record_join(host, retained.is_some(), &process_history.exited_ids);
        Arc::make_mut(&mut self.invitations).entry(host).and_modify(|invitation| {
            (invitation.bound_to, invitation.other_release) = (Some(*credentials), None)
        });
        self.announce_peer(host);
        Ok(Response::Done)
    }

    pub(super) fn update_member(&mut self, update: &MemberUpdate) {
        let member = self.get_joined_member(update.host, update.incarnation);
        if let MemberChange::Left(timestamps) = update.change {
            if member.is_some() {
                self.set_member_status(update.host, MemberStatus::Left);
            }
            return self.record_exit(update.host, update.incarnation, Some(timestamps));
        }
        let Some(member) = member else { return };
        match &update.change {
            MemberChange::Status(status) => self.set_member_status(update.host, *status),
            MemberChange::Addresses(addresses) if *addresses != member.peer.addresses => {
                Arc::make_mut(&mut self.members)
                    .entry(update.host)
                    .and_modify(|member| member.peer.addresses.clone_from(addresses));
                self.announce_peer(update.host);
            }
            MemberChange::RenewPublisher { ended }
                if *ended == member.get_publisher_incarnation() =>
            {
                self.renew_publisher(update.host)
            }
            MemberChange::Uplink(uplink) => {
                Arc::make_mut(&mut self.members)
                    .entry(update.host)
                    .and_modify(|member| member.uplink = Some(uplink.clone()));
                self.advance_revision();
            }
            MemberChange::PublisherAvailable => {
                Arc::make_mut(&mut self.members)
                    .entry(update.host)
                    .and_modify(|member| member.is_publisher_unavailable = false);
                self.advance_revision();
            }
            MemberChange::Addresses(_)
            | MemberChange::Left(_)
            | MemberChange::RenewPublisher { .. } => {}
            MemberChange::PredecessorFenced(ended) => self.record_exit(update.host, *ended, None),
            MemberChange::FencesApplied(confirmation) => {
                self.confirm_fences(update.host, confirmation)
            }
        }
    }

    fn renew_publisher(&mut self, host: HostId) {
        self.raise_fence(host, true);
        Arc::make_mut(&mut self.members).entry(host).and_modify(|member| {
            member.renewal_count += 1;
            member.is_publisher_unavailable = member.status != MemberStatus::Up;
        });
        self.announce_peer(host);
    }

    fn resolve_host(&self, name: &str) -> Result<HostId, CommandError> {
        let host = self.manifest.find_host(name).filter(|id| !self.pool_relays.contains_key(id));
        host.ok_or_else(|| CommandError::not_found("host", name))
    }

    /// Returns whether a process has joined with the current invitation of `host`.
    pub fn has_used_invitation(&self, host: HostId) -> bool {
        self.invitations.get(&host).is_some_and(|invitation| invitation.bound_to.is_some())
    }

    pub(super) fn set_member_status(&mut self, host: HostId, status: MemberStatus) {
        // The crew sees an expired member without its invitation as revoked.
        if !self.has_quirk(Quirk::UnannouncedRevocations)
            && status == MemberStatus::Revoked
            && self.members.get(&host).is_some_and(|member| member.status == MemberStatus::Expired)
        {
            self.advance_revision();
        }
        let now = (!self.has_quirk(Quirk::UntimedOutages)).then_some(self.updated_at);
        if let Some(member) = Arc::make_mut(&mut self.members).get_mut(&host)
            && member.status.is_joined()
        {
            if (member.status, status) == (MemberStatus::Up, MemberStatus::Down) {
                member.down_at = now;
            }
            member.status = status;
            member.is_publisher_unavailable &= status != MemberStatus::Up;
            match status {
                MemberStatus::Up | MemberStatus::Down => return self.advance_revision(),
                MemberStatus::Left if self.fences.is_none() => self.release_legacy_fences(host),
                MemberStatus::Left | MemberStatus::Expired | MemberStatus::Revoked => {
                    self.raise_fence(host, false)
                }
            }
            self.announce_peer(host);
        }
    }

    /// Call it before `next` replaces the manifest.
    pub(super) fn record_added_tracks(&mut self, next: &Manifest) {
        for (_, track) in next.tracks.range(self.manifest.next_track_id..) {
            if !self.has_quirk(Quirk::UntimedOutages)
                && let Some(member) = Arc::make_mut(&mut self.members).get_mut(&track.publisher)
            {
                member.track_added_at = Some(self.updated_at);
            }
        }
    }

    fn announce_peer(&mut self, host: HostId) {
        let member = &self.members[&host];
        let peer = member.status.is_joined().then(|| member.peer.clone());
        let ended_incarnation = member.get_ended_incarnation();
        self.log_update(
            Audience::All,
            SessionUpdate::PeerChanged { host, peer, ended_incarnation },
        );
    }
}
