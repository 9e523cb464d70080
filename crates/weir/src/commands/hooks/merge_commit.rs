//! During a merge, `HEAD` is a commit of the automatic result while hooks run, so a `git stash` can reset only the
//! resolution (journal/design/hooks-during-merges.md).
//!
//! After each step the nearest commits that weir wrote are the merge's parents. So after a crash the merge is still
//! pending, as if git had committed it.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use weir_format::unescape_path;
use weir_lib::operations::merged_files::MergedFileRecord;
use weir_lib::{ApiError, ApiResult, ErrorCode, PathContext};
use weir_os::files::{allow_absence, sync_directory};

use super::runner::HookRunner;
use super::staging::PathSet;

const MERGE_HEAD_FILE: &str = "MERGE_HEAD";
const COMMIT_MESSAGE: &str = "The automatic result of the merge, on which weir runs hooks";
/// A ref must not be durable before its objects.
const DURABLE_OBJECTS: [&str; 2] = ["-c", "core.fsync=loose-object"];

pub(super) struct TemporaryMergeCommit<'a> {
    runner: &'a HookRunner<'a>,
    /// The ref that `HEAD` resolves to.
    ref_name: String,
    old_id: String,
    id: String,
    merge_head: String,
}

/// False once git has committed the merge, after which a stash resets to that commit.
pub(super) fn is_merge_pending(runner: &HookRunner<'_>) -> ApiResult<bool> {
    let path = runner.git_directory.join(MERGE_HEAD_FILE);
    path.try_exists().with_path(&path)
}

impl<'a> TemporaryMergeCommit<'a> {
    /// `merged_files` is `None` if git made the merge. Adds the paths that the merge changed to `paths`.
    pub(super) fn check_out(
        runner: &'a HookRunner<'a>,
        merged_files: Option<Vec<MergedFileRecord>>,
        paths: &mut PathSet,
    ) -> ApiResult<Self> {
        let merge_head_path = runner.git_directory.join(MERGE_HEAD_FILE);
        let merge_head = fs::read_to_string(&merge_head_path).with_path(&merge_head_path)?;
        let [old_id, ref_name] = read_head(runner)?;
        let mut parents = Vec::from_iter([&*old_id].into_iter().chain(merge_head.lines()));
        parents.dedup();
        let tree = match merged_files {
            Some(files) => write_merged_tree(runner, &files)?,
            None => repeat_git_merge(runner, &parents)?,
        };
        let id = commit_tree(runner, &tree, &parents)?;
        // A resolution may have taken our version, which is no change for weir.
        for path in runner.list_changed_paths(&["--ignore-submodules", &old_id, &id])? {
            paths
                .entry(path)
                .or_insert_with_key(|path| has_file(runner.tree_root, path));
        }
        write_ref(&runner.git_directory.join(&ref_name), &id)?;
        fs::remove_file(&merge_head_path).with_path(&merge_head_path)?;
        Ok(Self {
            runner,
            ref_name,
            old_id,
            id,
            merge_head,
        })
    }

    /// Fails if a hook has moved `HEAD`. The files then belong to its new commit, which the next command follows.
    pub(super) fn restore_merge(self) -> ApiResult<()> {
        if read_head(self.runner)? != [&*self.id, &*self.ref_name] {
            let message = "a hook has moved git's HEAD during the merge, so nothing was committed";
            return Err(ApiError::new(ErrorCode::HookFailed, message)
                .with_hint("run `weir status`, which shows whether the merge is still pending"));
        }
        let git_directory = self.runner.git_directory;
        write_ref(&git_directory.join(MERGE_HEAD_FILE), &self.merge_head)?;
        write_ref(&git_directory.join(&self.ref_name), &self.old_id)
    }
}

/// Whether `path` has a file that is not behind a symlink.
fn has_file(tree_root: &Path, path: &[u8]) -> bool {
    let is_directory = |path: &[u8]| {
        let metadata = tree_root.join(OsStr::from_bytes(path)).symlink_metadata();
        metadata.ok().map(|metadata| metadata.is_dir())
    };
    weir_format::path::iterate_ancestors(path).all(|path| is_directory(path) == Some(true))
        && is_directory(path) == Some(false)
}

