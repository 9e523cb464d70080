//! The chain of `main`'s tips, and the files that each manifest of a task, a landing or a revert must have.

use std::collections::{BTreeSet, HashMap};

use super::Report;
use super::history::History;
use crate::landing_files::{LandingFiles, MAIN_BRANCH};
use crate::record::{Event, Id, Manifest};

pub(super) struct Mainline {
    /// The first parents of the newest tip that any node gave, from the root to that tip.
    pub ids: Vec<Id>,
    indexes: HashMap<Id, usize>,
    /// For each ancestor of the newest tip, the index of the first member of the chain that contains it.
    landing_indexes: HashMap<Id, usize>,
    /// For each manifest, the index of its newest ancestor in the chain.
    base_indexes: HashMap<Id, usize>,
    pub files: HashMap<Id, LandingFiles>,
}

/// Returns the manifests, each after its parents.
fn sort_manifests(history: &History) -> Vec<&Manifest> {
    let mut unsorted: HashMap<Id, &Manifest> = history
        .manifests
        .iter()
        .map(|(&id, manifest)| (id, manifest))
        .collect();
    let mut stack: Vec<Id> = unsorted.keys().copied().collect();
    let mut sorted = Vec::new();
    while let Some(id) = stack.pop() {
        let Some(&manifest) = unsorted.get(&id) else {
            continue;
        };
        if let Some(&parent) = manifest
            .parents
            .iter()
            .find(|parent| unsorted.contains_key(parent))
        {
            stack.extend([id, parent]);
        } else {
            unsorted.remove(&id);
            sorted.push(manifest);
        }
    }
    sorted
}

/// Returns whether a leader restored `fork` with its child `manifest`: both are on `main`, and `fork` is the source
/// of a landing manifest there. A merge in `intents` is a client's, not a landing.
fn is_restored_fork(
    history: &History,
    intents: &HashMap<&String, &LandingFiles>,
    manifest: &Manifest,
    fork: Id,
) -> bool {
    let is_on_main = |other: &Manifest| other.branch == MAIN_BRANCH;
    let is_landing_of_fork = |other: &Manifest| {
        is_on_main(other)
            && other.parents.get(1) == Some(&fork)
            && !intents.contains_key(&other.message)
    };
    is_on_main(manifest)
        && manifest.message == format!("Restore the fork {:.12}", fork.to_string())
        && history.manifests.get(&fork).is_some_and(is_on_main)
        && history.manifests.values().any(is_landing_of_fork)
}

impl Mainline {
    pub(super) fn new(history: &History, report: &mut Report) -> Self {
        let manifests = sort_manifests(history);
        let mut depths: HashMap<Id, usize> = HashMap::new();
        for manifest in &manifests {
            let parent_depth = manifest
                .parents
                .first()
                .and_then(|parent| depths.get(parent));
            depths.insert(manifest.id, parent_depth.map_or(0, |depth| depth + 1));
        }
        let tips = history
            .records
            .iter()
            .filter_map(|record| match record.event {
                Event::Tip { id, .. } => id,
                _ => None,
            });
        let get_first_parent = |id: &Id| history.manifests.get(id)?.parents.first().copied();
        let mut ids: Vec<Id> =
            std::iter::successors(tips.max_by_key(|id| depths.get(id)), get_first_parent).collect();
        ids.reverse();

        let mut landing_indexes = HashMap::new();
        for (index, &id) in ids.iter().enumerate() {
            let mut stack = vec![id];
            while let Some(ancestor) = stack.pop() {
                landing_indexes.entry(ancestor).or_insert_with(|| {
                    stack.extend(
                        history
                            .manifests
                            .get(&ancestor)
                            .into_iter()
                            .flat_map(|manifest| &manifest.parents),
                    );
                    index
                });
            }
        }
        let indexes: HashMap<Id, usize> = ids.iter().copied().zip(0..).collect();
        let mut base_indexes = indexes.clone();
        for manifest in &manifests {
            if let Some(index) = manifest
                .parents
                .iter()
                .filter_map(|parent| base_indexes.get(parent).copied())
                .max()
            {
                base_indexes.entry(manifest.id).or_insert(index);
            }
        }
        let mut mainline = Self {
            ids,
            indexes,
            landing_indexes,
            base_indexes,
            files: HashMap::new(),
        };
        mainline.derive_files(history, &manifests, report);
        mainline
    }

    fn derive_files(&mut self, history: &History, manifests: &[&Manifest], report: &mut Report) {
        let (mut intents, mut reverts) = (HashMap::new(), HashMap::new());
        for record in &history.records {
            if let Event::LandingIntent { message, files } = &record.event {
                intents.insert(message, files);
            } else if let Event::Reverting { branch, id } = &record.event {
                reverts.insert(branch, *id);
            }
        }
        for manifest in manifests.iter().filter(|manifest| !manifest.closed) {
            let outcome = match manifest.parents[..] {
                _ if let Some(&files) = intents.get(&manifest.message) => Some(Ok(files.clone())),
                [tip, source] if manifest.branch == MAIN_BRANCH => self.merge_source(tip, source),
                [fork] if is_restored_fork(history, &intents, manifest, fork) => {
                    self.files.get(&fork).cloned().map(Ok)
                }
                [head] if let Some(id) = reverts.remove(&manifest.branch) => {
                    report.add_count("reverts", 1);
                    self.revert(id, head)
                }
                _ => None,
            };
            match outcome {
                Some(Ok(files)) => {
                    self.files.insert(manifest.id, files);
                }
                Some(Err(paths)) => report.add_violation(
                    "P6.missed_conflict",
                    format!("{} merges changes that conflict on {paths:?}", manifest.id),
                ),
                None => {}
            }
        }
    }

    /// Returns the position of `id` in the chain.
    pub(super) fn get_index(&self, id: Id) -> Option<usize> {
        self.indexes.get(&id).copied()
    }

    /// Returns the first member of the chain that contains `id`.
    pub(super) fn find_landing(&self, id: Id) -> Option<Id> {
        Some(self.ids[*self.landing_indexes.get(&id)?])
    }

    /// Returns the members of the chain that `source` lacks, and that lack `source`.
    pub(super) fn list_tips_since_base(&self, source: Id) -> &[Id] {
        let end = self
            .landing_indexes
            .get(&source)
            .copied()
            .unwrap_or(self.ids.len());
        &self.ids[self
            .base_indexes
            .get(&source)
            .map_or(end, |&index| end.min(index + 1))..end]
    }

    /// Merges an unlanded `source` into `tip`. A task merges only tips, so its base is its newest ancestor in the chain.
    pub(super) fn merge_source(
        &self,
        tip: Id,
        source: Id,
    ) -> Option<Result<LandingFiles, BTreeSet<String>>> {
        let base = self.ids[*self
            .base_indexes
            .get(&source)?
            .min(self.base_indexes.get(&tip)?)];
        Some(
            self.files
                .get(&base)?
                .merge(self.files.get(&tip)?, self.files.get(&source)?),
        )
    }

    /// Undoes on `head` what `id` changed since its first parent.
    pub(super) fn revert(
        &self,
        id: Id,
        head: Id,
    ) -> Option<Result<LandingFiles, BTreeSet<String>>> {
        let parent = self.ids[self.get_index(id)?.checked_sub(1)?];
        Some(
            self.files
                .get(&id)?
                .merge(self.files.get(&head)?, self.files.get(&parent)?),
        )
    }
}
