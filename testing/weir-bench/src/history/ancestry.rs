//! Compares ways to tell whether the tip contains a commit (journal/design/stored-mainline-index.md).
//!
//! The walk and the labels run on a store. The skip pointers exist only here, in memory, so only their reads count.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use clap::Args;
use weir_format::{Artifact, Id, LandingTerm, Manifest, ManifestHeader, Reference};
use weir_history::{GraphNode, History, RecordSink, Repository, StoreSink};
use weir_store::disk::MemoryDisk;
use weir_store::{Store, StoreOptions, StoreWriter};

use super::measure;

const TASK_COMMIT_COUNT: usize = 4;
const LANDINGS_PER_SECOND: usize = 8;
const REPETITION_COUNT: usize = 5;

#[derive(Args)]
pub(super) struct Arguments {
    /// The landings on main
    #[arg(long, default_value_t = 100_001)]
    landings: usize,
    /// The landings between a landed task's fork and its own
    #[arg(long, default_value_t = 500)]
    lag: usize,
}

/// A tree over the commits, in which a jump has a skew-binary length, so any depth is a logarithmic number of steps away.
#[derive(Default)]
struct SkipTree {
    parents: Vec<usize>,
    jumps: Vec<usize>,
    depths: Vec<usize>,
}

impl SkipTree {
    /// The first commit is the root, and its own `parent`.
    fn add_commit(&mut self, parent: usize) {
        let mut entry = (0, 0);
        if let Some(&jump) = self.jumps.get(parent) {
            let [first, second, third] =
                [parent, jump, self.jumps[jump]].map(|index| self.depths[index]);
            let is_doubled = first - second == second - third;
            entry = (
                if is_doubled { self.jumps[jump] } else { parent },
                first + 1,
            );
        }
        self.parents.push(parent);
        self.jumps.push(entry.0);
        self.depths.push(entry.1);
    }

    fn find_common_ancestor(&self, mut left: usize, mut right: usize) -> usize {
        while left != right {
            if self.depths[left] < self.depths[right] {
                std::mem::swap(&mut left, &mut right);
            }
            let jump = self.jumps[left];
            left = match self.depths[jump] >= self.depths[right] {
                true => jump,
                false => self.parents[left],
            };
        }
        left
    }
}

#[derive(Default)]
struct Graph {
    ids: Vec<Id>,
    parents: Vec<Vec<usize>>,
    generations: Vec<usize>,
    /// A merge's parent is the common ancestor of its parents, so a jump passes every path.
    dominators: SkipTree,
    first_parents: SkipTree,
}

impl Graph {
    fn add_commit(&mut self, sink: &StoreSink, parents: &[usize], second: usize) -> Result<usize> {
        let is_task = parents.len() == 1;
        let mut header = ManifestHeader {
            parents: parents.iter().map(|&index| self.ids[index]).collect(),
            branch: if is_task { "task" } else { "main" }.to_owned(),
            time_microseconds: second as i64 * 1_000_000 + i64::from(is_task),
            message: self.ids.len().to_string(),
            ..ManifestHeader::default()
        };
        if parents.len() == 2 {
            header.mark_landing(LandingTerm { epoch: 1, term: 1 });
        }
        let manifest = Manifest::build(&header, [])?;
        sink.write_manifest(&manifest)?;
        let dominator = (parents.iter().copied())
            .reduce(|left, right| self.dominators.find_common_ancestor(left, right));
        self.dominators.add_commit(dominator.unwrap_or(0));
        self.first_parents
            .add_commit(parents.first().copied().unwrap_or(0));
        let generation = parents.iter().map(|&index| self.generations[index]).max();
        self.generations.push(generation.unwrap_or(0) + 1);
        self.parents.push(parents.to_vec());
        self.ids.push(manifest.id());
        Ok(self.ids.len() - 1)
    }

    fn add_task(&mut self, sink: &StoreSink, fork_point: usize, second: usize) -> Result<usize> {
        (0..TASK_COMMIT_COUNT).try_fold(fork_point, |parent, _| {
            self.add_commit(sink, &[parent], second)
        })
    }

