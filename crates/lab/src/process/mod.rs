//! The process engine: plays a workload on real director and host processes.

mod control_shards;
mod deployment;
mod faults;
mod media_network;
mod pool;
mod replica_network;
mod report;
mod shared_group;
mod site_proxies;
mod supervisor;
mod trace_import;

use std::cell::Cell;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::task::JoinSet;
use trackmesh_checker::Recording;

use self::deployment::Deployment;
pub use self::media_network::MediaNetwork;
pub use self::report::HarnessReport;
pub use self::shared_group::SharedGroup;
use self::supervisor::Supervisor;
use crate::cluster::{HostNode, Launcher};
use crate::playback::{
    Playback, Progress, ProgressCallback, spawn_crew_clients, spawn_host_clients,
};
use crate::recorder::{HarnessClock, Recorder};
use crate::workload::Workload;

/// Time for the clients to connect before the first frame.
const START_DELAY_US: i64 = 500_000;
pub const HOSTS_PER_CLIENT_THREAD: usize = 10;
/// Keeps a thread's CPU demand near a host's, so that a fair scheduler does not starve it.
pub const HOSTS_PER_EMULATOR_THREAD: usize = 4;
/// Small runs get one emulator thread per host, up to this count, because a busy machine starves a
/// thread that serves several.
const MAX_DEDICATED_EMULATOR_THREADS: usize = 10;

pub struct ProcessOptions {
    /// The `trackmesh` binary.
    pub executable: PathBuf,
    /// Receives a subdirectory with the nodes' data, logs and traces.
    pub directory: PathBuf,
    /// Whether hosts write traces. Implied by a gate or goal on duplicates, which only traces show.
    pub trace: bool,
    /// Whether the hosts keep publishing, unrecorded, from the end of the workload until a signal.
    pub keep_running: bool,
    /// If `None`, the engine starts its own replicas.
    pub shared_group: Option<SharedGroup>,
    pub on_progress: ProgressCallback,
}

/// Plays `workload` in real time. Fails on SIGINT or SIGTERM. All nodes have exited on return.
pub fn run_workload(
    workload: &Workload,
    options: &ProcessOptions,
) -> anyhow::Result<(Recording, HarnessReport)> {
    faults::validate_workload(workload)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(count_worker_threads(workload, HOSTS_PER_CLIENT_THREAD))
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let expects_signal = Cell::new(false);
        let signal = trackmesh_support::wait_for_shutdown_signal()?;
        tokio::select! {
            false = async { signal.await; expects_signal.get() } => anyhow::bail!("the run was interrupted"),
            result = play_workload(workload, options, &expects_signal) => result,
        }
    })
}

