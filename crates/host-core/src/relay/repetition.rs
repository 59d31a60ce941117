//! Sends a fragment or segment twice where a retransmission on request would arrive after the deadline,
//! and audio also on a lossy link, where it would arrive too late for the monitor mix.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::MonotonicTime;

use super::position::Output;
use crate::links::{FRAME_LIFETIME, Links, Urgency};
use crate::message::is_segment;

/// Second copies use only an idle uplink.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(10);
/// How long a burst of losses hides itself from the receiver, and so the time between both copies.
const VIDEO_LOSS_BURST_DURATION: Duration = Duration::from_millis(40);
/// A burst lasts longer on a link that carries few datagrams.
const AUDIO_LOSS_BURST_DURATION: Duration = Duration::from_millis(100);
/// From this loss on, a link repeats all audio.
const MIN_REPEATED_LOSS_PERMILLE: u16 = 5;
/// Outlasts most outages of an access link, which a second path shares.
const LOSSY_LINK_REPETITION_DELAY: Duration = Duration::from_millis(45);

struct Repetition {
    due_at: MonotonicTime,
    peer: HostId,
    kind: TrackKind,
    captured_at: MonotonicTime,
    body: Bytes,
}

/// The pending second copies of one stream. Its frame window bounds their number.
#[derive(Default)]
pub(super) struct RepetitionQueue(VecDeque<Repetition>);

impl RepetitionQueue {
    /// Records that the fragment or segment `body` was just sent to `output`.
    pub fn record_message(
        &mut self,
        links: &Links,
        output: &Output,
        kind: TrackKind,
        captured_at: MonotonicTime,
        body: &Bytes,
    ) {
        let is_lossy = kind == TrackKind::Audio
            && (links.endpoint.get_link_status(output.host))
                .is_some_and(|link| link.loss_permille >= MIN_REPEATED_LOSS_PERMILLE);
        let burst_duration = match kind {
            TrackKind::Audio if is_lossy => LOSSY_LINK_REPETITION_DELAY,
            TrackKind::Audio => AUDIO_LOSS_BURST_DURATION,
            TrackKind::Video => VIDEO_LOSS_BURST_DURATION,
        };
        let due_at = links.now + burst_duration;
        if is_lossy || due_at + output.one_way_delay * 3 > captured_at + FRAME_LIFETIME {
            let (peer, body) = (output.host, body.clone());
            self.0.push_back(Repetition { due_at, peer, kind, captured_at, body });
        }
    }

    pub fn send_due_messages(&mut self, links: &mut Links) {
        while let Some(Repetition { due_at, peer, kind, captured_at, body }) = self.0.front() {
            // A queue raises `one_way_delay`, which causes second copies, which lengthen the queue.
            if links.now - *captured_at < FRAME_LIFETIME && !links.was_outbound_congested(*peer) {
                if links.now < *due_at || links.endpoint.queue_delay() > MAX_QUEUE_DELAY {
                    return;
                }
                if is_segment(body) {
                    links.send_segment(*peer, *captured_at, body);
                } else {
                    links.send_fragment(*peer, *kind, *captured_at, Urgency::Repetition, body);
                }
            }
            self.0.pop_front();
        }
    }
}
