//! The manifests of merges.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use weir_format::{Entry, Id, Manifest, ManifestHeader};

use super::content::{ContentAccess, MergeCache};
use super::file::MergePurpose;
use super::heads::HeadMerger;
use super::record::{MergeRecord, RecordedEntry, list_parent_contents};
use super::{MERGE_AUTHOR, Merge, encode_submodules, find_submodules};
use crate::{Change, History, Result};

/// The most branches that a deterministic merge's message names.
const MAX_NAMED_BRANCH_COUNT: usize = 3;
/// Agents whose clocks differ by less than this agree on the time of a deterministic merge.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);

impl History {
    /// Builds the deterministic manifest of a clean `merge` on `branch`, and stores nothing. If the merge has one
    /// parent and it is on `branch` (a fast-forward, or nothing to merge), the result is that existing manifest.
    ///
    /// Its time is that of the latest parent that is not ahead of the system clock, so that one fast clock does not
    /// date every later merge. If all are ahead, it is the earliest parent's.
    pub fn build_merge_manifest(&self, merge: &Merge, branch: &str) -> Result<Manifest> {
        self.build_merge_manifest_on(merge, branch, false)
    }

    /// As [`Self::build_merge_manifest`]. `is_protected` is as for [`Self::assign_mainline`].
    pub fn build_merge_manifest_on(
        &self,
        merge: &Merge,
        branch: &str,
        is_protected: bool,
    ) -> Result<Manifest> {
        let parents = self.read_manifests(&merge.parents)?;
        let headers = parents.iter().map(Manifest::header);
        let mut other_branches: BTreeSet<&str> = headers
            .clone()
            .map(|header| header.branch.as_str())
            .collect();
        other_branches.remove(branch);
        let message = match (other_branches.len(), parents.as_slice()) {
            (0, [parent]) => return Ok(parent.clone()),
            (0, _) => format!("Merge {} heads of {branch}", parents.len()),
            (1..=MAX_NAMED_BRANCH_COUNT, _) => {
                format!(
                    "Merge {} into {branch}",
                    Vec::from_iter(other_branches).join(", ")
                )
            }
            (branch_count, _) => format!("Merge {branch_count} branches into {branch}"),
        };
        let times = headers.map(|header| header.time_microseconds);
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let time_limit = (now + MAX_CLOCK_SKEW).as_micros() as i64;
        let latest_past_time = times.clone().filter(|&time| time <= time_limit).max();
        let mut header = ManifestHeader {
            parents: merge.parents.clone(),
            branch: branch.to_owned(),
            author: MERGE_AUTHOR.to_owned(),
            time_microseconds: latest_past_time.or(times.min()).unwrap_or(0),
            message,
            extensions: merge.tree.extensions.clone(),
            ..ManifestHeader::default()
        };
        self.assign_mainline(&mut header, Some(merge.ours), is_protected)?;
        self.build_manifest(
            header,
            Some(merge.ours),
            merge.tree.changes.iter().map(Change::to_entry),
        )
    }

    /// As [`History::build_manifest`], for a tree that the user may have edited. For a merge it merges the parents
    /// again, and records how the tree differs from the result, which keeps later merges with many bases fast.
    /// A list of submodules in `header` is kept.
    pub fn build_resolved_manifest<'a>(
        &self,
        mut header: ManifestHeader,
        base: Option<Id>,
        changes: impl IntoIterator<Item = Entry<'a>>,
    ) -> Result<Manifest> {
        if header.parents.len() < 2 {
            self.add_missing_submodule_list(&mut header)?;
            return self.build_manifest(header, base, changes);
        }
        let changes = Vec::from_iter(changes);
        let tree = self
            .load_tree(base)?
            .apply_changes(changes.iter().copied())?;
        let mut cache = MergeCache::default();
        let mut merger = HeadMerger::new(
            self,
            &mut cache,
            ContentAccess::Parallel,
            MergePurpose::VirtualBase,
        );
        let heads = merger.find_independent_heads(&header.parents)?;
        let automatic_tree = merger.merge_heads(&heads, base)?.tree;
        let parent_trees = header
            .parents
            .iter()
            .map(|&parent| self.load_tree(parent))
            .collect::<Result<Vec<_>>>()?;
        let mut record = MergeRecord::default();
        for (path, [automatic, _]) in automatic_tree.diff(&tree.into()) {
            let parent_contents = list_parent_contents(&parent_trees, &path);
            record.entries.insert(
                path,
                RecordedEntry::new(automatic, &parent_contents, merger.contents())?,
            );
        }
        record.renames.extend(automatic_tree.renames);
        header.extensions.extend(record.to_extensions());
        if find_submodules(&header).is_none()
            && let Some(merge) = self.merge_head_submodules(&heads, base)?
        {
            header
                .extensions
                .extend([encode_submodules(&merge.submodules)]);
        }
        self.assign_mainline(&mut header, base, false)?;
        self.build_manifest(header, base, changes)
    }
}
