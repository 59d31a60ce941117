//! Conversions from the workload and the product's replies to the events of a recording.

use std::collections::BTreeMap;

use trackmesh_checker::{
    DeliveredFrame, EditVerdict, Event, HostDeclaration, HostIndex, MediaKind, Payload, Picture,
    PictureSize, Record, SessionIndex, Subscription, TrackDeclaration, TrackIndex,
};
use trackmesh_host_core::TraceEvent;
use trackmesh_media::synthetic::SyntheticFrame;
use trackmesh_protocol::edit::{Refusal, Verdict};
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::ids::TrackId;
use trackmesh_protocol::manifest::{HostRole, TrackKind};

use super::{Session, Track, Workload, opus};
use crate::codec_model::SyntheticPicture;
use crate::test_pattern::Clip;

/// One in this many received frames is recorded.
const MEDIA_SAMPLE_INTERVAL: u64 = 16;

impl Workload {
    /// Returns the declarations of all sessions, hosts and tracks, and the measurement's bounds.
    pub fn list_declarations(&self) -> Vec<Record> {
        let sessions = self.sessions.iter().zip(0..).map(|(session, index)| {
            Event::SessionDeclared { session: index, name: session.name.clone() }
        });
        let hosts = self.hosts.iter().zip(0..).map(|(host, index)| {
            Event::HostDeclared(Box::new(HostDeclaration {
                host: index,
                session: host.session,
                name: self.format_node_name(index as usize),
                relay_node: host.role == HostRole::Relay,
                carries_media: host.carries_media,
                uplink_limit_bps: host.uplink_limit_bps,
            }))
        });
        let unlimited = self.hosts.iter().zip(0..).filter(|(host, _)| host.measures_uplink);
        let hosts = hosts.chain(unlimited.map(|(_, host)| Event::UplinkLimitOmitted { host }));
        let tracks = self.tracks.iter().zip(0..).map(|(track, index)| {
            Event::TrackDeclared(Box::new(TrackDeclaration {
                track: index,
                publisher: track.publisher,
                name: track.name.clone(),
                kind: match track.kind {
                    TrackKind::Audio => MediaKind::Audio,
                    TrackKind::Video => MediaKind::Video,
                },
                bitrate_bps: track.bitrate_bps,
                frame_interval_us: track.schedule.get_frame_interval_us(),
            }))
        });
        let bounds =
            [(self.warm_up_us, Event::MeasurementStarted), (self.end_us, Event::MeasurementEnded)];
        let pairs = self.list_unreachable_pairs();
        let pairs = pairs.map(|(host, peer)| Event::PeersUnreachable { host, peer });
        let declarations =
            sessions.chain(hosts).chain(tracks).chain(pairs).chain(self.list_slot_sizes());
        let events = declarations.map(|event| (0, event)).chain(bounds);
        events.map(|(time_us, event)| Record { time_us, event }).collect()
    }

    /// Declares the sizes of the slots after each change.
    fn list_slot_sizes(&self) -> impl Iterator<Item = Event> {
        self.list_changes().flat_map(|change| {
            change.slot_sizes.iter().map(|(&subscription, &size)| Event::SlotSizeChanged {
                change: change.effect.change,
                subscription,
                size,
            })
        })
    }

    /// A private host links only to relay nodes.
    fn list_unreachable_pairs(&self) -> impl Iterator<Item = (HostIndex, HostIndex)> {
        let private_hosts = self.hosts.iter().zip(0..).filter(|(host, _)| host.private);
        let private_pairs = private_hosts.flat_map(|(_, host)| {
            let peers = self.get_host_session(host).hosts.values();
            let performers =
                peers.filter(|&&peer| self.hosts[peer as usize].role != HostRole::Relay);
            performers.map(move |&peer| (host, peer))
        });
        self.network.unreachable_pairs.iter().copied().chain(private_pairs)
    }

    pub fn get_host_session(&self, host: HostIndex) -> &Session {
        &self.sessions[self.hosts[host as usize].session as usize]
    }

