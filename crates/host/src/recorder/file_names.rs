//! The names of a take's directory and files.

/// File systems allow 255 bytes. The rest is for [`SOURCE_FORMAT_SUFFIX`], a timestamp and an extension.
const MAX_PREFIX_BYTES: usize = 224;
const HASH_BYTES: usize = 6;
/// Follows the prefix of the files with audio whose format differs from the track's first.
pub(super) const SOURCE_FORMAT_SUFFIX: &str = ".source";

pub(super) fn build_directory_name(session: &str, take_number: u64) -> String {
    format!("{}_take-{take_number}", shorten_name(escape_name(session, "-_"), MAX_PREFIX_BYTES))
}

/// `track` is `HOST/TRACK`. With a `_` after it, the result starts the names of no other track.
pub(super) fn build_file_prefix(track: &str) -> String {
    let names = Vec::from_iter(track.split('/').map(|name| escape_name(name, "-")));
    let prefix = names.join("_");
    if prefix.len() <= MAX_PREFIX_BYTES {
        return prefix;
    }
    let max_bytes = (MAX_PREFIX_BYTES - 1) / 2;
    Vec::from_iter(names.into_iter().map(|name| shorten_name(name, max_bytes))).join("_")
}

/// Percent-encodes the ASCII characters other than letters, digits and `allowed_characters`.
fn escape_name(name: &str, allowed_characters: &str) -> String {
    let escape_character = |character: char| match character {
        'a'..='z' | 'A'..='Z' | '0'..='9' | '\u{80}'.. => character.to_string(),
        _ if allowed_characters.contains(character) => character.to_string(),
        _ => format!("%{:02X}", character as u32),
    };
    name.chars().map(escape_character).collect()
}

/// Replaces the end of a long name with a hash, which keeps names distinct.
fn shorten_name(name: String, max_bytes: usize) -> String {
    if name.len() <= max_bytes {
        return name;
    }
    let digest = ring::digest::digest(&ring::digest::SHA256, name.as_bytes());
    let suffix = format!("~{}", hex::encode(&digest.as_ref()[..HASH_BYTES]));
    format!("{}{suffix}", &name[..name.floor_char_boundary(max_bytes - suffix.len())])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_leave_the_directory() {
        assert_eq!(build_directory_name(r"..\C: 星街_2", 1), "%2E%2E%5CC%3A%20星街_2_take-1");
    }

    #[test]
    fn the_pattern_for_the_files_of_a_track_matches_no_other() {
        let long_name = "声".repeat(40);
        let tracks =
            ["aoi/camera", "aoi/camera_2", "aoi_camera/2", "aoi/camera.source"].map(String::from);
        let long_tracks = ["", "1", "2"].map(|end| format!("{long_name}/{long_name}{end}"));
        let prefixes = tracks.iter().chain(&long_tracks).map(|track| build_file_prefix(track));
        let patterns = Vec::from_iter(
            prefixes.flat_map(|it| [format!("{it}_"), format!("{it}{SOURCE_FORMAT_SUFFIX}_")]),
        );
        assert_eq!(patterns[0], "aoi_camera_");
        for pattern in &patterns {
            let match_count = patterns.iter().filter(|other| other.starts_with(pattern)).count();
            assert_eq!(match_count, 1, "pattern={pattern}");
        }
    }

    #[test]
    fn the_longest_names_fit_a_file_system() {
        for name in ["さ".repeat(42), "!".repeat(128), "a".repeat(128), "a".repeat(111)] {
            let prefix = build_file_prefix(&format!("{name}/{name}"));
            assert!(format!("{prefix}{SOURCE_FORMAT_SUFFIX}_{}.ts", u64::MAX).len() <= 255);
            assert!(build_directory_name(&name, u64::MAX).len() <= 255);
        }
    }
}
