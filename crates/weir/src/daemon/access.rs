//! Checks that a client could itself read or write the directories that the daemon uses for it.
//!
//! The mount tables show whether a path is the same file for both. Restrictions that the daemon
//! cannot inspect, such as Landlock's, are tested: the client must create an entry with a random
//! name, or read a file with random content. journal/design/socket-api.md has the alternatives.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::Pid;
use weir_fsmonitor::read_mounts;
use weir_lib::location::{FileIdentity, INODE_RESERVE_FILE};
use weir_lib::{ApiError, ApiResult, ErrorCode, PathContext};
use weir_node::LEAF_DIRECTORY;
use weir_os::files::allow_absence;
use weir_os::mount_table::MountTable;

use super::connection::Connection;
use super::protocol::{Callback, MAX_PROOF_FILE_BYTES};

/// The start of the name of each entry that a client creates as a proof.
pub(crate) const PROOF_PREFIX: &str = ".weir-access-";
/// The file in a tree's metadata directory whose content a client returns as a proof.
pub(crate) const KEY_FILE: &str = "access-key";
/// The mount table of the process that reads it.
pub(crate) const OWN_MOUNT_TABLE: &str = "/proc/self/mountinfo";

/// The checks for one request.
pub(crate) struct AccessChecker {
    connection: Arc<Connection>,
    needs_write: bool,
    /// `None` if the client has the daemon's mount namespace and root directory.
    mount_tables: Option<MountTables>,
    /// The foreign mounts of each tree that has passed the check.
    checked_trees: Mutex<HashMap<PathBuf, ForeignMounts>>,
}

/// The mount points in a tree, relative to it, that keep the client from doing there what the daemon could.
pub(crate) struct ForeignMounts {
    pub paths: Vec<PathBuf>,
    /// Those of them that lead to the daemon's files.
    read_only_paths: Vec<PathBuf>,
}

impl ForeignMounts {
    /// `list_paths` returns the mounts that hide files and, if its argument is true, the read-only ones.
    pub(crate) fn list(needs_write: bool, list_paths: impl Fn(bool) -> Vec<PathBuf>) -> Self {
        let (paths, mut read_only_paths) = (list_paths(needs_write), Vec::new());
        if needs_write && !paths.is_empty() {
            let hidden_paths = list_paths(false);
            read_only_paths.extend(
                paths
                    .iter()
                    .filter(|path| !hidden_paths.contains(path))
                    .cloned(),
            );
        }
        Self {
            paths,
            read_only_paths,
        }
    }
}

struct MountTables {
    daemon: MountTable,
    client: MountTable,
}

impl AccessChecker {
    /// Starts the checks for an operation that reads working trees, and writes them if
    /// `needs_write`.
    pub(crate) fn new(connection: Arc<Connection>, needs_write: bool) -> ApiResult<Self> {
        let pid = connection.read_peer()?.pid;
        let find_directory = || pid.and_then(find_process_directory);
        let compare_views = || find_directory().is_some_and(|directory| has_own_view(&directory));
        let mount_tables = if *connection.has_own_view.get_or_init(compare_views) {
            None
        } else {
            read_mount_tables(find_directory().as_deref(), &connection)?
        };
        Ok(AccessChecker {
            connection,
            needs_write,
            mount_tables,
            checked_trees: Mutex::default(),
        })
    }

    /// Returns the checks for a client of the sandboxed tree at `root`, which has `foreign_mounts`.
    pub(crate) fn for_sandbox(
        connection: Arc<Connection>,
        root: &Path,
        foreign_mounts: ForeignMounts,
    ) -> Self {
        AccessChecker {
            connection,
            needs_write: true,
            mount_tables: None,
            checked_trees: Mutex::new(HashMap::from([(root.to_owned(), foreign_mounts)])),
        }
    }

    /// Returns the canonical form of the client's absolute `path`, if it is the same directory for
    /// the daemon.
    pub(crate) fn resolve_directory(&self, path: &Path) -> ApiResult<PathBuf> {
        self.check_view(path)?;
        let canonical_path = path.canonicalize().with_path(path)?;
        // A symlink on the way may lead elsewhere for the client.
        if self.mount_tables.is_some() && canonical_path != path {
            return Err(build_view_error(path));
        }
        Ok(canonical_path)
    }

    /// Implements [`weir_lib::Caller::check_tree_access`].
    pub(crate) fn check_tree(&self, root: &Path) -> ApiResult<Vec<PathBuf>> {
        let mut checked_trees = self.checked_trees.lock();
        if let Some(foreign_mounts) = checked_trees.get(root) {
            return Ok(foreign_mounts.paths.clone());
        }
        self.check_view(root)?;
        let metadata_directory = root.join(LEAF_DIRECTORY);
        if self.needs_write {
            check_write_access(&self.connection, &metadata_directory, root)?;
        } else {
            let path = metadata_directory.join(KEY_FILE);
            let key = read_or_create_key(&metadata_directory).with_path(&path)?;
            let answer = self
                .connection
                .run_callback(Callback::ReadFile { path: path.into() });
            if answer.map_err(|error| build_denied_error("read", root, error))? != key {
                return Err(build_view_error(root));
            }
        }
        let foreign_mounts =
            ForeignMounts::list(self.needs_write, |needs_write| match &self.mount_tables {
                Some(tables) => {
                    (tables.daemon).list_foreign_mounts(&tables.client, root, needs_write)
                }
                None => Vec::new(),
            });
        let paths = foreign_mounts.paths.clone();
        checked_trees.insert(root.to_owned(), foreign_mounts);
        Ok(paths)
    }

