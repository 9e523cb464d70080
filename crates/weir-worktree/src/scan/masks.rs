//! Finds tracked files that a sandbox hides from this process, so that they are not committed as deleted or emptied.
//!
//! Sandboxes mount `/dev/null` or an empty file over a file, and an empty tmpfs over a directory.

use std::collections::{BTreeSet, HashSet};

use weir_format::path::{iterate_ancestors, split_path, to_prefix};

use super::{Candidate, Scanner};
use crate::disk::{DirectoryCursor, FileStat, is_mount_point};
use crate::error::IoContext;
use crate::index::Index;
use crate::{Error, Result};

/// Returns the masked files and directories among and above `candidates`.
pub(crate) fn list_masked_paths(
    scanner: Scanner<'_>,
    candidates: &[Candidate],
) -> Result<BTreeSet<Vec<u8>>> {
    let mut cursor = scanner.disk.create_cursor();
    let mut masked_paths = BTreeSet::new();
    let mut examined_directories = HashSet::new();
    for Candidate { path, stat } in candidates {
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
    paths: impl Iterator<Item = &'a [u8]>,
) -> Result<()> {
    let mut cursor = scanner.disk.create_cursor();
    let mut examined_directories = HashSet::new();
    for directory in paths.flat_map(iterate_ancestors) {
        if examined_directories.insert(directory)
            && scanner.index.is_tracked(directory)
            && is_masked_directory(&mut cursor, scanner.index, directory)?
        {
            return Err(Error::MaskedDirectory(directory.to_vec()));
        }
    }
    Ok(())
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
    for prefix in index.iterate_directories(&to_prefix(directory)) {
        for (name, _) in index.get_directory(prefix).into_iter().flatten() {
            if cursor.stat(&[prefix, name].concat())?.is_some() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
