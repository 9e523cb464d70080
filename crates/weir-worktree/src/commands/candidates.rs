//! Selects the paths that a commit may take: the result of a scan, and the exceptions to the ignore rules.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use weir_format::path::{is_reserved, is_within, iterate_ancestors, split_path, to_prefix};
use weir_format::validate_path;
use weir_gitdir::settings::{has_stash, has_submodule_path};
use weir_history::Change;

use super::git_checks::{list_forced_files, remove_hidden_files};
use super::hidden_rules::{apply_conditional_rules, apply_masked_rules};
use crate::disk::list_subtree;
use crate::git::{find_git_directory, read_submodule_declarations};
use crate::open_tree::OpenTree;
use crate::scan::{
    Candidate, Exception, IgnoredMoves, Scanner, Scope, find_ignored_moves, is_ignore_file_name,
    list_masked_paths,
};
use crate::{Result, TreeContext, WarningKind};

/// Returns the candidates in `scope`, in path order. `allowed` is as [`crate::CommitRequest::allowed_paths`].
pub(crate) fn find_candidates(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    scope: &Scope,
    allowed: &Scope,
) -> Result<Vec<Candidate>> {
    scan_tree(tree, context, scope, allowed, false).map(|(candidates, _)| candidates)
}

/// As [`find_candidates`]. The changes of the pending merge that are known to be unedited may be returned separately, in
/// path order, since no ignore rule applies to them and their content is known.
pub(crate) fn find_candidates_beside_merge(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    scope: &Scope,
    allowed: &Scope,
) -> Result<(Vec<Candidate>, Vec<Change>)> {
    // Each of these can make a difference at a merged path.
    let separates_merge = scope.is_all()
        && allowed.is_empty()
        && (tree.state().merge.as_ref()).is_some_and(|merge| merge.files.is_some())
        && context.git.is_none_or(|git| git.hidden_paths.is_empty())
        && tree.exceptions.is_empty()
        && tree.journal.ambiguous_files().is_empty();
    scan_tree(tree, context, scope, allowed, separates_merge)
}

fn scan_tree(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    scope: &Scope,
    allowed: &Scope,
    separates_merge: bool,
) -> Result<(Vec<Candidate>, Vec<Change>)> {
    for path in scope.iterate_paths().chain(allowed.iterate_paths()) {
        if !path.is_empty() {
            validate_path(path)?;
        }
    }
    // The command only reads files, so a read-only view of them is as good as any.
    let mut hidden_paths = context.foreign_paths.to_vec();
    hidden_paths.retain(|path| !context.read_only_paths.contains(path));
    let context = TreeContext {
        foreign_paths: &hidden_paths,
        ..context
    };
    let untracked_masks = list_untracked_masks(tree, context, [scope, allowed])?;
    tree.load_global_excludes(context)?;
    let kind = Arc::clone(&tree.kind);
    let (scanner, detector) = tree.create_scanner();
    let (result, merged_changes) =
        if separates_merge && let Some(results) = kind.scan_beside_merge(scanner)? {
            results
        } else if scope.is_all() {
            (detector.scan(scanner)?, Vec::new())
        } else {
            (detector.scan_scope(scanner, scope)?, Vec::new())
        };
    let is_examined = |path: &[u8]| {
        scope.contains(path)
            && (merged_changes.binary_search_by(|change| (*change.path).cmp(path))).is_err()
    };
    let merged_additions = (merged_changes.iter())
        .filter(|change| change.old.is_none())
        .map(|change| &*change.path);
    for path in &result.unreadable_paths {
        if !untracked_masks.contains(path) {
            context.warn(WarningKind::Unreadable, path);
        }
    }
    let mut candidates = result.candidates;
    if !hidden_paths.is_empty() {
        candidates.retain(|candidate| !untracked_masks.contains(&candidate.path));
    }
    remove_hidden_files(tree, context, &mut candidates, allowed)?;
    let forced_files = list_forced_files(tree, context, is_examined)?;
    let (scanner, _) = tree.create_scanner();

    apply_masked_rules(scanner, context.history, &mut candidates)?;
    apply_conditional_rules(scanner, &mut candidates, allowed)?;
    remove_submodule_files(scanner, &mut candidates, allowed)?;
    let mut masked_paths = list_masked_paths(scanner, &candidates)?;
    masked_paths.retain(|path| !allowed.contains(path));
    for path in &masked_paths {
        context.warn(WarningKind::Masked, path);
    }
    let masked = Scope::from_iter(masked_paths);
    candidates
        .retain(|candidate| !masked.contains(&candidate.path) || allowed.contains(&candidate.path));

    let moves = find_ignored_moves(scanner, &candidates, merged_additions.clone())?;
    let mut additions = list_allowed_files(scanner, allowed)?;
    additions.extend(list_written_files(tree, is_examined)?);
    additions.extend(forced_files);
    add_moved_files(&mut additions, moves, context, scope, allowed);
    additions.extend(list_replaced_ancestors(tree, scope)?);
    for path in (additions.iter().map(|file| &*file.path)).chain(merged_additions) {
        context.check_is_shared(path)?;
    }
    apply_exceptions(tree, context, &mut candidates, &additions, scope, allowed)?;
    if !additions.is_empty() {
        candidates.extend(additions);
        candidates.sort_by(|left, right| left.path.cmp(&right.path));
        candidates.dedup_by(|left, right| left.path == right.path);
    }
    if scope.is_all() {
        tree.cache.retain_modified_files(|path| {
            candidates
                .binary_search_by(|candidate| (*candidate.path).cmp(path))
                .is_ok()
        });
    }
    // The scan has not asked the mount's server about the files that the merge has added.
    if tree.state().merge.is_some() {
        let is_unknown = |file: &&mut Candidate| file.stat.is_some() && file.stored_file.is_none();
        let unknown_files = Vec::from_iter(candidates.iter_mut().filter(is_unknown));
        let paths = Vec::from_iter(unknown_files.iter().map(|file| &*file.path));
        let stats = tree.kind.read_mounted_stats(tree, &paths)?;
        for (candidate, stat) in unknown_files.into_iter().zip(stats.unwrap_or_default()) {
            candidate.stored_file = stat.map(|stat| stat.file);
        }
    }
    Ok((candidates, merged_changes))
}

