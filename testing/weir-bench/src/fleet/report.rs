//! The report that combines the machines' records.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use clap::Args;
use rayon::prelude::*;
use serde::Serialize;

use super::breakdown::{Breakdown, build_breakdown};
use super::record::{MachineRecord, group_samples, list_convergence_latencies};
use super::soak::{IntervalSummaries, count_failure_kinds, summarize_intervals};
use super::steps::{StepReport, build_step_reports, print_step_table};
use crate::statistics::{Summary, summarize_samples};

/// The most failures and violations that a report prints.
const MAX_EXAMPLE_COUNT: usize = 10;
const MAX_KIND_COUNT: usize = 30;
/// The measures of the table, after the stages of the handoff.
const MAIN_MEASURES: [&str; 11] = [
    "handoff_ms",
    "old_handoff_ms",
    "handoff_to_checkout_ms",
    "search_ms",
    "sandbox_handoff_ms",
    "sandbox_removal_ms",
    "idle_handoff_ms",
    "task_start_ms",
    "commit.acknowledged_ms",
    "wire.landed_ms",
    "checkout.file_count",
];

/// The measures of the timeline.
const TIMELINE_MEASURES: [&str; 6] = [
    "handoff_ms",
    "handoff.checkout.wait_ms",
    "commit.acknowledged_ms",
    "pull_ms",
    "land_ms",
    "land.landed_ms",
];

/// Selects the parts of the run that the report also has on their own.
#[derive(Args, Default)]
pub(crate) struct PeriodOptions {
    /// Also report the 10 s after each of these Unix times, such as those of faults
    #[arg(long, value_delimiter = ',')]
    window_start: Vec<f64>,
    /// Also report the main measures for each of this many seconds after the warm-up
    #[arg(long)]
    timeline: Option<usize>,
}

#[derive(Serialize)]
pub(super) struct Report {
    landing_count: usize,
    conflict_count: usize,
    checked_checkout_count: usize,
    checked_git_status_count: usize,
    checked_search_count: usize,
    failure_count: usize,
    failures: Vec<String>,
    /// The most frequent messages, without their numbers and ids.
    failure_kinds: Vec<(String, usize)>,
    violation_count: usize,
    violations: Vec<String>,
    measures: BTreeMap<String, Measure>,
    breakdown: Breakdown,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    windows: Vec<Window>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    steps: Vec<StepReport>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    timeline: BTreeMap<String, IntervalSummaries>,
}

/// The samples that were scheduled in the 10 s after `start_time`.
#[derive(Serialize)]
struct Window {
    start_time: f64,
    measures: BTreeMap<String, Summary>,
    breakdown: Breakdown,
}

#[derive(Serialize)]
struct Measure {
    #[serde(flatten)]
    summary: Summary,
    /// The minute with the highest p99.
    worst_minute: Summary,
    p50_by_minute: Vec<f64>,
    p99_by_minute: Vec<f64>,
}

impl Measure {
    fn from_minutes(minutes: Vec<Vec<f64>>) -> Self {
        let summary = summarize_samples(minutes.concat());
        let minutes = Vec::from_iter(minutes.into_iter().map(summarize_samples));
        let worst_minute = minutes
            .iter()
            .filter(|minute| minute.count > 0)
            .max_by(|left, right| left.p99.total_cmp(&right.p99));
        Self {
            worst_minute: worst_minute.unwrap_or(&summary).clone(),
            summary,
            p50_by_minute: minutes.iter().map(|minute| minute.p50).collect(),
            p99_by_minute: minutes.iter().map(|minute| minute.p99).collect(),
        }
    }
}

pub(super) fn build_report(
    records: &[MachineRecord],
    violations: &[String],
    periods: &PeriodOptions,
) -> Report {
    let mut measures: BTreeMap<_, _> = group_samples(records, 60.0, None)
        .into_par_iter()
        .map(|(name, minutes)| (name.clone(), Measure::from_minutes(minutes)))
        .collect();
    let latencies = list_convergence_latencies(records);
    if !latencies.is_empty() {
        let measure = Measure::from_minutes(vec![latencies]);
        measures.insert("convergence_ms".to_owned(), measure);
    }
    let timeline = (periods.timeline.filter(|&count| count > 0).into_iter())
        .flat_map(|count| summarize_intervals(records, count as f64, count))
        .filter(|(name, _)| TIMELINE_MEASURES.contains(&name.as_str()))
        .map(|(name, summaries)| (name.clone(), summaries));
    let failures = records.iter().flat_map(|record| &record.failures);
    let checkouts = records.iter().flat_map(|record| &record.checkouts);
    Report {
        landing_count: records.iter().map(|record| record.landings.len()).sum(),
        conflict_count: records.iter().map(|record| record.conflicts.len()).sum(),
        checked_checkout_count: checkouts.clone().count(),
        checked_git_status_count: checkouts.filter(|checkout| checkout.git.is_some()).count(),
        checked_search_count: records.iter().map(|record| record.searches.len()).sum(),
        failure_count: failures.clone().count(),
        failure_kinds: list_frequent_failure_kinds(failures.clone()),
        failures: failures.take(MAX_EXAMPLE_COUNT).cloned().collect(),
        violation_count: violations.len(),
        violations: violations.iter().take(MAX_EXAMPLE_COUNT).cloned().collect(),
        measures,
        breakdown: build_window_breakdown(records, None),
        windows: (periods.window_start.par_iter())
            .map(|&start_time| build_window(records, start_time))
            .collect(),
        steps: build_step_reports(records),
        timeline: timeline.collect(),
    }
}

