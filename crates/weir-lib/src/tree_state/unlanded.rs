//! The commits that a working tree or an import made for a protected branch, and that have not landed.
//!
//! `push` lands these and no others: a fork that another agent made must stay a fork.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_gitdir::GitDirectory;
use weir_node::Connectivity;
use weir_sync::NodeState;

use super::landing_log::list_lost_landings;
use super::saved::{Durability, FirstLanding, SavedTreeState};
use crate::history::hub_queries::ask_hubs;
use crate::leaf::convert_git_error;
use crate::operations::branch::{find_known_tip, has_name_collision};
use crate::text::escape_text;
use crate::{ApiError, ApiResult, Context, ErrorCode, HubClient, LandingStatus, Session};

/// How many of a landed source's nearest ancestors are searched for commits that landed with it.
const SEARCHED_ANCESTOR_COUNT: usize = 1024;
/// How long a scoped leaf waits for hubs, in all, before it lists commits without their answer.
const STATUS_HUB_TIMEOUT: Duration = Duration::from_secs(2);

/// A commit that is meant for a protected branch, and is not known to be in it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnlandedCommit {
    /// The protected branch.
    pub branch: String,
    /// The commit.
    pub id: Id,
}

/// Why a commit is recorded.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum CommitStatus {
    /// `push` lands it.
    Pending,
    /// It is an imported head, which a `push` in any of the leaf's trees lands.
    Imported,
    /// It is a head of a branch that the leaf took for unprotected. `push` lands it if that was wrong.
    Provisional,
    /// It lands only as the ancestor of a recorded commit.
    Superseded,
    /// git has taken it off its branch.
    Cancelled,
    /// git has reset the branch to it from a commit whose ancestors were not recorded, so it may be the tree's own or
    /// another agent's fork. `push` fails until it lands or git takes it off the branch.
    Unconfirmed,
}

impl UnlandedCommit {
    /// Returns whether the commit, which has `status`, is known to need no request for its landing.
    pub(crate) fn is_obsolete(&self, status: CommitStatus, session: &Session) -> ApiResult<bool> {
        match status {
            CommitStatus::Provisional => Ok(!self.is_fork(session)?),
            _ => self.is_abandoned(session),
        }
    }

    /// Returns whether the commit is still a head beside the tip. Anyone may have landed or closed it.
    fn is_fork(&self, session: &Session) -> ApiResult<bool> {
        let queries = &session.leaf.queries;
        Ok(queries.is_published_head(self.id)? && queries.find_tip(&self.branch)? != Some(self.id))
    }

    fn is_abandoned(&self, session: &Session) -> ApiResult<bool> {
        let queries = &session.leaf.queries;
        Ok(
            queries.is_abandoned(self.id, &self.branch, queries.find_tip(&self.branch)?)?
                || queries.is_in_closed_landing(self.id, &self.branch)?
                    && queries.get_landing_status(self.id, &self.branch)? != LandingStatus::Landed,
        )
    }

    /// Returns whether the commit is not known to be landed or closed. A child retires it as a head, be that another
    /// fork or a deposed leader's proposal. A scoped leaf follows no closed heads, so it then asks a hub.
    fn is_pending(&self, session: &Session, context: &Context) -> ApiResult<bool> {
        let queries = &session.leaf.queries;
        if !queries.store().is_visible(self.id)? || queries.is_published_head(self.id)? {
            return self.is_fork(session);
        }
        Ok(self.get_landing_status(session, context)? == LandingStatus::Unlanded)
    }

