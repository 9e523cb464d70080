//! Refuses a source that continues work which has landed and was then reverted, wholly or in part (journal/design/reverted-landings.md).
//!
//! That work is in the merge base, so the merge would take only what the source added to it.

use weir_format::escape_path;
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
) -> Result<(), LandingError> {
    if divergence.continued_landings.is_empty() {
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
    for &landing in &divergence.continued_landings {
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