async fn play_workload(
    workload: &Workload,
    options: &ProcessOptions,
    expects_signal: &Cell<bool>,
) -> anyhow::Result<(Recording, HarnessReport)> {
    let report_setup =
        |message| (options.on_progress)(Progress { time_us: None, verbose: false, message });
    let unsupported_conditions = faults::list_unsupported_conditions(workload);
    let mut thresholds = workload.criteria.gates.iter().chain(&workload.criteria.goals);
    let traced =
        options.trace || thresholds.any(|threshold| threshold.metric.ends_with("_duplicates"));

    let shared_group = options.shared_group.as_ref();
    let replica_count = if shared_group.is_some() { 0 } else { workload.replica_count };
    let host_count = workload.count_daemon_hosts();
    report_setup(format!("starting {replica_count} director and {host_count} host processes"));
    if host_count < workload.hosts.len() {
        report_setup(format!("starting {} control hosts", workload.hosts.len() - host_count));
    }
    let recorder = Recorder::new(HarnessClock::start());
    let launcher = Launcher::create(&options.executable, &options.directory)?;
    let mut deployment =
        Deployment::start(workload, &launcher, &recorder, traced, shared_group).await?;
    deployment.wait_for_plans(workload).await?;
    deployment.prepare_faults(workload)?;
    let (track_count, duration_s) = (workload.tracks.len(), workload.end_us / 1_000_000);
    report_setup(format!("all hosts joined; playing {track_count} tracks for {duration_s} s"));
    let start_us = match shared_group {
        Some(group) => {
            let client = &deployment.directors.client;
            group.agree_on_start_time(recorder.clock, client, options.on_progress).await?
        }
        None => {
            report_setup(format!("crew console: {}", deployment.directors.format_console_url()));
            recorder.clock.now_us() + START_DELAY_US
        }
    };
    deployment.control_shards.announce_start_time(&recorder, start_us)?;
    deployment.media_network.schedule_late_broadcasts(workload, start_us);
    let playback = Playback::new(workload, recorder.clone(), start_us, options.on_progress);
    let mut clients = JoinSet::new();
    spawn_crew_clients(&mut clients, &playback, &deployment.directors.client);
    for (host, index) in deployment.hosts.iter().zip(0..) {
        spawn_host_clients(&mut clients, &playback, index, &host.client);
    }
    Supervisor::new(&playback, &mut deployment).run_timeline().await?;
    deployment.media_network.record_broadcasts(&recorder);
    let mut recording = None;
    if options.keep_running {
        if let Some(host) = deployment.hosts.iter().find(|host| host.node.pid().is_some()) {
            let HostNode { node, api_url, token, .. } = host;
            report_setup(format!(
                "what {} broadcasts: {api_url}/compositor?token={}",
                node.name, token.0
            ));
        }
        report_setup("the show continues; press Ctrl-C to end it and see the verdict".to_owned());
        expects_signal.set(true);
        recording = Some(continue_unrecorded(&deployment.media_network, &recorder).await?);
    }
    clients.shutdown().await;

    deployment.record_plan_rejections(&recorder)?;
    let pool_machines = deployment.describe_pool_machines().await;
    let emulator = deployment.udp_proxy.stop_forwarding()?;
    deployment.hosts.iter_mut().for_each(|host| host.node.kill_process());
    deployment.control_shards.import_recordings(&recorder).await?;
    deployment.media_network.record_wire_bytes(&recorder);
    trace_import::import_traces(workload, &deployment.hosts, &recorder)?;
    let mut recording = recording.unwrap_or_else(|| recorder.take_recording());
    recording.records.iter_mut().for_each(|record| record.time_us -= start_us);
    recording.records.sort_by_key(|record| record.time_us);
    let capture_lateness_max_ms =
        playback.max_capture_lateness_us.load(Ordering::Relaxed) as f64 / 1e3;
    Ok((
        recording,
        HarnessReport {
            emulator,
            capture_lateness_max_ms,
            traced,
            unsupported_conditions,
            pool_machines,
        },
    ))
}

/// Discards new records until SIGINT or SIGTERM, so that memory stays bounded.
async fn continue_unrecorded(
    network: &MediaNetwork,
    recorder: &Recorder,
) -> anyhow::Result<Recording> {
    network.record_wire_bytes(recorder);
    let recording = recorder.take_recording();
    let mut signal = pin!(trackmesh_support::wait_for_shutdown_signal()?);
    while tokio::time::timeout(Duration::from_secs(1), &mut signal).await.is_err() {
        network.record_broadcasts(recorder);
        recorder.take_recording();
    }
    Ok(recording)
}

fn count_emulator_threads(workload: &Workload) -> usize {
    let dedicated_count = count_worker_threads(workload, 1).min(MAX_DEDICATED_EMULATOR_THREADS);
    count_worker_threads(workload, HOSTS_PER_EMULATOR_THREAD).max(dedicated_count)
}

pub fn count_worker_threads(workload: &Workload, hosts_per_thread: usize) -> usize {
    let media_host_count = workload.hosts.iter().filter(|host| host.carries_media).count();
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    media_host_count.div_ceil(hosts_per_thread).min(core_count).max(1)
}
