//! Decides which background job is due, and applies its result.

use std::collections::VecDeque;
use std::sync::Arc;

use super::jobs::{BackgroundJob, CheckpointTask, JobResult, Outcome, Task};
use super::scrub_schedule::ScrubSchedule;
use crate::checkpoint::Checkpoint;
use crate::gate::ScanResult;
use crate::index::{Layers, Memtable, Run, Table};
use crate::log::Tail;
use crate::mainline::MainlineSchedule;
use crate::{Store, StoreError};

/// Two, so that small runs are still merged while the largest ones are.
const MAX_MERGE_COUNT: usize = 2;
/// The flushes after a failed job before any is tried again. The store has no clock to count instead.
const RETRY_FLUSH_COUNT: u32 = 64;
/// Replaced runs of this size start a checkpoint, after which they can be removed.
const MAX_REPLACED_BYTES: u64 = 64 << 20;
/// The summary bytes that count as one index entry toward a checkpoint, so that large manifests bound a replay too.
const SUMMARY_BYTES_PER_ENTRY: u64 = 256;
/// A scan starts a checkpoint if its lookups are this fraction of a checkpoint's entries, so no restart repeats them.
const LARGE_SCAN_DIVISOR: usize = 16;
/// Each unpinned run costs the replay of every entry a read. With pinned runs, about one entry in this many needs one.
const UNPINNED_REPLAY_COST: usize = 8;
/// A retired head is an insertion and a deletion, which scans pass over until their runs merge. Past this many
/// entries, about a millisecond of scanning, all runs are merged.
const MAX_RETIRED_HEAD_ENTRY_COUNT: usize = 1 << 18;
/// The most damaged references in a checkpoint. The scrub finds the others again.
const MAX_CHECKPOINTED_DAMAGE_COUNT: usize = 1 << 16;

/// The schedule of background jobs.
#[derive(Debug)]
pub(super) struct Maintenance {
    next_run_number: u64,
    first_unsynced_segment: u32,
    /// The summary bytes before the last checkpoint.
    checkpoint_summary_bytes: u64,
    is_checkpoint_requested: bool,
    /// The budget of the steps that the promotion in progress has used up.
    promotion_work: usize,
    /// The least number of damaged artifacts since the last checkpoint.
    checkpoint_damage_count: usize,
    /// While a checkpoint runs: the replaced runs that it does not refer to.
    running_checkpoint: Option<Vec<Arc<Run>>>,
    /// The input runs of each running merge.
    running_merges: Vec<Vec<u64>>,
    /// Merged runs that the checkpoint file may still refer to.
    replaced_runs: Vec<Arc<Run>>,
    removable_runs: Vec<Arc<Run>>,
    /// Memtables that are in runs now. The next removal job frees them.
    removable_memtables: Vec<Arc<Memtable>>,
    /// The pinned forms of runs that are unpinned now. It frees them too.
    unpinned_runs: Vec<Arc<Run>>,
    removable_segments: Vec<u32>,
    scan_results: VecDeque<ScanResult>,
    is_prewriting: bool,
    scrub: ScrubSchedule,
    pub(super) mainline: MainlineSchedule,
    retry_delay_flush_count: u32,
}

impl Maintenance {
    /// Starts from the checkpoint that `store` was loaded from.
    pub(super) fn new(store: &Store) -> Self {
        let checkpoint_damage_count = store.shared.damaged.read().len();
        let state = store.shared.state.read();
        Self {
            checkpoint_damage_count,
            next_run_number: state
                .layers
                .runs
                .iter()
                .map(|run| run.number())
                .max()
                .unwrap_or(0)
                + 1,
            first_unsynced_segment: state.checkpoint_state.cursor.segment,
            checkpoint_summary_bytes: state.checkpoint_state.summary_bytes,
            is_checkpoint_requested: false,
            promotion_work: 0,
            running_checkpoint: None,
            running_merges: Vec::new(),
            replaced_runs: Vec::new(),
            removable_runs: Vec::new(),
            removable_memtables: Vec::new(),
            unpinned_runs: Vec::new(),
            removable_segments: Vec::new(),
            scan_results: VecDeque::new(),
            is_prewriting: false,
            scrub: ScrubSchedule::new(&state.checkpoint_state),
            mainline: MainlineSchedule::default(),
            retry_delay_flush_count: 0,
        }
    }

