//! Keeps every reader from seeing a git directory that is out of date (journal/design/git-directory.md).
//!
//! `HEAD`, `index` and `packed-refs` are replaced with placeholders, on which git fails. While this process holds
//! leases on those, the kernel also blocks each `open`, so a reader waits for the real content and does not fail.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use weir_os::files::{allow_absence, sync_directory};
use weir_os::lease::{is_write_lease_broken, release_lease, try_take_write_lease_for_process};

use crate::files::{Files, PRIVATE_DIRECTORY, delete_file, link_or_copy_file};

/// Exists while an update is pending. A copy of the directory may have it beside files that are no placeholders.
/// Once the tree has moved, it has the text of the next `HEAD`, with which weir-worktree evaluates `includeIf`.
const PENDING_MARKER: &str = "weir/pending";
/// Exists from the start of an update until the next barrier saves a real `packed-refs`.
const UPDATE_MARKER: &str = "weir/update-started";

/// A file that a barrier replaces. No reader learns what is checked out without opening one of them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum GuardedFile {
    PackedRefs,
    Head,
    Index,
}

impl GuardedFile {
    /// `packed-refs` is replaced before `HEAD` and restored after it, since without it the placeholder of `HEAD` is valid.
    const ALL: [Self; 3] = [Self::PackedRefs, Self::Head, Self::Index];

    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::PackedRefs => "packed-refs",
            Self::Head => "HEAD",
            Self::Index => "index",
        }
    }

    /// Returns the placeholder, or for `HEAD` its prefix.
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
        let Some(file) = allow_absence(File::open(path))? else {
            return Ok(false);
        };
        let placeholder = self.get_placeholder();
        let mut prefix = Vec::new();
        file.take(placeholder.len() as u64 + 1)
            .read_to_end(&mut prefix)?;
        Ok(matches!(prefix.first(), None | Some(0))
            || prefix.starts_with(placeholder)
            || prefix.len() == placeholder.len() && self.is_truncated(&prefix))
    }

    /// Whether `content`, which has the placeholder's length, is no whole file. A power loss during an overwrite in
    /// place can keep the new data with the old length.
    fn is_truncated(self, content: &[u8]) -> bool {
        match self {
            // A header with a ref is longer, and one without is shorter.
            Self::PackedRefs => content.starts_with(b"#"),
            // The placeholder has the length of the content.
            Self::Head => false,
            // These bytes count the entries, each of which is longer than the placeholder.
            Self::Index => content[8..12] != [0; 4],
        }
    }
}

/// The content that ends a barrier.
pub(crate) struct GuardedContent {
    pub packed_refs: Vec<u8>,
    pub head: Vec<u8>,
    pub index: Vec<u8>,
    /// git trusts the stat data only of files that are older than the index.
    pub index_time: SystemTime,
}

/// The placeholders of a pending update. Dropping it ends the leases, and leaves the placeholders.
pub(crate) struct Barrier {
    files: Files,
    /// In the order of [`GuardedFile::ALL`]. Empty if there are no leases.
    leased_files: Vec<File>,
}

impl Barrier {
    /// Whether `files` has a barrier, whole or in part. This process must hold no lease on it.
    pub(crate) fn exists(files: &Files) -> io::Result<bool> {
        for guarded in GuardedFile::ALL {
            if guarded.is_placeholder(files)? {
                return Ok(true);
            }
        }
        files.join(PENDING_MARKER).try_exists()
    }

    /// Saves the guarded files, and replaces them. The placeholders are new inodes, so no reader prevents a lease.
    pub(crate) fn install(files: &Files, mut should_lease: bool) -> io::Result<Self> {
        let mut leased_files = Vec::new();
        let mut has_saved_file = false;
        for guarded in GuardedFile::ALL {
            let path = files.join(guarded.get_name());
            if !guarded.is_placeholder(files)? {
                if guarded == GuardedFile::PackedRefs {
                    delete_file(&files.join(UPDATE_MARKER))?;
                }
                let saved = link_or_copy_file(&path, &guarded.get_saved_path(files));
                has_saved_file |= allow_absence(saved)?.is_some();
            } else if guarded.is_placeholder_at(&guarded.get_saved_path(files))? {
                // git does not sync these files either.
                delete_file(&guarded.get_saved_path(files))?;
            }
            let (file, temporary_path) = files.create_temporary_file("placeholder")?;
            if guarded == GuardedFile::Head {
                let metadata = allow_absence(path.metadata())?;
                write_head_placeholder(
                    &file,
                    metadata.map_or(0, |metadata| metadata.len() as usize),
                )?;
            } else {
                file.write_all_at(guarded.get_placeholder(), 0)?;
            }
            should_lease =
                should_lease && try_take_write_lease_for_process(file.as_fd()).unwrap_or(false);
            fs::rename(temporary_path, path)?;
            leased_files.push(file);
        }
        if !files.join(PENDING_MARKER).try_exists()? {
            files.replace_without_sync(PENDING_MARKER, b"")?;
        }
        if !should_lease {
            leased_files.clear();
        }
        // A power loss must not bring the old files back after the working tree has moved on.
        if has_saved_file {
            sync_directory(&files.path)?;
        }
        Ok(Self {
            files: files.clone(),
            leased_files,
        })
    }

