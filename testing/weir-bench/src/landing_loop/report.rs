//! The figures of a run.

use std::time::{Duration, Instant};

use serde::Serialize;

use super::agent::Landing;
use crate::statistics::{Summary, summarize_samples, to_milliseconds};

/// The period after a kill whose landings are reported apart.
const FAILOVER_WINDOW: Duration = Duration::from_secs(10);
const MAX_LISTED_VIOLATION_COUNT: usize = 10;

/// One task that has landed.
pub(super) struct Sample {
    pub agent_index: usize,
    pub scheduled_time: Instant,
    pub start_duration: Duration,
    pub has_changelog_line: bool,
    pub landing: Landing,
}

impl Sample {
    fn get_last_attempt(&self) -> (Instant, Instant) {
        *self
            .landing
            .attempts
            .last()
            .expect("a landing has an attempt")
    }
}

#[derive(Serialize)]
struct Latencies {
    /// `pull` and `checkout`.
    task_start_ms: Summary,
    /// Each `land`, and each `commit --push` after a conflict, with the update of the working tree.
    land_ms: Summary,
    /// From the scheduled start of a task without a conflict until it has landed.
    task_ms: Summary,
}

impl Latencies {
    fn summarize<'a>(samples: impl Iterator<Item = &'a Sample> + Clone) -> Self {
        let attempts = samples.clone().flat_map(|sample| &sample.landing.attempts);
        let clean_samples = samples
            .clone()
            .filter(|sample| sample.landing.attempts.len() == 1);
        Self {
            task_start_ms: summarize_samples(
                samples.map(|sample| to_milliseconds(sample.start_duration)),
            ),
            land_ms: summarize_samples(attempts.map(|&(start, end)| to_milliseconds(end - start))),
            task_ms: summarize_samples(clean_samples.map(|sample| {
                to_milliseconds(sample.get_last_attempt().1 - sample.scheduled_time)
            })),
        }
    }
}

#[derive(Serialize)]
struct Failover {
    /// From the kill until the first acknowledgement of a landing that was requested after it.
    without_landings_ms: Option<f64>,
    /// The tasks that were unfinished at the kill, or were scheduled within 10 s of it.
    #[serde(flatten)]
    latencies: Latencies,
}

#[derive(Serialize)]
pub(super) struct Report {
    pub violation_count: usize,
    violations: Vec<String>,
    landing_count: usize,
    changelog_line_count: usize,
    conflicted_task_count: usize,
    max_attempt_count: usize,
    min_landings_per_agent: usize,
    #[serde(flatten)]
    latencies: Latencies,
    /// By the minute of the scheduled start.
    minutes: Vec<Latencies>,
    failovers: Vec<Failover>,
}

impl Report {
    pub(super) fn new(
        samples: &[Sample],
        mut violations: Vec<String>,
        agent_count: usize,
        start_time: Instant,
        kill_times: &[Instant],
    ) -> Self {
        let mut landing_counts = vec![0; agent_count];
        for sample in samples {
            landing_counts[sample.agent_index] += 1;
        }
        if let Some(index) = landing_counts.iter().position(|&count| count == 0) {
            violations.push(format!("agent {index} landed nothing"));
        }
        let get_minute = |sample: &Sample| (sample.scheduled_time - start_time).as_secs() / 60;
        let summarize_minute = |minute| {
            Latencies::summarize(samples.iter().filter(|sample| get_minute(sample) == minute))
        };
        let summarize_failover = |&kill_time: &Instant| {
            let later_attempts = samples
                .iter()
                .map(Sample::get_last_attempt)
                .filter(|&(start, _)| start >= kill_time);
            let is_affected = |sample: &&Sample| {
                sample.get_last_attempt().1 >= kill_time
                    && sample.scheduled_time < kill_time + FAILOVER_WINDOW
            };
            Failover {
                without_landings_ms: later_attempts
                    .map(|(_, end)| end - kill_time)
                    .min()
                    .map(to_milliseconds),
                latencies: Latencies::summarize(samples.iter().filter(is_affected)),
            }
        };
        let attempt_counts = samples.iter().map(|sample| sample.landing.attempts.len());
        Self {
            violation_count: violations.len(),
            violations: violations
                .into_iter()
                .take(MAX_LISTED_VIOLATION_COUNT)
                .collect(),
            landing_count: samples.len(),
            changelog_line_count: samples
                .iter()
                .filter(|sample| sample.has_changelog_line)
                .count(),
            conflicted_task_count: attempt_counts.clone().filter(|&count| count > 1).count(),
            max_attempt_count: attempt_counts.max().unwrap_or(0),
            min_landings_per_agent: landing_counts.into_iter().min().unwrap_or(0),
            latencies: Latencies::summarize(samples.iter()),
            minutes: (0..=samples.iter().map(get_minute).max().unwrap_or(0))
                .map(summarize_minute)
                .collect(),
            failovers: kill_times.iter().map(summarize_failover).collect(),
        }
    }
}
