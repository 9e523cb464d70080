//! `revert` and `cherry-pick`.

mod several;

use std::collections::HashSet;
use std::convert::identity;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::{Id, Manifest};
use weir_protocol::BranchRequest;
use weir_sync::Request;
use weir_worktree::{Description, MergeOutcome};

use self::several::{MAX_REVERTED_COUNT, revert_all};
use super::branch::is_ancestor;
use super::commit_and_land::Delivery;
use super::log::read_leaf_page;
use super::merge::{find_pending_outcome, require_commit};
use super::outcome::CommitResult;
use super::{Access, DEFAULT_BRANCH, Operation, check_message};
use crate::context::Context;
use crate::history::fetch::{find_or_fetch_merge_bases, run_with_history};
use crate::history::revision::wait_for_revision;
use crate::leaf::Session;
use crate::tree_state::record::{Attempt, OperationRecord};
use crate::tree_state::repeat::{
    Repeat, ResolvedCommand, classify_repeat, is_repeat_of_landed_attempt, load_outcome,
};
use crate::tree_state::saved::{Durability, PickDescription};
use crate::{ApiError, ApiResult, ErrorCode, LogQuery, PageRequest};

/// Commits the inverse of a revision's changes.
pub type RevertRequest = PickRequest<true>;
/// Commits a revision's changes again, with its author.
pub type CherryPickRequest = PickRequest<false>;

/// A revert or a cherry-pick. A retry takes the revision that the first attempt did, or returns the
/// commit that it made.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PickRequest<const REVERTS: bool> {
    /// The revision whose changes to undo or to apply.
    #[serde(default)]
    pub revision: String,
    /// Revisions that a revert undoes in the same commit, with `revision` or in its place.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revisions: Vec<String>,
    /// The commit message. It has a default.
    pub message: Option<String>,
    /// Whether to wait until two hubs have acknowledged the commit.
    #[serde(default)]
    pub push: bool,
    /// Whether to land the commit, as a [`super::land::LandRequest`] does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub land: bool,
    /// The target of `land`, or else that of the `land` whose conflicts the commit resolves, or else `main`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub into: Option<String>,
}

impl<const REVERTS: bool> Operation for PickRequest<REVERTS> {
    const NAME: &'static str = if REVERTS { "revert" } else { "cherry_pick" };
    type Output = CommitResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn keeps_record(&self) -> bool {
        true
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CommitResult> {
        check_message(self.message.as_deref())?;
        let revisions = self.list_revisions()?;
        session.require_shared_head(context)?;
        let record = &OperationRecord::locate(self, session.tree_root, context);
        let delivery = Delivery {
            push: self.push,
            land: self.land,
            into: self.into.as_deref(),
        };
        let resolve_revisions = || {
            let (mut named_ids, mut seen_ids) = (Vec::new(), HashSet::new());
            for revision in &revisions {
                let id = wait_for_revision(revision, session, context)?.id;
                let id = find_named_commit(id, session, context)?;
                named_ids.extend(seen_ids.insert(id).then_some(id));
            }
            ApiResult::Ok(named_ids)
        };
        let is_repeat = |attempt: &Attempt, ids| {
            let command = ResolvedCommand {
                named_ids: &resolve_revisions()?,
                is_merge: false,
                push: self.push,
                land: self.land,
            };
            is_repeat_of_landed_attempt(record, attempt, ids, command, session, context)
        };
        if let Some(result) =
            delivery.resume_landing(record, is_repeat, identity, session, context)?
        {
            return Ok(result);
        }
        delivery.check_target(None, session, context)?;

        // This comes first, so that if `REV` already means an earlier attempt's commit, that attempt's record exists.
        let named_ids = resolve_revisions()?;
        let start_time = Instant::now();
        if let Some(outcome) = find_pending_outcome(record, false, session, context)?
            && !is_other_pick_pending(record, outcome.id, session)?
        {
            return delivery.finish(
                require_commit(outcome, start_time, delivery)?,
                identity,
                session,
                context,
            );
        }
        let command = ResolvedCommand {
            named_ids: &named_ids,
            is_merge: false,
            push: self.push,
            land: self.land,
        };
        let target_ids = match classify_repeat(record, command, session, context)? {
            Repeat::New => named_ids,
            Repeat::Resume(attempt) => attempt.target_ids,
            Repeat::Finish(attempt, id) => {
                record.record_result(id)?;
                return delivery.finish(
                    load_outcome(&attempt, id, session)?,
                    identity,
                    session,
                    context,
                );
            }
        };
        session.authorize_commit(&session.get_tree_state(context)?.branch)?;
        let outcome = match target_ids[..] {
            [id] => self.pick_commit(id, record, session, context)?,
            _ => revert_all(
                &target_ids,
                self.message.as_deref(),
                record,
                session,
                context,
            )?,
        };
        let commit = require_commit(outcome, start_time, delivery)?;
        record.record_result(commit.id)?;
        session.update_saved_state(Durability::Unsynced, |saved| Ok(saved.pick.take()))?;
        delivery.finish(commit, identity, session, context)
    }
}

impl<const REVERTS: bool> PickRequest<REVERTS> {
    fn list_revisions(&self) -> ApiResult<Vec<&String>> {
        let first = Some(&self.revision).filter(|text| !text.is_empty());
        let revisions = Vec::from_iter(first.into_iter().chain(&self.revisions));
        let max_count = if REVERTS { MAX_REVERTED_COUNT } else { 1 };
        if !(1..=max_count).contains(&revisions.len()) {
            let message = format!(
                "{} takes at least 1 revision and at most {max_count}, not {}",
                Self::NAME,
                revisions.len()
            );
            return Err(ApiError::new(ErrorCode::Usage, message));
        }
        Ok(revisions)
    }

