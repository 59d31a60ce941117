//! Opens an HTTPS connection for another protocol. Unlike reqwest, it gives access to the socket.

use std::net::SocketAddr;

use hyper::body::Incoming;
use hyper::{Request, Response, header};
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::connect_tcp_stream;
use crate::tls::{KeyPin, create_client_config};

#[derive(Clone)]
pub struct UpgradeClient(TlsConnector);

impl UpgradeClient {
    pub fn new(pin: KeyPin) -> Self {
        Self(TlsConnector::from(std::sync::Arc::new(create_client_config(Some(pin)))))
    }

    /// `addresses` are those of `authority`. Pass a response with status 101 to `hyper::upgrade::on`.
    pub async fn request_upgrade(
        &self,
        addresses: &[SocketAddr],
        authority: &str,
        path: &str,
        protocol: &str,
    ) -> anyhow::Result<Response<Incoming>> {
        let socket = connect_tcp_stream(addresses).await?;
        avoid_bbr(&socket);
        // Closes a connection whose data stays unacknowledged in the middle of a long transfer.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket)
            .set_tcp_user_timeout(Some(std::time::Duration::from_secs(5)))?;
        let host = authority.rsplit_once(':').map_or(authority, |(host, _)| host);
        let server_name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
        let stream = TokioIo::new(self.0.connect(server_name, socket).await?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        let request = Request::get(path)
            .header(header::HOST, authority)
            .header(header::CONNECTION, "upgrade")
            .header(header::UPGRADE, protocol)
            .body(String::new())?;
        // The task ends once it has handed the stream over, or when the response is dropped.
        tokio::spawn(connection.with_upgrades());
        Ok(sender.send_request(request).await?)
    }
}

/// BBR ignores loss while it starts, so a large transfer overflows a router's queue for seconds, and
/// the heartbeats on other connections are lost. Reno is always allowed.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub(crate) fn avoid_bbr(socket: &TcpStream) {
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(socket);
        if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr"))
            && let Err(error) =
                socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"))
        {
            tracing::debug!(%error, "cannot set TCP_CONGESTION");
        }
    }
}
