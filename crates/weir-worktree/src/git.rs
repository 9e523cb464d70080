//! Lets git work in the same directory: reads its ignore rules that are in no `.gitignore`, and keeps it from
//! deleting weir's state.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};

use gix_config::Source;
use gix_config::file::{Metadata, includes, init};
use gix_config::path::interpolate;
use rustix::fs::{Access, AtFlags, CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use weir_format::limits::MAX_IGNORE_FILE_BYTES;
use weir_format::{FormatError, normalize_encoding};
use weir_os::files::allow_absence;

use crate::Result;
use crate::error::IoContext;
use crate::git_environment::{format_error, load_environment_config};
use crate::git_presence::{has_git_mask, has_mount_at, record_git_presence};

/// An empty repository in a git directory that weir made. Unlike a link to the enclosing one, a link to it also keeps
/// `git stash --all` from copying `.weir`, but git must be told to ignore `.weir`.
pub(crate) const GUARD_REPOSITORY: &str = "weir/guard";
/// Exists in a git directory that weir made while its `HEAD` is a placeholder. It has the next `HEAD`, or is empty if that
/// equals [`SAVED_HEAD`].
const PENDING_MARKER: &str = "weir/pending";
const SAVED_HEAD: &str = "weir/saved-HEAD";

/// Returns the text of the file that `core.excludesFile` names for this process in `tree_root`, or of its default.
/// Returns `None` if that file exists, and a permission or a mask hides its content.
pub(crate) fn read_global_excludes(tree_root: &Path) -> Result<Option<String>> {
    let path = match find_configured_path(tree_root, "core.excludesFile")? {
        Some(path) => Some(tree_root.join(path)),
        None => gix_path::env::xdg_config("ignore", &mut gix_path::env::var),
    };
    let mut text = Vec::new();
    if let Some(path) = path {
        let content = read_optional_file(&path)?;
        // An empty mounted file is no mask here, since containers mount the user's own.
        let hides_content = |metadata: fs::Metadata| {
            metadata.is_file() && metadata.len() > 0
                || metadata.file_type().is_char_device() && is_empty_mount(&path)
        };
        if content.is_none() && path.metadata().is_ok_and(hides_content) {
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
    let path = find_common_directory(directory)?.join("info/exclude");
    Ok(read_optional_file(&path)?.unwrap_or_default())
}

/// Whether this process is forbidden to read `info/exclude` of the git working tree at `directory`, or a mask hides it.
pub(crate) fn has_inaccessible_excludes(directory: &Path) -> Result<bool> {
    let path = find_common_directory(directory)?.join("info/exclude");
    Ok(
        rustix::fs::accessat(CWD, &path, Access::READ_OK, AtFlags::EACCESS) == Err(Errno::ACCESS)
            || path
                .metadata()
                .is_ok_and(|metadata| metadata.file_type().is_char_device())
                && !path.is_symlink()
            || path.ancestors().take(2).any(is_empty_mount),
    )
}

/// Whether the git working tree at `directory` has a stash.
pub(crate) fn has_stash(directory: &Path) -> bool {
    find_common_directory(directory).is_ok_and(|path| path.join("logs/refs/stash").exists())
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
        match move_info_directory(&tree_root.join(".weir").join(&target)) {
            // This is the guard, and after `rm -rf .git && git init` the new repository.
            Ok(()) => target.push("info/.."),
            Err(_) => target.push(GUARD_REPOSITORY),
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

/// Returns the directory in which git looks for the hooks of the working tree at `tree_root`.
pub fn find_hooks_directory(tree_root: &Path) -> Result<PathBuf> {
    Ok(match find_configured_path(tree_root, "core.hooksPath")? {
        Some(path) => tree_root.join(path),
        None => find_common_directory(tree_root)?.join("hooks"),
    })
}

/// Whether the working tree at `tree_root` is a sparse checkout.
pub(crate) fn is_sparse_checkout(tree_root: &Path) -> Result<bool> {
    query_config(tree_root, |config, _| {
        let value = config.boolean("core.sparseCheckout");
        Ok(value.map_err(|error| format!("{error:#}"))? == Some(true))
    })
}

/// Returns the patterns of the sparse checkout at `tree_root`.
pub(crate) fn read_sparse_patterns(tree_root: &Path) -> Result<Option<Vec<u8>>> {
    read_optional_file(&find_git_directory(tree_root)?.join("info/sparse-checkout"))
}

/// Whether git takes the executable bits of the working tree at `tree_root` from its index, and not from the files.
pub(crate) fn ignores_file_modes(tree_root: &Path) -> Result<bool> {
    query_config(tree_root, |config, _| {
        let value = config.boolean("core.fileMode");
        Ok(value.map_err(|error| format!("{error:#}"))? == Some(false))
    })
}

/// Returns whether `directory` is the root of a git working tree whose repository uses SHA-256.
pub(crate) fn uses_sha256(directory: &Path) -> Result<bool> {
    query_config(directory, |config, _| {
        let format = config.string("extensions.objectFormat");
        Ok(format.is_some_and(|format| format.eq_ignore_ascii_case(b"sha256")))
    })
}

/// Whether the `.gitmodules` with `text` declares a submodule at `path`.
pub(crate) fn has_submodule_path(text: &[u8], path: &[u8]) -> bool {
    list_submodule_paths(text).iter().any(|other| other == path)
}

fn list_submodule_paths(text: &[u8]) -> Vec<Vec<u8>> {
    gix_config::File::from_bytes_no_includes(text, Metadata::api(), Default::default())
        .map(|config| {
            let sections = config.sections_by_name("submodule").into_iter().flatten();
            Vec::from_iter(sections.filter_map(|section| Some(section.value("path")?.to_vec())))
        })
        .unwrap_or_default()
}

/// Returns the git directory of one of the submodules in `tree_root`. No weir commit has its edits or its commits.
pub fn find_submodule_repository(tree_root: &Path) -> Result<Option<PathBuf>> {
    let text = read_optional_file(&tree_root.join(".gitmodules"))?.unwrap_or_default();
    let declared_paths = list_submodule_paths(&text).into_iter();
    let mut paths = Vec::from_iter(
        declared_paths.map(|path| tree_root.join(OsStr::from_bytes(&path)).join(".git")),
    );
    if let Ok(entries) = tree_root.join(".git/modules").read_dir() {
        paths.extend(entries.flatten().map(|entry| entry.path()));
    }
    Ok(paths.into_iter().find(|path| path.exists()))
}

/// Whether `git worktree add` made `directory`.
pub fn is_linked_git_worktree(directory: &Path) -> Result<bool> {
    let git_directory = find_git_directory(directory)?;
    let parent_name = git_directory.parent().and_then(Path::file_name);
    Ok(git_directory != directory.join(".git") && parent_name == Some("worktrees".as_ref()))
}

fn find_configured_path(tree_root: &Path, key: &str) -> Result<Option<PathBuf>> {
    query_config(tree_root, |config, interpolation| {
        let path = config.path(key).filter(|path| !path.is_empty());
        path.map(|path| path.interpolate(interpolation))
            .transpose()
            .map_err(|error| format!("{error:#}"))
    })
}

/// Runs `query` on git's configuration for `tree_root` and this process. Without any, the result is the default.
fn query_config<T: Default>(
    tree_root: &Path,
    query: impl FnOnce(gix_config::File, interpolate::Context<'_>) -> Result<T, String>,
) -> Result<T> {
    let git_directory = find_common_directory(tree_root)?;
    let mut files = Vec::new();
    for source in [
        Source::System,
        Source::Git,
        Source::User,
        Source::Local,
        Source::Worktree,
    ] {
        let path = match source {
            Source::Worktree => Some(find_git_directory(tree_root)?.join("config.worktree")),
            Source::Local => Some(git_directory.join("config")),
            _ => source.storage_location(&mut gix_path::env::var),
        };
        if let Some(path) = path
            && open_optional_file(&path)?.is_some()
        {
            files.push(Metadata::from(source).at(path));
        }
    }
    let home_directory = gix_path::env::home_dir();
    let interpolation = interpolate::Context {
        home_dir: home_directory.as_deref(),
        ..Default::default()
    };
    let load_config = |branch_ref: Option<&str>| {
        let conditions = includes::conditional::Context {
            git_dir: Some(&git_directory),
            current_dir: Some(tree_root),
            branch_name: branch_ref.and_then(|name| name.try_into().ok()),
            hostname: Some(&includes::conditional::hostname),
        };
        let options = init::Options {
            includes: includes::Options::follow(interpolation, conditions),
            lossy: true,
            ..Default::default()
        };
        let mut config =
            gix_config::File::from_paths_metadata(files.clone(), options).map_err(format_error)?;
        if let Some(overrides) = load_environment_config(options)? {
            config
                .get_or_insert_default()
                .append(overrides)
                .map_err(format_error)?;
        }
        Ok::<_, String>(config)
    };
    load_config(None)
        .and_then(|config| match config {
            Some(config) if has_branch_condition(&config) => {
                load_config(read_head(tree_root).trim_end().strip_prefix("ref: "))
            }
            config => Ok(config),
        })
        .and_then(|config| {
            config
                .map(|config| query(config, interpolation))
                .transpose()
        })
        .map(Option::unwrap_or_default)
        .map_err(io::Error::other)
        .at_path("read git's configuration for", tree_root)
}

fn has_branch_condition(config: &gix_config::File) -> bool {
    let mut sections = config.sections_by_name("includeIf").into_iter().flatten();
    sections.any(|section| {
        (section.header().subsection_name()).is_some_and(|name| name.starts_with(b"onbranch:"))
    })
}

/// Returns the text of `HEAD`. It opens none of weir's placeholders, which would wait for the daemon.
fn read_head(tree_root: &Path) -> String {
    let read_file = |name| {
        let text = read_optional_file(&find_git_directory(tree_root).ok()?.join(name));
        String::from_utf8(text.ok()??).ok()
    };
    let text = read_file(PENDING_MARKER).or_else(|| read_file("HEAD"));
    text.filter(|text| !text.is_empty())
        .or_else(|| read_file(SAVED_HEAD))
        .unwrap_or_default()
}

/// Returns the git directory of a git working tree at `directory`. It need not exist.
pub fn find_git_directory(directory: &Path) -> Result<PathBuf> {
    let path = directory.join(".git");
    let text = read_optional_file(&path)?.unwrap_or_default();
    Ok(match text.strip_prefix(b"gitdir: ") {
        Some(target) => directory.join(OsStr::from_bytes(target.trim_ascii_end())),
        None => path,
    })
}

/// Returns the directory with `config` and `info`, which the working trees of one git repository share.
fn find_common_directory(directory: &Path) -> Result<PathBuf> {
    let git_directory = find_git_directory(directory)?;
    Ok(
        match read_optional_file(&git_directory.join("commondir"))? {
            Some(target) => git_directory.join(OsStr::from_bytes(target.trim_ascii_end())),
            None => git_directory,
        },
    )
}

/// Returns `None` where git would read nothing either: `path` is absent, forbidden or not a regular file.
fn open_optional_file(path: &Path) -> Result<Option<File>> {
    let flags = libc::O_NONBLOCK | libc::O_NOCTTY;
    let file = match allow_absence(File::options().read(true).custom_flags(flags).open(path)) {
        Ok(Some(file)) => file,
        Ok(None) => return Ok(None),
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(None),
        Err(error) => return Err(error).at_path("open", path),
    };
    let metadata = file.metadata().at_path("stat", path)?;
    if !metadata.is_file() {
        return Ok(None);
    }
    FormatError::check_limit("ignore file size", metadata.len(), MAX_IGNORE_FILE_BYTES)?;
    Ok(Some(file))
}

pub(crate) fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>> {
    let Some(mut file) = open_optional_file(path)? else {
        return Ok(None);
    };
    let mut text = Vec::new();
    file.read_to_end(&mut text).at_path("read", path)?;
    Ok(Some(text))
}
