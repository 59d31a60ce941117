use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;

/// The proxies have one thread, so a lookup on it would wait for `finish_lookup` until its timeout.
#[tokio::test]
async fn a_port_lookup_does_not_block_the_runtime() {
    let (finish_lookup, lookup_permits) = sync_channel::<()>(0);
    let mut network = ReplicaNetwork::start_with_lookup(Vec::new(), move |_| {
        let result = lookup_permits.recv_timeout(Duration::from_secs(60));
        assert_ne!(result, Err(std::sync::mpsc::RecvTimeoutError::Timeout));
        Vec::new()
    })
    .unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = network.add_replica(0, listener.local_addr().unwrap()).unwrap();
    network.isolate_replica(1);

    let mut client = TcpStream::connect(address).await.unwrap();
    client.write_u8(7).await.unwrap();
    let (mut server, _) = listener.accept().await.unwrap();
    drop(finish_lookup);
    assert_eq!(server.read_u8().await.unwrap(), 7);
}
