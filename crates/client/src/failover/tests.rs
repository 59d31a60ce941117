use trackmesh_protocol::api::Problem;

use super::*;

#[tokio::test(start_paused = true)]
async fn timeout_lists_the_last_failure_of_each_replica() {
    let replicas = ReplicaSet::new(["http://a", "http://b"].map(|url| url.parse().unwrap()).into());
    let result =
        replicas.run_attempts::<(), _>(Duration::from_secs(2), 0, 0, async |url| {
            match url.host_str() {
                Some("a") => std::future::pending().await,
                _ => Err(Problem::new(503, "unavailable", "no leader").into()),
            }
        });
    let message = result.await.unwrap_err().to_string();
    assert!(message.contains("http://a/: no response\n  http://b/: no leader"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn requests_start_at_the_nearest_replicas_that_serve() {
    let urls = (0..5).map(|index| format!("http://replica:{index}").parse().unwrap());
    let replicas = Arc::new(ReplicaSet::new(urls.collect()));
    let list_ports = async |round_trips_ms: [Option<u64>; 5]| {
        let probe = |url: &Url| {
            let round_trip_ms = round_trips_ms[usize::from(url.port().unwrap())];
            async move {
                sleep(Duration::from_millis(round_trip_ms?)).await;
                Some(())
            }
        };
        replicas.prefer_near_replicas(probe).await;
        let mut ports = Vec::new();
        for affinity in 0..3 {
            let attempt = async |url: &Url| Ok(url.port().unwrap());
            ports.push(replicas.run_attempts(HEDGE_DELAY, affinity, 0, attempt).await.unwrap());
        }
        sleep(PROBE_INTERVAL).await;
        ports
    };
    let without_fourth = [Some(100), Some(38), Some(35), None, Some(60_000)];
    let with_fourth = [Some(100), Some(38), Some(35), Some(2), Some(60_000)];
    assert_eq!(list_ports(without_fourth).await, [1, 2, 1]);
    assert_eq!(list_ports(with_fourth).await, [1, 2, 1]);
    assert_eq!(list_ports([None; 5]).await, [3, 3, 3]);
    assert_eq!(list_ports([None; 5]).await, [3, 3, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_large_body_is_uploaded_once_and_still_passes_a_silent_minority() {
    for (silent_count, expected_attempt_count) in [(0, 1), (2, 3)] {
        let urls = (0..5).map(|index| format!("http://replica:{index}").parse().unwrap());
        let (replicas, attempt_count) = (ReplicaSet::new(urls.collect()), AtomicUsize::new(0));
        let result = replicas.run_attempts(Duration::from_secs(15), 0, 1_000_000, async |_| {
            if attempt_count.fetch_add(1, Ordering::Relaxed) < silent_count {
                std::future::pending::<()>().await;
            }
            sleep(Duration::from_secs(4)).await;
            Ok(())
        });
        result.await.unwrap();
        assert_eq!(attempt_count.into_inner(), expected_attempt_count);
    }
}
