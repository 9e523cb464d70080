//! The two slots of a position file, which hold copies of the last frames (journal/design/concurrent-position.md).
//!
//! A slot is synced while the log is, so after a power loss it may be one frame ahead. The copy lets the next start
//! complete the log, and not take that for a rollback. The other slot still has the frame before, if a write is torn.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use weir_store::{FrameCopy, LogPosition};

/// The size of the header, which [`MAGIC`] follows in a file that has slots.
const HEADER_BYTES: usize = 16;
/// No body starts with it, since it is no varint.
const MAGIC: [u8; 16] = *b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffslots";
/// A slot starts at a page, so that a torn write damages nothing else.
const FIRST_SLOT_OFFSET: usize = 4 << 10;
const SLOT_BYTES: usize = 64 << 10;
const BODY_OFFSET: usize = FIRST_SLOT_OFFSET + 2 * SLOT_BYTES;
/// The two positions, and the frame's length.
const SLOT_HEADER_BYTES: usize = 20;

/// Returns the position file `content` with empty slots between its header and its body.
pub(super) fn insert_slots(content: &[u8]) -> Vec<u8> {
    let (header, body) = content.split_at(HEADER_BYTES);
    let mut output = [header, &MAGIC].concat();
    output.resize(BODY_OFFSET, 0);
    output.extend_from_slice(body);
    output
}

/// Returns the position file `content` without slots, and the later of the intact copies in them.
pub(super) fn remove_slots(content: Vec<u8>) -> (Vec<u8>, Option<FrameCopy>) {
    if content
        .get(HEADER_BYTES..)
        .is_none_or(|rest| !rest.starts_with(&MAGIC))
    {
        return (content, None);
    }
    let copies = (0..2).filter_map(|index| decode_slot(content.get(get_slot_offset(index)..)?));
    let body = content.get(BODY_OFFSET..).unwrap_or_default();
    (
        [&content[..HEADER_BYTES], body].concat(),
        copies.max_by_key(|copy| copy.positions.end),
    )
}

pub(super) fn get_slot_offset(index: usize) -> usize {
    FIRST_SLOT_OFFSET + index * SLOT_BYTES
}

/// Returns `None` if `frame` is too large for a slot.
pub(super) fn encode_slot(positions: Range<LogPosition>, frame: &[u8]) -> Option<Vec<u8>> {
    let size = SLOT_HEADER_BYTES + frame.len() + size_of::<u32>();
    let mut slot = (size <= SLOT_BYTES).then(|| Vec::with_capacity(size))?;
    slot.put_u64_le(positions.start);
    slot.put_u64_le(positions.end);
    slot.put_u32_le(frame.len() as u32);
    slot.put_slice(frame);
    slot.put_u32_le(crc32fast::hash(&slot));
    Some(slot)
}

fn decode_slot(slot: &[u8]) -> Option<FrameCopy> {
    let (mut header, rest) = slot.split_at_checked(SLOT_HEADER_BYTES)?;
    let positions = header.get_u64_le()..header.get_u64_le();
    let frame = rest.get(..header.get_u32_le() as usize)?;
    slot.starts_with(&encode_slot(positions.clone(), frame)?)
        .then(|| FrameCopy {
            positions,
            bytes: Bytes::copy_from_slice(frame),
        })
}
