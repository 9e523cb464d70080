//! The fleet workload on one host. Each simulated machine is a process in a cgroup, and wire clients on the other
//! cores make the pushes and landings of the rest of the fleet.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;
use weir_node::ClientConfig;

use super::leaves::{LeafOptions, Leaves};
use super::machine::{LoadOptions, run_machine};
use super::old_tasks::add_landings;
use super::report::build_report;
use super::soak::{WireLoad, run_beside_wire_agents};
use super::{print_json, push_tree};
use crate::cgroup::{Cgroup, MachineLimits};
use crate::environment::{describe_environment, measure_stored_bytes};
use crate::process::{LocalCluster, Weir, confine_to_cores};
use crate::store_scale::hubs::link_store;
use crate::supervisor::run_supervised;

/// The most time that a run may take besides its load.
const SETUP_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Args)]
pub(crate) struct Arguments {
    /// Where to put the temporary directory; it must be on a real disk
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// The number of hubs
    #[arg(long, default_value_t = 12)]
    hubs: usize,
    /// Start the hubs on links to this store of `build-history`, which must be on the same file system
    #[arg(long)]
    history: Option<PathBuf>,
    /// The simulated machines. More give more samples [default: 1, or 2 with one leaf on each, since a handoff must
    /// reach another hub]
    #[arg(long)]
    machines: Option<usize>,
    /// The agents of the whole fleet, which share --rate. Wire clients stand for those that no machine has
    #[arg(long, default_value_t = 3000)]
    fleet_agents: usize,
    /// Seconds of load before --duration, in which the trees fall behind main. They are checked, and not measured
    #[arg(long, default_value_t = 60.0)]
    warm_up: f64,
    /// First add this many landings, such as 60000. --old-task-share of the tasks then fork from the older five sixths
    #[arg(long, conflicts_with = "old_tips")]
    old_landings: Option<usize>,
    #[command(flatten)]
    limits: MachineLimits,
    #[command(flatten)]
    leaves: LeafOptions,
    #[command(flatten)]
    load: LoadOptions,
}

/// The first message to a machine's process. It answers with the address on which it receives handoffs, then gets the
/// load with all addresses, and answers with its record.
#[derive(Serialize, Deserialize)]
struct MachineSetup {
    cgroup: Option<Cgroup>,
    client_config: PathBuf,
    directory: PathBuf,
    leaves: LeafOptions,
    idle_agent_count: usize,
}

pub(super) fn run(arguments: Arguments) -> Result<()> {
    let load_duration =
        Duration::try_from_secs_f64(arguments.warm_up + arguments.load.clock.duration)
            .context("--warm-up and --duration must not be negative")?;
    run_supervised(
        &arguments.directory,
        SETUP_TIMEOUT + load_duration,
        |directory| run_worker(&arguments, directory),
    )
}

