//! Leaves a commit that no store has. An update cannot, since it starts from the diff of two manifests.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::Path;

use weir_format::Id;
use weir_format::path::split_path;
use weir_os::files::{allow_absence, sync_directory};

use crate::disk::{Timestamp, hash_path};
use crate::error::IoContext;
use crate::index::Index;
use crate::open_tree::OpenTree;
use crate::scan::{Scanner, Scope, is_ignore_file_name};
use crate::{Result, TreeContext};

/// Returns the paths of the files that only the store had, and that no cache of the mount holds.
///
/// The journal changes last, so that after a kill no commit can take the old files for edits.
pub(crate) fn leave_lost_commit(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    target_id: Id,
    backup_directory: &Path,
) -> Result<Vec<Vec<u8>>> {
    let mut unreadable_paths = Vec::new();
    tree.kind
        .remove_lost_files(tree, context, target_id, &mut |path| {
            if hash_path(&mut tree.disk.create_cursor(), path, Timestamp::MIN).is_err() {
                unreadable_paths.push(path.to_vec());
                return Ok(());
            }
            copy_file(&tree.disk.root_path, path, backup_directory).in_operation("back up", path)
        })?;
    let target_tree = context.history.load_tree(target_id)?;
    tree.load_global_excludes(context)?;
    let scanner = Scanner {
        index: &Index::default(),
        ..tree.create_scanner().0
    };
    let candidates = scanner.scan(&Scope::all())?.candidates;
    let mut paths = Vec::from_iter(candidates.into_iter().map(|file| file.path));
    // The checkout overwrites these even if they are ignored.
    paths.extend(
        context
            .history
            .diff(None, Some(target_id))?
            .into_iter()
            .map(|change| change.path),
    );
    paths.sort_unstable();
    paths.dedup();
    paths
        .iter()
        .try_for_each(|path| context.check_is_shared(path))?;
    let mut cursor = tree.disk.create_cursor();
    for path in paths {
        if let Some((file, _)) = hash_path(&mut cursor, &path, Timestamp::MIN)?
            && Some(file) != target_tree.find_file(&path)
        {
            back_up_file(&tree.disk.root_path, &path, backup_directory)
                .in_operation("back up", &path)?;
        }
    }
    drop(cursor);
    tree.journal.clear_state()?;
    unreadable_paths.sort_unstable();
    Ok(unreadable_paths)
}

/// Moves `path`, or copies it if it is an ignore file, whose absence would expose ignored files.
fn back_up_file(root: &Path, path: &[u8], backup_directory: &Path) -> io::Result<()> {
    let [source, destination] =
        [root, backup_directory].map(|base| base.join(OsStr::from_bytes(path)));
    let directory = destination.parent().unwrap_or(backup_directory);
    if is_ignore_file_name(split_path(path).1) && !source.is_symlink() {
        return copy_file(root, path, backup_directory);
    }
    fs::create_dir_all(directory)?;
    match fs::rename(&source, &destination) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            copy_file(root, path, backup_directory)?;
            fs::remove_file(&source)
        }
        result => result.and_then(|()| sync_directory(directory)),
    }
}

/// Durably copies the file or symlink at `path`.
fn copy_file(root: &Path, path: &[u8], backup_directory: &Path) -> io::Result<()> {
    let [source, destination] =
        [root, backup_directory].map(|base| base.join(OsStr::from_bytes(path)));
    let directory = destination.parent().unwrap_or(backup_directory);
    fs::create_dir_all(directory)?;
    // A killed command may have left a copy.
    allow_absence(fs::remove_file(&destination))?;
    if source.is_symlink() {
        symlink(source.read_link()?, &destination)?;
    } else {
        fs::copy(&source, &destination)?;
        File::open(&destination)?.sync_all()?;
    }
    sync_directory(directory)
}
