//! `reclone`. It is no [`super::Operation`], since its last step needs the leaf to itself.
//!
//! The new store is downloaded as a leaf of its own, while the old one stays in use. It then
//! replaces the old one atomically, so a crash leaves one or the other, whole.

mod damaged_leaf;
mod lost_manifests;
mod own_commits;
mod unpushed_writes;

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use weir_format::{Id, Kind, Record, Reference, parse_records};
use weir_node::{
    ClientConfig, Connectivity, LEAF_CONFIG_FILE, LEAF_STORE_DIRECTORY, LeafHandle, ScopeConfig,
    replace_leaf_store,
};
use weir_os::files::{allow_absence, create_directory, sync_directory};
use weir_protocol::BranchState;
use weir_store::{Presence, Store, StoreError};
use weir_sync::{
    EpochBoundary, NodeState, Request, Scope, list_branch_records, list_unresolvable_commits,
    read_branch_record, read_scope_rules,
};
use weir_worktree::TreeRegistry;
use weir_worktree::mount::is_mounted_tree;

pub use self::damaged_leaf::LostCommit;
use self::damaged_leaf::{
    CommitUse, cancel_lost_landings, describe_lost_commits, is_caused_by_loss, is_commit_lost,
    push_surviving_writes, read_tree_state,
};
use self::lost_manifests::{create_lag_error, push_lost_manifests};
use self::own_commits::OwnCommits;
use self::unpushed_writes::UnpushedWrites;
use crate::history::fetch::fetch_merge_history;
use crate::history::hub_queries::{HUB_TIMEOUT, build_leaf_query_config};
use crate::location::LeafLock;
use crate::tree_state::unlanded::{CommitStatus, list_imports};
use crate::{
    ApiError, ApiResult, Context, ErrorCode, HubClient, Leaf, PathContext, Queries, Session,
};

/// The name in the socket API.
pub const RECLONE_OPERATION: &str = "reclone";
/// The leaf that downloads the new store. After a timeout, the next reclone continues with it.
const STAGING_DIRECTORY: &str = "reclone";
/// Its name from just before the exchange. Whichever store it holds after a crash is not needed.
const RETIRED_DIRECTORY: &str = "reclone-retired";
/// How many commits of each working tree's own branch are kept, beyond the scope.
const MAX_TASK_COMMIT_COUNT: usize = 256;

/// Sorts a manifest that a damaged store does not show after all others.
const UNKNOWN_ORDINAL: u64 = u64::MAX;

/// The result of a reclone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecloneResult {
    /// How much less disk space the new store uses than the old one, or 0.
    pub freed_bytes: u64,
    /// The disk space of the new store.
    pub store_bytes: u64,
    /// Its visible manifests.
    pub visible_count: u64,
    /// The commits that were lost with a frame of the old store.
    #[serde(default)]
    pub lost_commits: Vec<LostCommit>,
}

/// A new store for a leaf, which is not in use yet.
pub struct StagedStore {
    leaf: Leaf,
    own_commits: OwnCommits,
    _lock: LeafLock,
}

impl StagedStore {
    /// Downloads the scope of `old_leaf`, and what its working trees need. Other operations may run
    /// meanwhile.
    pub fn download(old_leaf: &Leaf, context: &Context) -> ApiResult<Self> {
        let directory = old_leaf.directory.join(STAGING_DIRECTORY);
        create_directory(&directory, 0o700).with_path(&directory)?;
        let Some(lock) = LeafLock::try_acquire(&directory)? else {
            return Err(
                ApiError::new(ErrorCode::Unavailable, "another reclone is running")
                    .with_hint("run the command again"),
            );
        };
        remove_directory(&old_leaf.directory.join(RETIRED_DIRECTORY))?;
        let mut own_commits = OwnCommits::load(old_leaf.node.store());
        let result = open_new_leaf(old_leaf, &lock, context).and_then(|leaf| {
            catch_up(&leaf, old_leaf, &mut own_commits, context).inspect_err(|_| leaf.close())?;
            Ok(leaf)
        });
        let result =
            result.or_else(|error| Err(explain_lost_revision(error, old_leaf.node.store())?));
        if result.as_ref().is_err_and(|error| !error.retryable) {
            remove_directory(&directory)?;
        }
        Ok(StagedStore {
            leaf: result?,
            own_commits,
            _lock: lock,
        })
    }