    /// Lowers a frontier from `tip` to the generation of `commit`. Returns whether that has it, and the nodes read.
    fn search_dominators(&self, tip: usize, commit: usize) -> (bool, usize) {
        let (min_generation, tree) = (self.generations[commit], &self.dominators);
        let (mut frontier, mut read_count) = (BTreeSet::from([(self.generations[tip], tip)]), 0);
        while frontier
            .last()
            .is_some_and(|entry| entry.0 > min_generation)
        {
            let (_, index) = frontier.pop_last().expect("it has an entry");
            read_count += 1;
            let jumps = [tree.jumps[index], tree.parents[index]].into_iter();
            let next_indexes =
                match { jumps }.find(|&jump| self.generations[jump] >= min_generation) {
                    Some(jump) => &[jump][..],
                    None => &self.parents[index],
                };
            frontier.extend(
                next_indexes
                    .iter()
                    .map(|&next| (self.generations[next], next)),
            );
        }
        (frontier.contains(&(min_generation, commit)), read_count)
    }

    /// The same along first parents. Any other commit may be in any later landing, which only the frontier can tell.
    fn search_first_parents(&self, tip: usize, commit: usize) -> (bool, usize) {
        let (tree, mut index, mut read_count) = (&self.first_parents, tip, 0);
        while tree.depths[index] > tree.depths[commit] {
            read_count += 1;
            index = match tree.depths[tree.jumps[index]] >= tree.depths[commit] {
                true => tree.jumps[index],
                false => tree.parents[index],
            };
        }
        if index == commit {
            return (true, read_count);
        }
        let (is_contained, frontier_count) = self.search_dominators(tip, commit);
        (is_contained, read_count + frontier_count)
    }
}

struct CountingStore {
    store: Store,
    uses_index: bool,
    read_count: AtomicUsize,
}

impl Repository for CountingStore {
    fn read_artifact(&self, reference: Reference) -> weir_history::Result<Artifact> {
        Repository::read_artifact(&self.store, reference)
    }

    fn contains_artifact(&self, reference: Reference) -> weir_history::Result<bool> {
        self.store.contains_artifact(reference)
    }

    fn get_graph_node(&self, id: Id) -> weir_history::Result<Option<GraphNode>> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        self.store.get_graph_node(id)
    }

    fn get_local_store(&self) -> Option<&Store> {
        self.uses_index.then_some(&self.store)
    }
}

pub(super) fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let (writer, _) = StoreWriter::open(Arc::new(MemoryDisk::new(0)), StoreOptions::for_hub())?;
    let store = writer.store().clone();
    let (sink, mut graph) = (StoreSink::new(writer), Graph::default());
    let mut tips = vec![graph.add_commit(&sink, &[], 0)?];
    for index in 0..arguments.landings {
        let second = index / LANDINGS_PER_SECOND;
        let source = graph.add_task(&sink, tips[index.saturating_sub(arguments.lag)], second)?;
        tips.push(graph.add_commit(&sink, &[tips[index], source], second)?);
    }
    let tip = tips[arguments.landings];
    sink.flush()?;
    let (result, duration_ms) = measure(|| sink.index_mainline("main", graph.ids[tip]));
    result?;
    println!(
        "labelled {} manifests in {duration_ms:.0} ms",
        graph.ids.len()
    );
    println!(
        "| Age | Commit | Dominator jumps, nodes | First-parent jumps, nodes | Walk, nodes; median ms | Labels, nodes; median ms |"
    );
    println!("|---|---|---|---|---|---|");
    let ages = std::iter::successors(Some(100), |age| Some(age * 10));
    for age in ages.take_while(|&age| age < arguments.landings) {
        let index = arguments.landings - age;
        let task = graph.add_task(&sink, tips[index], index / LANDINGS_PER_SECOND)?;
        sink.flush()?;
        for (name, commit) in [("fork point", tips[index]), ("task", task)] {
            print!("| {age} | {name} |");
            for search in [Graph::search_dominators, Graph::search_first_parents] {
                let (is_contained, read_count) = search(&graph, tip, commit);
                ensure!(
                    is_contained == (commit != task),
                    "a search with jumps is wrong"
                );
                print!(" {read_count} |");
            }
            for uses_index in [false, true] {
                let repository = Arc::new(CountingStore {
                    store: store.clone(),
                    uses_index,
                    read_count: AtomicUsize::new(0),
                });
                let (history, mut durations) = (History::new(repository.clone()), Vec::new());
                for _ in 0..REPETITION_COUNT {
                    let (bases, duration_ms) =
                        measure(|| history.find_merge_bases(graph.ids[tip], graph.ids[commit]));
                    ensure!(bases? == [graph.ids[tips[index]]], "a merge base is wrong");
                    durations.push(duration_ms);
                }
                let read_count = repository.read_count.load(Ordering::Relaxed) / REPETITION_COUNT;
                print!(
                    " {read_count}; {} |",
                    crate::statistics::summarize_samples(durations).p50
                );
            }
            println!();
        }
    }
    Ok(())
}
