//! The time of a new commit, which a repeated command reuses after a crash.
//!
//! A leaf sends a commit to a hub while its own write runs. If the process is killed in between, the hubs have a
//! commit that the leaf has lost, and a retry with a new time would make a second one. With the same time it makes
//! the same manifest.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::SystemTime;

use weir_format::{Id, Kind};
use weir_node::LEAF_DIRECTORY;
use weir_worktree::Description;

use crate::context::Context;
use crate::leaf::Session;
use crate::{ApiError, ApiResult, ErrorCode};

/// A symlink whose target is `HASH:TIME`, since one system call creates it whole. It is not fsynced: losing it
/// costs at most a duplicate commit.
const INTENT_LINK: &str = "commit-intent";

/// Returns the wall clock as a manifest's time.
pub fn get_time_microseconds() -> i64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_micros() as i64
}

/// A commit that is about to be made. Its record on disk outlives this value only if the process is killed.
pub struct CommitIntent<'a> {
    pub description: Description<'a>,
    link_path: PathBuf,
}

impl<'a> CommitIntent<'a> {
    /// Takes the time of a killed attempt with the same parent, author and message, or else records the present.
    pub fn record(message: &'a str, session: &Session, context: &'a Context) -> ApiResult<Self> {
        let author = &context.environment.author;
        let parent = session
            .get_current_id(context)?
            .map(|id| id.to_string())
            .unwrap_or_default();
        let prefix = format!(
            "{:.16}:",
            Id::compute(Kind::Blob, [&parent, author, message].join("\0").as_bytes())
        );
        let link_path = session.tree_root.join(LEAF_DIRECTORY).join(INTENT_LINK);
        let recorded_target = fs::read_link(&link_path).ok();
        let recorded_time = recorded_target
            .as_ref()
            .and_then(|target| target.to_str()?.strip_prefix(&prefix)?.parse().ok());
        let time_microseconds = recorded_time.unwrap_or_else(|| {
            let now = get_time_microseconds();
            let _ = recorded_target.map(|_| fs::remove_file(&link_path));
            let _ = symlink(format!("{prefix}{now}"), &link_path);
            now
        });
        Ok(CommitIntent {
            description: Description {
                author,
                message,
                time_microseconds,
            },
            link_path,
        })
    }
}

impl Drop for CommitIntent<'_> {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.link_path);
    }
}

/// Fails if `message` is blank. That is usually an unset variable, and could never be amended.
pub fn check_message(message: Option<&str>) -> ApiResult<()> {
    if message.is_some_and(|text| text.trim().is_empty()) {
        return Err(
            ApiError::new(ErrorCode::Usage, "the message of -m is blank")
                .with_hint("describe the change with `-m MESSAGE`"),
        );
    }
    Ok(())
}
