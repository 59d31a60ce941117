use super::*;

#[test]
fn spellings_of_one_bitrate_are_equal() {
    for text in
        ["1.5Mbps", "1.5 Mbit/s", " 1.5 MBPS ", "1.5m", "1500 kb/s", "1_500_000", "1.5\u{3000}Mbps"]
    {
        assert_eq!(parse_bitrate(text), Ok(1_500_000), "text={text:?}");
    }
    assert_eq!(Bitrate(1_500_000).to_string(), "1.5 Mbps");
    assert_eq!(format!("{:.1}", Bitrate(64_321)), "64.3 kbps");
}

#[test]
fn an_invalid_bitrate_is_reported_with_its_value_and_cause() {
    for (text, cause) in [
        ("1,500 kbps", "comma"),
        ("3 MB/s", "bytes"),
        ("3 MBps", "bytes"),
        ("3 Mibps", "unit must be"),
        ("-3 Mbps", "between"),
        ("0", "between"),
        ("inf", "expected a number"),
        ("", "expected a number"),
    ] {
        let message = parse_bitrate(text).unwrap_err().to_string();
        assert!(message.contains(text) && message.contains(cause), "message={message:?}");
    }
}

#[test]
fn a_duration_needs_a_unit_in_any_letter_case() {
    for text in ["1500ms", "1.5 s", "1S 500MS"] {
        assert_eq!(text.parse::<HumanDuration>().unwrap().0, Duration::from_millis(1500));
    }
    assert!("15".parse::<HumanDuration>().unwrap_err().to_string().contains("\"15\""));
}

#[test]
fn duration_without_a_unit_is_reported_with_an_example() {
    let message = serde_json::from_str::<HumanDuration>("8").unwrap_err().to_string();
    assert!(message.contains("duration=8 must be a string with a unit"), "{message}");
}
