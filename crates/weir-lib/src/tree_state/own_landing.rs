//! The latest landings of a working tree's own work, which its next commits on that branch name.
//!
//! `land` moves the tree to a tip, so the graph does not tell its next commit from another tree's that starts there.

use std::fs;
use std::path::PathBuf;

use weir_format::{Id, Manifest, ManifestHeader};
use weir_node::LEAF_DIRECTORY;

use crate::leaf::commit_marker::{CommitMarker, replace_symlink};
use crate::{ApiResult, Session};

/// The symlink, in a tree's `.weir`, to the two lists of a [`LandingChain`], joined by `,`. Their ids are joined by `:`.
const OWN_LANDING_FILE: &str = "own-landing";
/// With the landings, this many ids fit into a symlink.
const MAX_PARENT_COUNT: usize = 16;

#[derive(Default)]
struct LandingChain {
    /// As [`ManifestHeader::list_continued_landings`]. There are several if clean merges, which name none, have landed.
    landing_ids: Vec<Id>,
    /// The commits whose children continue those landings, oldest first.
    parent_ids: Vec<Id>,
}

impl LandingChain {
    fn add_parent(&mut self, id: Id) {
        self.parent_ids.retain(|&other| other != id);
        if self.parent_ids.len() >= MAX_PARENT_COUNT {
            self.parent_ids.remove(0);
        }
        self.parent_ids.push(id);
    }
}

/// The record of a session's tree.
pub(crate) struct OwnLanding<'a>(pub &'a Session<'a>);

impl OwnLanding<'_> {
    fn get_path(&self) -> PathBuf {
        self.0.tree_root.join(LEAF_DIRECTORY).join(OWN_LANDING_FILE)
    }

    fn read_chain(&self) -> LandingChain {
        let target = fs::read_link(self.get_path()).unwrap_or_default();
        let target = target.to_string_lossy();
        let (landings, parents) = target.split_once(',').unwrap_or_default();
        let parse_ids = |text: &str| Vec::from_iter(text.split(':').flat_map(str::parse));
        LandingChain {
            landing_ids: parse_ids(landings),
            parent_ids: parse_ids(parents),
        }
    }

    fn write_chain(&self, chain: &LandingChain) -> ApiResult<()> {
        let lists = [&chain.landing_ids, &chain.parent_ids]
            .map(|ids| Vec::from_iter(ids.iter().map(Id::to_string)).join(":"));
        replace_symlink(&self.get_path(), &lists.join(","))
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
        let earlier = self.read_chain();
        let mut landing_ids = vec![landing_id];
        if earlier.parent_ids.contains(&source) {
            landing_ids.extend(earlier.landing_ids.iter().filter(|&&id| id != landing_id));
        }
        if landing_ids.len() > ManifestHeader::MAX_CONTINUED_LANDING_COUNT {
            // The last one leads to all earlier landings.
            landing_ids.remove(landing_ids.len() - 2);
        }
        self.write_chain(&LandingChain {
            landing_ids,
            parent_ids: vec![landing_id, source],
        })
    }

    /// Records that the landing of `source` moves the tree to the tip `checkout_id`.
    pub(crate) fn record_checkout(&self, source: Id, checkout_id: Id) -> ApiResult<()> {
        let mut chain = self.read_chain();
        if !chain.parent_ids.contains(&source) || chain.parent_ids.contains(&checkout_id) {
            return Ok(());
        }
        chain.add_parent(checkout_id);
        self.write_chain(&chain)
    }

    /// Records that a clean merge or a fast-forward has moved the tree from `previous_id` to `merge_id`. That manifest is
    /// the same on every leaf, so it cannot name the tree's landings.
    pub(crate) fn record_merge(&self, previous_id: Id, merge_id: Id) -> ApiResult<()> {
        let history = self.0.leaf.queries.history();
        let previous = history.read_manifest(previous_id)?;
        let landing_ids = self.list_continued_landings(&previous);
        if landing_ids.is_empty()
            || history.read_manifest(merge_id)?.header().branch != previous.header().branch
        {
            return Ok(());
        }
        let mut chain = self.read_chain();
        if chain.landing_ids != landing_ids {
            chain = LandingChain {
                landing_ids,
                parent_ids: Vec::new(),
            };
        }
        chain.add_parent(merge_id);
        self.write_chain(&chain)
    }

    /// Returns the landings that a new child of `parent`, on the same protected branch, continues.
    pub(crate) fn list_continued_landings(&self, parent: &Manifest) -> Vec<Id> {
        let chain = self.read_chain();
        if chain.parent_ids.contains(&parent.id()) {
            chain.landing_ids
        } else if CommitMarker(self.0).is_own_commit(parent.id()) {
            parent.header().list_continued_landings()
        } else {
            Vec::new()
        }
    }
}
