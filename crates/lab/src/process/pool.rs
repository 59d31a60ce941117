//! The pool machines of a run. On the emulated network, they follow the daemon hosts.

use serde::Serialize;

use super::deployment::Deployment;
use crate::cluster::{Launcher, PoolNode, ReservedPort, Signal};
use crate::playback::Playback;
use crate::workload::Workload;

/// What one pool machine has done by the end of the run.
#[derive(Clone, Debug, Serialize)]
pub struct PoolMachineReport {
    pub name: String,
    pub session_count: usize,
    pub sent_ip_bytes: u64,
    pub cpu_seconds: f64,
    pub rss_mib: f64,
}

impl Deployment {
    pub(super) async fn start_pool_machines(
        &mut self,
        workload: &Workload,
        launcher: &Launcher,
        ports: Vec<ReservedPort>,
    ) -> anyhow::Result<()> {
        for (index, (machine, port)) in workload.pool_machines.iter().zip(ports).enumerate() {
            let addresses = (port, self.udp_proxy.addresses[self.hosts.len() + index]);
            let (name, uplink_bps) = (format!("machine-{index}"), machine.link.uplink_bps);
            let node = PoolNode::start(launcher, &self.directors, &name, addresses, uplink_bps);
            self.pool_machines.push(node.await?);
        }
        Ok(())
    }

    /// Stops the machines whose `hang_us` is in `period_us`, and records any exit as an error.
    pub(super) fn supervise_pool_machines(
        &mut self,
        playback: &Playback,
        period_us: std::ops::RangeInclusive<i64>,
    ) {
        let nodes = self.pool_machines.iter_mut().map(|machine| &mut machine.node);
        for (node, machine) in nodes.zip(&playback.workload.pool_machines) {
            if let Some(status) = node.poll_exit() {
                playback.recorder.record_error(node.describe_failure(&status.to_string()));
            } else if machine.hang_us.is_some_and(|time_us| period_us.contains(&time_us)) {
                match node.send_signal(Signal::Stop) {
                    Ok(()) => playback.report_progress(format!("{} hangs", node.name)),
                    Err(error) => playback.recorder.record_error(format!("{error:#}")),
                }
            }
        }
    }

    pub(super) async fn describe_pool_machines(&self) -> Vec<PoolMachineReport> {
        if self.pool_machines.is_empty() {
            return Vec::new();
        }
        let relays = self.directors.client.list_relays().await.map(|list| list.relays);
        let machines = self.pool_machines.iter().zip(self.hosts.len()..);
        Vec::from_iter(machines.filter_map(|(PoolNode { node, .. }, index)| {
            let relay = relays.iter().flatten().find(|relay| relay.name == node.name);
            let usage = node.read_resource_usage()?;
            Some(PoolMachineReport {
                name: node.name.clone(),
                session_count: relay.map_or(0, |relay| relay.sessions.len()),
                sent_ip_bytes: self.media_network.count_sent_bytes(index),
                cpu_seconds: usage.cpu_us as f64 / 1e6,
                rss_mib: usage.rss_bytes as f64 / f64::from(1 << 20),
            })
        }))
    }
}
