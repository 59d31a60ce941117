//! What a replica leaves in its machine's memory, so that a restart of its process equals a pause.
//!
//! The record bounds all that the replica has granted or acknowledged, and no rollback of the disk
//! affects it. A disk that has reached these bounds needs no other floor. The record also continues
//! the replica's clock, with which `continuity` detects a snapshot that includes memory. See
//! `journal/restart-record.md`.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::codec::{decode, encode_stored};

use super::continuity::{Continuity, SavedClock};
use super::types::{LogId, Vote};
use crate::platform::VolatileStore;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Bounds {
    pub vote: Option<Vote>,
    pub log_id: Option<LogId>,
}

impl Bounds {
    pub fn covers(self, other: Self) -> bool {
        self.vote >= other.vote && self.log_id >= other.log_id
    }

    pub fn raise_to(self, other: Self) -> Self {
        let vote = if other.vote > self.vote { other.vote } else { self.vote };
        Self { vote, log_id: self.log_id.max(other.log_id) }
    }
}

#[derive(Serialize, Deserialize)]
struct Contents {
    bounds: Bounds,
    clock: SavedClock,
    /// The machine's uptime just before `clock` was read.
    uptime: Duration,
}

#[derive(Default)]
struct State {
    store: Option<Box<dyn VolatileStore>>,
    /// `None` while the replica does not know what it may have acknowledged.
    contents: Option<Contents>,
}

impl State {
    fn save_contents(&mut self) -> io::Result<()> {
        let Some(store) = &mut self.store else { return Ok(()) };
        store.save_bytes(&encode_stored(&self.contents)).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot write the restart record: {error}"))
        })
    }

    /// Returns `None` without a store, or after a discontinuity.
    fn create_contents(&self, bounds: Bounds, continuity: &Continuity) -> Option<Contents> {
        let uptime = self.store.as_ref()?.read_uptime();
        Some(Contents { bounds, clock: continuity.save_clock()?, uptime })
    }
}

/// Does nothing until it has a store.
#[derive(Default)]
pub(crate) struct RestartRecord(Mutex<State>);

impl RestartRecord {
    /// Takes over the record of the previous process, if `continuity` can resume its clock.
    pub(super) fn attach_store(&self, mut store: Box<dyn VolatileStore>, continuity: &Continuity) {
        let previous =
            store.load_bytes().and_then(|bytes| decode::<Option<Contents>>(&bytes).ok()?);
        let contents = previous.filter(|contents| {
            let gap = store.read_uptime().checked_sub(contents.uptime);
            gap.is_some_and(|gap| continuity.resume_clock(&contents.clock, gap))
        });
        *self.0.lock() = State { store: Some(store), contents };
    }

    /// Returns `None` unless the bounds are known and the clock has run without a discontinuity.
    pub(super) fn get_bounds(&self, continuity: &Continuity) -> Option<Bounds> {
        continuity.save_clock()?;
        Some(self.0.lock().contents.as_ref()?.bounds)
    }

    /// Call it with the floor and the stored state before Raft runs, and with `None` when the
    /// replica must repeat its floor.
    pub(super) fn set_bounds(
        &self,
        bounds: Option<Bounds>,
        continuity: &Continuity,
    ) -> io::Result<()> {
        let mut state = self.0.lock();
        state.contents = bounds.and_then(|bounds| state.create_contents(bounds, continuity));
        state.save_contents()
    }

    /// Call it after `synced` is on disk, and before Raft learns that.
    pub fn raise_bounds(&self, synced: Bounds) -> io::Result<()> {
        let mut state = self.0.lock();
        let Some(contents) = &mut state.contents else { return Ok(()) };
        contents.bounds = contents.bounds.raise_to(synced);
        state.save_contents()
    }

    /// Keeps the record from expiring, or erases it after a discontinuity.
    pub(super) fn refresh_clock(&self, continuity: &Continuity) -> io::Result<()> {
        let mut state = self.0.lock();
        let bounds = state.contents.as_ref().map(|contents| contents.bounds);
        state.contents = bounds.and_then(|bounds| state.create_contents(bounds, continuity));
        state.save_contents()
    }
}
