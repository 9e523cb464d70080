//! Refuses a source that continues work which has landed and was then reverted, wholly or in part (journal/reverted-landings.md).
//!
//! That work is in the merge base, so the merge would take only what the source added to it.

use weir_format::{Id, escape_path};
use weir_history::{History, Tree, UndoneQuery};
use weir_protocol::RefusalReason;

use crate::error::LandingError;
use crate::job::Context;
use crate::mainline::{Divergence, MAX_CONTINUED_LANDING_COUNT};

/// `recent_trees` are those of a stored tip and of each later one.
pub(crate) fn refuse_reverted_work(
    history: &History,
    recent_trees: &[Tree],
    branch: &str,
    divergence: &Divergence,
) -> Result<(), LandingError> {
    if divergence.continued_landings.is_empty() {
        return Ok(());
    }
    let source = divergence.commits[0].id;
    let own_trees = load_own_trees(history, divergence)?;
    let query = UndoneQuery {
        recent_trees,
        other_trees: &own_trees,
        oldest_id: divergence.bases[0],
    };
    let mut reverts = Vec::new();
    for &landing in &divergence.continued_landings {
        let parent = history.find_first_parent(history.read_manifest(landing)?.header())?;
        let trees = [&history.load_tree(parent)?, &history.load_tree(landing)?];
        reverts.extend(
            history
                .find_undone_path(trees, query)?
                .map(|path| (landing, path)),
        );
    }
    refuse_reverts(source, branch, &reverts)
}

/// The same for the commits on `branch` that a source on `branch` continues, which may have landed as fast-forwards.
///
/// Agents that share an author and a token cannot be told apart, so only the revert of a whole commit counts.
pub(crate) fn refuse_reverted_commits(
    context: &Context,
    history: &History,
    recent_trees: &[Tree],
    branch: &str,
    divergence: &Divergence,
) -> Result<(), LandingError> {
    let commits = list_continued_commits(context, branch, divergence)?;
    if commits.is_empty() {
        return Ok(());
    }
    let query = UndoneQuery {
        recent_trees,
        other_trees: &load_own_trees(history, divergence)?,
        oldest_id: divergence.bases[0],
    };
    let mut reverts = Vec::new();
    for [parent, id] in commits {
        let trees = [&history.load_tree(parent)?, &history.load_tree(id)?];
        let path = history.find_wholly_undone_path(trees, query)?;
        reverts.extend(path.map(|path| (id, path)));
    }
    refuse_reverts(divergence.commits[0].id, branch, &reverts)
}

/// Returns the merge base and its ancestors, each after its sole parent, while they are on `branch` and have the author
/// and the pusher of the source's first commit.
fn list_continued_commits(
    context: &Context,
    branch: &str,
    Divergence { commits, bases, .. }: &Divergence,
) -> Result<Vec<[Id; 2]>, LandingError> {
    let read_identity = |id| -> Result<_, LandingError> {
        let author = context.history.read_manifest(id)?.header().author.clone();
        Ok((author, context.store.find_pusher(id)?))
    };
    let mut continued = Vec::new();
    let Some(first) = commits
        .iter()
        .find(|commit| commit.branch == branch && commit.parents == bases[..1])
    else {
        return Ok(continued);
    };
    let mut commit = context.read_info(bases[0])?;
    while let [parent] = commit.parents[..]
        && commit.branch == branch
        && continued.len() < MAX_CONTINUED_LANDING_COUNT
        && read_identity(commit.id)? == read_identity(first.id)?
    {
        continued.push([parent, commit.id]);
        commit = context.read_info(parent)?;
    }
    Ok(continued)
}

/// Returns the trees of the source and its merge bases. A source that has undone the work too does not depend on it,
/// and one whose base had undone it restores it.
fn load_own_trees(history: &History, divergence: &Divergence) -> Result<Vec<Tree>, LandingError> {
    let mut trees = vec![history.load_tree(divergence.commits[0].id)?];
    for &base in &divergence.bases {
        trees.push(history.load_tree(base)?);
    }
    Ok(trees)
}

/// Fails unless `reverts` is empty. It has each reverted landing with an undone path, newest first.
fn refuse_reverts(source: Id, branch: &str, reverts: &[(Id, Vec<u8>)]) -> Result<(), LandingError> {
    let Some((landing, path)) = reverts.last() else {
        return Ok(());
    };
    let picks = reverts
        .iter()
        .rev()
        .map(|(id, _)| format!("weir cherry-pick {id} && "));
    let message = format!(
        "{source:.12} continues work that landed as {landing:.12} and was reverted in {}; to restore it, run `weir checkout {branch} --new-branch NAME && {}weir merge {source}`",
        escape_path(path),
        picks.collect::<String>()
    );
    Err(LandingError::Refused(RefusalReason::RevertedWork, message))
}
