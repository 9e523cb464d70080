//! The answers to scoped leaves' queries, as functions of the store.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::sync::Arc;

use weir_format::limits::MAX_MESSAGE_REFERENCE_COUNT;
use weir_format::{Artifact, Id, Ledger, Reference};
use weir_history::{History, HistoryError, MAX_COMPARED_CLOSED_HEAD_COUNT};
use weir_landing::LedgerHeads;
use weir_protocol::find_depth;
use weir_store::{Head, HeadQuery, ManifestInfo, Store, StoreError};

use crate::tips::is_landing_head;
use crate::{BranchRule, Listing, ListingQuery};

/// The most heads, ancestors or timeline entries that one reply covers.
const PAGE_SIZE: usize = 4096;

/// Answers `query`. It blocks on the disk.
pub(super) fn run_query(store: &Store, query: ListingQuery) -> Result<Listing, StoreError> {
    // Retirements are read first, so that the rest of the answer covers the children that caused them.
    let mut retired_heads = Vec::new();
    if let ListingQuery::Timeline {
        unchecked_heads, ..
    }
    | ListingQuery::Branch {
        unchecked_heads, ..
    } = &query
    {
        for &id in unchecked_heads {
            if store.is_visible(id)? && !store.is_head(id)? {
                retired_heads.push(id);
            }
        }
    }
    let mut listing = match query {
        ListingQuery::Heads { rules, after } => list_heads(store, &rules, after)?,
        ListingQuery::Timeline { rules, cursor, .. } => list_timeline(store, &rules, cursor)?,
        ListingQuery::Branch {
            branch,
            unchecked_heads,
        } => list_branch(store, &branch, &unchecked_heads)?,
        ListingQuery::Ancestors { roots, limit } => {
            list_ancestors(store, roots, PAGE_SIZE.min(limit as usize))?
        }
        ListingQuery::MergeBases(heads) => list_merge_bases(store, heads)?,
        ListingQuery::NearestTag { id, tag_page } => list_nearest_tag(store, id, tag_page)?,
    };
    listing.retired_heads.append(&mut retired_heads);
    Ok(listing)
}

fn list_heads(
    store: &Store,
    rules: &[BranchRule],
    after: Option<Id>,
) -> Result<Listing, StoreError> {
    // Read first, so that the timeline after it has every manifest that the heads do not reflect.
    let mut listing = Listing {
        cursor: store.get_visible_count(),
        ..Listing::default()
    };
    let heads = read_open_heads(store, rules, after)?;
    for head in &heads {
        if let Some(depth) = find_depth(rules, &head.branch)
            && !is_landing_head(store, head.id, &head.branch)?
        {
            listing.entries.push((head.id, depth));
        }
    }
    listing.last_id = heads.get(PAGE_SIZE - 1).map(|head| head.id);
    Ok(listing)
}

/// Returns a page of open heads that includes those which `rules` match.
fn read_open_heads(
    store: &Store,
    rules: &[BranchRule],
    after: Option<Id>,
) -> Result<Vec<Head>, StoreError> {
    let query = HeadQuery {
        branch: None,
        after,
        open_only: true,
    };
    if rules.iter().any(|rule| rule.pattern.contains(['*', '?'])) {
        return store.list_heads(query, PAGE_SIZE);
    }
    let branches: BTreeSet<&str> = rules.iter().map(|rule| rule.pattern.as_str()).collect();
    let after_info = match after {
        Some(id) => store.get_manifest_info(id)?,
        None => None,
    };
    let first_branch = after_info.as_ref().map_or("", |info| &info.branch);
    let mut heads = Vec::new();
    for &branch in branches.range(first_branch..) {
        heads.extend(store.list_heads(
            HeadQuery {
                branch: Some(branch),
                ..query
            },
            PAGE_SIZE - heads.len(),
        )?);
    }
    Ok(heads)
}

fn list_branch(store: &Store, branch: &str, unchecked_heads: &[Id]) -> Result<Listing, StoreError> {
    let mut listing = Listing::default();
    let query = HeadQuery {
        branch: Some(branch),
        after: None,
        open_only: true,
    };
    let mut heads = store.list_heads(query, MAX_MESSAGE_REFERENCE_COUNT)?;
    if heads.is_empty() {
        heads = store.list_heads(
            HeadQuery {
                open_only: false,
                ..query
            },
            MAX_COMPARED_CLOSED_HEAD_COUNT,
        )?;
        let last_id = History::new(Arc::new(store.clone()))
            .select_last_closed_head(heads.iter().map(|head| head.id))
            .map_err(convert_history_error)?;
        // Any choice but the newest may depend on history that the leaf lacks.
        if heads.first().map(|head| head.id) != last_id {
            listing.retired_heads = (heads.iter().map(|head| head.id))
                .filter(|&id| Some(id) != last_id && unchecked_heads.contains(&id))
                .collect();
        }
        heads.retain(|head| Some(head.id) == last_id);
    }
    for head in heads {
        if !is_landing_head(store, head.id, branch)? {
            listing.entries.push((head.id, 1));
        }
    }
    Ok(listing)
}

