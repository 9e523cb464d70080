//! Decides whether a new mount gets a [`.git`](crate::mount::git_mount).

use std::fs;
use std::io;
use std::path::Path;

use rustix::fs::{AtFlags, FileType, statat};

use super::Shared;
use super::backing::{get_descriptor_path, to_attributes};
use super::nodes::{Content, ROOT};
use crate::mount::git_mount::{GIT_SOURCE, convert_linked_directory};

/// Returns whether `.weir/git` must be mounted on `.git`. The symlink of 0.6.0 becomes a mount point first.
pub(super) fn prepare_git_entry(shared: &Shared) -> io::Result<bool> {
    let stat_entry = |path| statat(&shared.directory, path, AtFlags::SYMLINK_NOFOLLOW).ok();
    // The daemon mounts the `.git` of a sandboxed tree.
    let (Some(stat), None) = (stat_entry("../git"), stat_entry("../public")) else {
        return Ok(false);
    };
    let (files, mut state) = (&shared.volume.files, shared.volume.state.lock());
    let id = state.table.find_child(ROOT, b".git");
    let Some(id) = id.filter(|_| FileType::from_raw_mode(stat.st_mode).is_dir()) else {
        return Ok(false);
    };
    let node = state.table.get(id)?;
    let Content::Edited(backing_id) = node.content else {
        return Ok(node.content.is_directory() && node.entry_count == 0);
    };
    if !fs::read_link(files.get_path(backing_id)).is_ok_and(|path| path == Path::new(GIT_SOURCE)) {
        return Ok(false);
    }
    convert_linked_directory(&get_descriptor_path(&shared.directory).join("../git"))?;
    let content = Content::Directory(to_attributes(&stat));
    state.run_transaction(|transaction| transaction.create_node(ROOT, b".git", content))?;
    Ok(true)
}
