//! Any replica accepts any request, and a repeated write takes effect once.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use serde_json::json;
use tempfile::TempDir;
use tokio::time::sleep;
use trackmesh_client::{ClientError, DirectorClient};
use trackmesh_lab::cluster::{DirectorGroup, Launcher};
use trackmesh_protocol::api::{ChangeRequest, InvitationRequest, TokenDescription, TokenRole};
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::operation::Operation;

use crate::fixture::{EXECUTABLE, WAIT_TIMEOUT, send_request, wait_until};

/// Returns three replicas with the session `show`, and a client of each.
async fn start_group() -> (TempDir, DirectorGroup, Vec<DirectorClient>) {
    let directory = tempfile::tempdir().unwrap();
    let launcher = Launcher::create(EXECUTABLE.as_ref(), directory.path()).unwrap();
    let group = DirectorGroup::start(&launcher, 3, |_, address| Ok(address)).await.unwrap();
    group.client.create_session("show").await.unwrap();
    let create_client = |url| DirectorClient::new([url], group.token.clone()).unwrap();
    let clients = group.list_urls().into_iter().map(create_client).collect();
    (directory, group, clients)
}

fn build_change(host: impl ToString) -> ChangeRequest {
    vec![Operation::AddHost { host: host.to_string(), role: HostRole::Performer, private: false }]
        .into()
}

/// Sends one write to all replicas at once with the same `key`, and returns their common result.
async fn write_everywhere<T: PartialEq + std::fmt::Debug>(
    clients: &[DirectorClient],
    key: &str,
    write: impl AsyncFn(DirectorClient) -> Result<T, ClientError>,
) -> T {
    let writes = clients.iter().map(|client| write(client.clone().with_idempotency_key(key)));
    let mut results = try_join_all(writes).await.unwrap();
    results.dedup();
    assert_eq!(results.len(), 1, "key={key} results={results:?}");
    results.remove(0)
}

#[tokio::test]
async fn a_read_on_any_replica_includes_the_latest_write() {
    let (_directory, _group, clients) = start_group().await;
    for index in 0..30 {
        let saved = clients[index % 3].submit_change("show", &build_change(index)).await.unwrap();
        let manifest = clients[(index + 1) % 3].get_manifest("show").await.unwrap();
        assert_eq!([saved.version, manifest.version], [index as u64 + 1; 2]);
    }
}

#[tokio::test]
async fn each_kind_of_write_takes_effect_once_per_key() {
    let (_directory, group, clients) = start_group().await;
    write_everywhere(&clients, "session", async |client| client.create_session("配信 1").await)
        .await;
    write_everywhere(&clients, "end", async |client| client.end_session("配信 1").await).await;
    let change = build_change("aoi");
    write_everywhere(&clients, "change", async |client| {
        client.submit_change("show", &change).await
    })
    .await;
    let request = InvitationRequest { host: "aoi".into(), expires_in_seconds: None };
    write_everywhere(&clients, "invite", async |client| {
        client.create_invitation("show", &request).await
    })
    .await;
    let description =
        TokenDescription { name: "mika".into(), role: TokenRole::Administrator, session: None };
    let issued =
        write_everywhere(&clients, "token", async |client| client.create_token(&description).await)
            .await;

    let client = DirectorClient::new(group.list_urls(), issued.token).unwrap();
    assert_eq!(client.get_manifest("show").await.unwrap().version, 1);
    let other_caller = client.with_idempotency_key("token").create_token(&description).await;
    let other_body =
        clients[0].clone().with_idempotency_key("session").create_session("other").await;
    for error in [other_caller.unwrap_err(), other_body.unwrap_err()] {
        assert!(
            matches!(error, ClientError::Problem(problem) if problem.code == "idempotency_key_reused")
        );
    }
}

#[tokio::test]
async fn a_write_that_one_replica_refused_is_refused_by_all_once_it_would_be_valid() {
    let (_directory, _group, clients) = start_group().await;
    let change = ChangeRequest::from(vec![Operation::RemoveHost { host: "aoi".into() }]);
    let invitation = InvitationRequest { host: "aoi".into(), expires_in_seconds: None };
    let submit_writes = async |client: &DirectorClient| {
        let with_key = |key| client.clone().with_idempotency_key(key);
        let errors = [
            with_key("invite").create_invitation("show", &invitation).await.unwrap_err(),
            with_key("change").submit_change("show", &change).await.unwrap_err(),
            with_key("early").submit_change("later", &build_change("aoi")).await.unwrap_err(),
            with_key("end").end_session("later").await.unwrap_err(),
        ];
        errors.map(|error| error.to_string())
    };
    let expected = submit_writes(&clients[0]).await;
    clients[0].submit_change("show", &build_change("aoi")).await.unwrap();
    clients[0].create_session("later").await.unwrap();
    for client in &clients {
        assert_eq!(submit_writes(client).await, expected);
    }
}

