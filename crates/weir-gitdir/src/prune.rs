//! Bounds weir's packs to about twice what git can still reach. git's own objects are left to `git gc`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use foldhash::HashSet;
use gix_hash::ObjectId;
use walkdir::WalkDir;
use weir_os::files::allow_absence;

use crate::HASH_KIND;
use crate::error::convert_error;
use crate::files::{Files, PRIVATE_DIRECTORY, delete_file};
use crate::graph::CommitGraph;
use crate::index::Index;
use crate::objects::ObjectCache;
use crate::pack::Pack;
use crate::record::Record;

/// An update that leaves more packs than this prunes them.
pub(crate) const MAX_PACK_COUNT: usize = 16;
/// The entries that each reflog but the stash's keeps. Each can hold a version of `main` of its own.
const MAX_REFLOG_ENTRY_COUNT: usize = 100;
/// The entries of a git directory that are not searched for ids. The first three are placeholders.
const SKIPPED_NAMES: [&str; 9] = [
    "HEAD",
    "index",
    "packed-refs",
    "objects",
    "hooks",
    "lfs",
    "modules",
    "shallow",
    PRIVATE_DIRECTORY,
];
const COPY_BUFFER_BYTES: usize = 1 << 20;

/// Returns the objects that are in use. `texts` and `index` name the roots that no readable file does.
pub(crate) fn find_live_ids(
    files: &Files,
    record: &Record,
    texts: [&[u8]; 2],
    index: &Index,
) -> io::Result<HashSet<ObjectId>> {
    let mut root_ids: Vec<_> = texts
        .into_iter()
        .flat_map(iterate_hexadecimal_ids)
        .collect();
    let mut staged_ids: Vec<_> = index
        .iterate_entries()
        .map(|entry| entry.get_file().id)
        .collect();
    for path in &list_state_files(files)? {
        if path.ends_with("index") && path.ancestors().nth(2) == Some(&files.join("worktrees")) {
            let index = gix_index::File::at(path, HASH_KIND, true, Default::default())
                .map_err(convert_error)?;
            staged_ids.extend(index.entries().iter().map(|entry| entry.id));
        } else if let Some(mut text) = allow_absence(fs::read(path))? {
            if path.starts_with(files.join("logs")) && *path != files.join("logs/refs/stash") {
                text = truncate_reflog(files, path, text)?;
            }
            root_ids.extend(iterate_hexadecimal_ids(&text));
        }
    }
    let mut live_ids = CommitGraph::open(files, record)?.find_reachable_ids(root_ids)?;
    live_ids.extend(staged_ids);
    Ok(live_ids)
}

/// Returns the files that can name commits: refs, reflogs, linked working trees, and the state of a rebase or a bisection.
pub(crate) fn list_state_files(files: &Files) -> io::Result<Vec<PathBuf>> {
    let entries = WalkDir::new(&files.path).into_iter().filter_entry(|entry| {
        entry.depth() != 1 || !SKIPPED_NAMES.iter().any(|name| entry.file_name() == *name)
    });
    let mut entries = entries.collect::<Result<Vec<_>, _>>()?;
    entries.retain(|entry| entry.file_type().is_file());
    Ok(entries.into_iter().map(|entry| entry.into_path()).collect())
}

pub(crate) fn iterate_hexadecimal_ids(text: &[u8]) -> impl Iterator<Item = ObjectId> {
    text.split(|byte| !byte.is_ascii_hexdigit())
        .filter(|word| word.len() == HASH_KIND.len_in_hex())
        .filter_map(|word| ObjectId::from_hex(word).ok())
}

fn truncate_reflog(files: &Files, path: &Path, text: Vec<u8>) -> io::Result<Vec<u8>> {
    let lines: Vec<_> = text.split_inclusive(|&byte| byte == b'\n').collect();
    if lines.len() <= MAX_REFLOG_ENTRY_COUNT {
        return Ok(text);
    }
    let text = lines[lines.len() - MAX_REFLOG_ENTRY_COUNT..].concat();
    files.replace_file(path, &text)?;
    Ok(text)
}

