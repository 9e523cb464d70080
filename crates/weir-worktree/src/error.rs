//! The error of every working tree operation.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use weir_format::limits::MAX_IGNORE_FILE_BYTES;
use weir_format::{FormatError, escape_path};
use weir_history::{Conflict, HistoryError};

/// How many paths an error message names.
const LISTED_PATH_COUNT: usize = 5;

/// The result of a working tree operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a working tree operation failed. Unless a variant says otherwise, the tree is as it was before.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The directory has no working tree state.
    #[error("{} is not a working tree", .0.display())]
    NotAWorkingTree(PathBuf),
    /// The directory already has working tree state.
    #[error("{} is already a working tree", .0.display())]
    AlreadyExists(PathBuf),
    /// Neither copy of the state passes its checksum, or they have another format version.
    #[error("the working tree state in {} is damaged or has an unsupported version", .0.display())]
    DamagedState(PathBuf),
    /// The update would overwrite or delete these modified or untracked paths, sorted.
    #[error("the update would overwrite uncommitted work: {}", list_paths(.0))]
    UncommittedChanges(Vec<Vec<u8>>),
    /// Another process changed the path during the update.
    #[error("{} was modified during the update", escape_path(.0))]
    ConcurrentModification(Vec<u8>),
    /// These conflicts of the pending merge are not resolved.
    #[error("{}", describe_conflicts(.0))]
    UnresolvedConflicts(Vec<Conflict>),
    /// The pending merge has no conflict at or below the path.
    #[error("the merge has no conflict in {}", if .0.is_empty() { ".".into() } else { escape_path(.0) })]
    NoConflict(Vec<u8>),
    /// These files hold credentials that the repository does not. Each path comes with a description of one.
    #[error("the commit would publish credentials: {}", describe_credentials(.0))]
    Credentials(Vec<(Vec<u8>, &'static str)>),
    /// A lost write, or a sparse checkout whose `.git` is gone, may be the cause of the changes at these paths.
    #[error("the removal of a sparse checkout's .git, a power loss, a failed write or a killed mount server may have damaged {}", list_paths(.0))]
    PossiblyDamaged(Vec<Vec<u8>>),
    /// Restoring a directory from a revision would replace the merge's result at these paths, which have no conflict.
    #[error("the restore would discard changes that merged without a conflict: {}", list_paths(.0))]
    DiscardsMergedChanges(Vec<Vec<u8>>),
    /// A conflicted file seems to have moved with its markers.
    #[error("conflict markers remain in {}, and the conflicted file {} is gone", escape_path(.new_path), escape_path(&.conflict.path))]
    MovedConflict {
        /// The conflict, at the file's old path.
        conflict: Conflict,
        /// The added file that has markers.
        new_path: Vec<u8>,
    },
    /// The commit deletes tracked files that seem to have moved to these ignored paths.
    #[error("the commit would drop tracked files that are ignored at their new path: {}", list_paths(.0))]
    IgnoredAfterMove(Vec<Vec<u8>>),
    /// The named git command has stopped in a sequence of commits, so the files hold only a part of them.
    #[error("`git {0}` is in progress")]
    GitCommandInProgress(String),
    /// A git command has left these conflicts, and they are not resolved.
    #[error("git has unresolved conflicts in {}", format_list(.0, |conflict| escape_path(&conflict.path).into_owned()))]
    GitConflicts(Vec<Conflict>),
    /// The named operation needs the result of the pending merge, which only git has.
    #[error("cannot {0} a merge that git made")]
    MergeByGit(&'static str),
    /// git does not compare these paths with its index, and they have or would get a change.
    #[error("a sparse checkout, `--skip-worktree` or `--assume-unchanged` would hide changes to {}", list_paths(.0))]
    HiddenByGit(Vec<Vec<u8>>),
    /// These tracked files are absent and outside the sparse checkout's patterns, and have no flag in git's index.
    #[error("the commit would delete files outside the sparse checkout: {}", list_paths(.0))]
    AbsentOutsideSparseCheckout(Vec<Vec<u8>>),
    /// git moved `HEAD` without the files, or reverted more than one commit, so these paths lack earlier changes.
    #[error("after a reset, rebase, revert or failed commit in git, a commit would undo the changes of earlier commits to {}", list_paths(.0))]
    StaleAfterGitReset(Vec<Vec<u8>>),
    /// The manifest has these files, and git ignores them and no longer tracks them.
    #[error("git no longer tracks these ignored files, and a commit would keep them: {}", list_paths(.0))]
    UntrackedByGit(Vec<Vec<u8>>),
    /// `git add` would pass these files through the required clean filter with this name.
    #[error("git requires the filter {name:?} for these files, and weir runs no filter: {}", list_paths(.1), name = .0)]
    RequiredFilter(String, Vec<Vec<u8>>),
    /// `core.fileMode` is false, and these files have another executable bit than git would commit.
    #[error("core.fileMode is false, and git would commit another executable bit than these files have: {}", list_paths(.0))]
    ModeDiffersFromGit(Vec<Vec<u8>>),
    /// git's index has these changes, which the command would drop.
    #[error("only git has changes of these submodules, and they may be outdated: {}", list_paths(&Vec::from_iter(.0.iter().map(|change| change.path.clone()))))]
    SubmodulesChangedInGit(Vec<crate::GitSubmoduleChange>),
    /// The commit was to take the submodule at this path from git, and has files that replace it.
    #[error("the commit has files at the path of the submodule {}, which would replace it", escape_path(.0))]
    SubmoduleReplacedByFiles(Vec<u8>),
    /// git's index has only the first 40 digits of the SHA-256 id of the submodule at this path.
    #[error("git has only a part of the SHA-256 id of the submodule {}", escape_path(.0))]
    SubmoduleIdTruncated(Vec<u8>),
    /// An update would change files in this directory, whose tracked files a mount hides.
    #[error("this would change files in {}, which a mount hides", escape_path(.0))]
    MaskedDirectory(Vec<u8>),
    /// An update of a mounted tree would change files at, above or below this mount point.
    #[error("this would change files that the mount on {} covers, which a mounted tree cannot write", escape_path(.0))]
    CoveredByMount(Vec<u8>),
    /// The commit has new files, which these masked or forbidden ignore files may match.
    #[error("cannot tell whether the new files are ignored, since a mask, a permission or a condition that only git can evaluate hides {}", list_paths(.0))]
    UnreadableIgnoreRules(Vec<Vec<u8>>),
    /// These tracked files are absent, and a mount hides the `.git` whose sparse checkout may have removed them.
    #[error("a mount hides .git, so a sparse checkout cannot be told from the deletion of {}", list_paths(.0))]
    DeletionsWithMaskedGit(Vec<Vec<u8>>),
    /// The ignore file at the path has this size, and its rules are needed.
    #[error("{}: ignore file size is {}, over the limit of {MAX_IGNORE_FILE_BYTES}", escape_path(.0), .1)]
    IgnoreFileTooLarge(Vec<u8>, u64),
    /// The command would use this one of [`crate::TreeContext::foreign_paths`].
    #[error("{} is mounted differently for this command and for the daemon", escape_path(.0))]
    ForeignPath(Vec<u8>),
    /// The untracked or changed paths of a sandboxed tree exceed its share of the daemon's memory.
    #[error("listing this tree's new and changed files needs over {} MiB of the daemon's memory", weir_format::limits::MAX_SANDBOX_GIT_MEMORY_BYTES >> 20)]
    TooManyPaths,
    /// The tree, or the named part of it, equals the checked-out manifest.
    #[error("nothing to commit")]
    NothingToCommit,
    /// A named path is neither tracked nor an untracked file that the ignore rules allow.
    #[error("{} matches no file, or only ignored files", escape_path(.0))]
    PathNotFound(Vec<u8>),
    /// The named operation must wait until the pending merge is committed or aborted.
    #[error("cannot {0} while a merge is in progress")]
    MergeInProgress(&'static str),
    /// There is no merge to abort.
    #[error("no merge is in progress")]
    NoMergeInProgress,
    /// The operation needs a checked-out manifest.
    #[error("the working tree has no commit yet")]
    NoCommit,
    /// The repository cannot supply the content of `path`.
    #[error("cannot write {}: {source}", escape_path(path))]
    Content {
        /// The file that was to be written.
        path: Vec<u8>,
        /// Why its content cannot be read.
        source: HistoryError,
    },
    /// An update could not be repaired after a power loss, so the tree is back where it was before it.
    #[error("an interrupted update could not be finished and was undone: {0}")]
    UpdateUndone(Box<Error>),
    /// The update failed and could not be undone. Each later command tries again before it does anything else.
    #[error("the working tree is partly updated: {0}")]
    UpdateIncomplete(Box<Error>),
    /// This process may not do what a mounted tree needs, which is given as a verb phrase.
    #[error("mounting is not permitted here: cannot {0}: {1}")]
    MountNotPermitted(&'static str, io::Error),
    /// The server of a mounted tree is not running. An update or a commit may have been applied.
    #[error("the server of the mounted tree does not answer: {0}")]
    MountDisconnected(io::Error),
    /// A server has mounted the tree where this process cannot see it.
    #[error("the tree is mounted only in another mount namespace than that of the leaf's daemon")]
    MountedInOtherNamespace,
    /// These entries were created in the root of a mounted tree while it was not mounted.
    #[error("mounting the tree would hide files that were created while it was not mounted: {}", list_paths(.0))]
    MountPointNotEmpty(Vec<Vec<u8>>),
    /// A background scan gave way to a command. No public method returns this.
    #[error("the scan was interrupted")]
    Interrupted,
    /// A system call on `path`, which is relative to the root unless it is absolute, failed.
    #[error("cannot {operation} {}: {source}", if path.is_empty() { ".".into() } else { escape_path(path) })]
    Io {
        /// What was attempted, as a verb phrase.
        operation: &'static str,
        /// The object of `operation`.
        path: Vec<u8>,
        /// The error of the system call.
        source: io::Error,
    },
    /// A path, name or size is one that no manifest can hold.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// The repository failed, or lacks a manifest.
    #[error(transparent)]
    History(#[from] HistoryError),
}

/// Names the first few of `paths`, and counts the others.
pub fn list_paths(paths: &[Vec<u8>]) -> String {
    format_list(paths, |path| escape_path(path).into_owned())
}

fn describe_credentials(files: &[(Vec<u8>, &str)]) -> String {
    format_list(files, |(path, description)| {
        format!("{} has {description}", escape_path(path))
    })
}

fn describe_conflicts(conflicts: &[Conflict]) -> String {
    let (marked, unmarked): (Vec<_>, Vec<_>) = conflicts
        .iter()
        .partition(|conflict| conflict.kind.has_markers());
    let mut clauses = Vec::new();
    if !marked.is_empty() {
        let paths = format_list(&marked, |conflict| escape_path(&conflict.path).into_owned());
        clauses.push(format!("conflict markers remain in {paths}"));
    }
    if !unmarked.is_empty() {
        let paths = format_list(&unmarked, |conflict| {
            format!(
                "{} ({})",
                escape_path(&conflict.path),
                conflict.kind.as_str()
            )
        });
        clauses.push(format!("unresolved conflicts remain in {paths}"));
    }
    clauses.join("; ")
}

fn format_list<Item>(items: &[Item], format_item: impl Fn(&Item) -> String) -> String {
    let listed: Vec<_> = items
        .iter()
        .take(LISTED_PATH_COUNT)
        .map(format_item)
        .collect();
    match items.len() - listed.len() {
        0 => listed.join(", "),
        unlisted_count => format!("{} and {unlisted_count} more", listed.join(", ")),
    }
}

/// Names the operation and the path of an I/O error.
pub(crate) trait IoContext<T>: Sized {
    fn in_operation(self, operation: &'static str, path: &[u8]) -> Result<T>;

    /// As [`Self::in_operation`], for an absolute path.
    fn at_path(self, operation: &'static str, path: &Path) -> Result<T> {
        self.in_operation(operation, path.as_os_str().as_bytes())
    }
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    #[inline]
    fn in_operation(self, operation: &'static str, path: &[u8]) -> Result<T> {
        self.map_err(|source| Error::from_io(operation, path, source))
    }
}

impl Error {
    pub(crate) fn from_io(
        operation: &'static str,
        path: &[u8],
        source: impl Into<io::Error>,
    ) -> Self {
        Self::Io {
            operation,
            path: path.to_vec(),
            source: source.into(),
        }
    }

    pub(crate) fn is_permission_denied(&self) -> bool {
        matches!(self, Self::Io { source, .. } if source.kind() == io::ErrorKind::PermissionDenied)
    }

    /// Wraps a failure to read the stored content of `path`.
    pub(crate) fn from_content(path: &[u8], source: HistoryError) -> Self {
        Self::Content {
            path: path.to_vec(),
            source,
        }
    }

    /// Wraps a failure of a history function that was reading the file at `path`.
    pub(crate) fn from_file_read(path: &[u8], error: HistoryError) -> Self {
        match error {
            HistoryError::Io(source) => Self::Io {
                operation: "read",
                path: path.to_vec(),
                source,
            },
            error => Self::History(error),
        }
    }
}
