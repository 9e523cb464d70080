//! Applies the [`crate::GitState`] of a command: the files that git adds or hides, and the states that are refused.

use weir_format::Mode;
use weir_format::path::is_reserved;
use weir_gitdir::settings::{GitConfig, read_sparse_patterns};

use super::conflicts::{check_new_markers, list_git_conflicts};
use super::git_submodules::select_submodule_changes;
use crate::disk::{Timestamp, hash_path};
use crate::error::IoContext;
use crate::git::query_config;
use crate::open_tree::OpenTree;
use crate::scan::{Candidate, Exception, RuleSource, Scope, build_sparse_matcher};
use crate::{Error, HiddenKind, Result, TreeContext, WarningKind};

/// Fails if git is in a state that a commit cannot record. A command that changes what is checked out replaces git's
/// index, and so would hide that state from the next commit.
pub(crate) fn check_git_state(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    allowed: &Scope,
) -> Result<()> {
    let Some(git) = context.git else {
        return Ok(());
    };
    let conflicts = list_git_conflicts(tree, context)?;
    if let Some(command) = git.unfinished_command {
        return Err(Error::GitCommandInProgress(command.to_owned()));
    }
    if !conflicts.is_empty() {
        return Err(Error::GitConflicts(conflicts));
    }
    check_new_markers(
        tree,
        context.history,
        git.conflicted_paths.iter().copied(),
        allowed,
    )?;
    if !git.hidden_changes.is_empty() {
        let paths = git.hidden_changes.iter().map(|path| path.to_vec());
        return Err(Error::HiddenByGit(paths.collect()));
    }
    let mut stale_paths = Vec::new();
    for &(path, is_merged) in git
        .stale_paths
        .iter()
        .filter(|(path, _)| !allowed.contains(path))
    {
        // The checked-out manifest may itself have the old version.
        let found = hash_path(&mut tree.disk.create_cursor(), path, Timestamp::MIN)?;
        if is_merged || found.map(|(file, _)| file) != tree.cache.index().get_file(path) {
            stale_paths.push(path.to_vec());
        }
    }
    stale_paths.dedup();
    if !stale_paths.is_empty() {
        return Err(Error::StaleAfterGitReset(stale_paths));
    }
    let removed_paths = git.removed_paths.iter().copied();
    let absent_paths = tree.kind.list_merged_deletions(tree)?;
    let removed_paths = removed_paths.filter(|&path| {
        !allowed.contains(path)
            && (absent_paths.binary_search_by(|other| (**other).cmp(path))).is_err()
    });
    let files = list_ignored_files(tree, context, removed_paths, RuleSource::Git)?;
    if !files.is_empty() {
        let paths = files.into_iter().map(|file| file.path);
        return Err(Error::UntrackedByGit(paths.collect()));
    }
    select_submodule_changes(tree, context, allowed).map(drop)
}

/// Returns the untracked files whose path `is_selected`, and that git tracks although its rules ignore them.
///
/// git does not know `.weirignore`, so `git add --all` says nothing about the files that it matches. Those are left out
/// with a warning, unless another parent of the pending merge tracks them.
pub(crate) fn list_forced_files(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    is_selected: impl Fn(&[u8]) -> bool,
) -> Result<Vec<Candidate>> {
    let added_paths = context.git.iter().flat_map(|git| &git.added_paths);
    let added_paths = Vec::from_iter(added_paths.copied().filter(|path| {
        is_selected(path)
            && tree.cache.index().get(path).is_none()
            && !path.split(|&byte| byte == b'/').any(is_reserved)
    }));
    if added_paths.is_empty() {
        return Ok(Vec::new());
    }
    let files = list_ignored_files(tree, context, added_paths.into_iter(), RuleSource::All)?;
    let mut parent_trees = Vec::new();
    for &id in tree.state().merge.iter().flat_map(|merge| &merge.parents) {
        parent_trees.push(context.history.load_tree(id)?);
    }
    let (scanner, _) = tree.create_scanner();
    let mut matcher = scanner.create_matcher().with_source(RuleSource::Weir);
    let (mut forced_files, mut skipped_paths) = (Vec::new(), Vec::new());
    for file in files {
        let mut parents = parent_trees.iter();
        if parents.any(|parent| parent.find_file(&file.path).is_some())
            || !matcher.is_ignored(&file.path, false)?
        {
            forced_files.push(file);
        } else {
            skipped_paths.push(file.path);
        }
    }
    drop(matcher);
    for path in skipped_paths {
        if !matches!(
            tree.exceptions.find_exception(&path),
            Some((_, Exception::Included))
        ) {
            context.warn(WarningKind::TrackedOnlyByGit, &path);
        }
    }
    Ok(forced_files)
}

/// Returns the files at those of `paths` that the rules of `source` ignore.
pub(super) fn list_ignored_files<'a>(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    paths: impl Iterator<Item = &'a [u8]>,
    source: RuleSource,
) -> Result<Vec<Candidate>> {
    let mut paths = paths.peekable();
    if paths.peek().is_none() {
        return Ok(Vec::new());
    }
    tree.load_global_excludes(context)?;
    let (scanner, _) = tree.create_scanner();
    let mut cursor = scanner.disk.create_cursor();
    let mut matcher = scanner.create_matcher().with_source(source);
    let mut files = Vec::new();
    for path in paths {
        if matcher.is_ignored(path, false)? {
            files.extend(Candidate::find_file(&mut cursor, path)?);
        }
    }
    Ok(files)
}

