//! Tokens and roles.

use reqwest::Method;

use crate::fixture::{Cluster, WAIT_TIMEOUT, assert_contains, send_request, wait_until};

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

#[tokio::test]
async fn crew_commands_send_their_token_only_to_the_pinned_key() {
    let cluster = Cluster::start().await;
    let list_sessions = |url: &str, timeout| {
        let arguments = ["session", "list", "--director", url, "--timeout", timeout];
        let mut command = cluster.build_command(&arguments);
        let output = command
            .env_remove("TRACKMESH_CLUSTER")
            .env("TRACKMESH_TOKEN", &cluster.description.token.0)
            .output()
            .unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let pinned_url = cluster.get_pinned_url();
    assert_contains(&list_sessions(&pinned_url, "60s"), "show");
    let (url, _) = pinned_url.split_once('#').unwrap();
    assert_contains(&list_sessions(url, "60s"), "has no key pin");
    let other_url = format!("{url}#sha256//{}=", "A".repeat(43));
    wait_until(async || list_sessions(&other_url, "500ms").contains("does not match the pin"))
        .await;
}

#[tokio::test]
async fn event_feeds_are_limited_per_token_and_end_when_it_is_revoked() {
    let cluster = Cluster::start().await;
    let token = cluster.run_text(&["session", "tokens", "create", "v", "--role", "viewer"]);
    let open_feed = async |token: &str| {
        cluster.build_request(Method::GET, "events", token.trim()).send().await.unwrap()
    };
    let mut feeds = futures_util::future::join_all((0..128).map(|_| open_feed(&token))).await;
    assert!(feeds.iter().all(|feed| feed.status() == 200));
    assert_eq!(open_feed(&token).await.status(), 429);
    assert_eq!(open_feed(&cluster.description.token.0).await.status(), 200);
    let feed = feeds.pop().unwrap();
    drop(feeds);
    wait_until(async || open_feed(&token).await.status() == 200).await;

    cluster.run_text(&["session", "tokens", "revoke", "v"]);
    tokio::time::timeout(WAIT_TIMEOUT, feed.text()).await.unwrap().unwrap();
}
