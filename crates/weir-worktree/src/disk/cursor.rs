//! Opens directories relative to open ones, so that no symlink is followed and a path may exceed `PATH_MAX`.

use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::{FileType, Mode, OFlags, RawDir, ResolveFlags};
use rustix::io::Errno;
use weir_format::path::{split_path, to_path};

use super::{Disk, FileStat};
use crate::Result;
use crate::caller::Umask;
use crate::error::IoContext;

/// How many directories a cursor keeps open. Deeper ones replace the last.
const MAX_OPEN_DIRECTORY_COUNT: usize = 12;

/// The result of resolving a directory prefix.
pub(crate) enum Lookup<'a> {
    /// An `O_PATH` descriptor of the directory.
    Found(BorrowedFd<'a>),
    /// A component does not exist.
    Absent,
    /// The first `path_length` bytes of the prefix name something that is not a directory.
    Blocked { path_length: usize },
}

/// Keeps the directories of the last prefix open, which makes visits in path order cheap.
pub(crate) struct DirectoryCursor<'a> {
    pub disk: &'a Disk,
    prefix: Vec<u8>,
    /// Each open directory, with the length of its part of `prefix`.
    stack: Vec<(usize, OwnedFd)>,
}

impl<'a> DirectoryCursor<'a> {
    pub(crate) fn new(disk: &'a Disk) -> Self {
        Self {
            disk,
            prefix: Vec::new(),
            stack: Vec::new(),
        }
    }

    /// Resolves `prefix`.
    pub(crate) fn look_up(&mut self, prefix: &[u8]) -> Result<Lookup<'_>> {
        self.descend(prefix, None)
    }

    /// Returns the directory with `prefix`, or `None` if there is none.
    pub(crate) fn find(&mut self, prefix: &[u8]) -> Result<Option<BorrowedFd<'_>>> {
        Ok(match self.descend(prefix, None)? {
            Lookup::Found(directory) => Some(directory),
            _ => None,
        })
    }

    /// Returns the directory with `prefix`, creating it and its ancestors as needed.
    pub(crate) fn create(&mut self, prefix: &[u8], umask: Umask) -> Result<BorrowedFd<'_>> {
        match self.descend(prefix, Some(umask))? {
            Lookup::Found(directory) => Ok(directory),
            Lookup::Absent => Err(Errno::NOENT).in_operation("create directory", to_path(prefix)),
            Lookup::Blocked { path_length } => {
                Err(Errno::NOTDIR).in_operation("create directory", &prefix[..path_length])
            }
        }
    }

    /// Returns the metadata of `path`, or `None` if it does not exist.
    pub(crate) fn stat(&mut self, path: &[u8]) -> Result<Option<FileStat>> {
        let system = self.disk.system;
        let (prefix, name) = split_path(path);
        let Some(directory) = self.find(prefix)? else {
            return Ok(None);
        };
        system.stat_at(directory, name).in_operation("stat", path)
    }

    /// Creates missing directories if there is a `creation_umask`.
    fn descend(&mut self, prefix: &[u8], creation_umask: Option<Umask>) -> Result<Lookup<'_>> {
        while self
            .stack
            .pop_if(|(length, _)| !prefix.starts_with(&self.prefix[..*length]))
            .is_some()
        {}
        let mut length = self.stack.last().map_or(0, |&(length, _)| length);
        self.prefix.clear();
        self.prefix.extend_from_slice(prefix);
        if prefix[length..]
            .iter()
            .filter(|&&byte| byte == b'/')
            .count()
            > 1
            && let Ok(directory) = open_descendant(self.get_top(), to_path(&prefix[length..]))
        {
            self.stack.truncate(MAX_OPEN_DIRECTORY_COUNT - 1);
            self.stack.push((prefix.len(), directory));
            return Ok(Lookup::Found(self.get_top()));
        }
        for component in prefix[length..].split_inclusive(|&byte| byte == b'/') {
            length += component.len();
            let (parent, name) = (self.get_top(), to_path(component));
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let open = || rustix::fs::openat(parent, name, flags, Mode::empty());
            let result = match (open(), creation_umask) {
                (Err(Errno::NOENT), Some(umask)) => match create_directory(parent, name, umask) {
                    Ok(()) | Err(Errno::EXIST) => open(),
                    Err(error) => {
                        return Err(error).in_operation("create directory", &prefix[..length - 1]);
                    }
                },
                (result, _) => result,
            };
            let directory = match result {
                Err(Errno::NOENT) => return Ok(Lookup::Absent),
                Err(Errno::NOTDIR | Errno::LOOP) => {
                    return Ok(Lookup::Blocked {
                        path_length: length - 1,
                    });
                }
                result => result.in_operation("open directory", &prefix[..length - 1])?,
            };
            self.stack.truncate(MAX_OPEN_DIRECTORY_COUNT - 1);
            self.stack.push((length, directory));
        }
        Ok(Lookup::Found(self.get_top()))
    }

    fn get_top(&self) -> BorrowedFd<'_> {
        self.stack
            .last()
            .map_or(self.disk.root(), |(_, directory)| directory.as_fd())
    }
}

fn create_directory(parent: BorrowedFd<'_>, name: &[u8], umask: Umask) -> rustix::io::Result<()> {
    let mode = umask.apply(0o777);
    rustix::fs::mkdirat(parent, name, mode.into())?;
    if umask.needs_chmod()
        && let Some(directory) = open_directory(parent, name)?
    {
        // An inherited set-group-ID bit stays.
        let created_mode = rustix::fs::fstat(&directory)?.st_mode;
        rustix::fs::fchmod(&directory, Mode::from_raw_mode(created_mode | mode))?;
    }
    Ok(())
}

/// Opens a directory several levels down with one system call. If that fails, as it does before Linux 5.6, the caller
/// goes one level at a time, which also finds the cause.
fn open_descendant(ancestor: BorrowedFd<'_>, path: &[u8]) -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    rustix::fs::openat2(
        ancestor,
        path,
        flags,
        Mode::empty(),
        ResolveFlags::NO_SYMLINKS,
    )
}

/// Opens the directory `name` in `parent` for listing or syncing. Returns `None` if it is not a directory.
pub(crate) fn open_directory(
    parent: BorrowedFd<'_>,
    name: &[u8],
) -> rustix::io::Result<Option<OwnedFd>> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    match rustix::fs::openat(
        parent,
        if name.is_empty() { b"." } else { name },
        flags,
        Mode::empty(),
    ) {
        Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => Ok(None),
        result => result.map(Some),
    }
}

/// Calls `visit` with the name and type of each entry of the newly opened `directory`, whose prefix is `prefix`.
/// The type may be [`FileType::Unknown`].
pub(crate) fn list_directory(
    directory: BorrowedFd<'_>,
    prefix: &[u8],
    mut visit: impl FnMut(&[u8], FileType) -> Result<()>,
) -> Result<()> {
    let mut buffer = [MaybeUninit::uninit(); 16 << 10];
    let mut entries = RawDir::new(directory, &mut buffer);
    while let Some(entry) = entries.next() {
        let entry = match entry {
            Err(Errno::NOENT) => break, // The directory was removed after it was opened.
            entry => entry.in_operation("list directory", to_path(prefix))?,
        };
        let name = entry.file_name().to_bytes();
        if name != b"." && name != b".." {
            visit(name, entry.file_type())?;
        }
    }
    Ok(())
}
