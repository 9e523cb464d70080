//! Finishes the update of a `.git` that a killed mount server has taken with it.

use std::time::{Duration, Instant};

use weir_worktree::mount::is_tree_attached;

use super::Session;
use crate::{ApiError, ApiResult, Context, ErrorCode};

/// The daemon mounts a tree again within a second or two.
const REMOUNT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Session<'_> {
    /// Repeats the update of `.git` that ended with `result` in the next mount, if the tree has lost its mount.
    pub(super) fn repeat_git_update(
        &self,
        result: ApiResult<()>,
        context: &Context,
    ) -> ApiResult<()> {
        let has_lost_mount = || match self.leaf.trees.open_tree(self.tree_root) {
            // The daemon's view of a sandbox is detached with the leaf's first tree, while its server runs on.
            Ok(tree) => {
                tree.is_disconnected()
                    || (self.leaf.is_sandboxed()
                        && !is_tree_attached(self.tree_root).unwrap_or(false))
            }
            Err(error) => error.code == ErrorCode::Unavailable,
        };
        if result.is_ok() || !has_lost_mount() {
            return result;
        }
        let repair = || -> Result<(), ApiError> {
            self.leaf.trees.open_tree(self.tree_root)?;
            // The `.git` of a sandboxed tree is mounted after its root.
            self.tree_root.join(".git/HEAD").metadata()?;
            self.repair_git_directory(context)
        };
        let deadline = Instant::now() + REMOUNT_TIMEOUT.min(context.get_timeout());
        loop {
            match repair() {
                Err(_) if Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
                result => return result,
            }
        }
    }
}
