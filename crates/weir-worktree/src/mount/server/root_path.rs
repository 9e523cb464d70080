//! Finds the path of the tree, which changes when a directory above it is moved.

use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::backing::get_descriptor_path;
use super::mounting::open_path;

pub(super) struct RootPath(Mutex<Anchor>);

struct Anchor {
    /// The directory that the mount covers or, with `name`, its parent.
    directory: OwnedFd,
    name: Option<OsString>,
}

impl RootPath {
    /// Follows the canonical path `root`. If it `is_covered`, that misses a rename of `root` itself, which only another
    /// mount namespace can make.
    pub(super) fn open(root: &Path, is_covered: bool) -> io::Result<Self> {
        let (path, name) = match root.parent() {
            Some(parent) if is_covered => (parent, root.file_name()),
            _ => (root, None),
        };
        Ok(Self(Mutex::new(Anchor {
            directory: open_path(path)?,
            name: name.map(ToOwned::to_owned),
        })))
    }

    /// Follows the canonical path `root`, which no mount covers yet, from now on.
    pub(super) fn reopen(&self, root: &Path) -> io::Result<()> {
        *self.0.lock() = Self::open(root, false)?.0.into_inner();
        Ok(())
    }

    pub(super) fn find_path(&self) -> io::Result<PathBuf> {
        let anchor = self.0.lock();
        let mut path = fs::read_link(get_descriptor_path(&anchor.directory))?;
        path.extend(&anchor.name);
        Ok(path)
    }
}