fn build_window(records: &[MachineRecord], start_time: f64) -> Window {
    let measures = group_samples(records, f64::INFINITY, Some(start_time)).into_iter();
    Window {
        start_time,
        measures: measures
            .map(|(name, samples)| (name.clone(), summarize_samples(samples.concat())))
            .collect(),
        breakdown: build_window_breakdown(records, Some(start_time)),
    }
}

fn build_window_breakdown(records: &[MachineRecord], window_start: Option<f64>) -> Breakdown {
    let traces = records.iter().flat_map(|record| {
        let traces = record.traces.iter();
        traces.filter(move |trace| record.is_in_window(trace.second, window_start))
    });
    build_breakdown(traces.collect())
}

fn list_frequent_failure_kinds<'a>(
    failures: impl Iterator<Item = &'a String>,
) -> Vec<(String, usize)> {
    let mut counts = BTreeMap::<String, usize>::new();
    for (kind, count) in count_failure_kinds(failures) {
        *counts
            .entry(kind.replace(char::is_numeric, ""))
            .or_default() += count;
    }
    let mut kinds = Vec::from_iter(counts);
    kinds.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    kinds.truncate(MAX_KIND_COUNT);
    kinds
}

impl Report {
    /// Fails if an answer differed from the model's, or if none was checked.
    pub(super) fn check_answers(&self) -> Result<()> {
        ensure!(
            self.violation_count == 0,
            "the run had {} violations, such as: {}",
            self.violation_count,
            self.violations[0]
        );
        ensure!(self.checked_checkout_count > 0, "the run has no checkout");
        Ok(())
    }

    /// Prints each stage of the handoff, the largest last, and then the main measures.
    pub(super) fn print_table(&self) {
        let get_total_ms = |summary: &Summary| summary.mean * summary.count as f64;
        let mut stages = Vec::from_iter(self.measures.iter().filter_map(|(name, measure)| {
            let name = name.strip_prefix("handoff.")?.strip_suffix("_ms")?;
            Some((name, &measure.summary))
        }));
        stages.sort_by(|left, right| get_total_ms(left.1).total_cmp(&get_total_ms(right.1)));
        let total_ms: f64 = stages.iter().map(|(_, stage)| get_total_ms(stage)).sum();
        println!("{:<22} share     p50     p99     max", "stage, ms");
        for (name, stage) in stages {
            let share = 100.0 * get_total_ms(stage) / total_ms;
            println!("{name:<22}{share:5.1}%{}", format_percentiles(stage));
        }
        println!(
            "{:<22} count     p50     p99     max  worst minute",
            "measure"
        );
        for name in MAIN_MEASURES {
            if let Some(measure) = self.measures.get(name) {
                let Summary { p50, p99, max, .. } = measure.worst_minute;
                println!(
                    "{name:<22}{:6}{}  {p50:.0}/{p99:.0}/{max:.0}",
                    measure.summary.count,
                    format_percentiles(&measure.summary),
                );
            }
        }
        print_step_table(&self.steps);
        if let Some(failure) = self.failures.first() {
            println!("first failure: {failure}");
        }
    }

    /// Formats the main results as `NAME=VALUE` pairs. A failure is `inf`, and a measure without samples `NaN`.
    pub(super) fn format_result_line(&self) -> String {
        let get_summary = |name: &str| match self.measures.get(name) {
            Some(measure) => measure.summary.clone(),
            None => summarize_samples([]),
        };
        let handoff = get_summary("handoff_ms");
        format!(
            "failures={} violations={} large_landings={} sandbox_p99_ms={:.1} search_p99_ms={:.1} checkout_p99_ms={:.1} handoff_p50_ms={:.1} handoff_p99_ms={:.1}",
            self.failure_count,
            self.violation_count,
            get_summary("large_landing_file_count").count,
            get_summary("sandbox_handoff_ms").p99,
            get_summary("search_ms").p99,
            get_summary("handoff_to_checkout_ms").p99,
            handoff.p50,
            handoff.p99,
        )
    }
}

fn format_percentiles(Summary { p50, p99, max, .. }: &Summary) -> String {
    format!(" {p50:7.1} {p99:7.1} {max:7.1}")
}

#[test]
fn worst_minute_is_the_one_with_the_highest_p99() {
    let measure = Measure::from_minutes(vec![vec![5.0, 6.0], Vec::new(), vec![1.0, 9.0]]);
    let Summary { p50, p99, .. } = measure.worst_minute;
    assert_eq!((p50, p99, measure.summary.count), (1.0, 9.0, 4));
}
