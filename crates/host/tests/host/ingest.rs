use trackmesh_host::{IngestAddress, IngestListener};

#[tokio::test]
async fn listeners_default_to_loopback_and_report_a_port_in_use() {
    for (text, scheme) in [("udp://:0", "udp"), (" TCP://localhost:0/?video=カメラ", "tcp")] {
        let listener = IngestListener::bind(text.parse().unwrap()).await.unwrap();
        let address = listener.local_address().unwrap();
        assert!(address.ip().is_loopback(), "address={address}");
        let second = IngestListener::bind(format!("{scheme}://{address}").parse().unwrap()).await;
        assert!(second.err().unwrap().to_string().contains(&address.to_string()));
    }
}

#[test]
fn invalid_addresses_name_the_value() {
    for text in ["", "5000", "srt://:5000", "udp://:70000", "udp://127.0.0.1", "pipe:1"] {
        let message = text.parse::<IngestAddress>().unwrap_err().to_string();
        assert!(message.starts_with(&format!("ingest={text:?}")), "message={message:?}");
    }
    assert!("udp://:5000?pkt_size=1316".parse::<IngestAddress>().is_err());
}
