//! Observes the host's freezes and faults, and reports them for the session's incident log.

mod freezes;
mod outbox;

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::api::{RecordingState, RecordingStatus};
use trackmesh_protocol::control::HostReport;
use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::incident::IncidentKind;
use trackmesh_protocol::manifest::{HostRole, TrackKind};
use trackmesh_protocol::measurement::EncoderState;
use trackmesh_protocol::time::MonotonicTime;

use self::freezes::FreezeDetector;
use self::outbox::Outbox;
use super::HostCore;
use super::member::Member;
use crate::control::ENCODER_TIMEOUT;

pub const INCIDENT_REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// A shorter fault is no incident, although a freeze that it causes is.
const MIN_FAULT_DURATION: Duration = Duration::from_secs(1);
/// Video that waits this long at one host is unlikely to meet its deadline.
const SLOW_UPLINK_DELAY: Duration = Duration::from_millis(150);
/// Bridges the retries of a declined copy, and is too short to be a fault by itself.
const RESTRICTION_MEMORY: Duration = Duration::from_millis(750);

/// One uninterrupted period of a freeze or a fault.
#[derive(Clone)]
struct Occurrence {
    kind: IncidentKind,
    track: Option<TrackId>,
    started_at: MonotonicTime,
    /// `None` while it lasts.
    ended_at: Option<MonotonicTime>,
    suppliers: Vec<HostId>,
    unreachable_supplier: Option<HostId>,
    has_loss: bool,
    is_initial: bool,
    detail: Option<String>,
}

impl Occurrence {
    fn new(kind: IncidentKind, started_at: MonotonicTime) -> Self {
        Self {
            kind,
            track: None,
            started_at,
            ended_at: None,
            suppliers: Vec::new(),
            unreachable_supplier: None,
            has_loss: false,
            is_initial: false,
            detail: None,
        }
    }
}

/// Belongs to the process, so that it keeps what an incarnation could not report.
pub(super) struct IncidentMonitor {
    pub freezes: FreezeDetector,
    pub outbox: Outbox,
    /// Those that the previous review found.
    faults: BTreeMap<(IncidentKind, Option<TrackId>), Occurrence>,
    reviewed_at: Option<MonotonicTime>,
    pub recording: RecordingStatus,
}

impl IncidentMonitor {
    /// `first_id` must differ at random between the processes of a host.
    pub fn new(first_id: u64) -> Self {
        Self {
            freezes: FreezeDetector::default(),
            outbox: Outbox::new(first_id),
            faults: BTreeMap::new(),
            reviewed_at: None,
            recording: RecordingStatus::default(),
        }
    }

    fn list_host_faults(
        &self,
        now: MonotonicTime,
        member: &Member,
        has_director: bool,
    ) -> Vec<Occurrence> {
        let is_offline = !has_director
            && !member.peers.is_empty()
            && !member.peers.keys().any(|peer| is_reachable(member, *peer));
        let has_slow_uplink = member.endpoint.estimate_video_delay() >= SLOW_UPLINK_DELAY
            || now - member.relay.restricted_at < RESTRICTION_MEMORY;
        let faults = [
            (IncidentKind::HostOffline, is_offline),
            (IncidentKind::SlowUplink, has_slow_uplink && !is_offline),
            (IncidentKind::SlowDownlink, member.endpoint.downlink_reserve_bps() > 0),
        ];
        let RecordingStatus { state, directory, error } = self.recording.clone();
        let recording = match state {
            RecordingState::Recording => Some((IncidentKind::Recording, directory)),
            RecordingState::Failed => Some((IncidentKind::RecordingFailed, error)),
            _ => None,
        };
        let recording =
            recording.map(|(kind, detail)| Occurrence { detail, ..Occurrence::new(kind, now) });
        let faults = faults.into_iter().filter(|(_, is_present)| *is_present);
        faults.map(|(kind, _)| Occurrence::new(kind, now)).chain(recording).collect()
    }

