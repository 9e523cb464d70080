//! The file outside the data directory in which a hub records how much it has stored (I9).

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tokio::sync::watch;

use crate::error::{IoContext, NodeError};
use crate::files::{check_writable, write_private_file};

/// Returns the last recorded position. Fails if the next one could not be recorded, because the hub would
/// then run without protection against a rollback.
pub(super) fn read_position(path: &Path) -> Result<Option<Bytes>, NodeError> {
    check_writable(path)?;
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result
            .map(|bytes| Some(bytes.into()))
            .with_operation(|| format!("read {}", path.display())),
    }
}

/// Writes each new position, skipping those that a slow disk lets pass, until the sender is dropped.
pub(super) async fn write_positions(path: PathBuf, mut positions: watch::Receiver<Bytes>) {
    let mut is_failing = false;
    while positions.changed().await.is_ok() {
        let (path, position) = (path.clone(), positions.borrow_and_update().clone());
        let result =
            tokio::task::spawn_blocking(move || write_private_file(&path, &position)).await;
        let error = result.ok().and_then(Result::err);
        if let Some(error) = &error
            && !is_failing
        {
            tracing::error!(%error, "cannot record the position; only peers could notice a rollback");
        }
        is_failing = error.is_some();
    }
}
