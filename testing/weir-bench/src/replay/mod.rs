//! The handoff beside stock git's, on the history of a git repository.
//!
//! Both tools get the same commits on `main`, and hand off the next commit of that history in turn. git is the model:
//! every status, tree, changed file and search of weir's must equal git's.

mod history;
mod tools;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;

use self::history::History;
use self::tools::{GitTool, Tool, WeirTool, run_git};
use crate::cgroup::{MachineLimits, list_allowed_cores};
use crate::environment::{describe_environment, measure_stored_bytes};
use crate::process::{build_ripgrep_command, confine_to_cores};
use crate::statistics::{Summary, summarize_samples, to_milliseconds};
use crate::supervisor::run_supervised;

const RUN_TIMEOUT: Duration = Duration::from_secs(4 * 3600);
/// Before each handoff, so that neither tool's background work delays the other.
const PAUSE: Duration = Duration::from_millis(200);
const TOOL_NAMES: [&str; 2] = ["git", "weir"];

#[derive(Args)]
pub(crate) struct Arguments {
    /// A git repository, which is only read
    repository: PathBuf,
    /// The end of the first-parent history to replay
    #[arg(long, default_value = "HEAD")]
    revision: String,
    /// Where to put the temporary directory; it must be on a real disk
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// The number of handoffs. Each receiver's first is checked, and not measured
    #[arg(long, default_value_t = 113)]
    handoffs: usize,
    /// The commits by which main advances from one handoff to the next
    #[arg(long, default_value_t = 20)]
    landings: usize,
    /// The agents that receive the handoffs in turn
    #[arg(long, default_value_t = 13)]
    agents: usize,
    /// Give weir's receivers one leaf and mounted trees [default: a leaf and plain files for each]
    #[arg(long)]
    shared: bool,
    /// The regular expression of the searches
    #[arg(long, default_value = "TODO|FIXME")]
    pattern: String,
    #[command(flatten)]
    limits: MachineLimits,
}

/// For each measure, its milliseconds.
type Samples = BTreeMap<&'static str, Vec<f64>>;

/// What must be equal for both tools after a handoff. Each is a sorted list of lines.
type Observations = BTreeMap<&'static str, Vec<String>>;

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    ensure!(
        arguments.agents > 0 && arguments.landings > 0 && arguments.handoffs > arguments.agents,
        "--agents and --landings must be positive, and --handoffs must exceed --agents"
    );
    run_supervised(&arguments.directory, RUN_TIMEOUT, |directory| {
        run_worker(&arguments, directory)
    })
}

