use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsConnector;
use trackmesh_support::tls::create_channel_binding_client_config;

use super::*;

const HOST: HostId = HostId(7);

fn create_key(secret: &str) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes())
}

fn create_server() -> (TcpListener, SocketAddr, TlsAcceptor) {
    let listener = bind_tcp_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let identity = TlsIdentity::generate_self_signed(Vec::new()).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address, identity.create_server_config().unwrap().into())
}

/// Starts a proxy that terminates TLS, as an inspecting firewall does.
fn start_inspecting_proxy(server_address: SocketAddr) -> SocketAddr {
    let (listener, address, acceptor) = create_server();
    tokio::spawn(async move {
        let mut client = acceptor.accept(listener.accept().await?.0).await?;
        let connector = TlsConnector::from(Arc::new(create_channel_binding_client_config()));
        let stream = TcpStream::connect(server_address).await?;
        let mut server = connector.connect(server_address.ip().into(), stream).await?;
        tokio::io::copy_bidirectional(&mut client, &mut server).await
    });
    address
}

/// Returns whether the client and the server complete the handshake.
async fn run_handshake(host: HostId, secret: &str, use_proxy: bool) -> [bool; 2] {
    let (listener, address, acceptor) = create_server();
    let address = if use_proxy { start_inspecting_proxy(address) } else { address };
    let server = async {
        let keys = ["another session", "shared"].map(|secret| (create_key(secret), secret));
        let list_keys = |peer| if peer == HOST { keys.into() } else { Vec::new() };
        accept_tunnel(listener.accept().await?.0, &acceptor, list_keys).await
    };
    let key = create_key(secret);
    let (client, server) = tokio::join!(connect_tunnel(address, host, &key), server);
    [client.is_ok(), server.is_ok_and(|(.., recipient)| recipient == secret)]
}

#[tokio::test]
async fn a_tunnel_needs_a_known_host_its_key_and_an_end_to_end_connection() {
    assert_eq!(run_handshake(HOST, "shared", false).await, [true; 2]);
    assert_eq!(run_handshake(HostId(8), "shared", false).await, [false; 2]);
    assert_eq!(run_handshake(HOST, "other", false).await, [false; 2]);
    assert_eq!(run_handshake(HOST, "shared", true).await, [false; 2]);
}
