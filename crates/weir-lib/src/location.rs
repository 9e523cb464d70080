//! Finding a working tree and its leaf on disk, and the lock that makes one process the leaf's owner.

use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use weir_gitdir::settings::is_linked_git_worktree;
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, unshare_files};
use weir_worktree::{find_linked_leaf, is_in_removed_tree};

use crate::error::PathContext;
use crate::leaf::restore_deleted_leaf;
use crate::{ApiError, ApiResult, ErrorCode};

const LOCK_FILE: &str = "daemon.lock";
/// The name of the daemon's socket, in the `.weir` of a leaf or of a sandboxed tree.
pub const SOCKET_FILE: &str = "daemon.sock";
/// Exists in the `.weir` that the sandbox of a tree sees.
pub(crate) const SANDBOX_MARKER_FILE: &str = "sandboxed";
/// An empty file of a leaf with sandboxes. Its inode serves the access check of a removal, after one has used all others.
pub const INODE_RESERVE_FILE: &str = "inode-reserve";

/// A working tree, and the leaf whose store it uses.
#[derive(Clone, Debug)]
pub struct Location {
    /// The canonical path of the working tree.
    pub tree_root: PathBuf,
    /// The metadata directory of the tree that `clone` created, or that of a sandboxed tree.
    pub leaf_directory: PathBuf,
    /// Whether the tree has its own token. Its leaf is then out of reach, apart from the socket.
    pub is_sandboxed: bool,
}

impl Location {
    /// Returns the location of the tree that `clone` creates at `tree_root`.
    pub fn from_clone_root(tree_root: PathBuf) -> Self {
        Location {
            leaf_directory: tree_root.join(LEAF_DIRECTORY),
            tree_root,
            is_sandboxed: false,
        }
    }

    /// Finds the innermost working tree that contains the canonical path `directory`. It restores a leaf that
    /// `git clean` has deleted with unpushed commits.
    pub fn find(directory: &Path) -> ApiResult<Self> {
        // The search would otherwise end at the leaf's first tree.
        if is_in_removed_tree(directory) {
            let message = format!("{} is in a removed working tree", directory.display());
            return Err(ApiError::new(ErrorCode::NotARepository, message)
                .with_hint("change to another directory, or pass one to `-C`"));
        }
        for root in directory.ancestors() {
            restore_deleted_leaf(root)?;
            if let Some(location) = Location::read(root)? {
                restore_deleted_leaf(location.get_clone_root())?;
                return Ok(location);
            }
            // A command would otherwise use the files of the tree around it.
            if is_linked_git_worktree(root)? {
                let message = format!(
                    "{} is a tree from `git worktree add`, not a weir working tree",
                    root.display()
                );
                return Err(ApiError::new(ErrorCode::NotARepository, message).with_hint(
                    "commit with git here and merge that branch in the weir tree, or use `weir worktree add DIR`",
                ));
            }
        }
        let message = format!("{} is not inside a weir working tree", directory.display());
        Err(ApiError::new(ErrorCode::NotARepository, message)
            .with_hint("pass `-C DIR`, or run `weir clone CLIENT_TOML DIR` to create one"))
    }

    /// Returns the working tree whose root is the canonical path `root`, if there is one.
    pub fn read(root: &Path) -> ApiResult<Option<Self>> {
        let path = root.join(LEAF_DIRECTORY);
        if !is_directory(&path)? {
            return Ok(None);
        }
        // Anyone can create `.weir` in a shared directory such as /tmp, and would receive the commits
        // of whoever works below it.
        let owner = path.symlink_metadata().with_path(&path)?.uid();
        if !is_trusted_user(owner) && owner != root.metadata().with_path(root)?.uid() {
            let message = format!(
                "{} belongs to another user (uid {owner}) than its parent",
                path.display()
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message)
                .with_hint("if it is your working tree, change its owner with `chown`"));
        }
        weir_worktree::mount::restore_git_mount(root).map_err(|error| {
            ApiError::from(error).with_hint("run `weir status` as the user who mounted the tree")
        })?;
        Ok(Some(Location {
            tree_root: root.to_owned(),
            is_sandboxed: path.join(SANDBOX_MARKER_FILE).exists(),
            leaf_directory: find_linked_leaf(root)?.unwrap_or(path),
        }))
    }

    /// As [`Self::find`], for a `command` that needs the leaf's files.
    pub fn find_leaf(directory: &Path, command: &str) -> ApiResult<Self> {
        let location = Self::find(directory)?;
        if !location.is_sandboxed {
            return Ok(location);
        }
        let message = format!("`{command}` is not allowed in a tree with its own token");
        Err(ApiError::new(ErrorCode::Forbidden, message)
            .with_hint("it concerns the whole leaf, so the host must run it there"))
    }

    /// Fails in the daemon's view of a sandboxed tree, which only a confined thread may use.
    pub fn refuse_private_view(&self) -> ApiResult<()> {
        if !weir_worktree::mount::is_sandboxed_tree(&self.tree_root) {
            return Ok(());
        }
        let message = format!(
            "{} is the daemon's view of a tree with its own token",
            self.tree_root.display()
        );
        Err(ApiError::new(ErrorCode::Forbidden, message)
            .with_hint("use the directory that `weir worktree list` shows"))
    }

    /// Returns the root of the tree that `clone` created.
    pub fn get_clone_root(&self) -> &Path {
        self.leaf_directory.parent().unwrap_or(&self.tree_root)
    }

    /// Returns the path of the socket on which the daemon accepts commands.
    pub fn get_socket_path(&self) -> PathBuf {
        self.leaf_directory.join(SOCKET_FILE)
    }

    /// Returns the path of the file that holds the running daemon's process id.
    pub fn get_pid_path(&self) -> PathBuf {
        self.leaf_directory.join("daemon.pid")
    }

    /// Returns the path of the background daemon's log.
    pub fn get_log_path(&self) -> PathBuf {
        self.leaf_directory.join("daemon.log")
    }
}

