//! `.gitattributes` files. A merge looks up the attribute `merge` only for a file that both sides changed.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::path::PathBuf;

use bytes::Bytes;
use foldhash::HashMap;
use gix_attributes::search::{Attributes, MetadataCollection, Outcome};
use gix_attributes::{Search, StateRef};
use gix_glob::pattern::Case;
use gix_glob::search::pattern::List;
use weir_format::limits::MAX_TEXT_MERGE_BYTES;
use weir_format::path::{iterate_ancestors, split_path, to_prefix};
use weir_format::{Mode, Reference};

use super::content::ContentMerger;
use super::tree::Path;
use crate::{History, Result, Tree};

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
        outcome.initialize_with_selection(&collection, ["merge", "filter"]);
        Ok(Self { search, outcome })
    }

    /// Returns the states of the attributes `merge` and `filter`.
    fn find_states(&mut self, path: &[u8]) -> [StateRef<'_>; 2] {
        self.outcome.reset();
        self.search.pattern_matching_relative_path(
            path.into(),
            Case::Sensitive,
            Some(false),
            &mut self.outcome,
        );
        let mut states = self
            .outcome
            .iter_selected()
            .map(|found| found.assignment.state);
        std::array::from_fn(|_| states.next().unwrap_or(StateRef::Unspecified))
    }

    fn find_driver(&mut self, path: &[u8]) -> MergeDriver {
        let [merge, _] = self.find_states(path);
        match merge {
            StateRef::Unset => MergeDriver::Binary,
            StateRef::Value(name) if name.as_bstr() == "binary" => MergeDriver::Binary,
            StateRef::Value(name) if name.as_bstr() == "union" => MergeDriver::Union,
            _ => MergeDriver::Text,
        }
    }
}

/// Looks up attributes in the `.gitattributes` files of any number of trees, and keeps the parsed files.
#[derive(Default)]
pub struct GitAttributes(HashMap<AttributeFiles, AttributeRules>);

impl GitAttributes {
    /// Returns whether `path` has the attribute `filter=lfs` in `tree`.
    pub fn uses_lfs(&mut self, history: &History, tree: &Tree, path: &[u8]) -> Result<bool> {
        let rules = match self.0.entry(list_attribute_files(tree, path)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let read_content = |content| {
                    Ok(history
                        .read_content(content, MAX_TEXT_MERGE_BYTES)?
                        .unwrap_or_default())
                };
                let rules = AttributeRules::parse(entry.key(), read_content)?;
                entry.insert(rules)
            }
        };
        let [_, filter] = rules.find_states(path);
        Ok(matches!(filter, StateRef::Value(name) if name.as_bstr() == "lfs"))
    }
}

/// The attributes that govern one merge of heads, and the merges of its virtual base.
#[derive(Default)]
pub(super) struct MergeAttributes {
    heads: TreeAttributes,
    bases: TreeAttributes,
    /// Those of the two sides, unless the heads have one tree.
    sides: Vec<Self>,
}

impl MergeAttributes {
    pub(super) fn new(heads: Vec<Tree>, bases: Vec<Tree>, sides: Vec<Self>) -> Self {
        let [heads, bases] = [heads, bases].map(|trees| TreeAttributes {
            trees,
            files: HashMap::default(),
        });
        Self {
            heads,
            bases,
            sides,
        }
    }

    /// Where the sides disagree, one that changed the driver wins, and then the strictest.
    pub(super) fn find_driver(
        &mut self,
        path: &[u8],
        contents: &mut ContentMerger<'_>,
    ) -> Result<MergeDriver> {
        let mut drivers = self.heads.list_drivers(path, contents)?;
        // A head that is older than `bases` differs from them although it has changed nothing.
        if drivers.len() > 1 {
            let sides = self.sides.iter_mut();
            drivers = sides
                .map(|side| side.find_driver(path, contents))
                .collect::<Result<_>>()?;
        }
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
