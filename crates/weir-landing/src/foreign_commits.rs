//! The commits that a confined token's source brings along from branches on which that token may not commit.

use foldhash::{HashMap, HashSet};
use weir_format::Id;
use weir_history::{Change, History, HistoryError, UndoneQuery};
use weir_protocol::{Action, Limits};
use weir_store::ManifestInfo;

pub(crate) struct ForeignCommits<'a> {
    commits: HashMap<Id, &'a ManifestInfo>,
    /// The parents of `commits`.
    parent_ids: HashSet<Id>,
}

impl<'a> ForeignCommits<'a> {
    /// Selects them among the unlanded `commits`.
    pub(crate) fn new(limits: &Limits, commits: &'a [ManifestInfo]) -> Self {
        let foreign = commits.iter().filter(|commit| {
            limits
                .authorize("", Action::Commit(&commit.branch))
                .is_err()
        });
        Self {
            commits: foreign.clone().map(|commit| (commit.id, commit)).collect(),
            parent_ids: foreign
                .flat_map(|commit| commit.parents.iter().copied())
                .collect(),
        }
    }

    pub(crate) fn contains(&self, id: Id) -> bool {
        self.commits.contains_key(&id)
    }

    /// Returns the newest landed or own commits on which the foreign work up to `id` builds. `None` is the empty tree.
    fn list_bases(&self, history: &History, id: Id) -> Result<Vec<Option<Id>>, HistoryError> {
        let (mut pending_ids, mut seen_ids) = (vec![id], HashSet::default());
        let mut bases = Vec::new();
        while let Some(id) = pending_ids.pop() {
            match self.commits.get(&id) {
                _ if !seen_ids.insert(id) => {}
                Some(commit) => pending_ids.extend(&commit.parents),
                None => bases.push(id),
            }
        }
        Ok(match bases[..] {
            [] => vec![None],
            [base] => vec![Some(base)],
            _ => Vec::from_iter(
                history
                    .find_independent_heads(&bases)?
                    .into_iter()
                    .map(Some),
            ),
        })
    }

    /// Returns what the foreign work up to `id` changes, in merges too. The result is empty if a foreign child continues it.
    pub(crate) fn list_net_changes(
        &self,
        history: &History,
        id: Id,
    ) -> Result<Vec<Change>, HistoryError> {
        if self.parent_ids.contains(&id) {
            return Ok(Vec::new());
        }
        let bases = self.list_bases(history, id)?;
        let mut changes = history.diff(bases[0], Some(id))?;
        for &base in &bases[1..] {
            let tree = history.load_tree(base)?;
            changes.retain(|change| tree.find_file(&change.path) != change.new);
        }
        Ok(changes)
    }

    /// Returns whether its descendant `source` has undone a part of the foreign work up to `head`.
    pub(crate) fn is_undone(
        &self,
        history: &History,
        head: Id,
        source: Id,
    ) -> Result<bool, HistoryError> {
        let head_tree = history.load_tree(head)?;
        let query = UndoneQuery {
            recent_trees: &[history.load_tree(source)?],
            other_trees: &[],
            oldest_id: head,
        };
        // The difference from one of several bases includes the changes of the others.
        for base in self.list_bases(history, head)? {
            let trees = [&history.load_tree(base)?, &head_tree];
            if history.find_undone_path(trees, query)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
