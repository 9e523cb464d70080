//! Blob deltas: a sequence of instructions that copy from a base or insert literal bytes.

use std::ops::Range;

use crate::FormatError;
use crate::codec::{Reader, write_varint};

/// The base is indexed in blocks of this size, so every common run of twice this length is a candidate.
const BLOCK_BYTES: usize = 16;
/// A composition gives up below this, which also bounds its memory by about that of the content.
const MIN_MEAN_PIECE_BYTES: usize = 64;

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
        let forward_length =
            count_common_prefix(&base[base_offset..], &target[position..target_end]);
        if forward_length < BLOCK_BYTES {
            position += 1;
            continue;
        }
        let backward_length =
            count_common_suffix(&base[..base_offset], &target[literal_start..position]);
        write_insert(
            &mut delta,
            &target[literal_start..position - backward_length],
        );
        write_copy(
            &mut delta,
            base_offset - backward_length,
            backward_length + forward_length,
        );
        position += forward_length;
        literal_start = position;
    }
    write_insert(&mut delta, &target[literal_start..target_end]);
    write_copy(&mut delta, base_end, suffix_length);
    delta
}

/// Applies `delta` to `base`. Fails unless the result has exactly `target_length` bytes, and never holds more.
pub fn apply_delta(
    base: &[u8],
    delta: &[u8],
    target_length: usize,
) -> Result<Vec<u8>, FormatError> {
    let mut target = Vec::with_capacity(target_length);
    visit_pieces(delta, base.len(), target_length, |piece| {
        target.extend_from_slice(piece.get_bytes(base))
    })?;
    Ok(target)
}

/// Returns one delta with the effect of `deltas` in order, each given with its target length, on a base of
/// `base_length` bytes. Its time depends on the number of instructions, and not on the size of the content.
///
/// Returns `None` if a delta is invalid, or if the pieces are so short that applying each delta is cheaper.
pub fn compose_deltas<'a>(
    base_length: usize,
    deltas: impl IntoIterator<Item = (&'a [u8], usize)>,
) -> Option<Vec<u8>> {
    let (mut base, mut target) = (PieceTable::default(), PieceTable::default());
    base.push(Piece::Copy {
        offset: 0,
        length: base_length,
    });
    for (delta, target_length) in deltas {
        let max_piece_count = 16 + target_length / MIN_MEAN_PIECE_BYTES;
        target.0.clear();
        target.0.reserve(max_piece_count.min(base.0.len() + 32));
        let add_piece = |piece| match piece {
            _ if target.0.len() > max_piece_count => {}
            Piece::Literal(_) => target.push(piece),
            Piece::Copy { offset, length } => {
                target.extend_from_range(&base, offset..offset + length)
            }
        };
        visit_pieces(delta, base.get_length(), target_length, add_piece).ok()?;
        if target.0.len() > max_piece_count {
            return None;
        }
        std::mem::swap(&mut base, &mut target);
    }
    Some(base.encode())
}

/// The ranges of a root that another version of its file has too. They turn a delta on the root into one on that
/// version, without the content of either.
pub struct SharedRanges {
    root_length: usize,
    /// Each range of the root, with its offset in the version. Their starts and their ends ascend.
    ranges: Vec<(Range<usize>, usize)>,
}

impl SharedRanges {
    /// Collects what `delta`, which yields `version_length` bytes, copies from a root of `root_length` bytes. Returns
    /// `None` if it is invalid.
    pub fn from_delta(root_length: usize, delta: &[u8], version_length: usize) -> Option<Self> {
        let (mut ranges, mut version_offset) = (Vec::new(), 0);
        visit_pieces(delta, root_length, version_length, |piece| {
            if let Piece::Copy { offset, length } = piece {
                ranges.push((offset..offset + length, version_offset));
            }
            version_offset += piece.get_length();
        })
        .ok()?;
        ranges.sort_by_key(|(range, _)| range.start);
        ranges.dedup_by(|(later, _), (earlier, _)| later.end <= earlier.end);
        Some(Self {
            root_length,
            ranges,
        })
    }

    /// Returns a delta on the version that yields the same `target_length` bytes as `delta` does on the root. Returns
    /// `None` if `delta` is invalid, or copies a byte that the version lacks.
    pub fn rebase_delta(&self, delta: &[u8], target_length: usize) -> Option<Vec<u8>> {
        let (mut rebased, mut is_shared) = (Vec::with_capacity(delta.len() + 16), true);
        let add_piece = |piece| match piece {
            Piece::Literal(bytes) => write_insert(&mut rebased, bytes),
            Piece::Copy { offset, length } => {
                is_shared = is_shared && self.write_copies(&mut rebased, offset..offset + length)
            }
        };
        visit_pieces(delta, self.root_length, target_length, add_piece).ok()?;
        is_shared.then_some(rebased)
    }

    /// Appends the instructions that copy `range` of the root from the version. Returns false if that lacks a part.
    fn write_copies(&self, delta: &mut Vec<u8>, mut range: Range<usize>) -> bool {
        while !range.is_empty() {
            let count = (self.ranges).partition_point(|(shared, _)| shared.start <= range.start);
            let Some((shared, version_offset)) =
                (self.ranges[..count].last()).filter(|(shared, _)| shared.end > range.start)
            else {
                return false;
            };
            let end = range.end.min(shared.end);
            write_copy(
                delta,
                version_offset + range.start - shared.start,
                end - range.start,
            );
            range.start = end;
        }
        true
    }
}

