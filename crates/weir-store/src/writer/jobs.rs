//! The I/O of maintenance, which runs off the writer's thread.

use std::io;
use std::sync::Arc;

use super::scrub::{ScrubPosition, ScrubProgress, scrub_step};
use crate::checkpoint::Checkpoint;
use crate::disk::{Access, DiskFile};
use crate::gate::{GateSnapshot, ScanJob, ScanResult};
use crate::index::{Layers, Memtable, Run, RunError, write_run};
use crate::log::{Part, PrewriteJob, sync_summary_file};
use crate::mainline::MainlineJob;
use crate::{Priority, Store, StoreError};

/// With more runs than this, lookups are slow, so merges no longer yield to pushes.
const MAX_PACED_RUN_COUNT: usize = 20;

/// Maintenance that runs off the writer's thread.
#[derive(Debug)]
pub struct BackgroundJob {
    pub(super) store: Store,
    pub(super) task: Task,
}

/// The input of [`crate::StoreWriter::finish_job`].
#[derive(Debug)]
pub struct JobResult(pub(super) Outcome);

#[derive(Debug)]
pub(super) enum Task {
    Checkpoint(Box<CheckpointTask>),
    Mainline(Box<MainlineJob>),
    Merge {
        run_number: u64,
        input_numbers: Vec<u64>,
    },
    Prewrite(PrewriteJob),
    Scan(ScanJob),
    Scrub(ScrubPosition),
    /// Removes runs and segments that nothing refers to. Unlinking a large file or freeing a memtable takes long.
    Remove {
        runs: Vec<Arc<Run>>,
        memtables: Vec<Arc<Memtable>>,
        unpinned_runs: Vec<Arc<Run>>,
        segments: Vec<u32>,
    },
}

#[derive(Debug)]
pub(super) struct CheckpointTask {
    /// Lists the older runs, and lacks the gate's snapshot.
    pub checkpoint: Checkpoint,
    pub gate_snapshot: GateSnapshot,
    pub run_number: u64,
    /// The frozen memtables.
    pub layers: Layers,
    /// The first segment whose summary may have unsynced frames.
    pub first_unsynced_segment: u32,
}

#[derive(Debug)]
pub(super) enum Outcome {
    /// `run` holds the first `frozen_count` memtables, even if the checkpoint file could not be written.
    Checkpoint {
        run: Option<Arc<Run>>,
        frozen_count: usize,
        result: Result<u32, StoreError>,
    },
    Mainline(Result<Box<MainlineJob>, StoreError>),
    Merge {
        run_numbers: Vec<u64>,
        result: Result<Arc<Run>, StoreError>,
    },
    Prewrite(PrewriteJob, Result<(), StoreError>),
    Scan(Box<ScanResult>),
    Scrub(Result<ScrubProgress, StoreError>),
    Remove(Result<(), StoreError>),
}

impl BackgroundJob {
    /// Does the I/O. A merge of a large index takes many seconds.
    pub fn run(self) -> JobResult {
        let store = &self.store;
        JobResult(match self.task {
            Task::Checkpoint(task) => task.run(store),
            Task::Mainline(job) => Outcome::Mainline(job.run(store)),
            Task::Merge {
                run_number,
                input_numbers,
            } => Outcome::Merge {
                result: pace_merge(store, || merge_runs(store, run_number, &input_numbers)),
                run_numbers: input_numbers,
            },
            Task::Prewrite(job) => {
                let result = job.run();
                Outcome::Prewrite(job, result)
            }
            Task::Scan(job) => Outcome::Scan(Box::new(job.run(store))),
            Task::Scrub(position) => Outcome::Scrub(
                store.with_priority(Priority::Background, || scrub_step(store, position)),
            ),
            Task::Remove {
                runs,
                memtables,
                unpinned_runs,
                segments,
            } => {
                drop((memtables, unpinned_runs));
                let result = remove_files(store, runs, &segments);
                Outcome::Remove(
                    result.map_err(|error| StoreError::from_io("remove a file", &error)),
                )
            }
        })
    }
}