/// Replaces those of `packs` that are small or mostly unused with one pack of their `live_ids`, and returns all packs.
pub(crate) fn prune_packs(
    files: &Files,
    shared_directory: &Path,
    packs: Vec<Pack>,
    live_ids: &HashSet<ObjectId>,
) -> io::Result<Vec<Pack>> {
    let mut objects = ObjectCache::new(files, shared_directory);
    let mut old_packs = Vec::new();
    for pack in packs {
        let object_count = pack.index.num_objects();
        let live_count = (0..object_count)
            .filter(|&index| live_ids.contains(pack.index.oid_at_index(index)))
            .count();
        if live_count * 2 >= object_count as usize && live_count * 4 >= live_ids.len() {
            objects.add_pack(pack);
        } else {
            old_packs.push(pack);
        }
    }
    let rows = old_packs.iter().flat_map(|pack| &pack.blob_ids);
    let missing_rows: Vec<_> = rows
        .filter(|(_, git_id)| live_ids.contains(git_id) && !objects.contains(*git_id))
        .collect();
    objects.link_shared_pack(missing_rows.iter().map(|(id, _)| *id))?;
    for pack in &old_packs {
        copy_live_entries(pack, live_ids, &mut objects)?;
    }
    let packs = objects.finish()?;
    // `git gc` lists commits in these caches, and `git fsck` fails if one of them is gone.
    delete_file(&files.join("objects/info/commit-graph"))?;
    allow_absence(fs::remove_dir_all(files.join("objects/info/commit-graphs")))?;
    // `git maintenance` lists the old packs in this one.
    delete_file(&files.join("objects/pack/multi-pack-index"))?;
    for old_pack in old_packs {
        // A pack is named by its content, so a new one can be an old one.
        if packs.iter().all(|pack| pack.path != old_pack.path) {
            Pack::delete(&old_pack.path)?;
        }
    }
    Ok(packs)
}

/// Copies entries without decompressing them. weir writes no deltas, so each stands alone.
fn copy_live_entries(
    pack: &Pack,
    live_ids: &HashSet<ObjectId>,
    objects: &mut ObjectCache<'_>,
) -> io::Result<()> {
    let is_needed = |id: ObjectId| live_ids.contains(&id) && !objects.contains(id);
    let file = File::open(pack.path.with_extension("pack"))?;
    let mut entries = pack
        .index
        .iter()
        .collect::<Result<Vec<_>, _>>()
        .map_err(convert_error)?;
    entries.sort_unstable_by_key(|entry| entry.pack_offset);
    let trailer_offset = file
        .metadata()?
        .len()
        .saturating_sub(HASH_KIND.len_in_bytes() as u64);
    let end_offsets = entries
        .iter()
        .skip(1)
        .map(|entry| entry.pack_offset)
        .chain([trailer_offset]);
    let needed_entries: Vec<_> = entries
        .iter()
        .zip(end_offsets)
        .filter(|(entry, _)| is_needed(entry.oid))
        .collect();
    if needed_entries.is_empty() {
        return Ok(());
    }
    let rows: Vec<_> = pack
        .blob_ids
        .iter()
        .filter(|(_, git_id)| is_needed(*git_id))
        .collect();
    let writer = objects.get_writer()?;
    writer.blob_ids.extend(rows);
    let mut buffer = vec![0; COPY_BUFFER_BYTES];
    for (entry, end_offset) in needed_entries {
        for offset in (entry.pack_offset..end_offset).step_by(COPY_BUFFER_BYTES) {
            let chunk = &mut buffer[..COPY_BUFFER_BYTES.min((end_offset - offset) as usize)];
            file.read_exact_at(chunk, offset)?;
            writer.append_to_entry(chunk)?;
        }
        writer.finish_entry(entry.oid, &[])?;
    }
    Ok(())
}
