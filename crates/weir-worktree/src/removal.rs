//! Deletes a linked working tree, so that a failure at any point can be followed by another attempt.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::CWD;
use rustix::process::setpriority_process;
use rustix::thread::gettid;
use weir_os::files::{allow_absence, remove_untrusted_directory, sync_directory};
use weir_os::mount_table::MountTable;

use crate::disk::is_mount_point;
use crate::error::IoContext;
use crate::links::{LEAF_LINK, REGISTRATION_LINK};
use crate::mount::{has_own_git_mount, is_own_bind_mount, list_nested_trees};
use crate::state_directory::{STATE_DIRECTORY, UpdateTag};
use crate::{Error, Result};

const METADATA_DIRECTORY: &str = ".weir";
/// Exists once a removal has passed its checks.
const MARKER_FILE: &str = ".weir/removing";
/// Holds the removed trees until they are deleted, in the leaf's directory.
const REMOVED_DIRECTORY: &str = "removed-trees";
/// Marks an entry of [`REMOVED_DIRECTORY`] whose subdirectories a sandbox has written.
const SANDBOX_EXTENSION: &str = "sandbox";
/// The nice value of a thread that frees what a removed tree held.
pub(crate) const LOWEST_PRIORITY: i32 = 19;

/// What lies below a working tree and is not its own.
#[derive(Debug, Default)]
pub struct NestedContent {
    /// The roots of working trees, of any leaf.
    pub tree_roots: Vec<PathBuf>,
    /// Directories on which something is mounted.
    pub mount_points: Vec<PathBuf>,
    /// Why a directory that this process may not read was not searched.
    pub permission_error: Option<Error>,
}

impl NestedContent {
    /// Searches everything below `root`. No symlink is followed.
    pub fn find(root: &Path) -> Result<Self> {
        let mut content = Self::default();
        let mut directories = vec![root.to_owned()];
        // The server of a mounted tree searches only its edits.
        if let Some(tree_roots) = list_nested_trees(root)? {
            content.tree_roots = tree_roots;
            content.mount_points = list_mount_points(root)?;
            directories = vec![root.join(METADATA_DIRECTORY)];
        }
        while let Some(directory) = directories.pop() {
            match content.search_directory(root, &directory) {
                Err(error) if error.is_permission_denied() => {
                    content.permission_error = Some(error)
                }
                result => directories.extend(result?),
            }
        }
        Ok(content)
    }

    /// Searches the sandboxed tree that the daemon has mounted at `root`, and the host sees at `directory`. It reads no file
    /// that the sandbox can write, and returns paths below `directory`.
    pub fn find_in_sandbox(root: &Path, directory: &Path) -> Result<Self> {
        let tree_roots = list_nested_trees(root)?;
        let tree_roots =
            tree_roots.ok_or_else(|| Error::MountDisconnected(ErrorKind::NotConnected.into()))?;
        let paths = tree_roots
            .iter()
            .filter_map(|path| path.strip_prefix(root).ok());
        let mut mount_points = list_mount_points(directory)?;
        let git_path = directory.join(".git");
        let own_paths = [git_path.join(weir_gitdir::LINK_MOUNT_DIRECTORY), git_path];
        mount_points.retain(|path| !own_paths.contains(path));
        Ok(Self {
            tree_roots: paths.map(|path| directory.join(path)).collect(),
            mount_points,
            permission_error: None,
        })
    }

    /// Returns the subdirectories that must be searched too.
    fn search_directory(&mut self, root: &Path, directory: &Path) -> Result<Vec<PathBuf>> {
        let mut subdirectories = Vec::new();
        for path in list_subdirectories(directory).at_path("list directory", directory)? {
            if is_mount_point(CWD, path.as_os_str().as_encoded_bytes()).at_path("stat", &path)?
                && !is_own_bind_mount(root, &path)?
            {
                self.mount_points.push(path);
                continue;
            }
            if directory != root && path.ends_with(METADATA_DIRECTORY) {
                self.tree_roots.push(directory.to_owned());
            }
            subdirectories.push(path);
        }
        Ok(subdirectories)
    }
}

/// Returns the mount points below the mounted tree at `root`, except its own.
fn list_mount_points(root: &Path) -> Result<Vec<PathBuf>> {
    let text = weir_fsmonitor::read_mounts(root).at_path("list the mounts in", root)?;
    let table = MountTable::parse(&text).ok_or(io::Error::from(ErrorKind::InvalidData));
    let table = table.at_path("list the mounts in", root)?;
    let mut own_paths = vec![Path::new(""), Path::new(METADATA_DIRECTORY)];
    own_paths.extend(has_own_git_mount(root).then_some(Path::new(".git")));
    let is_foreign = |path: &&Path| !own_paths.contains(path);
    let paths = table.iterate_mount_points(root).filter(is_foreign);
    Ok(paths.map(|path| root.join(path)).collect())
}

/// Returns whether an earlier [`remove_tree`] of `root` did not finish.
pub fn is_partly_removed(root: &Path) -> Result<bool> {
    let marker_path = root.join(MARKER_FILE);
    if marker_path.try_exists().at_path("stat", &marker_path)? {
        return Ok(true);
    }
    Ok(root.try_exists().at_path("stat", root)? && list_content(root)?.is_empty())
}

