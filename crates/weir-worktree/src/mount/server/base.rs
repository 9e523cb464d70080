//! The [base](crate::mount::base_file) of one tree: its two files, and the ids and attributes of its nodes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::AtFlags;
use serde::{Deserialize, Serialize};
use weir_format::Mode;
use weir_os::files::{allow_absence, replace_file, sync_directory};

use super::backing::get_descriptor_path;
use super::nodes::{Attributes, Content, NodeId, ROOT};
use super::update::derive_file_attributes;
use crate::mount::base_file::BaseFile;

/// In the mount's directory.
const FILE_NAMES: [&str; 2] = ["base", "base.copy"];

/// What the log records of a base.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct BaseRecord {
    pub checksum: u64,
    /// The id of each node but the root is this plus its index.
    pub id_offset: NodeId,
    pub directory_attributes: Attributes,
    pub umask: u32,
}

pub(super) struct Base {
    pub file: BaseFile,
    pub record: BaseRecord,
    /// A bit for each node that no longer exists.
    removed: Vec<u64>,
}

impl Base {
    pub(super) fn new(file: BaseFile, record: BaseRecord) -> Self {
        let removed = vec![0; file.count_nodes().div_ceil(64)];
        Self {
            file,
            record,
            removed,
        }
    }

    pub(super) fn get_id(&self, index: usize) -> NodeId {
        match index {
            0 => ROOT,
            _ => self.record.id_offset + index as NodeId,
        }
    }

    /// Returns the index of the node `id`, also if that has been removed.
    pub(super) fn find_index(&self, id: NodeId) -> Option<usize> {
        let index = id.saturating_sub(self.record.id_offset) as usize;
        (id == ROOT || (1..self.file.count_nodes()).contains(&index)).then_some(index)
    }

    pub(super) fn is_removed(&self, index: usize) -> bool {
        self.removed[index / 64] & 1 << (index % 64) != 0
    }

    pub(super) fn mark_removed(&mut self, index: usize) {
        self.removed[index / 64] |= 1 << (index % 64);
    }

    /// Returns the content that the node `index` began with, and its size.
    pub(super) fn get_content(&self, index: usize) -> (Content, Option<u64>) {
        let attributes = self.record.directory_attributes;
        let derive = |mode: Mode| derive_file_attributes(attributes, mode, self.record.umask);
        match self.file.get_record(index).get_file() {
            Some((file, size)) => (Content::Stored(file, derive(file.mode)), size),
            None => (Content::Directory(attributes), None),
        }
    }
}

/// Opens the base with `checksum` in the mount's `directory`, and repairs one of its files from the other.
pub(super) fn load_base_file(directory: &Path, checksum: u64) -> io::Result<BaseFile> {
    let paths = FILE_NAMES.map(|name| directory.join(name));
    let open = |path| {
        let file = BaseFile::open(&File::open(path).ok()?).ok()?;
        (file.get_checksum() == checksum).then_some(file)
    };
    let (file, damaged_path) = match paths.each_ref().map(open) {
        [Some(file), Some(_)] => return Ok(file),
        [Some(file), None] => (file, &paths[1]),
        [None, Some(file)] => (file, &paths[0]),
        [None, None] => {
            let message = format!("{} and its copy are damaged", FILE_NAMES[0]);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
    };
    let write = |copy: &mut File| copy.write_all(file.as_bytes());
    // A tree must mount on a full disk.
    if let Err(error) = replace_file(damaged_path, &paths[0].with_extension("new"), 0o400, write) {
        tracing::warn!(%error, "cannot repair a copy of the base");
    }
    Ok(file)
}

/// Durably makes `files` the base in the mount's `directory`, which has none: as hard links, or else as copies.
pub(super) fn install_base_files(directory: &File, files: [OwnedFd; 2]) -> io::Result<()> {
    for (file, name) in files.into_iter().map(File::from).zip(FILE_NAMES) {
        let path = get_descriptor_path(directory).join(name);
        allow_absence(fs::remove_file(&path))?;
        if link_file(&file, directory, name).is_err() {
            let mut source = File::open(get_descriptor_path(&file))?;
            let write = |copy: &mut File| io::copy(&mut source, copy).map(drop);
            replace_file(&path, &path.with_extension("new"), 0o400, write)?;
        }
    }
    sync_directory(&get_descriptor_path(directory))
}

/// A link cannot leave a mount, and the leaf's directory may be the bind mount of another tree. So this first opens
/// `file` again through the mount of `directory`.
fn link_file(file: &File, directory: &File, name: &str) -> io::Result<()> {
    /// `struct file_handle` of open_by_handle_at(2).
    #[repr(C)]
    struct FileHandle(u32, i32, [u8; MAX_HANDLE_BYTES]);
    const MAX_HANDLE_BYTES: usize = 128;

    let mut handle = FileHandle(MAX_HANDLE_BYTES as u32, 0, [0; MAX_HANDLE_BYTES]);
    let mut mount_id = 0_i32;
    let mut reopened = None;
    if file.metadata()?.dev() == directory.metadata()?.dev() {
        // SAFETY: the path is a C string, `handle` states its own size, and the second call returns a new descriptor.
        unsafe {
            let (source, handle) = (file.as_raw_fd(), &raw mut handle);
            let (path, flags) = (c"".as_ptr(), libc::AT_EMPTY_PATH);
            if libc::syscall(
                libc::SYS_name_to_handle_at,
                source,
                path,
                handle,
                &raw mut mount_id,
                flags,
            ) == 0
                && let descriptor @ 0.. = libc::syscall(
                    libc::SYS_open_by_handle_at,
                    directory.as_raw_fd(),
                    handle,
                    libc::O_PATH | libc::O_CLOEXEC,
                )
            {
                reopened = Some(File::from_raw_fd(descriptor as i32));
            }
        }
    }
    // In a user namespace that fails, and the mounts may be the same.
    let source = get_descriptor_path(reopened.as_ref().unwrap_or(file));
    Ok(rustix::fs::linkat(
        rustix::fs::CWD,
        source,
        directory,
        name,
        AtFlags::SYMLINK_FOLLOW,
    )?)
}
