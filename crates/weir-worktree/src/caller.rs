//! The attributes of the process for which a command runs, which a daemon does not share.

use std::fs::{self, DirBuilder, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;

use serde::{Deserialize, Serialize};
use weir_gitdir::settings::{GitConfig, RequiredFilters};
use weir_os::process::get_umask;

use crate::Result;
use crate::error::IoContext;
use crate::git::read_global_excludes;

/// The process that asked for a command. A field that is `None` stands for that of the process that runs it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Caller {
    /// Applies to the files and directories that the command creates.
    pub umask: Option<u32>,
    /// The device and inode numbers of the caller's current directory, which stays when it becomes empty.
    pub current_directory: Option<(u64, u64)>,
    /// The text of git's global excludes file.
    pub global_excludes: Option<String>,
    /// Whether the caller cannot tell that file's content. It applies only together with `global_excludes`.
    pub has_unreadable_excludes: bool,
    /// Whether git's `core.fileMode` is false.
    pub ignores_file_modes: Option<bool>,
    /// Whether git's `core.ignoreCase` is true.
    pub ignores_case: Option<bool>,
    /// Whether git's `core.sparseCheckout` is true.
    pub is_sparse_checkout: Option<bool>,
    /// git's required clean filters.
    pub required_filters: Option<RequiredFilters>,
    /// Whether the caller runs git's hooks before a commit, as the command line does.
    pub runs_hooks: bool,
}

impl Caller {
    /// Describes this process, for a command in the working tree at `tree_root`. It may run git.
    pub fn read(tree_root: &Path) -> Result<Self> {
        let read_settings = || -> io::Result<Self> {
            let config = GitConfig::resolve(tree_root)?;
            let excludes = read_global_excludes(&config, None)?;
            let is_known = !excludes.is_unreadable && excludes.variants.is_empty();
            Ok(Self {
                has_unreadable_excludes: !is_known,
                global_excludes: Some(excludes.text),
                ignores_file_modes: config.ignores_file_modes().ok(),
                ignores_case: config.ignores_case().ok(),
                is_sparse_checkout: config.is_sparse_checkout().ok(),
                required_filters: config.find_required_filters().ok(),
                runs_hooks: true,
                ..Self::read_without_excludes()
            })
        };
        read_settings().at_path("read git's configuration for", tree_root)
    }

    /// Describes this process, for a command that lists no untracked files.
    pub fn read_without_excludes() -> Self {
        // A process that cannot examine its current directory loses nothing with it.
        let directory = fs::metadata(".").ok();
        Self {
            umask: Some(get_umask()),
            current_directory: directory.map(|metadata| (metadata.dev(), metadata.ino())),
            ..Self::default()
        }
    }

    /// Creates `path` and its missing ancestors, with the permissions that the caller would give them.
    pub fn create_directory(&self, path: &Path) -> io::Result<()> {
        let umask = Umask::new(self.umask);
        let create = || DirBuilder::new().mode(umask.apply(0o777)).create(path);
        let result = match (create(), path.parent()) {
            (Err(error), Some(parent)) if error.kind() == ErrorKind::NotFound => {
                self.create_directory(parent).and_then(|()| create())
            }
            (result, _) => result,
        };
        match result {
            Ok(()) if umask.needs_chmod() => {
                let mode = fs::metadata(path)?.mode() | umask.apply(0o777);
                fs::set_permissions(path, Permissions::from_mode(mode))
            }
            Err(error) if error.kind() == ErrorKind::AlreadyExists && path.is_dir() => Ok(()),
            result => result,
        }
    }
}

/// A caller's umask, if it is not this process's. The kernel applies that one, or a default ACL in its place.
#[derive(Clone, Copy)]
pub(crate) struct Umask(Option<u32>);

impl Umask {
    pub(crate) fn new(caller_umask: Option<u32>) -> Self {
        Self(caller_umask.filter(|&umask| umask != get_umask()))
    }

    /// Returns the mode to create a file with, given the one for a umask of 0.
    pub(crate) fn apply(self, mode: u32) -> u32 {
        mode & !self.0.unwrap_or(0)
    }

    /// Whether this process's umask removes permissions that the caller's does not.
    pub(crate) fn needs_chmod(self) -> bool {
        self.0.is_some_and(|umask| get_umask() & !umask != 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_directories_follow_a_stricter_and_a_looser_umask() {
        for (umask, expected_mode) in [(0o077, 0o700), (0, 0o777)] {
            let root = tempfile::tempdir().unwrap();
            let caller = Caller {
                umask: Some(umask),
                ..Caller::default()
            };
            for _ in 0..2 {
                caller.create_directory(&root.path().join("a/b")).unwrap();
            }
            for path in ["a", "a/b"] {
                let mode = root.path().join(path).metadata().unwrap().mode();
                assert_eq!(mode & 0o777, expected_mode);
            }
        }
    }
}
