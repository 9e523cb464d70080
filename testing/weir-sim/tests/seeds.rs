//! The fixed seeds that every change must pass.

use rayon::prelude::*;
use weir_sim::{Scenario, ScenarioProfile, list_crash_scenarios, run_scenario};

const SEED_COUNT: u64 = 250;
const FOCUSED_SEED_COUNT: u64 = 100;
/// Seeds that found a bug in a large sweep.
const REGRESSION_SEEDS: [u64; 13] = [
    5_047_525, 6_007_779, 6_033_996, 7_007_621, 7_011_494, 7_023_597, 7_027_029, 7_037_170,
    7_037_694, 7_038_503, 7_039_542, 7_095_429, 36_062_874,
];
/// The same, with [`ScenarioProfile::Scoped`].
const SCOPED_REGRESSION_SEEDS: [u64; 1] = [25_000_472];
/// The same, with [`ScenarioProfile::DataLoss`].
const DATA_LOSS_REGRESSION_SEEDS: [u64; 2] = [29_009_200, 30_092_584];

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
    let failures = list_failures(
        (0..SEED_COUNT)
            .into_par_iter()
            .chain(REGRESSION_SEEDS)
            .map(Scenario::from_seed),
    );
    assert!(
        failures.is_empty(),
        "run `cargo run --release -p weir-sim -- replay SEED` on {failures:#?}"
    );
}

#[test]
fn profiled_faults_break_no_promise() {
    for (profile, regression_seeds) in [
        (ScenarioProfile::Scoped, &SCOPED_REGRESSION_SEEDS[..]),
        (ScenarioProfile::DataLoss, &DATA_LOSS_REGRESSION_SEEDS),
        (ScenarioProfile::Rollback, &[]),
        (ScenarioProfile::PairLoss, &[]),
        (ScenarioProfile::Landing, &[]),
        (ScenarioProfile::DeposedLeader, &[]),
        (ScenarioProfile::LostAcknowledgement, &[]),
        (ScenarioProfile::UnreachableBound, &[]),
        (ScenarioProfile::Snapshot, &[]),
        (ScenarioProfile::Upgrade, &[]),
    ] {
        let seeds = (0..FOCUSED_SEED_COUNT)
            .into_par_iter()
            .chain(regression_seeds.par_iter().copied());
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
