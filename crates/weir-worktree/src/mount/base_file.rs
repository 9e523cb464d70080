//! The directories and files of one manifest, in a form that servers map and use in place.
//!
//! A leaf keeps one such base, and each new tree has hard links to it. The tree's log holds only what differs.
//! The file has a header, one record for each node, and the names. The root is the first node, and the children of a
//! directory are consecutive and sorted as in a listing.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;

use memmap2::Mmap;
use weir_format::path::{split_path, to_path};
use weir_format::{FileState, Id, Mode, Reference};
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

/// It doubles as the format version: another version fails the checksum.
const CHECKSUM_SEED: u64 = u64::from_le_bytes(*b"WEIRBAS1");
/// The checksum of the rest, the manifest's id, and the counts of nodes and of files.
const HEADER_BYTES: usize = 48;
const RECORD_BYTES: usize = 60;
/// The offsets of `.` and `..` in a listing are below that of any entry.
pub(super) const FIRST_ENTRY_OFFSET: u64 = 3;
const UNKNOWN_SIZE: u64 = u64::MAX;
const MODES: [Mode; 3] = [Mode::File, Mode::Executable, Mode::Symlink];

/// Returns the offset of `name` in a listing, which is a hash and so survives other entries' removal.
pub(super) fn compute_offset(name: &[u8]) -> u64 {
    (xxh3_64(name) >> 1).max(FIRST_ENTRY_OFFSET)
}

pub(super) struct BaseFile(Mmap);

/// One node.
#[derive(Clone, Copy)]
pub(super) struct Record<'a>(&'a [u8; RECORD_BYTES]);

fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..]
        .first_chunk()
        .expect("the field is in range")
}

impl Record<'_> {
    pub(super) fn get_offset(self) -> u64 {
        u64::from_le_bytes(read_array(self.0, 0))
    }

    fn get_index(self, offset: usize) -> usize {
        u32::from_le_bytes(read_array(self.0, offset)) as usize
    }

    pub(super) fn get_parent(self) -> usize {
        self.get_index(16)
    }

    /// Returns the state and, if that was known, the size of a file.
    pub(super) fn get_file(self) -> Option<(FileState, Option<u64>)> {
        let mode = *MODES.iter().find(|&&mode| mode as u8 == self.0[26])?;
        let id = Id(read_array(self.0, 28));
        let content = match self.0[27] {
            0 => Reference::blob(id),
            _ => Reference::chunk_list(id),
        };
        let size = u64::from_le_bytes(read_array(self.0, 8));
        let size = Some(size).filter(|&size| size != UNKNOWN_SIZE);
        Some((FileState { mode, content }, size))
    }

    /// Returns the indexes of the children.
    pub(super) fn get_children(self) -> Range<usize> {
        match self.0[26] {
            0 => self.get_index(8)..self.get_index(12),
            _ => 0..0,
        }
    }
}

impl BaseFile {
    /// Fails with [`io::ErrorKind::InvalidData`] if `file` is damaged.
    pub(super) fn open(mut file: &File) -> io::Result<Self> {
        // A read of the mapping would turn an I/O error into a signal.
        let (mut checksum, mut buffer) = ([0; 8], vec![0; 64 << 10]);
        let mut hasher = Xxh3::with_seed(CHECKSUM_SEED);
        file.read_exact(&mut checksum)?;
        while let length @ 1.. = file.read(&mut buffer)? {
            hasher.update(&buffer[..length]);
        }
        if hasher.digest() != u64::from_le_bytes(checksum) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        // SAFETY: a base is only ever replaced by a new file.
        Ok(Self(unsafe { Mmap::map(file) }?))
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(super) fn get_checksum(&self) -> u64 {
        u64::from_le_bytes(read_array(&self.0, 0))
    }

    pub(super) fn get_manifest_id(&self) -> Id {
        Id(read_array(&self.0, 8))
    }

    pub(super) fn count_nodes(&self) -> usize {
        u32::from_le_bytes(read_array(&self.0, 40)) as usize
    }

    pub(super) fn count_files(&self) -> usize {
        u32::from_le_bytes(read_array(&self.0, 44)) as usize
    }

    fn get_records(&self) -> &[[u8; RECORD_BYTES]] {
        &self.0[HEADER_BYTES..].as_chunks().0[..self.count_nodes()]
    }

    pub(super) fn get_record(&self, index: usize) -> Record<'_> {
        Record(&self.get_records()[index])
    }

    pub(super) fn get_name(&self, record: Record<'_>) -> &[u8] {
        let start = HEADER_BYTES + self.count_nodes() * RECORD_BYTES + record.get_index(20);
        &self.0[start..][..u16::from_le_bytes(read_array(record.0, 24)).into()]
    }

    /// Returns the indexes of those children of the node `index` whose offsets exceed `offset`.
    pub(super) fn find_children_after(&self, index: usize, offset: u64) -> Range<usize> {
        let children = self.get_record(index).get_children();
        let records = &self.get_records()[children.clone()];
        let skipped_count = count_offsets_up_to(records.len(), offset, |index| {
            Record(&records[index]).get_offset()
        });
        children.start + skipped_count..children.end
    }
}

