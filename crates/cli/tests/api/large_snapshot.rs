//! A host receives every snapshot within the limits, also over a slow downlink.

use std::time::Duration;

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use trackmesh_client::HostClient;
use trackmesh_lab::cluster::reserve_port;
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::Secret;

use crate::fixture::{Cluster, wait_until};

/// Each scene takes 72 KB of a snapshot.
async fn start_cluster(scene_count: usize) -> Cluster {
    let cluster = Cluster::start().await;
    let create_slot = |index: u32| json!({"name": index.to_string(), "label": "x".repeat(512)});
    let layout = json!({"slots": Vec::from_iter((0..128).map(create_slot))});
    let scene = json!({"hosts": {"guest": {"layout": layout}}});
    let mut operations = vec![json!({"op": "add_host", "host": "guest"})];
    operations.extend(
        (0..scene_count)
            .map(|index| json!({"op": "set_scene", "name": index.to_string(), "scene": scene})),
    );
    for operations in operations.chunks(20) {
        wait_until(async || {
            cluster.post_body("changes", json!({"operations": operations})).await.0 == 200
        })
        .await;
    }
    cluster
}

async fn join_session(cluster: &Cluster, director_url: String) {
    let mut invitation: Invitation =
        cluster.run_text(&["session", "invite", "guest"]).parse().unwrap();
    invitation.director_urls = vec![director_url];
    let port = reserve_port().unwrap();
    let api_option = format!("--api-listen={}", port.address);
    let mut command = cluster.build_command(&[
        "host",
        "--uplink-limit=25Mbps",
        "--listen=127.0.0.1:0",
        &api_option,
    ]);
    command.env("TRACKMESH_INVITATION", invitation.to_string());
    let _process = tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap();
    let client =
        HostClient::new(&format!("http://{}", port.address), Secret("unused".into())).unwrap();
    wait_until(async || client.is_ready().await).await;
}

#[tokio::test]
async fn a_host_joins_a_session_whose_snapshot_exceeds_16_mib() {
    let cluster = start_cluster(250).await;
    join_session(&cluster, cluster.description.directors[0].api_url.clone()).await;
}

/// The download takes 14 s, and the greatest silence timeout is 12 s.
#[tokio::test]
async fn a_slow_download_of_the_snapshot_is_not_taken_for_silence() {
    let cluster = start_cluster(10).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let address = cluster.description.directors[0].api_url.replace("http://", "");
    tokio::spawn(async move {
        loop {
            let (mut client_reader, mut client_writer) =
                listener.accept().await.unwrap().0.into_split();
            let (mut server_reader, mut server_writer) =
                TcpStream::connect(&address).await.unwrap().into_split();
            tokio::spawn(
                async move { tokio::io::copy(&mut client_reader, &mut server_writer).await },
            );
            tokio::spawn(async move {
                let mut buffer = [0; 8192];
                while let Ok(length @ 1..) = server_reader.read(&mut buffer).await
                    && client_writer.write_all(&buffer[..length]).await.is_ok()
                {
                    tokio::time::sleep(Duration::from_micros(20 * length as u64)).await;
                }
            });
        }
    });
    join_session(&cluster, url).await;
}
