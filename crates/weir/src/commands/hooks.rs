//! git's `pre-commit` and `commit-msg` hooks. They run in the caller's process, with its sandbox and its environment.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use rustix::fs::Access;
use weir_format::{escape_path, unescape_path};
use weir_gitdir::GitDirectory;
use weir_lib::operations::commit::{CommitRequest, PreviewCommitRequest};
use weir_lib::operations::status::ChangeRecord;
use weir_lib::{ApiError, ApiResult, ErrorCode, PathContext};
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, replace_file};
use weir_worktree::{ChangeKind, find_git_directory, find_hooks_directory};

use crate::client::LeafClient;

/// The file, in a tree's `.weir`, with the latest message before and after the `commit-msg` hook.
const EDITED_MESSAGE_FILE: &str = "edited-message";
const SKIP_HINT: &str = "fix what it reports, or skip the hooks with `--no-verify`";

/// Runs the hooks of the tree's `.git`, if weir made it. `commit-msg` may change the message of `request`.
pub(super) fn run_commit_hooks(request: &mut CommitRequest, client: &LeafClient) -> ApiResult<()> {
    let tree_root = client.get_tree_root();
    let git_directory = find_git_directory(tree_root)?;
    if !GitDirectory::exists(&git_directory).with_path(&git_directory)? {
        return Ok(());
    }
    let hooks_directory = find_hooks_directory(tree_root)?;
    let pre_commit = find_hook(locate_hook(tree_root, &hooks_directory, "pre-commit"))?;
    let commit_message = find_hook(locate_hook(tree_root, &hooks_directory, "commit-msg"))?;
    if pre_commit.is_none() && commit_message.is_none() {
        return Ok(());
    }
    let preview = match client.run(&PreviewCommitRequest(request.clone())) {
        // The command may repeat one whose commit exists.
        Err(error) if matches!(error.code, ErrorCode::NothingToCommit | ErrorCode::NotFound) => {
            return restore_edited_message(request, tree_root);
        }
        result => result?,
    };
    // A hook may run weir itself.
    client.release_leaf();

    let scratch_directory = tempfile::tempdir()?;
    let mut variables = Vec::new();
    let object_directory = git_directory.join("objects");
    // A sandbox may have `.git` read-only.
    if rustix::fs::access(&object_directory, Access::WRITE_OK).is_err() {
        let path = scratch_directory.path().join("objects");
        fs::create_dir_all(path.join("info"))
            .and_then(|()| {
                fs::write(
                    path.join("info/alternates"),
                    object_directory.as_os_str().as_encoded_bytes(),
                )
            })
            .with_path(&path)?;
        variables.push(("GIT_OBJECT_DIRECTORY", path));
    }
    let runner = HookRunner {
        tree_root,
        variables: &variables,
        index_path: scratch_directory.path().join("index"),
    };
    runner.stage_changes(&git_directory.join("index"), &preview.changes)?;
    if let Some(hook) = pre_commit {
        let merge_head_path = git_directory.join("MERGE_HEAD");
        let merge_head = allow_absence(fs::read(&merge_head_path)).with_path(&merge_head_path)?;
        let original_index = HookRunner {
            index_path: scratch_directory.path().join("original-index"),
            ..runner
        };
        // git never writes an index in place.
        fs::hard_link(&runner.index_path, &original_index.index_path)
            .or_else(|_| fs::copy(&runner.index_path, &original_index.index_path).map(drop))?;
        let old_refs = merge_head
            .as_ref()
            .map(|_| original_index.read_refs(&git_directory))
            .transpose()?;
        let is_merging = merge_head.is_some();
        // `git stash apply` sets this ref, which must not be taken for that of an earlier `git merge`.
        let auto_merge_path = git_directory.join("AUTO_MERGE");
        let auto_merge = fs::read(&auto_merge_path).ok();
        let auto_merge =
            auto_merge.filter(|_| is_merging && fs::remove_file(&auto_merge_path).is_ok());
        let start_time = SystemTime::now();
        let result = runner.run_program("the pre-commit hook", &mut Command::new(hook), &[]);
        let is_applied = auto_merge_path.exists();
        if let Some(content) = auto_merge.filter(|_| !is_applied) {
            fs::write(&auto_merge_path, content).with_path(&auto_merge_path)?;
        }
        // `git stash` without paths deletes `MERGE_HEAD`, which would abort the merge.
        if let Some((content, [old_head, old_stashes])) = merge_head.zip(old_refs)
            && let [head, stashes] = original_index.read_refs(&git_directory)?
            // A stash that was not popped may have a part of any file's change. git does not log one that equals the last.
            && let has_left_stash = (stashes != old_stashes
                || !stashes.is_empty()
                    && original_index
                        .list_changed_paths(&["--cached", "refs/stash"])?
                        .is_empty())
            && let is_aborted = !merge_head_path.exists()
            && (is_aborted || has_left_stash)
        {
            let is_apply_outdated =
                is_applied && is_last_stash_newer([&old_stashes, &stashes], &git_directory);
            let stashed_paths = if has_left_stash
                && (is_aborted || has_pushed_stash([&old_stashes, &stashes], start_time))
            {
                original_index.list_stashed_paths(&runner, is_applied && !is_apply_outdated)?
            } else {
                BTreeSet::new()
            };
            let undone_paths = original_index.list_undone_paths(&stashed_paths)?;
            if !undone_paths.is_empty() && head != old_head {
                return Err(build_aborted_merge_error());
            }
            original_index.restore_files(&undone_paths)?;
            fs::write(&merge_head_path, content).with_path(&merge_head_path)?;
            // A weir command in the hook has already followed git.
            if client
                .run(&PreviewCommitRequest(request.clone()))?
                .landing_branch
                != preview.landing_branch
            {
                return Err(build_aborted_merge_error());
            }
            if !undone_paths.is_empty() {
                if is_apply_outdated {
                    // git would not log the stash of a repeated command within the same second.
                    std::thread::sleep(Duration::from_millis(1100));
                }
                let message = "the pre-commit hook has undone changes of the pending merge, so they were put back and nothing was committed";
                return Err(ApiError::new(ErrorCode::HookFailed, message).with_hint(SKIP_HINT));
            }
        }
        result?;
        apply_index_changes([&original_index, &runner], is_merging, request, client)?;
    }
    let original = request.message.clone();
    if let Some(hook) = commit_message
        && let Some(message) = original.clone().or(preview.merge_message)
    {
        let message = request.message.insert(message);
        let path = scratch_directory.path().join("COMMIT_EDITMSG");
        let old_text = format!("{}\n", message.trim_end());
        fs::write(&path, &old_text).with_path(&path)?;
        runner.run_program("the commit-msg hook", Command::new(hook).arg(&path), &[])?;
        let new_text = fs::read_to_string(&path).with_path(&path)?;
        if new_text != old_text {
            new_text.trim_end().clone_into(message);
        }
        save_edited_message((original.as_deref(), message), tree_root)?;
    }
    Ok(())
}

