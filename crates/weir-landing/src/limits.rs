//! Applies the limits of a landing's token, which the request carries.

use std::collections::BTreeMap;

use weir_format::{Id, ManifestHeader, Pusher};
use weir_history::{
    Change, History, HistoryError, SubmoduleCache, Tree, find_submodules, is_occupied,
};
use weir_protocol::{Action, Membership, RefusalReason};
use weir_store::{ManifestInfo, Store};

use crate::error::LandingError;
use crate::landing::Landing;

/// Whether a client whose token may have limits has pushed `id`. What a leader has written has passed them.
pub(crate) fn has_confined_pusher(
    store: &Store,
    membership: &Membership,
    id: Id,
) -> Result<bool, HistoryError> {
    let text = store.find_pusher_text(id)?;
    let pusher = text.as_deref().map(Pusher::parse);
    Ok(pusher.is_some_and(|pusher| {
        pusher.unix_time > 0 && membership.may_be_confined(&pusher.token_name)
    }))
}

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

    /// As [`Self::authorize_changes`], for the submodules of the landing with `header`, which are not in its tree.
    pub(crate) fn authorize_submodules(
        &self,
        history: &History,
        tip: &Tree,
        header: &ManifestHeader,
    ) -> Result<(), LandingError> {
        let Some(new) = find_submodules(header).filter(|_| !self.limits.paths.is_empty()) else {
            return Ok(());
        };
        let manifest = &tip.layers()[0];
        let old = match find_submodules(manifest.header()) {
            Some(submodules) => submodules.into(),
            None => SubmoduleCache::default().load_submodules(history, manifest.id())?,
        };
        let present_paths = old.keys().filter(|path| !is_occupied(tip, path));
        (present_paths
            .chain(new.keys())
            .filter(|&path| old.get(path) != new.get(path)))
        .try_for_each(|path| self.authorize(Action::LandPath(path)))
    }

    /// As [`Self::authorize_changes`], for all that the source has, as a branch's first tip.
    pub(crate) fn authorize_first_tip(&self, history: &History) -> Result<(), LandingError> {
        self.authorize_changes(&history.diff(None, Some(self.source))?)?;
        let submodules = SubmoduleCache::default().load_present_submodules(history, self.source)?;
        (submodules.keys()).try_for_each(|path| self.authorize(Action::LandPath(path)))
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
