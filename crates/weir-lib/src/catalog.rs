//! The git bridge's view of a store.

use weir_format::{Id, Ledger};
use weir_git::{Catalog, Result, TimeQuery};
use weir_history::HistoryError;
use weir_protocol::{BranchRecord, Tag};
use weir_store::{Head, HeadQuery, Store};

use crate::LocalQueries;

const TIMELINE_PAGE_SIZE: usize = 4096;

/// The [`Catalog`] of a store that this process has open.
pub struct StoreCatalog {
    store: Store,
    /// A tree's view of the store, in which another tree's unacknowledged close has no effect (I16).
    queries: Option<LocalQueries>,
}

impl StoreCatalog {
    /// Returns the catalog of everything in `store`.
    pub fn new(store: Store) -> Self {
        let queries = None;
        Self { store, queries }
    }

    /// Returns the catalog of a leaf's store, as the tree of `queries` sees it.
    pub(crate) fn from_queries(queries: &LocalQueries) -> Self {
        Self {
            store: queries.store().clone(),
            queries: Some(queries.clone()),
        }
    }
}

impl Catalog for StoreCatalog {
    fn list_heads(&self, branch: Option<&str>, open_only: bool) -> Result<Vec<Head>> {
        if let Some(queries) = &self.queries {
            let heads = queries.list_heads_without_withheld_closes(branch, open_only);
            return Ok(heads.map_err(|error| HistoryError::Storage(error.into()))?);
        }
        Ok(Store::list_heads(
            &self.store,
            HeadQuery {
                branch,
                open_only,
                after: None,
            },
            usize::MAX,
        )?)
    }

    fn list_open_heads(&self, prefix: &str, limit: usize) -> Result<Vec<Head>> {
        Ok(self.store.list_open_heads_by_prefix(prefix, limit)?)
    }

    fn find_imported(&self, git_ids: &[String]) -> Result<Vec<Option<Id>>> {
        git_ids
            .iter()
            .map(|git_id| Ok(Store::find_imported(&self.store, git_id)?))
            .collect()
    }

    fn list_imported_roots(&self) -> Result<Vec<String>> {
        Ok(Store::list_imported_roots(&self.store)?)
    }

    fn find_by_time(&self, query: &TimeQuery) -> Result<Vec<Id>> {
        let mut ids = Vec::new();
        if query.seconds.is_empty() {
            return Ok(ids);
        }
        // Only on a scoped leaf can a manifest become visible before its ancestors.
        let mut ordinals = Vec::new();
        if !self.store.is_scoped() {
            for &id in &query.ancestors {
                ordinals.extend(self.store.get_manifest_info(id)?.map(|info| info.ordinal));
            }
        }
        let mut ordinal = ordinals.into_iter().min().unwrap_or(0);
        while let page @ [.., last] = &self
            .store
            .list_timeline_after(ordinal, TIMELINE_PAGE_SIZE)?[..]
        {
            for info in page {
                if query
                    .seconds
                    .contains(&(info.time_microseconds.max(0) / 1_000_000))
                {
                    ids.push(info.id);
                }
            }
            ordinal = last.ordinal;
        }
        Ok(ids)
    }

    fn list_branch_records(&self) -> Result<Vec<BranchRecord>> {
        Ok(weir_sync::list_branch_records(&self.store)?)
    }

    fn list_passed_tips(&self) -> Result<std::collections::BTreeMap<String, Id>> {
        let mut tips = std::collections::BTreeMap::new();
        for record in self.list_branch_records()? {
            tips.extend(
                weir_sync::read_passed_tip(&self.store, &record.branch)?
                    .map(|id| (record.branch, id)),
            );
        }
        Ok(tips)
    }

    fn list_tags(&self) -> Result<Vec<Tag>> {
        Ok(weir_sync::list_tags(&self.store)?)
    }

    fn get_tags_version(&self) -> Result<Option<Id>> {
        Ok(weir_sync::read_ledger_head(&self.store, Ledger::Tags)?.map(|head| head.id))
    }
}
