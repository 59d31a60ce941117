//! The errors of both clients.

use std::time::Duration;

use tokio_tungstenite::tungstenite;
use trackmesh_protocol::api::Problem;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("invalid url={0:?}: expected http://HOST:PORT")]
    InvalidUrl(String),
    #[error("{0}")]
    InvalidDirectorUrls(String),
    /// The server refused the request.
    #[error(transparent)]
    Problem(#[from] Problem),
    /// A write may or may not have been saved. `failures` has each replica's last failure.
    #[error("no director completed the request within {timeout:?}:\n  {}", failures.join("\n  "))]
    Timeout { timeout: Duration, failures: Vec<String> },
    #[error(transparent)]
    Http(#[from] reqwest::Error),
    #[error("WebSocket failed")]
    WebSocket(#[source] Box<tungstenite::Error>),
    #[error("invalid response: {0}")]
    InvalidResponse(String),
}

impl ClientError {
    /// Converts an error response, which a proxy may have generated, to a problem.
    pub(crate) fn from_response(status: u16, body: &[u8]) -> Self {
        Self::Problem(serde_json::from_slice(body).unwrap_or_else(|_| {
            let detail = format!("unexpected response body {:?}", String::from_utf8_lossy(body));
            Problem::new(status, "unexpected_response", detail)
        }))
    }

    pub(crate) fn from_invalid_response(error: impl ToString) -> Self {
        Self::InvalidResponse(error.to_string())
    }
}

impl From<tungstenite::Error> for ClientError {
    fn from(error: tungstenite::Error) -> Self {
        match error {
            tungstenite::Error::Http(response) => Self::from_response(
                response.status().as_u16(),
                response.body().as_deref().unwrap_or_default(),
            ),
            error => Self::WebSocket(Box::new(error)),
        }
    }
}
