//! Refuses a source that continues work which has landed and was then reverted, wholly or in part (journal/design/reverted-landings.md).
//!
//! That work is in the merge base, so the merge would take only what the source added to it.

use foldhash::HashSet;
use weir_format::{Id, Manifest, ManifestHeader, escape_path};
use weir_history::{History, HistoryError, Tree, UndoneQuery};
use weir_protocol::RefusalReason;

use crate::batch::Run;
use crate::error::LandingError;
use crate::job::JobContext;
use crate::mainline::Divergence;

/// `recent_trees` are those of a stored tip and of each later one.
pub(crate) fn refuse_reverted_work(
    context: &JobContext,
    history: &History,
    recent_trees: &[Tree],
    branch: &str,
    divergence: &Divergence,
    run: &Run,
) -> Result<(), LandingError> {
    let mut landings = divergence.continued_landings.clone();
    if run.is_finalized {
        add_continued_fast_forwards(history, &divergence.mainline_children, &mut landings)?;
    }
    if run.is_finalized_at_0_7 && divergence.commits[0].branch == branch {
        add_named_landings(context, history, divergence, &mut landings)?;
    }
    if landings.is_empty() {
        return Ok(());
    }
    let source = divergence.commits[0].id;
    // A source that has undone the work too does not depend on it, and one whose base had undone it restores it.
    let mut own_trees = vec![history.load_tree(source)?];
    for &base in &divergence.bases {
        own_trees.push(history.load_tree(base)?);
    }
    let query = UndoneQuery {
        recent_trees,
        other_trees: &own_trees,
        oldest_id: divergence.bases[0],
    };
    let mut reverts = Vec::new();
    for landing in landings {
        let parent = history.find_first_parent(history.read_manifest(landing)?.header())?;
        let trees = [&history.load_tree(parent)?, &history.load_tree(landing)?];
        reverts.extend(
            history
                .find_undone_path(trees, query)?
                .map(|path| (landing, path)),
        );
    }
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

/// Appends the fast-forwards that `mainline_children` continue, newest first.
///
/// Such a commit is itself a tip, so the graph does not tell its writer's next commit from one that starts at that tip.
fn add_continued_fast_forwards(
    history: &History,
    mainline_children: &[Id],
    landings: &mut Vec<Id>,
) -> Result<(), LandingError> {
    let mut seen_ids = HashSet::default();
    for &id in mainline_children {
        let mut child = history.read_manifest(id)?;
        while let [parent_id] = child.header().parents[..] {
            let parent = history.read_manifest(parent_id)?;
            // A root has no landing to revert.
            if !child.header().is_continuation_of(parent.header())
                || parent.header().parents.is_empty()
                || !seen_ids.insert(parent_id)
            {
                break;
            }
            landings.push(parent_id);
            child = parent;
        }
    }
    Ok(())
}

/// Appends the earlier landings of the tree that made the source, newest first. Each of its commits names the last ones.
fn add_named_landings(
    context: &JobContext,
    history: &History,
    divergence: &Divergence,
    landings: &mut Vec<Id>,
) -> Result<(), LandingError> {
    let listed_ids = HashSet::from_iter(landings.iter().copied());
    let mut seen_ids = HashSet::default();
    for &id in [&divergence.commits[0].id]
        .into_iter()
        .chain(&divergence.mainline_children)
    {
        let commit = history.read_manifest(id)?;
        let branch = commit.header().branch.clone();
        let mut pending_ids = list_continued_landings(context, history, commit, None)?;
        while !pending_ids.is_empty() {
            let landing_id = pending_ids.remove(0);
            if !seen_ids.insert(landing_id) {
                continue;
            }
            // A client writes that id, and a restore may have lost the landing.
            let landing = match history.read_manifest(landing_id) {
                Err(HistoryError::NotVisible(_)) => continue,
                result => result?,
            };
            let header = landing.header();
            // A root has no landing to revert.
            let Some(&last_parent) = header.parents.last().filter(|_| header.branch == branch)
            else {
                continue;
            };
            if !listed_ids.contains(&landing_id) {
                landings.push(landing_id);
            }
            let previous_tip = history.find_first_parent(header)?;
            let source = match header.get_landing_term() {
                Some(_) => history.read_manifest(last_parent)?,
                None => landing,
            };
            let earlier_ids = list_continued_landings(context, history, source, previous_tip)?;
            pending_ids.splice(..0, earlier_ids);
        }
    }
    Ok(())
}

/// Returns the landings that `commit` names, which landed on `previous_tip` if that is known. A clean merge is the same on
/// every leaf, so it names none: its parent that was no tip stands for it, and for a commit that its tree has made on it.
fn list_continued_landings(
    context: &JobContext,
    history: &History,
    mut commit: Manifest,
    previous_tip: Option<Id>,
) -> Result<Vec<Id>, HistoryError> {
    loop {
        let header = commit.header();
        let landing_ids = header.list_continued_landings();
        if !landing_ids.is_empty() {
            return Ok(landing_ids);
        }
        let fork_id = match header.parents[..] {
            [parent_id] => {
                let parent = history.read_manifest(parent_id)?;
                // Only a merge whose first parent was no tip cannot be a tip itself, at which any tree may start.
                find_merged_fork(context, history, parent.header(), previous_tip)?
                    .filter(|&id| id == parent.header().parents[0])
            }
            _ => find_merged_fork(context, history, header, previous_tip)?,
        };
        let Some(fork_id) = fork_id else {
            return Ok(Vec::new());
        };
        let fork = history.read_manifest(fork_id)?;
        if fork.header().branch != header.branch {
            return Ok(Vec::new());
        }
        commit = fork;
    }
}

/// Returns the parent of `merge` that was no tip up to `previous_tip`, or the first if neither was. Returns `None` for a
/// landing, a manifest that is no merge, and where it cannot tell.
fn find_merged_fork(
    context: &JobContext,
    history: &History,
    merge: &ManifestHeader,
    previous_tip: Option<Id>,
) -> Result<Option<Id>, HistoryError> {
    if merge.parents.len() != 2 || merge.get_landing_term().is_some() {
        return Ok(None);
    }
    let parent_ids = history.order_parents(merge)?;
    let (first_id, second_id) = (parent_ids[0], parent_ids[1]);
    let is_landing = |id| -> Result<bool, HistoryError> {
        let manifest = history.read_manifest(id)?;
        Ok(manifest.header().get_landing_term().is_some())
    };
    match (is_landing(first_id)?, is_landing(second_id)?) {
        (false, true) => return Ok(Some(first_id)),
        (true, false) => return Ok(Some(second_id)),
        (false, false) if previous_tip.is_some() => {}
        _ => return Ok(None),
    }
    // A fast-forwarded tip has no mark, so only the mainline tells it from a fork.
    let first_generation = context.read_info(first_id)?.generation;
    let mut tip = previous_tip;
    while let Some(tip_id) = tip
        && tip_id != second_id
        && context.read_info(tip_id)?.generation >= first_generation
    {
        if tip_id == first_id {
            return Ok(Some(second_id));
        }
        tip = history.find_first_parent(history.read_manifest(tip_id)?.header())?;
    }
    Ok(Some(first_id))
}
