//! Blob deltas: a sequence of instructions that copy from a base or insert literal bytes.

use crate::FormatError;
use crate::codec::{Reader, write_varint};

/// The base is indexed in blocks of this size, so every common run of twice this length is a candidate.
const BLOCK_BYTES: usize = 16;

/// Returns a delta that turns `base` into `target`, in time linear in their lengths.
pub fn encode_delta(base: &[u8], target: &[u8]) -> Vec<u8> {
    let prefix_length = count_common_prefix(base, target);
    let suffix_length = count_common_suffix(&base[prefix_length..], &target[prefix_length..]);
    let (base_end, target_end) = (base.len() - suffix_length, target.len() - suffix_length);
    let blocks = BlockTable::build(&base[..base_end], prefix_length);

    let mut delta = Vec::new();
    write_copy(&mut delta, 0, prefix_length);
    let (mut literal_start, mut position) = (prefix_length, prefix_length);
    while position + BLOCK_BYTES <= target_end {
        let base_offset = blocks.find_candidate(&target[position..]);
        let forward_length = count_common_prefix(&base[base_offset..], &target[position..target_end]);
        if forward_length < BLOCK_BYTES {
            position += 1;
            continue;
        }
        let backward_length = count_common_suffix(&base[..base_offset], &target[literal_start..position]);
        write_insert(&mut delta, &target[literal_start..position - backward_length]);
        write_copy(&mut delta, base_offset - backward_length, backward_length + forward_length);
        position += forward_length;
        literal_start = position;
    }
    write_insert(&mut delta, &target[literal_start..target_end]);
    write_copy(&mut delta, base_end, suffix_length);
    delta
}

/// Applies `delta` to `base`. Fails unless the result has exactly `target_length` bytes, and never holds more.
pub fn apply_delta(base: &[u8], delta: &[u8], target_length: usize) -> Result<Vec<u8>, FormatError> {
    let mut target = Vec::with_capacity(target_length);
    let mut reader = Reader::new(delta);
    while !reader.is_empty() {
        let instruction = reader.read_varint("delta instruction")?;
        let length = FormatError::check_limit(
            "delta instruction length",
            instruction >> 1,
            target_length - target.len(),
        )?;
        let source = if instruction & 1 == 0 {
            reader.read_slice("delta literal", length)?
        } else {
            let offset = FormatError::check_limit(
                "delta copy offset",
                reader.read_varint("delta copy offset")?,
                base.len(),
            )?;
            Reader::new(&base[offset..]).read_slice("delta copy", length)?
        };
        target.extend_from_slice(source);
    }
    if target.len() != target_length {
        return Err(FormatError::malformed(
            "delta",
            format!("it yields {} bytes, not {target_length}", target.len()),
        ));
    }
    Ok(target)
}

fn write_copy(delta: &mut Vec<u8>, offset: usize, length: usize) {
    if length > 0 {
        write_varint(delta, (length as u64) << 1 | 1);
        write_varint(delta, offset as u64);
    }
}

fn write_insert(delta: &mut Vec<u8>, literal: &[u8]) {
    if !literal.is_empty() {
        write_varint(delta, (literal.len() as u64) << 1);
        delta.extend_from_slice(literal);
    }
}

fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let blocks = left.as_chunks::<BLOCK_BYTES>().0.iter().zip(right.as_chunks::<BLOCK_BYTES>().0);
    let length = blocks.take_while(|(left, right)| left == right).count() * BLOCK_BYTES;
    length + left[length..].iter().zip(&right[length..]).take_while(|(left, right)| left == right).count()
}

fn count_common_suffix(left: &[u8], right: &[u8]) -> usize {
    left.iter().rev().zip(right.iter().rev()).take_while(|(left, right)| left == right).count()
}

/// Maps the hash of a block to one offset in the base that may hold it.
struct BlockTable {
    offsets: Vec<u32>,
    shift: u32,
}

impl BlockTable {
    fn build(base: &[u8], start: usize) -> Self {
        let block_count = (base.len() - start) / BLOCK_BYTES;
        let slot_count = (block_count * 2).next_power_of_two().max(2);
        let mut table = Self { offsets: vec![0; slot_count], shift: 64 - slot_count.ilog2() };
        // In reverse, so that the earliest of equal blocks stays: it has the longest run after it.
        for offset in (0..block_count).rev().map(|block_index| start + block_index * BLOCK_BYTES) {
            let slot = table.get_slot(&base[offset..]);
            table.offsets[slot] = offset as u32;
        }
        table
    }

    fn find_candidate(&self, bytes: &[u8]) -> usize {
        self.offsets[self.get_slot(bytes)] as usize
    }

    fn get_slot(&self, bytes: &[u8]) -> usize {
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let block = u128::from_le_bytes(*bytes.first_chunk().expect("the caller passes a whole block"));
        let mixed = (block as u64).wrapping_mul(MULTIPLIER).rotate_left(29) ^ (block >> 64) as u64;
        (mixed.wrapping_mul(MULTIPLIER) >> self.shift) as usize
    }
}
