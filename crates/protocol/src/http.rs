//! Extractors and middleware with which an axum server reports every error as a [`Problem`].

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::extract::path::ErrorKind;
use axum::extract::rejection::PathRejection;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use futures_util::{StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use utoipa::openapi::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};

use crate::api::Problem;
use crate::keys::Secret;
use crate::limits::MAX_REQUEST_BYTES;
use crate::parse_error::{JsonError, describe_data_error, parse_json};
use crate::validation::NoFields;

pub const OPENMETRICS_CONTENT_TYPE: &str =
    "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PROBLEM_CONTENT_TYPE: &str = "application/problem+json";
/// Bytes of an axum rejection's text that are kept as `Problem::detail`.
const MAX_REJECTION_BYTES: usize = 4096;
/// The longest pause within a request body.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the rest of a refused body is discarded. Many clients read the response only after
/// sending the whole body, and would otherwise see a connection reset in place of the problem.
const BODY_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Parsing a larger body on a worker thread would delay the tasks that are queued there.
const MAX_INLINE_PARSE_BYTES: usize = 64 << 10;

/// Bounds the memory of parsing larger bodies, which is a multiple of their size.
static PARSE_PERMITS: Semaphore = Semaphore::const_new(2);

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut response =
            (status, [(header::CONTENT_TYPE, PROBLEM_CONTENT_TYPE)], Json(self)).into_response();
        let (name, value) = match status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                (header::RETRY_AFTER, "1")
            }
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

/// A JSON request body. `Content-Type` is not checked, so `curl --data` works without it.
pub struct ApiJson<T>(pub T);

impl<T: DeserializeOwned + Send + 'static, S: Send + Sync> FromRequest<S> for ApiJson<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        ApiBody::from_request(request, state).await?.parse_json(Ok).await.map(Self)
    }
}

/// A request extension that receives the size of the body as it grows, and may refuse it.
/// The size returns to 0 when a refused body is freed.
#[derive(Clone)]
pub struct BodyMeter(pub Arc<dyn Fn(usize) -> Result<(), Problem> + Send + Sync>);

/// A request body that is not yet parsed.
pub struct ApiBody(pub Vec<u8>);

impl<S: Send + Sync> FromRequest<S> for ApiBody {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        let meter = request.extensions().get().cloned();
        read_body(request.into_body(), meter).await.map(Self)
    }
}

/// The body of a request that takes none: empty, `null`, or an object without fields.
pub struct NoBody;

impl<S: Send + Sync> FromRequest<S> for NoBody {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        let body = ApiBody::from_request(request, state).await?;
        if body.0.trim_ascii().is_empty() {
            return Ok(Self);
        }
        body.parse_json(Ok).await.map(|_: Option<NoFields>| Self)
    }
}

impl ApiBody {
    /// `validate` runs on the thread that parses.
    pub async fn parse_json<T: DeserializeOwned + Send + 'static>(
        self,
        validate: fn(T) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        if self.0.len() <= MAX_INLINE_PARSE_BYTES {
            return validate(self.deserialize_json()?);
        }
        let permit = PARSE_PERMITS.acquire().await;
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            validate(self.deserialize_json()?)
        });
        task.await.map_err(|error| Problem::new(503, "unavailable", error))?
    }

    fn deserialize_json<T: DeserializeOwned>(self) -> Result<T, Problem> {
        let text = self.0.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&self.0);
        parse_json("body", text).map_err(|error| {
            let status = if matches!(error, JsonError::Syntax(_)) { 400 } else { 422 };
            Problem::new(status, "invalid_body", error)
        })
    }
}

/// Reads at most [`MAX_REQUEST_BYTES`].
async fn read_body(body: Body, meter: Option<BodyMeter>) -> Result<Vec<u8>, Problem> {
    let mut chunks = body.into_data_stream();
    let mut bytes = Vec::new();
    loop {
        let Ok(chunk) = timeout(BODY_IDLE_TIMEOUT, chunks.try_next()).await else {
            let detail = format!("request body paused for more than {BODY_IDLE_TIMEOUT:?}");
            return Err(Problem::new(408, "request_timeout", detail));
        };
        let Some(chunk) = chunk.map_err(|error| Problem::new(400, "invalid_body", error))? else {
            return Ok(bytes);
        };
        let length = bytes.len() + chunk.len();
        let admission = if length > MAX_REQUEST_BYTES {
            let detail = format!("request body exceeds the limit of {MAX_REQUEST_BYTES} bytes");
            Err(Problem::new(413, "request_too_large", detail))
        } else {
            meter.as_ref().map_or(Ok(()), |meter| meter.0(length))
        };
        if let Err(problem) = admission {
            drop(bytes);
            meter.map_or(Ok(()), |meter| meter.0(0))?;
            discard_body(chunks).await;
            return Err(problem);
        }
        bytes.extend_from_slice(&chunk);
    }
}

