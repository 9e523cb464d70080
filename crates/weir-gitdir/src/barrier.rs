//! Keeps every reader from seeing a git directory that is out of date (journal/design/git-directory.md).
//!
//! While a command changes the tree, `HEAD`, `index` and `packed-refs` are placeholders, on which git fails. Otherwise a
//! crash would show a checkout as edits.

mod locks;

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use weir_os::files::{allow_absence, sync_directory};

use self::locks::{FileLock, has_own_lock};
pub(crate) use self::locks::{is_locked_by_git, wait_for_git_locks};
use crate::files::{
    Files, PRIVATE_DIRECTORY, SyncedFile, close_in_background, delete_file, link_or_copy_file,
    swap_in_file,
};
use crate::input::open_regular_file;
use crate::{Error, Result};

/// Exists while an update is pending. A copy of the directory may have it beside files that are no placeholders.
const PENDING_MARKER: &str = "weir/pending";
/// Exists from the start of an update until the next barrier saves a real `packed-refs`.
const UPDATE_MARKER: &str = "weir/update-started";
/// The index from before the tree moved. The next one is derived from it.
pub(crate) const DISCARDED_INDEX_FILE: &str = "weir/discarded-index";
/// git locks `HEAD` while it moves that or its branch. A plain `git commit` has released the index by then.
const CHECKOUT_FILES: [&str; 2] = ["index", "HEAD"];
/// How long an update waits for a git command that took the lock just before the placeholders.
pub(crate) const UPDATE_LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// A file that a barrier replaces. No reader learns what is checked out without opening one of them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum GuardedFile {
    PackedRefs,
    Head,
    Index,
}

impl GuardedFile {
    /// `packed-refs` is replaced before `HEAD` and restored after it, since without it the placeholder of `HEAD` is valid.
    pub(crate) const ALL: [Self; 3] = [Self::PackedRefs, Self::Head, Self::Index];

    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::PackedRefs => "packed-refs",
            Self::Head => "HEAD",
            Self::Index => "index",
        }
    }

    fn get_placeholder(self) -> &'static [u8] {
        match self {
            // git validates the header line, but not the entries that it skips.
            Self::PackedRefs => b"# weir has not updated this .git yet: run `weir status`\n",
            // With an invalid `HEAD`, git would use an enclosing repository.
            Self::Head => b"ref: refs/weir/_",
            Self::Index => b"weir has not updated this index yet: run `weir status`\n",
        }
    }

    fn get_saved_path(self, files: &Files) -> PathBuf {
        files.join(format!("{PRIVATE_DIRECTORY}/saved-{}", self.get_name()))
    }

    fn is_placeholder(self, files: &Files) -> io::Result<bool> {
        self.is_placeholder_at(&files.join(self.get_name()))
    }

    /// A file that is empty or starts with a zero counts too, since a power loss can leave that of a placeholder.
    fn is_placeholder_at(self, path: &Path) -> io::Result<bool> {
        let Some(file) = allow_absence(open_regular_file(path))? else {
            return Ok(false);
        };
        let placeholder = self.get_placeholder();
        let mut prefix = Vec::new();
        file.take(placeholder.len() as u64 + 1)
            .read_to_end(&mut prefix)?;
        // 0.5.0 overwrote the placeholder in place, and a power loss could keep its length. No header has that length.
        Ok(matches!(prefix.first(), None | Some(0))
            || prefix.starts_with(placeholder)
            || prefix.len() == placeholder.len() && prefix.starts_with(b"#"))
    }

    fn install_placeholder(self, files: &Files) -> io::Result<()> {
        let template_name = format!("{PRIVATE_DIRECTORY}/placeholder-{}", self.get_name());
        files.replace_with_template(self.get_name(), &template_name, self.get_placeholder())
    }
}

/// The content of the guarded files that name commits.
pub(crate) struct GuardedRefs {
    pub packed_refs: Vec<u8>,
    pub head: Vec<u8>,
}

/// The placeholders of a pending update. Dropping it leaves them.
pub(crate) struct Barrier {
    files: Files,
    /// The deleted files that stay open until the update has ended. Freeing a block can wait for the disk.
    deleted_files: Vec<File>,
}

impl Barrier {
    /// Whether `files` has a barrier, whole or in part.
    pub(crate) fn exists(files: &Files) -> io::Result<bool> {
        for guarded in GuardedFile::ALL {
            if guarded.is_placeholder(files)? || has_own_lock(files, guarded.get_name()) {
                return Ok(true);
            }
        }
        files.join(PENDING_MARKER).try_exists()
    }

