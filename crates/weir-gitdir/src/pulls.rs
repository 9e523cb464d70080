//! Finds the landings that `git pull` has brought. This `.git` has no record of them, so they look like private commits.

use std::collections::BTreeSet;
use std::io;

use bstr::ByteSlice;
use gix_hash::ObjectId;

use crate::MAIN_BRANCH;
use crate::files::Files;
use crate::graph::CommitGraph;
use crate::record::Record;

/// Returns the sorted paths that the private commits of `HEAD` have changed in the last `main` that git fetched over HTTP.
pub(crate) fn list_pulled_paths(files: &Files, record: &Record) -> io::Result<Vec<Vec<u8>>> {
    let text = files.read_file("FETCH_HEAD")?.unwrap_or_default();
    let tip_ids = Vec::from_iter(text.to_str_lossy().lines().filter_map(parse_fetched_main));
    if tip_ids.is_empty() {
        return Ok(Vec::new());
    }
    let graph = CommitGraph::open(files, record)?;
    let head_ids = [record.head.commit.as_slice(), &record.head.merge_commits].concat();
    let (_, private_ids) = graph.walk_private_commits(&head_ids)?;
    if private_ids.is_empty() {
        return Ok(Vec::new());
    }
    let (bases, fetched_ids) = graph.walk_private_commits(&tip_ids)?;
    let mut paths = BTreeSet::new();
    // A history without weir's commits is another project's, as for `git subtree`.
    for &id in private_ids
        .intersection(&fetched_ids)
        .filter(|_| !bases.is_empty())
    {
        let object = graph.require_object(id)?;
        let parent_id = gix_object::CommitRefIter::from_bytes(&object, crate::HASH_KIND)
            .parent_ids()
            .next();
        // A shallow fetch omits parents.
        let old_tree = parent_id.and_then(|id| graph.find_tree(id).ok());
        graph.visit_changes([old_tree, Some(graph.find_tree(id)?)], |path, _| {
            paths.insert(path.to_vec());
            true
        })?;
    }
    Ok(paths.into_iter().collect())
}

/// Returns the commit of a `line` of `FETCH_HEAD`, if that is a server's `main` or `HEAD`.
fn parse_fetched_main(line: &str) -> Option<ObjectId> {
    let mut fields = line.split('\t');
    let (id, source) = (fields.next()?, fields.nth(1)?);
    let url = source
        .strip_prefix(&format!("branch '{MAIN_BRANCH}' of "))
        .unwrap_or(source);
    let is_server = url.starts_with("https://") || url.starts_with("http://");
    id.parse().ok().filter(|_| is_server)
}
