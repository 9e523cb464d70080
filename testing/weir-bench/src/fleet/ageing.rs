//! The same commands of scoped leaves, in turn on a young cluster and on one with the history of `build-history`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use weir_node::ClientConfig;

use super::agent::{Agent, PushKind};
use super::checker::check_records;
use super::leaves::{LeafOptions, Leaves};
use super::old_tasks::OldTips;
use super::record::{Clock, MachineRecord, Recorder, group_samples};
use super::socket::SocketClient;
use super::stopwatch::Stopwatch;
use super::{print_json, push_tree};
use crate::process::{LocalCluster, Weir};
use crate::statistics::summarize_samples;
use crate::store_scale::hubs::link_store;
use crate::workload::make_random;
use crate::workload::tasks::TaskTree;

const HUB_COUNT: usize = 3;
const ROUNDS_PER_CLONE: u64 = 20;

#[derive(Args)]
pub(crate) struct Arguments {
    /// A store of `build-history`. The temporary directory is made beside it
    history: PathBuf,
    #[command(flatten)]
    leaves: LeafOptions,
    #[command(flatten)]
    clock: Clock,
    /// The seed of the tasks
    #[arg(long)]
    seed: u64,
}

/// A temporary cluster with its leaves, all of which are stopped when it is dropped.
struct Deployment {
    leaves: Leaves,
    cluster: LocalCluster,
    directory: tempfile::TempDir,
}

impl Deployment {
    fn start(
        parent_directory: &Path,
        history: Option<&Path>,
        options: LeafOptions,
    ) -> Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix("weir-bench-")
            .tempdir_in(parent_directory)?;
        let cluster_directory = directory.path().join("cluster");
        if let Some(history) = history {
            for number in 1..=HUB_COUNT {
                link_store(
                    history,
                    &cluster_directory.join(format!("hub-{number}.data")),
                )?;
            }
        }
        let cluster = LocalCluster::start(&Weir::find()?, &cluster_directory, HUB_COUNT)?;
        let config = cluster.get_client_config();
        push_tree(&config, options.tree)?;
        let leaves = Leaves::new(&config, directory.path(), options)?;
        let mut deployment = Self {
            leaves,
            cluster,
            directory,
        };
        deployment.leaves.create(None)?;
        Ok(deployment)
    }

    fn create_agents<'a>(
        &self,
        tree: &'a TaskTree,
        old_tips: &'a OldTips,
        recorder: &'a Recorder,
    ) -> [Agent<'a>; HUB_COUNT] {
        std::array::from_fn(|index| Agent {
            index,
            hub_index: self.leaves.get_hub_index(0, index),
            is_idle: false,
            has_failed: false,
            created_paths: Vec::new(),
            task: None,
            resolution_duration: Duration::ZERO,
            client: self.leaves.create_client(index),
            tree,
            old_tips,
            recorder,
        })
    }

    /// Times a clone without a checkout, whose writes would hide any difference, and then checks the leaf.
    fn time_clone(&self, recorder: &Recorder) -> Result<()> {
        let weir = Weir::find()?;
        let root = tempfile::tempdir_in(self.directory.path())?;
        let config = self
            .cluster
            .get_client_config()
            .to_string_lossy()
            .into_owned();
        let arguments = [
            "clone",
            &config,
            ".",
            "--hub",
            "hub-1",
            "--branch",
            "main",
            "--depth",
            "1",
            "--no-checkout",
        ];
        time_command(recorder, "clone_ms", || weir.run(root.path(), &arguments))?;
        let verification = weir.run(root.path(), &["verify"]);
        weir.run(root.path(), &["daemon", "stop"])?;
        root.close()?;
        rustix::fs::syncfs(fs::File::open(self.directory.path())?)?;
        verification.map(drop)
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        if let Err(error) = self.leaves.stop_processes() {
            eprintln!("cannot stop the leaves: {error:#}");
        }
    }
}

