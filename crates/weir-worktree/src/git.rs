//! Lets git work in the same directory: reads its ignore rules that are in no `.gitignore`, and keeps it from
//! deleting weir's state.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{Access, AtFlags, CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use weir_format::normalize_encoding;
use weir_gitdir::settings::{self, GitConfig};
use weir_os::files::allow_absence;

use crate::error::IoContext;
use crate::git_presence::{has_git_mask, has_mount_at, record_git_presence};
use crate::mount::is_sandboxed_tree;
use crate::scan::GlobalExcludes;
use crate::{Caller, Result};

/// An empty repository in a git directory that weir made. Unlike a link to the enclosing one, a link to it also keeps
/// `git stash --all` from copying `.weir`, but git must be told to ignore `.weir`.
pub const GUARD_REPOSITORY: &str = "weir/guard";

/// Answers `query` from the configuration of git that this process has in `tree_root`.
pub(crate) fn query_config<T>(
    tree_root: &Path,
    query: impl FnOnce(&GitConfig) -> io::Result<T>,
) -> Result<T> {
    let result = GitConfig::read(tree_root).and_then(|config| query(&config));
    result.at_path("read git's configuration for", tree_root)
}

/// Returns the rules of git's configuration, with those that `caller` gives in their place.
pub(crate) fn read_global_excludes(
    config: &GitConfig,
    caller: Option<&Caller>,
) -> io::Result<GlobalExcludes> {
    let texts = match caller.and_then(|caller| caller.global_excludes.clone()) {
        Some(text) => Some(vec![text]),
        None => match config.list_global_excludes() {
            Ok(paths) => paths
                .into_iter()
                .map(read_excludes_file)
                .collect::<io::Result<_>>()?,
            Err(_) => None,
        },
    };
    let ignores_case = caller.and_then(|caller| caller.ignores_case);
    let ignores_case = ignores_case.or_else(|| config.ignores_case().ok());
    Ok(GlobalExcludes::new(texts, ignores_case))
}

/// Returns `None` if a permission or a mask hides the file.
fn read_excludes_file(path: Option<PathBuf>) -> io::Result<Option<String>> {
    let mut text = Vec::new();
    if let Some(path) = path {
        let content = settings::read_optional_file(&path)?;
        // An empty mounted file is no mask here, since containers mount the user's own.
        let is_hidden = || match path.metadata() {
            Ok(metadata) => {
                metadata.is_file() && metadata.len() > 0
                    || metadata.file_type().is_char_device() && is_empty_mount(&path)
            }
            Err(error) => error.kind() == ErrorKind::PermissionDenied,
        };
        if content.is_none() && is_hidden() {
            return Ok(None);
        }
        text = content.unwrap_or_default();
    }
    Ok(Some(
        String::from_utf8_lossy(&normalize_encoding(&text)).into_owned(),
    ))
}

/// Whether a device, an empty file or an empty directory is mounted over `path`.
fn is_empty_mount(path: &Path) -> bool {
    let is_empty = path.metadata().is_ok_and(|metadata| {
        if metadata.is_dir() {
            path.read_dir()
                .is_ok_and(|mut entries| entries.next().is_none())
        } else {
            metadata.len() == 0
        }
    });
    // A container may have `/dev/null` itself as a mount.
    is_empty
        && has_mount_at(path)
        && path
            .canonicalize()
            .is_ok_and(|path| !path.starts_with("/dev/null"))
}

/// Returns the content of `info/exclude` of the git working tree at `directory`.
pub(crate) fn read_local_excludes(directory: &Path) -> Result<Vec<u8>> {
    let text = settings::find_excludes_path(directory)
        .and_then(|path| settings::read_optional_file(&path));
    Ok(text
        .at_path("read git's excludes for", directory)?
        .unwrap_or_default())
}

