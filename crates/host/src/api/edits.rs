//! The WebSocket that tells a reader which edits apply to the pictures that it holds.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use tokio::time::{MissedTickBehavior, interval};
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::edit::EditSet;
use trackmesh_protocol::frame::TrackEdits;

use super::access::QueryPairs;
use super::frames::{limit_incoming_messages, parse_track_filter};
use crate::frame_reader::TrackFilter;
use crate::handle::{EditsInForce, HostHandle};

const HELD_PICTURE_QUERY_INTERVAL: Duration = Duration::from_millis(250);

/// WebSocket: receives the edits in force on a published or subscribed track whenever they change,
/// as JSON text messages, whether or not the track sends frames.
///
/// It starts with one message for each track that has edits. Long lists are merged, as on
/// `/v1/frames?edits=merged`.
#[utoipa::path(
    get,
    path = "/v1/edits",
    params(("track" = Option<Vec<String>>, Query, description = "Only this `HOST/TRACK`")),
    responses((status = 101, body = TrackEdits), (status = "default", body = Problem)),
)]
pub async fn watch_edits(
    State(host): State<HostHandle>,
    QueryPairs(parameters): QueryPairs,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Problem> {
    let track_filter = TrackFilter::new(&parse_track_filter(parameters)?);
    Ok(limit_incoming_messages(upgrade).on_upgrade(async move |socket| {
        if let Err(error) = send_updates(socket, &host, &track_filter).await {
            tracing::debug!(%error, "edit reader disconnected");
        }
    }))
}

async fn send_updates(
    mut socket: WebSocket,
    host: &HostHandle,
    track_filter: &TrackFilter,
) -> anyhow::Result<()> {
    let mut receiver = host.watch_edits();
    receiver.mark_changed();
    let mut sent = EditsInForce::new();
    let mut query_timer = interval(HELD_PICTURE_QUERY_INTERVAL);
    query_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            result = receiver.changed() => result?,
            _ = query_timer.tick() => {
                host.call(|state, now| state.query_held_pictures(now)).await?;
                continue;
            }
            message = socket.recv() => match message.transpose()? {
                Some(_) => continue,
                None => return Ok(()),
            },
        }
        let mut current = receiver.borrow_and_update().clone();
        current.retain(|track, _| track_filter.contains(track));
        let tracks = BTreeSet::from_iter(sent.keys().chain(current.keys()).cloned());
        for track in tracks {
            if sent.get(&track) != current.get(&track) {
                let edits = current.get(&track).map(EditSet::merge_edits).unwrap_or_default();
                let text = serde_json::to_string(&TrackEdits { track, edits })?;
                socket.send(Message::text(text)).await?;
            }
        }
        sent = current;
    }
}
