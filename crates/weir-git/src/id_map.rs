//! The git id of each manifest that was exported to a repository, kept in that repository.
//!
//! It is a cache, which spares later exports and imports the conversion of those commits. A manifest always exports
//! to the same commit, so an entry never becomes wrong, and a lost one costs only time. The exception is what
//! 0.3.0 exported, whose ids can differ (journal/bugs/git-bridge/export-fails-after-upgrade.md).

use std::path::{Path, PathBuf};
use std::{fs, io};

use bstr::ByteSlice;
use parking_lot::{RwLock, RwLockWriteGuard};
use redb::{
    Builder, ConcurrencyMode, Database, DatabaseError, ReadOnlyDatabase, ReadTransaction,
    ReadableDatabase, StorageError, TableDefinition, TableError,
};
use tempfile::NamedTempFile;
use weir_format::Id;

use crate::commit::is_git_id;
use crate::{GitError, Result};

/// A redb database in the git directory.
const FILE_NAME: &str = "weir-commits";
/// The fields of each [`ExportedCommit`], by manifest.
const COMMITS_TABLE: TableDefinition<[u8; 32], (&str, bool)> = TableDefinition::new("commits");
/// A manifest for each git id.
const MANIFESTS_TABLE: TableDefinition<&str, [u8; 32]> = TableDefinition::new("manifests");
/// The git ids that 0.3.0 recorded, by manifest.
const LEGACY_TABLE: TableDefinition<[u8; 32], &str> = TableDefinition::new("legacy");
/// Enough for the inner pages. The keys are hashes, so a leaf page is rarely used twice, and the kernel caches it too.
const CACHE_BYTES: usize = 8 << 20;

/// What a manifest was exported as.
#[derive(Clone)]
pub(crate) struct ExportedCommit {
    pub git_id: String,
    /// If true, a child need not search the history for inherited submodules.
    pub lacks_submodules: bool,
    /// Whether 0.3.0 wrote it. Its submodules may then differ from the manifest's.
    pub is_legacy: bool,
}

pub(crate) struct IdMap {
    path: PathBuf,
    handle: RwLock<Handle>,
}

enum Handle {
    Writable(Database),
    ReadOnly(ReadOnlyDatabase),
    Absent,
    /// A writable database that the next access opens again. After an I/O error, redb refuses every transaction.
    Closed,
}

impl IdMap {
    /// Opens or creates the map. A file in another format is replaced, keeping any entries of 0.3.0.
    pub(crate) fn open(git_directory: &Path) -> Result<Self> {
        let path = git_directory.join(FILE_NAME);
        let mut result = create_builder().create(&path);
        if result.as_ref().is_err_and(is_format_error) {
            convert_legacy_file(git_directory, &path)?;
            result = create_builder().create(&path);
        }
        let handle = Handle::Writable(result.map_err(|error| convert_error(&path, error.into()))?);
        Ok(Self {
            path,
            handle: handle.into(),
        })
    }

    /// Changes no file. A map that cannot be opened counts as empty.
    pub(crate) fn open_read_only(git_directory: &Path) -> Self {
        let path = git_directory.join(FILE_NAME);
        let handle = create_builder()
            .open_read_only(&path)
            .map_or(Handle::Absent, Handle::ReadOnly);
        Self {
            path,
            handle: handle.into(),
        }
    }

    /// Returns the git directory that has the map.
    pub(crate) fn get_git_directory(&self) -> &Path {
        self.path.parent().expect("the path ends in a file name")
    }

    /// Returns the commit of the manifest `id`. git may have pruned it since.
    pub(crate) fn find_commit(&self, id: Id) -> Result<Option<ExportedCommit>> {
        self.read_entry(|transaction| {
            let entry = transaction.open_table(COMMITS_TABLE)?.get_owned(id.0)?;
            if let Some(entry) = entry {
                return Ok(Some(ExportedCommit {
                    git_id: entry.value().0.to_owned(),
                    lacks_submodules: entry.value().1,
                    is_legacy: false,
                }));
            }
            let entry = transaction.open_table(LEGACY_TABLE)?.get_owned(id.0)?;
            Ok(entry.map(|entry| ExportedCommit {
                git_id: entry.value().to_owned(),
                lacks_submodules: false,
                is_legacy: true,
            }))
        })
    }

    /// Returns a manifest that was exported as the commit `git_id`.
    pub(crate) fn find_manifest(&self, git_id: &str) -> Result<Option<Id>> {
        self.read_entry(|transaction| {
            let entry = transaction.open_table(MANIFESTS_TABLE)?.get_owned(git_id)?;
            Ok(entry.map(|entry| Id(entry.value())))
        })
    }

