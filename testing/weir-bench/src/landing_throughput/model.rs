//! The files of `main`, and what a task does to them. It merges by line numbers, without the product's merge.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use weir_format::{FileState, Id, Kind, Mode, Reference};
use weir_history::{Change, Tree};

use crate::workload::FileKey;

/// The lines from one region to the next. The lines between them never change.
pub(super) const REGION_STRIDE: usize = 8;
pub(super) const REGION_LINE_COUNT: usize = 3;

/// One version of a file.
#[derive(Clone)]
pub(super) struct File {
    pub(super) path: String,
    pub(super) content: Bytes,
    pub(super) id: Id,
}

impl File {
    pub(super) fn new(path: String, content: Bytes) -> Self {
        Self {
            path,
            id: Id::compute(Kind::Blob, &content),
            content,
        }
    }

    pub(super) fn get_state(&self) -> FileState {
        FileState {
            mode: Mode::File,
            content: Reference::blob(self.id),
        }
    }

    pub(super) fn count_regions(&self) -> usize {
        memchr::memchr_iter(b'\n', &self.content).count() / REGION_STRIDE
    }

    pub(super) fn get_region(&self, index: usize) -> &[u8] {
        &self.content[self.find_region(index)]
    }

    pub(super) fn replace_region(&self, index: usize, text: &[u8]) -> Self {
        let Range { start, end } = self.find_region(index);
        let content = [&self.content[..start], text, &self.content[end..]].concat();
        Self::new(self.path.clone(), content.into())
    }

    fn find_region(&self, index: usize) -> Range<usize> {
        let mut line_ends = memchr::memchr_iter(b'\n', &self.content);
        let mut skip_lines = |count| line_ends.nth(count - 1).expect("the file has the region") + 1;
        skip_lines(index * REGION_STRIDE + 1)..skip_lines(REGION_LINE_COUNT)
    }
}

/// What a task does to one file.
pub(super) enum Operation {
    Edit {
        region_index: usize,
        old_text: Vec<u8>,
        new_text: Vec<u8>,
    },
    Add(File),
    Delete(File),
    Rename {
        old_path: String,
        new_path: String,
    },
}

/// A task cannot land.
pub(super) struct Conflict;

pub(super) struct Model {
    pub(super) files: BTreeMap<FileKey, File>,
    /// The tree of the tip, which has been checked against `files`.
    pub(super) tree: Tree,
}

impl Model {
    /// Returns the new version of each file if `operations` land now.
    pub(super) fn predict(
        &self,
        operations: &[(FileKey, Operation)],
    ) -> Result<Vec<(FileKey, Option<File>)>, Conflict> {
        let mut results = Vec::new();
        for (key, operation) in operations {
            let result = match (operation, self.files.get(key)) {
                (
                    Operation::Edit {
                        region_index,
                        old_text,
                        new_text,
                    },
                    Some(file),
                ) if file.get_region(*region_index) == old_text => {
                    Some(file.replace_region(*region_index, new_text))
                }
                (Operation::Add(file), None) => Some(file.clone()),
                (Operation::Delete(old), current)
                    if current.is_none_or(|file| file.id == old.id && file.path == old.path) =>
                {
                    None
                }
                (Operation::Rename { old_path, new_path }, Some(file))
                    if file.path == *old_path =>
                {
                    Some(File {
                        path: new_path.clone(),
                        ..file.clone()
                    })
                }
                _ => return Err(Conflict),
            };
            results.push((*key, result));
        }
        Ok(results)
    }

    /// Returns what the versions `results` change in the tree, sorted by path.
    pub(super) fn list_changes(&self, results: &[(FileKey, Option<File>)]) -> Vec<Change> {
        let mut states: BTreeMap<&str, [Option<FileState>; 2]> = BTreeMap::new();
        for (key, result) in results {
            for (side_index, file) in [self.files.get(key), result.as_ref()]
                .into_iter()
                .enumerate()
            {
                if let Some(file) = file {
                    states.entry(&file.path).or_default()[side_index] = Some(file.get_state());
                }
            }
        }
        states
            .into_iter()
            .map(|(path, [old, new])| Change {
                path: path.into(),
                old,
                new,
            })
            .collect()
    }
}
