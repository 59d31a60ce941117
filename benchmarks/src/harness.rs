//! Starts one system's processes behind the lab's emulator and records a workload on them.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use serde_json::json;
use tokio::task::JoinSet;
use trackmesh_checker::{ChangeOutcome, Event, Process};
use trackmesh_client::HostClient;
use trackmesh_lab::cluster::{Node, ReservedPort, Signal, reserve_port};
use trackmesh_lab::emulator::UdpProxy;
use trackmesh_lab::fault::{ClusterView, Fault, FaultKind, FaultTarget, Victim, VictimSelector};
use trackmesh_lab::network::AccessLink;
use trackmesh_lab::playback::{Playback, spawn_host_clients};
use trackmesh_lab::process::{
    HOSTS_PER_CLIENT_THREAD, HOSTS_PER_EMULATOR_THREAD, MediaNetwork, count_worker_threads,
};
use trackmesh_lab::recorder::{HarnessClock, Recorder};
use trackmesh_lab::workload::{Action, DRAIN_US, Host, Workload};
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::manifest::HostRole;

use crate::config::{
    IDLE_TIMEOUT, KEEP_ALIVE_INTERVAL, MoqOptions, PeerConfig, System, TrackConfig,
};
use crate::schedule::{SETUP_LEAD_US, compute_epochs, list_changes};

/// The script `isolate` drops datagrams within this address, so none can bypass the emulator.
const MEDIA_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const PROCESS_START_US: i64 = 1_500_000;
const SAMPLE_INTERVAL_US: usize = 1_000_000;
const RELAY_UPLINK_BPS: u64 = 10_000_000_000;

/// Returns the checker's metrics and the emulator's report, named as in `trackmesh lab run`.
pub fn run_workload(
    mut workload: Workload,
    system: &System,
    directory: &Path,
) -> anyhow::Result<serde_json::Value> {
    let relay_count = if let System::MoqRelay(_) = system { 2 } else { 0 };
    (0..relay_count).for_each(|number| add_central_relay(&mut workload, number));
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(count_worker_threads(&workload, HOSTS_PER_CLIENT_THREAD))
        .enable_all()
        .build()?;
    runtime.block_on(Run { workload: &workload, system, directory, relay_count }.play_workload())
}

/// Adds a relay at the site with the lowest total delay to all hosts.
fn add_central_relay(workload: &mut Workload, number: usize) {
    let network = &mut workload.network;
    let sum_delays_us = |&site: &usize| -> i64 {
        network.access_links.iter().map(|link| network.site_delays_us[site][link.site]).sum()
    };
    let site = (0..network.site_delays_us.len()).min_by_key(sum_delays_us).unwrap_or_default();
    let template = network.access_links[0];
    let link = AccessLink { site, uplink_bps: RELAY_UPLINK_BPS, downlink_bps: None, ..template };
    network.access_links.push(link);
    let name = format!("central-relay-{number}");
    workload.sessions[0].hosts.insert(name.clone(), workload.hosts.len() as u32);
    workload.hosts.push(Host {
        name,
        role: HostRole::Relay,
        carries_media: false,
        uplink_limit_bps: RELAY_UPLINK_BPS,
        broadcast: None,
        ..workload.hosts[0].clone()
    });
}

struct Run<'a> {
    workload: &'a Workload,
    system: &'a System,
    directory: &'a Path,
    relay_count: usize,
}

struct HostPorts {
    api: ReservedPort,
    media: ReservedPort,
}

impl HostPorts {
    fn get_media_address(&self) -> SocketAddr {
        (MEDIA_IP, self.media.address.port()).into()
    }
}

