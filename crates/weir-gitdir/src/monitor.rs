//! Encodes the FSMN and UNTR extensions of the index, with which git examines only what the fsmonitor hook reports
//! (journal/design/fsmonitor.md).

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime};

use foldhash::HashSet;
use gix_hash::ObjectId;
use weir_format::path::{iterate_ancestors, split_path, to_prefix};

use crate::files::Files;
use crate::index::{Entry, Extension, Index};
use crate::settings::{MonitorUsage, configure_monitor};
use crate::{HASH_KIND, Scan, Target};

const IGNORE_FILE_NAME: &[u8] = b".gitignore";
/// The size of git's stat data. That of a cached directory is zero, so git trusts it only with the hook.
const STAT_BYTES: usize = 36;
/// `DIR_SHOW_OTHER_DIRECTORIES | DIR_HIDE_EMPTY_DIRECTORIES`, the flags of a plain `git status`.
const DEFAULT_DIRECTORY_FLAGS: u32 = 6;

/// The state of the working tree from which the hook reports changes.
pub struct MonitorSnapshot {
    /// Names that state to the hook.
    pub token: String,
    /// Outside these paths the tree has the checked-out files, their directories, and no other name.
    pub unobserved_paths: Vec<Vec<u8>>,
    /// Whether each change of a directory changes the stat data that git compares. Only then does git get an untracked
    /// cache: without the hook, it would miss a file that was created in the second of a `git status`.
    pub has_exact_directory_stats: bool,
}

/// A directory that has an entry below it.
struct Directory<'a> {
    prefix: &'a [u8],
    name: &'a [u8],
    subdirectory_indexes: Vec<usize>,
    ignore_file_id: Option<ObjectId>,
}

/// Sets git up for the hook if `scan` has a snapshot, and adds the extensions of the new `index`. Returns its mtime.
pub(crate) fn add_monitor_extensions(
    extensions: &mut Vec<Extension>,
    files: &Files,
    target: &Target<'_>,
    scan: &Scan,
    [old_index, index]: [&Index; 2],
) -> io::Result<SystemTime> {
    let usage = configure_monitor(files, target.tree_root, scan.snapshot.as_ref())?;
    let Some(snapshot) = scan
        .snapshot
        .as_ref()
        .filter(|_| usage != MonitorUsage::Off)
    else {
        return Ok(scan.time);
    };
    let (mut dirty_indexes, mut newest_change_time) = (Vec::new(), 0);
    let directories =
        list_directories(index.iterate_entries().enumerate().map(|(number, entry)| {
            if !entry.has_stat() || !entry.get_flags().is_empty() {
                dirty_indexes.push(number);
            }
            newest_change_time = entry.get_change_time().max(newest_change_time);
            entry
        }));

    if snapshot.has_exact_directory_stats {
        // No listing that weir caches has an untracked name, so each is right for any rules, flags and location. git's own
        // header has those that git last used, as in a sandbox that sees the tree at another path.
        let mut untracked_cache = match old_index
            .get_extension(b"UNTR")
            .and_then(weir_fsmonitor::split_untracked_header)
        {
            Some((header, _)) => header.to_vec(),
            None => encode_untracked_header(files, target)?,
        };
        // The index may lack a checked-out file that the pending merge has changed.
        let unknown_paths = (snapshot.unobserved_paths.iter().map(|path| &**path))
            .chain(target.merged_files.iter().map(|&(path, _)| path))
            .chain(target.conflicted_paths.iter().copied());
        append_directories(&mut untracked_cache, &directories, unknown_paths);
        extensions.push((*b"UNTR", untracked_cache));
    }

    let bitmap = encode_bitmap(&dirty_indexes);
    let monitor_state = [
        &2_u32.to_be_bytes()[..],
        snapshot.token.as_bytes(),
        &[0],
        &(bitmap.len() as u32).to_be_bytes(),
        &bitmap,
    ];
    extensions.push((*b"FSMN", monitor_state.concat()));

    // git rewrites an index that has an mtime of the same second as an entry, since an edit in that second could leave
    // the stat data as it is. No edit can if every ctime is of an earlier second, as after a mounted tree's checkout.
    let next_second =
        SystemTime::UNIX_EPOCH + Duration::from_secs(u64::from(newest_change_time) + 1);
    let is_unambiguous = usage == MonitorUsage::WithChangeTimes && next_second <= scan.time;
    Ok(scan.time + Duration::from_secs(is_unambiguous.into()))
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
        let (prefix, name) = split_path(entry.get_path());
        if prefix != directories[current_index].prefix {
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
        if name == IGNORE_FILE_NAME {
            directories[current_index].ignore_file_id = Some(entry.get_file().id);
        }
    }
    directories
}

fn encode_untracked_header(files: &Files, target: &Target<'_>) -> io::Result<Vec<u8>> {
    let root = target.tree_root.as_os_str().as_bytes();
    let location = [b"Location ", root, b", system Linux\0"].concat();
    // git hashes the rules with a newline appended.
    let mut rules = files.read_file("info/exclude")?.unwrap_or_default();
    rules.push(b'\n');
    let rules_id = gix_object::compute_hash(HASH_KIND, gix_object::Kind::Blob, &rules);
    let mut header = Vec::new();
    append_varint(&mut header, location.len());
    header.extend(location);
    header.extend([0; 2 * STAT_BYTES]);
    header.extend(DEFAULT_DIRECTORY_FLAGS.to_be_bytes());
    header.extend(rules_id.map_err(io::Error::other)?.as_slice());
    header.extend(ObjectId::null(HASH_KIND).as_slice());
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

/// Returns an EWAH bitmap of the ascending `indexes`, as one run of literal words.
fn encode_bitmap(indexes: &[usize]) -> Vec<u8> {
    let bit_count = indexes.last().map_or(0, |index| index + 1);
    let literal_count = bit_count.div_ceil(64);
    let mut words = vec![0_u64; 1 + literal_count];
    words[0] = (literal_count as u64) << 33;
    for index in indexes {
        words[1 + index / 64] |= 1 << (index % 64);
    }
    let mut bytes = [bit_count, words.len()]
        .map(|count| (count as u32).to_be_bytes())
        .concat();
    bytes.extend(words.into_iter().flat_map(u64::to_be_bytes));
    // The position of the last word that starts a run.
    bytes.extend(0_u32.to_be_bytes());
    bytes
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
