//! Import from and export to git, keeping git's commit ids. docs/git.md describes the mapping.

mod commit;
mod error;
mod export;
mod id_map;
mod import;
mod process;
mod stream;
mod submodules;
mod trees;
mod warning;

use weir_history::History;
use weir_store::{Head, HeadQuery, Store};

pub use self::error::{GitError, Result};
pub use self::export::{ExportReport, ExportedRef};
pub use self::import::{ImportOptions, ImportReport, ImportedBranch};
pub use self::warning::{Warning, WarningKind};

/// A leaf's repository, as the destination of an import or the source of an export.
#[derive(Clone, Copy)]
pub struct Bridge<'a> {
    pub store: &'a Store,
    /// Reads from `store`.
    pub history: &'a History,
    /// Receives the number of commits that were read or written so far. An error cancels the operation.
    pub report_progress: &'a dyn Fn(u64) -> weir_history::Result<()>,
}

impl Bridge<'_> {
    /// Returns the heads of `branch`, or of all branches, ordered by branch and then newest first.
    fn list_heads(&self, branch: Option<&str>, open_only: bool) -> Result<Vec<Head>> {
        Ok(self.store.list_heads(
            HeadQuery {
                branch,
                open_only,
                after: None,
            },
            usize::MAX,
        )?)
    }
}
