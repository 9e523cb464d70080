//! Finds the ignored files that an update would expose to the next commit, by changing an ignore file.

use std::collections::HashMap;

use weir_format::Mode;
use weir_format::limits::MAX_IGNORE_FILE_BYTES;
use weir_format::path::{split_path, to_path};

use super::plan::Plan;
use crate::disk::list_subtree;
use crate::open_tree::OpenTree;
use crate::scan::{Scope, is_ignore_file_name, may_unignore_paths, read_ignore_file};
use crate::{Error, Result, TreeContext};

/// A directory with more files than this, and no tracked one, is excluded whole.
const MAX_LISTED_FILE_COUNT: usize = 256;

/// Returns the untracked files and directories that are ignored now, and not after `plan`.
pub(crate) fn list_exposed_paths(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    plan: &Plan<'_>,
) -> Result<Vec<Vec<u8>>> {
    let mut new_texts = HashMap::new();
    let mut scope = Scope::default();
    for action in &plan.actions {
        let (prefix, name) = split_path(&action.path);
        if !is_ignore_file_name(name) || !action.is_needed() {
            continue;
        }
        let mut new_text = Vec::new();
        if let Some(file) = action.new.filter(|file| file.mode != Mode::Symlink) {
            let content = context
                .history
                .read_content(file.content, MAX_IGNORE_FILE_BYTES);
            new_text = content
                .map_err(|error| Error::from_content(&action.path, error))?
                .unwrap_or_default()
                .into();
        }
        match read_ignore_file(&mut tree.disk.create_cursor(), &action.path) {
            // Its rules have never applied, and the update that wrote it excluded what the earlier ones ignored.
            Err(Error::IgnoreFileTooLarge(..)) => {}
            old_file => {
                let old_text = old_file?.map(|(text, _)| text).unwrap_or_default();
                if may_unignore_paths(&old_text, &new_text) {
                    scope.insert(to_path(prefix));
                }
            }
        }
        new_texts.insert(action.path.to_vec(), new_text);
    }
    if scope.is_empty() {
        return Ok(Vec::new());
    }

    tree.load_global_excludes(context)?;
    let (scanner, _) = tree.create_scanner();
    let mut cursor = scanner.disk.create_cursor();
    let mut new_matcher = scanner.create_matcher().with_replaced_files(new_texts);
    let mut exposed_paths = Vec::new();
    for entry in scanner.list_ignored_entries(&scope)? {
        if new_matcher.is_ignored(&entry.path, entry.is_directory)? {
            continue;
        }
        if entry.is_directory {
            let max_count = if plan.writes_below(&entry.path) {
                usize::MAX
            } else {
                MAX_LISTED_FILE_COUNT
            };
            match list_subtree(&mut cursor, &entry.path, max_count) {
                Ok(subtree) if subtree.file_paths.len() <= max_count => {
                    exposed_paths.extend(subtree.file_paths);
                    continue;
                }
                Err(error) if !error.is_permission_denied() => return Err(error),
                Ok(_) | Err(_) => {}
            }
        }
        exposed_paths.push(entry.path);
    }
    // `git stash --all` has removed ignored files, which `git stash pop` restores under the new rules.
    if let Some(list_paths) = context.git.and_then(|git| git.list_stashed_paths.as_ref()) {
        let mut old_matcher = scanner.create_matcher();
        for path in list_paths() {
            if scope.contains(&path)
                && old_matcher.is_ignored(&path, false)?
                && !new_matcher.is_ignored(&path, false)?
            {
                exposed_paths.push(path);
            }
        }
    }
    exposed_paths.retain(|path| plan.find_action(path).is_none());
    Ok(exposed_paths)
}