    /// Records the commit of each manifest in `entries`.
    pub(crate) fn insert_commits(&self, entries: &[(Id, ExportedCommit)]) -> Result<()> {
        self.use_handle(|handle| {
            let Handle::Writable(database) = handle else {
                unreachable!("the id map was opened for reading")
            };
            let transaction = database.begin_write()?;
            {
                let mut commits = transaction.open_table(COMMITS_TABLE)?;
                let mut manifests = transaction.open_table(MANIFESTS_TABLE)?;
                for (id, commit) in entries {
                    commits.insert(id.0, (commit.git_id.as_str(), commit.lacks_submodules))?;
                    manifests.insert(commit.git_id.as_str(), id.0)?;
                }
            }
            Ok(transaction.commit()?)
        })
    }

    fn read_entry<T>(
        &self,
        read: impl FnOnce(ReadTransaction) -> Result<Option<T>, TableError>,
    ) -> Result<Option<T>> {
        self.use_handle(|handle| {
            let transaction = match handle {
                Handle::Writable(database) => database.begin_read()?,
                Handle::ReadOnly(database) => database.begin_read()?,
                Handle::Absent | Handle::Closed => return Ok(None),
            };
            match read(transaction) {
                Err(TableError::TableDoesNotExist(_)) => Ok(None),
                result => Ok(result?),
            }
        })
    }

    /// Calls `access` with a handle that is not closed, and closes a writable one if that fails.
    fn use_handle<T>(&self, access: impl FnOnce(&Handle) -> Result<T, redb::Error>) -> Result<T> {
        let mut handle = self.handle.read();
        if matches!(*handle, Handle::Closed) {
            drop(handle);
            let mut new_handle = self.handle.write();
            if matches!(*new_handle, Handle::Closed) {
                *new_handle = Self::open(self.get_git_directory())?.handle.into_inner();
            }
            handle = RwLockWriteGuard::downgrade(new_handle);
        }
        let result = access(&handle);
        if result.is_err() && matches!(*handle, Handle::Writable(_)) {
            drop(handle);
            *self.handle.write() = Handle::Closed;
        }
        result.map_err(|error| convert_error(&self.path, error))
    }
}

/// Replaces the file at `path` with a database of its lines `MANIFEST_ID GIT_ID`, in one rename.
fn convert_legacy_file(git_directory: &Path, path: &Path) -> Result<()> {
    let text = fs::read(path)?;
    let entries = text.lines().filter_map(|line| {
        let (id, git_id) = line.to_str().ok()?.split_once(' ')?;
        Some((id.parse::<Id>().ok()?, git_id)).filter(|_| is_git_id(git_id.as_bytes()))
    });
    let file = NamedTempFile::new_in(git_directory)?;
    let write_entries = || -> Result<(), redb::Error> {
        let database = create_builder().create(file.path())?;
        let transaction = database.begin_write()?;
        {
            transaction.open_table(COMMITS_TABLE)?;
            let mut commits = transaction.open_table(LEGACY_TABLE)?;
            let mut manifests = transaction.open_table(MANIFESTS_TABLE)?;
            for (id, git_id) in entries {
                commits.insert(id.0, git_id)?;
                manifests.insert(git_id, id.0)?;
            }
        }
        Ok(transaction.commit()?)
    };
    write_entries().map_err(|error| convert_error(path, error))?;
    fs::set_permissions(file.path(), path.metadata()?.permissions())?;
    file.persist(path).map_err(io::Error::from)?;
    Ok(())
}

fn create_builder() -> Builder {
    let mut builder = Builder::new();
    builder
        .set_cache_size(CACHE_BYTES)
        .set_concurrency_mode(ConcurrencyMode::MultiWriter);
    builder
}

fn is_format_error(error: &DatabaseError) -> bool {
    match error {
        DatabaseError::Storage(StorageError::Corrupted(_)) => true,
        DatabaseError::Storage(StorageError::Io(error)) => {
            error.kind() == io::ErrorKind::InvalidData
        }
        _ => false,
    }
}

fn convert_error(path: &Path, error: redb::Error) -> GitError {
    let kind = match &error {
        redb::Error::Io(error) => error.kind(),
        _ => io::ErrorKind::Other,
    };
    io::Error::new(
        kind,
        format!("{path:?}, a cache that may be deleted: {error}"),
    )
    .into()
}
