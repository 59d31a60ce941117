//! A UDP proxy for the requests with which one host measures its uplink to one replica.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;
use trackmesh_support::bind_udp_socket;
use trackmesh_support::stun::MAX_MESSAGE_BYTES;

/// Datagrams in flight in one direction. Further ones are dropped.
const QUEUE_CAPACITY: usize = 8192;

/// Forwards between `address` and `server_address` until the returned handle is dropped.
/// `delay_request` receives the length of each request, and returns `None` to drop it.
pub fn start_probe_proxy(
    address: SocketAddr,
    server_address: SocketAddr,
    delay_request: impl Fn(usize) -> Option<Duration> + Send + Sync + 'static,
    response_delay: Duration,
) -> io::Result<AbortOnDropHandle<()>> {
    let front_socket = UdpSocket::from_std(bind_udp_socket(address)?)?;
    let back_socket = UdpSocket::from_std(bind_udp_socket((Ipv4Addr::LOCALHOST, 0).into())?)?;
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        let client_address = watch::Sender::new(None);
        let route_request = |source, length| {
            client_address.send_replace(Some(source));
            Some((server_address, delay_request(length)?))
        };
        let route_response = |_, _| Some(((*client_address.borrow())?, response_delay));
        tokio::join!(
            forward_datagrams(&front_socket, &back_socket, route_request),
            forward_datagrams(&back_socket, &front_socket, route_response),
        );
    })))
}

/// `route_datagram` returns the destination and the delay for a source and a length.
async fn forward_datagrams(
    input: &UdpSocket,
    output: &UdpSocket,
    route_datagram: impl Fn(SocketAddr, usize) -> Option<(SocketAddr, Duration)>,
) {
    let (sender, mut receiver) = mpsc::channel(QUEUE_CAPACITY);
    let receive_datagrams = async {
        let mut buffer = [0; MAX_MESSAGE_BYTES];
        loop {
            // An error only reports that an earlier datagram went to a closed port.
            if let Ok((length, source)) = input.recv_from(&mut buffer).await
                && let Some((destination, delay)) = route_datagram(source, length)
            {
                _ = sender.try_send((
                    Instant::now() + delay,
                    destination,
                    buffer[..length].to_vec(),
                ));
            }
        }
    };
    let send_datagrams = async {
        while let Some((due_at, destination, payload)) = receiver.recv().await {
            sleep_until(due_at).await;
            _ = output.send_to(&payload, destination).await;
        }
    };
    tokio::select! {
        () = receive_datagrams => {}
        () = send_datagrams => {}
    }
}
