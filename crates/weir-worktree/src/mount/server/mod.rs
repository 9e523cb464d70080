//! The FUSE server of one mounted tree.
//!
//! | In `.weir/mount/` | Holds |
//! |---|---|
//! | `nodes`, `nodes.copy` | The [`log`] of every inode and directory entry |
//! | `base`, `base.copy` | The [`base`], to which the log is relative |
//! | `files/NUMBER` | The [`backing`] file of an edit |
//! | `mappable` | The ids of the [`mappable`] files |
//! | `lost-stores-NUMBER` | A [report](super::lost_stores) of those of a killed server |
//! | `control.sock` | The socket of [`control`] |
//! | `server.pid` | The process id of the last server |
//! | `server.namespace` | Its mount namespace |
//! | `staging`, `export` | The mount, and a sandbox's view of it, while they are being assembled |

mod access;
mod admission;
mod backing;
mod base;
mod clock;
mod control;
mod copies;
mod cursor;
mod entries;
mod fuse;
mod git_entry;
mod git_settings;
mod handles;
mod invalidation;
mod log;
mod lookup;
mod mappable;
mod mounting;
mod native;
mod nodes;
mod replies;
mod requester;
mod root_path;
mod scheduling;
mod searches;
mod state;
mod store_client;
mod submounts;
mod succession;
mod throttling;
mod update;
mod volume;
mod writeback;

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fuser::{BackgroundSession, Notifier, Session, SessionACL};
use rustix::fs::{AtFlags, statat};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::setpriority_process;
use rustix::thread::gettid;
use weir_os::files::sync_directory;

pub(super) use self::backing::get_descriptor_path;
use self::backing::{BACKING_DIRECTORY, to_attributes};
use self::fuse::{RequestHandler, THREAD_COUNT};
use self::log::NodeLog;
use self::mappable::MappableFiles;
use self::mounting::{IsolatedThread, is_disconnected, read_mount_id, run_isolated};
pub(super) use self::mounting::{
    StagedMount, attach_mounts, detach_dead_mount, detach_mount, is_attached, open_dead_mount,
    open_path, read_namespace,
};
pub use self::mounting::{check_mounting_is_permitted, find_dead_mount};
use self::nodes::{Content, METADATA_NODE, Operation, ROOT};
use self::root_path::RootPath;
#[cfg(test)]
pub(crate) use self::searches::MIN_SEARCH_OPEN_COUNT;
use self::state::State;
use self::store_client::StoreClient;
pub(super) use self::submounts::Submount;
pub use self::succession::find_replaced_directory;
use self::throttling::SearchThrottle;
use self::volume::Volume;
use self::writeback::collect_dirty_pages;
use super::export::read_device_of;
use super::git_mount::GIT_SOURCE;
use super::listener::{Connections, Listener};
use super::{
    CONTROL_SOCKET, MOUNT_DIRECTORY, NAMESPACE_FILE, UncoveredView, is_served, read_device,
};
use crate::error::IoContext;
use crate::removal::LOWEST_PRIORITY;
use crate::{Error, Result, find_linked_leaf};

const METADATA_DIRECTORY: &str = ".weir";
const STAGING_DIRECTORY: &str = "staging";
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const WRITEBACK_INTERVAL: Duration = Duration::from_secs(5);
/// The daemon detaches the other mounts of a deleted tree meanwhile.
const DISCARD_DELAY: Duration = Duration::from_millis(200);
/// How often, and how many times, a new server checks for another that is starting or stopping.
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_LOCK_ATTEMPT_COUNT: usize = 6000;

struct Shared {
    volume: Volume,
    mappable_files: MappableFiles,
    throttle: SearchThrottle,
    notifier: OnceLock<Notifier>,
    /// The major and minor number of the mount's file system.
    device: OnceLock<(u32, u32)>,
    last_git_view: git_settings::LastView,
    /// Is held while a request reads or changes the marker.
    update_lock: parking_lot::Mutex<()>,
    /// Whether the tree is being deleted.
    is_discarded: AtomicBool,
    stop_sender: Sender<()>,
    connections: Connections,
    /// The locked `.weir/mount`, opened beneath the mount.
    directory: File,
    root: Arc<RootPath>,
    /// An update that has been applied must not fail for lack of a thread.
    invalidation_thread: IsolatedThread,
}

