//! The unlanded commits that `git reset` or `git commit --amend` has taken off their branch, and that `push` must not land.

use weir_format::Id;
use weir_gitdir::{GitDirectory, Position};
use weir_worktree::WorkingTree;

use crate::leaf::{convert_git_error, find_git_fast_forward};
use crate::tree_state::unlanded::{UnlandedCommit, UnlandedSet};
use crate::{ApiResult, Context, LandingStatus, Session};

/// Brings the tree's unlanded commits up to date with git, for a command that need not open the tree otherwise.
pub(crate) fn follow_git_rewinds(session: &Session, context: &Context) -> ApiResult<()> {
    let has_commits = !UnlandedSet::of_tree(session).list()?.is_empty()
        || !UnlandedSet::of_rewound_commits(session).list()?.is_empty();
    // A tree whose commit is lost cannot be opened.
    if has_commits
        && let Ok(state) = WorkingTree::read_stored_state(session.tree_root)
        && let id = state.and_then(|state| state.id)
        && id.map_or(Ok(true), |id| session.leaf.node.store().is_visible(id))?
    {
        find_git_fast_forward(session, context)?;
    }
    Ok(())
}

/// Replaces each unlanded commit that git has dropped with the ancestor that git has kept, if that has not landed either.
/// A dropped commit that is on its branch again becomes unlanded again.
pub(crate) fn cancel_rewound_commits(
    directory: &GitDirectory,
    tree: &WorkingTree,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let (unlanded, queries) = (UnlandedSet::of_tree(session), &session.leaf.queries);
    let rewound = UnlandedSet::of_rewound_commits(session);
    let find_kept_ids = |id| {
        if !queries.store().is_visible(id)? {
            return Ok(None);
        }
        let branch = queries.history().read_manifest(id)?.header().branch.clone();
        let state = tree.get_last_state();
        if state.id == Some(id) && state.branch == branch {
            return Ok(Some(vec![id]));
        }
        directory
            .find_branch_rewind(&branch, id)
            .map_err(|error| convert_git_error(error, session.tree_root))
    };
    for commit in rewound.list()? {
        if find_kept_ids(commit.id)? == Some(vec![commit.id]) {
            insert_ancestor(commit.id, &commit, session)?;
            rewound.remove(commit.id)?;
        }
    }
    for commit in unlanded.list()? {
        let id = commit.id;
        if let Some(kept_ids) = find_kept_ids(id)?
            && kept_ids != [id]
            && queries.get_landing_status(id, &commit.branch)? == LandingStatus::Unlanded
        {
            rewound.insert(id, &commit.branch)?;
            rewound.sync()?;
            for kept_id in kept_ids {
                insert_ancestor(kept_id, &commit, session)?;
            }
            unlanded.remove(id)?;
            unlanded.sync()?;
            context.report_notice(&format!(
                "git has taken {id:.12} off its branch, so `weir push` does not land it"
            ));
        }
    }
    Ok(())
}

/// Makes the commit at `position` unlanded again, if git has moved its branch back to it.
pub(crate) fn restore_rewound_commits(
    directory: &GitDirectory,
    position: &Position,
    session: &Session,
) -> ApiResult<()> {
    let (rewound, queries) = (
        UnlandedSet::of_rewound_commits(session),
        &session.leaf.queries,
    );
    for commit in rewound.list()? {
        if !queries.store().is_visible(commit.id)?
            || queries.get_landing_status(commit.id, &commit.branch)? != LandingStatus::Unlanded
        {
            rewound.remove(commit.id)?;
        } else if let Some(&id) = position.parents.first() {
            let manifest = queries.history().read_manifest(commit.id)?;
            let branch = &manifest.header().branch;
            if *branch == position.branch
                || directory
                    .find_branch_rewind(branch, commit.id)
                    .map_err(|error| convert_git_error(error, session.tree_root))?
                    == Some(vec![id])
            {
                insert_ancestor(id, &commit, session)?;
            }
        }
    }
    Ok(())
}

/// Makes `id` unlanded if it is `commit`, or an unlanded ancestor that the tree or the same author made for the protected branch.
fn insert_ancestor(id: Id, commit: &UnlandedCommit, session: &Session) -> ApiResult<()> {
    let (queries, history) = (&session.leaf.queries, session.leaf.queries.history());
    if !queries.store().is_visible(id)? {
        return Ok(());
    }
    let manifest = history.read_manifest(id)?;
    let header = manifest.header();
    let is_own = UnlandedSet::of_superseded_commits(session).contains(id)?
        || header.branch == commit.branch
            && header.get_landing_term().is_none()
            && header.author == history.read_manifest(commit.id)?.header().author;
    let is_ancestor = || {
        let bases = history.find_nearby_merge_bases(id, commit.id);
        bases.is_ok_and(|bases| bases == [id])
    };
    if (id == commit.id || is_own && is_ancestor())
        && queries.get_landing_status(id, &commit.branch)? == LandingStatus::Unlanded
    {
        let unlanded = UnlandedSet::of_tree(session);
        unlanded.insert(id, &commit.branch)?;
        unlanded.sync()?;
    }
    Ok(())
}

/// Forgets the superseded commits, except the ancestors of a dropped one, to which git may return.
pub(crate) fn prune_superseded_commits(session: &Session) -> ApiResult<()> {
    let superseded = UnlandedSet::of_superseded_commits(session);
    let rewound_commits = UnlandedSet::of_rewound_commits(session).list()?;
    let history = session.leaf.queries.history();
    for UnlandedCommit { id, .. } in superseded.list()? {
        if !rewound_commits.iter().any(|commit| {
            let bases = history.find_nearby_merge_bases(id, commit.id);
            bases.is_ok_and(|bases| bases == [id])
        }) {
            superseded.remove(id)?;
        }
    }
    Ok(())
}
