//! `trackmesh monitor`: a host that receives every source, and serves the console that plays them.

mod proxy;

use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use futures_util::future::{FusedFuture, FutureExt};
use hex::FromHex;
use tokio::net::TcpListener;
use trackmesh_client::ClientError;
use trackmesh_host::api::{AccessPolicy, serve_monitor_api};
use trackmesh_host::network::find_default_listen_address;
use trackmesh_host::{Host, HostOptions};
use trackmesh_protocol::api::{ChangeRequest, HostState, InvitationRequest, Problem};
use trackmesh_protocol::control::Rejection;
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
/// All that the directors retain.
const HISTORY_LIMIT: usize = 4096;
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(2);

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

/// Also removes the monitors whose process may have ended without doing so.
async fn add_monitor(connection: &Connection, session: &str, name: &str) -> anyhow::Result<()> {
    let client = &connection.client;
    let stale = client.get_status(session).await?.hosts.into_iter().filter(|view| {
        view.role == HostRole::Monitor && matches!(view.state, HostState::Down | HostState::Left)
    });
    let removals = stale.map(|view| Operation::RemoveHost { host: view.host });
    let mut operations = Vec::from_iter(removals.chain([build_addition(name)]));
    loop {
        match client.submit_change(session, &operations.clone().into()).await {
            // Another monitor has just removed that one.
            Err(ClientError::Problem(Problem { operation_index: Some(index), .. }))
                if index + 1 < operations.len() =>
            {
                operations.remove(index);
            }
            result => return Ok(result.map(drop)?),
        }
    }
}

/// The directors remove the monitors of a stored token, but do not store that of `director init`.
async fn wait_for_revocation(connection: &Connection) -> anyhow::Error {
    loop {
        tokio::time::sleep(TOKEN_CHECK_INTERVAL).await;
        if let Err(ClientError::Problem(problem)) = connection.client.get_clock().await
            && problem.status == 401
        {
            return problem.into();
        }
    }
}

fn build_addition(name: &str) -> Operation {
    Operation::AddHost { host: name.into(), role: HostRole::Monitor, private: false }
}

/// Returns whether the start of another monitor has removed `name`, which was only cut off.
async fn is_removed_by_monitor(connection: &Connection, session: &str, name: &str) -> bool {
    let Ok(history) = connection.client.get_history(session, None, HISTORY_LIMIT).await else {
        return false;
    };
    let removal = Operation::RemoveHost { host: name.into() };
    let change = history.changes.iter().rfind(|change| change.operations.contains(&removal));
    change.is_some_and(|change| {
        matches!(change.operations.last(), Some(Operation::AddHost { role: HostRole::Monitor, .. }))
    })
}

async fn start_host(
    connection: &Connection,
    session: &str,
    name: &str,
    listen_address: Option<SocketAddr>,
) -> anyhow::Result<Host> {
    let request = InvitationRequest { host: name.into(), expires_in_seconds: None };
    let invitation = connection.client.create_invitation(session, &request).await?.invitation;
    let options = HostOptions {
        invitation: invitation.0.parse()?,
        private_key: PrivateKey(FromHex::from_hex(generate_secret().0)?),
        instance: None,
        listen_address: listen_address.unwrap_or_else(find_default_listen_address),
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
    Host::start(options).await
}

async fn serve_monitor(
    connection: &Connection,
    session: &str,
    name: &str,
    arguments: MonitorArguments,
    listener: TcpListener,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let mut shutdown = std::pin::pin!(shutdown.fuse());
    let mut host = tokio::select! {
        host = start_host(connection, session, name, arguments.listen) => host?,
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
    let listener = listener.into_std()?;
    loop {
        let policy = AccessPolicy {
            token_hash: token.compute_hash(),
            allowed_hosts: arguments.api_allow_host.clone(),
            allowed_origins: Vec::new(),
        };
        let routes = proxy::create_router(connection.client.clone(), session, name);
        let listener = TcpListener::from_std(listener.try_clone()?)?;
        let result = tokio::select! {
            result = serve_monitor_api(listener, host.handle().clone(), policy, routes) => {
                result.context("the console's server failed")
            }
            result = host.run_until(&mut shutdown) => result,
            error = wait_for_revocation(connection) => Err(error),
        };
        let is_rejected = result.as_ref().is_err_and(|error| error.is::<Rejection>());
        if !is_rejected
            || shutdown.is_terminated()
            || !is_removed_by_monitor(connection, session, name).await
        {
            return result;
        }
        // It removes no other monitor, so that two that are down do not alternate.
        connection.client.submit_change(session, &vec![build_addition(name)].into()).await?;
        host = start_host(connection, session, name, arguments.listen).await?;
    }
}
