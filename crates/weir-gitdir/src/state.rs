//! What git's index and its unfinished commands mean for the commands of a tree (docs/reference/git-directory.md).

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use weir_format::Id;
use weir_history::{Conflict, ConflictKind};

use crate::{GitDirectory, Result};

/// The state of a `.git` that weir made, relative to the checked-out manifest. Each list is sorted by path.
#[derive(Default)]
pub struct GitState<'a> {
    /// The files that git tracks and the manifest lacks. They are committed even if git's rules ignore them.
    pub added_paths: Vec<&'a [u8]>,
    /// Those of `added_paths` that are in git's `HEAD`, or in a commit that git is applying. Only a forced checkout needs them.
    pub committed_additions: BTreeSet<Vec<u8>>,
    /// The files of the manifest that git no longer tracks.
    pub removed_paths: Vec<&'a [u8]>,
    /// The files that are executable in only one of git's index and the manifest.
    pub mode_changes: Vec<&'a [u8]>,
    /// The files that git takes to equal the manifest's, whatever the working tree has.
    pub hidden_paths: BTreeMap<&'a [u8], HiddenKind>,
    /// The files that git takes to equal another version, which is not in the working tree.
    pub hidden_changes: Vec<&'a [u8]>,
    /// git's conflicts, each with the content that git leaves in the file if it writes no markers.
    pub conflicts: Vec<(Conflict, Option<Id>)>,
    /// The files that have had a conflict, whether or not the index still shows it.
    pub conflicted_paths: Vec<&'a [u8]>,
    /// The git command that has stopped in a sequence of commits.
    pub unfinished_command: Option<&'a str>,
    /// The files that git left at an older version when it moved `HEAD`, each with whether the newer version is that of
    /// a merged manifest.
    pub stale_paths: Vec<(&'a [u8], bool)>,
    /// The submodules in which git's index differs from the manifest, or from another parent of the pending merge.
    pub submodule_changes: Vec<GitSubmoduleChange>,
    /// Lists the untracked and ignored files in git's stashes.
    pub list_stashed_paths: Option<PathLister<'a>>,
}

type PathLister<'a> = Box<dyn Fn() -> BTreeSet<Vec<u8>> + Sync + 'a>;

/// Why git does not compare a file with its index.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HiddenKind {
    /// `--assume-unchanged`.
    AssumeUnchanged,
    /// `--skip-worktree` alone. In a sparse checkout, git ignores that for a file that is present.
    SkipWorktree,
}

/// An entry of [`GitState::submodule_changes`].
#[derive(Clone, Debug)]
pub struct GitSubmoduleChange {
    /// The submodule's path.
    pub path: Vec<u8>,
    /// Its commit in the manifest. In an error, the one that the next commit inherits.
    pub old_commit: Option<String>,
    /// Its commit in git's index.
    pub new_commit: Option<String>,
    /// Whether git's `HEAD` has the change too.
    pub is_committed: bool,
}

/// What a command needs of a [`GitState`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StateUse {
    /// Only what the index shows.
    Read,
    /// Also `stale_paths`, which reads files.
    Check,
    /// Also `committed_additions`. It must succeed with a damaged `.git`.
    Discard,
}

impl GitDirectory {
    /// Returns the state as of the last [`Self::read_index`]. Suspended flags do not apply while the tree `is_merging`.
    pub fn build_state(
        &self,
        tree_root: &Path,
        state_use: StateUse,
        is_merging: bool,
    ) -> Result<GitState<'_>> {
        let index = self.get_index_state();
        let mut state = GitState {
            added_paths: index.added_files.keys().map(|path| &*path.0).collect(),
            removed_paths: index.removed_paths.iter().map(|path| &*path.0).collect(),
            mode_changes: index.mode_changes.iter().map(|path| &*path.0).collect(),
            conflicted_paths: index.conflicted_paths.iter().map(|path| &*path.0).collect(),
            unfinished_command: index.unfinished_command.as_deref(),
            // A damaged stash must not block every checkout.
            list_stashed_paths: Some(Box::new(|| {
                self.list_stashed_paths()
                    .inspect_err(|error| tracing::warn!(%error, "cannot read git's stashes"))
                    .unwrap_or_default()
            })),
            ..GitState::default()
        };
        match state_use {
            StateUse::Read => {}
            StateUse::Check => state.stale_paths = self.list_stale_paths(tree_root)?,
            StateUse::Discard => {
                state.committed_additions = (self.list_committed_additions())
                    .inspect_err(|error| tracing::warn!(%error, "cannot read git's HEAD"))
                    .unwrap_or_default();
            }
        }
        for (path, file) in &index.hidden_files {
            if file.is_changed() {
                let full_path = tree_root.join(OsStr::from_bytes(&path.0));
                if state_use == StateUse::Discard || file.is_change_present(&full_path)? {
                    continue;
                }
                state.hidden_changes.push(&path.0);
            }
            if !file.is_suspended || !is_merging {
                let kind = match file.is_assumed_unchanged {
                    true => HiddenKind::AssumeUnchanged,
                    false => HiddenKind::SkipWorktree,
                };
                state.hidden_paths.insert(&path.0, kind);
            }
        }
        for (path, change) in &index.submodule_changes {
            state.submodule_changes.push(GitSubmoduleChange {
                path: path.0.clone(),
                old_commit: change.old_commit.clone(),
                new_commit: change.new_commit.clone(),
                is_committed: change.is_committed,
            });
        }
        for (path, conflict) in &index.conflicts {
            let kind = match conflict.is_deletion {
                true => ConflictKind::EditDelete,
                false => ConflictKind::Content,
            };
            let path = path.0.clone();
            state
                .conflicts
                .push((Conflict { path, kind }, conflict.kept_content));
        }
        Ok(state)
    }
}
