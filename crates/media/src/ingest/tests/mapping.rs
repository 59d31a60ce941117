use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::TrackKind::{Audio, Video};
use trackmesh_protocol::manifest::{Rendition, Track};

use crate::codec::Codec::{self, Aac, H264, Opus};
use crate::ingest::{IngestError, StreamDescription, TrackMapping, TrackOrder};

fn build_tracks() -> [Track; 3] {
    [("screen", Video), ("voice", Audio), ("camera", Video)].map(|(name, kind)| Track {
        name: format!("alice/{name}"),
        publisher: HostId::default(),
        kind,
        bitrate_bps: 1_000_000,
        renditions: Vec::from_iter((name == "camera").then(|| Rendition {
            name: "low".into(),
            bitrate_bps: 100_000,
            size: None,
        })),
        subscriptions: Default::default(),
    })
}

fn parse_mapping(query: &str) -> Result<TrackMapping, IngestError> {
    let pairs = query.split('&').filter_map(|pair| pair.split_once('='));
    Ok(TrackMapping::from_parameters(pairs.map(|(name, value)| (name.into(), value.into())))?)
}

/// Returns the targets separated by spaces, with `-` for a stream that is not published.
fn assign_tracks(query: &str, streams: &[StreamDescription]) -> Result<String, IngestError> {
    let (tracks, mut mapping) = (build_tracks(), parse_mapping(query)?);
    let targets = mapping.assign_tracks(streams, &tracks.each_ref(), &mut TrackOrder::default())?;
    let names =
        targets.into_iter().map(|target| target.map_or("-".into(), |name| name.to_string()));
    Ok(names.collect::<Vec<_>>().join(" "))
}

fn describe_streams(codecs: &[Codec]) -> Vec<StreamDescription> {
    codecs.iter().map(|codec| (*codec).into()).collect()
}

#[test]
fn streams_map_to_tracks_in_manifest_order_unless_named() {
    let streams = describe_streams(&[Opus, H264, H264, Aac]);
    for (query, expected) in [
        ("", "voice screen camera -"),
        ("video=camera&video=screen", "voice camera screen -"),
        ("video=camera&video=camera/low&audio=", "- camera camera/low -"),
        ("video=&audio=&audio=voice", "- - - voice"),
        ("video=ｃａｍｅｒａ/ｌｏｗ", "voice camera/low - -"),
    ] {
        assert_eq!(assign_tracks(query, &streams).unwrap(), expected, "query={query:?}");
    }
}

#[test]
fn no_change_of_the_tracks_moves_a_stream_from_its_track() {
    // Each step has the host's tracks, and the tracks of an encoder's two streams.
    for steps in [
        &[("a b c", "a b"), ("b c", "a b"), ("b c a", "a b")][..],
        &[("a b", "a b"), ("b renamed", "renamed b"), ("b renamed a", "renamed b")],
        &[("a b", "a b"), ("c d", "a b")],
        &[("a b", "a b"), ("b c d", "a b")],
        &[("b", "b"), ("b a", "b a")],
    ] {
        let mut order = TrackOrder::default();
        for (tracks, expected) in steps {
            let tracks = tracks.split(' ').map(str::to_owned).collect();
            assert_eq!(order.video.assign_tracks(tracks, 2, 0).join(" "), *expected, "{steps:?}");
        }
    }
}

#[test]
fn a_later_list_of_streams_moves_no_running_stream() {
    let [screen, voice, camera] = &build_tracks();
    for query in ["", "video=screen&video=camera"] {
        for tracks in [&[voice, camera][..], &[voice, camera, screen]] {
            let (mut mapping, order) = (parse_mapping(query).unwrap(), &mut TrackOrder::default());
            let streams = describe_streams(&[H264, H264, Aac]);
            let first = mapping.assign_tracks(&streams[..2], &[screen, voice, camera], order);
            let second = mapping.assign_tracks(&streams, tracks, order).unwrap();
            assert_eq!(second[..2], first.unwrap(), "query={query:?}");
            assert_eq!(second[2].as_ref().unwrap().track, "voice");
        }
    }
}

#[test]
fn invalid_mappings_name_the_parameter_and_value() {
    let streams = describe_streams(&[H264, Opus]);
    for (query, expected) in [
        ("vidoe=camera", r#"parameter="vidoe" must be video or audio"#),
        ("video=camera&video=camera", r#"video="camera" must not be given twice"#),
        ("audio=camera", r#"audio="camera" is not among this host's audio tracks"#),
        ("video=alice/camera", r#"in the manifest, ["screen", "camera", "camera/low"]"#),
        ("video=camera&video=screen", r#"video="screen" has no stream"#),
        ("video=&audio=", "none of the encoder's 2 streams maps to a track"),
    ] {
        let message = assign_tracks(query, &streams).unwrap_err().to_string();
        assert!(message.contains(expected), "query={query:?} message={message:?}");
    }
}

#[test]
fn unsupported_codec_is_an_error_unless_its_stream_is_skipped() {
    let streams = [StreamDescription { kind: Video, codec: Err("HEVC".into()) }, Aac.into()];
    assert_eq!(assign_tracks("", &streams), Err(IngestError::UnsupportedVideoCodec("HEVC".into())));
    assert_eq!(assign_tracks("video=", &streams).unwrap(), "- voice");
}
