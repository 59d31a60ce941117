//! Control hosts: many hosts in one process that run the control protocol and carry no media.
//!
//! Each has its own key, invitation, WebSocket and `HostCore`. It has no UDP socket; its link
//! measurements come from the scenario's network. See `journal/fleet-harness.md`.

mod host;
mod link_model;
mod roster;

use std::sync::Arc;

use tokio::sync::watch;
use tokio::task::JoinSet;

pub use self::roster::{ROSTER_FILE_NAME, Roster, Shard};
use crate::recorder::Recorder;

/// The state that the control hosts of one process share.
struct Environment {
    roster: Roster,
    recorder: Recorder,
    /// The harness time of the workload's time 0; `None` until it is known.
    start_us: watch::Sender<Option<i64>>,
}

impl Environment {
    async fn wait_for_start_time(&self) -> i64 {
        let mut receiver = self.start_us.subscribe();
        let start_us = receiver.wait_for(Option::is_some).await.expect("self owns the sender");
        start_us.expect("the predicate requires a value")
    }

    async fn sleep_until(&self, workload_time_us: i64) {
        let start_us = self.wait_for_start_time().await;
        self.recorder.clock.sleep_until(start_us + workload_time_us).await;
    }
}

/// The control hosts of one shard. Dropping it closes their connections.
pub(crate) struct ControlHosts {
    environment: Arc<Environment>,
    _tasks: JoinSet<()>,
}

impl ControlHosts {
    /// The hosts join at once, except those of a session with a start time.
    pub fn start(roster: Roster, shard: Shard, recorder: Recorder) -> Self {
        let environment = Arc::new(Environment { roster, recorder, start_us: Default::default() });
        let mut tasks = JoinSet::new();
        for (session_index, session) in environment.roster.sessions.iter().enumerate() {
            for (name, host) in &session.hosts {
                if shard.contains_host(host.index) {
                    tasks.spawn(host::run_host(environment.clone(), session_index, name.clone()));
                }
            }
        }
        Self { environment, _tasks: tasks }
    }

    /// Applies the roster's timeline from the harness time `start_us`, and returns at its end.
    pub async fn play_timeline(&self, start_us: i64) {
        self.environment.start_us.send_replace(Some(start_us));
        self.environment.sleep_until(self.environment.roster.end_us).await;
    }
}
