//! Ignore files that a mask, a permission or a condition hides from a scan, which then reports ignored files as new.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use weir_format::Kind;
use weir_format::path::{IGNORE_FILE_NAMES, iterate_ancestors, to_prefix};
use weir_history::History;

use crate::git::has_inaccessible_excludes;
use crate::git_presence::{had_git_directory, had_own_git_directory, has_git_mask};
use crate::open_tree::OpenTree;
use crate::scan::{Candidate, Scanner, Scope, is_mask};
use crate::{Error, Result, TreeContext};

/// The hidden ignore files above some untracked paths.
#[derive(Default)]
struct HiddenRules {
    /// The checked-out content of each tracked one, by path.
    known_files: HashMap<Vec<u8>, Vec<u8>>,
    /// The paths of the others.
    unknown_paths: Vec<Vec<u8>>,
}

/// Removes the untracked `candidates` that the checked-out version of a masked ignore file matches.
pub(super) fn apply_masked_rules(
    scanner: Scanner<'_>,
    history: &History,
    candidates: &mut Vec<Candidate>,
) -> Result<()> {
    let rules = find_hidden_rules(scanner, history, candidates.iter())?;
    if rules.known_files.is_empty() {
        return Ok(());
    }
    let mut matcher = scanner
        .create_matcher()
        .with_replaced_files(rules.known_files);
    for file in std::mem::take(candidates) {
        if scanner.index.get(&file.path).is_some() || !matcher.is_ignored(&file.path, false)? {
            candidates.push(file);
        }
    }
    Ok(())
}

/// Removes the untracked `candidates` outside `allowed` that are ignored whichever global excludes git chooses.
pub(super) fn apply_conditional_rules(
    scanner: Scanner<'_>,
    candidates: &mut Vec<Candidate>,
    allowed: &Scope,
) -> Result<()> {
    let new_files = (candidates.iter())
        .filter(|file| scanner.index.get(&file.path).is_none() && !allowed.contains(&file.path));
    let counts = count_ignoring_variants(scanner, new_files)?;
    let variant_count = scanner.global_excludes.variants.len();
    candidates.retain(|file| counts.get(&file.path) != Some(&variant_count));
    Ok(())
}

/// Returns the paths of the `files` that a variant of the global excludes ignores, each with the number that do.
fn count_ignoring_variants<'a>(
    scanner: Scanner<'_>,
    files: impl Iterator<Item = &'a Candidate> + Clone,
) -> Result<HashMap<Vec<u8>, usize>> {
    let mut counts = HashMap::new();
    for global_excludes in &scanner.global_excludes.variants {
        let mut matcher = Scanner {
            global_excludes,
            ..scanner
        }
        .create_matcher();
        for file in files.clone() {
            if matcher.is_ignored(&file.path, false)? {
                *counts.entry(file.path.clone()).or_default() += 1;
            }
        }
    }
    Ok(counts)
}

/// Fails if rules that this process cannot read may ignore one of the untracked `candidates` outside `allowed`, or may
/// hide a deleted one.
pub(super) fn check_rules_are_known(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    candidates: &[Candidate],
    allowed: &Scope,
) -> Result<()> {
    let merged_paths = tree
        .state()
        .merge
        .as_ref()
        .map_or(&[][..], |merge| &merge.paths);
    let files = Vec::from_iter(candidates.iter().filter(|file| {
        !allowed.contains(&file.path) && merged_paths.binary_search(&file.path).is_err()
    }));
    let (scanner, _) = tree.create_scanner();
    let root = &scanner.disk.root_path;
    let mut paths =
        find_hidden_rules(scanner, context.history, files.iter().copied())?.unknown_paths;
    let is_unreadable = match context.caller {
        Some(caller) if caller.global_excludes.is_some() => caller.has_unreadable_excludes,
        _ => scanner.global_excludes.is_unreadable,
    };
    let new_files = (files.iter().copied()).filter(|file| scanner.index.get(&file.path).is_none());
    if is_unreadable && new_files.clone().next().is_some()
        || count_ignoring_variants(scanner, new_files)?
            .values()
            .any(|&count| count < scanner.global_excludes.variants.len())
    {
        paths.push(b"core.excludesFile".to_vec());
    }
    if !paths.is_empty() {
        return Err(Error::UnreadableIgnoreRules(paths));
    }
    let deletions = files.iter().filter(|file| file.stat.is_none());
    if context.git.is_none()
        && deletions.clone().next().is_some()
        && has_git_mask(root)
        && had_own_git_directory(root)
    {
        return Err(Error::DeletionsWithMaskedGit(
            deletions.map(|file| file.path.clone()).collect(),
        ));
    }
    Ok(())
}

fn find_hidden_rules<'a>(
    scanner: Scanner<'_>,
    history: &History,
    candidates: impl Iterator<Item = &'a Candidate>,
) -> Result<HiddenRules> {
    let mut directories = BTreeSet::new();
    for file in candidates.filter(|file| scanner.index.get(&file.path).is_none()) {
        directories.extend(iterate_ancestors(&file.path).chain([&b""[..]]));
    }
    let mut cursor = scanner.disk.create_cursor();
    let mut rules = HiddenRules::default();
    for prefix in directories.into_iter().map(to_prefix) {
        let git_path = [&prefix[..], b".git"].concat();
        if cursor.stat(&git_path)?.is_some()
            && let directory = scanner.disk.root_path.join(OsStr::from_bytes(&prefix))
            && (has_inaccessible_excludes(&directory)?
                || has_git_mask(&directory)
                    && (!prefix.is_empty() || had_git_directory(&directory)))
        {
            rules
                .unknown_paths
                .push([&git_path[..], b"/info/exclude"].concat());
        }
        for name in IGNORE_FILE_NAMES {
            let path = [&prefix[..], name].concat();
            if let Some(stat) = cursor.stat(&path)?
                && stat.size == 0
                && is_mask(&mut cursor, &path, &stat)?
            {
                match scanner.index.get_file(&path) {
                    Some(file) if file.content.kind == Kind::Blob => {
                        let text = history.read_blob(file.content.id)?;
                        rules.known_files.insert(path, text.to_vec());
                    }
                    _ => rules.unknown_paths.push(path),
                }
            }
        }
    }
    Ok(rules)
}
