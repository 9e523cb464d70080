//! Answers git's fsmonitor hook from a tree's change log (journal/design/fsmonitor.md).

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::net::Shutdown;
use weir_fsmonitor::protocol::{REPLY_TIMEOUT, Reply, Request, SOCKET_NAME, encode_identity};
use weir_gitdir::{DirectorySnapshot, MonitorSnapshot};
use weir_os::files::allow_absence;
use weir_os::unix_socket::shorten_path;

use crate::disk::{FileSystem, select_mount_points};
use crate::journal::Readiness;
use crate::mount::find_host_path;
use crate::open_tree::OpenTree;
use crate::scan::{LogPosition, Scope};
use crate::working_tree::Shared;

/// The kernel allows 100,000 mounts in a namespace by default.
const MAX_REQUEST_BYTES: u64 = 32 << 20;

/// Where git saw the root in the latest first query of any tree, unless the host has that tree there too. The sandboxes of
/// one machine usually mount their trees at one path.
static LAST_SANDBOX_PATH: Mutex<Option<Vec<u8>>> = Mutex::new(None);

/// Listens in the tree's `.weir` until it is dropped.
pub(crate) struct MonitorServer {
    listener: Arc<UnixListener>,
    socket_path: PathBuf,
    /// Keeps the inode number of the socket from being reused.
    socket_file: File,
    thread: Option<JoinHandle<()>>,
}

impl MonitorServer {
    pub(crate) fn start(root: &Path, shared: Arc<Shared>) -> io::Result<Self> {
        // The sandbox of a tree with its own token sees that directory as `.weir`.
        let public_directory = root.join(".weir/public");
        let socket_path = match public_directory.is_dir() {
            true => public_directory.join(SOCKET_NAME),
            false => root.join(".weir").join(SOCKET_NAME),
        };
        allow_absence(fs::remove_file(&socket_path))?;
        let (short_path, _directory) = shorten_path(&socket_path)?;
        let listener = Arc::new(UnixListener::bind(short_path)?);
        let socket_file = File::options()
            .read(true)
            .custom_flags(libc::O_PATH | libc::O_NOFOLLOW)
            .open(&socket_path)?;
        if !socket_file.metadata()?.file_type().is_socket() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        // git may run as another user. A reply has only paths, and changes nothing.
        let descriptor_path = format!("/proc/thread-self/fd/{}", socket_file.as_raw_fd());
        fs::set_permissions(descriptor_path, Permissions::from_mode(0o666))?;
        let thread = thread::Builder::new().name("fsmonitor".to_owned()).spawn({
            let listener = Arc::clone(&listener);
            move || serve_queries(&listener, &shared)
        })?;
        Ok(Self {
            listener,
            socket_path,
            socket_file,
            thread: Some(thread),
        })
    }
}

impl Drop for MonitorServer {
    fn drop(&mut self) {
        if let (Ok(own), Ok(current)) = (
            self.socket_file.metadata(),
            self.socket_path.symlink_metadata(),
        ) && (own.dev(), own.ino()) == (current.dev(), current.ino())
        {
            let _ = fs::remove_file(&self.socket_path);
        }
        if rustix::net::shutdown(&*self.listener, Shutdown::Both).is_ok() {
            // The panic hook has already reported a panic of the thread.
            let _ = self.thread.take().map(JoinHandle::join);
        }
    }
}

/// Returns once `listener` has been shut down. The hook takes a connection without a reply as a failure.
fn serve_queries(listener: &UnixListener, shared: &Shared) {
    while !shared.schedule.lock().is_stopping {
        match listener.accept() {
            Ok((stream, _)) => drop(serve_query(&stream, shared)),
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
            Err(_) => thread::sleep(REPLY_TIMEOUT),
        }
    }
}

/// A stream whose reads and writes all end within [`REPLY_TIMEOUT`], so that a slow client cannot keep the tree open.
struct BoundedStream<'a> {
    stream: &'a UnixStream,
    deadline: Instant,
}

impl<'a> BoundedStream<'a> {
    fn new(stream: &'a UnixStream) -> Self {
        let deadline = Instant::now() + REPLY_TIMEOUT;
        Self { stream, deadline }
    }

    /// A socket refuses a timeout of zero with an error.
    fn get_timeout(&self) -> Option<Duration> {
        Some(self.deadline.saturating_duration_since(Instant::now()))
    }
}

impl Read for BoundedStream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.set_read_timeout(self.get_timeout())?;
        self.stream.read(buffer)
    }
}

