//! The ICE candidates that a host offers to a WHIP encoder on its own machine.

use std::net::{SocketAddr, UdpSocket};

use is::stun::{StunMessage, TransId};
use trackmesh_support::stun::{MAX_MESSAGE_BYTES, compute_hmac};
use trackmesh_support::tls::create_http_client_builder;

use crate::home::Nat;
use crate::namespace::{enter_namespace, run_isolated, wait_until};
use crate::show::{CAMERA, HOST_API_URL, Show};

const OFFER: &str = "v=0\r\no=- 1 0 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=group:BUNDLE 0\r\n\
    m=video 9 UDP/TLS/RTP/SAVPF 96\r\nc=IN IP4 0.0.0.0\r\na=setup:actpass\r\na=mid:0\r\n\
    a=ice-ufrag:encoder\r\na=ice-pwd:0000000000000000000000\r\na=fingerprint:sha-256 00:00\r\n\
    a=sendonly\r\na=rtcp-mux\r\na=rtpmap:96 H264/90000\r\n\
    a=fmtp:96 packetization-mode=1;profile-level-id=64001f\r\n";

fn list_attributes<'a>(answer: &'a str, prefix: &str) -> Vec<&'a str> {
    answer.lines().filter_map(|line| line.strip_prefix(prefix)).collect()
}

fn parse_candidate(attribute: &str) -> SocketAddr {
    let fields = Vec::from_iter(attribute.split(' '));
    SocketAddr::new(fields[4].parse().unwrap(), fields[5].parse().unwrap())
}

/// Sends a valid connectivity check from a new socket of the current namespace.
fn send_check(answer: &str, candidate: SocketAddr) -> UdpSocket {
    let username = format!("{}:encoder", list_attributes(answer, "a=ice-ufrag:")[0]);
    let password = list_attributes(answer, "a=ice-pwd:")[0].as_bytes();
    let request = StunMessage::binding_request(&username, TransId::new(), true, 1, 1, false);
    let mut buffer = [0; MAX_MESSAGE_BYTES];
    let length = request.to_bytes(Some(password), &mut buffer, compute_hmac).unwrap();
    let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
    socket.set_nonblocking(true).unwrap();
    socket.connect(candidate).unwrap();
    socket.send(&buffer[..length]).unwrap();
    socket
}

fn has_response(socket: &UdpSocket) -> bool {
    socket.recv(&mut [0; MAX_MESSAGE_BYTES]).is_ok()
}

#[test]
fn the_interface_candidate_answers_only_the_machine_of_the_encoder() {
    run_isolated(async || {
        let mut show = Show::create(&[("home", Nat::None, CAMERA)]);
        show.start_all_hosts();
        let mut answer = String::new();
        wait_until("the host accepts the offer", async || {
            let _guard = enter_namespace("home");
            let client = create_http_client_builder(None).build().unwrap();
            let request = client.post(format!("{HOST_API_URL}/v1/whip"));
            let request = request.bearer_auth(show.read_host_token().0);
            let result = request.header("content-type", "application/sdp").body(OFFER).send().await;
            let Ok(response) = result.and_then(reqwest::Response::error_for_status) else {
                return false;
            };
            answer = response.text().await.unwrap();
            true
        })
        .await;
        let attributes = list_attributes(&answer, "a=candidate:");
        let candidates = Vec::from_iter(attributes.into_iter().map(parse_candidate));
        let expected_ips = [[127, 0, 0, 1].into(), show.homes["home"].get_public_ip()];
        assert_eq!(Vec::from_iter(candidates.iter().map(SocketAddr::ip)), expected_ips);

        let remote_socket = send_check(&answer, candidates[1]);
        let _guard = enter_namespace("home");
        for candidate in candidates {
            let socket = send_check(&answer, candidate);
            wait_until(&format!("{candidate} responds"), async || has_response(&socket)).await;
        }
        assert!(!has_response(&remote_socket));
    });
}
