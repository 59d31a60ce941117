//! Proxies through which the crew and the control hosts reach replicas at several sites.

use std::net::Ipv4Addr;
use std::time::Duration;

use tokio::sync::watch;
use trackmesh_director::runtime_thread::RuntimeThread;

use crate::cluster::DirectorGroup;
use crate::emulator::{LinkCondition, TcpProxy};
use crate::fault::{ActiveFault, FaultTarget};

#[derive(Default)]
pub(super) struct SiteProxies {
    /// Each with the index of its replica.
    links: Vec<(usize, watch::Sender<LinkCondition>, TcpProxy)>,
    /// One for the clients of each site.
    threads: Vec<RuntimeThread>,
}

impl SiteProxies {
    /// Returns a URL for each replica. `get_link` takes the replica's index.
    pub fn start_proxies(
        &mut self,
        directors: &DirectorGroup,
        get_link: impl Fn(usize) -> LinkCondition,
    ) -> anyhow::Result<Vec<String>> {
        let thread = RuntimeThread::start("site-proxies")?;
        let _context = thread.handle.enter();
        let mut urls = Vec::new();
        for (index, &server_address) in directors.addresses.iter().enumerate() {
            let (sender, condition) = watch::channel(get_link(index));
            let address = (Ipv4Addr::LOCALHOST, 0).into();
            let proxy = TcpProxy::start(address, server_address, move |_| condition.clone(), drop)?;
            urls.push(directors.format_url(proxy.address));
            self.links.push((index, sender, proxy));
        }
        self.threads.push(thread);
        Ok(urls)
    }

    /// Blocks the connections to each replica that one of `faults` isolates.
    pub fn apply_partitions(&self, faults: &[ActiveFault]) {
        for (replica, link, _) in &self.links {
            let blocked = faults.iter().any(|fault| {
                matches!(&fault.target, FaultTarget::Partition(nodes) if nodes.replicas.contains(replica))
            });
            link.send_modify(|link| link.blocked = blocked);
        }
    }
}

/// `get_delay_us` takes the sender's site and the receiver's.
pub(super) fn create_link(
    client_site: usize,
    server_site: usize,
    get_delay_us: impl Fn(usize, usize) -> i64,
) -> LinkCondition {
    let get_delay = |from, to| Duration::from_micros(get_delay_us(from, to) as u64);
    LinkCondition {
        delay_to_server: get_delay(client_site, server_site),
        delay_to_client: get_delay(server_site, client_site),
        blocked: false,
    }
}
