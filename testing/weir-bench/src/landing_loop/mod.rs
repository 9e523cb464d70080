//! Agents with scoped leaves land tasks on `main` through the command line, as docs/guide/agents.md tells them to.
//!
//! Every pulled `main`, every conflict and the final tree are compared with a model that merges nothing.

mod agent;
mod load;
mod model;
mod report;

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use parking_lot::Mutex;
use rayon::prelude::*;

use self::agent::Agent;
use self::load::{Load, MAX_GROUP_SIZE, MAX_TASK_REGION_COUNT};
use self::model::{Model, REGIONS_PER_FILE};
use self::report::{Report, Sample};
use crate::process::{LocalCluster, Weir, get_text};

/// How long a killed leader stays down.
const LEADER_DOWNTIME: Duration = Duration::from_secs(15);

/// The options of this benchmark.
#[derive(Args)]
pub(crate) struct Arguments {
    /// Where to put the temporary cluster and leaves; it must be on a real disk
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// The number of hubs
    #[arg(long, default_value_t = 12)]
    hubs: usize,
    /// The number of agents, each with a leaf that is scoped to main at depth 1
    #[arg(long, default_value_t = 100)]
    agents: usize,
    /// The number of source files, of 200 lines each
    #[arg(long, default_value_t = 1000)]
    files: usize,
    /// Tasks a minute
    #[arg(long, default_value_t = 1000)]
    rate: u64,
    /// The seconds during which tasks start
    #[arg(long, default_value_t = 600)]
    duration: u64,
    /// The mean time that an agent takes to resolve a conflict
    #[arg(long, default_value_t = 20)]
    resolution_seconds: u64,
    /// Kill the leader at these seconds of the run, and restart it 15 s later
    #[arg(long, value_delimiter = ',')]
    kill_leader_at: Vec<u64>,
    /// The seed of the tasks
    #[arg(long)]
    seed: u64,
}

/// Runs the benchmark, and prints its results.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    ensure!(
        arguments.agents >= MAX_GROUP_SIZE,
        "--agents must be at least {MAX_GROUP_SIZE}"
    );
    let min_file_count = (arguments.agents * MAX_TASK_REGION_COUNT).div_ceil(REGIONS_PER_FILE);
    ensure!(
        arguments.files >= min_file_count,
        "--files must be at least {min_file_count} for {} agents",
        arguments.agents
    );
    let weir = &Weir::find()?;
    let directory = tempfile::Builder::new()
        .prefix("weir-bench-")
        .tempdir_in(arguments.directory.canonicalize()?)?;
    let cluster = LocalCluster::start(weir, &directory.path().join("cluster"), arguments.hubs)?;
    let client_config = cluster.get_client_config().to_string_lossy().into_owned();
    let clone_leaf = |name: &str, options: &[&str]| -> Result<PathBuf> {
        weir.run(
            directory.path(),
            &[&["clone", &client_config, name], options].concat(),
        )?;
        Ok(directory.path().join(name))
    };

    let model = &Mutex::new(Model::new(arguments.files)?);
    let full_leaf = clone_leaf("full", &["--no-daemon", "--no-git"])?;
    model.lock().write_tree(&full_leaf)?;
    weir.run(
        &full_leaf,
        &["commit", "--push", "-m", "Add the initial tree"],
    )?;
    let create_agent = |index| {
        let hub = format!("hub-{}", index % arguments.hubs + 1);
        let root = clone_leaf(
            &format!("agent-{index}"),
            &["--branch", "main", "--depth", "1", "--hub", &hub],
        )?;
        Ok(Agent {
            index,
            root,
            weir,
            model,
        })
    };
    let agents: Vec<Agent<'_>> = (0..arguments.agents)
        .into_par_iter()
        .map(create_agent)
        .collect::<Result<_>>()?;

    let start_time = Instant::now();
    let ((samples, mut violations), kill_times) = thread::scope(|scope| {
        let load = scope.spawn(|| Load::new(&arguments, model, &agents).run(start_time));
        let kill_times = kill_leaders(&cluster, start_time, &arguments.kill_leader_at);
        (load.join().expect("no task panics"), kill_times)
    });
    if violations.is_empty()
        && let Err(error) = check_main(weir, &full_leaf, &agents, &model.lock(), &samples)
    {
        violations.push(format!("{error:#}"));
    }
    let report = Report::new(&samples, violations, agents.len(), start_time, &kill_times?);
    println!("{}", serde_json::to_string(&report)?);
    for agent in &agents {
        agent.run_command(&["daemon", "stop"])?;
    }
    ensure!(
        report.violation_count == 0,
        "the run had {} violations, and its files are in {}",
        report.violation_count,
        directory.keep().display()
    );
    Ok(())
}

/// Kills the leader at each of `offsets_seconds`, and returns the times of the kills.
fn kill_leaders(
    cluster: &LocalCluster,
    start_time: Instant,
    offsets_seconds: &[u64],
) -> Result<Vec<Instant>> {
    let mut kill_times = Vec::new();
    for &seconds in offsets_seconds {
        thread::sleep(Duration::from_secs(seconds).saturating_sub(start_time.elapsed()));
        cluster.kill_leader()?;
        kill_times.push(Instant::now());
        thread::sleep(LEADER_DOWNTIME);
        cluster.run_command(&["up"])?;
    }
    Ok(kill_times)
}

/// Checks that `main` has every acknowledged landing and the model's files, on a full leaf and on each agent's.
fn check_main(
    weir: &Weir,
    full_leaf: &Path,
    agents: &[Agent<'_>],
    model: &Model,
    samples: &[Sample],
) -> Result<()> {
    let check_out_main = |root: &Path| -> Result<String> {
        weir.run(root, &["pull"])?;
        let output = weir.run(root, &["checkout", "main"])?;
        model
            .check_tree(root)
            .with_context(|| format!("in {}", root.display()))?;
        Ok(get_text(&output, "id")?.to_owned())
    };
    let tip = check_out_main(full_leaf)?;
    agents.par_iter().try_for_each(|agent| {
        let id = check_out_main(&agent.root)?;
        ensure!(
            id == tip,
            "agent {} has the tip {id}, expected {tip}",
            agent.index
        );
        Ok(())
    })?;

    let log = weir.run(full_leaf, &["log", "main"])?;
    let mut first_parents = HashMap::new();
    for manifest in log["manifests"]
        .as_array()
        .context("the log has no manifests")?
    {
        first_parents.insert(get_text(manifest, "id")?, manifest["parents"][0].as_str());
    }
    let mainline: HashSet<&str> =
        std::iter::successors(Some(tip.as_str()), |id| *first_parents.get(id)?).collect();
    for Sample { landing, .. } in samples {
        let is_in_main = mainline.contains(landing.id.as_str())
            && first_parents.contains_key(landing.source_id.as_str());
        ensure!(
            is_in_main,
            "main lacks the acknowledged landing {} of {}",
            landing.id,
            landing.source_id
        );
    }
    Ok(())
}
