//! Refuses a source that continues work which has landed and was then reverted (journal/reverted-landings.md).
//!
//! That work is in the merge base, so the merge would take only what the source added to it.

use weir_format::Id;
use weir_history::{History, Tree};
use weir_protocol::RefusalReason;

use crate::error::LandingError;
use crate::job::Context;
use crate::mainline::Divergence;

/// `history` also has the landings that are not stored yet.
pub(crate) fn refuse_reverted_work(
    context: &Context,
    history: &History,
    tip: &Tree,
    branch: &str,
    divergence: &Divergence,
) -> Result<(), LandingError> {
    let source = &divergence.commits[0];
    for (&base, &landing) in divergence.bases.iter().zip(&divergence.base_landings) {
        // A source that starts at a landing continues its work only if it is on the same branch.
        if base == landing {
            match context.read_info(base)?.parents[..] {
                [_, landed_source]
                    if source.branch != branch
                        && context.read_info(landed_source)?.branch == source.branch => {}
                _ => continue,
            }
        }
        // A source that has undone the work too does not depend on it.
        if is_reverted(history, tip, landing)?
            && !is_reverted(history, &history.load_tree(source.id)?, landing)?
        {
            let message = format!(
                "{source:.12} continues work that landed as {landing:.12} and was reverted; to restore it, run `weir checkout {branch} --new-branch NAME && weir cherry-pick {landing} && weir merge {source}`",
                source = source.id
            );
            return Err(LandingError::Refused(RefusalReason::RevertedWork, message));
        }
    }
    Ok(())
}

/// Returns whether `landing` made changes, and `tree` has none of them.
fn is_reverted(history: &History, tree: &Tree, landing: Id) -> Result<bool, LandingError> {
    let parent = history.find_first_parent(history.read_manifest(landing)?.header())?;
    let old_tree = history.load_tree(parent)?;
    let changes = old_tree.diff(&history.load_tree(landing)?);
    // This settles nearly every landing without reading content.
    if changes.is_empty()
        || changes
            .iter()
            .any(|change| tree.find_file(&change.path) == change.new)
    {
        return Ok(false);
    }
    for change in &changes {
        if !history.is_change_undone(change, tree)? {
            return Ok(false);
        }
    }
    Ok(true)
}
