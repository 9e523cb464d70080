//! What each machine records.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use clap::Args;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use weir_format::Id;

use super::breakdown::HandoffTrace;
use super::git_status::GitStatus;
use super::machine_usage::{COUNTER_NAMES, MachineUsage};
use super::search::SearchResult;
use super::steps::{Step, StepOptions, parse_positive_number};
use super::stopwatch::list_timings;
use super::task::Task;
use crate::statistics::to_milliseconds;
use crate::usage::{read_anonymous_megabytes, read_cpu_time};
use crate::workload::FileKey;

const PROCESS_SAMPLE_INTERVAL: Duration = Duration::from_secs(10);

/// When the load runs.
#[derive(Args, Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Clock {
    /// The Unix time at which every machine starts [default: now]
    #[arg(long)]
    start_time: Option<f64>,
    /// Seconds for which pushes start
    #[arg(long, default_value_t = 600.0)]
    pub(super) duration: f64,
}

/// When a load starts its pushes, and how long it waits for them.
#[derive(Args, Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Schedule {
    #[command(flatten)]
    pub(super) steps: StepOptions,
    /// Write the record at most this long after the last push may start. What has not ended by then has failed
    /// [default: wait for every push]
    #[arg(long, value_parser = parse_positive_number)]
    pub(super) drain_seconds: Option<f64>,
}

impl Clock {
    pub(super) fn from_duration(duration: f64) -> Self {
        Self {
            start_time: None,
            duration,
        }
    }

    pub(super) fn fix_start_time(self) -> Self {
        Self {
            start_time: Some(self.start_time.unwrap_or_else(get_unix_time)),
            ..self
        }
    }
}

pub(super) fn get_unix_time() -> f64 {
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
    /// Empty for a constant load.
    #[serde(default)]
    pub(super) steps: Vec<Step>,
    /// Those of the samples `handoff_ms`.
    pub(super) traces: Vec<HandoffTrace>,
    pub(super) checkouts: Vec<Checkout>,
    /// The source and the landing of each acknowledged request.
    pub(super) landings: Vec<(Id, Id)>,
    /// The Unix time at which the last of them was acknowledged.
    last_landing_time: f64,
    /// For each leaf that `converge` has watched, the Unix time from which it showed the last tip, if it did.
    pub(super) convergence_times: Vec<Option<f64>>,
    pub(super) watch_start_time: f64,
    /// Each task that had a conflict, with the tip that it conflicted with.
    pub(super) conflicts: Vec<(Task, Id)>,
    /// Each task in whose checkout an agent searched, with the result.
    pub(super) searches: Vec<(Task, SearchResult)>,
    pub(super) failures: Vec<String>,
    /// The wrong answers that the machine has found without the model of `main`.
    pub(super) violations: Vec<String>,
}

impl MachineRecord {
    /// Makes the run start `seconds` later.
    pub(super) fn discard_samples_before(&mut self, seconds: f64) {
        self.start_time += seconds;
        for samples in self.samples.values_mut() {
            samples.retain_mut(|(second, _)| {
                *second -= seconds as f32;
                *second >= 0.0
            });
        }
        self.steps.retain_mut(|step| {
            step.start_second = (step.start_second - seconds).max(0.0);
            step.end_second -= seconds;
            step.end_second > 0.0
        });
        self.traces.retain_mut(|trace| {
            trace.second -= seconds as f32;
            trace.second >= 0.0
        });
    }

    /// Iterates over the scheduled second and the value of each sample of the measures `names`. A failure is infinite.
    pub(super) fn iterate_samples(&self, names: &[&str]) -> impl Iterator<Item = (f64, f64)> {
        let samples = names.iter().filter_map(|&name| self.samples.get(name));
        (samples.flatten())
            .map(|&(second, value)| (second.into(), value.map_or(f64::INFINITY, f64::from)))
    }

    /// Whether `second` of the run is within the 10 s after `window_start`, if that is given.
    pub(super) fn is_in_window(&self, second: f32, window_start: Option<f64>) -> bool {
        let time = self.start_time + f64::from(second);
        window_start.is_none_or(|start| (start..start + 10.0).contains(&time))
    }
}

/// What an agent read after it had checked out a task.
#[derive(Serialize, Deserialize)]
pub(super) struct Checkout {
    pub(super) task: Task,
    /// Each file with its [`super::checker::hash_file`].
    pub(super) files: Vec<(FileKey, Option<u64>)>,
    /// `None` in a tree without `.git`.
    pub(super) git: Option<GitView>,
}

/// What git reported after a checkout.
#[derive(Serialize, Deserialize)]
pub(super) struct GitView {
    pub(super) status: GitStatus,
    /// The hash of the task's first file as git's `HEAD` has it. A stale `.git` can also have a clean status.
    pub(super) head_file_hash: Option<u64>,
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

