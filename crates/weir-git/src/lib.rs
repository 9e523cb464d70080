//! Import from and export to git, keeping git's commit ids. docs/reference/git.md describes the mapping.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod ancestor_set;
mod catalog;
mod commit;
mod error;
mod existing;
mod export;
mod former_heads;
mod id_map;
mod import;
mod lfs;
mod lfs_rules;
mod lfs_uploads;
mod merged_branches;
mod mirror;
mod process;
mod ref_manifests;
mod stream;
mod sync;
mod tags;
mod trees;
mod warning;

use weir_format::Id;
use weir_history::History;

pub use self::catalog::{Catalog, TimeQuery};
pub use self::commit::{
    DIRECTORY_HEADER, MANIFEST_HEADER, encode_commit, list_git_parents, skip_ref_manifests,
};
pub use self::error::{GitError, Result};
pub use self::export::{ExportReport, ExportedRef, ObjectFormat};
pub use self::import::{
    ImportMatcher, ImportMatches, ImportOptions, ImportQuery, ImportReport, ImportedBranch,
    ImportedTag, build_push_landing_message, match_import,
};
pub use self::lfs::{LfsStore, Pointer as LfsPointer};
pub use self::mirror::{
    Advertisement, FetchRequest, ImportedPush, Mirror, PushOrder, PushRequest, PushedObjects,
    RefChange, RefOutcome, RefUpdate, Service,
};
pub use self::tags::write_tag_objects;
pub use self::warning::{Warning, WarningKind};

/// A leaf's repository, as the destination of an import or the source of an export.
#[derive(Clone, Copy)]
pub struct Bridge<'a> {
    /// The leaf's heads, tips and timeline.
    pub store: &'a dyn Catalog,
    /// The leaf's manifests and content.
    pub history: &'a History,
    /// Receives the number of commits that were read or written so far. An error cancels the operation.
    pub report_progress: &'a dyn Fn(u64) -> weir_history::Result<()>,
}

impl Bridge<'_> {
    fn is_visible(&self, id: Id) -> Result<bool> {
        Ok(self.history.repository().get_graph_node(id)?.is_some())
    }
}
