//! Queues the fragments of one stream for its outputs, and decides how urgent each copy is.

use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::TrackKind;

use super::frame_window::CachedFrame;
use super::position::{Output, RoutePosition};
use super::repetition::RepetitionQueue;
use super::second_path::SecondPaths;
use crate::links::{Links, Urgency};
use crate::message::RepairCause;

/// The assumed delay of a hop that this host cannot measure.
const RELAY_HOP_DELAY: Duration = Duration::from_millis(25);
/// The assumed time that another host takes to send one copy of a keyframe.
const KEYFRAME_COPY_DURATION: Duration = Duration::from_millis(15);
/// Copies with a shorter usual delay at their farthest receiver leave in order of arrival.
/// Otherwise every new frame would pass them during a burst, which causes a long delivery gap.
const MIN_RANKED_DELAY: Duration = Duration::from_millis(70);
/// The most that one frame adds to the usual age, which therefore excludes bursts.
const MAX_USUAL_AGE_INCREASE: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(super) struct Forwarder {
    pub repetitions: RepetitionQueue,
    pub second_paths: SecondPaths,
    /// The age at which frames that met no queue are complete at this host.
    usual_age: Duration,
}

impl Forwarder {
    pub fn record_complete_frame(&mut self, age: Duration) {
        self.usual_age = age.min(self.usual_age + MAX_USUAL_AGE_INCREASE);
    }

    /// Returns how much older the copy of `frame` for `output` counts in the uplink's queue.
    pub fn compute_lead(&self, output: &Output, frame: &CachedFrame) -> Duration {
        let remaining_delay = output.one_way_delay + RELAY_HOP_DELAY * output.subtree.height;
        let copy_count = if frame.keyframe { output.subtree.preceding_copy_count } else { 0 };
        self.rank_delay(remaining_delay, output.lease.map(|lease| lease.cause))
            + KEYFRAME_COPY_DURATION * copy_count
    }

    /// Returns the lead of a copy that reaches its farthest receiver after `remaining_delay`.
    /// `cause` is `None` for a planned copy.
    pub fn rank_delay(&self, remaining_delay: Duration, cause: Option<RepairCause>) -> Duration {
        match cause {
            // The receiver's parent is alive, so the planned copies go first.
            Some(RepairCause::Hole | RepairCause::Lag) => Duration::ZERO,
            _ => remaining_delay.max(MIN_RANKED_DELAY.saturating_sub(self.usual_age)),
        }
    }

    /// Forwards all received fragments of `frame`.
    pub fn forward_frame(
        &mut self,
        links: &mut Links,
        position: &RoutePosition,
        source: HostId,
        frame: &CachedFrame,
    ) {
        for (index, body) in frame.iter_fragments() {
            let completes_frame = frame.is_complete() && index + 1 == frame.get_fragment_count();
            self.forward_fragment(links, position, source, frame, body, completes_frame);
        }
    }

    pub fn forward_fragment(
        &mut self,
        links: &mut Links,
        position: &RoutePosition,
        source: HostId,
        frame: &CachedFrame,
        body: &Bytes,
        completes_frame: bool,
    ) {
        let (kind, captured_at) = (position.route.kind, frame.captured_at);
        for output in position.iter_destinations(source) {
            let lead = self.compute_lead(output, frame);
            let urgency = if frame.excess || output.is_deferred {
                Urgency::Excess
            } else if output.is_unrequested() {
                Urgency::Repair(lead)
            } else if completes_frame && kind == TrackKind::Video {
                Urgency::FrameEnd(lead)
            } else {
                Urgency::Lead(lead)
            };
            links.send_fragment(output.host, kind, captured_at, urgency, body);
            self.repetitions.record_message(links, output, kind, captured_at, body);
        }
        self.second_paths.forward_fragment(links, position, source, frame, body);
    }
}
