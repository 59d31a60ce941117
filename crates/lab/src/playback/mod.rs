//! Plays a workload in real time against running nodes, through their public APIs only.

mod changes;
mod clock_filter;
mod edits;
mod host;
mod observation;
mod poll_schedule;
mod publisher;
mod reader;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use trackmesh_client::DirectorClient;
use trackmesh_protocol::api::PlanView;
use trackmesh_protocol::time::SessionTimestamp;

pub(crate) use changes::create_sessions;
pub(crate) use clock_filter::ClockSample;
pub use host::spawn_host_clients;
pub(crate) use observation::{
    check_hosts_joined, describe_active_publishers, describe_dormant_shortfalls, describe_plan,
    list_backups, observe_leader, observe_plan,
};

use crate::recorder::Recorder;
use crate::workload::Workload;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

/// One line of progress output.
pub struct Progress {
    /// Time since the first frame; `None` during set-up.
    pub time_us: Option<i64>,
    /// True for a single manifest change or edit command.
    pub verbose: bool,
    pub message: String,
}

pub type ProgressCallback = fn(Progress);

#[derive(Default)]
pub struct HostState {
    /// The host's session clock minus the harness clock; `None` while the host is unreachable.
    clock_offset_us: Mutex<Option<i64>>,
    pub reader_stalled: watch::Sender<bool>,
}

/// The state that the clients of one run share.
pub struct Playback {
    pub workload: Workload,
    pub recorder: Recorder,
    /// The harness time of the workload's time 0.
    pub start_us: i64,
    pub hosts: Vec<HostState>,
    /// By track: the timestamp and number of each recent frame of a test pattern, oldest first.
    clip_frames: Vec<Mutex<VecDeque<(SessionTimestamp, u32)>>>,
    /// By session: the latest reply to `GET /plan`.
    pub plans: Vec<Mutex<Option<PlanView>>>,
    pub delivered_frame_count: AtomicU64,
    /// The longest time from a scheduled capture until the harness generated the frame.
    pub max_capture_lateness_us: AtomicI64,
    on_progress: ProgressCallback,
}

impl Playback {
    pub fn new(
        workload: &Workload,
        recorder: Recorder,
        start_us: i64,
        on_progress: ProgressCallback,
    ) -> Arc<Self> {
        Arc::new(Self {
            hosts: workload.hosts.iter().map(|_| HostState::default()).collect(),
            clip_frames: workload.tracks.iter().map(|_| Mutex::default()).collect(),
            plans: workload.sessions.iter().map(|_| Mutex::default()).collect(),
            workload: workload.clone(),
            recorder,
            start_us,
            delivered_frame_count: AtomicU64::new(0),
            max_capture_lateness_us: AtomicI64::new(0),
            on_progress,
        })
    }

    pub fn get_workload_time_us(&self) -> i64 {
        self.recorder.clock.now_us() - self.start_us
    }

    pub async fn sleep_until(&self, workload_time_us: i64) {
        self.recorder.clock.sleep_until(self.start_us + workload_time_us).await;
    }

    pub fn report_progress(&self, message: String) {
        let time_us = Some(self.get_workload_time_us());
        (self.on_progress)(Progress { time_us, verbose: false, message });
    }

    fn report_verbose_progress(&self, message: String) {
        let time_us = Some(self.get_workload_time_us());
        (self.on_progress)(Progress { time_us, verbose: true, message });
    }
}

/// Records the declarations, and spawns the tasks that submit all changes and edit commands and
/// read manifests and plans.
pub(crate) fn spawn_crew_clients(
    tasks: &mut JoinSet<()>,
    playback: &Arc<Playback>,
    client: &DirectorClient,
) {
    for record in playback.workload.list_declarations() {
        playback.recorder.record_event_at(playback.start_us + record.time_us, record.event);
    }
    for session in 0..playback.workload.sessions.len() as u32 {
        tasks.spawn(changes::submit_changes(playback.clone(), client.clone(), session));
        tasks.spawn(observation::poll_plan(playback.clone(), client.clone(), session));
        tasks.spawn(observation::poll_manifest(playback.clone(), client.clone(), session));
    }
    tasks.spawn(edits::submit_edits(playback.clone(), client.clone()));
}