    /// Fetches what has changed since the download, and replaces the store of `old_leaf`, which no
    /// operation may be using. Whatever the result, `old_leaf` is closed afterwards.
    pub fn install(mut self, old_leaf: &Leaf, context: &Context) -> ApiResult<RetiredStore> {
        let result = catch_up(&self.leaf, old_leaf, &mut self.own_commits, context).and_then(
            |(commits, unpushed)| {
                cancel_lost_landings(&commits, old_leaf)?;
                Ok((commits, unpushed))
            },
        );
        self.leaf.close();
        old_leaf.close();
        let (lost_commits, unpushed) = result?;
        save_learned_hubs(old_leaf)?;
        let leaf_directory = &old_leaf.directory;
        let directory = leaf_directory.join(RETIRED_DIRECTORY);
        retire_staging_directory(&self.leaf.directory, &directory)?;
        sync_directory(leaf_directory).with_path(leaf_directory)?;
        // No later reclone continues with this directory, in which an identity's number might be another token's.
        unpushed.copy_to_leaf(old_leaf.node.store(), &directory)?;
        let [old_path, new_path] =
            [leaf_directory, &directory].map(|parent| parent.join(LEAF_STORE_DIRECTORY));
        let old_bytes = measure_disk_usage(&old_path).with_path(&old_path)?;
        let store_bytes = measure_disk_usage(&new_path).with_path(&new_path)?;
        replace_leaf_store(leaf_directory, &directory).with_path(&old_path)?;
        let result = RecloneResult {
            freed_bytes: old_bytes.saturating_sub(store_bytes),
            store_bytes,
            visible_count: self.leaf.node.store().get_visible_count(),
            lost_commits,
        };
        Ok(RetiredStore { directory, result })
    }
}

/// A store that has been replaced. The leaf can be opened again before it is deleted.
pub struct RetiredStore {
    directory: PathBuf,
    result: RecloneResult,
}

impl RetiredStore {
    /// Deletes the store, which finishes the reclone.
    pub fn delete(self) -> ApiResult<RecloneResult> {
        remove_directory(&self.directory).map_err(|error| {
            error.with_context("the store is replaced, but the old one remains")
        })?;
        Ok(self.result)
    }
}

/// Renames `staging_directory`. One that an interrupted reclone left in a lower layer of an overlay can only be deleted.
fn retire_staging_directory(staging_directory: &Path, retired_directory: &Path) -> ApiResult<()> {
    match fs::rename(staging_directory, retired_directory) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            remove_directory(staging_directory)?;
            let message = "the download of an earlier reclone was in a lower layer of an overlay, and is discarded";
            Err(ApiError::new(ErrorCode::Unavailable, message).with_hint("run the command again"))
        }
        result => result.with_path(retired_directory),
    }
}

fn open_new_leaf(old_leaf: &Leaf, lock: &LeafLock, context: &Context) -> ApiResult<Leaf> {
    let mut config = old_leaf.node.get_config();
    let mut context = context.clone();
    // The token may be one that is not to be stored.
    context.environment.token = Some(std::mem::take(&mut config.token));
    // Another hub may be behind what the leaf has shown.
    let preferred_hub = old_leaf
        .node
        .get_status()?
        .hub
        .or(config.preferred_hub.take());
    config.preferred_hub = preferred_hub.filter(|name| config.find_hub(name).is_ok());
    // A relay would supply the manifests that restored hubs have lost, which must be pushed again.
    config.relay = None;
    config.scope = match list_scope_rules(old_leaf.node.store())?.into_iter().next() {
        Some(rule) => ScopeConfig {
            branches: rule.branches,
            depth: rule.depth,
            rev: rule.revisions.first().copied(),
        },
        None => ScopeConfig::default(),
    };
    LeafHandle::create(lock.get_leaf_directory(), &config)?;
    Leaf::open(lock, Connectivity::Client, &context)
}

