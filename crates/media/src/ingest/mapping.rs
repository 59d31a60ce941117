//! Which track each stream of an encoder is published to.

use std::fmt;

use trackmesh_protocol::manifest::{Track, TrackKind};
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::validation::{InvalidValue, validate_name};

use super::{IngestError, StreamDescription};

/// A track without its host prefix, and optionally one of its lower renditions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrackTarget {
    pub track: String,
    pub rendition: Option<String>,
}

impl fmt::Display for TrackTarget {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.track)?;
        self.rendition.iter().try_for_each(|rendition| write!(formatter, "/{rendition}"))
    }
}

impl TrackTarget {
    fn new(track: &str, rendition: Option<&str>) -> Self {
        Self { track: track.to_owned(), rendition: rendition.map(str::to_owned) }
    }

    /// Returns the declared bitrate, if this target is `track` or one of its renditions.
    pub fn find_bitrate_bps(&self, track: &Track) -> Option<u64> {
        let lower = track.renditions.iter().map(|lower| (Some(&lower.name), lower.bitrate_bps));
        let mut encodings = lower.chain([(None, track.bitrate_bps)]);
        let (_, bitrate_bps) = encodings.find(|(name, _)| *name == self.rendition.as_ref())?;
        (track.local_name() == self.track).then_some(bitrate_bps)
    }

    /// Returns the declared rendition that follows this target, for a simulcast layer.
    fn find_next_rendition(
        &self,
        layer_index: usize,
        tracks: &[&Track],
    ) -> Result<Self, InvalidValue> {
        let track = tracks.iter().filter(|track| track.local_name() == self.track);
        let lower = track.flat_map(|track| &track.renditions).map(|it| Some(it.name.as_str()));
        let mut names = [None].into_iter().chain(lower);
        names.find(|name| *name == self.rendition.as_deref());
        names.next().map(|name| Self::new(&self.track, name)).ok_or_else(|| {
            let reason = format!(
                "has no declared rendition for layer_index={layer_index} of the simulcast; declare \
                 one with each lower layer's size and bitrate, or set the encoder to 1 layer"
            );
            InvalidValue::new("video", &self.track, reason)
        })
    }

    fn fold_names(&self) -> (String, Option<String>) {
        (fold_name(&self.track), self.rendition.as_deref().map(fold_name))
    }

    fn parse(parameter: &str, value: &str) -> Result<Self, InvalidValue> {
        value.splitn(2, '/').try_for_each(|name| validate_name(parameter, name))?;
        Ok(match value.split_once('/') {
            Some((track, rendition)) => Self::new(track, Some(rendition)),
            None => Self::new(value, None),
        })
    }
}

/// The target of each stream, by kind and in the encoder's order. `None` skips a stream. An empty
/// list stands for the host's only track of that kind. Lower simulcast layers have no entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TrackMapping {
    video: Vec<Option<TrackTarget>>,
    audio: Vec<Option<TrackTarget>>,
    /// The latest result of `assign_tracks`.
    assigned: Vec<Option<TrackTarget>>,
}