fn run_worker(arguments: &Arguments, directory: &Path) -> Result<()> {
    let start_time = Instant::now();
    let environment = describe_environment(directory)?;
    let leaf_count = arguments.leaves.count_leaves();
    let machine_count = arguments
        .machines
        .unwrap_or(if leaf_count == 1 { 2 } else { 1 });
    ensure!(
        arguments.hubs >= 2 && machine_count * leaf_count >= 2,
        "a handoff needs two leaves on different hubs: raise --hubs or --machines"
    );
    let agent_count = machine_count * arguments.leaves.agents;
    ensure!(
        agent_count <= arguments.fleet_agents,
        "--fleet-agents must be at least the machines' {agent_count} agents"
    );
    let partition = arguments
        .limits
        .create_partition(directory, machine_count)?;
    // These start first, so that they do not inherit the hubs' CPU affinity.
    let mut machines = (0..machine_count)
        .map(|_| MachineProcess::start())
        .collect::<Result<Vec<_>>>()?;
    confine_to_cores(partition.other_cores)?;

    let cluster_directory = directory.join("cluster");
    let get_hub_path = |number, suffix| cluster_directory.join(format!("hub-{number}.{suffix}"));
    if let Some(history) = &arguments.history {
        for number in 1..=arguments.hubs {
            link_store(history, &get_hub_path(number, "data"))?;
        }
    }
    let cluster = LocalCluster::start(&Weir::find()?, &cluster_directory, arguments.hubs)?;
    let client_config = cluster.get_client_config();
    push_tree(&client_config, arguments.leaves.tree)?;
    let mut load = arguments.load.clone();
    if let Some(count) = arguments.old_landings {
        let tips = add_landings(&client_config, arguments.leaves.tree, count, load.seed)?;
        let path = load
            .old_tasks
            .old_tips
            .insert(directory.join("old-tips.json"));
        std::fs::write(path, serde_json::to_vec(&tips)?)?;
    }
    let get_machine_directory = |index| directory.join(format!("machine-{index}"));
    for (index, (machine, cgroup)) in machines.iter_mut().zip(partition.cgroups).enumerate() {
        let mut leaves = arguments.leaves;
        leaves.machine_index = index;
        machine.send(&MachineSetup {
            cgroup,
            client_config: client_config.clone(),
            directory: get_machine_directory(index),
            leaves,
            idle_agent_count: arguments.load.idle_agents,
        })?;
    }
    let addresses = machines
        .iter_mut()
        .map(MachineProcess::receive)
        .collect::<Result<Vec<String>>>()?;
    let setup_seconds = start_time.elapsed().as_secs();
    eprintln!("set up in {setup_seconds} s");

    load.clock.duration += arguments.warm_up;
    load.rate *= agent_count as f64 / arguments.fleet_agents as f64;
    let wire_load = WireLoad {
        pushes_per_second: (arguments.load.rate - load.rate) / 60.0,
        max_task_file_count: usize::MAX,
        landing_share: load.landing_share,
        large_landing_share: load.large_landing_share,
        schedule: load.schedule.clone(),
    };
    let mut outcome = run_beside_wire_agents(
        &ClientConfig::load(&client_config)?,
        arguments.leaves.tree,
        (load.clock, load.seed),
        wire_load,
        &Vec::from_iter((1..=arguments.hubs).map(|number| get_hub_path(number, "pid"))),
        |clock| {
            let load = &load.with_clock(clock);
            for machine in &mut machines {
                machine.send(&(load, &addresses))?;
            }
            machines.iter_mut().map(MachineProcess::receive).collect()
        },
        |_| Ok(()),
    )?;
    for record in &mut outcome.records {
        record.discard_samples_before(arguments.warm_up);
    }

    let hub_megabytes = measure_stored_bytes(&get_hub_path(1, "data")) / 1_000_000;
    let machine_megabytes: Vec<u64> = (0..machine_count)
        .into_par_iter()
        .map(|index| measure_stored_bytes(&get_machine_directory(index)) / 1_000_000)
        .collect();
    let report = build_report(&outcome.records, &outcome.violations, &Default::default());
    print_json(&json!({
        "environment": environment,
        "limits": arguments.limits,
        "leaves": arguments.leaves,
        "load": arguments.load,
        "setup_seconds": setup_seconds,
        "hub_stored_mb": hub_megabytes,
        "machine_stored_mb": machine_megabytes,
        "report": report,
    }))?;
    report.print_table();
    println!("{environment}");
    println!("stored MB: a hub {hub_megabytes}, each machine {machine_megabytes:?}");
    println!("seed={} {}", load.seed, report.format_result_line());
    report.check_answers()
}

/// The process of a simulated machine, which exchanges lines of JSON on its standard input and output.
struct MachineProcess {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl MachineProcess {
    fn start() -> Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .arg("--weir")
            .arg(Weir::find()?.0)
            .args(["fleet", "local-machine"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let output = BufReader::new(child.stdout.take().expect("stdout is a pipe"));
        Ok(Self { child, output })
    }

    fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let input = self.child.stdin.as_mut().expect("stdin is a pipe");
        Ok(writeln!(input, "{}", serde_json::to_string(message)?)?)
    }

    fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        read_message(&mut self.output).context("the process of a simulated machine has failed")
    }
}

fn read_message<T: DeserializeOwned>(input: &mut impl BufRead) -> Result<T> {
    let mut line = String::new();
    ensure!(input.read_line(&mut line)? > 0, "the pipe is closed");
    Ok(serde_json::from_str(&line)?)
}

/// Runs the other end of a [`MachineProcess`].
pub(super) fn run_machine_process() -> Result<()> {
    let input = &mut std::io::stdin().lock();
    let setup: MachineSetup = read_message(input)?;
    // The clones have all cores, but their page cache is already charged to the machine.
    if let Some(cgroup) = &setup.cgroup {
        cgroup.add_current_process()?;
    }
    let mut leaves = Leaves::new(&setup.client_config, &setup.directory, setup.leaves)?;
    leaves.create(None)?;
    if let Some(cgroup) = &setup.cgroup {
        leaves.prepare_agents(setup.idle_agent_count)?;
        // Daemons and mount servers size their thread pools when they start.
        leaves.stop_processes()?;
        leaves.sync_file_system()?;
        cgroup.apply_limits()?;
        leaves.start_processes()?;
    }
    leaves.prepare_agents(setup.idle_agent_count)?;
    leaves.sync_file_system()?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    print_json(&listener.local_addr()?.to_string())?;

    let (load, addresses): (LoadOptions, Vec<String>) = read_message(input)?;
    run_machine(&leaves, &load, &listener, &addresses, |record| {
        // At a deadline the daemons may be busy for long, and the supervisor ends them.
        if load.schedule.drain_seconds.is_none() {
            leaves.stop_processes()?;
        }
        print_json(&record)
    })
}