/// Returns the foreign paths that are neither tracked nor ignored, whose files a command leaves out. Fails if another is
/// not excluded, if one decides what is ignored, or if one of `named_scopes` names a path in it.
fn list_untracked_masks(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    named_scopes: [&Scope; 2],
) -> Result<Scope> {
    let mut masks = Scope::default();
    for path in context.foreign_paths {
        if is_excluded(tree, context, path)? {
            continue;
        }
        let mask = Scope::from_iter([path.clone()]);
        if path.is_empty()
            || tree.cache.index().is_tracked(path)
            || is_ignore_file_name(split_path(path).1)
            || !list_written_files(tree, |path| mask.contains(path))?.is_empty()
            || (named_scopes.iter())
                .any(|scope| scope.iterate_paths().any(|named| mask.contains(named)))
        {
            context.check_is_shared(path)?;
        }
        context.warn(WarningKind::Masked, path);
        masks.insert(path);
    }
    Ok(masks)
}

/// Returns whether no command reads or writes at or below `path`, unless a manifest or the user names it.
pub(crate) fn is_excluded(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    path: &[u8],
) -> Result<bool> {
    if path.split(|&byte| byte == b'/').any(is_reserved) {
        return Ok(true);
    }
    tree.load_global_excludes(context)?;
    if path.is_empty() || !list_written_files(tree, |other| is_within(other, path))?.is_empty() {
        return Ok(false);
    }
    let (scanner, _) = tree.create_scanner();
    if scanner.index.is_tracked(path) {
        return Ok(false);
    }
    let is_directory = scanner
        .disk
        .create_cursor()
        .stat(path)?
        .is_some_and(|stat| stat.is_directory());
    let mut matcher = scanner.create_matcher();
    if is_directory {
        matcher.is_directory_excluded(&to_prefix(path))
    } else {
        matcher.is_ignored(path, false)
    }
}

/// Removes the `candidates` outside `allowed` that are in a checked-out submodule: a git working tree that a tracked
/// `.gitmodules` declares or whose repository is in `.git/modules`, and that has no tracked file.
fn remove_submodule_files(
    scanner: Scanner<'_>,
    candidates: &mut Vec<Candidate>,
    allowed: &Scope,
) -> Result<()> {
    const GITMODULES_NAME: &str = ".gitmodules";
    let root = &scanner.disk.root_path;
    let has_declarations = scanner.index.get(GITMODULES_NAME.as_bytes()).is_some();
    let modules_path = root.join(".git/modules").canonicalize().ok();
    if !has_declarations && modules_path.is_none() {
        return Ok(());
    }
    let is_submodule = |directory: &[u8]| -> Result<bool> {
        // The checkout stays when an update moves or removes the submodule.
        if let Some(modules_path) = &modules_path
            && let Ok(path) =
                find_git_directory(&root.join(OsStr::from_bytes(directory)))?.canonicalize()
            && path.starts_with(modules_path)
        {
            return Ok(true);
        }
        Ok(has_declarations && has_submodule_path(&read_submodule_declarations(root)?, directory))
    };
    let mut cursor = scanner.disk.create_cursor();
    let mut submodules = Scope::default();
    for directory in BTreeSet::from_iter(
        candidates
            .iter()
            .flat_map(|file| iterate_ancestors(&file.path)),
    ) {
        if !scanner.index.is_tracked(directory)
            && cursor.stat(&[directory, b"/.git"].concat())?.is_some()
            && is_submodule(directory)?
        {
            submodules.insert(directory);
        }
    }
    candidates.retain(|file| !submodules.contains(&file.path) || allowed.contains(&file.path));
    Ok(())
}