    pub(super) fn count_flush(&mut self) {
        self.retry_delay_flush_count = self.retry_delay_flush_count.saturating_sub(1);
    }

    pub(super) fn request_checkpoint(&mut self) {
        self.is_checkpoint_requested = true;
        self.retry_delay_flush_count = 0;
    }

    pub(super) fn request_scrub_steps(&mut self, step_count: u64) {
        self.scrub.set_due_steps(step_count);
        self.mainline.retry_failed_tips();
        self.retry_delay_flush_count = 0;
    }

    /// Makes a checkpoint due if a replay on a cold disk would take long. It is called on a timer, so it adds few
    /// checkpoints at high write rates.
    pub(super) fn limit_cold_replay(&mut self, store: &Store) {
        let (options, state) = (&store.shared.options, store.shared.state.read());
        let deferred_count =
            state.checkpoint_state.manifest_count - state.checkpoint_state.visible.count;
        let unpinned_count = (state.layers.runs.iter().filter(|run| !run.is_pinned())).count();
        let divisor = LARGE_SCAN_DIVISOR * (1 + UNPINNED_REPLAY_COST * unpinned_count);
        let max_entry_count =
            (options.checkpoint_entry_count / divisor).max(deferred_count as usize / 2);
        self.is_checkpoint_requested |=
            options.read_thread_count > 1 && state.memtable.get_write_count() > max_entry_count;
    }

    pub(super) fn has_scan_result(&self) -> bool {
        !self.scan_results.is_empty()
    }

    /// Returns the oldest result of a scan, which the caller applies before it polls for a job.
    pub(super) fn pop_scan_result(&mut self, store: &Store) -> Option<ScanResult> {
        let result = self.scan_results.pop_front()?;
        if result.lookup_count >= store.shared.options.checkpoint_entry_count / LARGE_SCAN_DIVISOR {
            self.is_checkpoint_requested = true;
        }
        Some(result)
    }

    /// Makes a checkpoint due at the end of a long promotion, as after a clone. Each start would repeat it otherwise.
    pub(super) fn count_promotion_step(&mut self, store: &Store) {
        let options = &store.shared.options;
        if store.shared.gate.lock().has_work() {
            self.promotion_work += options.promotion_step_size;
        } else if std::mem::take(&mut self.promotion_work) >= options.checkpoint_entry_count {
            self.is_checkpoint_requested = true;
        }
    }

    /// `tail` is `None` during recovery, which pre-writes nothing.
    pub(super) fn poll_job(
        &mut self,
        store: &Store,
        tail: Option<&mut Tail>,
    ) -> Option<BackgroundJob> {
        store.check_failure().ok()?;
        let scan_job = store.shared.gate.lock().poll_scan_job();
        let task = scan_job
            .map(Task::Scan)
            .or_else(|| self.poll_removal())
            .or_else(|| self.scrub.begin_step().map(Task::Scrub))
            .or_else(|| {
                if self.retry_delay_flush_count > 0 {
                    return None;
                }
                self.poll_checkpoint(store)
                    .or_else(|| self.poll_merge(store))
                    .or_else(|| self.poll_prewrite(tail?))
            })
            .or_else(|| self.poll_mainline(store))?;
        Some(BackgroundJob {
            store: store.clone(),
            task,
        })
    }

