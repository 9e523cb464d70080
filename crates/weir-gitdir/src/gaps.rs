//! Gap commits. One has the files of a landing's real first parent, and stands for all commits between the landing and
//! its nearest ancestor in the directory. Without it, git would revert or cherry-pick those along with the landing.
//!
//! The ancestry is computed without them, so they cost no merge-base query.

use gix_hash::ObjectId;

use crate::record::{Ancestry, CommitRecord};

/// Takes the gap commits out of `records` and their links, and returns them. One that `is_used` becomes an ordinary commit.
pub(crate) fn remove_gap_commits(
    records: &mut Vec<CommitRecord>,
    is_used: impl Fn(ObjectId) -> bool,
) -> Vec<CommitRecord> {
    let mut gaps = Vec::from_iter(records.extract_if(.., |record| record.gap_child_id.is_some()));
    for gap in &mut gaps {
        let ancestor_id = gap
            .linked_parents
            .take()
            .and_then(|ids| ids.first().copied());
        let links = records
            .iter_mut()
            .flat_map(|record| &mut record.linked_parents);
        for parent_id in links.flatten().filter(|id| **id == gap.git_id) {
            *parent_id = ancestor_id.unwrap_or(*parent_id);
        }
    }
    for gap in gaps.extract_if(.., |gap| is_used(gap.git_id)) {
        records.push(CommitRecord {
            gap_child_id: None,
            ..gap
        });
    }
    gaps
}

/// Links each of `gaps` between its landing and that one's first parent, unless its manifest has another commit.
pub(crate) fn insert_gap_commits(records: &mut Vec<CommitRecord>, gaps: Vec<CommitRecord>) {
    for mut gap in gaps {
        let is_child = |record: &CommitRecord| Some(record.manifest_id) == gap.gap_child_id;
        // Of several commits of the landing, only one has a parent with another manifest.
        let child_index = records.iter().position(|record| {
            is_child(record)
                && record.ancestry != Ancestry::Complete
                && record.get_visible_parents().first().is_some_and(|&id| {
                    !records
                        .iter()
                        .any(|parent| parent.git_id == id && is_child(parent))
                })
        });
        if let Some(index) = child_index
            && records
                .iter()
                .all(|record| record.manifest_id != gap.manifest_id)
        {
            let mut parents = records[index].get_visible_parents().to_vec();
            // A commit on `main` that landed through a merge is no ancestor of the gap, and stays a parent.
            let ancestor_id = if records[index].direct_parents.contains(&parents[0]) {
                find_boundary(records, parents[0])
            } else {
                parents.remove(0)
            };
            if parents.contains(&ancestor_id) {
                continue;
            }
            gap.linked_parents = Some(vec![ancestor_id]);
            parents.insert(0, gap.git_id);
            let child = &mut records[index];
            child.linked_parents = Some(parents);
            child.direct_parents.push(gap.git_id);
            records.push(gap);
        }
    }
}

/// Follows first parents from `git_id` to a commit whose real parents are left out, or to the root.
fn find_boundary(records: &[CommitRecord], mut git_id: ObjectId) -> ObjectId {
    for record in records.iter().rev() {
        if record.git_id == git_id && record.ancestry == Ancestry::Complete {
            git_id = record.parents.first().copied().unwrap_or(git_id);
        }
    }
    git_id
}
