//! The code and the hint of each working tree error.

use weir_format::escape_path;
use weir_worktree::Error;

use crate::{ApiError, ErrorCode};

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let message = error.to_string();
        let create_error = |code, hint: &str| ApiError::new(code, &message).with_hint(hint);
        let inherit_cause = |cause: ApiError| ApiError {
            message: message.clone(),
            ..cause
        };
        let escape_paths = |paths: &[Vec<u8>]| {
            paths
                .iter()
                .map(|path| escape_path(path).into_owned())
                .collect::<Vec<_>>()
        };
        match error {
            Error::NotAWorkingTree(_) => {
                create_error(ErrorCode::NotARepository, "run the `weir clone` or `weir worktree add` that was interrupted again")
            }
            Error::AlreadyExists(_) => create_error(ErrorCode::AlreadyExists, "name a new or empty directory"),
            Error::DamagedState(_) => {
                create_error(ErrorCode::InvalidState, "run `weir worktree add DIR`, and copy your changes there")
            }
            Error::UncommittedChanges(paths) => create_error(
                ErrorCode::UncommittedChanges,
                "keep it with `weir commit -m MESSAGE`, or discard it with `weir restore PATH` (delete a new file)",
            )
            .with_detail("paths", escape_paths(&paths)),
            Error::ConcurrentModification(_) => {
                create_error(ErrorCode::UncommittedChanges, "stop what is writing to the working tree, and run the command again")
            }
            Error::ConflictMarkers(paths) => {
                let conflicts = escape_paths(&paths).into_iter().map(|path| serde_json::json!({ "path": path, "kind": "content" }));
                create_error(ErrorCode::MergeConflict, "remove the markers, then run `weir commit`; or run `weir merge --abort`")
                    .with_detail("conflicts", conflicts.collect::<Vec<_>>())
            }
            Error::NothingToCommit => {
                create_error(ErrorCode::NothingToCommit, "files that `.gitignore` or `.weirignore` match are left out; `weir push` sends earlier commits")
            }
            Error::PathNotFound(_) => create_error(ErrorCode::NotFound, "run `weir status` to list the changed files"),
            Error::MergeInProgress(_) => {
                create_error(ErrorCode::InvalidState, "finish the merge with `weir commit`, or run `weir merge --abort`")
            }
            Error::NoMergeInProgress => {
                create_error(ErrorCode::InvalidState, "to undo a merge that is committed, run `weir checkout` with its parent")
            }
            Error::NoCommit => {
                create_error(ErrorCode::InvalidState, "run `weir checkout REV`, or `weir commit -m MESSAGE` in a new repository")
            }
            Error::Content { source, .. } => inherit_cause(source.into()),
            Error::UpdateUndone(cause) => inherit_cause((*cause).into()),
            Error::UpdateIncomplete(cause) => inherit_cause((*cause).into())
                .with_hint("fix the cause, then run `weir status`, which finishes the update"),
            Error::Interrupted => ApiError::new(ErrorCode::Internal, message),
            Error::Io { source, .. } => inherit_cause(source.into()),
            Error::Format(cause) => cause.into(),
            Error::History(cause) => cause.into(),
        }
    }
}