/// Returns once `new_leaf` durably holds all that must survive `old_leaf`. Commits pass through the
/// hubs, so the new outbox starts empty, and gets only their ids. The result lists those that a lost frame has destroyed,
/// and the writes of other tokens that are yet to be copied.
fn catch_up(
    new_leaf: &Leaf,
    old_leaf: &Leaf,
    own_commits: &mut OwnCommits,
    context: &Context,
) -> ApiResult<(Vec<LostCommit>, UnpushedWrites)> {
    let mut retained = RetainedSet::collect(old_leaf, context)?;
    push_surviving_writes(old_leaf, context).map_err(|error| {
        error.with_context("the old store is kept until its commits are on the hubs")
    })?;
    let unpushed = UnpushedWrites::collect(old_leaf, context)?;
    let old_store = old_leaf.node.store();
    for rule in list_scope_rules(old_store)?.into_iter().skip(1) {
        repeat_widening(new_leaf, old_store, rule, context)?;
    }
    pull_until_current(new_leaf, old_leaf, context)?;
    own_commits.read_new_writes(old_store)?;
    if old_leaf.has_lost_frame() {
        for &id in own_commits.get_ids() {
            if !old_store.is_visible(id)? {
                retained.manifests.insert((UNKNOWN_ORDINAL, id));
            }
        }
    }
    for id in unpushed.list_required_manifests(old_store)? {
        if let Some(info) = old_store.get_manifest_info(id)? {
            retained.manifests.insert((info.ordinal, id));
        }
    }
    retained.manifests.retain(|&(_, id)| !unpushed.contains(id));
    let mut lost_ids = BTreeSet::new();
    for (_, id) in retained.manifests {
        if old_leaf.has_lost_frame() && is_commit_lost(id, old_leaf, new_leaf, context)? {
            lost_ids.insert(id);
        } else {
            fetch_retained_manifest(new_leaf, old_leaf, id, context)?;
        }
    }
    retained.merges.retain(|(_, base, parents)| {
        !parents
            .iter()
            .chain(base)
            .any(|id| lost_ids.contains(id) || unpushed.contains(*id))
    });
    for (root, base, parents) in retained.merges {
        fetch_merge_history(&parents, base, &Session::new(new_leaf, &root), context)?;
    }
    copy_contents(retained.contents, old_leaf, new_leaf)?;
    let ids = own_commits.select_inherited(new_leaf.node.store())?;
    new_leaf.wait_until_durable(new_leaf.node.begin_request(Request::InheritCommits { ids }))?;
    Ok((describe_lost_commits(&lost_ids, &retained.uses), unpushed))
}

/// Stages the contents `references` in `new_leaf`. They bypass its outbox, since its token may be read-only.
fn copy_contents(
    mut references: Vec<Reference>,
    old_leaf: &Leaf,
    new_leaf: &Leaf,
) -> ApiResult<()> {
    let new_store = new_leaf.node.store();
    let read_old_artifact = |reference| match old_leaf.node.store().read_artifact(reference) {
        Err(StoreError::Damaged(_)) if old_leaf.has_lost_frame() => Ok(None),
        result => result,
    };
    while let Some(reference) = references.pop() {
        if let Some(artifact) = new_store.read_artifact(reference)? {
            references.extend(artifact.references());
        } else if let Some(artifact) = read_old_artifact(reference)? {
            references.extend(artifact.references());
            let records = new_store.verify_records(&[Record::from_artifact(&artifact)])?;
            let request = Request::InheritContents { records };
            new_leaf.wait_until_durable(new_leaf.node.begin_request(request))?;
        }
    }
    Ok(())
}

/// Whether the leaf of `store` got the manifest `id` before the hubs may have been restored from a backup.
fn is_from_earlier_epoch(store: &Store, id: Id) -> ApiResult<bool> {
    let info = store.get_manifest_info(id)?;
    Ok(info.is_some_and(|info| EpochBoundary::load(store).is_from_earlier_epoch(&info)))
}

/// Returns the clone's rule and then the widenings. A revision of the clone that the hubs may have lost becomes a
/// widening, which can be left out, if the clone has branches too.
fn list_scope_rules(store: &Store) -> ApiResult<Vec<Scope>> {
    let mut rules = read_scope_rules(store)?.unwrap_or_default();
    if let Some(first) = rules.first_mut()
        && !first.branches.is_empty()
        && let Some(&id) = first.revisions.first()
        && is_from_earlier_epoch(store, id)?
    {
        let revision_rule = Scope {
            branches: Vec::new(),
            depth: first.depth,
            revisions: std::mem::take(&mut first.revisions),
        };
        rules.insert(1, revision_rule);
    }
    Ok(rules)
}

