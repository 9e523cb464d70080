//! Fails each system call of each command in turn. The command, repeated once if it fails, must leave exactly what it
//! leaves without a fault. docs/internals/testing.md lists the options.

mod injector;
mod scenarios;
#[allow(dead_code, unused_imports)]
#[path = "../e2e/support/mod.rs"]
mod support;
mod trial;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use weir_os::threads::{get_core_count, map_on_threads};

use crate::injector::{Calls, Fault, classes};
use crate::scenarios::{REPOSITORY, Scenario, Step, list_scenarios};
use crate::support::Cluster;
use crate::trial::{Observation, Trial, Violation};

const fn create_fault(
    name: &'static str,
    classes: u8,
    errno: libc::c_int,
    is_persistent: bool,
) -> Fault {
    Fault {
        name,
        classes,
        errno,
        is_persistent,
    }
}

#[rustfmt::skip]
const FAULTS: [Fault; 8] = [
    create_fault("eio-once", classes::FILE, libc::EIO, false),
    create_fault("eio", classes::FILE, libc::EIO, true),
    create_fault("enospc", classes::ALLOCATES_BLOCKS, libc::ENOSPC, true),
    create_fault("emfile", classes::ALLOCATES_DESCRIPTOR, libc::EMFILE, true),
    create_fault("close-once", classes::CLOSES, libc::EIO, false),
    create_fault("thread-once", classes::STARTS_THREAD, libc::EAGAIN, false),
    create_fault("thread", classes::STARTS_THREAD, libc::EAGAIN, true),
    create_fault("inotify", classes::WATCHES, libc::ENOSPC, true),
];
/// How long the default test may spend on all scenarios together.
const DEFAULT_DURATION: Duration = Duration::from_secs(30);
/// Each sweep has this many trials, however slow the machine is.
const MIN_TRIAL_COUNT: usize = 4;

/// The trials of one scenario.
struct Sweep<'a> {
    scenario: &'a Scenario,
    /// Has the setup steps applied, unless they name the trial.
    template: Trial,
    is_setup_shared: bool,
    expected: Observation,
    _cluster: Cluster,
}

impl<'a> Sweep<'a> {
    fn prepare(scenario: &'a Scenario) -> Self {
        let cluster = Cluster::start(2);
        let create_trial = || {
            let trial = Trial::create_leaf(&cluster.get_directory());
            trial
                .run_steps(&[Step::Run("clone ../client.toml . --no-daemon")])
                .unwrap();
            trial
        };
        create_trial().run_steps(REPOSITORY).unwrap();
        let template = create_trial();
        let mut steps = scenario.setup.iter().copied().flatten();
        let is_setup_shared =
            !steps.any(|step| matches!(step, Step::Run(line) if line.contains("{trial}")));
        if is_setup_shared {
            run_setup(&template, scenario);
        }
        let mut sweep = Self {
            scenario,
            template,
            is_setup_shared,
            expected: Observation::new(),
            _cluster: cluster,
        };
        sweep.expected = sweep
            .create_trial()
            .run_scenario(scenario, None, &sweep.expected)
            .unwrap();
        let is_refusal = ["conflict", "worktree-refusal"].contains(&scenario.name);
        assert_eq!(
            sweep.expected["result"][0] != 0,
            is_refusal,
            "{}: {:?}",
            scenario.name,
            sweep.expected
        );
        sweep
    }

    fn create_trial(&self) -> Trial {
        let trial = Trial::copy_from(self.template.get_path());
        if !self.is_setup_shared {
            run_setup(&trial, self.scenario);
        }
        trial
    }

    fn run_trial(
        &self,
        fault: Fault,
        has_daemon: bool,
        call_index: usize,
    ) -> (Calls, Result<(), Violation>) {
        let mut trial = self.create_trial();
        if has_daemon {
            trial.start_daemon();
        }
        let result = trial.run_scenario(self.scenario, Some((fault, call_index)), &self.expected);
        let result = result.and_then(|actual| compare_observations(&actual, &self.expected));
        (trial.calls.clone(), result)
    }

