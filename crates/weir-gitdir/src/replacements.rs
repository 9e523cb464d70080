//! Writes the replacement commits through which git sees the links of [`crate::links`].

use std::collections::BTreeMap;
use std::io;

use bstr::ByteSlice;
use foldhash::HashSet;
use gix_hash::ObjectId;
use gix_object::Kind;
use weir_format::Id;

use crate::graph::CommitGraph;
use crate::objects::ObjectCache;
use crate::record::CommitRecord;

pub(crate) const REPLACEMENT_PREFIX: &str = "refs/replace/";
/// The header that marks a replacement as weir's, and keeps it from being any other commit.
const REPLACEMENT_HEADER: &str = "weir-replaces";
/// The author and committer of each commit that stands for no single manifest.
pub(crate) const IDENTITY: &str = "weir <weir>";

/// Writes the replacement of each commit with linked parents, and returns its ref.
///
/// While a commit has hidden parents, a range such as `main..BRANCH` includes commits that `main` may contain. Each one of
/// `landed_ids` then repeats its parent, since `git rebase` skips merges. A merge precedes each root, and stops `git cherry-pick`.
pub(crate) fn write_replacements(
    records: &[CommitRecord],
    landed_ids: &HashSet<Id>,
    objects: &mut ObjectCache,
) -> io::Result<BTreeMap<String, ObjectId>> {
    let mut refs = BTreeMap::new();
    let is_uncertain = records.iter().any(|record| record.hidden_parents.is_some());
    for record in records {
        let mut parents = record.get_visible_parents().to_vec();
        if is_uncertain {
            if parents.is_empty() {
                parents.push(write_placeholder_merge(record.git_id, objects)?);
            }
            if parents.len() == 1
                && (landed_ids.contains(&record.manifest_id) || record.gap_child_id.is_some())
            {
                parents.push(parents[0]);
            }
        }
        if parents == record.parents && !record.is_summary() {
            continue;
        }
        let original = objects.read_object(record.git_id)?;
        let (headers, message) =
            original.split_at(original.find(b"\n\n").unwrap_or(original.len()));
        let mut lines = headers.split(|&byte| byte == b'\n');
        let mut object = lines.next().unwrap_or_default().to_vec();
        for parent in parents {
            object.extend(format!("\nparent {parent}").as_bytes());
        }
        for line in lines.skip_while(|line| line.starts_with(b"parent ")) {
            object.push(b'\n');
            match (line.split_once_str(" "), line.rsplit_once_str(">")) {
                (Some((name @ (b"author" | b"committer"), _)), Some((_, time)))
                    if record.is_summary() =>
                {
                    object.extend([name, b" ", IDENTITY.as_bytes(), time].concat());
                }
                _ => object.extend(line),
            }
        }
        object.extend(format!("\n{REPLACEMENT_HEADER} {}", record.git_id).as_bytes());
        if record.is_summary() {
            let id = record.manifest_id;
            object.extend(
                format!("\n\nweir: all commits that this .git omits, up to {id:.12}\n").as_bytes(),
            );
        } else {
            object.extend(message);
        }
        let name = format!("{REPLACEMENT_PREFIX}{}", record.git_id);
        refs.insert(name, objects.write_object(Kind::Commit, &object)?);
    }
    Ok(refs)
}

/// Whether the ref `name` is a replacement that weir wrote, or one whose object was lost with a pack.
pub(crate) fn is_own_replacement(
    name: &str,
    id: ObjectId,
    graph: &CommitGraph<'_>,
) -> io::Result<bool> {
    let Some(replaced_id) = name.strip_prefix(REPLACEMENT_PREFIX) else {
        return Ok(false);
    };
    let header = format!("\n{REPLACEMENT_HEADER} {replaced_id}");
    Ok(graph
        .read_object(id)?
        .is_none_or(|object| object.contains_str(header)))
}

/// Writes an empty merge to be the parent of the root `root_id`. No two roots share it, or it would be a merge base.
fn write_placeholder_merge(root_id: ObjectId, objects: &mut ObjectCache) -> io::Result<ObjectId> {
    let tree_id = objects.write_object(Kind::Tree, b"")?;
    let mut write_commit = |parent_lines: String| {
        let object = format!(
            "tree {tree_id}\n{parent_lines}author {IDENTITY} 1 +0000\ncommitter {IDENTITY} 1 +0000\n\n\
             weir: some history is unknown until `weir pull`\n\nThis empty commit precedes {root_id}.\n"
        );
        objects.write_object(Kind::Commit, object.as_bytes())
    };
    let parent_id = write_commit(String::new())?;
    write_commit(format!("parent {parent_id}\n").repeat(2))
}
