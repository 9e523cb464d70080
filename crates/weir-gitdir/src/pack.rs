//! A pack that weir wrote: whole objects and deltas on its own blobs, a version 2 index, and a `.keep` file.
//!
//! The `.keep` file stops `git gc` from rewriting the pack. git never reads it, so it also holds the pack's [`BlobMap`].
//! A pack is written without an fsync, and becomes read-only after one. So only a writable pack can be damaged by a power loss.

mod blob_map;
mod deltas;
mod encoding;
mod writer;

use std::fs::{self, File, Permissions};
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use foldhash::HashSet;
use gix_hash::ObjectId;
use sha1::{Digest, Sha1};
use weir_os::files::allow_absence;

pub(crate) use self::blob_map::BlobMap;
pub(crate) use self::deltas::{BasePacks, DeltaEntries};
pub(crate) use self::encoding::{
    apply_delta, encode_blob, encode_stored_entry, inflate_stream, read_entry,
};
pub(crate) use self::writer::{PackWriter, write_contents};
use crate::HASH_KIND;
use crate::error::convert_error;
use crate::files::delete_file;
use crate::input::{open_regular_file, read_array, read_file};

pub(crate) const PACK_DIRECTORY: &str = "objects/pack";
/// In the order of creation. A pack exists, for git and for weir, once its index does.
pub(crate) const EXTENSIONS: [&str; 3] = ["keep", "pack", "idx"];
/// git writes no object that a pack has, and sets that pack's mtime instead. It has this long to name the object in a ref or the index.
const REUSE_GRACE_PERIOD: Duration = Duration::from_secs(60);
/// A pack of this size has mostly blobs, of which git reads few. It leaves the page cache to the files.
const MIN_EVICTED_PACK_BYTES: u64 = 32 << 20;
const READ_BUFFER_BYTES: usize = 1 << 20;

pub(crate) type PackIndex = gix_pack::index::File<Vec<u8>>;

pub(crate) struct Pack {
    /// Without an extension.
    pub path: PathBuf,
    pub byte_count: u64,
    pub blobs: BlobMap,
}

/// An object, and the bytes of its entry in a pack.
pub(crate) struct PackEntry {
    pub id: ObjectId,
    pub range: Range<u64>,
    /// The CRC-32 of those bytes.
    pub checksum: u32,
}

