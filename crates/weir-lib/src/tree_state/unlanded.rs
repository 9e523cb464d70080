//! The commits that a working tree or an import made for a protected branch, and that have not landed.
//!
//! `push` lands these and no others: a fork that another agent made must stay a fork.

use std::collections::{HashSet, VecDeque};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_format::{Id, Origin, parse_records};
use weir_node::{Connectivity, LEAF_DIRECTORY};
use weir_os::files::{allow_absence, create_directory, sync_directory};
use weir_store::{HeadQuery, Store};
use weir_sync::{NodeState, is_abandoned, read_branch_record};

use crate::history::hub_queries::ask_hubs;
use crate::leaf::find_git_fast_forward;
use crate::operations::DEFAULT_BRANCH;
use crate::tree_state::landing_log::list_lost_landings;
use crate::{ApiResult, Context, HubClient, LandingStatus, PathContext, Session};

/// The directory of the commits that a `push` in any of the leaf's trees lands.
const LEAF_SET_DIRECTORY: &str = "unlanded-imports";
/// The directory, in a tree's `.weir`, of [`UnlandedSet::of_offline_commits`].
const OFFLINE_SET_DIRECTORY: &str = "offline-commits";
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

impl UnlandedCommit {
    /// Returns whether the commit is still a head beside the tip. Anyone may have landed or closed it.
    fn is_fork(&self, session: &Session) -> ApiResult<bool> {
        let queries = &session.leaf.queries;
        Ok(queries.store().is_head(self.id)? && queries.find_tip(&self.branch)? != Some(self.id))
    }

    fn is_abandoned(&self, session: &Session) -> ApiResult<bool> {
        let queries = &session.leaf.queries;
        Ok(
            is_abandoned(queries.store(), self.id, queries.find_tip(&self.branch)?)?
                || queries.is_in_closed_landing(self.id, &self.branch)?
                    && queries.get_landing_status(self.id, &self.branch)? != LandingStatus::Landed,
        )
    }

