//! A pack that weir wrote: whole objects, a version 2 index, and a `.keep` file.
//!
//! The `.keep` file stops `git gc` from rewriting the pack. git never reads it, so it also holds the git id of each
//! file content in the pack: [`KEEP_FILE_MAGIC`], then 32 bytes of weir id and 20 of git id for each.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use foldhash::HashMap;
use gix_hash::ObjectId;
use gix_object::Kind;
use gix_pack::data::entry::Header;
use gix_zlib::Compression;
use gix_zlib::stream::deflate;
use weir_format::Id;
use weir_os::files::{allow_absence, sync_directory};

use crate::HASH_KIND;
use crate::error::convert_error;
use crate::files::{Files, delete_file, link_or_copy_file};

pub(crate) const PACK_DIRECTORY: &str = "objects/pack";
const KEEP_FILE_MAGIC: &[u8] = b"weir blob ids 1\n";
const BLOB_ROW_BYTES: usize = 32 + 20;
/// In the order of creation. A pack exists, for git and for weir, once its index does.
const EXTENSIONS: [&str; 3] = ["keep", "pack", "idx"];
/// In an index, marks an offset as a row of the table of 64-bit offsets.
const LARGE_OFFSET_FLAG: u32 = 1 << 31;

pub(crate) struct Pack {
    /// Without an extension.
    pub path: PathBuf,
    pub index: gix_pack::index::File,
    pub blob_ids: Vec<(Id, ObjectId)>,
}