    /// Implements [`weir_lib::Caller::list_read_only_paths`].
    pub(crate) fn list_read_only_paths(&self, root: &Path) -> Vec<PathBuf> {
        let checked_trees = self.checked_trees.lock();
        (checked_trees.get(root)).map_or(Vec::new(), |mounts| mounts.read_only_paths.clone())
    }

    /// Implements [`weir_lib::Caller::check_new_directory`]. The proof is an empty directory, which
    /// no commit takes if it appears in a working tree.
    pub(crate) fn check_new_directory(&self, directory: &Path) -> ApiResult<()> {
        let mut ancestor = directory.components();
        while allow_absence(ancestor.as_path().metadata())
            .with_path(directory)?
            .is_none_or(|metadata| !metadata.is_dir())
        {
            if !matches!(ancestor.next_back(), Some(Component::Normal(_))) {
                let message = format!(
                    "{} has `..` after a directory that does not exist",
                    directory.display()
                );
                return Err(ApiError::new(ErrorCode::InvalidPath, message));
            }
        }
        let path = build_proof_path(ancestor.as_path());
        let answer = self.connection.run_callback(Callback::CreateDirectory {
            path: path.clone().into(),
        });
        check_creation(ancestor.as_path(), answer, fs::remove_dir(&path))
    }

    fn check_view(&self, path: &Path) -> ApiResult<()> {
        match &self.mount_tables {
            Some(tables) if !tables.daemon.is_shared(&tables.client, path, false) => {
                Err(build_view_error(path))
            }
            _ => Ok(()),
        }
    }
}

/// Fails if the client of `connection` uses the FIFOs and cannot write `leaf_directory`. A sandbox that denies sockets
/// then gets nothing to a hub through the daemon that it could not put into the store itself.
pub(crate) fn check_relayed_write(connection: &Connection, leaf_directory: &Path) -> ApiResult<()> {
    if !connection.is_relayed {
        return Ok(());
    }
    check_write_access(connection, leaf_directory, leaf_directory).map_err(|error| {
        error.with_hint(
            "a sandbox that denies sockets runs only queries, unless it may write the leaf's .weir",
        )
    })
}

/// Has the client create a file in `directory`. An error names `subject`.
fn check_write_access(connection: &Connection, directory: &Path, subject: &Path) -> ApiResult<()> {
    let check_proof = || {
        let path = build_proof_path(directory);
        let answer = connection.run_callback(Callback::CreateFile {
            path: path.clone().into(),
        });
        check_creation(subject, answer, fs::remove_file(&path))
    };
    let reserve_path = directory.join(INODE_RESERVE_FILE);
    match check_proof() {
        Err(error)
            if error.code == ErrorCode::DiskFull && fs::remove_file(&reserve_path).is_ok() =>
        {
            let result = check_proof();
            // The next `worktree add` of a sandbox tries again.
            let _ = File::create_new(reserve_path);
            result
        }
        result => result,
    }
}

/// Returns the directory of the process `pid`, unless /proc shows another PID namespace.
fn find_process_directory(pid: Pid) -> Option<PathBuf> {
    let own_pid = std::process::id().to_string();
    let is_own_namespace =
        fs::read_link("/proc/self").is_ok_and(|target| target == Path::new(&own_pid));
    is_own_namespace.then(|| format!("/proc/{}", pid.as_raw_nonzero()).into())
}

/// Returns whether a process is known to have this one's mount namespace and root directory.
fn has_own_view(process_directory: &Path) -> bool {
    ["ns/mnt", "root"].iter().all(|name| {
        let identify =
            |directory: &Path| fs::metadata(directory.join(name)).map(FileIdentity::from);
        match (
            identify(process_directory),
            identify(Path::new("/proc/self")),
        ) {
            (Ok(client), Ok(daemon)) => client == daemon,
            _ => false,
        }
    })
}

/// Returns `None` if the tables are equal.
fn read_mount_tables(
    process_directory: Option<&Path>,
    connection: &Connection,
) -> ApiResult<Option<MountTables>> {
    let client_text = read_client_mounts(process_directory, connection)?;
    let daemon_text = fs::read(OWN_MOUNT_TABLE).with_path(Path::new(OWN_MOUNT_TABLE))?;
    if client_text == daemon_text {
        return Ok(None);
    }
    Ok(Some(MountTables {
        daemon: parse_mount_table(&daemon_text)?,
        client: parse_mount_table(&client_text)?,
    }))
}

/// The mounts that a sandbox's client sees. A confined thread can keep them current.
pub(super) struct ClientMounts {
    /// The client's `mountinfo`, if /proc shows it.
    file: Option<File>,
    table: MountTable,
    has_been_used: bool,
}