/// Returns how many of `count` sorted offsets are at most `max_offset`.
///
/// Offsets are hashes, so the search starts at the interpolated index. It then reads one or two cache lines of a typical
/// directory, where a binary search reads four.
fn count_offsets_up_to(count: usize, max_offset: u64, get_offset: impl Fn(usize) -> u64) -> usize {
    const MAX_LINEAR_STEP_COUNT: usize = 4;
    let mut range = 0..count;
    let mut index = ((u128::from(max_offset) * count as u128) >> 63) as usize;
    for step_count in 0.. {
        if range.is_empty() {
            break;
        }
        index = match step_count {
            ..=MAX_LINEAR_STEP_COUNT => index.clamp(range.start, range.end - 1),
            _ => range.start.midpoint(range.end),
        };
        if get_offset(index) <= max_offset {
            range.start = index + 1;
        } else {
            range.end = index;
        }
    }
    range.start
}

/// A file with its size, or the index of a directory's children.
enum Child {
    File(FileState, Option<u64>),
    Directory(usize),
}

/// Returns the base of the manifest `id`, which has `files`, each with its size, in path order.
pub(super) fn encode_base<'a>(
    id: Id,
    files: impl Iterator<Item = (&'a [u8], FileState, Option<u64>)>,
) -> io::Result<Vec<u8>> {
    let mut directories: Vec<Vec<(u64, &[u8], Child)>> = vec![Vec::new()];
    // The prefix and the index of each directory above the last file.
    let mut ancestors = vec![(&b""[..], 0)];
    let mut file_count = 0;
    for (path, file, size) in files {
        let (prefix, name) = split_path(path);
        while ancestors
            .pop_if(|(last, _)| !prefix.starts_with(last))
            .is_some()
        {}
        let (mut last_prefix, mut parent) = ancestors[ancestors.len() - 1];
        for part in prefix[last_prefix.len()..].split_inclusive(|&byte| byte == b'/') {
            let (name, index) = (to_path(part), directories.len());
            directories[parent].push((compute_offset(name), name, Child::Directory(index)));
            directories.push(Vec::new());
            (last_prefix, parent) = (&prefix[..last_prefix.len() + part.len()], index);
            ancestors.push((last_prefix, parent));
        }
        directories[parent].push((compute_offset(name), name, Child::File(file, size)));
        file_count += 1;
    }
    let encode = |number: usize| {
        u32::try_from(number)
            .map(u32::to_le_bytes)
            .map_err(io::Error::other)
    };
    let node_count = file_count + directories.len();
    let mut bytes = [
        &[0; 8][..],
        &id.0,
        &encode(node_count)?,
        &encode(file_count)?,
    ]
    .concat();
    bytes.reserve(node_count * RECORD_BYTES);
    let mut names = Vec::new();
    let mut queue = std::collections::VecDeque::from([(0, (0_u64, &b""[..], Child::Directory(0)))]);
    let mut index = 0;
    while let Some((parent, (offset, name, child))) = queue.pop_front() {
        let mut record = [0; RECORD_BYTES];
        record[..8].copy_from_slice(&offset.to_le_bytes());
        record[16..20].copy_from_slice(&encode(parent)?);
        record[20..24].copy_from_slice(&encode(names.len())?);
        record[24..26].copy_from_slice(&(name.len() as u16).to_le_bytes());
        names.extend_from_slice(name);
        match child {
            Child::File(file, size) => {
                record[8..16].copy_from_slice(&size.unwrap_or(UNKNOWN_SIZE).to_le_bytes());
                record[26] = file.mode as u8;
                record[27] = (file.content != Reference::blob(file.content.id)).into();
                record[28..].copy_from_slice(&file.content.id.0);
            }
            Child::Directory(directory) => {
                let mut children = std::mem::take(&mut directories[directory]);
                children.sort_unstable_by_key(|&(offset, name, _)| (offset, name));
                let start = index + 1 + queue.len();
                record[8..12].copy_from_slice(&encode(start)?);
                record[12..16].copy_from_slice(&encode(start + children.len())?);
                queue.extend(children.into_iter().map(|child| (index, child)));
            }
        }
        bytes.extend(record);
        index += 1;
    }
    bytes.extend(names);
    let checksum = xxh3_64_with_seed(&bytes[8..], CHECKSUM_SEED);
    bytes[..8].copy_from_slice(&checksum.to_le_bytes());
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interpolation_search_agrees_with_binary_search() {
        for count in [0_u32, 1, 2, 12, 1000] {
            let hashes = (0..count).map(|number| compute_offset(&number.to_le_bytes()));
            // The divisors make the offsets skewed, and then equal.
            for divisor in [1, 1000, 1 << 61] {
                let mut offsets = Vec::from_iter(hashes.clone().map(|hash| hash / divisor));
                offsets.sort_unstable();
                let neighbors =
                    (offsets.iter()).flat_map(|&offset| [offset.saturating_sub(1), offset]);
                for max_offset in neighbors.chain([0, u64::MAX]) {
                    assert_eq!(
                        count_offsets_up_to(offsets.len(), max_offset, |index| offsets[index]),
                        offsets.partition_point(|&offset| offset <= max_offset)
                    );
                }
            }
        }
    }
}
