//! Refuses a source that continues work which has landed and was then reverted, wholly or in part (journal/design/reverted-landings.md).
//!
//! That work is in the merge base, so the merge would take only what the source added to it.

use foldhash::HashSet;
use weir_format::{Id, escape_path};
use weir_history::{History, Tree, UndoneQuery};
use weir_protocol::RefusalReason;

use crate::error::LandingError;
use crate::mainline::Divergence;

/// `recent_trees` are those of a stored tip and of each later one.
pub(crate) fn refuse_reverted_work(
    history: &History,
    recent_trees: &[Tree],
    branch: &str,
    divergence: &Divergence,
    is_finalized: bool,
) -> Result<(), LandingError> {
    let mut landings = divergence.continued_landings.clone();
    if is_finalized {
        add_continued_fast_forwards(history, &divergence.mainline_children, &mut landings)?;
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
