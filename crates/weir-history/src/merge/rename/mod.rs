//! Rename detection: a function of one side's diff from the base (journal/design/renames.md).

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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{Rng, SeedableRng};
    use weir_format::{FileState, Kind, Mode, Record};

    use super::*;
    use crate::{MemoryRepository, RecordSink};

    #[test]
    fn search_from_one_file_finds_only_pairs_that_a_comparison_of_all_files_finds() {
        let mut pair_count = 0;
        for seed in 0..40 {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let repository = Arc::new(MemoryRepository::default());
            let history = History::new(repository.clone());
            let mut changes = Vec::new();
            for index in 0..20 {
                let mut lines = Vec::from_iter((0..40).map(|index| format!("line {index:08}\n")));
                for is_source in [true, false] {
                    for _ in 0..random.random_range(0..4) {
                        lines[random.random_range(0..40)] = format!("{}\n", random.random::<u64>());
                    }
                    let record = Record::from_content(Kind::Blob, lines.concat()).unwrap();
                    let file = FileState {
                        mode: Mode::File,
                        content: record.reference(),
                    };
                    repository.write_record(record).unwrap();
                    let name = random.random_range(0..6);
                    changes.push(Change {
                        path: format!("module{index}/{is_source}/name{name}").into(),
                        old: is_source.then_some(file),
                        new: (!is_source).then_some(file),
                    });
                }
            }
            let expected = history.detect_renames(changes.clone(), |_| true).unwrap();
            for change in &changes {
                let is_relevant = |path: &[u8]| path == change.path;
                for (source, target) in history
                    .detect_renames(changes.clone(), is_relevant)
                    .unwrap()
                {
                    assert_eq!(expected.get(&source), Some(&target), "seed {seed}");
                    pair_count += 1;
                }
            }
        }
        assert!(pair_count > 100, "{pair_count}");
    }
}