impl TrackMapping {
    /// Reads repeated `video` and `audio` parameters: `TRACK`, `TRACK/RENDITION`, or empty to skip.
    pub fn from_parameters(
        parameters: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self, InvalidValue> {
        let mut mapping = Self::default();
        for (name, value) in parameters {
            let targets = match name.as_str() {
                "video" => &mut mapping.video,
                "audio" => &mut mapping.audio,
                _ => return Err(InvalidValue::new("parameter", name, "must be video or audio")),
            };
            let target =
                (!value.is_empty()).then(|| TrackTarget::parse(&name, &value)).transpose()?;
            if target.is_some() && targets.contains(&target) {
                return Err(InvalidValue::new(&name, value, "must not be given twice"));
            }
            targets.push(target);
        }
        Ok(mapping)
    }

    /// Returns the target of each of `streams`, given the host's `tracks`. A
    /// stream keeps the target of an earlier call, whatever has become of its track.
    pub fn assign_tracks(
        &mut self,
        streams: &[StreamDescription],
        tracks: &[&Track],
    ) -> Result<Vec<Option<TrackTarget>>, IngestError> {
        let mut video = self.list_targets(TrackKind::Video, streams, tracks)?.into_iter();
        let mut audio = self.list_targets(TrackKind::Audio, streams, tracks)?.into_iter();
        let mut assigned: Vec<Option<TrackTarget>> = Vec::new();
        for &StreamDescription { kind, ref codec, layer_index, .. } in streams {
            if layer_index > 0 {
                assigned.push(self.assign_layer(&assigned, layer_index, tracks)?);
                continue;
            }
            let (targets, build_error): (_, fn(_) -> _) = match kind {
                TrackKind::Video => (&mut video, IngestError::UnsupportedVideoCodec),
                TrackKind::Audio => (&mut audio, IngestError::UnsupportedAudioCodec),
            };
            let target = targets.next().flatten();
            if let (Some(_), Err(name)) = (&target, codec) {
                return Err(build_error(name.clone()));
            }
            assigned.push(target);
        }
        if assigned.iter().all(Option::is_none) {
            let tracks = tracks.iter().map(|track| track.local_name().to_owned()).collect();
            return Err(IngestError::NoTrack { stream_count: streams.len(), tracks });
        }
        self.assigned.clone_from(&assigned);
        Ok(assigned)
    }

    /// Returns the target of the layer that follows the streams of `assigned`.
    fn assign_layer(
        &self,
        assigned: &[Option<TrackTarget>],
        layer_index: usize,
        tracks: &[&Track],
    ) -> Result<Option<TrackTarget>, InvalidValue> {
        if let Some(previous @ Some(_)) = self.assigned.get(assigned.len()) {
            return Ok(previous.clone());
        }
        let Some(Some(higher)) = assigned.last() else { return Ok(None) };
        let target = higher.find_next_rendition(layer_index, tracks)?;
        if self.video.iter().flatten().any(|named| named.fold_names() == target.fold_names()) {
            let reason = format!("is also the target of layer_index={layer_index} of a simulcast");
            return Err(InvalidValue::new("video", target.to_string(), reason));
        }
        Ok(Some(target))
    }

    fn list_targets(
        &self,
        kind: TrackKind,
        streams: &[StreamDescription],
        tracks: &[&Track],
    ) -> Result<Vec<Option<TrackTarget>>, IngestError> {
        let (parameter, mut targets) = match kind {
            TrackKind::Video => ("video", self.video.clone()),
            TrackKind::Audio => ("audio", self.audio.clone()),
        };
        let mut declared = Vec::new();
        for track in tracks.iter().filter(|track| track.kind == kind) {
            let renditions = track.renditions.iter().map(|lower| Some(lower.name.as_str()));
            let renditions = [None].into_iter().chain(renditions);
            declared.extend(renditions.map(|name| TrackTarget::new(track.local_name(), name)));
        }
        let indexes = (0..streams.len())
            .filter(|index| streams[*index].kind == kind && streams[*index].layer_index == 0);
        let previous: Vec<_> = indexes.map(|index| self.assigned.get(index)?.clone()).collect();
        let stream_count = previous.len();
        if targets.is_empty() {
            declared.retain(|target| target.rendition.is_none());
            return match previous.first() {
                None | Some(Some(_)) => Ok(previous),
                Some(None) if declared.len() <= 1 => Ok(vec![declared.pop()]),
                Some(None) => {
                    let tracks = declared.into_iter().map(|target| target.track).collect();
                    Err(IngestError::UnnamedTrack { parameter, tracks })
                }
            };
        }
        // A list that is shorter may not count such a stream, and would then select the wrong one.
        let mut own_streams = streams.iter().filter(|stream| stream.kind == kind);
        if let Some(index) = own_streams.position(|stream| stream.may_be_data)
            && let Some(Some(target)) = targets.iter().skip(index + 1).find(|it| it.is_some())
            && targets.len() < stream_count
        {
            let reason = format!(
                "is ambiguous, because the {parameter} stream at index={index} has an unknown codec \
                 and may be data; count it, and give all {parameter}_stream_count={stream_count} \
                 streams a name or an empty one"
            );
            return Err(InvalidValue::new(parameter, target.to_string(), reason).into());
        }
        for (index, target) in targets.iter_mut().enumerate() {
            let Some(target) = target else { continue };
            if let Some(Some(fixed)) = previous.get(index) {
                target.clone_from(fixed);
                continue;
            }
            let spellings =
                declared.iter().filter(|other| other.fold_names() == target.fold_names());
            if let Some(spelling) = spellings.min_by_key(|other| *other != target) {
                target.clone_from(spelling);
            }
            let reason = if !declared.contains(target) {
                let names: Vec<_> = declared.iter().map(TrackTarget::to_string).collect();
                format!("is not among this host's {parameter} tracks in the manifest, {names:?}")
            } else if index >= stream_count {
                format!("has no stream: the encoder sends {parameter}_stream_count={stream_count}")
            } else {
                continue;
            };
            return Err(InvalidValue::new(parameter, target.to_string(), reason).into());
        }
        Ok(targets)
    }
}
