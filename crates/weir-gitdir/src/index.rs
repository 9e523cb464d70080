//! git's index in its own encoding (gitformat-index(5)). Only the entries that differ are decoded or encoded.
//!
//! weir writes version 2, which every library reads, or version 3 if an entry has extended flags.

mod conversion;
mod splicing;

use std::io;
use std::ops::Range;
use std::path::Path;

use bstr::ByteSlice;
use gix_hash::ObjectId;
use gix_index::entry::{Flags, Mode, Stat};
use sha1::{Digest, Sha1};

pub(crate) use self::splicing::SplicedIndex;
use crate::buffer::Buffer;
use crate::graph::CommitGraph;
use crate::input::{add_path, charge_memory, open_regular_file};
use crate::tree::GitFile;
use crate::{Error, HASH_KIND, Result};

const HEADER_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = HASH_KIND.len_in_bytes();
/// The offsets of an entry's fields. The path, or the extended flags, start at `FIXED_ENTRY_BYTES`.
const MODE_OFFSET: usize = 24;
const ID_OFFSET: usize = 40;
const FLAGS_OFFSET: usize = 60;
const FIXED_ENTRY_BYTES: usize = 62;
/// The length in the flags of a path that is at least this long.
const MAX_ENCODED_PATH_LENGTH: usize = 0xfff;
/// About 8 million files. Offsets have 32 bits.
const MAX_INDEX_BYTES: u64 = 1 << 30;
pub(crate) const IGNORE_FILE_NAME: &[u8] = b".gitignore";

/// The signature and the data of an extension.
pub(crate) type Extension = ([u8; 4], Vec<u8>);

/// An index of version 2 or 3 that is neither split nor sparse.
pub(crate) struct Index {
    /// It has no checksum.
    content: Buffer,
    /// Where each entry starts in `content`, and then where the last one ends.
    offsets: Vec<u32>,
    /// The entries that have flags, a stage, or no stat data.
    irregular_indexes: Vec<usize>,
    /// The entries whose name is [`IGNORE_FILE_NAME`].
    ignore_file_indexes: Vec<usize>,
    /// No entry has a later ctime, in seconds.
    max_change_time: u32,
}

/// An encoded entry.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a>(&'a [u8]);

/// Replaces all entries of `path`. Several with one path follow each other in the order of their stages.
pub(crate) struct Replacement<'a> {
    pub path: &'a [u8],
    pub file: Option<GitFile>,
    pub flags: Flags,
    /// git compares the content of a file whose stat data is zero.
    pub stat: Stat,
    /// The search for the entries of `path` starts here.
    pub min_index: usize,
}

fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

fn read_content(path: &Path) -> Result<Buffer> {
    let file = open_regular_file(path)?;
    let length = file.metadata()?.len();
    if length > MAX_INDEX_BYTES {
        let message = format!("its {length} bytes exceed the limit of {MAX_INDEX_BYTES}");
        return Err(Error::UnreadableIndex(message));
    }
    // An update can also encode as many new entries.
    charge_memory(2 * length).map_err(|error| add_path(&error, path))?;
    Ok(Buffer::read_file(&file, length as usize)?)
}

impl<'a> Entry<'a> {
    /// Returns the entry at the start of `bytes`, if it is whole and has a valid mode.
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        bytes.get(FIXED_ENTRY_BYTES + 1)?;
        let entry = Self(bytes.get(..(Self(bytes).locate_path()?.end + 8) & !7)?);
        match entry.get_mode() {
            Mode::FILE | Mode::FILE_EXECUTABLE | Mode::SYMLINK | Mode::COMMIT => Some(entry),
            Mode::DIR if entry.is_irregular() => Some(entry),
            _ => None,
        }
    }

    fn get_mode(self) -> Mode {
        Mode::from_bits_retain(read_u32(self.0, MODE_OFFSET).unwrap_or_default())
    }

    fn is_irregular(self) -> bool {
        self.0[FLAGS_OFFSET] >> 4 != 0 || !self.has_stat()
    }

    fn is_ignore_file(self) -> bool {
        let name = self
            .get_path()
            .split_last_chunk::<{ IGNORE_FILE_NAME.len() }>();
        matches!(name, Some(([] | [.., b'/'], name)) if name == IGNORE_FILE_NAME)
    }

    fn locate_path(self) -> Option<Range<usize>> {
        let flags = u32::from(u16::from_be_bytes([
            self.0[FLAGS_OFFSET],
            self.0[FLAGS_OFFSET + 1],
        ]));
        let start = FIXED_ENTRY_BYTES + 2 * usize::from(flags & Flags::EXTENDED.bits() != 0);
        let length = match flags as usize & MAX_ENCODED_PATH_LENGTH {
            MAX_ENCODED_PATH_LENGTH => self.0[start..].find_byte(0)?,
            length => length,
        };
        Some(start..start + length)
    }

    pub(crate) fn get_path(self) -> &'a [u8] {
        &self.0[self.locate_path().unwrap_or_default()]
    }

    pub(crate) fn get_file(self) -> GitFile {
        GitFile {
            mode: self.get_mode(),
            id: ObjectId::from_bytes_or_panic(&self.0[ID_OFFSET..FLAGS_OFFSET]),
        }
    }

    /// Returns the flags and the stage.
    pub(crate) fn get_flags(self) -> Flags {
        let bits = read_u32(self.0, FLAGS_OFFSET).unwrap_or_default();
        let flags = Flags::from_bits_retain(bits >> 16 & !(MAX_ENCODED_PATH_LENGTH as u32));
        match flags.contains(Flags::EXTENDED) {
            true => flags | Flags::from_bits_retain(bits << 16),
            false => flags,
        }
    }

    fn has_stat(self) -> bool {
        self.0[..MODE_OFFSET] != [0; MODE_OFFSET]
    }
}

