//! Where git has detached a tree's `HEAD`. `.git` can be deleted or rebuilt, so it must not have the only record.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use weir_gitdir::Position;
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, replace_file, sync_directory};

use crate::{ApiResult, PathContext};

const FILE_NAME: &str = "detached";

/// The positions at which a tree has no branch. While it follows git from one to another, there are two. The caller
/// must hold the lock on the tree's `.git` to change them.
pub(crate) struct Detachment {
    directory: PathBuf,
    positions: Vec<Position>,
}

impl Detachment {
    pub(crate) fn load(tree_root: &Path) -> ApiResult<Self> {
        let directory = tree_root.join(LEAF_DIRECTORY);
        let path = directory.join(FILE_NAME);
        let content = allow_absence(fs::read(&path)).with_path(&path)?;
        let positions = content.map_or(Ok(Vec::new()), |content| serde_json::from_slice(&content));
        Ok(Self {
            positions: positions.map_err(io::Error::other).with_path(&path)?,
            directory,
        })
    }

    /// Whether the tree has no branch at `position`. A pending merge makes no difference.
    pub(crate) fn contains(&self, position: &Position) -> bool {
        self.positions.iter().any(|other| {
            other.branch == position.branch && other.parents.first() == position.parents.first()
        })
    }

    /// Durably adds `new_position`, and removes every other one but `old_position`.
    pub(crate) fn insert(self, new_position: &Position, old_position: &Position) -> ApiResult<()> {
        if self.contains(new_position) {
            return Ok(());
        }
        let mut positions = vec![new_position];
        positions.extend(self.contains(old_position).then_some(old_position));
        let path = self.directory.join(FILE_NAME);
        replace_file(&path, &path.with_extension("new"), 0o600, |file| {
            file.write_all(&serde_json::to_vec(&positions)?)
        })
        .and_then(|()| sync_directory(&self.directory))
        .with_path(&path)
    }

    /// Durably removes all positions.
    pub(crate) fn clear(self) -> ApiResult<()> {
        if self.positions.is_empty() {
            return Ok(());
        }
        let path = self.directory.join(FILE_NAME);
        allow_absence(fs::remove_file(&path))
            .and_then(|_| sync_directory(&self.directory))
            .with_path(&path)
    }
}
