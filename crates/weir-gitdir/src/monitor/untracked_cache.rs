//! Encodes the UNTR extension of the index, with which git lists only the directories that the fsmonitor hook reports
//! (journal/design/untracked-cache.md).
//!
//! No listing that weir caches has an untracked name, so each is right for any rules, flags and location. A header that
//! differs from git's own only makes git list every directory.

use std::io;

use foldhash::HashMap;
use gix_hash::ObjectId;
use parking_lot::Mutex;
use weir_format::path::split_path;
use weir_fsmonitor::UntrackedHeader;

use super::encode_bitmap;
use crate::files::Files;
use crate::index::{IGNORE_FILE_NAME, SplicedIndex};
use crate::index_diff::{CachedTree, iterate_subdirectories, load_cached_trees};
use crate::{HASH_KIND, Target};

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

/// Returns the data of the extension for `index`, whose TREE extension is `tree_extension`. That lacks only directories
/// in which every file has a conflict.
pub(super) fn encode_untracked_cache(
    files: &Files,
    target: &Target<'_>,
    snapshot: &DirectorySnapshot,
    index: &SplicedIndex<'_>,
    tree_extension: &[u8],
) -> io::Result<Vec<u8>> {
    let old_header = index
        .old_index
        .get_extension(b"UNTR")
        .and_then(|mut data| UntrackedHeader::read(&mut data));
    let mut output = encode_header(files, snapshot, old_header)?;
    // The index may lack a checked-out file that the pending merge has changed.
    let unknown_paths = (snapshot.unobserved_paths.iter().map(|path| &**path))
        .chain(target.merged_files.iter().map(|&(path, _)| path))
        .chain(target.conflicted_paths.iter().copied());
    let mut marks = DirectoryMarks::default();
    for path in unknown_paths {
        marks.add_directory(path, true).is_unknown = true;
    }
    for &(path, id) in &index.ignore_files {
        let (prefix, _) = split_path(path);
        marks.add_directory(prefix, false).ignore_file_id = Some(id);
    }
    append_directories(&mut output, &load_cached_trees(tree_extension)?, &marks);
    Ok(output)
}

/// What the cache must say about a directory and its descendants, beyond their names.
#[derive(Default)]
struct DirectoryMarks<'a> {
    /// Whether any name at or below it may be untracked.
    is_unknown: bool,
    has_unknown_descendant: bool,
    ignore_file_id: Option<ObjectId>,
    subdirectories: HashMap<&'a [u8], Self>,
}

impl<'a> DirectoryMarks<'a> {
    /// Returns the marks of `path`. If it `is_unknown`, its ancestors are marked.
    fn add_directory(&mut self, path: &'a [u8], is_unknown: bool) -> &mut Self {
        let names = path.split(|&byte| byte == b'/');
        (names.filter(|name| !name.is_empty())).fold(self, |parent, name| {
            parent.has_unknown_descendant |= is_unknown;
            parent.subdirectories.entry(name).or_default()
        })
    }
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

/// Each directory is cached as having no untracked name, unless it is at, above or below an unknown one of `root_marks`.
fn append_directories(
    output: &mut Vec<u8>,
    directories: &[CachedTree<'_>],
    root_marks: &DirectoryMarks<'_>,
) {
    output.reserve(directories.len() * (STAT_BYTES + 16));
    append_varint(output, directories.len());
    let (mut valid_numbers, mut ignore_file_numbers) = (Vec::new(), Vec::new());
    let mut ignore_file_ids = Vec::<u8>::new();
    // Each has the index of a directory, its marks, and whether its parent is at or below an unknown path.
    let mut pending = vec![(0, Some(root_marks), false)];
    for number in 0..directories.len() {
        let (index, marks, is_parent_unknown) = pending.pop().expect("each directory has a parent");
        let is_unknown = is_parent_unknown || marks.is_some_and(|marks| marks.is_unknown);
        if !is_unknown && !marks.is_some_and(|marks| marks.has_unknown_descendant) {
            valid_numbers.push(number);
        }
        // Without the id, git would apply none of this directory's rules below it.
        if let Some(id) = marks.and_then(|marks| marks.ignore_file_id) {
            ignore_file_numbers.push(number);
            ignore_file_ids.extend(id.as_slice());
        }
        let start = pending.len();
        pending.extend(iterate_subdirectories(directories, index).map(|child| {
            let name = directories[child].name;
            let marks = marks.and_then(|marks| marks.subdirectories.get(name));
            (child, marks, is_unknown)
        }));
        // git searches by name, which is not the order of the entries: `a` precedes `a.c`, but `a.c/` precedes `a/`.
        pending[start..].sort_by_key(|&(index, ..)| std::cmp::Reverse(directories[index].name));
        append_varint(output, 0);
        append_varint(output, pending.len() - start);
        output.extend(directories[index].name);
        output.push(0);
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