/// Whether this process is forbidden to read `info/exclude` of the git working tree at `directory`, or a mask hides it.
pub(crate) fn has_inaccessible_excludes(directory: &Path) -> Result<bool> {
    let path =
        settings::find_excludes_path(directory).at_path("find git's excludes for", directory)?;
    Ok(
        rustix::fs::accessat(CWD, &path, Access::READ_OK, AtFlags::EACCESS) == Err(Errno::ACCESS)
            || path
                .metadata()
                .is_ok_and(|metadata| metadata.file_type().is_char_device())
                && !path.is_symlink()
            || path.ancestors().take(2).any(is_empty_mount),
    )
}

/// Keeps `git clean -fdx` and `git stash --all` from deleting `.weir`, which holds unpushed commits.
///
/// They skip a directory that has a repository of its own. If `.weir/.git` is a symlink to the enclosing repository's
/// git directory, they take it for one, and `git add` and `git status` do not.
pub fn protect_metadata_directory(tree_root: &Path) -> Result<()> {
    // The link belongs to the `.git` behind the mask.
    if has_git_mask(tree_root) && tree_root.join(".weir/.git").is_symlink() {
        return Ok(());
    }
    record_git_presence(tree_root)?;
    // Without a repository, `git init` is most likely to run in the root.
    let mut target = PathBuf::from("../.git");
    for (depth, directory) in tree_root.ancestors().enumerate() {
        let path = directory.join(".git");
        if let Some(metadata) = allow_absence(fs::metadata(&path)).at_path("stat", &path)? {
            target = if metadata.is_dir() {
                PathBuf::from("../".repeat(depth + 1) + ".git")
            } else {
                find_git_directory(directory)?
            };
            break;
        }
    }
    if tree_root
        .join(".weir")
        .join(&target)
        .join(GUARD_REPOSITORY)
        .is_dir()
        && tree_root.join(".git").exists()
    {
        // The daemon follows no symlink in the `.git` of a sandboxed tree.
        let git_directory = tree_root.join(".weir").join(&target);
        match (!is_sandboxed_tree(tree_root)).then(|| move_info_directory(&git_directory)) {
            // This is the guard, and after `rm -rf .git && git init` the new repository.
            Some(Ok(())) => target.push("info/.."),
            _ => target.push(GUARD_REPOSITORY),
        }
    }
    let link = tree_root.join(".weir/.git");
    match allow_absence(fs::read_link(&link)).at_path("read symlink", &link)? {
        Some(current_target) if current_target == target => return Ok(()),
        Some(_) => fs::remove_file(&link).at_path("delete", &link)?,
        None => {}
    }
    symlink(target, &link).at_path("create symlink", &link)
}

/// Moves `info` into the guard of `git_directory`, and leaves a symlink to it.
fn move_info_directory(git_directory: &Path) -> io::Result<()> {
    let target = Path::new(GUARD_REPOSITORY).join("info");
    let (old_path, new_path) = (git_directory.join("info"), git_directory.join(&target));
    if old_path.read_link().is_ok_and(|current| current == target) {
        return Ok(());
    }
    if !old_path.symlink_metadata()?.is_dir() {
        return Err(ErrorKind::NotADirectory.into());
    }
    if !new_path.is_symlink() {
        symlink(&target, &new_path)?;
    }
    Ok(renameat_with(
        CWD,
        &old_path,
        CWD,
        &new_path,
        RenameFlags::EXCHANGE,
    )?)
}

/// Returns the git directory of a git working tree at `directory`. It need not exist.
pub fn find_git_directory(directory: &Path) -> Result<PathBuf> {
    settings::find_git_directory(directory).at_path("find the git directory of", directory)
}

/// Returns the text of the `.gitmodules` in `tree_root`.
pub(crate) fn read_submodule_declarations(tree_root: &Path) -> Result<Vec<u8>> {
    let text = settings::read_optional_file(&tree_root.join(".gitmodules"));
    Ok(text
        .at_path("read the submodules of", tree_root)?
        .unwrap_or_default())
}