/// Prints each measure on both clusters, and fails if any answer differs from the model's.
pub(super) fn run(arguments: Arguments) -> Result<()> {
    let history = arguments.history.canonicalize()?;
    let parent_directory = history
        .parent()
        .context("the store has no parent directory")?;
    let mut options = arguments.leaves;
    options.agents = HUB_COUNT;
    let tree = options.tree.build_tree()?;
    let deployments = [
        Deployment::start(parent_directory, None, options)?,
        Deployment::start(parent_directory, Some(&history), options)?,
    ];
    let recorders = [(); 2].map(|()| Recorder::new(arguments.clock));
    let old_tips = OldTips::default();
    let mut agents =
        [0, 1].map(|index| deployments[index].create_agents(&tree, &old_tips, &recorders[index]));
    let mut round = 0;
    while recorders[0].start_time.elapsed().as_secs_f64() < arguments.clock.duration {
        let first_index = (round / ROUNDS_PER_CLONE) as usize % 2;
        for index in [first_index, 1 - first_index] {
            run_round(&mut agents[index], &mut make_random(arguments.seed, round))?;
            if round.is_multiple_of(ROUNDS_PER_CLONE) {
                deployments[index].time_clone(&recorders[index])?;
            }
        }
        round += 1;
    }

    let mut report: BTreeMap<String, BTreeMap<&str, _>> = BTreeMap::new();
    for (index, name) in ["young", "aged"].into_iter().enumerate() {
        let records: [MachineRecord; 1] = [std::mem::take(&mut *recorders[index].lock())];
        let config = ClientConfig::load(&deployments[index].cluster.get_client_config())?;
        let violations = check_records(&config, &tree, &records)?;
        ensure!(
            violations.is_empty(),
            "the {name} cluster had violations: {violations:?}"
        );
        for (measure, values) in group_samples(&records, f64::INFINITY, None) {
            report
                .entry(measure.clone())
                .or_default()
                .insert(name, summarize_samples(values.concat()));
        }
    }
    print_json(&report)
}

/// Hands a task off, lands another, merges that into the first and lands it, and then reads the history.
fn run_round(agents: &mut [Agent<'_>; HUB_COUNT], random: &mut impl rand::Rng) -> Result<()> {
    let start_stopwatch = || Stopwatch::new(Instant::now());
    agents.rotate_left(1);
    let [sender, receiver, other] = agents;
    let recorder = sender.recorder;
    let commit = sender.push(PushKind::Commit, &mut start_stopwatch(), random)?;
    let (task, id) = commit.context("a commit was not handed off")?;
    time_command(recorder, "checkout_ms", || {
        receiver.check_out_commit(id, &mut start_stopwatch())?;
        let checkout = receiver.read_task(task, id, random)?;
        recorder.lock().checkouts.push(checkout);
        Ok(())
    })?;
    other.push(PushKind::Land, &mut start_stopwatch(), random)?;
    receiver.task = time_command(recorder, "pull_and_merge_ms", || {
        receiver.push(PushKind::MergeMain, &mut start_stopwatch(), random)
    })?;
    receiver.push(PushKind::Land, &mut start_stopwatch(), random)?;

    let path = sender.tree.get_path(sender.tree.choose_popular_key(random));
    for (name, parameters) in [
        (
            "log_ms",
            json!({"revision": "main", "limit": 10, "hub": "hub-1"}),
        ),
        (
            "whole_path_log_ms",
            json!({"revision": "main", "path": path}),
        ),
        (
            "whole_mainline_path_log_ms",
            json!({"revision": "main", "path": path, "first_parent": true}),
        ),
    ] {
        time_command(recorder, name, || read_log(&mut sender.client, parameters))?;
    }
    Ok(())
}

/// Reads one page if `parameters` has a limit, and otherwise all.
fn read_log(client: &mut SocketClient, mut parameters: serde_json::Value) -> Result<()> {
    let mut page = client.run("log", parameters.clone())?;
    ensure!(
        page["manifests"][0].is_object() && page["truncated"] != true,
        "the log is incomplete: {page}"
    );
    while parameters["limit"].is_null() && !page["next_cursor"].is_null() {
        parameters["revision"] = page["id"].take();
        parameters["cursor"] = page["next_cursor"].take();
        page = client.run("log", parameters.clone())?;
    }
    Ok(())
}

fn time_command<T>(
    recorder: &Recorder,
    name: &str,
    run_command: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let start_time = Instant::now();
    let result = run_command();
    recorder.add_latency(name, start_time, &result);
    result
}
