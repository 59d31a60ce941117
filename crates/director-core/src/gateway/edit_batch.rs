//! Combines the edit updates of a publisher, whose uplink pays for an acknowledgement of each message.
//!
//! As in Nagle's algorithm, updates wait only while the publisher has not answered the previous
//! ones, and only if no frame depends on them soon or they are part of a burst.

use trackmesh_protocol::control::{DirectorMessage, SessionUpdate};
use trackmesh_protocol::edit::{Edit, Verdict};
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::time::SessionTimestamp;

use crate::rate_limit::{REQUESTS_PER_SECOND, RateLimit, convert_timestamp};

const MAX_BATCH_EDITS: usize = 256;
/// The acknowledgements of this many messages take about as much uplink as one full datagram.
const BURST_URGENT_EDITS: u32 = 16;
/// Exceeds the longest wait, which is the host's ping interval, plus the lead of a frame's timestamp.
const MIN_DEFERRED_LEAD_US: u64 = 15_000_000;

#[derive(Debug, Default)]
pub(super) struct EditBatch {
    /// Each with its revision.
    edits: Vec<(u64, Edit)>,
    /// The commit time of the last of `edits`.
    timestamp: SessionTimestamp,
    is_urgent: bool,
    urgent_edit_limit: RateLimit<REQUESTS_PER_SECOND, BURST_URGENT_EDITS>,
    /// A pending edit has been sent, and the host has sent nothing since.
    pub awaits_host: bool,
}

impl EditBatch {
    /// `incarnation` is the publisher's. It withholds frames until it has the verdicts of earlier ones.
    pub fn push_edit(
        &mut self,
        revision: u64,
        timestamp: SessionTimestamp,
        incarnation: Incarnation,
        edit: Edit,
    ) {
        let min_deferred_target =
            SessionTimestamp(timestamp.0.saturating_add(MIN_DEFERRED_LEAD_US));
        let is_near = edit.verdict == Verdict::Pending && edit.target < Some(min_deferred_target);
        let is_exempt = edit.operation.is_exempt_from_limits();
        let now = convert_timestamp(timestamp);
        self.is_urgent |= edit.incarnation != incarnation
            || is_near && (is_exempt || self.urgent_edit_limit.try_consume_units(now, 1));
        self.timestamp = timestamp;
        self.edits.push((revision, edit));
    }

    pub fn is_full(&self) -> bool {
        self.edits.len() >= MAX_BATCH_EDITS
    }

    pub fn is_due(&self) -> bool {
        self.is_urgent || !self.awaits_host
    }

    pub fn take_message(&mut self) -> Option<DirectorMessage> {
        let edits = std::mem::take(&mut self.edits);
        self.is_urgent = false;
        self.awaits_host |= edits.iter().any(|(_, edit)| edit.verdict == Verdict::Pending);
        let (revision, timestamp) = (edits.last()?.0, self.timestamp);
        let update = match edits[..] {
            [(_, edit)] => SessionUpdate::EditChanged(edit),
            _ => SessionUpdate::EditsChanged(edits),
        };
        Some(DirectorMessage::Update { revision, timestamp, update, proof: Default::default() })
    }
}
