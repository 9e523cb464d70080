//! Brings a new store up to date with the old one.

use std::collections::{BTreeSet, HashMap};

use weir_format::{Id, Reference};
use weir_protocol::BranchState;
use weir_store::{Presence, Store};
use weir_sync::{
    NodeState, Request, SandboxCommit, Scope, list_branch_records, list_sandbox_commits,
    list_unresolvable_commits, read_branch_record,
};

use super::RecloneCause;
use super::damaged_leaf::{
    LostCommit, describe_lost_commits, is_commit_lost, push_surviving_writes,
};
use super::local_copy::{copy_contents, list_recent_manifests};
use super::lost_manifests::{create_lag_error, push_lost_manifests};
use super::own_commits::{OwnCommits, select_inherited, select_inherited_sandbox_commits};
use super::retained::{RetainedSet, UNKNOWN_ORDINAL, list_unpushed_manifests};
use super::scope_rules::{is_from_earlier_epoch, list_scope_rules, repeat_widening};
use super::unpushed_writes::UnpushedWrites;
use crate::history::fetch::fetch_merge_history;
use crate::history::hub_queries::{HUB_TIMEOUT, build_leaf_query_config};
use crate::{ApiError, ApiResult, Context, ErrorCode, HubClient, Leaf, Queries, Session};

/// What the earlier runs have done, so that the last one, for which commands wait, repeats none of it.
pub(super) struct CatchUp {
    cause: RecloneCause,
    own_commits: OwnCommits,
    /// What the new store remembers of the leaf's own commits and of the sandboxes', once this reclone has written that.
    inherited: Option<(Vec<Id>, Vec<SandboxCommit>)>,
    repeated_rules: Vec<Scope>,
    /// For each sandboxed tree, how many commands it had finished when the new store got what it needs.
    command_counts: HashMap<String, u64>,
    /// As of the last run, the commits that a lost frame has destroyed, and the writes that are yet to be copied.
    pub lost_commits: Vec<LostCommit>,
    pub unpushed: UnpushedWrites,
    /// What the earlier runs have left out since it was in `unpushed`. The hubs may have acknowledged it since.
    postponed: RetainedSet,
}

impl CatchUp {
    pub(super) fn new(old_leaf: &Leaf, cause: RecloneCause) -> Self {
        Self {
            cause,
            own_commits: OwnCommits::load(old_leaf.node.store()),
            inherited: None,
            repeated_rules: Vec::new(),
            command_counts: HashMap::new(),
            lost_commits: Vec::new(),
            unpushed: UnpushedWrites::default(),
            postponed: RetainedSet::default(),
        }
    }