/// Makes git track the ignored files that the hook has staged. Fails if it has unstaged a change outside a merge.
fn apply_index_changes(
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
    if input.is_empty() {
        return Ok(());
    }
    let index_path = find_git_directory(runner.tree_root)?.join("index");
    HookRunner {
        index_path,
        ..*runner
    }
    .run_program(
        "`git update-index` for the hooks",
        Command::new("git").args([
            "update-index",
            "--add",
            "--remove",
            "--replace",
            "-z",
            "--stdin",
        ]),
        &input,
    )
}

/// Whether `git stash push`, which resets files, has run since `start_time`. A backup by `git stash store` resets none.
fn has_pushed_stash([old_reflog, reflog]: [&[u8]; 2], start_time: SystemTime) -> bool {
    let [old_reflog, reflog] = [old_reflog, reflog].map(String::from_utf8_lossy);
    let start_seconds = start_time
        .duration_since(SystemTime::UNIX_EPOCH)
        .unwrap_or_default()
        .as_secs();
    let old_lines = BTreeSet::from_iter(old_reflog.lines());
    reflog.lines().any(|line| {
        let (header, message) = line.split_once('\t').unwrap_or_default();
        // git does not log a stash that equals the last, which needs the same time. Its clock can lag by a tick.
        let seconds = header.rsplit(' ').nth(1).and_then(|word| word.parse().ok());
        let is_recent = seconds
            .is_some_and(|seconds: u64| seconds >= start_seconds.saturating_sub(1))
            || std::env::var_os("GIT_COMMITTER_DATE").is_some();
        is_push_message(message) && (is_recent || !old_lines.contains(line))
    })
}

