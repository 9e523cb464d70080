//! The latest landing of a working tree's own work, which its next commits on that branch name.
//!
//! `land` moves the tree to a tip, so the graph does not tell its next commit from another tree's that starts there.

use std::fs;
use std::path::PathBuf;

use weir_format::{Id, Manifest};
use weir_node::LEAF_DIRECTORY;

use crate::leaf::commit_marker::{CommitMarker, replace_symlink};
use crate::{ApiResult, Session};

/// The symlink, in a tree's `.weir`, to the landing's id and the other commits from which the tree may continue, joined by `:`.
const OWN_LANDING_FILE: &str = "own-landing";

/// The record of a session's tree.
pub(crate) struct OwnLanding<'a>(pub &'a Session<'a>);

impl OwnLanding<'_> {
    fn get_path(&self) -> PathBuf {
        self.0.tree_root.join(LEAF_DIRECTORY).join(OWN_LANDING_FILE)
    }

    fn read_ids(&self) -> Vec<Id> {
        let target = fs::read_link(self.get_path()).unwrap_or_default();
        Vec::from_iter(target.to_string_lossy().split(':').flat_map(str::parse))
    }

    fn write_ids(&self, ids: &[Id]) -> ApiResult<()> {
        let ids = Vec::from_iter(ids.iter().map(Id::to_string));
        replace_symlink(&self.get_path(), &ids.join(":"))
    }

    /// Records that the tree's request has landed `source` on `branch` as `landing_id`, unless that is a tip which the
    /// tree has only checked out.
    pub(crate) fn record_landing(
        &self,
        source: Id,
        branch: &str,
        landing_id: Id,
        already_landed: bool,
    ) -> ApiResult<()> {
        if already_landed && !CommitMarker(self.0).is_own_commit(source) {
            let manifest = self.0.leaf.queries.history().read_manifest(source)?;
            if manifest.header().branch == branch {
                return Ok(());
            }
        }
        self.write_ids(&[landing_id, source])
    }

    /// Records that the landing of `source` moves the tree to the tip `checkout_id`.
    pub(crate) fn record_checkout(&self, source: Id, checkout_id: Id) -> ApiResult<()> {
        let ids = self.read_ids();
        if !ids.contains(&source) || ids.contains(&checkout_id) {
            return Ok(());
        }
        self.write_ids(&[ids[0], source, checkout_id])
    }

    /// Returns the landing that a new child of `parent`, on the same protected branch, continues.
    pub(crate) fn find_continued_landing(&self, parent: &Manifest) -> Option<Id> {
        let ids = self.read_ids();
        if ids.contains(&parent.id()) {
            return Some(ids[0]);
        }
        let landing_id = parent.header().get_continued_landing()?;
        (CommitMarker(self.0).is_own_commit(parent.id())).then_some(landing_id)
    }
}