impl Replacement<'_> {
    /// Replaces `content` with the entry of `file`.
    fn encode(&self, file: GitFile, content: &mut Vec<u8>) {
        content.clear();
        let Stat { ctime, mtime, .. } = self.stat;
        let times = [ctime.secs, ctime.nsecs, mtime.secs, mtime.nsecs];
        let Stat {
            dev,
            ino,
            uid,
            gid,
            size,
            ..
        } = self.stat;
        content.extend(times.map(u32::to_be_bytes).as_flattened());
        content.extend(
            [dev, ino, file.mode.bits(), uid, gid, size]
                .map(u32::to_be_bytes)
                .as_flattened(),
        );
        content.extend(file.id.as_slice());
        let extended_flags = self.flags & (Flags::SKIP_WORKTREE | Flags::INTENT_TO_ADD);
        let mut flags = self.flags & (Flags::ASSUME_VALID | Flags::STAGE_MASK);
        flags.set(Flags::EXTENDED, !extended_flags.is_empty());
        let length = self.path.len().min(MAX_ENCODED_PATH_LENGTH);
        content.extend((flags.bits() as u16 | length as u16).to_be_bytes());
        if !extended_flags.is_empty() {
            content.extend(((extended_flags.bits() >> 16) as u16).to_be_bytes());
        }
        content.extend(self.path);
        content.resize((content.len() + 8) & !7, 0);
    }
}

impl Index {
    pub(crate) fn create_empty() -> io::Result<Self> {
        let mut content = Buffer::with_capacity(HEADER_BYTES)?;
        content.extend(b"DIRC\0\0\0\x02\0\0\0\0");
        Ok(Self {
            content,
            offsets: vec![HEADER_BYTES as u32],
            irregular_indexes: Vec::new(),
            ignore_file_indexes: Vec::new(),
            max_change_time: 0,
        })
    }

    /// Returns `None` if the file at `path` starts as an index that weir writes, and is damaged, as after a power loss.
    /// Only `verifies_checksum` finds all such damage.
    pub(crate) fn load(
        path: &Path,
        graph: &CommitGraph<'_>,
        verifies_checksum: bool,
    ) -> Result<Option<Self>> {
        let mut content = read_content(path)?;
        if let [b'D', b'I', b'R', b'C', 0, 0, 0, 2 | 3, ..] = content[..] {
            let (body, checksum) = content.split_at(content.len().saturating_sub(CHECKSUM_BYTES));
            // The checksum is zero with `index.skipHash`.
            if verifies_checksum
                && checksum != [0; CHECKSUM_BYTES]
                && *Sha1::digest(body) != *checksum
            {
                return Ok(None);
            }
            let length = body.len();
            content.truncate(length);
            match Self::parse(content) {
                Some(index) if index.is_split_or_sparse() => {}
                index => return Ok(index),
            }
        }
        Self::convert(path, graph).map(Some)
    }