    /// Fails unless the commit, which is [`CommitStatus::Unconfirmed`], needs no landing. Then it is forgotten.
    pub(crate) fn require_no_landing(&self, session: &Session, context: &Context) -> ApiResult<()> {
        let Self { id, branch } = self;
        if self.is_abandoned(session)?
            || !session.leaf.is_protected(branch, context)?
            || !self.is_pending(session, context)?
        {
            return forget_commit(*id, CommitStatus::Unconfirmed, session);
        }
        let branch = escape_text(branch);
        let message = format!(
            "git has reset {branch} to {id:.12}, which is pushed but not landed: weir 0.4.0 did not record whether this tree made it"
        );
        Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(format!(
            "run `weir checkout {id:.12}`, and then `weir land --into {branch}` to land it, or `git reset --keep origin/{branch}` to drop it"
        )))
    }

    /// The commit must be visible. A scoped leaf asks a hub unless its own history has the answer.
    pub(crate) fn get_landing_status(
        &self,
        session: &Session,
        context: &Context,
    ) -> ApiResult<LandingStatus> {
        let queries = &session.leaf.queries;
        let store = queries.store();
        let mut status = queries.get_landing_status(self.id, &self.branch)?;
        if status == LandingStatus::Unlanded
            && store.is_scoped()
            && (session.leaf.connectivity != Connectivity::Daemon
                || session.leaf.node.get_status()?.state != NodeState::Isolated)
        {
            let query = |hub: &HubClient| hub.get_landing_status(self.id, &self.branch);
            status = ask_hubs(session, context, Duration::ZERO, query).unwrap_or(status);
        }
        Ok(status)
    }
}

impl SavedTreeState {
    pub(crate) fn find_commit(&self, id: Id) -> Option<(CommitStatus, UnlandedCommit)> {
        self.commits
            .iter()
            .find(|(_, commit)| commit.id == id)
            .cloned()
    }

    /// Returns whether the tree has recorded `id` for a landing that it has not seen yet.
    pub(crate) fn is_awaiting_landing(&self, id: Id) -> bool {
        match self.find_commit(id) {
            Some((CommitStatus::Pending, _)) => true,
            Some((CommitStatus::Superseded, _)) => {
                !self.list_commits(CommitStatus::Pending).is_empty()
            }
            _ => false,
        }
    }

    pub(crate) fn list_commits(&self, status: CommitStatus) -> Vec<UnlandedCommit> {
        let entries = self.commits.iter().filter(|entry| entry.0 == status);
        entries.map(|(_, commit)| commit.clone()).collect()
    }

    pub(crate) fn insert_commit(&mut self, status: CommitStatus, commit: UnlandedCommit) {
        self.git_statuses.retain(|&(id, _)| id != commit.id);
        if self.find_commit(commit.id) == Some((status, commit.clone())) {
            return;
        }
        self.remove_commit(commit.id);
        self.commits.push((status, commit));
    }

    pub(crate) fn remove_commit(&mut self, id: Id) {
        self.commits.retain(|(_, commit)| commit.id != id);
    }

    /// Removes the provisional commits that are no heads any more, so that only the tree's open tasks take space.
    pub(crate) fn prune_provisional_commits(&mut self, session: &Session) -> ApiResult<()> {
        let queries = &session.leaf.queries;
        for UnlandedCommit { id, .. } in self.list_commits(CommitStatus::Provisional) {
            if !queries.is_published_head(id)? && queries.store().is_visible(id)? {
                self.remove_commit(id);
            }
        }
        Ok(())
    }

    /// Removes `source`, which has landed on `branch`, and its recent ancestors that were meant for that branch.
    pub(crate) fn remove_landed_commits(
        &mut self,
        source: Id,
        branch: &str,
        session: &Session,
    ) -> ApiResult<()> {
        // If the source was committed on another protected branch, `land --into` has replaced that target.
        self.remove_commit(source);
        self.first_landing.take_if(|saved| saved.branch == branch);
        let queries = &session.leaf.queries;
        let mut visited_ids = HashSet::new();
        let mut queue = VecDeque::from([source]);
        while self
            .commits
            .iter()
            .any(|(_, commit)| commit.branch == branch)
            && visited_ids.len() < SEARCHED_ANCESTOR_COUNT
            && let Some(id) = queue.pop_front()
        {
            self.commits
                .retain(|(_, commit)| commit.id != id || commit.branch != branch);
            if visited_ids.insert(id) && queries.store().is_visible(id)? {
                queue.extend(&queries.history().read_manifest(id)?.header().parents);
            }
        }
        Ok(())
    }

