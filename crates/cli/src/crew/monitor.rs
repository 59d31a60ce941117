//! `trackmesh monitor`: a host that receives every source, and serves the console that plays them.

mod proxy;

use std::net::SocketAddr;
use std::process::ExitCode;

use anyhow::Context;
use clap::Args;
use hex::FromHex;
use tokio::net::TcpListener;
use trackmesh_host::api::{AccessPolicy, serve_monitor_api};
use trackmesh_host::network::find_default_listen_address;
use trackmesh_host::{Host, HostOptions};
use trackmesh_protocol::api::{ChangeRequest, HostState, InvitationRequest};
use trackmesh_protocol::keys::PrivateKey;
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::operation::Operation;
use trackmesh_support::{
    bind_tcp_listener, generate_secret, wait_for_hangup, wait_for_shutdown_signal,
};
use url::form_urlencoded;

use super::connection::Connection;
use crate::host::page::{build_page_url, open_page};

/// A monitor sends no media, only feedback and heartbeats.
const UPLINK_LIMIT_BPS: u64 = 10_000_000;

#[derive(Args)]
pub struct MonitorArguments {
    /// TCP address of the console; port 0 is a free one
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
    api_listen: SocketAddr,
    /// DNS name, besides localhost, by which a browser may address the console; repeatable
    #[arg(long, value_name = "NAME")]
    api_allow_host: Vec<String>,
    /// UDP address for media [default: a free port on IPv4 and IPv6]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// Only print the console's link, and open no browser
    #[arg(long)]
    no_browser: bool,
}

pub async fn run_monitor(
    connection: &Connection,
    arguments: MonitorArguments,
) -> anyhow::Result<ExitCode> {
    let (termination, hangup) = (wait_for_shutdown_signal()?, wait_for_hangup()?);
    let listener = bind_tcp_listener(arguments.api_listen)?;
    let session = &connection.resolve_session().await?;
    let name = format!("monitor-{}", &generate_secret().0[..6]);
    add_monitor(connection, session, &name).await?;
    let shutdown = async {
        tokio::select! {
            () = termination => {}
            () = hangup => {}
        }
    };
    let result = serve_monitor(connection, session, &name, arguments, listener, shutdown).await;
    let removal = ChangeRequest::from(vec![Operation::RemoveHost { host: name.clone() }]);
    let removal = connection.client.submit_change(session, &removal).await;
    result?;
    removal.with_context(|| format!("cannot remove host={name:?}; the next monitor does"))?;
    Ok(ExitCode::SUCCESS)
}

/// Also removes the monitors whose process has ended without doing so.
async fn add_monitor(connection: &Connection, session: &str, name: &str) -> anyhow::Result<()> {
    let client = &connection.client;
    let stale = client.get_status(session).await?.hosts.into_iter().filter(|view| {
        view.role == HostRole::Monitor && matches!(view.state, HostState::Down | HostState::Left)
    });
    let addition =
        Operation::AddHost { host: name.into(), role: HostRole::Monitor, private: false };
    let operations = stale.map(|view| Operation::RemoveHost { host: view.host }).chain([addition]);
    client.submit_change(session, &Vec::from_iter(operations).into()).await?;
    Ok(())
}

async fn serve_monitor(
    connection: &Connection,
    session: &str,
    name: &str,
    arguments: MonitorArguments,
    listener: TcpListener,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let request = InvitationRequest { host: name.into(), expires_in_seconds: None };
    let invitation = connection.client.create_invitation(session, &request).await?.invitation;
    let options = HostOptions {
        invitation: invitation.0.parse()?,
        private_key: PrivateKey(FromHex::from_hex(generate_secret().0)?),
        instance: None,
        listen_address: arguments.listen.unwrap_or_else(find_default_listen_address),
        advertised_addresses: Vec::new(),
        uplink_limit_bps: Some(UPLINK_LIMIT_BPS),
        trace_file: None,
        stage_command: None,
        whip_state_directory: None,
        timeline_file: None,
        replica_file: None,
        exit_file: None,
        clock_skew: None,
    };
    let mut shutdown = std::pin::pin!(shutdown);
    let host = tokio::select! {
        host = Host::start(options) => host?,
        () = &mut shutdown => return Ok(()),
    };
    let token = generate_secret();
    let page_url = format!("{}&", build_page_url(listener.local_addr()?, &token));
    let url = form_urlencoded::Serializer::for_suffix(page_url.clone(), page_url.len())
        .extend_pairs([("session", session), ("view", "Multiview")])
        .finish();
    connection.output.print_result(&serde_json::json!({ "host": name, "url": url }), |_| {
        format!(
            "Keep this window open during the show. This secret link opens the console:\n{url}\n"
        )
    })?;
    let directory = tempfile::tempdir()?;
    if !arguments.no_browser
        && let Err(error) = open_page(url, &directory.path().join(name))
    {
        tracing::warn!("{error:#}");
    }
    let policy = AccessPolicy {
        token_hash: token.compute_hash(),
        allowed_hosts: arguments.api_allow_host,
        allowed_origins: Vec::new(),
    };
    let routes = proxy::create_router(connection.client.clone(), session, name);
    tokio::select! {
        result = serve_monitor_api(listener, host.handle().clone(), policy, routes) => {
            result.context("the console's server failed")
        }
        result = host.run_until(shutdown) => result,
    }
}
