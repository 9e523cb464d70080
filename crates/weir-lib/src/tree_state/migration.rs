//! Reads the state that releases up to 0.5.0 kept in separate files. They count only until a [`SavedTreeState`] is
//! durable, so a migration can be interrupted anywhere.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;
use std::{fs, io};

use serde::de::DeserializeOwned;
use weir_format::{Id, Origin, parse_records};
use weir_os::files::allow_absence;
use weir_store::{HeadQuery, Store};
use weir_sync::read_branch_record;

use super::saved::{Durability, SavedTreeState};
use super::unlanded::{CommitStatus, UnlandedCommit};
use crate::operations::DEFAULT_BRANCH;
use crate::{ApiResult, PathContext};

/// Each has a symlink for each commit, from its id to the branch name. For one id, a later directory takes precedence.
const COMMIT_DIRECTORIES: [(&str, CommitStatus); 4] = [
    ("offline-commits", CommitStatus::Provisional),
    ("superseded-commits", CommitStatus::Superseded),
    ("rewound-commits", CommitStatus::Cancelled),
    ("unlanded", CommitStatus::Pending),
];
const IMPORT_DIRECTORY: &str = "unlanded-imports";
const FILE_NAMES: [&str; 5] = [
    "own-branches",
    "pick-description",
    "landing-message",
    "suspended-lands",
    "verified-tips",
];

/// Returns the state in the separate files of `directory`, which is a tree's `.weir`.
pub(super) fn read_separate_files(directory: &Path) -> ApiResult<SavedTreeState> {
    let [branches, pick, message, lands, tips] = FILE_NAMES.map(|name| directory.join(name));
    let names = allow_absence(fs::read(&branches)).with_path(&branches)?;
    let names = names.unwrap_or_default();
    let mut state = SavedTreeState {
        detached_positions: Vec::new(),
        pending_cancellations: Vec::new(),
        commits: Vec::new(),
        git_statuses: Vec::new(),
        migrated_ids: BTreeSet::new(),
        imports: read_commits(&directory.join(IMPORT_DIRECTORY))?,
        own_branches: Vec::from_iter(String::from_utf8_lossy(&names).lines().map(str::to_owned)),
        pick: read_json(&pick)?,
        landing_message: read_json(&message)?,
        first_landing: None,
        suspended_lands: read_json(&lands)?.unwrap_or_default(),
        // A hub can be asked again.
        verified_tips: read_json(&tips).ok().flatten().unwrap_or_default(),
    };
    for (name, status) in COMMIT_DIRECTORIES {
        for commit in read_commits(&directory.join(name))?.unwrap_or_default() {
            if status != CommitStatus::Provisional {
                state.migrated_ids.insert(commit.id);
            }
            state.insert_commit(status, commit);
        }
    }
    Ok(state)
}

pub(super) fn delete_separate_files(directory: &Path) -> ApiResult<()> {
    for name in FILE_NAMES {
        allow_absence(fs::remove_file(directory.join(name))).with_path(directory)?;
    }
    let names = COMMIT_DIRECTORIES.map(|(name, _)| name);
    for name in names.into_iter().chain([IMPORT_DIRECTORY]) {
        allow_absence(fs::remove_dir_all(directory.join(name))).with_path(directory)?;
    }
    Ok(())
}

fn read_json<T: DeserializeOwned>(path: &Path) -> ApiResult<Option<T>> {
    let content = allow_absence(fs::read(path)).with_path(path)?;
    let value = content.map(|content| serde_json::from_slice(&content));
    value.transpose().map_err(io::Error::other).with_path(path)
}

fn read_commits(directory: &Path) -> ApiResult<Option<BTreeSet<UnlandedCommit>>> {
    let read_commit = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let id = entry.file_name().to_string_lossy().parse();
        Ok(UnlandedCommit {
            branch: entry.path().read_link()?.to_string_lossy().into_owned(),
            id: id.map_err(io::Error::other)?,
        })
    };
    let commits = fs::read_dir(directory).and_then(|entries| entries.map(read_commit).collect());
    allow_absence(commits).with_path(directory)
}

/// Records the heads of `main` that a leaf of version 0.3.0 wrote, such as an unpushed `land`. Such a leaf
/// has no branch record yet.
pub(crate) fn migrate_unlanded_commits(leaf_directory: &Path, store: &Store) -> ApiResult<()> {
    if read_branch_record(store, DEFAULT_BRANCH)?.is_some()
        || SavedTreeState::load(leaf_directory)?.imports.is_some()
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
    let mut own_heads = HashSet::new();
    let last_sequence = store.get_durable_sequence(Origin::OUTBOX);
    for sequence in (1..=last_sequence).rev() {
        if own_heads.len() == heads.len() {
            break;
        }
        if let Some(batch) = store.read_batch(Origin::OUTBOX, sequence)? {
            own_heads.extend(
                parse_records(batch.body)?
                    .iter()
                    .map(|record| record.id)
                    .filter(|id| heads.contains(id)),
            );
        }
    }
    let commits = own_heads.into_iter().map(|id| UnlandedCommit {
        branch: DEFAULT_BRANCH.to_owned(),
        id,
    });
    SavedTreeState::update(leaf_directory, Durability::Synced, |state| {
        state.imports = Some(commits.collect());
        Ok(())
    })
}
