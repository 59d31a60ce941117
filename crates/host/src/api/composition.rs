//! The WebSocket that tells a compositor what to play, and the session clock to play it on.
//!
//! It is not an event stream, because a browser opens at most 6 HTTP/1.1 connections to one
//! server across all its pages, and a broadcast may use one page per slot.

use std::pin::pin;
use std::time::Duration;

use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use futures_util::StreamExt;
use tokio::time::{MissedTickBehavior, interval};
use trackmesh_protocol::api::{Composition, CompositorMessage, Problem, StillPicture};

use super::frames::limit_incoming_messages;
use crate::handle::{HostError, HostHandle};

const CLOCK_INTERVAL: Duration = Duration::from_millis(250);
/// An older report of a still picture has been in earlier messages.
const MAX_STILL_PICTURE_AGE: Duration = Duration::from_secs(1);

/// WebSocket: receives this host's layout and subscriptions whenever they change, and the session
/// clock 4 times a second, as JSON text messages.
#[utoipa::path(get, path = "/v1/composition", responses(
    (status = 101, body = CompositorMessage),
    (status = "default", body = Problem),
))]
pub async fn watch_composition(
    State(host): State<HostHandle>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Problem> {
    let host_name = host.get_status().await?.name.ok_or(HostError::NotJoined)?;
    Ok(limit_incoming_messages(upgrade).on_upgrade(async move |socket| {
        if let Err(error) = send_updates(socket, &host, &host_name).await {
            tracing::debug!(%error, "compositor disconnected");
        }
    }))
}

async fn send_updates(
    mut socket: WebSocket,
    host: &HostHandle,
    host_name: &str,
) -> anyhow::Result<()> {
    let mut manifests = pin!(host.watch_manifests().await?);
    let mut clock_timer = interval(CLOCK_INTERVAL);
    clock_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut manifest = manifests.next().await.ok_or(HostError::Stopped)?;
    let mut sent_composition = None;
    loop {
        let absent_hosts = host.call(|state, _| state.core.list_absent_hosts()).await?;
        let composition = Composition::new(&manifest, host_name, absent_hosts);
        if sent_composition.as_ref() != Some(&composition) {
            sent_composition = Some(composition.clone());
            send_message(&mut socket, CompositorMessage::Composition(composition.into())).await?;
        }
        tokio::select! {
            _ = clock_timer.tick() => match read_clock(host).await {
                Err(HostError::NotJoined) => {}
                clock => send_message(&mut socket, clock?).await?,
            },
            next = manifests.next() => manifest = next.ok_or(HostError::Stopped)?,
            message = socket.recv() => if message.transpose()?.is_none() {
                return Ok(());
            },
        }
    }
}

async fn read_clock(host: &HostHandle) -> Result<CompositorMessage, HostError> {
    let still_pictures = host.call(|state, now| {
        let pictures = (state.still_pictures.iter())
            .flat_map(|(track, pictures)| pictures.iter().map(move |picture| (track, picture)));
        let recent = pictures.filter(|(_, (_, time))| now - *time < MAX_STILL_PICTURE_AGE);
        Vec::from_iter(recent.map(|(track, (timestamp, time))| StillPicture {
            track: track.clone(),
            timestamp_us: *timestamp,
            age_us: (now - *time).as_micros() as u64,
        }))
    });
    let still_pictures = still_pictures.await?;
    Ok(CompositorMessage::Clock {
        timestamp_us: host.get_session_timestamp().await?,
        still_pictures,
    })
}

async fn send_message(socket: &mut WebSocket, message: CompositorMessage) -> anyhow::Result<()> {
    Ok(socket.send(Message::text(serde_json::to_string(&message)?)).await?)
}
