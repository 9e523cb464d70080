//! Accounts for the writes of the sandboxes, present and removed, in the commands that speak for the whole leaf.
//!
//! The leaf asks its hub about their commits under its own token. It sends them only under their trees' tokens, or one
//! that the host gives for them (I16).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use weir_format::{Id, Reference};
use weir_node::LeafHandle;
use weir_protocol::{Action, Token};
use weir_sync::{Identity, Request, Response, list_sandbox_commits};

use super::Leaf;
use super::exchange::is_caused_by_exchange;
use crate::operations::worktree::check_token_verdict;
use crate::text::{escape_text, format_count};
use crate::{ApiError, ApiResult, Context, DEFAULT_TIMEOUT, ErrorCode};

/// How long a commit that two other hubs have acknowledged may take to reach the leaf's hub.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(2);
const REPLICATION_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long `status` waits for the hub's answer about the sandboxes' commits.
const STATUS_QUERY_TIMEOUT: Duration = Duration::from_millis(500);

/// The outcome of pushing every sandbox's writes.
#[derive(Default)]
pub(crate) struct SandboxPush {
    /// The hubs that hold the last write that it waited for.
    pub acknowledged_by: Vec<String>,
    failures: BTreeMap<Identity, FailedOutbox>,
    /// The commits that the hubs have lost, and whose tokens have been deleted with their trees.
    orphaned_ids: BTreeSet<Id>,
    /// The commits of present trees that no hub shows, and that their outboxes have dropped since the hubs lack their history.
    unresolvable_ids: BTreeMap<Identity, BTreeSet<Id>>,
}

struct FailedOutbox {
    node: LeafHandle,
    error: ApiError,
    /// Its commits that the hub lacks.
    ids: BTreeSet<Id>,
}

/// Returns the durable commits of the identity of `node` that the hubs have not acknowledged.
pub(crate) fn list_unacknowledged_commits(node: &LeafHandle) -> ApiResult<Vec<Id>> {
    request_commits(node, Request::ListUnacknowledgedCommits)
}

fn request_commits(node: &LeafHandle, request: Request) -> ApiResult<Vec<Id>> {
    match node.begin_request(request).wait(DEFAULT_TIMEOUT)? {
        Response::Commits(ids) => Ok(ids),
        response => unreachable!("a request for commits was answered with {response:?}"),
    }
}

fn count_unacknowledged_writes(node: &LeafHandle) -> u64 {
    (node.get_identity_status()).map_or(0, |status| status.unacknowledged_count)
}

impl Leaf {
    /// Returns how many writes of the sandboxes are known to be on no hub, or 0 in a sandbox.
    pub(crate) fn count_unpushed_sandbox_writes(&self, context: &Context) -> ApiResult<u64> {
        if self.is_sandboxed() {
            return Ok(0);
        }
        let mut absent_ids = self.find_absent_sandbox_commits(context)?;
        let (mut count, mut outbox_ids) = (0, BTreeSet::new());
        for node in self.node.list_identities() {
            let status = node.get_identity_status().unwrap_or_default();
            if let (1.., Some(absent_ids)) = (status.unacknowledged_count, &absent_ids) {
                // The identity may have been removed since it was listed.
                let ids = list_unacknowledged_commits(&node).unwrap_or_default();
                let is_stored = !ids.is_empty() && !ids.iter().any(|id| absent_ids.contains(id));
                outbox_ids.extend(ids);
                // A refused token never gets the acknowledgement again that a kill has lost.
                if is_stored && status.refusal.is_some() {
                    continue;
                }
            }
            count += status.unacknowledged_count;
        }
        let lost_count = &self.sandboxes.lost_commit_count;
        if let Some(absent_ids) = &mut absent_ids {
            absent_ids.retain(|id| !outbox_ids.contains(id));
            lost_count.store(absent_ids.len() as u64, Ordering::Relaxed);
        }
        Ok(count + lost_count.load(Ordering::Relaxed))
    }

