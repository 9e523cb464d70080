//! The components of an open working tree, which one command at a time holds.

use std::path::Path;
use std::sync::Arc;

use weir_format::{Id, validate_branch};
use weir_history::{Change, History};

use crate::Caller;
use crate::disk::{Disk, FileSystem, Fingerprint};
use crate::flush::UnsyncedFiles;
use crate::git::{protect_metadata_directory, query_config, read_global_excludes};
use crate::index::{Index, StatCache};
use crate::journal::{Journal, Phase, Readiness, TreeState};
use crate::mount::{MountedFiles, is_mounted_tree, read_monotonic_time};
use crate::scan::{
    ChangeDetector, GlobalExcludes, IgnoreExceptions, Scanner, create_change_detector,
};
use crate::state_directory::StateDirectory;
use crate::system::System;
use crate::tree_kind::{PlainFiles, TreeKind};
use crate::update::remove_abandoned_staging_directory;
use crate::{Error, Options, Result, TreeContext};

pub(crate) struct OpenTree {
    options: Options,
    pub(crate) kind: Arc<dyn TreeKind>,
    pub(crate) disk: Arc<Disk>,
    pub(crate) state_directory: StateDirectory,
    pub(crate) journal: Journal,
    pub(crate) cache: StatCache,
    pub(crate) detector: Box<dyn ChangeDetector>,
    pub exceptions: IgnoreExceptions,
    /// Those of the last caller, which background scans also use.
    global_excludes: GlobalExcludes,
    /// Whether the last recovery finished an abort, whose command failed and is likely to be repeated.
    pub(crate) has_recovered_abort: bool,
    pub(crate) unsynced_files: UnsyncedFiles,
    /// When the running command began, by [`read_monotonic_time`].
    pub(crate) command_start_time: u64,
    /// Where git saw the root in its last query of the fsmonitor hook.
    pub(crate) git_root_path: Option<Vec<u8>>,
}

impl OpenTree {
    /// Makes `root_path` a working tree with nothing checked out.
    pub(crate) fn create(root_path: &Path, branch: &str) -> Result<()> {
        validate_branch(branch)?;
        let state = TreeState::new(None, branch.to_owned());
        StateDirectory::create(root_path, |path| Journal::create(path, state))
    }

    pub(crate) fn recreate(root_path: &Path, journal_directory: &Path) -> Result<()> {
        let state = Journal::open(journal_directory, true, &crate::system::Linux)?
            .state()
            .clone();
        StateDirectory::create(root_path, |path| Journal::create(path, state))
    }

    pub(crate) fn open(
        root_path: &Path,
        options: Options,
        system: &'static dyn System,
    ) -> Result<Self> {
        let mut state_directory = StateDirectory::open(root_path, system)?;
        state_directory.is_read_only = options.is_read_only;
        let journal = Journal::open(&state_directory.path, options.is_read_only, system)?;
        let is_mounted = is_mounted_tree(root_path)?;
        let (kind, detector): (Arc<dyn TreeKind>, _) = if is_mounted {
            let files = MountedFiles::connect(root_path)?;
            let detector = files.create_detector();
            (Arc::new(files), detector)
        } else {
            (
                Arc::new(PlainFiles),
                create_change_detector(options.background, system),
            )
        };
        // A server that answers has mounted the root.
        let mut disk = Disk::open(root_path, system)?;
        if is_mounted {
            disk.file_system = FileSystem::MountedTree;
        }
        disk.examine_upper_layer(journal.as_fd());
        if !options.is_read_only {
            remove_abandoned_staging_directory(root_path);
            if let Err(error) = protect_metadata_directory(root_path) {
                tracing::warn!(%error, "`git clean` may delete .weir");
            }
        }
        let mut exceptions = IgnoreExceptions::load(&state_directory.path)?;
        exceptions.is_read_only = options.is_read_only;
        Ok(Self {
            options,
            kind,
            disk: Arc::new(disk),
            journal,
            cache: StatCache::load((!is_mounted).then_some(&state_directory.path)),
            detector,
            exceptions,
            global_excludes: GlobalExcludes::default(),
            has_recovered_abort: false,
            unsynced_files: UnsyncedFiles::default(),
            command_start_time: 0,
            git_root_path: None,
            state_directory,
        })
    }

