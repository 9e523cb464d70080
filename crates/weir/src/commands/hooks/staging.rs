//! The index that hooks get, and what they have done to it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;

use weir_format::{escape_path, unescape_path};
use weir_lib::operations::commit::{CommitRequest, PreviewCommitRequest};
use weir_lib::{ApiError, ApiResult, ErrorCode, PathContext};
use weir_os::files::allow_absence;

use super::runner::HookRunner;
use crate::client::LeafClient;

/// Paths, each with whether it has a file.
pub(super) type PathSet = BTreeMap<Vec<u8>, bool>;

/// Makes git track the ignored files that the hook has staged. Fails if it has unstaged a change outside a merge.
pub(super) fn apply_index_changes(
    [original, runner]: [&HookRunner<'_>; 2],
    is_merging: bool,
    request: &mut CommitRequest,
    client: &LeafClient,
) -> ApiResult<()> {
    let old_paths = original.list_changed_paths(&["--cached"])?;
    let new_paths = runner.list_changed_paths(&["--cached"])?;
    if old_paths == new_paths {
        return Ok(());
    }
    let changes = match client.run(&PreviewCommitRequest(request.clone())) {
        Err(error) if error.code == ErrorCode::NothingToCommit => Vec::new(),
        result => result?.changes,
    };
    client.release_leaf();
    let paths = BTreeSet::from_iter(
        changes
            .iter()
            .map(|change| unescape_path(&change.path).to_vec()),
    );
    // A file that the hook has restored to its version in a private commit is still a change for weir.
    let edited_paths = runner.list_changed_paths(&[])?;
    let mut added_paths = original.list_changed_paths(&["--cached", "--diff-filter=A"])?;
    added_paths = &added_paths - &original.list_changed_paths(&["--diff-filter=D"])?;
    if !is_merging
        && let Some(path) = old_paths.difference(&new_paths).find(|&path| {
            paths.contains(path) && (edited_paths.contains(path) || added_paths.contains(path))
        })
    {
        let message = format!(
            "the pre-commit hook has unstaged {}, so nothing was committed",
            escape_path(path)
        );
        return Err(ApiError::new(ErrorCode::HookFailed, message).with_hint(
            "name the other paths to `weir commit`, or skip the hooks with `--no-verify`",
        ));
    }
    let ignored_paths = runner.list_ignored_paths()?;
    let mut input = Vec::new();
    for path in runner
        .list_changed_paths(&["--cached", "--diff-filter=A"])?
        .difference(&old_paths)
    {
        if !paths.contains(path) && ignored_paths.contains(path) {
            if !request.paths.is_empty() {
                let full_path = runner.tree_root.join(OsStr::from_bytes(path));
                request.paths.push(full_path.into());
            }
            input.extend_from_slice(path);
            input.push(0);
        }
    }
    if input.is_empty() || !runner.may_write {
        return Ok(());
    }
    let real_index = HookRunner {
        index_path: runner.git_directory.join("index"),
        ..runner.clone()
    };
    real_index.update_index("--remove", &input)
}

impl HookRunner<'_> {
    /// Starts from git's index, whose stat data is valid only with the same mtime.
    pub(super) fn copy_index(&self) -> ApiResult<()> {
        let path = self.git_directory.join("index");
        let result = fs::copy(&path, &self.index_path).and_then(|_| {
            fs::File::open(&self.index_path)?.set_modified(path.metadata()?.modified()?)
        });
        allow_absence(result).map(drop).with_path(&path)
    }

    /// Returns a runner that keeps the present index.
    pub(super) fn snapshot_index(&self) -> ApiResult<Self> {
        let index_path = self.index_path.with_file_name("original-index");
        // git never writes an index in place.
        fs::hard_link(&self.index_path, &index_path)
            .or_else(|_| fs::copy(&self.index_path, &index_path).map(drop))?;
        Ok(Self {
            index_path,
            ..self.clone()
        })
    }

    /// Stages exactly `paths`, since hooks check what is staged.
    pub(super) fn stage_paths(&self, paths: &PathSet) -> ApiResult<()> {
        self.run_git(&["reset", "--quiet", "--", ":/"], &[])?;
        // `--remove` examines the file, and fails if a symlink has replaced its directory.
        for (is_present, option) in [(false, "--force-remove"), (true, "--remove")] {
            let paths = paths.iter().filter(|(_, value)| **value == is_present);
            let input = Vec::from_iter(paths.flat_map(|(path, _)| [path, &[0][..]].concat()));
            if !input.is_empty() {
                self.update_index(option, &input)?;
            }
        }
        Ok(())
    }

    /// Fails, as `git commit` does, if a hook has left a conflict in the index. The file then has markers.
    pub(super) fn require_no_conflicts(&self) -> ApiResult<()> {
        let paths = self.list_changed_paths(&["--cached", "--diff-filter=U"])?;
        let Some(path) = paths.first() else {
            return Ok(());
        };
        let message = format!(
            "a hook has left a conflict in {}, so nothing was committed",
            escape_path(path)
        );
        Err(ApiError::new(ErrorCode::HookFailed, message)
            .with_hint("remove the markers, and commit again; `git stash list` shows what the hook has stashed"))
    }

    fn update_index(&self, option: &str, input: &[u8]) -> ApiResult<()> {
        let arguments = [
            "update-index",
            "--add",
            option,
            "--replace",
            "-z",
            "--stdin",
        ];
        self.run_git(&arguments, input).map(drop)
    }

    pub(super) fn list_changed_paths(&self, arguments: &[&str]) -> ApiResult<BTreeSet<Vec<u8>>> {
        self.list_paths(
            &[
                &["diff", "--name-only", "--no-renames", "-z"],
                arguments,
                &["--"],
            ]
            .concat(),
        )
    }

    /// Returns the paths in the index that git's rules ignore.
    fn list_ignored_paths(&self) -> ApiResult<BTreeSet<Vec<u8>>> {
        self.list_paths(&[
            "ls-files",
            "--cached",
            "--ignored",
            "--exclude-standard",
            "-z",
        ])
    }

    fn list_paths(&self, arguments: &[&str]) -> ApiResult<BTreeSet<Vec<u8>>> {
        let output = self.run_git(arguments, &[])?;
        let paths = output
            .split(|&byte| byte == 0)
            .filter(|path| !path.is_empty());
        Ok(paths.map(<[u8]>::to_vec).collect())
    }
}
