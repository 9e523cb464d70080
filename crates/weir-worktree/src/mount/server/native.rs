//! Converts the native directories of a stored tree, whose files are in a backing directory, into ordinary ones.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};

use super::backing::{BackingFiles, to_attributes};
use super::nodes::{BackingId, Content, NodeId};
use super::state::{State, Transaction};

/// Leaves `state` without a [`Content::Native`].
pub(super) fn import_native_directories(state: &mut State, files: &BackingFiles) -> io::Result<()> {
    for (id, content) in Vec::from_iter(state.table.iterate_contents()) {
        if let Content::Native(backing_id) = content {
            state.run_transaction(|transaction| {
                import_directory(transaction, files, id, backing_id)?;
                // Once the log has the transaction, the backing directory is deleted.
                files.sync_names()
            })?;
        }
    }
    Ok(())
}

/// Gives `id` a node for everything below its backing directory. Hard links leave that whole until the log is durable.
fn import_directory(
    transaction: &mut Transaction<'_>,
    files: &BackingFiles,
    id: NodeId,
    backing_id: BackingId,
) -> io::Result<()> {
    let read_content =
        |path: &Path| rustix::fs::lstat(path).map(|stat| Content::Directory(to_attributes(&stat)));
    let mut directories: Vec<(NodeId, PathBuf)> = vec![(id, files.get_path(backing_id))];
    let mut ids_by_inode = HashMap::new();
    transaction.set_content(id, read_content(&files.get_path(backing_id))?)?;
    while let Some((parent, path)) = directories.pop() {
        for entry in fs::read_dir(&path)? {
            let entry = entry?;
            let (name, path) = (entry.file_name().into_encoded_bytes(), entry.path());
            if entry.file_type()?.is_dir() {
                directories.push((
                    transaction.create_node(parent, &name, read_content(&path)?)?,
                    path,
                ));
            } else if let Some(&id) = ids_by_inode.get(&entry.ino()) {
                transaction.set_entry(parent, &name, Some(id))?;
            } else {
                let id = files.create_file(|backing_id| {
                    fs::hard_link(&path, files.get_path(backing_id))?;
                    transaction.create_node(parent, &name, Content::Edited(backing_id))
                })?;
                ids_by_inode.insert(entry.ino(), id);
            }
        }
        // Its new entries have changed its times.
        transaction.set_content(parent, read_content(&path)?)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::create_state;
    use super::super::nodes::ROOT;
    use super::*;

    #[test]
    fn a_stored_native_directory_opens_with_its_files_and_links() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join(".weir/mount");
        fs::create_dir(root.path().join(".weir")).unwrap();
        create_state(&directory).unwrap();
        let (mut state, files) = State::load(&directory).unwrap();
        let backing_path = files.get_path(1);
        fs::create_dir_all(backing_path.join("deep/empty")).unwrap();
        fs::write(backing_path.join("deep/output"), "output").unwrap();
        fs::hard_link(backing_path.join("deep/output"), backing_path.join("link")).unwrap();
        std::os::unix::fs::symlink("absent", backing_path.join("symlink")).unwrap();
        state
            .run_transaction(|transaction| {
                transaction.create_node(ROOT, b"build", Content::Native(1))
            })
            .unwrap();
        let attributes = to_attributes(&rustix::fs::stat(backing_path.join("deep")).unwrap());
        drop((state, files));

        // The second load deletes the backing directory.
        for _ in 0..2 {
            let (state, files) = State::load(&directory).unwrap();
            let find_content = |path: &str| {
                let (id, is_found) = state.table.resolve_path(path.as_bytes());
                assert!(is_found, "{path}");
                state.table.get(id).unwrap().content
            };
            let find_path = |path| files.get_path(find_content(path).get_backing_id().unwrap());
            assert!(matches!(
                find_content("build/deep/empty"),
                Content::Directory(_)
            ));
            assert_eq!(find_content("build/deep"), Content::Directory(attributes));
            assert_eq!(fs::read(find_path("build/deep/output")).unwrap(), b"output");
            assert_eq!(find_path("build/link"), find_path("build/deep/output"));
            assert_eq!(
                fs::read_link(find_path("build/symlink")).unwrap(),
                Path::new("absent")
            );
        }
        assert!(!directory.join("files/1").exists());
    }
}