fn run_worker(arguments: &Arguments, directory: &Path) -> Result<()> {
    let environment = describe_environment(directory)?;
    let mut history = History::open(
        &arguments.repository,
        &arguments.revision,
        arguments.handoffs * arguments.landings + 2,
        &directory.join("history.git"),
    )?;
    let all_cores = list_allowed_cores()?;
    let partition = arguments.limits.create_partition(directory, 1)?;
    confine_to_cores(partition.other_cores)?;
    let git = GitTool::start_server(&directory.join("git"), &history)?;
    let weir = WeirTool::start_server(&directory.join("weir"), &history, arguments.shared)?;
    confine_to_cores(all_cores)?;
    if let Some(cgroup) = &partition.cgroups[0] {
        cgroup.apply_limits()?;
        cgroup.add_current_process()?;
    }
    let tools: [&dyn Tool; 2] = [&git, &weir];
    for tool in tools {
        tool.create_trees(arguments.agents)?;
    }
    rustix::fs::syncfs(fs::File::open(directory)?)?;

    let mut samples = [Samples::new(), Samples::new()];
    let mut changed_file_counts = Vec::new();
    for index in 0..arguments.handoffs {
        history.advance_main(arguments.landings)?;
        let handoff = Handoff {
            branch: format!("task-{index}"),
            receiver_index: index % arguments.agents,
            patch_path: history.write_next_patch()?,
            pattern: &arguments.pattern,
        };
        for tool in tools {
            tool.publish_main(&history)?;
        }
        let Some((changed_file_count, durations)) = handoff
            .compare_tools(tools, index % 2)
            .with_context(|| format!("in the handoff of {}", history.get_next_commit()))?
        else {
            continue;
        };
        if index >= arguments.agents {
            changed_file_counts.push(changed_file_count as f64);
            for (samples, durations) in samples.iter_mut().zip(durations) {
                for (name, duration_ms) in durations {
                    samples.entry(name).or_default().extend(duration_ms);
                }
            }
        }
    }
    ensure!(!changed_file_counts.is_empty(), "no handoff was measured");

    weir.unmount_trees(arguments.agents)?;
    let stored_megabytes =
        tools.map(|tool| measure_stored_bytes(&tool.get_machine_directory()) / 1_000_000);
    let summaries = samples.map(|samples| {
        let summarize = |(name, values)| (name, summarize_samples(values));
        BTreeMap::from_iter(samples.into_iter().map(summarize))
    });
    let changed_file_counts = summarize_samples(changed_file_counts);
    let report = json!({
        "environment": environment,
        "limits": arguments.limits,
        "changed_file_count": changed_file_counts,
        "git": {"stored_mb": stored_megabytes[0], "measures_ms": summaries[0]},
        "weir": {"stored_mb": stored_megabytes[1], "measures_ms": summaries[1]},
    });
    println!("{report}");
    print_table(&summaries);
    println!("{environment}");
    println!("the receivers' stored MB, git and weir: {stored_megabytes:?}");
    let get_ratio = |name: &str| summaries[1][name].p50 / summaries[0][name].p50;
    println!(
        "handoffs={} files_p50={} search_ratio={:.3} handoff_ratio={:.3}",
        changed_file_counts.count,
        changed_file_counts.p50,
        get_ratio("handoff_with_search"),
        get_ratio("handoff")
    );
    Ok(())
}

fn print_table([git, weir]: &[BTreeMap<&str, Summary>; 2]) {
    let format_cell =
        |Summary { p50, p99, max, .. }: &Summary| format!("{p50:.0}/{p99:.0}/{max:.0}");
    println!("{:<20}{:>18}{:>18}", "p50/p99/max, ms", "git", "weir");
    for (name, summary) in git {
        let cells = [summary, &weir[name]].map(format_cell);
        println!("{name:<20}{:>18}{:>18}", cells[0], cells[1]);
    }
}

struct Handoff<'a> {
    branch: String,
    receiver_index: usize,
    patch_path: PathBuf,
    pattern: &'a str,
}