impl Shared {
    /// Returns the tree's path, which changes when a directory above it is moved.
    fn find_root(&self) -> io::Result<PathBuf> {
        self.root.find_path()
    }

    fn request_stop(&self) {
        // The server may have stopped already.
        let _ = self.stop_sender.send(());
    }
}

/// Serves a mounted tree, on threads of its own.
pub struct MountServer {
    shared: Arc<Shared>,
    session: BackgroundSession,
    listener: Listener,
    nested_roots: Vec<PathBuf>,
    #[cfg(test)]
    rewrites_log: bool,
    stop_receiver: Receiver<()>,
}

impl MountServer {
    /// Mounts the tree at the canonical path `root`. Returns `None` if another server has.
    ///
    /// `start_daemon` is called with the root of the leaf's first tree when no process supplies stored content. It must not block.
    pub fn mount(root: &Path, start_daemon: fn(&Path)) -> Result<Option<Self>> {
        let locked = lock_directory(root).at_path("lock the mount of", root)?;
        let Some((directory, view)) = locked else {
            return Ok(None);
        };
        let path = root.to_owned();
        view.run(move || check_has_no_files(&path))?;
        let (state, files) = State::load(&get_descriptor_path(&directory))
            .at_path("load", &root.join(MOUNT_DIRECTORY))?;
        let mappable_files = MappableFiles::load(&get_descriptor_path(&directory), &state.table)
            .at_path(
                "report the mapped files of the last server in",
                &root.join(MOUNT_DIRECTORY),
            )?;
        // Both files are optional, and a tree must mount on a full disk.
        let _ = fs::write(
            get_descriptor_path(&directory).join("server.pid"),
            format!("{}\n", std::process::id()),
        );
        let _ = read_namespace()
            .and_then(|name| fs::write(get_descriptor_path(&directory).join(NAMESPACE_FILE), name));
        let root_path = Arc::new(RootPath::open(root, view.is_private()).at_path("open", root)?);
        let store = open_store(root, &root_path, &view, start_daemon)?;
        let (stop_sender, stop_receiver) = mpsc::channel();
        let shared = Arc::new(Shared {
            volume: Volume::new(state, files, store),
            mappable_files,
            throttle: SearchThrottle::default(),
            notifier: OnceLock::new(),
            device: OnceLock::new(),
            last_git_view: Default::default(),
            update_lock: Default::default(),
            is_discarded: AtomicBool::new(false),
            stop_sender,
            connections: Connections::default(),
            directory,
            root: root_path,
            invalidation_thread: IsolatedThread::start().at_path("mount", root)?,
        });

        let staging_path = root.join(MOUNT_DIRECTORY).join(STAGING_DIRECTORY);
        let mut binds = vec![(root.join(METADATA_DIRECTORY), METADATA_DIRECTORY)];
        if git_entry::prepare_git_entry(&shared).at_path("mount .git in", root)? {
            binds.push((root.join(GIT_SOURCE), ".git"));
        }
        let dead_mount = open_dead_mount(root).at_path("open", root)?;
        let source = succession::format_source(dead_mount.as_ref());
        let list_mounted_trees = || {
            // No server may run on a state that a sandbox has written.
            match statat(&shared.directory, "../public", AtFlags::SYMLINK_NOFOLLOW) {
                Err(Errno::NOENT) => {
                    submounts::list_mounted_trees(&shared.volume.state.lock().table)
                }
                _ => Vec::new(),
            }
        };
        let submounts = Submount::list(dead_mount.as_ref(), list_mounted_trees)
            .at_path("list the mounts in", root)?;
        let nested_trees = submounts.iter().filter(|mount| mount.is_nested_tree());
        let nested_roots = Vec::from_iter(nested_trees.map(|mount| root.join(&mount.path)));
        let path = staging_path.clone();
        let (staged, device) = view.run(move || StagedMount::create(&path, &source))?;
        let attach = || -> io::Result<Self> {
            let mut config = fuser::Config::default();
            config.n_threads = Some(THREAD_COUNT);
            let handler = RequestHandler::new(Arc::clone(&shared));
            let session = Session::from_fd(handler, device, SessionACL::All, config)?.spawn()?;
            shared.notifier.get_or_init(|| session.notifier());
            let (device, mounts, submounts) = view.run(move || {
                let device = read_device(&staging_path)?;
                io::Result::Ok((device, staged.assemble(binds, &submounts)?, submounts))
            })?;
            shared.device.get_or_init(|| device);
            attach_mounts(&mounts, root, &submounts)?;
            mounting::detach_hidden_sandboxes(&shared.directory);
            let listener = Listener::start(
                &get_descriptor_path(&shared.directory).join(CONTROL_SOCKET),
                shared.connections.clone(),
                {
                    let shared = Arc::clone(&shared);
                    move |channel| control::answer_request(&shared, channel)
                },
            )?;
            Ok(Self {
                shared,
                session,
                listener,
                nested_roots,
                #[cfg(test)]
                rewrites_log: crate::tests::mounted::REWRITES_LOG.get(),
                stop_receiver,
            })
        };
        attach().map(Some).at_path("mount", root)
    }

