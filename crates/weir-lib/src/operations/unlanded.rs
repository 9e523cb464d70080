//! The commits that a working tree or an import made for a protected branch, and that have not landed.
//!
//! `push` lands these and no others: a fork that another agent made must stay a fork.

use std::collections::HashSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use weir_format::{Id, Origin, parse_records};
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, create_directory, sync_directory};
use weir_store::{HeadQuery, Store};
use weir_sync::read_branch_record;

use super::DEFAULT_BRANCH;
use crate::{ApiResult, PathContext, Session};

/// The directory of the commits that a `push` in any of the leaf's trees lands.
const LEAF_SET_DIRECTORY: &str = "unlanded-imports";
/// How many of its latest writes a leaf of version 0.3.0 searches for heads of `main`.
const MIGRATED_WRITE_COUNT: u64 = 256;

/// A commit that is meant for a protected branch, and is not known to be in it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnlandedCommit {
    /// The protected branch.
    pub branch: String,
    /// The commit.
    pub id: Id,
}

/// A directory with a symlink for each commit, from its id to the branch name. Creating a symlink is
/// atomic, so concurrent commands need no lock.
pub(super) struct UnlandedSet(PathBuf);

impl UnlandedSet {
    pub(super) fn of_tree(session: &Session) -> Self {
        Self(session.tree_root.join(LEAF_DIRECTORY).join("unlanded"))
    }

    pub(super) fn of_imports(session: &Session) -> Self {
        Self(session.leaf.directory.join(LEAF_SET_DIRECTORY))
    }

    /// Adds a commit. That is durable after [`Self::sync`].
    pub(super) fn insert(&self, id: Id, branch: &str) -> ApiResult<()> {
        create_directory(&self.0, 0o700).with_path(&self.0)?;
        match symlink(branch, self.0.join(id.to_string())) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            result => result.with_path(&self.0),
        }
    }

    /// Removes a commit, and returns whether the set had it.
    pub(super) fn remove(&self, id: Id) -> ApiResult<bool> {
        let result = allow_absence(fs::remove_file(self.0.join(id.to_string())));
        Ok(result.with_path(&self.0)?.is_some())
    }

    pub(super) fn sync(&self) -> ApiResult<()> {
        sync_directory(&self.0).with_path(&self.0)
    }

    /// Returns the branch that `id` is meant for, if the set has it.
    pub(super) fn find_branch(&self, id: Id) -> ApiResult<Option<String>> {
        let target =
            allow_absence(fs::read_link(self.0.join(id.to_string()))).with_path(&self.0)?;
        Ok(target.map(|target| target.to_string_lossy().into_owned()))
    }

    pub(super) fn list(&self) -> ApiResult<Vec<UnlandedCommit>> {
        let mut commits = Vec::new();
        for entry in allow_absence(fs::read_dir(&self.0))
            .with_path(&self.0)?
            .into_iter()
            .flatten()
        {
            let entry = entry.with_path(&self.0)?;
            let id = entry
                .file_name()
                .to_string_lossy()
                .parse()
                .map_err(io::Error::other)
                .with_path(&entry.path())?;
            if let Some(branch) = self.find_branch(id)? {
                commits.push(UnlandedCommit { branch, id });
            }
        }
        commits.sort_unstable();
        Ok(commits)
    }
}

/// Records the heads of `main` that a leaf of version 0.3.0 wrote, such as an unpushed `land`. Such a leaf
/// has no branch record yet.
pub(crate) fn migrate_unlanded_commits(leaf_directory: &Path, store: &Store) -> ApiResult<()> {
    let set = UnlandedSet(leaf_directory.join(LEAF_SET_DIRECTORY));
    if read_branch_record(store, DEFAULT_BRANCH)?.is_some()
        || set.0.try_exists().with_path(&set.0)?
    {
        return Ok(());
    }
    let query = HeadQuery {
        branch: Some(DEFAULT_BRANCH),
        open_only: true,
        after: None,
    };
    let heads: HashSet<Id> = store
        .list_heads(query, usize::MAX)?
        .iter()
        .map(|head| head.id)
        .collect();
    let mut own_heads = Vec::new();
    let last_sequence = store.get_durable_sequence(Origin::OUTBOX);
    for sequence in last_sequence.saturating_sub(MIGRATED_WRITE_COUNT) + 1..=last_sequence {
        if let Some(batch) = store.read_batch(Origin::OUTBOX, sequence)? {
            own_heads.extend(
                parse_records(batch.body)?
                    .iter()
                    .map(|record| record.id)
                    .filter(|id| heads.contains(id)),
            );
        }
    }
    create_directory(&set.0, 0o700).with_path(&set.0)?;
    for id in own_heads {
        set.insert(id, DEFAULT_BRANCH)?;
    }
    set.sync()
}
