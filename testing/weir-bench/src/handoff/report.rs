//! The raw samples of each machine, and their percentiles.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::agent::Measurements;
use super::propagation::{Role, Visibility, compute_propagation_ms};
use crate::statistics::{Summary, summarize_samples};

const WINDOW_SECONDS: f64 = 10.0;
const MAX_LISTED_ERROR_COUNT: usize = 5;

/// One handoff.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sample {
    /// The scheduled start.
    pub start_unix_seconds: f64,
    /// The sender's preferred hub.
    pub hub_index: usize,
    pub measurements: Measurements,
    pub error: Option<String>,
}

impl Sample {
    fn get_handoff_ms(&self) -> f64 {
        self.measurements
            .get("handoff_ms")
            .copied()
            .unwrap_or(f64::INFINITY)
    }
}

/// What one machine measured and found.
#[derive(Serialize, Deserialize)]
pub(crate) struct MachineRecord {
    pub samples: Vec<Sample>,
    pub visibilities: Vec<Visibility>,
    pub clock_error_ms: f64,
    /// The digest on which the machine's leaves and a hub agreed at the end.
    pub visible_digest: Option<String>,
    /// Wrong checkouts, and leaves that did not converge.
    pub violations: Vec<String>,
}

impl MachineRecord {
    /// Keeps only what started in the 10 s from `start_unix_seconds`.
    pub(crate) fn retain_window(&mut self, start_unix_seconds: f64) {
        self.samples
            .retain(|sample| is_in_window(sample.start_unix_seconds, start_unix_seconds));
        self.visibilities.retain(|visibility| {
            visibility.role == Role::Receiver
                || is_in_window(visibility.unix_seconds, start_unix_seconds)
        });
    }
}

fn is_in_window(unix_seconds: f64, start_unix_seconds: f64) -> bool {
    (start_unix_seconds..start_unix_seconds + WINDOW_SECONDS).contains(&unix_seconds)
}

/// The result of a run.
#[derive(Serialize)]
pub(crate) struct Report {
    pub machine_count: usize,
    pub failure_count: usize,
    pub violation_count: usize,
    /// The first few failures and violations.
    pub errors: Vec<String>,
    pub busiest_hub_share: f64,
    pub handoff_ms: Summary,
    /// The 10 s window of scheduled starts with the highest p99, among windows that start every second.
    pub worst_window_handoff_ms: Summary,
    /// The propagation time of commits. It has no samples unless the daemons run with `WEIR_LOG_LEVEL=debug`.
    pub propagation_ms: Summary,
    /// The bound on each machine's clock error. A sample of `propagation_ms` has two machines' errors.
    pub clock_error_ms: Summary,
    pub stages: BTreeMap<String, Summary>,
}

/// Combines the records of all machines.
pub(crate) fn build_report(records: &[MachineRecord]) -> Report {
    let samples: Vec<&Sample> = records.iter().flat_map(|record| &record.samples).collect();
    let mut violations: Vec<String> = records
        .iter()
        .flat_map(|record| record.violations.clone())
        .collect();
    let digests: BTreeSet<&String> = records
        .iter()
        .filter_map(|record| record.visible_digest.as_ref())
        .collect();
    if digests.len() > 1 {
        violations.push(format!(
            "machines ended with different digests: {digests:?}"
        ));
    }
    let failures: Vec<&String> = samples
        .iter()
        .filter_map(|sample| sample.error.as_ref())
        .collect();
    let mut stages: BTreeMap<&String, Vec<f64>> = BTreeMap::new();
    let mut hub_counts: BTreeMap<usize, usize> = BTreeMap::new();
    for sample in &samples {
        *hub_counts.entry(sample.hub_index).or_default() += 1;
        for (name, &value) in sample
            .measurements
            .iter()
            .filter(|(name, _)| *name != "handoff_ms")
        {
            stages.entry(name).or_default().push(value);
        }
    }
    Report {
        machine_count: records.len(),
        failure_count: failures.len(),
        violation_count: violations.len(),
        errors: violations
            .iter()
            .chain(failures)
            .take(MAX_LISTED_ERROR_COUNT)
            .cloned()
            .collect(),
        busiest_hub_share: hub_counts.into_values().max().unwrap_or(0) as f64
            / samples.len() as f64,
        handoff_ms: summarize_samples(samples.iter().map(|sample| sample.get_handoff_ms())),
        worst_window_handoff_ms: find_worst_window(&samples),
        propagation_ms: summarize_samples(compute_propagation_ms(
            records.iter().flat_map(|record| &record.visibilities),
        )),
        clock_error_ms: summarize_samples(records.iter().map(|record| record.clock_error_ms)),
        stages: stages
            .into_iter()
            .map(|(name, values)| (name.clone(), summarize_samples(values)))
            .collect(),
    }
}

fn find_worst_window(samples: &[&Sample]) -> Summary {
    let starts = samples.iter().map(|sample| sample.start_unix_seconds);
    let (first, last) = (
        starts.clone().fold(f64::MAX, f64::min),
        starts.fold(0.0, f64::max),
    );
    let summarize_window = |second: u32| {
        let samples = samples
            .iter()
            .filter(|sample| is_in_window(sample.start_unix_seconds, first + f64::from(second)));
        summarize_samples(samples.map(|sample| sample.get_handoff_ms()))
    };
    let windows = (0..=(last - first - WINDOW_SECONDS).ceil() as u32).map(summarize_window);
    windows
        .filter(|window| window.count > 0)
        .max_by(|left, right| left.p99.total_cmp(&right.p99))
        .unwrap_or_else(|| summarize_samples([]))
}