fn is_push_message(message: &str) -> bool {
    message.starts_with("WIP on ") || message.starts_with("On ")
}

/// Whether the hook has left a new `git stash push` on top after its last `git stash apply`, which then was of another stash.
fn is_last_stash_newer([old_reflog, reflog]: [&[u8]; 2], git_directory: &Path) -> bool {
    let [old_reflog, reflog] = [old_reflog, reflog].map(String::from_utf8_lossy);
    let is_new_push = reflog.lines().last().is_some_and(|line| {
        !old_reflog.contains(line) && is_push_message(line.split_once('\t').unwrap_or_default().1)
    });
    let read_mtime = |name| git_directory.join(name).metadata().ok()?.modified().ok();
    is_new_push && read_mtime("logs/refs/stash") > read_mtime("AUTO_MERGE")
}

/// Splits the `output` of a git command with `-z`.
fn split_paths(output: &[u8]) -> BTreeSet<Vec<u8>> {
    let paths = output
        .split(|&byte| byte == 0)
        .filter(|path| !path.is_empty());
    paths.map(<[u8]>::to_vec).collect()
}

fn build_aborted_merge_error() -> ApiError {
    ApiError::new(ErrorCode::HookFailed, "the pre-commit hook has aborted the pending merge, so nothing was committed")
        .with_hint("keep a copy of the resolved files, run `weir checkout HEAD --force`, and start the merge or the landing again")
}

fn get_edited_message_path(tree_root: &Path) -> PathBuf {
    tree_root.join(LEAF_DIRECTORY).join(EDITED_MESSAGE_FILE)
}

fn save_edited_message(messages: (Option<&str>, &str), tree_root: &Path) -> ApiResult<()> {
    let path = get_edited_message_path(tree_root);
    let content = serde_json::to_vec(&messages).expect("strings serialize");
    replace_file(&path, &path.with_extension("new"), 0o600, |file| {
        file.write_all(&content)
    })
    .with_path(&path)
}

/// Gives a repeated command the message that the hook gave its first run, by which that run's commit is recognized.
fn restore_edited_message(request: &mut CommitRequest, tree_root: &Path) -> ApiResult<()> {
    let path = get_edited_message_path(tree_root);
    if let Some(content) = allow_absence(fs::read(&path)).with_path(&path)? {
        let (original, edited): (Option<String>, String) = serde_json::from_slice(&content)
            .map_err(io::Error::other)
            .with_path(&path)?;
        if request.message == original {
            request.message = Some(edited);
        }
    }
    Ok(())
}

/// In a mounted tree `.git` is a symlink into `.weir`, so a relative link from it to the tree's files dangles. Returns
/// the intended file then.
fn locate_hook(tree_root: &Path, hooks_directory: &Path, name: &str) -> PathBuf {
    let path = hooks_directory.join(name);
    if hooks_directory != tree_root.join(".git/hooks") || path.exists() {
        return path;
    }
    let resolve_link = |link_path: &Path, root_prefix: &str| {
        let target = link_path.read_link().ok()?;
        Some(tree_root.join(target.strip_prefix(root_prefix).ok()?))
    };
    resolve_link(&path, "../..")
        .or_else(|| Some(resolve_link(hooks_directory, "..")?.join(name)))
        .unwrap_or(path)
}

