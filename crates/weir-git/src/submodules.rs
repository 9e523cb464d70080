//! The submodules of a manifest's git commit.

use std::collections::HashMap;
use std::rc::Rc;

use weir_format::Id;
use weir_history::History;

use crate::Result;
use crate::commit::{Submodules, find_submodules, list_git_parents};

/// Visits each manifest once, however many commits inherit their submodules through it.
#[derive(Default)]
pub struct SubmoduleCache(HashMap<Id, Rc<Submodules>>);

impl SubmoduleCache {
    /// Returns the submodules of the nearest imported manifest among `id` and its first parents in git.
    pub fn load(&mut self, history: &History, id: Id) -> Result<Rc<Submodules>> {
        let (mut visited_ids, mut ancestor) = (Vec::new(), Some(id));
        let submodules = loop {
            let Some(id) = ancestor else {
                break Rc::default();
            };
            if let Some(submodules) = self.0.get(&id) {
                break submodules.clone();
            }
            visited_ids.push(id);
            let manifest = history.read_manifest(id)?;
            if let Some(submodules) = find_submodules(manifest.header()) {
                break Rc::new(submodules);
            }
            ancestor = list_git_parents(history, manifest.header())?
                .first()
                .copied();
        };
        self.0
            .extend(visited_ids.into_iter().map(|id| (id, submodules.clone())));
        Ok(submodules)
    }
}
