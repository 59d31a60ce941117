use super::*;

const PEER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

fn open_sockets() -> (SharedPort, [MediaSocket; 2]) {
    let port = SharedPort::bind(([127, 0, 0, 1], 0).into(), 1).unwrap();
    let sockets = [(); 2].map(|()| port.open_socket().unwrap());
    (port, sockets)
}

fn dispatch_datagrams(port: &SharedPort, source: impl Into<SocketAddr>, count: usize) {
    let mut message = RecvMeta::default();
    (message.addr, message.len, message.stride) = (source.into(), 1000, 1000);
    (0..count).for_each(|_| port.dispatcher.dispatch_message(Instant::now(), &message, &[0; 1000]));
}

fn count_datagrams(sockets: &[MediaSocket; 2]) -> [usize; 2] {
    sockets.each_ref().map(|socket| {
        let mut count = 0;
        socket.receive_datagrams(usize::MAX, |_, _, _| count += 1);
        count
    })
}

fn record_destination(socket: &MediaSocket, address: impl Into<SocketAddr>) {
    socket.share.as_ref().unwrap().record_destination(address.into());
}

#[tokio::test(start_paused = true)]
async fn a_source_belongs_to_the_hosts_that_send_to_it_until_they_stop() {
    let (port, sockets) = open_sockets();
    dispatch_datagrams(&port, PEER, 1);
    assert_eq!(count_datagrams(&sockets), [1, 1]);
    record_destination(&sockets[1], PEER);
    for expected in [[0, 1], [0, 1], [0, 1], [1, 1]] {
        dispatch_datagrams(&port, PEER, 1);
        assert_eq!(count_datagrams(&sockets), expected);
        tokio::time::advance(EXPIRY_INTERVAL).await;
    }
    record_destination(&sockets[0], PEER);
    drop(sockets);
    assert!(port.dispatcher.inboxes.read().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_flood_fills_only_one_queue_and_known_ip_addresses_still_pass() {
    let (port, sockets) = open_sockets();
    record_destination(&sockets[0], PEER);
    record_destination(&sockets[1], ([127, 0, 0, 2], 1));
    dispatch_datagrams(&port, PEER, 10_000);
    dispatch_datagrams(&port, ([127, 0, 0, 2], 1), 10);
    let [flooded_count, other_count] = count_datagrams(&sockets);
    assert!((3000..4200).contains(&flooded_count), "flooded_count={flooded_count}");
    assert_eq!(other_count, 10);

    dispatch_datagrams(&port, ([127, 0, 0, 3], 1), 20_000);
    count_datagrams(&sockets);
    dispatch_datagrams(&port, ([127, 0, 0, 3], 1), 1);
    dispatch_datagrams(&port, ([127, 0, 0, 2], 2), 1);
    assert_eq!(count_datagrams(&sockets), [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn ice_checks_from_a_known_source_reach_all_hosts_on_half_of_the_budget() {
    let (port, sockets) = open_sockets();
    record_destination(&sockets[0], PEER);
    let mut message = RecvMeta::default();
    (message.addr, message.len, message.stride) = (PEER, 2, 2);
    (0..6000).for_each(|_| port.dispatcher.dispatch_message(Instant::now(), &message, &[0, 1]));
    assert_eq!(count_datagrams(&sockets), [6000, 5000]);
    dispatch_datagrams(&port, ([127, 0, 0, 3], 1), 1);
    assert_eq!(count_datagrams(&sockets), [1, 1]);
}
