//! Converts an index that has version 4, or is split or sparse (gitformat-index(5)).

use std::io;
use std::path::Path;

use bstr::ByteSlice;
use gix_hash::ObjectId;
use gix_index::entry::{Mode, Stat, stat::Time};

use super::{
    CHECKSUM_BYTES, Entry, FIXED_ENTRY_BYTES, FLAGS_OFFSET, HEADER_BYTES, Index, MAX_INDEX_BYTES,
    Replacement, read_content, read_u32,
};
use crate::buffer::Buffer;
use crate::graph::CommitGraph;
use crate::input::charge_memory;
use crate::{Error, Result};

const SPLIT_EXTENSION: &[u8; 4] = b"link";
const SPARSE_EXTENSION: &[u8; 4] = b"sdir";

fn create_damage_error(path: &Path) -> Error {
    Error::UnreadableIndex(format!("{} is damaged", path.display()))
}

/// Returns the index `content` of version 4 with the whole and padded paths of version 3.
fn expand_paths(content: &[u8]) -> io::Result<Option<Vec<u8>>> {
    let Some((header, mut rest)) = content.split_at_checked(HEADER_BYTES) else {
        return Ok(None);
    };
    let (mut output, mut path) = (header.to_vec(), Vec::new());
    for _ in 0..read_u32(header, 8).unwrap_or_default() {
        let mut take_entry = || {
            let is_extended = rest.get(FLAGS_OFFSET)? & 0x40 != 0;
            let fields = rest.split_off(..FIXED_ENTRY_BYTES + 2 * usize::from(is_extended))?;
            // The count of bytes to remove from the previous path, encoded as a delta's offset.
            let mut byte = *rest.split_off_first()?;
            let mut removed_length = usize::from(byte & 0x7f);
            while byte & 0x80 != 0 {
                byte = *rest.split_off_first()?;
                removed_length =
                    removed_length.checked_add(1)?.checked_mul(0x80)? | usize::from(byte & 0x7f);
            }
            path.truncate(path.len().checked_sub(removed_length)?);
            path.extend(rest.split_off(..rest.find_byte(0)?)?);
            rest.split_off_first().map(|_| fields)
        };
        let Some(fields) = take_entry().filter(|_| (output.len() as u64) < MAX_INDEX_BYTES) else {
            return Ok(None);
        };
        let length = (fields.len() + path.len() + 8) & !7;
        charge_memory(2 * length as u64)?;
        let end = output.len() + length;
        output.extend(fields);
        output.extend(&path);
        output.resize(end, 0);
    }
    output.extend(rest);
    Ok(Some(output))
}

impl Entry<'_> {
    fn get_stat(self) -> Stat {
        let read_field = |index: usize| read_u32(self.0, 4 * index).unwrap_or_default();
        let read_time = |index| Time {
            secs: read_field(index),
            nsecs: read_field(index + 1),
        };
        Stat {
            ctime: read_time(0),
            mtime: read_time(2),
            dev: read_field(4),
            ino: read_field(5),
            uid: read_field(7),
            gid: read_field(8),
            size: read_field(9),
        }
    }
}

impl Index {
    pub(super) fn is_split_or_sparse(&self) -> bool {
        (self.iterate_extensions())
            .any(|(name, _)| name == SPLIT_EXTENSION || name == SPARSE_EXTENSION)
    }

    /// Reads the one file at `path`, which may have any version.
    fn read_part(path: &Path) -> Result<Self> {
        let mut content = read_content(path)?;
        content.truncate(content.len().saturating_sub(CHECKSUM_BYTES));
        let index = match content[..] {
            [b'D', b'I', b'R', b'C', 0, 0, 0, 2 | 3, ..] => Self::parse(content),
            [b'D', b'I', b'R', b'C', 0, 0, 0, 4, ..] => {
                let expanded = expand_paths(&content)?.ok_or_else(|| create_damage_error(path))?;
                content = Buffer::with_capacity(expanded.len())?;
                content.extend(&expanded);
                Self::parse(content)
            }
            _ => None,
        };
        index.ok_or_else(|| create_damage_error(path))
    }

    /// Returns the index at `path` as it is stored, and then the shared index if it is split.
    pub(crate) fn read_parts(path: &Path) -> Result<(Self, Option<Self>)> {
        let index = Self::read_part(path)?;
        let shared_id = (index.get_extension(SPLIT_EXTENSION))
            .and_then(|data| Some(ObjectId::from_bytes_or_panic(data.get(..CHECKSUM_BYTES)?)))
            .filter(|id| !id.is_null());
        let read_shared =
            |id| match Self::read_part(&path.with_file_name(format!("sharedindex.{id}"))) {
                Err(Error::Io(error)) => {
                    Err(Error::UnreadableIndex(format!("sharedindex.{id}: {error}")))
                }
                result => result,
            };
        let shared = shared_id.map(read_shared).transpose()?;
        Ok((index, shared))
    }

    /// Returns each entry of this index and its `shared` one, with its path.
    fn merge_entries<'a>(&'a self, shared: Option<&'a Self>) -> Option<Vec<(&'a [u8], Entry<'a>)>> {
        let add_path = |entry: Entry<'a>| (entry.get_path(), entry);
        let shared_entries = shared.into_iter().flat_map(Self::iterate_entries);
        let mut rows = Vec::from_iter(shared_entries.map(add_path).map(Some));
        let mut own_entries = self.iterate_entries();
        let link = self.get_extension(SPLIT_EXTENSION).unwrap_or_default();
        if let Some(bitmaps @ [_, ..]) = link.get(CHECKSUM_BYTES..) {
            let (deleted, rest) = gix_bitmap::ewah::decode(bitmaps).ok()?;
            let (replaced, _) = gix_bitmap::ewah::decode(rest).ok()?;
            // The first entries are the replacements, and have no path.
            replaced.for_each_set_bit(|index| {
                rows.get_mut(index)?.as_mut()?.1 = own_entries.next()?;
                Some(())
            })?;
            deleted.for_each_set_bit(|index| rows.get_mut(index)?.take().map(drop))?;
        }
        let shared_rows = rows.into_iter().flatten();
        Some(shared_rows.chain(own_entries.map(add_path)).collect())
    }

    pub(super) fn convert(path: &Path, graph: &CommitGraph<'_>) -> Result<Self> {
        let (index, shared) = Self::read_parts(path)?;
        let entries = index.merge_entries(shared.as_ref());
        let mut rows = Vec::new();
        for (path, entry) in entries.ok_or_else(|| create_damage_error(path))? {
            let file = entry.get_file();
            charge_memory(256 + 2 * path.len() as u64)?;
            // A sparse index has one entry for a whole directory.
            if file.mode == Mode::DIR {
                let lists = graph.list_files_and_submodules(Some(file.id), path)?;
                rows.extend((lists.into_iter().flatten()).map(|(path, file)| (path, file, entry)));
            } else {
                rows.push((path.to_vec(), file, entry));
            }
        }
        let get_stage = |entry: Entry<'_>| entry.get_flags().stage_raw();
        rows.sort_by(|left, right| {
            (&left.0, get_stage(left.2)).cmp(&(&right.0, get_stage(right.2)))
        });
        let replacements = Vec::from_iter(rows.iter().map(|(path, file, entry)| Replacement {
            path,
            file: Some(*file),
            flags: entry.get_flags(),
            stat: entry.get_stat(),
            min_index: 0,
        }));
        let index = Self::create_empty()?.splice(&replacements).to_index()?;
        index.ok_or_else(|| create_damage_error(path))
    }
}
