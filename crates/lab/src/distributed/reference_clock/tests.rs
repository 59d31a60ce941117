use super::*;

#[tokio::test]
async fn the_start_time_of_an_earlier_run_is_ignored() {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let reference = socket.local_addr().unwrap().to_string();
    tokio::spawn(serve_reference_clock(socket));
    let crew = ReferenceClient::connect(&reference, HarnessClock::start()).await.unwrap();
    let [earlier_us, next_us] =
        [-60_000_000, 60_000_000].map(|lead_us| trackmesh_support::read_unix_time_us() + lead_us);

    crew.announce_start_time(earlier_us).await.unwrap();
    let mut start_at_us = std::pin::pin!(wait_for_announced_start(&reference));
    assert!(tokio::time::timeout(START_POLL_INTERVAL, &mut start_at_us).await.is_err());
    crew.announce_start_time(next_us).await.unwrap();
    assert_eq!(start_at_us.await.unwrap(), next_us);
}
