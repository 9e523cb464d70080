//! Finds tracked files that were moved to a path that the ignore rules match. A commit would only delete them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use weir_format::Reference;
use weir_format::path::{iterate_ancestors, split_path, to_path};

use super::{Candidate, Scanner, Scope};
use crate::Result;
use crate::disk::{Timestamp, hash_path};

#[derive(Default)]
pub(crate) struct IgnoredMoves {
    /// Ignored files with the name and the content of a deleted one. Committing them publishes nothing new.
    pub unchanged_files: Vec<Candidate>,
    /// Ignored files in a new directory, with only the name of one whose directory has disappeared.
    pub edited_files: Vec<Candidate>,
}

/// The deleted tracked files that have one name.
#[derive(Default)]
struct DeletedFiles {
    contents: HashSet<Reference>,
    is_any_ignored: bool,
    is_any_directory_absent: bool,
}

/// Looks for the new paths of the deleted files among `candidates`. `added_paths` are the new files that those leave out.
pub(crate) fn find_ignored_moves<'a>(
    scanner: Scanner<'_>,
    candidates: &[Candidate],
    added_paths: impl Iterator<Item = &'a [u8]>,
) -> Result<IgnoredMoves> {
    let mut moves = IgnoredMoves::default();
    if candidates.iter().all(|candidate| candidate.stat.is_some()) {
        return Ok(moves);
    }
    let index = scanner.index;
    let mut cursor = scanner.disk.create_cursor();
    let mut matcher = scanner.create_matcher();
    let mut deleted_by_name: HashMap<&[u8], DeletedFiles> = HashMap::new();
    // The ends of the deleted paths, by the name of the directory that precedes them.
    let mut suffixes_by_name: BTreeMap<&[u8], BTreeSet<&[u8]>> = BTreeMap::new();
    let mut scope = Scope::default();
    scope.extend(added_paths.filter_map(|path| index.find_untracked_ancestor(path)));
    for Candidate { path, stat, .. } in candidates {
        if let Some(new_directory) = index.find_untracked_ancestor(path) {
            scope.insert(new_directory);
        }
        let (None, Some(file)) = (stat, index.get_file(path)) else {
            continue;
        };
        let (prefix, name) = split_path(path);
        let is_ignored = matcher.is_ignored(path, false)?;
        let is_directory_absent = !prefix.is_empty() && cursor.stat(to_path(prefix))?.is_none();
        if is_ignored {
            // The same rule may match it anywhere.
            scope.insert(b"");
        } else if !is_directory_absent {
            continue;
        }
        let deleted = deleted_by_name.entry(name).or_default();
        deleted.contents.insert(file.content);
        deleted.is_any_ignored |= is_ignored;
        deleted.is_any_directory_absent |= is_directory_absent;
        for ancestor in iterate_ancestors(path) {
            suffixes_by_name
                .entry(split_path(ancestor).1)
                .or_default()
                .insert(&path[ancestor.len()..]);
        }
    }
    if deleted_by_name.is_empty() {
        return Ok(moves);
    }

    for entry in scanner.list_ignored_entries(&scope)? {
        let paths = if entry.is_directory {
            let suffixes = suffixes_by_name
                .get(split_path(&entry.path).1)
                .into_iter()
                .flatten();
            suffixes
                .map(|suffix| [&entry.path, *suffix].concat())
                .collect()
        } else {
            vec![entry.path]
        };
        for path in paths {
            let Some(deleted) = deleted_by_name.get(split_path(&path).1) else {
                continue;
            };
            let Some((file, _)) = hash_path(&mut cursor, &path, Timestamp::MIN)? else {
                continue;
            };
            let stat = cursor.stat(&path)?;
            let is_in_new_directory = index.find_untracked_ancestor(&path).is_some();
            let has_moved_directory = is_in_new_directory && deleted.is_any_directory_absent;
            let has_moved_alone = deleted.is_any_ignored && stat.is_some_and(|stat| stat.size > 0);
            if deleted.contents.contains(&file.content) && (has_moved_directory || has_moved_alone)
            {
                moves.unchanged_files.push(Candidate::new(path, stat));
            } else if has_moved_directory {
                moves.edited_files.push(Candidate::new(path, stat));
            }
        }
    }
    Ok(moves)
}
