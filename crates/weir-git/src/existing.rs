//! The manifests that a git commit may already be.
//!
//! A git commit has no branch, and a manifest has one. Refs move between imports, so a commit must be recognized by
//! its content rather than by building its manifest again.

use std::collections::{HashMap, HashSet};

use weir_format::Id;

use crate::commit::{CommitText, ID_EXTENSION, REF_EXTENSION};
use crate::trees::TREES_EXTENSION;
use crate::{Bridge, Result};

const PAGE_SIZE: usize = 4096;

#[derive(Default)]
pub(crate) struct ExistingCommits {
    ids_by_git_id: HashMap<Vec<u8>, Id>,
    /// Sorted, so that the choice among them does not depend on the order of arrival.
    ids_by_text: HashMap<CommitText, Vec<Id>>,
    pub has_irregular_trees: bool,
}

impl ExistingCommits {
    /// Reads every visible manifest.
    pub(crate) fn load_all(bridge: &Bridge<'_>) -> Result<Self> {
        Self::load(bridge, |_| true)
    }

    /// Reads the visible manifests that were made in the same second as one of `texts`.
    pub(crate) fn load_matching<'a>(
        bridge: &Bridge<'_>,
        texts: impl Iterator<Item = &'a CommitText>,
    ) -> Result<Self> {
        let seconds: HashSet<i64> = texts
            .map(|text| text.get_time_microseconds() / 1_000_000)
            .collect();
        Self::load(bridge, |time_microseconds| {
            seconds.contains(&(time_microseconds.max(0) / 1_000_000))
        })
    }

    fn load(bridge: &Bridge<'_>, is_candidate_time: impl Fn(i64) -> bool) -> Result<Self> {
        let mut ids = Vec::new();
        let mut ordinal = 0;
        while let page @ [.., last] = &bridge.store.list_timeline_after(ordinal, PAGE_SIZE)?[..] {
            ids.extend(
                page.iter()
                    .filter(|info| is_candidate_time(info.time_microseconds))
                    .map(|info| info.id),
            );
            ordinal = last.ordinal;
        }
        ids.sort_unstable();
        let mut existing = Self::default();
        for id in ids {
            let manifest = bridge.history.read_manifest(id)?;
            let header = manifest.header();
            if let Some(git_id) = header.extensions.get(ID_EXTENSION) {
                existing.ids_by_git_id.entry(git_id.clone()).or_insert(id);
            }
            existing.has_irregular_trees |= header.extensions.contains_key(TREES_EXTENSION);
            if !header.extensions.contains_key(REF_EXTENSION) {
                existing
                    .ids_by_text
                    .entry(CommitText::from_header(header))
                    .or_default()
                    .push(id);
            }
        }
        Ok(existing)
    }

    /// Records that the manifest `id` was exported as the commit `git_id`, unless that commit's `text` disproves it.
    pub(crate) fn insert_exported(&mut self, id: Id, git_id: &str, text: &CommitText) {
        if self.find_by_text(text).binary_search(&id).is_ok() {
            self.insert_git_id(id, git_id);
        }
    }

    pub(crate) fn insert_git_id(&mut self, id: Id, git_id: &str) {
        let known_id = self.ids_by_git_id.entry(git_id.into()).or_insert(id);
        *known_id = id.min(*known_id);
    }

    pub(crate) fn find_by_git_id(&self, git_id: &str) -> Option<Id> {
        self.ids_by_git_id.get(git_id.as_bytes()).copied()
    }

    /// Returns the manifests with the author, committer, other headers and message of `text`.
    pub(crate) fn find_by_text(&self, text: &CommitText) -> &[Id] {
        self.ids_by_text.get(text).map_or(&[], Vec::as_slice)
    }
}
