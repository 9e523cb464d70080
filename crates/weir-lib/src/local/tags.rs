//! The tags that this node shows.

use weir_format::Id;
use weir_protocol::Tag;
use weir_store::Store;

use crate::records::format_unix_time;
use crate::{ApiResult, TagList, TagRecord};

/// A revision with this prefix names a tag.
const TAG_PREFIX: &str = "refs/tags/";
/// A revision with this prefix names a branch, even if a tag has that name.
const BRANCH_PREFIX: &str = "refs/heads/";

/// Returns the name of the branch that `revision` means if it has the prefix of a branch.
pub(crate) fn strip_branch_prefix(revision: &str) -> Option<&str> {
    revision.strip_prefix(BRANCH_PREFIX)
}

/// Returns whether `revision` has the prefix of a tag, and so never means a branch.
pub(crate) fn is_qualified_tag(revision: &str) -> bool {
    revision.starts_with(TAG_PREFIX)
}

pub(super) fn find_target(store: &Store, revision: &str) -> ApiResult<Option<Id>> {
    let name = revision.strip_prefix(TAG_PREFIX).unwrap_or(revision);
    Ok(weir_sync::find_tag(store, name)?.map(|tag| tag.target))
}

pub(super) fn describe_tags(store: &Store) -> ApiResult<TagList> {
    let to_record = |tag: Tag| TagRecord {
        name: tag.name,
        id: tag.target,
        created_by: tag.created_by,
        time: format_unix_time(tag.time),
    };
    weir_sync::require_complete_ledger(store, weir_format::Ledger::Tags)?;
    let mut tags = Vec::new();
    for tag in weir_sync::list_tags(store)? {
        // A page does not reference its commits, so it may arrive first. A scoped leaf fetches one when it is named.
        if store.is_scoped() || store.is_visible(tag.target)? {
            tags.push(to_record(tag));
        }
    }
    Ok(TagList { tags })
}
