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
        ("origin", &*own_origin.replace("http:", "https:"), 200),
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

#[tokio::test]
async fn whip_answers_get_and_options_and_lets_a_page_see_that_patch_is_refused() {
    let director = MockDirector::bind().await;
    let host = TestHost::start(director.build_options("alice")).await;
    let send_request = async |method: &str, path, token| {
        let request = host.build_request(path).header("origin", ALLOWED_ORIGIN).bearer_auth(token);
        let (client, request) = request.build_split();
        let mut request = request.unwrap();
        *request.method_mut() = method.parse().unwrap();
        client.execute(request).await.unwrap()
    };
    for (method, path, token, expected_status, header, expected_text) in [
        ("GET", "/v1/whip", TOKEN, 204, "access-control-allow-origin", ALLOWED_ORIGIN),
        ("GET", "/v1/whip/unknown", TOKEN, 404, "content-type", "problem"),
        ("POST", "/v1/whip", "wrong", 401, "www-authenticate", "Bearer"),
        ("POST", "/v1/whip", TOKEN, 415, "content-type", "problem"),
        ("PATCH", "/v1/whip/unknown", TOKEN, 405, "allow", "DELETE"),
        ("OPTIONS", "/v1/whip", "wrong", 200, "accept-post", "application/sdp"),
        ("OPTIONS", "/v1/whip/unknown", "wrong", 200, "access-control-allow-methods", "PATCH"),
        ("OPTIONS", "/v1/whip/unknown", "wrong", 200, "access-control-allow-headers", "if-match"),
    ] {
        let response = send_request(method, path, token).await;
        assert_eq!(response.status(), expected_status, "method={method} path={path}");
        let value = response.headers()[header].to_str().unwrap();
        assert!(value.contains(expected_text), "method={method} path={path} {header}={value}");
    }
}
