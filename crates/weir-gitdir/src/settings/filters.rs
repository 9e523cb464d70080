//! Finds the files that `git add` would pass through a required clean filter, such as that of git-crypt.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use bstr::ByteSlice;
use gix_attributes::glob::pattern::Case;
use gix_attributes::glob::search::pattern::List;
use gix_attributes::search::{Attributes, MetadataCollection, Outcome};
use gix_attributes::{Search, StateRef};
use serde::{Deserialize, Serialize};
use weir_format::path::{iterate_ancestors, split_path, to_prefix};

use super::GitConfig;
use super::config_files::UNKNOWN_KEY;
use super::layout::{find_common_directory, read_optional_file};
use crate::directory::VERBATIM_ATTRIBUTES;

/// The filters other than LFS's that have `filter.NAME.required`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RequiredFilters {
    names: BTreeSet<String>,
    /// The text of git's global attributes file, unless `names` is empty.
    global_attributes: String,
    ignores_case: bool,
}

impl GitConfig {
    /// A filter counts as required if only git can tell.
    pub fn find_required_filters(&self) -> io::Result<RequiredFilters> {
        self.find_entry(UNKNOWN_KEY)?;
        let mut filters = RequiredFilters::default();
        for entry in &self.entries {
            if let Some(name) = entry.find_subsection("filter", "required")
                && !matches!(self.find_boolean(&entry.key), Ok(Some(false)))
            {
                filters.names.insert(name.to_owned());
            }
        }
        if !filters.names.is_empty() {
            filters.ignores_case = self.ignores_case()?;
            let entry = self.find_entry("core.attributesfile")?;
            if let Some(path) = self.locate_global_file(entry, "attributes") {
                let text = read_optional_file(&path)?.unwrap_or_default();
                filters.global_attributes = text.to_str_lossy().into_owned();
            }
        }
        Ok(filters)
    }
}

impl RequiredFilters {
    /// Returns those of the `paths` below `tree_root` whose attribute `filter` names a required one, each with that name.
    pub fn select_paths<'a>(
        &self,
        tree_root: &Path,
        paths: impl Iterator<Item = &'a [u8]>,
    ) -> io::Result<BTreeMap<&'a [u8], String>> {
        let mut selected_paths = BTreeMap::new();
        if self.names.is_empty() {
            return Ok(selected_paths);
        }
        let case = match self.ignores_case {
            true => Case::Fold,
            false => Case::Sensitive,
        };
        let paths = Vec::from_iter(paths);
        for paths in paths.chunk_by(|left, right| split_path(left).0 == split_path(right).0) {
            let (search, mut outcome) = self.load_rules(tree_root, paths[0])?;
            for &path in paths {
                outcome.reset();
                search.pattern_matching_relative_path(path.into(), case, Some(false), &mut outcome);
                if let Some(found) = outcome.iter_selected().next()
                    && let StateRef::Value(name) = found.assignment.state
                    && let Some(name) = self.names.get(&*name.as_bstr().to_str_lossy())
                {
                    selected_paths.insert(path, name.clone());
                }
            }
        }
        Ok(selected_paths)
    }

    /// Returns the rules for the directory of `path`, without weir's own rule that turns all filters off.
    fn load_rules(&self, tree_root: &Path, path: &[u8]) -> io::Result<(Search, Outcome)> {
        let mut files = vec![(Vec::new(), self.global_attributes.clone().into_bytes())];
        for prefix in [&b""[..]].into_iter().chain(iterate_ancestors(path)) {
            let path = tree_root.join(OsStr::from_bytes(prefix));
            let text = read_optional_file(&path.join(".gitattributes"))?;
            files.extend(text.map(|text| (to_prefix(prefix), text)));
        }
        let text = read_optional_file(&find_common_directory(tree_root)?.join("info/attributes"))?;
        files.extend(text.map(|text| (Vec::new(), text.replace(VERBATIM_ATTRIBUTES, ""))));

        let mut collection = MetadataCollection::default();
        let mut search = Search::new_globals(None::<PathBuf>, &mut Vec::new(), &mut collection)?;
        for (prefix, text) in files {
            let mut list = List::from_bytes(&text, PathBuf::new(), None, Attributes)?;
            let is_root = prefix.is_empty();
            list.base = (!is_root).then(|| prefix.into());
            search.add_pattern_list(list, &mut collection, is_root);
        }
        let mut outcome = Outcome::default();
        outcome.initialize_with_selection(&collection, ["filter"]);
        Ok((search, outcome))
    }
}
