//! Keeps the message of a `land` that had conflicts, for the landing of the commit that resolves them.

use serde::{Deserialize, Serialize};
use weir_format::Id;

use crate::tree_state::state_file::{read_state_file, remove_state_file, write_state_file};
use crate::{ApiResult, Session};

/// The file, in a tree's `.weir`, with the [`LandingMessage`] of the latest conflicted `land`.
const LANDING_MESSAGE_FILE: &str = "landing-message";

#[derive(Serialize, Deserialize)]
struct LandingMessage {
    merge_parents: Vec<Id>,
    branch: String,
    message: String,
}

/// Records `message` for landing the merge of `merge_parents` on `branch`. `None` removes an earlier message.
pub(crate) fn save_landing_message(
    merge_parents: &[Id],
    branch: &str,
    message: Option<&str>,
    session: &Session,
) -> ApiResult<()> {
    let Some(message) = message else {
        return remove_state_file(LANDING_MESSAGE_FILE, session);
    };
    let saved = LandingMessage {
        merge_parents: merge_parents.to_vec(),
        branch: branch.to_owned(),
        message: message.to_owned(),
    };
    write_state_file(LANDING_MESSAGE_FILE, &saved, session)
}

/// Returns the saved message if `source` resolves the conflicts of a `land` on `branch`.
pub(crate) fn find_landing_message(
    source: Id,
    branch: &str,
    session: &Session,
) -> ApiResult<Option<String>> {
    let Some::<LandingMessage>(saved) = read_state_file(LANDING_MESSAGE_FILE, session)? else {
        return Ok(None);
    };
    let manifest = session.leaf.queries.history().read_manifest(source)?;
    let parents = &manifest.header().parents;
    let is_resolution = saved.merge_parents.iter().all(|id| parents.contains(id));
    Ok((is_resolution && saved.branch == branch).then_some(saved.message))
}
