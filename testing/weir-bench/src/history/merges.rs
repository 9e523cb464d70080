//! Merges while agents fork from `main`, commit, and land on the heads of `main` that they can see.

use std::collections::{BTreeSet, VecDeque};

use crate::statistics::summarize_samples;
use crate::workload::{self, SourceTree, sample_zipf};
use anyhow::{Context, Result, ensure};
use clap::Args;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use weir_format::Id;
use weir_history::{History, Merge, MergeRequest, RecordSink};

use super::measure;
use super::repository::{Changes, Repository, make_header, to_entries};

#[derive(Args)]
pub(super) struct Arguments {
    #[arg(long, default_value_t = 3_000)]
    agent_count: usize,
    #[arg(long, default_value_t = 20_000)]
    push_count: usize,
    /// How many pushes happen before a landing is visible to others. At 5,000 a minute, 4 is about 50 ms
    #[arg(long, value_delimiter = ',', default_value = "0,4,40")]
    delays: Vec<usize>,
}

pub(super) fn run_benchmark(
    arguments: &Arguments,
    source: &SourceTree,
    random: &mut ChaCha8Rng,
) -> Result<()> {
    let (repository, root) = Repository::create_with_tree(source)?;
    measure_many_heads(&repository, root, arguments.agent_count, source)?;
    arguments.delays.iter().try_for_each(|&delay| {
        measure_landings(&repository, root, arguments, delay, source, random)
    })
}

/// Every agent edits a file of its own, and one merge joins them all.
fn measure_many_heads(
    repository: &Repository,
    root: Id,
    head_count: usize,
    source: &SourceTree,
) -> Result<()> {
    let commit_file = |index: usize| {
        let file = repository.write_file(index.to_string().into_bytes(), None)?;
        let changes = Changes::from([(source.get_path(index as u64).into_bytes(), Some(file))]);
        Ok(repository
            .commit(make_header("forks", &[root], index), Some(root), &changes)?
            .id())
    };
    let heads = (0..head_count)
        .map(commit_file)
        .collect::<Result<Vec<_>>>()?;
    let request = MergeRequest {
        ours: heads[0],
        others: &heads,
        keep_all_parents: true,
    };
    let history = repository.create_cold_history();
    let (manifest, merge_ms) = measure(|| {
        history.build_merge_manifest(&history.merge(request, &repository.sink)?, "forks")
    });
    let manifest = manifest?;
    repository.sink.write_manifest(&manifest)?;
    repository.sink.flush()?;
    ensure!(
        history.diff(Some(root), Some(manifest.id()))?.len() == head_count,
        "the merge lost a change"
    );
    println!(
        "{}",
        json!({"head_count": head_count, "merge_ms": merge_ms.round()})
    );
    Ok(())
}

fn measure_landings(
    repository: &Repository,
    root: Id,
    arguments: &Arguments,
    delay: usize,
    source: &SourceTree,
    random: &mut ChaCha8Rng,
) -> Result<()> {
    let mut visible_heads = BTreeSet::from([root]);
    // The landings that are not visible yet, each with its sequence number and its parents.
    let mut in_flight: VecDeque<(usize, Id, Vec<Id>)> = VecDeque::new();
    let mut tips: Vec<Option<Id>> = vec![None; arguments.agent_count];
    let [
        mut warm_times,
        mut cold_times,
        mut head_counts,
        mut change_counts,
    ] = [const { Vec::new() }; 4];
    let mut conflicted_count = 0;
    for sequence in 1..=arguments.push_count {
        while let Some((_, id, parents)) =
            in_flight.pop_front_if(|landing| landing.0 + delay < sequence)
        {
            visible_heads.retain(|head| !parents.contains(head));
            visible_heads.insert(id);
        }
        let index = if sequence <= tips.len() {
            sequence - 1
        } else {
            sample_zipf(random, tips.len())
        };
        let Some(ours) = tips[index].take_if(|_| random.random_bool(0.3)) else {
            let parent = tips[index]
                .or(visible_heads.first().copied())
                .context("main has a head")?;
            tips[index] = Some(commit_edits(
                repository,
                parent,
                &format!("agent-{index}"),
                sequence,
                source,
                random,
            )?);
            continue;
        };
        let heads = Vec::from_iter(visible_heads.iter().copied());
        let land = |history: &History| -> Result<_> {
            let merge = history.merge(
                MergeRequest {
                    ours,
                    others: &heads,
                    keep_all_parents: true,
                },
                &repository.sink,
            )?;
            let changes = resolve_conflicts(history, &merge, heads[0])?;
            let manifest = history.build_resolved_manifest(
                make_header("main", &merge.parents, sequence),
                Some(ours),
                to_entries(&changes),
            )?;
            Ok((merge, manifest))
        };
        let (result, warm_time) = measure(|| land(&repository.history));
        let (merge, manifest) = result?;
        if warm_times.len() % 50 == 49 {
            let (result, cold_time) = measure(|| land(&repository.create_cold_history()));
            ensure!(result?.1 == manifest, "a merge depends on the cache");
            cold_times.push(cold_time);
        }
        warm_times.push(warm_time);
        head_counts.push(heads.len() as f64);
        change_counts.push(merge.tree.changes.len() as f64);
        conflicted_count += usize::from(!merge.tree.conflicts.is_empty());
        repository.sink.write_manifest(&manifest)?;
        repository.sink.flush()?;
        in_flight.push_back((sequence, manifest.id(), merge.parents));
    }
    let report = json!({
        "delay": delay,
        "merge_ms": summarize_samples(warm_times),
        "cold_merge_ms": summarize_samples(cold_times),
        "heads_of_main": summarize_samples(head_counts),
        "changed_files": summarize_samples(change_counts),
        "conflicted_count": conflicted_count,
    });
    println!("{report}");
    Ok(())
}

/// Returns the merge's changes, with the file of `winner` at each conflict.
fn resolve_conflicts(history: &History, merge: &Merge, winner: Id) -> Result<Changes> {
    let mut changes: Changes = merge
        .tree
        .changes
        .iter()
        .map(|change| (change.path.clone(), change.new))
        .collect();
    let tree = history.load_tree(winner)?;
    changes.extend(
        merge
            .tree
            .conflicts
            .iter()
            .map(|conflict| (conflict.path.clone(), tree.find_file(&conflict.path))),
    );
    Ok(changes)
}

pub(super) fn commit_edits(
    repository: &Repository,
    parent: Id,
    branch: &str,
    sequence: usize,
    source: &SourceTree,
    random: &mut ChaCha8Rng,
) -> Result<Id> {
    let tree = repository.history.load_tree(parent)?;
    let find_file = |key| tree.find_file(source.get_path(key).as_bytes());
    let read_file = |key| {
        find_file(key).map(|file| {
            repository
                .history
                .read_content(file.content, usize::MAX)
                .ok()
                .flatten()
                .expect("the tree is visible")
                .to_vec()
        })
    };
    let mut changes = Changes::new();
    for (key, content) in workload::Change::generate(source, random, read_file).0 {
        let file = content
            .map(|content| repository.write_file(content, find_file(key)))
            .transpose()?;
        changes.insert(source.get_path(key).into_bytes(), file);
    }
    Ok(repository
        .commit(
            make_header(branch, &[parent], sequence),
            Some(parent),
            &changes,
        )?
        .id())
}
