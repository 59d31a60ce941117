//! Resolves the names of replicas, and uses the last answer while a name server is slow or down.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;

/// How long a lookup may delay a connection to a host whose earlier addresses are known.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

struct HostRecord {
    /// The last successful result, or the last error if there was none.
    addresses: Result<Vec<SocketAddr>, String>,
    is_lookup_running: bool,
}

#[derive(Default)]
pub(super) struct CachingResolver(Mutex<HashMap<String, watch::Sender<HostRecord>>>);

impl CachingResolver {
    /// Precedes each connection to `address`, so that the lookup is not part of its timeout.
    pub async fn resolve_address(&self, address: &str) -> Result<Vec<SocketAddr>, String> {
        let lookup = tokio::net::lookup_host(address.to_owned());
        self.refresh_host(address, async move { Ok(lookup.await?.collect()) }).await
    }

    /// Starts `lookup` unless one for `host` is running.
    async fn refresh_host(
        &self,
        host: &str,
        lookup: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> Result<Vec<SocketAddr>, String> {
        let sender = self.get_record(host);
        let mut receiver = sender.subscribe();
        if sender.send_if_modified(|record| !std::mem::replace(&mut record.is_lookup_running, true))
        {
            tokio::spawn(async move {
                let result = lookup.await.map_err(|error| error.to_string());
                sender.send_modify(|record| {
                    if result.is_ok() || record.addresses.is_err() {
                        record.addresses = result;
                    }
                    record.is_lookup_running = false;
                });
            });
        }
        let has_addresses = receiver.borrow().addresses.is_ok();
        let timeout = if has_addresses { REFRESH_TIMEOUT } else { Duration::MAX };
        tokio::time::timeout(timeout, receiver.wait_for(|record| !record.is_lookup_running))
            .await
            .ok();
        receiver.borrow().addresses.clone()
    }

    fn get_record(&self, host: &str) -> watch::Sender<HostRecord> {
        let create_record = || {
            let addresses = Err(format!("host={host} has not been resolved"));
            watch::Sender::new(HostRecord { addresses, is_lookup_running: false })
        };
        self.0.lock().entry(host.to_owned()).or_insert_with(create_record).clone()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_first_connection_waits_for_a_slow_name_server() {
        let resolver = CachingResolver::default();
        let [first, second] = [1, 2].map(|byte| SocketAddr::from(([127, 0, 0, byte], 0)));
        let lookup_time = Duration::from_secs(5);
        for (answer, expected_address, expected_delay) in [
            (Some(first), first, lookup_time),
            (Some(second), first, REFRESH_TIMEOUT),
            (None, second, REFRESH_TIMEOUT),
            (None, second, REFRESH_TIMEOUT),
        ] {
            let lookup = async move {
                sleep(lookup_time).await;
                Ok(vec![answer.ok_or(io::ErrorKind::TimedOut)?])
            };
            let started_at = Instant::now();
            let address = resolver.refresh_host("replica", lookup).await.unwrap().pop();
            assert_eq!((address, started_at.elapsed()), (Some(expected_address), expected_delay));
            sleep(2 * lookup_time).await;
        }
    }
}
