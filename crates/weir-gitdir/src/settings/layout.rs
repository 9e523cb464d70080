//! Finds and reads the files of a git working tree's repository.

use std::ffi::OsStr;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use weir_format::limits::MAX_IGNORE_FILE_BYTES;
use weir_os::files::allow_absence;

use super::config_files::parse_entries;
use crate::input::{add_path, open_regular_file, read_content};

/// Returns the git directory of a git working tree at `directory`. It need not exist.
pub fn find_git_directory(directory: &Path) -> io::Result<PathBuf> {
    let path = directory.join(".git");
    let text = read_optional_file(&path)?.unwrap_or_default();
    Ok(match text.strip_prefix(b"gitdir: ") {
        Some(target) => directory.join(OsStr::from_bytes(target.trim_ascii_end())),
        None => path,
    })
}

/// Returns the directory with `config`, `hooks` and `info`, which the working trees of one git repository share.
pub(super) fn find_common_directory(directory: &Path) -> io::Result<PathBuf> {
    let mut path = find_git_directory(directory)?;
    if let Some(target) = read_optional_file(&path.join("commondir"))? {
        path.push(OsStr::from_bytes(target.trim_ascii_end()));
    }
    Ok(path)
}

/// Returns the path of `info/exclude` of the git working tree at `directory`.
pub fn find_excludes_path(directory: &Path) -> io::Result<PathBuf> {
    Ok(find_common_directory(directory)?.join("info/exclude"))
}

/// Whether the git working tree at `directory` has a stash.
pub fn has_stash(directory: &Path) -> bool {
    find_common_directory(directory).is_ok_and(|path| path.join("logs/refs/stash").exists())
}

/// Returns the patterns of the last sparse checkout at `tree_root`.
pub fn read_sparse_patterns(tree_root: &Path) -> io::Result<Option<Vec<u8>>> {
    read_optional_file(&find_git_directory(tree_root)?.join("info/sparse-checkout"))
}

/// Whether `git worktree add` made `directory`.
pub fn is_linked_git_worktree(directory: &Path) -> io::Result<bool> {
    let git_directory = find_git_directory(directory)?;
    let parent_name = git_directory.parent().and_then(Path::file_name);
    Ok(git_directory != directory.join(".git") && parent_name == Some("worktrees".as_ref()))
}

/// Whether the `.gitmodules` with `text` declares a submodule at `path`.
pub fn has_submodule_path(text: &[u8], path: &[u8]) -> bool {
    iterate_submodule_paths(text).any(|other| other == path)
}

fn iterate_submodule_paths(text: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let entries = parse_entries(text).unwrap_or_default().into_iter();
    entries
        .filter(|entry| entry.find_subsection("submodule", "path").is_some())
        .filter_map(|entry| entry.value)
}

/// Returns the git directory of one of the submodules in `tree_root`. No weir commit has its edits or its commits.
pub fn find_submodule_repository(tree_root: &Path) -> io::Result<Option<PathBuf>> {
    let text = read_optional_file(&tree_root.join(".gitmodules"))?.unwrap_or_default();
    let declared_paths = iterate_submodule_paths(&text);
    let mut paths = Vec::from_iter(
        declared_paths.map(|path| tree_root.join(OsStr::from_bytes(&path)).join(".git")),
    );
    if let Ok(entries) = tree_root.join(".git/modules").read_dir() {
        paths.extend(entries.flatten().map(|entry| entry.path()));
    }
    Ok(paths.into_iter().find(|path| path.exists()))
}

/// Returns `None` where git would read nothing either: `path` is absent, forbidden or not a regular file.
pub fn read_optional_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let read_file = || {
        let file = open_regular_file(path)?;
        let metadata = file.metadata()?;
        if metadata.is_dir() {
            return Ok(None);
        }
        if metadata.len() > MAX_IGNORE_FILE_BYTES as u64 {
            let message = format!("its size exceeds the limit of {MAX_IGNORE_FILE_BYTES} bytes");
            return Err(io::Error::new(ErrorKind::FileTooLarge, message));
        }
        read_content(&file, metadata.len()).map(Some)
    };
    match allow_absence(read_file()) {
        Ok(text) => Ok(text.flatten()),
        Err(error)
            if [ErrorKind::PermissionDenied, ErrorKind::InvalidInput].contains(&error.kind()) =>
        {
            Ok(None)
        }
        Err(error) => Err(add_path(&error, path)),
    }
}
