use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use trackmesh_checker::PictureSize;
use trackmesh_protocol::manifest::TrackKind;

use super::*;
use crate::control_hosts::Shard;
use crate::workload::{Action, EditTarget, FrameSource, Workload};

fn expand_text(text: &str) -> Result<Workload> {
    Scenario::parse_toml("test", text)?.expand(1, &Overrides::default())
}

#[test]
fn built_in_scenarios_expand_deterministically() {
    for (name, _) in BUILT_IN_SCENARIOS {
        let overrides = Overrides {
            // These name the hosts of their two groups.
            host_count: Some(if name.starts_with("peering-failure") { 24 } else { 6 }),
            duration: Some(Duration::from_secs(5)),
            ..Overrides::default()
        };
        let expand_seed = |seed| Scenario::load(name).unwrap().expand(seed, &overrides).unwrap();
        let workload = expand_seed(1);
        assert!(workload == expand_seed(1) && workload.hosts != expand_seed(2).hosts, "{name}");
    }
}

#[test]
fn the_shards_of_the_peak_have_each_session_once_with_its_faults() {
    let scenario = Scenario::load("agency-peak").unwrap();
    let select_shard = |index| scenario.clone().select_shard(Shard::new(index, 40).unwrap());
    let shards = Vec::from_iter((0..40).map(|index| select_shard(index).unwrap()));
    let mut names = Vec::from_iter(shards.iter().flat_map(Scenario::list_session_names));
    let mut expected_names = scenario.list_session_names();
    names.sort();
    expected_names.sort();
    assert_eq!((names.len(), &names), (148, &expected_names));
    let sessions = shards.iter().flat_map(|shard| &shard.sessions);
    let host_counts = sessions.map(|session| session.generator.as_ref().unwrap().host_count);
    assert_eq!(host_counts.sum::<usize>(), 3800);

    let workload = shards[2].expand(1, &Overrides::default()).unwrap();
    assert_eq!((workload.sessions.len(), workload.list_faults().count()), (4, 9));
    let error = Scenario::load("fleet").unwrap().select_shard(Shard::new(0, 2).unwrap());
    assert!(error.unwrap_err().to_string().contains("faults[0] with kind=director_crash"));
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
        ("host_defaults.broadcast = '30 Mbps'", "broadcast=30000000"),
        ("host_defaults.uplink_stall_share = 1", "uplink_stall_share=1"),
        (
            "sessions = [{ generator.slots = [{ width = 0, height = 9, count = 1 }] }]",
            "slots.width=0",
        ),
        ("site_delays_ms = [[1, 2]]", "site_delays_ms[0]"),
        ("replica_sites = [0, 1]", "replica_sites=[0, 1]"),
        ("replica_sites = [0, 1, 5]", "replica_sites=5"),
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

/// Calls `check_layout` with the slot size of each track that a host draws, after each change.
/// Returns the number of slots that changed their size.
fn replay_layouts(workload: &Workload, check_layout: impl Fn(BTreeMap<u32, PictureSize>)) -> usize {
    let (mut sizes, mut subscriptions, mut resize_count) = (BTreeMap::new(), BTreeSet::new(), 0);
    for change in workload.list_changes() {
        subscriptions.retain(|subscription| !change.effect.unsubscribed.contains(subscription));
        subscriptions.extend(change.effect.subscribed.iter().copied().filter(|subscription| {
            workload.tracks[subscription.track as usize].kind == TrackKind::Video
        }));
        for (&subscription, &size) in &change.slot_sizes {
            match size {
                Some(size) => {
                    resize_count += usize::from(sizes.insert(subscription, size).is_some())
                }
                None => _ = sizes.remove(&subscription),
            }
        }
        assert!(sizes.keys().eq(&subscriptions), "change={}", change.effect.change);
        for host in 0..workload.hosts.len() as u32 {
            let slots = sizes.iter().filter(|(subscription, _)| subscription.host == host);
            check_layout(slots.map(|(subscription, size)| (subscription.track, *size)).collect());
        }
    }
    resize_count
}

fn expand_built_in(name: &str) -> Workload {
    Scenario::load(name).unwrap().expand(1, &Overrides::default()).unwrap()
}

#[test]
fn each_host_of_the_real_show_draws_its_ten_videos_and_scene_changes_resize_them() {
    let resize_count = replay_layouts(&expand_built_in("real-show"), |slots| {
        let sizes = slots.values().map(|size| (size.width, size.height)).sorted();
        let expected = [(6, (320, 180)), (3, (640, 360)), (1, (1280, 720))];
        assert_eq!(sizes.dedup_with_count().collect_vec(), expected);
    });
    assert!((250..450).contains(&resize_count), "resize_count={resize_count}");
}

#[test]
fn each_host_of_the_gallery_always_draws_all_others() {
    let workload = expand_built_in("gallery");
    assert_eq!(workload.list_changes().count(), 11);
    replay_layouts(&workload, |slots| {
        let publishers = slots.keys().map(|&track| workload.tracks[track as usize].publisher);
        assert_eq!(publishers.unique().count(), 39);
    });
}

#[test]
fn a_quarter_of_the_hosts_go_live_in_mid_show_and_half_are_on_wifi() {
    let workload = expand_built_in("real-show-wifi");
    assert!(workload.hosts.iter().all(|host| host.measures_uplink));
    let start_times_us = workload.hosts.iter().filter_map(|host| host.broadcast.unwrap().start_us);
    assert_eq!(start_times_us.filter(|time| (17_500_000..32_500_000).contains(time)).count(), 10);
    let links = workload.network.access_links.iter();
    let conditions = links.map(|link| (link.jitter_us, link.loss > 0.01, link.stall_share > 0.0));
    let expected = [(20, (2000, false, false)), (20, (15_000, true, true))];
    assert_eq!(conditions.sorted().dedup_with_count().collect_vec(), expected);
}

#[test]
fn the_small_show_has_4_to_8_hosts_whose_demand_fits_only_after_redrawing() {
    let scenario = Scenario::load("real-show-small").unwrap();
    let unrestricted = Scenario { max_demand_ratio: None, ..scenario.clone() };
    let compute_peak_ratio = |scenario: &Scenario| {
        let ratios = (0..5).map(|seed| {
            let workload = scenario.expand(seed, &Overrides::default()).unwrap();
            assert_eq!(workload.hosts.len() as u64, 4 + seed);
            let links = workload.network.access_links.iter();
            assert_eq!(links.filter(|link| link.stall_share > 0.0).count(), 2);
            demand::compute_peak_demand_ratio(&workload)
        });
        ratios.fold(0.0, f64::max)
    };
    assert!(compute_peak_ratio(&scenario) <= 0.75 && compute_peak_ratio(&unrestricted) > 0.75);
}

#[test]
fn the_demand_ratio_counts_first_copies_broadcasts_and_dips() {
    let text = "faults = [{ at = '1s', kind.uplink_factor = 0.5, victim.host = 'a' }]
        [[sessions]]
        hosts = { a = { uplink = '20 Mbps', broadcast = '6 Mbps' }, b = {}, c = {} }
        tracks.'a/camera' = { kind = 'video', bitrate = '2 Mbps' }
        subscriptions = { b = ['a/camera'], c = ['a/camera'] }";
    assert_eq!(demand::compute_peak_demand_ratio(&expand_text(text).unwrap()), 0.53);
    let error = expand_text(&format!("max_demand_ratio = 0.5\n{text}")).unwrap_err();
    assert!(format!("{error:#}").contains("max_demand_ratio=0.5 is below 0.53"), "{error:#}");
}

#[test]
fn the_regional_outage_hangs_the_25_largest_uplinks() {
    let workload = expand_built_in("regional-outage");
    let (victims, survivors): (Vec<_>, Vec<_>) =
        (workload.hosts.iter().zip(&workload.network.access_links)).partition_map(
            |(host, link)| {
                let victim = crate::fault::Victim::Host(host.name.clone());
                match workload.list_faults().any(|fault| fault.victim == victim) {
                    true => itertools::Either::Left(link.uplink_bps),
                    false => itertools::Either::Right(link.uplink_bps),
                }
            },
        );
    assert!(victims.len() == 25 && victims.iter().min() >= survivors.iter().max());
}
