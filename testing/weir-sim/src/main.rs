//! The command line of the simulator.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use rayon::prelude::*;
use weir_sim::{
    Check, Report, Scenario, ScenarioProfile, Statistics, list_crash_scenarios, run_scenario,
};

/// Runs weir's store and replication code over a simulated network and disk, and checks P1 to P6.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds with random faults, on all cores (or RAYON_NUM_THREADS)
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1000)]
        count: u64,
        /// Draws only scenarios of one kind
        #[arg(long, value_enum, default_value_t)]
        profile: ScenarioProfile,
        /// Starts no further seed after a violation of this check
        #[arg(long, value_enum)]
        stop_at: Vec<Check>,
    },
    /// Crashes each node at each write and fsync of short storms, with and without power loss
    Crashes {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1)]
        count: u64,
    },
    /// Runs one seed again and prints every event
    Replay {
        seed: u64,
        /// Replays this run of `crashes` instead
        #[arg(long)]
        crash_index: Option<usize>,
        /// The profile of the sweep that the seed is from
        #[arg(long, value_enum, default_value_t, conflicts_with = "crash_index")]
        profile: ScenarioProfile,
    },
}

#[derive(Default)]
struct Summary {
    run_count: u64,
    statistics: Statistics,
    /// The virtual time that each passing run took to converge, with its arguments of `replay`.
    convergence_times: Vec<(Duration, String)>,
    violation_counts: BTreeMap<Check, u64>,
}

impl Summary {
    fn add_report(mut self, (replay_arguments, report): (String, Report)) -> Self {
        self.run_count += 1;
        self.statistics.merge(&report.statistics);
        match report.violation {
            Some(violation) => {
                println!(
                    "replay {replay_arguments}: at {:.3?}: {violation}",
                    report.end_time
                );
                *self.violation_counts.entry(violation.check).or_default() += 1;
            }
            None => self
                .convergence_times
                .push((report.convergence_time, replay_arguments)),
        }
        self
    }

    fn merge(mut self, other: Self) -> Self {
        self.run_count += other.run_count;
        self.statistics.merge(&other.statistics);
        self.convergence_times.extend(other.convergence_times);
        for (check, count) in other.violation_counts {
            *self.violation_counts.entry(check).or_default() += count;
        }
        self
    }

    fn print(&mut self) {
        for (name, count) in &self.statistics.0 {
            println!("{count:>12} {name}");
        }
        self.convergence_times.sort();
        if let Some(last_index) = self.convergence_times.len().checked_sub(1) {
            let percentiles = [500, 990, 999, 1000].map(|permille| {
                let (time, replay_arguments) =
                    &self.convergence_times[last_index * permille / 1000];
                format!(
                    "p{} {time:.2?} (replay {replay_arguments})",
                    permille as f64 / 10.0
                )
            });
            println!("virtual time to converge: {}", percentiles.join(", "));
        }
        println!(
            "{} runs, {} violations {:?}",
            self.run_count,
            self.violation_counts.values().sum::<u64>(),
            self.violation_counts
        );
    }
}

fn summarize_runs(
    stopping_checks: &[Check],
    scenarios: impl ParallelIterator<Item = (String, Scenario)>,
) -> Summary {
    let is_stopped = AtomicBool::new(false);
    let reports = scenarios
        .take_any_while(|_| !is_stopped.load(Ordering::Relaxed))
        .map(|(replay_arguments, scenario)| {
            let report = run_scenario(&scenario, false);
            if report
                .violation
                .as_ref()
                .is_some_and(|violation| stopping_checks.contains(&violation.check))
            {
                is_stopped.store(true, Ordering::Relaxed);
            }
            (replay_arguments, report)
        });
    reports
        .fold(Summary::default, Summary::add_report)
        .reduce(Summary::default, Summary::merge)
}

fn format_replay_arguments(seed: u64, profile: ScenarioProfile) -> String {
    match profile
        .to_possible_value()
        .filter(|_| profile != ScenarioProfile::All)
    {
        Some(value) => format!("{seed} --profile {}", value.get_name()),
        None => seed.to_string(),
    }
}

fn main() -> ExitCode {
    let start = Instant::now();
    let mut summary = match Command::parse() {
        Command::Run {
            first_seed,
            count,
            profile,
            stop_at,
        } => {
            let seeds = (first_seed..first_seed.saturating_add(count)).into_par_iter();
            summarize_runs(
                &stop_at,
                seeds.map(|seed| {
                    (
                        format_replay_arguments(seed, profile),
                        Scenario::from_profile_seed(seed, profile),
                    )
                }),
            )
        }
        Command::Crashes { first_seed, count } => {
            let seeds = (first_seed..first_seed.saturating_add(count)).into_par_iter();
            let scenarios =
                seeds.flat_map(|seed| list_crash_scenarios(seed).into_par_iter().enumerate());
            summarize_runs(
                &[],
                scenarios.map(|(index, run)| (format!("{} --crash-index {index}", run.seed), run)),
            )
        }
        Command::Replay {
            seed,
            crash_index,
            profile,
        } => {
            let scenario = match crash_index {
                Some(index) => list_crash_scenarios(seed).into_iter().nth(index),
                None => Some(Scenario::from_profile_seed(seed, profile)),
            };
            let Some(scenario) = scenario else {
                eprintln!("error: --crash-index exceeds the number of crash points of seed {seed}");
                return ExitCode::from(2);
            };
            println!("{scenario:?}");
            let arguments = crash_index.map_or(format_replay_arguments(seed, profile), |index| {
                format!("{seed} --crash-index {index}")
            });
            Summary::default().add_report((arguments, run_scenario(&scenario, true)))
        }
    };
    summary.print();
    eprintln!("{:.1?} of wall time", start.elapsed());
    ExitCode::from(u8::from(!summary.violation_counts.is_empty()))
}
