//! The lists of a leaf that the bridge reads besides its history.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_protocol::{BranchRecord, Tag};
use weir_store::Head;

use crate::Result;

/// Which manifests [`Catalog::find_by_time`] returns.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimeQuery {
    /// Their times, in whole seconds.
    pub seconds: BTreeSet<i64>,
    /// If not empty, manifests that descend from none of these may be left out.
    pub ancestors: BTreeSet<Id>,
}

/// A leaf's heads, tips and timeline.
pub trait Catalog {
    /// Returns the heads of `branch`, or of all branches, ordered by branch and then newest first.
    fn list_heads(&self, branch: Option<&str>, open_only: bool) -> Result<Vec<Head>>;

    /// Returns up to `limit` open heads of the branches that start with `prefix`, in the same order.
    fn list_open_heads(&self, prefix: &str, limit: usize) -> Result<Vec<Head>>;

    /// Returns the manifest of each of `git_ids` that was imported from a repository.
    fn find_imported(&self, git_ids: &[String]) -> Result<Vec<Option<Id>>>;

    /// Returns the id of each git commit that was imported without a parent.
    fn list_imported_roots(&self) -> Result<Vec<String>>;

    /// Returns the visible manifests that match `query`.
    fn find_by_time(&self, query: &TimeQuery) -> Result<Vec<Id>>;

    /// Returns the record of each branch that is or was protected.
    fn list_branch_records(&self) -> Result<Vec<BranchRecord>>;

    /// Returns what `NAME@passed` means, by branch, where it means anything.
    fn list_passed_tips(&self) -> Result<BTreeMap<String, Id>> {
        Ok(BTreeMap::new())
    }

    /// Returns the tags, in order of name.
    fn list_tags(&self) -> Result<Vec<Tag>>;

    /// Returns a value that changes whenever the tags do.
    fn get_tags_version(&self) -> Result<Option<Id>>;
}
