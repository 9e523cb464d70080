//! The segment files, with a bounded cache of open descriptors.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use rustix::io::Errno;
use weir_format::{Record, Reference};

use super::{Extent, Part};
use crate::StoreError;
use crate::disk::read_policy::{check_may_wait, prepare_read};
use crate::disk::{Disk, DiskFile};

/// Far below the usual limit of 1,024 descriptors, which sockets share. A miss costs one `open`.
const MAX_OPEN_FILE_COUNT: usize = 128;
/// The unit in which a bad sector makes a file unreadable.
pub(super) const PAGE_BYTES: u32 = 4096;
/// How often a page must fail, between reads of another that succeed, to count as bad.
const BAD_PAGE_ATTEMPT_COUNT: usize = 3;

/// Whether `error` means that the bytes are gone, and not that the process lacks a resource.
pub(crate) fn is_media_error(error: &io::Error) -> bool {
    // ext4 and XFS report corrupt metadata as `EUCLEAN`, and a failed checksum as `EBADMSG`.
    is_absence(error)
        || matches!(
            Errno::from_io_error(error),
            Some(Errno::IO | Errno::UCLEAN | Errno::BADMSG)
        )
}

/// Runs `read`, and returns `None` if it fails repeatedly as on a bad sector.
pub fn read_unless_damaged<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<Option<T>> {
    for _ in 0..BAD_PAGE_ATTEMPT_COUNT {
        match read() {
            Err(error) if is_media_error(&error) && !is_absence(&error) => {}
            result => return result.map(Some),
        }
    }
    Ok(None)
}

/// Whether `error` means that the file, or that part of it, does not exist.
pub(crate) fn is_absence(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound
    )
}

/// Returns the error that stops the store after `operation` failed on a file of `segment`.
pub(super) fn make_failure(operation: &str, segment: u32, error: io::Error) -> StoreError {
    StoreError::Failed {
        reason: format!("cannot {operation} log segment {segment}: {error}"),
    }
}

/// Syncs a summary file. A failure can leave cached pages that count as clean and never reach the device, so those
/// are evicted. The next replay then finds their summaries absent, and writes them again.
pub(crate) fn sync_summary_file(file: &dyn DiskFile) -> io::Result<()> {
    const BLOCK_BYTES: u64 = 1 << 20;
    file.sync_data().inspect_err(|_| {
        let size_bytes = file.get_size().unwrap_or(0);
        for offset in (0..size_bytes).step_by(BLOCK_BYTES as usize) {
            // The eviction precedes the read, whose result does not matter.
            let _ = file.read_uncached_at(
                &mut vec![0; BLOCK_BYTES.min(size_bytes - offset) as usize],
                offset,
            );
        }
    })
}

/// Only a write that found the disk full may be retried.
pub(super) fn make_write_error(segment: u32, error: io::Error) -> StoreError {
    match StoreError::from_io("write", &error) {
        StoreError::DiskFull => StoreError::DiskFull,
        _ => make_failure("write", segment, error),
    }
}

/// Opens segment files on demand. `D` is an owned or borrowed disk.
#[derive(Debug)]
pub(crate) struct Segments<D = Arc<dyn Disk>> {
    pub disk: D,
    cache: RwLock<FileCache>,
}

#[derive(Debug, Default)]
struct FileCache {
    files: BTreeMap<(u32, Part), Arc<dyn DiskFile>>,
    opening_order: VecDeque<(u32, Part)>,
}

impl Part {
    pub(crate) fn format_name(self, segment: u32) -> String {
        format!("{segment:010}.{}", self.get_extension())
    }

    /// Returns the segment that the file `name` is a part of.
    pub(crate) fn parse_segment(name: &str) -> Option<u32> {
        let (number, extension) = name.split_once('.')?;
        Self::ALL
            .iter()
            .any(|part| part.get_extension() == extension)
            .then(|| number.parse().ok())?
    }

    fn get_extension(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Summary => "summary",
        }
    }
}

impl<'a, D: std::ops::Deref<Target = dyn Disk + 'a>> Segments<D> {
    pub(crate) fn new(disk: D) -> Self {
        Self {
            disk,
            cache: RwLock::default(),
        }
    }

    /// Returns the segments of which at least one file exists.
    pub(crate) fn list(&self) -> io::Result<BTreeSet<u32>> {
        Ok(self
            .disk
            .list()?
            .iter()
            .filter_map(|name| Part::parse_segment(name))
            .collect())
    }