    /// Takes the faults that are present now. Returns those that last or have just ended.
    fn update_faults(&mut self, now: MonotonicTime, present: Vec<Occurrence>) -> Vec<Occurrence> {
        let mut ended = std::mem::take(&mut self.faults);
        for fault in present {
            let key = (fault.kind, fault.track);
            self.faults.insert(key, ended.remove(&key).unwrap_or(fault));
        }
        let reviewed_at = self.reviewed_at.replace(now).unwrap_or(now);
        let mut faults = Vec::from_iter(self.faults.values().cloned());
        faults
            .extend(ended.into_values().map(|it| Occurrence { ended_at: Some(reviewed_at), ..it }));
        let stall =
            Occurrence::new(IncidentKind::HostStalled, reviewed_at + INCIDENT_REVIEW_INTERVAL);
        faults.push(Occurrence { ended_at: Some(now), ..stall });
        faults.retain(|it| it.ended_at.unwrap_or(now) - it.started_at >= MIN_FAULT_DURATION);
        faults
    }
}

/// Returns false before the first snapshot, and for a monitor, on which no broadcast depends.
fn is_in_show(member: &Member) -> bool {
    member.manifest.hosts.get(&member.host).is_some_and(|host| host.role != HostRole::Monitor)
}

fn is_reachable(member: &Member, peer: HostId) -> bool {
    member.endpoint.get_link_status(peer).is_some_and(|link| !link.suspected)
}

fn list_encoder_faults(
    now: MonotonicTime,
    member: &Member,
    has_live_source: impl Fn(&str) -> bool,
) -> impl Iterator<Item = Occurrence> {
    let states = member.encoder_monitor.list_states(now, &member.manifest, member.host);
    states.into_iter().filter(|(stream, _)| stream.rendition == 0).filter_map(move |(id, state)| {
        let track = &member.manifest.tracks[&id.track];
        let is_still = || track.kind == TrackKind::Video && has_live_source(track.local_name());
        let (kind, detail) = match state {
            EncoderState::Stopped if !is_still() => (IncidentKind::EncoderStopped, None),
            EncoderState::Refused { reason } => (IncidentKind::EncoderRefused, Some(reason)),
            EncoderState::Stopped | EncoderState::Sending => return None,
        };
        let fault = Occurrence::new(kind, now - ENCODER_TIMEOUT);
        Some(Occurrence { track: Some(id.track), detail, ..fault })
    })
}

impl HostCore {
    /// Call it every [`INCIDENT_REVIEW_INTERVAL`]. For `has_live_source`, see
    /// [`Self::announce_still_pictures`].
    pub fn review_incidents(&mut self, now: MonotonicTime, has_live_source: impl Fn(&str) -> bool) {
        let monitor = &mut self.incidents;
        let Some(member) = self.member.as_ref().filter(|member| is_in_show(member)) else {
            monitor.reviewed_at = None;
            return;
        };
        // After a pause, the session clock may be behind by its length.
        let Some(timestamp) = member.clock.get_verified_timestamp(now) else { return };
        let has_director = self.outputs.director.direct.is_responsive(now);
        let mut faults = monitor.list_host_faults(now, member, has_director);
        // A host that has stalled has not read its encoders' frames yet.
        if monitor.reviewed_at.is_some_and(|time| now - time < MIN_FAULT_DURATION) {
            faults.extend(list_encoder_faults(now, member, has_live_source));
        }
        let mut occurrences = monitor.update_faults(now, faults);
        occurrences.extend(monitor.freezes.list_freezes(now, member));
        monitor.outbox.record_occurrences(now, timestamp, occurrences);
        if let Some(updates) = monitor.outbox.poll_updates(now, member.incarnation) {
            self.outputs.director.send_report(HostReport::Incidents(updates));
        }
    }

    /// Shows `status` in this host's own status, and to the crew.
    pub fn set_recording_status(&mut self, status: RecordingStatus) {
        // Another take is another occurrence.
        if status.directory != self.incidents.recording.directory {
            self.incidents.faults.remove(&(IncidentKind::Recording, None));
        }
        self.incidents.recording = status;
    }
}
