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
