use super::*;

const DELAY_US: i64 = 20_000;

/// Drops datagrams of 1 byte, duplicates those of 2 bytes and delays all others.
struct ModelByLength;

impl DatagramModel for ModelByLength {
    fn schedule_arrivals(&self, datagram: SentDatagram) -> SmallVec<[i64; 2]> {
        assert_eq!((datagram.source, datagram.destination), (0, 1));
        let copy_count = if datagram.payload_bytes == 2 { 2 } else { 1 };
        smallvec::smallvec![datagram.sent_at_us + DELAY_US / 2; copy_count]
    }

    fn schedule_delivery(&self, _: usize, arrival_us: i64, payload_bytes: usize) -> Option<i64> {
        (payload_bytes != 1).then_some(arrival_us + DELAY_US / 2)
    }
}

#[test]
fn datagrams_follow_the_model_and_come_from_the_advertised_address() {
    let sockets = [(); 2].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let host_addresses = sockets.each_ref().map(|socket| socket.local_addr().unwrap());
    let clock = HarnessClock::start();
    let model = Arc::new(ModelByLength);
    let mut proxy = UdpProxy::start(clock, &host_addresses, 1, model, 2).unwrap();

    let sent_at_us = clock.now_us();
    for length in [1, 2, 1200] {
        sockets[0].send_to(&vec![9; length], proxy.addresses[1]).unwrap();
    }
    sockets[1].set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let mut received = [(); 3].map(|()| sockets[1].recv_from(&mut [0; 2000]).unwrap());
    received.sort();

    assert!(clock.now_us() - sent_at_us >= DELAY_US);
    assert_eq!(received, [2, 2, 1200].map(|length| (length, proxy.addresses[0])));

    proxy.change_address(0);
    sockets[0].send_to(&[9; 3], proxy.addresses[1]).unwrap();
    assert_eq!(sockets[1].recv_from(&mut [0; 2000]).unwrap(), (3, proxy.addresses[2]));
    assert_eq!(proxy.stop_forwarding().unwrap().forwarded_datagrams, 4);
}
