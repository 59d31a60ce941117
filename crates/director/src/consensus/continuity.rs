//! Detects that this process may have returned to a snapshot that includes its memory.
//!
//! Such a process has forgotten what it acknowledged, like one with a rolled-back disk, so it repeats
//! its start-up floor. Its monotonic clock has either lost time, which another replica shows it, or
//! has skipped the time since the snapshot. See `journal/startup-floor.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use super::rpc::{RaftRequest, Reply, Request, decode_reply, encode_reply};
use super::types::{ConsensusError, ReplicaId};

/// Keeps the time between two readings short, so that a long one is a gap.
pub(super) const READING_INTERVAL: Duration = Duration::from_millis(100);
const MAX_LOST_TIME: Duration = Duration::from_millis(500);
/// A shorter gap counts as a pause. After a longer one, a replica without a leader waits for all.
const MAX_GAP: Duration = Duration::from_secs(10);
/// The rates of two clocks differ by at most the reciprocal.
const DRIFT_DIVISOR: u32 = 1000;
/// A snapshot may precede restarts of its replica.
const MAX_RUNS_PER_PEER: usize = 8;

/// The clock of one run of a replica, which lasts until its next floor.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Reading(u64, Duration);

/// Accompanies each Raft request and reply.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ClockStamp {
    pub(super) sender: ReplicaId,
    reading: Reading,
    /// What the receiver's clock had reached when the stamp was made. A delay keeps that true.
    lower_bounds: Vec<Reading>,
}

#[derive(Clone)]
pub(crate) struct ClockState {
    run_id: u64,
    started_at: Instant,
    read_at: Instant,
    /// Excludes gaps, which may be jumps of this clock.
    running_time: Duration,
    /// For each peer and run, a reading and the `running_time` at its arrival.
    peers: BTreeMap<ReplicaId, VecDeque<(Reading, Duration)>>,
}

impl Default for ClockState {
    fn default() -> Self {
        let run_id = generate_run_id();
        let (now, running_time) = (Instant::now(), Duration::ZERO);
        Self { run_id, started_at: now, read_at: now, running_time, peers: BTreeMap::new() }
    }
}

/// Each value has the same encoded length, so that it changes no simulated transfer.
fn generate_run_id() -> u64 {
    rand::random::<u64>() | 1 << 63
}

impl ClockState {
    /// Makes the clock continue from its last reading.
    #[cfg(test)]
    pub fn discard_gap(&mut self) {
        self.started_at += self.read_at.elapsed();
        self.read_at = Instant::now();
    }

    fn list_lower_bounds(&self, peer: ReplicaId) -> impl Iterator<Item = Reading> {
        self.peers.get(&peer).into_iter().flatten().map(|(Reading(run_id, time), arrived_at)| {
            let elapsed = self.running_time - *arrived_at;
            Reading(*run_id, *time + elapsed - elapsed / DRIFT_DIVISOR)
        })
    }
}

impl Reading {
    fn is_behind(self, mut lower_bounds: impl Iterator<Item = Self>) -> bool {
        lower_bounds.any(|Self(run_id, time)| run_id == self.0 && self.1 + MAX_LOST_TIME < time)
    }
}

pub(super) struct Continuity {
    replica_id: ReplicaId,
    pub state: Mutex<ClockState>,
    /// Why the replica must repeat its floor. No Raft message passes until [`Self::begin_run`].
    discontinuity: watch::Sender<Option<&'static str>>,
}

impl Continuity {
    pub fn new(replica_id: ReplicaId, state: ClockState) -> Self {
        Self { replica_id, state: Mutex::new(state), discontinuity: watch::Sender::new(None) }
    }

    /// Call it once Raft has stopped after a discontinuity.
    pub fn begin_run(&self) {
        self.state.lock().run_id = generate_run_id();
        self.discontinuity.send_replace(None);
    }

    /// Returns its cause.
    pub async fn wait_for_discontinuity(&self) -> &'static str {
        let mut receiver = self.discontinuity.subscribe();
        let cause = receiver.wait_for(Option::is_some).await.expect("`self` holds the sender");
        cause.unwrap_or_default()
    }

    /// Call it every [`READING_INTERVAL`].
    pub fn check_clock(&self) {
        self.read_clock(&mut self.state.lock());
    }

    fn read_clock(&self, state: &mut ClockState) -> Reading {
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut state.read_at, now);
        if gap > MAX_GAP {
            self.discontinuity.send_replace(Some("its process has not run for over 10 s"));
        } else if gap <= MAX_LOST_TIME / 2 {
            state.running_time += gap;
        }
        Reading(state.run_id, now - state.started_at)
    }

    fn create_stamp(&self, receiver: ReplicaId) -> ClockStamp {
        let mut state = self.state.lock();
        let reading = self.read_clock(&mut state);
        let lower_bounds = state.list_lower_bounds(receiver).collect();
        ClockStamp { sender: self.replica_id, reading, lower_bounds }
    }

    /// Fails if Raft must not see the message with `stamp`.
    fn check_stamp(&self, stamp: &ClockStamp) -> Result<(), ConsensusError> {
        let mut state = self.state.lock();
        if self.read_clock(&mut state).is_behind(stamp.lower_bounds.iter().copied()) {
            self.discontinuity.send_replace(Some("its clock has lost time against another's"));
        }
        // A reading that is behind was delayed, or its sender has yet to learn of its loss.
        if !stamp.reading.is_behind(state.list_lower_bounds(stamp.sender)) {
            let entry = (stamp.reading, state.running_time);
            let runs = state.peers.entry(stamp.sender).or_default();
            runs.retain(|(reading, _)| reading.0 != stamp.reading.0);
            runs.push_front(entry);
            runs.truncate(MAX_RUNS_PER_PEER);
        }
        match *self.discontinuity.borrow() {
            Some(cause) => {
                Err(ConsensusError::Indeterminate(format!("the replica rejoins: {cause}")))
            }
            None => Ok(()),
        }
    }

    pub fn create_request(&self, target: ReplicaId, request: RaftRequest) -> Request {
        Request::Raft { target, stamp: self.create_stamp(target), request }
    }

    /// Executes `handler` for a request with `stamp`, and stamps its reply.
    pub async fn serve_request(
        &self,
        stamp: ClockStamp,
        handler: impl Future<Output = Reply>,
    ) -> Reply {
        self.check_stamp(&stamp)?;
        let reply = handler.await;
        encode_reply(&(self.create_stamp(stamp.sender), reply))
    }

    /// Returns the handler's reply from that of [`Self::serve_request`].
    pub fn open_reply(&self, reply: Reply) -> Result<Bytes, ConsensusError> {
        let (stamp, reply): (ClockStamp, Reply) = decode_reply(reply)?;
        self.check_stamp(&stamp).and(reply)
    }
}