    /// Returns the sandboxes' commits that the leaf's hub lacks, or `None` unless that answers at once. The node asks
    /// about each commit once for each connection.
    fn find_absent_sandbox_commits(&self, context: &Context) -> ApiResult<Option<BTreeSet<Id>>> {
        if self.node.get_status()?.hub.is_none() {
            return Ok(None);
        }
        let context = &context.restart(Some(STATUS_QUERY_TIMEOUT.min(context.get_timeout())));
        let find_absent_ids = || {
            let commits = list_sandbox_commits(self.node.store())?;
            self.find_absent_manifests(commits.iter().map(|commit| commit.id).collect(), context)
        };
        Ok(find_absent_ids().ok())
    }

    /// Returns those of the manifests `ids` that this leaf shows, and its hub does not.
    pub(crate) fn find_absent_manifests(
        &self,
        ids: Vec<Id>,
        context: &Context,
    ) -> ApiResult<BTreeSet<Id>> {
        let mut absent_ids = BTreeSet::new();
        if ids.is_empty() {
            return Ok(absent_ids);
        }
        let Response::Commits(ids) =
            self.run_request(Request::FindAbsentManifests { ids }, context)?
        else {
            unreachable!("the request is answered with commits");
        };
        for id in ids {
            if self.node.store().is_visible(id)? {
                absent_ids.insert(id);
            }
        }
        Ok(absent_ids)
    }

    /// Waits until the hubs hold each write of the sandboxes that its own token can send. Does nothing in a sandbox.
    pub(crate) fn push_sandbox_writes(&self, context: &Context) -> ApiResult<SandboxPush> {
        let mut push = SandboxPush::default();
        if self.is_sandboxed() {
            return Ok(push);
        }
        let mut commits = list_sandbox_commits(self.node.store())?;
        let nodes = self.node.list_identities();
        let busy_nodes = nodes
            .iter()
            .filter(|node| count_unacknowledged_writes(node) > 0);
        let mut pushed_identities = BTreeSet::from_iter(busy_nodes.map(LeafHandle::get_identity));
        self.push_outboxes(&nodes, &pushed_identities, &mut push, context)?;

        let ids = commits.iter().map(|commit| commit.id).collect();
        let mut absent_ids = self.find_absent_manifests(ids, context)?;
        commits.retain(|commit| absent_ids.contains(&commit.id));
        // An outbox that is asked to push first sends again what the hubs have lost.
        let owners = commits.iter().filter_map(|commit| commit.owner);
        let owners = BTreeSet::from_iter(owners.filter(|owner| !pushed_identities.contains(owner)));
        self.push_outboxes(&nodes, &owners, &mut push, context)?;
        pushed_identities.extend(owners);
        pushed_identities.retain(|identity| !push.failures.contains_key(identity));
        // A tree that was removed meanwhile has pushed nothing.
        let live_identities = self.node.list_identities();
        pushed_identities.retain(|&identity| {
            live_identities
                .iter()
                .any(|node| node.get_identity() == identity)
        });
        // An outbox that has dropped a commit as unresolvable reports success without it.
        for node in &live_identities {
            if pushed_identities.contains(&node.get_identity()) {
                let dropped_ids = match request_commits(node, Request::ListUnresolvableCommits) {
                    // The identity has been removed since it was listed.
                    Err(error) if error.code == ErrorCode::InvalidInput => continue,
                    result => result?,
                };
                if dropped_ids.iter().any(|id| absent_ids.contains(id)) {
                    pushed_identities.remove(&node.get_identity());
                }
            }
        }
        commits.retain(|commit| {
            !commit
                .owner
                .is_some_and(|owner| pushed_identities.contains(&owner))
        });
        absent_ids = commits.iter().map(|commit| commit.id).collect();

        let mut outbox_ids = BTreeSet::new();
        let mut failures = std::mem::take(&mut push.failures);
        for failure in failures.values_mut() {
            failure
                .ids
                .extend(list_unacknowledged_commits(&failure.node)?);
            outbox_ids.extend(&failure.ids);
        }
        let deadline = Instant::now() + REPLICATION_TIMEOUT.min(context.get_timeout());
        while !absent_ids.is_subset(&outbox_ids) && Instant::now() < deadline {
            std::thread::sleep(REPLICATION_POLL_INTERVAL);
            absent_ids = self.find_absent_manifests(Vec::from_iter(absent_ids), context)?;
        }
        commits.retain(|commit| absent_ids.contains(&commit.id));
        for (identity, mut failure) in failures {
            let has_only_content =
                failure.ids.is_empty() && count_unacknowledged_writes(&failure.node) > 0;
            // The hubs may have stored a commit just before they began to refuse its token.
            let own_commits = commits.extract_if(.., |commit| commit.owner == Some(identity));
            failure.ids = own_commits.map(|commit| commit.id).collect();
            if has_only_content || !failure.ids.is_empty() {
                push.failures.insert(identity, failure);
            }
        }
        for commit in commits {
            match (commit.owner).filter(|&owner| self.sandboxes.find_by_identity(owner).is_some()) {
                Some(owner) => (push.unresolvable_ids.entry(owner).or_default()).insert(commit.id),
                None => push.orphaned_ids.insert(commit.id),
            };
        }
        let lost_count = absent_ids.difference(&outbox_ids).count() as u64;
        (self.sandboxes.lost_commit_count).store(lost_count, Ordering::Relaxed);
        Ok(push)
    }

