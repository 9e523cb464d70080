//! Earlier releases kept a Git LFS upload only in the mirror. An upload cannot be told from an exported object, so
//! every object of such a mirror is sent to the hubs once.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_git::{GitError, LfsPointer, LfsStore};
use weir_lib::ApiResult;

use super::GitServer;
use super::hub_session::HubSession;
use super::lfs::confirm_upload;

/// The file in the LFS directory of a mirror whose objects are all on the hubs.
const MARKER_FILE: &str = "weir-uploads-sent";

/// The objects that the hubs may lack.
pub(super) struct OldUploads {
    pointers: Mutex<Vec<LfsPointer>>,
    marker_path: PathBuf,
}

impl OldUploads {
    /// Must precede the first export to a new mirror.
    pub(super) fn open(store: &LfsStore) -> Result<Self, GitError> {
        let marker_path = store.get_directory().join(MARKER_FILE);
        let mut pointers = Vec::new();
        if !marker_path.try_exists()? {
            pointers = store.list_objects()?;
            if pointers.is_empty() {
                fs::create_dir_all(store.get_directory())?;
                fs::write(&marker_path, "")?;
            }
        }
        Ok(Self {
            pointers: pointers.into(),
            marker_path,
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.pointers.lock().is_empty()
    }

    /// Sends objects until one fails or `max_duration` has passed, unless another thread is sending them.
    pub(super) fn send_objects(
        &self,
        server: &GitServer,
        session: &HubSession<'_>,
        max_duration: Option<Duration>,
    ) {
        let Some(mut pointers) = self.pointers.try_lock() else {
            return;
        };
        let start_time = Instant::now();
        while let Some(pointer) = pointers.last() {
            if let Err(error) = send_object(server, session, pointer) {
                tracing::warn!(%error, "cannot send a Git LFS object of the mirror to the hubs");
                return;
            }
            pointers.pop();
            if pointers.is_empty() {
                tracing::info!("the hubs have every Git LFS object of the mirror");
                if let Err(error) = fs::write(&self.marker_path, "") {
                    tracing::warn!(%error, path = ?self.marker_path, "cannot write the file");
                }
            }
            if max_duration.is_some_and(|duration| start_time.elapsed() >= duration) {
                return;
            }
        }
    }
}

fn send_object(
    server: &GitServer,
    session: &HubSession<'_>,
    pointer: &LfsPointer,
) -> ApiResult<()> {
    let store = server.mirror.lfs_store();
    if store.is_object_intact(pointer)? {
        confirm_upload(server, session, pointer)?;
    } else {
        tracing::warn!(path = ?store.get_object_path(pointer), "the Git LFS object is damaged, and is not sent");
    }
    Ok(())
}
