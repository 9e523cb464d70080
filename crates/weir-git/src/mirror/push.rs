//! Importing the commits of a push.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;

use bstr::ByteSlice;
use tempfile::TempDir;
use weir_format::{Id, LandingNumber, Manifest, validate_branch};
use weir_history::RecordSink;
use weir_protocol::Tag;

use super::push_checks::{CHANGED_ID_REASON, check_new_ref_credentials};
use super::{BRANCH_PREFIX, Mirror, PushRequest, RefOutcome, RefUpdate, read_command_output};
use crate::import::PreparedCommits;
use crate::process::{GitRepository, join_lines};
use crate::ref_manifests::RefManifestWriter;
use crate::tags::TAG_PREFIX;
use crate::{Bridge, ImportOptions, Result, Warning, skip_ref_manifests};

/// What remains to be done for a ref once the commits of a push are stored.
#[derive(Debug)]
pub enum RefChange {
    /// Nothing: the unprotected branch has its new head, or is closed.
    Finished,
    /// A landing on a protected branch.
    Landing {
        /// The branch.
        branch: String,
        /// The manifest of the commit, and then the heads that only point at it. Checks may be recorded for any.
        sources: Vec<Id>,
    },
    /// The creation of a tag.
    Tag(Tag),
    /// Nothing: the update is refused, for this reason.
    Refused(String),
}

/// The result of [`Mirror::import_push`].
#[derive(Debug)]
pub struct ImportedPush {
    /// One for each update.
    pub changes: Vec<RefChange>,
    /// The new head of each unprotected branch that moved. It is closed after a deletion.
    pub heads: BTreeMap<String, Id>,
    /// What was left out or changed.
    pub warnings: Vec<Warning>,
}

/// What the leader contributes to the order of a push among others.
#[derive(Clone, Copy)]
pub struct PushOrder<'a> {
    /// The number of its deletions.
    pub deletion_number: Option<LandingNumber>,
    /// Records the time of its newest manifest. Returns the newest time of the unconfirmed pushes that may still arrive.
    pub reserve_time: &'a dyn Fn(i64) -> weir_history::Result<Option<i64>>,
}

/// The objects of a push, in a repository of their own.
pub struct PushedObjects(TempDir);

impl Mirror {
    /// Indexes the `pack` of `updates`, which is read from its position.
    pub fn index_pack(&self, updates: &[RefUpdate], pack: File) -> Result<PushedObjects> {
        let directory = self.create_push_repository()?;
        if updates.iter().any(|update| update.new_id.is_some()) {
            let arguments = ["index-pack", "--stdin", "--fix-thin"];
            let mut command = GitRepository(directory.path()).build_command(&arguments)?;
            command.stdin(pack);
            read_command_output(command, arguments[0])?;
        }
        Ok(PushedObjects(directory))
    }