    fn pick_commit(
        &self,
        target_id: Id,
        record: &OperationRecord,
        session: &Session,
        context: &Context,
    ) -> ApiResult<MergeOutcome> {
        let message = self.format_message(target_id, session)?;
        let target = session.leaf.queries.history().read_manifest(target_id)?;
        if REVERTS {
            check_revert_target(&target, session, context)?;
        }
        let author = (!REVERTS).then_some(&target.header().author);
        // With a merge pending the pick fails, and must leave that merge's description alone.
        let state = session.get_tree_state(context)?;
        if let (Some(parent), None) = (state.id, state.merge) {
            let description = PickDescription {
                parent,
                author: author.cloned(),
                message: message.clone(),
                target: Some(target_id),
            };
            session.update_saved_state(Durability::Synced, |saved| {
                Ok(saved.pick.replace(description))
            })?;
        }
        let outcome = record.run_attempt(&[target_id], session, context, |attempt| {
            let description = attempt.describe_commit(&message, context);
            run_with_history(session, context, |tree, tree_context| {
                let Some(author) = author else {
                    return tree.revert(tree_context, target_id, Some(description));
                };
                let description = Description {
                    author,
                    ..description
                };
                tree.cherry_pick(tree_context, target_id, Some(description))
            })
        });
        outcome.map_err(|error| match error.code {
            ErrorCode::NothingToCommit if !REVERTS => ApiError::new(
                error.code,
                format!("the checked-out commit already has the changes of {target_id:.12}"),
            ),
            ErrorCode::NothingToCommit => ApiError::new(
                error.code,
                format!("the checked-out commit has none of the changes of {target_id:.12}"),
            )
            .with_hint("run `weir log` to see whether they are reverted already"),
            _ => error,
        })
    }

