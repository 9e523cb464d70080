//! Says where the time of the typical handoffs went, and why the slowest were slow.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::machine_usage::COUNTER_NAMES;
use super::stopwatch::{Phase, Stages, sum_stages};
use crate::statistics::{Summary, summarize_samples};

/// Each group's name, and its first and last percentile of latency.
const GROUPS: [(&str, usize, usize); 3] = [
    ("fastest_90_percent", 0, 90),
    ("next_9_percent", 90, 99),
    ("slowest_1_percent", 99, 100),
];
const SLOWEST_TRACE_COUNT: usize = 5;

/// One handoff that succeeded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct HandoffTrace {
    /// The scheduled second of the run.
    pub(super) second: f32,
    pub(super) sender_index: usize,
    pub(super) receiver_index: usize,
    /// The receiver's [`super::machine_usage::measure_calibration_ms`].
    pub(super) calibration_ms: f64,
    /// The files that the receiver's checkout changed.
    pub(super) file_count: f64,
    pub(super) stages: Stages,
    /// The sender's phases, and then the receiver's.
    pub(super) phases: Vec<Phase>,
}

#[derive(Serialize)]
pub(super) struct Breakdown {
    /// The duration of each phase, in the handoffs that have it.
    phases: BTreeMap<String, Summary>,
    groups: BTreeMap<&'static str, Group>,
    slowest_traces: Vec<HandoffTrace>,
}

/// The means of a group of handoffs.
#[derive(Debug, Default, Serialize)]
struct Group {
    count: usize,
    latency_ms: f64,
    file_count: f64,
    calibration_ms: f64,
    /// The share whose receiver is among the tenth of all machines that received the most of this group.
    busiest_receivers_share: f64,
    stages: BTreeMap<String, f64>,
    /// Each phase's `duration_ms`, and what its whole machine used meanwhile.
    phases: BTreeMap<String, BTreeMap<&'static str, f64>>,
}

pub(super) fn build_breakdown(mut traces: Vec<&HandoffTrace>) -> Breakdown {
    traces.sort_by_cached_key(|trace| (sum_stages(&trace.stages) * 1e6) as u64);
    let mut durations: BTreeMap<String, Vec<f64>> = BTreeMap::new();
    for phase in traces.iter().flat_map(|trace| &trace.phases) {
        let samples = durations.entry(phase.name.clone()).or_default();
        samples.push(phase.duration_ms);
    }
    let machine_count = traces.iter().map(|trace| trace.receiver_index + 1).max();
    let groups = GROUPS.map(|(name, first, last)| {
        let range = traces.len() * first / 100..traces.len() * last / 100;
        (
            name,
            summarize_group(&traces[range], machine_count.unwrap_or(0)),
        )
    });
    let slowest_traces = traces.iter().rev().take(SLOWEST_TRACE_COUNT);
    Breakdown {
        phases: BTreeMap::from_iter(
            durations
                .into_iter()
                .map(|(name, samples)| (name, summarize_samples(samples))),
        ),
        groups: groups.into(),
        slowest_traces: slowest_traces.map(|&trace| trace.clone()).collect(),
    }
}

fn summarize_group(traces: &[&HandoffTrace], machine_count: usize) -> Group {
    let weight = 1.0 / traces.len() as f64;
    let mut group = Group {
        count: traces.len(),
        ..Group::default()
    };
    let mut receiver_shares = vec![0.0; machine_count];
    for trace in traces {
        group.latency_ms += weight * sum_stages(&trace.stages);
        group.file_count += weight * trace.file_count;
        group.calibration_ms += weight * trace.calibration_ms;
        receiver_shares[trace.receiver_index] += weight;
        for (name, duration_ms) in &trace.stages {
            *group.stages.entry(name.clone()).or_default() += weight * duration_ms;
        }
        for phase in &trace.phases {
            let means = group.phases.entry(phase.name.clone()).or_default();
            let counters = phase
                .usage
                .iter()
                .flat_map(|usage| COUNTER_NAMES.into_iter().zip(usage.0));
            for (name, value) in counters.chain([("duration_ms", phase.duration_ms)]) {
                *means.entry(name).or_default() += weight * value;
            }
        }
    }
    receiver_shares.sort_by(|left, right| right.total_cmp(left));
    group.busiest_receivers_share = receiver_shares[..machine_count.div_ceil(10)].iter().sum();
    group
}

#[test]
fn slowest_group_shows_its_own_stage_usage_and_receiver() {
    let traces = Vec::from_iter((0..200).rev().map(|index| {
        let is_slow = index >= 198;
        let duration_ms = if is_slow { 900.0 } else { 10.0 };
        let usage = super::machine_usage::MachineUsage([duration_ms / 2.0; COUNTER_NAMES.len()]);
        HandoffTrace {
            receiver_index: if is_slow { 3 } else { index % 10 },
            stages: vec![("edit".into(), 2.0), ("git_status".into(), duration_ms)],
            phases: vec![Phase {
                name: "git_status".into(),
                duration_ms,
                usage: Some(usage),
            }],
            ..HandoffTrace::default()
        }
    }));
    let groups = build_breakdown(traces.iter().collect()).groups;

    let slowest = &groups["slowest_1_percent"];
    assert_eq!((slowest.count, slowest.latency_ms), (2, 902.0));
    assert_eq!(slowest.phases["git_status"]["cpu_ms"], 450.0);
    assert_eq!(slowest.busiest_receivers_share, 1.0);
    let fastest = &groups["fastest_90_percent"];
    assert!((fastest.stages["git_status"] - 10.0).abs() < 1e-6);
    assert!(fastest.busiest_receivers_share < 0.11);
}
