use serde_json::Value;
use trackmesh_protocol::api::Problem;

use crate::fixture::*;

#[tokio::test]
async fn every_documented_route_but_the_health_checks_needs_the_token() {
    let host = TestSession::start(|_| {}).await.alice;
    let description = host.build_request("/openapi.json").send().await.unwrap();
    let description: Value = description.json().await.unwrap();
    let paths = description["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/publish/{track}") && paths.contains_key("/v1/frames"));
    let operations = paths.iter().flat_map(|(path, methods)| {
        methods.as_object().unwrap().keys().map(move |method| (path, method.to_uppercase()))
    });
    for (path, method) in operations {
        let expected_status = if ["/healthz", "/readyz"].contains(&&**path) { 200 } else { 401 };
        for request in [
            host.build_request(path),
            host.build_request(path).bearer_auth("wrong"),
            host.build_request(path).query(&[("token", "wrong")]),
        ] {
            let (client, request) = request.build_split();
            let mut request = request.unwrap();
            *request.method_mut() = method.parse().unwrap();
            let status = client.execute(request).await.unwrap().status();
            assert_eq!(status, expected_status, "method={method} path={path}");
        }
    }
}

#[tokio::test]
async fn other_origins_and_host_names_are_refused_despite_the_token() {
    let host = TestSession::start(|_| {}).await.alice;
    let own_origin = format!("http://{}", host.api_address);
    for (header, value, expected_status) in [
        ("origin", &*own_origin, 200),
        ("origin", ALLOWED_ORIGIN, 200),
        ("origin", "https://other.example", 403),
        ("origin", "http://127.0.0.1:1", 403),
        ("origin", "null", 403),
        ("host", "localhost:7500", 200),
        ("host", "[::1]:7500", 200),
        ("host", "Studio.example", 200),
        ("host", "other.example", 403),
    ] {
        let request = host.build_request("/v1/clock").bearer_auth(TOKEN).header(header, value);
        assert_eq!(request.send().await.unwrap().status(), expected_status, "{header}: {value}");
    }
}

#[tokio::test]
async fn errors_are_problem_details() {
    let director = MockDirector::bind().await;
    let host = TestHost::start(director.build_options("alice")).await;
    for (path, expected_status, expected_code) in [
        ("/v1/clock", 503, "not_joined"),
        ("/readyz", 503, "not_joined"),
        ("/v1/unknown", 404, "not_found"),
        ("/v1/frames", 400, "request_failed"),
    ] {
        let response = host.fetch_path(path).await;
        assert_eq!(response.headers()["content-type"], "application/problem+json");
        let problem: Problem = response.json().await.unwrap();
        assert_eq!((problem.status, &*problem.code), (expected_status, expected_code));
    }
}