    fn parse(content: Buffer) -> Option<Self> {
        let count = read_u32(&content, 8)? as usize;
        let mut offsets = Vec::with_capacity(count.min(content.len() / FIXED_ENTRY_BYTES) + 1);
        let (mut offset, mut irregular_indexes) = (HEADER_BYTES, Vec::new());
        let (mut max_change_time, mut ignore_file_indexes) = (0, Vec::new());
        for index in 0..count {
            let entry = Entry::parse(&content[offset..])?;
            if entry.is_irregular() {
                irregular_indexes.push(index);
            }
            if entry.is_ignore_file() {
                ignore_file_indexes.push(index);
            }
            max_change_time = read_u32(entry.0, 0)?.max(max_change_time);
            offsets.push(offset as u32);
            offset += entry.0.len();
        }
        offsets.push(offset as u32);
        let index = Self {
            content,
            offsets,
            irregular_indexes,
            ignore_file_indexes,
            max_change_time,
        };
        let extensions = index.iterate_extensions();
        let extension_bytes: usize = extensions.map(|(_, data)| 8 + data.len()).sum();
        (offset + extension_bytes == index.content.len()).then_some(index)
    }

    pub(crate) fn get_entry_count(&self) -> usize {
        self.offsets.len() - 1
    }

    pub(crate) fn get_entry(&self, index: usize) -> Entry<'_> {
        Entry(&self.content[self.offsets[index] as usize..self.offsets[index + 1] as usize])
    }

    pub(crate) fn iterate_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        (0..self.get_entry_count()).map(|index| self.get_entry(index))
    }

    /// Returns the path of the entry `index`, if there is one.
    pub(crate) fn find_path(&self, index: usize) -> Option<&[u8]> {
        (index < self.get_entry_count()).then(|| self.get_entry(index).get_path())
    }

    /// Whether the entry `index` has no stage, the path `prefix` + `name`, and `file`.
    pub(crate) fn has_entry(
        &self,
        index: usize,
        [prefix, name]: [&[u8]; 2],
        file: GitFile,
    ) -> bool {
        let entry = (index < self.get_entry_count()).then(|| self.get_entry(index));
        entry.is_some_and(|entry| {
            entry.get_file() == file
                && !entry.get_flags().intersects(Flags::STAGE_MASK)
                && entry.get_path().strip_prefix(prefix) == Some(name)
        })
    }

    /// Iterates over the entries that have flags, a stage, or no stat data.
    pub(crate) fn iterate_irregular_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.irregular_indexes
            .iter()
            .map(|&index| self.get_entry(index))
    }

    /// Returns the first entry from `start` whose path `is_before` rejects. The time is logarithmic in the distance.
    fn find_partition(&self, start: usize, is_before: impl Fn(&[u8]) -> bool) -> usize {
        let (mut start, mut step) = (start, 1);
        while self.find_path(start + step - 1).is_some_and(&is_before) {
            (start, step) = (start + step, step * 2);
        }
        let offsets = &self.offsets[start..self.get_entry_count().min(start + step - 1)];
        let get_path = |offset: u32| Entry(&self.content[offset as usize..]).get_path();
        start + offsets.partition_point(|&offset| is_before(get_path(offset)))
    }

    /// Returns the entries of all stages of `path`, which are not before the entry `start`.
    pub(crate) fn find_entries_from(&self, start: usize, path: &[u8]) -> Range<usize> {
        let start = self.find_partition(start, |other| other < path);
        let is_stage = |&index: &usize| self.find_path(index) == Some(path);
        start..start + (start..).take_while(is_stage).count()
    }

    /// Returns the entries of all stages of `path`.
    pub(crate) fn find_entries(&self, path: &[u8]) -> Range<usize> {
        self.find_entries_from(0, path)
    }

    /// Returns the entries whose paths start with `prefix`.
    pub(crate) fn find_prefix(&self, prefix: &[u8]) -> Range<usize> {
        let start = self.find_partition(0, |path| path < prefix);
        start..self.find_partition(start, |path| path.starts_with(prefix))
    }

    /// Returns what `path` has in its last stage.
    pub(crate) fn find_file(&self, path: &[u8]) -> Option<GitFile> {
        Some(
            self.get_entry(self.find_entries(path).next_back()?)
                .get_file(),
        )
    }

    /// It ends before an extension that is damaged.
    fn iterate_extensions(&self) -> impl Iterator<Item = (&[u8; 4], &[u8])> {
        let mut rest = &self.content[self.offsets[self.get_entry_count()] as usize..];
        std::iter::from_fn(move || {
            let signature = rest.first_chunk::<4>().filter(|name| name[0] != 0)?;
            let data;
            (data, rest) = rest
                .get(8..)?
                .split_at_checked(read_u32(rest, 4)? as usize)?;
            Some((signature, data))
        })
    }

    pub(crate) fn get_extension(&self, signature: &[u8; 4]) -> Option<&[u8]> {
        Some(
            self.iterate_extensions()
                .find(|(name, _)| *name == signature)?
                .1,
        )
    }
}
