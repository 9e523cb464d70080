//! Queries that use the store's mainline index, against the walks of the same store without it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use weir_format::{
    Artifact, GIT_HEADERS_EXTENSION, Id, LandingTerm, Manifest, ManifestHeader, Origin, Record,
    Reference,
};
use weir_history::{AncestorSet, GraphNode, History, LogFilter, Repository, Result};
use weir_store::disk::MemoryDisk;
use weir_store::{Arrival, Store, StoreOptions, StoreWriter};

use crate::support::make_random;

/// The manifests of one second, as on a branch with 500 landings a minute.
const MANIFESTS_PER_SECOND: i64 = 20;

/// Counts the graph nodes that are read, and can hide the index.
struct StoreView {
    store: Store,
    uses_index: bool,
    node_read_count: AtomicUsize,
}

impl Repository for StoreView {
    fn read_artifact(&self, reference: Reference) -> Result<Artifact> {
        Repository::read_artifact(&self.store, reference)
    }

    fn contains_artifact(&self, reference: Reference) -> Result<bool> {
        self.store.contains_artifact(reference)
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>> {
        self.node_read_count.fetch_add(1, Ordering::Relaxed);
        self.store.get_graph_node(id)
    }

    fn get_local_store(&self) -> Option<&Store> {
        self.uses_index.then_some(&self.store)
    }
}

struct Graph {
    disk: Arc<MemoryDisk>,
    options: StoreOptions,
    writer: StoreWriter,
    manifest_count: i64,
}

impl Graph {
    fn new(options: StoreOptions) -> Self {
        let disk = Arc::new(MemoryDisk::new(1));
        Self {
            writer: StoreWriter::open(disk.clone(), options.clone()).unwrap().0,
            disk,
            options,
            manifest_count: 0,
        }
    }

    fn restart(mut self) -> Self {
        self.writer.flush().unwrap();
        drop(self.writer);
        let (writer, _) = StoreWriter::open(self.disk.clone(), self.options.clone()).unwrap();
        Self { writer, ..self }
    }

    fn create_history(&self, uses_index: bool) -> (Arc<StoreView>, History) {
        let view = Arc::new(StoreView {
            store: self.writer.store().clone(),
            uses_index,
            node_read_count: AtomicUsize::new(0),
        });
        (view.clone(), History::new(view))
    }

    fn write_manifest(&mut self, header: &ManifestHeader) -> Id {
        let manifest = Manifest::build(header, []).unwrap();
        let record = Record::from_artifact(&Artifact::Manifest(manifest.clone()));
        let records = self.writer.store().verify_records(&[record]).unwrap();
        let result = (self.writer).append(Origin::LOCAL, 0, records, Arrival::default());
        result.unwrap();
        manifest.id()
    }

    /// Its time is a whole second, which other manifests share.
    fn make_header(&mut self, branch: &str, parents: &[Id]) -> ManifestHeader {
        self.manifest_count += 1;
        let mut header = ManifestHeader {
            branch: branch.to_owned(),
            time_microseconds: self.manifest_count / MANIFESTS_PER_SECOND * 1_000_000,
            message: self.manifest_count.to_string(),
            ..ManifestHeader::default()
        };
        for parent in parents {
            if !header.parents.contains(parent) {
                header.parents.push(*parent);
            }
        }
        header
    }

    fn commit_task(&mut self, parents: &[Id], is_imported: bool) -> Id {
        let mut header = self.make_header("task", parents);
        match is_imported {
            true => mark_imported(&mut header),
            false => header.time_microseconds += 1,
        }
        self.write_manifest(&header)
    }

    /// Writes the manifest that another import of the git commit of `id` would.
    fn write_copy(&mut self, id: Id) -> Id {
        self.writer.flush().unwrap();
        let manifest = self.create_history(false).1.read_manifest(id).unwrap();
        let mut header = manifest.header().clone();
        self.manifest_count += 1;
        header.branch = format!("import-{}", self.manifest_count);
        header.time_microseconds -= header.time_microseconds % 1_000_000;
        header.extensions.clear();
        mark_imported(&mut header);
        self.write_manifest(&header)
    }

