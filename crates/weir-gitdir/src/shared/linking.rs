//! Hard links to shared packs, also in a directory that another mount shows.

use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, fstat, linkat, openat};
use rustix::io::Errno;
use rustix::mount::{OpenTreeFlags, open_tree};

use super::SharedPacks;
use crate::input::open_regular_file;
use crate::pack::EXTENSIONS;

/// A detached copy of the mount at `path`, without the mounts below it.
pub(super) struct MountClone {
    path: PathBuf,
    root: OwnedFd,
}

impl MountClone {
    /// Opens the directory `path` through this mount. Fails unless that is the `expected` one.
    fn open_directory(&self, path: &Path, expected: &OwnedFd) -> io::Result<OwnedFd> {
        let relative_path = path.strip_prefix(&self.path).map_err(|_| Errno::XDEV)?;
        let directory = openat(
            &self.root,
            relative_path,
            OFlags::PATH | OFlags::CLOEXEC,
            Mode::empty(),
        )?;
        let (stat, expected) = (fstat(&directory)?, fstat(expected)?);
        match (stat.st_dev, stat.st_ino) == (expected.st_dev, expected.st_ino) {
            true => Ok(directory),
            false => Err(Errno::XDEV.into()),
        }
    }
}

impl SharedPacks {
    /// Links the packs `names` into `directory`, whose canonical path is `path`, without an fsync.
    pub(crate) fn link_packs(
        &self,
        names: &[String],
        directory: OwnedFd,
        path: &Path,
    ) -> io::Result<()> {
        let directories = [open_regular_file(&self.directory)?.into(), directory];
        match link_files(names, &directories) {
            // In a mounted tree `.weir` is a bind mount, and a link cannot leave a mount.
            Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
                let source_path = self.directory.canonicalize()?;
                let open_both = |path| self.open_beneath_mounts([&source_path, path], &directories);
                let bound_path = find_bound_path(path);
                let directories = open_both(bound_path.as_deref().unwrap_or(path));
                link_files(names, &directories.map_err(|_| error)?)
            }
            result => result,
        }
    }

    /// Opens `directories`, which are at `paths`, on one mount. That needs `CAP_SYS_ADMIN`, as mounting a tree does.
    fn open_beneath_mounts(
        &self,
        paths: [&Path; 2],
        directories: &[OwnedFd; 2],
    ) -> io::Result<[OwnedFd; 2]> {
        if fstat(&directories[0])?.st_dev != fstat(&directories[1])?.st_dev {
            return Err(Errno::XDEV.into());
        }
        let open_both = |clone: &MountClone| -> io::Result<_> {
            Ok([
                clone.open_directory(paths[0], &directories[0])?,
                clone.open_directory(paths[1], &directories[1])?,
            ])
        };
        // Closing a mount waits for an RCU grace period, so it is kept.
        let mut mount_clone = self.mount_clone.lock();
        if let Some(Ok(directories)) = mount_clone.as_ref().map(open_both) {
            return Ok(directories);
        }
        let path = (paths[0].ancestors()).find(|path| paths[1].starts_with(path));
        // The common ancestor may be the root of the leaf's own mounted tree.
        let path = path.and_then(|path| {
            path.ancestors()
                .find(|path| is_on_device_of(path, &directories[0]))
        });
        let path = path.ok_or(Errno::XDEV)?.to_owned();
        let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        let root = open_tree(CWD, &path, flags)?;
        open_both(mount_clone.insert(MountClone { path, root }))
    }
}

/// Returns the source of `path`, if that is in the `.git` of a mounted tree, which is a bind mount of `.weir/git`.
fn find_bound_path(path: &Path) -> Option<PathBuf> {
    let git_directory = path.ancestors().find(|path| path.ends_with(".git"))?;
    let source = git_directory.with_file_name(".weir/git");
    let bound_path = source.join(path.strip_prefix(git_directory).ok()?);
    bound_path.is_dir().then_some(bound_path)
}

fn is_on_device_of(path: &Path, directory: &OwnedFd) -> bool {
    matches!((rustix::fs::stat(path), fstat(directory)), (Ok(left), Ok(right)) if left.st_dev == right.st_dev)
}

fn link_files(names: &[String], [source, destination]: &[OwnedFd; 2]) -> io::Result<()> {
    for name in names {
        for extension in EXTENSIONS {
            let name = format!("{name}.{extension}");
            // A pack is named by its content.
            match linkat(source, &name, destination, &name, AtFlags::empty()) {
                Err(Errno::EXIST) => {}
                result => result?,
            }
        }
    }
    Ok(())
}
