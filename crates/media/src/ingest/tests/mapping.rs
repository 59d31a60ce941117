use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::TrackKind::{Audio, Video};
use trackmesh_protocol::manifest::{Rendition, Track};

use crate::codec::Codec::{self, Aac, H264, Opus};
use crate::ingest::{IngestError, StreamDescription, TrackMapping};

/// Returns the targets separated by spaces, with `-` for a stream that is not published.
fn assign_tracks(query: &str, streams: &[StreamDescription]) -> Result<String, IngestError> {
    let tracks =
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
        });
    let pairs = query.split('&').filter_map(|pair| pair.split_once('='));
    let mapping =
        TrackMapping::from_parameters(pairs.map(|(name, value)| (name.into(), value.into())))?;
    let targets = mapping.assign_tracks(streams, &tracks.each_ref())?;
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
    ] {
        assert_eq!(assign_tracks(query, &streams).unwrap(), expected, "query={query:?}");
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
