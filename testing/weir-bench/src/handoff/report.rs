//! The raw samples, and their percentiles.

use std::collections::BTreeMap;

use serde::Serialize;

use super::agent::Measurements;
use crate::statistics::{Summary, summarize_samples};

const WINDOW_SECONDS: f64 = 10.0;
const MAX_LISTED_ERROR_COUNT: usize = 5;

/// One handoff.
#[derive(Default)]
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

/// What a run measured and found.
pub(crate) struct RunRecord {
    pub samples: Vec<Sample>,
    pub propagation_ms: Vec<f64>,
    /// Wrong checkouts, and leaves that did not converge.
    pub violations: Vec<String>,
}

fn is_in_window(unix_seconds: f64, start_unix_seconds: f64) -> bool {
    (start_unix_seconds..start_unix_seconds + WINDOW_SECONDS).contains(&unix_seconds)
}

/// The result of a run.
#[derive(Serialize)]
pub(crate) struct Report {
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
    pub stages: BTreeMap<String, Summary>,
}

pub(crate) fn build_report(
    RunRecord {
        samples,
        propagation_ms,
        violations,
    }: RunRecord,
) -> Report {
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
        propagation_ms: summarize_samples(propagation_ms),
        stages: stages
            .into_iter()
            .map(|(name, values)| (name.clone(), summarize_samples(values)))
            .collect(),
    }
}

fn find_worst_window(samples: &[Sample]) -> Summary {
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
