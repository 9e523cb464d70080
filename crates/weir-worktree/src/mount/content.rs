//! Supplies the servers of a leaf's mounts with the content of stored files.

use std::io;
use std::path::Path;
use std::time::Duration;

use serde::Serialize;
use weir_history::{History, HistoryError};

use super::CONTENT_SOCKET;
use super::listener::Listener;
use super::protocol::{Channel, ContentError, ContentRequest, MAX_SMALL_BLOB_BYTES};
use crate::Result;
use crate::error::IoContext;

/// A paused server must not keep the leaf from closing. It asks again when it resumes.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs in the process that owns the leaf, until it is dropped.
pub struct ContentService {
    _listener: Listener,
}

impl ContentService {
    /// Returns whether a service has ever run in `leaf_directory`, so that a mount may be waiting for one.
    pub fn is_expected(leaf_directory: &Path) -> Result<bool> {
        let path = leaf_directory.join(CONTENT_SOCKET);
        path.try_exists().at_path("stat", &path)
    }

    /// Serves the blobs of `history` on a socket in `leaf_directory`.
    pub fn start(leaf_directory: &Path, history: History) -> Result<Self> {
        let path = leaf_directory.join(CONTENT_SOCKET);
        let listener = Listener::start(&path, move |channel| answer_request(channel, &history));
        Ok(Self {
            _listener: listener.at_path("listen on", &path)?,
        })
    }
}

fn answer_request(channel: &mut Channel, history: &History) -> io::Result<()> {
    channel.stream().set_write_timeout(Some(WRITE_TIMEOUT))?;
    let repository = history.repository();
    match channel.receive_message()? {
        ContentRequest::Lengths(ids) => {
            let lengths = ids.into_iter().map(|id| repository.read_blob_length(id));
            send_result(channel, lengths.collect::<Result<Vec<_>, _>>())
        }
        ContentRequest::SmallBlobs(ids) => {
            let blobs = ids.into_iter().map(|id| {
                let length = repository.read_blob_length(id)? as u64;
                let blob = (length <= MAX_SMALL_BLOB_BYTES).then(|| history.read_blob(id).ok());
                Ok((length, blob.flatten()))
            });
            send_result(channel, blobs.collect::<Result<Vec<_>, _>>())
        }
        ContentRequest::Artifact(reference) => {
            let artifact = repository.read_artifact(reference);
            send_result(channel, artifact.map(|artifact| artifact.content().clone()))
        }
    }
}

fn send_result(channel: &Channel, result: Result<impl Serialize, HistoryError>) -> io::Result<()> {
    channel.send_message(&result.map_err(|error| ContentError {
        message: error.to_string(),
        is_being_repaired: matches!(error, HistoryError::Damaged(_)),
    }))
}
