//! Applies the limits of a landing's token, which the request carries.

use std::collections::BTreeMap;

use weir_format::{Id, ManifestHeader, Pusher};
use weir_history::{
    Change, History, HistoryError, SubmoduleCache, Tree, find_submodules, is_occupied,
};
use weir_protocol::{Action, Membership, RefusalReason};
use weir_store::{ManifestInfo, Store};

use crate::batch::Run;
use crate::error::LandingError;
use crate::foreign_commits::ForeignCommits;
use crate::landing::Landing;
use crate::tip::iterate_open_heads;

/// Whether a client whose token may have limits has pushed `id`. What a leader has written has passed them.
pub(crate) fn has_confined_pusher(
    store: &Store,
    membership: &Membership,
    id: Id,
) -> Result<bool, HistoryError> {
    let Some(text) = store.find_pusher_text(id)? else {
        return Ok(may_unknown_pusher_be_confined(membership));
    };
    let pusher = Pusher::parse(&text);
    Ok(pusher.unix_time > 0 && membership.may_be_confined(&pusher.token_name))
}

/// A commit has no pusher if the hubs have lost it, and got it back from another leaf than its maker's. They may
/// have lost its token too.
fn may_unknown_pusher_be_confined(membership: &Membership) -> bool {
    membership.is_finalized()
        && (membership.has_had_confined_token() || membership.has_been_rebuilt())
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
    /// source that undoes such a change would mark that work as landed without it. Children come first.
    pub(crate) fn authorize_dropped_changes(
        &self,
        history: &History,
        tip: &Tree,
        commits: &[ManifestInfo],
        run: &Run,
    ) -> Result<(), LandingError> {
        if self.limits.paths.is_empty() {
            return Ok(());
        }
        let foreign = ForeignCommits::new(&self.limits, commits);
        // The first and the last state of each path.
        let mut states = BTreeMap::new();
        for commit in commits
            .iter()
            .rev()
            .filter(|commit| foreign.contains(commit.id))
        {
            let changes = match commit.parents[..] {
                _ if run.is_finalized_at_0_7 => foreign.list_net_changes(history, commit.id)?,
                [] | [_] => history.diff(commit.parents.first().copied(), Some(commit.id))?,
                _ => continue,
            };
            for change in changes {
                states.entry(change.path).or_insert((change.old, None)).1 = change.new;
            }
        }
        for (path, (old, new)) in states {
            if old != new && tip.find_file(&path) != new {
                self.authorize(Action::DropPath(&path))?;
            }
        }
        Ok(())
    }

    /// Returns the heads among `commits` that the token may not close, and a part of whose changes the source has undone.
    pub(crate) fn list_dropped_heads(
        &self,
        history: &History,
        commits: &[ManifestInfo],
        run: &Run,
    ) -> Result<Vec<Id>, HistoryError> {
        if self.limits.branches.is_empty() || !run.is_finalized_at_0_7 {
            return Ok(Vec::new());
        }
        let foreign = ForeignCommits::new(&self.limits, commits);
        let mut dropped_ids = Vec::new();
        for head in iterate_open_heads(commits).filter(|head| foreign.contains(head.id)) {
            if foreign.is_undone(history, head.id, self.source)? {
                dropped_ids.push(head.id);
            }
        }
        Ok(dropped_ids)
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
        let message = match self.token_name.as_deref() {
            Some(name) if membership.may_be_confined(name) => format!(
                "the token {name:?} pushed it, and may have limits, so it lands only with `weir land`"
            ),
            None if may_unknown_pusher_be_confined(membership) => {
                "the token that pushed it is unknown, and may have limits, so it lands only with `weir land`".to_owned()
            }
            _ => return Ok(()),
        };
        Err(LandingError::Refused(RefusalReason::Forbidden, message))
    }
}
