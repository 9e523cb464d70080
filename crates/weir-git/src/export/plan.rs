//! Which commits an export writes, and in what order.

use std::collections::{HashMap, HashSet};

use weir_format::{Id, Manifest};
use weir_history::History;

use super::ExportedRef;
use crate::Result;
use crate::commit::list_git_parents;

/// The history of some refs, down to the commits that the destination has.
#[derive(Default)]
pub(super) struct ExportPlan {
    /// Each commit to write with its parents in git, after those parents.
    pub new_commits: Vec<(Id, Vec<Id>)>,
    /// The git id of each other commit that a ref or a new commit names.
    pub existing_git_ids: HashMap<Id, String>,
    /// Those of them that are known to have no submodules.
    pub ids_without_submodules: Vec<Id>,
}

impl ExportPlan {
    /// Fails if history is missing. `find_existing` returns the git id of a commit that the destination has.
    pub(super) fn build(
        history: &History,
        refs: &[ExportedRef],
        find_existing: impl Fn(&Manifest) -> Option<String>,
    ) -> Result<Self> {
        let mut plan = Self::default();
        let mut seen_ids = HashSet::new();
        let mut stack: Vec<(Id, Option<Vec<Id>>)> = refs
            .iter()
            .rev()
            .map(|exported| (exported.id, None))
            .collect();
        while let Some((id, parents)) = stack.pop() {
            if let Some(parents) = parents {
                plan.new_commits.push((id, parents));
            } else if seen_ids.insert(id) {
                let manifest = history.read_manifest(id)?;
                if let Some(git_id) = find_existing(&manifest) {
                    plan.existing_git_ids.insert(id, git_id);
                    continue;
                }
                let parents = list_git_parents(history, manifest.header())?;
                stack.push((id, Some(parents.clone())));
                stack.extend(parents.into_iter().rev().map(|parent| (parent, None)));
            }
        }
        Ok(plan)
    }
}
