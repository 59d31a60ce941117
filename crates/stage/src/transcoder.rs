//! Joins the two halves of a job.

use std::sync::mpsc;

use trackmesh_protocol::stage::{StageJob, StagePicture};

use crate::decoder::DecoderBackend;
use crate::outputs::OutputSet;
use crate::source::Source;

pub struct Transcoder {
    source: Source,
    outputs: OutputSet,
}

impl Transcoder {
    pub fn new(backend: DecoderBackend) -> Self {
        Self { source: Source::new(backend), outputs: OutputSet::default() }
    }

    /// Returns the pictures that no later job can precede.
    pub fn process_job(&mut self, job: StageJob) -> anyhow::Result<Vec<StagePicture>> {
        self.outputs.encode_pictures(self.source.process_job(job))
    }

    /// Passes what `process_job` would return for each of `jobs` to `handle_result`, but decodes
    /// each job while another thread encodes the previous one. Ends at an error of either argument.
    pub fn process_jobs(
        self,
        jobs: impl Iterator<Item = anyhow::Result<StageJob>>,
        mut handle_result: impl FnMut(anyhow::Result<Vec<StagePicture>>) -> anyhow::Result<()> + Send,
    ) -> anyhow::Result<()> {
        let Self { mut source, mut outputs } = self;
        std::thread::scope(|scope| {
            let (sender, receiver) = mpsc::sync_channel(1);
            let encoder = scope.spawn(move || {
                receiver.iter().try_for_each(|it| handle_result(outputs.encode_pictures(it)))
            });
            for job in jobs {
                if sender.send(source.process_job(job?)).is_err() {
                    break;
                }
            }
            drop(sender);
            encoder.join().expect("an encoder panicked")
        })
    }
}
