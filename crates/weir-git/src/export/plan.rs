//! Which commits an export writes, and in what order.

use std::collections::{HashMap, HashSet};

use weir_format::Id;
use weir_history::History;

use crate::Result;
use crate::commit::list_git_parents;
use crate::id_map::ExportedCommit;

/// The history of some refs, down to the commits that the destination has.
#[derive(Default)]
pub(crate) struct ExportPlan {
    /// Each commit to write with its parents in git, after those parents.
    pub new_commits: Vec<(Id, Vec<Id>)>,
    /// Each other commit that a ref or a new commit names.
    pub existing_commits: HashMap<Id, ExportedCommit>,
}

impl ExportPlan {
    /// Fails if history is missing. `find_existing` returns the commit of a manifest, if the destination has it.
    pub(crate) fn build(
        history: &History,
        tips: impl DoubleEndedIterator<Item = Id>,
        find_existing: impl Fn(Id) -> Result<Option<ExportedCommit>>,
    ) -> Result<Self> {
        let mut plan = Self::default();
        let mut seen_ids = HashSet::new();
        let mut stack: Vec<(Id, Option<Vec<Id>>)> = tips.rev().map(|id| (id, None)).collect();
        while let Some((id, parents)) = stack.pop() {
            if let Some(parents) = parents {
                plan.new_commits.push((id, parents));
            } else if seen_ids.insert(id) {
                if let Some(commit) = find_existing(id)? {
                    plan.existing_commits.insert(id, commit);
                    continue;
                }
                let parents = list_git_parents(history, history.read_manifest(id)?.header())?;
                stack.push((id, Some(parents.clone())));
                stack.extend(parents.into_iter().rev().map(|parent| (parent, None)));
            }
        }
        Ok(plan)
    }
}
