//! Four ways to choose a baseline, on one history of agents that fork from `main` and land on it.

use std::collections::HashMap;

use crate::statistics::summarize_samples;
use crate::workload::{self, SourceTree, sample_zipf};
use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use weir_format::limits::MAX_BASELINE_CHAIN_LENGTH;
use weir_format::{
    Artifact, FileState, Id, Kind, Manifest, ManifestHeader, Mode, Record, Reference,
};
use weir_history::{Change, Tree};

use super::measure;
use super::repository::{Changes, derive_tree, make_header, to_entries};

const FULL_MANIFEST_INTERVAL: usize = 40;
/// A skip list's link is one level higher with probability 1 in 2 to this power.
const LEVEL_BITS: u32 = 3;

#[derive(Args)]
pub(super) struct Arguments {
    #[arg(long, default_value_t = 3_000)]
    agent_count: usize,
    #[arg(long, default_value_t = 20_000)]
    push_count: usize,
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "tiered,skip-list,periodic-full,fixed"
    )]
    strategies: Vec<Strategy>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Strategy {
    /// What weir does: collapse links of similar size, within a budget that a hash draws
    Tiered,
    /// Give each manifest a level from a hash, and skip the links of lower levels
    SkipList,
    /// A delta on the parent, and a full manifest at every 40th link
    PeriodicFull,
    /// Always a delta on the first manifest
    Fixed,
}

struct Writer {
    strategy: Strategy,
    levels: HashMap<Id, u32>,
}

impl Writer {
    /// Builds the manifest of `tree`, which is the first of `parents` with a few changes.
    fn build_manifest(
        &mut self,
        header: ManifestHeader,
        tree: &Tree,
        parents: &[Tree],
    ) -> Result<Manifest> {
        let chain = parents[0].layers();
        let level = Id::compute(Kind::Blob, &header.time_microseconds.to_le_bytes())
            .get_prefix()
            .trailing_zeros()
            / LEVEL_BITS;
        let baseline = match self.strategy {
            Strategy::Tiered => return Ok(tree.build_manifest(header, parents)?),
            Strategy::SkipList => {
                let mut links = chain
                    .iter()
                    .skip((chain.len() + 1).saturating_sub(MAX_BASELINE_CHAIN_LENGTH));
                links.find(|link| {
                    self.levels
                        .get(&link.id())
                        .is_none_or(|&link_level| link_level >= level)
                })
            }
            Strategy::PeriodicFull => chain
                .first()
                .filter(|_| chain.len() < FULL_MANIFEST_INTERVAL),
            Strategy::Fixed => chain.last(),
        };
        let baseline = baseline
            .map(|link| derive_tree(parents, link))
            .unwrap_or_default();
        let header = ManifestHeader {
            baseline: baseline.id(),
            ..header
        };
        let manifest = Manifest::build(&header, baseline.diff(tree).iter().map(Change::to_entry))?;
        self.levels.insert(manifest.id(), level);
        Ok(manifest)
    }
}

fn generate_file(random: &mut impl Rng) -> Option<FileState> {
    Some(FileState {
        mode: Mode::File,
        content: Reference::blob(Id(random.random())),
    })
}

fn generate_changes(source: &SourceTree, random: &mut impl Rng) -> Changes {
    let change = workload::Change::generate(source, random, |_| Some(Vec::new()));
    change
        .0
        .into_iter()
        .map(|(key, content)| {
            (
                source.get_path(key).into_bytes(),
                content.and(generate_file(random)),
            )
        })
        .collect()
}

fn count_record_bytes(manifest: &Manifest) -> f64 {
    Record::from_artifact(&Artifact::Manifest(manifest.clone())).get_encoded_length() as f64
}

