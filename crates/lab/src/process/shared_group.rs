//! A director group that runs elsewhere, and that the engines of several machines share.

use trackmesh_client::DirectorClient;
use trackmesh_protocol::keys::Secret;

use crate::distributed::{ReferenceClient, wait_until_hosts_joined};
use crate::playback::ProgressCallback;
use crate::recorder::HarnessClock;

/// Covers the wait of the last machine for its plans to converge.
const START_DELAY_US: i64 = 15_000_000;

pub struct SharedGroup {
    /// In the order of the scenario's replicas.
    pub urls: Vec<String>,
    pub token: Secret,
    /// The `HOST:PORT` of the reference clock, which stores the start time.
    pub reference: String,
    /// The sessions of all machines on the one that announces the start time, and otherwise empty.
    pub awaited_sessions: Vec<String>,
}

impl SharedGroup {
    /// Returns the time of the first frame on `clock`.
    pub(super) async fn agree_on_start_time(
        &self,
        clock: HarnessClock,
        client: &DirectorClient,
        on_progress: ProgressCallback,
    ) -> anyhow::Result<i64> {
        let reference = ReferenceClient::connect(&self.reference, clock).await?;
        let start_at_us = if self.awaited_sessions.is_empty() {
            reference.wait_for_start_time().await?
        } else {
            let sessions = self.awaited_sessions.iter().map(String::as_str);
            wait_until_hosts_joined(client, sessions, on_progress).await;
            let offset_us = reference.measure_offset().await?.offset_us;
            let start_at_us = clock.now_us() + offset_us + START_DELAY_US;
            reference.announce_start_time(start_at_us).await?;
            start_at_us
        };
        Ok(start_at_us - reference.measure_offset().await?.offset_us)
    }
}