/// Makes `error` final if it is about the revision that the leaf was cloned at, and restored hubs have lost that.
fn explain_lost_revision(error: ApiError, old_store: &Store) -> ApiResult<ApiError> {
    let rules = read_scope_rules(old_store)?.unwrap_or_default();
    if error.code == ErrorCode::UnknownId
        && let Some(&id) = rules.first().and_then(|rule| rule.revisions.first())
        && is_from_earlier_epoch(old_store, id)?
    {
        let message = format!(
            "this leaf was cloned at {id}, which the hubs no longer show, so the old store is kept"
        );
        return Ok(ApiError::new(ErrorCode::HistoryMissing, message)
            .with_hint("push this leaf's commits, and replace it with a new clone")
            .with_detail("id", id));
    }
    Ok(error)
}

/// Adds `rule` to the scope of `new_leaf`, without the revisions that restored hubs have lost.
fn repeat_widening(
    new_leaf: &Leaf,
    old_store: &Store,
    mut rule: Scope,
    context: &Context,
) -> ApiResult<()> {
    for id in std::mem::take(&mut rule.revisions) {
        if is_from_earlier_epoch(old_store, id)? && !new_leaf.node.store().is_visible(id)? {
            let revision_rule = Scope {
                branches: Vec::new(),
                depth: rule.depth,
                revisions: vec![id],
            };
            match new_leaf.widen_scope(revision_rule, context) {
                Err(error) if error.code == ErrorCode::UnknownId => continue,
                result => result?,
            }
        }
        rule.revisions.push(id);
    }
    if rule.branches.is_empty() && rule.revisions.is_empty() {
        return Ok(());
    }
    new_leaf.widen_scope(rule, context)
}

/// Waits until `new_leaf` shows the manifest `id`. The error is final if the hubs have lost it.
fn fetch_retained_manifest(
    new_leaf: &Leaf,
    old_leaf: &Leaf,
    id: Id,
    context: &Context,
) -> ApiResult<()> {
    let Err(error) = new_leaf.wait_until_visible(id, context) else {
        return Ok(());
    };
    let old_store = old_leaf.node.store();
    let may_be_lost =
        list_unresolvable_commits(old_store).contains(&id) || is_from_earlier_epoch(old_store, id)?;
    let status = new_leaf.node.get_status()?;
    if !may_be_lost
        || error.code != ErrorCode::Timeout
        || status.state != NodeState::Serving
        || new_leaf
            .node
            .store()
            .get_presence(Reference::manifest(id))?
            != Presence::Absent
    {
        return Err(error);
    }
    // The fetch may only have been slow.
    let config = build_leaf_query_config(new_leaf)?;
    let is_absent_on_hub = status.hub.is_some_and(|name| {
        HubClient::connect(&config, &name, HUB_TIMEOUT)
            .and_then(|client| client.resolve_revision(&id.to_string()))
            .is_err_and(|error| matches!(error.code, ErrorCode::UnknownId | ErrorCode::NotVisible))
    });
    if !is_absent_on_hub {
        return Err(error);
    }
    let message = format!(
        "a working tree needs {id}, which the hubs no longer show, so the old store is kept"
    );
    Err(ApiError::new(ErrorCode::HistoryMissing, message)
        .with_hint("in that tree, check out a commit that the hubs have; `weir worktree list` shows each tree's commit")
        .with_detail("id", id))
}

/// Whether `new_store` shows every manifest that `old_leaf` showed up to `last_ordinal`, apart from those in other tokens'
/// outboxes.
fn has_every_manifest(new_store: &Store, old_leaf: &Leaf, last_ordinal: u64) -> ApiResult<bool> {
    let old_store = old_leaf.node.store();
    const PAGE_SIZE: usize = 4096;
    let mut end = last_ordinal + 1;
    while end > 1 {
        for info in old_store.list_timeline_before(end, PAGE_SIZE)? {
            if !new_store.is_visible(info.id)? && !old_leaf.is_withheld(info.id) {
                return Ok(false);
            }
        }
        end = end.saturating_sub(PAGE_SIZE as u64);
    }
    Ok(true)
}

