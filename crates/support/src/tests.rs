use trackmesh_protocol::limits::MAX_REQUEST_BYTES;

use super::*;

fn decode_file(bytes: &[u8]) -> anyhow::Result<String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    read_text_file(file.path())
}

/// Linux drops the SYN segments for a listener whose backlog is full.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_address_that_drops_packets_does_not_block_the_next() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listeners =
        [socket.listen(0).unwrap(), crate::bind_tcp_listener(([127, 0, 0, 1], 0).into()).unwrap()];
    let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
    let _queued = crate::connect_tcp_stream(addresses[0]).await.unwrap();
    let attempt = crate::connect_tcp_stream(&addresses[..]);
    let stream = tokio::time::timeout(std::time::Duration::from_secs(20), attempt).await.unwrap();
    assert_eq!(stream.unwrap().peer_addr().unwrap(), addresses[1]);
}

#[test]
fn byte_order_marks_and_line_ends_do_not_change_the_text() {
    let windows_text = "\u{feff}さくら\r\nb\r\n";
    let utf16: Vec<u8> = windows_text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(decode_file(windows_text.as_bytes()).unwrap(), "さくら\nb\n");
    assert_eq!(decode_file(&utf16).unwrap(), "さくら\nb\n");
    assert_eq!(decode_file("さくら\rb\r".as_bytes()).unwrap(), "さくら\nb\n");
}

#[test]
fn other_encodings_and_oversized_files_are_refused() {
    let (shift_jis, ..) = encoding_rs::SHIFT_JIS.encode("さくら");
    assert!(decode_file(&shift_jis).unwrap_err().to_string().contains("save it as UTF-8"));
    let oversized = vec![b' '; MAX_REQUEST_BYTES + 1];
    assert!(decode_file(&oversized).unwrap_err().to_string().contains("exceeds the limit"));
}

#[test]
fn a_blank_file_is_refused() {
    for text in ["", "\u{feff}\r\n"] {
        assert!(decode_file(text.as_bytes()).unwrap_err().to_string().contains("is empty"));
    }
}

#[test]
fn a_secret_is_created_once_and_readable_only_by_its_owner() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("keys/token");
    let secret = load_or_create_secret(&path).unwrap();
    assert_eq!(secret.0.len(), 64);
    assert_eq!(load_or_create_secret(&path).unwrap(), secret);
    #[cfg(unix)]
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap()) & 0o777, 0o600);
}

#[tokio::test]
async fn a_listener_disables_nagle_and_reports_a_port_in_use() {
    let listener = bind_tcp_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    let _client = tokio::net::TcpStream::connect(address).await.unwrap();
    assert!(listener.accept().await.unwrap().0.nodelay().unwrap());
    assert!(bind_tcp_listener(address).unwrap_err().to_string().contains(&address.to_string()));
}
