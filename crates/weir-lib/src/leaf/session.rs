//! One command's view of a leaf.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Once, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;
use weir_format::{Id, escape_path, validate_path};
use weir_history::RecordSink;
use weir_worktree::{REPAIR_REPORT_PATH, StageTimings, TreeState, Warning, WorkingTree};

use super::commit_marker::CommitMarker;
use super::git_sync::{TreeAccess, run_synchronized};
use super::{Leaf, OutboxSink};
use crate::context::Context;
use crate::progress::Progress;
use crate::records::to_microseconds;
use crate::text::format_count;
use crate::tree_state::own_landing::OwnLanding;
use crate::worktree_errors::{FOREIGN_MOUNT_HINT, format_warnings};
use crate::{ApiError, ApiResult, ErrorCode, LocalPath, Queries, Timings};

/// An open leaf, and the working tree that a command runs in.
pub struct Session<'a> {
    /// The leaf of the working tree.
    pub leaf: &'a Leaf,
    /// The canonical path of the working tree.
    pub tree_root: &'a Path,
    /// Receives the command's new artifacts.
    pub sink: OutboxSink<'a>,
    tree_timings: StageTimings,
    /// How many files were repaired, once the user has been told.
    repaired_file_count: OnceLock<usize>,
    /// The working tree's warnings that the user has been told.
    warnings: Mutex<BTreeSet<Warning>>,
    git_error_notice: Once,
    pub(super) has_pending_git_update: AtomicBool,
    /// The private commit of git's `HEAD`, or `None`, at the command's first check for one.
    pub(super) checked_private_id: OnceLock<Option<weir_gitdir::ObjectId>>,
    /// The time that the updates of `.git` have taken.
    pub(crate) git_duration: Mutex<Duration>,
    /// The fsync of `.weir` that must end before a manifest is written.
    pub(super) directory_sync: Mutex<Option<JoinHandle<std::io::Result<()>>>>,
    /// When the command last stopped changing the tree.
    pub(super) write_end_time: Mutex<Option<std::time::SystemTime>>,
}

impl<'a> Session<'a> {
    /// Starts a command in the tree at `tree_root`. The tree is opened only if the command uses it.
    pub fn new(leaf: &'a Leaf, tree_root: &'a Path) -> Self {
        Session {
            leaf,
            tree_root,
            sink: OutboxSink::new(leaf),
            tree_timings: StageTimings::default(),
            repaired_file_count: OnceLock::new(),
            warnings: Mutex::default(),
            git_error_notice: Once::new(),
            has_pending_git_update: AtomicBool::new(false),
            checked_private_id: OnceLock::new(),
            git_duration: Mutex::default(),
            directory_sync: Mutex::default(),
            write_end_time: Mutex::default(),
        }
    }