/// Pulls, and fails unless `new_leaf` has then reached the tips and the feed of `old_leaf`.
fn pull_until_current(new_leaf: &Leaf, old_leaf: &Leaf, context: &Context) -> ApiResult<()> {
    let old_records = list_branch_records(old_leaf.node.store())?;
    let old_visible_count = old_leaf.node.store().get_visible_count();
    let old_vector = old_leaf.node.store().get_vector();
    new_leaf.pull(context, || Ok(()))?;
    let store = new_leaf.node.store();
    // Hubs that were restored from a backup get the later manifests back, but in other batches.
    let mut is_current = store.get_vector().includes(&old_vector)
        || has_every_manifest(store, old_leaf, old_visible_count)?;
    if !is_current && !store.is_scoped() {
        push_lost_manifests(new_leaf, old_leaf, old_visible_count, context)?;
        is_current = has_every_manifest(store, old_leaf, old_visible_count)?;
    }
    // An interrupted reclone may have copied manifests, and not pushed them.
    if !list_unpushed_manifests(new_leaf)?.is_empty() {
        new_leaf.push(context)?;
    }
    for old in old_records {
        if new_leaf.is_followed(&old.branch)? {
            // Restored hubs have no record of a protection that they lost, and the leaf has ended it by itself.
            is_current &= match read_branch_record(store, &old.branch)? {
                Some(new) => new.position >= old.position,
                None => old.state == BranchState::Unprotected,
            };
        }
    }
    if is_current {
        return Ok(());
    }
    Err(create_lag_error().with_hint("run the command again"))
}

/// What the new store must hold, whatever its scope.
#[derive(Default)]
struct RetainedSet {
    /// The manifests with their ordinals in the old store, so that parents come first.
    manifests: BTreeSet<(u64, Id)>,
    /// The results of pending merges, which `restore` reads, and the files that mounted trees have no copy of.
    contents: Vec<Reference>,
    /// The root, the checked-out manifest and the merge's parents of each tree with a pending merge.
    merges: Vec<(PathBuf, Option<Id>, Vec<Id>)>,
    /// The commits that each tree is at, is merging or has yet to land.
    uses: BTreeSet<CommitUse>,
}

impl RetainedSet {
    fn collect(leaf: &Leaf, context: &Context) -> ApiResult<Self> {
        let mut retained = RetainedSet::default();
        let unresolvable_ids = list_unresolvable_commits(leaf.node.store());
        let mut ids = list_unpushed_manifests(leaf)?;
        ids.retain(|id| !unresolvable_ids.contains(id));
        let mut roots = TreeRegistry::new(&leaf.directory).list_roots()?;
        roots.extend(leaf.directory.parent().map(Path::to_owned));
        for root in &roots {
            ids.extend(retained.add_tree(leaf, root, context)?);
        }
        for tree in leaf.sandboxes.list() {
            tree.mount_private_view()?;
            let context = &context.for_host_command(&tree.root);
            ids.extend(tree.run_confined(|leaf| retained.add_tree(leaf, &tree.root, context))?);
        }
        for id in ids {
            if let Some(info) = leaf.node.store().get_manifest_info(id)? {
                retained.manifests.insert((info.ordinal, id));
            } else if leaf.has_lost_frame() {
                retained.manifests.insert((UNKNOWN_ORDINAL, id));
            }
        }
        Ok(retained)
    }

    /// Adds what the tree at `root` needs, apart from its manifests, which it returns.
    fn add_tree(&mut self, leaf: &Leaf, root: &Path, context: &Context) -> ApiResult<Vec<Id>> {
        let unresolvable_ids = leaf.list_unresolvable_commits()?;
        let mut ids = Vec::new();
        let session = Session::new(leaf, root);
        let state = read_tree_state(&session, context)?;
        let mut used_ids = Vec::from_iter(state.id);
        if let Some(id) = state.id
            && !leaf.is_protected(&state.branch, context)?
        {
            ids.extend(list_task_commits(leaf, id, &state.branch)?);
        }
        if is_mounted_tree(root)? {
            self.contents.extend(list_mounted_contents(&session)?);
        }
        if let Some(merge) = state.merge {
            self.contents.extend(merge.list_contents());
            used_ids.extend(&merge.parents);
            self.merges.push((root.to_owned(), state.id, merge.parents));
        }
        let commits = session.load_saved_state()?.commits.into_iter();
        // git may return to a commit that is not pending.
        let commits = commits.filter(|(status, _)| *status != CommitStatus::Provisional);
        let commits = commits
            .map(|(_, commit)| commit)
            .chain(list_imports(&session)?);
        used_ids.extend(
            commits
                .map(|commit| commit.id)
                .filter(|id| !unresolvable_ids.contains(id)),
        );
        self.uses.extend(used_ids.iter().map(|&id| CommitUse {
            id,
            is_checked_out: state.id == Some(id),
            root: root.to_owned(),
        }));
        ids.extend(used_ids);
        Ok(ids)
    }
}

