//! A commit's tree while its file commands are applied.

use std::collections::BTreeMap;
use std::rc::Rc;

use bstr::ByteSlice;
use weir_format::path::iterate_ancestors;
use weir_format::{Entry, FileState, escape_path, validate_path};
use weir_history::{HistoryError, Tree};

use super::{Item, Operation};
use crate::commit::Submodules;

/// A git tree: weir's files, and the submodules.
#[derive(Clone, Default)]
pub(super) struct Snapshot {
    pub tree: Tree,
    pub submodules: Rc<Submodules>,
}

/// A snapshot with changes. Every removal is explicit in `files`.
#[derive(Default)]
pub(super) struct TreeBuilder {
    base: Snapshot,
    /// The submodules before any change. Those of `base` change with the tree builder.
    old_submodules: Rc<Submodules>,
    files: BTreeMap<Vec<u8>, Option<FileState>>,
}

impl TreeBuilder {
    pub(super) fn new(base: Snapshot) -> Self {
        Self {
            old_submodules: base.submodules.clone(),
            base,
            files: BTreeMap::new(),
        }
    }

    pub(super) fn apply_operation(&mut self, operation: Operation) -> Result<(), String> {
        match operation {
            Operation::Set(path, item) => self.set_item(path, item),
            // Where a file becomes a directory, `git fast-export` writes `M a/b` and then `D a`. It means the file,
            // although `git fast-import` then deletes the new directory.
            Operation::Delete(path) if self.was_replaced(&path) => {}
            Operation::Delete(path) => self.remove_items(&path),
            Operation::DeleteAll => *self = Self::default(),
            Operation::Copy {
                source,
                target,
                is_rename,
            } => {
                let items = self.list_items(&source);
                if items.is_empty() {
                    return Err(format!(
                        "the path {:?} is not in the tree",
                        escape_path(&source)
                    ));
                }
                if is_rename {
                    self.remove_items(&source);
                }
                self.remove_items(&target);
                for (path, item) in items {
                    let relative_path =
                        path[source.len()..].trim_start_with(|character| character == '/');
                    let separator = if target.is_empty() || relative_path.is_empty() {
                        ""
                    } else {
                        "/"
                    };
                    let path = [&target, separator.as_bytes(), relative_path].concat();
                    validate_path(&path).map_err(|error| error.to_string())?;
                    self.set_item(path, item);
                }
            }
        }
        Ok(())
    }

    pub(super) fn finish(self) -> Result<Snapshot, HistoryError> {
        let entries = self.files.iter().map(|(path, &file)| Entry { path, file });
        Ok(Snapshot {
            tree: self.base.tree.apply_changes(entries)?,
            submodules: self.base.submodules,
        })
    }

    /// Returns whether the base has an item at `path` that an earlier operation removed.
    fn was_replaced(&self, path: &[u8]) -> bool {
        self.find_item(path).is_none()
            && (self.old_submodules.contains_key(path) || self.base.tree.find_file(path).is_some())
    }

    fn find_item(&self, path: &[u8]) -> Option<Item> {
        let file = self
            .files
            .get(path)
            .map_or_else(|| self.base.tree.find_file(path), |&file| file);
        file.map(Item::File)
            .or_else(|| self.base.submodules.get(path).cloned().map(Item::Submodule))
    }

    /// Returns the item at `path`, or else those below it. The empty path is the root.
    fn list_items(&self, path: &[u8]) -> Vec<(Vec<u8>, Item)> {
        if let Some(item) = self.find_item(path) {
            return vec![(path.to_vec(), item)];
        }
        let prefix = if path.is_empty() {
            Vec::new()
        } else {
            [path, b"/"].concat()
        };
        let kept_files = self
            .base
            .tree
            .iterate_files_from(&prefix)
            .take_while(|(path, _)| path.starts_with(&prefix));
        let kept_files = kept_files.filter(|(path, _)| !self.files.contains_key(*path));
        let new_files = self
            .files
            .range(prefix.clone()..)
            .take_while(|(path, _)| path.starts_with(&prefix));
        let files =
            kept_files.chain(new_files.filter_map(|(path, &file)| Some((path.as_slice(), file?))));
        let submodules = self
            .base
            .submodules
            .iter()
            .filter(|(path, _)| path.starts_with(&prefix));
        (files.map(|(path, file)| (path.to_vec(), Item::File(file))))
            .chain(submodules.map(|(path, commit)| (path.clone(), Item::Submodule(commit.clone()))))
            .collect()
    }

    fn remove_items(&mut self, path: &[u8]) {
        for (path, item) in self.list_items(path) {
            match item {
                Item::File(_) => {
                    self.files.insert(path, None);
                }
                Item::Submodule(_) => {
                    Rc::make_mut(&mut self.base.submodules).remove(&path);
                }
            }
        }
    }

    fn set_item(&mut self, path: Vec<u8>, item: Item) {
        if self.find_item(&path).is_some() {
            self.remove_items(&path);
        } else {
            let ancestor =
                iterate_ancestors(&path).find(|ancestor| self.find_item(ancestor).is_some());
            self.remove_items(ancestor.unwrap_or(&path));
        }
        match item {
            Item::File(file) => {
                self.files.insert(path, Some(file));
            }
            Item::Submodule(commit) => {
                Rc::make_mut(&mut self.base.submodules).insert(path, commit);
            }
        }
    }
}
