//! What each machine records, and the report that combines the records.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use clap::Args;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use weir_format::Id;

use super::task::Task;
use crate::statistics::{Summary, summarize_samples, to_milliseconds};
use crate::usage::{read_anonymous_megabytes, read_cpu_time};
use crate::workload::FileKey;

const PROCESS_SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// The most failures and violations that a report prints.
const MAX_EXAMPLE_COUNT: usize = 10;

/// When the load runs.
#[derive(Args, Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// The Unix time at which every machine starts [default: now]
    #[arg(long)]
    start_time: Option<f64>,
    /// Seconds for which pushes start
    #[arg(long, default_value_t = 600.0)]
    pub(super) duration: f64,
}

impl Clock {
    pub(super) fn fix_start_time(self) -> Self {
        Self {
            start_time: Some(self.start_time.unwrap_or_else(get_unix_time)),
            ..self
        }
    }
}

fn get_unix_time() -> f64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .expect("the clock is after 1970")
        .as_secs_f64()
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct MachineRecord {
    start_time: f64,
    /// For each measure, its samples: the scheduled second of the run, and the value, or `None` for a failure.
    samples: BTreeMap<String, Vec<(f32, Option<f32>)>>,
    pub(super) checkouts: Vec<Checkout>,
    /// The source and the landing of each acknowledged request.
    pub(super) landings: Vec<(Id, Id)>,
    /// Each task that had a conflict, with the tip that it conflicted with.
    pub(super) conflicts: Vec<(Task, Id)>,
    pub(super) failures: Vec<String>,
}

/// What an agent read after it had checked out a task.
#[derive(Serialize, Deserialize)]
pub(super) struct Checkout {
    pub(super) task: Task,
    /// Each file with its [`super::checker::hash_file`].
    pub(super) files: Vec<(FileKey, Option<u64>)>,
}

pub(super) struct Recorder {
    pub(super) start_time: Instant,
    duration: Duration,
    record: Mutex<MachineRecord>,
}

