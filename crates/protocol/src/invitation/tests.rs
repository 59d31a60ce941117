use super::*;

fn create_invitation() -> Invitation {
    Invitation {
        director_urls: vec!["http://127.0.0.1:7400".into()],
        session: "show".into(),
        host: "さくら".into(),
        secret: Secret("0123456789abcdef".into()),
    }
}

#[test]
fn a_line_wrapped_invitation_parses() {
    let mut text = create_invitation().to_string();
    text.insert_str(40, "\r\n  ");
    assert_eq!(text.parse(), Ok(create_invitation()));
}

#[test]
fn every_truncation_and_altered_character_is_refused() {
    let text = create_invitation().to_string();
    for index in 0..text.len() {
        assert!(text[..index].parse::<Invitation>().is_err(), "length={index}");
        let mut altered = text.clone();
        altered.replace_range(index..=index, if &text[index..=index] == "A" { "B" } else { "A" });
        assert!(altered.parse::<Invitation>().is_err(), "index={index}");
    }
}