impl Pack {
    /// Returns the path, without an extension, of each kept pack in `directory`, whole or not.
    pub(crate) fn list_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in allow_absence(fs::read_dir(directory))?
            .into_iter()
            .flatten()
        {
            let path = entry?.path();
            if path
                .extension()
                .is_some_and(|extension| extension == "keep")
            {
                paths.push(path.with_extension(""));
            }
        }
        paths.sort();
        Ok(paths)
    }

    /// Whether all files of the pack at `path` exist.
    pub(crate) fn exists(path: &Path) -> io::Result<bool> {
        for extension in EXTENSIONS {
            if !path.with_extension(extension).try_exists()? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns `None` unless the pack at `path` is whole and weir wrote it.
    pub(crate) fn open(path: PathBuf) -> io::Result<Option<Self>> {
        let content = allow_absence(fs::read(path.with_extension("keep")))?.unwrap_or_default();
        let (Some(rows), true) = (content.strip_prefix(KEEP_FILE_MAGIC), Self::exists(&path)?)
        else {
            return Ok(None);
        };
        let parse_row = |row: &[u8; BLOB_ROW_BYTES]| {
            let (id, git_id) = row.split_first_chunk().expect("a row starts with an id");
            (Id(*id), ObjectId::from_bytes_or_panic(git_id))
        };
        Ok(Some(Self {
            index: gix_pack::index::File::at(path.with_extension("idx"), HASH_KIND)
                .map_err(convert_error)?,
            blob_ids: rows.as_chunks().0.iter().map(parse_row).collect(),
            path,
        }))
    }

    pub(crate) fn get_name(&self) -> String {
        self.path
            .file_name()
            .unwrap_or_default()
            .to_string_lossy()
            .into()
    }

    /// Links the pack into `directory`, and returns its path there.
    pub(crate) fn link_into(&self, directory: &Path) -> io::Result<PathBuf> {
        let path = directory.join(self.get_name());
        let temporary_path = directory.join("tmp_weir");
        for extension in EXTENSIONS {
            link_or_copy_file(&self.path.with_extension(extension), &temporary_path)?;
            fs::rename(&temporary_path, path.with_extension(extension))?;
        }
        // A rename between two links to one inode keeps both.
        delete_file(&temporary_path)?;
        sync_directory(directory)?;
        Ok(path)
    }

    pub(crate) fn delete(path: &Path) -> io::Result<()> {
        for extension in EXTENSIONS.iter().rev() {
            delete_file(&path.with_extension(extension))?;
        }
        Ok(())
    }
}

/// Compresses objects into pack entries, with one compressor state for all of them.
pub(crate) struct EntryEncoder {
    compressor: deflate::Write<SharedBuffer>,
    output: SharedBuffer,
}

/// gitoxide's compressor gives no access to the writer that it owns.
#[derive(Clone, Default)]
struct SharedBuffer(std::rc::Rc<std::cell::RefCell<Vec<u8>>>);

impl Write for SharedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.borrow_mut().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl EntryEncoder {
    pub(crate) fn new() -> Self {
        let output = SharedBuffer::default();
        Self {
            compressor: deflate::Write::new(output.clone(), Compression::BEST_SPEED),
            output,
        }
    }

    pub(crate) fn begin_entry(&mut self, kind: Kind, length: u64) -> io::Result<()> {
        let header = match kind {
            Kind::Blob => Header::Blob,
            Kind::Tree => Header::Tree,
            Kind::Commit => Header::Commit,
            Kind::Tag => Header::Tag,
        };
        self.compressor.reset();
        header.write_to(length, &mut self.output).map(drop)
    }

    /// Returns the bytes of the entry that are ready after `chunk`.
    pub(crate) fn compress_chunk(&mut self, chunk: &[u8]) -> io::Result<Vec<u8>> {
        self.compressor.write_all(chunk)?;
        Ok(self.output.0.take())
    }

    /// Returns the remaining bytes of the entry.
    pub(crate) fn finish_entry(&mut self) -> io::Result<Vec<u8>> {
        self.compressor.flush()?;
        Ok(self.output.0.take())
    }

    pub(crate) fn encode_entry(&mut self, kind: Kind, object: &[u8]) -> io::Result<Vec<u8>> {
        self.begin_entry(kind, object.len() as u64)?;
        self.compressor.write_all(object)?;
        self.finish_entry()
    }
}

struct EntryLocation {
    offset: u64,
    checksum: u32,
}

/// Writes one pack.
pub(crate) struct PackWriter {
    output: BufWriter<File>,
    temporary_path: PathBuf,
    /// The offset of the entry that is being written, and the end of what is written of it.
    entry_range: std::ops::Range<u64>,
    entry_checksum: crc32fast::Hasher,
    entries: HashMap<ObjectId, EntryLocation>,
    pub blob_ids: Vec<(Id, ObjectId)>,
}

impl PackWriter {
    pub(crate) fn create(files: &Files) -> io::Result<Self> {
        let (file, temporary_path) = files.create_temporary_file("pack")?;
        let mut output = BufWriter::with_capacity(1 << 20, file);
        let header = encode_pack_header(0);
        output.write_all(&header)?;
        Ok(Self {
            output,
            temporary_path,
            entry_range: header.len() as u64..header.len() as u64,
            entry_checksum: crc32fast::Hasher::new(),
            entries: HashMap::default(),
            blob_ids: Vec::new(),
        })
    }

    pub(crate) fn contains(&self, id: ObjectId) -> bool {
        self.entries.contains_key(&id)
    }

    pub(crate) fn append_to_entry(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.entry_range.end += bytes.len() as u64;
        self.entry_checksum.update(bytes);
        self.output.write_all(bytes)
    }

    /// Ends the entry of the object `id` with `bytes`.
    pub(crate) fn finish_entry(&mut self, id: ObjectId, bytes: &[u8]) -> io::Result<()> {
        self.append_to_entry(bytes)?;
        let location = EntryLocation {
            offset: std::mem::replace(&mut self.entry_range.start, self.entry_range.end),
            checksum: std::mem::take(&mut self.entry_checksum).finalize(),
        };
        let duplicate = self.entries.insert(id, location);
        assert!(duplicate.is_none(), "object {id} is in the pack twice");
        Ok(())
    }

    /// Durably adds the pack to `files`.
    pub(crate) fn finish(self, files: &Files) -> io::Result<Pack> {
        let mut file = self.output.into_inner()?;
        file.write_all_at(&encode_pack_header(self.entries.len()), 0)?;
        file.rewind()?;
        let mut hasher = gix_hash::io::Write::new(io::sink(), HASH_KIND);
        io::copy(&mut BufReader::with_capacity(1 << 18, &file), &mut hasher)?;
        let pack_id = hasher.hash.try_finalize().map_err(convert_error)?;
        file.write_all(pack_id.as_slice())?;
        file.sync_data()?;

        let mut keep_file = KEEP_FILE_MAGIC.to_vec();
        for (id, git_id) in self.blob_ids {
            keep_file.extend(id.0);
            keep_file.extend(git_id.as_slice());
        }
        let path = files.join(format!("{PACK_DIRECTORY}/pack-{pack_id}"));
        files.replace_file(path.with_extension("keep"), &keep_file)?;
        fs::rename(self.temporary_path, path.with_extension("pack"))?;
        files.replace_file(
            path.with_extension("idx"),
            &encode_index(self.entries, pack_id)?,
        )?;
        sync_directory(&files.join(PACK_DIRECTORY))?;
        Pack::open(path)?.ok_or_else(|| io::Error::other(format!("pack-{pack_id} was deleted")))
    }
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

/// Appends the hash of `content`, with which git's binary files end.
pub(crate) fn append_checksum(content: &mut Vec<u8>) -> io::Result<()> {
    let mut hasher = gix_hash::hasher(HASH_KIND);
    hasher.update(content);
    content.extend(hasher.try_finalize().map_err(convert_error)?.as_slice());
    Ok(())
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
