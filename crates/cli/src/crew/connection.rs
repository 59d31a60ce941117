//! The options that select the directors, the token and the session.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Args;
use trackmesh_client::DirectorClient;
use trackmesh_lab::cluster::ClusterDescription;
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::parse_error::parse_json;
use trackmesh_protocol::units::HumanDuration;
use trackmesh_protocol::validation::validate_name;
use trackmesh_support::{read_secret_file, read_text_file};

use super::output::Output;

#[derive(Args)]
pub struct ConnectionArguments {
    #[command(flatten)]
    pub output: Output,
    /// The cluster.json of `trackmesh up`, or its directory; gives directors, token and session
    #[arg(long, global = true, help_heading = "Connection", env = "TRACKMESH_CLUSTER")]
    #[arg(value_name = "PATH")]
    cluster: Option<PathBuf>,
    /// URLs of the director replicas; repeatable or separated by commas
    #[arg(long, global = true, help_heading = "Connection", env = "TRACKMESH_DIRECTOR")]
    #[arg(value_name = "URL", value_delimiter = ',')]
    director: Vec<String>,
    /// Bearer token; prefer the variable or --token-file, which other users cannot read
    #[arg(long, global = true, help_heading = "Connection", env = "TRACKMESH_TOKEN")]
    #[arg(hide_env_values = true)]
    token: Option<String>,
    /// File that contains the bearer token
    #[arg(long, global = true, help_heading = "Connection", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Name of the session [default: the only session to which the token gives access]
    #[arg(long, global = true, help_heading = "Connection", env = "TRACKMESH_SESSION")]
    session: Option<String>,
    /// How long to retry a request while no director completes it
    #[arg(long, global = true, help_heading = "Connection", default_value = "15s")]
    #[arg(value_name = "DURATION")]
    timeout: HumanDuration,
    /// Repeating a command with the same key has no further effect [default: a random key]
    #[arg(long, global = true, help_heading = "Connection", value_name = "KEY")]
    idempotency_key: Option<String>,
}

#[derive(Clone)]
pub struct Connection {
    pub client: DirectorClient,
    pub output: Output,
    pub token: Secret,
    pub timeout: Duration,
    pub idempotency_key: Option<String>,
    session: Option<String>,
}

impl ConnectionArguments {
    pub fn resolve_connection(self) -> anyhow::Result<Connection> {
        let (mut urls, mut session) = (self.director, self.session);
        let file_token = self.token_file.as_deref().map(read_secret_file).transpose()?;
        let mut token = file_token.or(self.token.map(|token| Secret(token.trim().to_owned())));
        if let Some(path) = &self.cluster {
            ensure!(urls.is_empty(), "cluster={path:?} cannot be combined with director={urls:?}");
            let cluster = read_cluster_file(path)?;
            urls = cluster.directors.into_iter().map(|director| director.api_url).collect();
            token.get_or_insert(cluster.token);
            session.get_or_insert(cluster.session);
        }
        ensure!(
            !urls.is_empty(),
            "no director is specified; pass --director URL or --cluster PATH"
        );
        let token =
            token.context("no token is specified; pass --token-file or set TRACKMESH_TOKEN")?;
        if let Some(character) = token.0.chars().find(|character| !character.is_ascii_graphic()) {
            let source = self.token_file.map(|path| format!(" in token_file={path:?}"));
            bail!(
                "the token{} contains character={character:?}, which no token has; copy it again",
                source.unwrap_or_default()
            );
        }
        let mut client = DirectorClient::new(urls, token.clone())?.with_timeout(self.timeout.0);
        if let Some(key) = &self.idempotency_key {
            ensure!(
                !key.contains(|symbol: char| symbol.is_ascii_control() && symbol != '\t'),
                "idempotency_key={key:?} must not contain control characters"
            );
            client = client.with_idempotency_key(key);
        }
        let Self { output, timeout: HumanDuration(timeout), idempotency_key, .. } = self;
        Ok(Connection { client, output, token, timeout, idempotency_key, session })
    }
}

impl Connection {
    pub async fn resolve_session(&self) -> anyhow::Result<String> {
        if let Some(session) = &self.session {
            validate_name("session", session)?;
            return Ok(session.clone());
        }
        match &self.client.list_sessions().await?.sessions[..] {
            [session] => Ok(session.name.clone()),
            sessions => {
                bail!("the token gives access to {} sessions; pass --session", sessions.len())
            }
        }
    }
}

fn read_cluster_file(path: &Path) -> anyhow::Result<ClusterDescription> {
    let path = if path.is_dir() { &path.join("cluster.json") } else { path };
    parse_json("the file", read_text_file(path)?.as_bytes())
        .with_context(|| format!("invalid cluster file {path:?}"))
}