    /// Returns the branches that [`Mirror::import_push`] may move for `updates`.
    pub fn list_unprotected_branches<'a>(
        &self,
        updates: impl IntoIterator<Item = &'a RefUpdate>,
    ) -> BTreeSet<String> {
        let state = self.state.lock();
        updates
            .into_iter()
            .filter(|update| !state.refs.protected_names.contains(&update.name))
            .filter_map(|update| update.name.strip_prefix(BRANCH_PREFIX))
            .filter(|branch| validate_branch(branch).is_ok())
            .map(str::to_owned)
            .collect()
    }

    /// Returns each unprotected name that is a directory of a branch that `updates` may create, with that branch.
    pub fn list_new_branch_directories(&self, updates: &[RefUpdate]) -> Vec<(String, String)> {
        let creations = updates
            .iter()
            .filter(|update| update.old_id.is_none() && update.new_id.is_some());
        let branches = self.list_unprotected_branches(creations);
        let state = self.state.lock();
        let mut directories = Vec::new();
        for branch in &branches {
            for (end, _) in branch.match_indices('/') {
                let directory = &branch[..end];
                let name = format!("{BRANCH_PREFIX}{directory}");
                if validate_branch(directory).is_ok() && !state.refs.protected_names.contains(&name)
                {
                    directories.push((directory.to_owned(), branch.clone()));
                }
            }
        }
        directories
    }

    /// Sends the commits of `request` to `sink`, and moves unprotected branches. No other push may change those
    /// meanwhile, and the leaf must show the earlier ones.
    ///
    /// The manifest of each ref is written even if it exists, so that a flush of `sink` confirms it.
    pub fn import_push(
        &self,
        bridge: &Bridge<'_>,
        request: &PushRequest,
        objects: &PushedObjects,
        order: PushOrder<'_>,
        sink: &dyn RecordSink,
    ) -> Result<ImportedPush> {
        let importer = PushImporter {
            mirror: self,
            bridge,
            repository: GitRepository(objects.0.path()),
            sink,
            order,
            allows_credentials: request.allows_credentials,
        };
        importer.import_updates(&request.updates)
    }

    /// Returns a repository without refs that borrows the mirror's objects.
    fn create_push_repository(&self) -> Result<TempDir> {
        let directory = tempfile::tempdir_in(&self.push_directory)?;
        let format = self
            .get_repository()
            .run(&["rev-parse", "--show-object-format"], b"")?;
        let format_option = format!("--object-format={}", format.trim().as_bstr());
        GitRepository(directory.path()).run(
            &["init", "--quiet", "--bare", "--template=", &format_option],
            b"",
        )?;
        let object_directory = self.git_directory.join("objects").canonicalize()?;
        fs::write(
            directory.path().join("objects/info/alternates"),
            object_directory.as_os_str().as_bytes(),
        )?;
        symlink(
            object_directory.with_file_name("lfs"),
            directory.path().join("lfs"),
        )?;
        Ok(directory)
    }
}

/// A ref as the mirror has it before a push.
pub(super) struct CurrentRef {
    pub git_id: Option<String>,
    /// The open head that the branch's name means.
    head: Option<Id>,
    pub is_protected: bool,
}

pub(super) struct PushImporter<'a> {
    pub mirror: &'a Mirror,
    pub bridge: &'a Bridge<'a>,
    /// It has the pushed objects, and a ref for each update that is not refused.
    pub repository: GitRepository<'a>,
    sink: &'a dyn RecordSink,
    allows_credentials: bool,
    order: PushOrder<'a>,
}