impl Pack {
    /// Returns the name of each kept pack in `directory` that has all its files.
    pub(crate) fn list_names(directory: &Path) -> io::Result<Vec<String>> {
        let mut file_names = HashSet::default();
        for entry in allow_absence(fs::read_dir(directory))?
            .into_iter()
            .flatten()
        {
            file_names.extend(entry?.file_name().into_string());
        }
        let names = file_names
            .iter()
            .filter_map(|name| name.strip_suffix(".keep"));
        let has_all_files = |name: &&str| {
            (EXTENSIONS.iter()).all(|extension| file_names.contains(&format!("{name}.{extension}")))
        };
        let mut names = Vec::from_iter(names.filter(has_all_files).map(str::to_owned));
        names.sort();
        Ok(names)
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

    /// Returns `None` unless weir wrote the pack at `path`.
    pub(crate) fn open(path: PathBuf) -> io::Result<Option<Self>> {
        let Some(blobs) = BlobMap::decode(&read_file(&path.with_extension("keep"))?) else {
            return Ok(None);
        };
        Ok(Some(Self {
            byte_count: path.with_extension("pack").metadata()?.len(),
            blobs,
            path,
        }))
    }

    /// Returns the git ids in the [`BlobMap`] of the pack at `path`, without building that.
    pub(crate) fn list_blob_ids(path: &Path) -> io::Result<Vec<ObjectId>> {
        let content = read_file(&path.with_extension("keep"))?;
        let rows = BlobMap::parse_rows(&content).into_iter().flatten();
        Ok(rows.map(|(_, git_id)| git_id).collect())
    }

    pub(crate) fn get_name(&self) -> &str {
        let name = self.path.file_name().and_then(|name| name.to_str());
        name.expect("the name of a pack is a string")
    }

    pub(crate) fn read_index(path: &Path) -> io::Result<PackIndex> {
        let path = path.with_extension("idx");
        PackIndex::from_data(read_file(&path)?, path, HASH_KIND).map_err(convert_error)
    }

    /// Returns the entries in the order of their offsets.
    pub(crate) fn list_entries(&self) -> io::Result<Vec<PackEntry>> {
        let mut entries = Vec::new();
        for entry in Self::read_index(&self.path)?.iter() {
            let entry = entry.map_err(convert_error)?;
            let (id, range) = (entry.oid, entry.pack_offset..0);
            let checksum = entry.crc32.unwrap_or_default();
            entries.push(PackEntry {
                id,
                range,
                checksum,
            });
        }
        entries.sort_unstable_by_key(|entry| entry.range.start);
        let mut end_offset = (self.byte_count).saturating_sub(HASH_KIND.len_in_bytes() as u64);
        for entry in entries.iter_mut().rev() {
            entry.range.end = std::mem::replace(&mut end_offset, entry.range.start);
        }
        Ok(entries)
    }

    /// Whether git may have used an object of the pack at `path` that no ref or index names yet.
    pub(crate) fn is_being_reused(path: &Path) -> io::Result<bool> {
        let age = path
            .with_extension("pack")
            .metadata()?
            .modified()?
            .elapsed();
        Ok(age.unwrap_or_else(|error| error.duration()) < REUSE_GRACE_PERIOD)
    }

    fn is_synced(path: &Path) -> io::Result<bool> {
        Ok(path
            .with_extension("pack")
            .metadata()?
            .permissions()
            .readonly())
    }

    /// Makes the files of the pack at `path` durable, but not their names.
    pub(crate) fn sync(path: &Path) -> io::Result<()> {
        if !Self::is_synced(path)? {
            for extension in ["keep", "idx", "pack"] {
                let file = open_regular_file(&path.with_extension(extension))?;
                file.sync_data()?;
                let metadata = file.metadata()?;
                file.set_permissions(Permissions::from_mode(metadata.mode() & 0o444))?;
                if extension == "pack" && metadata.len() >= MIN_EVICTED_PACK_BYTES {
                    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
                }
            }
        }
        Ok(())
    }

    /// Whether the `.keep` file of the pack at `path` is weir's.
    pub(crate) fn has_blob_map(path: &Path) -> io::Result<bool> {
        Ok(read_keep_prefix(path)? == *blob_map::MAGIC)
    }

    /// Whether the pack at `path` is not synced and has no valid `.keep` file, `.idx` or `.pack`. A power loss leaves
    /// weir's so. git's own are read-only.
    pub(crate) fn is_unwritten(path: &Path) -> io::Result<bool> {
        Ok(!Self::is_synced(path)?
            && read_keep_prefix(path)?.iter().all(|&byte| byte == 0)
            && !has_valid_checksums(path)?)
    }

    /// Whether a file of weir's pack at `path` has lost its end. Like git, it compares the pack's last bytes with the index.
    pub(crate) fn is_truncated(path: &Path) -> io::Result<bool> {
        const ID_BYTES: usize = HASH_KIND.len_in_bytes();
        let read_pack_id = |extension, distance: usize| {
            let file = open_regular_file(&path.with_extension(extension))?;
            let offset = file.metadata()?.len().checked_sub(distance as u64);
            (offset.map(|offset| read_array::<ID_BYTES>(&file, offset))).transpose()
        };
        let pack_id = read_pack_id("pack", ID_BYTES)?.filter(|id| *id != [0; ID_BYTES]);
        Ok(pack_id.is_none()
            || pack_id != read_pack_id("idx", 2 * ID_BYTES)?
            || !Self::has_blob_map(path)?)
    }

    /// Whether weir's pack at `path` is truncated, or was never synced and lacks any of its bytes.
    fn is_damaged(path: &Path) -> io::Result<bool> {
        let is_intact = !Self::is_truncated(path)?
            && (Self::is_synced(path)?
                || has_valid_checksums(path)?
                    && BlobMap::is_intact(&read_file(&path.with_extension("keep"))?));
        Ok(!is_intact)
    }

    /// Deletes weir's pack at `path` if it is damaged. Returns whether it did.
    pub(crate) fn delete_if_damaged(path: &Path) -> io::Result<bool> {
        if !Self::is_damaged(path)? {
            return Ok(false);
        }
        tracing::warn!(path = %path.display(), "deleting a damaged git pack");
        Self::delete(path).map(|()| true)
    }

    /// Opens those files of the pack at `path` that exist. Deleting them then frees no block until they are closed.
    pub(crate) fn open_files(path: &Path) -> impl Iterator<Item = File> {
        (EXTENSIONS.iter()).flat_map(|extension| open_regular_file(&path.with_extension(extension)))
    }

    pub(crate) fn delete(path: &Path) -> io::Result<()> {
        for extension in EXTENSIONS.iter().rev() {
            delete_file(&path.with_extension(extension))?;
        }
        Ok(())
    }
}

/// Returns the hash of the first `byte_count` bytes of `file`, whose offset must be zero.
fn hash_prefix(file: &File, byte_count: u64) -> io::Result<ObjectId> {
    // A checksum needs no detection of collisions.
    let mut hasher = Sha1::new();
    let mut input =
        BufReader::with_capacity(byte_count.min(1 << 16) as usize, file.take(byte_count));
    while let bytes @ [_, ..] = input.fill_buf()? {
        hasher.update(bytes);
        let length = bytes.len();
        input.consume(length);
    }
    Ok(ObjectId::Sha1(hasher.finalize().into()))
}

/// Returns the first bytes of the `.keep` file of the pack at `path`, padded with zeros.
fn read_keep_prefix(path: &Path) -> io::Result<[u8; blob_map::MAGIC.len()]> {
    let mut prefix = [0; _];
    open_regular_file(&path.with_extension("keep"))?.read_at(&mut prefix, 0)?;
    Ok(prefix)
}

fn has_valid_checksums(path: &Path) -> io::Result<bool> {
    Ok(has_valid_checksum(&path.with_extension("idx"))?
        && has_valid_checksum(&path.with_extension("pack"))?)
}

fn has_valid_checksum(path: &Path) -> io::Result<bool> {
    let (file, mut checksum) = (open_regular_file(path)?, HASH_KIND.null());
    let Some(offset) = (file.metadata()?.len()).checked_sub(HASH_KIND.len_in_bytes() as u64) else {
        return Ok(false);
    };
    file.read_exact_at(checksum.as_mut_slice(), offset)?;
    Ok(hash_prefix(&file, offset)? == checksum)
}

/// Appends the hash of `content`, with which git's binary files end.
pub(crate) fn append_checksum(content: &mut Vec<u8>) -> io::Result<()> {
    let mut hasher = gix_hash::hasher(HASH_KIND);
    hasher.update(content);
    content.extend(hasher.try_finalize().map_err(convert_error)?.as_slice());
    Ok(())
}
