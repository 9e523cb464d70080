//! Building a commit's manifest: the choice of its baseline, by skip deltas (journal/design/baselines.md).

use std::collections::BTreeSet;

use weir_format::limits::MAX_BASELINE_CHAIN_LENGTH;
use weir_format::path::{iterate_ancestors, split_path};
use weir_format::{Entry, GIT_HEADERS_EXTENSION, Id, Manifest, ManifestHeader};

use crate::merge::inherit_submodules;
use crate::tree::{Overlay, OverlayEntry};
use crate::{Change, History, Result, Tree};

/// The extension header of a skip delta whose baseline is an ancestor, and whose entries name every path that
/// changed on the way from it. A path's history jumps over such a delta.
const SKIP_EXTENSION: &str = "skip";
/// Its value on a landing, if that way is along first parents. Other manifests keep the ids that 0.3.0 gave them.
const MAINLINE_SKIP: &[u8] = b"mainline";
/// The extension header of a commit that may take files out of Git LFS: a merge, or one that changes a `.gitattributes`.
/// A commit without it keeps their pointers in git, and so its git id.
pub const ATTRIBUTES_EXTENSION: &str = "attributes";
/// Its value on a merge whose git commit also has pointers for the files that one side wrote and the other moved to LFS.
pub const MERGED_POINTERS_VALUE: &[u8] = b"pointers";
/// How many parents of a merge are tried as its baseline. Each costs a diff.
const MAX_CANDIDATE_PARENT_COUNT: usize = 16;
/// The length at which the first attempt at each parent's diff gives up.
const INITIAL_DIFF_LIMIT: usize = 64;
/// The chain length that collapses aim to stay below. The rest of the limit is slack for the random draw.
const TARGET_CHAIN_LENGTH: usize = 60;
/// A full manifest is due when the deltas of a chain have this many times the entries of its full manifest.
const FULL_MANIFEST_RATIO: usize = 2;
/// A due collapse of `n` entries happens with probability `BUDGET_SCALE * changed entries / n`.
const BUDGET_SCALE: usize = 16;
/// A collapse is not due while its largest link has over this many times the entries of its mean link.
const MAX_IMBALANCE: usize = 8;

impl History {
    /// Builds the manifest whose tree is that of `base` with `changes` applied, and stores nothing.
    ///
    /// `base` is normally the first parent. `header.baseline` is ignored and chosen here. The result depends only on
    /// the header and the resulting tree, so equal commits on different nodes get one id.
    pub fn build_manifest<'a>(
        &self,
        mut header: ManifestHeader,
        base: Option<Id>,
        changes: impl IntoIterator<Item = Entry<'a>>,
    ) -> Result<Manifest> {
        let base_tree = self.load_tree(base)?;
        let tree = base_tree.apply_changes(changes)?;
        self.add_first_submodule_list(&mut header, &base_tree, &tree)?;
        let parents = header.parents.iter().take(MAX_CANDIDATE_PARENT_COUNT);
        let parent_trees = parents
            .map(|&parent| self.load_tree(parent))
            .collect::<Result<Vec<_>>>()?;
        tree.build_manifest(header, &parent_trees)
    }
}

