//! Lists everything below a directory, whatever the ignore rules say.

use std::os::fd::AsFd;

use rustix::fs::FileType;
use weir_format::path::{is_reserved, split_path, to_prefix};

use super::{DirectoryCursor, list_directory, open_directory};
use crate::Result;
use crate::error::IoContext;

/// Everything at and below a directory. A `.git` or `.weir` directory counts as a file.
#[derive(Default)]
pub(crate) struct Subtree {
    pub file_paths: Vec<Vec<u8>>,
    pub directory_paths: Vec<Vec<u8>>,
}

/// Lists `path`, and enters no further directory once it has found more than `max_file_count` files.
pub(crate) fn list_subtree(
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
    max_file_count: usize,
) -> Result<Subtree> {
    let system = cursor.disk.system;
    let mut subtree = Subtree::default();
    let mut pending_paths = vec![path.to_vec()];
    while subtree.file_paths.len() <= max_file_count
        && let Some(path) = pending_paths.pop()
    {
        let (parent_prefix, name) = split_path(&path);
        let Some(parent) = cursor.find(parent_prefix)? else {
            continue;
        };
        let Some(directory) = open_directory(parent, name).in_operation("open directory", &path)?
        else {
            continue;
        };
        let prefix = to_prefix(&path);
        list_directory(directory.as_fd(), &prefix, |name, file_type| {
            let child_path = [&prefix, name].concat();
            let is_directory = match file_type {
                FileType::Unknown => {
                    let stat = system
                        .stat_at(directory.as_fd(), name)
                        .in_operation("stat", &child_path)?;
                    stat.is_some_and(|stat| stat.is_directory())
                }
                file_type => file_type == FileType::Directory,
            };
            let paths = if is_directory && !is_reserved(name) {
                &mut pending_paths
            } else {
                &mut subtree.file_paths
            };
            paths.push(child_path);
            Ok(())
        })?;
        subtree.directory_paths.push(path);
    }
    Ok(subtree)
}
