//! The shipped alert rules against the metrics of running nodes.

use std::collections::BTreeSet;

use reqwest::Method;
use trackmesh_support::tls::create_http_client_builder;

use crate::fixture::{Cluster, send_request};

const RULES: &str = include_str!("../../../../examples/prometheus/alerts.yml");

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("trackmesh_")).collect()
}

#[tokio::test]
async fn each_metric_of_the_alert_rules_has_a_sample() {
    let cluster = Cluster::start().await;
    let host = &cluster.description.hosts[0];
    let client = create_http_client_builder(None).build().unwrap();
    let mut samples = String::new();
    for request in [
        cluster.build_request(Method::GET, "/metrics", ""),
        client.get(format!("{}/metrics", host.api_url)).bearer_auth(&host.token.0),
    ] {
        let (_, body) = send_request(request).await;
        samples
            .extend(body.as_str().unwrap().split_inclusive('\n').filter(|it| !it.starts_with('#')));
    }
    let (used_names, served_names) = (list_metric_names(RULES), list_metric_names(&samples));
    assert!(used_names.len() > 10, "used_names={used_names:?}");
    assert_eq!(Vec::from_iter(used_names.difference(&served_names)), [&""; 0]);
    assert!(samples.contains(r#"route="/v1/sessions/{session}/changes""#));
}