impl Tree {
    /// Returns this tree with `changes` applied. The result is only for reading and for [`Tree::build_manifest`]:
    /// its id names no stored manifest.
    pub fn apply_changes<'a>(&self, changes: impl IntoIterator<Item = Entry<'a>>) -> Result<Tree> {
        let header = ManifestHeader {
            baseline: self.id(),
            branch: "-".to_owned(),
            ..ManifestHeader::default()
        };
        Ok(self
            .derive_tree(&Manifest::build(&header, changes)?)
            .expect("the baseline is this tree"))
    }

    /// Builds a manifest that has this tree's files, as a delta on a link of one of `parent_trees`.
    pub fn build_manifest(
        &self,
        mut header: ManifestHeader,
        parent_trees: &[Tree],
    ) -> Result<Manifest> {
        header.extensions.remove(SKIP_EXTENSION);
        match self.find_closest_tree(parent_trees) {
            Some((parent, changes)) => parent.build_child_manifest(header, &changes),
            None => self.build_full_manifest(header),
        }
    }

    /// Builds a manifest that has this tree's files with `changes` applied, as a delta on a link of this tree.
    /// `changes` must list the implicit removals too, as [`Tree::diff`] does.
    pub fn build_child_manifest(
        &self,
        mut header: ManifestHeader,
        changes: &[Change],
    ) -> Result<Manifest> {
        header.baseline = self.id();
        inherit_submodules(&mut header, self, changes)?;
        let is_attributes_file = |change: &Change| split_path(&change.path).1 == b".gitattributes";
        if !header.closed
            && !header.extensions.contains_key(GIT_HEADERS_EXTENSION)
            && (header.parents.len() > 1 || changes.iter().any(is_attributes_file))
        {
            let may_have_attributes = |change: &Change| {
                is_attributes_file(change)
                    || iterate_ancestors(&change.path).any(|directory| {
                        self.find_file(&[directory, b"/.gitattributes"].concat())
                            .is_some()
                    })
            };
            let may_gain_pointers = header.parents.len() > 1
                && (self.find_file(b".gitattributes").is_some()
                    || changes.iter().any(may_have_attributes));
            let value = if may_gain_pointers {
                MERGED_POINTERS_VALUE
            } else {
                b""
            };
            header
                .extensions
                .insert(ATTRIBUTES_EXTENSION.to_owned(), value.to_vec());
        }
        let delta = Manifest::build(&header, changes.iter().map(Change::to_entry))?;
        let chain = self.derive_tree(&delta).expect("the baseline is this tree");
        let entry_counts: Vec<usize> = chain
            .layers()
            .iter()
            .map(|layer| layer.entry_count())
            .collect();
        match choose_collapse_length(&entry_counts, delta.id().get_prefix()) {
            1 => Ok(delta),
            length if length == entry_counts.len() => chain.build_full_manifest(header),
            length => chain.collapse_layers(header, length),
        }
    }

    /// Returns the first of `trees` with the fewest changes to this tree, without computing the longer diffs in full.
    fn find_closest_tree<'a>(&self, trees: &'a [Tree]) -> Option<(&'a Tree, Vec<Change>)> {
        let first_limit = if trees.len() > 1 {
            INITIAL_DIFF_LIMIT
        } else {
            usize::MAX
        };
        std::iter::successors(Some(first_limit), |limit| limit.checked_mul(8)).find_map(
            |mut limit| {
                let deltas = trees.iter().filter_map(|tree| {
                    let changes = tree.diff_within(self, limit)?;
                    limit = changes.len();
                    Some((tree, changes))
                });
                deltas.min_by_key(|(_, changes)| changes.len())
            },
        )
    }

    fn build_full_manifest(&self, header: ManifestHeader) -> Result<Manifest> {
        let entries = self.iterate_files().map(|(path, file)| Entry {
            path,
            file: Some(file),
        });
        Ok(Manifest::build(
            &ManifestHeader {
                baseline: None,
                ..header
            },
            entries,
        )?)
    }

    /// Builds one delta with the effect of the newest `length` layers.
    fn collapse_layers(&self, mut header: ManifestHeader, length: usize) -> Result<Manifest> {
        let (collapsed_layers, kept_layers) = self.layers().split_at(length);
        let baseline = Tree::from_layers(kept_layers.to_vec());
        header.baseline = baseline.id();
        if collapsed_layers
            .iter()
            .all(|layer| find_skip_target(layer).is_some())
        {
            let is_mainline = header.get_landing_term().is_some()
                && collapsed_layers
                    .iter()
                    .all(|layer| find_mainline_skip_target(layer).is_some());
            let value = if is_mainline { MAINLINE_SKIP } else { b"" };
            header
                .extensions
                .insert(SKIP_EXTENSION.to_owned(), value.to_vec());
        }
        let mut entries = Vec::new();
        let mut removed_paths = BTreeSet::new();
        for OverlayEntry {
            path,
            file,
            was_set,
        } in Overlay::new(collapsed_layers, b"")
        {
            entries.push(Entry { path, file });
            // A file that is gone again no longer implies the removal of what was above or below it.
            if was_set && file.is_none() {
                removed_paths.extend(
                    iterate_ancestors(path)
                        .filter(|ancestor| baseline.find_file(ancestor).is_some()),
                );
                removed_paths.extend(baseline.iterate_directory(path).map(|(path, _)| path));
            }
        }
        removed_paths.retain(|path| {
            entries
                .binary_search_by_key(path, |entry| entry.path)
                .is_err()
        });
        entries.extend(
            removed_paths
                .into_iter()
                .map(|path| Entry { path, file: None }),
        );
        Ok(Manifest::build(&header, entries)?)
    }
}

