//! Finds tracked files that a sandbox hides from this process, so that they are not committed as deleted or emptied.
//!
//! Sandboxes mount `/dev/null` or an empty file over a file, and an empty tmpfs over a directory.

use std::collections::{BTreeSet, HashSet};

use weir_format::path::{is_within, iterate_ancestors, split_path, to_prefix};

use super::{Candidate, Scanner, Scope};
use crate::disk::{DirectoryCursor, Disk, FileStat, FileSystem, is_mount_point};
use crate::error::IoContext;
use crate::index::Index;
use crate::{Error, Result};

/// For this many paths of a plain tree, a `statx` of each directory is cheaper than the mount table, which takes
/// 3 ms with 200 mounts (journal/design/release-comparison.md).
const MAX_PATH_COUNT_WITHOUT_TABLE: usize = 64;

/// Returns the masked files and directories among and above `candidates`.
pub(crate) fn list_masked_paths(
    scanner: Scanner<'_>,
    candidates: &[Candidate],
) -> Result<BTreeSet<Vec<u8>>> {
    let mut cursor = scanner.disk.create_cursor();
    let mut masked_paths = BTreeSet::new();
    let mut examined_directories = HashSet::new();
    for Candidate { path, stat, .. } in candidates {
        if stat.is_some_and(|stat| stat.size > 0) {
            continue;
        }
        if let Some(stat) = cursor.stat(path)? {
            if is_mask(&mut cursor, path, &stat)? {
                masked_paths.insert(path.clone());
            }
            continue;
        }
        for directory in iterate_ancestors(path) {
            if examined_directories.insert(directory)
                && is_masked_directory(&mut cursor, scanner.index, directory)?
            {
                masked_paths.insert(directory.to_vec());
            }
        }
    }
    Ok(masked_paths)
}

/// Fails if one of `paths` is in a masked directory. An update would change the mask, and not the files behind it.
pub(crate) fn check_is_unmasked<'a>(
    scanner: Scanner<'_>,
    paths: impl Iterator<Item = &'a [u8]> + Clone,
) -> Result<()> {
    let is_small_plain_update = scanner.disk.file_system != FileSystem::MountedTree
        && paths.clone().nth(MAX_PATH_COUNT_WITHOUT_TABLE).is_none();
    let mount_points = if is_small_plain_update {
        Scope::all()
    } else {
        // Without `/proc`, any directory may be a mount point.
        scanner.disk.list_mount_points().unwrap_or(Scope::all())
    };
    if mount_points.is_empty() {
        return Ok(());
    }
    let mut cursor = scanner.disk.create_cursor();
    let mut examined_directories = HashSet::new();
    for directory in paths.flat_map(iterate_ancestors) {
        if examined_directories.insert(directory)
            && mount_points.contains(directory)
            && is_masked_directory(&mut cursor, scanner.index, directory)?
            && (scanner.index.is_tracked(directory) || is_in_memory(&mut cursor, directory)?)
        {
            return Err(Error::MaskedDirectory(directory.to_vec()));
        }
    }
    Ok(())
}

/// Fails if `disk` is a mounted tree, and one of `paths` is at, above or below a mount point in it. The server would
/// change the files behind that mount, and the kernel would detach a mount whose entry the server replaces.
pub(crate) fn check_is_uncovered<'a>(
    disk: &Disk,
    mut paths: impl Iterator<Item = &'a [u8]>,
) -> Result<()> {
    if disk.file_system != FileSystem::MountedTree {
        return Ok(());
    }
    let mount_points = disk.list_mount_points()?;
    let covering_path = paths
        .find(|path| mount_points.overlaps(path))
        .and_then(|path| {
            let mut roots = mount_points.iterate_roots();
            roots.find(|root| is_within(path, root) || is_within(root, path))
        });
    covering_path.map_or(Ok(()), |path| Err(Error::CoveredByMount(path.to_vec())))
}

/// Returns the masked directories on a disk whose tracked files are all at or below `paths` within them. Naming them
/// says that such a directory is an emptied volume.
pub(crate) fn list_emptied_volumes(
    scanner: Scanner<'_>,
    paths: &[Vec<u8>],
) -> Result<Vec<Vec<u8>>> {
    let mut cursor = scanner.disk.create_cursor();
    let directories = paths
        .iter()
        .filter(|path| !path.is_empty())
        .flat_map(|path| iterate_ancestors(path).chain([&path[..]]));
    let mut volume_paths = Vec::new();
    for directory in BTreeSet::from_iter(directories) {
        if scanner.index.has_files_below(&to_prefix(directory))
            && is_masked_directory(&mut cursor, scanner.index, directory)?
            && !is_in_memory(&mut cursor, directory)?
            && let scope = Scope::from_iter(
                paths
                    .iter()
                    .filter(|path| is_within(path, directory))
                    .cloned(),
            )
            && iterate_tracked_paths(scanner.index, &to_prefix(directory))
                .all(|path| scope.contains(&path))
        {
            volume_paths.push(directory.to_vec());
        }
    }
    Ok(volume_paths)
}

/// Whether `directory` is a tmpfs other than the tree's. The build directories of a mounted tree are mounts of its own.
fn is_in_memory(cursor: &mut DirectoryCursor<'_>, directory: &[u8]) -> Result<bool> {
    let system = cursor.disk.system;
    let own_device = cursor.stat(b".weir")?.map(|stat| stat.device);
    let Some(file) = cursor.find(&to_prefix(directory))? else {
        return Ok(false);
    };
    Ok(
        FileSystem::read(file).in_operation("stat", directory)? == FileSystem::Memory
            && Some(system.stat(file).in_operation("stat", directory)?.device) != own_device,
    )
}

/// Whether `path`, which has `stat` and is no file with content, hides a file.
pub(crate) fn is_mask(
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
    stat: &FileStat,
) -> Result<bool> {
    Ok(stat.is_device() || has_mount(cursor, path)?)
}

/// A volume that shows some of its tracked files is the user's, and so are its deletions.
fn is_masked_directory(
    cursor: &mut DirectoryCursor<'_>,
    index: &Index,
    directory: &[u8],
) -> Result<bool> {
    Ok(has_mount(cursor, directory)? && !shows_tracked_file(cursor, index, directory)?)
}

fn has_mount(cursor: &mut DirectoryCursor<'_>, path: &[u8]) -> Result<bool> {
    let (prefix, name) = split_path(path);
    let Some(directory) = cursor.find(prefix)? else {
        return Ok(false);
    };
    is_mount_point(directory, name).in_operation("stat", path)
}

fn shows_tracked_file(
    cursor: &mut DirectoryCursor<'_>,
    index: &Index,
    directory: &[u8],
) -> Result<bool> {
    for path in iterate_tracked_paths(index, &to_prefix(directory)) {
        if cursor.stat(&path)?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn iterate_tracked_paths(index: &Index, prefix: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    index.iterate_directories(prefix).flat_map(|prefix| {
        let entries = index.get_directory(prefix).into_iter().flatten();
        entries.map(move |(name, _)| [prefix, name].concat())
    })
}