impl Recorder {
    pub(super) fn new(clock: Clock) -> Self {
        let now = get_unix_time();
        let start_time = clock.start_time.unwrap_or(now);
        let offset = Duration::from_secs_f64((start_time - now).abs());
        Self {
            start_time: if start_time > now {
                Instant::now() + offset
            } else {
                Instant::now() - offset
            },
            duration: Duration::from_secs_f64(clock.duration),
            record: Mutex::new(MachineRecord {
                start_time,
                ..MachineRecord::default()
            }),
        }
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, MachineRecord> {
        self.record.lock()
    }

    pub(super) fn finish(self) -> MachineRecord {
        self.record.into_inner()
    }

    /// Adds a sample of something that was scheduled at `time`. An infinite `value` is a failure.
    pub(super) fn add_sample(&self, name: &str, time: Instant, value: f64) {
        let second = time
            .saturating_duration_since(self.start_time)
            .as_secs_f32();
        let sample = (second, value.is_finite().then_some(value as f32));
        self.lock()
            .samples
            .entry(name.to_owned())
            .or_default()
            .push(sample);
    }

    /// Adds the time since `start_time` if `result` is a success, and otherwise a failure.
    pub(super) fn add_latency<T>(
        &self,
        name: &str,
        start_time: Instant,
        result: &anyhow::Result<T>,
    ) {
        let latency = if result.is_ok() {
            to_milliseconds(start_time.elapsed())
        } else {
            f64::INFINITY
        };
        self.add_sample(name, start_time, latency);
    }

    /// Adds the stages and the file count that the daemon reports in `result`.
    pub(super) fn add_stages(&self, operation: &str, time: Instant, result: &Value) {
        for (stage, microseconds) in result["timings"].as_object().into_iter().flatten() {
            let stage = stage.trim_end_matches("_microseconds");
            if let Some(microseconds) = microseconds.as_f64() {
                self.add_sample(
                    &format!("{operation}.{stage}_ms"),
                    time,
                    microseconds / 1000.0,
                );
            }
        }
        if let Some(count) = result["changed_file_count"].as_f64() {
            self.add_sample(&format!("{operation}.file_count"), time, count);
        }
    }

    /// Samples the CPU and memory of the processes in `pid_files` until the run ends. One that is down has no sample.
    pub(super) fn sample_processes(&self, kind: &str, pid_files: &[PathBuf]) {
        let interval = PROCESS_SAMPLE_INTERVAL.min(self.duration);
        let mut cpu_times = vec![None; pid_files.len()];
        let mut time = self.start_time;
        while time <= self.start_time + self.duration {
            std::thread::sleep(time.saturating_duration_since(Instant::now()));
            for (path, cpu_time) in pid_files.iter().zip(&mut cpu_times) {
                let previous = std::mem::replace(cpu_time, read_cpu_time(path).ok());
                if let Some(used) = previous
                    .zip(*cpu_time)
                    .and_then(|(start, end)| end.checked_sub(start))
                {
                    self.add_sample(
                        &format!("{kind}_cores"),
                        time - interval,
                        used.div_duration_f64(interval),
                    );
                    if let Ok(pid) = std::fs::read_to_string(path)
                        && let Ok(megabytes) = read_anonymous_megabytes(pid.trim())
                        && let Ok(descriptors) =
                            std::fs::read_dir(format!("/proc/{}/fd", pid.trim()))
                    {
                        self.add_sample(
                            &format!("{kind}_descriptors"),
                            time - interval,
                            descriptors.count() as f64,
                        );
                        self.add_sample(
                            &format!("{kind}_memory_mb"),
                            time - interval,
                            megabytes as f64,
                        );
                    }
                }
            }
            time += interval;
        }
    }
}

#[derive(Serialize)]
pub(super) struct Report {
    landing_count: usize,
    conflict_count: usize,
    pub(super) checked_checkout_count: usize,
    failure_count: usize,
    failures: Vec<String>,
    violation_count: usize,
    violations: Vec<String>,
    measures: BTreeMap<String, Measure>,
}

#[derive(Serialize)]
struct Measure {
    #[serde(flatten)]
    summary: Summary,
    p50_by_minute: Vec<f64>,
    p99_by_minute: Vec<f64>,
}

/// Returns each measure's values for each interval of the run, within the 10 s after `window_start` if that is given.
pub(super) fn group_samples(
    records: &[MachineRecord],
    interval_seconds: f64,
    window_start: Option<f64>,
) -> BTreeMap<&String, Vec<Vec<f64>>> {
    let mut samples: BTreeMap<&String, Vec<Vec<f64>>> = BTreeMap::new();
    for record in records {
        for (name, values) in &record.samples {
            for &(second, value) in values {
                let time = record.start_time + f64::from(second);
                if window_start.is_none_or(|start| (start..start + 10.0).contains(&time)) {
                    let intervals = samples.entry(name).or_default();
                    let index = (f64::from(second) / interval_seconds) as usize;
                    intervals.resize(intervals.len().max(index + 1), Vec::new());
                    intervals[index].push(value.map_or(f64::INFINITY, f64::from));
                }
            }
        }
    }
    samples
}

pub(super) fn build_report(
    records: &[MachineRecord],
    violations: &[String],
    window_start: Option<f64>,
) -> Report {
    let samples = group_samples(records, 60.0, window_start);
    let mut measures = BTreeMap::new();
    for (name, minutes) in samples {
        let summary = summarize_samples(minutes.concat());
        let (p50_by_minute, p99_by_minute) = minutes
            .into_iter()
            .map(summarize_samples)
            .map(|minute| (minute.p50, minute.p99))
            .unzip();
        measures.insert(
            name.clone(),
            Measure {
                summary,
                p50_by_minute,
                p99_by_minute,
            },
        );
    }
    let failures = records.iter().flat_map(|record| &record.failures);
    Report {
        landing_count: records.iter().map(|record| record.landings.len()).sum(),
        conflict_count: records.iter().map(|record| record.conflicts.len()).sum(),
        checked_checkout_count: records.iter().map(|record| record.checkouts.len()).sum(),
        failure_count: failures.clone().count(),
        failures: failures.take(MAX_EXAMPLE_COUNT).cloned().collect(),
        violation_count: violations.len(),
        violations: violations.iter().take(MAX_EXAMPLE_COUNT).cloned().collect(),
        measures,
    }
}
