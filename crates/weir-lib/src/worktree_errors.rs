//! The code and the hint of each working tree error, and the text of each warning.

use std::io::ErrorKind;

use weir_format::escape_path;
use weir_history::Conflict;
use weir_history::{SHA1_ID_LENGTH, convert_submodule_id, is_submodule_alias};
use weir_worktree::{Error, Warning, WarningKind, list_paths};

use crate::operations::status::ConflictRecord;
use crate::{ApiError, ErrorCode};

const DAMAGE_HINT: &str =
    "run `weir restore PATH`, or `weir commit --allow PATH` if the change is yours";
const MOVE_HINT: &str = "take them with `weir commit --allow PATH`, or first commit the deletion with `weir commit OLD_PATH`";
pub(crate) const FOREIGN_MOUNT_HINT: &str =
    "add it to .weirignore, or give the sandbox a leaf of its own";

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let message = error.to_string();
        let create_error = |code, hint: &str| ApiError::new(code, &message).with_hint(hint);
        let inherit_cause = |cause: ApiError| ApiError {
            message: message.clone(),
            ..cause
        };
        match error {
            Error::NotAWorkingTree(_) => create_error(
                ErrorCode::NotARepository,
                "run the `weir clone` or `weir worktree` command that was interrupted again",
            ),
            Error::AlreadyExists(_) => {
                create_error(ErrorCode::AlreadyExists, "name a new or empty directory")
            }
            Error::DamagedState(_) => create_error(
                ErrorCode::InvalidState,
                "run `weir worktree add DIR`, and copy your changes there",
            ),
            Error::UncommittedChanges(paths) => create_error(
                ErrorCode::UncommittedChanges,
                "keep an edit with `weir commit -m MESSAGE`, or discard it with `weir restore PATH`. \
                 Delete or move a file that is new or ignored",
            )
            .with_detail("paths", escape_paths(&paths)),
            Error::ConcurrentModification(_) => create_error(
                ErrorCode::UncommittedChanges,
                "stop what is writing to the working tree, and run the command again",
            ),
            Error::UnresolvedConflicts(conflicts) => {
                let records: Vec<_> = conflicts.iter().map(ConflictRecord::from).collect();
                create_error(ErrorCode::MergeConflict, select_conflict_hint(&conflicts))
                    .with_detail("conflicts", serde_json::json!(records))
            }
            Error::MovedConflict { conflict, .. } => create_error(
                ErrorCode::MergeConflict,
                "remove the markers, or run `weir resolve` with the old path if they are intended",
            )
            .with_detail("conflicts", [ConflictRecord::from(&conflict)]),
            Error::NoConflict(_) => create_error(
                ErrorCode::NotFound,
                "run `weir status` to list the conflicts",
            ),
            Error::Credentials(files) => create_error(
                ErrorCode::CredentialsFound,
                "every commit is replicated permanently. Remove them, add the file to \
                 .weirignore, or pass `--allow PATH` if they are not secret",
            )
            .with_detail("paths", escape_paths(files.iter().map(|(path, _)| path))),
            Error::DiscardsMergedChanges(paths) => create_error(
                ErrorCode::InvalidState,
                "during a merge, name each file to take from the revision; `weir status` lists the conflicts",
            )
            .with_detail("paths", escape_paths(&paths)),
            Error::PossiblyDamaged(paths) => create_error(ErrorCode::InvalidState, DAMAGE_HINT)
                .with_detail("paths", escape_paths(&paths)),
            Error::IgnoredAfterMove(paths) => create_error(ErrorCode::InvalidState, MOVE_HINT)
                .with_detail("paths", escape_paths(&paths)),
            Error::GitCommandInProgress(command) => create_error(
                ErrorCode::InvalidState,
                &format!("end it with `git {command} --continue`, `--abort` or `--quit`"),
            ),
            Error::GitConflicts(conflicts) => {
                let records: Vec<_> = conflicts.iter().map(ConflictRecord::from).collect();
                create_error(
                    ErrorCode::MergeConflict,
                    "remove the markers, and run `git add PATH` or `git rm PATH`; if the markers are intended, \
                     also pass `--allow PATH` to `weir commit`",
                )
                .with_detail("conflicts", serde_json::json!(records))
            }
            Error::MergeByGit(_) => create_error(
                ErrorCode::InvalidState,
                "use `git restore`, `git switch -c` or `git merge --abort` (`git reset --hard ORIG_HEAD` once git has \
                 committed it), or finish the merge with `weir commit`",
            ),
            Error::HiddenByGit(paths) => create_error(
                ErrorCode::InvalidState,
                "for an absent file, run `git sparse-checkout disable`; for one that is present, run `git update-index` \
                 with `--no-skip-worktree PATH` or `--no-assume-unchanged PATH`",
            )
            .with_detail("paths", escape_paths(&paths)),
            Error::AbsentOutsideSparseCheckout(paths) => create_error(
                ErrorCode::InvalidState,
                "keep them with `git sparse-checkout reapply`, or delete them with `weir commit --allow PATH`",
            )
            .with_detail("paths", escape_paths(&paths)),
            Error::StaleAfterGitReset(paths) => create_error(
                ErrorCode::InvalidState,
                "if git ran while no hub was in reach, run `weir pull` and try again. Otherwise \
                 go back in git, since `weir commit` squashes git's commits itself, and use `weir merge` or `weir revert`. \
                 Or run `weir restore PATH`, or `weir commit --allow PATH` if undoing them is intended",
            )
            .with_detail("paths", escape_paths(&paths)),
            Error::RequiredFilter(_, paths) => create_error(
                ErrorCode::InvalidState,
                "a commit would replicate their unfiltered content permanently. Name the other paths to `weir commit`, or \
                 replace each file with the output of the filter's `clean` command, and pass `--allow PATH`",
            )
            .with_detail("paths", escape_paths(&paths)),
            Error::ModeDiffersFromGit(paths) => create_error(
                ErrorCode::InvalidState,
                "give each file git's mode with `chmod`, or commit its own with `weir commit --allow PATH`",
            )
            .with_detail("paths", escape_paths(&paths)),
            Error::SubmodulesChangedInGit(changes) => {
                let arguments = match &changes[0].old_commit {
                    Some(commit) => format!("--add --cacheinfo 160000 {}", convert_submodule_id(commit, SHA1_ID_LENGTH)),
                    None => "--force-remove".to_owned(),
                };
                let commit_hint = if changes[0].new_commit.as_deref().is_some_and(is_submodule_alias) {
                    "git has only an alias of the first one's SHA-256 id, so take its commit with `weir merge` or `weir cherry-pick`"
                } else {
                    "to commit a change, run `weir commit --allow PATH`"
                };
                let hint = format!("{commit_hint}; to drop the first, run `git update-index {arguments} PATH`");
                let paths = Vec::from_iter(changes.into_iter().map(|change| change.path));
                create_error(ErrorCode::InvalidState, &hint).with_detail("paths", escape_paths(&paths))
            }
            Error::SubmoduleIdTruncated(_) => create_error(
                ErrorCode::InvalidState,
                "commit that change in a SHA-256 git clone, and push or import it; `weir commit` without `--allow` says how to drop it here",
            ),
            Error::SubmoduleReplacedByFiles(_) => create_error(
                ErrorCode::InvalidState,
                "add its path to `.weirignore`, or move the files out of the tree",
            ),
            Error::MaskedDirectory(_) => create_error(ErrorCode::InvalidState, "run the command outside the sandbox, or unmount that directory; if it is a volume whose files you deleted, name it to `weir restore`"),
            Error::CoveredByMount(_) => create_error(ErrorCode::InvalidState, "unmount it, or use a tree of plain files"),
            Error::UnreadableIgnoreRules(paths) => create_error(
                ErrorCode::InvalidState,
                "make the rules readable, or take each new file with `weir commit --allow PATH`. For core.excludesFile, `HOME` \
                 must be searchable, and an `includeIf` needs git and the command line, or `caller.global_excludes`",
            )
            .with_detail("paths", escape_paths(&paths)),
            Error::DeletionsWithMaskedGit(paths) => create_error(
                ErrorCode::InvalidState,
                "mount .git read-only instead, or delete each file with `weir commit --allow PATH`",
            )
            .with_detail("paths", escape_paths(&paths)),
            Error::UntrackedByGit(paths) => create_error(
                ErrorCode::InvalidState,
                "to commit their deletion, move them out of the tree for that commit; to keep them tracked, run \
                 `git add --force PATH`",
            )
            .with_detail("paths", escape_paths(&paths)),
            Error::TooManyPaths => create_error(ErrorCode::LimitExceeded, "delete some of those files, or move them out of the tree"),
            Error::ForeignPath(_) => create_error(ErrorCode::Forbidden, FOREIGN_MOUNT_HINT),
            Error::NothingToCommit => create_error(
                ErrorCode::NothingToCommit,
                "files that `.gitignore` or `.weirignore` match are left out; `weir push` sends \
                 earlier commits",
            ),
            Error::PathNotFound(_) => create_error(
                ErrorCode::NotFound,
                "run `weir status` to list the changed files; `weir commit --allow PATH` takes \
                 an ignored one",
            ),
            Error::MergeInProgress(_) => create_error(
                ErrorCode::InvalidState,
                "finish the merge with `weir commit`, or run `weir merge --abort`",
            ),
            Error::NoMergeInProgress => create_error(
                ErrorCode::InvalidState,
                "to undo a merge that is committed, run `weir checkout` with its parent",
            ),
            Error::NoCommit => create_error(
                ErrorCode::InvalidState,
                "run `weir checkout REV`, or `weir commit -m MESSAGE` in a new repository",
            ),
            Error::Content { source, .. } => inherit_cause(source.into()),
            Error::UpdateUndone(cause) => inherit_cause((*cause).into()),
            Error::UpdateIncomplete(cause) => inherit_cause((*cause).into()).with_hint(
                "fix the cause, then run `weir status`, which finishes or undoes the update",
            ),
            Error::MountNotPermitted(..) => create_error(
                ErrorCode::Forbidden,
                "a mounted tree needs /dev/fuse and CAP_SYS_ADMIN; a tree made without `--mount` needs neither",
            ),
            Error::MountDisconnected(_) => create_error(ErrorCode::Unavailable, "run the command again"),
            Error::MountedInOtherNamespace => create_error(
                ErrorCode::Forbidden,
                "run `weir worktree unmount`, which keeps the edits, and then `weir worktree mount` where the daemon runs",
            ),
            Error::MountPointNotEmpty(_) => create_error(
                ErrorCode::InvalidState,
                "move them out of the directory, and run the command again",
            ),
            Error::Interrupted => ApiError::new(ErrorCode::Internal, message),
            // These are the errors of a mount whose server has been killed.
            Error::Io { source, .. } if matches!(source.kind(), ErrorKind::NotConnected | ErrorKind::ConnectionAborted) => create_error(ErrorCode::Unavailable, "run the command again"),
            Error::Io { source, .. } => inherit_cause(source.into()),
            Error::IgnoreFileTooLarge(..) => create_error(ErrorCode::LimitExceeded, "shorten or delete that file"),
            Error::Format(cause) => cause.into(),
            Error::History(cause) => cause.into(),
        }
    }
}

