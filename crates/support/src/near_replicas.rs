//! Finds the director replicas that are nearest to this process.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};
use trackmesh_protocol::control::MAX_LOCAL_ROUND_TRIP;

/// A probe may also take longer than the first by the duration of that divided by this.
const JITTER_DIVISOR: u32 = 4;

/// Runs all `probes` at once. Returns the index and result of the first that succeeds and of those
/// that follow closely, in the order of `probes`.
pub async fn race_probes<T>(
    probes: impl IntoIterator<Item = impl Future<Output = Option<T>>>,
) -> Vec<(usize, T)> {
    let started_at = Instant::now();
    let probes =
        probes.into_iter().enumerate().map(async |(index, probe)| Some((index, probe.await?)));
    let mut successes = FuturesUnordered::from_iter(probes).filter_map(std::future::ready).fuse();
    let mut results = Vec::from_iter(successes.next().await);
    let margin = MAX_LOCAL_ROUND_TRIP.max(started_at.elapsed() / JITTER_DIVISOR);
    let collect_results = async {
        while let Some(result) = successes.next().await {
            results.push(result);
        }
    };
    timeout(margin, collect_results).await.ok();
    results.sort_by_key(|(index, _)| *index);
    results
}
