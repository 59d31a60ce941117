//! `failure-rates.toml` in the working directory, which Cargo sets to that of the package.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;

const PATH: &str = "failure-rates.toml";
const HEADER: &str = "\
# By test and case, the failed runs among 10 times the test's seeds. A case that is absent had none.
# Written by the tests with TRACKMESH_UPDATE_RATES=1.
";

/// The number of failed runs, by case.
pub type StoredFailureCounts = BTreeMap<String, u64>;

fn read_file() -> BTreeMap<String, StoredFailureCounts> {
    match fs::read_to_string(PATH) {
        Err(error) if error.kind() == ErrorKind::NotFound => BTreeMap::new(),
        text => toml::from_str(&text.expect(PATH)).expect(PATH),
    }
}

pub fn read_failure_counts(test_name: &str) -> StoredFailureCounts {
    read_file().remove(test_name).unwrap_or_default()
}

/// Replaces the entry of `test_name`. Tests may call this concurrently.
pub fn write_failure_counts(test_name: &str, counts: StoredFailureCounts) {
    let lock_file = File::options().create(true).append(true).open(PATH).expect(PATH);
    lock_file.lock().expect(PATH);
    let mut tests = read_file();
    tests.insert(test_name.to_owned(), counts);
    tests.retain(|_, counts| !counts.is_empty());
    fs::write(PATH, format!("{HEADER}\n{}", toml::to_string(&tests).unwrap())).expect(PATH);
}