    /// Returns once `new_leaf` durably holds all that must survive `old_leaf`, apart from [`Self::unpushed`]. Acknowledged
    /// commits pass through the hubs, so the new outbox gets only their ids.
    pub(super) fn run(
        &mut self,
        new_leaf: &Leaf,
        old_leaf: &Leaf,
        context: &Context,
    ) -> ApiResult<()> {
        let (old_store, new_store) = (old_leaf.node.store(), new_leaf.node.store());
        let mut command_counts = self.command_counts.clone();
        if old_leaf.has_lost_frame() {
            // The report of the lost commits needs every tree.
            command_counts.clear();
        }
        // Only the first run syncs, since commands wait for the last one.
        let syncs_trees = self.inherited.is_none() && self.cause != RecloneCause::Growth;
        let mut retained =
            RetainedSet::collect(old_leaf, &mut command_counts, syncs_trees, context)?;
        retained.manifests.extend(&self.postponed.manifests);
        retained.merges.extend_from_slice(&self.postponed.merges);
        let is_own_outbox_copied = self.cause == RecloneCause::Growth && !old_leaf.has_lost_frame();
        if !is_own_outbox_copied {
            push_surviving_writes(old_leaf, context).map_err(|error| {
                error.with_context("the old store is kept until its commits are on the hubs")
            })?;
        }
        let is_discarded = |owner: Option<_>| {
            self.cause == RecloneCause::Discard
                && owner
                    .is_none_or(|identity| old_leaf.sandboxes.find_by_identity(identity).is_none())
        };
        let mut unpushed = UnpushedWrites::collect(
            old_leaf,
            is_own_outbox_copied,
            |identity| is_discarded(Some(identity)),
            context,
        )?;
        let mut sandbox_commits = list_sandbox_commits(old_store)?;
        sandbox_commits.retain(|commit| !unpushed.contains(commit.id));
        let discarded_commits =
            Vec::from_iter(sandbox_commits.extract_if(.., |commit| is_discarded(commit.owner)));
        unpushed.add_lost_manifests(&sandbox_commits, &discarded_commits, old_leaf, context)?;
        let damaged_ids = unpushed.discard_damaged_manifests(old_leaf, new_leaf, context)?;
        if !old_store.is_scoped() {
            // A later reclone must not push those that the new store shows under the leaf's token.
            let commits = discarded_commits.iter();
            sandbox_commits.extend(commits.map(|commit| SandboxCommit {
                id: commit.id,
                owner: None,
            }));
        }
        for rule in list_scope_rules(old_leaf)?.into_iter().skip(1) {
            if !self.repeated_rules.contains(&rule) {
                repeat_widening(new_leaf, old_store, rule.clone(), context)?;
                self.repeated_rules.push(rule);
            }
        }
        self.own_commits.read_new_writes(old_store)?;
        if old_leaf.has_lost_frame() {
            let sandbox_ids = sandbox_commits.iter().map(|commit| &commit.id);
            for &id in self.own_commits.get_ids().iter().chain(sandbox_ids) {
                if !old_store.is_visible(id)? {
                    retained.manifests.insert((UNKNOWN_ORDINAL, id));
                }
            }
        }
        let mut ids = unpushed.list_required_manifests(old_leaf)?;
        if self.cause == RecloneCause::Growth {
            ids.extend(list_recent_manifests(old_leaf, new_store)?);
        }
        for id in ids {
            if let Some(info) = old_store.get_manifest_info(id)? {
                retained.manifests.insert((info.ordinal, id));
            }
        }
        let is_unpushed = |id: &Id| unpushed.contains(*id);
        let postponed = RetainedSet {
            manifests: (retained.manifests.extract_if(.., |(_, id)| is_unpushed(id))).collect(),
            merges: (retained.merges)
                .extract_if(.., |(_, base, parents)| {
                    parents.iter().chain(&*base).any(is_unpushed)
                })
                .collect(),
            ..RetainedSet::default()
        };
        pull_until_current(new_leaf, old_leaf, &unpushed, context)?;
        let mut lost_ids = fetch_retained_manifests(&retained, new_leaf, old_leaf, context)?;
        lost_ids.extend(damaged_ids);
        for (root, base, parents) in retained.merges {
            if !parents.iter().chain(&base).any(|id| lost_ids.contains(id)) {
                fetch_merge_history(&parents, base, &Session::new(new_leaf, &root), context)?;
            }
        }
        copy_contents(retained.contents, old_leaf, new_leaf, context)?;
        let mut ids = select_inherited(self.own_commits.get_ids(), new_store)?;
        ids.retain(|&id| !unpushed.is_in_outbox(id));
        let sandbox_commits = select_inherited_sandbox_commits(
            &sandbox_commits,
            |id| unpushed.contains(id),
            new_store,
        )?;
        let inherited = Some((ids.clone(), sandbox_commits.clone()));
        let request = match inherited == self.inherited {
            true => Request::Flush,
            false => Request::InheritCommits {
                ids,
                sandbox_commits,
            },
        };
        new_leaf.wait_until_durable(new_leaf.node.begin_request(request))?;
        self.lost_commits = describe_lost_commits(&lost_ids, &retained.uses);
        (self.inherited, self.command_counts) = (inherited, command_counts);
        (self.unpushed, self.postponed) = (unpushed, postponed);
        Ok(())
    }
}

/// Waits until `new_leaf` shows the manifests of `retained`, and returns those that a lost frame has destroyed.
fn fetch_retained_manifests(
    retained: &RetainedSet,
    new_leaf: &Leaf,
    old_leaf: &Leaf,
    context: &Context,
) -> ApiResult<BTreeSet<Id>> {
    let mut lost_ids = BTreeSet::new();
    for &(_, id) in &retained.manifests {
        if old_leaf.has_lost_frame() && is_commit_lost(id, old_leaf, new_leaf, context)? {
            lost_ids.insert(id);
        } else {
            fetch_retained_manifest(new_leaf, old_leaf, id, context)?;
        }
    }
    Ok(lost_ids)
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
/// outboxes and the lost ones of `unpushed`.
fn has_every_manifest(
    new_store: &Store,
    old_leaf: &Leaf,
    last_ordinal: u64,
    unpushed: &UnpushedWrites,
) -> ApiResult<bool> {
    let old_store = old_leaf.node.store();
    const PAGE_SIZE: usize = 4096;
    let mut end = last_ordinal + 1;
    while end > 1 {
        for info in old_store.list_timeline_before(end, PAGE_SIZE)? {
            if !new_store.is_visible(info.id)?
                && !old_leaf.is_withheld(info.id)
                && !unpushed.is_lost(info.id)
            {
                return Ok(false);
            }
        }
        end = end.saturating_sub(PAGE_SIZE as u64);
    }
    Ok(true)
}

/// Pulls, and fails unless `new_leaf` has then reached the tips and the feed of `old_leaf`.
fn pull_until_current(
    new_leaf: &Leaf,
    old_leaf: &Leaf,
    unpushed: &UnpushedWrites,
    context: &Context,
) -> ApiResult<()> {
    let old_records = list_branch_records(old_leaf.node.store())?;
    let old_visible_count = old_leaf.node.store().get_visible_count();
    let old_vector = old_leaf.node.store().get_vector();
    new_leaf.pull(context, || Ok(()))?;
    let store = new_leaf.node.store();
    // Hubs that were restored from a backup get the later manifests back, but in other batches.
    let mut is_current = store.get_vector().includes(&old_vector)
        || has_every_manifest(store, old_leaf, old_visible_count, unpushed)?;
    if !is_current && !store.is_scoped() {
        push_lost_manifests(new_leaf, old_leaf, old_visible_count, unpushed, context)?;
        is_current = has_every_manifest(store, old_leaf, old_visible_count, unpushed)?;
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
