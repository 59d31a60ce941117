//! The media stages of one host process.

use std::collections::BTreeMap;

use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::stage::{StageJob, StageResult};
use trackmesh_protocol::time::SessionTimestamp;

use crate::codec_model::CodecModel;
use crate::fault::FaultKind;

pub(super) struct FinishedJob {
    pub input: StreamId,
    pub timestamp: SessionTimestamp,
    pub result: StageResult,
    process_index: u32,
    /// On the stages' clock.
    finished_us: i64,
}

#[derive(Default)]
pub(super) struct SimulatedStages {
    models: BTreeMap<StreamId, CodecModel>,
    /// Counts the processes of the host.
    process_index: u32,
    /// The total of the pauses that have ended, which the stages' clock excludes.
    paused_us: i64,
    paused_since_us: Option<i64>,
    slowdown: Option<f64>,
}

impl SimulatedStages {
    /// Takes the active faults of the machine after each change.
    pub fn apply_faults(&mut self, now_us: i64, faults: &[FaultKind]) {
        self.paused_us = now_us - self.read_clock_us(now_us);
        self.paused_since_us = faults.contains(&FaultKind::StagePause).then_some(now_us);
        let factors = faults.iter().filter_map(|kind| match kind {
            FaultKind::StageSlowdown(factor) => Some(*factor),
            _ => None,
        });
        self.slowdown = factors.reduce(f64::max);
    }

    fn read_clock_us(&self, now_us: i64) -> i64 {
        self.paused_since_us.unwrap_or(now_us) - self.paused_us
    }

    pub fn submit_job(&mut self, now_us: i64, input: StreamId, job: &StageJob) -> FinishedJob {
        let (clock_us, process_index) = (self.read_clock_us(now_us), self.process_index);
        let model = self.models.entry(input).or_default();
        model.slowdown = self.slowdown;
        let (result, finished_us) = model.process_job(clock_us, job);
        FinishedJob { input, timestamp: job.timestamp, result, process_index, finished_us }
    }

    /// Returns how long the stage must still run until the host gets the result of `job`.
    pub fn compute_remaining_us(&self, now_us: i64, job: &FinishedJob) -> i64 {
        job.finished_us - self.read_clock_us(now_us)
    }

    /// Ends the stages with the host's process.
    pub fn end_stages(&mut self) {
        self.models.clear();
        self.process_index += 1;
    }

    pub fn is_current(&self, job: &FinishedJob) -> bool {
        job.process_index == self.process_index
    }
}