/// Reads the rest of the body of a refused request, without storing it.
pub async fn discard_body(mut chunks: BodyDataStream) {
    let drain = async { while let Some(Ok(_)) = chunks.next().await {} };
    timeout(BODY_DRAIN_TIMEOUT, drain).await.ok();
}

/// Path parameters.
#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Problem))]
pub struct ApiPath<T>(pub T);

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Self {
        let kind = match &rejection {
            PathRejection::FailedToDeserializePathParams(error) => Some(error.kind()),
            _ => None,
        };
        let detail = match kind {
            Some(
                ErrorKind::ParseError { value, .. }
                | ErrorKind::ParseErrorAtIndex { value, .. }
                | ErrorKind::ParseErrorAtKey { value, .. },
            ) => format!("path segment={value:?} must be an integer of at least 0"),
            Some(ErrorKind::InvalidUtf8InPathParam { key }) => {
                format!("path parameter {key} must be percent-encoded UTF-8")
            }
            _ => rejection.body_text(),
        };
        Self::new(rejection.status().as_u16(), "invalid_path", detail)
    }
}

/// Query parameters.
pub struct ApiQuery<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for ApiQuery<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let query = parts.uri.query().unwrap_or_default().as_bytes();
        let deserializer = serde_urlencoded::Deserializer::new(form_urlencoded::parse(query));
        serde_path_to_error::deserialize(deserializer).map(Self).map_err(|error| {
            let document = form_urlencoded::parse(query).collect();
            let message = error.inner().to_string();
            Problem::new(
                400,
                "invalid_query",
                describe_data_error("query", &document, error.path(), &message),
            )
        })
    }
}

/// Returns the token of the `Authorization: Bearer TOKEN` header, or a 401 problem.
pub fn get_bearer_token(headers: &HeaderMap) -> Result<Secret, Problem> {
    headers
        .get(header::AUTHORIZATION)
        .and_then(|value| str::from_utf8(value.as_bytes()).ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, token)| Secret(token.trim().to_owned()))
        .ok_or_else(|| {
            Problem::new(401, "unauthorized", "header \"Authorization: Bearer TOKEN\" is missing")
        })
}

/// Serves `description` at `/openapi.json`, with the security scheme named `bearer` added.
pub fn add_openapi_route<S: Clone + Send + Sync + 'static>(
    router: Router<S>,
    mut description: OpenApi,
) -> Router<S> {
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("bearer", bearer);
    router.route("/openapi.json", get(Json(Arc::new(description))))
}

/// Converts the error responses that axum generates (404, 405, a failed WebSocket upgrade) to
/// problems. Call it after adding all routes.
pub fn add_problem_responses<S: Clone + Send + Sync + 'static>(router: Router<S>) -> Router<S> {
    // A later `Router::merge` would replace the default fallback, but keeps an explicit one.
    router.fallback(StatusCode::NOT_FOUND).layer(middleware::from_fn(convert_error_response))
}

async fn convert_error_response(request: Request, next: Next) -> Response {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let response = next.run(request).await;
    let status = response.status().as_u16();
    let content_type = response.headers().get(header::CONTENT_TYPE);
    if status < 400 || content_type.is_some_and(|value| value.as_bytes().ends_with(b"json")) {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let path = uri.path();
    let problem = match status {
        404 => Problem::new(404, "not_found", format!("no resource has path={path:?}")),
        405 => {
            let detail = format!("method={method} is not allowed for path={path:?}");
            Problem::new(405, "method_not_allowed", detail)
        }
        _ => {
            let text = axum::body::to_bytes(body, MAX_REJECTION_BYTES).await.unwrap_or_default();
            Problem::new(status, "request_failed", String::from_utf8_lossy(&text))
        }
    };
    parts.headers.remove(header::CONTENT_TYPE);
    parts.headers.remove(header::CONTENT_LENGTH);
    (parts.headers, problem).into_response()
}