    /// Once no commit is pending, keeps only the cancelled ones that have not landed and their ancestors, to which git may return.
    pub(crate) fn prune_commits(&mut self, session: &Session) -> ApiResult<()> {
        if !self.list_commits(CommitStatus::Pending).is_empty() {
            return Ok(());
        }
        let queries = &session.leaf.queries;
        for UnlandedCommit { id, branch } in self.list_commits(CommitStatus::Cancelled) {
            if !queries.store().is_visible(id)?
                || queries.get_landing_status(id, &branch)? != LandingStatus::Unlanded
            {
                self.remove_commit(id);
            }
        }
        let cancelled_commits = self.list_commits(CommitStatus::Cancelled);
        self.commits.retain(|&(status, UnlandedCommit { id, .. })| {
            status != CommitStatus::Superseded
                || cancelled_commits.iter().any(|commit| {
                    let bases = queries.history().find_nearby_merge_bases(id, commit.id);
                    bases.is_ok_and(|bases| bases == [id])
                })
        });
        Ok(())
    }

    /// Compares git's ref of each commit's branch with what weir wrote. A commit that git took off is cancelled, and
    /// one at which git has put the ref is pending. Without refs to compare, the result of the last comparison applies.
    fn apply_git_moves(
        &mut self,
        directory: Option<&GitDirectory>,
        session: &Session,
    ) -> weir_gitdir::Result<()> {
        let directory = directory.filter(|_| !self.commits.is_empty());
        let branch_moves = directory.map_or(Ok(None), GitDirectory::list_branch_moves)?;
        let git_statuses = std::mem::take(&mut self.git_statuses);
        let history = session.leaf.queries.history();
        let read_commit = |id| {
            let branch = history.read_manifest(id).ok()?.header().branch.clone();
            Some(UnlandedCommit { branch, id })
        };
        let Some(branch_moves) = branch_moves else {
            for (id, status) in git_statuses {
                if let Some((_, commit)) = self.find_commit(id) {
                    self.insert_commit(status, commit);
                } else if status == CommitStatus::Unconfirmed {
                    self.commits
                        .extend(read_commit(id).map(|commit| (status, commit)));
                }
            }
            return Ok(());
        };
        for branch_move in branch_moves {
            let has_unrecorded_ancestors = self.commits.iter().any(|(status, commit)| {
                branch_move.dropped_ids.contains(&commit.id)
                    && (*status == CommitStatus::Unconfirmed
                        || self.migrated_ids.contains(&commit.id))
            });
            for &id in &branch_move.target_ids {
                if has_unrecorded_ancestors
                    && self.find_commit(id).is_none()
                    && let Some(commit) = read_commit(id)
                    && commit.branch == branch_move.branch
                {
                    self.commits.push((CommitStatus::Unconfirmed, commit));
                }
            }
            self.commits.retain_mut(|(status, commit)| {
                let is_dropped = branch_move.dropped_ids.contains(&commit.id);
                let is_target = branch_move.target_ids.contains(&commit.id);
                let is_on_branch = (is_dropped || is_target)
                    && read_commit(commit.id).is_some_and(|own| own.branch == branch_move.branch);
                match *status {
                    _ if !is_on_branch => {}
                    CommitStatus::Provisional | CommitStatus::Unconfirmed => return !is_dropped,
                    CommitStatus::Pending if is_dropped => *status = CommitStatus::Cancelled,
                    _ if is_target => *status = CommitStatus::Pending,
                    _ => {}
                }
                true
            });
        }
        Ok(())
    }
}