impl ClientMounts {
    /// Reads those of the client of `connection`. With `directory`, those elsewhere may be absent.
    pub(super) fn read(connection: &Connection, directory: Option<&Path>) -> ApiResult<Self> {
        let process_directory = connection.read_peer()?.pid.and_then(find_process_directory);
        let file =
            (process_directory.as_ref()).and_then(|path| File::open(path.join("mountinfo")).ok());
        let table = parse_mount_table(&match (process_directory.as_deref(), directory) {
            (Some(path), Some(directory)) if has_own_view(path) => {
                read_mounts(directory).with_path(directory)?
            }
            (path, _) => read_client_mounts(path, connection)?,
        })?;
        Ok(Self {
            file,
            table,
            has_been_used: false,
        })
    }

    /// Returns the table for the next request, which is read again if it may have changed since the last.
    pub(super) fn refresh_table(&mut self, connection: &Connection) -> ApiResult<&MountTable> {
        if !std::mem::replace(&mut self.has_been_used, true) {
            return Ok(&self.table);
        }
        let Some(mut file) = self.file.as_ref() else {
            self.table = parse_mount_table(&read_client_mounts(None, connection)?)?;
            return Ok(&self.table);
        };
        // The file has this event after each change of its mount namespace: see proc_pid_mounts(5).
        if poll(
            &mut [PollFd::new(file, PollFlags::PRI)],
            Some(&Timespec::default()),
        ) != Ok(0)
        {
            let mut text = Vec::new();
            let result = file.rewind().and_then(|()| file.read_to_end(&mut text));
            // The event does not come again.
            result.inspect_err(|_| self.file = None)?;
            self.table = parse_mount_table(&text)?;
        }
        Ok(&self.table)
    }
}

fn read_client_mounts(
    process_directory: Option<&Path>,
    connection: &Connection,
) -> ApiResult<Vec<u8>> {
    match process_directory.map(|directory| fs::read(directory.join("mountinfo"))) {
        Some(Ok(text)) => Ok(text),
        // The client is in a sibling container, or /proc hides it.
        _ => connection.run_callback(Callback::ReadFile {
            path: OWN_MOUNT_TABLE.into(),
        }),
    }
}

fn parse_mount_table(text: &[u8]) -> ApiResult<MountTable> {
    MountTable::parse(text).ok_or_else(|| {
        ApiError::new(
            ErrorCode::InvalidInput,
            format!("cannot parse {OWN_MOUNT_TABLE}"),
        )
    })
}

/// Reads a file for [`Callback::ReadFile`]. Whoever else can write its directory must not be able
/// to redirect the read with a symlink, or block it with a FIFO.
pub(crate) fn read_proof_file(path: &Path) -> io::Result<Vec<u8>> {
    let file = File::options()
        .read(true)
        .custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK)
        .open(path)?;
    let mut bytes = Vec::new();
    file.take(MAX_PROOF_FILE_BYTES as u64 + 1)
        .read_to_end(&mut bytes)?;
    if bytes.len() > MAX_PROOF_FILE_BYTES {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    Ok(bytes)
}

fn read_or_create_key(metadata_directory: &Path) -> io::Result<Vec<u8>> {
    let path = metadata_directory.join(KEY_FILE);
    if let Some(key) = allow_absence(read_proof_file(&path))?
        && !key.is_empty()
    {
        return Ok(key);
    }
    static CREATION_LOCK: Mutex<()> = Mutex::new(());
    let _guard = CREATION_LOCK.lock();
    let mut file = File::options()
        .append(true)
        .create(true)
        .mode(0o600)
        .custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK)
        .open(&path)?;
    if file.metadata()?.len() == 0 {
        match file.write_all(generate_random_text().as_bytes()) {
            // `status` must work on a full disk. The client still has to open the empty file.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
                ) => {}
            result => result?,
        }
    }
    read_proof_file(&path)
}

fn generate_random_text() -> String {
    format!("{:032x}", rand::random::<u128>())
}

fn build_proof_path(directory: &Path) -> PathBuf {
    directory.join(format!("{PROOF_PREFIX}{}", generate_random_text()))
}

/// Judges the client's `answer` to the creation of a proof, and the daemon's `removal` of it.
fn check_creation(
    directory: &Path,
    answer: ApiResult<Vec<u8>>,
    removal: io::Result<()>,
) -> ApiResult<()> {
    answer.map_err(|error| build_denied_error("write", directory, error))?;
    allow_absence(removal)
        .with_path(directory)?
        .ok_or_else(|| build_view_error(directory))
}

fn build_denied_error(verb: &str, directory: &Path, cause: ApiError) -> ApiError {
    cause.with_context(format!("the caller cannot {verb} {}", directory.display()))
}

fn build_view_error(path: &Path) -> ApiError {
    let message = format!(
        "{} is not the same directory for this command and for the daemon",
        path.display()
    );
    ApiError::new(ErrorCode::Forbidden, message)
        .with_hint("mount it at the same path for both, or give the sandbox a leaf of its own")
}
