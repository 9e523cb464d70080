//! Gives a new mount the mounts that are below the dead one, which are detached with that
//! (journal/design/replacing-a-dead-mount.md).

use std::cell::LazyCell;
use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, mkdirat, openat2};
use rustix::mount::{MoveMountFlags, OpenTreeFlags, move_mount, open_tree};
use weir_gitdir::LINK_MOUNT_DIRECTORY;
use weir_os::mount_table::MountTable;

use super::METADATA_DIRECTORY;
use super::backing::get_descriptor_path;
use super::mounting::{
    FILE_SYSTEM_TYPE, MOUNT_TABLE_PATH, create_dead_mount, read_mount_id, run_isolated,
};
use super::nodes::{NodeTable, ROOT};
use super::succession::format_source;
use crate::mount::MOUNT_DIRECTORY;
use crate::mount::export::{PUBLIC_DIRECTORY, make_mounts_private, set_attributes};

/// The type of the disconnected mount that replaces one which could not be copied.
const LOST_FILE_SYSTEM_TYPE: &str = "fuse.weir-lost";

/// A mount below the root of a dead one.
pub(in crate::mount) struct Submount {
    /// Relative to that root.
    pub path: PathBuf,
    replacement: Replacement,
}

enum Replacement {
    /// A detached copy, with its own submounts.
    Copy(OwnedFd),
    /// As [`Self::Copy`], in the peer groups of the original, from which running sandboxes receive mounts.
    SandboxView(OwnedFd),
    /// A bind of a path of the new mount. A copy would show the dead one.
    Bind {
        source_path: PathBuf,
        /// The `MOUNT_ATTR_` flags to set.
        attributes: u64,
    },
    /// A dead mount with this source. The tree's state is in the outer one, so it needs a new server too.
    NestedTree(String),
    /// A disconnected mount, so that the path does not show the covered files. A lookup in the dead mount succeeds only
    /// if the kernel has it cached.
    Lost,
}

impl Submount {
    /// Lists those of `dead_mount`, apart from the tree's own at `.weir` and `.git`. The dead mount of a [`Replacement::NestedTree`] has
    /// none, and gets the paths that `list_mounted_trees` returns.
    pub(in crate::mount) fn list(
        dead_mount: Option<&OwnedFd>,
        list_mounted_trees: impl FnOnce() -> Vec<PathBuf>,
    ) -> io::Result<Vec<Self>> {
        let Some(dead_mount) = dead_mount else {
            return Ok(Vec::new());
        };
        let table = MountTable::parse(&fs::read(MOUNT_TABLE_PATH)?);
        let table = table.ok_or(io::ErrorKind::InvalidData)?;
        let dead_id = read_mount_id(dead_mount)?;
        let submounts = table.list_submounts(dead_id);
        if submounts.is_empty() {
            let trees = list_mounted_trees().into_iter().map(|path| Self {
                path,
                replacement: Replacement::NestedTree(format_source(None::<&OwnedFd>)),
            });
            return Ok(trees.collect());
        }
        let find_source_path =
            |path: &Path| table.find_source_path(&table.find_mount_point(dead_id)?.join(path));
        let git_path = Path::new(".git");
        let git_id = submounts
            .iter()
            .find(|mount| mount.path == git_path)
            .map(|mount| mount.id);
        let find_bound_path = |id| match table.find_bound_path(id, dead_id) {
            Some(path) => Some(path.to_owned()),
            None => Some(git_path.join(table.find_bound_path(id, git_id?)?)),
        };
        let tree_paths = LazyCell::new(list_mounted_trees);
        let mut pending = Vec::from_iter(
            submounts
                .into_iter()
                .map(|mount| (mount.path.to_owned(), mount)),
        );
        let mut submounts = Vec::new();
        while let Some((path, mount)) = pending.pop() {
            if path == Path::new(METADATA_DIRECTORY) || path == git_path.join(LINK_MOUNT_DIRECTORY)
            {
                continue;
            }
            let list_children = || {
                let children = table.list_submounts(mount.id).into_iter();
                children.map(|child| (path.join(child.path), child))
            };
            if path == git_path {
                pending.extend(list_children());
                continue;
            }
            let root = open_below(dead_mount, &path);
            let replacement = if let Some(source_path) = find_bound_path(mount.id) {
                pending.extend(list_children());
                Replacement::Bind {
                    source_path,
                    attributes: mount.attributes,
                }
            } else if (!path.starts_with(git_path)
                && mount.bound_paths.contains(&METADATA_DIRECTORY.as_ref()))
                || tree_paths.contains(&path)
            {
                // Its dead mount has no `.weir` until its server has replaced that.
                Replacement::NestedTree(format_source(root.as_ref().ok()))
            } else {
                let is_sandbox_view = find_source_path(&path.join(METADATA_DIRECTORY))
                    .is_some_and(|path| path.ends_with(PUBLIC_DIRECTORY));
                root.and_then(|root| copy_mounts(root, is_sandbox_view))
                    .unwrap_or_else(|error| {
                        tracing::warn!(%error, path = %path.display(), "cannot keep a mount");
                        Replacement::Lost
                    })
            };
            submounts.push(Self { path, replacement });
        }
        Ok(submounts)
    }

