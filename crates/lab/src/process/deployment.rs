//! The processes of a run and the proxies between them.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use trackmesh_client::DirectorClient;
use trackmesh_director_core::PLAN_REJECTION_MESSAGE;

use super::control_shards::ControlShards;
use super::count_emulator_threads;
use super::faults::{needs_emulated_host, needs_emulated_replicas};
use super::media_network::MediaNetwork;
use super::replica_network::ReplicaNetwork;
use super::shared_group::SharedGroup;
use super::site_proxies::{SiteProxies, create_link};
use crate::cluster::{
    DirectorGroup, HostNode, HostSettings, Launcher, PoolNode, ReservedPort, reserve_port,
};
use crate::emulator::{LinkCondition, TcpProxy, UdpProxy, start_probe_proxy};
use crate::fault::{ActiveFault, FaultKind};
use crate::playback::create_sessions;
use crate::recorder::{HarnessClock, Recorder};
use crate::workload::{CREW_SITE, Workload};

/// A plan that has not changed for this long counts as converged.
const CONVERGENCE_INTERVAL: Duration = Duration::from_millis(500);
/// The workload starts after this long regardless, and the checker counts what it misses.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Deployment {
    /// The daemon hosts.
    pub hosts: Vec<HostNode>,
    pub pool_machines: Vec<PoolNode>,
    pub control_shards: ControlShards,
    pub directors: DirectorGroup,
    pub media_network: Arc<MediaNetwork>,
    pub udp_proxy: UdpProxy,
    pub replica_network: ReplicaNetwork,
    pub site_proxies: SiteProxies,
    /// By host, then replica: the condition of their connections.
    pub director_links: Vec<Vec<watch::Sender<LinkCondition>>>,
    pub active_faults: Vec<ActiveFault>,
    director_proxies: Vec<TcpProxy>,
    probe_proxies: Vec<(ReservedPort, AbortOnDropHandle<()>)>,
}

fn create_host_link(workload: &Workload, site: usize, replica: usize) -> LinkCondition {
    let delays_us = &workload.network.site_delays_us;
    create_link(site, workload.replica_sites[replica], |from, to| delays_us[from][to])
}

impl Deployment {
    /// Returns once all sessions are set up and all hosts have joined.
    pub async fn start(
        workload: &Workload,
        launcher: &Launcher,
        recorder: &Recorder,
        trace: bool,
        shared_group: Option<&SharedGroup>,
    ) -> anyhow::Result<Self> {
        let count_faults =
            |expected| workload.list_fault_kinds().filter(|&kind| kind == expected).count();
        let mut replica_network = ReplicaNetwork::start(workload)?;
        let needs_proxies = workload.has_distant_replicas()
            || count_faults(FaultKind::DirectorPartition) + count_faults(FaultKind::Partition) > 0;
        let advertise = |replica, address| match needs_proxies {
            true => replica_network.add_replica(replica, address),
            false => Ok(address),
        };
        let replica_launcher = launcher.with_emulation(needs_emulated_replicas(workload));
        let mut directors = match shared_group {
            Some(group) => DirectorGroup::connect(&group.urls, group.token.clone())?,
            None => {
                DirectorGroup::start(&replica_launcher, workload.replica_count, advertise).await?
            }
        };
        ensure!(
            directors.addresses.len() == workload.replica_count,
            "director has {} URLs, expected replica_count={}",
            directors.addresses.len(),
            workload.replica_count
        );
        let invitations = create_sessions(workload, recorder, &directors.client).await?;
        replica_network.identify_replicas(&directors);
        let mut site_proxies = SiteProxies::default();
        let mut site_urls = Vec::new();
        if workload.has_distant_replicas() {
            let crew_urls = site_proxies.start_proxies(&directors, |replica| {
                let get_delay_us = |from, to| workload.get_backbone_delay_us(from, to);
                create_link(CREW_SITE, workload.replica_sites[replica], get_delay_us)
            })?;
            directors.client = DirectorClient::new(crew_urls, directors.token.clone())?;
            for site in 0..workload.network.site_delays_us.len() {
                let get_link = |replica| create_host_link(workload, site, replica);
                site_urls.push(site_proxies.start_proxies(&directors, get_link)?);
            }
        }
        let mut control_shards =
            ControlShards::start(workload, launcher, &invitations, site_urls).await?;
        control_shards.wait_until_planned(workload, &directors.client).await?;

        let port_count = workload.count_daemon_hosts() + workload.pool_machines.len();
        let media_ports = (0..port_count).map(|_| reserve_port());
        let mut media_ports = media_ports.collect::<anyhow::Result<Vec<_>>>()?;
        let host_addresses: Vec<_> = media_ports.iter().map(|port| port.address).collect();
        let pool_ports = media_ports.split_off(workload.count_daemon_hosts());
        let media_network = Arc::new(MediaNetwork::new(workload));
        let udp_proxy = UdpProxy::start(
            recorder.clock,
            &host_addresses,
            count_faults(FaultKind::AddressChange),
            media_network.clone(),
            count_emulator_threads(workload),
        )?;
        let mut deployment = Self {
            hosts: Vec::new(),
            pool_machines: Vec::new(),
            control_shards,
            directors,
            media_network,
            udp_proxy,
            replica_network,
            site_proxies,
            director_links: Vec::new(),
            active_faults: Vec::new(),
            director_proxies: Vec::new(),
            probe_proxies: Vec::new(),
        };
        for (index, (invitation, media_port)) in
            invitations.into_iter().zip(media_ports).enumerate()
        {
            let host = &workload.hosts[index];
            let settings = HostSettings {
                node_name: workload.format_node_name(index),
                invitation,
                media_port,
                advertised_address: deployment.udp_proxy.addresses[index],
                director_urls: deployment.start_director_proxies(
                    workload,
                    index,
                    recorder.clock,
                )?,
                uplink_limit_bps: (!host.measures_uplink).then_some(host.uplink_limit_bps),
                trace,
                uses_codec_model: workload.needs_codec_model(index as u32),
            };
            let is_emulated = needs_emulated_host(workload, host);
            deployment
                .hosts
                .push(HostNode::create(&launcher.with_emulation(is_emulated), settings)?);
        }
        deployment.start_pool_machines(workload, launcher, pool_ports).await?;
        deployment.skew_host_clocks(workload)?;
        deployment.hosts.iter_mut().try_for_each(|host| host.node.start_process())?;
        try_join_all(deployment.hosts.iter_mut().map(HostNode::wait_until_joined)).await?;
        Ok(deployment)
    }

