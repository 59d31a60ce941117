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
    // An idle process stays, because a still picture can be the reference of a much later frame.
    while let Some(job) = jobs.recv().await {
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
    process.take_if(|child| !matches!(child.try_wait(), Ok(None)));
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

#[cfg(all(test, unix))]
mod tests {
    use trackmesh_protocol::ids::TrackId;

    use super::*;

    const INPUT: StreamId = StreamId { track: TrackId(0), rendition: 0 };

    /// Creates a stage that logs its start, answers 200 jobs, and then runs `command`.
    async fn create_stage(directory: &Path, command: &str) -> PathBuf {
        let reply = encode_wire(&StageResult::Ok(Vec::new()));
        let replies = [&(reply.len() as u32).to_be_bytes(), &reply[..]].concat().repeat(200);
        std::fs::write(directory.join("replies"), replies).unwrap();
        let script = format!("#!/bin/sh\ncd {directory:?}\necho >>starts\ncat replies\n{command}");
        std::fs::write(directory.join("script"), script).unwrap();
        // A file that this process has written may still be open in a concurrent fork.
        let mut install = Command::new("install");
        install.args(["script", "stage"]).current_dir(directory);
        assert!(install.status().await.unwrap().success());
        directory.join("stage")
    }

    fn build_job(is_idr: bool) -> Box<StageJob> {
        Box::new(StageJob { is_idr, ..StageJob::default() })
    }

    #[tokio::test]
    async fn a_process_keeps_its_reference_pictures_through_an_idle_hour() {
        let directory = tempfile::tempdir().unwrap();
        let executable = create_stage(directory.path(), "exec cat >/dev/null").await;
        let (calls, mut results) = mpsc::channel(1);
        let mut supervisor = StageSupervisor::new(Some(executable), calls);
        for _ in 0..2 {
            supervisor.submit_job(INPUT, build_job(true));
            assert!(results.recv().await.is_some());
            tokio::time::pause();
            tokio::time::sleep(Duration::from_secs(3600)).await;
            tokio::time::resume();
        }
        assert_eq!(std::fs::read(directory.path().join("starts")).unwrap(), b"\n");
    }

    #[tokio::test]
    async fn an_idr_picture_replaces_a_process_that_ended_between_jobs() {
        let directory = tempfile::tempdir().unwrap();
        let executable = create_stage(directory.path(), "exec cat >/dev/null").await;
        let mut child = start_process(&executable).unwrap();
        let input = child.stdin.take();
        child.kill().await.unwrap();
        child.stdin = input;
        run_job(Some(&executable), &mut Some(child), &build_job(true)).await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn only_an_idr_picture_follows_a_dropped_job() {
        let (calls, mut results) = mpsc::channel(1);
        let mut supervisor = StageSupervisor::new(None, calls);
        (0..=MAX_STAGE_JOBS).for_each(|_| supervisor.submit_job(INPUT, build_job(false)));
        for _ in 0..MAX_STAGE_JOBS {
            assert!(results.recv().await.is_some());
        }
        for (is_idr, expected_length) in [(false, 0), (true, 1), (false, 2)] {
            supervisor.submit_job(INPUT, build_job(is_idr));
            assert_eq!(
                MAX_STAGE_JOBS - supervisor.workers[&INPUT].jobs.capacity(),
                expected_length
            );
        }
    }
}
