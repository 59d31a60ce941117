use super::*;

#[test]
fn nat_is_classified_only_by_translated_addresses() {
    let (first_local, second_local) = ("10.0.0.2:5000", "10.0.1.2:5000");
    let cases = [
        ([first_local, second_local], NatBehavior::None),
        ([first_local, "203.0.113.1:5000"], NatBehavior::PortPreserving),
        ([first_local, "203.0.113.1:6000"], NatBehavior::Undetermined),
        (["203.0.113.1:6000", "203.0.113.1:6000"], NatBehavior::EndpointIndependent),
        (["203.0.113.1:6000", "203.0.113.1:6001"], NatBehavior::PortRandomizing),
    ];
    let parse_address = |text: &str| text.parse::<SocketAddr>().unwrap();
    let local_addresses = [first_local, second_local].map(parse_address);
    let directors = ["192.0.2.1:7000", "192.0.2.2:7000"].map(parse_address);
    for (mapped, expected) in cases {
        let mappings = directors.into_iter().zip(mapped.map(parse_address)).collect();
        assert_eq!(classify_nat(&local_addresses, mappings), expected, "mapped={mapped:?}");
    }
}
