//! Ignore files that a mask or a permission hides from a scan, which then reports ignored files as new.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use weir_format::Kind;
use weir_format::path::{IGNORE_FILE_NAMES, iterate_ancestors, to_prefix};
use weir_history::History;

use crate::git::has_inaccessible_excludes;
use crate::scan::{Candidate, Scanner, Scope, is_mask};
use crate::{Error, Result};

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

/// Fails if rules that this process cannot read may ignore one of the untracked `candidates` outside `allowed`.
pub(super) fn check_rules_are_known(
    scanner: Scanner<'_>,
    history: &History,
    candidates: &[Candidate],
    allowed: &Scope,
) -> Result<()> {
    let files = candidates
        .iter()
        .filter(|file| !allowed.contains(&file.path));
    let paths = find_hidden_rules(scanner, history, files)?.unknown_paths;
    if paths.is_empty() {
        Ok(())
    } else {
        Err(Error::UnreadableIgnoreRules(paths))
    }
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
            && has_inaccessible_excludes(&scanner.disk.root_path.join(OsStr::from_bytes(&prefix)))?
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
