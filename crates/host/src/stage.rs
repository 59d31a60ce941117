//! Runs the media stage of each encoder's stream in a child process, and replaces one that fails.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use trackmesh_host_core::MAX_STAGE_JOBS;
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::stage::{MAX_STAGE_MESSAGE_BYTES, StageJob, StageResult};
use trackmesh_support::WarningThrottle;

use crate::driver::Call;

/// A process that takes longer for one job is killed.
const JOB_TIMEOUT: Duration = Duration::from_secs(2);
/// A process without a job for this long is ended. It exceeds the frame interval of any encoder.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

pub struct StageSupervisor {
    executable: Option<PathBuf>,
    calls: mpsc::Sender<Call>,
    workers: HashMap<StreamId, Worker>,
}

struct Worker {
    jobs: mpsc::Sender<Box<StageJob>>,
    /// A job was dropped, so the process lacks a reference until the next IDR picture.
    awaits_idr: bool,
    _task: AbortOnDropHandle<()>,
}

impl StageSupervisor {
    pub fn new(executable: Option<PathBuf>, calls: mpsc::Sender<Call>) -> Self {
        Self { executable, calls, workers: HashMap::new() }
    }

    pub fn submit_job(&mut self, input: StreamId, job: Box<StageJob>) {
        let worker = self.workers.entry(input).or_insert_with(|| {
            let (sender, jobs) = mpsc::channel(MAX_STAGE_JOBS);
            let worker = serve_jobs(self.executable.clone(), input, jobs, self.calls.clone());
            Worker {
                jobs: sender,
                awaits_idr: false,
                _task: AbortOnDropHandle::new(tokio::spawn(worker)),
            }
        });
        worker.awaits_idr = worker.awaits_idr && !job.is_idr || worker.jobs.try_send(job).is_err();
        if worker.awaits_idr {
            tracing::debug!(?input, "job dropped, because the queue of the media stage was full");
        }
    }

    /// Ends the processes of the tracks that have left `manifest`.
    pub fn retain_tracks(&mut self, manifest: &Manifest) {
        self.workers.retain(|input, _| manifest.tracks.contains_key(&input.track));
    }
}

async fn serve_jobs(
    executable: Option<PathBuf>,
    input: StreamId,
    mut jobs: mpsc::Receiver<Box<StageJob>>,
    calls: mpsc::Sender<Call>,
) {
    let mut process = None;
    let mut throttle = WarningThrottle::default();
    loop {
        let job = match timeout(IDLE_TIMEOUT, jobs.recv()).await {
            Ok(Some(job)) => job,
            Ok(None) => return,
            Err(_elapsed) => {
                process = None;
                continue;
            }
        };
        let result = run_job(executable.as_deref(), &mut process, &job)
            .await
            .unwrap_or_else(|error| Err(format!("{error:#}")));
        if let Err(reason) = &result
            && throttle.admit_warning()
        {
            tracing::warn!(reason, "the media stage failed; it restarts at the next keyframe");
        }
        let timestamp = job.timestamp;
        let call: Call = Box::new(move |state, now| {
            state.core.handle_stage_result(now, input, timestamp, result)
        });
        if calls.send(call).await.is_err() {
            return;
        }
    }
}

/// Kills `process` if it returns an error.
async fn run_job(
    executable: Option<&Path>,
    process: &mut Option<Child>,
    job: &StageJob,
) -> anyhow::Result<StageResult> {
    let mut child = match process.take() {
        Some(child) => child,
        None => {
            ensure!(job.is_idr, "its process has ended");
            start_process(executable.context("this host has no stage_executable")?)?
        }
    };
    let result = timeout(JOB_TIMEOUT, exchange_messages(&mut child, job))
        .await
        .with_context(|| format!("its process did not answer within timeout={JOB_TIMEOUT:?}"))?
        .context("its process has ended")?;
    *process = Some(child);
    Ok(result)
}

fn start_process(executable: &Path) -> anyhow::Result<Child> {
    let mut command = Command::new(executable);
    command.arg("stage").stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
    #[cfg(unix)]
    command.arg0("trackmesh");
    #[cfg(windows)]
    {
        const BELOW_NORMAL_PRIORITY_CLASS: u32 = 0x4000;
        command.creation_flags(BELOW_NORMAL_PRIORITY_CLASS);
    }
    let child =
        command.spawn().with_context(|| format!("cannot start executable={executable:?}"))?;
    tracing::info!(pid = child.id(), "media stage started");
    Ok(child)
}

async fn exchange_messages(child: &mut Child, job: &StageJob) -> anyhow::Result<StageResult> {
    let (input, output) = child.stdin.as_mut().zip(child.stdout.as_mut()).context("no pipes")?;
    let message = encode_wire(job);
    input.write_all(&[&u32::try_from(message.len())?.to_be_bytes(), &message[..]].concat()).await?;
    input.flush().await?;
    let length = output.read_u32().await? as usize;
    ensure!(length <= MAX_STAGE_MESSAGE_BYTES, "result length={length} exceeds the limit");
    let mut reply = vec![0; length];
    output.read_exact(&mut reply).await?;
    Ok(decode(&reply)?)
}
