//! The in-memory state of a working tree, which one command at a time holds.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{AtFlags, StatxFlags, Timespec, Timestamps, UTIME_NOW};
use weir_format::{FileState, Id, validate_branch};
use weir_history::Change;
use weir_os::files::sync_directory;

use crate::disk::{DirectoryCursor, FileStat, Fingerprint, Timestamp};
use crate::error::IoContext;
use crate::flush::UnsyncedPaths;
use crate::index::{Index, IndexEntry, IndexFile};
use crate::journal::{Journal, JournalFile, TreeState};
use crate::scan::{Scanner, Watcher};
use crate::update::remove_abandoned_staging_directory;
use crate::{Context, Error, Result};

/// Where the state lives, relative to the root.
pub const STATE_DIRECTORY: &str = ".weir/worktree";
/// `STATX_MNT_ID_UNIQUE` (Linux 6.8): a mount id that is never reused.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);

/// The content that files had at a fingerprint, by path.
pub type Observations = HashMap<Vec<u8>, (FileState, Fingerprint)>;

pub struct OpenTree {
    pub root_path: PathBuf,
    pub root: Arc<File>,
    state_directory: File,
    pub journal: Journal,
    journal_file: JournalFile,
    pub index: Index,
    pub index_file: IndexFile,
    pub watcher: Watcher,
    /// Files that a status hashed or a merge wrote and that differ from the index, so that they are not read again.
    pub modified_files: Observations,
    /// The paths of the journal's transitions.
    pub unsynced_paths: UnsyncedPaths,
    /// Whether a flush has taken paths from `unsynced_paths` and has not finished.
    pub is_flushing: bool,
    /// When the agent last had no uncommitted change to a tracked file, as far as is known.
    pub clean_time: Option<Timestamp>,
    /// Whether the journal has no unfinished transition, and the files and the index agree with it.
    pub is_recovered: bool,
    /// Whether a journal write failed or a command panicked, so that the state must be read from disk again.
    pub is_stale: bool,
}

impl OpenTree {
    /// Creates the state directory atomically and durably.
    pub fn create(root_path: &Path, branch: &str) -> Result<()> {
        validate_branch(branch)?;
        let state_path = root_path.join(STATE_DIRECTORY);
        if state_path.exists() {
            return Err(Error::AlreadyExists(root_path.to_owned()));
        }
        let state = TreeState {
            branch: branch.to_owned(),
            ..TreeState::default()
        };
        let temporary_path = state_path.with_extension("new");
        let create_files = || {
            fs::create_dir_all(&temporary_path)?;
            JournalFile::create(
                &temporary_path,
                &Journal {
                    state,
                    ..Journal::default()
                },
            )?;
            sync_directory(&temporary_path)?;
            fs::rename(&temporary_path, &state_path)?;
            state_path
                .ancestors()
                .skip(1)
                .take(2)
                .try_for_each(sync_directory)
        };
        create_files().in_operation("create", state_path.as_os_str().as_bytes())
    }

