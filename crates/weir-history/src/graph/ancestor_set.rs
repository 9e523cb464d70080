//! Whether some heads contain a manifest, in a time that does not depend on its age.

use std::collections::BinaryHeap;

use foldhash::HashSet;
use weir_format::Id;
use weir_store::{Mainline, ManifestInfo, Store};

use crate::Result;

/// Some heads and their ancestors. It walks down to the first indexed mainline commit, and asks the index for the rest.
///
/// On a scoped leaf it may lack an ancestor whose descent passes through absent history.
pub struct AncestorSet<'a> {
    store: &'a Store,
    mainline: Option<Mainline>,
    visited_ids: HashSet<Id>,
    /// By generation, the visited manifests whose parents have not been visited.
    frontier: BinaryHeap<(u64, Id, Vec<Id>)>,
}

impl<'a> AncestorSet<'a> {
    /// Returns the set of `heads` and their ancestors.
    pub fn new(store: &'a Store, heads: impl IntoIterator<Item = Id>) -> Result<Self> {
        let mut set = Self {
            store,
            mainline: None,
            visited_ids: HashSet::default(),
            frontier: BinaryHeap::new(),
        };
        set.visit_manifests(heads)?;
        Ok(set)
    }

    /// Returns whether `commit` is one of the heads, or an ancestor of one. After an error the set is incomplete.
    pub fn contains(&mut self, commit: &ManifestInfo) -> Result<bool> {
        while (self.frontier.peek()).is_some_and(|entry| entry.0 > commit.generation) {
            let (_, id, parents) = self.frontier.pop().expect("it has an entry");
            if self.mainline.is_none() {
                self.mainline = self.store.find_mainline(id)?;
            }
            if !self.is_in_mainline(id)? {
                self.visit_manifests(parents)?;
            }
        }
        if self.visited_ids.contains(&commit.id) {
            return Ok(true);
        }
        match &self.mainline {
            Some(mainline) => {
                Ok((self.store.find_position_at(mainline, commit.ordinal)?).is_some())
            }
            None => Ok(false),
        }
    }

    fn is_in_mainline(&self, id: Id) -> Result<bool> {
        match &self.mainline {
            Some(mainline) => Ok(self.store.find_mainline_position(mainline, id)?.is_some()),
            None => Ok(false),
        }
    }

    fn visit_manifests(&mut self, ids: impl IntoIterator<Item = Id>) -> Result<()> {
        for id in ids {
            if self.visited_ids.insert(id)
                && let Some(info) = self.store.get_manifest_info(id)?
            {
                self.frontier.push((info.generation, id, info.parents));
            }
        }
        Ok(())
    }
}
