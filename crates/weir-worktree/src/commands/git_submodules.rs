//! The changes of submodules that only git has (journal/bugs/git-directory/git-rebase-drops-submodule-change.md).
//!
//! Nothing tells a deliberate change from an outdated index entry, so a command fails unless `--allow` names the path.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use weir_format::limits::MAX_TEXT_MERGE_BYTES;
use weir_format::{Manifest, ManifestHeader};
use weir_gitdir::settings::{GitConfig, has_submodule_path};
use weir_history::{
    SHA1_ID_LENGTH, SHA256_ID_LENGTH, Submodules, convert_submodule_id, encode_submodules,
    find_submodules, is_submodule_alias,
};

use crate::git::{query_config, read_submodule_declarations};
use crate::open_tree::OpenTree;
use crate::scan::Scope;
use crate::{Error, GitSubmoduleChange, Result, TreeContext};

const GITMODULES_NAME: &str = ".gitmodules";

/// Returns the changes that the next commit does not inherit. Fails unless `allowed` has the very path of each.
pub(super) fn select_submodule_changes<'a>(
    tree: &OpenTree,
    context: TreeContext<'a>,
    allowed: &Scope,
) -> Result<Vec<&'a GitSubmoduleChange>> {
    let Some(git) = context.git.filter(|git| !git.submodule_changes.is_empty()) else {
        return Ok(Vec::new());
    };
    let inherited = load_inherited_submodules(tree, context)?;
    let root_path = &tree.disk.root_path;
    let new_text = read_submodule_declarations(root_path)?;
    let base_tree = context.history.load_tree(tree.state().id)?;
    let old_text = match base_tree.find_file(GITMODULES_NAME.as_bytes()) {
        Some(file) => context
            .history
            .read_content(file.content, MAX_TEXT_MERGE_BYTES)?,
        None => None,
    };
    let old_text = old_text.unwrap_or_default();
    // `git add --all` deletes a submodule that has no directory, and adds each nested repository as one.
    let is_side_effect = |change: &GitSubmoduleChange| {
        let [was_declared, is_declared] =
            [&old_text[..], &new_text[..]].map(|text| has_submodule_path(text, &change.path));
        match (&change.old_commit, &change.new_commit) {
            // Only another parent of the merge has it.
            (None, None) => !change.is_committed && is_declared,
            (_, None) => !change.is_committed && was_declared == is_declared,
            (None, _) => {
                let directory = root_path.join(OsStr::from_bytes(&change.path));
                !is_declared && directory.join(".git").exists()
            }
            _ => false,
        }
    };
    let mut changes = Vec::from_iter(&git.submodule_changes);
    changes.retain(|change| {
        let commit = inherited.get(&change.path);
        // A `.git` of 0.4.0 resolves no alias.
        let alias = commit.map(|commit| convert_submodule_id(commit, SHA1_ID_LENGTH));
        commit != change.new_commit.as_ref()
            && alias != change.new_commit
            && !is_side_effect(change)
    });
    let mut refused_changes = Vec::from_iter(changes.iter().copied().cloned());
    refused_changes.retain(|change| {
        allowed.iterate_paths().all(|path| path != change.path)
            || change.new_commit.as_deref().is_some_and(is_submodule_alias)
    });
    for change in &mut refused_changes {
        change.old_commit = inherited.get(&change.path).cloned();
    }
    if !refused_changes.is_empty() {
        return Err(Error::SubmodulesChangedInGit(refused_changes));
    }
    // git cuts a checkout's SHA-256 id to the length of those in its index.
    for change in &changes {
        if change.new_commit.as_ref().map(String::len) == Some(SHA1_ID_LENGTH)
            && (inherited.get(&change.path).map(String::len) == Some(SHA256_ID_LENGTH)
                || query_config(
                    &root_path.join(OsStr::from_bytes(&change.path)),
                    GitConfig::uses_sha256,
                )
                .unwrap_or(false))
        {
            return Err(Error::SubmoduleIdTruncated(change.path.clone()));
        }
    }
    Ok(changes)
}

/// Lists the inherited submodules with `changes` in `header`, unless `changes` is empty.
pub(super) fn apply_submodule_changes(
    tree: &OpenTree,
    context: TreeContext<'_>,
    changes: &[&GitSubmoduleChange],
    header: &mut ManifestHeader,
) -> Result<()> {
    if changes.is_empty() {
        return Ok(());
    }
    let mut submodules = load_inherited_submodules(tree, context)?;
    for change in changes {
        match &change.new_commit {
            Some(commit) => submodules.insert(change.path.clone(), commit.clone()),
            None => submodules.remove(&change.path),
        };
    }
    header.extensions.extend([encode_submodules(&submodules)]);
    Ok(())
}

/// Fails if files of `manifest` have replaced the submodule of one of `changes`.
pub(super) fn check_submodules_are_kept(
    manifest: &Manifest,
    changes: &[&GitSubmoduleChange],
) -> Result<()> {
    for change in changes {
        let submodules = find_submodules(manifest.header()).unwrap_or_default();
        if submodules.get(&change.path) != change.new_commit.as_ref() {
            return Err(Error::SubmoduleReplacedByFiles(change.path.clone()));
        }
    }
    Ok(())
}

fn load_inherited_submodules(tree: &OpenTree, context: TreeContext<'_>) -> Result<Submodules> {
    let state = tree.state();
    let parents = match &state.merge {
        Some(merge) => &merge.parents[..],
        None => state.id.as_slice(),
    };
    Ok(context
        .history
        .load_inherited_submodules(parents, state.id)?)
}