#[cfg(unix)]
#[tokio::test]
async fn the_client_passes_a_hung_replica_which_serves_no_stale_read_afterwards() {
    use trackmesh_lab::cluster::Signal;

    let (_directory, group, clients) = start_group().await;
    for (index, replica) in group.replicas.iter().enumerate() {
        let mut urls = group.list_urls();
        urls.rotate_left(index);
        let client =
            DirectorClient::new(urls, group.token.clone()).unwrap().with_timeout(WAIT_TIMEOUT);
        replica.node.send_signal(Signal::Stop).unwrap();
        let saved = client.submit_change("show", &build_change(index)).await.unwrap();
        replica.node.send_signal(Signal::Continue).unwrap();
        let manifest = clients[index].get_manifest("show").await.unwrap();
        assert_eq!([saved.version, manifest.version], [index as u64 + 1; 2]);
    }
}

#[tokio::test]
async fn a_minority_neither_saves_nor_reads() {
    let (_directory, mut group, clients) = start_group().await;
    group.replicas[1..].iter_mut().for_each(|replica| replica.node.kill_process());
    let client = clients[0].clone().with_timeout(std::time::Duration::from_secs(4));
    let change = build_change("aoi");
    let results = tokio::join!(client.submit_change("show", &change), client.get_manifest("show"));
    assert!(
        matches!(results, (Err(ClientError::Timeout { .. }), Err(ClientError::Timeout { .. }))),
        "results={results:?}"
    );
}

#[cfg(unix)]
#[tokio::test]
async fn an_offset_counts_from_the_request_while_a_paused_replica_verifies_its_clock() {
    use trackmesh_lab::cluster::Signal;

    check_offset_during_wait(async |group| {
        group.replicas[0].node.send_signal(Signal::Stop).unwrap();
        sleep(Duration::from_secs(7)).await;
        group.replicas[0].node.send_signal(Signal::Continue).unwrap();
    })
    .await;
}

#[cfg(unix)]
#[tokio::test]
async fn an_offset_counts_from_the_request_while_a_replica_starts() {
    check_offset_during_wait(async |group| {
        group.replicas[0].node.kill_process();
        group.replicas[0].node.start_process().unwrap();
    })
    .await;
}

/// Pauses replicas 1 and 2, runs `interrupt_replica`, and sends an edit to replica 0, which cannot
/// know the session time until the others continue.
#[cfg(unix)]
async fn check_offset_during_wait(interrupt_replica: impl AsyncFn(&mut DirectorGroup)) {
    use trackmesh_lab::cluster::Signal;

    const OFFSET_US: u64 = 60_000_000;
    const WAIT_DURATION: Duration = Duration::from_secs(1);

    let (_directory, mut group, clients) = start_group().await;
    let change = json!({"operations": [
        {"op": "add_host", "host": "aoi"},
        {"op": "add_track", "track": "aoi/camera", "kind": "video", "bitrate_bps": 100_000},
    ]});
    clients[0].submit_change("show", &serde_json::from_value(change).unwrap()).await.unwrap();
    let edit =
        json!({"track": "aoi/camera", "offset_us": OFFSET_US, "operation": {"type": "blank"}});
    let http_client = trackmesh_support::tls::create_http_client_builder(None).build().unwrap();
    let url = group.replicas[0].api_url.clone();
    let signal_others = |group: &DirectorGroup, signal| {
        group.replicas[1..].iter().for_each(|replica| replica.node.send_signal(signal).unwrap());
    };
    // A slow election can end the request with status 503, which has no target.
    for _ in 0..5 {
        clients[0].get_manifest("show").await.unwrap();
        let (start_timestamp, started_at) = (clients[0].get_clock().await.unwrap(), Instant::now());
        signal_others(&group, Signal::Stop);
        interrupt_replica(&mut group).await;
        wait_until(async || http_client.get(format!("{url}/healthz")).send().await.is_ok()).await;
        let request = http_client.post(format!("{url}/v1/sessions/show/edits"));
        let request = request.bearer_auth(&group.token.0).json(&edit);
        let expected_us = start_timestamp.0 + started_at.elapsed().as_micros() as u64 + OFFSET_US;
        let ((status, reply), ()) = tokio::join!(send_request(request), async {
            sleep(WAIT_DURATION).await;
            signal_others(&group, Signal::Continue);
        });
        if status != 503 {
            let error_us = reply["target_timestamp_us"].as_u64().unwrap().abs_diff(expected_us);
            assert!(Duration::from_micros(error_us) < WAIT_DURATION * 3 / 4, "error_us={error_us}");
            return;
        }
    }
    panic!("each edit got status=503");
}
