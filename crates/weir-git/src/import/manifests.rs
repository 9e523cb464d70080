//! Building the manifest of each parsed commit, or finding the one that it already is.

use std::collections::{BTreeSet, HashMap, HashSet};

use weir_format::{Id, Manifest, ManifestHeader, escape_path};
use weir_history::{
    GitAttributes, HistoryError, SubmoduleCache, Submodules, Tree, find_submodules,
    is_submodule_alias,
};

use super::sha256_submodules::{
    AliasResolver, has_parent_with_alias, have_different_sha256_submodules, is_sha1_id,
    merge_sha256_submodules,
};
use super::tree_builder::{Snapshot, TreeBuilder};
use super::{Commit, Item, Operation, ParsedStream, Revision};
use crate::catalog::TimeQuery;
use crate::commit::{ID_EXTENSION, RESTORED_EXTENSION, is_imported, list_git_parents};
use crate::existing::ExistingCommits;
use crate::lfs::{LfsChanges, needs_lfs_pointer, read_lfs_changes, write_lfs_changes};
use crate::process::GitRepository;
use crate::trees::TREES_EXTENSION;
use crate::{Bridge, GitError, Result, Warning, WarningKind};

#[derive(Default)]
pub(super) struct BuiltManifests {
    /// The manifest of each parsed commit.
    pub ids: Vec<Id>,
    /// Those that are not stored yet, parents first.
    pub new_manifests: Vec<Manifest>,
    /// The tree of each parsed commit.
    pub trees: Vec<Tree>,
    /// By git id, the parsed commits that were stored already.
    pub existing_ids: HashMap<String, Id>,
    pub ids_without_lfs_objects: Vec<String>,
    /// A path at which a new commit has a pointer whose object is absent.
    pub absent_lfs_path: Option<Vec<u8>>,
    /// A submodule of a new commit whose alias stands for no stored id.
    pub unresolved_alias_path: Option<Vec<u8>>,
    /// The new manifests that have an abridged commit's false parents, each with the manifest that it names.
    pub abridged_commits: Vec<(Manifest, Id)>,
}

/// Consumes the commits of `stream`, whose branches are `branches`. `repository` is its source, if git wrote it.
pub(super) fn build_manifests(
    bridge: &Bridge<'_>,
    repository: Option<&GitRepository<'_>>,
    stream: &mut ParsedStream,
    branches: &[String],
) -> Result<BuiltManifests> {
    let commits = std::mem::take(&mut stream.commits);
    let existing = &ExistingCommits::load(bridge, &build_time_query(&commits))?;
    let mut builder = Builder {
        bridge,
        repository,
        existing,
        aliases: AliasResolver::default(),
        snapshots: Vec::new(),
        submodules: SubmoduleCache::new(&stream.ids_without_submodules),
        attributes: GitAttributes::default(),
        new_ids: BTreeSet::new(),
        built: BuiltManifests::default(),
        warnings: &mut stream.warnings,
    };
    for (commit, branch) in commits.into_iter().zip(branches) {
        let line_number = commit.line_number;
        let git_id = commit.git_id.clone();
        builder
            .add_commit(commit, branch)
            .map_err(|error| match (error, git_id) {
                (GitError::History(HistoryError::Format(error)), None) => {
                    GitError::at_line(line_number, error)
                }
                (GitError::History(HistoryError::Format(error)), Some(git_id)) => {
                    GitError::Commit {
                        git_id,
                        reason: error.to_string(),
                    }
                }
                (error, _) => error,
            })?;
    }
    let snapshots = builder.snapshots.into_iter();
    builder
        .built
        .trees
        .extend(snapshots.map(|snapshot| snapshot.tree));
    Ok(builder.built)
}

/// Returns the query for every manifest that one of `commits` may already be.
pub(super) fn build_time_query(commits: &[Commit]) -> TimeQuery {
    let mut query = TimeQuery::default();
    for commit in commits {
        query
            .seconds
            .insert(commit.text.get_time_microseconds() / 1_000_000);
        for &parent in &commit.parents {
            if let Revision::Existing(id) = parent {
                query.ancestors.insert(id);
            }
        }
    }
    if commits.iter().any(|commit| commit.parents.is_empty()) {
        query.ancestors.clear();
    }
    query
}

struct Builder<'a> {
    bridge: &'a Bridge<'a>,
    repository: Option<&'a GitRepository<'a>>,
    existing: &'a ExistingCommits,
    aliases: AliasResolver,
    snapshots: Vec<Snapshot>,
    submodules: SubmoduleCache,
    attributes: GitAttributes,
    new_ids: BTreeSet<Id>,
    built: BuiltManifests,
    warnings: &'a mut BTreeSet<Warning>,
}

