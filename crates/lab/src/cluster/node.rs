//! One child process with its command line and log file.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use trackmesh_checker::{Event, Process};

use super::operating_system::{self, ResourceUsage, Signal};
use crate::fault::{FaultKind, Phase};
use crate::machine::MachineCondition;
use crate::recorder::Recorder;

pub(super) const EMULATION_COMMAND: [&str; 2] = ["lab", "run-node"];
const LOG_TAIL_LINE_COUNT: usize = 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Dropping the node kills its process.
pub struct Node {
    pub name: String,
    /// Starts the node, also after it has exited.
    pub argv: Vec<String>,
    pub log_path: PathBuf,
    /// `None` unless `argv` runs `trackmesh lab run-node`.
    machine: Option<MachineCondition>,
    /// Whether `argv[0]` is `trackmesh`, whose `lab exec` then binds the process to its parent.
    /// That avoids a fork, which stalls the network emulator while the page tables are copied.
    pub(super) uses_exec_command: bool,
    child: Option<Child>,
}

impl Node {
    pub fn new(name: &str, argv: Vec<String>, log_directory: &Path) -> Self {
        let log_path = log_directory.join(format!("{name}.log"));
        let is_emulated = argv.windows(2).any(|words| words == EMULATION_COMMAND);
        Self {
            name: name.to_owned(),
            argv,
            log_path,
            machine: is_emulated.then(Default::default),
            uses_exec_command: false,
            child: None,
        }
    }

