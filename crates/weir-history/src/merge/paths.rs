//! The merge of a landing, whose cost follows the source's paths and not the tip's movement.

use weir_format::limits::MAX_TEXT_MERGE_BYTES;
use weir_format::{Id, Record};

use super::TreeMerge;
use super::content::{ContentAccess, MergeCache};
use super::file::MergePurpose;
use super::heads::HeadMerger;
use super::output::build_output;
use crate::text::{OverlapStyle, is_binary, merge_text};
use crate::{Change, History, Result, Tree};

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
    /// Returns whether `tree` has none of `change`: its file is the old one, apart from edits to other lines.
    /// Attributes and renames do not apply, because they settle overlaps that prove nothing here.
    pub fn is_change_undone(&self, change: &Change, tree: &Tree) -> Result<bool> {
        let current = tree.find_file(&change.path);
        let (Some(old), Some(new), Some(file)) = (change.old, change.new, current) else {
            return Ok(current == change.old);
        };
        if file == old {
            return Ok(true);
        }
        if old.mode != new.mode || file.content == new.content {
            return Ok(false);
        }
        let mut texts = Vec::new();
        for version in [old, new, file] {
            match self.read_content(version.content, MAX_TEXT_MERGE_BYTES)? {
                Some(text) if !is_binary(&text) => texts.push(text),
                _ => return Ok(false),
            }
        }
        let reverted = merge_text(&texts[1], [&texts[2], &texts[0]], OverlapStyle::Markers);
        Ok(!reverted.has_conflicts && reverted.content == texts[2])
    }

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