/// Returns the commit of `HEAD`, and the name of the ref that has it.
fn read_head(runner: &HookRunner<'_>) -> ApiResult<[String; 2]> {
    let output = runner.run_git(&["rev-parse", "HEAD", "--symbolic-full-name", "HEAD"], &[])?;
    let text = String::from_utf8_lossy(&output);
    let mut lines = text.lines();
    Ok(std::array::from_fn(|_| {
        lines.next().unwrap_or_default().to_owned()
    }))
}

/// Runs a git command whose first line of output is the id of an object that it writes.
fn write_object(
    runner: &HookRunner<'_>,
    arguments: &[&str],
    input: &[u8],
    max_status: i32,
) -> ApiResult<String> {
    let arguments = [&DURABLE_OBJECTS, arguments].concat();
    let output = runner.run_git_up_to_status(&arguments, input, max_status)?;
    let text = String::from_utf8_lossy(&output);
    Ok(text.lines().next().unwrap_or_default().to_owned())
}

fn commit_tree(runner: &HookRunner<'_>, tree: &str, parents: &[&str]) -> ApiResult<String> {
    let mut arguments = vec!["-c", "user.name=weir", "-c", "user.email=weir@invalid"];
    arguments.extend(["commit-tree", "--no-gpg-sign", tree]);
    arguments.extend(parents.iter().flat_map(|parent| ["-p", parent]));
    write_object(runner, &arguments, COMMIT_MESSAGE.as_bytes(), 0)
}

fn write_merged_tree(runner: &HookRunner<'_>, files: &[MergedFileRecord]) -> ApiResult<String> {
    let (mut paths, mut entries) = (PathSet::new(), Vec::new());
    for file in files {
        let path = unescape_path(&file.path);
        match (&file.git_mode, file.decode_content()?) {
            (Some(mode), Some(content)) => {
                let id = write_object(runner, &["hash-object", "-w", "--stdin"], &content, 0)?;
                entries.extend([format!("{mode} {id}\t").as_bytes(), &path, &[0]].concat());
            }
            (mode, _) => drop(paths.insert(path.into_owned(), mode.is_some())),
        }
    }
    runner.stage_paths(&paths)?;
    runner.run_git(
        &["update-index", "--replace", "-z", "--index-info"],
        &entries,
    )?;
    write_object(runner, &["write-tree"], &[], 0)
}

/// Returns the tree that `git merge` makes of `parents`, with markers in the conflicted files.
fn repeat_git_merge(runner: &HookRunner<'_>, parents: &[&str]) -> ApiResult<String> {
    let mut id = parents[0].to_owned();
    for parent in &parents[1..] {
        let arguments = [
            "merge-tree",
            "--write-tree",
            "--allow-unrelated-histories",
            &id,
            parent,
        ];
        let tree = write_object(runner, &arguments, &[], 1)?;
        id = commit_tree(runner, &tree, &[&id, parent])?;
    }
    Ok(format!("{id}^{{tree}}"))
}

/// Replaces the ref at `path` under git's lock. `git update-ref` would log the move, which weir takes for the user's.
fn write_ref(path: &Path, text: &str) -> ApiResult<()> {
    let directory = path.parent().expect("a ref is in a directory");
    let lock_path: PathBuf = path.with_added_extension("lock");
    let mut file = fs::create_dir_all(directory)
        .and_then(|()| File::create_new(&lock_path))
        .with_path(&lock_path)?;
    writeln!(file, "{}", text.trim_end())
        .and_then(|()| file.sync_all())
        .and_then(|()| fs::rename(&lock_path, path))
        .inspect_err(|_| drop(allow_absence(fs::remove_file(&lock_path))))
        .and_then(|()| sync_directory(directory))
        .with_path(path)
}
