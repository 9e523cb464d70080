//! Finds the path of the tree, which changes when a directory above it is moved.

use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use super::backing::get_descriptor_path;
use super::mounting::open_path;

pub(super) struct RootPath {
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
        Ok(Self {
            directory: open_path(path)?,
            name: name.map(ToOwned::to_owned),
        })
    }

    pub(super) fn find_path(&self) -> io::Result<PathBuf> {
        let mut path = fs::read_link(get_descriptor_path(&self.directory))?;
        path.extend(&self.name);
        Ok(path)
    }
}
