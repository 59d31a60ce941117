//! Finds the periods in which a subscribed track gave its readers nothing to play.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trackmesh_protocol::ids::{HostId, StreamId, TrackId};
use trackmesh_protocol::incident::IncidentKind;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::MonotonicTime;

use super::{INCIDENT_REVIEW_INTERVAL, Member, Occurrence, is_reachable};
use crate::control::ENCODER_TIMEOUT;
use crate::event::{DeliveredFrame, HostEvent};
use crate::links::FRAME_LIFETIME;

/// Applies if frames were lost. Otherwise a source may pause for up to `ENCODER_TIMEOUT`.
const MIN_FREEZE_DURATION: Duration = Duration::from_millis(500);
/// A longer absence of a publisher that has left is no freeze, but an empty slot.
const MAX_RESTART_DURATION: Duration = Duration::from_secs(10);

struct TrackPlayback {
    /// `None` until a review has found the track in the manifest.
    id: Option<TrackId>,
    rendition: u8,
    /// The capture time of the latest playable frame.
    played_at: MonotonicTime,
    /// No frame has been playable yet, and `played_at` is when the wait began.
    is_initial: bool,
    /// Whether a frame was lost since then.
    has_loss: bool,
    is_still: bool,
    suppliers: Vec<HostId>,
    unreachable_supplier: Option<HostId>,
    /// The latest freeze, if it has ended since the previous review.
    ended_freeze: Option<Occurrence>,
}

impl TrackPlayback {
    fn new(played_at: MonotonicTime, rendition: u8) -> Self {
        Self {
            id: None,
            rendition,
            played_at,
            is_initial: false,
            has_loss: false,
            is_still: false,
            suppliers: Vec::new(),
            unreachable_supplier: None,
            ended_freeze: None,
        }
    }

    fn describe_freeze(&self, ended_at: Option<MonotonicTime>) -> Occurrence {
        Occurrence {
            track: self.id,
            ended_at,
            suppliers: self.suppliers.clone(),
            unreachable_supplier: self.unreachable_supplier,
            has_loss: self.has_loss,
            is_initial: self.is_initial,
            ..Occurrence::new(IncidentKind::Freeze, self.played_at)
        }
    }

    fn record_playable_frame(&mut self, captured_at: MonotonicTime) {
        let min_duration = if self.has_loss { MIN_FREEZE_DURATION } else { ENCODER_TIMEOUT };
        if captured_at - self.played_at >= min_duration {
            self.ended_freeze = Some(self.describe_freeze(Some(captured_at)));
        }
        self.played_at = self.played_at.max(captured_at);
        self.is_initial = false;
        (self.has_loss, self.unreachable_supplier) = (false, None);
    }

    /// Follows the route while frames arrive. Once they stop, keeps the path that has failed,
    /// because a new plan soon replaces it.
    fn review_suppliers(&mut self, now: MonotonicTime, member: &Member, stream: StreamId) {
        let idle_time = now - self.played_at;
        if idle_time < FRAME_LIFETIME
            && let Some(suppliers) = member.relay.list_suppliers(stream)
            && (idle_time < INCIDENT_REVIEW_INTERVAL
                || !self.suppliers.iter().any(|host| has_failed(member, *host)))
        {
            self.suppliers = suppliers;
        }
        // A freeze that has been reported keeps its evidence. A new link is not a failed one.
        if idle_time < ENCODER_TIMEOUT && !self.is_initial && self.unreachable_supplier.is_none() {
            self.unreachable_supplier =
                self.suppliers.iter().copied().find(|host| has_failed(member, *host));
        }
    }
}

fn has_joined(member: &Member, host: HostId) -> bool {
    member.peers.contains_key(&host) || member.hidden_peers.contains(&host)
}

fn has_failed(member: &Member, host: HostId) -> bool {
    !is_reachable(member, host) && member.endpoint.get_link_status(host).is_some()
}

/// Has an entry for each subscribed track that has had a playable frame or whose publisher has joined, by `HOST/TRACK`.
#[derive(Default)]
pub(in crate::host) struct FreezeDetector(BTreeMap<Arc<str>, TrackPlayback>);

impl FreezeDetector {
    pub fn record_event(&mut self, event: &HostEvent) {
        match event {
            HostEvent::Frame(frame) => self.record_frame(frame),
            HostEvent::StillPicture { track, .. } => {
                let playbacks = self.0.values_mut().filter(|it| it.id == Some(*track));
                playbacks.for_each(|playback| playback.is_still = true);
            }
            HostEvent::ManifestApplied(manifest) => {
                self.0.retain(|name, it| it.id.is_some() || manifest.find_track(name).is_some());
            }
            _ => {}
        }
    }

    fn record_frame(&mut self, frame: &DeliveredFrame) {
        let (metadata, captured_at) = (&frame.metadata, frame.expires_at - FRAME_LIFETIME);
        let is_independent =
            metadata.keyframe || frame.kind == TrackKind::Audio || metadata.edits.removes_payload();
        if let Some(playback) = self.0.get_mut(&metadata.track) {
            playback.rendition = metadata.rendition;
            playback.has_loss |= metadata.gap && !playback.is_initial;
            if is_independent || !(playback.has_loss || playback.is_initial) {
                playback.record_playable_frame(captured_at);
            }
        } else if is_independent {
            let playback = TrackPlayback::new(captured_at, metadata.rendition);
            self.0.insert(metadata.track.clone(), playback);
        }
    }

    /// Returns the freezes that last, and those that have ended since the previous call.
    pub(super) fn list_freezes(&mut self, now: MonotonicTime, member: &Member) -> Vec<Occurrence> {
        for track in member.manifest.tracks.values() {
            if track.subscriptions.contains_key(&member.host)
                && has_joined(member, track.publisher)
                && !self.0.contains_key(track.name.as_str())
            {
                let (suppliers, playback) = (vec![track.publisher], TrackPlayback::new(now, 0));
                let playback = TrackPlayback { is_initial: true, suppliers, ..playback };
                self.0.insert(track.name.as_str().into(), playback);
            }
        }
        let mut freezes = Vec::new();
        self.0.retain(|name, playback| {
            playback.id = playback.id.or_else(|| member.manifest.find_track(name));
            let Some(id) = playback.id else { return false };
            if std::mem::take(&mut playback.is_still) && !playback.has_loss {
                playback.record_playable_frame(now);
            }
            freezes.extend(playback.ended_freeze.take());
            let idle_time = now - playback.played_at;
            let is_expected = member.manifest.tracks.get(&id).is_some_and(|track| {
                track.subscriptions.contains_key(&member.host)
                    && (idle_time < MAX_RESTART_DURATION || has_joined(member, track.publisher))
            });
            let stream = StreamId { track: id, rendition: playback.rendition };
            playback.review_suppliers(now, member, stream);
            // A frame of up to `FRAME_LIFETIME` ago may still arrive.
            if idle_time >= ENCODER_TIMEOUT + FRAME_LIFETIME {
                freezes.push(playback.describe_freeze((!is_expected).then_some(now)));
            }
            is_expected
        });
        freezes
    }
}
