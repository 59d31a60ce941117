//! Passes the console's requests to the directors, so that the page needs only one origin.

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{HeaderMap, Method};
use axum::routing::{any, get};
use axum::{Json, Router};
use serde_json::{Value, json};
use trackmesh_client::{ClientError, DirectorClient};
use trackmesh_protocol::api::{IDEMPOTENCY_KEY_HEADER, Problem};
use trackmesh_protocol::http::ApiQuery;
use trackmesh_protocol::limits::MAX_REQUEST_BYTES;

/// The list of sessions tells the console that `host` receives the sources of `session`.
pub fn create_router(client: DirectorClient, session: &str, host: &str) -> Router {
    let monitor = json!({ "session": session, "host": host });
    let list_sessions = async move |State(client): State<DirectorClient>| {
        let mut list = json!(client.list_sessions().await.map_err(convert_error)?);
        list["monitor"] = monitor;
        Ok::<_, Problem>(Json(list))
    };
    Router::new()
        .route("/v1/sessions", get(list_sessions))
        .route("/v1/sessions/{*path}", any(forward_request))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .with_state(client)
}

async fn forward_request(
    State(mut client): State<DirectorClient>,
    method: Method,
    Path(path): Path<String>,
    ApiQuery(query): ApiQuery<Vec<(String, String)>>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<Value>, Problem> {
    if let Some(key) = headers.get(IDEMPOTENCY_KEY_HEADER) {
        client = client.with_idempotency_key(String::from_utf8_lossy(key.as_bytes()));
    }
    let path = Vec::from_iter(["sessions"].into_iter().chain(path.split('/')));
    client.forward_request(method, &path, &query, &body).await.map(Json).map_err(convert_error)
}

fn convert_error(error: ClientError) -> Problem {
    match error {
        ClientError::Problem(problem) => problem,
        error => Problem::new(503, "director_unreachable", error),
    }
}