fn escape_paths<'a>(paths: impl IntoIterator<Item = &'a Vec<u8>>) -> Vec<String> {
    paths
        .into_iter()
        .map(|path| escape_path(path).into_owned())
        .collect()
}

fn select_conflict_hint(conflicts: &[Conflict]) -> &'static str {
    if conflicts.iter().all(|conflict| conflict.kind.has_markers()) {
        "remove the markers, or run `weir resolve PATH` if they are intended; then run \
         `weir commit`. Or run `weir merge --abort`"
    } else {
        "edit or delete each file, take a version with `weir restore PATH --from REV`, or keep it \
         with `weir resolve PATH`; then run `weir commit`. Or run `weir merge --abort`"
    }
}

/// Returns the notice for `warnings`, which are of one kind.
pub(crate) fn format_warnings(warnings: &[Warning]) -> String {
    let paths: Vec<_> = warnings
        .iter()
        .map(|warning| warning.path.clone())
        .collect();
    let paths = list_paths(&paths);
    match warnings[0].kind {
        WarningKind::Unreadable => {
            format!("skipped untracked directories that cannot be read: {paths}")
        }
        WarningKind::Masked => format!("skipped files that a mount or a device hides: {paths}"),
        WarningKind::PreviouslyIgnored => format!(
            "skipped files that were ignored until an update changed the rules: {paths}. Delete \
             or ignore them, or take them with `weir commit --allow PATH`"
        ),
        WarningKind::TrackedOnlyByGit => format!(
            "skipped files that git tracks and weir ignores: {paths}. Take them with `weir commit --allow PATH`"
        ),
        WarningKind::IgnoredAfterMove => {
            format!("tracked files seem to have moved to ignored paths: {paths}; {MOVE_HINT}")
        }
        WarningKind::PossiblyDamaged => {
            format!(
                "the removal of a sparse checkout's .git, a power loss, a failed write or a killed mount server may have damaged {paths}; {DAMAGE_HINT}. For an ignored file, `touch PATH` ends this notice"
            )
        }
    }
}
