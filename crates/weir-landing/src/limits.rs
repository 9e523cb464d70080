//! Applies the limits of a landing's token, which the request carries.

use std::collections::BTreeMap;

use weir_history::{Change, History, Tree};
use weir_protocol::{Action, Membership, RefusalReason};
use weir_store::ManifestInfo;

use crate::error::LandingError;
use crate::landing::Landing;

impl Landing {
    /// Refuses the landing unless its token's limits allow `action`.
    pub(crate) fn authorize(&self, action: Action<'_>) -> Result<(), LandingError> {
        let token_name = self.token_name.as_deref().unwrap_or_default();
        (self.limits.authorize(token_name, action))
            .map_err(|error| LandingError::Refused(RefusalReason::Forbidden, error.message))
    }

    /// As [`Self::authorize`], for all that the new tip changes. A rename is a deletion and an addition.
    pub(crate) fn authorize_changes(&self, changes: &[Change]) -> Result<(), LandingError> {
        (changes.iter()).try_for_each(|change| self.authorize(Action::LandPath(&change.path)))
    }

    /// As [`Self::authorize_changes`], for what the `commits` on branches outside the limits change and `tip` lacks. A
    /// source that undoes such a change would mark that work as landed, and close it, without it. Children come first.
    pub(crate) fn authorize_dropped_changes(
        &self,
        history: &History,
        tip: &Tree,
        commits: &[ManifestInfo],
    ) -> Result<(), LandingError> {
        if self.limits.paths.is_empty() {
            return Ok(());
        }
        // The first and the last state of each path.
        let mut states = BTreeMap::new();
        for commit in commits.iter().rev() {
            // A merge repeats the changes of its other parents.
            if commit.parents.len() < 2 && self.authorize(Action::Commit(&commit.branch)).is_err() {
                for change in history.diff(commit.parents.first().copied(), Some(commit.id))? {
                    states.entry(change.path).or_insert((change.old, None)).1 = change.new;
                }
            }
        }
        for (path, (old, new)) in states {
            if old != new && tip.find_file(&path) != new {
                self.authorize(Action::DropPath(&path))?;
            }
        }
        Ok(())
    }

    /// As [`Self::authorize_changes`], for a branch's first tip.
    pub(crate) fn authorize_tree(&self, tree: &Tree) -> Result<(), LandingError> {
        self.authorize_changes(&Tree::default().diff(tree))
    }

    /// Refuses a landing that the leader has started on behalf of a pusher that may have limits. It has only the name.
    pub(crate) fn refuse_confined_pusher(
        &self,
        membership: &Membership,
    ) -> Result<(), LandingError> {
        let Some(name) =
            (self.token_name.as_deref()).filter(|name| membership.may_be_confined(name))
        else {
            return Ok(());
        };
        let message = format!(
            "the token {name:?} pushed it, and may have limits, so it lands only with `weir land`"
        );
        Err(LandingError::Refused(RefusalReason::Forbidden, message))
    }
}