    /// Makes the tree ready for a command: reads the state again if it is stale or its directory was replaced, and
    /// finishes whatever a failure interrupted.
    pub(crate) fn prepare(&mut self, context: TreeContext<'_>) -> Result<()> {
        let start_time = read_monotonic_time();
        if self.journal.readiness() == Readiness::Stale
            || self.kind.is_disconnected()
            || self.state_directory.is_replaced()?
            // This handle would use the directory that the mount covers.
            || (self.disk.file_system != FileSystem::MountedTree
                && is_mounted_tree(&self.disk.root_path)?)
        {
            *self = Self::open(&self.disk.root_path, self.options, self.disk.system)?;
        }
        self.command_start_time = start_time;
        if self.journal.readiness() != Readiness::Ready && self.options.is_read_only {
            if *self.journal.phase() != Phase::Finished {
                let cause = Error::from_io(
                    "finish the update of",
                    b".",
                    std::io::ErrorKind::ReadOnlyFilesystem,
                );
                return Err(Error::UpdateIncomplete(Box::new(cause)));
            }
            self.catch_up_index(context.history)?;
            self.journal.skip_recovery(self.journal.cache_identity());
        } else if self.journal.readiness() != Readiness::Ready {
            Arc::clone(&self.kind).recover(self, context)?;
        }
        Ok(())
    }

    pub(crate) fn state(&self) -> &TreeState {
        self.journal.state()
    }

    /// Returns whether the repository has the checked-out manifest, if there is one.
    pub(crate) fn is_manifest_stored(&self, context: TreeContext<'_>) -> Result<bool> {
        let Some(id) = self.state().id else {
            return Ok(true);
        };
        let repository = context.history.repository();
        if repository.get_graph_node(id)?.is_some() {
            return Ok(true);
        }
        // The manifest may still be on its way to the disk, if the command that wrote it timed out.
        context.sink.flush()?;
        Ok(repository.get_graph_node(id)?.is_some())
    }

    /// Makes scans apply the global excludes of the caller of `context`.
    pub(crate) fn load_global_excludes(&mut self, context: TreeContext<'_>) -> Result<()> {
        let excludes = match context.caller {
            Some(Caller {
                global_excludes: Some(text),
                ignores_case: ignores_case @ Some(_),
                ..
            }) => GlobalExcludes::new(Some(vec![text.clone()]), *ignores_case),
            caller => query_config(&self.disk.root_path, |config| {
                read_global_excludes(config, caller)
            })?,
        };
        if excludes != self.global_excludes {
            self.global_excludes = excludes;
            self.detector.mark_dirty(b"");
        }
        Ok(())
    }

    /// Returns a scanner, and the detector that can narrow its scan.
    pub(crate) fn create_scanner(&mut self) -> (Scanner<'_>, &mut dyn ChangeDetector) {
        let scanner = Scanner {
            disk: &self.disk,
            index: self.cache.index(),
            global_excludes: &self.global_excludes,
            should_stop: None,
        };
        (scanner, &mut *self.detector)
    }

    /// Makes the index list the tree of the checked-out manifest, whatever it listed before.
    pub(crate) fn catch_up_index(&mut self, history: &History) -> Result<()> {
        let id = self.state().id;
        if self.disk.file_system == FileSystem::MountedTree
            && self.cache.index().manifest().is_none()
        {
            self.cache
                .replace_index(Index::from_tree(history.load_tree(id)?));
            self.detector.mark_dirty(b"");
        }
        let changes = self.cache.list_changes_to(history, id)?;
        self.move_index(id, changes.iter().map(|change| (change, None)));
        Ok(())
    }

    /// Applies `changes`, which lead to the manifest `id`, to the index.
    pub(crate) fn move_index<'a>(
        &mut self,
        id: Option<Id>,
        changes: impl Iterator<Item = (&'a Change, Option<Fingerprint>)>,
    ) {
        self.cache
            .apply_changes(id, changes, |path| self.detector.mark_dirty(path));
    }
}
