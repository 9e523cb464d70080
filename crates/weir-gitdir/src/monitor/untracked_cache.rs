//! Encodes the UNTR extension of the index, with which git lists only the directories that the fsmonitor hook reports
//! (journal/design/untracked-cache.md).
//!
//! No listing that weir caches has an untracked name, so each is right for any rules, flags and location. A header that
//! differs from git's own only makes git list every directory.

use std::io;

use bstr::ByteSlice;
use foldhash::HashSet;
use gix_hash::ObjectId;
use parking_lot::Mutex;
use weir_format::path::{iterate_ancestors, split_path, to_prefix};
use weir_fsmonitor::UntrackedHeader;

use super::encode_bitmap;
use crate::files::Files;
use crate::index::{Entry, Index};
use crate::{HASH_KIND, Target};

const IGNORE_FILE_NAME: &[u8] = b".gitignore";
/// The size of git's stat data. That of a cached directory is zero, so git trusts it only with the hook.
const STAT_BYTES: usize = 36;
/// `DIR_SHOW_OTHER_DIRECTORIES | DIR_HIDE_EMPTY_DIRECTORIES`, the flags of a plain `git status`.
const DEFAULT_DIRECTORY_FLAGS: u32 = 6;

/// The flags and the id of the global excludes in the last header of any tree, which a new tree's git probably shares.
static LAST_GIT_OPTIONS: Mutex<([u8; 4], [u8; 20])> =
    Mutex::new((DEFAULT_DIRECTORY_FLAGS.to_be_bytes(), [0; 20]));

/// What the cache is built from.
pub struct DirectorySnapshot {
    /// Outside these paths the tree has the checked-out files, their directories, and no other name.
    pub unobserved_paths: Vec<Vec<u8>>,
    /// The path at which git will probably see the root. A sandbox can mount it anywhere.
    pub root_path: Vec<u8>,
    /// Whether the hook has reported `root_path`. Otherwise that of the previous index takes precedence.
    pub is_root_path_reported: bool,
}

/// A directory that has an entry below it.
struct Directory<'a> {
    prefix: &'a [u8],
    name: &'a [u8],
    subdirectory_indexes: Vec<usize>,
    ignore_file_id: Option<ObjectId>,
}

/// Returns the data of the extension for `index`, which replaces `old_index`.
pub(super) fn encode_untracked_cache(
    files: &Files,
    target: &Target<'_>,
    snapshot: &DirectorySnapshot,
    [old_index, index]: [&Index; 2],
) -> io::Result<Vec<u8>> {
    let old_header = old_index
        .get_extension(b"UNTR")
        .and_then(|mut data| UntrackedHeader::read(&mut data));
    let mut output = encode_header(files, snapshot, old_header)?;
    // The index may lack a checked-out file that the pending merge has changed.
    let unknown_paths = (snapshot.unobserved_paths.iter().map(|path| &**path))
        .chain(target.merged_files.iter().map(|&(path, _)| path))
        .chain(target.conflicted_paths.iter().copied());
    let directories = list_directories(index.iterate_entries());
    append_directories(&mut output, &directories, unknown_paths);
    Ok(output)
}

/// Returns the directories of the sorted `entries`. The first is the root.
fn list_directories<'a>(entries: impl Iterator<Item = Entry<'a>>) -> Vec<Directory<'a>> {
    let create_directory = |prefix, name| Directory {
        prefix,
        name,
        subdirectory_indexes: Vec::new(),
        ignore_file_id: None,
    };
    let mut directories = vec![create_directory(b"", b"")];
    let (mut current_index, mut ancestor_indexes) = (0, Vec::new());
    for entry in entries {
        let path = entry.get_path();
        // Most entries are in the directory of the previous one.
        let name = path.strip_prefix(directories[current_index].prefix);
        if name.is_none_or(|name| name.find_byte(b'/').is_some()) {
            let (prefix, _) = split_path(path);
            while !prefix.starts_with(directories[current_index].prefix) {
                current_index = ancestor_indexes.pop().expect("the root's prefix is empty");
            }
            let mut length = directories[current_index].prefix.len();
            for component in prefix[length..].split_inclusive(|&byte| byte == b'/') {
                length += component.len();
                let new_index = directories.len();
                let name = &component[..component.len() - 1];
                directories.push(create_directory(&prefix[..length], name));
                let parent = &mut directories[current_index];
                parent.subdirectory_indexes.push(new_index);
                ancestor_indexes.push(std::mem::replace(&mut current_index, new_index));
            }
        }
        if path[directories[current_index].prefix.len()..] == *IGNORE_FILE_NAME {
            directories[current_index].ignore_file_id = Some(entry.get_file().id);
        }
    }
    directories
}

