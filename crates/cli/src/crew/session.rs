//! `trackmesh session`: sessions, invitations and tokens.

use std::cmp::Reverse;
use std::process::ExitCode;

use clap::{Args, Subcommand, ValueEnum};
use trackmesh_protocol::api::{
    InvitationRequest, SessionList, TokenDescription, TokenList, TokenRole,
};
use trackmesh_protocol::invitation::{Invitation, PREFIX as INVITATION_PREFIX};
use trackmesh_protocol::units::HumanDuration;

use super::connection::Connection;
use super::incidents::{IncidentArguments, print_incidents};
use super::output::{format_scalar, format_table};
use super::secret_destination::SecretDestination;

/// The number of hexadecimal digits in a token that a director issues.
const TOKEN_LENGTH: usize = 64;

#[derive(Args)]
pub struct SessionArguments {
    #[command(subcommand)]
    command: Option<SessionCommand>,
}

#[derive(Subcommand)]
enum SessionCommand {
    /// List the sessions with their health, worst first (default)
    List,
    /// List who froze when and why, and the faults of hosts
    Incidents(IncidentArguments),
    /// Create a session with an empty manifest
    Create { name: String },
    /// Disconnect the hosts of a session, and delete its manifest and tokens
    End { name: String },
    /// Invite a host of the manifest; this revokes its earlier invitation and disconnects it
    Invite {
        host: String,
        /// The period in which the host must first join [default: 7days]
        #[arg(long, value_name = "DURATION")]
        expires_in: Option<HumanDuration>,
        #[command(flatten)]
        destination: SecretDestination,
    },
    /// Revoke the invitation of a host and disconnect it
    Uninvite { host: String },
    /// List, create and revoke the tokens of the crew
    #[command(alias = "token")]
    Tokens {
        #[command(subcommand)]
        command: Option<TokenCommand>,
    },
}

#[derive(Subcommand)]
enum TokenCommand {
    /// List the tokens (default)
    List,
    /// Create a token
    Create {
        /// Recorded as the author of changes and edits
        name: String,
        #[arg(long, ignore_case = true, default_value = "crew")]
        role: RoleArgument,
        #[command(flatten)]
        destination: SecretDestination,
    },
    /// Revoke a token
    Revoke { name: String },
}

#[derive(Clone, Copy, ValueEnum)]
enum RoleArgument {
    /// Reads one session
    Viewer,
    /// Also changes and edits that session, and invites its hosts
    Crew,
    /// Manages all sessions and tokens
    Administrator,
}

pub async fn run_session_command(
    connection: &Connection,
    arguments: SessionArguments,
) -> anyhow::Result<ExitCode> {
    let Connection { client, output, .. } = connection;
    match arguments.command.unwrap_or(SessionCommand::List) {
        SessionCommand::List => {
            let mut list = client.list_sessions().await?;
            list.sessions.sort_by_key(|session| {
                session.health.as_ref().map(|it| (it.level, Reverse(it.affected_host_count)))
            });
            output.print_result(&list, format_sessions)
        }
        SessionCommand::Incidents(arguments) => print_incidents(connection, arguments).await,
        SessionCommand::Create { name } => {
            let summary = client.create_session(&name).await?;
            output.print_result(&summary, |_| format!("Created session {name:?}."))
        }
        SessionCommand::End { name } => {
            client.end_session(&name).await?;
            let result = serde_json::json!({ "ended": name });
            output.print_result(&result, |_| format!("Ended session {name:?}."))
        }
        SessionCommand::Invite { host, expires_in, destination } => {
            destination.check_output_file("an invitation", |contents| {
                let invitation = String::from_utf8_lossy(contents).parse::<Invitation>();
                contents.starts_with(INVITATION_PREFIX.as_bytes())
                    && !invitation.is_ok_and(|it| it.is_for_pool_machine())
            })?;
            let expires_in_seconds = expires_in.map(|duration| duration.0.as_secs());
            let request = InvitationRequest { host, expires_in_seconds };
            let response =
                client.create_invitation(&connection.resolve_session().await?, &request).await?;
            destination.emit_secret(*output, &response, &response.invitation)
        }
        SessionCommand::Uninvite { host } => {
            client.revoke_invitation(&connection.resolve_session().await?, &host).await?;
            let result = serde_json::json!({ "revoked": host });
            output.print_result(&result, |_| format!("Revoked the invitation of {host:?}."))
        }
        SessionCommand::Tokens { command } => {
            run_token_command(connection, command.unwrap_or(TokenCommand::List)).await
        }
    }
}

async fn run_token_command(
    connection: &Connection,
    command: TokenCommand,
) -> anyhow::Result<ExitCode> {
    let Connection { client, output, .. } = connection;
    match command {
        TokenCommand::List => output.print_result(&client.list_tokens().await?, format_tokens),
        TokenCommand::Create { name, role, destination } => {
            destination.check_output_file(
                "a token other than that of this command",
                |contents| {
                    contents.iter().all(u8::is_ascii_hexdigit)
                        && contents.len() == TOKEN_LENGTH
                        && contents != connection.token.0.as_bytes()
                },
            )?;
            let (role, session) = match role {
                RoleArgument::Viewer => {
                    (TokenRole::Viewer, Some(connection.resolve_session().await?))
                }
                RoleArgument::Crew => (TokenRole::Crew, Some(connection.resolve_session().await?)),
                RoleArgument::Administrator => (TokenRole::Administrator, None),
            };
            let response = client.create_token(&TokenDescription { name, role, session }).await?;
            destination.emit_secret(*output, &response, &response.token)
        }
        TokenCommand::Revoke { name } => {
            client.revoke_token(&name).await?;
            let result = serde_json::json!({ "revoked": name });
            output.print_result(&result, |_| format!("Revoked token {name:?}."))
        }
    }
}

fn format_sessions(list: &SessionList) -> String {
    let rows = list.sessions.iter().map(|session| {
        let health = session.health.as_ref();
        [
            session.name.clone(),
            session.manifest_version.to_string(),
            session.host_count.to_string(),
            session.track_count.to_string(),
            session.subscription_count.to_string(),
            format_scalar(health.map(|health| health.level)),
            format_scalar(health.map(|health| health.hosts_up)),
            health.map(|health| health.problems.join("; ")).unwrap_or_default(),
        ]
    });
    format_table(
        ["SESSION", "VERSION", "HOSTS", "TRACKS", "SUBSCRIPTIONS", "HEALTH", "UP", "PROBLEMS"],
        rows,
    )
}

fn format_tokens(list: &TokenList) -> String {
    let rows = (list.tokens.iter())
        .map(|token| [token.name.clone(), token.role.to_string(), format_scalar(&token.session)]);
    format_table(["TOKEN", "ROLE", "SESSION"], rows)
}
