//! What a process keeps from an ended incarnation, so that nothing goes backward when it joins again.

use std::time::Duration;

use trackmesh_protocol::control::{DirectorMessage, RetainedState, select_retained_edits};
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::off_air::OffAirState;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp, to_microseconds};

use super::member::Member;
use crate::delivery::DeliveredFrames;

pub(super) struct EndedIncarnation {
    pub state: RetainedState,
    delivered_frames: DeliveredFrames,
    ended_at: MonotonicTime,
    /// The host's session clock at `ended_at`.
    timestamp: SessionTimestamp,
    first_incarnation: Incarnation,
}

impl EndedIncarnation {
    /// Returns `None` if `member` has applied no snapshot.
    pub fn new(now: MonotonicTime, member: &Member) -> Option<Self> {
        let (checkpoint, timestamp) = (member.checkpoint?, member.clock.get_timestamp(now));
        let edits = member.publisher.list_uncleared_edits(timestamp).collect();
        let tracks = select_retained_edits(edits, &member.lost_tracks);
        let is_private = member.manifest.hosts.get(&member.host).is_some_and(|host| host.private);
        let unedited_tracks = (member.manifest.tracks.values())
            .filter(|track| track.publisher == member.host)
            .map(|track| track.local_name().to_owned())
            .filter(|name| !tracks.contains_key(name))
            .collect();
        let mut off_air = OffAirState::new(&member.manifest, member.host);
        let name = member.manifest.hosts.get(&member.host).map_or("", |host| &host.name);
        let find_clear = |id| member.publisher.find_ledger(id)?.find_last_clear(timestamp);
        off_air.hidden_tracks =
            member.relay.delivery.off_air.create_report(&member.manifest, name, find_clear);
        Some(Self {
            state: RetainedState {
                checkpoint,
                tracks,
                is_private,
                unedited_tracks,
                has_running_predecessor: false,
                final_timestamps: member.find_final_timestamps(),
                off_air,
            },
            delivered_frames: member.relay.delivery.list_last_frames(),
            ended_at: now,
            timestamp,
            first_incarnation: member.first_incarnation,
        })
    }

    /// Tells the next incarnation what this process has sent and delivered.
    pub fn pass_state(&self, next: &mut Member) {
        next.relay.delivery.earlier_frames.clone_from(&self.delivered_frames);
        next.lost_tracks.clone_from(&self.state.tracks);
        next.first_incarnation = self.first_incarnation;
        next.ended_sent_through = self.state.final_timestamps.sent_through;
        if let Some(timestamp) = next.ended_sent_through {
            next.publisher.record_earlier_timestamp(timestamp, Duration::ZERO);
        }
    }

    /// Returns the least session time with which the next incarnation may start.
    pub fn get_min_timestamp(&self, now: MonotonicTime) -> SessionTimestamp {
        let elapsed_us = to_microseconds(now - self.ended_at);
        SessionTimestamp(self.timestamp.0.saturating_add_signed(elapsed_us))
    }

    /// Returns whether `message` would repeat an incarnation or return to an older version.
    pub fn is_reverted_by(&self, message: &DirectorMessage) -> bool {
        let checkpoint = &self.state.checkpoint;
        match message {
            DirectorMessage::Welcome { incarnation, .. } => *incarnation <= checkpoint.incarnation,
            DirectorMessage::Snapshot(snapshot) => {
                snapshot.manifest.version < checkpoint.manifest_version
            }
            _ => false,
        }
    }
}
