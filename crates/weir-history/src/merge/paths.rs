//! The merge of a landing, whose cost follows the source's paths and not the tip's movement.

use weir_format::{Id, Record};

use super::TreeMerge;
use super::content::{ContentAccess, MergeCache};
use super::file::MergePurpose;
use super::heads::HeadMerger;
use super::output::build_output;
use crate::{History, Result, Tree};

/// What [`History::merge_paths`] merges.
#[derive(Clone, Copy, Debug)]
pub struct PathMergeRequest<'a> {
    /// Every merge base of the tip and the source, in any order.
    pub bases: &'a [Id],
    /// Our side. Its manifest need not be stored.
    pub tip: &'a Tree,
    /// Their side.
    pub source: &'a Tree,
}

/// The result of [`History::merge_paths`].
#[derive(Clone, Debug)]
pub struct PathMerge {
    /// The changes to the tip, and the conflicts.
    pub tree: TreeMerge,
    /// The merged content that the repository lacks. Empty if there are conflicts.
    pub records: Vec<Record>,
    /// The paths on which the source differs from the base, sorted.
    pub source_paths: Vec<Vec<u8>>,
}

impl History {
    /// Merges a source into a tip, and stores nothing. The result is that of [`History::merge`], except that
    /// `merge=union` puts the tip's lines first.
    ///
    /// It reads the tip's other changes only if the tip deleted a path that the source changed, or a directory that
    /// the source added to. It starts no thread.
    pub fn merge_paths(
        &self,
        PathMergeRequest { bases, tip, source }: PathMergeRequest<'_>,
        cache: &mut MergeCache,
    ) -> Result<PathMerge> {
        let mut merger = HeadMerger::new(self, cache, ContentAccess::Serial, MergePurpose::Landing);
        let merged = merger.merge_sides(bases, tip.clone().into(), source.clone().into())?;
        let mut tree = build_output(tip, merged.tree);
        tree.record_automatic_merge();
        let records = if tree.conflicts.is_empty() {
            merger.contents().encode_contents(&tree.changes)?
        } else {
            Vec::new()
        };
        Ok(PathMerge {
            tree,
            records,
            source_paths: merged.their_paths,
        })
    }
}