fn is_sparse_checkout(tree: &OpenTree, context: TreeContext<'_>) -> Result<bool> {
    let setting = context.caller.and_then(|caller| caller.is_sparse_checkout);
    setting.map_or_else(
        || query_config(&tree.disk.root_path, GitConfig::is_sparse_checkout),
        Ok,
    )
}

/// Removes the `candidates` that git takes to be unchanged, unless `allowed` names the file itself.
pub(super) fn remove_hidden_files(
    tree: &OpenTree,
    context: TreeContext<'_>,
    candidates: &mut Vec<Candidate>,
    allowed: &Scope,
) -> Result<()> {
    let has_deletions = candidates.iter().any(|file| file.stat.is_none());
    let Some(git) = context
        .git
        .filter(|git| has_deletions || !git.hidden_paths.is_empty())
    else {
        return Ok(());
    };
    let is_sparse = is_sparse_checkout(tree, context)?;
    // `git read-tree` drops the flags, and `git add` still skips the absent files outside the patterns.
    if is_sparse
        && has_deletions
        && git
            .hidden_paths
            .values()
            .all(|&kind| kind != HiddenKind::SkipWorktree)
    {
        let paths = list_unflagged_sparse_paths(tree, context, candidates, allowed)?;
        candidates.retain(|file| paths.binary_search(&file.path).is_err());
    }
    candidates.retain(|file| match git.hidden_paths.get(&*file.path) {
        Some(HiddenKind::SkipWorktree) if is_sparse && file.stat.is_some() => true,
        Some(_) if tree.cache.index().get(&file.path).is_some() => {
            allowed.iterate_paths().any(|path| path == file.path)
        }
        _ => true,
    });
    Ok(())
}

/// Fails if `candidates` delete a file outside a sparse checkout. While other files have flags, that may be the agent's
/// deletion, or a file that has lost its flag.
pub(super) fn check_sparse_deletions(
    tree: &OpenTree,
    context: TreeContext<'_>,
    candidates: &[Candidate],
    allowed: &Scope,
) -> Result<()> {
    let mut paths = list_unflagged_sparse_paths(tree, context, candidates, allowed)?;
    paths.retain(|path| !allowed.contains(path));
    if paths.is_empty() {
        Ok(())
    } else {
        Err(Error::AbsentOutsideSparseCheckout(paths))
    }
}

/// Returns the paths of the absent `candidates` that git's index has without a flag, outside a sparse checkout's patterns.
fn list_unflagged_sparse_paths(
    tree: &OpenTree,
    context: TreeContext<'_>,
    candidates: &[Candidate],
    allowed: &Scope,
) -> Result<Vec<Vec<u8>>> {
    let mut paths = Vec::new();
    if let Some(git) = context.git
        && candidates.iter().any(|file| file.stat.is_none())
        && let Some(text) =
            read_sparse_patterns(&tree.disk.root_path).in_operation("read", b".git")?
        && is_sparse_checkout(tree, context)?
    {
        let is_included = build_sparse_matcher(&text);
        let present_files = candidates.iter().filter(|file| file.stat.is_some());
        let present_paths = Scope::from_iter(present_files.map(|file| file.path.clone()));
        let merges = tree.state().merge.iter();
        let merged_paths = Scope::from_iter(merges.flat_map(|merge| merge.paths.iter().cloned()));
        let mut cursor = tree.disk.create_cursor();
        for Candidate { path, .. } in candidates {
            if !git.hidden_paths.contains_key(&**path)
                && !is_included(path)
                && git.removed_paths.binary_search(&&**path).is_err()
                && allowed.iterate_paths().all(|other| other != path)
                && !merged_paths.contains(path)
                && !present_paths.contains(path)
                && matches!(cursor.stat(path), Ok(None))
            {
                paths.push(path.clone());
            }
        }
    }
    Ok(paths)
}

/// Fails if `core.fileMode` is false, and git would give a file another mode than a commit of `candidates`, which are
/// those in `scope`. A tree's files always have the modes of its manifest.
pub(super) fn check_file_modes(
    tree: &OpenTree,
    context: TreeContext<'_>,
    candidates: &[Candidate],
    scope: &Scope,
    allowed: &Scope,
) -> Result<()> {
    let Some(git) = context.git else {
        return Ok(());
    };
    let mut cursor = tree.disk.create_cursor();
    let mut staged_files = Vec::new();
    for path in git.mode_changes.iter().filter(|path| scope.contains(path)) {
        staged_files.extend(Candidate::find_file(&mut cursor, path)?);
    }
    let merged_paths = Scope::from_iter(
        tree.state()
            .merge
            .iter()
            .flat_map(|merge| merge.paths.iter().cloned()),
    );
    let mut paths = Vec::new();
    for Candidate { path, stat, .. } in candidates.iter().chain(&staged_files) {
        let was_executable = tree
            .cache
            .index()
            .get_file(path)
            .is_some_and(|file| file.mode == Mode::Executable);
        let is_executable_in_git =
            was_executable != git.mode_changes.binary_search(&&**path).is_ok();
        let other_mode = if is_executable_in_git {
            Mode::File
        } else {
            Mode::Executable
        };
        if stat.and_then(|stat| stat.get_mode()) == Some(other_mode)
            && !allowed.contains(path)
            && !merged_paths.contains(path)
        {
            paths.push(path.clone());
        }
    }
    let setting = context.caller.and_then(|caller| caller.ignores_file_modes);
    if paths.is_empty()
        || !setting.map_or_else(
            || query_config(&tree.disk.root_path, GitConfig::ignores_file_modes),
            Ok,
        )?
    {
        return Ok(());
    }
    paths.sort_unstable();
    paths.dedup();
    Err(Error::ModeDiffersFromGit(paths))
}
