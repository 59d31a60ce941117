//! A client that stops reading or sending holds bounded memory, and delays no other.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use reqwest::Method;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{Cluster, send_request, wait_until};

/// Together they exceed the share of one token.
const CONNECTION_COUNT: usize = 16;

/// Starts a cluster whose manifest exceeds the socket buffers, and returns it with a crew token.
async fn start_large_session() -> (Cluster, String) {
    let cluster = Cluster::start().await;
    let create_slot = |index: u32| json!({"name": index.to_string(), "label": "x".repeat(512)});
    let layout = json!({"slots": Vec::from_iter((0..128).map(create_slot))});
    let scene = json!({"hosts": {"host-00": {"layout": layout}}});
    let set_scene =
        |index: u32| json!({"op": "set_scene", "name": index.to_string(), "scene": scene});
    let change = json!({"operations": Vec::from_iter((0..100).map(set_scene))});
    assert_eq!(cluster.post_body("changes", change).await.0, 200);
    let description = json!({"name": "stalled", "role": "crew", "session": "show"});
    let token = cluster.post_body("/v1/tokens", description).await.1["token"].take();
    (cluster, token.as_str().unwrap().to_owned())
}

async fn send_head(cluster: &Cluster, request_line: &str, token: &str, length: usize) -> TcpStream {
    let address = cluster.description.directors[0].api_url.trim_start_matches("http://");
    let mut stream = TcpStream::connect(address).await.unwrap();
    let head = format!(
        "{request_line} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    stream
}

#[tokio::test]
async fn unread_responses_count_against_their_token() {
    let (cluster, token) = start_large_session().await;
    let mut streams = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        let mut stream = send_head(&cluster, "GET /v1/sessions/show/manifest", &token, 0).await;
        stream.read_u8().await.unwrap();
        streams.push(stream);
    }
    let get_status =
        async |path| send_request(cluster.build_request(Method::GET, path, &token)).await.0;
    assert_eq!([get_status("manifest").await, get_status("edits").await], [429, 200]);
    // The report of 380 subscriptions exceeds the size that is never refused.
    let names = Vec::from_iter((0..20).map(|index| format!("guest-{index}")));
    let mut operations = Vec::new();
    for (index, name) in names.iter().enumerate() {
        let track = format!("{name}/voice");
        operations.push(json!({"op": "add_host", "host": name}));
        operations.push(
            json!({"op": "add_track", "track": track, "kind": "audio", "bitrate_bps": 64000}),
        );
        for other in &names[..index] {
            operations.push(json!({"op": "subscribe", "host": other, "track": track}));
            operations
                .push(json!({"op": "subscribe", "host": name, "track": format!("{other}/voice")}));
        }
    }
    assert_eq!(cluster.post_body("changes", json!({"operations": operations})).await.0, 200);
    let take = cluster.build_request(Method::POST, "scenes/finale/take?report=true", &token);
    let (status, result) = send_request(take).await;
    assert_eq!((status, &result["version"]), (200, &cluster.get_json("manifest").await["version"]));
    drop(streams);
    wait_until(async || get_status("manifest").await == 200).await;
}

#[tokio::test]
async fn paused_request_bodies_count_against_their_token() {
    let (cluster, token) = start_large_session().await;
    let (mut streams, body) = (Vec::new(), vec![b' '; 7 << 20]);
    for _ in 0..CONNECTION_COUNT {
        let mut stream = send_head(&cluster, "POST /v1/sessions/show/edits", &token, 8 << 20).await;
        stream.write_all(&body).await.ok();
        streams.push(stream);
    }
    // The share holds 8 bodies. The director reads them concurrently, so it may refuse any of them.
    let mut status_lines = FuturesUnordered::from_iter(streams.iter_mut().map(async |stream| {
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await.unwrap();
        status_line
    }));
    for _ in 0..CONNECTION_COUNT - 8 {
        assert_eq!(&status_lines.next().await.unwrap(), b"HTTP/1.1 429");
    }
    let add_host = json!({"operations": [{"op": "add_host", "host": "guest"}]});
    assert_eq!(
        cluster.post_body("changes", format!("{add_host}{}", " ".repeat(7 << 20))).await.0,
        200
    );
}