/// Saves the effect of git's moves, before an update of `directory` replaces the refs that show them.
pub(crate) fn save_git_moves(directory: &GitDirectory, session: &Session) -> ApiResult<()> {
    let apply_moves = |state: &mut SavedTreeState| {
        // A forced checkout must be able to replace damaged refs.
        if let Err(error) = state.apply_git_moves(Some(directory), session) {
            tracing::warn!(%error, "cannot read git's branches");
        }
        Ok(())
    };
    let old_state = session.load_saved_state()?;
    let mut state = old_state.clone();
    apply_moves(&mut state)?;
    if state == old_state {
        return Ok(());
    }
    session.update_saved_state(Durability::Synced, apply_moves)
}

/// Saves the statuses that git's moves have changed from `old_state` to `state`, since `.git` may be deleted before
/// its next update.
fn save_git_statuses(old_state: &SavedTreeState, state: &SavedTreeState, session: &Session) {
    let old_statuses = old_state.commits.iter();
    let old_statuses: HashMap<_, _> =
        HashMap::from_iter(old_statuses.map(|(status, commit)| (commit.id, *status)));
    let statuses = state.commits.iter();
    let mut statuses = Vec::from_iter(statuses.map(|(status, commit)| (commit.id, *status)));
    statuses.retain(|(id, status)| old_statuses.get(id) != Some(status));
    if statuses == old_state.git_statuses || session.leaf.write_access.is_err() {
        return;
    }
    let result = session.update_saved_state(Durability::Synced, |saved| {
        saved.git_statuses = statuses;
        Ok(())
    });
    // `status` and `push` must work on a full disk.
    if let Err(error) = result {
        tracing::warn!(%error, "cannot save git's moves");
    }
}

/// Lists the commits that an import on the leaf made on protected branches.
pub(crate) fn list_imports(session: &Session) -> ApiResult<BTreeSet<UnlandedCommit>> {
    Ok(SavedTreeState::load(&session.leaf.directory)?
        .imports
        .unwrap_or_default())
}

/// Records the imported `heads`. Each replaces the earlier imports of its branch that are not heads any more.
pub(crate) fn record_imports(heads: Vec<UnlandedCommit>, session: &Session) -> ApiResult<()> {
    SavedTreeState::update(&session.leaf.directory, Durability::Synced, |state| {
        let imports = state.imports.get_or_insert_default();
        for commit in imports.clone() {
            if heads.iter().any(|head| head.branch == commit.branch)
                && !session.leaf.queries.store().is_head(commit.id)?
            {
                imports.remove(&commit);
            }
        }
        imports.extend(heads);
        Ok(())
    })
}

/// Forgets the commit `id`, which has `status`.
pub(crate) fn forget_commit(id: Id, status: CommitStatus, session: &Session) -> ApiResult<()> {
    if status == CommitStatus::Imported {
        return SavedTreeState::update(&session.leaf.directory, Durability::Unsynced, |state| {
            state
                .imports
                .get_or_insert_default()
                .retain(|commit| commit.id != id);
            Ok(())
        });
    }
    session.update_saved_state(Durability::Unsynced, |state| {
        state.remove_commit(id);
        Ok(())
    })
}

