//! Plays and records one machine's part of a workload, against nodes that were started by hand.
//!
//! Every machine expands the same scenario and seed, so the machines exchange only clock readings
//! and the start time.

mod machine_recorder;
mod node_supervisor;
mod reference_clock;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::task::JoinSet;
use trackmesh_checker::{HostIndex, RecordingWriter};
use trackmesh_client::{DirectorClient, HostClient};

use self::machine_recorder::MachineRecorder;
pub use self::node_supervisor::{SupervisedNode, list_manual_conditions};
pub(crate) use self::reference_clock::ReferenceClient;
pub use self::reference_clock::{
    serve_reference_clock, sleep_until_announced_start, wait_for_announced_start,
};
use crate::control_hosts::{ControlHosts, ROSTER_FILE_NAME, Roster, Shard};
use crate::playback::{self, Playback, Progress, ProgressCallback};
use crate::workload::{DRAIN_US, Workload};

/// Lets every part learn the announced start time and measure its clock offset.
const START_DELAY_US: i64 = 6_000_000;
const JOIN_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Finds a host by `HOST`, or by `SESSION.HOST` if `workload` has several sessions.
pub fn find_host(workload: &Workload, name: &str) -> anyhow::Result<HostIndex> {
    let index = (0..workload.hosts.len()).find(|&host| workload.format_node_name(host) == name);
    index.map(|index| index as HostIndex).with_context(|| {
        format!(
            "host={name:?} is not in the scenario, whose first host is {:?}",
            workload.format_node_name(0)
        )
    })
}

/// Has no timeout, because an operator may still be starting the hosts.
pub(crate) async fn wait_until_hosts_joined(
    client: &DirectorClient,
    sessions: impl Iterator<Item = &str>,
    on_progress: ProgressCallback,
) {
    for session in sessions {
        while let Err(error) = playback::check_hosts_joined(client, session).await {
            let message = format!("waiting for the hosts to join: {error:#}");
            on_progress(Progress { time_us: None, verbose: false, message });
            tokio::time::sleep(JOIN_POLL_INTERVAL).await;
        }
    }
}

/// Each method that consumes the player writes one recording file.
pub struct Player<'a> {
    workload: &'a Workload,
    output_directory: &'a Path,
    on_progress: ProgressCallback,
    machine: MachineRecorder,
}

impl<'a> Player<'a> {
    /// `reference` is the `HOST:PORT` of [`serve_reference_clock`].
    pub async fn connect(
        workload: &'a Workload,
        reference: &str,
        output_directory: &'a Path,
        on_progress: ProgressCallback,
    ) -> anyhow::Result<Self> {
        let has_pool = !workload.pool_machines.is_empty();
        anyhow::ensure!(
            !has_pool,
            "remove pool_machines, and run `trackmesh relay` on each machine"
        );
        let machine = MachineRecorder::connect(reference).await?;
        Ok(Self { workload, output_directory, on_progress, machine })
    }

    /// Creates the sessions, and writes `HOST.invitation` for each daemon host and the roster of
    /// the control hosts.
    pub async fn prepare_sessions(
        self,
        client: &DirectorClient,
        invitation_directory: &Path,
    ) -> anyhow::Result<()> {
        self.machine.record_clock_offset().await?;
        std::fs::create_dir_all(invitation_directory).with_context(|| {
            format!("cannot create invitation_directory={invitation_directory:?}")
        })?;
        let invitations =
            playback::create_sessions(self.workload, &self.machine.recorder, client).await?;
        let daemon_host_count = self.workload.count_daemon_hosts();
        if daemon_host_count < invitations.len() {
            let roster = Roster::new(self.workload, &invitations)?;
            roster.write_file(&invitation_directory.join(ROSTER_FILE_NAME))?;
        }
        for (host, invitation) in invitations[..daemon_host_count].iter().enumerate() {
            let file_name = format!("{}.invitation", self.workload.format_node_name(host));
            trackmesh_support::write_secret_file(
                &invitation_directory.join(file_name),
                &invitation.0,
            )?;
        }
        Ok(self.machine.recorder.take_recording().write(self.output_directory, "setup")?)
    }