/// The bytes that one instruction yields.
#[derive(Clone, Copy)]
pub enum Piece<'a> {
    /// Bytes of the delta.
    Literal(&'a [u8]),
    /// Bytes of the base.
    Copy {
        /// Their offset in the base.
        offset: usize,
        /// Their count.
        length: usize,
    },
}

impl<'a> Piece<'a> {
    fn get_length(self) -> usize {
        match self {
            Self::Literal(bytes) => bytes.len(),
            Self::Copy { length, .. } => length,
        }
    }

    fn get_bytes(self, base: &'a [u8]) -> &'a [u8] {
        match self {
            Self::Literal(bytes) => bytes,
            Self::Copy { offset, length } => &base[offset..offset + length],
        }
    }

    fn slice(self, range: Range<usize>) -> Self {
        match self {
            Self::Literal(bytes) => Self::Literal(&bytes[range]),
            Self::Copy { offset, .. } => Self::Copy {
                offset: offset + range.start,
                length: range.len(),
            },
        }
    }
}

/// Calls `visit` with each piece of `delta`. All lie within the base, and together within `target_length`.
#[inline]
pub fn visit_pieces<'a>(
    delta: &'a [u8],
    base_length: usize,
    target_length: usize,
    mut visit: impl FnMut(Piece<'a>),
) -> Result<(), FormatError> {
    let mut reader = Reader::new(delta);
    let mut total_length = 0;
    while !reader.is_empty() {
        let instruction = reader.read_varint("delta instruction")?;
        let length = FormatError::check_limit(
            "delta instruction length",
            instruction >> 1,
            target_length - total_length,
        )?;
        total_length += length;
        visit(if instruction & 1 == 0 {
            Piece::Literal(reader.read_slice("delta literal", length)?)
        } else {
            let offset = reader.read_varint("delta copy offset")?;
            let end = FormatError::check_limit(
                "delta copy end",
                offset.saturating_add(length as u64),
                base_length,
            )?;
            Piece::Copy {
                offset: end - length,
                length,
            }
        });
    }
    if total_length != target_length {
        return Err(FormatError::malformed(
            "delta",
            format!("it yields {total_length} bytes, not {target_length}"),
        ));
    }
    Ok(())
}

/// Content as a sequence of pieces, each with the offset at which it ends.
#[derive(Default)]
struct PieceTable<'a>(Vec<(usize, Piece<'a>)>);

impl<'a> PieceTable<'a> {
    fn get_length(&self) -> usize {
        self.0.last().map_or(0, |&(end, _)| end)
    }

    #[inline]
    fn push(&mut self, piece: Piece<'a>) {
        if piece.get_length() > 0 {
            self.0.push((self.get_length() + piece.get_length(), piece));
        }
    }

    /// Appends the pieces that make up `range` of `source`.
    fn extend_from_range(&mut self, source: &Self, range: Range<usize>) {
        let first_index = source.0.partition_point(|&(end, _)| end <= range.start);
        for &(end, piece) in &source.0[first_index..] {
            let start = end - piece.get_length();
            if start >= range.end {
                break;
            }
            self.push(piece.slice(range.start.max(start) - start..range.end.min(end) - start));
        }
    }

    fn encode(&self) -> Vec<u8> {
        const MAX_INSTRUCTION_BYTES: usize = 8;
        let get_literal_length = |&(_, piece): &(usize, Piece<'_>)| match piece {
            Piece::Literal(bytes) => bytes.len(),
            Piece::Copy { .. } => 0,
        };
        let literal_bytes: usize = self.0.iter().map(get_literal_length).sum();
        let mut delta = Vec::with_capacity(literal_bytes + self.0.len() * MAX_INSTRUCTION_BYTES);
        for &(_, piece) in &self.0 {
            match piece {
                Piece::Literal(bytes) => write_insert(&mut delta, bytes),
                Piece::Copy { offset, length } => write_copy(&mut delta, offset, length),
            }
        }
        delta
    }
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

/// Returns how many leading bytes `left` and `right` share.
pub fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let blocks = left
        .as_chunks::<BLOCK_BYTES>()
        .0
        .iter()
        .zip(right.as_chunks::<BLOCK_BYTES>().0);
    let length = blocks.take_while(|(left, right)| left == right).count() * BLOCK_BYTES;
    length
        + left[length..]
            .iter()
            .zip(&right[length..])
            .take_while(|(left, right)| left == right)
            .count()
}

fn count_common_suffix(left: &[u8], right: &[u8]) -> usize {
    left.iter()
        .rev()
        .zip(right.iter().rev())
        .take_while(|(left, right)| left == right)
        .count()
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
        let mut table = Self {
            offsets: vec![0; slot_count],
            shift: 64 - slot_count.ilog2(),
        };
        // In reverse, so that the earliest of equal blocks stays: it has the longest run after it.
        for offset in (0..block_count)
            .rev()
            .map(|block_index| start + block_index * BLOCK_BYTES)
        {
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
        let block = u128::from_le_bytes(
            *bytes
                .first_chunk()
                .expect("the caller passes a whole block"),
        );
        let mixed = (block as u64).wrapping_mul(MULTIPLIER).rotate_left(29) ^ (block >> 64) as u64;
        (mixed.wrapping_mul(MULTIPLIER) >> self.shift) as usize
    }
}