    /// Returns what only the trace of `host` shows: a duplicate, or a sample of the received media.
    pub(crate) fn describe_trace(
        &self,
        host: HostIndex,
        event: &TraceEvent,
        track_indices: &BTreeMap<(SessionIndex, TrackId), TrackIndex>,
    ) -> Option<Event> {
        match *event {
            TraceEvent::Duplicate { repair, .. } => {
                Some(Event::DuplicatesReceived { host, count: 1, repair })
            }
            TraceEvent::FrameCompleted { stream, frame, .. }
                if frame % MEDIA_SAMPLE_INTERVAL == 0 =>
            {
                let track =
                    *track_indices.get(&(self.hosts[host as usize].session, stream.track))?;
                (self.tracks[track as usize].publisher != host)
                    .then_some(Event::MediaReceived { host, track })
            }
            _ => None,
        }
    }

    /// Verifies the payload of a frame that `host` delivered, and returns the event to record.
    pub fn describe_delivery(
        &self,
        host: HostIndex,
        metadata: &FrameMetadata,
        payload: &[u8],
        inspect_clip_frame: impl FnOnce(TrackIndex, &Clip) -> Option<Picture>,
    ) -> Event {
        let Some(&track) = self.get_host_session(host).tracks.get(&*metadata.track) else {
            let message = format!("host={host} delivered the unknown track={:?}", metadata.track);
            return Event::HarnessError { message };
        };
        let Track { kind, has_pictures, clip, .. } = &self.tracks[track as usize];
        let content = if payload.is_empty() {
            Some(Payload::Empty)
        } else if let Some(clip) = clip {
            inspect_clip_frame(track, clip).map(Payload::Picture)
        } else if *has_pictures {
            SyntheticPicture::decode_payload(payload)
                .filter(|picture| (picture.track, picture.rendition) == (track, metadata.rendition))
                .map(describe_picture)
        } else {
            (if *kind == TrackKind::Audio { opus::find_padding(payload) } else { Some(payload) })
                .and_then(|payload| SyntheticFrame::decode_payload(payload).ok())
                .filter(|frame| (frame.track, frame.rendition) == (track, metadata.rendition))
                .map(|frame| Payload::Valid { frame: frame.sequence as u32 })
        };
        Event::FrameDelivered(DeliveredFrame {
            host,
            track,
            payload: content.unwrap_or(Payload::Corrupt),
            payload_bytes: payload.len() as u32,
            incarnation: metadata.incarnation.0,
            sequence: metadata.sequence,
            timestamp_us: metadata.timestamp_us.0,
            keyframe: metadata.keyframe,
            rendition: metadata.rendition,
            gap: metadata.gap,
            edit_ids: metadata.edits.iter().map(|edit| edit.id.0).collect(),
        })
    }
}

impl Session {
    /// Returns `None` if the session has no such host or track.
    pub fn find_subscription(&self, host: &str, track: &str) -> Option<Subscription> {
        Some(Subscription { host: *self.hosts.get(host)?, track: *self.tracks.get(track)? })
    }
}

fn describe_picture(picture: SyntheticPicture) -> Payload {
    let SyntheticPicture { frame, size, is_transcoded, hidden_region_count, .. } = picture;
    let distance = picture.reference_frame.map_or(0, |reference| frame.wrapping_sub(reference));
    Payload::Picture(Picture {
        frame,
        reference_distance: distance.try_into().unwrap_or(u16::MAX),
        size: PictureSize { width: size.width as u16, height: size.height as u16 },
        is_transcoded,
        hidden_region_count,
    })
}

pub fn convert_verdict(verdict: Verdict) -> EditVerdict {
    match verdict {
        Verdict::Pending => EditVerdict::Pending,
        Verdict::Accepted { target } => EditVerdict::Accepted { target_timestamp_us: target.0 },
        Verdict::Indeterminate { target } => {
            EditVerdict::Indeterminate { target_timestamp_us: target.0 }
        }
        Verdict::Refused(Refusal::TooLate { .. }) => EditVerdict::TooLate,
        Verdict::Refused(Refusal::PublisherUnavailable) => EditVerdict::PublisherUnavailable,
    }
}
