use std::net::Ipv4Addr;

use tokio::net::TcpListener;

use super::*;

const DELAY: Duration = Duration::from_millis(50);

/// Returns the proxy, its client's stream and its server's stream.
async fn connect_through_proxy(
    condition: watch::Receiver<LinkCondition>,
) -> (TcpProxy, TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = TcpProxy::start(
        (Ipv4Addr::LOCALHOST, 0).into(),
        listener.local_addr().unwrap(),
        move |_| condition.clone(),
        drop,
    )
    .unwrap();
    let client = TcpStream::connect(proxy.address).await.unwrap();
    (proxy, client, listener.accept().await.unwrap().0)
}

#[tokio::test]
async fn bytes_arrive_in_order_after_the_delay_and_before_the_close() {
    let (_sender, condition) =
        watch::channel(LinkCondition { delay_to_client: DELAY, ..LinkCondition::default() });
    let (_proxy, mut client, mut server) = connect_through_proxy(condition).await;
    let expected: Vec<u8> = (0..100_000_u32).flat_map(u32::to_le_bytes).collect();
    let started_at = Instant::now();
    server.write_all(&expected).await.unwrap();
    drop(server);
    let mut actual = Vec::new();
    client.read_to_end(&mut actual).await.unwrap();
    assert!(started_at.elapsed() >= DELAY);
    assert!(actual == expected);
}

#[tokio::test]
async fn blocked_link_holds_bytes_until_it_is_unblocked() {
    let (sender, condition) =
        watch::channel(LinkCondition { blocked: true, ..LinkCondition::default() });
    let (_proxy, mut client, mut server) = connect_through_proxy(condition).await;
    client.write_u8(7).await.unwrap();
    assert!(tokio::time::timeout(DELAY, server.read_u8()).await.is_err());
    sender.send_modify(|link| link.blocked = false);
    assert_eq!(server.read_u8().await.unwrap(), 7);
}

#[tokio::test]
async fn an_attempt_that_is_abandoned_on_a_blocked_link_delivers_nothing() {
    let (_sender, condition) =
        watch::channel(LinkCondition { blocked: true, ..LinkCondition::default() });
    let (_proxy, mut client, mut server) = connect_through_proxy(condition).await;
    client.write_u8(7).await.unwrap();
    drop(client);
    assert_eq!(server.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn client_segments_and_acknowledgements_are_counted_with_their_headers() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let condition = watch::Sender::new(LinkCondition::default());
    let (sender, counts) = std::sync::mpsc::channel();
    let count_bytes = move |ip_bytes| sender.send(ip_bytes).unwrap();
    let proxy = TcpProxy::start(
        (Ipv4Addr::LOCALHOST, 0).into(),
        listener.local_addr().unwrap(),
        move |_| condition.subscribe(),
        count_bytes,
    )
    .unwrap();
    let mut client = TcpStream::connect(proxy.address).await.unwrap();
    let mut server = listener.accept().await.unwrap().0;
    client.write_u8(7).await.unwrap();
    server.read_u8().await.unwrap();
    server.write_u8(7).await.unwrap();
    client.read_u8().await.unwrap();
    assert_eq!(Vec::from_iter(counts.try_iter()), [53, 52]);
}
