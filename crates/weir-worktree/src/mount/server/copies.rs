//! Turns a stored file into an edit, by copying it to a backing file.
//!
//! The writeback of a mapping can report no error, and `munmap` waits for it with the address space locked. So an `open`
//! that permits a mapping prepares the copy, and the first write attaches it without the daemon or more disk space.
//! Until then the file keeps its ctime and is no edit, and the copy costs no fsync.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, symlink};

use parking_lot::MutexGuard;
use rustix::fs::OFlags;
use rustix::io::Errno;
use weir_format::{FileState, Mode, Reference};

use super::nodes::{BackingId, Content, NodeId};
use super::requester::Requester;
use super::state::State;
use super::volume::{NodeStat, Volume};

/// A backing file with all of `content`, to which the log does not refer.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct PreparedCopy {
    content: Reference,
    backing_id: BackingId,
}

impl State {
    /// Returns the prepared copy of the node `id`, if that is a stored file.
    pub(super) fn find_prepared_copy(&self, id: NodeId) -> Option<BackingId> {
        let copy = self.prepared_copies.get(&id)?;
        let content = self.table.get(id).ok()?.content;
        matches!(content, Content::Stored(file, _) if file.content == copy.content)
            .then_some(copy.backing_id)
    }
}

impl Volume {
    /// Gives the node `id` a prepared copy, unless it has one or is an edit. The caller must count as its writer.
    pub(super) fn prepare_copy(&self, requester: Requester, id: NodeId) -> io::Result<()> {
        let state = self.lock_with_sizes(requester, |_| [id])?;
        let (Content::Stored(file, _), None) =
            (state.table.get(id)?.content, state.find_prepared_copy(id))
        else {
            return Ok(());
        };
        let stat = self.stat_node(&state.table, id)?;
        drop(state);
        let backing_id = self.copy_stored_file(requester, &stat, file, u64::MAX)?;
        let mut state = self.state.lock();
        let unused_id = if state.find_prepared_copy(id).is_some() {
            Some(backing_id)
        } else {
            let content = file.content;
            let copy = PreparedCopy {
                content,
                backing_id,
            };
            let old_copy = state.prepared_copies.insert(id, copy);
            old_copy.map(|copy| copy.backing_id)
        };
        drop(state);
        unused_id.inspect(|&id| self.files.delete_file(id));
        Ok(())
    }

    /// Deletes the prepared copies that no writer needs.
    pub(super) fn delete_prepared_copies(&self) {
        let mut state = self.state.lock();
        let mut ids = Vec::from_iter(state.prepared_copies.keys().copied());
        ids.retain(|&id| {
            state.find_prepared_copy(id).is_none()
                || (state.table.get(id)).is_ok_and(|node| node.users.writer_count == 0)
        });
        let copies = Vec::from_iter(ids.iter().filter_map(|id| state.prepared_copies.remove(id)));
        drop(state);
        for copy in copies {
            self.files.delete_file(copy.backing_id);
        }
    }

    /// Locks the state for a change of the backing file of `id`. A stored file gets one, with at least its first
    /// `kept_length` bytes. The caller must count as the node's writer.
    pub(super) fn lock_edited(
        &self,
        requester: Requester,
        id: NodeId,
        kept_length: u64,
    ) -> io::Result<(MutexGuard<'_, State>, BackingId)> {
        loop {
            let mut state = self.state.lock();
            let prepared_id = state.find_prepared_copy(id).filter(|_| kept_length > 0);
            let node = state.table.get_mut(id)?;
            match (node.content, prepared_id) {
                (Content::Edited(backing_id), _) => {
                    node.version = node.version.wrapping_add(1);
                    state.dirty_backing_ids.insert(backing_id);
                    return Ok((state, backing_id));
                }
                (Content::Stored(file, _), Some(backing_id)) => {
                    let result = MutexGuard::unlocked(&mut state, || self.sync_copy(backing_id));
                    if state.find_prepared_copy(id) == Some(backing_id) {
                        if let Err(error) = result {
                            // After a failed fsync, the next one may succeed without the bytes.
                            state.prepared_copies.remove(&id);
                            self.files.delete_file(backing_id);
                            return Err(error);
                        }
                        self.attach_copy(&mut state, id, file, backing_id)?;
                    }
                }
                (Content::Stored(file, _), None) => {
                    drop(state);
                    self.copy_and_attach(requester, id, file, kept_length)?;
                }
                (Content::Directory(_) | Content::Native(_), _) => return Err(Errno::ISDIR.into()),
            }
        }
    }

    fn copy_and_attach(
        &self,
        requester: Requester,
        id: NodeId,
        file: FileState,
        kept_length: u64,
    ) -> io::Result<()> {
        let stat = self.read_attributes(requester, id)?;
        let backing_id = self.copy_stored_file(requester, &stat, file, kept_length)?;
        let attach = || {
            if file.mode == Mode::Symlink {
                self.files.sync_names()?;
            } else if stat.size.min(kept_length) > 0 {
                self.sync_copy(backing_id)?;
            }
            self.attach_copy(&mut self.state.lock(), id, file, backing_id)
        };
        let result = attach();
        if !matches!(result, Ok(true)) {
            self.files.delete_file(backing_id);
        }
        result.map(drop)
    }

    /// Returns a new backing file with at least the first `kept_length` bytes of `file`.
    fn copy_stored_file(
        &self,
        requester: Requester,
        stat: &NodeStat,
        file: FileState,
        kept_length: u64,
    ) -> io::Result<BackingId> {
        self.files.create_file(|backing_id| {
            let read_part =
                |offset| self.read_stored_part(requester, stat, file, offset, usize::MAX);
            if file.mode == Mode::Symlink {
                let path = self.files.get_path(backing_id);
                symlink(OsStr::from_bytes(&read_part(0)?), path)?;
                return Ok(backing_id);
            }
            let flags = OFlags::WRONLY | OFlags::CREATE;
            let copy = self.files.open_file(backing_id, flags)?;
            let mut length = 0;
            while length < stat.size.min(kept_length) {
                let part = read_part(length)?;
                copy.write_all_at(&part, length)?;
                length += part.len() as u64;
            }
            Ok(backing_id)
        })
    }

    /// The copied bytes were durable in the store, and a plain file would keep them through a power loss.
    fn sync_copy(&self, backing_id: BackingId) -> io::Result<()> {
        let copy = self.files.open_file(backing_id, OFlags::RDONLY)?;
        copy.sync_data()?;
        self.files.sync_names()
    }

    /// Returns false if another request has replaced the content `copied` meanwhile.
    fn attach_copy(
        &self,
        state: &mut State,
        id: NodeId,
        copied: FileState,
        backing_id: BackingId,
    ) -> io::Result<bool> {
        match state.table.get(id)?.content {
            Content::Stored(file, attributes) if file.content == copied.content => {
                self.files.set_attributes(backing_id, attributes)?;
                state.record_change(id, None);
                let content = Content::Edited(backing_id);
                let result =
                    state.run_transaction(|transaction| transaction.set_content(id, content));
                // The transaction owns the backing file now, also if it has failed.
                state
                    .prepared_copies
                    .retain(|_, copy| copy.backing_id != backing_id);
                result.map(|()| true)
            }
            _ => Ok(false),
        }
    }
}
