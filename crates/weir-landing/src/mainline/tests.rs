//! The index against a brute-force walk, on random graphs.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::{LandingTerm, Manifest, ManifestHeader};
use weir_history::{History, RecordSink, StoreSink};
use weir_store::disk::MemoryDisk;
use weir_store::{StoreOptions, StoreWriter};

use super::*;

struct Graph {
    context: JobContext,
    sink: StoreSink,
    commit_count: i64,
}

impl Graph {
    fn new() -> Self {
        let (writer, _) =
            StoreWriter::open(Arc::new(MemoryDisk::new(1)), StoreOptions::for_leaf()).unwrap();
        let store = writer.store().clone();
        Self {
            context: JobContext {
                next_sequence: Default::default(),
                history: History::new(Arc::new(store.clone())),
                store,
                term: LandingTerm { epoch: 1, term: 1 },
            },
            sink: StoreSink::new(writer),
            commit_count: 0,
        }
    }

    fn stage_commit(&mut self, branch: &str, parents: &[Id]) -> Id {
        self.commit_count += 1;
        let header = ManifestHeader {
            parents: parents.to_vec(),
            branch: branch.to_owned(),
            time_microseconds: self.commit_count,
            ..ManifestHeader::default()
        };
        let manifest = Manifest::build(&header, []).unwrap();
        self.sink.write_manifest(&manifest).unwrap();
        manifest.id()
    }

    fn commit(&mut self, branch: &str, parents: &[Id]) -> Id {
        let id = self.stage_commit(branch, parents);
        self.sink.flush().unwrap();
        id
    }

    fn list_ancestors(&self, id: Id) -> BTreeSet<Id> {
        let mut ancestors = BTreeSet::new();
        let mut stack = vec![id];
        while let Some(id) = stack.pop() {
            if ancestors.insert(id) {
                stack.extend(self.context.read_info(id).unwrap().parents);
            }
        }
        ancestors
    }

    fn find_merge_bases(&self, left: Id, right: Id) -> Vec<Id> {
        let common_ids = &self.list_ancestors(left) & &self.list_ancestors(right);
        let read_parents = |&id| self.context.read_info(id).unwrap().parents;
        let earlier_ids = BTreeSet::from_iter(common_ids.iter().flat_map(read_parents));
        Vec::from_iter(&common_ids - &earlier_ids)
    }

    fn create_index(&self, tip: Id) -> MainlineIndex {
        MainlineIndex::new(self.context.read_info(tip).unwrap())
    }
}

#[test]
fn searches_agree_with_a_brute_force_walk() {
    let (mut landed_count, mut criss_cross_count) = (0, 0);
    for seed in 0..40 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut graph = Graph::new();
        let context = graph.context.clone();
        let mut tips = vec![graph.commit("main", &[])];
        let mut ids = tips.clone();
        let mut index = graph.create_index(tips[0]);
        for _ in 0..80 {
            let parent_count = *[0, 1, 1, 1, 1, 2, 2, 2, 3].choose(&mut random).unwrap();
            let recent_ids = &ids[ids.len().saturating_sub(15)..];
            let parents: Vec<Id> = recent_ids
                .choose_multiple(&mut random, parent_count)
                .copied()
                .collect();
            ids.push(graph.commit("task", &parents));
            let tip = tips[tips.len() - 1];
            match random.random_range(0..10) {
                0 => index = graph.create_index(tip),
                1 => index
                    .forget_labels(&context, index.tip_number - random.random_range(0..4))
                    .unwrap(),
                2..4 if seed % 4 > 0 => graph.sink.index_mainline("main", tip).unwrap(),
                _ => {}
            }

            let source = *ids[ids.len().saturating_sub(10)..]
                .choose(&mut random)
                .unwrap();
            let relation = MainlineIndex::search_exhaustively(&context, tip, source).unwrap();
            if let Some(inline_relation) = index.search(&context, source).unwrap() {
                assert_eq!(inline_relation, relation, "seed {seed}");
            }
            let first_tip = tips
                .iter()
                .find(|&&tip| graph.list_ancestors(tip).contains(&source));
            let Relation::Diverged(Divergence { commits, bases, .. }) = &relation else {
                assert_eq!(
                    Some(relation),
                    first_tip.copied().map(Relation::Landed),
                    "seed {seed}"
                );
                landed_count += 1;
                continue;
            };
            let expected_ids = &graph.list_ancestors(source) - &graph.list_ancestors(tip);
            assert_eq!(
                BTreeSet::from_iter(commits.iter().map(|commit| commit.id)),
                expected_ids,
                "seed {seed}"
            );
            assert_eq!(*bases, graph.find_merge_bases(tip, source), "seed {seed}");
            criss_cross_count += usize::from(bases.len() > 1);
            if random.random_bool(0.6) {
                let landing = graph.commit("main", &[tip, source]);
                assert!(index.is_current(&relation));
                index.append(&[landing], commits);
                assert!(!index.is_current(&relation));
                tips.push(landing);
                ids.push(landing);
            }
        }
    }
    assert!(landed_count > 100 && criss_cross_count > 100);
}