    /// Fails each call in turn until `deadline`, prints the violations, and returns their count.
    fn run_trials(&self, fault: Fault, has_daemon: bool, deadline: Instant) -> usize {
        let label = format!(
            "{}, {}, daemon {has_daemon}",
            self.scenario.name, fault.name
        );
        let (calls, result) = self.run_trial(fault, has_daemon, usize::MAX);
        result.unwrap_or_else(|violation| panic!("{label}, without a fault: {violation}"));
        let mut trial_count = 0;
        let mut violation_count = 0;
        // In this order, a sweep that runs out of time has sampled the calls evenly.
        let mut call_indexes = Vec::from_iter(0..calls.count);
        call_indexes.sort_by_key(|index| index.reverse_bits());
        for call_index in call_indexes {
            if trial_count >= MIN_TRIAL_COUNT && Instant::now() > deadline {
                break;
            }
            trial_count += 1;
            if let (calls, Err(violation)) = self.run_trial(fault, has_daemon, call_index) {
                let call = calls.first_failed.unwrap_or_default();
                println!("{label}, call {call_index} ({call}): {violation}");
                violation_count += 1;
            }
        }
        println!("{label}: {trial_count} of {} calls", calls.count);
        assert!(calls.count > 0 || fault.classes != classes::FILE, "{label}");
        violation_count
    }
}

fn run_setup(trial: &Trial, scenario: &Scenario) {
    for steps in scenario.setup {
        trial.run_steps(steps).unwrap();
    }
}

fn compare_observations(actual: &Observation, expected: &Observation) -> Result<(), Violation> {
    let names: BTreeSet<&String> = actual.keys().chain(expected.keys()).collect();
    match names
        .into_iter()
        .find(|&name| actual.get(name) != expected.get(name))
    {
        Some(name) => Err(format!(
            "{name} is {:?} instead of {:?}",
            actual.get(name),
            expected.get(name)
        )),
        None => Ok(()),
    }
}

/// Returns whether the comma-separated list in the environment variable `variable` is absent or has `name`.
fn is_selected(variable: &str, name: &str) -> bool {
    std::env::var(variable).map_or(true, |names| {
        names.split(',').any(|selected| selected == name)
    })
}

fn read_number(variable: &str) -> Option<usize> {
    Some(std::env::var(variable).ok()?.parse().unwrap())
}

/// Sweeps each selected scenario with each fault and daemon setting of `configurations`.
fn run_sweeps(configurations: &[(Fault, bool)], duration: Duration) {
    let mut scenarios = list_scenarios();
    scenarios.retain(|scenario| is_selected("WEIR_SCENARIOS", scenario.name));
    assert!(
        !scenarios.is_empty() && !configurations.is_empty(),
        "nothing is selected"
    );
    let thread_count = read_number("WEIR_SWEEP_THREADS").unwrap_or_else(get_core_count);
    let scenario_duration = duration / scenarios.len().div_ceil(thread_count) as u32;
    let Ok(violation_counts) = map_on_threads(&scenarios, thread_count, |scenario| {
        let end_time = Instant::now() + scenario_duration;
        let sweep = Sweep::prepare(scenario);
        let mut violation_count = 0;
        for (index, &(fault, has_daemon)) in configurations.iter().enumerate() {
            let now = Instant::now();
            let deadline = now + (end_time - now) / (configurations.len() - index) as u32;
            violation_count += sweep.run_trials(fault, has_daemon, deadline);
        }
        Ok::<_, Infallible>(violation_count)
    });
    assert_eq!(violation_counts.iter().sum::<usize>(), 0);
}

#[test]
fn no_failed_call_changes_the_result_of_a_command() {
    run_sweeps(&[(FAULTS[0], false)], DEFAULT_DURATION);
}

#[test]
#[ignore = "runs for up to WEIR_SWEEP_SECONDS, by default two hours"]
fn no_kind_of_fault_changes_a_result_with_or_without_a_daemon() {
    let mut configurations = Vec::new();
    for fault in FAULTS {
        for (mode, has_daemon) in [("direct", false), ("daemon", true)] {
            if is_selected("WEIR_FAULTS", fault.name) && is_selected("WEIR_MODES", mode) {
                configurations.push((fault, has_daemon));
            }
        }
    }
    let seconds = read_number("WEIR_SWEEP_SECONDS").unwrap_or(7200) as u64;
    run_sweeps(&configurations, Duration::from_secs(seconds));
}
