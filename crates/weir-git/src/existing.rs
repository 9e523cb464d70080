//! The manifests that a git commit may already be, although none is known by its git id.
//!
//! A git commit has no branch, and a manifest has one. Refs move between imports, so a commit must be recognized by
//! its content rather than by building its manifest again.

use std::collections::HashMap;

use weir_format::Id;

use crate::catalog::TimeQuery;
use crate::commit::{CommitText, DIRECTORY_HEADER, MANIFEST_HEADER, REF_EXTENSION};
use crate::{Bridge, Result};

pub(crate) struct ExistingCommits {
    /// Sorted, so that the choice among them does not depend on the order of arrival.
    ids_by_text: HashMap<CommitText, Vec<Id>>,
}

impl ExistingCommits {
    /// Reads the manifests that `query` finds.
    pub(crate) fn load(bridge: &Bridge<'_>, query: &TimeQuery) -> Result<Self> {
        let mut ids = bridge.store.find_by_time(query)?;
        ids.sort_unstable();
        let mut ids_by_text: HashMap<_, Vec<Id>> = HashMap::new();
        for id in ids {
            let manifest = bridge.history.read_manifest(id)?;
            let header = manifest.header();
            if !header.extensions.contains_key(REF_EXTENSION) {
                ids_by_text
                    .entry(CommitText::from_header(header))
                    .or_default()
                    .push(id);
            }
        }
        Ok(Self { ids_by_text })
    }

    /// Returns the manifest that the abridged commit with `text` names, unless that text was amended.
    pub(crate) fn find_abridged(&self, text: &CommitText) -> Option<Id> {
        let id = text.find_abridged_manifest()?;
        let local_text = text.strip_last_header(DIRECTORY_HEADER);
        let original_text = local_text
            .as_ref()
            .unwrap_or(text)
            .strip_last_header(MANIFEST_HEADER)?;
        self.find_by_text(&original_text)
            .contains(&id)
            .then_some(id)
    }

    /// Returns the manifests with the author, committer, other headers and message of `text`, which may be that of a root in
    /// a tree's `.git`.
    pub(crate) fn find_by_text(&self, text: &CommitText) -> &[Id] {
        (self.ids_by_text.get(text))
            .or_else(|| {
                self.ids_by_text
                    .get(&text.strip_last_header(DIRECTORY_HEADER)?)
            })
            .map_or(&[], Vec::as_slice)
    }
}
