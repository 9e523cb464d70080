//! The definition of a scope: the clone's rule and every widening, kept in a note.

use weir_format::limits::{MAX_BRANCH_BYTES, MAX_BRANCH_PATTERN_COUNT};
use weir_format::{FormatError, Id};
use weir_store::StoreError;

use crate::replica::Replica;
use crate::scope_metadata::{METADATA_KEY, read_scope_rules};
use crate::{BranchRule, Scope, SyncError};

/// How many widenings by revision alone are remembered. Forgetting one removes nothing from the store: it only
/// keeps a later, deeper widening from applying to it.
const MAX_REVISION_RULE_COUNT: usize = 32;

/// Independent rules, the clone's first. The depth of each applies to its own branches and revisions.
pub(super) struct Rules(Vec<Scope>);

fn get_depth(scope: &Scope) -> u32 {
    scope
        .depth
        .map_or(BranchRule::UNLIMITED_DEPTH, |depth| depth.max(1))
}

/// Makes "every branch" explicit, and checks the limits of the patterns.
fn normalize_scope(mut scope: Scope, other_pattern_count: usize) -> Result<Scope, FormatError> {
    if scope.branches.is_empty() && scope.revisions.is_empty() {
        scope.branches.push("*".to_owned());
    }
    let pattern_count = (scope.branches.len() + other_pattern_count) as u64;
    FormatError::check_limit(
        "branch pattern count",
        pattern_count,
        MAX_BRANCH_PATTERN_COUNT,
    )?;
    for pattern in &scope.branches {
        FormatError::check_limit(
            "branch pattern length",
            pattern.len() as u64,
            MAX_BRANCH_BYTES,
        )?;
    }
    Ok(scope)
}

impl Rules {
    /// Returns `None` for a full replica. A store that has followed a feed stays one, whatever is configured.
    pub(crate) fn load(
        replica: &mut Replica,
        configured: Option<Scope>,
    ) -> Result<Option<Self>, StoreError> {
        if let Some(rules) = read_scope_rules(&replica.store)? {
            return Ok(Some(Self(rules)));
        }
        let Some(scope) = configured else {
            return Ok(None);
        };
        if !replica.storage.staged.is_empty() {
            return Ok(None);
        }
        let rules = Self(vec![normalize_scope(scope, 0)?]);
        rules.save(replica);
        Ok(Some(rules))
    }

    fn save(&self, replica: &mut Replica) -> bool {
        replica.set_metadata(
            METADATA_KEY,
            serde_json::to_vec(&self.0).expect("a scope serializes"),
        )
    }

    pub(crate) fn add(&mut self, replica: &mut Replica, scope: Scope) -> Result<(), SyncError> {
        let rules = self.list_branch_rules();
        let mut scope = normalize_scope(scope, rules.len())?;
        let depth = get_depth(&scope);
        let is_covered = |pattern: &str| {
            rules
                .iter()
                .any(|rule| rule.depth >= depth && (rule.pattern == "*" || rule.pattern == pattern))
        };
        scope.branches.retain(|pattern| !is_covered(pattern));
        if (scope.branches.is_empty() && scope.revisions.is_empty()) || self.0.contains(&scope) {
            return Ok(());
        }
        let previous_rules = self.0.clone();
        self.0.push(scope);
        let revision_rules =
            || (1..self.0.len()).filter(|&index| self.0[index].branches.is_empty());
        if let Some(oldest) = revision_rules().next()
            && revision_rules().count() > MAX_REVISION_RULE_COUNT
        {
            self.0.remove(oldest);
        }
        if !self.save(replica) {
            // Otherwise a retry would find the scope covered, and succeed without saving it.
            self.0 = previous_rules;
            return Err(StoreError::DiskFull.into());
        }
        Ok(())
    }

    /// Returns whether `id` is one of the revisions. It is removed from each widening, so that it fails only one request.
    pub(crate) fn remove_absent_revision(&mut self, replica: &mut Replica, id: Id) -> bool {
        let is_revision = self.0.iter().any(|scope| scope.revisions.contains(&id));
        if is_revision {
            for scope in self.0.iter_mut().skip(1) {
                scope.revisions.retain(|&revision| revision != id);
            }
            self.save(replica);
        }
        is_revision
    }

    pub(crate) fn get_first_depth(&self) -> u32 {
        self.0.first().map_or(1, get_depth)
    }

    pub(crate) fn list_branch_rules(&self) -> Vec<BranchRule> {
        let list_rules = |scope: &Scope| {
            let depth = get_depth(scope);
            scope
                .branches
                .clone()
                .into_iter()
                .map(move |pattern| BranchRule { pattern, depth })
        };
        self.0.iter().flat_map(list_rules).collect()
    }

    /// Returns each revision with its depth, and whether it counts as a head: only that of a clone with no branch does.
    pub(crate) fn list_revisions(&self) -> Vec<(Id, u32, bool)> {
        let list_revisions = |(index, scope): (usize, &Scope)| {
            let (depth, is_head) = (get_depth(scope), index == 0 && scope.branches.is_empty());
            scope
                .revisions
                .clone()
                .into_iter()
                .map(move |id| (id, depth, is_head))
        };
        self.0.iter().enumerate().flat_map(list_revisions).collect()
    }

    /// Returns one scope with all the branches and revisions, and the greatest depth of a rule that is not just a
    /// widening by revision, which merges make by themselves.
    pub(crate) fn summarize(&self) -> Scope {
        let mut summary = Scope {
            depth: Some(1),
            ..Scope::default()
        };
        for (index, scope) in self.0.iter().enumerate() {
            summary.branches.extend(scope.branches.iter().cloned());
            summary.revisions.extend(&scope.revisions);
            if index == 0
                || !scope.branches.is_empty()
                || self.0[0]
                    .revisions
                    .iter()
                    .any(|id| scope.revisions.contains(id))
            {
                summary.depth = summary
                    .depth
                    .zip(scope.depth)
                    .map(|(first, second)| first.max(second));
            }
        }
        summary.branches.sort_unstable();
        summary.branches.dedup();
        summary.revisions.sort_unstable();
        summary.revisions.dedup();
        summary
    }
}
