//! A range that neither a scoped leaf nor a hub can list alone: the leaf lacks ancestors of the excluded side, and the
//! hub lacks the leaf's unpushed commits.

use std::collections::{HashMap, HashSet};

use weir_format::Id;
use weir_store::Store;

use crate::history::hub_queries::{HUB_TIMEOUT, ask_hubs};
use crate::{ApiResult, Context, ErrorCode, HubClient, LogQuery, PageRequest, Queries, Session};

/// The part of a range that the leaf holds.
#[derive(Default)]
pub(super) struct ScopedRange {
    pub ids: HashSet<Id>,
    /// Whether the range has commits that the leaf lacks.
    pub is_truncated: bool,
    /// Whether the leaf lacks a parent of one of `ids`.
    pub has_absent_parent: bool,
}

impl ScopedRange {
    /// Finds the ancestors of `start` that are not ancestors of `exclude`. It needs no hub if all descend from `exclude`.
    pub(super) fn find(
        start: Id,
        exclude: Id,
        session: &Session,
        context: &Context,
    ) -> ApiResult<Self> {
        let store = session.leaf.queries.store();
        let excluded_ids = Self::collect(store, exclude, |_| Ok(false))?.1;
        let (range, _) = Self::collect(store, start, |id| Ok(excluded_ids.contains(&id)))?;
        if !range.is_truncated && range.descends_from(exclude, store)? {
            return Ok(range);
        }
        let result = ask_hubs(session, context, HUB_TIMEOUT, |hub| {
            let mut ancestry = HubAncestry::new(hub, store, exclude)?;
            let is_excluded = |id| Ok(excluded_ids.contains(&id) || ancestry.contains(id)?);
            Ok(Self::collect(store, start, is_excluded)?.0)
        });
        result.map_err(|error| {
            error.with_context(format!("only a hub knows all ancestors of {exclude:.12}"))
        })
    }

    /// Walks from `start` to the excluded and the absent commits. Also returns every id that it has reached.
    fn collect(
        store: &Store,
        start: Id,
        mut is_excluded: impl FnMut(Id) -> ApiResult<bool>,
    ) -> ApiResult<(Self, HashSet<Id>)> {
        let mut range = Self::default();
        let mut reached_ids = HashSet::from([start]);
        let mut stack = vec![start];
        while let Some(id) = stack.pop() {
            let info = store.get_manifest_info(id)?;
            range.has_absent_parent |= info.is_none();
            if is_excluded(id)? {
                continue;
            }
            let Some(info) = info else {
                range.is_truncated = true;
                continue;
            };
            range.ids.insert(id);
            stack.extend(info.parents.iter().filter(|&&id| reached_ids.insert(id)));
        }
        Ok((range, reached_ids))
    }

    /// Returns whether every commit of the range descends from `ancestor`.
    fn descends_from(&self, ancestor: Id, store: &Store) -> ApiResult<bool> {
        for &id in &self.ids {
            let parents = list_parents(store, id)?;
            if !parents
                .iter()
                .any(|parent| *parent == ancestor || self.ids.contains(parent))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn list_parents(store: &Store, id: Id) -> ApiResult<Vec<Id>> {
    let info = store.get_manifest_info(id)?;
    Ok(info.map(|info| info.parents).unwrap_or_default())
}

/// The ancestors of one commit that a hub shows.
struct HubAncestry<'a> {
    hub: &'a HubClient,
    /// The newest of them, each with the commits that are known not to be its ancestors.
    heads: HashMap<Id, HashSet<Id>>,
}

impl<'a> HubAncestry<'a> {
    fn new(hub: &'a HubClient, store: &Store, id: Id) -> ApiResult<Self> {
        let mut heads = HashMap::new();
        ScopedRange::collect(store, id, |id| {
            match hub.resolve_revision(&id.to_string()) {
                Ok(_) => heads.insert(id, HashSet::new()),
                Err(error) if is_not_shown(error.code) && store.is_visible(id)? => {
                    return Ok(false);
                }
                Err(error) => return Err(error),
            };
            Ok(true)
        })?;
        Ok(Self { hub, heads })
    }

    fn contains(&mut self, id: Id) -> ApiResult<bool> {
        for (&head, other_ids) in &mut self.heads {
            let query = LogQuery {
                start: Some(id),
                exclude: Some(head),
                ..LogQuery::default()
            };
            let mut request = PageRequest::default();
            while !other_ids.contains(&id) {
                let page = match self.hub.list_manifests(&query, &request) {
                    // A hub shows every ancestor of `head`.
                    Err(error) if is_not_shown(error.code) => return Ok(false),
                    result => result?,
                };
                if page.manifests.is_empty() && page.next_cursor.is_none() {
                    return Ok(true);
                }
                other_ids.extend(page.manifests.iter().map(|manifest| manifest.id));
                request.cursor = page.next_cursor;
            }
        }
        Ok(false)
    }
}

fn is_not_shown(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::UnknownId | ErrorCode::NotVisible)
}