fn add_moved_files(
    additions: &mut Vec<Candidate>,
    moves: IgnoredMoves,
    context: TreeContext<'_>,
    scope: &Scope,
    allowed: &Scope,
) {
    let added_paths: BTreeSet<Vec<u8>> = additions.iter().map(|file| file.path.clone()).collect();
    additions.extend(
        moves
            .unchanged_files
            .into_iter()
            .filter(|file| scope.contains(&file.path)),
    );
    for file in moves.edited_files {
        if allowed.contains(&file.path) {
            additions.push(file);
        } else if scope.contains(&file.path) && !added_paths.contains(&file.path) {
            context.warn(WarningKind::IgnoredAfterMove, &file.path);
        }
    }
}

/// Returns the files that `allowed` names, and all those in a directory that it names and that is itself ignored.
fn list_allowed_files(scanner: Scanner<'_>, allowed: &Scope) -> Result<Vec<Candidate>> {
    let mut cursor = scanner.disk.create_cursor();
    let mut files = Vec::new();
    for path in allowed.iterate_paths().filter(|path| !path.is_empty()) {
        let mut paths = vec![path.to_vec()];
        if scanner.create_matcher().is_ignored(path, true)? {
            paths.extend(list_subtree(&mut cursor, path, usize::MAX)?.file_paths);
        }
        paths.retain(|path| !is_reserved(split_path(path).1));
        for path in paths {
            files.extend(Candidate::find_file(&mut cursor, &path)?);
        }
    }
    Ok(files)
}

/// Returns the untracked files that the pending merge or a restore wrote, and whose path `is_selected`. They are committed
/// even if they are ignored.
fn list_written_files(
    tree: &OpenTree,
    is_selected: impl Fn(&[u8]) -> bool,
) -> Result<Vec<Candidate>> {
    let mut cursor = tree.disk.create_cursor();
    let merged_paths = tree.state().merge.iter().flat_map(|merge| &merge.paths);
    let mut files = Vec::new();
    for path in merged_paths.chain(tree.exceptions.iterate_paths(Exception::Included)) {
        if is_selected(path) && tree.cache.index().get(path).is_none() {
            files.extend(Candidate::find_file(&mut cursor, path)?);
        }
    }
    Ok(files)
}

/// A named path may lie in a directory that replaced a tracked file. Returns the deletions of those.
fn list_replaced_ancestors(tree: &OpenTree, scope: &Scope) -> Result<Vec<Candidate>> {
    let mut cursor = tree.disk.create_cursor();
    let mut deletions = Vec::new();
    for path in scope.iterate_roots().flat_map(iterate_ancestors) {
        if tree.cache.index().get(path).is_some()
            && cursor.stat(path)?.is_some_and(|stat| stat.is_directory())
        {
            deletions.push(Candidate::new(path.to_vec(), None));
        }
    }
    Ok(deletions)
}

/// Removes the previously ignored files from `candidates`. After a scan of the whole tree, it also drops each
/// exception whose files have been deleted, tracked or ignored again.
fn apply_exceptions(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    candidates: &mut Vec<Candidate>,
    additions: &[Candidate],
    scope: &Scope,
    allowed: &Scope,
) -> Result<()> {
    let mut used_paths: BTreeSet<Vec<u8>> =
        additions.iter().map(|file| file.path.clone()).collect();
    let mut excluded_paths = BTreeSet::new();
    candidates.retain(|candidate| {
        let Some((path, Exception::Excluded)) = tree.exceptions.find_exception(&candidate.path)
        else {
            return true;
        };
        if tree.cache.index().get(&candidate.path).is_some() {
            return true;
        }
        let is_allowed = allowed.contains(&candidate.path);
        if !is_allowed {
            excluded_paths.insert(path.to_vec());
        }
        used_paths.insert(path.to_vec());
        is_allowed
    });
    for path in &excluded_paths {
        context.warn(WarningKind::PreviouslyIgnored, path);
    }
    if scope.is_all() {
        let has_stash = LazyCell::new(|| has_stash(&tree.disk.root_path));
        let is_absent = |path: &[u8]| matches!(tree.disk.create_cursor().stat(path), Ok(None));
        // `git stash pop` may bring an absent file back.
        for path in tree.exceptions.iterate_paths(Exception::Excluded) {
            if !used_paths.contains(path) && *has_stash && is_absent(path) {
                used_paths.insert(path.clone());
            }
        }
        tree.exceptions.retain_paths(|path| {
            used_paths.contains(path) || context.check_is_shared(path).is_err()
        })?;
    }
    Ok(())
}
