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
use crate::input::allocate_bytes;
use crate::objects::hash_object;

/// The first read of an entry. Nearly all trees are shorter.
const FIRST_READ_BYTES: u64 = 2048;

thread_local! {
    static BLOB_COMPRESSOR: RefCell<Compressor> = RefCell::new(create_compressor(1));
    static STORING_COMPRESSOR: RefCell<Compressor> = RefCell::new(create_compressor(0));
    static DECOMPRESSOR: RefCell<Decompressor> = RefCell::new(Decompressor::new());
}

fn create_compressor(level: i32) -> Compressor {
    Compressor::new(CompressionLvl::new(level).expect("the level is valid"))
}

fn convert_kind(kind: Kind) -> Header {
    match kind {
        Kind::Blob => Header::Blob,
        Kind::Tree => Header::Tree,
        Kind::Commit => Header::Commit,
        Kind::Tag => Header::Tag,
    }
}

pub(super) fn encode_header(header: Header, length: u64) -> Vec<u8> {
    let mut output = Vec::new();
    (header.write_to(length, &mut output)).expect("a write to memory succeeds");
    output
}

fn encode_entry(compressor: &mut Compressor, header: Header, object: &[u8]) -> Vec<u8> {
    let mut entry = encode_header(header, object.len() as u64);
    let offset = entry.len();
    entry.resize(offset + compressor.zlib_compress_bound(object.len()), 0);
    let length = compressor.zlib_compress(object, &mut entry[offset..]);
    entry.truncate(offset + length.expect("the output has the size of the bound"));
    entry
}

/// Returns the git id and the compressed entry of the file `content`.
pub(crate) fn encode_blob(content: &[u8]) -> io::Result<(ObjectId, Vec<u8>)> {
    let entry = BLOB_COMPRESSOR
        .with_borrow_mut(|compressor| encode_entry(compressor, Header::Blob, content));
    Ok((hash_object(Kind::Blob, content)?, entry))
}

/// Returns an entry without compression. Half of a tree is ids, which do not compress.
pub(crate) fn encode_stored_entry(kind: Kind, object: &[u8]) -> Vec<u8> {
    STORING_COMPRESSOR
        .with_borrow_mut(|compressor| encode_entry(compressor, convert_kind(kind), object))
}

/// Returns the entry of `delta`, which is in git's format, without compression.
pub(super) fn encode_stored_delta(base_id: ObjectId, delta: &[u8]) -> Vec<u8> {
    let header = Header::RefDelta { base_id };
    STORING_COMPRESSOR.with_borrow_mut(|compressor| encode_entry(compressor, header, delta))
}

/// Returns the `length` bytes that the zlib stream at the start of `input` holds.
pub(crate) fn inflate_stream(input: &[u8], length: u64) -> io::Result<Vec<u8>> {
    let mut output = allocate_bytes(length)?;
    match DECOMPRESSOR.with_borrow_mut(|inflater| inflater.zlib_decompress(input, &mut output)) {
        Ok(length) if length == output.len() => Ok(output),
        _ => Err(io::Error::other("a compressed git object is damaged")),
    }
}

/// Returns the header and the data of the entry at `offset` in the pack `file`, which has `byte_count` bytes.
pub(crate) fn read_entry(
    file: &File,
    byte_count: u64,
    offset: u64,
) -> io::Result<(Header, Vec<u8>)> {
    let remaining_bytes = byte_count.saturating_sub(offset);
    let mut input = vec![0; remaining_bytes.min(FIRST_READ_BYTES) as usize];
    file.read_exact_at(&mut input, offset)?;
    let entry = gix_pack::data::Entry::from_bytes(&input, 0, HASH_KIND).map_err(convert_error)?;
    let length = entry.decompressed_size;
    // No compressor adds more than this.
    let max_input_length = remaining_bytes.min(length.saturating_add(length / 8 + 96));
    if max_input_length > input.len() as u64 {
        input = allocate_bytes(max_input_length)?;
        file.read_exact_at(&mut input, offset)?;
    }
    let data = inflate_stream(&input[entry.data_offset as usize..], length)?;
    Ok((entry.header, data))
}

/// Returns the object that `delta` makes of `base`.
pub(crate) fn apply_delta(base: &[u8], mut delta: &[u8]) -> io::Result<Vec<u8>> {
    let create_error = || io::Error::other("a delta in a git pack is damaged");
    let mut take_length = || {
        let bytes = delta.split_off(..=delta.iter().take(9).position(|&byte| byte < 0x80)?)?;
        Some((bytes.iter().rev()).fold(0, |length, &byte| length << 7 | u64::from(byte & 0x7f)))
    };
    let (_, length) = (take_length().filter(|&length| length == base.len() as u64))
        .zip(take_length())
        .ok_or_else(create_error)?;
    let mut object = allocate_bytes(length)?;
    let mut output = &mut object[..];
    while let Some(&opcode) = delta.split_off_first() {
        let mut run_instruction = || {
            let source = if opcode < 0x80 {
                delta.split_off(..usize::from(opcode))?
            } else {
                // Each bit says that one byte is present: four of the offset, then three of the length.
                let mut fields = [0; 8];
                for index in (0..7).filter(|index| opcode >> index & 1 == 1) {
                    fields[index] = *delta.split_off_first()?;
                }
                let fields = u64::from_le_bytes(fields);
                let length = Some(fields >> 32).filter(|&length| length > 0);
                (base.get(fields as u32 as usize..)?).get(..length.unwrap_or(1 << 16) as usize)?
            };
            output
                .split_off_mut(..source.len())?
                .copy_from_slice(source);
            Some(())
        };
        run_instruction().ok_or_else(create_error)?;
    }
    let is_complete = output.is_empty();
    is_complete.then_some(object).ok_or_else(create_error)
}
