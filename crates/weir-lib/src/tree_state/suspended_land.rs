//! Keeps the target of a conflicted `land` while git has left the private commit that resolves it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_gitdir::Position;

use crate::tree_state::state_file::{read_state_file, write_state_file};
use crate::{ApiResult, Session};

/// The file, in a tree's `.weir`, with each [`SuspendedLand`] by the branch of its source.
const SUSPENDED_LANDS_FILE: &str = "suspended-lands";

#[derive(Serialize, Deserialize)]
pub(crate) struct SuspendedLand {
    pub landing_branch: String,
    pub merge_parents: BTreeSet<Id>,
    /// The private commits of the resolution. A later merge of the same parents has others, and must not land.
    pub git_ids: BTreeSet<String>,
}

impl SuspendedLand {
    /// Returns the one with the branch and the parents of `position`.
    pub(crate) fn find(position: &Position, session: &Session) -> ApiResult<Option<Self>> {
        let parents = BTreeSet::from_iter(position.parents.iter().copied());
        let land = read_lands(session)?.remove(&position.branch);
        Ok(land.filter(|land| land.merge_parents == parents))
    }

    pub(crate) fn save(self, source_branch: &str, session: &Session) -> ApiResult<()> {
        let mut lands = read_lands(session)?;
        lands.insert(source_branch.to_owned(), self);
        write_state_file(SUSPENDED_LANDS_FILE, &lands, session)
    }

    pub(crate) fn remove(source_branch: &str, session: &Session) -> ApiResult<()> {
        let mut lands = read_lands(session)?;
        lands.remove(source_branch);
        write_state_file(SUSPENDED_LANDS_FILE, &lands, session)
    }
}

fn read_lands(session: &Session) -> ApiResult<BTreeMap<String, SuspendedLand>> {
    Ok(read_state_file(SUSPENDED_LANDS_FILE, session)?.unwrap_or_default())
}
