//! Merge bases, merges and a path's history as one branch grows.

use crate::statistics::summarize_samples;
use crate::workload::SourceTree;
use anyhow::{Context, Result, ensure};
use clap::Args;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use weir_format::Id;
use weir_history::{MergeRequest, RecordSink};
use weir_store::disk::MemoryDisk;

use super::measure;
use super::repository::{Changes, Repository, derive_tree, make_header, to_entries};

const FILES_PER_COMMIT: usize = 3;
/// The merged branch forks this many commits before the tip.
const FORK_DISTANCE: usize = 100;
const LOG_LIMIT: usize = 10;
const SAMPLE_COUNT: usize = 31;

#[derive(Args)]
pub(super) struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "10000,100000,1000000")]
    commit_counts: Vec<usize>,
}

pub(super) fn run_benchmark(
    arguments: &Arguments,
    source: &SourceTree,
    random: &mut ChaCha8Rng,
) -> Result<()> {
    let repository = Repository::open(MemoryDisk::new(0))?;
    let versions = (0..1_000)
        .map(|index| repository.write_file(format!("{index}").into_bytes(), None))
        .collect::<Result<Vec<_>>>()?;
    let get_path = |key| source.get_path(key).into_bytes();
    let files = (0..source.get_file_count() as u64)
        .map(|key| (get_path(key), Some(versions[0])))
        .collect();
    let mut tree = derive_tree(
        &[],
        &repository.commit(make_header("main", &[], 0), None, &files)?,
    );
    let mut ids = Vec::from_iter(tree.id());
    for &commit_count in &arguments.commit_counts {
        while ids.len() < commit_count {
            let mut generate_change = |_| {
                (
                    get_path(source.choose_popular_key(random)),
                    Some(versions[random.random_range(0..versions.len())]),
                )
            };
            let changes: Changes = (0..FILES_PER_COMMIT).map(&mut generate_change).collect();
            let (header, parents) = (make_header("main", tree.id().as_slice(), ids.len()), [tree]);
            let manifest = parents[0]
                .apply_changes(to_entries(&changes))?
                .build_manifest(header, &parents)?;
            repository.sink.write_manifest(&manifest)?;
            ids.push(manifest.id());
            tree = derive_tree(&parents, &manifest);
        }
        repository.sink.flush()?;
        measure_queries(&repository, &ids, source, random)?;
    }
    Ok(())
}

fn measure_queries(
    repository: &Repository,
    ids: &[Id],
    source: &SourceTree,
    random: &mut ChaCha8Rng,
) -> Result<()> {
    let history = repository.create_cold_history();
    let [
        mut base_times,
        mut merge_times,
        mut popular_log_times,
        mut uniform_log_times,
    ] = [const { Vec::new() }; 4];
    for sample in 0..SAMPLE_COUNT {
        let tip_index = ids
            .len()
            .checked_sub(1 + sample * FORK_DISTANCE)
            .context("the history is too short")?;
        let (tip, base) = (ids[tip_index], ids[tip_index - FORK_DISTANCE]);
        let changes = Changes::from([(
            b"new".to_vec(),
            Some(repository.write_file(b"new".to_vec(), None)?),
        )]);
        let ours = repository
            .commit(
                make_header("fork", &[base], ids.len()),
                Some(base),
                &changes,
            )?
            .id();
        let (bases, time) = measure(|| history.find_merge_bases(ours, tip));
        ensure!(bases? == [base], "the merge base is wrong");
        base_times.push(time);
        let request = MergeRequest {
            ours,
            others: &[tip],
            keep_all_parents: true,
        };
        let (manifest, time) = measure(|| {
            history.build_merge_manifest(&history.merge(request, &repository.sink)?, "main")
        });
        ensure!(
            manifest?.header().parents.len() == 2,
            "the merge lacks a parent"
        );
        merge_times.push(time);
        let keys = [
            source.choose_popular_key(random),
            random.random_range(0..source.get_file_count() as u64),
        ];
        for (key, times) in keys
            .into_iter()
            .zip([&mut popular_log_times, &mut uniform_log_times])
        {
            let paths = vec![source.get_path(key).into_bytes()];
            let (log, time) = measure(|| {
                history
                    .iterate_path_log(&[tip], paths)?
                    .take(LOG_LIMIT)
                    .collect::<Result<Vec<_>, _>>()
            });
            let log = log?;
            ensure!(
                log.len() == LOG_LIMIT
                    || log.last().is_some_and(|manifest| manifest.id() == ids[0]),
                "the log ends early"
            );
            times.push(time);
        }
    }
    let report = json!({
        "commit_count": ids.len(),
        "merge_base_ms": summarize_samples(base_times),
        "merge_ms": summarize_samples(merge_times),
        "popular_path_log_ms": summarize_samples(popular_log_times),
        "uniform_path_log_ms": summarize_samples(uniform_log_times),
    });
    println!("{report}");
    Ok(())
}
