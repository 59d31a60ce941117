//! Names that look the same are one name.
//!
//! The manifest keeps the spelling with which a name was added, and hosts compare names byte by
//! byte. So the director replaces every other spelling before it saves a change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::CodePointSetData;
use icu_properties::props::{BidiControl, DefaultIgnorableCodePoint};

use crate::change::ChangeError;
use crate::layout::Layout;
use crate::limits::{MAX_NAME_BYTES, MAX_SPELLING_BYTES};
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
    let normalized: String = normalize_name(name).collect();
    Vec::from_iter(normalized.split(is_blank).filter(|word| !word.is_empty())).join(" ")
}

/// Returns the element of `stored_names` that equals `name`, else one that looks like it, else `name`.
pub fn find_spelling<'a>(
    name: &'a str,
    stored_names: impl IntoIterator<Item = &'a str>,
) -> &'a str {
    let folded = fold_name(name);
    let spellings =
        stored_names.into_iter().filter(|stored| !folded.is_empty() && fold_name(stored) == folded);
    spellings.min_by_key(|stored| *stored != name).unwrap_or(name)
}

fn normalize_name(name: &str) -> impl Iterator<Item = char> {
    const NORMALIZER: &ComposingNormalizerBorrowed = &ComposingNormalizerBorrowed::new_nfkc();
    let ignorable = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    NORMALIZER.normalize_iter(name.chars().filter(move |character| !ignorable.contains(*character)))
}

fn is_blank(character: char) -> bool {
    character.is_whitespace() || character == BRAILLE_PATTERN_BLANK
}

pub(crate) fn count_normalized_bytes(name: &str) -> usize {
    if name.is_ascii() { name.len() } else { normalize_name(name).map(char::len_utf8).sum() }
}

/// Fails if `name` is too long to be a spelling of a valid name. Call it before any folding.
pub fn validate_spelling_length(parameter: &str, name: &str) -> Result {
    if name.len() <= MAX_SPELLING_BYTES {
        return Ok(());
    }
    let reason = format!("has {} UTF-8 bytes, expected at most {MAX_NAME_BYTES}", name.len());
    Err(InvalidValue::new(parameter, &name[..name.floor_char_boundary(MAX_SPELLING_BYTES)], reason))
}

/// The same for both names in `HOST/TRACK`.
pub fn validate_track_length(parameter: &str, track: &str) -> Result {
    track.splitn(2, '/').try_for_each(|name| validate_spelling_length(parameter, name))
}

/// Checks a new name. Joiners and variation selectors are allowed, because emoji and several
/// scripts need them.
pub fn validate_visible_name(parameter: &str, name: &str) -> Result {
    let bidi_controls = CodePointSetData::new::<BidiControl>();
    let reason = if name.chars().any(|character| bidi_controls.contains(character)) {
        "must not contain characters that change the direction of text"
    } else if !name.is_empty() && normalize_name(name).all(is_blank) {
        "must contain a visible character"
    } else {
        return Ok(());
    };
    Err(InvalidValue::new(parameter, name, reason))
}

/// The SHA-256 hash of a folded name, or `None` for an invisible name, which equals no other.
type FoldedDigest = Option<[u8; 32]>;

/// The digests of the names that folding expands, which are rare and slow to fold.
pub type ExpandedNames = BTreeMap<Arc<str>, FoldedDigest>;

#[derive(Clone, Copy, Debug)]
struct FoldedName {
    digest: FoldedDigest,
    is_expanded: bool,
}

/// Release 0.1.3 may have stored several spellings of one name.
#[derive(Debug, Default)]
struct Spellings {
    digests: BTreeMap<Arc<str>, FoldedName>,
    by_digest: BTreeSet<(FoldedDigest, Arc<str>)>,
}

impl Spellings {
    /// A slash that folding produces must not separate a host from a track.
    fn compute_digest(name: &str) -> FoldedName {
        let folded = Vec::from_iter(name.split('/').map(fold_name)).join("\0");
        let digest = ring::digest::digest(&ring::digest::SHA256, folded.as_bytes());
        let digest =
            digest.as_ref().try_into().ok().filter(|_| !folded.split('\0').any(str::is_empty));
        FoldedName { digest, is_expanded: folded.len() > name.len() }
    }

    /// Gives `name` its known spelling. Returns its digest if it is unknown.
    fn resolve_name(&self, name: &mut String) -> Option<FoldedName> {
        if self.digests.contains_key(name.as_str()) {
            return None;
        }
        let folded @ FoldedName { digest, .. } = Self::compute_digest(name);
        match self.by_digest.range((digest, Arc::default())..).next() {
            Some((other, spelling)) if digest.is_some() && *other == digest => {
                *name = spelling.to_string();
                None
            }
            _ => Some(folded),
        }
    }

