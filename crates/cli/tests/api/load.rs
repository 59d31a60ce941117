//! What keeps large and frequent requests from overloading a replica.

use reqwest::Method;
use serde_json::json;
use trackmesh_protocol::limits::MAX_REQUEST_BYTES;

use crate::fixture::{Cluster, wait_until};

#[tokio::test]
async fn a_rate_limited_change_is_refused_unparsed_and_other_sessions_are_served() {
    let cluster = Cluster::start().await;
    cluster.post_body("/v1/sessions", json!({"name": "other"})).await;
    // The session `flood` has no running host that would have to apply these changes.
    cluster.post_body("/v1/sessions", json!({"name": "flood"})).await;
    let pair = ["add_host", "remove_host"].map(|name| json!({"op": name, "host": "guest"}));
    let operations: Vec<_> = pair.iter().cycle().take(20_000).collect();
    let large_change = json!({"operations": operations}).to_string();
    wait_until(async || {
        cluster.post_body("/v1/sessions/flood/changes", &large_change).await;
        cluster.post_body("/v1/sessions/flood/changes", "not JSON").await.0 == 429
    })
    .await;
    // Reading this body would fail with status 413.
    let oversized_body = " ".repeat(MAX_REQUEST_BYTES + 1);
    wait_until(async || {
        cluster.post_body("/v1/sessions/flood/changes", &large_change).await;
        cluster.post_body("/v1/sessions/flood/changes", &oversized_body).await.0 == 429
    })
    .await;
    assert_eq!(cluster.post_body("/v1/sessions/other/changes", &large_change).await.0, 200);
}

#[tokio::test]
async fn only_large_responses_are_compressed() {
    let cluster = Cluster::start().await;
    let add_host = |index| json!({"op": "add_host", "host": format!("guest-{index}")});
    cluster
        .post_body("changes", json!({"operations": Vec::from_iter((0..200).map(add_host))}))
        .await;
    let client =
        trackmesh_support::tls::create_http_client_builder(None).no_gzip().build().unwrap();
    for (path, is_compressed) in [("manifest", true), ("edits", false), ("events", false)] {
        let request = cluster.build_request(Method::GET, path, &cluster.description.token.0);
        let request = request.header("accept-encoding", "gzip").build().unwrap();
        let response = client.execute(request).await.unwrap();
        assert_eq!(
            response.headers().contains_key("content-encoding"),
            is_compressed,
            "path={path}"
        );
    }
    assert!(cluster.get_json("manifest").await["hosts"].as_array().unwrap().len() > 200);
}