/// Returns the stored contents that the session's mounted tree has no copy of.
fn list_mounted_contents(session: &Session) -> ApiResult<Vec<Reference>> {
    let leaf = session.leaf;
    let tree_context = weir_worktree::TreeContext::new(leaf.queries.history(), &session.sink);
    let tree = leaf.trees.open_tree(session.tree_root);
    match tree.and_then(|tree| Ok(tree.list_referenced_contents(tree_context)?)) {
        // The tree's commit is lost. Those of its files that survive are in the latest writes.
        Err(error) if is_caused_by_loss(&error, leaf) => {
            let references = list_latest_writes(leaf)?.into_iter().flatten();
            Ok(references
                .filter(|reference| reference.kind != Kind::Manifest)
                .collect())
        }
        result => result,
    }
}

/// Returns the manifests of [`list_latest_writes`].
pub(crate) fn list_unpushed_manifests(leaf: &Leaf) -> ApiResult<Vec<Id>> {
    let references = list_latest_writes(leaf)?.into_iter().flatten();
    let manifests = references.filter(|reference| reference.kind == Kind::Manifest);
    Ok(manifests.map(|reference| reference.id).collect())
}

/// Returns the artifacts of each of the latest writes, as many as are unacknowledged. An earlier write that is stuck makes
/// this include an acknowledged one.
pub(crate) fn list_latest_writes(leaf: &Leaf) -> ApiResult<Vec<Vec<Reference>>> {
    let store = leaf.node.store();
    let write_count = leaf.node.get_status()?.unacknowledged_count;
    let origin = leaf.node.get_identity().get_origin();
    let last_sequence = store.get_durable_sequence(origin);
    let mut writes = Vec::new();
    for sequence in last_sequence.saturating_sub(write_count) + 1..=last_sequence {
        let batch = match store.read_batch(origin, sequence) {
            Err(StoreError::Damaged(_) | StoreError::UnreadableBatch { .. })
                if leaf.has_lost_frame() =>
            {
                None
            }
            result => result?,
        };
        if let Some(batch) = batch {
            let records = parse_records(batch.body)?.into_iter();
            writes.push(Vec::from_iter(
                records.map(|Record { kind, id, .. }| Reference { kind, id }),
            ));
        }
    }
    Ok(writes)
}

/// Returns the nearest ancestors of `head_id` on `branch`, and their parents.
fn list_task_commits(leaf: &Leaf, head_id: Id, branch: &str) -> ApiResult<Vec<Id>> {
    let mut ids = vec![head_id];
    for index in 0..MAX_TASK_COMMIT_COUNT {
        let Some(&id) = ids.get(index) else {
            break;
        };
        if let Some(mut info) = leaf.node.store().get_manifest_info(id)?
            && info.branch == branch
        {
            info.parents.retain(|parent| !ids.contains(parent));
            ids.extend(info.parents);
        }
    }
    Ok(ids)
}

/// The old store holds the hubs that the leaf has learned, and the configured ones may all be gone.
fn save_learned_hubs(leaf: &Leaf) -> ApiResult<()> {
    let path = leaf.directory.join(LEAF_CONFIG_FILE);
    let config = ClientConfig::load(&path)?;
    let hubs = leaf.node.get_config().hubs;
    if config.hubs != hubs {
        ClientConfig { hubs, ..config }.save(&path)?;
    }
    Ok(())
}

fn remove_directory(path: &Path) -> ApiResult<()> {
    allow_absence(fs::remove_dir_all(path)).with_path(path)?;
    Ok(())
}

fn measure_disk_usage(directory: &Path) -> io::Result<u64> {
    const BLOCK_BYTES: u64 = 512;
    let mut byte_count = 0;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        byte_count += metadata.blocks() * BLOCK_BYTES;
        if metadata.is_dir() {
            byte_count += measure_disk_usage(&entry.path())?;
        }
    }
    Ok(byte_count)
}