    pub(super) fn finish_job(
        &mut self,
        store: &Store,
        tail: Option<&mut Tail>,
        result: JobResult,
    ) -> Result<(), StoreError> {
        let result = match result.0 {
            Outcome::Checkpoint {
                run,
                frozen_count,
                result,
            } => self.finish_checkpoint(store, run, frozen_count, result),
            // Its failure says nothing about the disk's writes, so it delays no other job.
            Outcome::Mainline(result) => {
                let result = self.mainline.finish_job(store, result);
                return store.check_failure().and(result);
            }
            Outcome::Merge {
                run_numbers,
                result,
            } => {
                self.running_merges
                    .retain(|inputs| !inputs.contains(&run_numbers[0]));
                result.map(|run| self.replace_runs(store, &run_numbers, run))
            }
            Outcome::Prewrite(job, result) => {
                self.is_prewriting = false;
                result.map(|()| {
                    self.removable_segments
                        .extend(tail.and_then(|tail| tail.add_spare(&job)))
                })
            }
            Outcome::Scan(result) => {
                self.scan_results.push_back(*result);
                Ok(())
            }
            Outcome::Scrub(result) => self
                .scrub
                .finish_step(&mut store.shared.state.write().checkpoint_state, result),
            Outcome::Remove(result) => result,
        };
        if result.is_err() {
            self.retry_delay_flush_count = RETRY_FLUSH_COUNT;
        }
        store.check_failure().and(result)
    }

    pub(super) fn run_jobs(
        &mut self,
        store: &Store,
        mut tail: Option<&mut Tail>,
    ) -> Result<(), StoreError> {
        while let Some(job) = self.poll_job(store, tail.as_deref_mut()) {
            self.finish_job(store, tail.as_deref_mut(), job.run())?;
        }
        store.check_failure()
    }

    /// Returns how many times over a checkpoint is due.
    pub(super) fn count_due_checkpoints(&self, store: &Store) -> usize {
        let state = store.shared.state.read();
        let summary_bytes = state.checkpoint_state.summary_bytes - self.checkpoint_summary_bytes;
        let entry_count = state
            .memtable
            .get_write_count()
            .max((summary_bytes / SUMMARY_BYTES_PER_ENTRY) as usize);
        // Each checkpoint writes the whole deferred set, so a fixed interval would make an arrival's cost grow with it.
        let deferred_count =
            (state.checkpoint_state.manifest_count - state.checkpoint_state.visible.count) as usize;
        entry_count
            / store
                .shared
                .options
                .checkpoint_entry_count
                .max(deferred_count / 2)
                .max(1)
    }

    fn allocate_run_number(&mut self) -> u64 {
        self.next_run_number += 1;
        self.next_run_number - 1
    }

    fn poll_removal(&mut self) -> Option<Task> {
        let is_due = self.removable_runs.len()
            + self.removable_memtables.len()
            + self.unpinned_runs.len()
            + self.removable_segments.len()
            > 0;
        is_due.then(|| Task::Remove {
            runs: std::mem::take(&mut self.removable_runs),
            memtables: std::mem::take(&mut self.removable_memtables),
            unpinned_runs: std::mem::take(&mut self.unpinned_runs),
            segments: std::mem::take(&mut self.removable_segments),
        })
    }

    fn poll_checkpoint(&mut self, store: &Store) -> Option<Task> {
        let damage_count = store.shared.damaged.read().len();
        self.checkpoint_damage_count = self.checkpoint_damage_count.min(damage_count);
        let is_due = self.is_checkpoint_requested
            || self.scrub.needs_checkpoint()
            // Only a checkpoint tells the next process of damage, and a leaf's process may last for one command.
            || damage_count > 2 * self.checkpoint_damage_count
            || self.count_due_checkpoints(store) > 0
            || self
                .replaced_runs
                .iter()
                .map(|run| run.get_size())
                .sum::<u64>()
                > MAX_REPLACED_BYTES;
        if !is_due || self.running_checkpoint.is_some() {
            return None;
        }
        self.is_checkpoint_requested = false;
        self.scrub.record_checkpoint();
        self.checkpoint_damage_count = damage_count;
        self.running_checkpoint = Some(std::mem::take(&mut self.replaced_runs));
        let gate_snapshot = store.shared.gate.lock().snapshot();
        let damaged = store.list_damaged(None, MAX_CHECKPOINTED_DAMAGE_COUNT);
        let state = &mut *store.shared.state.write();
        if state.memtable.get_write_count() > 0 {
            let successor = state.memtable.create_successor();
            let frozen = std::mem::replace(&mut state.memtable, successor);
            Arc::make_mut(&mut state.layers)
                .frozen
                .push(Arc::new(frozen));
        }
        self.checkpoint_summary_bytes = state.checkpoint_state.summary_bytes;
        let run_numbers = state.layers.runs.iter().map(|run| run.number()).collect();
        Some(Task::Checkpoint(Box::new(CheckpointTask {
            checkpoint: Checkpoint {
                checkpoint_state: state.checkpoint_state.clone(),
                run_numbers,
                damaged,
                gate_snapshot: Vec::new(),
                is_version_1: false,
            },
            gate_snapshot,
            run_number: self.allocate_run_number(),
            layers: Layers {
                frozen: state.layers.frozen.clone(),
                runs: Vec::new(),
            },
            first_unsynced_segment: self.first_unsynced_segment,
        })))
    }