/// Returns the baseline of `manifest` if it is an ancestor, and no path without an entry changed on the way.
pub(crate) fn find_skip_target(manifest: &Manifest) -> Option<Id> {
    let ManifestHeader {
        baseline,
        parents,
        extensions,
        ..
    } = manifest.header();
    baseline
        .filter(|baseline| parents.contains(baseline) || extensions.contains_key(SKIP_EXTENSION))
}

/// As [`find_skip_target`], if the way is known to be along first parents.
pub(crate) fn find_mainline_skip_target(manifest: &Manifest) -> Option<Id> {
    let header = manifest.header();
    header.baseline.filter(|baseline| {
        (header.has_ordered_parents() && header.parents.first() == Some(baseline))
            || header
                .extensions
                .get(SKIP_EXTENSION)
                .is_some_and(|value| value == MAINLINE_SKIP)
    })
}

/// Returns how many of the newest links become one. `entry_counts` lists the chain newest first, starting with the
/// new delta, and `hash` is uniformly distributed.
///
/// A collapse is due when it joins links of similar size that fill two thirds of the room above the links that stay.
/// The hash draws a budget with a heavy tail, and the longest due collapse within it wins. So of many commits on one
/// parent, only a few write a large delta.
fn choose_collapse_length(entry_counts: &[usize], hash: u64) -> usize {
    let costs = entry_counts.iter().map(|count| count + 1);
    let forced_length = (entry_counts.len() + 1)
        .saturating_sub(MAX_BASELINE_CHAIN_LENGTH)
        .max(1);
    let forced_cost: usize = costs.clone().take(forced_length).sum();
    let budget = (forced_cost * BUDGET_SCALE).saturating_mul((u64::MAX / hash.max(1)) as usize);
    let (mut chosen_length, mut total_cost, mut largest_cost) = (forced_length, 0, 0);
    for (length, cost) in (1..).zip(costs) {
        total_cost += cost;
        largest_cost = largest_cost.max(cost);
        let kept_count = entry_counts.len() - length;
        let is_due = if kept_count == 0 {
            length >= TARGET_CHAIN_LENGTH / 4 && total_cost > (FULL_MANIFEST_RATIO + 1) * cost
        } else {
            // A chain at the limit must get shorter even if its links are of very different sizes.
            let is_balanced =
                forced_length > 1 || largest_cost * length <= MAX_IMBALANCE * total_cost;
            is_balanced && length * 3 >= TARGET_CHAIN_LENGTH.saturating_sub(kept_count) * 2
        };
        if is_due && total_cost <= budget {
            chosen_length = chosen_length.max(length);
        }
    }
    chosen_length
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use weir_format::{FileState, Mode, Reference};

    use super::*;
    use crate::tree::touches_path;

    /// Other writers may rely on implicit removals, which this crate's own deltas spell out.
    #[test]
    fn collapse_keeps_the_implicit_removals_of_its_layers() {
        let paths = ["a", "a.x", "a/b", "a/b/c", "a/b/d", "a/e", "f"].map(str::as_bytes);
        for seed in 0..2000 {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let mut tree = Tree::default();
            for index in 0..10 {
                let file = FileState {
                    mode: Mode::File,
                    content: Reference::blob(Id([index; 32])),
                };
                let entry = Entry {
                    path: paths.choose(&mut random).unwrap(),
                    file: random.random_bool(0.7).then_some(file),
                };
                tree = tree.apply_changes([entry]).unwrap();
            }
            let length = random.random_range(2..8);
            let manifest = tree
                .collapse_layers(tree.layers()[0].header().clone(), length)
                .unwrap();
            let collapsed = tree.derive_tree(&manifest).unwrap();
            assert!(
                collapsed.iterate_files().eq(tree.iterate_files()),
                "seed {seed}"
            );
            for change in Tree::from_layers(tree.layers()[length..].to_vec()).diff(&tree) {
                assert!(touches_path(&manifest, &change.path), "seed {seed}");
            }
        }
    }
}
