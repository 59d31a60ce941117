//! The token, `Host` and `Origin` checks that keep other programs and web pages out.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::Response;
use serde::Deserialize;
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::http::{ApiQuery, get_bearer_token};
use trackmesh_protocol::keys::{Secret, SecretHash};
use url::{Url, form_urlencoded};

/// The WebSocket subprotocol that the host selects when another one carries the token.
const SUBPROTOCOL: &str = "trackmesh";
const TOKEN_SUBPROTOCOL_PREFIX: &str = "bearer.";

#[derive(Clone, Debug)]
pub struct AccessPolicy {
    pub token_hash: SecretHash,
    /// DNS names, besides `localhost`, by which clients may address the API.
    pub allowed_hosts: Vec<String>,
    /// Origins, besides the API's own, whose pages may call it.
    pub allowed_origins: Vec<Url>,
}

impl AccessPolicy {
    /// DNS rebinding needs a name that the page's author controls, so IP addresses are safe.
    fn allows_host(&self, host_header: &str) -> bool {
        host_header.parse::<Authority>().is_ok_and(|authority| {
            let name = authority.host();
            name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || name.eq_ignore_ascii_case("localhost")
                || self.allowed_hosts.iter().any(|allowed| name.eq_ignore_ascii_case(allowed))
        })
    }

    fn allows_origin(&self, origin_header: &str, host_header: &str) -> bool {
        // A reverse proxy may serve the API over HTTPS.
        let own_urls =
            ["http", "https"].map(|scheme| Url::parse(&format!("{scheme}://{host_header}")));
        let mut allowed = own_urls.iter().flatten().chain(&self.allowed_origins);
        Url::parse(origin_header)
            .is_ok_and(|origin| allowed.any(|url| url.origin() == origin.origin()))
    }

    fn check_headers(&self, headers: &HeaderMap) -> Result<(), Problem> {
        let get_header =
            |name| headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
        let host = get_header(header::HOST).unwrap_or_default();
        if !self.allows_host(&host) {
            let detail =
                format!("Host={host:?} is not allowed; use an IP address or --api-allow-host");
            return Err(Problem::new(403, "host_not_allowed", detail));
        }
        match get_header(header::ORIGIN) {
            Some(origin) if !self.allows_origin(&origin, &host) => {
                let detail = format!("Origin={origin:?} is not allowed; see --api-allow-origin");
                Err(Problem::new(403, "origin_not_allowed", detail))
            }
            _ => Ok(()),
        }
    }
}

pub async fn require_trusted_origin(
    State(policy): State<Arc<AccessPolicy>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    policy.check_headers(request.headers())?;
    let origin = request.headers().get(header::ORIGIN).cloned();
    let mut response = next.run(request).await;
    let headers = response.headers_mut();
    headers.append(header::VARY, header::ORIGIN.into());
    headers.extend(origin.map(|origin| (header::ACCESS_CONTROL_ALLOW_ORIGIN, origin)));
    Ok(response)
}

/// For clients that cannot set a header, such as an `EventSource` or an encoder.
#[derive(Deserialize)]
pub struct TokenQuery {
    token: Option<Secret>,
}

/// The query parameters other than `token`, in order and with repetitions.
pub struct QueryPairs(pub Vec<(String, String)>);

impl<S: Send + Sync> FromRequestParts<S> for QueryPairs {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let ApiQuery::<Vec<(String, String)>>(mut pairs) =
            ApiQuery::from_request_parts(parts, state).await?;
        pairs.retain(|(name, _)| name != "token");
        Ok(Self(pairs))
    }
}

/// Returns the form-encoded token that a WebSocket offers as a subprotocol. Unlike `?token=`, it
/// does not appear in the message that a browser logs for a failed connection.
fn find_subprotocol_token(headers: &HeaderMap) -> Option<Secret> {
    let offers = headers.get(header::SEC_WEBSOCKET_PROTOCOL)?.to_str().ok()?;
    let encoded =
        offers.split(',').find_map(|offer| offer.trim().strip_prefix(TOKEN_SUBPROTOCOL_PREFIX))?;
    let (token, _) = form_urlencoded::parse(encoded.as_bytes()).next()?;
    Some(Secret(token.into_owned()))
}

pub async fn require_token(
    State(policy): State<Arc<AccessPolicy>>,
    ApiQuery(query): ApiQuery<TokenQuery>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let subprotocol_token = find_subprotocol_token(request.headers());
    let selected_subprotocol = subprotocol_token
        .is_some()
        .then_some((header::SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(SUBPROTOCOL)));
    let token = query
        .token
        .or(subprotocol_token)
        .map_or_else(|| get_bearer_token(request.headers()), Ok)?;
    if token.compute_hash() != policy.token_hash {
        return Err(Problem::new(401, "unauthorized", "the token is not this host's API token"));
    }
    let mut response = next.run(request).await;
    response.headers_mut().extend(selected_subprotocol);
    Ok(response)
}
