//! Finds git's reverts of commits whose real parents are left out. Such a revert also undoes every commit between that
//! one and the parent that git sees.

use std::collections::BTreeMap;
use std::io;

use bstr::ByteSlice;
use foldhash::HashSet;
use gix_hash::ObjectId;

use crate::HASH_KIND;
use crate::files::Files;
use crate::graph::CommitGraph;
use crate::record::{Ancestry, Record};
use crate::tree::GitFile;

/// Returns the paths that such reverts have changed. One is known by its message, or by having changed all its paths.
pub(crate) fn list_reverted_paths(
    files: &Files,
    record: &Record,
    graph: &CommitGraph<'_>,
    current_files: &BTreeMap<Vec<u8>, GitFile>,
    staged_files: &BTreeMap<Vec<u8>, GitFile>,
) -> io::Result<Vec<Vec<u8>>> {
    let (bases, private_ids) = graph.walk_private_commits(record.head.commit.as_slice())?;
    let named_ids = list_named_ids(files, graph, &private_ids)?;
    let contained_commits = graph.find_reachable_commits(&bases);
    let mut reverted_paths = Vec::new();
    for commit in &record.commits {
        let is_named = named_ids.contains(&commit.git_id);
        if commit.ancestry == Ancestry::Complete
            || !is_named && !contained_commits.contains_key(&commit.git_id)
        {
            continue;
        }
        let parents = commit.get_visible_parents();
        let distant_parents = parents
            .iter()
            .filter(|id| !commit.direct_parents.contains(id));
        for parent in distant_parents
            .copied()
            .map(Some)
            .chain(parents.is_empty().then_some(None))
        {
            let old_tree = parent.map(|id| graph.find_tree(id)).transpose()?;
            let trees = [old_tree, Some(graph.find_tree(commit.git_id)?)];
            let (mut paths, mut has_old_file) = (Vec::new(), false);
            let is_complete = graph.visit_changes(trees, |path, [old, _]| {
                let staged = staged_files.get(path).copied();
                has_old_file |= staged == old;
                paths.push(path.to_vec());
                is_named
                    || staged != current_files.get(path).copied()
                        && (parent.is_some() || staged.is_none())
            })?;
            if is_named || is_complete && has_old_file {
                reverted_paths.extend(paths);
            }
        }
    }
    Ok(reverted_paths)
}

/// Returns the commits that an unfinished `git revert`, or the default message of one of `private_ids`, names.
fn list_named_ids(
    files: &Files,
    graph: &CommitGraph<'_>,
    private_ids: &HashSet<ObjectId>,
) -> io::Result<Vec<ObjectId>> {
    let mut texts = Vec::from_iter(files.read_file("REVERT_HEAD")?);
    for &id in private_ids {
        let object = graph.read_object(id)?.unwrap_or_default();
        texts.extend(
            object
                .split_str("This reverts commit ")
                .skip(1)
                .map(<[u8]>::to_vec),
        );
    }
    let parse_id = |text: &Vec<u8>| ObjectId::from_hex(text.get(..HASH_KIND.len_in_hex())?).ok();
    Ok(texts.iter().filter_map(parse_id).collect())
}
