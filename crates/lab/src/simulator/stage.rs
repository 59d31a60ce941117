//! The media stages of one host process.

use std::collections::BTreeMap;

use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::stage::{StageJob, StageResult};
use trackmesh_protocol::time::SessionTimestamp;

use crate::codec_model::CodecModel;

pub(super) struct FinishedJob {
    pub input: StreamId,
    pub timestamp: SessionTimestamp,
    pub result: StageResult,
    process_index: u32,
}

#[derive(Default)]
pub(super) struct SimulatedStages {
    models: BTreeMap<StreamId, CodecModel>,
    /// Counts the processes of the host.
    process_index: u32,
}

impl SimulatedStages {
    /// Returns the result of `job`, and the time at which the host gets it.
    pub fn submit_job(
        &mut self,
        now_us: i64,
        input: StreamId,
        job: &StageJob,
    ) -> (FinishedJob, i64) {
        let (result, time_us) = self.models.entry(input).or_default().process_job(now_us, job);
        let process_index = self.process_index;
        (FinishedJob { input, timestamp: job.timestamp, result, process_index }, time_us)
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