    fn land_source(&mut self, branch: &str, tip: Id, source: Id) -> Id {
        let mut header = self.make_header(branch, &[tip, source]);
        header.mark_landing(LandingTerm { epoch: 1, term: 1 });
        self.write_manifest(&header)
    }

    /// Lands tasks that forked five landings earlier.
    fn land_tasks(&mut self, tips: &mut Vec<Id>, landing_count: usize) {
        for index in 0..landing_count {
            let source = self.commit_task(&[tips[tips.len().saturating_sub(5)]], index % 2 == 0);
            tips.push(self.land_source("main", tips[tips.len() - 1], source));
        }
    }

    fn index_mainline(&mut self, branch: &str, tip: Id, max_job_count: usize) {
        self.writer.flush().unwrap();
        self.writer.request_mainline_index(branch, tip);
        for _ in 0..max_job_count {
            let Some(job) = self.writer.poll_job() else {
                break;
            };
            self.writer.finish_job(job.run()).unwrap();
        }
    }
}

fn mark_imported(header: &mut ManifestHeader) {
    (header.extensions).insert(GIT_HEADERS_EXTENSION.to_owned(), Vec::new());
}

/// Lists `excluded_id..head`.
fn list_range(history: &History, excluded_id: Id, head: Id) -> Vec<Id> {
    let filter = LogFilter {
        excluded_id: Some(excluded_id),
        ..LogFilter::default()
    };
    let log = history.iterate_filtered_log(&[head], Vec::new(), filter);
    log.unwrap().map(|entry| entry.unwrap().id()).collect()
}

fn choose_recent(ids: &[Id], count: usize, random: &mut ChaCha8Rng) -> Id {
    *ids[ids.len().saturating_sub(count)..]
        .choose(random)
        .unwrap()
}

/// The index lags, is interrupted by restarts, and covers two branches whose tips sometimes move back.
#[test]
fn indexed_queries_equal_the_walks() {
    let (mut indexed_count, mut criss_cross_count, mut copy_count) = (0, 0, 0);
    for seed in 0..8 {
        let random = &mut make_random(seed);
        let mut graph = Graph::new(StoreOptions::for_simulation());
        if seed % 2 == 0 {
            // Its summaries then have outlines, which lack the extensions.
            graph.writer.store().mark_finalized().unwrap();
        }
        let root = graph.commit_task(&[], false);
        let (mut branch_tips, mut ids) = ([vec![root], vec![root]], vec![root]);
        for _ in 0..400 {
            let branch_index = usize::from(random.random_bool(0.15));
            let (branch, tips) = (
                ["main", "release"][branch_index],
                &mut branch_tips[branch_index],
            );
            let (tip, old_tip) = (tips[tips.len() - 1], choose_recent(tips, 60, random));
            let [task, other_task] = [20, 100].map(|count| choose_recent(&ids, count, random));
            let is_imported = random.random_bool(0.3);
            match random.random_range(0..50) {
                0..12 => ids.push(graph.commit_task(&[old_tip], is_imported)),
                12..16 => ids.push(graph.commit_task(&[task], is_imported)),
                16..19 => ids.push(graph.commit_task(&[task, old_tip], is_imported)),
                19..21 => ids.push(graph.commit_task(&[task, other_task], is_imported)),
                21..25 => ids.push(graph.write_copy(*[task, old_tip].choose(random).unwrap())),
                // A proposal that never commits, an unrelated history, a fast-forward and a restore.
                25..27 => ids.push(graph.land_source(branch, tip, task)),
                27 => ids.push(graph.commit_task(&[], is_imported)),
                28..31 => tips.push(graph.commit_task(&[tip], is_imported)),
                31 => tips.push(choose_recent(tips, 5, random)),
                32 => graph = graph.restart(),
                _ => tips.push(graph.land_source(branch, tip, task)),
            }
            graph.index_mainline(branch, tips[tips.len() - 1], random.random_range(0..6));
            let [(_, indexed), (_, unindexed)] =
                [true, false].map(|flag| graph.create_history(flag));
            let store = graph.writer.store();
            indexed_count += usize::from(store.find_mainline(old_tip).unwrap().is_some());
            let other_tip = choose_recent(&branch_tips[1 - branch_index], 3, random);
            let heads = [tip, old_tip, task, other_task, other_tip];
            for [left, right] in [[0, 2], [3, 0], [1, 2], [2, 3], [0, 4], [4, 3]] {
                let (left, right) = (heads[left], heads[right]);
                let expected = unindexed.find_merge_bases(left, right).unwrap();
                let bases = indexed.find_merge_bases(left, right).unwrap();
                assert_eq!(bases, expected, "seed {seed}");
                let is_ancestor = |id, head| {
                    let independent = unindexed.find_independent_heads(&[id, head]).unwrap();
                    let info = store.get_manifest_info(id).unwrap().unwrap();
                    let is_contained = AncestorSet::new(store, [head]).unwrap().contains(&info);
                    assert_eq!(is_contained.unwrap(), independent == [head], "seed {seed}");
                    independent == [head]
                };
                let is_common = |&id: &Id| is_ancestor(id, left) && is_ancestor(id, right);
                copy_count += usize::from(!bases.iter().all(is_common));
                criss_cross_count += usize::from(bases.len() > 1);
                is_ancestor(right, left);
            }
            assert_eq!(
                list_range(&indexed, tip, task),
                list_range(&unindexed, tip, task),
                "seed {seed}"
            );
            assert_eq!(
                indexed.find_independent_heads(&heads).unwrap(),
                unindexed.find_independent_heads(&heads).unwrap(),
                "seed {seed}"
            );
        }
    }
    assert!(
        indexed_count > 2_000 && criss_cross_count > 500 && copy_count > 200,
        "{indexed_count}, {criss_cross_count}, {copy_count}"
    );
}

#[test]
fn a_query_reads_few_nodes_at_any_age_and_after_a_restart() {
    let mut graph = Graph::new(StoreOptions::for_leaf());
    let mut tips = vec![graph.commit_task(&[], false)];
    graph.land_tasks(&mut tips, 100);
    let fork_point = tips[100];
    let tasks = [false, true].map(|is_imported| {
        (0..3).fold(fork_point, |parent, _| {
            graph.commit_task(&[parent], is_imported)
        })
    });
    let landed_commit = graph.commit_task(&[fork_point], true);
    let copy = graph.write_copy(landed_commit);
    let child_of_copy = graph.commit_task(&[copy], true);
    tips.push(graph.land_source("main", fork_point, landed_commit));
    for landing_count in [100, 15_000] {
        graph.land_tasks(&mut tips, landing_count);
        graph.index_mainline("main", tips[tips.len() - 1], usize::MAX);
        graph.writer.request_checkpoint();
        graph.writer.run_jobs().unwrap();
        graph = graph.restart();
        // The index has not reached the newest landings, one of which has a very old source.
        let old_source = graph.commit_task(&[tips[1]], false);
        tips.push(graph.land_source("main", tips[tips.len() - 1], old_source));
        graph.land_tasks(&mut tips, 2);
        graph.writer.flush().unwrap();
        let (view, history) = graph.create_history(true);
        for (head, expected_base) in [
            (fork_point, fork_point),
            (tasks[0], fork_point),
            (tasks[1], fork_point),
            (landed_commit, landed_commit),
            (child_of_copy, landed_commit),
        ] {
            let bases = history.find_merge_bases(head, tips[tips.len() - 1]);
            assert_eq!(bases.unwrap(), [expected_base]);
            let read_count = view.node_read_count.swap(0, Ordering::Relaxed);
            // A commit from git is compared with those of its second.
            let max_count = 20 + 2 * MANIFESTS_PER_SECOND as usize;
            assert!(read_count < max_count, "{read_count} nodes");
        }
        assert_eq!(
            list_range(&history, tips[tips.len() - 1], tasks[0]).len(),
            3
        );
        let read_count = view.node_read_count.load(Ordering::Relaxed);
        assert!(read_count < 60, "{read_count} nodes");
    }
}