    /// `start_at_us` is the time of the first frame on the reference clock. If it is `None`, this
    /// announces a time once all hosts have joined.
    pub async fn play_crew(
        self,
        client: &DirectorClient,
        start_at_us: Option<i64>,
    ) -> anyhow::Result<()> {
        client.get_manifest(&self.workload.sessions[0].name).await?;
        let start_at_us = match start_at_us {
            Some(start_at_us) => start_at_us,
            None => {
                let sessions = self.workload.sessions.iter();
                let sessions = sessions.filter(|session| session.start_us.is_none());
                let names = sessions.map(|session| session.name.as_str());
                wait_until_hosts_joined(client, names, self.on_progress).await;
                self.machine.announce_start(START_DELAY_US).await?
            }
        };
        self.play_clients("crew", start_at_us, |tasks, playback| {
            playback::spawn_crew_clients(tasks, playback, client)
        })
        .await
    }

    /// `start_at_us` yields the time of the first frame on the reference clock.
    pub async fn play_hosts(
        self,
        hosts: &[(HostIndex, HostClient)],
        start_at_us: impl Future<Output = anyhow::Result<i64>>,
    ) -> anyhow::Result<()> {
        let (first_host, _) = hosts.first().context("hosts is empty")?;
        for (host, client) in hosts {
            let name = self.workload.format_node_name(*host as usize);
            (client.get_status::<serde::de::IgnoredAny>().await)
                .with_context(|| format!("cannot use the API of host={name:?}"))?;
        }
        let file_stem = format!("hosts-{first_host}");
        self.play_clients(&file_stem, start_at_us.await?, |tasks, playback| {
            for (host, client) in hosts {
                playback::spawn_host_clients(tasks, playback, *host, client);
            }
        })
        .await
    }

    /// Starts the node at once, and kills it when the workload ends. `start_at_us` yields the time
    /// of the first frame on the reference clock.
    pub async fn supervise_node(
        self,
        mut supervised: SupervisedNode,
        start_at_us: impl Future<Output = anyhow::Result<i64>>,
    ) -> anyhow::Result<()> {
        if let Some(path) = &supervised.sent_bytes_file {
            node_supervisor::read_byte_counter(path)?;
        }
        let writer = RecordingWriter::create(self.output_directory, &supervised.node.name)?;
        supervised.node.start_process()?;
        let run_node = async {
            let playback = self.create_playback(start_at_us.await?).await?;
            node_supervisor::supervise_node(&playback, supervised).await
        };
        self.machine.write_records_during(writer, run_node).await
    }

    async fn create_playback(&self, start_at_us: i64) -> anyhow::Result<Arc<Playback>> {
        let start_us = start_at_us - self.machine.record_clock_offset().await?;
        let playback =
            Playback::new(self.workload, self.machine.recorder.clone(), start_us, self.on_progress);
        let elapsed_s = playback.get_workload_time_us() as f64 / 1e6;
        let start_at = start_at_us as f64 / 1e6;
        ensure!(
            elapsed_s < 0.0,
            "start_at={start_at} was {elapsed_s:.1} s ago on the reference clock"
        );
        playback.report_progress(format!("waiting until start_at={start_at}"));
        Ok(playback)
    }

    async fn play_clients(
        &self,
        file_stem: &str,
        start_at_us: i64,
        spawn_clients: impl FnOnce(&mut JoinSet<()>, &Arc<Playback>),
    ) -> anyhow::Result<()> {
        let playback = self.create_playback(start_at_us).await?;
        let writer = RecordingWriter::create(self.output_directory, file_stem)?;
        let run_clients = async {
            let mut tasks = JoinSet::new();
            spawn_clients(&mut tasks, &playback);
            playback.sleep_until(self.workload.end_us + DRAIN_US).await;
            tasks.shutdown().await;
            Ok(())
        };
        self.machine.write_records_during(writer, run_clients).await?;
        playback.report_progress(format!("recording saved in {}", self.output_directory.display()));
        Ok(())
    }
}

/// Runs the control hosts of `shard` until the roster's timeline ends, and writes one recording
/// file. `start_at_us` yields the workload's time 0 on the reference clock; hosts join before that.
pub async fn play_control_hosts(
    roster: Roster,
    shard: Shard,
    reference: &str,
    output_directory: &Path,
    start_at_us: impl Future<Output = anyhow::Result<i64>>,
) -> anyhow::Result<()> {
    trackmesh_support::raise_open_file_limit();
    let machine = MachineRecorder::connect(reference).await?;
    let offset_us = machine.record_clock_offset().await?;
    let writer = RecordingWriter::create(output_directory, &format!("control-{}", shard.index))?;
    let run_hosts = async {
        let hosts = ControlHosts::start(roster, shard, machine.recorder.clone());
        hosts.play_timeline(start_at_us.await? - offset_us).await;
        Ok(())
    };
    machine.write_records_during(writer, run_hosts).await
}
