//! The files of `main`, and what a task does to them. It merges by line numbers, without the product's merge.

use std::collections::BTreeMap;

use weir_history::Tree;

use crate::workload::FileKey;
use crate::workload::tasks::File;

/// What a task does to one file.
pub(crate) enum Operation {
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
pub(crate) struct Conflict;

pub(crate) struct Model {
    pub(crate) files: BTreeMap<FileKey, File>,
    /// The tree of the tip, which has been checked against `files`.
    pub(crate) tree: Tree,
}

impl Model {
    /// Returns the new version of each file if `operations` land now.
    pub(crate) fn predict(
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
}
