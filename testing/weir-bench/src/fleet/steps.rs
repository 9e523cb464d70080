//! A load whose rate changes in steps, so that one run shows the capacity and the recovery.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::record::MachineRecord;
use crate::statistics::{Summary, summarize_samples};
use crate::workload::generate_arrivals;

/// The capacity is the highest load at which 99% of the handoffs end within this time.
const MAX_TIMELY_LATENCY_MS: f64 = 5000.0;
const HANDOFF_MEASURES: [&str; 4] = [
    "handoff_ms",
    "old_handoff_ms",
    "idle_handoff_ms",
    "sandbox_handoff_ms",
];

#[derive(Args, Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StepOptions {
    /// Multiply the rate by each of these in turn, from the start of the warm-up. The last lasts until the end
    #[arg(long, value_delimiter = ',', value_parser = parse_positive_number)]
    step_factors: Vec<f64>,
    /// The seconds of each of --step-factors
    #[arg(long, default_value_t = 60.0, value_parser = parse_positive_number)]
    step_seconds: f64,
}

pub(super) fn parse_positive_number(text: &str) -> Result<f64> {
    let number: f64 = text.parse()?;
    ensure!(number > 0.0 && number.is_finite(), "it must be positive");
    Ok(number)
}

/// The seconds of the run in which the rate has one factor.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Step {
    factor: f64,
    pub(super) start_second: f64,
    pub(super) end_second: f64,
}

impl StepOptions {
    /// The list is empty for a constant load.
    pub(super) fn list_steps(&self, duration_seconds: f64) -> Vec<Step> {
        let create_step = |(index, &factor)| Step {
            factor,
            start_second: index as f64 * self.step_seconds,
            end_second: (index + 1) as f64 * self.step_seconds,
        };
        let mut steps = Vec::from_iter(self.step_factors.iter().enumerate().map(create_step));
        steps.retain(|step| step.start_second < duration_seconds);
        if let Some(last) = steps.last_mut() {
            last.end_second = duration_seconds;
        }
        steps
    }

    /// Returns the start times of a Poisson process whose rate is `rate_per_second` times each step's factor.
    pub(super) fn generate_arrivals(
        &self,
        random: &mut impl Rng,
        rate_per_second: f64,
        duration_seconds: f64,
    ) -> Vec<Duration> {
        if self.step_factors.is_empty() {
            return generate_arrivals(random, rate_per_second, duration_seconds);
        }
        let mut arrivals = Vec::new();
        for step in self.list_steps(duration_seconds) {
            let seconds = step.end_second - step.start_second;
            let offsets = generate_arrivals(random, rate_per_second * step.factor, seconds);
            let start = Duration::from_secs_f64(step.start_second);
            arrivals.extend(offsets.into_iter().map(|offset| start + offset));
        }
        arrivals
    }
}

#[derive(Serialize)]
pub(super) struct StepReport {
    #[serde(flatten)]
    step: Step,
    /// Those that started in the step.
    handoff_ms: Summary,
    /// The share of those that ended within 5 s.
    timely_share: f64,
    /// Those that succeeded in the step, whenever they started.
    handoffs_per_second: f64,
    /// The same for the requests to land, also those that found a conflict.
    landings_per_second: f64,
    hub_cores: Summary,
    hub_memory_mb: Summary,
}

/// Returns a report for each step that lasts beyond the warm-up.
pub(super) fn build_step_reports(records: &[MachineRecord]) -> Vec<StepReport> {
    let mut step_lists = records.iter().map(|record| &record.steps);
    let steps = step_lists.find(|steps| !steps.is_empty()).into_iter();
    let build_report = |&step: &Step| {
        let seconds = step.start_second..step.end_second;
        let list_samples = |names: &[&str]| {
            Vec::from_iter(
                records
                    .iter()
                    .flat_map(|record| record.iterate_samples(names)),
            )
        };
        let list_started = |names| {
            let samples = list_samples(names).into_iter();
            Vec::from_iter(
                samples
                    .filter(|sample| seconds.contains(&sample.0))
                    .map(|sample| sample.1),
            )
        };
        let compute_rate = |names| {
            let samples = list_samples(names).into_iter();
            let ended = samples.filter(|(second, ms)| seconds.contains(&(second + ms / 1000.0)));
            ended.count() as f64 / (seconds.end - seconds.start)
        };
        let latencies = list_started(&HANDOFF_MEASURES[..]);
        let timely = latencies.iter().filter(|&&ms| ms <= MAX_TIMELY_LATENCY_MS);
        StepReport {
            step,
            timely_share: timely.count() as f64 / latencies.len() as f64,
            handoff_ms: summarize_samples(latencies),
            handoffs_per_second: compute_rate(&HANDOFF_MEASURES[..]),
            landings_per_second: compute_rate(&["land_ms", "wire.landed_ms"]),
            hub_cores: summarize_samples(list_started(&["hub_cores"])),
            hub_memory_mb: summarize_samples(list_started(&["hub_memory_mb"])),
        }
    };
    steps.flatten().map(build_report).collect()
}

pub(super) fn print_step_table(reports: &[StepReport]) {
    if !reports.is_empty() {
        println!("factor  handoffs  within 5 s  p99 ms  handoffs/s  landings/s  hub cores  hub MB");
    }
    for report in reports {
        println!(
            "{:6} {:9} {:10.1}% {:7.0} {:11.1} {:11.1} {:10.2} {:7.0}",
            report.step.factor,
            report.handoff_ms.count,
            100.0 * report.timely_share,
            report.handoff_ms.p99,
            report.handoffs_per_second,
            report.landings_per_second,
            report.hub_cores.mean,
            report.hub_memory_mb.max,
        );
    }
}

#[test]
fn each_step_has_its_own_rate_and_the_last_lasts_until_the_end() {
    let options = StepOptions {
        step_factors: vec![1.0, 4.0, 0.5],
        step_seconds: 10.0,
    };
    let arrivals = options.generate_arrivals(&mut crate::workload::make_random(1, 0), 1000.0, 40.0);
    let mut counts = [0.0_f64; 4];
    for arrival in arrivals {
        counts[arrival.as_secs() as usize / 10] += 1.0;
    }
    assert_eq!(
        counts.map(|count| (count / 1000.0).round()),
        [10.0, 40.0, 5.0, 5.0]
    );
}
