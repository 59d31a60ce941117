//! Repeats an idempotent request on the replicas of a group until one completes it. It starts
//! with a near one.

use std::collections::VecDeque;
use std::error::Error;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use reqwest::Url;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use trackmesh_support::race_probes;

use crate::ClientError;

/// An attempt without a response after this delay continues while the next replica is tried.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// Extends that delay by the request's upload at 1 Mbps, which a second upload would slow down.
const UPLOAD_TIME_PER_BYTE: Duration = Duration::from_micros(8);
/// The delay after each replica has failed once.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// While the client is in use, it probes the replicas this often.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct ReplicaSet {
    urls: Vec<Url>,
    /// By affinity: the index of the replica that responded last, or of a near one.
    preferred_indices: Vec<AtomicUsize>,
    probed_at: Mutex<Option<Instant>>,
}

impl ReplicaSet {
    pub fn new(urls: Vec<Url>) -> Self {
        let preferred_indices = (0..urls.len()).map(AtomicUsize::new).collect();
        Self { urls, preferred_indices, probed_at: Mutex::default() }
    }

    /// Divides the affinities among the replicas whose `probe` succeeds first, if that is due. Only
    /// the first call waits for the result; its probe also opens the connection of its request.
    pub async fn prefer_near_replicas<F: Future<Output = Option<()>> + Send + 'static>(
        self: &Arc<Self>,
        probe: impl Fn(&Url) -> F,
    ) {
        let previous_time = {
            let mut probed_at = self.probed_at.lock().unwrap_or_else(PoisonError::into_inner);
            if self.urls.len() == 1 || probed_at.is_some_and(|time| time.elapsed() < PROBE_INTERVAL)
            {
                return;
            }
            probed_at.replace(Instant::now())
        };
        let (replicas, probes) = (self.clone(), Vec::from_iter(self.urls.iter().map(probe)));
        let task = tokio::spawn(timeout(PROBE_INTERVAL, async move {
            let near = race_probes(probes).await;
            for (preferred, (index, ())) in
                replicas.preferred_indices.iter().zip(near.iter().cycle())
            {
                preferred.store(*index, Ordering::Relaxed);
            }
        }));
        if previous_time.is_none() {
            timeout(HEDGE_DELAY, task).await.ok();
        }
    }

    /// Returns the first result of `attempt` that is not a transient failure. Each replica has at
    /// most one attempt in progress. Calls with the same `affinity` start at the same replica.
    pub async fn run_attempts<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        timeout: Duration,
        affinity: usize,
        body_bytes: usize,
        attempt: impl Fn(&'a Url) -> F,
    ) -> Result<T, ClientError> {
        let preferred_index = &self.preferred_indices[affinity % self.urls.len()];
        // Time must remain for one attempt after a minority of silent replicas.
        let max_hedge_delay = timeout / (self.urls.len() / 2 + 1) as u32;
        let hedge_delay = (HEDGE_DELAY + UPLOAD_TIME_PER_BYTE.mul_f64(body_bytes as f64))
            .min(max_hedge_delay.max(HEDGE_DELAY));
        let mut deadline = pin!(sleep(timeout));
        let first_index = preferred_index.load(Ordering::Relaxed);
        let mut idle_indices: VecDeque<usize> = (0..self.urls.len()).collect();
        idle_indices.rotate_left(first_index);
        let mut attempts = FuturesUnordered::new();
        let mut next_attempt_at = Instant::now();
        let mut failure_count = 0;
        let mut last_failures = vec![String::from("no response"); self.urls.len()];
        loop {
            if Instant::now() >= next_attempt_at
                && let Some(index) = idle_indices.pop_front()
            {
                let response = attempt(&self.urls[index]);
                attempts.push(async move { (index, response.await) });
                next_attempt_at = Instant::now() + hedge_delay;
            }
            let (index, result) = tokio::select! {
                Some(completion) = attempts.next() => completion,
                () = sleep_until(next_attempt_at), if !idle_indices.is_empty() => continue,
                () = &mut deadline => {
                    let failures = self.urls.iter().zip(last_failures);
                    let failures = failures.map(|(url, cause)| format!("{url}: {cause}")).collect();
                    return Err(ClientError::Timeout { timeout, failures });
                }
            };
            match result {
                Err(error) if is_transient(&error) => {
                    last_failures[index] = format_root_cause(&error)
                }
                result => {
                    // Otherwise a probe may have chosen a nearer replica meanwhile.
                    if index != first_index {
                        preferred_index.store(index, Ordering::Relaxed);
                    }
                    return result;
                }
            }
            idle_indices.push_back(index);
            failure_count += 1;
            next_attempt_at = Instant::now();
            if failure_count % self.urls.len() == 0 {
                next_attempt_at += RETRY_DELAY;
            }
        }
    }
}

fn is_transient(error: &ClientError) -> bool {
    match error {
        ClientError::Http(error) => !error.is_builder(),
        ClientError::Problem(problem) => matches!(problem.status, 429 | 502..=504),
        _ => false,
    }
}

fn format_root_cause(error: &(dyn Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |error| (*error).source());
    causes.last().unwrap_or(error).to_string()
}

#[cfg(test)]
mod tests;
