//! What git's index and its unfinished commands mean for the commands of a tree (docs/reference/git-directory.md).

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Id;
use weir_history::Conflict;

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
    /// The submodules in which git's index differs from the manifest, or from another parent of a merge by git.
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
