//! Keeps the author and the message of a `cherry-pick` or a `revert`, for the commit that resolves its conflicts.

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_history::PickDirection;

use crate::tree_state::state_file::{read_state_file, remove_state_file, write_state_file};
use crate::{ApiResult, Session};

/// The file, in a tree's `.weir`, with the [`PickDescription`] of the latest pick, unless that made its own commit.
const PICK_DESCRIPTION_FILE: &str = "pick-description";

#[derive(Serialize, Deserialize)]
pub(crate) struct PickDescription {
    /// The commit that was checked out.
    pub parent: Id,
    /// The author of a cherry-picked commit. A revert has the author who commits it.
    pub author: Option<String>,
    pub message: String,
    /// The picked commit, unless an earlier build wrote the file.
    pub target: Option<Id>,
}

impl PickDescription {
    /// Returns the picked commit, and what the pick does with its changes.
    pub(crate) fn get_pick(&self) -> Option<(Id, PickDirection)> {
        let direction = match self.author {
            Some(_) => PickDirection::Forward,
            None => PickDirection::Reverse,
        };
        Some((self.target?, direction))
    }

    pub(crate) fn save(&self, session: &Session) -> ApiResult<()> {
        write_state_file(PICK_DESCRIPTION_FILE, self, session)
    }

    pub(crate) fn remove(session: &Session) -> ApiResult<()> {
        remove_state_file(PICK_DESCRIPTION_FILE, session)
    }

    /// Returns the saved description if it is for a commit with `parents`.
    pub(crate) fn find(parents: &[Id], session: &Session) -> ApiResult<Option<Self>> {
        let saved: Option<Self> = read_state_file(PICK_DESCRIPTION_FILE, session)?;
        Ok(saved.filter(|saved| parents == [saved.parent]))
    }
}
