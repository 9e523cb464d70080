//! The entries of the next index, written and hashed before the update knows them (journal/design/git-index.md).
//!
//! A draft is only a prediction. It is used if it has exactly the bytes of the real entries.

use std::fs::File;
use std::io;
use std::path::PathBuf;

use sha1::Sha1;

use super::splicing::EncodedEntries;
use super::{Extension, Index, Replacement, SplicedIndex};
use crate::Result;
use crate::files::{Files, delete_file};

/// A temporary file with the header and the entries of an index.
pub(super) struct Draft {
    /// Its ranges are those of the index that owns this draft.
    entries: EncodedEntries,
    hasher: Sha1,
    file: File,
    path: TemporaryPath,
}

/// Dropping it deletes the file, unless the path has been taken.
struct TemporaryPath(Option<PathBuf>);

impl Drop for TemporaryPath {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.0.as_deref().map(delete_file) {
            tracing::info!(%error, "cannot delete an unused git index");
        }
    }
}

impl Index {
    /// Writes and hashes these entries after the sorted `replacements`, for [`SplicedIndex::write_file`].
    pub(crate) fn write_draft(
        &self,
        files: &Files,
        replacements: &[Replacement<'_>],
    ) -> io::Result<()> {
        let mut draft = self.draft.lock();
        // An earlier one has the same path.
        *draft = None;
        let (file, path) = files.create_temporary_file("draft-index")?;
        let (path, index) = (TemporaryPath(Some(path)), self.splice(replacements));
        let (hasher, ()) = index.write_and_hash_entries(&file, || ())?;
        *draft = Some(Draft {
            entries: index.entries,
            hasher,
            file,
            path,
        });
        Ok(())
    }
}

impl SplicedIndex<'_> {
    /// Writes the index to a temporary file, and returns that with its path. It continues a draft that has these entries.
    pub(crate) fn write_file(
        &self,
        files: &Files,
        build_extensions: impl FnOnce() -> Result<Vec<Extension>>,
    ) -> Result<(File, PathBuf)> {
        let is_exact = |draft: &Draft| {
            let draft_parts = draft.entries.iterate_parts(self.old_index);
            has_equal_bytes(draft_parts, self.entries.iterate_parts(self.old_index))
        };
        let Some(mut draft) = self.old_index.draft.lock().take().filter(is_exact) else {
            let (file, path) = files.create_temporary_file("index")?;
            return self
                .write_to(&file, build_extensions)
                .map(|()| (file, path));
        };
        self.write_suffix(&draft.file, draft.hasher, build_extensions()?)?;
        Ok((draft.file, draft.path.0.take().unwrap_or_default()))
    }
}

/// Whether the concatenations of the nonempty `left_parts` and `right_parts` are equal. Bytes at one address are not read.
fn has_equal_bytes<'a>(
    mut left_parts: impl Iterator<Item = &'a [u8]>,
    mut right_parts: impl Iterator<Item = &'a [u8]>,
) -> bool {
    let (mut left, mut right) = (left_parts.next(), right_parts.next());
    while let (Some(left_part), Some(right_part)) = (left, right) {
        let length = left_part.len().min(right_part.len());
        let [(left_prefix, left_rest), (right_prefix, right_rest)] =
            [left_part, right_part].map(|part| part.split_at(length));
        if !std::ptr::eq(left_prefix, right_prefix) && left_prefix != right_prefix {
            return false;
        }
        let is_nonempty = |rest: &&[u8]| !rest.is_empty();
        left = (Some(left_rest).filter(is_nonempty)).or_else(|| left_parts.next());
        right = (Some(right_rest).filter(is_nonempty)).or_else(|| right_parts.next());
    }
    left.is_none() && right.is_none()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::fs;

    use gix_hash::ObjectId;
    use gix_index::entry::{Flags, Mode, Stat};
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::files::PRIVATE_DIRECTORY;
    use crate::tree::GitFile;

    const PATHS: [&[u8]; 3] = [b"a", b"b/long-name", b"c"];

    /// `versions` has the new version of each index of [`PATHS`]. Version 0 deletes the entry, and 1 and 2 have one id.
    fn build_replacements(versions: &BTreeMap<usize, u8>) -> Vec<Replacement<'static>> {
        let build_replacement = |(&index, &version): (&usize, &u8)| Replacement {
            path: PATHS[index],
            file: (version > 0).then_some(GitFile {
                mode: Mode::FILE,
                id: ObjectId::from([version.max(2); 20]),
            }),
            flags: Flags::empty(),
            stat: Stat {
                ino: version.min(2).into(),
                ..Stat::default()
            },
            min_index: 0,
        };
        versions.iter().map(build_replacement).collect()
    }

    #[test]
    fn draft_is_used_if_and_only_if_it_has_the_entries_and_no_file_remains() {
        let directory = tempfile::tempdir().unwrap();
        let files = Files::open(directory.path()).unwrap();
        files.create_directory(PRIVATE_DIRECTORY).unwrap();
        let write_index = |index: &Index, replacements: &[Replacement<'_>]| {
            let build_extensions = || Ok(vec![(*b"TEST", b"data".to_vec())]);
            let result = index
                .splice(replacements)
                .write_file(&files, build_extensions);
            let (_, path) = result.unwrap();
            let content = fs::read(&path).unwrap();
            fs::remove_file(&path).unwrap();
            (content, path.ends_with("new-draft-index"))
        };
        let (mut random, mut used_count) = (rand::rngs::StdRng::seed_from_u64(0), 0);
        let mut generate_replacements = || {
            let versions = (0..random.random_range(0..4)).map(|_| {
                (
                    random.random_range(0..PATHS.len()),
                    random.random_range(0..4),
                )
            });
            build_replacements(&versions.collect())
        };
        for _ in 0..1000 {
            let [old, predicted, actual] = [(); 3].map(|()| generate_replacements());
            let empty_index = Index::create_empty().unwrap();
            let index = empty_index.splice(&old).to_index().unwrap().unwrap();
            let [(predicted_content, _), (expected_content, _)] =
                [&predicted, &actual].map(|replacements| write_index(&index, replacements));
            index.write_draft(&files, &old).unwrap();
            index.write_draft(&files, &predicted).unwrap();
            let is_exact = predicted_content == expected_content;
            assert_eq!(write_index(&index, &actual), (expected_content, is_exact));
            used_count += usize::from(is_exact);
            index.write_draft(&files, &predicted).unwrap();
            drop(index);
            assert_eq!(files.join(PRIVATE_DIRECTORY).read_dir().unwrap().count(), 0);
        }
        assert!((100..900).contains(&used_count), "{used_count}");
    }
}