impl Run<'_> {
    async fn play_workload(self) -> anyhow::Result<serde_json::Value> {
        let workload = self.workload;
        let hangs = list_hangs(workload)?;
        let reserve_ports = |_| Ok(HostPorts { api: reserve_port()?, media: reserve_port()? });
        let ports = workload.hosts.iter().map(reserve_ports).collect::<anyhow::Result<Vec<_>>>()?;
        let media_addresses: Vec<_> = ports.iter().map(HostPorts::get_media_address).collect();
        let recorder = Recorder::new(HarnessClock::start());
        let network = Arc::new(MediaNetwork::new(workload));
        let thread_count = count_worker_threads(workload, HOSTS_PER_EMULATOR_THREAD);
        let proxy =
            UdpProxy::start(recorder.clock, &media_addresses, 0, network.clone(), thread_count)?;

        let start_us = recorder.clock.now_us() + PROCESS_START_US + SETUP_LEAD_US;
        let start_unix_us = start_us + recorder.clock.measure_unix_offset_us();
        let mut nodes = self.start_nodes(&ports, &proxy.addresses, start_unix_us)?;
        let playback = Playback::new(workload, recorder.clone(), start_us, |_| {});
        record_manifest(&playback);
        let mut clients = JoinSet::new();
        for (ports, host) in ports[..ports.len() - self.relay_count].iter().zip(0..) {
            let url = format!("http://{}", ports.api.address);
            let client = HostClient::new(&url, Secret("unused".into()))?;
            spawn_host_clients(&mut clients, &playback, host, &client);
        }
        tokio::try_join!(
            sample_processes(&playback, &nodes),
            inject_hangs(&playback, &nodes, &network, hangs)
        )?;
        clients.shutdown().await;
        for node in &mut nodes {
            if let Some(status) = node.poll_exit() {
                bail!(node.describe_failure(&format!("ended with {status}")));
            }
        }
        let emulator = proxy.stop_forwarding()?;
        drop(nodes);

        network.record_wire_bytes(&recorder);
        let report = trackmesh_checker::check(&recorder.take_recording(), &workload.criteria);
        let mut output = json!(report.metrics);
        output["promises"] = json!(report.promises);
        output["harness"] = json!({ "emulator": emulator });
        Ok(output)
    }

    fn start_nodes(
        &self,
        ports: &[HostPorts],
        peer_addresses: &[SocketAddr],
        start_unix_us: i64,
    ) -> anyhow::Result<Vec<Node>> {
        let mut nodes = Vec::new();
        for (index, epochs) in compute_epochs(self.workload, start_unix_us).into_iter().enumerate()
        {
            let name = &self.workload.hosts[index].name;
            let media_address = ports[index].get_media_address();
            let argv = match self.system {
                System::MoqRelay(options) if index >= ports.len() - self.relay_count => {
                    build_relay_argv(options, media_address)
                }
                _ => {
                    let tracks = self.workload.tracks.iter().map(|track| TrackConfig {
                        name: track.name.as_str().into(),
                        local_name: track.local_name.clone(),
                        publisher: track.publisher,
                    });
                    let config = PeerConfig {
                        system: self.system.clone(),
                        host: index as u32,
                        api_address: ports[index].api.address,
                        media_address,
                        peer_addresses: peer_addresses.to_vec(),
                        tracks: tracks.collect(),
                        epochs,
                    };
                    let path = self.directory.join(format!("{name}.json"));
                    std::fs::write(&path, serde_json::to_vec(&config)?)?;
                    let executable = std::env::current_exe()?.display().to_string();
                    vec![executable, "peer".into(), path.display().to_string()]
                }
            };
            let mut node = Node::new(name, argv, self.directory);
            node.start_process()?;
            nodes.push(node);
        }
        Ok(nodes)
    }
}

fn build_relay_argv(options: &MoqOptions, address: SocketAddr) -> Vec<String> {
    vec![
        options.executable.clone(),
        format!("--listen={address}"),
        "--listen-tls-generate=localhost".into(),
        "--auth-public=**".into(),
        "--quic-mtu-discovery=true".into(),
        format!("--quic-idle-timeout={}ms", IDLE_TIMEOUT.as_millis()),
        format!("--quic-keep-alive={}ms", KEEP_ALIVE_INTERVAL.as_millis()),
        format!("--quic-congestion-control={}", options.congestion_control.get_moq_name()),
    ]
}

/// Records every change as saved at its scheduled time, at which the hosts apply it.
fn record_manifest(playback: &Playback) {
    let record_event =
        |time_us, event| playback.recorder.record_event_at(playback.start_us + time_us, event);
    for record in playback.workload.list_declarations() {
        record_event(record.time_us, record.event);
    }
    for ((time_us, change), version) in list_changes(&playback.workload).zip(1..) {
        let outcome = ChangeOutcome::Saved { version };
        record_event(time_us, Event::ChangeSubmitted(Box::new(change.clone())));
        record_event(time_us, Event::ChangeAnswered { change: change.change, outcome });
    }
}

/// Returns each hang with its time. The systems publish no trees, so the victim is the process
/// that sends most, as it is for trackmesh with an even seed.
fn list_hangs(workload: &Workload) -> anyhow::Result<Vec<(i64, Fault)>> {
    let mut hangs = Vec::new();
    for timed_action in &workload.timeline {
        match &timed_action.action {
            Action::StartFault(fault) if fault.kind == FaultKind::Hang => {
                let fault = Fault { victim: Victim::MostBytesSent, ..fault.clone() };
                hangs.push((timed_action.time_us, fault));
            }
            Action::Change(_) | Action::Edit(_) => {}
            action => bail!("action={action:?} is not supported; only a permanent hang is"),
        }
    }
    Ok(hangs)
}

async fn inject_hangs(
    playback: &Playback,
    nodes: &[Node],
    network: &MediaNetwork,
    hangs: Vec<(i64, Fault)>,
) -> anyhow::Result<()> {
    let mut selector = VictimSelector::default();
    for (time_us, fault) in hangs {
        playback.sleep_until(time_us).await;
        let sent_bytes = network.count_recent_bytes(playback.recorder.clock.now_us());
        let view = ClusterView { sent_bytes, ..ClusterView::default() };
        let fault = selector.resolve_fault(&playback.workload, &fault, &view)?;
        for event in fault.list_events(&playback.workload) {
            playback.recorder.record_event(event);
        }
        if let FaultTarget::Host { host, .. } = fault.target {
            nodes[host as usize].send_signal(Signal::Stop)?;
        }
    }
    Ok(())
}

async fn sample_processes(playback: &Playback, nodes: &[Node]) -> anyhow::Result<()> {
    let end_us = playback.workload.end_us + DRAIN_US;
    for time_us in (0..end_us).step_by(SAMPLE_INTERVAL_US).chain([end_us]) {
        playback.sleep_until(time_us).await;
        for (node, process) in nodes.iter().zip((0..).map(Process::Host)) {
            let usage = (node.read_resource_usage())
                .with_context(|| node.describe_failure("has no resource usage"))?;
            let (cpu_us, rss_bytes) = (usage.cpu_us, usage.rss_bytes);
            playback.recorder.record_event(Event::ResourceUsage { process, cpu_us, rss_bytes });
        }
    }
    Ok(())
}
