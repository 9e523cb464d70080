//! The edits of one file, and the versions of it that no other version supersedes.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use foldhash::HashSet;

use crate::merge::file::MergedEntry;

/// The entry of each of a file's names.
pub(super) type Version = Vec<MergedEntry>;

/// One manifest's own change to a file. The order of the fields is that of a replay, in which `reached_by` only
/// orders equal changes.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Edit {
    pub depth: usize,
    pub before: Version,
    pub after: Version,
    /// The indexes of the set's members that have this edit.
    pub reached_by: FixedBitSet,
}

/// The members of a set that have one version of a file.
pub(super) struct Side {
    pub version: Version,
    pub members: FixedBitSet,
}

impl Side {
    pub(super) fn lacks_edit(&self, edit: &Edit) -> bool {
        self.members.is_disjoint(&edit.reached_by)
    }
}

/// Groups the members by their `versions`, sorted, without those whose `edits` are a proper subset of another's.
pub(super) fn list_sides(versions: Vec<Version>, edits: &[Edit]) -> Vec<Side> {
    let member_count = versions.len();
    let mut edit_sets = vec![FixedBitSet::with_capacity(edits.len()); member_count];
    for (edit_index, edit) in edits.iter().enumerate() {
        for member in edit.reached_by.ones() {
            edit_sets[member].insert(edit_index);
        }
    }
    let mut distinct_sets: BTreeMap<usize, HashSet<&FixedBitSet>> = BTreeMap::new();
    for edit_set in &edit_sets {
        distinct_sets
            .entry(edit_set.count_ones(..))
            .or_default()
            .insert(edit_set);
    }
    // Only a larger set can be a proper superset.
    let mut maximal_sets: HashSet<&FixedBitSet> = HashSet::default();
    for mut sets in distinct_sets.into_values().rev() {
        sets.retain(|set| {
            !maximal_sets
                .iter()
                .any(|larger_set| set.is_subset(larger_set))
        });
        maximal_sets.extend(sets);
    }

    let mut sides: BTreeMap<Version, FixedBitSet> = BTreeMap::new();
    for (member, version) in versions.into_iter().enumerate() {
        if maximal_sets.contains(&edit_sets[member]) {
            sides
                .entry(version)
                .or_insert_with(|| FixedBitSet::with_capacity(member_count))
                .insert(member);
        }
    }
    sides
        .into_iter()
        .map(|(version, members)| Side { version, members })
        .collect()
}