impl PushImporter<'_> {
    fn import_updates(&self, updates: &[RefUpdate]) -> Result<ImportedPush> {
        let current_refs = self.read_current_refs(updates)?;
        let mut outcomes = Vec::new();
        let mut accepted_names = BTreeSet::new();
        let mut deleted_branches = BTreeSet::new();
        for (update, current) in updates.iter().zip(&current_refs) {
            if update.new_id.is_none()
                && self
                    .check_update(update, current, &accepted_names, &deleted_branches)?
                    .is_ok()
            {
                deleted_branches.extend(update.name.strip_prefix(BRANCH_PREFIX));
            }
        }
        let mut transaction = String::new();
        for (update, current) in updates.iter().zip(&current_refs) {
            let outcome = self.check_update(update, current, &accepted_names, &deleted_branches)?;
            if let (Ok(()), Some(new_id)) = (&outcome, &update.new_id) {
                transaction += &format!("create {} {new_id}\n", update.name);
                accepted_names.insert(update.name.clone());
            }
            outcomes.push(outcome);
        }
        let names = accepted_names.iter();
        self.mirror.state.lock().named_refs.record_push(names)?;
        self.repository
            .run(&["update-ref", "--stdin"], transaction.as_bytes())?;
        let prepared = self.prepare_commits(updates, &mut outcomes)?;

        let accepted = updates.iter().zip(&current_refs).zip(&outcomes);
        let accepted = accepted.filter_map(|(entry, outcome)| outcome.is_ok().then_some(entry));
        if !self.allows_credentials {
            check_new_ref_credentials(accepted.clone(), &prepared)?;
        }
        let mut heads = self.write_manifests(accepted, &prepared)?;
        let commit_ids = Vec::from_iter(prepared.commits.refs.values().flatten().copied());
        let git_ids = self.mirror.export_commits(self.bridge, &commit_ids)?;
        let mut changes = Vec::new();
        for ((update, current), outcome) in updates.iter().zip(&current_refs).zip(outcomes) {
            changes.push(match outcome {
                Ok(()) => self.finish_update(update, current, &prepared, &git_ids, &mut heads)?,
                Err(reason) => {
                    self.reopen_merged_branch(update, current, &mut heads)?;
                    RefChange::Refused(reason)
                }
            });
        }
        Ok(ImportedPush {
            changes,
            heads,
            warnings: prepared.commits.warnings.into_iter().collect(),
        })
    }

    /// Builds the manifests of the accepted updates, and refuses each whose commits weir would not keep as they are.
    fn prepare_commits(
        &self,
        updates: &[RefUpdate],
        outcomes: &mut [RefOutcome],
    ) -> Result<PreparedCommits> {
        // An absent object or an abridged commit refuses only the refs that reach it.
        let options = ImportOptions {
            allow_lfs_pointers: true,
            allow_abridged_commits: true,
            refuse_credentials: !self.allows_credentials,
            ..ImportOptions::default()
        };
        loop {
            let prepared = self.bridge.import_commits(
                self.repository.0,
                &self.mirror.id_map,
                &options,
                self.sink,
            )?;
            let reasons =
                HashMap::<_, _>::from_iter(self.find_unstorable_refs(updates, &prepared)?);
            if reasons.is_empty() {
                return Ok(prepared);
            }
            let commands = reasons.keys().map(|name| format!("delete {name}"));
            self.repository
                .run(&["update-ref", "--stdin"], &join_lines(commands))?;
            for (update, outcome) in updates.iter().zip(&mut *outcomes) {
                if let Some(reason) = reasons.get(&update.name) {
                    *outcome = Err(reason.clone());
                }
            }
        }
    }

    /// Stores the new commits and moves the unprotected branches. Returns their new heads.
    fn write_manifests<'a>(
        &self,
        updates: impl Iterator<Item = (&'a RefUpdate, &'a CurrentRef)> + Clone,
        prepared: &PreparedCommits,
    ) -> Result<BTreeMap<String, Id>> {
        let mut expired_time = None;
        let (heads, other_manifests) = loop {
            let (heads, manifests) = self.plan_heads(updates.clone(), prepared, expired_time)?;
            let all_manifests = prepared.new_manifests.iter().chain(&manifests);
            let headers = all_manifests.map(Manifest::header);
            let headers = headers.filter(|header| heads.contains_key(&header.branch));
            let time = match headers.map(|header| header.time_microseconds).max() {
                Some(time) => (self.order.reserve_time)(time)?,
                None => None,
            };
            if time <= expired_time {
                break (heads, manifests);
            }
            expired_time = time;
        };
        // The manifests then share a group unless they are many, so a crash cannot leave a replaced head open.
        if !other_manifests.is_empty() {
            self.sink.flush()?;
        }
        for manifest in prepared.new_manifests.iter().chain(&other_manifests) {
            self.sink.write_manifest(manifest)?;
        }
        self.sink.flush()?;
        Ok(heads)
    }

    /// Returns the new head of each unprotected branch, which is newer than `expired_time`, and the manifests to write
    /// after the new commits.
    fn plan_heads<'a>(
        &self,
        updates: impl Iterator<Item = (&'a RefUpdate, &'a CurrentRef)> + Clone,
        prepared: &PreparedCommits,
        expired_time: Option<i64>,
    ) -> Result<(BTreeMap<String, Id>, Vec<Manifest>)> {
        let mut commits_by_branch: HashMap<&str, Vec<&Manifest>> = HashMap::new();
        for manifest in &prepared.new_manifests {
            let branch = manifest.header().branch.as_str();
            commits_by_branch.entry(branch).or_default().push(manifest);
        }
        let new_ids = BTreeSet::from_iter(prepared.new_manifests.iter().map(Manifest::id));
        let (mut heads, mut other_manifests) = (BTreeMap::new(), Vec::new());
        for (update, current) in updates.clone() {
            let id = prepared.commits.refs.get(&update.name).copied().flatten();
            if let Some(id) = id.filter(|id| !new_ids.contains(id)) {
                other_manifests.push(self.bridge.history.read_manifest(id)?);
            }
            let branch = update.name.strip_prefix(BRANCH_PREFIX);
            let Some(branch) = branch.filter(|_| !current.is_protected) else {
                continue;
            };
            let change = match id {
                None if update.new_id.is_some() => continue,
                None => self
                    .get_ref_writer()
                    .plan_deletion(branch, self.order.deletion_number)?,
                Some(id) => {
                    let tree = match prepared.trees.get(&id) {
                        Some(tree) => tree.clone(),
                        None => self.bridge.history.load_tree(id)?,
                    };
                    let new_commits = commits_by_branch.remove(branch).unwrap_or_default();
                    self.get_ref_writer().plan_update(
                        branch,
                        current.head,
                        &tree,
                        &new_commits,
                        expired_time,
                    )?
                }
            };
            heads.extend(change.head.map(|head| (branch.to_owned(), head)));
            // The head may be an earlier pointer to the commit.
            if let Some(head) = change.head
                && Some(head) != id
                && change
                    .manifests
                    .iter()
                    .all(|manifest| manifest.id() != head)
            {
                other_manifests.push(self.bridge.history.read_manifest(head)?);
            }
            other_manifests.extend(change.manifests);
        }
        for (update, _) in updates {
            if let Some(name) = update.name.strip_prefix(TAG_PREFIX)
                && let Some(Some(id)) = prepared.commits.refs.get(&update.name)
                && new_ids.contains(id)
                && !heads.contains_key(&format!("tags/{name}"))
            {
                let writer = self.get_ref_writer();
                other_manifests.extend(writer.plan_tag_closing(name, &prepared.trees[id])?);
            }
        }
        Ok((heads, other_manifests))
    }

    /// Reopens the branch of the refused `update` if only a merge has closed it. A push is shown no commit for such a branch,
    /// so it could not be forced.
    fn reopen_merged_branch(
        &self,
        update: &RefUpdate,
        current: &CurrentRef,
        heads: &mut BTreeMap<String, Id>,
    ) -> Result<()> {
        let (Some(branch), Some(source), false) = (
            update.name.strip_prefix(BRANCH_PREFIX),
            current.head,
            current.is_protected,
        ) else {
            return Ok(());
        };
        let (history, old_heads) = (
            self.bridge.history,
            self.bridge.store.list_heads(Some(branch), false)?,
        );
        if old_heads.iter().any(|head| !head.closed)
            || self
                .find_prefix_conflict(branch, &BTreeSet::new())?
                .is_some()
        {
            return Ok(());
        }
        let last_head = history.select_last_closed_head(old_heads.iter().map(|head| head.id))?;
        if !self.bridge.select_merge_closings(last_head)?.is_empty() {
            let tree = history.load_tree(skip_ref_manifests(history, source)?)?;
            let change = self
                .get_ref_writer()
                .plan_update(branch, None, &tree, &[], None)?;
            for manifest in &change.manifests {
                self.sink.write_manifest(manifest)?;
            }
            self.sink.flush()?;
            heads.extend(change.head.map(|head| (branch.to_owned(), head)));
        }
        Ok(())
    }

    fn get_ref_writer(&self) -> RefManifestWriter<'_> {
        RefManifestWriter {
            bridge: self.bridge,
            sink: self.sink,
        }
    }

    /// Returns the git id of the commit of the pushed ref `name`.
    pub(super) fn peel_to_commit(&self, name: &str) -> Result<String> {
        let arguments = ["rev-parse", &format!("{name}^{{commit}}")];
        let output = self.repository.run(&arguments, b"")?;
        Ok(output.trim().to_str_lossy().into_owned())
    }

    fn read_current_refs(&self, updates: &[RefUpdate]) -> Result<Vec<CurrentRef>> {
        let names = Vec::from_iter(updates.iter().map(|update| update.name.clone()));
        let mut state = self.mirror.state.lock();
        let heads = self.mirror.update_refs(self.bridge, &mut state, &names)?;
        let read_ref = |name: &String| CurrentRef {
            git_id: state.refs.get_git_id(name).cloned(),
            head: heads.get(name).copied(),
            is_protected: state.refs.protected_names.contains(name),
        };
        Ok(names.iter().map(read_ref).collect())
    }

    /// Returns what remains of the stored `update`, if the exported `git_ids` confirm its commit's id.
    fn finish_update(
        &self,
        update: &RefUpdate,
        current: &CurrentRef,
        prepared: &PreparedCommits,
        git_ids: &HashMap<Id, String>,
        heads: &mut BTreeMap<String, Id>,
    ) -> Result<RefChange> {
        let Some(new_id) = &update.new_id else {
            return Ok(RefChange::Finished);
        };
        let Some(id) = prepared.commits.refs.get(&update.name).copied().flatten() else {
            return Ok(RefChange::Refused("it names no commit".to_owned()));
        };
        let branch = update.name.strip_prefix(BRANCH_PREFIX);
        // Only an annotated tag has another id than its commit.
        if git_ids[&id] != *new_id && git_ids[&id] != self.peel_to_commit(&update.name)? {
            if let Some(branch) = branch
                && let Some(head) = heads.get_mut(branch)
            {
                *head = self.restore_branch(branch, *head, current)?;
            }
            return Ok(RefChange::Refused(CHANGED_ID_REASON.to_owned()));
        }
        Ok(match branch {
            None => prepared
                .commits
                .build_tag(&update.name)
                .map_or_else(RefChange::Refused, RefChange::Tag),
            Some(branch) if current.is_protected => RefChange::Landing {
                branch: branch.to_owned(),
                sources: self.list_landing_sources(id, update)?,
            },
            Some(_) => RefChange::Finished,
        })
    }

    /// Closes `new_head`, and gives `branch` the commit that it had as `previous`. Returns the resulting head.
    fn restore_branch(&self, branch: &str, new_head: Id, previous: &CurrentRef) -> Result<Id> {
        let (writer, history) = (self.get_ref_writer(), self.bridge.history);
        let manifests = match previous.head {
            None => vec![writer.build_closing_manifest(new_head, branch)?],
            Some(old_head) => {
                let tree = history.load_tree(skip_ref_manifests(history, old_head)?)?;
                writer
                    .plan_update(branch, Some(new_head), &tree, &[], None)?
                    .manifests
            }
        };
        for manifest in &manifests {
            self.sink.write_manifest(manifest)?;
        }
        self.sink.flush()?;
        Ok(manifests.first().map_or(new_head, Manifest::id))
    }

    fn list_landing_sources(&self, id: Id, update: &RefUpdate) -> Result<Vec<Id>> {
        let mut sources = vec![id];
        let state = self.mirror.state.lock();
        let names = state.refs.iterate_names(BRANCH_PREFIX).filter(|&name| {
            *name != update.name && state.refs.get_git_id(name) == update.new_id.as_ref()
        });
        for name in names.chain([&update.name]) {
            for head in self
                .bridge
                .store
                .list_heads(name.strip_prefix(BRANCH_PREFIX), true)?
            {
                if head.id != id && skip_ref_manifests(self.bridge.history, head.id)? == id {
                    sources.push(head.id);
                }
            }
        }
        Ok(sources)
    }
}