/// Like git, it skips a hook that is not executable.
fn find_hook(path: PathBuf) -> ApiResult<Option<PathBuf>> {
    match rustix::fs::access(&path, Access::EXEC_OK).map_err(io::Error::from) {
        Ok(()) => Ok(Some(path)),
        Err(error)
            if weir_lib::is_absent(&error) || error.kind() == io::ErrorKind::PermissionDenied =>
        {
            Ok(None)
        }
        Err(error) => Err(error).with_path(&path),
    }
}

/// Runs programs with an index of their own, as git does for a commit of some paths.
struct HookRunner<'a> {
    tree_root: &'a Path,
    index_path: PathBuf,
    variables: &'a [(&'static str, PathBuf)],
}

impl HookRunner<'_> {
    /// Stages exactly `changes`, since hooks check what is staged.
    fn stage_changes(&self, real_index_path: &Path, changes: &[ChangeRecord]) -> ApiResult<()> {
        // The copy supplies the stat data of all other files, which is valid only with the same mtime.
        fs::copy(real_index_path, &self.index_path)
            .and_then(|_| {
                fs::File::open(&self.index_path)?
                    .set_modified(real_index_path.metadata()?.modified()?)
            })
            .with_path(real_index_path)?;
        let reset = ["reset", "--quiet", "--", ":/"];
        self.run_program(
            "`git reset` for the hooks",
            Command::new("git").args(reset),
            &[],
        )?;
        // `--remove` examines the file, and fails if a symlink has replaced its directory.
        for (is_deleted, option) in [(true, "--force-remove"), (false, "--remove")] {
            let mut paths = Vec::new();
            for change in changes {
                if (change.kind == ChangeKind::Deleted.as_str()) == is_deleted {
                    paths.extend_from_slice(&unescape_path(&change.path));
                    paths.push(0);
                }
            }
            if !paths.is_empty() {
                self.run_program(
                    "`git update-index` for the hooks",
                    Command::new("git").args([
                        "update-index",
                        "--add",
                        option,
                        "--replace",
                        "-z",
                        "--stdin",
                    ]),
                    &paths,
                )?;
            }
        }
        Ok(())
    }

    /// Returns the id of `HEAD`, and the reflog of the stashes.
    fn read_refs(&self, git_directory: &Path) -> ApiResult<[Vec<u8>; 2]> {
        let path = git_directory.join("logs/refs/stash");
        Ok([
            self.read_git_output("log", &["-1", "--format=%H", "HEAD", "--"])?,
            allow_absence(fs::read(&path))
                .with_path(&path)?
                .unwrap_or_default(),
        ])
    }

    /// Returns the staged paths that a hook's `git stash` has reset, unless git shows that it wrote them again.
    fn list_stashed_paths(
        &self,
        hook_runner: &Self,
        is_applied: bool,
    ) -> ApiResult<BTreeSet<Vec<u8>>> {
        // `AUTO_MERGE` then has the files that `git stash apply` has written.
        if is_applied {
            return self.list_changed_paths(&["--cached", "AUTO_MERGE"]);
        }
        // With `--keep-index`, the files stay as the hook's index has them.
        let kept_changes = hook_runner.list_staged_changes()?;
        let changes = self.list_staged_changes()?;
        Ok(changes
            .difference(&kept_changes)
            .map(|[_, path]| path.clone())
            .collect())
    }

    /// Returns the modes and ids of each staged change, with its path.
    fn list_staged_changes(&self) -> ApiResult<BTreeSet<[Vec<u8>; 2]>> {
        let arguments = [
            "--raw",
            "--no-abbrev",
            "--no-renames",
            "-z",
            "--cached",
            "HEAD",
            "--",
        ];
        let output = self.read_git_output("diff", &arguments)?;
        let fields = Vec::from_iter(output.split(|&byte| byte == 0).map(<[u8]>::to_vec));
        Ok(fields.as_chunks().0.iter().cloned().collect())
    }

    /// Returns the paths whose staged change has been undone, or among `stashed_paths` altered at all. A merge without
    /// those changes would undo the other side.
    fn list_undone_paths(&self, stashed_paths: &BTreeSet<Vec<u8>>) -> ApiResult<BTreeSet<Vec<u8>>> {
        let changed_paths = self.list_changed_paths(&["HEAD"])?;
        let edited_paths = self.list_changed_paths(&[])?;
        let deleted_paths = self.list_staged_deletions()?;
        let is_file = |path: &[u8]| {
            let metadata = self
                .tree_root
                .join(OsStr::from_bytes(path))
                .symlink_metadata();
            metadata.is_ok_and(|metadata| !metadata.is_dir())
        };
        let mut paths = self.list_changed_paths(&["--cached", "HEAD"])?;
        paths.retain(|path| {
            !changed_paths.contains(path)
                || stashed_paths.contains(path) && edited_paths.contains(path)
                || deleted_paths.contains(path) && is_file(path)
        });
        Ok(paths)
    }

    /// Gives `paths` their staged state.
    fn restore_files(&self, paths: &BTreeSet<Vec<u8>>) -> ApiResult<()> {
        let deleted_paths = self.list_staged_deletions()?;
        let mut input = Vec::new();
        for path in paths {
            if deleted_paths.contains(path) {
                let path = self.tree_root.join(OsStr::from_bytes(path));
                allow_absence(fs::remove_file(&path)).with_path(&path)?;
            } else {
                input.extend_from_slice(path);
                input.push(0);
            }
        }
        let arguments = ["checkout-index", "--force", "-z", "--stdin"];
        self.run_program(
            "`git checkout-index` for the hooks",
            Command::new("git").args(arguments),
            &input,
        )
    }

    fn list_staged_deletions(&self) -> ApiResult<BTreeSet<Vec<u8>>> {
        self.list_changed_paths(&["--cached", "--diff-filter=D", "HEAD"])
    }

    fn list_changed_paths(&self, arguments: &[&str]) -> ApiResult<BTreeSet<Vec<u8>>> {
        let arguments = [&["--name-only", "--no-renames", "-z"], arguments, &["--"]].concat();
        Ok(split_paths(&self.read_git_output("diff", &arguments)?))
    }

    /// Returns the paths in the index that git's rules ignore.
    fn list_ignored_paths(&self) -> ApiResult<BTreeSet<Vec<u8>>> {
        let arguments = ["--cached", "--ignored", "--exclude-standard", "-z"];
        Ok(split_paths(&self.read_git_output("ls-files", &arguments)?))
    }

    fn read_git_output(&self, subcommand: &str, arguments: &[&str]) -> ApiResult<Vec<u8>> {
        let output_path = self.index_path.with_extension("output");
        let output = fs::File::create(&output_path).with_path(&output_path)?;
        self.run_with_stdout(
            &format!("`git {subcommand}` for the hooks"),
            Command::new("git").arg(subcommand).args(arguments),
            &[],
            output.into(),
        )?;
        fs::read(&output_path).with_path(&output_path)
    }

    /// The program's stdout goes to stderr, so that `--json` still prints one document.
    fn run_program(&self, description: &str, command: &mut Command, input: &[u8]) -> ApiResult<()> {
        self.run_with_stdout(description, command, input, io::stderr().into())
    }

    fn run_with_stdout(
        &self,
        description: &str,
        command: &mut Command,
        input: &[u8],
        stdout: Stdio,
    ) -> ApiResult<()> {
        command
            .current_dir(self.tree_root)
            .env_remove("GIT_DIR")
            .env_remove("GIT_WORK_TREE")
            .env("GIT_INDEX_FILE", &self.index_path)
            .envs(self.variables.iter().cloned())
            .env("GIT_EDITOR", ":")
            .stdin(Stdio::piped())
            .stdout(stdout);
        let result = command.spawn().and_then(|mut child| {
            let written = child.stdin.take().expect("stdin is piped").write_all(input);
            let status = child.wait()?;
            if status.success() {
                written.map(|()| status)
            } else {
                Ok(status)
            }
        });
        let message = match result {
            Ok(status) if status.success() => return Ok(()),
            Ok(status) => format!("{description} failed ({status}), so nothing was committed"),
            Err(error) => format!("cannot run {description}: {error}"),
        };
        Err(ApiError::new(ErrorCode::HookFailed, message).with_hint(SKIP_HINT))
    }
}