    /// Runs `operation` on the working tree, with a progress line that says `progress_label`.
    pub fn use_tree<T>(
        &self,
        context: &Context,
        progress_label: &'static str,
        operation: impl FnOnce(&WorkingTree, weir_worktree::TreeContext<'_>) -> weir_worktree::Result<T>,
    ) -> ApiResult<T> {
        self.access_tree(context, progress_label, TreeAccess::Write, operation)
    }

    /// As [`Self::use_tree`], for an `operation` that changes nothing, so that `.git` stays valid.
    pub fn read_tree<T>(
        &self,
        context: &Context,
        operation: impl FnOnce(&WorkingTree, weir_worktree::TreeContext<'_>) -> weir_worktree::Result<T>,
    ) -> ApiResult<T> {
        self.access_tree(context, "Reading files", TreeAccess::Read, operation)
    }

    pub(crate) fn access_tree<T>(
        &self,
        context: &Context,
        progress_label: &'static str,
        access: TreeAccess,
        operation: impl FnOnce(&WorkingTree, weir_worktree::TreeContext<'_>) -> weir_worktree::Result<T>,
    ) -> ApiResult<T> {
        let foreign_mounts = context.get_caller().check_tree_access(self.tree_root)?;
        let read_only_mounts = context.get_caller().list_read_only_paths(self.tree_root);
        let [foreign_paths, read_only_paths] = [foreign_mounts, read_only_mounts].map(|paths| {
            Vec::from_iter(
                paths
                    .iter()
                    .map(|path| path.as_os_str().as_bytes().to_vec()),
            )
        });
        self.run_on_tree(context, progress_label, access, |tree, tree_context| {
            let tree_context = weir_worktree::TreeContext {
                foreign_paths: &foreign_paths,
                read_only_paths: &read_only_paths,
                ..tree_context
            };
            Ok(operation(tree, tree_context)?)
        })
    }

    /// Fails unless the caller itself could delete the whole working tree.
    pub fn check_removal_access(&self, context: &Context) -> ApiResult<()> {
        match context
            .get_caller()
            .check_tree_access(self.tree_root)?
            .first()
        {
            Some(path) => Err(build_foreign_mount_error(&self.tree_root.join(path))),
            None => Ok(()),
        }
    }

    /// Does not check the caller's access, so `operation` must not use the tree's files for it.
    pub(super) fn run_on_tree<T>(
        &self,
        context: &Context,
        progress_label: &'static str,
        access: TreeAccess,
        operation: impl FnOnce(&WorkingTree, weir_worktree::TreeContext<'_>) -> ApiResult<T>,
    ) -> ApiResult<T> {
        let tree = self.leaf.trees.open_tree(self.tree_root)?;
        let progress = Progress::start(context, progress_label);
        let update_progress = |done_count, total_count| progress.update(done_count, total_count);
        let new_warnings = Mutex::new(Vec::new());
        let record_warning = |warning: Warning| {
            if self.warnings.lock().insert(warning.clone()) {
                new_warnings.lock().push(warning);
            }
        };
        let sink = CommitMarker(self);
        let is_protected = |branch: &str| self.leaf.queries.is_protected(branch).unwrap_or(false);
        let is_own_commit = |id| sink.is_own_commit(id);
        let list_continued_landings =
            |parent: &weir_format::Manifest| OwnLanding(self).list_continued_landings(parent);
        let tree_context = weir_worktree::TreeContext {
            is_protected: &is_protected,
            list_continued_landings: &list_continued_landings,
            is_own_commit: &is_own_commit,
            caller: Some(&context.environment.tree_caller),
            warnings: Some(&record_warning),
            progress: Some(&update_progress),
            timings: Some(&self.tree_timings),
            ..weir_worktree::TreeContext::new(self.leaf.queries.history(), &sink)
        };
        let result = run_synchronized(
            self,
            context,
            access,
            (&tree, tree_context),
            |tree_context| operation(&tree, tree_context),
        );
        drop(progress);
        let mut new_warnings = new_warnings.into_inner();
        new_warnings.sort();
        for warnings in new_warnings.chunk_by(|left, right| left.kind == right.kind) {
            context.report_notice(&format_warnings(warnings));
        }
        let file_count = tree.get_repaired_file_count();
        if file_count > 0 && self.repaired_file_count.set(file_count).is_ok() {
            context.report_notice(&format!(
                "{} repaired after a power loss or a failed write, listed in {}",
                format_count(file_count, "file"),
                self.tree_root.join(REPAIR_REPORT_PATH).display(),
            ));
        }
        result
    }

    /// Tells the user, once, of an error in `.git` that does not stop the command.
    pub(crate) fn report_git_error(&self, error: &ApiError, context: &Context) {
        self.git_error_notice
            .call_once(|| context.report_notice(&error.to_string()));
    }

    /// Returns how many files were repaired, since the last commit before this command.
    pub fn get_repaired_file_count(&self) -> usize {
        self.repaired_file_count.get().copied().unwrap_or(0)
    }

    /// Returns the working tree's warnings so far, by kind and path.
    pub fn list_warnings(&self) -> Vec<Warning> {
        self.warnings.lock().iter().cloned().collect()
    }

    /// Returns the timings of `stages`, and of the working tree's stages so far.
    pub fn build_timings(&self, stages: &[(&str, Duration)]) -> Timings {
        let mut timings = Timings::new();
        for &(stage, duration) in stages {
            timings.insert(stage.to_owned(), to_microseconds(duration));
        }
        for (stage, duration) in self.tree_timings.list_stages() {
            timings.insert(format!("tree_{stage}"), to_microseconds(duration));
        }
        timings
    }

    /// Returns what is checked out, without scanning the files.
    pub fn get_tree_state(&self, context: &Context) -> ApiResult<TreeState> {
        self.run_on_tree(
            context,
            "Finishing an interrupted update",
            TreeAccess::Read,
            |tree, tree_context| Ok(tree.get_state(tree_context)?),
        )
    }

    /// Returns the checked-out manifest, if there is one.
    pub fn get_current_id(&self, context: &Context) -> ApiResult<Option<Id>> {
        Ok(self.get_tree_state(context)?.id)
    }

    /// Waits until the visible manifest `id` is acknowledged, and returns the hubs that hold it.
    pub fn push_manifest(&self, id: Id, context: &Context) -> ApiResult<Vec<String>> {
        // A merge may yield a manifest that another agent made. Only pushing it tells which hubs hold it.
        if self.sink.get_last_manifest_id() != Some(id) {
            self.sink
                .write_manifest(&self.leaf.queries.history().read_manifest(id)?)?;
            self.sink.flush()?;
        }
        // git must not fail for as long as the hubs take. With a daemon, the push has begun.
        self.update_git_directory(context);
        (self.leaf.push_manifest(id, context))
            .or_else(|error| self.push_past_refusal(id, error, context))
    }

    /// Returns the hub `hub_name`, or else this leaf.
    pub fn open_queries(
        &self,
        hub_name: Option<&str>,
        context: &Context,
    ) -> ApiResult<Box<dyn Queries>> {
        Ok(match hub_name {
            Some(hub_name) => Box::new(self.leaf.connect_to_hub(hub_name, context)?),
            None => Box::new(self.leaf.queries.clone()),
        })
    }

    /// Fails if one of `tree_paths` looks like a pattern. Call it when they matched nothing, since the caller would
    /// take that for "no changes".
    pub fn refuse_patterns(&self, tree_paths: &[Vec<u8>]) -> ApiResult<()> {
        let is_pattern = |path: &&Vec<u8>| {
            path.iter().any(|byte| b"*?".contains(byte))
                && self
                    .tree_root
                    .join(OsStr::from_bytes(path))
                    .symlink_metadata()
                    .is_err()
        };
        let Some(path) = tree_paths.iter().find(is_pattern) else {
            return Ok(());
        };
        Err(ApiError::new(
            ErrorCode::NotFound,
            format!("no file is named {}", escape_path(path)),
        )
        .with_hint(
            "a PATH is not a pattern: name files or directories, or let the shell expand it",
        ))
    }

    /// Converts arguments to paths from the tree's root, which is itself the empty path.
    pub fn convert_paths(&self, paths: &[LocalPath], context: &Context) -> ApiResult<Vec<Vec<u8>>> {
        if paths.iter().any(|path| path.as_os_str().is_empty()) {
            return Err(ApiError::new(ErrorCode::Usage, "a path is empty")
                .with_hint("the current directory is `.`"));
        }
        let convert = |path: &LocalPath| match &context.caller_view {
            Some(view) => to_tree_path(&view.root, &view.directory.join(&**path), false),
            None => to_tree_path(self.tree_root, &context.resolve_path(path), true),
        };
        paths.iter().map(convert).collect()
    }

    /// As [`Self::convert_paths`], but an empty list stands for the whole tree.
    pub fn to_tree_paths(&self, paths: &[LocalPath], context: &Context) -> ApiResult<Vec<Vec<u8>>> {
        let tree_paths = self.convert_paths(paths, context)?;
        Ok(if tree_paths.iter().any(Vec::is_empty) {
            Vec::new()
        } else {
            tree_paths
        })
    }
}

fn build_foreign_mount_error(path: &Path) -> ApiError {
    let path = path.display();
    let message = format!("{path} is mounted differently for this command and for the daemon");
    ApiError::new(ErrorCode::Forbidden, message).with_hint(FOREIGN_MOUNT_HINT)
}

/// Returns the absolute `path` relative to `tree_root`. Symlinks are followed only on the way to the root, and
/// only if the paths are in this process's view: inside the tree they are files, and the path need not exist.
fn to_tree_path(tree_root: &Path, path: &Path, is_own_view: bool) -> ApiResult<Vec<u8>> {
    let mut resolved = PathBuf::new();
    for component in path.components() {
        let is_in_tree = resolved.starts_with(tree_root);
        match component {
            Component::ParentDir => {
                resolved.pop();
            }
            component => resolved.push(component),
        }
        if is_own_view && !is_in_tree && !tree_root.starts_with(&resolved) {
            resolved = resolved.canonicalize().unwrap_or(resolved);
        }
    }
    let Ok(relative_path) = resolved.strip_prefix(tree_root) else {
        let message = format!(
            "{} is outside the working tree {}",
            resolved.display(),
            tree_root.display()
        );
        return Err(ApiError::new(ErrorCode::InvalidPath, message)
            .with_hint("paths start at the current directory, or at the one that `-C` names"));
    };
    let bytes = relative_path.as_os_str().as_bytes();
    if !bytes.is_empty() {
        validate_path(bytes)?;
    }
    Ok(bytes.to_vec())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn symlinks_are_followed_outside_the_tree_only() {
        let directory = tempfile::tempdir().unwrap();
        let base = directory.path().canonicalize().unwrap();
        let root = base.join("tree");
        std::fs::create_dir(&root).unwrap();
        symlink(&root, base.join("alias")).unwrap();
        symlink(&base, root.join("link")).unwrap();
        let convert =
            |path: &str| to_tree_path(&root, &base.join(path), true).map_err(|error| error.code);

        assert_eq!(
            convert("alias/a/./b/../deleted/"),
            Ok(b"a/deleted".to_vec())
        );
        assert_eq!(convert("tree/link"), Ok(b"link".to_vec()));
        assert_eq!(convert("tree/a/.."), Ok(Vec::new()));
        assert_eq!(convert("tree/../tree2/a"), Err(ErrorCode::InvalidPath));
        assert_eq!(
            convert("tree/.weir/config.toml"),
            Err(ErrorCode::InvalidPath)
        );
    }
}
