use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::TrackKind::{Audio, Video};
use trackmesh_protocol::manifest::{Rendition, Track};

use crate::codec::Codec::{self, Aac, H264, Opus};
use crate::ingest::{IngestError, StreamDescription, TrackMapping};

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
        input: Default::default(),
    })
}

fn parse_mapping(query: &str) -> Result<TrackMapping, IngestError> {
    let pairs = query.split('&').filter_map(|pair| pair.split_once('='));
    Ok(TrackMapping::from_parameters(pairs.map(|(name, value)| (name.into(), value.into())))?)
}

/// Returns the targets separated by spaces, with `-` for a stream that is not published.
fn assign_tracks(query: &str, streams: &[StreamDescription]) -> Result<String, IngestError> {
    let (tracks, mut mapping) = (build_tracks(), parse_mapping(query)?);
    let targets = mapping.assign_tracks(streams, &tracks.each_ref())?;
    let names =
        targets.into_iter().map(|target| target.map_or("-".into(), |name| name.to_string()));
    Ok(names.collect::<Vec<_>>().join(" "))
}

fn describe_streams(codecs: &[Codec]) -> Vec<StreamDescription> {
    codecs.iter().map(|codec| (*codec).into()).collect()
}

#[test]
fn simulcast_layers_map_to_the_declared_renditions_and_never_to_another_track() {
    let describe_layers = |layer_indexes: &[usize]| {
        let describe_layer = |&layer_index| StreamDescription { layer_index, ..H264.into() };
        Vec::from_iter(layer_indexes.iter().map(describe_layer))
    };
    for (query, layer_indexes, expected) in [
        ("video=camera&video=screen", &[0, 1, 0][..], Ok("camera camera/low screen")),
        ("video=&video=camera", &[0, 1, 0, 1], Ok("- - camera camera/low")),
        ("video=camera&video=screen", &[0, 1], Err("video_stream_count=1")),
        ("video=screen", &[0, 1], Err("no declared rendition for layer_index=1")),
        ("video=camera", &[0, 1, 2], Err("no declared rendition for layer_index=2")),
        ("video=camera&video=camera/low", &[0, 1, 0], Err("is also the target of layer_index=1")),
    ] {
        match (assign_tracks(query, &describe_layers(layer_indexes)), expected) {
            (Err(error), Err(reason)) => assert!(error.to_string().contains(reason), "{error}"),
            (result, _) => assert_eq!(result.as_deref().ok(), Some(expected.unwrap())),
        }
    }
}

#[test]
fn streams_map_to_the_named_tracks_or_to_the_only_one_of_their_kind() {
    let streams = describe_streams(&[Opus, H264, H264, Aac]);
    for (query, expected) in [
        ("video=camera&video=screen", "voice camera screen -"),
        ("video=camera&video=camera/low&audio=", "- camera camera/low -"),
        ("video=&audio=&audio=voice", "- - - voice"),
        ("video=ｃａｍｅｒａ/ｌｏｗ", "voice camera/low - -"),
    ] {
        assert_eq!(assign_tracks(query, &streams).unwrap(), expected, "query={query:?}");
    }
}

#[test]
fn a_kind_with_several_tracks_needs_no_name_unless_the_encoder_sends_it() {
    assert_eq!(assign_tracks("", &describe_streams(&[Opus])).unwrap(), "voice");
}

#[test]
fn a_later_list_of_streams_moves_no_running_stream() {
    let [screen, voice, camera] = &build_tracks();
    for query in ["", "video=screen"] {
        for tracks in [&[voice, camera][..], &[voice, camera, screen]] {
            let mut mapping = parse_mapping(query).unwrap();
            let streams = describe_streams(&[H264, H264, Aac]);
            let first = mapping.assign_tracks(&streams[..2], &[screen, voice]).unwrap();
            let second = mapping.assign_tracks(&streams, tracks).unwrap();
            assert_eq!(second[..2], first, "query={query:?}");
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
        ("audio=voice", r#"several, ["screen", "camera"]; add video=TRACK to the query"#),
        ("video=&audio=camera", r#"audio="camera" is not among this host's audio tracks"#),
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
    let streams = [StreamDescription { codec: Err("HEVC".into()), ..H264.into() }, Aac.into()];
    assert_eq!(
        assign_tracks("video=screen", &streams),
        Err(IngestError::UnsupportedVideoCodec("HEVC".into()))
    );
    assert_eq!(assign_tracks("video=", &streams).unwrap(), "- voice");
}

#[test]
fn a_stream_that_may_be_data_shifts_no_other_unless_the_query_lists_all() {
    let unknown =
        StreamDescription { codec: Err("unknown".into()), may_be_data: true, ..Aac.into() };
    let streams = [unknown, Aac.into(), Aac.into()];
    let error = assign_tracks("audio=&audio=voice", &streams).unwrap_err();
    assert!(error.to_string().contains("audio_stream_count=3"), "{error}");
    assert_eq!(assign_tracks("audio=&audio=&audio=voice", &streams).unwrap(), "- - voice");
    assert_eq!(assign_tracks("audio=&audio=voice", &streams[..2]).unwrap(), "- voice");
}
