//! What a track must do in time although its encoder sends no frame, or no route carries one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::stage::StageJob;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::Publisher;
use super::backoff::RequestBackoff;
use super::frame_output::SendContext;
use super::stream::SEGMENT_IDLE_TIME;
use super::track::PublishedTrack;
use crate::event::HostEvent;
use crate::links::Links;
use crate::message::Observation;
use crate::relay::former_children::{EDIT_REPETITION_INTERVAL, PICTURE_HOLD_TIME};

/// After this long without a frame, a keyframe request does not wait for the next one.
const KEYFRAME_IDLE_TIME: Duration = Duration::from_millis(500);
/// After this long without a frame, a picture is still.
const STILL_PICTURE_TIME: Duration = Duration::from_millis(500);

/// What the subscribers without a route have been sent of the edit log.
#[derive(Default)]
pub(super) struct EditAnnouncements {
    /// The subscribers that have had a route. Others have no picture of this incarnation.
    last_routed_at: BTreeMap<HostId, MonotonicTime>,
    /// The version that those subscribers were sent.
    immediate_version: u64,
    /// The version that all were sent, and when.
    periodic_version: u64,
    repeated_at: Option<MonotonicTime>,
}

impl PublishedTrack {
    /// Makes each stage encode the pictures that cannot wait any longer for B-frames.
    pub fn flush_stages(&mut self, context: &mut SendContext) {
        let now = context.links.now;
        for input in 0..self.streams.len() {
            let outputs = (0..self.streams.len()).filter(|it| self.find_input(now, *it) == input);
            let due = outputs.filter_map(|index| self.streams[index].queue.find_due_picture(now));
            if let Some(timestamp) = due.max()
                && self.streams[input].stage.admit_flush(now, timestamp)
            {
                let job = StageJob { timestamp, is_flush: true, ..StageJob::default() };
                self.submit_job(context, input, job);
            }
        }
    }

    pub fn is_idle_video(&self, now: MonotonicTime) -> bool {
        let last_input_at = self.streams.iter().filter_map(|stream| stream.last_input_at).max();
        self.descriptor.kind == TrackKind::Video
            && last_input_at.is_some_and(|time| now - time >= SEGMENT_IDLE_TIME)
    }

    /// Returns whether no edit has started or ended between `timestamp` and `session_time`.
    fn has_current_edits(
        &self,
        timestamp: SessionTimestamp,
        session_time: SessionTimestamp,
    ) -> bool {
        let is_later = |target| timestamp < target && target <= session_time;
        let mut uncleared = self.edits.list_uncleared_edits(self.id, session_time);
        !self.edits.has_clear_between(timestamp, session_time)
            && !uncleared.any(|edit| edit.target.is_some_and(is_later))
    }

    /// Returns whether the stream `index` has not sent its newest input with the current edits.
    /// A `blank` needs no picture.
    fn lacks_current_picture(&self, index: usize, session_time: SessionTimestamp) -> bool {
        let stream = &self.streams[index];
        let is_current = stream.has_sent_newest_input()
            && stream
                .newest_sent_timestamp
                .is_none_or(|it| self.has_current_edits(it, session_time));
        let mut edits = self.edits.list_uncleared_edits(self.id, session_time);
        !is_current
            && !edits.any(|it| it.operation.removes_payload() && it.target <= Some(session_time))
    }

    /// Asks each idle encoder for the picture that readers lack, until they have it. The stage does
    /// not encode an earlier picture again, because that may have been captured under an edit.
    pub fn request_idle_keyframes(
        &mut self,
        context: &mut SendContext,
        session_time: SessionTimestamp,
    ) {
        let now = context.links.now;
        for index in 0..self.streams.len() {
            let stream = &self.streams[index];
            let has_encoder = stream.last_input_at.is_some()
                && stream.last_sequence == stream.chain.get_last_sequence();
            let input = if has_encoder { index } else { 0 };
            let idle_time = self.streams[input].last_input_at.map(|time| now - time);
            if self.descriptor.kind != TrackKind::Video
                || idle_time < Some(KEYFRAME_IDLE_TIME)
                || !stream.queue.is_empty()
                || !self.has_readers(context, index)
            {
                continue;
            }
            let is_pending = stream.is_keyframe_pending;
            if !is_pending && !self.lacks_current_picture(index, session_time) {
                self.streams[index].idle_requests = RequestBackoff::default();
                continue;
            }
            if is_pending {
                // The encoder may not hear the request.
                let has_viewer = self.has_viewer(index);
                self.streams[index].request_stage_keyframe(has_viewer);
            }
            if self.streams[index].idle_requests.is_due(now)
                && let Some(event) = self.request_encoder_keyframe(now, input)
            {
                self.streams[index].idle_requests.record_request(now);
                context.links.events.push_event(event);
            }
        }
    }