    fn finish_checkpoint(
        &mut self,
        store: &Store,
        run: Option<Arc<Run>>,
        frozen_count: usize,
        result: Result<u32, StoreError>,
    ) -> Result<(), StoreError> {
        if let Some(run) = run {
            let mut state = store.shared.state.write();
            let layers = Arc::make_mut(&mut state.layers);
            self.removable_memtables
                .extend(layers.frozen.drain(..frozen_count));
            layers.runs.push(run);
            self.unpinned_runs
                .extend(layers.unpin_oldest_runs(&store.shared.options));
        }
        let unreferenced_runs = self.running_checkpoint.take().unwrap_or_default();
        match result {
            Ok(synced_segment) => {
                self.first_unsynced_segment = synced_segment;
                self.removable_runs.extend(unreferenced_runs);
            }
            Err(_) => {
                self.is_checkpoint_requested = true;
                self.replaced_runs.extend(unreferenced_runs);
            }
        }
        result.map(drop)
    }

    fn poll_merge(&mut self, store: &Store) -> Option<Task> {
        if self.running_merges.len() >= MAX_MERGE_COUNT {
            return None;
        }
        let is_available = |run: &Run| {
            !self
                .running_merges
                .iter()
                .any(|inputs| inputs.contains(&run.number()))
        };
        let state = store.shared.state.read();
        let layers = &state.layers;
        let retired_count = layers
            .count_entries(Table::Heads)
            .saturating_sub(state.checkpoint_state.visible.head_count as usize);
        let runs = if retired_count > MAX_RETIRED_HEAD_ENTRY_COUNT
            && layers.runs.len() > 1
            && self.running_merges.is_empty()
        {
            layers.runs.clone()
        } else {
            layers.select_merge(is_available)?
        };
        drop(state);
        let input_numbers: Vec<_> = runs.iter().map(|run| run.number()).collect();
        self.running_merges.push(input_numbers.clone());
        Some(Task::Merge {
            run_number: self.allocate_run_number(),
            input_numbers,
        })
    }

    fn replace_runs(&mut self, store: &Store, run_numbers: &[u64], merged_run: Arc<Run>) {
        let mut state = store.shared.state.write();
        let layers = Arc::make_mut(&mut state.layers);
        let runs = &mut layers.runs;
        let start = runs
            .iter()
            .position(|run| run.number() == run_numbers[0])
            .expect("only a merge removes a run");
        self.replaced_runs
            .extend(runs.splice(start..start + run_numbers.len(), [merged_run]));
        self.unpinned_runs
            .extend(layers.unpin_oldest_runs(&store.shared.options));
    }

    /// Its entries are in memory until the next checkpoint, so it waits while that is due.
    fn poll_mainline(&mut self, store: &Store) -> Option<Task> {
        let has_room = self.count_due_checkpoints(store) == 0;
        has_room.then(|| self.mainline.poll_job().map(Task::Mainline))?
    }

    fn poll_prewrite(&mut self, tail: &mut Tail) -> Option<Task> {
        let job = (!self.is_prewriting).then(|| tail.poll_prewrite_job())??;
        self.is_prewriting = true;
        Some(Task::Prewrite(job))
    }
}
