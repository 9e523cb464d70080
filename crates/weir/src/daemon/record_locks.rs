//! Serializes the requests that share an operation record. The request of a killed command goes on in the daemon,
//! and its retry must see all of its effects.

use std::collections::HashSet;
use std::path::PathBuf;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use weir_lib::operations::OperationRecord;
use weir_lib::{ApiError, ApiResult, Context, ErrorCode};

/// The records whose operations are running.
#[derive(Default)]
pub(crate) struct RecordLocks {
    locked_paths: Mutex<HashSet<PathBuf>>,
    released: Condvar,
}

/// Unlocks its record when dropped.
pub(crate) struct RecordGuard<'a> {
    locks: &'a RecordLocks,
    path: PathBuf,
}

impl RecordLocks {
    /// Waits, within the timeout of `context`, until no other request uses `record`.
    pub(crate) fn lock_record(
        &self,
        record: &OperationRecord,
        context: &Context,
    ) -> ApiResult<RecordGuard<'_>> {
        let path = record.get_path().to_owned();
        let deadline = Instant::now() + context.get_timeout();
        let mut locked_paths = self.locked_paths.lock();
        self.released
            .wait_while_until(&mut locked_paths, |paths| paths.contains(&path), deadline);
        if !locked_paths.insert(path.clone()) {
            let message = "an earlier run of this command has not ended in the daemon yet";
            return Err(
                ApiError::new(ErrorCode::Timeout, message).with_hint("run the same command again")
            );
        }
        Ok(RecordGuard { locks: self, path })
    }
}

impl Drop for RecordGuard<'_> {
    fn drop(&mut self) {
        self.locks.locked_paths.lock().remove(&self.path);
        self.locks.released.notify_all();
    }
}
