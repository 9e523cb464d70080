//! A merge that a job of its own made with an earlier tip, and what the sequencer can take from it.

use weir_format::path::{is_within, split_path, to_path};
use weir_format::{Id, Manifest};
use weir_history::{Change, History, PathMerge, Tree};

use crate::error::LandingError;

/// The manifest and the files of a source.
#[derive(Clone)]
pub(crate) struct SourceTree {
    pub(crate) manifest: Manifest,
    /// One delta on `base`. The source's own chain may share so little with the base's that each merge would
    /// compare thousands of entries.
    pub(crate) tree: Tree,
    base: Tree,
}

impl SourceTree {
    pub(crate) fn load(history: &History, source: Id, base: Id) -> Result<Self, LandingError> {
        let base = history.load_tree(base)?;
        let changes = base.diff(&history.load_tree(source)?);
        Ok(Self {
            manifest: history.read_manifest(source)?,
            tree: base.apply_changes(changes.iter().map(Change::to_entry))?,
            base,
        })
    }

    /// Whether one side has deleted a file that the other changed, or `tip` a directory that the source adds to. The
    /// merge then looks for renames in all that side's changes since the base.
    pub(crate) fn needs_rename_search(&self, tip: &Tree) -> bool {
        self.tree.layers()[0].entries().any(|entry| {
            let directory = to_path(split_path(entry.path).0);
            let has_directory = |tree: &Tree| tree.iterate_directory(directory).next().is_some();
            match tip.find_file(entry.path) {
                Some(file) => entry.file.is_none() && self.base.find_file(entry.path) != Some(file),
                None => {
                    self.base.find_file(entry.path).is_some()
                        || (!has_directory(tip) && has_directory(&self.base))
                }
            }
        })
    }
}

pub(crate) struct PreparedMerge {
    pub(crate) source: SourceTree,
    pub(crate) bases: Vec<Id>,
    /// The tip that `merge` changes.
    pub(crate) tip: Tree,
    pub(crate) merge: PathMerge,
    /// The last result of [`Self::list_unverified_paths`].
    pub(crate) unverified_paths: Vec<Vec<u8>>,
}

impl PreparedMerge {
    /// Returns the paths whose virtual base a job must verify again before `merge`, made with the later `tip`, can land.
    /// On those the bases differ, the source has an effect, and the tip has changed.
    pub(crate) fn list_unverified_paths(
        &self,
        history: &History,
        tip: &Tree,
        merge: &PathMerge,
    ) -> Result<Vec<Vec<u8>>, LandingError> {
        let mut paths = [&self.merge, merge].map(list_explained_paths).concat();
        paths.retain(|path| self.has_changed(tip, path));
        if !paths.is_empty() {
            let bases = self.bases.iter().map(|&base| history.load_tree(base));
            let bases = bases.collect::<Result<Vec<_>, _>>()?;
            paths.retain(|path| {
                let file = bases[0].find_file(path);
                bases[1..].iter().any(|base| base.find_file(path) != file)
            });
        }
        Ok(paths.into_iter().map(<[u8]>::to_vec).collect())
    }

    /// Returns the paths of this merge that have changed in `tip` since.
    pub(crate) fn list_contended_paths(&self, tip: &Tree) -> Vec<Vec<u8>> {
        list_explained_paths(&self.merge)
            .into_iter()
            .filter(|path| self.has_changed(tip, path))
            .map(<[u8]>::to_vec)
            .collect()
    }

    /// Whether the result also holds with the later `tip`, given the renames that it found.
    pub(crate) fn holds_with(&self, history: &History, tip: &Tree) -> bool {
        let later_changes = history.list_structural_changes(&self.tip, tip);
        if later_changes
            .iter()
            .any(|change| split_path(&change.path).1 == b".gitattributes")
        {
            return false;
        }
        let result = &self.merge.tree;
        let is_structural = |change: &&Change| change.old.is_none() || change.new.is_none();
        for later in &later_changes {
            let mut own_changes = result.changes.iter().filter(is_structural);
            if self.merge.source_paths.binary_search(&later.path).is_ok()
                || own_changes.any(|own| {
                    is_beside(&own.path, &later.path) || is_beside(&later.path, &own.path)
                })
            {
                return false;
            }
        }
        let mut conflicts = result.conflicts.iter();
        self.list_contended_paths(tip).is_empty()
            && !conflicts.any(|conflict| self.has_changed(tip, &conflict.path))
    }

    fn has_changed(&self, tip: &Tree, path: &[u8]) -> bool {
        self.tip.find_file(path) != tip.find_file(path)
    }
}

/// Whether adding or deleting `other` can replace `path`, or create or empty a directory that has it.
fn is_beside(path: &[u8], other: &[u8]) -> bool {
    match to_path(split_path(other).0) {
        b"" => is_within(path, other),
        directory => is_within(path, directory),
    }
}

/// Returns the paths that the source changed or that a rename involves, sorted.
pub(crate) fn list_explained_paths(merge: &PathMerge) -> Vec<&[u8]> {
    let mut paths: Vec<&[u8]> = merge.source_paths.iter().map(Vec::as_slice).collect();
    for rename in &merge.tree.renames {
        paths.extend([rename.source.as_slice(), rename.target.as_slice()]);
    }
    paths.sort_unstable();
    paths
}
