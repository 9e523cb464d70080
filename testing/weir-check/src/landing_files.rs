//! The files that tasks change on `main`, as named values whose merge needs no diff.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::tree::Tree;

/// The protected branch.
pub(crate) const MAIN_BRANCH: &str = "main";
/// The name of a failed request that is a `commit --push` which also lands.
pub(crate) const LANDING_COMMIT_REQUEST: &str = "commit and land";
/// The file in which tasks change slots. Edits of two slots merge, and different edits of one slot conflict.
pub(crate) const SHARED_PATH: &str = "landing/shared.txt";
pub(crate) const SLOT_COUNT: usize = 8;
const DIRECTORY: &str = "landing/";
const SLOT_PREFIX: &str = "slot-";

/// The value of each slot that has one, and of each agent's own file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LandingFiles(pub BTreeMap<String, String>);

/// Returns the key of a slot of the shared file.
pub(crate) fn format_slot_key(index: usize) -> String {
    format!("{SLOT_PREFIX}{index}")
}

/// Returns the file that holds the value of `key`.
pub(crate) fn get_path(key: &str) -> String {
    if key.starts_with(SLOT_PREFIX) {
        SHARED_PATH.to_owned()
    } else {
        format!("{DIRECTORY}{key}.txt")
    }
}

impl LandingFiles {
    /// Reads the values of `tree`. Of the sides of a conflict, it takes the last.
    pub(crate) fn parse_tree(tree: &Tree) -> Self {
        let mut values = BTreeMap::new();
        for (_, (_, content)) in tree
            .0
            .iter()
            .filter(|(path, _)| path.starts_with(DIRECTORY))
        {
            for line in String::from_utf8_lossy(content).lines() {
                if let Some((key, value)) = line.split_once('=')
                    && !value.is_empty()
                {
                    values.insert(key.to_owned(), value.to_owned());
                }
            }
        }
        Self(values)
    }

    /// Returns the root's tree with these files.
    pub(crate) fn build_tree(&self) -> Tree {
        let mut tree = Tree::build_root();
        for (key, value) in &self.0 {
            tree.set_file(get_path(key), format!("{key}={value}\n"));
        }
        let format_slot = |key: String| {
            format!(
                "begin {key}\n{key}={}\nend {key}\n",
                self.0.get(&key).map_or("", String::as_str)
            )
        };
        tree.set_file(
            SHARED_PATH.to_owned(),
            (0..SLOT_COUNT)
                .map(format_slot_key)
                .map(format_slot)
                .collect(),
        );
        tree
    }

    /// Merges the changes from `self` to `ours` and to `theirs`, or returns the paths on which they conflict.
    pub(crate) fn merge(&self, ours: &Self, theirs: &Self) -> Result<Self, BTreeSet<String>> {
        let (mut merged, mut conflicts) = (Self::default(), BTreeSet::new());
        for key in ours.0.keys().chain(theirs.0.keys()) {
            let [base, ours, theirs] = [self, ours, theirs].map(|files| files.0.get(key));
            if ours != base && theirs != base && ours != theirs {
                conflicts.insert(get_path(key));
            } else if let Some(value) = if ours == base { theirs } else { ours } {
                merged.0.insert(key.clone(), value.clone());
            }
        }
        if conflicts.is_empty() {
            Ok(merged)
        } else {
            Err(conflicts)
        }
    }
}