fn encode_header(
    files: &Files,
    snapshot: &DirectorySnapshot,
    old_header: Option<UntrackedHeader<'_>>,
) -> io::Result<Vec<u8>> {
    let (flags, global_rules_id) = {
        let mut options = LAST_GIT_OPTIONS.lock();
        if let Some(header) = &old_header {
            *options = (header.flags, header.exclude_ids[1]);
        }
        *options
    };
    let location = match old_header.filter(|_| !snapshot.is_root_path_reported) {
        Some(header) => header.location.to_vec(),
        None => [b"Location ", &*snapshot.root_path, b", system Linux\0"].concat(),
    };
    let rules_id = match files.read_file("info/exclude")? {
        None => ObjectId::null(HASH_KIND),
        Some(mut rules) => {
            // git appends a newline to any rules before it hashes them.
            rules.extend((!rules.is_empty()).then_some(b'\n'));
            gix_object::compute_hash(HASH_KIND, gix_object::Kind::Blob, &rules)
                .map_err(io::Error::other)?
        }
    };
    let mut header = Vec::new();
    append_varint(&mut header, location.len());
    header.extend(location);
    header.extend([0; 2 * STAT_BYTES]);
    header.extend(flags);
    header.extend(rules_id.as_slice());
    header.extend(global_rules_id);
    header.extend([IGNORE_FILE_NAME, b"\0"].concat());
    Ok(header)
}

/// Each directory is cached as having no untracked name, unless it is at, above or below one of `unknown_paths`.
fn append_directories<'a>(
    output: &mut Vec<u8>,
    directories: &[Directory<'_>],
    unknown_paths: impl Iterator<Item = &'a [u8]>,
) {
    let (mut unknown_prefixes, mut ancestor_prefixes) = (HashSet::default(), HashSet::default());
    for path in unknown_paths {
        unknown_prefixes.insert(to_prefix(path));
        ancestor_prefixes.insert(&path[..0]);
        ancestor_prefixes.extend(iterate_ancestors(path).map(|ancestor| &path[..=ancestor.len()]));
    }
    append_varint(output, directories.len());
    let (mut valid_numbers, mut ignore_file_numbers) = (Vec::new(), Vec::new());
    let mut ignore_file_ids = Vec::<u8>::new();
    // Each has the index of a directory, and whether its parent is at or below an unknown path.
    let mut pending = vec![(0, false)];
    for number in 0..directories.len() {
        let (index, is_parent_unknown) = pending.pop().expect("each directory has a parent");
        let directory = &directories[index];
        let is_unknown = is_parent_unknown || unknown_prefixes.contains(directory.prefix);
        if !is_unknown && !ancestor_prefixes.contains(directory.prefix) {
            valid_numbers.push(number);
        }
        // Without the id, git would apply none of this directory's rules below it.
        if let Some(id) = directory.ignore_file_id {
            ignore_file_numbers.push(number);
            ignore_file_ids.extend(id.as_slice());
        }
        append_varint(output, 0);
        append_varint(output, directory.subdirectory_indexes.len());
        output.extend(directory.name);
        output.push(0);
        // git searches by name, which is not the order of the entries: `a` precedes `a.c`, but `a.c/` precedes `a/`.
        let start = pending.len();
        let subdirectory_indexes = directory.subdirectory_indexes.iter();
        pending.extend(subdirectory_indexes.map(|&index| (index, is_unknown)));
        pending[start..].sort_by_key(|&(index, _)| std::cmp::Reverse(directories[index].name));
    }
    for numbers in [&valid_numbers[..], &[], &ignore_file_numbers] {
        output.extend(encode_bitmap(numbers));
    }
    output.resize(output.len() + STAT_BYTES * valid_numbers.len(), 0);
    output.extend(ignore_file_ids);
    output.push(0);
}

/// The encoding is that of a pack's offsets.
fn append_varint(output: &mut Vec<u8>, mut value: usize) {
    let start = output.len();
    output.push(value as u8 & 127);
    while value >= 128 {
        value = (value >> 7) - 1;
        output.insert(start, value as u8 | 128);
    }
}
