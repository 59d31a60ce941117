//! Names that look the same are one name.
//!
//! The manifest keeps the spelling with which a name was added, and hosts compare names byte by
//! byte. So the director replaces every other spelling before it saves a change.

use std::collections::{BTreeMap, BTreeSet};

use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::CodePointSetData;
use icu_properties::props::{BidiControl, DefaultIgnorableCodePoint};

use crate::change::ChangeError;
use crate::layout::Layout;
use crate::manifest::{Manifest, Scene};
use crate::operation::Operation;
use crate::validation::InvalidValue;

type Result<T = ()> = std::result::Result<T, InvalidValue>;

/// Has no ink, although Unicode classes it as a symbol.
const BRAILLE_PATTERN_BLANK: char = '\u{2800}';

/// Returns the form in which names are compared: NFKC, without invisible characters, and with
/// single spaces between words.
pub fn fold_name(name: &str) -> String {
    if name.bytes().all(|byte| byte.is_ascii_graphic()) {
        return name.to_owned();
    }
    let ignorable = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let visible = name.chars().filter(|character| !ignorable.contains(*character));
    let normalized: String =
        ComposingNormalizerBorrowed::new_nfkc().normalize_iter(visible).collect();
    let is_blank =
        |character: char| character.is_whitespace() || character == BRAILLE_PATTERN_BLANK;
    Vec::from_iter(normalized.split(is_blank).filter(|word| !word.is_empty())).join(" ")
}

/// Checks a new name. Joiners and variation selectors are allowed, because emoji and several
/// scripts need them.
pub fn validate_visible_name(parameter: &str, name: &str) -> Result {
    let bidi_controls = CodePointSetData::new::<BidiControl>();
    let reason = if name.chars().any(|character| bidi_controls.contains(character)) {
        "must not contain characters that change the direction of text"
    } else if !name.is_empty() && fold_name(name).is_empty() {
        "must contain a visible character"
    } else {
        return Ok(());
    };
    Err(InvalidValue::new(parameter, name, reason))
}

/// Pairs of a folded name and a spelling. Release 0.1.3 may have stored several spellings of one.
#[derive(Default)]
struct Spellings(BTreeSet<(String, String)>);

impl Spellings {
    /// A slash that folding produces must not separate a host from a track.
    fn create_entry(name: &str) -> (String, String) {
        (Vec::from_iter(name.split('/').map(fold_name)).join("\0"), name.to_owned())
    }

    /// Returns whether `name` is known, and gives it the known spelling.
    fn resolve_name(&self, name: &mut String) -> bool {
        let entry = Self::create_entry(name);
        if self.0.contains(&entry) {
            return true;
        }
        let first = self.0.range((entry.0.clone(), String::new())..).next();
        let is_visible = !entry.0.split('\0').any(str::is_empty);
        let spelling = first.filter(|(folded, _)| is_visible && *folded == entry.0);
        spelling.inspect(|(_, spelling)| name.clone_from(spelling)).is_some()
    }

    fn declare_name(&mut self, parameter: &str, name: &mut String) -> Result {
        if !self.resolve_name(name) {
            validate_visible_name(parameter, name.rsplit('/').next().unwrap_or_default())?;
            self.0.insert(Self::create_entry(name));
        }
        Ok(())
    }
}

impl<'a> FromIterator<&'a String> for Spellings {
    fn from_iter<T: IntoIterator<Item = &'a String>>(names: T) -> Self {
        Self(names.into_iter().map(|name| Self::create_entry(name)).collect())
    }
}

/// The names of a session. Its `resolve_*` methods leave an unknown name as it is.
pub struct NameIndex {
    hosts: Spellings,
    tracks: Spellings,
    scenes: Spellings,
}

impl From<&Manifest> for NameIndex {
    fn from(manifest: &Manifest) -> Self {
        Self::new(
            manifest.hosts.values().map(|host| &host.name),
            manifest.tracks.values().map(|track| &track.name),
            manifest.scenes.keys(),
        )
    }
}

impl Manifest {
    /// Returns the stored spelling of `host`, or else `host`.
    pub fn spell_host(&self, host: &str) -> String {
        let mut host = host.to_owned();
        NameIndex::from(self).resolve_host(&mut host);
        host
    }

    /// Returns the stored spelling of `track`, or else `track`.
    pub fn spell_track(&self, track: &str) -> String {
        let mut track = track.to_owned();
        if self.find_track(&track).is_none() {
            NameIndex::from(self).resolve_track(&mut track);
        }
        track
    }
}