impl CheckpointTask {
    fn run(mut self, store: &Store) -> Outcome {
        let frozen_count = self.layers.frozen.len();
        let run = (frozen_count > 0)
            .then(|| write_layers(store, self.run_number, &self.layers))
            .transpose();
        match run {
            Ok(run) => {
                self.checkpoint
                    .run_numbers
                    .extend(run.as_ref().map(|run| run.number()));
                Outcome::Checkpoint {
                    run,
                    frozen_count,
                    result: self.commit(store),
                }
            }
            Err(error) => Outcome::Checkpoint {
                run: None,
                frozen_count,
                result: Err(error),
            },
        }
    }

    /// Returns the last segment whose summary was synced.
    fn commit(mut self, store: &Store) -> Result<u32, StoreError> {
        let last_segment = self.checkpoint.checkpoint_state.cursor.segment;
        for segment in self.first_unsynced_segment..=last_segment {
            match store.shared.segments.open(segment, Part::Summary) {
                Ok(file) => sync_summary(store, &*file)?,
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(StoreError::from_io("open a summary", &error)),
            }
        }
        self.checkpoint.gate_snapshot = self.gate_snapshot.encode();
        // A failed store may have discarded its index, which this checkpoint would bring back.
        store.check_failure()?;
        let result = self.checkpoint.write(&*store.shared.segments.disk);
        result
            .map(|()| last_segment)
            .map_err(|error| StoreError::from_io("write a checkpoint", &error))
    }
}

/// Syncs a summary file. A failure fails the store, as that of the log's own fsync does.
pub(super) fn sync_summary(store: &Store, file: &dyn DiskFile) -> Result<(), StoreError> {
    sync_summary_file(file)
        .map_err(|error| store.set_failure(format!("cannot fsync a segment summary: {error}")))
}

fn pace_merge<T>(store: &Store, merge: impl FnOnce() -> T) -> T {
    if store.shared.state.read().layers.runs.len() > MAX_PACED_RUN_COUNT {
        return merge();
    }
    store.with_priority(Priority::Background, merge)
}

/// Opens the inputs again, so that the merge reads ahead and leaves the long-lived runs' caches alone.
fn merge_runs(
    store: &Store,
    run_number: u64,
    input_numbers: &[u64],
) -> Result<Arc<Run>, StoreError> {
    let open_input =
        |&number: &u64| match Run::open(&*store.shared.segments.disk, number, Access::Sequential) {
            Ok(run) => Ok(Arc::new(run)),
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::InvalidData | io::ErrorKind::NotFound
                ) =>
            {
                Err(store.discard_index(format!("cannot open index run {number}: {error}")))
            }
            Err(error) => Err(StoreError::from_io("open an index run", &error)),
        };
    let runs: Vec<_> = input_numbers
        .iter()
        .map(open_input)
        .collect::<Result<_, _>>()?;
    // A merge can wait, and a flush cannot, so a merge never takes the last of the space.
    let needed_bytes = 2 * runs.iter().map(|run| run.get_size()).sum::<u64>();
    if store
        .shared
        .segments
        .disk
        .get_available_bytes()
        .is_ok_and(|bytes| bytes < needed_bytes)
    {
        return Err(StoreError::DiskFull);
    }
    write_layers(
        store,
        run_number,
        &Layers {
            runs,
            frozen: Vec::new(),
        },
    )
}

fn write_layers(store: &Store, run_number: u64, layers: &Layers) -> Result<Arc<Run>, StoreError> {
    let (disk, options) = (&*store.shared.segments.disk, &store.shared.options);
    let write = || {
        let mut run = write_run(disk, run_number, layers, options.index_memory_bytes)?;
        let current_layers = store.shared.state.read().layers.clone();
        current_layers.prepare_insertion(&mut run, &layers.runs, options)?;
        Ok(Arc::new(run))
    };
    write().map_err(|error| match error {
        RunError::Input(damage) => store.discard_index(damage),
        RunError::Output(error) => error,
    })
}

fn remove_files(store: &Store, runs: Vec<Arc<Run>>, segments: &[u32]) -> io::Result<()> {
    let files = &store.shared.segments;
    runs.into_iter()
        .try_for_each(|run| files.disk.remove(&Run::format_name(run.number())))?;
    segments
        .iter()
        .try_for_each(|&segment| files.remove(segment))
}
