//! URLs and response decoding.

use eventsource_stream::{EventStreamError, Eventsource};
use futures_util::StreamExt;
use futures_util::stream::BoxStream;
use reqwest::{Response, Url};
use serde::de::DeserializeOwned;

use crate::ClientError;

/// The decoded `data` of each server-sent event.
pub type EventStream<T> = BoxStream<'static, Result<T, ClientError>>;

pub(crate) fn parse_base_url(text: &str) -> Result<Url, ClientError> {
    Url::parse(text)
        .ok()
        .filter(|url| url.scheme() == "http")
        .ok_or_else(|| ClientError::InvalidUrl(text.to_owned()))
}

/// Appends the percent-encoded `segments` to a URL from [`parse_base_url`].
pub(crate) fn join_path(base_url: &Url, segments: &[&str]) -> Url {
    let mut url = base_url.clone();
    url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(segments);
    url
}

/// Converts an error response to a problem. A refused edit is a result, with `application/json`.
pub(crate) async fn check_status(response: Response) -> Result<Response, ClientError> {
    let status = response.status();
    let content_type = response.headers().get(reqwest::header::CONTENT_TYPE);
    let is_verdict = status == 409 && content_type.is_some_and(|value| value == "application/json");
    if status.is_success() || is_verdict {
        return Ok(response);
    }
    Err(ClientError::from_response(status.as_u16(), &response.bytes().await?))
}

pub(crate) async fn decode_json<T: DeserializeOwned>(response: Response) -> Result<T, ClientError> {
    serde_json::from_slice(&response.bytes().await?).map_err(ClientError::from_invalid_response)
}

pub(crate) fn decode_events<T: DeserializeOwned + 'static>(response: Response) -> EventStream<T> {
    let events = response.bytes_stream().eventsource().map(|event| {
        let event = event.map_err(|error| match error {
            EventStreamError::Transport(error) => ClientError::Http(error),
            error => ClientError::from_invalid_response(error),
        })?;
        serde_json::from_str(&event.data).map_err(ClientError::from_invalid_response)
    });
    Box::pin(events)
}
