//! Where a leaf keeps the links to its store that `git clean` must not reach (journal/design/links-in-git.md).

use std::fs::Metadata;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use weir_format::{Id, Kind};
use weir_gitdir::GitDirectory;
use weir_gitdir::settings::find_git_directory;
use weir_node::LEAF_DIRECTORY;
use weir_worktree::mount::is_mounted_tree;

use crate::location::is_trusted_user;

/// A directory for the links of one leaf. It need not exist if it `is_external`.
pub(super) struct LinkLocation {
    pub path: PathBuf,
    /// Whether it is outside the `.git` that weir made for the leaf's own tree.
    pub is_external: bool,
}

impl LinkLocation {
    /// As [`Self::list`], for the root of `leaf_directory`. The store that a reclone is downloading has no location.
    pub(super) fn list_for_leaf(leaf_directory: &Path) -> Vec<Self> {
        match leaf_directory.parent() {
            Some(root) if leaf_directory.ends_with(LEAF_DIRECTORY) => Self::list(root),
            _ => Vec::new(),
        }
    }

    /// Lists the location of `root`, and then those that 0.5.0 may have used. There is none if `root` is in no git
    /// repository, or its `.git` is inside `.weir`, or it is a mounted tree.
    pub(super) fn list(root: &Path) -> Vec<Self> {
        // git does not find a mounted tree's `.weir`, and no hard link can leave that bind mount.
        if is_mounted_tree(root).unwrap_or(false) {
            return Vec::new();
        }
        let git_directory = root.join(".git");
        // An error is reported by the first use of the location.
        if GitDirectory::exists(&git_directory).unwrap_or(true) {
            return Vec::from_iter((!git_directory.is_symlink()).then(|| Self {
                path: git_directory.join("weir"),
                is_external: false,
            }));
        }
        // git does not run in a `.git` that a sandbox has masked.
        let Some((repository, git_directory)) = root.ancestors().find_map(|path| {
            let git_directory = find_git_directory(path).ok()?;
            git_directory
                .join("HEAD")
                .exists()
                .then_some((path, git_directory))
        }) else {
            return Vec::new();
        };
        let relative_path = root.strip_prefix(repository).expect("it is an ancestor");
        let mut name = format!(
            "{:.32}",
            Id::compute(Kind::Blob, relative_path.as_os_str().as_bytes())
        );
        // In another weir tree, a command in a new directory of the same name is meant for that tree.
        if GitDirectory::exists(&git_directory).unwrap_or(false) {
            let metadata = root.metadata().ok();
            name += &format!(
                "-{}",
                metadata
                    .and_then(|metadata| get_birth_nanoseconds(&metadata))
                    .unwrap_or(0)
            );
        }
        let path = git_directory.join("weir-unpushed").join(name);
        let paths = [path]
            .into_iter()
            .chain(list_old_paths(root, repository).into_iter().flatten());
        Vec::from_iter(paths.map(|path| Self {
            path,
            is_external: true,
        }))
    }
}

/// Returns where 0.5.0 kept the links of `root`, if weir had not made the `.git` of its `repository`.
fn list_old_paths(root: &Path, repository: &Path) -> Option<[PathBuf; 2]> {
    let root_metadata = root.metadata().ok()?;
    let name = format!(
        "{}-{}-{}",
        root_metadata.ino(),
        get_birth_nanoseconds(&root_metadata)?,
        get_birth_nanoseconds(&repository.join(".git").metadata().ok()?)?
    );
    let state_directory = std::env::var_os("XDG_STATE_HOME")
        .map(PathBuf::from)
        .filter(|path| path.is_absolute())
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    Some([
        state_directory
            .unwrap_or("/".into())
            .join("weir/unpushed")
            .join(&name),
        repository.with_file_name(format!(".weir-unpushed-{name}")),
    ])
}

pub(super) fn is_trusted_directory(path: &Path) -> bool {
    path.symlink_metadata()
        .is_ok_and(|metadata| metadata.is_dir() && is_trusted_user(metadata.uid()))
}

fn get_birth_nanoseconds(metadata: &Metadata) -> Option<u128> {
    let birth_time = metadata.created().ok()?;
    Some(birth_time.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}