    /// Starts the process, after killing the previous one. The process ends with the calling
    /// thread, so do not call this in `spawn_blocking`.
    pub fn start_process(&mut self) -> anyhow::Result<()> {
        self.kill_process();
        let log = File::options().create(true).append(true).open(&self.log_path);
        let log = log.with_context(|| format!("cannot open log_path={:?}", self.log_path))?;
        let mut command = Command::new(&self.argv[0]);
        let parent_pid = std::process::id();
        if self.uses_exec_command {
            command.args(["lab", "exec", &parent_pid.to_string(), "--", &self.argv[0]]);
        } else {
            operating_system::bind_to_parent_lifetime(&mut command, parent_pid);
        }
        let stdin = if self.machine.is_some() { Stdio::piped() } else { Stdio::null() };
        command.args(&self.argv[1..]).stdin(stdin).stdout(log.try_clone()?).stderr(log);
        // The user's settings for another cluster must not reach this node.
        for name in std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
            if name.starts_with("TRACKMESH_") && !name.starts_with("TRACKMESH_LOG") {
                command.env_remove(name);
            }
        }
        let child = operating_system::isolate_process_group(&mut command).spawn();
        self.child = Some(child.with_context(|| format!("cannot start argv={:?}", self.argv))?);
        self.send_machine_condition()
    }

    pub(crate) fn has_emulated_machine(&self) -> bool {
        self.machine.is_some()
    }

    /// Changes the clock or disk of the running process and of its successors.
    pub(crate) fn update_machine(
        &mut self,
        update: impl FnOnce(&mut MachineCondition),
    ) -> anyhow::Result<()> {
        let describe_failure = || format!("node={} has no emulated clock or disk", self.name);
        update(self.machine.as_mut().with_context(describe_failure)?);
        self.send_machine_condition()
    }

    fn send_machine_condition(&mut self) -> anyhow::Result<()> {
        let Some(stdin) = self.child.as_mut().and_then(|child| child.stdin.as_mut()) else {
            return Ok(());
        };
        match stdin.write_all((serde_json::to_string(&self.machine)? + "\n").as_bytes()) {
            // The process has exited, which `poll_exit` reports.
            Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
            result => result.with_context(|| format!("cannot write to node={}", self.name)),
        }
    }

    /// Kills the process, if any, and waits for it to exit.
    pub fn kill_process(&mut self) {
        if let Some(mut child) = self.child.take()
            && let Err(error) = child.kill().and_then(|()| child.wait())
        {
            tracing::warn!(node = self.name, %error, "cannot kill the process");
        }
    }

    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Has no effect if the process has exited.
    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        self.pid()
            .map_or(Ok(()), |pid| operating_system::send_signal(pid, signal))
            .with_context(|| format!("cannot send signal={signal:?} to node={}", self.name))
    }

    /// Applies the part of a fault that needs neither a proxy nor a change of files.
    pub fn apply_fault(&mut self, kind: FaultKind, phase: Phase) -> anyhow::Result<()> {
        use FaultKind::*;
        match (kind, phase) {
            (Crash | DirectorCrash | DirectorDiskLoss | DirectorDiskRollback, Phase::Start) => {
                self.kill_process()
            }
            (Hang | Pause | DirectorPause, Phase::Start) => self.send_signal(Signal::Stop)?,
            (Leave, Phase::Start) => self.send_signal(Signal::Terminate)?,
            (Pause | DirectorPause, Phase::End) => self.send_signal(Signal::Continue)?,
            (Crash | Hang | Leave | DirectorCrash, Phase::End) => self.start_process()?,
            (ClockStepMs(step_ms), Phase::Start) => self.step_clock(step_ms.into())?,
            (DirectorClockStepMs(step_ms), Phase::Start) => self.step_clock(step_ms.into())?,
            (DirectorDiskFull, _) => {
                self.apply_disk_fault(phase, |machine| &mut machine.is_disk_full)?
            }
            (DirectorPowerLoss, _) => {
                self.apply_disk_fault(phase, |machine| &mut machine.is_losing_power)?
            }
            _ => {}
        }
        Ok(())
    }

    fn step_clock(&mut self, step_ms: i64) -> anyhow::Result<()> {
        self.update_machine(|machine| machine.clock_offset_us += step_ms * 1000)
    }

    /// Sets the flag for the duration of the fault, and restarts the process at its end.
    fn apply_disk_fault(
        &mut self,
        phase: Phase,
        select_flag: fn(&mut MachineCondition) -> &mut bool,
    ) -> anyhow::Result<()> {
        if phase == Phase::Start {
            return self.update_machine(|machine| *select_flag(machine) = true);
        }
        self.kill_process();
        self.update_machine(|machine| *select_flag(machine) = false)?;
        self.start_process()
    }

    /// An exit invalidates the run, unless `may_leave` is true and the exit status is 0. A node
    /// that exits with status 1 on a full disk is restarted, as by a service manager.
    pub(crate) fn record_usage_or_exit(
        &mut self,
        recorder: &Recorder,
        process: Process,
        may_leave: bool,
    ) {
        if let Some(status) = self.poll_exit() {
            if status.code() == Some(1) && self.machine.is_some_and(|machine| machine.is_disk_full)
            {
                self.start_process()
                    .unwrap_or_else(|error| recorder.record_error(format!("{error:#}")));
            } else if !(may_leave && status.success()) {
                recorder.record_error(self.describe_failure(&format!("ended with {status}")));
            }
        } else if let Some(ResourceUsage { cpu_us, rss_bytes }) = self.read_resource_usage() {
            recorder.record_event(Event::ResourceUsage { process, cpu_us, rss_bytes });
        }
    }

    pub fn read_resource_usage(&self) -> Option<ResourceUsage> {
        operating_system::read_resource_usage(self.pid()?)
    }

    /// Reaps the process if it has exited, and returns its status once.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some(status)
    }

    /// Returns `reason` with the node's name and the end of its log.
    pub fn describe_failure(&self, reason: &str) -> String {
        let log = std::fs::read(&self.log_path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n  ");
        format!("node={} {reason}; its log ends with:\n  {tail}", self.name)
    }

    /// Repeats `probe` until it succeeds. Fails with the node's log if the process exits first.
    pub async fn wait_until_ready<T>(
        &mut self,
        probe: impl AsyncFn() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            let error = match probe().await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            if let Some(status) = self.poll_exit() {
                bail!(self.describe_failure(&format!("ended during start-up with {status}")));
            }
            if Instant::now() > deadline {
                let reason = format!("is not ready after {START_TIMEOUT:?}: {error:#}");
                bail!(self.describe_failure(&reason));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Runs a short command to its end. Fails with the node's log unless the exit status is 0.
    pub fn run_to_completion(mut self) -> anyhow::Result<()> {
        self.start_process()?;
        let status = self.child.take().expect("the process was started").wait()?;
        if !status.success() {
            bail!(self.describe_failure(&format!("ended with {status}")));
        }
        Ok(())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill_process();
    }
}