    /// Saves the guarded files, and replaces them.
    ///
    /// git reads `packed-refs` and `HEAD` again once it has locked them, and so fails on a placeholder. Their locks are
    /// therefore needed only here. For the index, see [`Self::exclude_index_writers`].
    pub(crate) fn install(files: &Files) -> Result<Self> {
        let (deadline, mut locks) = (Instant::now() + UPDATE_LOCK_TIMEOUT, Vec::new());
        for guarded in [GuardedFile::Head, GuardedFile::PackedRefs] {
            if !guarded.is_placeholder(files)? || has_own_lock(files, guarded.get_name()) {
                locks.push(FileLock::acquire(files, guarded.get_name(), deadline)?);
            }
        }
        let (mut has_saved_file, mut deleted_files) = (false, Vec::new());
        for guarded in GuardedFile::ALL {
            if !guarded.is_placeholder(files)? {
                if guarded == GuardedFile::PackedRefs {
                    delete_file(&files.join(UPDATE_MARKER))?;
                }
                let saved_path = guarded.get_saved_path(files);
                deleted_files.extend(open_regular_file(&saved_path));
                let saved = link_or_copy_file(&files.join(guarded.get_name()), &saved_path);
                has_saved_file |= allow_absence(saved)?.is_some();
            } else if guarded.is_placeholder_at(&guarded.get_saved_path(files))? {
                // git does not sync these files either.
                delete_file(&guarded.get_saved_path(files))?;
            }
            guarded.install_placeholder(files)?;
        }
        drop(locks);
        if !files.join(PENDING_MARKER).try_exists()? {
            files.replace_without_sync(PENDING_MARKER, b"")?;
        }
        // A power loss must not bring the old files back after the working tree has moved on.
        if has_saved_file {
            sync_directory(&files.path)?;
        }
        Ok(Self {
            files: files.clone(),
            deleted_files,
        })
    }

    /// Keeps the blocks of the file `name`, which is about to be replaced or deleted, until the update has ended.
    pub(crate) fn defer_release(&mut self, name: &str) {
        (self.deleted_files).extend(open_regular_file(&self.files.join(name)));
    }

    /// Records that the refs are about to change. Until [`Self::publish_refs`] they are a mix of git's and weir's.
    pub(crate) fn start_update(&self) -> io::Result<()> {
        self.files.replace_without_sync(UPDATE_MARKER, b"")
    }

    /// Whether an update has started, in any process, since git could last change a ref.
    pub(crate) fn has_started_update(&self) -> io::Result<bool> {
        self.files.join(UPDATE_MARKER).try_exists()
    }

    /// Returns the path of the last real content of `guarded`. It may not exist. A git command that began before the
    /// barrier can have replaced the placeholder.
    pub(crate) fn locate_previous(&self, guarded: GuardedFile) -> io::Result<PathBuf> {
        if guarded.is_placeholder(&self.files)? {
            Ok(guarded.get_saved_path(&self.files))
        } else {
            Ok(self.files.join(guarded.get_name()))
        }
    }

    /// Sets the last real index aside, so that the next update replaces it and `HEAD`, in whichever process.
    pub(crate) fn discard_index(&self) -> io::Result<()> {
        let saved_path = GuardedFile::Index.get_saved_path(&self.files);
        if !GuardedFile::Index.is_placeholder(&self.files)? {
            delete_file(&saved_path)?;
            GuardedFile::Index.install_placeholder(&self.files)?;
        }
        allow_absence(fs::rename(
            saved_path,
            self.files.join(DISCARDED_INDEX_FILE),
        ))
        .map(drop)
    }

    /// Puts these files in place. [`Self::publish_index`] must follow.
    pub(crate) fn publish_refs(&self, head: SyncedFile, packed_refs: SyncedFile) -> io::Result<()> {
        head.replace_file(&self.files.join(GuardedFile::Head.get_name()))?;
        delete_file(&self.files.join(PENDING_MARKER))?;
        packed_refs.replace_file(&self.files.join(GuardedFile::PackedRefs.get_name()))
    }

    /// Puts the index at `new_path` in place, or else git's own, and so lets git run again. As in git, it is not synced.
    ///
    /// The index comes last. If the tree has moved, the next update after a crash then finds none, and starts again.
    pub(crate) fn publish_index(mut self, new_path: Option<&Path>) -> io::Result<()> {
        self.defer_release(DISCARDED_INDEX_FILE);
        let files = &self.files;
        let index_path = files.join(GuardedFile::Index.get_name());
        if let Some(new_path) = new_path {
            swap_in_file(new_path, &index_path)?;
        } else {
            fs::rename(self.locate_previous(GuardedFile::Index)?, &index_path)?;
        }
        // The two small saved files stay, for a power loss that brings the placeholders back.
        delete_file(&GuardedFile::Index.get_saved_path(files))?;
        delete_file(&files.join(DISCARDED_INDEX_FILE))?;
        close_in_background(self.deleted_files);
        Ok(())
    }

    /// Waits until no git command can put an index of the old position in place. One that takes the lock later finds
    /// that the index is not the one that it has read.
    pub(crate) fn exclude_index_writers(&self) -> Result<()> {
        wait_for_git_locks(&self.files, CHECKOUT_FILES, UPDATE_LOCK_TIMEOUT)?;
        if !GuardedFile::Index.is_placeholder(&self.files)? {
            self.discard_index()?;
            wait_for_git_locks(&self.files, CHECKOUT_FILES, UPDATE_LOCK_TIMEOUT)?;
        }
        match GuardedFile::Index.is_placeholder(&self.files)? {
            true => Ok(()),
            false => Err(Error::HeldLock(GuardedFile::Index.get_name().to_owned())),
        }
    }
}
