//! The lists of a leaf that the bridge reads besides its history.

use weir_protocol::BranchRecord;
use weir_store::{Head, HeadQuery, ManifestInfo, Store};

use crate::Result;

/// A leaf's heads, tips and timeline.
pub trait Catalog {
    /// Returns the heads of `branch`, or of all branches, ordered by branch and then newest first.
    fn list_heads(&self, branch: Option<&str>, open_only: bool) -> Result<Vec<Head>>;

    /// Returns up to `limit` of the manifests that became visible after the one with `ordinal`, in that order.
    fn list_timeline_after(&self, ordinal: u64, limit: usize) -> Result<Vec<ManifestInfo>>;

    /// Returns the record of each branch that is or was protected.
    fn list_branch_records(&self) -> Result<Vec<BranchRecord>>;
}

impl Catalog for Store {
    fn list_heads(&self, branch: Option<&str>, open_only: bool) -> Result<Vec<Head>> {
        Ok(Store::list_heads(
            self,
            HeadQuery {
                branch,
                open_only,
                after: None,
            },
            usize::MAX,
        )?)
    }

    fn list_timeline_after(&self, ordinal: u64, limit: usize) -> Result<Vec<ManifestInfo>> {
        Ok(Store::list_timeline_after(self, ordinal, limit)?)
    }

    fn list_branch_records(&self) -> Result<Vec<BranchRecord>> {
        Ok(weir_sync::list_branch_records(self)?)
    }
}
