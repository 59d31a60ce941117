use trackmesh_protocol::api::Problem;

use super::*;

#[tokio::test(start_paused = true)]
async fn timeout_lists_the_last_failure_of_each_replica() {
    let replicas = ReplicaSet::new(["http://a", "http://b"].map(|url| url.parse().unwrap()).into());
    let result = replicas.run_attempts::<(), _>(Duration::from_secs(2), 0, async |url| {
        match url.host_str() {
            Some("a") => std::future::pending().await,
            _ => Err(Problem::new(503, "unavailable", "no leader").into()),
        }
    });
    let message = result.await.unwrap_err().to_string();
    assert!(message.contains("http://a/: no response\n  http://b/: no leader"), "{message}");
}
