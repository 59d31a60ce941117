//! The client of a director group's HTTP API.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use reqwest::{Body, Method, RequestBuilder, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use trackmesh_protocol::api::*;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_support::DirectorUrls;
use trackmesh_support::tls::create_http_client_builder;

use crate::failover::ReplicaSet;
use crate::http::{check_status, decode_events, decode_json, join_path};
use crate::{ClientError, EventStream};

/// Spans several elections.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(15);
const READ_TIMEOUT: Duration = Duration::from_secs(20);
/// A longer silence of an event feed means that the replica hangs.
const FEED_TIMEOUT: Duration = FEED_KEEPALIVE_INTERVAL.saturating_mul(3);

type Result<T> = std::result::Result<T, ClientError>;

/// Each call tries the replicas in turn, a near one first, until one responds or the timeout expires. All attempts
/// of one call carry the same idempotency key, so a write takes effect once.
#[derive(Clone)]
pub struct DirectorClient {
    http: reqwest::Client,
    feed_http: reqwest::Client,
    replicas: Arc<ReplicaSet>,
    token: Secret,
    timeout: Duration,
    idempotency_key: Option<String>,
}

impl DirectorClient {
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>, token: Secret) -> Result<Self> {
        let DirectorUrls { urls, pin } = DirectorUrls::parse_list(urls)
            .map_err(|error| ClientError::InvalidDirectorUrls(error.to_string()))?;
        let replicas = Arc::new(ReplicaSet::new(urls));
        let http = create_http_client_builder(pin).read_timeout(READ_TIMEOUT).build()?;
        let feed_http = create_http_client_builder(pin).read_timeout(FEED_TIMEOUT).build()?;
        Ok(Self {
            http,
            feed_http,
            replicas,
            token,
            timeout: DEFAULT_TIMEOUT,
            idempotency_key: None,
        })
    }

    /// Sets the timeout of each call, retries included.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Uses `key` in place of a random key per call, to repeat one write after a timeout.
    pub fn with_idempotency_key(self, key: impl Into<String>) -> Self {
        Self { idempotency_key: Some(key.into()), ..self }
    }

    /// Returns the state of the replica that responds. `T` has a subset of the response's fields.
    pub async fn get_replica_status<T: DeserializeOwned>(&self) -> Result<T> {
        self.get_json(&["status"]).await
    }

    pub async fn get_clock(&self) -> Result<SessionTimestamp> {
        Ok(self.get_json::<ClockResponse>(&["clock"]).await?.timestamp_us)
    }

    pub async fn create_session(&self, session: &str) -> Result<SessionSummary> {
        self.post_json(&["sessions"], &CreateSessionRequest { name: session.to_owned() }).await
    }

    pub async fn list_sessions(&self) -> Result<SessionList> {
        self.get_json(&["sessions"]).await
    }

    pub async fn end_session(&self, session: &str) -> Result<()> {
        self.delete_resource(&["sessions", session]).await
    }

    pub async fn create_invitation(
        &self,
        session: &str,
        request: &InvitationRequest,
    ) -> Result<InvitationResponse> {
        self.post_json(&["sessions", session, "invitations"], request).await
    }

    pub async fn revoke_invitation(&self, session: &str, host: &str) -> Result<()> {
        self.delete_resource(&["sessions", session, "invitations", host]).await
    }

    pub async fn create_token(&self, description: &TokenDescription) -> Result<TokenResponse> {
        self.post_json(&["tokens"], description).await
    }

    pub async fn list_tokens(&self) -> Result<TokenList> {
        self.get_json(&["tokens"]).await
    }

    pub async fn revoke_token(&self, name: &str) -> Result<()> {
        self.delete_resource(&["tokens", name]).await
    }

    pub async fn create_relay(&self, name: &str) -> Result<RelayCredential> {
        self.post_json(&["relays"], &CreateRelayRequest { name: name.to_owned() }).await
    }

    pub async fn list_relays(&self) -> Result<RelayList> {
        self.get_json(&["relays"]).await
    }

    pub async fn revoke_relay(&self, name: &str) -> Result<()> {
        self.delete_resource(&["relays", name]).await
    }

    /// Needs the token of a pool machine.
    pub async fn submit_heartbeat(&self, heartbeat: &RelayHeartbeat) -> Result<RelayAssignments> {
        self.post_json(&["relay-heartbeats"], heartbeat).await
    }

    pub async fn get_restore_status(&self) -> Result<RestoreStatus> {
        self.get_json(&["restore"]).await
    }

    pub async fn confirm_restore(&self) -> Result<()> {
        let path = ["restore", "confirm"];
        self.send_request(Method::POST, &path, |request| request, async |_| Ok(())).await
    }

    pub async fn get_manifest(&self, session: &str) -> Result<ManifestView> {
        self.get_json(&["sessions", session, "manifest"]).await
    }

    /// Returns once a majority of the replicas has saved the change.
    pub async fn submit_change(
        &self,
        session: &str,
        change: &ChangeRequest,
    ) -> Result<ChangeResponse> {
        self.post_json(&["sessions", session, "changes"], &encode_change(change)).await
    }

    /// Reports the plan that `change` would produce, and saves nothing.
    pub async fn preview_change(
        &self,
        session: &str,
        change: &ChangeRequest,
    ) -> Result<ChangeResponse> {
        self.post_change(session, change, "dry_run").await
    }

    /// Saves `change` like [`Self::submit_change`], and asks for the plan that results.
    pub async fn submit_reported_change(
        &self,
        session: &str,
        change: &ChangeRequest,
    ) -> Result<ChangeResponse> {
        self.post_change(session, change, "report").await
    }

    async fn post_change(
        &self,
        session: &str,
        change: &ChangeRequest,
        query_flag: &str,
    ) -> Result<ChangeResponse> {
        let change = &encode_change(change);
        let configure = |request: RequestBuilder| request.query(&[(query_flag, true)]).json(change);
        self.send_request(Method::POST, &["sessions", session, "changes"], configure, decode_json)
            .await
    }

    /// Returns at most `limit` changes: those that follow `after_version`, or else the latest.
    pub async fn get_history(
        &self,
        session: &str,
        after_version: Option<u64>,
        limit: usize,
    ) -> Result<History> {
        let query = [("after_version", after_version), ("limit", Some(limit as u64))];
        let configure = |request: RequestBuilder| request.query(&query);
        self.send_request(Method::GET, &["sessions", session, "history"], configure, decode_json)
            .await
    }

    /// Waits for the verdict. A refused edit is `Ok`.
    pub async fn submit_edit(&self, session: &str, edit: &EditRequest) -> Result<EditView> {
        self.post_json(&["sessions", session, "edits"], edit).await
    }

    pub async fn list_edits(&self, session: &str) -> Result<EditList> {
        self.get_json(&["sessions", session, "edits"]).await
    }

    pub async fn get_edit(&self, session: &str, id: EditId) -> Result<EditView> {
        self.get_json(&["sessions", session, "edits", &id.to_string()]).await
    }

    /// States that no replaced or removed process of `host` runs. A retry covers no later replacement.
    pub async fn confirm_stopped(&self, session: &str, host: &str) -> Result<()> {
        let SessionSummary { revision, .. } = self.get_json(&["sessions", session]).await?;
        let (path, body) = (
            ["sessions", session, "stop-confirmations"],
            StopConfirmation { host: host.to_owned(), revision: Some(revision) },
        );
        self.send_request(Method::POST, &path, |request| request.json(&body), async |_| Ok(()))
            .await
    }

    pub async fn get_plan(&self, session: &str) -> Result<PlanView> {
        self.get_json(&["sessions", session, "plan"]).await
    }

    pub async fn get_status(&self, session: &str) -> Result<SessionStatus> {
        self.get_json(&["sessions", session, "status"]).await
    }

    pub async fn list_incidents(
        &self,
        session: &str,
        query: &IncidentQuery,
    ) -> Result<IncidentList> {
        let configure = |request: RequestBuilder| request.query(query);
        self.send_request(Method::GET, &["sessions", session, "incidents"], configure, decode_json)
            .await
    }

    pub async fn list_recordings(&self, session: &str) -> Result<RecordingList> {
        self.get_json(&["sessions", session, "recordings"]).await
    }

    /// The stream ends or fails with its replica; call again to continue on another.
    pub async fn watch_events(&self, session: &str) -> Result<EventStream<SessionEvent>> {
        let decode = async |response| Ok(decode_events(response));
        let client = Self { http: self.feed_http.clone(), ..self.clone() };
        client
            .send_request(Method::GET, &["sessions", session, "events"], |request| request, decode)
            .await
    }

    /// Sends another client's request with this client's token. `path` is relative to `/v1`. The
    /// result is null if the response has no body.
    pub async fn forward_request(
        &self,
        method: Method,
        path: &[&str],
        query: &[(String, String)],
        body: &[u8],
    ) -> Result<Value> {
        let configure = |request: RequestBuilder| {
            request.query(query).header("content-type", "application/json").body(body.to_vec())
        };
        let decode = async |response: Response| match response.status().as_u16() {
            204 => Ok(Value::Null),
            _ => decode_json(response).await,
        };
        self.send_request(method, path, configure, decode).await
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &[&str]) -> Result<T> {
        self.send_request(Method::GET, path, |request| request, decode_json).await
    }

    async fn post_json<T: DeserializeOwned>(
        &self,
        path: &[&str],
        body: &impl Serialize,
    ) -> Result<T> {
        self.send_request(Method::POST, path, |request| request.json(body), decode_json).await
    }

    async fn delete_resource(&self, path: &[&str]) -> Result<()> {
        self.send_request(Method::DELETE, path, |request| request, async |_| Ok(())).await
    }

    /// `path` is relative to `/v1`.
    async fn send_request<T, F: Future<Output = Result<T>>>(
        &self,
        method: Method,
        path: &[&str],
        configure: impl Fn(RequestBuilder) -> RequestBuilder,
        decode: impl Fn(Response) -> F,
    ) -> Result<T> {
        let idempotency_key = (self.idempotency_key.clone())
            .unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
        let affinity = choose_affinity(&method, path);
        let path = [&["v1"], path].concat();
        let decode = &decode;
        let attempt = |base_url| {
            let request = (self.http.request(method.clone(), join_path(base_url, &path)))
                .bearer_auth(&self.token.0)
                .header(IDEMPOTENCY_KEY_HEADER, idempotency_key.as_bytes());
            let response = configure(request).send();
            async move { decode(check_status(response.await?).await?).await }
        };
        let request = configure(self.http.post("http://localhost")).build()?;
        let body_bytes = request.body().and_then(Body::as_bytes).map_or(0, <[u8]>::len);
        let probe = |base_url: &_| {
            let response = self.http.get(join_path(base_url, &["ping"])).send();
            async { response.await.and_then(Response::error_for_status).ok().map(drop) }
        };
        self.replicas.prefer_near_replicas(probe).await;
        self.replicas.run_attempts(self.timeout, affinity, body_bytes, attempt).await
    }
}

/// Omits default values, which would take a third of the limit on the body.
fn encode_change(change: &ChangeRequest) -> Value {
    fn remove_defaults(value: &mut Value) {
        match value {
            Value::Array(elements) => elements.iter_mut().for_each(remove_defaults),
            Value::Object(fields) => fields.retain(|name, value| {
                remove_defaults(value);
                !(value.is_null()
                    || name == "priority" && *value == 0
                    || name == "standby" && *value == false)
            }),
            _ => {}
        }
    }
    let mut body = serde_json::json!(change);
    remove_defaults(&mut body);
    body
}

/// Divides the reads of sessions among the replicas. All crews list the replicas in the same order,
/// so the first would otherwise encode and send every manifest and plan.
fn choose_affinity(method: &Method, path: &[&str]) -> usize {
    match (method, path) {
        (&Method::GET, ["sessions", session, ..]) => {
            BuildHasherDefault::<DefaultHasher>::new().hash_one(session) as usize
        }
        _ => 0,
    }
}
