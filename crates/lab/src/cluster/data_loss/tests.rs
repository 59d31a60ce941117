use super::*;

#[test]
fn a_directory_with_other_files_is_not_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let paths = ["log.redb", "group.toml"].map(|name| directory.path().join(name));
    paths.iter().for_each(|path| fs::write(path, "").unwrap());

    let message = remove_data_directory(directory.path()).unwrap_err().to_string();
    assert!(message.contains("group.toml"), "{message}");
    assert!(paths.iter().all(|path| path.exists()));
}