impl Handoff<'_> {
    /// Runs the handoff with each of `tools`, starting at `first_index`. Returns the number of files that changed for
    /// the receiver and each tool's samples, or `None` if the patch changes nothing that git would commit.
    fn compare_tools(
        &self,
        tools: [&dyn Tool; 2],
        first_index: usize,
    ) -> Result<Option<(usize, [Samples; 2])>> {
        let mut observations = [Observations::new(), Observations::new()];
        let patch_path = self.patch_path.to_string_lossy();
        for (tool, observations) in tools.iter().zip(&mut observations) {
            let root = tool.get_sender_root();
            tool.start_task(&self.branch)?;
            run_git(&root, &["clean", "-dfxq", "--exclude=/.weir"])?;
            run_git(&root, &["apply", "--allow-empty", &patch_path])?;
            let status = run_git(&root, &["status", "-uall", "--no-renames", "-z"])?;
            observations.insert("the sender's git status", split_records(&status, 0));
        }
        check_equality(&observations)?;
        let entries = observations[0].values().flatten();
        let edited_paths = Vec::from_iter(entries.map(|entry| entry[3..].to_owned()));
        if edited_paths.is_empty() {
            return Ok(None);
        }

        let mut samples = [Samples::new(), Samples::new()];
        for index in [first_index, 1 - first_index] {
            std::thread::sleep(PAUSE);
            samples[index] = self
                .run_timed_steps(tools[index], &edited_paths, &mut observations[index])
                .with_context(|| format!("{} failed", TOOL_NAMES[index]))?;
        }
        let roots = tools.map(|tool| tool.get_receiver_root(self.receiver_index));
        let changed_paths = run_git(
            &roots[0],
            &[
                "diff",
                "--name-only",
                "--no-renames",
                "-z",
                "HEAD@{1}",
                "HEAD",
            ],
        )?;
        let changed_paths = Vec::from_iter(
            changed_paths
                .split(|&byte| byte == 0)
                .filter(|path| !path.is_empty()),
        );
        for (root, observations) in roots.iter().zip(&mut observations) {
            let mut entries = split_records(&run_git(root, &["ls-tree", "-rz", "HEAD"])?, 0);
            // weir's trees have no submodules.
            entries.retain(|entry| !entry.starts_with("160000"));
            observations.insert("the tree of git's HEAD", entries);
            let files = changed_paths.iter().map(|path| describe_file(root, path));
            observations.insert("a changed file", files.collect::<Result<_>>()?);
        }
        check_equality(&observations)?;
        Ok(Some((changed_paths.len(), samples)))
    }

    fn run_timed_steps(
        &self,
        tool: &dyn Tool,
        edited_paths: &[String],
        observations: &mut Observations,
    ) -> Result<Samples> {
        let root = tool.get_receiver_root(self.receiver_index);
        let start_time = Instant::now();
        let id = tool.commit_and_push(&self.branch, edited_paths)?;
        let push_time = Instant::now();
        tool.check_out_commit(&root, &self.branch, &id)?;
        let checkout_time = Instant::now();
        let status = run_git(&root, &["status", "-z"])?;
        let status_time = Instant::now();
        let search = build_ripgrep_command(&root)
            .args(["--regexp", self.pattern, "."])
            .output()?;
        let search_time = Instant::now();
        // The exit status 1 means that nothing matched.
        ensure!(
            matches!(search.status.code(), Some(0 | 1)),
            "ripgrep failed: {}",
            String::from_utf8_lossy(&search.stderr)
        );
        observations.insert("the receiver's git status", split_records(&status, 0));
        observations.insert("the search", split_records(&search.stdout, b'\n'));
        let durations = [
            ("commit_and_push", push_time - start_time),
            ("checkout", checkout_time - push_time),
            ("git_status", status_time - checkout_time),
            ("search", search_time - status_time),
            ("handoff", status_time - start_time),
            ("handoff_with_search", search_time - start_time),
        ];
        Ok(Samples::from(durations.map(|(name, duration)| {
            (name, vec![to_milliseconds(duration)])
        })))
    }
}

fn split_records(output: &[u8], separator: u8) -> Vec<String> {
    let records = output
        .split(|&byte| byte == separator)
        .filter(|record| !record.is_empty());
    let mut records =
        Vec::from_iter(records.map(|record| String::from_utf8_lossy(record).into_owned()));
    records.sort();
    records
}

/// Returns a line with `path`, and with its kind and content if it is a file or a symlink.
fn describe_file(root: &Path, path: &[u8]) -> Result<String> {
    let name = String::from_utf8_lossy(path);
    let path = root.join(std::ffi::OsStr::from_bytes(path));
    Ok(match path.symlink_metadata() {
        Ok(metadata) if metadata.is_symlink() => format!("{name} -> {:?}", path.read_link()?),
        Ok(metadata) if metadata.is_file() => {
            let hash = blake3::hash(&fs::read(path)?);
            format!("{name} {:o} {hash}", metadata.mode() & 0o100)
        }
        _ => format!("{name} is no file"),
    })
}

fn check_equality([git, weir]: &[Observations; 2]) -> Result<()> {
    for (subject, expected) in git {
        let actual = &weir[subject];
        let equal_count = std::iter::zip(expected, actual)
            .take_while(|(left, right)| left == right)
            .count();
        ensure!(
            actual == expected,
            "{subject} is wrong with weir: {:?}, expected {:?}",
            actual.get(equal_count),
            expected.get(equal_count)
        );
    }
    Ok(())
}