    /// Returns the time until the last push may start.
    pub(super) fn get_remaining_duration(&self) -> Duration {
        (self.start_time + self.duration).saturating_duration_since(Instant::now())
    }

    /// Returns the time at which the record must be written, if `schedule` has one.
    pub(super) fn get_deadline(&self, schedule: &Schedule) -> Option<Instant> {
        Some(self.start_time + self.duration + Duration::from_secs_f64(schedule.drain_seconds?))
    }

    pub(super) fn add_landing(&self, source: Id, id: Id) {
        let mut record = self.lock();
        record.landings.push((source, id));
        record.last_landing_time = get_unix_time();
    }

    /// Returns the second of the run at `time`.
    pub(super) fn get_second(&self, time: Instant) -> f32 {
        time.saturating_duration_since(self.start_time)
            .as_secs_f32()
    }

    /// Adds a sample of something that was scheduled at `time`. An infinite `value` is a failure.
    pub(super) fn add_sample(&self, name: &str, time: Instant, value: f64) {
        let sample = (
            self.get_second(time),
            value.is_finite().then_some(value as f32),
        );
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

    pub(super) fn add_failure(&self, operation: &str, error: &anyhow::Error) {
        let second = self.get_second(Instant::now());
        let message = format!("at {second:.0} s, {operation}: {error:#}");
        self.lock().failures.push(message);
    }

    /// Adds the stages and the file count that the daemon reports in `result`.
    pub(super) fn add_stages(&self, operation: &str, time: Instant, result: &Value) {
        for (stage, duration_ms) in list_timings(operation, result, |_| true) {
            self.add_sample(&format!("{stage}_ms"), time, duration_ms);
        }
        if let Some(count) = result["changed_file_count"].as_f64() {
            self.add_sample(&format!("{operation}.file_count"), time, count);
        }
    }

    /// Samples the counters of the whole machine until the run ends, as `KIND_machine.COUNTER_per_second`.
    pub(super) fn sample_machine(&self, kind: &str) {
        let interval = PROCESS_SAMPLE_INTERVAL.min(self.duration);
        let mut previous_usage = None;
        for time in self.wait_for_sample_times(interval) {
            let usage = MachineUsage::read().ok();
            if let Some((end, start)) = usage.zip(std::mem::replace(&mut previous_usage, usage)) {
                for (name, value) in COUNTER_NAMES.into_iter().zip(end.subtract(start).0) {
                    let name = format!("{kind}_machine.{name}_per_second");
                    self.add_sample(&name, time - interval, value / interval.as_secs_f64());
                }
            }
        }
    }

    /// Yields the start of the run and each later multiple of `interval` within it, once that time has come.
    fn wait_for_sample_times(&self, interval: Duration) -> impl Iterator<Item = Instant> {
        std::iter::successors(Some(self.start_time), move |time| Some(*time + interval))
            .take_while(|time| *time <= self.start_time + self.duration)
            .inspect(|time| std::thread::sleep(time.saturating_duration_since(Instant::now())))
    }

    /// Samples the CPU and memory of the processes in `list_pid_files` until the run ends. One that is down has no
    /// sample.
    pub(super) fn sample_processes(&self, kind: &str, list_pid_files: impl Fn() -> Vec<PathBuf>) {
        let interval = PROCESS_SAMPLE_INTERVAL.min(self.duration);
        let mut cpu_times = BTreeMap::new();
        for time in self.wait_for_sample_times(interval) {
            for path in &list_pid_files() {
                let cpu_time = cpu_times.entry(path.clone()).or_default();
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
        }
    }
}

/// Returns for each watched leaf the milliseconds from the last landing of `records`, or from the start of watching if
/// that was later, until it showed that tip.
pub(super) fn list_convergence_latencies(records: &[MachineRecord]) -> Vec<f64> {
    let landing_times = records.iter().map(|record| record.last_landing_time);
    let last_landing_time = landing_times.fold(0.0, f64::max);
    let latencies = records.iter().flat_map(|record| {
        let start_time = record.watch_start_time.max(last_landing_time);
        let get_latency_ms = move |time: f64| (time - start_time).max(0.0) * 1000.0;
        let times = record.convergence_times.iter();
        times.map(move |time| time.map_or(f64::INFINITY, get_latency_ms))
    });
    latencies.collect()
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
                if record.is_in_window(second, window_start) {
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

#[test]
fn convergence_counts_from_the_last_landing_of_any_machine() {
    let machine = MachineRecord {
        last_landing_time: 103.0,
        ..MachineRecord::default()
    };
    let mut watcher = MachineRecord {
        watch_start_time: 100.0,
        convergence_times: vec![Some(103.5), Some(102.9), None],
        ..MachineRecord::default()
    };
    watcher.discard_samples_before(60.0);
    assert_eq!(
        list_convergence_latencies(&[watcher, machine]),
        [500.0, 0.0, f64::INFINITY]
    );
}