/// Lists the commits whose landing a `push` in the session's tree considers, in that order. It does not open the tree.
/// The user is told of each commit that git has cancelled since the last update, and of `left_id` if it is cancelled.
pub(crate) fn list_landing_candidates(
    left_id: Option<Id>,
    session: &Session,
    context: &Context,
) -> ApiResult<Vec<(CommitStatus, UnlandedCommit)>> {
    let load_state = |directory: Option<&GitDirectory>| {
        let old_state = session.load_saved_state()?;
        let mut state = old_state.clone();
        let checked_out = state
            .apply_git_moves(directory, session)
            .and_then(|()| directory.map_or(Ok(None), GitDirectory::find_checked_out_commit))
            .map_err(|error| convert_git_error(error, session.tree_root))?;
        save_git_statuses(&old_state, &state, session);
        Ok((old_state, state, checked_out))
    };
    // An update of `.git` changes the refs and the state under this lock.
    let (old_state, mut state, checked_out) = session.lock_git_directory(load_state)?;
    if let Some((branch, id)) = checked_out {
        select_checked_out_commit(UnlandedCommit { branch, id }, &mut state, session, context)?;
    }
    for UnlandedCommit { id, branch } in state.list_commits(CommitStatus::Cancelled) {
        let is_new = matches!(old_state.find_commit(id), Some((CommitStatus::Pending, _)));
        if (is_new || left_id == Some(id))
            && session.leaf.queries.get_landing_status(id, &branch)? == LandingStatus::Unlanded
        {
            context.report_notice(&format!(
                "git has taken {id:.12} off its branch, so `weir push` does not land it"
            ));
        }
    }
    let imports = list_imports(session)?.into_iter();
    let mut candidates = Vec::from_iter(imports.map(|commit| (CommitStatus::Imported, commit)));
    for status in [
        CommitStatus::Pending,
        CommitStatus::Provisional,
        CommitStatus::Unconfirmed,
    ] {
        candidates.extend(
            state
                .list_commits(status)
                .into_iter()
                .map(|commit| (status, commit)),
        );
    }
    Ok(candidates)
}

/// Makes `commit`, at which git shows its branch, pending in `state`, if it is cancelled or if git has moved a
/// protected branch to a task's commit. That is not saved, so it ends when the tree leaves the commit.
fn select_checked_out_commit(
    commit: UnlandedCommit,
    state: &mut SavedTreeState,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let queries = &session.leaf.queries;
    let UnlandedCommit { id, branch } = &commit;
    if !queries.store().is_visible(*id)? {
        return Ok(());
    }
    if queries.history().read_manifest(*id)?.header().branch == *branch {
        if let Some((CommitStatus::Cancelled, commit)) = state.find_commit(*id) {
            state.insert_commit(CommitStatus::Pending, commit);
        }
    } else if find_known_tip(branch, session, context)?.is_some()
        && commit.get_landing_status(session, &build_hub_context(context))? != LandingStatus::Landed
        && !has_name_collision(*id, branch, session, context)?
    {
        state.insert_commit(CommitStatus::Pending, commit);
    }
    Ok(())
}

/// Lists the commits that a `push` would land, without those that the leaf knows to be landed or closed.
/// With `only_id`, it examines no other commit.
pub(crate) fn list_unlanded_commits(
    only_id: Option<Id>,
    session: &Session,
    context: &Context,
) -> ApiResult<Vec<UnlandedCommit>> {
    let hub_context = build_hub_context(context);
    let is_selected = |commit: &UnlandedCommit| only_id.is_none_or(|id| id == commit.id);
    let mut commits = Vec::new();
    let candidates = list_landing_candidates(only_id, session, context).or_else(|error| {
        // `push` lands nothing until that is repaired, and a query must still answer.
        session.report_git_error(&error, context);
        let commits = session
            .load_saved_state()?
            .list_commits(CommitStatus::Pending);
        ApiResult::Ok(Vec::from_iter(
            commits
                .into_iter()
                .map(|commit| (CommitStatus::Pending, commit)),
        ))
    })?;
    for (status, commit) in candidates {
        if is_selected(&commit)
            && status != CommitStatus::Unconfirmed
            && !commit.is_obsolete(status, session)?
            && (session.leaf.is_protected(&commit.branch, context)?
                || FirstLanding::is_resolved_by(commit.id, &commit.branch, session)?)
            && commit.is_pending(session, &hub_context)?
        {
            commits.push(commit);
        }
    }
    for commit in list_lost_landings(session, &hub_context)? {
        if is_selected(&commit) && !commits.contains(&commit) {
            commits.push(commit);
        }
    }
    Ok(commits)
}

/// Returns `context` with a timeout of at most [`STATUS_HUB_TIMEOUT`].
pub(crate) fn build_hub_context(context: &Context) -> Context {
    Context::new(
        context.environment.clone(),
        Some(context.get_timeout().min(STATUS_HUB_TIMEOUT)),
        context.get_caller().clone(),
    )
}
