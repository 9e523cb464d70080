//! Reads the paths of which git's index has cached anything, as gitformat-index(5) describes them.

use std::fs::File;
use std::os::unix::fs::FileExt;

const HASH_BYTES: usize = 20;
const STAT_BYTES: usize = 36;
/// The stat data, the mode, the id and the flags.
const ENTRY_HEADER_BYTES: usize = STAT_BYTES + 4 + HASH_BYTES + 2;
const EXTENDED_FLAG: u16 = 0x4000;
const PATH_LENGTH_MASK: u16 = 0xfff;
/// Twice `PATH_MAX`.
const MAX_LOCATION_BYTES: usize = 8192;

/// What git trusts until the hook reports it.
#[derive(Default)]
pub(crate) struct CachedPaths<'a> {
    /// Sorted.
    pub entry_paths: Vec<&'a [u8]>,
    /// The sorted prefixes of the directories in the untracked cache. That of the root is empty.
    pub directory_prefixes: Vec<Vec<u8>>,
    /// The token of the FSMN extension.
    pub token: Option<&'a [u8]>,
    pub has_tree_extension: bool,
}

impl<'a> CachedPaths<'a> {
    /// Returns `None` unless `index` is a whole, unsplit index of version 2 or 3.
    pub(crate) fn parse(index: &'a [u8]) -> Option<Self> {
        let mut input = index.get(..index.len().checked_sub(HASH_BYTES)?)?;
        if input.split_off(..4)? != b"DIRC" || !matches!(read_u32(&mut input)?, 2 | 3) {
            return None;
        }
        let mut paths = Self::default();
        for _ in 0..read_u32(&mut input)? {
            paths.entry_paths.push(read_entry_path(&mut input)?);
        }
        while !input.is_empty() {
            let signature = input.split_off(..4)?;
            let length = read_u32(&mut input)?;
            let mut body = input.split_off(..length)?;
            match signature {
                b"link" => return None,
                b"TREE" => paths.has_tree_extension = true,
                b"UNTR" => paths.directory_prefixes = read_directories(body)?,
                b"FSMN" if read_u32(&mut body)? == 2 => paths.token = Some(read_text(&mut body)?),
                _ => {}
            }
        }
        Some(paths)
    }
}

/// Whether the EOIE extension of `index` leads to a TREE extension. That takes no read of the entries.
pub fn has_leading_tree_extension(index: &File) -> Option<bool> {
    let read_word = |offset: u64| {
        let mut word = [0; 4];
        index.read_exact_at(&mut word, offset).ok().map(|()| word)
    };
    let read_number = |offset| Some(u64::from(u32::from_be_bytes(read_word(offset)?)));
    // It has a signature, a length, the offset of the first extension and a hash. The checksum follows.
    let start = (index.metadata().ok()?.len()).checked_sub(12 + 2 * HASH_BYTES as u64)?;
    if read_word(start)? != *b"EOIE" {
        return Some(false);
    }
    let mut offset = read_number(start + 8)?;
    if read_word(offset)? == *b"IEOT" {
        offset += 8 + read_number(offset + 4)?;
    }
    // A stale offset can lead to these letters in a path, so the root's empty name and its count must follow.
    let has_root = matches!(read_word(offset + 8)?, [0, b'-' | b'0'..=b'9', ..]);
    Some(read_word(offset)? == *b"TREE" && has_root)
}

fn read_entry_path<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let flags = u16::from_be_bytes(*input.get(..ENTRY_HEADER_BYTES)?.last_chunk()?);
    let path_offset = ENTRY_HEADER_BYTES + if flags & EXTENDED_FLAG == 0 { 0 } else { 2 };
    let mut rest = input.get(path_offset..)?;
    let path = match flags & PATH_LENGTH_MASK {
        PATH_LENGTH_MASK => read_text(&mut rest)?,
        length => rest.get(..length.into())?,
    };
    input.split_off(..(path_offset + path.len() + 1).next_multiple_of(8))?;
    Some(path)
}

/// The start of an UNTR extension. git discards the cached directories unless its own values equal these.
pub struct UntrackedHeader<'a> {
    /// Names the root of the work tree.
    pub location: &'a [u8],
    /// The options of git's directory walk.
    pub flags: [u8; 4],
    /// The ids of `info/exclude` and of the global excludes.
    pub exclude_ids: [[u8; HASH_BYTES]; 2],
}

impl<'a> UntrackedHeader<'a> {
    /// Removes the header from the front of `input`.
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let location_length = read_varint(input).filter(|&length| length <= MAX_LOCATION_BYTES)?;
        let location = input.split_off(..location_length)?;
        input.split_off(..2 * STAT_BYTES)?;
        let header = Self {
            location,
            flags: read_array(input)?,
            exclude_ids: [read_array(input)?, read_array(input)?],
        };
        read_text(input).map(|_| header)
    }
}

fn read_directories(mut input: &[u8]) -> Option<Vec<Vec<u8>>> {
    UntrackedHeader::read(&mut input)?;
    let mut prefixes: Vec<Vec<u8>> = Vec::new();
    // For each open directory, its index in `prefixes` and how many of its subdirectories are yet to come.
    let mut ancestors: Vec<(usize, usize)> = Vec::new();
    for _ in 0..read_varint(&mut input)? {
        let untracked_count = read_varint(&mut input)?;
        let subdirectory_count = read_varint(&mut input)?;
        let name = read_text(&mut input)?;
        for _ in 0..untracked_count {
            read_text(&mut input)?;
        }
        while ancestors.pop_if(|(_, count)| *count == 0).is_some() {}
        prefixes.push(match ancestors.last_mut() {
            Some((parent_index, count)) => {
                *count -= 1;
                [&prefixes[*parent_index], name, b"/"].concat()
            }
            None => Vec::new(),
        });
        ancestors.push((prefixes.len() - 1, subdirectory_count));
    }
    prefixes.sort();
    Some(prefixes)
}

fn read_u32(input: &mut &[u8]) -> Option<usize> {
    Some(u32::from_be_bytes(read_array(input)?) as usize)
}

fn read_array<const LENGTH: usize>(input: &mut &[u8]) -> Option<[u8; LENGTH]> {
    input.split_off(..LENGTH)?.try_into().ok()
}

/// Removes a text and its NUL byte from the front of `input`.
fn read_text<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = input.iter().position(|&byte| byte == 0)?;
    Some(&input.split_off(..=length)?[..length])
}

/// The encoding is that of a pack's offsets.
fn read_varint(input: &mut &[u8]) -> Option<usize> {
    let mut value = 0_usize;
    loop {
        let byte = *input.split_off_first()?;
        value = value.checked_mul(128)? + usize::from(byte & 127);
        if byte < 128 {
            return Some(value);
        }
        value = value.checked_add(1)?;
    }
}
