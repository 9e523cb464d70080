//! Keeps the message of a `land` that had conflicts, for the landing of the commit that resolves them.

use std::fs;
use std::io::{self, Write};

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, replace_file, sync_directory};

use crate::{ApiResult, PathContext, Session};

/// The file, in a tree's `.weir`, with the [`LandingMessage`] of the latest conflicted `land`.
const LANDING_MESSAGE_FILE: &str = "landing-message";

#[derive(Serialize, Deserialize)]
struct LandingMessage {
    merge_parents: Vec<Id>,
    branch: String,
    message: String,
}

/// Records `message` for landing the merge of `merge_parents` on `branch`. `None` removes an earlier message.
pub(super) fn save_landing_message(
    merge_parents: &[Id],
    branch: &str,
    message: Option<&str>,
    session: &Session,
) -> ApiResult<()> {
    let directory = session.tree_root.join(LEAF_DIRECTORY);
    let path = directory.join(LANDING_MESSAGE_FILE);
    let Some(message) = message else {
        allow_absence(fs::remove_file(&path)).with_path(&path)?;
        return Ok(());
    };
    let content = serde_json::to_vec(&LandingMessage {
        merge_parents: merge_parents.to_vec(),
        branch: branch.to_owned(),
        message: message.to_owned(),
    })
    .expect("ids and strings serialize");
    replace_file(&path, &path.with_extension("new"), 0o600, |file| {
        file.write_all(&content)
    })
    .with_path(&path)?;
    sync_directory(&directory).with_path(&directory)
}

/// Returns the saved message if `source` resolves the conflicts of a `land` on `branch`.
pub(super) fn find_landing_message(
    source: Id,
    branch: &str,
    session: &Session,
) -> ApiResult<Option<String>> {
    let directory = session.tree_root.join(LEAF_DIRECTORY);
    let path = directory.join(LANDING_MESSAGE_FILE);
    let Some(content) = allow_absence(fs::read(&path)).with_path(&path)? else {
        return Ok(None);
    };
    let saved: LandingMessage = serde_json::from_slice(&content)
        .map_err(io::Error::other)
        .with_path(&path)?;
    let manifest = session.leaf.queries.history().read_manifest(source)?;
    let parents = &manifest.header().parents;
    let is_resolution = saved.merge_parents.iter().all(|id| parents.contains(id));
    Ok((is_resolution && saved.branch == branch).then_some(saved.message))
}
