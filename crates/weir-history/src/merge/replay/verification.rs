//! Compares the merge of two heads on a virtual base with their own edits (journal/design/uncertain-merge-bases.md).
//!
//! Merges are not associative. So both heads may have started from another version than the virtual base, and an edit
//! that equals that base then looks like no change.

use fixedbitset::FixedBitSet;
use weir_format::Id;

use super::divergence::CommitLoader;
use super::edits::Side;
use super::{
    Level, MAX_RECOMPUTATION_COUNT, OnConflict, Query, Replayer, SetIndex, UNKNOWN_ENTRY,
    UnrecordedEdits, has_conflict, read_version,
};
use crate::merge::attributes::MergeDriver;
use crate::merge::file::{MergePurpose, MergedEntry};
use crate::{History, HistoryError, Result};

/// A verification reads every commit since the bases, so there is none for a head that is more generations above one.
const MAX_GENERATION_DISTANCE: u64 = 1024;

impl History {
    /// Fails with `HistoryMissing` unless every commit that only one of `heads` descends from is visible, with its
    /// parents. Without those, a merge of `heads` does not verify its virtual base.
    pub fn require_divergent_commits(&self, heads: [Id; 2]) -> Result<()> {
        CommitLoader::new(self).load_divergence(&heads).map(drop)
    }
}

impl Replayer<'_> {
    /// Returns the set of `head_ids` if it has two manifests, and their commits since `bases` are few and visible.
    pub(in crate::merge) fn load_verifiable_heads(
        &mut self,
        head_ids: &[Id],
        bases: SetIndex,
    ) -> Result<Option<SetIndex>> {
        let mut generations = Vec::new();
        for &id in head_ids.iter().chain(&*self.sets[bases.0].ids) {
            match self
                .merger
                .contents
                .history
                .repository()
                .get_graph_node(id)?
            {
                Some(node) => generations.push(node.generation),
                None => return Ok(None),
            }
        }
        generations.sort_unstable();
        if head_ids.len() != 2
            || generations[generations.len() - 1] - generations[0] > MAX_GENERATION_DISTANCE
        {
            return Ok(None);
        }
        let heads = self.load_set(head_ids.to_vec())?;
        match self.load_divergence(heads) {
            Err(HistoryError::HistoryMissing { .. }) => Ok(None),
            result => result.map(|_| Some(heads)),
        }
    }

    /// Returns `base`, the merge of `bases` at `path`, or an unknown entry if the edits of `heads` contradict it. Without
    /// `heads`, it repeats the result of an earlier merge with the same cache.
    pub(in crate::merge) fn verify_base(
        &mut self,
        heads: Option<SetIndex>,
        bases: SetIndex,
        path: &[u8],
        base: MergedEntry,
    ) -> Result<MergedEntry> {
        let key = (self.sets[bases.0].ids.to_vec(), path.to_vec());
        let is_contradicted = match heads {
            None => self.merger.contents.contradicted_bases().contains(&key),
            Some(heads) => match self.is_contradicted(heads, path, base) {
                Err(HistoryError::HistoryMissing { .. }) => false,
                result => result?,
            },
        };
        if is_contradicted {
            self.merger.contents.contradicted_bases().insert(key);
            return Ok(UNKNOWN_ENTRY);
        }
        Ok(base)
    }

    /// Whether replaying the edits of either head on the other gives one result, which differs from their clean merge
    /// on `base`.
    fn is_contradicted(&mut self, heads: SetIndex, path: &[u8], base: MergedEntry) -> Result<bool> {
        let query = Query {
            set: heads,
            names: self.list_file_names(heads, path)?,
            level: Level::Heads,
            unrecorded_edits: UnrecordedEdits::Computed,
        };
        let names = &query.names;
        if names.len() > 1 {
            return Ok(false);
        }
        self.recomputation_count = 0;
        let edits = self.list_edits(&query)?.unwrap_or_default();
        if self.recomputation_count > MAX_RECOMPUTATION_COUNT {
            self.results.clear();
            return Ok(false);
        }
        let mut sides = [0, 1].map(|index| {
            let mut members = FixedBitSet::with_capacity(2);
            members.insert(index);
            let version = read_version(&self.get_trees(heads)[index], names);
            Side { version, members }
        });
        // The first replay usually agrees, so it is the shorter one.
        sides.sort_by_cached_key(|side| edits.iter().filter(|edit| side.lacks_edit(edit)).count());
        let versions = [&sides[0].version, &sides[1].version];
        let purpose = MergePurpose::VirtualBase;
        let merged = self.merge_versions(names, &vec![base], versions, purpose)?;
        if has_conflict(&merged) {
            return Ok(false);
        }
        let mut replay = |side| self.replay_edits(names, side, &edits, OnConflict::Stop);
        let replayed = replay(&sides[0])?.version;
        if replayed == merged || has_conflict(&replayed) || replay(&sides[1])?.version != replayed {
            return Ok(false);
        }
        // A replay that changes lines on which the heads agree has repeated an edit that their merges have undone.
        let shared_change_count = self.merger.shared_change_count;
        self.merge_versions(names, &replayed, versions, purpose)?;
        let merger = &mut self.merger;
        let driver = (merger.attributes).find_driver(&names[0], &mut merger.contents)?;
        // A union never conflicts, and from an unknown base it would repeat lines.
        Ok(merger.shared_change_count == shared_change_count && driver != MergeDriver::Union)
    }
}
