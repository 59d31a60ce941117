//! Ends the WHIP connections of a crashed host, so that their encoders reconnect.
//!
//! OBS reconnects after a DTLS `close_notify`, but stops for good after 30 s without responses.
//! Each connection therefore stores its alert, which contains no key, for the next process.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tokio_util::sync::{CancellationToken, DropGuard};
use trackmesh_media::whip::WhipDatagram;

/// Nothing acknowledges the alert.
pub(super) const ALERT_COPY_COUNT: usize = 3;

#[derive(Serialize, Deserialize)]
#[serde(remote = "WhipDatagram")]
struct StoredDatagram {
    source: SocketAddr,
    destination: SocketAddr,
    contents: Vec<u8>,
}

/// Keeps `notification` in a file in `directory` until the returned guard is dropped. A process
/// that exits leaves the file.
pub(super) fn store_notification(directory: PathBuf, notification: &WhipDatagram) -> DropGuard {
    let path = directory.join(format!("{:016x}.json", rand::random::<u64>()));
    let json = StoredDatagram::serialize(notification, serde_json::value::Serializer);
    let json = json.expect("the fields serialize to JSON").to_string();
    let removal = CancellationToken::new();
    let guard = removal.clone().drop_guard();
    tokio::spawn(async move {
        let keep_file = async {
            tokio::fs::create_dir_all(directory).await?;
            tokio::fs::write(&path, json).await?;
            removal.cancelled().await;
            tokio::fs::remove_file(&path).await
        };
        if let Err(error) = keep_file.await {
            tracing::warn!(?path, %error, "cannot keep the state of a WHIP connection");
        }
    });
    guard
}

/// Sends and deletes the alerts that earlier processes left in `directory`.
pub fn close_orphaned_whip_connections(directory: &Path) {
    for entry in std::fs::read_dir(directory).into_iter().flatten().flatten() {
        let path = entry.path();
        match send_stored_notification(&path) {
            // The connection belongs to a running process.
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => continue,
            Err(error) => tracing::warn!(?path, %error, "cannot close an earlier WHIP connection"),
            Ok(()) => tracing::info!("asked the WHIP encoder of an earlier process to reconnect"),
        }
        if let Err(error) = std::fs::remove_file(&path) {
            tracing::warn!(?path, %error, "cannot delete the state of a WHIP connection");
        }
    }
}

fn send_stored_notification(path: &Path) -> io::Result<()> {
    let json = std::fs::read(path)?;
    let WhipDatagram { source, destination, contents } =
        StoredDatagram::deserialize(&mut serde_json::Deserializer::from_slice(&json))?;
    let socket = UdpSocket::bind(source)?;
    (0..ALERT_COPY_COUNT).try_for_each(|_| socket.send_to(&contents, destination).map(drop))
}
