//! Divides a latency into consecutive stages, whose sum is that latency.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::machine_usage::MachineUsage;
use crate::statistics::to_milliseconds;

/// The milliseconds of each stage, in the order of their first occurrences.
pub(super) type Stages = Vec<(String, f64)>;

/// One step that the load generator takes, such as a whole request. The daemon divides it into stages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Phase {
    pub(super) name: String,
    pub(super) duration_ms: f64,
    /// `None` if the kernel lacks a counter.
    pub(super) usage: Option<MachineUsage>,
}

pub(super) struct Stopwatch {
    /// The scheduled start, advanced by the intervals that were skipped.
    pub(super) start_time: Instant,
    stage_start_time: Instant,
    stage_start_usage: Option<MachineUsage>,
    pub(super) stages: Stages,
    pub(super) phases: Vec<Phase>,
    /// The files that the last checkout changed.
    pub(super) file_count: f64,
}

impl Stopwatch {
    pub(super) fn new(start_time: Instant) -> Self {
        Self {
            start_time,
            stage_start_time: start_time,
            stage_start_usage: MachineUsage::read().ok(),
            stages: Vec::new(),
            phases: Vec::new(),
            file_count: 0.0,
        }
    }

    /// Excludes the time since the last stage from the latency.
    pub(super) fn skip_interval(&mut self) {
        let now = Instant::now();
        self.start_time += now - std::mem::replace(&mut self.stage_start_time, now);
        self.stage_start_usage = MachineUsage::read().ok();
    }

    /// Adds the time since the last stage to the stage `name`.
    pub(super) fn finish_stage(&mut self, name: &str) {
        self.finish_nested_stages(name, Vec::new());
    }

    /// Adds `nested_stages`, which another process has measured since the last stage, and the rest as `remainder_name`.
    pub(super) fn finish_nested_stages(&mut self, remainder_name: &str, nested_stages: Stages) {
        let now = Instant::now();
        let duration = now.saturating_duration_since(self.stage_start_time);
        self.stage_start_time += duration;
        let end_usage = MachineUsage::read().ok();
        let start_usage = std::mem::replace(&mut self.stage_start_usage, end_usage);
        self.phases.push(Phase {
            name: remainder_name.trim_end_matches(".other").to_owned(),
            duration_ms: to_milliseconds(duration),
            usage: end_usage
                .zip(start_usage)
                .map(|(end, start)| end.subtract(start)),
        });
        let remainder_ms = to_milliseconds(duration) - sum_stages(&nested_stages);
        for (name, duration_ms) in nested_stages
            .into_iter()
            .chain([(remainder_name.to_owned(), remainder_ms)])
        {
            match self.stages.iter_mut().find(|(other, _)| *other == name) {
                Some((_, total_ms)) => *total_ms += duration_ms,
                None => self.stages.push((name, duration_ms)),
            }
        }
    }

    /// Adds the stages of a commit or a merge with `result`.
    pub(super) fn finish_commit(&mut self, result: &Value) {
        // The `tree_*` stages repeat `scan` and `durable`.
        let stages = list_timings("commit", result, |name| !name.starts_with("tree_"));
        self.finish_nested_stages("commit.other", stages);
    }

    /// Adds the stages of a checkout with `result`.
    pub(super) fn finish_checkout(&mut self, result: &Value) {
        // The `tree_*` stages divide `write`.
        let stages = list_timings("checkout", result, |name| name != "write");
        self.finish_nested_stages("checkout.other", stages);
        self.file_count = result["changed_file_count"].as_f64().unwrap_or(0.0);
    }
}

pub(super) fn sum_stages(stages: &[(String, f64)]) -> f64 {
    stages.iter().map(|(_, duration_ms)| duration_ms).sum()
}

/// Returns the `timings` of `result` whose names satisfy `is_selected`, each as `OPERATION.NAME`.
pub(super) fn list_timings(
    operation: &str,
    result: &Value,
    is_selected: impl Fn(&str) -> bool,
) -> Stages {
    let timings = result["timings"].as_object().into_iter().flatten();
    timings
        .filter(|(name, _)| is_selected(name))
        .filter_map(|(name, value)| Some((format!("{operation}.{name}"), value.as_f64()? / 1000.0)))
        .collect()
}

#[test]
fn stages_add_up_to_the_latency_without_skipped_intervals() {
    let pause = std::time::Duration::from_millis(5);
    let scheduled_time = Instant::now() - pause;
    let mut stopwatch = Stopwatch::new(scheduled_time);
    stopwatch.finish_stage("queue");
    std::thread::sleep(pause);
    stopwatch.skip_interval();
    std::thread::sleep(pause);
    let timings = serde_json::json!({"timings": {"wait": 1000, "write": 3000, "tree_files": 2000}});
    stopwatch.finish_checkout(&timings);

    assert!(stopwatch.start_time >= scheduled_time + pause);
    let latency_ms = to_milliseconds(stopwatch.stage_start_time - stopwatch.start_time);
    assert!((sum_stages(&stopwatch.stages) - latency_ms).abs() < 1e-6);
    let (name, remainder_ms) = &stopwatch.stages[3];
    assert!(name == "checkout.other" && *remainder_ms >= 2.0);
}
