//! Finds the hooks that `git commit` would run.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rustix::fs::Access;
use weir_os::files::allow_absence;

use super::GitConfig;
use super::config_files::UNKNOWN_KEY;
use super::layout::find_common_directory;
use crate::input::add_path;

/// The hooks that can stop `git commit`, in its order.
pub const COMMIT_HOOK_NAMES: [&str; 3] = ["pre-commit", "prepare-commit-msg", "commit-msg"];

const HOOKS_PATH_KEY: &str = "core.hookspath";

/// One way in which git runs a hook.
pub enum Hook {
    /// An executable file.
    File(PathBuf),
    /// What `git hook run` runs: the commands of `hook.NAME.event`, and the file in the hooks directory.
    Configured,
}

impl GitConfig {
    /// Lists what must run for the hook `name`. A working tree without a `.git` has none.
    pub fn list_hooks(&self, name: &str) -> io::Result<Vec<Hook>> {
        let common_directory = find_common_directory(&self.tree_root)?;
        if !is_executable(&common_directory.join("objects"))? {
            return Ok(Vec::new());
        }
        let is_configured = self.has_configured_hook(name)?;
        let mut hooks = Vec::from_iter(is_configured.then_some(Hook::Configured));
        let entries = self.list_possible_entries(HOOKS_PATH_KEY)?;
        for entry in &entries {
            let directory = entry.and_then(|entry| self.locate_path(entry));
            let directory = directory.unwrap_or_else(|| common_directory.join("hooks"));
            let path = locate_hook(&self.tree_root, &directory, name);
            if (!is_configured || path != directory.join(name)) && is_executable(&path)? {
                hooks.push(Hook::File(path));
            }
        }
        // git's choice of a directory does not matter if none has the hook.
        if entries.len() > 1 && !hooks.is_empty() {
            return Err(self.create_unknown_error(HOOKS_PATH_KEY));
        }
        Ok(hooks)
    }

    fn has_configured_hook(&self, event: &str) -> io::Result<bool> {
        self.find_entry(UNKNOWN_KEY)?;
        let names = (self.entries.iter())
            .filter(|entry| entry.value.as_deref() == Some(event.as_bytes()))
            .filter_map(|entry| entry.find_subsection("hook", "event"));
        for name in names {
            if self.find_boolean(&format!("hook.{name}.enabled"))? != Some(false) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// In a mounted tree `.git` is a symlink into `.weir`, so a relative link from it to the tree's files dangles. Returns
/// the intended file then.
fn locate_hook(tree_root: &Path, hooks_directory: &Path, name: &str) -> PathBuf {
    let path = hooks_directory.join(name);
    if hooks_directory != tree_root.join(".git/hooks") || path.exists() {
        return path;
    }
    let resolve_link = |link_path: &Path, root_prefix: &str| {
        let target = link_path.read_link().ok()?;
        Some(tree_root.join(target.strip_prefix(root_prefix).ok()?))
    };
    resolve_link(&path, "../..")
        .or_else(|| Some(resolve_link(hooks_directory, "..")?.join(name)))
        .unwrap_or(path)
}

/// git skips a hook that is not executable, and a repository whose `objects` it may not search.
fn is_executable(path: &Path) -> io::Result<bool> {
    match allow_absence(rustix::fs::access(path, Access::EXEC_OK).map_err(io::Error::from)) {
        Ok(found) => Ok(found.is_some()),
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(false),
        Err(error) => Err(add_path(&error, path)),
    }
}
