//! Writes a pack.

use std::fs::{self, File};
use std::io::{self, BufWriter, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use foldhash::{HashMap, HashSet};
use gix_hash::ObjectId;
use gix_object::Kind;
use gix_pack::data::entry::Header;
use gix_zlib::Compression;
use gix_zlib::stream::deflate;
use parking_lot::Mutex;
use weir_format::{Id, Reference};
use weir_history::History;
use weir_os::threads::map_parallel;

use super::deltas::{MAX_HEADER_BYTES, parse_base_id};
use super::encoding::{encode_blob, encode_header};
use super::{
    BlobMap, Pack, PackEntry, READ_BUFFER_BYTES, REUSE_GRACE_PERIOD, append_checksum, hash_prefix,
};
use crate::error::convert_error;
use crate::files::delete_file;
use crate::input::open_regular_file;
use crate::objects::choose_thread_count;
use crate::{HASH_KIND, Result};

/// In an index, marks an offset as a row of the table of 64-bit offsets.
const LARGE_OFFSET_FLAG: u32 = 1 << 31;

struct EntryLocation {
    offset: u64,
    checksum: u32,
}

/// Writes one pack. As a [`Write`], it appends to the current entry.
pub(crate) struct PackWriter {
    output: BufWriter<File>,
    temporary_path: PathBuf,
    /// The offset of the entry that is being written, and the end of what is written of it.
    entry_range: std::ops::Range<u64>,
    entry_checksum: crc32fast::Hasher,
    entries: HashMap<ObjectId, EntryLocation>,
    blob_ids: HashMap<Id, ObjectId>,
}

impl Write for PackWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write_all(bytes)?;
        self.entry_range.end += bytes.len() as u64;
        self.entry_checksum.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl PackWriter {
    /// `file` is empty, and open for reading too.
    pub(crate) fn new((file, temporary_path): (File, PathBuf)) -> io::Result<Self> {
        let mut output = BufWriter::with_capacity(1 << 18, file);
        let header = encode_pack_header(0);
        output.write_all(&header)?;
        Ok(Self {
            output,
            temporary_path,
            entry_range: header.len() as u64..header.len() as u64,
            entry_checksum: crc32fast::Hasher::new(),
            entries: HashMap::default(),
            blob_ids: HashMap::default(),
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn contains(&self, id: ObjectId) -> bool {
        self.entries.contains_key(&id)
    }

    pub(crate) fn find_git_id(&self, id: Id) -> Option<ObjectId> {
        self.blob_ids.get(&id).copied()
    }

    fn finish_entry(&mut self, id: ObjectId) {
        let location = EntryLocation {
            offset: std::mem::replace(&mut self.entry_range.start, self.entry_range.end),
            checksum: std::mem::take(&mut self.entry_checksum).finalize(),
        };
        self.entries.insert(id, location);
    }

    /// Adds the `entry` of the object `id`, unless this pack has one.
    pub(crate) fn add_entry(&mut self, id: ObjectId, entry: &[u8]) -> io::Result<()> {
        if !self.contains(id) {
            self.write_all(entry)?;
            self.finish_entry(id);
        }
        Ok(())
    }

    /// As [`Self::add_entry`], for the file content `id`. A blob and a chunk list, or two chunk lists, can have one `git_id`.
    pub(crate) fn add_blob_entry(
        &mut self,
        id: Id,
        git_id: ObjectId,
        entry: &[u8],
    ) -> io::Result<()> {
        self.add_entry(git_id, entry)?;
        self.blob_ids.insert(id, git_id);
        Ok(())
    }

    /// Copies the objects of `pack` that are `is_needed` and the bases of their deltas, without decompressing them.
    pub(crate) fn copy_entries(
        &mut self,
        pack: &Pack,
        is_needed: impl Fn(ObjectId) -> bool,
    ) -> io::Result<()> {
        let entries = pack.list_entries()?;
        let mut base_ids = self.copy_selected_entries(pack, &entries, is_needed)?;
        while !base_ids.is_empty() {
            base_ids = self.copy_selected_entries(pack, &entries, |id| base_ids.contains(&id))?;
        }
        let rows = pack.blobs.get_rows().iter().copied();
        let rows = rows.filter(|(_, git_id)| self.entries.contains_key(git_id));
        self.blob_ids.extend(rows);
        Ok(())
    }

    /// Copies those `entries` of `pack` that are `is_selected` and absent here. Returns the bases of their deltas.
    fn copy_selected_entries(
        &mut self,
        pack: &Pack,
        entries: &[PackEntry],
        is_selected: impl Fn(ObjectId) -> bool,
    ) -> io::Result<HashSet<ObjectId>> {
        let is_copied = |entry: &&PackEntry| is_selected(entry.id) && !self.contains(entry.id);
        let entries = Vec::from_iter(entries.iter().filter(is_copied));
        let file = open_regular_file(&pack.path.with_extension("pack"))?;
        let (mut header, mut base_ids) = (Vec::<u8>::new(), HashSet::default());
        let (mut buffer, mut buffer_range) = (Vec::new(), 0..0);
        for (index, entry) in entries.iter().enumerate() {
            let mut offset = entry.range.start;
            while offset < entry.range.end {
                if !buffer_range.contains(&offset) {
                    // One read also takes the following entries that are near.
                    let max_offset = offset + READ_BUFFER_BYTES as u64;
                    let mut end_offset = entry.range.end;
                    for next in &entries[index + 1..] {
                        if end_offset >= max_offset || next.range.start > end_offset + 4096 {
                            break;
                        }
                        end_offset = next.range.end;
                    }
                    buffer_range = offset..end_offset.min(max_offset);
                    buffer.resize((buffer_range.end - offset) as usize, 0);
                    file.read_exact_at(&mut buffer, offset)?;
                }
                let end_offset = entry.range.end.min(buffer_range.end);
                let [start, end] =
                    [offset, end_offset].map(|offset| (offset - buffer_range.start) as usize);
                self.write_all(&buffer[start..end])?;
                header.extend(
                    buffer[start..end]
                        .iter()
                        .take(MAX_HEADER_BYTES - header.len()),
                );
                offset = end_offset;
            }
            // A pack that a tree has damaged must not spread.
            if self.entry_checksum.clone().finalize() != entry.checksum {
                let message = format!(
                    "the entry of {} in {} is damaged",
                    entry.id,
                    pack.path.display()
                );
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            self.finish_entry(entry.id);
            base_ids.extend(parse_base_id(&header));
            header.clear();
        }
        Ok(base_ids)
    }

    /// Deletes the temporary file.
    pub(crate) fn discard(self) -> io::Result<()> {
        drop(self.output.into_parts());
        delete_file(&self.temporary_path)
    }

    /// Adds the pack to `directory`, without an fsync.
    pub(crate) fn finish(self, directory: &Path) -> io::Result<Pack> {
        let mut file = self.output.into_inner()?;
        file.write_all_at(&encode_pack_header(self.entries.len()), 0)?;
        file.rewind()?;
        let pack_id = hash_prefix(&file, self.entry_range.end)?;
        file.write_all(pack_id.as_slice())?;
        // A recent mtime then shows that git has reused an object.
        file.set_modified(SystemTime::now() - 2 * REUSE_GRACE_PERIOD)?;
        let metadata = file.metadata()?;
        let pack = Pack {
            path: directory.join(format!("pack-{pack_id}")),
            byte_count: metadata.len(),
            blobs: BlobMap::new(self.blob_ids.into_iter().collect()),
        };
        // A pack is named by its content, and the present one may be synced.
        if Pack::exists(&pack.path)? && !Pack::delete_if_damaged(&pack.path)? {
            return delete_file(&self.temporary_path).map(|()| pack);
        }
        let write_file = |path: &Path, content: &[u8]| {
            delete_file(path)?;
            let mut file = File::create_new(path)?;
            file.set_permissions(metadata.permissions())?;
            file.write_all(content)
        };
        write_file(&pack.path.with_extension("keep"), &pack.blobs.encode())?;
        fs::rename(&self.temporary_path, pack.path.with_extension("pack"))?;
        write_file(&self.temporary_path, &encode_index(self.entries, pack_id)?)?;
        fs::rename(&self.temporary_path, pack.path.with_extension("idx"))?;
        Ok(pack)
    }
}

/// Reads and adds `contents`, on several threads if they are many. `check_progress` precedes each, and can stop that.
pub(crate) fn write_contents(
    history: &History,
    contents: &[Reference],
    writer: &Mutex<&mut PackWriter>,
    check_progress: impl Fn() -> io::Result<()> + Sync,
) -> Result<()> {
    let write_content = |(): &mut (), &content: &Reference| {
        check_progress()?;
        if content.kind != weir_format::Kind::Blob {
            return write_chunked_content(history, content, writer);
        }
        let (git_id, entry) = encode_blob(&history.read_blob(content.id)?)?;
        Ok(writer.lock().add_blob_entry(content.id, git_id, &entry)?)
    };
    map_parallel(contents, choose_thread_count(), || (), write_content).map(drop)
}

/// Uses bounded memory, and so reads `content` three times: for its length, its git id and its entry.
fn write_chunked_content(
    history: &History,
    content: Reference,
    writer: &Mutex<&mut PackWriter>,
) -> Result<()> {
    let length = history.compute_content_length(content)?;
    let mut hasher = gix_hash::io::Write::new(io::sink(), HASH_KIND);
    hasher
        .hash
        .update(&gix_object::encode::loose_header(Kind::Blob, length));
    history.copy_content(content, &mut hasher)?;
    let git_id = hasher.hash.try_finalize().map_err(convert_error)?;
    let mut writer = writer.lock();
    if !writer.contains(git_id) {
        writer.write_all(&encode_header(Header::Blob, length))?;
        let mut compressor = deflate::Write::new(&mut **writer, Compression::BEST_SPEED);
        history.copy_content(content, &mut compressor)?;
        compressor.flush()?;
        writer.finish_entry(git_id);
    }
    writer.blob_ids.insert(content.id, git_id);
    Ok(())
}

fn encode_pack_header(entry_count: usize) -> [u8; 12] {
    gix_pack::data::header::encode(gix_pack::data::Version::V2, entry_count as u32)
}

/// gitoxide writes an index only by decompressing and hashing the whole pack again.
fn encode_index(
    entries: HashMap<ObjectId, EntryLocation>,
    pack_id: ObjectId,
) -> io::Result<Vec<u8>> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_unstable_by_key(|&(id, _)| id);
    let mut index = b"\xfftOc\0\0\0\x02".to_vec();
    for first_byte in 0..=u8::MAX {
        let count = entries.partition_point(|(id, _)| id.first_byte() <= first_byte);
        index.extend((count as u32).to_be_bytes());
    }
    for (id, _) in &entries {
        index.extend(id.as_slice());
    }
    for (_, location) in &entries {
        index.extend(location.checksum.to_be_bytes());
    }
    let mut large_offsets = Vec::new();
    for (_, location) in &entries {
        if location.offset < u64::from(LARGE_OFFSET_FLAG) {
            index.extend((location.offset as u32).to_be_bytes());
        } else {
            index.extend((LARGE_OFFSET_FLAG | large_offsets.len() as u32).to_be_bytes());
            large_offsets.push(location.offset.to_be_bytes());
        }
    }
    index.extend(large_offsets.as_flattened());
    index.extend(pack_id.as_slice());
    append_checksum(&mut index)?;
    Ok(index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gitoxide_reads_offsets_on_both_sides_of_two_gibibytes() {
        let expected = [(0, 1 << 33), (1, 12), (7, 1 << 31), (255, (1 << 31) - 1)]
            .map(|(byte, offset)| (ObjectId::from_bytes_or_panic(&[byte; 20]), offset));
        let entries = expected.iter().map(|&(id, offset)| {
            (
                id,
                EntryLocation {
                    offset,
                    checksum: 0,
                },
            )
        });
        let content = encode_index(entries.collect(), HASH_KIND.null()).unwrap();
        let index = gix_pack::index::File::from_data(content, PathBuf::new(), HASH_KIND).unwrap();
        for (id, offset) in expected {
            assert_eq!(
                index
                    .pack_offset_at_index(index.lookup(id).unwrap())
                    .unwrap(),
                offset
            );
        }
    }
}