    /// Returns whether the commit is not known to be landed or closed. A child retires it as a head, be that another
    /// fork or a deposed leader's proposal. A scoped leaf follows no closed heads, so it then asks a hub.
    fn is_pending(&self, session: &Session, context: &Context) -> ApiResult<bool> {
        let store = session.leaf.queries.store();
        if !store.is_visible(self.id)? || store.is_head(self.id)? {
            return self.is_fork(session);
        }
        Ok(self.get_landing_status(session, context)? == LandingStatus::Unlanded)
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

/// Lists the commits that a `push` would land, without those that the leaf knows to be landed or closed.
/// With `only_id`, it examines no other commit.
pub(crate) fn list_unlanded_commits(
    only_id: Option<Id>,
    session: &Session,
    context: &Context,
) -> ApiResult<Vec<UnlandedCommit>> {
    let hub_context = build_hub_context(context);
    // This follows git, which can change the sets.
    let fast_forward = find_git_fast_forward(session, context)?;
    let mut commits = Vec::new();
    for set in UnlandedSet::list_sets(session) {
        for commit in set.list()? {
            if only_id.is_none_or(|id| id == commit.id)
                && !set.is_obsolete(&commit, session)?
                && session.leaf.is_protected(&commit.branch, context)?
                && commit.is_pending(session, &hub_context)?
            {
                commits.push(commit);
            }
        }
    }
    let mut other_commits = list_lost_landings(session, &hub_context)?;
    if let Some(commit) = fast_forward
        && commit.get_landing_status(session, &hub_context)? == LandingStatus::Unlanded
    {
        other_commits.push(commit);
    }
    for commit in other_commits {
        if only_id.is_none_or(|id| id == commit.id) && !commits.contains(&commit) {
            commits.push(commit);
        }
    }
    Ok(commits)
}

/// Returns the commit of [`find_git_fast_forward`], unless it has landed. No set stores it, so that a reset cancels it.
pub(crate) fn find_unlanded_fast_forward(
    session: &Session,
    context: &Context,
) -> ApiResult<Option<UnlandedCommit>> {
    let Some(commit) = find_git_fast_forward(session, context)? else {
        return Ok(None);
    };
    let status = commit.get_landing_status(session, &build_hub_context(context))?;
    Ok((status != LandingStatus::Landed).then_some(commit))
}

/// Returns whether the tree has recorded `id` for a landing that it has not seen yet.
pub(crate) fn is_awaiting_landing(id: Id, session: &Session) -> ApiResult<bool> {
    let unlanded = UnlandedSet::of_tree(session);
    Ok(unlanded.contains(id)?
        || UnlandedSet::of_superseded_commits(session).contains(id)?
            && !unlanded.list()?.is_empty())
}

/// Returns `context` with a timeout of at most [`STATUS_HUB_TIMEOUT`].
pub(crate) fn build_hub_context(context: &Context) -> Context {
    Context::new(
        context.environment.clone(),
        Some(context.get_timeout().min(STATUS_HUB_TIMEOUT)),
        context.get_caller().clone(),
    )
}

/// A directory with a symlink for each commit, from its id to the branch name. Creating a symlink is
/// atomic, so concurrent commands need no lock.
#[derive(PartialEq)]
pub(crate) struct UnlandedSet(PathBuf);

impl UnlandedSet {
    pub(crate) fn of_tree(session: &Session) -> Self {
        Self(session.tree_root.join(LEAF_DIRECTORY).join("unlanded"))
    }

    /// The commits that git has taken out of [`Self::of_tree`] by rewinding their branch. No command lands them.
    pub(crate) fn of_rewound_commits(session: &Session) -> Self {
        Self(
            session
                .tree_root
                .join(LEAF_DIRECTORY)
                .join("rewound-commits"),
        )
    }

    /// The commits that a child has replaced in [`Self::of_tree`], and that the tree has not landed. No command lands them.
    pub(crate) fn of_superseded_commits(session: &Session) -> Self {
        let state_directory = session.tree_root.join(LEAF_DIRECTORY);
        Self(state_directory.join("superseded-commits"))
    }

    pub(crate) fn of_imports(session: &Session) -> Self {
        Self(session.leaf.directory.join(LEAF_SET_DIRECTORY))
    }

    /// The heads that the tree made on branches that the leaf took for unprotected.
    pub(crate) fn of_offline_commits(session: &Session) -> Self {
        let state_directory = session.tree_root.join(LEAF_DIRECTORY);
        Self(state_directory.join(OFFLINE_SET_DIRECTORY))
    }

    /// Returns the sets whose commits a `push` in the session's tree lands.
    pub(crate) fn list_sets(session: &Session) -> [Self; 3] {
        [
            Self::of_imports(session),
            Self::of_tree(session),
            Self::of_offline_commits(session),
        ]
    }

    /// Returns whether the set's commits are meant to land only if their branches turn out to be protected.
    pub(crate) fn is_provisional(&self) -> bool {
        self.0.ends_with(OFFLINE_SET_DIRECTORY)
    }

    /// Returns whether `commit`, which is in this set, is known to need no request for its landing.
    pub(crate) fn is_obsolete(
        &self,
        commit: &UnlandedCommit,
        session: &Session,
    ) -> ApiResult<bool> {
        if self.is_provisional() {
            return Ok(!commit.is_fork(session)?);
        }
        commit.is_abandoned(session)
    }

    /// Removes the commits for `branch` that a later commit on it has replaced as heads, except `kept_id`.
    pub(crate) fn remove_superseded(
        &self,
        branch: &str,
        kept_id: Id,
        session: &Session,
    ) -> ApiResult<()> {
        let store = session.leaf.queries.store();
        for commit in self.list()? {
            if commit.branch == branch && commit.id != kept_id && !store.is_head(commit.id)? {
                self.remove(commit.id)?;
            }
        }
        Ok(())
    }

    /// Removes the commits for `branch` that are recent ancestors of `source`, which has landed there.
    pub(crate) fn remove_ancestors(
        &self,
        source: Id,
        branch: &str,
        session: &Session,
    ) -> ApiResult<()> {
        let mut commits = self.list()?;
        commits.retain(|commit| commit.branch == branch);
        let mut remaining_ids: HashSet<Id> = commits.iter().map(|commit| commit.id).collect();
        let queries = &session.leaf.queries;
        let mut visited_ids = HashSet::new();
        let mut queue = VecDeque::from([source]);
        while !remaining_ids.is_empty()
            && visited_ids.len() < SEARCHED_ANCESTOR_COUNT
            && let Some(id) = queue.pop_front()
        {
            if remaining_ids.remove(&id) {
                self.remove(id)?;
            }
            if visited_ids.insert(id) && queries.store().is_visible(id)? {
                queue.extend(&queries.history().read_manifest(id)?.header().parents);
            }
        }
        Ok(())
    }

    /// Adds a commit. That is durable after [`Self::sync`].
    pub(crate) fn insert(&self, id: Id, branch: &str) -> ApiResult<()> {
        create_directory(&self.0, 0o700).with_path(&self.0)?;
        match symlink(branch, self.0.join(id.to_string())) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            result => result.with_path(&self.0),
        }
    }

    /// Removes a commit, and returns whether the set had it.
    pub(crate) fn remove(&self, id: Id) -> ApiResult<bool> {
        let result = allow_absence(fs::remove_file(self.0.join(id.to_string())));
        Ok(result.with_path(&self.0)?.is_some())
    }

    pub(crate) fn sync(&self) -> ApiResult<()> {
        allow_absence(sync_directory(&self.0))
            .map(drop)
            .with_path(&self.0)
    }

    pub(crate) fn contains(&self, id: Id) -> ApiResult<bool> {
        Ok(self.find_branch(id)?.is_some())
    }

    /// Returns the branch that `id` is meant for, if the set has it.
    fn find_branch(&self, id: Id) -> ApiResult<Option<String>> {
        let target =
            allow_absence(fs::read_link(self.0.join(id.to_string()))).with_path(&self.0)?;
        Ok(target.map(|target| target.to_string_lossy().into_owned()))
    }

    pub(crate) fn list(&self) -> ApiResult<Vec<UnlandedCommit>> {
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
    create_directory(&set.0, 0o700).with_path(&set.0)?;
    for id in own_heads {
        set.insert(id, DEFAULT_BRANCH)?;
    }
    set.sync()
}
