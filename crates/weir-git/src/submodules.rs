//! The submodules of a manifest's git commit.
//!
//! Only an imported manifest lists submodules. Any other has those of its parent, or the merge of its parents'.

use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;

use weir_format::Id;
use weir_history::History;

use crate::Result;
use crate::commit::{Submodules, find_submodules, list_git_parents};

/// Visits each manifest once, however many commits inherit their submodules through it.
#[derive(Default)]
pub(crate) struct SubmoduleCache {
    submodules: HashMap<Id, Rc<Submodules>>,
    conflicted_paths: HashMap<Id, BTreeSet<Vec<u8>>>,
}

impl SubmoduleCache {
    pub(crate) fn new(ids_without_submodules: &[Id]) -> Self {
        Self {
            submodules: ids_without_submodules
                .iter()
                .map(|&id| (id, Rc::default()))
                .collect(),
            ..Self::default()
        }
    }

    pub(crate) fn load_submodules(&mut self, history: &History, id: Id) -> Result<Rc<Submodules>> {
        // A manifest is on the stack a second time, with its parents, while those are loaded.
        let mut stack: Vec<(Id, Option<Vec<Id>>)> = vec![(id, None)];
        while let Some((id, parents)) = stack.pop() {
            if self.submodules.contains_key(&id) {
                continue;
            }
            if let Some(parents) = parents {
                let mut conflicted_paths = BTreeSet::new();
                let submodules = self.merge_submodules(history, &parents, &mut conflicted_paths)?;
                self.submodules.insert(id, submodules);
                if !conflicted_paths.is_empty() {
                    self.conflicted_paths.insert(id, conflicted_paths);
                }
                continue;
            }
            let manifest = history.read_manifest(id)?;
            if let Some(submodules) = find_submodules(manifest.header()) {
                self.submodules.insert(id, Rc::new(submodules));
            } else {
                let parents = list_git_parents(history, manifest.header())?;
                stack.push((id, Some(parents.clone())));
                stack.extend(parents.into_iter().map(|parent| (parent, None)));
            }
        }
        Ok(self.submodules[&id].clone())
    }

    /// Iterates over the submodules that the parents of the loaded merge `id` changed differently.
    pub(crate) fn iterate_conflicted_paths(&self, id: Id) -> impl Iterator<Item = &Vec<u8>> {
        self.conflicted_paths.get(&id).into_iter().flatten()
    }

    /// A conflict keeps the submodule of the earlier of `ids`.
    fn merge_submodules(
        &mut self,
        history: &History,
        ids: &[Id],
        conflicted_paths: &mut BTreeSet<Vec<u8>>,
    ) -> Result<Rc<Submodules>> {
        let Some(&first_id) = ids.first() else {
            return Ok(Rc::default());
        };
        let mut merged = self.load_submodules(history, first_id)?;
        for (index, &id) in ids.iter().enumerate().skip(1) {
            let theirs = self.load_submodules(history, id)?;
            if theirs == merged {
                continue;
            }
            let mut bases = Vec::new();
            for &merged_id in &ids[..index] {
                bases.extend(history.find_merge_bases(merged_id, id)?);
            }
            let bases = history.find_independent_heads(&bases)?;
            let mut conflicted_base_paths = BTreeSet::new();
            let base = self.merge_submodules(history, &bases, &mut conflicted_base_paths)?;
            let ours = merged.clone();
            for path in ours.keys().chain(theirs.keys()) {
                let [base_commit, our_commit, their_commit] =
                    [&base, &ours, &theirs].map(|side| side.get(path));
                if our_commit == their_commit {
                    continue;
                }
                if conflicted_base_paths.contains(path)
                    || ![our_commit, their_commit].contains(&base_commit)
                {
                    conflicted_paths.insert(path.clone());
                } else if our_commit == base_commit {
                    match their_commit {
                        Some(commit) => {
                            Rc::make_mut(&mut merged).insert(path.clone(), commit.clone())
                        }
                        None => Rc::make_mut(&mut merged).remove(path),
                    };
                }
            }
        }
        Ok(merged)
    }
}