    pub(super) fn is_nested_tree(&self) -> bool {
        matches!(self.replacement, Replacement::NestedTree(_))
    }

    /// Mounts the replacements of `submounts` in the new mount at `staging_path`. A failure is only logged.
    pub(in crate::mount) fn attach_all(submounts: &[Self], staging_path: &Path) {
        for mount in submounts {
            if let Err(error) = mount.attach(staging_path) {
                tracing::warn!(%error, path = %mount.path.display(), "cannot keep a mount");
            }
        }
    }

    /// Detaches the originals of the sandboxes' views in `submounts` from `dead_mount`, without propagation, which would
    /// unmount `.weir`, `.git` and the masks in the copies and in running sandboxes.
    pub(super) fn detach_sandbox_views(submounts: &[Self], dead_mount: &OwnedFd) {
        for mount in submounts {
            if !matches!(mount.replacement, Replacement::SandboxView(_)) {
                continue;
            }
            if let Err(error) =
                open_below(dead_mount, &mount.path).and_then(|view| make_mounts_private(&view))
            {
                tracing::warn!(%error, path = %mount.path.display(), "cannot make a view private");
            }
            // This fails, and so invalidates the directory entry, which detaches its mounts in every namespace. A view
            // that stayed in one would keep the dead mount there.
            let _ = mkdirat(dead_mount, &mount.path, Mode::empty());
        }
    }

    fn attach(&self, staging_path: &Path) -> io::Result<()> {
        let (file_system_type, source, is_copy) = match &self.replacement {
            Replacement::Bind {
                source_path,
                attributes,
            } => {
                let paths = [staging_path, source_path, &self.path].map(Path::to_owned);
                let attributes = *attributes;
                return run_isolated(move || bind_below(&paths, attributes));
            }
            // The isolated thread has none of the process's descriptors.
            Replacement::Copy(copy) | Replacement::SandboxView(copy) => {
                ("", format!("/proc/self/fd/{}", copy.as_raw_fd()), true)
            }
            Replacement::NestedTree(source) => (FILE_SYSTEM_TYPE, source.clone(), false),
            Replacement::Lost => (LOST_FILE_SYSTEM_TYPE, "weir".to_owned(), false),
        };
        let (staging_path, path) = (staging_path.to_owned(), self.path.clone());
        run_isolated(move || {
            let target = open_below(&super::open_path(&staging_path)?, &path)?;
            if is_copy {
                let flags =
                    MoveMountFlags::MOVE_MOUNT_F_SYMLINKS | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
                return Ok(move_mount(CWD, source, target, "", flags)?);
            }
            create_dead_mount((&source, file_system_type), &get_descriptor_path(&target))
        })
    }
}

/// Lists the directories of `table`, below its root, that have the state of a mounted tree.
pub(super) fn list_mounted_trees(table: &NodeTable) -> Vec<PathBuf> {
    let mut ids = table.list_parents_of(METADATA_DIRECTORY.as_bytes());
    let find_state = |id| {
        (MOUNT_DIRECTORY.split('/')).try_fold(id, |id, name| table.find_child(id, name.as_bytes()))
    };
    ids.retain(|&id| id != ROOT && find_state(id).is_some());
    let paths = ids.into_iter().filter_map(|id| table.find_path(id));
    Vec::from_iter(paths.map(|path| OsString::from_vec(path).into()))
}

fn open_below(root: &OwnedFd, path: &Path) -> io::Result<OwnedFd> {
    let (flags, resolve_flags) = (OFlags::PATH | OFlags::CLOEXEC, ResolveFlags::NO_SYMLINKS);
    Ok(openat2(root, path, flags, Mode::empty(), resolve_flags)?)
}

/// Binds `source_path` to `target_path`, which are relative to `root`.
fn bind_below([root, source_path, target_path]: &[PathBuf; 3], attributes: u64) -> io::Result<()> {
    let root = super::open_path(root)?;
    let source = open_below(&root, &Path::new(".").join(source_path))?;
    let flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_EMPTY_PATH;
    let mount = open_tree(source, "", flags)?;
    set_attributes(&mount, attributes, 0, libc::MS_PRIVATE)?;
    let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
    Ok(move_mount(
        mount,
        "",
        open_below(&root, target_path)?,
        "",
        flags,
    )?)
}

fn copy_mounts(root: OwnedFd, is_sandbox_view: bool) -> io::Result<Replacement> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_EMPTY_PATH
        | OpenTreeFlags::AT_RECURSIVE;
    let copy = open_tree(root, "", flags)?;
    if is_sandbox_view {
        return Ok(Replacement::SandboxView(copy));
    }
    // As a peer of the original, it would lose its submounts when that is detached.
    make_mounts_private(&copy)?;
    Ok(Replacement::Copy(copy))
}
