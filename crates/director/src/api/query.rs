//! Refuses query parameters on routes that have none, so that `dry_run` is never ignored.

use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::http::ApiQuery;
use trackmesh_protocol::validation::NoFields;
use utoipa::openapi::RefOr;
use utoipa::openapi::path::{ParameterIn, Paths};

/// The handler of a route with query parameters refuses the unknown ones itself.
pub(super) async fn refuse_undeclared_query(
    State(paths): State<Arc<Paths>>,
    path: MatchedPath,
    query: Result<ApiQuery<NoFields>, Problem>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let operation = paths.paths.get(path.as_str()).and_then(|item| match *request.method() {
        Method::GET | Method::HEAD => item.get.as_ref(),
        Method::POST => item.post.as_ref(),
        Method::DELETE => item.delete.as_ref(),
        _ => None,
    });
    // Monitoring systems may add parameters to the unversioned routes.
    if let Some(operation) = operation.filter(|_| path.as_str().starts_with("/v1/")) {
        let mut parameters = operation.parameters.iter().flatten();
        if !parameters.any(|parameter| matches!(parameter, RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query)) {
            query?;
        }
    }
    Ok(next.run(request).await)
}
