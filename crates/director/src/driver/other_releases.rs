//! Tells a host with another control protocol why it cannot join, and records that for the crew.

use std::collections::BTreeMap;

use axum::extract::ws::WebSocket;
use serde::Deserialize;
use serde::de::IgnoredAny;
use trackmesh_director_core::Action;
use trackmesh_protocol::codec::decode;
use trackmesh_protocol::control::{CONTROL_VERSION, RELEASE, Rejection, describe_release};
use trackmesh_protocol::keys::Secret;

use super::Driver;
use super::control_socket::receive_message;

const MAX_RELEASE_BYTES: usize = 32;

#[derive(Deserialize)]
pub(super) struct ReleaseQuery {
    release: Option<String>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Field {
    Text(String),
    Other(IgnoredAny),
}

/// Returns the rejection for the host at `socket`, which keeps its media and tries again.
pub(super) async fn identify_host(
    driver: &Driver,
    socket: &mut WebSocket,
    control_version: u32,
    query: ReleaseQuery,
) -> anyhow::Result<Rejection> {
    let release = query.release.map(|release| {
        String::from_iter(release.chars().filter(char::is_ascii_graphic).take(MAX_RELEASE_BYTES))
    });
    let release = describe_release(release.as_deref(), control_version);
    let hello = loop {
        let mut message: BTreeMap<String, Vec<Field>> = decode(&receive_message(socket).await?)?;
        if let Some(fields) = message.remove("Hello") {
            break fields;
        }
    };
    if let [Field::Text(session), Field::Text(invitation), ..] = &hello[..] {
        let invitation_hash = Secret(invitation.clone()).compute_hash();
        let action =
            Action::report_release(&driver.read_state(), session, invitation_hash, &release);
        if let Some(action) = action {
            let (driver, session, release) = (driver.clone(), session.clone(), release.clone());
            // The host does not wait for an election.
            tokio::spawn(async move {
                if driver.submit_action(action).await.is_ok() {
                    tracing::warn!(session, release, "a host runs another release");
                }
            });
        }
    }
    Ok(Rejection::Unavailable(format!(
        "this host runs release {release}, and the directors run release {}; upgrade the older one",
        describe_release(Some(RELEASE), CONTROL_VERSION)
    )))
}
