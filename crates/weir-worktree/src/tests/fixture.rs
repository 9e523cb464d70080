//! A working tree in a temporary directory, and naive ways to read and write it.

use std::any::Any;
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tempfile::TempDir;
use weir_format::path::{is_within, iterate_ancestors};
use weir_format::{Entry, FileState, Id, Mode};
use weir_history::{History, MemoryRepository, RecordSink};

use super::faults::{FAULTS, Faults, SimulatedSystem};
use super::mounted::{DESCRIPTOR_COPY_LOCK, TestMount};
use crate::disk::{FileStat, Timestamp};
use crate::flush::{FlushJob, FlushPriority};
use crate::open_tree::OpenTree;
use crate::scan::watcher::Watcher;
use crate::{
    Caller, CheckoutRequest, CommitRequest, Description, Options, Result, TreeContext, TreeState,
    Warning, WarningKind, commands,
};

pub(crate) const DESCRIPTION: Description<'static> = Description {
    author: "agent",
    message: "Test",
    time_microseconds: 0,
};

/// A file's mode and content.
pub(crate) type Content = (Mode, Vec<u8>);
/// The content of every file, by path.
pub(crate) type Files = BTreeMap<Vec<u8>, Content>;

pub(crate) fn make_files(files: &[(&str, &str)]) -> Files {
    files
        .iter()
        .map(|&(path, text)| (path.into(), (Mode::File, text.into())))
        .collect()
}

/// Removes from `files` whatever a file at `path` excludes.
pub(crate) fn remove_overlapping(files: &mut Files, path: &[u8]) {
    files.retain(|other, _| !is_within(other, path) && !is_within(path, other));
}

/// It drives an [`OpenTree`] directly: no background thread runs, and dropping one is the same as a kill.
pub(crate) struct Fixture {
    pub mount: Option<TestMount>,
    pub directory: TempDir,
    pub root: PathBuf,
    pub repository: Arc<MemoryRepository>,
    pub history: History,
    pub tree: OpenTree,
    pub caller: Caller,
    /// Those of the last command.
    warnings: Mutex<Vec<Warning>>,
    options: Options,
}

impl Fixture {
    pub(crate) fn new(should_watch: bool) -> Self {
        FAULTS.set(Faults {
            superblock_id: Some(1),
            ..Faults::default()
        });
        // Thousands of trees are created, which is far quicker in memory.
        let directory = tempfile::tempdir_in("/dev/shm")
            .or_else(|_| tempfile::tempdir())
            .unwrap();
        let root = directory.path().join("tree");
        OpenTree::create(&root, "main").unwrap();
        let (repository, history) = MemoryRepository::create_with_history();
        let options = Options {
            is_read_only: false,
            background: should_watch,
        };
        let mount = TestMount::start(&root, &history);
        let tree = OpenTree::open(&root, options, &SimulatedSystem).unwrap();
        Self {
            mount,
            directory,
            root,
            repository,
            history,
            tree,
            caller: Caller {
                global_excludes: Some(String::new()),
                ..Caller::default()
            },
            warnings: Mutex::default(),
            options,
        }
    }

    /// Creates a tree in which `files` are checked out.
    pub(crate) fn with_files(should_watch: bool, files: &[(&str, &str)]) -> Self {
        let mut fixture = Self::new(should_watch);
        let id = fixture.store_files(None, &make_files(files));
        fixture.checkout(id).unwrap();
        fixture
    }

    /// Also mounts the tree again, if [`Self::mount`] has been dropped.
    pub(crate) fn reopen(&mut self) {
        if self.mount.is_none() {
            self.mount = TestMount::start(&self.root, &self.history);
        }
        self.tree = OpenTree::open(&self.root, self.options, &SimulatedSystem).unwrap();
    }

