//! Runs the media stage of each encoder's stream in a child process, and replaces one that fails.

use std::collections::{HashMap, VecDeque};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::BytesMut;
use futures_util::StreamExt;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStderr, Command};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tokio_util::codec::{Encoder, FramedRead, LengthDelimitedCodec};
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
/// Follows the timeout, because a host that resumes from a pause sees its timers before its pipes.
const GRACE_PERIOD: Duration = Duration::from_millis(100);
/// A process decodes one job while it encodes the previous one, and the third is in its pipe.
const PIPELINE_DEPTH: usize = 3;

/// Starts a process that answers a [`StageJob`] on standard input with a [`StageResult`].
#[derive(Clone, Debug)]
pub struct StageCommand {
    pub executable: PathBuf,
    pub arguments: Vec<String>,
}

pub struct StageSupervisor {
    command: Option<StageCommand>,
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
    pub fn new(command: Option<StageCommand>, calls: mpsc::Sender<Call>) -> Self {
        Self { command, calls, workers: HashMap::new() }
    }

    pub fn submit_job(&mut self, input: StreamId, job: Box<StageJob>) {
        let worker = self.workers.entry(input).or_insert_with(|| {
            let (sender, jobs) = mpsc::channel(MAX_STAGE_JOBS);
            let results = ResultSender {
                input,
                calls: self.calls.clone(),
                throttle: WarningThrottle::default(),
            };
            let worker = serve_jobs(self.command.clone(), jobs, results);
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

/// Passes each result to the core, and logs failures.
struct ResultSender {
    input: StreamId,
    calls: mpsc::Sender<Call>,
    throttle: WarningThrottle,
}

impl ResultSender {
    async fn send_result(&mut self, job: &StageJob, result: StageResult) {
        if let Err(reason) = &result
            && self.throttle.admit_warning()
        {
            tracing::warn!(reason, "the media stage failed; it restarts at the next keyframe");
        }
        let (input, timestamp) = (self.input, job.timestamp);
        let call: Call = Box::new(move |state, now| {
            state.core.handle_stage_result(now, input, timestamp, result)
        });
        // An error means that the host is ending.
        let _ = self.calls.send(call).await;
    }
}

async fn serve_jobs(
    command: Option<StageCommand>,
    mut jobs: mpsc::Receiver<Box<StageJob>>,
    mut results: ResultSender,
) {
    // The jobs that have no result, from the oldest.
    let mut pending = VecDeque::new();
    loop {
        if pending.is_empty() {
            let Some(job) = jobs.recv().await else { return };
            pending.push_back(job);
        }
        let served = async {
            ensure!(pending[0].is_idr, "its process has ended");
            let command = command.clone().context("this host has no stage_command")?;
            // On Windows, a start blocks its thread until the executable is loaded.
            let child = if cfg!(windows) {
                tokio::task::spawn_blocking(move || start_process(&command)).await??
            } else {
                start_process(&command)?
            };
            serve_process(child, &mut jobs, &mut pending, &mut results).await
        };
        if let Err(error) = served.await
            && let Some(job) = pending.pop_front()
        {
            results.send_result(&job, Err(format!("{error:#}"))).await;
        }
    }
}

/// Sends `pending` and further `jobs` to `child`. Kills it and returns if it fails, or if `jobs` ends.
/// An idle process stays, because a still picture can be the reference of a much later frame.
async fn serve_process(
    mut child: Child,
    jobs: &mut mpsc::Receiver<Box<StageJob>>,
    pending: &mut VecDeque<Box<StageJob>>,
    results: &mut ResultSender,
) -> anyhow::Result<()> {
    const ENDED: &str = "its process has ended";
    let (mut input, output) = child.stdin.take().zip(child.stdout.take()).context("no pipes")?;
    let mut codec = LengthDelimitedCodec::new();
    codec.set_max_frame_length(MAX_STAGE_MESSAGE_BYTES);
    let mut replies = FramedRead::new(output, codec.clone());
    let mut unsent_bytes = BytesMut::new();
    for job in pending.iter() {
        codec.encode(&encode_wire(job)[..], &mut unsent_bytes)?;
    }
    let (mut deadline, mut grace_deadline) = (Instant::now() + JOB_TIMEOUT, Instant::now());
    loop {
        tokio::select! {
            biased;
            reply = replies.next(), if !pending.is_empty() => {
                let result = decode(&reply.context(ENDED)?.context(ENDED)?)?;
                let job = pending.pop_front().expect("a job is pending");
                results.send_result(&job, result).await;
                deadline = Instant::now() + JOB_TIMEOUT;
            }
            _ = child.wait(), if pending.is_empty() => return Ok(()),
            written = input.write_buf(&mut unsent_bytes), if !unsent_bytes.is_empty() => {
                written.context(ENDED)?;
            }
            job = jobs.recv(), if pending.len() < PIPELINE_DEPTH => {
                let Some(job) = job else { return Ok(()) };
                if pending.is_empty() {
                    deadline = Instant::now() + JOB_TIMEOUT;
                }
                codec.encode(&encode_wire(&job)[..], &mut unsent_bytes)?;
                pending.push_back(job);
            }
            () = sleep_until(deadline), if !pending.is_empty() => {
                ensure!(deadline != grace_deadline, "its process did not answer within timeout={JOB_TIMEOUT:?}");
                grace_deadline = Instant::now() + GRACE_PERIOD;
                deadline = grace_deadline;
            }
        }
    }
}

fn start_process(StageCommand { executable, arguments }: &StageCommand) -> anyhow::Result<Child> {
    let mut command = Command::new(executable);
    command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command.kill_on_drop(true);
    #[cfg(unix)]
    command.arg0("trackmesh");
    #[cfg(windows)]
    {
        const BELOW_NORMAL_PRIORITY_CLASS: u32 = 0x4000;
        command.creation_flags(BELOW_NORMAL_PRIORITY_CLASS);
    }
    let mut child =
        command.spawn().with_context(|| format!("cannot start executable={executable:?}"))?;
    tracing::info!(pid = child.id(), "media stage started");
    tokio::spawn(log_lines(child.stderr.take().context("no pipes")?));
    Ok(child)
}

/// Logs which decoder a process uses, and its panics, until it ends.
async fn log_lines(stderr: ChildStderr) {
    let mut lines = BufReader::new(stderr).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        tracing::info!("media stage: {line}");
    }
}

#[cfg(all(test, unix))]
mod tests {
    use std::path::Path;

    use trackmesh_protocol::ids::TrackId;

    use super::*;

    const INPUT: StreamId = StreamId { track: TrackId(0), rendition: 0 };

    /// Creates a stage that logs its start, runs `prelude`, answers 200 jobs, and runs `command`.
    async fn create_stage(directory: &Path, prelude: &str, command: &str) -> StageCommand {
        let reply = encode_wire(&StageResult::Ok(Vec::new()));
        let replies = [&(reply.len() as u32).to_be_bytes(), &reply[..]].concat().repeat(200);
        std::fs::write(directory.join("replies"), replies).unwrap();
        let script = format!(
            "#!/bin/sh\ncd {directory:?}\necho >>starts\n{prelude}\ncat replies\n{command}"
        );
        std::fs::write(directory.join("script"), script).unwrap();
        // A file that this process has written may still be open in a concurrent fork.
        let mut install = Command::new("install");
        install.args(["script", "stage"]).current_dir(directory);
        assert!(install.status().await.unwrap().success());
        StageCommand { executable: directory.join("stage"), arguments: Vec::new() }
    }

    fn build_job(is_idr: bool) -> Box<StageJob> {
        Box::new(StageJob { is_idr, ..StageJob::default() })
    }

    #[tokio::test]
    async fn a_process_keeps_its_reference_pictures_through_an_idle_hour() {
        let directory = tempfile::tempdir().unwrap();
        let command = create_stage(directory.path(), "", "exec cat >/dev/null").await;
        let (calls, mut results) = mpsc::channel(1);
        let mut supervisor = StageSupervisor::new(Some(command), calls);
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
        let command =
            create_stage(directory.path(), "echo $$ >pid; head -c 1 >/dev/null", "").await;
        let (calls, mut results) = mpsc::channel(1);
        let mut supervisor = StageSupervisor::new(Some(command), calls);
        for start_count in 1..=2 {
            supervisor.submit_job(INPUT, build_job(true));
            assert!(results.recv().await.is_some());
            assert_eq!(std::fs::read(directory.path().join("starts")).unwrap().len(), start_count);
            // The process ends after its first job, and the supervisor reaps it.
            let pid = std::fs::read_to_string(directory.path().join("pid")).unwrap();
            while Path::new("/proc").join(pid.trim()).exists() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    }

    #[tokio::test]
    async fn a_process_gets_the_next_job_before_it_answers() {
        let directory = tempfile::tempdir().unwrap();
        let job = StageJob { payload: vec![0; 1 << 20], ..*build_job(true) };
        let script = format!("head -c {} >/dev/null; echo >>starts", 2 << 20);
        let command = create_stage(directory.path(), &script, "exec cat >/dev/null").await;
        let (calls, mut results) = mpsc::channel(1);
        let mut supervisor = StageSupervisor::new(Some(command), calls);
        (0..2).for_each(|_| supervisor.submit_job(INPUT, Box::new(job.clone())));
        assert!(results.recv().await.is_some());
        assert_eq!(
            std::fs::read(directory.path().join("starts")).unwrap(),
            b"

"
        );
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
