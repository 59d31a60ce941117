//! The `trackmesh lab play-control-hosts` processes of a run.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio_util::task::AbortOnDropHandle;
use trackmesh_checker::{Event, Recording};
use trackmesh_client::DirectorClient;
use trackmesh_protocol::keys::Secret;

use crate::cluster::{Launcher, Node};
use crate::control_hosts::{ROSTER_FILE_NAME, Roster};
use crate::distributed::serve_reference_clock;
use crate::playback::check_hosts_joined;
use crate::recorder::Recorder;
use crate::workload::Workload;

/// A shard has one thread, which this many hosts load to less than half.
const HOSTS_PER_SHARD: usize = 1000;
/// Each host applies every change of its session, whose cost grows with that session's hosts.
const HOST_PAIRS_PER_SHARD: usize = 30_000;
const START_FILE_NAME: &str = "control-hosts.start";
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct ControlShards {
    nodes: Vec<Node>,
    start_path: PathBuf,
    /// Outside the run's directory, in which `lab check` reads every recording file.
    recording_directory: tempfile::TempDir,
    _reference_clock: AbortOnDropHandle<std::io::Result<()>>,
}

impl ControlShards {
    /// Starts no process if `workload` has no control hosts. `invitations` is indexed by host.
    pub async fn start(
        workload: &Workload,
        launcher: &Launcher,
        invitations: &[Secret],
        site_director_urls: Vec<Vec<String>>,
    ) -> anyhow::Result<Self> {
        let [roster_path, start_path] =
            [ROSTER_FILE_NAME, START_FILE_NAME].map(|name| launcher.directory().join(name));
        let mut roster = Roster::new(workload, invitations)?;
        roster.site_director_urls = site_director_urls;
        roster.write_file(&roster_path)?;
        let recording_directory = tempfile::TempDir::with_prefix("trackmesh-shards-")?;
        let socket = tokio::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let host_count = workload.hosts.len() - workload.count_daemon_hosts();
        let sessions = &workload.sessions[workload.count_daemon_sessions()..];
        let pair_count: usize = sessions.iter().map(|session| session.hosts.len().pow(2)).sum();
        let shard_count =
            host_count.div_ceil(HOSTS_PER_SHARD).max(pair_count.div_ceil(HOST_PAIRS_PER_SHARD));
        let mut nodes = Vec::new();
        for index in 0..shard_count {
            let options = [
                ("roster-file", roster_path.display().to_string()),
                ("shard-index", index.to_string()),
                ("shard-count", shard_count.to_string()),
                ("reference", socket.local_addr()?.to_string()),
                ("record", recording_directory.path().display().to_string()),
                ("start-at-file", start_path.display().to_string()),
            ];
            let name = format!("control-hosts-{index}");
            let mut node = launcher.create_node(&name, &["lab", "play-control-hosts"], &options);
            node.start_process()?;
            nodes.push(node);
        }
        let reference_clock = AbortOnDropHandle::new(tokio::spawn(serve_reference_clock(socket)));
        Ok(Self { nodes, start_path, recording_directory, _reference_clock: reference_clock })
    }

    /// Waits until the plan of each control session without a start time has all its hosts.
    pub async fn wait_until_planned(
        &mut self,
        workload: &Workload,
        client: &DirectorClient,
    ) -> anyhow::Result<()> {
        let sessions = workload.sessions[workload.count_daemon_sessions()..].iter();
        for session in sessions.filter(|session| session.start_us.is_none()) {
            if let Some(node) = self.nodes.first_mut() {
                node.wait_until_ready(async || check_hosts_joined(client, &session.name).await)
                    .await?;
            }
        }
        Ok(())
    }

    /// `start_us` is the harness time of the workload's time 0.
    pub fn announce_start_time(&self, recorder: &Recorder, start_us: i64) -> anyhow::Result<()> {
        let unix_seconds = (start_us + recorder.clock.measure_unix_offset_us()) as f64 / 1e6;
        trackmesh_support::write_secret_file(&self.start_path, &unix_seconds.to_string())
    }

    /// Waits for the processes to exit, and adds their records to `recorder`.
    pub async fn import_recordings(&mut self, recorder: &Recorder) -> anyhow::Result<()> {
        if self.nodes.is_empty() {
            return Ok(());
        }
        for node in &mut self.nodes {
            let status = tokio::time::timeout(EXIT_TIMEOUT, wait_for_exit(node)).await;
            let status = status.with_context(|| node.describe_failure("does not exit"))?;
            ensure!(status.success(), node.describe_failure(&format!("ended with {status}")));
        }
        let unix_offset_us = recorder.clock.measure_unix_offset_us();
        for mut record in Recording::read(self.recording_directory.path())?.records {
            if let Event::ClockMeasured { offset_us, .. } = &mut record.event {
                *offset_us = 0;
            }
            recorder.record_event_at(record.time_us - unix_offset_us, record.event);
        }
        Ok(())
    }
}

async fn wait_for_exit(node: &mut Node) -> std::process::ExitStatus {
    loop {
        if let Some(status) = node.poll_exit() {
            return status;
        }
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
    }
}