impl Write for BoundedStream<'_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.stream.set_write_timeout(self.get_timeout())?;
        self.stream.write(buffer)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn serve_query(stream: &UnixStream, shared: &Shared) -> io::Result<()> {
    let mut bytes = Vec::new();
    BoundedStream::new(stream)
        .take(MAX_REQUEST_BYTES)
        .read_to_end(&mut bytes)?;
    let request = Request::decode(&bytes).ok_or(io::ErrorKind::InvalidData)?;
    let root_path = Path::new(OsStr::from_bytes(request.root_path));
    let mount_points = select_mount_points(request.mount_table, root_path)?;

    shared.waiting_count.fetch_add(1, Ordering::Relaxed);
    let guard = shared.tree.try_lock_for(REPLY_TIMEOUT);
    shared.waiting_count.fetch_sub(1, Ordering::Relaxed);
    let mut tree = guard.ok_or(io::ErrorKind::TimedOut)?;
    let reply = build_reply(&mut tree, &request, &mount_points);
    // The query has taken the events that would have prompted a refresh.
    shared.schedule.lock().handle_command_finished(&tree);
    shared.schedule_changed.notify_one();
    drop(tree);
    BoundedStream::new(stream).write_all(&reply.ok_or(io::ErrorKind::Unsupported)?.encode())
}

/// Returns `None` if the caller is in another directory, or if the tree's changes are unknown.
fn build_reply(tree: &mut OpenTree, request: &Request<'_>, mount_points: &Scope) -> Option<Reply> {
    let root = tree.disk.system.stat(tree.disk.root().as_fd()).ok()?;
    if request.root_identity != encode_identity(root.device, root.inode)
        || tree.journal.readiness() != Readiness::Ready
    {
        return None;
    }
    record_root_path(tree, request.root_path);
    let (scanner, detector) = tree.create_scanner();
    detector.update_change_log(scanner).ok()?;
    let mut log = detector.get_change_log()?.lock();
    let changed_paths =
        decode_token(request.token, mount_points).and_then(|start| log.list_changes(start));
    let mut unobserved_paths = log.list_unobserved_paths();
    unobserved_paths.extend(mount_points.iterate_paths().map(<[u8]>::to_vec));
    Some(Reply {
        token: encode_token(log.issue_position(), mount_points).into_bytes(),
        changed_paths: changed_paths.unwrap_or(vec![Vec::new()]),
        unobserved_paths,
    })
}

fn record_root_path(tree: &mut OpenTree, path: &[u8]) {
    if path.len() < libc::PATH_MAX as usize && tree.git_root_path.replace(path.to_vec()).is_none() {
        let is_relocated = find_host_path(&tree.disk.root_path).as_os_str().as_bytes() != path;
        *LAST_SANDBOX_PATH.lock() = is_relocated.then(|| path.to_vec());
    }
}

fn predict_root_path(tree: &OpenTree) -> Vec<u8> {
    (tree.git_root_path.clone())
        .or_else(|| LAST_SANDBOX_PATH.lock().clone())
        .unwrap_or_else(|| {
            find_host_path(&tree.disk.root_path)
                .into_os_string()
                .into_vec()
        })
}

/// Returns the start of the change log for a new index of git. A scan of the whole tree must directly precede it.
pub(crate) fn take_snapshot(tree: &OpenTree) -> Option<MonitorSnapshot> {
    let mut log = tree.detector.get_change_log()?.lock();
    Some(MonitorSnapshot {
        token: encode_token(log.issue_position(), &Scope::default()),
        directories: (tree.disk.file_system == FileSystem::MountedTree).then(|| {
            DirectorySnapshot {
                unobserved_paths: log.list_unobserved_paths(),
                root_path: predict_root_path(tree),
                is_root_path_reported: tree.git_root_path.is_some(),
            }
        }),
    })
}

/// A token is valid only among the same `mount_points`, since git may have cached what other mounts show.
fn encode_token(position: LogPosition, mount_points: &Scope) -> String {
    let paths = Vec::from_iter(mount_points.iterate_paths()).join(&0);
    let view_hash = xxhash_rust::xxh3::xxh3_64(&paths);
    let LogPosition { epoch, sequence } = position;
    format!("weir:{epoch:x}:{sequence:x}:{view_hash:x}")
}

fn decode_token(token: &[u8], mount_points: &Scope) -> Option<LogPosition> {
    let token = str::from_utf8(token).ok()?;
    let mut numbers = token.split(':').skip(1);
    let mut read_number = || u64::from_str_radix(numbers.next()?, 16).ok();
    let position = LogPosition {
        epoch: read_number()?,
        sequence: read_number()?,
    };
    (encode_token(position, mount_points) == token).then_some(position)
}
