//! Serializes the requests that share an operation record. The request of a killed command goes on in the daemon,
//! and its retry must see all of its effects.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use weir_lib::operations::OperationRecord;
use weir_lib::{ApiError, ApiResult, Caller, Context, ErrorCode};

/// The records whose operations are running.
#[derive(Default)]
pub(crate) struct RecordLocks {
    /// The caller that holds each lock, by the path of the record.
    holders: Mutex<HashMap<PathBuf, Arc<dyn Caller>>>,
    released: Condvar,
}

/// Unlocks its record when dropped.
pub(crate) struct RecordGuard<'a> {
    locks: &'a RecordLocks,
    path: PathBuf,
}

impl RecordLocks {
    /// Waits, within the timeout of `context`, until no other request uses `record`. Returns `None` if one
    /// still does and its caller is waiting too: the two are then concurrent commands, and not an attempt and its retry.
    pub(crate) fn lock_record(
        &self,
        record: &OperationRecord,
        context: &Context,
    ) -> ApiResult<Option<RecordGuard<'_>>> {
        let path = record.get_path().to_owned();
        let deadline = Instant::now() + context.get_timeout();
        let mut holders = self.holders.lock();
        self.released.wait_while_until(
            &mut holders,
            |holders| holders.contains_key(&path),
            deadline,
        );
        if let Some(holder) = holders.get(&path) {
            if !holder.is_disconnected() {
                return Ok(None);
            }
            let message = "an earlier run of this command has not ended in the daemon yet";
            return Err(
                ApiError::new(ErrorCode::Timeout, message).with_hint("run the same command again")
            );
        }
        holders.insert(path.clone(), context.get_caller().clone());
        Ok(Some(RecordGuard { locks: self, path }))
    }
}

impl Drop for RecordGuard<'_> {
    fn drop(&mut self) {
        self.locks.holders.lock().remove(&self.path);
        self.locks.released.notify_all();
    }
}