/// Returns whether the canonical path `directory` is in a tree that [`remove_tree`] has moved into a leaf.
///
/// A process whose current directory was in the tree has such a path until the deletion ends.
pub fn is_in_removed_tree(directory: &Path) -> bool {
    let suffix = Path::new(METADATA_DIRECTORY).join(REMOVED_DIRECTORY);
    directory.ancestors().any(|path| path.ends_with(&suffix))
}

/// Deletes, on a thread of its own, the trees that [`remove_tree`] has moved into `leaf_directory`.
pub fn resume_deletions(leaf_directory: &Path) {
    /// One thread deletes at a time.
    static LOCK: Mutex<()> = Mutex::new(());
    let directory = leaf_directory.join(REMOVED_DIRECTORY);
    let delete_trees = move |directory: PathBuf| {
        let _guard = LOCK.lock();
        // This thread only gets the CPU time that commands leave.
        let _ = setpriority_process(Some(gettid()), LOWEST_PRIORITY);
        for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
            let path = entry.path();
            let result = if path.extension() == Some(SANDBOX_EXTENSION.as_ref()) {
                remove_untrusted_directory(&path).at_path("delete", &path)
            } else {
                remove_path(&path)
            };
            if let Err(error) = result {
                tracing::warn!(%error, "cannot delete a removed working tree");
            }
        }
    };
    if fs::read_dir(&directory).is_ok_and(|mut entries| entries.next().is_some()) {
        // Without the thread, the next removal or daemon deletes them.
        let thread = std::thread::Builder::new().name("tree-removal".to_owned());
        let _ = thread.spawn(move || delete_trees(directory));
    }
}

/// Starts [`remove_untrusted_directory`] of `path` in the background, after moving it within `leaf_directory`.
pub fn begin_sandbox_deletion(path: &Path, leaf_directory: &Path) -> io::Result<()> {
    begin_deletion(path, leaf_directory, SANDBOX_EXTENSION)
}

fn begin_deletion(path: &Path, leaf_directory: &Path, extension: &str) -> io::Result<()> {
    let directory = leaf_directory.join(REMOVED_DIRECTORY);
    (DirBuilder::new().recursive(true).mode(0o700)).create(&directory)?;
    let new_path = directory.join(UpdateTag::generate().0.to_string());
    fs::rename(path, new_path.with_extension(extension))?;
    resume_deletions(leaf_directory);
    Ok(())
}

/// Deletes `root`, with any read-only directories in it. The tree must have no handle.
///
/// A process that outlasts the command passes `leaf_directory`. If that is on the same mount, the tree is only moved
/// there, and deleted in the background.
pub fn remove_tree(root: &Path, leaf_directory: Option<&Path>) -> Result<()> {
    let content = list_content(root)?;
    if !content.is_empty() {
        let marker_path = root.join(MARKER_FILE);
        File::create(&marker_path).at_path("create", &marker_path)?;
        // The state goes first. Otherwise the files deleted before an interruption would be changes to commit.
        remove_path(&root.join(STATE_DIRECTORY))?;
        sync_directory(&root.join(METADATA_DIRECTORY)).at_path("sync", root)?;
    }
    if leaf_directory.is_some_and(|directory| begin_deletion(root, directory, "").is_ok()) {
        return Ok(());
    }
    for path in content.iter().chain(&list_last_paths(root)) {
        remove_path(path)?;
    }
    remove_path(root)
}

/// Returns what identifies a partly removed tree, in the order of its deletion.
fn list_last_paths(root: &Path) -> [PathBuf; 4] {
    [
        MARKER_FILE,
        REGISTRATION_LINK,
        LEAF_LINK,
        METADATA_DIRECTORY,
    ]
    .map(|path| root.join(path))
}

/// Returns the other entries of `root` and of its metadata directory.
fn list_content(root: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for directory in [root, &root.join(METADATA_DIRECTORY)] {
        for entry in allow_absence(fs::read_dir(directory))
            .at_path("list directory", directory)?
            .into_iter()
            .flatten()
        {
            paths.push(entry.at_path("list directory", directory)?.path());
        }
    }
    let last_paths = list_last_paths(root);
    paths.retain(|path| !last_paths.contains(path));
    Ok(paths)
}

fn remove_path(path: &Path) -> Result<()> {
    let result = match allow_absence(fs::remove_file(path)) {
        Err(error) if error.kind() == ErrorKind::IsADirectory => match fs::remove_dir_all(path) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                make_directories_writable(path).and_then(|()| fs::remove_dir_all(path))
            }
            result => result,
        },
        result => result.map(|_| ()),
    };
    result.at_path("delete", path)
}

/// Go's module cache and Bazel's output, among others, consist of read-only directories.
fn make_directories_writable(path: &Path) -> io::Result<()> {
    let mut directories = vec![path.to_owned()];
    while let Some(directory) = directories.pop() {
        if directory.symlink_metadata()?.permissions().mode() & 0o700 != 0o700 {
            fs::set_permissions(&directory, Permissions::from_mode(0o700))?;
        }
        directories.extend(list_subdirectories(&directory)?);
    }
    Ok(())
}

fn list_subdirectories(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}
