//! The manifests with which a leader closes, restores or reopens a head.

use std::collections::BTreeMap;

use weir_format::{FormatError, Id, Manifest, ManifestHeader};
use weir_history::HistoryError;
use weir_store::ManifestInfo;

use crate::job::JobContext;

/// The author of every closing or restoring manifest that a leader writes.
const CLOSING_AUTHOR: &str = "weir";

/// Builds the manifest with which a leader closes `head`, unless it has a number. It depends on `head` alone.
///
/// With `is_landed`, `head` still counts as the last commit of its branch.
pub fn build_closing_manifest(
    head: &ManifestInfo,
    is_landed: bool,
) -> Result<Manifest, FormatError> {
    Manifest::build(&make_closing_header(head, is_landed), [])
}

pub(super) fn make_closing_header(head: &ManifestInfo, is_landed: bool) -> ManifestHeader {
    let mut header = ManifestHeader {
        parents: vec![head.id],
        baseline: Some(head.id),
        closed: true,
        branch: head.branch.clone(),
        author: CLOSING_AUTHOR.to_owned(),
        time_microseconds: head.time_microseconds,
        message: format!("Close the uncommitted landing {:.12}", head.id),
        extensions: BTreeMap::new(),
    };
    if is_landed {
        header.message = format!("Close the landed {:.12}", head.id);
        header.mark_source_landed();
    }
    header
}

/// Builds the open head that represents `fork`, which no list shows: it is a landing manifest, or has a deposed leader's
/// proposal as a child. It has the tree of `fork`, and depends on `fork` alone.
pub(crate) fn build_restoring_manifest(fork: &ManifestInfo) -> Result<Manifest, FormatError> {
    build_empty_child(fork, format!("Restore the fork {:.12}", fork.id))
}

/// Builds the open head that represents `tip`, which has been closed, once its branch is unprotected.
pub(crate) fn build_reopening_manifest(tip: &ManifestInfo) -> Result<Manifest, FormatError> {
    build_empty_child(tip, format!("Reopen the tip {:.12}", tip.id))
}

/// Returns the parent of `id` if `id` is its restoring or reopening manifest, and so has its tree.
pub(crate) fn find_restored_parent(
    context: &JobContext,
    id: Id,
) -> Result<Option<Id>, HistoryError> {
    let [parent_id] = context.read_info(id)?.parents[..] else {
        return Ok(None);
    };
    let parent = context.read_info(parent_id)?;
    let is_restored = build_restoring_manifest(&parent)?.id() == id
        || build_reopening_manifest(&parent)?.id() == id;
    Ok(is_restored.then_some(parent_id))
}

/// Builds an open head with the tree of `parent`.
fn build_empty_child(parent: &ManifestInfo, message: String) -> Result<Manifest, FormatError> {
    let header = ManifestHeader {
        parents: vec![parent.id],
        baseline: Some(parent.id),
        branch: parent.branch.clone(),
        author: CLOSING_AUTHOR.to_owned(),
        time_microseconds: parent.time_microseconds,
        message,
        ..ManifestHeader::default()
    };
    Manifest::build(&header, [])
}
