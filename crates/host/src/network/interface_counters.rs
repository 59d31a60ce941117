//! Tells the uplink's estimator what the whole machine sends, the host's own broadcast included.

use std::time::Duration;

use sysinfo::Networks;

use crate::HostHandle;

const READ_INTERVAL: Duration = Duration::from_millis(100);

/// Runs until the host stops.
pub(crate) async fn report_interface_bytes(handle: HostHandle) {
    let mut networks = match Networks::new() {
        Ok(networks) => networks,
        Err(error) => return tracing::warn!("cannot read the interface counters: {error}"),
    };
    let mut total_bytes = 0;
    loop {
        let refresh = tokio::task::spawn_blocking(move || {
            networks.refresh(true);
            networks
        });
        let Ok(refreshed) = refresh.await else { return };
        networks = refreshed;
        // A VPN or a bridge counts the same bytes on several interfaces.
        let interfaces = networks
            .values()
            .filter(|data| data.ip_networks().iter().any(|it| !it.addr.is_loopback()));
        total_bytes += interfaces.map(|data| data.transmitted()).max().unwrap_or(0);
        let call = handle.call(move |state, now| state.core.record_machine_bytes(now, total_bytes));
        if call.await.is_err() {
            return;
        }
        tokio::time::sleep(READ_INTERVAL).await;
    }
}