/// Lists the net change of the heads over one page of the timeline. So a leaf skips the manifests that
/// were superseded within the page, unless its depth reaches them.
fn list_timeline(store: &Store, rules: &[BranchRule], cursor: u64) -> Result<Listing, StoreError> {
    let page = store.list_timeline_after(cursor, PAGE_SIZE)?;
    let mut listing = Listing {
        cursor,
        ..Listing::default()
    };
    let mut new_heads: BTreeMap<Id, (&ManifestInfo, u32)> = BTreeMap::new();
    for (index, info) in page.iter().enumerate() {
        listing.cursor = info.ordinal;
        if let Some(depth) = find_depth(rules, &info.branch) {
            for &parent in &info.parents {
                if store
                    .get_manifest_info(parent)?
                    .is_some_and(|parent_info| parent_info.branch == info.branch)
                {
                    new_heads.remove(&parent);
                    listing.retired_heads.push(parent);
                }
            }
            new_heads.insert(info.id, (info, depth));
        }
        if index + 1 == PAGE_SIZE || listing.retired_heads.len() >= PAGE_SIZE {
            listing.last_id = Some(info.id);
            break;
        }
    }
    for (info, depth) in new_heads.into_values() {
        if !info.closed && !is_landing_head(store, info.id, &info.branch)? {
            listing.entries.push((info.id, depth));
        }
    }
    Ok(listing)
}

fn list_merge_bases(store: &Store, [left, right]: [Id; 2]) -> Result<Listing, StoreError> {
    let mut listing = Listing::default();
    let history = History::new(Arc::new(store.clone()));
    match history.find_merge_bases(left, right) {
        Ok(bases) => listing.entries = bases.into_iter().map(|id| (id, 1)).collect(),
        Err(HistoryError::NotVisible(id)) => listing.last_id = Some(id),
        Err(error) => return Err(convert_history_error(error)),
    }
    Ok(listing)
}

fn list_nearest_tag(store: &Store, id: Id, tag_page: Id) -> Result<Listing, StoreError> {
    let mut listing = Listing::default();
    let ledgers = match store.read_artifact(Reference::ledger_page(tag_page))? {
        Some(Artifact::LedgerPage(page)) if page.to_head().ledger == Ledger::Tags => LedgerHeads {
            tags: Some(page.to_head()),
            checks: None,
        },
        _ => {
            listing.last_id = Some(tag_page);
            return Ok(listing);
        }
    };
    let tagged_ids = ledgers.list_tags(store)?.into_iter().map(|tag| tag.target);
    match History::new(Arc::new(store.clone())).find_nearest_tag(store, id, tagged_ids) {
        Ok(ids) => listing.entries = ids.into_iter().map(|id| (id, 1)).collect(),
        Err(HistoryError::NotVisible(_) | HistoryError::HistoryMissing { .. }) => {
            listing.last_id = Some(id)
        }
        Err(error) => return Err(convert_history_error(error)),
    }
    Ok(listing)
}

fn convert_history_error(error: HistoryError) -> StoreError {
    StoreError::Failed {
        reason: error.to_string(),
    }
}

/// Lists the `limit` nearest ancestors of `roots`, each with the depth that remains at it.
fn list_ancestors(
    store: &Store,
    roots: Vec<(Id, u32)>,
    limit: usize,
) -> Result<Listing, StoreError> {
    let mut visited: HashSet<Id> = roots.iter().map(|&(id, _)| id).collect();
    let (mut queue, mut entries) = (VecDeque::from(roots), Vec::new());
    while entries.len() < limit
        && let Some((id, depth)) = queue.pop_front()
    {
        let Some(parent_depth) = BranchRule::get_parent_depth(depth) else {
            continue;
        };
        for parent in store
            .get_manifest_info(id)?
            .into_iter()
            .flat_map(|info| info.parents)
        {
            if visited.insert(parent) {
                queue.push_back((parent, parent_depth));
                entries.push((parent, parent_depth));
            }
        }
    }
    Ok(Listing {
        entries,
        ..Listing::default()
    })
}