    /// Waits for the outboxes of those `nodes` that have one of `identities`, and records in `push` which are refused.
    fn push_outboxes(
        &self,
        nodes: &[LeafHandle],
        identities: &BTreeSet<Identity>,
        push: &mut SandboxPush,
        context: &Context,
    ) -> ApiResult<()> {
        let nodes = nodes
            .iter()
            .filter(|node| identities.contains(&node.get_identity()));
        let requests = nodes.map(|node| (node, node.begin_request(Request::WaitUntilAcknowledged)));
        for (node, request) in Vec::from_iter(requests) {
            match self.finish_request(request, context) {
                Ok(response) => push.acknowledged_by = response.into_hubs(),
                // Only an identity with an empty outbox is removed.
                Err(error)
                    if error.code == ErrorCode::InvalidInput
                        && count_unacknowledged_writes(node) == 0 => {}
                Err(error) if is_caused_by_exchange(&error) => return Err(error),
                Err(error) if error.retryable => {
                    let owner = self.describe_owner(node.get_identity());
                    let message =
                        format!("the writes of {owner} are not acknowledged yet: {error}");
                    return Err(ApiError::new(ErrorCode::OutcomeUnknown, message)
                        .with_hint(
                            "the commits are safe on this leaf; run `weir push` to keep waiting",
                        )
                        .with_detail("unpushed", list_unacknowledged_commits(node)?));
                }
                Err(error) => {
                    let (node, ids) = (node.clone(), BTreeSet::new());
                    push.failures
                        .insert(node.get_identity(), FailedOutbox { node, error, ids });
                }
            }
        }
        Ok(())
    }

    fn describe_owner(&self, identity: Identity) -> String {
        match self.sandboxes.find_by_identity(identity) {
            Some(tree) => tree.directory.display().to_string(),
            None => "a removed tree".to_owned(),
        }
    }
}

