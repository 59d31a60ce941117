//! Tokens and roles.

use reqwest::Method;

use crate::fixture::{Cluster, assert_contains, send_request};

/// Requests each operation of the OpenAPI description with each kind of token.
#[tokio::test]
async fn every_route_enforces_its_role() {
    let cluster = Cluster::start().await;
    cluster.run_text(&["session", "create", "other"]);
    let create_token = |name, role, session| {
        let arguments = ["session", "tokens", "create", name, "--role", role, "--session", session];
        cluster.run_text(&arguments).trim().to_owned()
    };
    let (viewer, crew) = (create_token("v", "viewer", "show"), create_token("c", "crew", "show"));
    let (foreign, revoked) =
        (create_token("f", "crew", "other"), create_token("r", "administrator", "show"));
    cluster.run_text(&["session", "tokens", "revoke", "r"]);
    let initial_state = cluster.read_saved_state().await;

    let description = cluster.get_json("/openapi.json").await;
    assert!(description["paths"]["/v1/sessions/{session}/changes"]["post"].is_object());
    for (template, operations) in description["paths"].as_object().unwrap() {
        let path = template.replace("{session}", "show");
        for method in operations.as_object().unwrap().keys() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let is_read = method == Method::GET;
            let for_any_token = is_read && matches!(&*path, "/v1/sessions" | "/v1/clock");
            let for_viewer = for_any_token || is_read && path.starts_with("/v1/sessions/show");
            let for_crew = for_viewer || path.starts_with("/v1/sessions/show/");
            for (token, is_allowed, refusal) in [
                ("", false, 401),
                (&revoked, false, 401),
                (&foreign, for_any_token, 403),
                (&viewer, for_viewer, 403),
                (&crew, for_crew, 403),
            ] {
                let response = cluster.build_request(method.clone(), &path, token).send().await;
                let status = response.unwrap().status().as_u16();
                let expected = (path.starts_with("/v1") && !is_allowed).then_some(refusal);
                let actual = matches!(status, 401 | 403 | 500..).then_some(status);
                assert_eq!(actual, expected, "method={method} path={path}");
            }
        }
    }
    assert_eq!(cluster.read_saved_state().await, initial_state);
    let sessions = cluster.run_text(&["session", "list", "--token", &foreign]);
    assert!(sessions.contains("other") && !sessions.contains("show"), "sessions={sessions}");
    cluster.run_text(&["session", "end", "other"]);
    cluster.assert_command_fails(&["session", "list", "--token", &foreign], "revoked");
}

#[tokio::test]
async fn metrics_need_no_token_and_contain_no_names() {
    let cluster = Cluster::start().await;
    let (_, metrics) = send_request(cluster.build_request(Method::GET, "/metrics", "")).await;
    let metrics = metrics.as_str().unwrap();
    assert_contains(metrics, "trackmesh_director_subscriptions 10\n");
    assert_contains(metrics, "route=\"/v1/sessions/{session}/changes\",status=\"200\"");
    assert!(!metrics.contains("show") && !metrics.contains("host-00"), "metrics={metrics}");
}