pub(super) fn run_benchmark(
    arguments: &Arguments,
    source: &SourceTree,
    random: &mut ChaCha8Rng,
) -> Result<()> {
    let files: Changes = (0..source.get_file_count() as u64)
        .map(|key| (source.get_path(key).into_bytes(), generate_file(random)))
        .collect();
    let root = derive_tree(
        &[],
        &Manifest::build(&make_header("main", &[], 0), to_entries(&files))?,
    );
    let mut digests = Vec::new();
    for &strategy in &arguments.strategies {
        let main = measure_strategy(
            Writer {
                strategy,
                levels: HashMap::new(),
            },
            arguments,
            source,
            &root,
            &mut random.clone(),
        )?;
        digests.push(main.build_manifest(make_header("main", &[], 0), &[])?.id());
    }
    ensure!(
        digests.iter().all(|digest| *digest == digests[0]),
        "the strategies end with different trees"
    );
    Ok(())
}

/// Returns the final tree of `main`.
fn measure_strategy(
    mut writer: Writer,
    arguments: &Arguments,
    source: &SourceTree,
    root: &Tree,
    random: &mut ChaCha8Rng,
) -> Result<Tree> {
    let mut main = root.clone();
    // Each agent's tip and its changes since it forked, unless it has just landed.
    let mut agents: Vec<Option<(Tree, Changes)>> = vec![None; arguments.agent_count];
    let [
        mut sizes,
        mut depths,
        mut build_times,
        mut diff_times,
        mut lookup_times,
        mut resolve_times,
    ] = [const { Vec::new() }; 6];
    let (mut largest_size, mut worst_parent) = (0.0, root.clone());
    for sequence in 1..=arguments.push_count {
        // Every agent forks first, and the busy ones then push most often.
        let index = if sequence <= agents.len() {
            sequence - 1
        } else {
            sample_zipf(random, agents.len())
        };
        let is_landing = agents[index].is_some() && random.random_bool(0.3);
        let (tip, mut own_changes) = agents[index]
            .take()
            .unwrap_or((main.clone(), Changes::new()));
        let (parents, changes) = match is_landing {
            true => (vec![main.clone(), tip], own_changes.clone()),
            false => (vec![tip], generate_changes(source, random)),
        };
        let header = make_header(
            "main",
            &Vec::from_iter(parents.iter().filter_map(Tree::id)),
            sequence,
        );
        let (manifest, build_time) = measure(|| {
            writer.build_manifest(
                header,
                &parents[0].apply_changes(to_entries(&changes))?,
                &parents,
            )
        });
        let manifest = manifest?;
        let tree = derive_tree(&parents, &manifest);
        let size = count_record_bytes(&manifest);
        if size > largest_size {
            (largest_size, worst_parent) = (size, parents[0].clone());
        }
        sizes.push(size);
        depths.push(tree.layers().len() as f64);
        build_times.push(build_time);
        diff_times.push(measure(|| parents[0].diff(&tree)).1);
        let path = source.get_path(random.random_range(0..source.get_file_count() as u64));
        lookup_times.push(measure(|| tree.find_file(path.as_bytes())).1 * 1000.0);
        if sequence % 200 == 0 {
            let parse_chain = || {
                tree.layers()
                    .iter()
                    .filter_map(|link| Manifest::parse(link.bytes().clone()).ok())
                    .count()
            };
            resolve_times.push(measure(|| (parse_chain(), tree.iterate_files().count())).1);
        }
        if is_landing {
            main = tree;
        } else {
            own_changes.extend(changes);
            agents[index] = Some((tree, own_changes));
        }
    }
    drop(agents);
    let mut burst_bytes = 0.0;
    for fork_index in 1..=arguments.agent_count {
        let tree = worst_parent.apply_changes(to_entries(&generate_changes(source, random)))?;
        let header = make_header(
            "main",
            worst_parent.id().as_slice(),
            arguments.push_count + fork_index,
        );
        burst_bytes += count_record_bytes(&writer.build_manifest(
            header,
            &tree,
            std::slice::from_ref(&worst_parent),
        )?);
    }
    let report = json!({
        "strategy": format!("{:?}", writer.strategy),
        "manifest_bytes": summarize_samples(sizes),
        "chain_length": summarize_samples(depths),
        "build_ms": summarize_samples(build_times),
        "parent_diff_ms": summarize_samples(diff_times),
        "lookup_us": summarize_samples(lookup_times),
        "parse_and_list_ms": summarize_samples(resolve_times),
        "bytes_when_all_agents_fork_at_the_worst_parent": burst_bytes,
    });
    println!("{report}");
    Ok(main)
}
