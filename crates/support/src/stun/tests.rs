use super::*;

const IPV6_SOURCE: &str = "[2001:db8::1]:4000";

#[test]
fn a_response_names_the_source_and_only_its_client_accepts_it() {
    let client = BindingClient::default();
    let cases = [(IPV6_SOURCE, IPV6_SOURCE, 100), ("[::ffff:192.0.2.1]:9", "192.0.2.1:9", 1472)];
    for (source, expected_address, length) in cases {
        let request = client.create_request(TransId::new(), length);
        assert_eq!(request.len(), length);
        let response = answer_request(&request, source.parse().unwrap()).unwrap();
        let message = StunMessage::parse(&response).unwrap();
        let mapped_address = client.read_response(&message).unwrap().mapped_address;
        assert_eq!(mapped_address.to_string(), expected_address);
        assert!(BindingClient::default().read_response(&message).is_none());
        assert_eq!(answer_request(&response, mapped_address), None);
    }
}

#[test]
fn a_request_that_is_shorter_than_its_response_is_ignored() {
    let request = StunMessageBuilder::new().binding().request().username("1:a").prio(1);
    let request = encode_message(request.build(TransId::new()), "1:a");
    assert!(StunMessage::parse(&request).is_ok());
    assert_eq!(answer_request(&request, IPV6_SOURCE.parse().unwrap()), None);
}

#[test]
fn a_truncated_or_corrupt_request_causes_no_panic_or_amplification() {
    let source = IPV6_SOURCE.parse().unwrap();
    let request = BindingClient::default().create_request(TransId::new(), MIN_REQUEST_BYTES);
    for index in 0..request.len() {
        assert_eq!(answer_request(&request[..index], source), None);
        for value in 0..=u8::MAX {
            let mut corrupt = request.clone();
            corrupt[index] = value;
            assert!(answer_request(&corrupt, source).unwrap_or_default().len() <= corrupt.len());
        }
    }
}
