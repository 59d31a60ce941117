//! The client of a host's local API.

use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt, TryStreamExt};
use reqwest::{RequestBuilder, Url};
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async_with_config};
use trackmesh_protocol::api::{ClockResponse, ManifestView};
use trackmesh_protocol::frame::{
    FrameMetadata, PublishMetadata, decode_frame_message, encode_frame_message,
};
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_support::tls::create_http_client_builder;

use crate::http::{check_status, decode_events, decode_json, join_path, parse_base_url};
use crate::{ClientError, EventStream};

/// Applies to requests with one response. Streams have no timeout.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

type WebSocket = WebSocketStream<MaybeTlsStream<TcpStream>>;

#[derive(Clone)]
pub struct HostClient {
    http: reqwest::Client,
    base_url: Url,
    token: Secret,
}

impl HostClient {
    pub fn new(url: &str, token: Secret) -> Result<Self, ClientError> {
        Ok(Self {
            http: create_http_client_builder(None).build()?,
            base_url: parse_base_url(url)?,
            token,
        })
    }

    /// Returns whether the host is reachable and has joined its session.
    pub async fn is_ready(&self) -> bool {
        let response = self.build_request(&["readyz"]).timeout(REQUEST_TIMEOUT).send().await;
        response.is_ok_and(|response| response.status().is_success())
    }

    pub async fn get_clock(&self) -> Result<SessionTimestamp, ClientError> {
        Ok(self.get_json::<ClockResponse>("clock").await?.timestamp_us)
    }

    /// Returns the manifest version that the host applied last.
    pub async fn get_manifest(&self) -> Result<ManifestView, ClientError> {
        self.get_json("manifest").await
    }

    /// `T` is `trackmesh_host_core::HostStatus`, or a type with a subset of its fields.
    pub async fn get_status<T: DeserializeOwned>(&self) -> Result<T, ClientError> {
        self.get_json("status").await
    }

    pub async fn watch_events<T: DeserializeOwned + 'static>(
        &self,
    ) -> Result<EventStream<T>, ClientError> {
        let response = self.build_request(&["v1", "events"]).send().await?;
        Ok(decode_events(check_status(response).await?))
    }

    /// Connects as the encoder of `track`, which is named without its `HOST/` prefix. `is_opaque`
    /// states that the payloads hold no picture.
    pub async fn open_publisher(
        &self,
        track: &str,
        rendition: Option<&str>,
        is_opaque: bool,
    ) -> Result<(FrameWriter, PublisherFeedback), ClientError> {
        let mut url = join_path(&self.base_url, &["v1", "publish", track]);
        url.set_query(Some(if is_opaque {
            "feedback=true&format=opaque"
        } else {
            "feedback=true"
        }));
        if let Some(rendition) = rendition {
            url.query_pairs_mut().append_pair("rendition", rendition);
        }
        let (sink, stream) = self.connect_websocket(url).await?.split();
        Ok((FrameWriter(sink), PublisherFeedback(stream)))
    }

    /// Connects as a reader of every frame that the host delivers.
    pub async fn open_frame_reader(&self) -> Result<FrameReader, ClientError> {
        self.connect_websocket(join_path(&self.base_url, &["v1", "frames"])).await.map(FrameReader)
    }

    fn build_request(&self, path: &[&str]) -> RequestBuilder {
        self.http.get(join_path(&self.base_url, path)).bearer_auth(&self.token.0)
    }

    async fn get_json<T: DeserializeOwned>(&self, resource: &str) -> Result<T, ClientError> {
        let response =
            self.build_request(&["v1", resource]).timeout(REQUEST_TIMEOUT).send().await?;
        decode_json(check_status(response).await?).await
    }

    async fn connect_websocket(&self, url: Url) -> Result<WebSocket, ClientError> {
        let uri = (url.as_str().replacen("http", "ws", 1).parse())
            .map_err(|_| ClientError::InvalidUrl(url.to_string()))?;
        let request = ClientRequestBuilder::new(uri)
            .with_header("Authorization", format!("Bearer {}", self.token.0));
        let disable_nagle = true;
        Ok(connect_async_with_config(request, None, disable_nagle).await?.0)
    }
}

/// The sending half of a publish connection.
pub struct FrameWriter(SplitSink<WebSocket, Message>);

impl FrameWriter {
    pub async fn write_frame(
        &mut self,
        metadata: PublishMetadata,
        payload: &[u8],
    ) -> Result<(), ClientError> {
        Ok(self.0.send(Message::Binary(encode_frame_message(&metadata, payload))).await?)
    }
}

/// The receiving half of a publish connection: keyframe requests and errors.
pub struct PublisherFeedback(SplitStream<WebSocket>);

impl PublisherFeedback {
    /// Returns `None` once the host has closed the connection. Cancel-safe.
    pub async fn read_message<T: DeserializeOwned>(&mut self) -> Result<Option<T>, ClientError> {
        while let Some(message) = self.0.try_next().await? {
            if let Message::Text(text) = message {
                return serde_json::from_str(&text).map_err(ClientError::from_invalid_response);
            }
        }
        Ok(None)
    }
}

pub struct FrameReader(WebSocket);

impl FrameReader {
    /// Returns `None` once the host has closed the connection. Cancel-safe.
    pub async fn read_frame(&mut self) -> Result<Option<(FrameMetadata, Bytes)>, ClientError> {
        while let Some(message) = self.0.try_next().await? {
            if let Message::Binary(bytes) = message {
                let frame = decode_frame_message(&bytes);
                return frame.map(Some).map_err(ClientError::from_invalid_response);
            }
        }
        Ok(None)
    }
}
