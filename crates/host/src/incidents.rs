//! Makes the host look for incidents, also while no frame arrives.

use trackmesh_host_core::INCIDENT_REVIEW_INTERVAL;

use crate::driver::HostState;
use crate::handle::HostHandle;

/// Runs until the host stops.
pub(crate) async fn review_incidents(host: HostHandle) {
    let review = |state: &mut HostState, now| {
        state.core.review_incidents(now, |track| state.publishers.has_live_source(now, track));
    };
    while host.call(review).await.is_ok() {
        tokio::time::sleep(INCIDENT_REVIEW_INTERVAL).await;
    }
}