    pub(crate) fn run<T>(
        &mut self,
        command: impl FnOnce(&mut OpenTree, TreeContext<'_>) -> Result<T>,
    ) -> Result<T> {
        let _guard = self.mount.is_none().then(|| DESCRIPTOR_COPY_LOCK.read());
        let warnings = &self.warnings;
        warnings.lock().clear();
        let report_warning = |warning| warnings.lock().push(warning);
        let context = TreeContext {
            caller: Some(&self.caller),
            warnings: Some(&report_warning),
            ..TreeContext::new(&self.history, &*self.repository)
        };
        self.tree.prepare(context)?;
        command(&mut self.tree, context)
    }

    pub(crate) fn count_unwatched_files(&self) -> usize {
        let detector: &dyn Any = &*self.tree.detector;
        detector
            .downcast_ref()
            .map_or(0, Watcher::count_unwatched_files)
    }

    pub(crate) fn get_watcher(&self) -> &Watcher {
        let detector: &dyn Any = &*self.tree.detector;
        detector.downcast_ref().expect("the tree is watched")
    }

    pub(crate) fn set_branch(&mut self, branch: &str) -> Result<()> {
        self.run(|tree, context| commands::set_branch(tree, context, branch))
    }

    pub(crate) fn get_state(&mut self) -> TreeState {
        self.run(|tree, _| Ok(tree.state().clone())).unwrap()
    }

    pub(crate) fn checkout(&mut self, id: Id) -> Result<usize> {
        self.run(|tree, context| {
            commands::checkout(
                tree,
                context,
                CheckoutRequest {
                    id,
                    branch: None,
                    force: false,
                },
            )
        })
    }

    pub(crate) fn commit(&mut self, paths: &[Vec<u8>]) -> Result<Id> {
        let request = CommitRequest {
            paths,
            ..CommitRequest::new(DESCRIPTION)
        };
        self.run(|tree, context| Ok(commands::commit(tree, context, request)?.id))
    }

    /// Commits every change, with `--allow` for each of `paths`.
    pub(crate) fn commit_allowing(&mut self, paths: &[&str]) -> Result<Id> {
        let allowed_paths: Vec<Vec<u8>> = paths.iter().map(|&path| path.into()).collect();
        let request = CommitRequest {
            allowed_paths: &allowed_paths,
            ..CommitRequest::new(DESCRIPTION)
        };
        self.run(|tree, context| Ok(commands::commit(tree, context, request)?.id))
    }

    /// Returns the paths for which the last command reported `kind`.
    pub(crate) fn list_warnings(&self, kind: WarningKind) -> Vec<String> {
        let warnings = self.warnings.lock();
        let warnings = warnings.iter().filter(|warning| warning.kind == kind);
        warnings
            .map(|warning| warning.path.escape_ascii().to_string())
            .collect()
    }

    /// Starts a new process after a new boot.
    pub(crate) fn reboot(&mut self) {
        FAULTS.with_borrow_mut(|faults| faults.boot_count += 1);
        self.reopen();
    }

    /// Leaves `text` at `path` as a lost write does, without a new timestamp.
    pub(crate) fn damage(&self, path: &str, text: &str) {
        self.write(path, text);
        self.hide_last_change(path.as_bytes());
    }

    /// Makes the current timestamps of the file or directory `path` read as long ago.
    pub(crate) fn hide_last_change(&self, path: &[u8]) {
        if let Some(stat) = self.read_stat(path) {
            // The fingerprint must still differ from that of any other hidden change.
            self.simulate_timestamps(path, [stat.changed / 2; 2]);
        }
    }

    /// Makes `path` read as having this mtime and ctime, until it changes again.
    pub(crate) fn simulate_timestamps(&self, path: &[u8], timestamps: [Timestamp; 2]) {
        if let Ok(stat) = rustix::fs::lstat(self.get_path(path)).map(FileStat::from) {
            FAULTS.with_borrow_mut(|faults| {
                faults
                    .hidden_changes
                    .insert((stat.inode, stat.changed), timestamps)
            });
        }
    }

    /// Returns the metadata of `path` as the tree sees it.
    pub(crate) fn read_stat(&self, path: &[u8]) -> Option<FileStat> {
        let path = if path.is_empty() { b"." } else { path };
        self.tree.disk.create_cursor().stat(path).unwrap()
    }

    /// Returns the status as lines such as `modified a/b`.
    pub(crate) fn get_status_lines(&mut self) -> Vec<String> {
        let changes = self.run(commands::get_status).unwrap().changes;
        changes
            .iter()
            .map(|change| format!("{} {}", change.kind.as_str(), change.path.escape_ascii()))
            .collect()
    }

    pub(crate) fn flush(&mut self) {
        self.get_state();
        let job = FlushJob::begin(&mut self.tree).unwrap();
        let outcome = job.run(|| FlushPriority::Awaited).unwrap();
        job.finish(&mut self.tree, outcome).unwrap();
    }

    /// Stores a manifest of exactly `files`.
    pub(crate) fn store_files(&self, parent: Option<Id>, files: &Files) -> Id {
        let entries = files.iter().map(|(path, (mode, content))| {
            let content = self
                .history
                .write_content(content.clone().into(), None, &*self.repository)
                .unwrap();
            Entry {
                path,
                file: Some(FileState {
                    mode: *mode,
                    content,
                }),
            }
        });
        let header = DESCRIPTION
            .to_header(parent.into_iter().collect(), "main")
            .unwrap();
        let manifest = self.history.build_manifest(header, None, entries).unwrap();
        self.repository.write_manifest(&manifest).unwrap();
        manifest.id()
    }

    pub(crate) fn read_content(&self, file: FileState) -> Content {
        (
            file.mode,
            self.history
                .read_content(file.content, usize::MAX)
                .unwrap()
                .unwrap()
                .to_vec(),
        )
    }

    pub(crate) fn read_manifest_files(&self, id: Option<Id>) -> Files {
        let tree = self.history.load_tree(id).unwrap();
        tree.iterate_files()
            .map(|(path, file)| (path.to_vec(), self.read_content(file)))
            .collect()
    }

    pub(crate) fn read_disk(&self) -> Files {
        read_directory(&self.root)
    }

    pub(crate) fn get_path(&self, path: impl AsRef<[u8]>) -> PathBuf {
        self.root.join(OsStr::from_bytes(path.as_ref()))
    }

    /// Removes the file or directory at `path`, unless the path leads through a symlink.
    pub(crate) fn remove(&self, path: &[u8]) {
        if !iterate_ancestors(path).any(|ancestor| self.get_path(ancestor).is_symlink()) {
            let _ = fs::remove_file(self.get_path(path))
                .or_else(|_| fs::remove_dir_all(self.get_path(path)));
        }
    }

    /// Makes `path` free for a new file, by removing whatever is in the way and creating its directories.
    pub(crate) fn prepare_path(&self, path: &[u8]) {
        for ancestor in iterate_ancestors(path) {
            let _ = fs::remove_file(self.get_path(ancestor));
            let _ = fs::create_dir(self.get_path(ancestor));
        }
        self.remove(path);
    }

    /// Replaces whatever is at `path` with a new file.
    pub(crate) fn put(&self, path: &[u8], (mode, content): &Content) {
        self.prepare_path(path);
        let path = self.get_path(path);
        if *mode == Mode::Symlink {
            return symlink(OsStr::from_bytes(content), path).unwrap();
        }
        fs::write(&path, content).unwrap();
        let permissions = if *mode == Mode::Executable {
            0o755
        } else {
            0o644
        };
        fs::set_permissions(path, fs::Permissions::from_mode(permissions)).unwrap();
    }

    /// Writes `text` as an editor would: in place if the file exists.
    pub(crate) fn write(&self, path: &str, text: &str) {
        fs::create_dir_all(self.get_path(path).parent().unwrap()).unwrap();
        fs::write(self.get_path(path), text).unwrap();
    }
}

/// Reads every file below `root`, apart from the working tree's state.
pub(crate) fn read_directory(root: &Path) -> Files {
    let mut files = Files::new();
    let mut pending_paths = vec![root.to_owned()];
    while let Some(path) = pending_paths.pop() {
        let metadata = fs::symlink_metadata(&path).unwrap();
        let relative_path = path
            .strip_prefix(root)
            .unwrap()
            .as_os_str()
            .as_bytes()
            .to_vec();
        if metadata.is_symlink() {
            files.insert(
                relative_path,
                (
                    Mode::Symlink,
                    fs::read_link(&path).unwrap().into_os_string().into_vec(),
                ),
            );
        } else if metadata.is_file() {
            let mode = if metadata.permissions().mode() & 0o100 == 0 {
                Mode::File
            } else {
                Mode::Executable
            };
            files.insert(relative_path, (mode, fs::read(&path).unwrap()));
        } else if metadata.is_dir() && relative_path != b".weir" {
            pending_paths.extend(
                fs::read_dir(&path)
                    .unwrap()
                    .map(|entry| entry.unwrap().path()),
            );
        }
    }
    files
}

/// Returns the paths at which `left` and `right` differ.
pub(crate) fn list_different_paths(left: &Files, right: &Files) -> Vec<Vec<u8>> {
    let paths: std::collections::BTreeSet<_> = left.keys().chain(right.keys()).collect();
    paths
        .into_iter()
        .filter(|&path| left.get(path) != right.get(path))
        .cloned()
        .collect()
}

/// Compares without printing the content.
#[track_caller]
pub(crate) fn assert_same_files(actual: &Files, expected: &Files, description: &str) {
    let describe = |files: &Files, path| {
        files
            .get(path)
            .map(|(mode, content)| (*mode, content.len()))
    };
    let paths = list_different_paths(actual, expected);
    let differences: Vec<_> = paths
        .iter()
        .map(|path| {
            (
                path.escape_ascii().to_string(),
                describe(actual, path),
                describe(expected, path),
            )
        })
        .collect();
    assert!(
        differences.is_empty(),
        "{description}: (path, actual, expected) = {differences:?}"
    );
}
