use trackmesh_support::stun::answer_request;

use super::*;

const START: MonotonicTime = MonotonicTime(0);

fn create_discovery() -> Discovery {
    let directors = ["192.0.2.1:7400", "192.0.2.2:7400"].map(|text| text.parse().unwrap());
    Discovery::new("10.0.0.2:5000".parse().unwrap(), watch::channel(directors.into()).1)
}

fn deliver_response(
    discovery: &mut Discovery,
    (director, request): &(SocketAddr, Vec<u8>),
    mapped_address: &str,
) -> bool {
    let response = answer_request(request, mapped_address.parse().unwrap()).unwrap();
    discovery.handle_message(*director, &StunMessage::parse(&response).unwrap())
}

#[test]
fn a_new_mapping_replaces_all_old_ones_and_a_replayed_response_is_ignored() {
    let mut discovery = create_discovery();
    let old_requests = discovery.handle_timeout(START);
    assert!(deliver_response(&mut discovery, &old_requests[0], "203.0.113.1:61000"));
    assert!(deliver_response(&mut discovery, &old_requests[1], "203.0.113.1:62000"));
    assert_eq!(discovery.list_addresses().iter().join(" "), "10.0.0.2:5000 203.0.113.1:61000");
    assert_eq!(discovery.poll_timeout(), START + KEEPALIVE_INTERVAL);

    discovery.request_refresh();
    let requests = discovery.handle_timeout(START + MIN_RETRY_INTERVAL);
    assert!(deliver_response(&mut discovery, &requests[1], "203.0.113.9:63000"));
    assert!(!deliver_response(&mut discovery, &old_requests[0], "203.0.113.1:61000"));
    assert_eq!(discovery.list_addresses().iter().join(" "), "10.0.0.2:5000 203.0.113.9:63000");
}

#[test]
fn unanswered_queries_back_off_to_a_limit() {
    let (mut discovery, mut now) = (create_discovery(), START);
    for expected_interval_ms in [100, 200, 400, 800, 1600, 2000, 2000] {
        assert_eq!(discovery.handle_timeout(now).len(), 2);
        assert!(discovery.handle_timeout(now).is_empty());
        assert_eq!((discovery.poll_timeout() - now).as_millis(), expected_interval_ms);
        now = discovery.poll_timeout();
    }
}

#[tokio::test(start_paused = true)]
async fn queries_follow_a_director_to_its_new_address() {
    let (sender, mut directors) = watch::channel(vec!["192.0.2.1:7400".parse().unwrap()]);
    let mut discovery = Discovery::new("10.0.0.2:5000".parse().unwrap(), directors.clone());
    let old_requests = discovery.handle_timeout(START);
    assert!(deliver_response(&mut discovery, &old_requests[0], "203.0.113.1:61000"));

    let urls = vec!["https://192.0.2.9:7400".parse().unwrap()];
    let task = tokio::spawn(refresh_directors(move || urls.clone(), sender));
    directors.changed().await.unwrap();
    let requests = discovery.handle_timeout(START + RESOLUTION_INTERVAL);
    assert_eq!(requests.iter().map(|(director, _)| director).join(" "), "192.0.2.9:7400");
    assert!(deliver_response(&mut discovery, &requests[0], "203.0.113.1:62000"));
    assert_eq!(discovery.list_addresses().iter().join(" "), "10.0.0.2:5000 203.0.113.1:62000");

    drop((discovery, directors));
    task.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn start_keeps_retrying_while_no_director_has_an_address() {
    let start = Discovery::start("127.0.0.1:5000".parse().unwrap(), Vec::new);
    assert!(tokio::time::timeout(RESOLUTION_INTERVAL, start).await.is_err());
}

#[test]
fn only_the_public_address_of_the_nat_identifies_a_shared_router() {
    let mut discovery = create_discovery();
    let requests = discovery.handle_timeout(START);
    assert!(deliver_response(&mut discovery, &requests[0], "203.0.113.1:61000"));
    for (address, expected) in
        [("203.0.113.1:7", true), ("203.0.113.2:7", false), ("10.0.0.2:7", false)]
    {
        assert_eq!(discovery.is_behind_same_router(address.parse().unwrap()), expected);
    }
}
