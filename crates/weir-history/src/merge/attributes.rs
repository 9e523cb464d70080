//! The `merge` attribute of `.gitattributes` files. It is looked up only for a file that both sides changed.

use std::collections::BTreeSet;
use std::path::PathBuf;

use bytes::Bytes;
use foldhash::HashMap;
use gix_attributes::search::{Attributes, MetadataCollection, Outcome};
use gix_attributes::{Search, StateRef};
use gix_glob::pattern::Case;
use gix_glob::search::pattern::List;
use weir_format::path::{iterate_ancestors, split_path, to_prefix};
use weir_format::{Mode, Reference};

use super::content::ContentMerger;
use super::tree::Path;
use crate::{Result, Tree};

/// How the content of a file is merged, from the most permissive to the strictest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MergeDriver {
    /// `merge=union`.
    Union,
    /// The default. A custom driver also means this one, as it does in a git that has no command for it.
    Text,
    /// `-merge`, `merge=binary` or `binary`.
    Binary,
}

/// The directory prefix and the content of each `.gitattributes` that applies in one directory, from the root down.
pub(super) type AttributeFiles = Vec<(Path, Reference)>;

/// Parsed [`AttributeFiles`].
pub(super) struct AttributeRules {
    search: Search,
    outcome: Outcome,
}

impl AttributeRules {
    pub(super) fn parse(
        files: &AttributeFiles,
        read_content: impl Fn(Reference) -> Result<Bytes>,
    ) -> Result<Self> {
        let mut collection = MetadataCollection::default();
        // Without global files, this only defines the macro `binary`.
        let mut search = Search::new_globals(None::<PathBuf>, &mut Vec::new(), &mut collection)?;
        for (prefix, content) in files {
            let mut list =
                List::from_bytes(&read_content(*content)?, PathBuf::new(), None, Attributes)?;
            let is_root = prefix.is_empty();
            if !is_root {
                list.base = Some(prefix.as_slice().into());
            }
            search.add_pattern_list(list, &mut collection, is_root);
        }
        let mut outcome = Outcome::default();
        outcome.initialize_with_selection(&collection, ["merge"]);
        Ok(Self { search, outcome })
    }

    fn find_driver(&mut self, path: &[u8]) -> MergeDriver {
        self.outcome.reset();
        self.search.pattern_matching_relative_path(
            path.into(),
            Case::Sensitive,
            Some(false),
            &mut self.outcome,
        );
        match self
            .outcome
            .iter_selected()
            .next()
            .map(|found| found.assignment.state)
        {
            Some(StateRef::Unset) => MergeDriver::Binary,
            Some(StateRef::Value(name)) if name.as_bstr() == "binary" => MergeDriver::Binary,
            Some(StateRef::Value(name)) if name.as_bstr() == "union" => MergeDriver::Union,
            _ => MergeDriver::Text,
        }
    }
}

/// The attributes that govern one merge of heads, and the merges of its virtual base.
#[derive(Default)]
pub(super) struct MergeAttributes {
    heads: TreeAttributes,
    bases: TreeAttributes,
}

impl MergeAttributes {
    pub(super) fn new(heads: Vec<Tree>, bases: Vec<Tree>) -> Self {
        let [heads, bases] = [heads, bases].map(|trees| TreeAttributes {
            trees,
            files: HashMap::default(),
        });
        Self { heads, bases }
    }

    /// Where the heads disagree, one that changed the driver wins, and then the strictest.
    pub(super) fn find_driver(
        &mut self,
        path: &[u8],
        contents: &mut ContentMerger<'_>,
    ) -> Result<MergeDriver> {
        let drivers = self.heads.list_drivers(path, contents)?;
        let base_drivers = if drivers.len() > 1 {
            self.bases.list_drivers(path, contents)?
        } else {
            BTreeSet::new()
        };
        let driver = drivers
            .into_iter()
            .max_by_key(|&driver| (!base_drivers.contains(&driver), driver));
        Ok(driver.unwrap_or(MergeDriver::Text))
    }
}

#[derive(Default)]
struct TreeAttributes {
    trees: Vec<Tree>,
    /// For each directory prefix, the distinct lists of files among the trees.
    files: HashMap<Path, BTreeSet<AttributeFiles>>,
}

impl TreeAttributes {
    fn list_drivers(
        &mut self,
        path: &[u8],
        contents: &mut ContentMerger<'_>,
    ) -> Result<BTreeSet<MergeDriver>> {
        let file_lists = self
            .files
            .entry(split_path(path).0.to_vec())
            .or_insert_with(|| {
                self.trees
                    .iter()
                    .map(|tree| list_attribute_files(tree, path))
                    .collect()
            });
        let mut drivers = BTreeSet::new();
        for files in file_lists.iter() {
            if files.is_empty() {
                drivers.insert(MergeDriver::Text);
            } else {
                drivers.insert(contents.load_attribute_rules(files)?.find_driver(path));
            }
        }
        Ok(drivers)
    }
}

fn list_attribute_files(tree: &Tree, path: &[u8]) -> AttributeFiles {
    let mut files = AttributeFiles::new();
    for directory in [&[][..]].into_iter().chain(iterate_ancestors(path)) {
        let prefix = to_prefix(directory);
        if let Some(file) = tree.find_file(&[&prefix, &b".gitattributes"[..]].concat())
            && file.mode != Mode::Symlink
        {
            files.push((prefix, file.content));
        }
    }
    files
}