#[test]
fn cost_follows_the_fork_point_and_not_the_age_of_the_branch() {
    let mut graph = Graph::new();
    let context = graph.context.clone();
    let mut tips = vec![graph.stage_commit("main", &[])];
    for index in 0..10_000 {
        tips.push(graph.stage_commit("main", &[tips[index]]));
    }
    let [recent, old] = [9_990, 1].map(|index| graph.commit("task", &[tips[index]]));
    let mut index = graph.create_index(tips[10_000]);

    assert!(index.search(&context, recent).unwrap().is_some());
    assert_eq!(index.labels.len(), 11);
    let repeated = index.search_with_effort(&context, recent, Effort::Limited(2));
    assert!(repeated.unwrap().is_some());

    assert_eq!(index.search(&context, old).unwrap(), None);
    let mut private_index = graph.create_index(tips[10_000]);
    let relation = private_index
        .search_with_effort(&context, old, Effort::Exhaustive)
        .unwrap();
    assert!(
        matches!(relation, Some(Relation::Diverged(divergence)) if divergence.bases == [tips[1]])
    );
    assert_eq!(private_index.labels.len(), 2);
}

#[test]
fn a_search_takes_few_lookups_at_any_age_once_the_store_has_indexed_the_tip() {
    let mut graph = Graph::new();
    let context = graph.context.clone();
    let (mut tips, mut sources) = (vec![graph.stage_commit("main", &[])], Vec::new());
    for index in 0..10_000_usize {
        sources.push(graph.stage_commit("other", &[tips[index.saturating_sub(5)]]));
        tips.push(graph.stage_commit("main", &[tips[index], sources[index]]));
    }
    let tasks = [tips[10], sources[10]].map(|parent| graph.commit("task", &[parent]));
    let sources = [tasks[0], tasks[1], sources[10]];
    let expected_relations =
        sources.map(|source| MainlineIndex::search_exhaustively(&context, tips[10_000], source));
    graph.sink.index_mainline("main", tips[9_998]).unwrap();
    for (source, expected) in sources.into_iter().zip(expected_relations) {
        let mut index = graph.create_index(tips[10_000]);
        let relation = index.search_with_effort(&context, source, Effort::Limited(16));
        assert_eq!(relation.unwrap(), Some(expected.unwrap()));
    }
}

#[test]
fn copies_are_bases_whichever_side_has_the_higher_generation() {
    check_copies_are_bases(5);
}

#[test]
fn copies_are_bases_after_many_manifests_that_stand_for_a_ref() {
    for pointer_count in [40, 4000] {
        check_copies_are_bases(pointer_count);
    }
}

#[test]
fn copies_past_the_documented_generation_offset_are_separate_commits() {
    let [_, is_merge_base] = match_copies(4200, true, true, false);
    assert!(!is_merge_base);
}

#[test]
fn copies_are_candidates_among_the_commits_of_a_long_rebase() {
    let make_key = |generation: u64| CopyKey {
        time_microseconds: 1_000_000,
        generation,
        id: Id([generation as u8; 32]),
    };
    let mut index = CopyIndex::default();
    for generation in 0..256 {
        index.insert(make_key(generation));
    }
    assert_eq!(index.iterate_candidates(make_key(1000)).count(), 256);
}

#[test]
fn copies_above_the_fork_point_are_bases_at_a_large_generation_offset() {
    for pointer_count in [40, 300] {
        check_copy_layouts(pointer_count, &[(true, false), (false, false)]);
    }
}

fn check_copies_are_bases(pointer_count: usize) {
    check_copy_layouts(
        pointer_count,
        &[(true, false), (true, true), (false, false)],
    );
}

fn check_copy_layouts(pointer_count: usize, layouts: &[(bool, bool)]) {
    for &(is_source_higher, is_offset_shared) in layouts {
        for is_indexed in [false, true] {
            let results = match_copies(
                pointer_count,
                is_source_higher,
                is_offset_shared,
                is_indexed,
            );
            assert_eq!(results, [true; 2], "{pointer_count} generations apart");
        }
    }
}

/// Returns whether the leader's search, and whether a merge, takes one of two copies for the base.
fn match_copies(
    pointer_count: usize,
    is_source_higher: bool,
    is_offset_shared: bool,
    is_indexed: bool,
) -> [bool; 2] {
    let mut graph = Graph::new();
    let context = graph.context.clone();
    let root = graph.commit("main", &[]);
    let pointer = (0..pointer_count).fold(root, |parent, _| {
        let header = ManifestHeader {
            parents: vec![parent],
            branch: "task".to_owned(),
            extensions: [(weir_history::REF_EXTENSION.to_owned(), Vec::new())].into(),
            ..ManifestHeader::default()
        };
        let manifest = Manifest::build(&header, []).unwrap();
        graph.sink.write_manifest(&manifest).unwrap();
        manifest.id()
    });
    let mut copies = [root, pointer].map(|parent| {
        let header = ManifestHeader {
            parents: vec![parent],
            branch: "task".to_owned(),
            time_microseconds: 1_000_000,
            extensions: [(weir_format::GIT_HEADERS_EXTENSION.to_owned(), Vec::new())].into(),
            ..ManifestHeader::default()
        };
        let manifest = Manifest::build(&header, []).unwrap();
        graph.sink.write_manifest(&manifest).unwrap();
        manifest.id()
    });
    if !is_source_higher {
        copies.reverse();
    }
    let mut tip = (0..10).fold(copies[0], |parent, _| graph.commit("main", &[parent]));
    if is_offset_shared {
        tip = graph.commit("main", &[tip, pointer]);
    }
    let source = graph.commit("task", &[copies[1]]);
    if is_indexed {
        graph.sink.index_mainline("main", tip).unwrap();
    }
    let relation = MainlineIndex::search_exhaustively(&context, tip, source).unwrap();
    let bases = context.history.find_merge_bases(tip, source).unwrap();
    [
        matches!(relation, Relation::Diverged(divergence) if divergence.bases.contains(&copies[0])),
        matches!(bases[..], [base] if copies.contains(&base)),
    ]
}