    /// Returns the roots of the mounted trees that were below the dead mount. Each is a dead mount now.
    pub fn get_nested_roots(&self) -> &[PathBuf] {
        &self.nested_roots
    }

    /// Returns a function that makes [`Self::run`] return.
    pub fn create_stopper(&self) -> impl Fn() + Send + use<> {
        let sender = self.shared.stop_sender.clone();
        move || _ = sender.send(())
    }

    /// Serves until it is stopped, or the tree is unmounted or deleted, and then unmounts.
    /// It calls `handle_tick` every second.
    pub fn run(self, mut handle_tick: impl FnMut()) -> Result<()> {
        let Self {
            shared,
            session,
            listener,
            nested_roots: _,
            #[cfg(test)]
            rewrites_log,
            stop_receiver,
        } = self;
        let volume = &shared.volume;
        let mut last_writeback_time = Instant::now();
        while stop_receiver.recv_timeout(MAINTENANCE_INTERVAL).is_err()
            && !volume.state.lock().log.is_deleted()
        {
            // The state is in an outer tree's dead mount. This one stays, so that the outer one's next server finds it.
            if is_disconnected(rustix::fs::fstatfs(&shared.directory)) {
                return Err(Errno::NOTCONN).in_operation("use", MOUNT_DIRECTORY.as_bytes());
            }
            shared.last_git_view.clear();
            volume.store.release_resources();
            volume.state.lock().searches.remove_ended();
            volume.state.lock().written_files = Vec::new();
            handle_tick();
            // The kernel discards the dirty pages of a killed server.
            if let Err(error) = collect_dirty_pages(&shared) {
                tracing::warn!(%error, "cannot write back the pages of mapped files");
            }
            if let Err(error) = volume.free_disk_space() {
                tracing::warn!(%error, "cannot free the disk space of deleted edits");
            }
            if last_writeback_time.elapsed() >= WRITEBACK_INTERVAL {
                last_writeback_time = Instant::now();
                if let Err(error) = volume.write_back_edits() {
                    tracing::warn!(%error, "cannot write the edits back to the disk");
                }
            }
        }
        drop(listener);
        // Whoever drops the last reference to the mount frees its inodes, which takes a second after a search.
        let is_discarded = shared.is_discarded.load(Ordering::Relaxed);
        let last_reference = is_discarded.then(|| open_path(&shared.find_root()?));
        let detach = || -> io::Result<()> {
            let root = shared.find_root()?;
            // The mount may be gone already.
            let has_collected_pages = collect_dirty_pages(&shared).is_ok();
            let device = shared.device.get().copied();
            run_isolated(move || {
                let directory = open_path(&root)?;
                if Some(read_device_of(&directory)?) == device {
                    // Whoever still uses the mount gets errors, instead of writing where no path leads.
                    unmount(
                        get_descriptor_path(&directory),
                        UnmountFlags::DETACH | UnmountFlags::FORCE,
                    )?;
                }
                Ok(())
            })?;
            drop(session);
            if has_collected_pages {
                shared.mappable_files.delete_log()?;
            }
            // Half of the tests then load a rewritten log.
            #[cfg(test)]
            if rewrites_log {
                let mut state = volume.state.lock();
                let operations = state.table.list_operations();
                state.log.rewrite(&operations)?;
            }
            volume.sync_log()
        };
        let result = detach().in_operation("unmount", b"");
        // The last threads may take a moment to end.
        shared
            .directory
            .unlock()
            .in_operation("unlock", MOUNT_DIRECTORY.as_bytes())?;
        if last_reference.is_some() {
            std::thread::sleep(DISCARD_DELAY);
            let _ = setpriority_process(Some(gettid()), LOWEST_PRIORITY);
        }
        result
    }
}