impl SandboxPush {
    /// Fails, and names them, if any writes are on no hub.
    pub(crate) fn require_success(&self, leaf: &Leaf) -> ApiResult<()> {
        const MAX_NAMED_COUNT: usize = 8;
        let format_ids = |ids: &BTreeSet<Id>| {
            let names = ids
                .iter()
                .take(MAX_NAMED_COUNT)
                .map(|id| format!("{id:.12}"));
            match ids.len() {
                0 => "file content".to_owned(),
                1..=MAX_NAMED_COUNT => Vec::from_iter(names).join(", "),
                count => format!(
                    "{} and {} more",
                    Vec::from_iter(names).join(", "),
                    count - MAX_NAMED_COUNT
                ),
            }
        };
        let (mut causes, mut ids) = (Vec::new(), self.orphaned_ids.clone());
        let (mut has_live_tree, mut has_removed_tree) = (false, !ids.is_empty());
        if has_removed_tree {
            causes.push(format!(
                "{} of removed trees (the hubs have lost them)",
                format_ids(&ids)
            ));
        }
        for (&identity, failure) in &self.failures {
            let is_live = leaf.sandboxes.find_by_identity(identity).is_some();
            has_live_tree |= is_live;
            has_removed_tree |= !is_live;
            let owner = leaf.describe_owner(identity);
            causes.push(format!(
                "{} of {owner} ({})",
                format_ids(&failure.ids),
                failure.error
            ));
            ids.extend(&failure.ids);
        }
        for (&identity, unresolvable_ids) in &self.unresolvable_ids {
            causes.push(format!(
                "{} of {} (the hubs have lost their history)",
                format_ids(unresolvable_ids),
                leaf.describe_owner(identity)
            ));
            ids.extend(unresolvable_ids);
        }
        let has_unresolvable_commit = !self.unresolvable_ids.is_empty();
        if causes.is_empty() {
            return Ok(());
        } else if causes.len() > MAX_NAMED_COUNT {
            let other_count = causes.split_off(MAX_NAMED_COUNT).len();
            causes.push(format!(
                "those of {}",
                format_count(other_count, "other tree")
            ));
        }
        let hints = [
            has_live_tree.then_some("give a tree another token with `weir worktree set-token DIR --token-file FILE`"),
            has_unresolvable_commit.then_some("run `weir push` in a leaf that has the lost history, or remove the tree with `weir worktree remove DIR`"),
            (has_removed_tree || has_unresolvable_commit).then_some(
                "send the commits of removed trees with `weir push --token-file FILE [ID]...`, or delete them with `weir reclone --discard-removed`",
            ),
        ];
        let message = format!(
            "no hub has these writes of sandboxes: {}",
            causes.join("; ")
        );
        Err(
            ApiError::new(ErrorCode::InvalidState, escape_text(&message))
                .with_hint(Vec::from_iter(hints.into_iter().flatten()).join("; "))
                .with_detail("unpushed", ids),
        )
    }

    /// Makes `secret` the token of those unsent writes of removed trees that it may push. Unless `selected_ids` is empty,
    /// it takes only those commits, with the other writes of their outboxes.
    pub(crate) fn assign_token(
        &self,
        secret: &str,
        selected_ids: &BTreeSet<Id>,
        leaf: &Leaf,
    ) -> ApiResult<()> {
        let claims = Token::read_claims(secret);
        let is_allowed = |id: &Id| {
            let manifest = leaf.queries.history().read_manifest(*id);
            let action = manifest
                .as_ref()
                .map(|manifest| Action::from_header(manifest.header()));
            (claims.as_ref())
                .is_none_or(|token| action.is_ok_and(|action| token.authorize(action).is_ok()))
        };
        for (&identity, FailedOutbox { node, ids, .. }) in &self.failures {
            if leaf.sandboxes.find_by_identity(identity).is_none()
                && (selected_ids.is_empty() || !ids.is_disjoint(selected_ids))
                && ids.iter().all(is_allowed)
            {
                replace_checked_token(node, secret)?;
            }
        }
        let ids = self
            .orphaned_ids
            .iter()
            .filter(|id| selected_ids.is_empty() || selected_ids.contains(id));
        let ids = Vec::from_iter(ids.filter(|id| is_allowed(id)));
        if ids.is_empty() {
            return Ok(());
        }
        let node = leaf.node.add_identity(secret)?;
        let write_manifests = || {
            check_token_verdict(node.begin_request(Request::Connect))?;
            // The hub fetches from this leaf what they reference.
            let mut writes = Vec::new();
            for &id in ids {
                let records = node.store().read_whole_record(Reference::manifest(id))?;
                writes.push(node.begin_write(records.as_slice())?);
            }
            writes
                .into_iter()
                .try_for_each(|write| leaf.wait_until_durable(write))
        };
        let result = write_manifests();
        leaf.sandboxes.retire_identity(node);
        result
    }
}

/// Gives the identity of `node` the token `secret`, unless the hubs refuse that.
pub(crate) fn replace_checked_token(node: &LeafHandle, secret: &str) -> ApiResult<()> {
    let previous_secret = node.replace_token(secret)?;
    let result = check_token_verdict(node.begin_request(Request::Connect));
    if result.is_err() {
        node.replace_token(&previous_secret)?;
    }
    result
}
