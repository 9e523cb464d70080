//! The hooks that check or edit the message.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use weir_gitdir::settings::Hook;
use weir_lib::location::Location;
use weir_lib::operations::commit::CommitRequest;
use weir_lib::{ApiResult, PathContext};
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, replace_file};

use super::runner::HookRunner;

/// The file, in a tree's `.weir`, with the latest message before and after the hooks.
const EDITED_MESSAGE_FILE: &str = "edited-message";

/// Runs `prepare-commit-msg` and `commit-msg` on the message of `request`, or else on `default_message`.
pub(super) fn run_message_hooks(
    [prepare_hooks, check_hooks]: [&[Hook]; 2],
    runner: &HookRunner<'_>,
    default_message: Option<String>,
    request: &mut CommitRequest,
) -> ApiResult<()> {
    let original = request.message.clone();
    let Some(message) = original.clone().or(default_message) else {
        return Ok(());
    };
    let message = request.message.insert(message);
    let path = runner.index_path.with_file_name("COMMIT_EDITMSG");
    let old_text = format!("{}\n", message.trim_end());
    fs::write(&path, &old_text).with_path(&path)?;
    let source = if original.is_some() {
        "message"
    } else {
        "merge"
    };
    runner.run_hooks(
        prepare_hooks,
        "prepare-commit-msg",
        &[path.as_ref(), source.as_ref()],
    )?;
    runner.run_hooks(check_hooks, "commit-msg", &[path.as_ref()])?;
    let new_text = fs::read_to_string(&path).with_path(&path)?;
    if new_text != old_text {
        new_text.trim_end().clone_into(message);
    }
    save_edited_message((original.as_deref(), message), runner.tree_root)
}

fn get_edited_message_path(tree_root: &Path) -> PathBuf {
    // A sandbox cannot write `.weir`.
    let is_sandboxed = Location::read(tree_root)
        .is_ok_and(|location| location.is_some_and(|location| location.is_sandboxed));
    let directory = if is_sandboxed { ".git" } else { LEAF_DIRECTORY };
    tree_root.join(directory).join(EDITED_MESSAGE_FILE)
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
pub(super) fn restore_edited_message(
    request: &mut CommitRequest,
    tree_root: &Path,
) -> ApiResult<()> {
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
