//! The working tree's only irreplaceable state: what is checked out, and which updates may not be on disk yet.

mod encoding;
mod file;
mod record;

use std::io;
use std::path::Path;

use weir_format::{FileState, Record};

pub(crate) use self::encoding::{read_optional_id, write_optional_id};
use self::file::JournalFile;
use self::record::JournalRecord;
pub use self::record::{PendingMerge, TreeState};
pub(crate) use self::record::{Phase, ReplacedPaths, Transition};
use crate::error::IoContext;
use crate::state_directory::STATE_DIRECTORY;
use crate::system::System;
use crate::{Error, Result};

/// What must happen before the next command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Readiness {
    /// Nothing: no transition is unfinished, and the files and the index agree with the journal.
    Ready,
    /// The journal was just opened, or a transition is unfinished.
    NeedsRecovery,
    /// A write failed or a command panicked, so the tree must be opened again.
    Stale,
}

/// The journal in memory and on disk. Every change of either goes through its methods.
pub(crate) struct Journal {
    record: JournalRecord,
    file: JournalFile,
    readiness: Readiness,
}

impl Journal {
    /// Creates the journal of an empty tree in `directory`, durably apart from the directory's entries.
    pub(crate) fn create(directory: &Path, branch: &str) -> io::Result<()> {
        let mut record = JournalRecord::default();
        branch.clone_into(&mut record.state.branch);
        JournalFile::create(directory, &record)
    }

    pub(crate) fn open(directory: &Path, system: &'static dyn System) -> Result<Self> {
        let (file, record) = JournalFile::open(directory, system)
            .at_path("read the journal in", directory)?
            .ok_or_else(|| Error::DamagedState(directory.to_owned()))?;
        Ok(Self {
            record,
            file,
            readiness: Readiness::NeedsRecovery,
        })
    }

    pub(crate) fn readiness(&self) -> Readiness {
        self.readiness
    }

    /// The state after the last transition.
    pub(crate) fn state(&self) -> &TreeState {
        &self.record.state
    }

    /// The transitions whose files may be unsynced, oldest first.
    pub(crate) fn transitions(&self) -> &[Transition] {
        &self.record.transitions
    }

    pub(crate) fn phase(&self) -> &Phase {
        &self.record.phase
    }

    pub(crate) fn cache_epoch(&self) -> u64 {
        self.record.cache_epoch
    }

    pub(crate) fn repaired_file_count(&self) -> usize {
        self.record.repaired_file_count
    }

    /// The conflicted files that the pending merge wrote, which the repository lacks.
    pub(crate) fn conflict_records(&self) -> &[Record] {
        &self.record.conflict_records
    }

    pub(crate) fn mark_stale(&mut self) {
        self.readiness = Readiness::Stale;
    }

    /// Durably applies a change of the state that changes no file.
    pub(crate) fn update_state(&mut self, update: impl FnOnce(&mut TreeState)) -> Result<()> {
        assert_eq!(self.readiness, Readiness::Ready);
        update(&mut self.record.state);
        self.save_durably()
    }

    /// Durably records `transition`, which leads to `state`, before any file changes.
    /// From here until [`Self::finish_transition`], an early return leaves the rest to the next command's recovery.
    pub(crate) fn begin_transition(
        &mut self,
        state: TreeState,
        transition: Transition,
        make_phase: fn(TreeState) -> Phase,
    ) -> Result<()> {
        assert_eq!(self.readiness, Readiness::Ready);
        self.readiness = Readiness::NeedsRecovery;
        self.record
            .conflict_records
            .clone_from(&transition.conflict_records);
        self.record.transitions.push(transition);
        self.record.phase = make_phase(std::mem::replace(&mut self.record.state, state));
        self.save_durably()
    }

    /// Records the end of the last transition, without an fsync.
    pub(crate) fn finish_transition(&mut self) -> Result<()> {
        if let Phase::Committing { .. } = self.record.phase {
            self.record.repaired_file_count = 0;
        }
        self.record.phase = Phase::Finished;
        if self.record.state.merge.is_none() {
            self.record.conflict_records.clear();
        }
        self.save()?;
        self.readiness = Readiness::Ready;
        Ok(())
    }

    /// Durably replaces the unfinished update with its reverse.
    pub(crate) fn begin_undo(&mut self) -> Result<()> {
        let phase = std::mem::replace(&mut self.record.phase, Phase::Undoing);
        let Phase::Updating { previous } = phase else {
            panic!("only an unfinished update can be undone, and the phase is {phase:?}");
        };
        self.record.state = previous;
        self.get_last_transition().reverse();
        self.save_durably()
    }

    /// Forgets the unfinished transition, which has had no effect.
    pub(crate) fn drop_unfinished_transition(&mut self) {
        if let Phase::Committing { previous } | Phase::Updating { previous } =
            std::mem::take(&mut self.record.phase)
        {
            self.record.state = previous;
            self.record.transitions.pop();
        }
    }

    /// Drops the oldest `count` transitions, whose files are durable. The write is fsynced: otherwise a torn write
    /// hours later could bring them back, and a recovery would question the deletions that the agent made since.
    pub(crate) fn drop_synced_transitions(&mut self, count: usize) -> Result<()> {
        self.record.transitions.drain(..count);
        self.save_durably()
    }

    /// Durably records what the agent left at some paths of the transitions, so that a recovery keeps it.
    pub(crate) fn record_edits(
        &mut self,
        edits: impl Iterator<Item = (Vec<u8>, Option<FileState>)>,
    ) -> Result<()> {
        self.get_last_transition().edits.extend(edits);
        self.save_durably()
    }

    /// Fsyncs the journal as it was opened, since its writer may have been killed before its own fsync.
    pub(crate) fn begin_recovery(&mut self) -> Result<()> {
        let result = self.file.sync_retained();
        self.check_write(result)
    }

    /// Durably records that a recovery replaces the files at `paths`, and how many files its report lists.
    pub(crate) fn begin_repairs<'a>(
        &mut self,
        paths: impl Iterator<Item = &'a [u8]>,
        repaired_file_count: usize,
    ) -> Result<()> {
        self.record.repaired_file_count = repaired_file_count;
        self.get_last_transition().replaced_paths.extend(paths);
        self.save_durably()
    }

    /// Records that the files agree with the journal, and are in the page cache of `cache_epoch`.
    pub(crate) fn finish_recovery(&mut self, cache_epoch: u64, needs_save: bool) -> Result<()> {
        self.record.phase = Phase::Finished;
        self.record.cache_epoch = cache_epoch;
        if needs_save {
            self.save()?;
        }
        self.readiness = Readiness::Ready;
        Ok(())
    }

    fn get_last_transition(&mut self) -> &mut Transition {
        let transition = self.record.transitions.last_mut();
        transition.expect("the journal has a transition")
    }

    /// Writes the journal without an fsync.
    pub(crate) fn save(&mut self) -> Result<()> {
        let result = self.file.write(&self.record);
        self.check_write(result)
    }

    fn save_durably(&mut self) -> Result<()> {
        self.save()?;
        let result = self.file.sync_written();
        self.check_write(result)
    }

    fn check_write(&mut self, result: io::Result<()>) -> Result<()> {
        if result.is_err() {
            self.mark_stale();
        }
        result.in_operation("write the journal in", STATE_DIRECTORY.as_bytes())
    }
}
