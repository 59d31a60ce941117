use super::*;
use crate::workload::{Action, EditTarget, FrameSource, Workload};

fn expand_text(text: &str) -> Result<Workload> {
    Scenario::parse_toml("test", text)?.expand(1, &Overrides::default())
}

#[test]
fn built_in_scenarios_expand_deterministically() {
    let overrides = Overrides { host_count: Some(6), duration: Some(Duration::from_secs(5)) };
    for (name, _) in BUILT_IN_SCENARIOS {
        let expand_seed = |seed| Scenario::load(name).unwrap().expand(seed, &overrides).unwrap();
        let workload = expand_seed(1);
        assert!(workload == expand_seed(1) && workload.hosts != expand_seed(2).hosts, "{name}");
    }
}

#[test]
fn defaults_are_the_reference_load() {
    let workload = expand_text("").unwrap();
    assert_eq!((workload.hosts.len(), workload.tracks.len()), (40, 160));
    assert_eq!(workload.sessions[0].setup.effect.subscribed.len(), 800);
    let changes =
        workload.timeline.iter().filter(|entry| matches!(entry.action, Action::Change(_)));
    assert_eq!(changes.count(), 10);

    let mut source = FrameSource::new(&workload, workload.sessions[0].tracks["host-00/video-0"]);
    let frames: Vec<_> = (0..6000).map(|_| source.capture_frame()).collect();
    assert_eq!(frames.iter().filter(|frame| frame.keyframe).count(), 100);
    let bitrate_bps = frames.iter().map(|frame| frame.payload_bytes).sum::<u32>() * 8 / 200;
    assert!(bitrate_bps.abs_diff(1_500_000) < 15_000, "bitrate_bps={bitrate_bps}");
}

#[test]
fn documented_examples_expand() {
    let manual = include_str!("../../../../docs/scenarios.md");
    let examples = manual.split("```toml").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let host_counts: Vec<_> = examples.map(|text| expand_text(text).unwrap().hosts.len()).collect();
    assert_eq!(host_counts, [20, 3, 40]);
}

#[test]
fn keywords_ignore_letter_case_and_names_keep_it() {
    let expand_keywords = |[role, kind, fault, peer]: [&str; 4]| {
        let text = format!(
            "faults = [{{ at = '1s', kind = '{fault}', victim.host = 'Aoi', peer = '{peer}' }}]
            [[sessions]]
            hosts = {{ Aoi = {{}}, Hub = {{ role = '{role}' }} }}
            tracks.'Aoi/Voice'.kind = '{kind}'"
        );
        expand_text(&text).unwrap()
    };
    let expected = expand_keywords(["relay", "audio", "cut", "random"]);
    assert!(expand_keywords(["Relay", "AUDIO", " Cut ", "Random"]) == expected);
}

#[test]
fn operations_and_faults_with_a_value_ignore_letter_case() {
    let expand_keywords = |[fault, victim, change, edit]: [&str; 4]| {
        let text = format!(
            "faults = [{{ at = '1s', kind.{fault} = 0.5, victim.{victim} = 'Aoi' }}]
            [[sessions]]
            hosts = {{ Aoi = {{}}, Ren = {{}} }}
            tracks.'Aoi/Voice'.kind = 'audio'
            edits = [{{ at = '1s', track = 'Aoi/Voice', operation.type = '{edit}' }}]
            [[sessions.changes]]
            at = '1s'
            operations = [{{ op = '{change}', host = 'Ren', track = 'Aoi/Voice' }}]"
        );
        expand_text(&text).unwrap()
    };
    let expected = expand_keywords(["loss", "host", "subscribe", "mute"]);
    assert!(expand_keywords(["Loss", "HOST", "Subscribe", " Mute"]) == expected);
}

#[test]
fn an_edit_with_a_count_expands_to_a_list() {
    let text = "[[sessions]]
        hosts.a = {}
        tracks.'a/voice'.kind = 'audio'
        edits = [{ at = '1s', track = 'a/voice', operation.type = 'mute', offset_ms = 100, count = 3, interval = '20ms', target_step_ms = 5 }]";
    let workload = expand_text(text).unwrap();
    let edits = Vec::from_iter(workload.list_edits().map(|(time_us, edit)| (time_us, edit.target)));
    let expected = [(4_000_000, 100_000), (4_020_000, 105_000), (4_040_000, 110_000)];
    assert_eq!(
        edits,
        expected.map(|(time_us, offset_us)| (time_us, EditTarget::OffsetUs(offset_us)))
    );
}

#[test]
fn errors_name_the_parameter() {
    let excessive_gain = "[[sessions]]
        generator = {}
        edits = [{ at = '1s', track = 'host-00/audio-0', operation = { type = 'gain', gain_db = 90 } }]";
    for (text, expected) in [
        (excessive_gain, "operation.gain_db=90"),
        ("host_defaults.loss = 1.5", "loss=1.5"),
        ("site_delays_ms = [[1, 2]]", "site_delays_ms[0]"),
        ("hostcount = 3", "hostcount"),
        ("faults = [{ at = '1s', kind = 'hang', victim.host = 'absent' }]", "host=\"absent\""),
        ("faults = [{ at = '1s', kind = 'hang', victim = 'leader' }]", "victim=Leader"),
        ("faults = [{ at = '40s', kind = 'hang' }]", "at=40s"),
        ("faults = [{ at = '1s', kind = 'partition' }]", "kind=partition needs victims"),
        (
            "faults = [{ at = '1s', kind = 'hang', victims = ['random', 'leader'] }]",
            "victim=Leader",
        ),
        ("faults = [{ at = '1s', kind = 'director_restore', victim = 'leader' }]", "victim=Leader"),
    ] {
        let message = format!("{:#}", expand_text(text).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}
