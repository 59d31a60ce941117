use axum::extract::WebSocketUpgrade;
use axum::routing::get;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::DirectorUrls;
use crate::tls::{KeyPin, TlsIdentity, create_http_client_builder};

fn generate_identity() -> TlsIdentity {
    TlsIdentity::generate_self_signed(vec!["localhost".into()]).unwrap()
}

async fn start_server(configure: impl FnOnce(&mut HttpServer)) -> (SocketAddr, Option<KeyPin>) {
    let identity = generate_identity();
    let mut server = HttpServer::new(Some(identity.create_server_config().unwrap())).unwrap();
    configure(&mut server);
    let hold_socket = async |upgrade: WebSocketUpgrade| {
        upgrade.on_upgrade(async |mut socket| drop(socket.recv().await))
    };
    let send_forever = async || {
        let chunks = futures_util::stream::repeat_with(|| std::io::Result::Ok(vec![0; 4096]));
        axum::body::Body::from_stream(chunks)
    };
    let router = Router::new()
        .route("/", get("served"))
        .route("/endless", get(send_forever))
        .route("/socket", get(hold_socket));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(server.serve(listener, router, CancellationToken::new()));
    (address, Some(identity.compute_pin().unwrap()))
}

/// Returns the response body, or the error with its causes.
async fn fetch_text(scheme: &str, address: SocketAddr, pin: Option<KeyPin>) -> String {
    let client = create_http_client_builder(pin).build().unwrap();
    match client.get(format!("{scheme}://{address}/")).send().await {
        Ok(response) => response.text().await.unwrap(),
        Err(error) => format!("{:#}", anyhow::Error::from(error)),
    }
}

/// Sends `request` and returns what the server sends until it closes the connection.
async fn read_until_closed(address: SocketAddr, request: &[u8]) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(request).await.unwrap();
    let mut response = Vec::new();
    let read = timeout(Duration::from_secs(60), stream.read_to_end(&mut response)).await;
    read.expect("the server closes the connection").ok();
    String::from_utf8_lossy(&response).into()
}

#[tokio::test]
async fn a_client_accepts_only_the_pinned_key() {
    let (address, pin) = start_server(|_| {}).await;
    assert_eq!(fetch_text("https", address, pin).await, "served");
    for other_pin in [None, generate_identity().compute_pin().ok()] {
        let error = fetch_text("https", address, other_pin).await;
        assert!(error.contains("does not match the pin"), "error={error}");
    }
}

#[tokio::test]
async fn only_a_loopback_peer_may_use_plain_http() {
    let (address, _) = start_server(|_| {}).await;
    assert_eq!(fetch_text("http", address, None).await, "served");
    let (address, pin) = start_server(|server| server.is_local_peer = |_| false).await;
    assert!(fetch_text("http", address, None).await.contains("tls_required"));
    assert_eq!(fetch_text("https", address, pin).await, "served");
}

#[tokio::test]
async fn incomplete_requests_time_out_and_oversized_headers_are_refused() {
    let (address, _) =
        start_server(|server| server.header_timeout = Duration::from_millis(100)).await;
    for request in [&b""[..], &[TLS_HANDSHAKE_RECORD_TYPE], b"GET / HTTP/1.1\r\nHost: a"] {
        assert!(!read_until_closed(address, request).await.contains("served"));
    }
    let (address, _) = start_server(|_| {}).await;
    let mut request = b"GET / HTTP/1.1\r\nCookie: ".to_vec();
    request.resize(MAX_HEADER_BYTES, b'a');
    assert!(read_until_closed(address, &request).await.starts_with("HTTP/1.1 431"));
}

#[tokio::test]
async fn an_upgraded_connection_counts_against_both_limits_until_it_closes() {
    for limits in [(1, 100), (100, 1)] {
        let (address, pin) = start_server(|server| {
            (server.max_connections, server.max_connections_per_source) = limits;
            server.is_local_peer = |_| false;
        })
        .await;
        let client = create_http_client_builder(pin).build().unwrap();
        let request = (client.get(format!("https://{address}/socket")))
            .header("connection", "upgrade")
            .header("upgrade", "websocket")
            .header("sec-websocket-version", "13")
            .header("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==");
        let socket = request.send().await.unwrap().upgrade().await.unwrap();
        assert_ne!(fetch_text("https", address, pin).await, "served");
        drop(socket);
        let reconnect = async { while fetch_text("https", address, pin).await != "served" {} };
        timeout(Duration::from_secs(60), reconnect).await.unwrap();
    }
}

#[test]
fn director_urls_need_a_pin_unless_they_are_on_loopback() {
    let [pin, other_pin] = [(); 2].map(|()| generate_identity().compute_pin().unwrap());
    let parse_urls = |list: &str| DirectorUrls::parse_list(list.split(','));
    assert_eq!(
        parse_urls("http://127.0.0.2:1,http://[::1]:1,http://LOCALHOST:1").unwrap().pin,
        None
    );
    assert_eq!(
        parse_urls(&format!("https://a.test:1, https://b.test:1#{pin}")).unwrap().pin,
        Some(pin)
    );
    for (list, expected) in [
        ("http://192.0.2.1:1", "unencrypted"),
        ("http://localhost.test:1", "unencrypted"),
        ("https://a.test:1", "has no key pin"),
        ("https://a.test:1#sha256//AAAA", "32 bytes in base64"),
        ("a.test:1", "is not an HTTP URL"),
        (&format!("https://a.test#{pin},https://b.test#{other_pin}"), "different key pin"),
    ] {
        let error = parse_urls(list).unwrap_err().to_string();
        assert!(error.contains(expected), "list={list} error={error}");
    }
}

#[tokio::test]
async fn clients_that_stall_their_handshakes_do_not_block_the_next() {
    let (address, pin) =
        start_server(|server| server.header_timeout = Duration::from_secs(3600)).await;
    let mut stalled_clients = Vec::new();
    for prefix in [&[][..], &[TLS_HANDSHAKE_RECORD_TYPE]].repeat(MAX_PENDING_HANDSHAKES) {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(prefix).await.unwrap();
        stalled_clients.push(stream);
    }
    let response = timeout(Duration::from_secs(60), fetch_text("https", address, pin)).await;
    assert_eq!(response.unwrap(), "served");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_connection_whose_client_stops_reading_is_closed() {
    let (address, pin) = start_server(|server| {
        (server.max_connections, server.write_timeout) = (1, Some(Duration::from_millis(200)));
    })
    .await;
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(b"GET /endless HTTP/1.1\r\n\r\n").await.unwrap();
    stream.read_u8().await.unwrap();
    let reconnect = async { while fetch_text("https", address, pin).await != "served" {} };
    timeout(Duration::from_secs(60), reconnect).await.unwrap();
}