fn is_directory(path: &Path) -> ApiResult<bool> {
    let metadata = allow_absence(path.metadata()).with_path(path)?;
    Ok(metadata.is_some_and(|metadata| metadata.is_dir()))
}

/// Returns whether `uid` is this process's user or root, who can read its secrets anyway.
pub fn is_trusted_user(uid: u32) -> bool {
    uid == 0 || uid == rustix::process::geteuid().as_raw()
}

/// Exclusive ownership of a leaf's store and working trees. The kernel releases it when the process ends.
pub struct LeafLock {
    _file: File,
    /// Why this process may not write the leaf.
    write_denial: Option<io::Error>,
    identity: FileIdentity,
    path: PathBuf,
}

impl LeafLock {
    /// Takes the lock, or returns `None` if another process holds it.
    pub fn try_acquire(leaf_directory: &Path) -> ApiResult<Option<Self>> {
        let path = leaf_directory.join(LOCK_FILE);
        if !is_directory(leaf_directory)? {
            let message = format!(
                "the leaf {} of this working tree does not exist",
                leaf_directory.display()
            );
            return Err(ApiError::new(ErrorCode::NotARepository, message).with_hint(
                "move it back, or run `weir clone CLIENT_TOML DIR` and copy your files there",
            ));
        }
        let (file, write_denial) = match File::options().create(true).append(true).open(&path) {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem
                ) =>
            {
                (File::open(&path).with_path(&path)?, Some(error))
            }
            result => (result.with_path(&path)?, None),
        };
        match file.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Ok(None),
            Err(TryLockError::Error(error)) => return Err(error).with_path(&path),
        }
        let metadata = file.metadata().with_path(&path)?;
        let is_shared = metadata.nlink() > 1 && write_denial.is_none();
        let lock = LeafLock {
            identity: metadata.into(),
            _file: file,
            write_denial,
            path,
        };
        if lock.is_orphaned() {
            // The previous owner replaced the file, as below.
            return Ok(None);
        }
        if is_shared {
            // `cp -al` made a second leaf, which would write into this one's log. The shared lock excludes it meanwhile.
            unshare_files(leaf_directory, &lock.path).with_path(leaf_directory)?;
            fs::remove_file(&lock.path).with_path(&lock.path)?;
            return Self::try_acquire(leaf_directory);
        }
        Ok(Some(lock))
    }

    /// Fails if this process may only read the leaf.
    pub fn check_is_writable(&self) -> ApiResult<()> {
        let Some(error) = &self.write_denial else {
            return Ok(());
        };
        let message = format!(
            "cannot write {}: {error}",
            self.get_leaf_directory().display()
        );
        Err(ApiError::new(ErrorCode::Io, message)
            .with_hint("only queries such as `status`, `diff` and `log` work on a read-only leaf"))
    }

    /// Returns whether the leaf has been deleted, moved or replaced since the lock was taken.
    pub fn is_orphaned(&self) -> bool {
        self.identity.is_replaced(&self.path)
    }

    /// Returns the directory that the lock guards.
    pub fn get_leaf_directory(&self) -> &Path {
        self.path
            .parent()
            .expect("the lock file is in the leaf directory")
    }
}

/// Tells a file from another that has taken its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FileIdentity {
    device: u64,
    inode: u64,
}

impl FileIdentity {
    /// Returns whether `path` is known to be absent or another file. An I/O error shows neither.
    pub fn is_replaced(self, path: &Path) -> bool {
        match fs::metadata(path) {
            Ok(metadata) => self != metadata.into(),
            Err(error) => crate::is_absent(&error),
        }
    }
}

impl From<Metadata> for FileIdentity {
    fn from(metadata: Metadata) -> Self {
        FileIdentity {
            device: metadata.dev(),
            inode: metadata.ino(),
        }
    }
}