    /// Returns the URLs through which `host` reaches the replicas.
    fn start_director_proxies(
        &mut self,
        workload: &Workload,
        host: usize,
        clock: HarnessClock,
    ) -> anyhow::Result<Vec<String>> {
        let site = workload.network.access_links[host].site;
        let director_delay = Duration::from_micros(workload.hosts[host].director_delay_us as u64);
        let (mut urls, mut links) = (Vec::new(), Vec::new());
        for (index, &server_address) in self.directors.addresses.iter().enumerate() {
            let mut link = create_host_link(workload, site, index);
            let response_delay = link.delay_to_client;
            link.delay_to_client += director_delay;
            let (sender, condition) = watch::channel(link);
            links.push(sender);
            let network = self.media_network.clone();
            let count_bytes =
                move |ip_bytes| network.add_sent_bytes(host, clock.now_us(), ip_bytes);
            let mut address = (Ipv4Addr::LOCALHOST, 0).into();
            if workload.hosts[host].measures_uplink {
                // A host sends its trains to the UDP port with the number of its director's TCP port.
                let (port, network) = (reserve_port()?, self.media_network.clone());
                let delay_request = move |length| network.send_probe(host, clock.now_us(), length);
                address = port.address;
                let proxy =
                    start_probe_proxy(address, server_address, delay_request, response_delay)?;
                self.probe_proxies.push((port, proxy));
            }
            let proxy =
                TcpProxy::start(address, server_address, move |_| condition.clone(), count_bytes)?;
            urls.push(self.directors.format_url(proxy.address));
            self.director_proxies.push(proxy);
        }
        urls.rotate_left(host % workload.replica_count);
        self.director_links.push(links);
        Ok(urls)
    }

    /// Fails the run for each replica whose log reports a plan that the validator rejected.
    pub fn record_plan_rejections(&self, recorder: &Recorder) -> anyhow::Result<()> {
        for node in self.directors.replicas.iter().map(|replica| &replica.node) {
            let log = std::fs::read_to_string(&node.log_path)
                .with_context(|| format!("cannot read log_path={:?}", node.log_path))?;
            if let Some(line) = log.lines().find(|line| line.contains(PLAN_REJECTION_MESSAGE)) {
                recorder.record_error(format!("node={}: {line}", node.name));
            }
        }
        Ok(())
    }

    pub async fn wait_for_plans(&self, workload: &Workload) -> anyhow::Result<()> {
        let max_delay_us = workload.hosts.iter().map(|host| host.director_delay_us).max();
        // A host must hear of its peers, and then of its routes.
        let propagation_time = 2 * Duration::from_micros(max_delay_us.unwrap_or(0) as u64);
        let deadline = Instant::now() + propagation_time + CONVERGENCE_TIMEOUT;
        let mut previous_versions = Vec::new();
        while Instant::now() < deadline {
            let mut versions = Vec::new();
            let mut all_active = true;
            for session in &workload.sessions[..workload.count_daemon_sessions()] {
                let plan = self.directors.client.get_plan(&session.name).await?;
                all_active &=
                    plan.degradations.inactive.is_empty() && plan.degradations.staged.is_empty();
                versions.push(plan.version);
            }
            if all_active && versions == previous_versions {
                break;
            }
            previous_versions = versions;
            tokio::time::sleep(CONVERGENCE_INTERVAL).await;
        }
        Ok(())
    }
}