    /// Announces that the next `HEAD` has `content`, apart from the digits of a commit id.
    pub(crate) fn announce_head(&self, content: &[u8]) -> io::Result<()> {
        self.set_head_length(content.len())?;
        self.files.replace_without_sync(PENDING_MARKER, content)
    }

    /// Announces that the next `HEAD` has `length` bytes.
    pub(crate) fn set_head_length(&self, length: usize) -> io::Result<()> {
        match self.leased_files.get(GuardedFile::Head as usize) {
            Some(file) if file.metadata()?.len() != length as u64 => {
                write_head_placeholder(file, length)
            }
            _ => Ok(()),
        }
    }

    /// Records that the refs are about to change. Until [`Self::publish`] they are a mix of git's and weir's.
    pub(crate) fn start_update(&self) -> io::Result<()> {
        self.files.replace_without_sync(UPDATE_MARKER, b"")
    }

    /// Whether an update has started, in any process, since git could last change a ref.
    pub(crate) fn has_started_update(&self) -> io::Result<bool> {
        self.files.join(UPDATE_MARKER).try_exists()
    }

    pub(crate) fn has_leases(&self) -> bool {
        !self.leased_files.is_empty()
    }

    /// Whether a process has tried to open a leased file.
    pub(crate) fn has_reader(&self) -> bool {
        self.leased_files
            .iter()
            .any(|file| is_write_lease_broken(file.as_fd()).unwrap_or(true))
    }

    /// Returns the leased placeholder, unless a git command that began before the barrier has replaced it.
    fn find_leased_file(&self, guarded: GuardedFile) -> io::Result<Option<&File>> {
        let Some(file) = self.leased_files.get(guarded as usize) else {
            return Ok(None);
        };
        let current = allow_absence(self.files.join(guarded.get_name()).metadata())?;
        let inode = file.metadata()?.ino();
        Ok(current
            .is_some_and(|current| current.ino() == inode)
            .then_some(file))
    }

    /// Returns the path of the last real content of `guarded`. It may not exist.
    pub(crate) fn locate_previous(&self, guarded: GuardedFile) -> io::Result<PathBuf> {
        if self.find_leased_file(guarded)?.is_some() || guarded.is_placeholder(&self.files)? {
            Ok(guarded.get_saved_path(&self.files))
        } else {
            Ok(self.files.join(guarded.get_name()))
        }
    }

    /// Deletes the last real index, so that the next update replaces it and `HEAD`, in whichever process.
    pub(crate) fn discard_index(&self) -> io::Result<()> {
        delete_file(&self.locate_previous(GuardedFile::Index)?)
    }

    /// Writes `content` durably, and lets the readers continue.
    pub(crate) fn publish(self, content: &GuardedContent) -> io::Result<()> {
        self.write_file(GuardedFile::Head, &content.head, SystemTime::now())?;
        delete_file(&self.files.join(PENDING_MARKER))?;
        self.write_file(
            GuardedFile::PackedRefs,
            &content.packed_refs,
            SystemTime::now(),
        )?;
        // The index comes last. If the tree has moved, the next update after a crash then finds none, and starts again.
        self.write_file(GuardedFile::Index, &content.index, content.index_time)?;
        // The two small ones stay, for a power loss that brings the placeholders back.
        delete_file(&GuardedFile::Index.get_saved_path(&self.files))
    }

    fn write_file(&self, guarded: GuardedFile, content: &[u8], time: SystemTime) -> io::Result<()> {
        let write = |file: &File| {
            file.write_all_at(content, 0)?;
            file.set_len(content.len() as u64)?;
            file.set_modified(time)?;
            file.sync_data()
        };
        // A blocked `open` has already resolved the placeholder's inode. A copy from `cp -al` must keep the placeholder.
        if let Some(file) = self.find_leased_file(guarded)?
            && file.metadata()?.nlink() == 1
        {
            return write(file)
                .inspect_err(|_| drop(file.write_all_at(guarded.get_placeholder(), 0)));
        }
        let (file, temporary_path) = self.files.create_temporary_file("file")?;
        write(&file)?;
        fs::rename(temporary_path, self.files.join(guarded.get_name()))
    }
}

/// libgit2 takes the size of `HEAD` before it opens it, so the placeholder has the `length` of the content to come.
fn write_head_placeholder(file: &File, length: usize) -> io::Result<()> {
    let mut content = GuardedFile::Head.get_placeholder().to_vec();
    content.resize(length.saturating_sub(1).max(content.len()), b'_');
    content.push(b'\n');
    file.write_all_at(&content, 0)?;
    file.set_len(content.len() as u64)
}

impl Drop for Barrier {
    fn drop(&mut self) {
        for file in &self.leased_files {
            // This fails if the kernel has ended the lease, after `fs.lease-break-time`.
            let _ = release_lease(file.as_fd());
        }
    }
}