impl NameIndex {
    pub fn new<'a>(
        hosts: impl IntoIterator<Item = &'a String>,
        tracks: impl IntoIterator<Item = &'a String>,
        scenes: impl IntoIterator<Item = &'a String>,
    ) -> Self {
        Self {
            hosts: Spellings::from_iter(hosts),
            tracks: Spellings::from_iter(tracks),
            scenes: Spellings::from_iter(scenes),
        }
    }

    pub fn resolve_host(&self, host: &mut String) {
        self.hosts.resolve_name(host);
    }

    /// The host's spelling decides first, because two stored hosts may fold to one name.
    pub fn resolve_track(&self, track: &mut String) {
        let Some((host, local_name)) = track.split_once('/') else { return };
        let mut host = host.to_owned();
        self.resolve_host(&mut host);
        *track = format!("{host}/{local_name}");
        let mut spelling = track.clone();
        self.tracks.resolve_name(&mut spelling);
        if spelling.split('/').next() == Some(&host) {
            *track = spelling;
        }
    }

    pub fn resolve_scene_name(&self, name: &mut String) {
        self.scenes.resolve_name(name);
    }

    pub fn resolve_sources(&self, layout: &mut Layout) {
        let sources = layout.slots.iter_mut().flat_map(|slot| &mut slot.source);
        sources.for_each(|source| self.resolve_track(source));
    }

    /// Returns `operations` with the known spelling of each name, or fails for an invisible new name.
    pub fn resolve_operations(
        mut self,
        operations: &[Operation],
    ) -> std::result::Result<Vec<Operation>, ChangeError> {
        let mut operations = operations.to_vec();
        for (index, operation) in operations.iter_mut().enumerate() {
            self.resolve_operation(operation)
                .map_err(|cause| ChangeError::InvalidOperation { index, cause })?;
        }
        Ok(operations)
    }

    fn resolve_operation(&mut self, operation: &mut Operation) -> Result {
        match operation {
            Operation::AddHost { host, .. } => self.hosts.declare_name("host", host)?,
            Operation::UpdateHost { host, .. } | Operation::RemoveHost { host } => {
                self.resolve_host(host);
            }
            Operation::AddTrack { track, renditions, .. }
            | Operation::UpdateTrack { track, renditions, .. } => {
                self.resolve_track(track);
                self.tracks.declare_name("track", &mut track.clone())?;
                validate_distinct_names("renditions", renditions.iter().map(|entry| &entry.name))?;
            }
            Operation::RemoveTrack { track } => self.resolve_track(track),
            Operation::Subscribe { host, track, .. } | Operation::Unsubscribe { host, track } => {
                self.resolve_host(host);
                self.resolve_track(track);
            }
            Operation::SetLayout { host, layout } => {
                self.resolve_host(host);
                self.resolve_layout(layout)?;
            }
            Operation::SetScene { name, scene } => {
                self.scenes.declare_name("name", name)?;
                self.resolve_scene(scene)?;
            }
            Operation::RemoveScene { name } | Operation::TakeScene { name } => {
                self.resolve_scene_name(name);
            }
        }
        Ok(())
    }

    fn resolve_layout(&self, layout: &mut Layout) -> Result {
        self.resolve_sources(layout);
        validate_distinct_names("layout.slots", layout.slots.iter().map(|slot| &slot.name))
    }

    fn resolve_scene(&self, scene: &mut Scene) -> Result {
        resolve_keys("scene.hosts", &mut scene.hosts, |host| self.resolve_host(host))?;
        for (name, host) in &mut scene.hosts {
            host.subscriptions.iter_mut().for_each(|entry| self.resolve_track(&mut entry.track));
            self.resolve_layout(&mut host.layout)
                .map_err(|error| error.nest_in(format_args!("scene.hosts[{name:?}]")))?;
        }
        Ok(())
    }
}

/// Replaces each key of `map`, and fails if two keys become one.
pub fn resolve_keys<T>(
    parameter: &str,
    map: &mut BTreeMap<String, T>,
    resolve: impl Fn(&mut String),
) -> Result {
    for (mut name, value) in std::mem::take(map) {
        resolve(&mut name);
        if map.insert(name.clone(), value).is_some() {
            return Err(InvalidValue::new(parameter, name, "is listed in two spellings"));
        }
    }
    Ok(())
}

/// Leaves identical names to the validation of the operation.
fn validate_distinct_names<'a>(list: &str, names: impl Iterator<Item = &'a String>) -> Result {
    let mut spellings = BTreeMap::new();
    for (index, name) in names.enumerate() {
        let nest = |error: InvalidValue| error.nest_in(format_args!("{list}[{index}]"));
        validate_visible_name("name", name).map_err(nest)?;
        if let Some(other) = spellings.insert(fold_name(name), name).filter(|other| *other != name)
        {
            return Err(nest(InvalidValue::new("name", name, format!("looks like {other:?}"))));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_that_look_the_same_fold_to_one_name() {
        for (first, second) in [
            ("ガク", "カ\u{3099}ク"),
            ("ガク", "ｶﾞｸ"),
            ("한", "\u{1112}\u{1161}\u{11ab}"),
            ("aoi", "a\u{200b}oi\u{feff}"),
            ("aoi 1", "ａｏｉ\u{3000} 1"),
            ("é", "e\u{200d}\u{301}"),
        ] {
            assert_eq!(fold_name(first), fold_name(second));
        }
        assert_ne!(fold_name("ガク"), fold_name("カク"));
    }

    #[test]
    fn only_invisible_names_and_direction_controls_are_refused() {
        for name in ["\u{200b}", "\u{3164}", "\u{2800}", "\u{ad} \u{2060}", "a\u{202e}b"] {
            assert!(validate_visible_name("host", name).is_err(), "name={name:?}");
        }
        for name in ["👩\u{200d}🎤", "葛\u{e0100}城", "山田\u{3000}花子", "می\u{200c}رود"]
        {
            assert_eq!(validate_visible_name("host", name), Ok(()));
        }
    }
}
