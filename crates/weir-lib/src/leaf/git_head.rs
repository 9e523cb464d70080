//! Refuses the commands that would ignore git's private commits, or commit on a `HEAD` that git has detached.

use weir_format::escape_path;
use weir_format::path::is_within;
use weir_gitdir::{GitDirectory, PrivateChanges};

use super::git_update::{build_position, convert_git_error};
use super::{Session, TreeAccess};
use crate::history::revision::{CURRENT_REVISION, split_ancestor_suffix};
use crate::text::format_count;
use crate::{ApiError, ApiResult, Context, ErrorCode};

impl Session<'_> {
    /// Calls `read` with the tree's `.git`, if weir made one, while no command changes it. It does not open the tree.
    pub(crate) fn lock_git_directory<T>(
        &self,
        read: impl FnOnce(Option<&GitDirectory>) -> ApiResult<T>,
    ) -> ApiResult<T> {
        let entry = self.leaf.git_directories.get_entry(self.tree_root);
        let mut directory = entry.directory.lock();
        entry.refresh_handle(&mut directory, self.leaf)?;
        self.note_pending_update(directory.as_ref());
        read(directory.as_ref())
    }

    /// Returns the result of `read`, or the default if the tree has no `.git` that weir made.
    fn read_git_directory<T: Default>(
        &self,
        read: impl FnOnce(&GitDirectory) -> weir_gitdir::Result<T>,
    ) -> ApiResult<T> {
        self.lock_git_directory(|directory| {
            let result = directory.map_or(Ok(T::default()), read);
            result.map_err(|error| convert_git_error(error, self.tree_root))
        })
    }

    /// Returns what the private commits of git's `HEAD` change. It opens the tree only if they change a file.
    fn find_private_changes(&self, context: &Context) -> ApiResult<Option<PrivateChanges>> {
        let changes = self.read_git_directory(GitDirectory::find_private_head_changes)?;
        (self.checked_private_id).get_or_init(|| changes.as_ref().map(|changes| changes.git_id));
        let Some(changes) = changes else {
            return Ok(None);
        };
        // A process may have been killed after it committed these changes, and before it told `.git`.
        let position = build_position(&self.get_tree_state(context)?);
        let is_current =
            self.read_git_directory(|directory| Ok(directory.get_position() == Some(&position)))?;
        Ok(is_current.then_some(changes))
    }

    /// Fails if `weir commit` would refuse git's state. That error has the first step of the repair.
    fn check_git_state(&self, context: &Context) -> ApiResult<()> {
        let access = TreeAccess::Preview;
        self.access_tree(context, "Reading files", access, |tree, tree_context| {
            tree.check_git_state(tree_context)
        })
    }

    /// Fails if the private commits of git's `HEAD` change a file.
    pub(crate) fn require_no_private_changes(&self, context: &Context) -> ApiResult<()> {
        let Some(changes) = self.find_private_changes(context)? else {
            return Ok(());
        };
        self.check_git_state(context)?;
        require_no_paths(changes)
    }

    /// As [`Self::require_no_private_changes`], if `revision` starts from `HEAD` or the tree's branch. It would mean
    /// another commit in git.
    pub(crate) fn check_named_revision(&self, revision: &str, context: &Context) -> ApiResult<()> {
        let (name, _) = split_ancestor_suffix(revision);
        if self.find_private_changes(context)?.is_some()
            && (name == CURRENT_REVISION || name == self.get_tree_state(context)?.branch)
        {
            return self.require_no_private_changes(context);
        }
        Ok(())
    }

    /// Fails if a commit of only `paths` would leave out a change of the private commits.
    pub(crate) fn check_partial_commit(
        &self,
        paths: &[Vec<u8>],
        context: &Context,
    ) -> ApiResult<()> {
        if paths.is_empty() {
            return Ok(());
        }
        let Some(mut changes) = self.find_private_changes(context)? else {
            return Ok(());
        };
        changes.paths.retain(|path| !is_within_any(path, paths));
        require_no_paths(changes)
    }

    /// Fails if restoring `paths` would undo a change of the private commits. An empty list means all files.
    pub(crate) fn check_restored_paths(
        &self,
        paths: &[Vec<u8>],
        context: &Context,
    ) -> ApiResult<()> {
        let Some(mut changes) = self.find_private_changes(context)? else {
            return Ok(());
        };
        // A commit refuses these, and names `restore`.
        let stale_paths: Vec<_> = self.read_git_directory(|directory| {
            let paths = directory.list_stale_paths(self.tree_root)?.into_iter();
            Ok(paths.map(|(path, _)| path.to_vec()).collect())
        })?;
        changes.paths.retain(|path| {
            (paths.is_empty() || is_within_any(path, paths)) && !stale_paths.contains(path)
        });
        require_no_paths(changes)
    }

    /// Fails if a checkout would replace git's `branch`, whose private commits change a file.
    pub(crate) fn check_replaced_branch(&self, branch: &str) -> ApiResult<()> {
        match self.read_git_directory(|directory| directory.find_private_branch_changes(branch))? {
            None => Ok(()),
            Some(changes) => Err(build_private_changes_error(&changes).with_hint(format!(
                "run `git switch {branch}` and `weir commit -m MESSAGE` to share them, or `git branch -D {branch}` to discard them"
            ))),
        }
    }

    /// Returns whether git has detached `HEAD`, as of the command's last use of the tree.
    pub(crate) fn is_detached(&self) -> ApiResult<bool> {
        if let Some(is_detached) = self.read_git_directory(GitDirectory::find_detachment)? {
            return Ok(is_detached);
        }
        let state = self.leaf.trees.open_tree(self.tree_root)?.get_last_state();
        Ok(self
            .load_saved_state()?
            .is_detached_at(&build_position(&state)))
    }

    /// Fails if git had detached `HEAD` at the command's last use of the tree.
    pub(crate) fn require_branch(&self, context: &Context) -> ApiResult<()> {
        if !self.is_detached()? {
            return Ok(());
        }
        self.check_git_state(context)?;
        let message = "git has detached HEAD, so the working tree has no branch";
        Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(
            "return with `git switch BRANCH` or `weir checkout BRANCH`, or name a branch with `git switch -c NAME` or `weir commit --branch NAME`",
        ))
    }

    /// Fails unless git's `HEAD` is on a branch, and has the files of the checked-out manifest.
    pub(crate) fn require_shared_head(&self, context: &Context) -> ApiResult<()> {
        self.get_tree_state(context)?;
        self.require_no_private_changes(context)?;
        self.require_branch(context)
    }
}

fn is_within_any(path: &[u8], prefixes: &[Vec<u8>]) -> bool {
    prefixes.iter().any(|prefix| is_within(path, prefix))
}

fn require_no_paths(changes: PrivateChanges) -> ApiResult<()> {
    if changes.paths.is_empty() {
        return Ok(());
    }
    let command = match changes.base_git_id {
        Some(id) => format!("git reset {}", id.to_hex_with_len(12)),
        None => "git update-ref -d HEAD".to_owned(),
    };
    Err(build_private_changes_error(&changes).with_hint(format!(
        "share them with `weir commit -m MESSAGE`, or make them uncommitted edits with `{command}`"
    )))
}

fn build_private_changes_error(changes: &PrivateChanges) -> ApiError {
    let message = format!(
        "weir does not have git's private commits up to {}, which change {}, starting with {}",
        changes.git_id.to_hex_with_len(12),
        format_count(changes.paths.len(), "file"),
        escape_path(&changes.paths[0])
    );
    ApiError::new(ErrorCode::UncommittedChanges, message)
}
