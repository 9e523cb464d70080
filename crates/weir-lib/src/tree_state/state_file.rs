//! JSON files in a working tree's `.weir`, in which one command leaves a value for a later one.

use std::fs;
use std::io::{self, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, replace_file, sync_directory};

use crate::{ApiResult, PathContext, Session};

/// Replaces the file `name` durably.
pub(crate) fn write_state_file(
    name: &str,
    value: &impl Serialize,
    session: &Session,
) -> ApiResult<()> {
    let directory = session.tree_root.join(LEAF_DIRECTORY);
    let path = directory.join(name);
    replace_file(&path, &path.with_extension("new"), 0o600, |file| {
        file.write_all(&serde_json::to_vec(value)?)
    })
    .with_path(&path)?;
    sync_directory(&directory).with_path(&directory)
}

pub(crate) fn read_state_file<T: DeserializeOwned>(
    name: &str,
    session: &Session,
) -> ApiResult<Option<T>> {
    let path = session.tree_root.join(LEAF_DIRECTORY).join(name);
    let content = allow_absence(fs::read(&path)).with_path(&path)?;
    let value = content.map(|content| serde_json::from_slice(&content));
    value.transpose().map_err(io::Error::other).with_path(&path)
}

pub(crate) fn remove_state_file(name: &str, session: &Session) -> ApiResult<()> {
    let path = session.tree_root.join(LEAF_DIRECTORY).join(name);
    allow_absence(fs::remove_file(&path)).with_path(&path)?;
    Ok(())
}