impl Builder<'_> {
    fn add_commit(&mut self, commit: Commit, branch: &str) -> Result<()> {
        let mut parents = Vec::new();
        let mut parent_snapshots = Vec::new();
        for &revision in &commit.parents {
            let (id, snapshot) = match revision {
                Revision::Parsed(index) => (self.built.ids[index], self.snapshots[index].clone()),
                Revision::Existing(id) => (id, self.load_snapshot(id)?),
            };
            if parents.contains(&id) {
                let name = commit
                    .git_id
                    .clone()
                    .unwrap_or(format!("at line {}", commit.line_number));
                let message =
                    "a repeated parent is kept once, so the commit is exported with another id";
                self.warnings
                    .insert(Warning::new(WarningKind::Commit, name, message));
            } else {
                parents.push(id);
                parent_snapshots.push(snapshot);
            }
        }
        let base = parent_snapshots.first().cloned().unwrap_or_default();
        let lfs_changes = list_lfs_changes(&commit, &base.tree);
        let mut tree_builder = TreeBuilder::new(base.clone());
        for (line_number, operation) in commit.operations {
            tree_builder
                .apply_operation(operation)
                .map_err(|reason| GitError::at_line(line_number, reason))?;
        }
        let Snapshot {
            tree,
            mut submodules,
        } = tree_builder.finish()?;
        for path in submodules
            .keys()
            .filter(|path| !base.submodules.contains_key(*path))
        {
            let message = "its commit id is kept for export, but checkouts do not have it";
            self.warnings.insert(Warning::new(
                WarningKind::Submodule,
                escape_path(path),
                message,
            ));
        }

        let has_sha1_id = commit.git_id.as_deref().is_some_and(is_sha1_id);
        // The parents of an abridged commit are false, so as a new manifest it would hide the true merge bases.
        let abridged_id = self.existing.find_abridged(&commit.text);
        let candidates = abridged_id
            .iter()
            .chain(self.existing.find_by_text(&commit.text));
        let likely_ids = candidates.clone().chain(&parents).copied();
        self.aliases
            .resolve_aliases(self.bridge, &mut submodules, likely_ids)?;
        for &id in candidates {
            let stored_tree = self.bridge.history.load_tree(id)?;
            let header = stored_tree.layers()[0].header();
            let is_same_commit = if abridged_id == Some(id) {
                stored_tree.diff(&tree).is_empty()
            } else {
                let stored_parents = match list_git_parents(self.bridge.history, header) {
                    // The commit's own parents are visible, or are built in this import with the ids that they had.
                    Err(GitError::History(HistoryError::HistoryMissing { .. })) => continue,
                    result => result?,
                };
                stored_parents == parents
                    && header.extensions.get(TREES_EXTENSION) == commit.irregular_trees.as_ref()
                    && stored_tree.diff(&tree).is_empty()
                    && self.has_same_submodules(&stored_tree, &submodules, has_sha1_id)?
                    && (commit.git_id.is_none()
                        || self.has_same_pointers(&stored_tree, &base.tree, &lfs_changes)?)
            };
            if is_same_commit {
                // Its children keep the submodules that a tree's `.git` leaves out.
                let history = self.bridge.history;
                let submodules = if abridged_id == Some(id) {
                    history.load_inherited_submodules(&[id], None)?.into()
                } else {
                    self.submodules.load_present_submodules(history, id)?
                };
                self.built.ids.push(id);
                self.built
                    .existing_ids
                    .extend(commit.git_id.map(|git_id| (git_id, id)));
                self.snapshots.push(Snapshot {
                    tree: stored_tree,
                    submodules,
                });
                return Ok(());
            }
        }

        let submodules = if has_sha1_id
            && have_different_sha256_submodules(&parent_snapshots)
            && let (Some(repository), Some(git_id)) = (self.repository, &commit.git_id)
            && !has_parent_with_alias(repository, git_id, parents.len())?
        {
            let merged = merge_sha256_submodules(
                self.bridge.history,
                &self.built.new_manifests,
                &parents,
                &submodules,
            )?;
            let reason = "it merges conflicting SHA-256 submodules, which a working tree's .git lacks; \
                          commit this merge with `weir commit`";
            merged
                .ok_or_else(|| GitError::at_line(commit.line_number, reason))?
                .into()
        } else {
            submodules
        };
        if let Some((path, _)) = submodules.iter().find(|&(path, id)| {
            is_submodule_alias(id)
                && parent_snapshots
                    .iter()
                    .all(|parent| parent.submodules.get(path) != Some(id))
        }) {
            self.built.unresolved_alias_path = Some(path.clone());
        }
        let absent_lfs_path = find_new_pointer(commit.absent_lfs_paths, &tree, &parent_snapshots);
        if absent_lfs_path.is_some() && tree.find_file(b".lfsconfig").is_none() {
            self.built
                .ids_without_lfs_objects
                .extend(commit.git_id.clone());
        }
        self.built.absent_lfs_path = absent_lfs_path.or(self.built.absent_lfs_path.take());
        let mut header = ManifestHeader {
            parents,
            branch: branch.to_owned(),
            ..commit.text.to_header(&submodules)
        };
        header.extensions.extend(
            commit
                .git_id
                .map(|git_id| (ID_EXTENSION.to_owned(), git_id.into())),
        );
        header.extensions.extend(
            commit
                .irregular_trees
                .map(|trees| (TREES_EXTENSION.to_owned(), trees)),
        );
        let parent_manifest = base.tree.layers().first();
        let listed = parent_manifest.and_then(|parent| find_submodules(parent.header()));
        if listed
            .unwrap_or_default()
            .keys()
            .any(|path| submodules.contains_key(path) && !base.submodules.contains_key(path))
        {
            header
                .extensions
                .insert(RESTORED_EXTENSION.to_owned(), Vec::new());
        }
        write_lfs_changes(&mut header, &lfs_changes);
        let parent_trees: Vec<Tree> = parent_snapshots
            .into_iter()
            .map(|snapshot| snapshot.tree)
            .collect();
        let manifest = tree.build_manifest(header, &parent_trees)?;
        let tree = parent_trees
            .iter()
            .chain([&Tree::default()])
            .find_map(|parent| parent.derive_tree(&manifest));
        self.snapshots.push(Snapshot {
            tree: tree.expect("the baseline is in a parent's chain"),
            submodules,
        });
        self.built.ids.push(manifest.id());
        if self.new_ids.insert(manifest.id()) {
            if let Some(id) = commit.text.find_abridged_manifest() {
                self.built.abridged_commits.push((manifest.clone(), id));
            }
            self.built.new_manifests.push(manifest);
        }
        Ok(())
    }

    /// Returns whether a commit of the manifest of `tree` has `submodules`, in an export or, if it `has_sha1_id`, in a
    /// working tree's `.git`. That has only those which the manifest itself lists with SHA-1 ids.
    fn has_same_submodules(
        &mut self,
        tree: &Tree,
        submodules: &Submodules,
        has_sha1_id: bool,
    ) -> Result<bool> {
        let manifest = &tree.layers()[0];
        let stored = self
            .submodules
            .load_present_submodules(self.bridge.history, manifest.id())?;
        let is_listed = find_submodules(manifest.header()).is_some();
        let expected = stored.iter().filter(|(_, id)| is_listed && is_sha1_id(id));
        let actual = submodules.iter().filter(|(_, id)| is_sha1_id(id));
        // Without a list, the commit has inherited whatever its parent's manifest has.
        let is_inherited =
            |&(path, id): &(&Vec<u8>, &String)| !is_listed && stored.get(path) == Some(id);
        Ok(*stored == *submodules
            || has_sha1_id && actual.filter(|entry| !is_inherited(entry)).eq(expected))
    }

    /// Returns whether an export of the manifest of `tree` has the pointers of a commit with the same files, whose
    /// first parent has `base_tree`.
    fn has_same_pointers(
        &mut self,
        tree: &Tree,
        base_tree: &Tree,
        changes: &LfsChanges,
    ) -> Result<bool> {
        let header = tree.layers()[0].header();
        if is_imported(header) {
            return Ok(read_lfs_changes(header) == *changes);
        }
        // The export of a merge may start from any parent. A stream of weir's commits has content for every pointer.
        if header.parents.len() > 1 {
            return Ok(true);
        }
        for (path, _) in changes.iter().filter(|(_, is_pointer)| **is_pointer) {
            if let Some(file) = tree.find_file(path)
                && (base_tree.find_file(path) == Some(file)
                    || !needs_lfs_pointer(
                        self.bridge.history,
                        &mut self.attributes,
                        tree,
                        path,
                        file,
                    )?)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn load_snapshot(&mut self, id: Id) -> Result<Snapshot> {
        let history = self.bridge.history;
        Ok(Snapshot {
            tree: history.load_tree(id)?,
            submodules: self.submodules.load_present_submodules(history, id)?,
        })
    }
}

/// Returns one of the pointers at `paths` of `tree` that is neither taken from a parent nor renamed.
fn find_new_pointer(paths: Vec<Vec<u8>>, tree: &Tree, parents: &[Snapshot]) -> Option<Vec<u8>> {
    let mut old_contents = HashSet::new();
    if let (Some(parent), false) = (parents.first(), paths.is_empty()) {
        let changes = parent.tree.diff(tree);
        old_contents.extend(
            changes
                .iter()
                .filter_map(|change| Some(change.old?.content)),
        );
    }
    paths.into_iter().find(|path| {
        let find_content = |tree: &Tree| tree.find_file(path).map(|file| file.content);
        find_content(tree).is_some_and(|content| {
            !old_contents.contains(&content)
                && parents
                    .iter()
                    .all(|parent| find_content(&parent.tree) != Some(content))
        })
    })
}

fn list_lfs_changes(commit: &Commit, parent_tree: &Tree) -> LfsChanges {
    let mut changes = LfsChanges::new();
    // git lists only the files that changed, so one that equals the parent's was a pointer there.
    let is_diff = commit.git_id.is_some()
        && !matches!(commit.operations.first(), Some((_, Operation::DeleteAll)));
    for (_, operation) in &commit.operations {
        if is_diff
            && let Operation::Set(path, Item::File(file)) = operation
            && parent_tree.find_file(path) == Some(*file)
        {
            changes.insert(path.clone(), false);
        }
    }
    changes.extend(commit.lfs_paths.iter().map(|path| (path.clone(), true)));
    changes
}
