//! The working tree's only irreplaceable state: what is checked out, and which updates may not be on disk yet.

mod encoding;
mod file;
mod record;

use std::collections::BTreeMap;
use std::io;
use std::os::fd::BorrowedFd;
use std::path::Path;

use weir_format::{FileState, Record};
use weir_history::Change;

pub(crate) use self::encoding::{read_optional_id, write_optional_id};
use self::file::JournalFile;
use self::record::JournalRecord;
pub use self::record::{PendingMerge, TreeState};
pub(crate) use self::record::{Phase, ReplacedPaths, Transition, WriteProgress};
use crate::disk::{CacheIdentity, Timestamp};
use crate::error::IoContext;
use crate::state_directory::{STATE_DIRECTORY, UpdateTag};
use crate::system::System;
use crate::{Error, Result};

/// What must happen before the next command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Readiness {
    /// Nothing: no transition is unfinished, and the files and the index agree with the journal.
    Ready,
    /// A transition of this process is unfinished.
    NeedsRecovery,
    /// The journal was just opened, or a sync failed, so the files of every transition may be damaged.
    NeedsVerification,
    /// A write failed or a command panicked, so the tree must be opened again.
    Stale,
}

/// What a recovery has learned about the files.
#[derive(Default)]
pub(crate) struct Findings {
    /// What it leaves at the paths that differ from their target.
    pub edits: Vec<(Vec<u8>, Option<FileState>)>,
    /// Those of `edits` that may be damage.
    pub ambiguous_files: Vec<(Vec<u8>, Option<FileState>)>,
    /// How many files its report lists, if it wrote one.
    pub repaired_file_count: Option<usize>,
}

/// The journal in memory and on disk. Every change of either goes through its methods.
pub(crate) struct Journal {
    record: JournalRecord,
    file: JournalFile,
    readiness: Readiness,
}

impl Journal {
    /// Creates the journal of an empty tree in `directory`, durably apart from the directory's entries.
    pub(crate) fn create(directory: &Path, state: TreeState) -> io::Result<()> {
        let record = JournalRecord {
            state,
            ..JournalRecord::default()
        };
        JournalFile::create(directory, &record)
    }