    /// A subscriber that no route includes may still show its last picture, so it gets the edit log
    /// directly. It requests the changes that it has missed.
    pub fn send_edits_to_unrouted_subscribers(&mut self, context: &mut SendContext) {
        let SendContext { links, relay, incarnation, .. } = context;
        let edit_logs = &relay.delivery.edit_logs;
        let version = edit_logs.get_version(self.id, *incarnation);
        let (now, state) = (links.now, &mut self.edit_announcements);
        let immediate_base = Some(std::mem::replace(&mut state.immediate_version, version))
            .filter(|it| *it < version);
        let is_due = state.repeated_at.is_none_or(|time| now - time >= EDIT_REPETITION_INTERVAL);
        let periodic_base = (is_due && version > 0).then(|| {
            state.repeated_at = Some(now);
            std::mem::replace(&mut state.periodic_version, version).min(version - 1)
        });
        if periodic_base.or(immediate_base).is_none() {
            return;
        }
        state.last_routed_at.retain(|host, _| self.descriptor.subscriptions.contains_key(host));
        for &host in self.descriptor.subscriptions.keys() {
            let mut routes =
                self.streams.iter().filter_map(|stream| stream.routes.current.as_ref());
            let routed_at = state.last_routed_at.get(&host);
            let is_recent = routed_at.is_some_and(|time| now - *time < PICTURE_HOLD_TIME);
            if let Some(base_version) = periodic_base.or(immediate_base.filter(|_| is_recent))
                && (routed_at.is_some() || incarnation.0 > 1)
                && routes.all(|route| route.find_index(host).is_none())
                && links.is_reachable(host)
            {
                edit_logs.handle_request(links, host, self.id, *incarnation, base_version);
            }
        }
    }

    /// Call this before the routes change.
    pub fn record_routed_subscribers(&mut self, now: MonotonicTime) {
        let routes = self.streams.iter().filter_map(|stream| stream.routes.current.as_ref());
        let hosts = routes.flat_map(|route| &route.nodes).map(|node| (node.host, now));
        self.edit_announcements.last_routed_at.extend(hosts);
    }
}

impl Publisher {
    pub fn announce_still_pictures(
        &self,
        links: &mut Links,
        session_time: SessionTimestamp,
        has_live_source: impl Fn(&str) -> bool,
    ) {
        for (&track, state @ PublishedTrack { descriptor, streams, .. }) in &self.tracks {
            let is_still = descriptor.kind == TrackKind::Video
                && streams[0].last_input_at.is_some_and(|it| links.now - it >= STILL_PICTURE_TIME)
                && has_live_source(descriptor.local_name());
            if !is_still {
                continue;
            }
            let sent_streams = (streams.iter().take(descriptor.list_renditions().len() + 1))
                .filter(|it| it.has_sent_newest_input());
            let mut timestamps =
                BTreeSet::from_iter(sent_streams.filter_map(|it| it.newest_sent_timestamp));
            // A subscriber that has missed an edit must not keep its picture.
            timestamps.retain(|&timestamp| state.has_current_edits(timestamp, session_time));
            let sender = self.host;
            for timestamp in timestamps {
                links.events.push_event(HostEvent::StillPicture { sender, track, timestamp });
                for &host in descriptor.subscriptions.keys() {
                    if host != sender && links.is_reachable(host) {
                        links
                            .send_observation(host, Observation::StillPicture { track, timestamp });
                    }
                }
            }
        }
    }
}
