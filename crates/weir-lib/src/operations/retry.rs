//! What the commands that commit, and `checkout HEAD~N`, remember until their caller has seen their outcome.
//!
//! Some of them change the meaning of their own arguments: after `revert HEAD`, `HEAD` is the revert. The process
//! that runs one records its starting point, and the calling process deletes the record once it has the outcome. So a
//! command that finds its own record is a retry, whichever process was killed and when.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use weir_format::{Id, Kind};
use weir_node::LEAF_DIRECTORY;

use super::Operation;
use crate::context::Context;
use crate::error::PathContext;
use crate::{ApiError, ApiResult, ErrorCode};

/// The record of one command line in one working tree: a symlink whose target is `START_ID:TARGET_ID`.
pub struct RetryRecord {
    link_path: PathBuf,
}

/// Where an attempt started.
#[derive(Clone, Copy)]
pub struct Attempt {
    /// The manifest that was checked out.
    pub start_id: Option<Id>,
    /// What the `REV` of `revert`, `close` or `checkout` meant.
    pub target_id: Option<Id>,
}

impl RetryRecord {
    /// Locates the record of `request`. A longer timeout does not make it another request.
    pub fn locate<R: Operation>(request: &R, tree_root: &Path, context: &Context) -> Self {
        let key = serde_json::json!([context.environment.author, R::NAME, request]);
        let key = Id::compute(Kind::Blob, key.to_string().as_bytes());
        RetryRecord {
            link_path: tree_root
                .join(LEAF_DIRECTORY)
                .join(format!("retry-{key:.16}")),
        }
    }

    /// Returns the earlier attempt whose outcome the caller has not seen, if there is one.
    pub fn read_attempt(&self) -> Option<Attempt> {
        let target = fs::read_link(&self.link_path).ok()?;
        let (start_id, target_id) = target.to_str()?.split_once(':')?;
        Some(Attempt {
            start_id: start_id.parse().ok(),
            target_id: target_id.parse().ok(),
        })
    }

    /// Records `attempt`, then runs `operation`, which makes the command's change.
    pub fn run_attempt<T>(
        &self,
        attempt: Attempt,
        operation: impl FnOnce() -> ApiResult<T>,
    ) -> ApiResult<T> {
        self.write_attempt(attempt)?;
        operation().inspect_err(|error| self.remove_after(error))
    }

    /// Records `attempt`.
    pub fn write_attempt(&self, attempt: Attempt) -> ApiResult<()> {
        let format_id = |id: Option<Id>| id.map(|id| id.to_string()).unwrap_or_default();
        let target = format!(
            "{}:{}",
            format_id(attempt.start_id),
            format_id(attempt.target_id)
        );
        if fs::read_link(&self.link_path).ok().as_deref() != Some(Path::new(&target)) {
            let _ = fs::remove_file(&self.link_path);
            symlink(target, &self.link_path).with_path(&self.link_path)?;
        }
        // Repeating a commit or a merge without its record is harmless, so those do not pay for an fsync.
        attempt.target_id.map_or(Ok(()), |_| self.sync_directory())
    }

    /// Deletes the record if the change has failed permanently with `error`. After an I/O error it may be on disk.
    pub fn remove_after(&self, error: &ApiError) {
        if !error.retryable && !matches!(error.code, ErrorCode::Io | ErrorCode::DiskFull) {
            self.remove();
        }
    }

    /// Deletes the record, so that the same command line is a new command.
    pub fn remove(&self) {
        if let Some(attempt) = self.read_attempt() {
            let _ = fs::remove_file(&self.link_path);
            let _ = attempt.target_id.map(|_| self.sync_directory());
        }
    }

    fn sync_directory(&self) -> ApiResult<()> {
        let directory = self
            .link_path
            .parent()
            .expect("the record is in the metadata directory");
        weir_os::files::sync_directory(directory).with_path(directory)
    }
}
