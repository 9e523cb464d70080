//! The cancelled forks. Each has an entry in the ledger of check results, whose value is its closing manifest.

use weir_format::Id;
use weir_history::HistoryError;
use weir_store::Store;

use crate::heads::is_abandoned;

/// The most commits that one cancellation records. Older ones are refused by the leaders that show the closing manifest.
const MAX_CANCELLED_COMMIT_COUNT: usize = 256;
/// An upper bound of the size of one cancellation's entries.
pub(super) const MAX_CANCELLATION_BYTES: usize = MAX_CANCELLED_COMMIT_COUNT * 80;

/// The key is longer than a manifest's id, which is the key of a check result.
pub(super) fn compute_key(commit: Id) -> Vec<u8> {
    [&b"C"[..], &commit.0].concat()
}

/// Returns the head that `closing_id` closes, and then its ancestors that neither `tip` nor another fork contains.
/// The result is empty if `closing_id` is no closing manifest with one parent.
pub(super) fn list_cancelled_commits(
    store: &Store,
    closing_id: Id,
    tip: Option<Id>,
) -> Result<Vec<Id>, HistoryError> {
    let read_info = |id| {
        store
            .get_manifest_info(id)?
            .ok_or(HistoryError::NotVisible(id))
    };
    let mut ids = Vec::new();
    let mut child = read_info(closing_id)?;
    if !child.closed {
        return Ok(ids);
    }
    while let [id] = child.parents[..]
        && ids.len() < MAX_CANCELLED_COMMIT_COUNT
    {
        let commit = read_info(id)?;
        if commit.branch != child.branch || !(ids.is_empty() || is_abandoned(store, id, tip)?) {
            break;
        }
        ids.push(id);
        child = commit;
    }
    Ok(ids)
}
