//! The entries of a pack.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use gix_hash::ObjectId;
use gix_object::Kind;
use gix_pack::data::entry::Header;
use libdeflater::{CompressionLvl, Compressor, Decompressor};

use crate::HASH_KIND;
use crate::error::convert_error;
use crate::objects::hash_object;

/// The first read of an entry. Nearly all trees are shorter.
const FIRST_READ_BYTES: usize = 2048;
/// A larger size in the header of an entry that weir reads is damage.
const MAX_DECODED_BYTES: u64 = 1 << 30;

thread_local! {
    static BLOB_COMPRESSOR: RefCell<Compressor> = RefCell::new(create_compressor(1));
    static STORING_COMPRESSOR: RefCell<Compressor> = RefCell::new(create_compressor(0));
    static DECOMPRESSOR: RefCell<Decompressor> = RefCell::new(Decompressor::new());
}

fn create_compressor(level: i32) -> Compressor {
    Compressor::new(CompressionLvl::new(level).expect("the level is valid"))
}

pub(super) fn encode_header(kind: Kind, length: u64) -> Vec<u8> {
    let header = match kind {
        Kind::Blob => Header::Blob,
        Kind::Tree => Header::Tree,
        Kind::Commit => Header::Commit,
        Kind::Tag => Header::Tag,
    };
    let mut output = Vec::new();
    (header.write_to(length, &mut output)).expect("a write to memory succeeds");
    output
}

fn encode_entry(compressor: &mut Compressor, kind: Kind, object: &[u8]) -> Vec<u8> {
    let mut entry = encode_header(kind, object.len() as u64);
    let offset = entry.len();
    entry.resize(offset + compressor.zlib_compress_bound(object.len()), 0);
    let length = compressor.zlib_compress(object, &mut entry[offset..]);
    entry.truncate(offset + length.expect("the output has the size of the bound"));
    entry
}

/// Returns the git id and the compressed entry of the file `content`.
pub(crate) fn encode_blob(content: &[u8]) -> io::Result<(ObjectId, Vec<u8>)> {
    let entry =
        BLOB_COMPRESSOR.with_borrow_mut(|compressor| encode_entry(compressor, Kind::Blob, content));
    Ok((hash_object(Kind::Blob, content)?, entry))
}

/// Returns an entry without compression. Half of a tree is ids, which do not compress.
pub(crate) fn encode_stored_entry(kind: Kind, object: &[u8]) -> Vec<u8> {
    STORING_COMPRESSOR.with_borrow_mut(|compressor| encode_entry(compressor, kind, object))
}

/// Returns the object whose entry starts at `offset` in the pack `file`, which has `byte_count` bytes.
pub(crate) fn decode_entry(file: &File, byte_count: u64, offset: u64) -> io::Result<Vec<u8>> {
    let read_input = |length: usize| {
        let mut input = vec![0; byte_count.saturating_sub(offset).min(length as u64) as usize];
        file.read_exact_at(&mut input, offset).map(|()| input)
    };
    let mut input = read_input(FIRST_READ_BYTES)?;
    let entry = gix_pack::data::Entry::from_bytes(&input, 0, HASH_KIND).map_err(convert_error)?;
    if entry.decompressed_size > MAX_DECODED_BYTES {
        return Err(io::Error::other(format!(
            "the pack entry at {offset} is too large"
        )));
    }
    let mut object = vec![0; entry.decompressed_size as usize];
    // No compressor adds more than this.
    let max_length = object.len() + object.len() / 8 + 64;
    if max_length > input.len() {
        input = read_input(max_length)?;
    }
    let stream = &input[entry.data_offset as usize..];
    match DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.zlib_decompress(stream, &mut object))
    {
        Ok(length) if length == object.len() => Ok(object),
        _ => Err(io::Error::other(format!(
            "the pack entry at {offset} is damaged"
        ))),
    }
}