    pub(crate) fn open(
        directory: &Path,
        is_read_only: bool,
        system: &'static dyn System,
    ) -> Result<Self> {
        let (file, record) = JournalFile::open(directory, is_read_only, system)
            .at_path("read the journal in", directory)?
            .ok_or_else(|| Error::DamagedState(directory.to_owned()))?;
        Ok(Self {
            record,
            file,
            readiness: Readiness::NeedsVerification,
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

    pub(crate) fn last_transition(&self) -> &Transition {
        self.record
            .transitions
            .last()
            .expect("the journal has a transition")
    }

    pub(crate) fn phase(&self) -> &Phase {
        &self.record.phase
    }

    pub(crate) fn get_unfinished_update_tag(&self) -> Option<UpdateTag> {
        match self.record.transitions.last()?.progress {
            WriteProgress::Writing { tag } => Some(tag),
            _ => None,
        }
    }

    pub(crate) fn cache_identity(&self) -> CacheIdentity {
        self.record.cache_identity
    }

    pub(crate) fn has_failed_sync(&self) -> bool {
        self.record.has_failed_sync
    }

    /// What a recovery found at the paths where it could not tell damage from an edit.
    pub(crate) fn ambiguous_files(&self) -> &BTreeMap<Vec<u8>, Option<FileState>> {
        &self.record.ambiguous_files
    }

    /// Returns one of the journal's files.
    pub(crate) fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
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

    /// Durably adds `files` to [`Self::ambiguous_files`].
    pub(crate) fn record_ambiguous_files(
        &mut self,
        files: impl IntoIterator<Item = (Vec<u8>, Option<FileState>)>,
    ) -> Result<()> {
        self.record.ambiguous_files.extend(files);
        self.save_durably()
    }

    /// Durably removes `paths` from [`Self::ambiguous_files`].
    pub(crate) fn remove_ambiguous_files<'a>(
        &mut self,
        paths: impl Iterator<Item = &'a [u8]>,
    ) -> Result<()> {
        for path in paths {
            self.record.ambiguous_files.remove(path);
        }
        self.save_durably()
    }

    /// Durably forgets the checked-out manifest and every transition. The tree must then be opened again.
    pub(crate) fn clear_state(&mut self) -> Result<()> {
        self.record = JournalRecord {
            state: TreeState::new(None, self.record.state.branch.clone()),
            ..JournalRecord::default()
        };
        self.save_durably()?;
        self.mark_stale();
        Ok(())
    }

    /// Durably records `transition`, which leads to `state`, before any file changes.
    /// From here until [`Self::finish_transition`], an early return leaves the rest to the next command's recovery.
    pub(crate) fn begin_transition(
        &mut self,
        state: TreeState,
        transition: Transition,
        make_phase: fn(TreeState) -> Phase,
    ) -> Result<()> {
        let conflict_records = self.record.conflict_records.clone();
        self.write_transition(state, transition, make_phase)?;
        let result = self.sync_saved();
        if result.is_err() {
            // The command fails, so a recovery must not find the transition in the page cache and carry it out.
            self.drop_unfinished_transition();
            self.record.conflict_records = conflict_records;
            if self.file.write(&self.record).is_err() {
                return result.map_err(|error| Error::UpdateIncomplete(Box::new(error)));
            }
        }
        result
    }

    /// As [`Self::begin_transition`], but the caller must call [`Self::sync_saved`].
    pub(crate) fn write_transition(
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
        self.save()
    }

    /// Notes that all files of the last transition were written by `end_time`. A later write saves that.
    pub(crate) fn end_transition(&mut self, end_time: Timestamp) {
        self.get_last_transition().progress = WriteProgress::Finished { end_time };
        self.leave_phase();
    }

    /// Records the end of the last transition, without an fsync. `is_confirmed` selects the ambiguous files that it
    /// has committed or overwritten.
    pub(crate) fn finish_transition(
        &mut self,
        end_time: Timestamp,
        is_confirmed: impl Fn(&[u8]) -> bool,
    ) -> Result<()> {
        if let Phase::Committing { .. } = self.record.phase {
            self.record.repaired_file_count = 0;
        }
        self.end_transition(end_time);
        self.record
            .ambiguous_files
            .retain(|path, _| !is_confirmed(path));
        self.save()?;
        self.readiness = Readiness::Ready;
        Ok(())
    }

    /// Describes the last transition, which listed every path, by the diff to its manifest, which is now stored.
    pub(crate) fn compact_transition(&mut self, overrides: Vec<Change>) {
        let id = self.record.state.id;
        let transition = self.get_last_transition();
        transition.to = id;
        transition.overrides = overrides;
    }

    /// Durably records that the files at `paths` are about to be replaced, so that their absence is no deletion.
    pub(crate) fn record_replacements<'a>(
        &mut self,
        paths: impl Iterator<Item = &'a [u8]>,
    ) -> Result<()> {
        self.get_last_transition().replaced_paths.extend(paths);
        self.save_durably()
    }

    /// Makes the next command compare the files of all transitions with the device.
    pub(crate) fn request_verification(&mut self) {
        if self.readiness != Readiness::Stale {
            self.readiness = Readiness::NeedsVerification;
        }
    }

    /// Durably records a failed writeback, after which the next command writes the files again.
    pub(crate) fn record_failed_sync(&mut self) -> Result<()> {
        self.request_verification();
        self.record.has_failed_sync = true;
        self.save_durably()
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

    /// Abandons the unfinished transition, whose manifest is not stored. One that has written files must be undone.
    pub(crate) fn cancel_transition(&mut self) -> Result<()> {
        let id = self.record.state.id;
        if self.get_last_transition().to != id {
            return self.begin_undo();
        }
        self.drop_unfinished_transition();
        Ok(())
    }

    fn drop_unfinished_transition(&mut self) {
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

    /// Notes what a recovery found. Its next write saves that.
    pub(crate) fn add_findings(&mut self, findings: Findings) {
        if let Some(count) = findings.repaired_file_count {
            self.record.repaired_file_count = count;
        }
        if !findings.edits.is_empty() {
            self.get_last_transition().edits.extend(findings.edits);
        }
        self.record.ambiguous_files.extend(findings.ambiguous_files);
    }

    /// Durably records that a recovery of the transitions from `start_index` replaces the files at `paths`.
    pub(crate) fn begin_repairs<'a>(
        &mut self,
        start_index: usize,
        paths: impl Iterator<Item = &'a [u8]>,
    ) -> Result<()> {
        if self.record.transitions.is_empty() {
            return Ok(());
        }
        for transition in &mut self.record.transitions[start_index..] {
            transition.progress = WriteProgress::Repairing;
        }
        self.record_replacements(paths)
    }

    /// Durably records that the files have agreed with the journal since `end_time`, in the cache with `identity`.
    pub(crate) fn finish_recovery(
        &mut self,
        identity: CacheIdentity,
        end_time: Timestamp,
    ) -> Result<()> {
        for transition in &mut self.record.transitions {
            if transition.progress.get_end_time().is_none() {
                transition.progress = WriteProgress::Finished { end_time };
            }
        }
        self.skip_recovery(identity);
        self.save_durably()
    }

    /// Notes that no file needs a recovery, and that later writes go to the cache with `identity`.
    pub(crate) fn skip_recovery(&mut self, identity: CacheIdentity) {
        self.leave_phase();
        self.record.cache_identity = identity;
        self.record.has_failed_sync = false;
        self.readiness = Readiness::Ready;
    }

    fn leave_phase(&mut self) {
        self.record.phase = Phase::Finished;
        if self.record.state.merge.is_none() {
            self.record.conflict_records.clear();
        }
    }

    fn get_last_transition(&mut self) -> &mut Transition {
        let transition = self.record.transitions.last_mut();
        transition.expect("the journal has a transition")
    }

    /// Writes the journal without an fsync.
    pub(crate) fn save(&mut self) -> Result<()> {
        // After a failed write the record may describe a transition that the disk lacks.
        let result = match self.readiness {
            Readiness::Stale => Err(io::Error::other("an earlier write failed")),
            _ => self.file.write(&self.record),
        };
        self.check_write(result)
    }

    fn save_durably(&mut self) -> Result<()> {
        self.save()?;
        self.sync_saved()
    }

    /// Fsyncs what [`Self::save`] has just written.
    pub(crate) fn sync_saved(&mut self) -> Result<()> {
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
