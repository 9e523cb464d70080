//! The one rule for which parents of a merge are its mainline.

use weir_format::{Id, ManifestHeader};

use crate::{History, HistoryError, Result};

impl History {
    /// Returns the parents into which the other parents of `header` were merged.
    ///
    /// That is the first parent of a marked merge, of an imported git commit and of a manifest with one parent. Any other
    /// merge has its parents sorted by id, and its mainline is those on its own branch: none, one or several.
    pub fn list_mainline_parents(&self, header: &ManifestHeader) -> Result<Vec<Id>> {
        if header.has_ordered_parents() {
            return Ok(Vec::from_iter(header.parents.first().copied()));
        }
        let mut mainline = Vec::new();
        for &parent in &header.parents {
            let manifest = self.read_manifest(parent).map_err(|error| match error {
                HistoryError::NotVisible(id) => HistoryError::HistoryMissing { missing: vec![id] },
                error => error,
            })?;
            if manifest.header().branch == header.branch {
                mainline.push(parent);
            }
        }
        Ok(mainline)
    }

    /// Makes `ours` the mainline of a new merge that would have none, since no parent is on its branch. If that branch
    /// `is_protected`, it also does so where several would be: a tip and a fork are not interchangeable.
    pub fn assign_mainline(
        &self,
        header: &mut ManifestHeader,
        ours: Option<Id>,
        is_protected: bool,
    ) -> Result<()> {
        if let Some(index) = header.parents.iter().position(|&id| Some(id) == ours)
            && let mainline_count = self.list_mainline_parents(header)?.len()
            && (mainline_count == 0 || is_protected && mainline_count > 1)
        {
            header.parents[..=index].rotate_right(1);
            header.mark_mainline();
        }
        Ok(())
    }

    /// Returns the parents of `header` in git's order: the mainline first.
    pub fn order_parents(&self, header: &ManifestHeader) -> Result<Vec<Id>> {
        let mainline = foldhash::HashSet::from_iter(self.list_mainline_parents(header)?);
        let mut parents = header.parents.clone();
        parents.sort_by_key(|parent| !mainline.contains(parent));
        Ok(parents)
    }

    /// Returns the parent that a first-parent walk follows, or `None` for a root.
    pub fn find_first_parent(&self, header: &ManifestHeader) -> Result<Option<Id>> {
        Ok(self.order_parents(header)?.first().copied())
    }
}