    pub(crate) fn open(&self, segment: u32, part: Part) -> io::Result<Arc<dyn DiskFile>> {
        let key = (segment, part);
        if let Some(file) = self.cache.read().files.get(&key) {
            return Ok(file.clone());
        }
        // The inode may not be cached.
        check_may_wait()?;
        let file = self.disk.open(&part.format_name(segment))?;
        let mut cache = self.cache.write();
        if cache.files.insert(key, file.clone()).is_none() {
            cache.opening_order.push_back(key);
        }
        if cache.opening_order.len() > MAX_OPEN_FILE_COUNT
            && let Some(oldest_key) = cache.opening_order.pop_front()
        {
            cache.files.remove(&oldest_key);
        }
        Ok(file)
    }

    /// Opens a file, or creates it if it does not exist. The caller syncs the directory.
    pub(crate) fn open_or_create(&self, segment: u32, part: Part) -> io::Result<Arc<dyn DiskFile>> {
        match self.open(segment, part) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.disk.create(&part.format_name(segment))
            }
            result => result,
        }
    }

    /// Returns the size of a file, or 0 if it does not exist.
    pub(crate) fn get_size(&self, segment: u32, part: Part) -> io::Result<u64> {
        match self.disk.get_size(&part.format_name(segment)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            result => result,
        }
    }

    pub(crate) fn read(&self, part: Part, extent: Extent) -> io::Result<Bytes> {
        let file = self.open(extent.segment, part)?;
        prepare_read(
            &*file,
            extent.offset.into()..u64::from(extent.offset) + u64::from(extent.length),
        )?;
        let mut buffer = vec![0; extent.length as usize];
        file.read_exact_at(&mut buffer, extent.offset.into())?;
        Ok(buffer.into())
    }

    /// Reads `extent` of a log file with zeros for its bad pages, and also returns whether it has any. It fails if the
    /// rest of the file is unreadable too, since that fault may pass.
    pub(super) fn read_around_bad_pages(&self, extent: Extent) -> io::Result<(Bytes, bool)> {
        let file = self.open(extent.segment, Part::Log)?;
        let mut buffer = vec![0; extent.length as usize];
        let mut has_bad_page = false;
        let mut offset = extent.offset;
        while offset < extent.get_end() {
            let end = (offset + 1)
                .next_multiple_of(PAGE_BYTES)
                .min(extent.get_end());
            let page =
                &mut buffer[(offset - extent.offset) as usize..(end - extent.offset) as usize];
            if !read_page(&*file, page, offset)? {
                page.fill(0);
                has_bad_page = true;
            }
            offset = end;
        }
        Ok((buffer.into(), has_bad_page))
    }

    /// Reads the unverified record at `extent`.
    pub(crate) fn read_record(
        &self,
        reference: Reference,
        part: Part,
        extent: Extent,
    ) -> Result<Record, StoreError> {
        let record = match self.read(part, extent) {
            Ok(mut bytes) => match Record::read_from(&mut bytes) {
                Ok(record) if bytes.is_empty() => Some(record),
                _ => None,
            },
            Err(error) if is_media_error(&error) => None,
            Err(error) => return Err(StoreError::from_io(format!("read {reference}"), &error)),
        };
        record
            .filter(|record| record.reference() == reference)
            .ok_or(StoreError::Damaged(reference))
    }

    /// Removes the files of a segment that holds no durable frame.
    pub(crate) fn remove(&self, segment: u32) -> io::Result<()> {
        for part in Part::ALL {
            self.cache.write().files.remove(&(segment, part));
            match self.disk.remove(&part.format_name(segment)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

/// Fills `buffer` from `offset`, within one page. Returns false if that page is bad.
fn read_page(file: &dyn DiskFile, buffer: &mut [u8], offset: u32) -> io::Result<bool> {
    for _ in 0..BAD_PAGE_ATTEMPT_COUNT {
        match file.read_exact_at(buffer, offset.into()) {
            Ok(()) => return Ok(true),
            Err(error) if is_absence(&error) || !is_media_error(&error) => return Err(error),
            Err(_) => {}
        }
        let control_offset = if offset < PAGE_BYTES {
            file.get_size()?.saturating_sub(1)
        } else {
            0
        };
        file.read_uncached_at(&mut [0], control_offset)?;
    }
    Ok(false)
}
