//! The documents that `scripts/build-release` puts into the archive.

use std::path::Path;
use std::process::Command;

#[test]
fn each_relative_link_in_the_release_archive_has_a_target() {
    let directory = tempfile::tempdir().unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/copy-documents");
    assert!(Command::new(script).arg(directory.path()).status().unwrap().success());
    let mut search = Command::new("grep");
    search.args(["-roE", "--include=*.md", r"\]\([^):# ]+[)#]"]).arg(directory.path());
    let links = String::from_utf8(search.output().unwrap().stdout).unwrap();
    assert!(links.lines().count() > 50, "links={links}");
    let dead_links = Vec::from_iter(links.lines().filter(|line| {
        let (document, link) = line.split_once(":](").unwrap();
        !Path::new(document).with_file_name(link.trim_end_matches([')', '#'])).exists()
    }));
    assert_eq!(dead_links, [""; 0]);
}
