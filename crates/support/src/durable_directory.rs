//! Creates directories that survive a power loss.

use std::fs::{DirBuilder, File};
use std::io;
use std::path::Path;

/// Creates `path` and its missing ancestors with `builder`, and syncs the entry of each.
pub fn create_durable_directory(builder: &mut DirBuilder, path: &Path) -> io::Result<()> {
    // Windows and some network file systems cannot sync a directory.
    create_and_sync(builder, path, |parent| drop(File::open(parent).and_then(|it| it.sync_all())))
}

fn create_and_sync(
    builder: &mut DirBuilder,
    path: &Path,
    sync_directory: impl FnMut(&Path),
) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    builder.recursive(true).create(&path)?;
    path.ancestors().skip(1).take(missing_count).for_each(sync_directory);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parent_of_each_new_directory_is_synced() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("shows/today");
        for expected in [vec![root.path().join("shows"), root.path().to_owned()], vec![]] {
            let mut synced = Vec::new();
            create_and_sync(&mut DirBuilder::new(), &path, |parent| synced.push(parent.to_owned()))
                .unwrap();
            assert!(path.is_dir());
            assert_eq!(synced, expected);
        }
    }
}