    fn format_message(&self, target_id: Id, session: &Session) -> ApiResult<String> {
        let target = session.leaf.queries.history().read_manifest(target_id)?;
        let original = target.header().message.trim_end();
        let subject = original.lines().next().unwrap_or_default();
        Ok(match &self.message {
            Some(message) => message.to_owned(),
            None if !REVERTS => format!("{original}\n\nThis repeats {target_id}."),
            None => {
                format!("Revert \"{subject:.200}\"\n\nThis reverts {target_id}.")
            }
        })
    }
}

/// Returns `id`, or its commit if it only stands for a git ref. A scoped leaf fetches that.
fn find_named_commit(id: Id, session: &Session, context: &Context) -> ApiResult<Id> {
    loop {
        match session.leaf.queries.history().skip_ref_manifests(id) {
            Err(weir_history::HistoryError::HistoryMissing { missing }) => {
                session.leaf.wait_until_visible(missing[0], context)?
            }
            result => return Ok(result?),
        };
    }
}

/// Returns whether the pending pick on `parent` has another target than the attempt of `record`.
fn is_other_pick_pending(
    record: &OperationRecord,
    parent: Id,
    session: &Session,
) -> ApiResult<bool> {
    let target = PickDescription::find(&[parent], session)?.and_then(|saved| saved.target);
    Ok(target
        .zip(record.read_attempt()?)
        .is_some_and(|(id, attempt)| attempt.target_ids != [id]))
}

/// Fails if `target` merged landed work into a task or into an old tip, as the commit after a conflicted `land` does.
/// Its revert undoes other agents' landings, and landing that would remove them from the protected branch.
fn check_revert_target(target: &Manifest, session: &Session, context: &Context) -> ApiResult<()> {
    let leaf = session.leaf;
    let header = target.header();
    // A landing's first parent has all that had landed before it.
    if header.parents.len() < 2 || header.get_landing_term().is_some() {
        return Ok(());
    }
    for &parent_id in &header.parents {
        leaf.wait_until_visible(parent_id, context)?;
    }
    // The merge may have brought in landings of which this leaf has not heard.
    let confirmation = leaf.run_request(Request::Branch(BranchRequest::ConfirmTips), context);
    for record in leaf.list_known_records(None, context)? {
        let Some(tip) = record.get_tip() else {
            continue;
        };
        let branch = &record.branch;
        // Any branch may land on the default one, which itself may drop what it took from another.
        if header.branch == DEFAULT_BRANCH && branch != DEFAULT_BRANCH {
            continue;
        }
        if has_merged_landed_work(target, tip, session, context)? {
            let message = format!(
                "{:.12} merged work that has landed on {branch} into {}, so landing its revert would remove that work",
                target.id(),
                header.branch
            );
            return Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(format!(
                "to undo a landing, revert its id, which `weir log {branch} --first-parent` lists; \
                 to continue without the merge, check out {:.12}~1",
                target.id()
            )));
        }
    }
    confirmation
        .map(drop)
        .map_err(|error| error.with_context("cannot tell whether the merge brought in landed work"))
}

/// Returns whether `merge` has an ancestor in `tip` that its mainline lacks, and that did not land with `merge` itself.
fn has_merged_landed_work(
    merge: &Manifest,
    tip: Id,
    session: &Session,
    context: &Context,
) -> ApiResult<bool> {
    session.leaf.wait_until_visible(tip, context)?;
    let history = session.leaf.queries.history();
    let mainline = history.list_mainline_parents(merge.header())?;
    if mainline.is_empty() {
        return Ok(false);
    }
    let Some(tip) = find_tip_without(merge.id(), tip, session, context)? else {
        return Ok(false);
    };
    for &parent_id in &merge.header().parents {
        if mainline.contains(&parent_id) {
            continue;
        }
        for base in find_or_fetch_merge_bases([parent_id, tip], session, context)? {
            let mut is_in_mainline = false;
            for &id in &mainline {
                is_in_mainline |= is_ancestor(base, id, session, context)?;
            }
            if !is_in_mainline {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Returns the newest commit along the first parents of `tip`, itself included, that does not descend from `id`.
fn find_tip_without(
    id: Id,
    tip: Id,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<Id>> {
    let contains_id = |commit_id| {
        session.leaf.wait_until_visible(commit_id, context)?;
        is_ancestor(id, commit_id, session, context)
    };
    if !contains_id(tip)? {
        return Ok(Some(tip));
    }
    let query = LogQuery {
        start: Some(tip),
        first_parent: true,
        ..LogQuery::default()
    };
    let mut request = PageRequest::default();
    loop {
        let (page, is_truncated) = read_leaf_page(&query, request.clone(), session, context)?;
        let mut commits = &page.manifests[..];
        if let Some(oldest) = commits.last()
            && !contains_id(oldest.id)?
        {
            while commits.len() > 1 {
                let (newer, older) = commits.split_at(commits.len() / 2);
                let is_in_newer = contains_id(newer[newer.len() - 1].id)?;
                commits = if is_in_newer { older } else { newer };
            }
            return Ok(Some(commits[0].id));
        }
        if is_truncated {
            let message =
                "cannot tell whether the merge brought in landed work: no hub lists the landings";
            return Err(
                ApiError::new(ErrorCode::Unavailable, message).with_hint("run the command again")
            );
        }
        if page.next_cursor.is_none() {
            return Ok(None);
        }
        request.cursor = page.next_cursor;
    }
}