    fn declare_name(&mut self, parameter: &str, name: &mut String) -> Result {
        if let Some(digest) = self.resolve_name(name) {
            validate_visible_name(parameter, name.rsplit('/').next().unwrap_or_default())?;
            self.insert_name(name.as_str().into(), digest);
        }
        Ok(())
    }

    fn insert_name(&mut self, name: Arc<str>, folded: FoldedName) {
        self.digests.insert(name.clone(), folded);
        self.by_digest.insert((folded.digest, name));
    }

    /// Folds only the names that are not yet known.
    fn set_names<'a>(
        &mut self,
        names: impl IntoIterator<Item = &'a String>,
        known: &ExpandedNames,
    ) {
        let mut new_names = BTreeSet::from_iter(names.into_iter().map(String::as_str));
        for (name, FoldedName { digest, .. }) in
            self.digests.extract_if(.., |name, _| !new_names.remove(&**name))
        {
            self.by_digest.remove(&(digest, name));
        }
        for name in new_names {
            let folded = known.get(name).map(|&digest| FoldedName { digest, is_expanded: true });
            self.insert_name(name.into(), folded.unwrap_or_else(|| Self::compute_digest(name)));
        }
    }
}

impl<'a> FromIterator<&'a String> for Spellings {
    fn from_iter<T: IntoIterator<Item = &'a String>>(names: T) -> Self {
        let mut spellings = Self::default();
        spellings.set_names(names, &ExpandedNames::new());
        spellings
    }
}

/// The names of a session. Its `resolve_*` methods leave an unknown name as it is.
#[derive(Debug, Default)]
pub struct NameIndex {
    hosts: Spellings,
    tracks: Spellings,
    scenes: Spellings,
}

impl Manifest {
    /// Returns the stored spelling of `host`, or else `host`.
    pub fn spell_host(&self, host: &str) -> String {
        let mut host = host.to_owned();
        NameIndex::new(self.list_host_names(), [], []).resolve_host(&mut host);
        host
    }

    /// Returns the stored spelling of `track`, or else `track`. Another spelling makes it fold the
    /// names of all hosts and tracks, so a director keeps a [`NameIndex`] instead.
    pub fn spell_track(&self, track: &str) -> String {
        let mut track = track.to_owned();
        if self.find_track(&track).is_none() {
            let tracks = self.tracks.values().map(|track| &track.name);
            NameIndex::new(self.list_host_names(), tracks, []).resolve_track(&mut track);
        }
        track
    }

    fn list_host_names(&self) -> impl Iterator<Item = &String> {
        self.iter_crew_hosts().map(|(_, host)| &host.name)
    }
}

impl NameIndex {
    /// Makes this the index of `manifest`, and folds only the names that it and `known` lack.
    pub fn set_manifest(&mut self, manifest: &Manifest, known: &ExpandedNames) {
        self.hosts.set_names(manifest.list_host_names(), known);
        self.tracks.set_names(manifest.tracks.values().map(|track| &track.name), known);
        self.scenes.set_names(manifest.scenes.keys(), known);
    }

    pub fn collect_expanded_names(&self) -> ExpandedNames {
        let names =
            [&self.hosts, &self.tracks, &self.scenes].into_iter().flat_map(|names| &names.digests);
        let expanded = names.filter(|(_, folded)| folded.is_expanded);
        expanded.map(|(name, folded)| (name.clone(), folded.digest)).collect()
    }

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
        &mut self,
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
            Operation::UpdateHost { host, .. }
            | Operation::RemoveHost { host }
            | Operation::EnterScene { host }
            | Operation::LeaveScene { host } => {
                self.resolve_host(host);
            }
            Operation::StartBreak { host } | Operation::EndBreak { host } => {
                host.iter_mut().for_each(|host| self.resolve_host(host));
            }
            Operation::AddTrack { track, renditions, .. }
            | Operation::UpdateTrack { track, renditions, .. } => {
                self.resolve_track(track);
                self.tracks.declare_name("track", &mut track.clone())?;
                validate_distinct_names("renditions", renditions.iter().map(|entry| &entry.name))?;
            }
            Operation::StartRecording { host } | Operation::StopRecording { host } => {
                host.iter_mut().for_each(|host| self.resolve_host(host));
            }
            Operation::SetInputDelay { track, .. }
            | Operation::ConfirmInput { track }
            | Operation::RemoveTrack { track } => self.resolve_track(track),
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
