//! Plays and records one machine's part of a workload, against nodes that were started by hand.
//!
//! Every machine expands the same scenario and seed, so the machines exchange only clock readings.

mod reference_clock;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::task::JoinSet;
use trackmesh_checker::{Event, HostIndex, RecordingWriter};
use trackmesh_client::{DirectorClient, HostClient};

use self::reference_clock::ReferenceClient;
pub use self::reference_clock::serve_reference_clock;
use crate::playback::{self, Playback, ProgressCallback, format_node_name};
use crate::recorder::{HarnessClock, Recorder};
use crate::workload::{DRAIN_US, Workload};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);

/// Finds a host by `HOST`, or by `SESSION.HOST` if `workload` has several sessions.
pub fn find_host(workload: &Workload, name: &str) -> anyhow::Result<HostIndex> {
    let index = (0..workload.hosts.len()).find(|&host| format_node_name(workload, host) == name);
    index.map(|index| index as HostIndex).with_context(|| {
        format!(
            "host={name:?} is not in the scenario, whose first host is {:?}",
            format_node_name(workload, 0)
        )
    })
}

/// Each method that consumes the player writes one recording file.
pub struct Player<'a> {
    workload: &'a Workload,
    output_directory: &'a Path,
    on_progress: ProgressCallback,
    recorder: Recorder,
    reference: ReferenceClient,
}

impl<'a> Player<'a> {
    /// `reference` is the `HOST:PORT` of [`serve_reference_clock`].
    pub async fn connect(
        workload: &'a Workload,
        reference: &str,
        output_directory: &'a Path,
        on_progress: ProgressCallback,
    ) -> anyhow::Result<Self> {
        let recorder = Recorder::new(HarnessClock::start());
        let reference = ReferenceClient::connect(reference, recorder.clock).await?;
        Ok(Self { workload, output_directory, on_progress, recorder, reference })
    }

    /// Creates the sessions, and writes `HOST.invitation` for each host.
    pub async fn prepare_sessions(
        self,
        client: &DirectorClient,
        invitation_directory: &Path,
    ) -> anyhow::Result<()> {
        self.record_clock_offset().await?;
        std::fs::create_dir_all(invitation_directory).with_context(|| {
            format!("cannot create invitation_directory={invitation_directory:?}")
        })?;
        let invitations = playback::create_sessions(self.workload, &self.recorder, client).await?;
        for (host, invitation) in invitations.iter().enumerate() {
            let file_name = format!("{}.invitation", format_node_name(self.workload, host));
            trackmesh_support::write_secret_file(
                &invitation_directory.join(file_name),
                &invitation.0,
            )?;
        }
        Ok(self.recorder.take_recording().write(self.output_directory, "setup")?)
    }

    /// `start_at_us` is the time of the first frame on the reference clock.
    pub async fn play_crew(self, client: &DirectorClient, start_at_us: i64) -> anyhow::Result<()> {
        client.get_manifest(&self.workload.sessions[0].name).await?;
        self.play_clients("crew", start_at_us, |tasks, playback| {
            playback::spawn_crew_clients(tasks, playback, client)
        })
        .await
    }

    /// `start_at_us` is the time of the first frame on the reference clock.
    pub async fn play_hosts(
        self,
        hosts: &[(HostIndex, HostClient)],
        start_at_us: i64,
    ) -> anyhow::Result<()> {
        let (first_host, _) = hosts.first().context("hosts is empty")?;
        for (host, client) in hosts {
            let name = format_node_name(self.workload, *host as usize);
            (client.get_status::<serde::de::IgnoredAny>().await)
                .with_context(|| format!("cannot use the API of host={name:?}"))?;
        }
        let file_stem = format!("hosts-{first_host}");
        self.play_clients(&file_stem, start_at_us, |tasks, playback| {
            for (host, client) in hosts {
                playback::spawn_host_clients(tasks, playback, *host, client);
            }
        })
        .await
    }

    async fn play_clients(
        &self,
        file_stem: &str,
        start_at_us: i64,
        spawn_clients: impl FnOnce(&mut JoinSet<()>, &Arc<Playback>),
    ) -> anyhow::Result<()> {
        let start_us = start_at_us - self.record_clock_offset().await?;
        let playback =
            Playback::new(self.workload, self.recorder.clone(), start_us, self.on_progress);
        let elapsed_s = playback.get_workload_time_us() as f64 / 1e6;
        ensure!(
            elapsed_s < 0.0,
            "start_at={} was {elapsed_s:.1} s ago on the reference clock",
            start_at_us as f64 / 1e6
        );
        playback.report_progress("waiting for the start time".to_owned());

        let mut writer = RecordingWriter::create(self.output_directory, file_stem)?;
        let mut tasks = JoinSet::new();
        spawn_clients(&mut tasks, &playback);
        tokio::select! {
            () = playback.sleep_until(self.workload.end_us + DRAIN_US) => {}
            result = self.write_periodically(&mut writer) => result?,
        }
        tasks.shutdown().await;
        self.write_records(&mut writer)?;
        writer.finish()?;
        playback.report_progress(format!("recording saved in {}", self.output_directory.display()));
        Ok(())
    }

    async fn write_periodically(&self, writer: &mut RecordingWriter) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(MEASUREMENT_INTERVAL).await;
            // A network fault may make the reference unreachable; the checker interpolates.
            if let Err(error) = self.record_clock_offset().await {
                tracing::warn!(%error, "clock offset not measured");
            }
            self.write_records(writer)?;
        }
    }

    fn write_records(&self, writer: &mut RecordingWriter) -> anyhow::Result<()> {
        let records = self.recorder.take_recording().records;
        Ok(records.iter().try_for_each(|record| writer.write_record(record))?)
    }

    /// Returns the reference time minus the local harness time.
    async fn record_clock_offset(&self) -> anyhow::Result<i64> {
        let sample = self.reference.measure_offset().await?;
        let (offset_us, error_us) = (sample.offset_us, sample.error_us as u32);
        self.recorder.record_event(Event::ClockMeasured { offset_us, error_us });
        Ok(offset_us)
    }
}