    pub fn open(root_path: &Path, should_watch: bool) -> Result<Self> {
        let state_path = root_path.join(STATE_DIRECTORY);
        let state_path_bytes = state_path.as_os_str().as_bytes();
        let state_directory = match File::open(&state_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(Error::NotAWorkingTree(root_path.to_owned()));
            }
            result => result.in_operation("open", state_path_bytes)?,
        };
        let (journal_file, journal) = JournalFile::open(&state_path)
            .in_operation("read the journal in", state_path_bytes)?
            .ok_or_else(|| Error::DamagedState(state_path.clone()))?;
        remove_abandoned_staging_directory(root_path);
        let (index_file, index) = IndexFile::load(&state_path);
        Ok(Self {
            root_path: root_path.to_owned(),
            root: Arc::new(
                File::open(root_path).in_operation("open", root_path.as_os_str().as_bytes())?,
            ),
            state_directory,
            unsynced_paths: UnsyncedPaths::default(),
            journal,
            journal_file,
            index,
            index_file,
            watcher: Watcher::new(should_watch),
            modified_files: Observations::new(),
            is_flushing: false,
            clean_time: None,
            is_recovered: false,
            is_stale: false,
        })
    }

    /// Reads the state again if it is stale, or if the directory at the root path was replaced.
    pub fn reopen_if_needed(&mut self, should_watch: bool) -> Result<()> {
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let current_identity = fs::metadata(self.root_path.join(STATE_DIRECTORY))
            .map(get_identity)
            .ok();
        if self.is_stale
            || current_identity != self.state_directory.metadata().map(get_identity).ok()
        {
            *self = Self::open(&self.root_path, should_watch)?;
        }
        Ok(())
    }

    pub fn state(&self) -> &TreeState {
        &self.journal.state
    }

    pub fn create_cursor(&self) -> DirectoryCursor<'_> {
        DirectoryCursor::new(self.root.as_fd())
    }

    /// Returns a scanner, and the watcher that can narrow its scan.
    pub fn create_scanner(&mut self) -> (Scanner<'_>, &mut Watcher) {
        (
            Scanner {
                root: self.root.as_fd(),
                index: &self.index,
                should_stop: None,
            },
            &mut self.watcher,
        )
    }

    /// Writes the journal without an fsync.
    pub fn save_journal(&mut self) -> Result<()> {
        let result = self.journal_file.write(&self.journal);
        self.check_journal_write(result)
    }

    /// Returns after the journal is fsynced.
    pub fn save_journal_durably(&mut self) -> Result<()> {
        self.save_journal()?;
        self.sync_saved_journal()
    }

    /// Fsyncs what [`Self::save_journal`] has just written.
    pub fn sync_saved_journal(&mut self) -> Result<()> {
        let result = self.journal_file.sync_written();
        self.check_journal_write(result)
    }

    /// Fsyncs the journal as it was opened, since its writer may have been killed before its own fsync.
    pub fn sync_opened_journal(&mut self) -> Result<()> {
        let result = self.journal_file.sync_retained();
        self.check_journal_write(result)
    }

    fn check_journal_write(&mut self, result: std::io::Result<()>) -> Result<()> {
        self.is_stale |= result.is_err();
        result.in_operation("write the journal in", STATE_DIRECTORY.as_bytes())
    }

    /// Reads the clock that the file system stamps files with, which on a network file system is the server's.
    pub fn read_clock(&self) -> Result<Timestamp> {
        let now = Timespec {
            tv_sec: 0,
            tv_nsec: UTIME_NOW,
        };
        rustix::fs::futimens(
            &self.state_directory,
            &Timestamps {
                last_access: now,
                last_modification: now,
            },
        )
        .and_then(|()| rustix::fs::fstat(&self.state_directory))
        .map(|stat| FileStat::from(stat).changed)
        .in_operation("set the time of", STATE_DIRECTORY.as_bytes())
    }

    /// Returns a number that changes whenever unsynced writes may have been lost: at each boot and each mount.
    pub fn read_cache_epoch(&self) -> u64 {
        let mask = StatxFlags::MNT_ID | UNIQUE_MOUNT_ID;
        let mount_id = rustix::fs::statx(&*self.root, "", AtFlags::EMPTY_PATH, mask)
            .map_or(0, |stat| stat.stx_mnt_id);
        #[cfg(test)]
        let mount_id = mount_id + crate::tests::faults::get_boot_count();
        // Without a boot id, every process must assume a reboot.
        let boot_id = fs::read("/proc/sys/kernel/random/boot_id")
            .unwrap_or_else(|_| format!("{:?}", std::time::SystemTime::now()).into_bytes());
        xxhash_rust::xxh3::xxh3_64_with_seed(&boot_id, mount_id)
    }

    /// Makes the index list the tree of the checked-out manifest, whatever it listed before.
    pub fn catch_up_index(&mut self, context: Context<'_>) -> Result<()> {
        let id = self.state().id;
        if self.index.manifest() == id {
            return Ok(());
        }
        let tree = context.history.load_tree(id)?;
        let indexed_tree = context
            .history
            .load_tree(self.index.manifest())
            .unwrap_or_else(|_| {
                self.index = Index::default();
                self.index_file = IndexFile::new(&self.root_path.join(STATE_DIRECTORY));
                Default::default()
            });
        self.move_index(
            id,
            indexed_tree.diff(&tree).iter().map(|change| (change, None)),
        );
        Ok(())
    }

    /// Applies `changes`, which lead to the manifest `id`, to the index.
    pub fn move_index<'a>(
        &mut self,
        id: Option<Id>,
        changes: impl Iterator<Item = (&'a Change, Option<Fingerprint>)>,
    ) {
        for (change, fingerprint) in changes {
            // An ignored directory has no watch until it gets a tracked file and is scanned.
            let new_directory = change
                .new
                .and_then(|_| self.index.find_untracked_ancestor(&change.path));
            self.watcher
                .mark_dirty(new_directory.unwrap_or(&change.path));
            let entry = change.new.map(|file| IndexEntry { file, fingerprint });
            self.index.set(&change.path, entry);
        }
        self.index.set_manifest(id);
    }
}