/// Opens the store of the leaf of the tree at `root`.
fn open_store(
    root: &Path,
    root_path: &Arc<RootPath>,
    view: &UncoveredView,
    start_daemon: fn(&Path),
) -> Result<StoreClient> {
    let path = root.to_owned();
    let Some(leaf_path) = view.run(move || find_linked_leaf(&path))? else {
        let (path, root_path) = (root.join(METADATA_DIRECTORY), Arc::clone(root_path));
        let directory = view.run(move || File::open(&path).at_path("open", &path))?;
        return Ok(StoreClient::new(directory, move |_| {
            root_path
                .find_path()
                .iter()
                .for_each(|path| start_daemon(path));
        }));
    };
    let directory = File::open(&leaf_path).at_path("open", &leaf_path)?;
    Ok(StoreClient::new(directory, move |directory| {
        // The descriptor follows a leaf that moves. Its path is `/` once the leaf's first tree has been unmounted.
        let path = fs::read_link(get_descriptor_path(directory)).unwrap_or_default();
        path.parent().or(leaf_path.parent()).map(start_daemon);
    }))
}

/// Returns the locked mount directory with the view that has it, or `None` once another server answers.
fn lock_directory(root: &Path) -> io::Result<Option<(File, UncoveredView)>> {
    let mut last_error = io::ErrorKind::TimedOut.into();
    let mut private_view = None;
    for _ in 0..MAX_LOCK_ATTEMPT_COUNT {
        if is_served(root) {
            return Ok(None);
        }
        let view = private_view.take();
        let view = view.map_or_else(|| UncoveredView::create(root), Ok)?;
        let path = root.to_owned();
        match view.run(move || try_lock_directory(&path)) {
            Ok(Some(directory)) => return Ok(Some((directory, view))),
            Ok(None) => {}
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::NotConnected | io::ErrorKind::ConnectionAborted
                ) =>
            {
                last_error = error
            }
            Err(error) => return Err(error),
        }
        private_view = Some(view).filter(UncoveredView::is_private);
        std::thread::sleep(LOCK_POLL_INTERVAL);
    }
    Err(last_error)
}

fn try_lock_directory(root: &Path) -> io::Result<Option<File>> {
    let directory = File::open(root.join(MOUNT_DIRECTORY))?;
    match directory.try_lock() {
        // It may have been opened through the last server's mount.
        Ok(()) if read_mount_id(&directory)? == read_mount_id(&open_path(root)?)? => {
            Ok(Some(directory))
        }
        Ok(()) | Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Fails if the mount would hide files, which a process has created while the tree was not mounted.
pub(super) fn check_has_no_files(root: &Path) -> Result<()> {
    let mut names = Vec::new();
    for entry in fs::read_dir(root).at_path("list directory", root)? {
        names.push(
            entry
                .at_path("list directory", root)?
                .file_name()
                .into_encoded_bytes(),
        );
    }
    names.retain(|name| name != METADATA_DIRECTORY.as_bytes());
    names.sort();
    if names.is_empty() {
        Ok(())
    } else {
        Err(Error::MountPointNotEmpty(names))
    }
}

/// Durably and atomically creates the state of an empty tree at `path`, which is in its metadata directory.
pub(super) fn create_state(path: &Path) -> io::Result<()> {
    let metadata_directory = path
        .parent()
        .expect("the path is in the metadata directory");
    let content = Content::Directory(to_attributes(&rustix::fs::stat(
        metadata_directory.join(".."),
    )?));
    let operations = [
        Operation::Define(ROOT, content),
        Operation::Define(METADATA_NODE, content),
        Operation::SetEntry {
            parent: ROOT,
            name: METADATA_DIRECTORY.as_bytes().into(),
            node: Some(METADATA_NODE),
        },
    ];
    let temporary_path = path.with_extension("new");
    fs::create_dir_all(temporary_path.join(BACKING_DIRECTORY))?;
    if NodeLog::create(&temporary_path, &operations)?.needs_rewrite() {
        return Err(Errno::IO.into());
    }
    fs::rename(temporary_path, path)?;
    sync_directory(metadata_directory)
}
