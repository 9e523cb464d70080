//! Rename detection: a function of one side's diff from the base (journal/renames.md).

mod directory;
mod pairing;
mod similarity;

use std::collections::BTreeMap;

use foldhash::HashSet;
use weir_format::Id;
use weir_format::path::iterate_ancestors;

use self::directory::{StrandedFiles, infer_new_paths};
pub(super) use self::directory::{list_our_stranded_files, list_their_stranded_files};
pub(super) use self::pairing::find_renames;
pub(super) use self::similarity::Signature;
use super::content::{ContentAccess, ContentMerger, MergeCache};
use super::tree::{Path, TreeDiff};
use crate::{Change, History, Result};

/// The renames of one side of a merge that affect the other side's changes.
#[derive(Default)]
pub(super) struct SideRenames {
    /// The target of each renamed file that the other side changed or deleted.
    pub files: BTreeMap<Path, Path>,
    /// Each file that the other side added to a renamed directory, with its new path unless the directory was split.
    pub stranded_files: Vec<(Path, Option<Path>)>,
}

impl SideRenames {
    /// `is_contested` selects the paths that `diff` deletes and the other side changed.
    pub(super) fn detect(
        diff: &TreeDiff,
        is_contested: impl Fn(&[u8]) -> bool,
        stranded_files: StrandedFiles,
        contents: &mut ContentMerger<'_>,
    ) -> Result<Self> {
        let directories: HashSet<&[u8]> = stranded_files.values().map(Vec::as_slice).collect();
        let is_relevant = |path: &[u8]| {
            is_contested(path)
                || iterate_ancestors(path).any(|directory| directories.contains(directory))
        };
        let mut files = find_renames(diff, is_relevant, contents)?;
        let stranded_files = infer_new_paths(&stranded_files, &files);
        files.retain(|source, _| is_contested(source));
        Ok(Self {
            files,
            stranded_files,
        })
    }
}

impl History {
    /// Returns the file of the manifest `old` that the manifest `new` has renamed to `path`.
    pub(crate) fn find_rename_source(&self, old: Id, new: Id, path: &[u8]) -> Result<Option<Path>> {
        let changes = self.diff(Some(old), Some(new))?;
        let mut renames = self.detect_renames(changes, |_| true)?.into_iter();
        Ok(renames.find_map(|(source, target)| (target == path).then_some(source)))
    }

    /// Returns the targets of the renames among `changes`, by source. It has at least those whose source `is_relevant`.
    pub(super) fn detect_renames(
        &self,
        changes: Vec<Change>,
        is_relevant: impl Fn(&[u8]) -> bool,
    ) -> Result<BTreeMap<Path, Path>> {
        let diff = changes
            .into_iter()
            .map(|change| (change.path, [change.old.into(), change.new.into()]))
            .collect();
        let mut cache = MergeCache::default();
        let mut contents = ContentMerger::new(self, &mut cache, ContentAccess::Serial);
        find_renames(&diff, is_relevant, &mut contents)
    }
}
