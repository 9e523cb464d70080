//! Where git has detached a tree's `HEAD`. `.git` can be deleted or rebuilt, so it must not have the only record.

use weir_gitdir::Position;

use super::saved::{Durability, SavedTreeState};
use crate::{ApiResult, Session};

impl SavedTreeState {
    /// Whether the tree has no branch at `position`. A pending merge makes no difference.
    pub(crate) fn is_detached_at(&self, position: &Position) -> bool {
        self.detached_positions.iter().any(|other| {
            other.branch == position.branch && other.parents.first() == position.parents.first()
        })
    }
}

impl Session<'_> {
    /// Durably adds the detached position `new`, and removes every other one but `old`.
    pub(crate) fn add_detachment(&self, new: &Position, old: &Position) -> ApiResult<()> {
        self.update_saved_state(Durability::Synced, |state| {
            if !state.is_detached_at(new) {
                let old = state.is_detached_at(old).then(|| old.clone());
                state.detached_positions = Vec::from_iter([new.clone()].into_iter().chain(old));
            }
            Ok(())
        })
    }

    /// Durably removes the detached positions, unless one of them is `kept`.
    pub(crate) fn clear_detachment(&self, kept: Option<&Position>) -> ApiResult<()> {
        let state = self.load_saved_state()?;
        if state.detached_positions.is_empty() || kept.is_some_and(|at| state.is_detached_at(at)) {
            return Ok(());
        }
        self.update_saved_state(Durability::Synced, |state| {
            state.detached_positions.clear();
            Ok(())
        })
    }
}
