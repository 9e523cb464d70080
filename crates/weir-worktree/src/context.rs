//! What every command borrows from its caller.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_format::path::is_within;
use weir_format::{Id, ManifestHeader};
use weir_history::{History, RecordSink};

use crate::{Caller, Error, GitState, Result, Warning, WarningKind};

/// How many files are processed between two progress reports.
const PROGRESS_INTERVAL: u64 = 256;

/// The repository of a working tree, and where a command reports progress.
#[derive(Clone, Copy)]
pub struct TreeContext<'a> {
    /// Reads manifests and blobs.
    pub history: &'a History,
    /// Receives the artifacts of commits and merges.
    pub sink: &'a dyn RecordSink,
    /// The process that asked for the command, if it is not this one.
    pub caller: Option<&'a Caller>,
    /// Paths at which the caller sees other files than this process. A command that would use one fails.
    pub foreign_paths: &'a [Vec<u8>],
    /// Those of `foreign_paths` at which the caller sees the same files, and may only read them.
    pub read_only_paths: &'a [Vec<u8>],
    /// The state of the tree's `.git`, if weir made it.
    pub git: Option<&'a GitState<'a>>,
    /// Returns whether a branch is protected.
    pub is_protected: &'a (dyn Fn(&str) -> bool + Sync),
    /// Returns whether this tree made the checked-out commit, whose id it gets.
    pub is_own_commit: &'a (dyn Fn(Id) -> bool + Sync),
    /// Returns the tree's own landings that a new child of this commit continues.
    pub list_continued_landings: &'a (dyn Fn(&weir_format::Manifest) -> Vec<Id> + Sync),
    /// Called from any thread with the finished and the total file count of a long step.
    pub progress: Option<&'a (dyn Fn(u64, u64) + Sync)>,
    /// Receives each warning of a command that lists or commits changes. The caller must tell the user.
    pub warnings: Option<&'a (dyn Fn(Warning) + Sync)>,
    /// Receives what the update of the tree's `.git` needs to know of the files.
    pub written_files: Option<&'a Mutex<weir_gitdir::WrittenFiles>>,
    /// Receives a move before its files are written, so that the update of `.git` can start.
    pub announce_move: Option<&'a (dyn Fn(weir_gitdir::TreeMove) + Sync)>,
    /// Receives the duration of each stage.
    pub timings: Option<&'a StageTimings>,
}

/// The time that commands spent in each of their stages. docs/reference/working-tree.md lists the stages.
#[derive(Debug, Default)]
pub struct StageTimings(Mutex<BTreeMap<&'static str, Duration>>);

impl StageTimings {
    /// Returns each stage that ran, with its total duration.
    pub fn list_stages(&self) -> BTreeMap<&'static str, Duration> {
        self.0.lock().clone()
    }

    /// Adds `duration` to the total of `stage`.
    pub fn add_duration(&self, stage: &'static str, duration: Duration) {
        *self.0.lock().entry(stage).or_default() += duration;
    }
}

impl<'a> TreeContext<'a> {
    /// Returns the context of a command of this process that reports nothing.
    pub fn new(history: &'a History, sink: &'a dyn RecordSink) -> Self {
        Self {
            history,
            sink,
            caller: None,
            foreign_paths: &[],
            read_only_paths: &[],
            git: None,
            is_protected: &|_| false,
            is_own_commit: &|_| false,
            list_continued_landings: &|_| Vec::new(),
            progress: None,
            warnings: None,
            written_files: None,
            announce_move: None,
            timings: None,
        }
    }

    /// Fails if `path` is at or below one of [`Self::foreign_paths`].
    pub(crate) fn check_is_shared(&self, path: &[u8]) -> Result<()> {
        match self
            .foreign_paths
            .iter()
            .find(|foreign_path| is_within(path, foreign_path))
        {
            Some(foreign_path) => Err(Error::ForeignPath(foreign_path.clone())),
            None => Ok(()),
        }
    }

    /// Whether git takes `path` to be unchanged, whatever the working tree has.
    pub(crate) fn is_hidden_by_git(&self, path: &[u8]) -> bool {
        self.git
            .is_some_and(|git| git.hidden_paths.contains_key(path))
    }

    /// Records in a new commit on a protected branch which work it continues, which the leader cannot tell if its parent is a tip.
    pub(crate) fn mark_continuation(&self, header: &mut ManifestHeader) -> Result<()> {
        if !(self.is_protected)(&header.branch) {
            return Ok(());
        }
        for parent_id in header.parents.clone() {
            let parent = self.history.read_manifest(parent_id)?;
            header.set_continuation(parent.header(), (self.is_own_commit)(parent_id));
            if parent.header().branch == header.branch {
                header.set_continued_landings(&(self.list_continued_landings)(&parent));
            }
        }
        Ok(())
    }

    pub(crate) fn warn(&self, kind: WarningKind, path: &[u8]) {
        if let Some(report_warning) = self.warnings {
            report_warning(Warning {
                kind,
                path: path.to_vec(),
            });
        }
    }

    /// Runs `operation`, and adds its duration to `stage`.
    pub fn measure<T>(&self, stage: &'static str, operation: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        let result = operation();
        if let Some(timings) = self.timings {
            timings.add_duration(stage, start_time.elapsed());
        }
        result
    }

    /// Returns a function to call once for each of `total_count` files.
    pub(crate) fn start_progress(&self, total_count: usize) -> impl Fn() + Sync {
        let finished_count = AtomicU64::new(0);
        let progress = self.progress;
        move || {
            if let Some(progress) = progress {
                let count = finished_count.fetch_add(1, Ordering::Relaxed) + 1;
                if count.is_multiple_of(PROGRESS_INTERVAL) {
                    progress(count, total_count as u64);
                }
            }
        }
    }
}
