//! The fixed seeds that every change must pass.

use clap::ValueEnum;
use rayon::prelude::*;
use weir_sim::{Scenario, ScenarioProfile, Statistics, list_crash_scenarios, run_scenario};

const SEED_COUNT: u64 = 270;
const PROFILE_SEED_COUNT: u64 = 100;

/// Returns a description of each of `scenarios` that has a violation.
fn list_failures(scenarios: impl ParallelIterator<Item = Scenario>) -> Vec<String> {
    let describe_failure = |scenario: Scenario| {
        let violation = run_scenario(&scenario, false).violation?;
        Some(format!(
            "seed {} with the crash point {:?}: {violation}",
            scenario.seed, scenario.crash_point
        ))
    };
    scenarios.filter_map(describe_failure).collect()
}

#[test]
fn random_faults_break_no_promise() {
    let failures = list_failures((0..SEED_COUNT).into_par_iter().map(Scenario::from_seed));
    assert!(
        failures.is_empty(),
        "run `cargo run --release -p weir-sim -- replay SEED` on {failures:#?}"
    );
}

#[test]
fn profiled_faults_break_no_promise() {
    for &profile in &ScenarioProfile::value_variants()[1..] {
        let seeds = (0..PROFILE_SEED_COUNT).into_par_iter();
        let failures = list_failures(seeds.map(|seed| Scenario::from_profile_seed(seed, profile)));
        assert!(
            failures.is_empty(),
            "replay these with the profile {profile:?}: {failures:#?}"
        );
    }
}

#[test]
fn crash_at_any_write_or_fsync_breaks_no_promise() {
    let scenarios = list_crash_scenarios(0);
    assert!(
        scenarios.len() > 100,
        "the storm has only {} crash points",
        scenarios.len()
    );
    let failures = list_failures(scenarios.into_par_iter());
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn seed_replays_exactly() {
    (0..40)
        .into_par_iter()
        .map(Scenario::from_seed)
        .for_each(|scenario| {
            assert_eq!(
                run_scenario(&scenario, false),
                run_scenario(&scenario, false),
                "seed {}",
                scenario.seed
            );
        });
}

/// A checker that has nothing to compare cannot fail.
#[test]
fn runs_give_every_checker_work() {
    let mut statistics = Statistics::default();
    // A few runs do most of some checkers' work, so a small sample varies with every change of the schedule.
    let seeds = (0..PROFILE_SEED_COUNT).into_par_iter();
    let scenarios = seeds.map(|seed| Scenario::from_profile_seed(seed, ScenarioProfile::Landing));
    let runs = scenarios.map(|scenario| run_scenario(&scenario, false).statistics);
    for run in runs.collect::<Vec<_>>() {
        statistics.merge(&run);
    }
    for name in [
        "acknowledged pushes",
        "missing sets checked",
        "manifests required by pulls",
        "heads required by scoped pulls",
        "landings: landed",
        "landings: already landed",
        "landings: conflicted",
        "cancellations: confirmed",
        "cancellations: already landed",
        "confirmations of tips",
        "manifests made by leaders",
        "snapshots of the tip log delivered",
    ] {
        assert!(
            statistics.0.get(name) >= Some(&PROFILE_SEED_COUNT),
            "{name}: {statistics:#?}"
        );
    }
}

#[test]
fn ledger_runs_give_their_checkers_work() {
    let mut statistics = Statistics::default();
    for seed in 0..12 {
        let scenario = Scenario::from_profile_seed(seed, ScenarioProfile::Ledgers);
        statistics.merge(&run_scenario(&scenario, false).statistics);
    }
    for name in [
        "tags requested",
        "check results compared",
        "landings: allowed by a policy",
        "landings: refused by a policy",
    ] {
        assert!(
            statistics.0.get(name) >= Some(&10),
            "{name}: {statistics:#?}"
        );
    }
}

#[test]
fn following_runs_deliver_manifest_patches() {
    let mut statistics = Statistics::default();
    for seed in 0..12 {
        let scenario = Scenario::from_profile_seed(seed, ScenarioProfile::Following);
        statistics.merge(&run_scenario(&scenario, false).statistics);
    }
    let patch_count = statistics.0.get("manifest patches delivered");
    assert!(patch_count >= Some(&10), "{statistics:#?}");
}

/// In this seed a bit flips in one hub's copy of a ledger page, and the other hub is then chosen for an empty disk.
#[test]
fn faults_leave_one_copy_of_each_ledger_page() {
    let scenario = Scenario::from_profile_seed(800_172_065, ScenarioProfile::DataLoss);
    assert_eq!(run_scenario(&scenario, false).violation, None);
}

/// A leaf loses its last frame on a full disk, and then a bit of `log-end` flips.
#[test]
fn damaged_end_marker_hides_no_lost_frame() {
    let scenario = Scenario::from_profile_seed(800_013_569, ScenarioProfile::DataLoss);
    assert_eq!(run_scenario(&scenario, false).violation, None);
}
