//! Entries that are deltas on other blobs. Translating a fetched delta and copying its base's entry costs a tenth of
//! compressing the blob (journal/design/stale-leaves.md).
//!
//! Each is a `REF_DELTA`, whose bytes do not depend on its offset. git finds the base only in the same pack.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use gix_hash::ObjectId;
use gix_pack::data::Entry;
use gix_pack::data::entry::Header;
use weir_format::Record;
use weir_format::delta::{Piece, visit_pieces};

use super::encoding::{encode_stored_delta, inflate_stream};
use super::{Pack, PackEntry};
use crate::HASH_KIND;
use crate::input::open_regular_file;

/// The most bytes of an entry's header: a size of 64 bits, and the id of a base.
pub(super) const MAX_HEADER_BYTES: usize = 10 + 20;
/// The most entries that a new delta may depend on.
const MAX_BASE_COUNT: usize = 4;
/// A delta is not compressed, so it is used only if its blob is this many times larger.
const MIN_CONTENT_RATIO: usize = 4;
/// The limits of one instruction of git's. A copy's length has two bytes here.
const MAX_LITERAL_BYTES: usize = 0x7f;
const MAX_COPY_BYTES: usize = 0xffff;
/// A copy that is followed by four bytes of offset and two of length.
const COPY_OPCODE: u8 = 0xbf;

/// Returns the base of the entry that starts with `header`, if it is a delta.
pub(super) fn parse_base_id(header: &[u8]) -> Option<ObjectId> {
    match Entry::from_bytes(header, 0, HASH_KIND).ok()?.header {
        Header::RefDelta { base_id } => Some(base_id),
        _ => None,
    }
}

impl Pack {
    /// Returns each delta with its base. It reads the header of every entry.
    pub(crate) fn list_deltas(&self) -> io::Result<Vec<(ObjectId, ObjectId)>> {
        let (file, mut deltas) = (
            open_regular_file(&self.path.with_extension("pack"))?,
            Vec::new(),
        );
        for PackEntry { id, range, .. } in self.list_entries()? {
            let mut header = [0; MAX_HEADER_BYTES];
            let length = file.read_at(&mut header, range.start)?;
            deltas.extend(parse_base_id(&header[..length]).map(|base_id| (id, base_id)));
        }
        Ok(deltas)
    }
}

fn write_length(delta: &mut Vec<u8>, mut length: usize) {
    while length >= 0x80 {
        delta.push(length as u8 | 0x80);
        length >>= 7;
    }
    delta.push(length as u8);
}

/// Returns the length of the blob that `entry` yields.
fn read_blob_length(entry: &[u8]) -> Option<usize> {
    let header = Entry::from_bytes(entry, 0, HASH_KIND).ok()?;
    if !header.header.is_delta() {
        return Some(header.decompressed_size as usize);
    }
    // A delta starts with the lengths of its base and its result, each in groups of 7 bits, lowest first.
    let delta = inflate_stream(
        &entry[header.data_offset as usize..],
        header.decompressed_size,
    )
    .ok()?;
    let groups = delta.split_inclusive(|byte| byte & 0x80 == 0).nth(1)?;
    Some((groups.iter().rev()).fold(0, |length, byte| length << 7 | usize::from(byte & 0x7f)))
}

/// Returns the delta `record` in git's format, or `None` if it does not fit a base of `base_length` bytes.
fn translate_delta(record: &Record, base_length: usize) -> Option<Vec<u8>> {
    let (mut delta, target_length) = (Vec::new(), record.content_length as usize);
    write_length(&mut delta, base_length);
    write_length(&mut delta, target_length);
    let add_piece = |piece| match piece {
        Piece::Literal(bytes) => {
            for chunk in bytes.chunks(MAX_LITERAL_BYTES) {
                delta.push(chunk.len() as u8);
                delta.extend(chunk);
            }
        }
        Piece::Copy { offset, length } => {
            for start in (offset..offset + length).step_by(MAX_COPY_BYTES) {
                delta.push(COPY_OPCODE);
                delta.extend((start as u32).to_le_bytes());
                delta.extend((MAX_COPY_BYTES.min(offset + length - start) as u16).to_le_bytes());
            }
        }
    };
    visit_pieces(&record.payload, base_length, target_length, add_piece).ok()?;
    Some(delta)
}

/// The entry of a delta, and those of its base and that one's bases.
pub(crate) struct DeltaEntries {
    pub entry: Vec<u8>,
    /// Each before its base. The last is whole.
    pub bases: Vec<(ObjectId, Vec<u8>)>,
}

struct OpenPack {
    file: File,
    entries: HashMap<ObjectId, PackEntry>,
}

impl OpenPack {
    fn open(pack: &Pack) -> io::Result<Self> {
        let entries = pack.list_entries()?.into_iter();
        Ok(Self {
            file: open_regular_file(&pack.path.with_extension("pack"))?,
            entries: entries.map(|entry| (entry.id, entry)).collect(),
        })
    }

    /// Returns the entry of `id`, unless it is absent or damaged.
    fn read_entry(&self, id: ObjectId) -> Option<Vec<u8>> {
        let PackEntry {
            range, checksum, ..
        } = self.entries.get(&id)?;
        let mut entry = vec![0; range.end.checked_sub(range.start)? as usize];
        self.file.read_exact_at(&mut entry, range.start).ok()?;
        (crc32fast::hash(&entry) == *checksum).then_some(entry)
    }
}

/// The packs from which bases are copied. Each is opened at its first use.
pub(crate) struct BasePacks(Vec<(Arc<Pack>, OnceLock<Option<OpenPack>>)>);

impl BasePacks {
    pub(crate) fn new(packs: &[Arc<Pack>]) -> Self {
        Self((packs.iter().map(|pack| (pack.clone(), OnceLock::new()))).collect())
    }

    /// Returns the entries for the verified `record`, if it is a small delta on a blob that a pack has intact.
    pub(crate) fn encode_delta(&self, record: &Record) -> Option<DeltaEntries> {
        let base = record.base()?;
        if record.payload.len() * MIN_CONTENT_RATIO >= record.content_length as usize {
            return None;
        }
        let (base_id, pack) = self.0.iter().find_map(|(pack, open_pack)| {
            let base_id = pack.blobs.find_git_id(base)?;
            let open_pack = open_pack.get_or_init(|| OpenPack::open(pack).ok());
            Some((base_id, open_pack.as_ref()?))
        })?;
        let (mut bases, mut next_id) = (Vec::new(), Some(base_id));
        while let Some(id) = next_id {
            let entry = (pack.read_entry(id)).filter(|_| bases.len() < MAX_BASE_COUNT)?;
            next_id = parse_base_id(&entry);
            bases.push((id, entry));
        }
        let delta = translate_delta(record, read_blob_length(&bases[0].1)?)?;
        let entry = encode_stored_delta(base_id, &delta);
        Some(DeltaEntries { entry, bases })
    }
}
