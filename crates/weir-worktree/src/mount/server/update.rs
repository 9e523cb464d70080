//! Applies the changes of a checkout, a merge or a restore to the node table.

use std::collections::HashMap;
use std::io::{self, Write};

use bytes::Bytes;
use rustix::fs::OFlags;
use rustix::io::Errno;
use weir_format::Mode;
use weir_format::path::{iterate_ancestors, split_path};

use super::backing::NANOSECONDS_PER_SECOND;
use super::cursor::DirectoryCursor;
use super::invalidation::StaleCaches;
use super::nodes::{Attributes, BackingId, Content, Node, NodeId, Operation, ROOT};
use super::state::Transaction;
use super::volume::Volume;
use crate::mount::protocol::{ExpectedFile, FileChange, NewFile, UpdateRequest};

/// The stale caches are listed after this many changes, while the processor still caches their nodes.
const CHANGES_PER_BATCH: usize = if cfg!(test) { 2 } else { 128 };

/// The backing file of each [`NewFile::Inline`], by path.
pub(super) type InlineIds = HashMap<Bytes, BackingId>;

/// The path and the node of each file that an update has written, in the order of its changes.
pub(super) type WrittenFiles = Vec<(Bytes, NodeId)>;

#[derive(Debug, thiserror::Error)]
pub(super) enum UpdateError {
    #[error("a path is not as expected")]
    Conflict(Bytes),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<Errno> for UpdateError {
    fn from(error: Errno) -> Self {
        Self::Io(error.into())
    }
}

/// Durably writes the content of `request` that the store lacks.
pub(super) fn write_inline_files(
    volume: &Volume,
    request: &UpdateRequest,
) -> io::Result<InlineIds> {
    let mut ids = InlineIds::new();
    for change in &request.changes {
        if let Some(NewFile::Inline(mode, content)) = &change.new {
            volume.files.create_file(|id| {
                let mut file = volume
                    .files
                    .open_file(id, OFlags::WRONLY | OFlags::CREATE)?;
                file.write_all(content)?;
                let root = volume
                    .stat_node(&volume.state.lock().table, ROOT)?
                    .attributes;
                (volume.files).set_owner(id, Some(root.user_id), Some(root.group_id))?;
                volume
                    .files
                    .set_permissions(id, get_permissions(*mode, request.umask))?;
                ids.insert(change.path.clone(), id);
                file.sync_all()
            })?;
        }
    }
    if !ids.is_empty() {
        volume.files.sync_names()?;
    }
    Ok(ids)
}

pub(super) fn create_directory_attributes(
    volume: &Volume,
    transaction: &Transaction<'_>,
    umask: u32,
) -> io::Result<Attributes> {
    let root_attributes = volume.stat_node(transaction.table, ROOT)?.attributes;
    Ok(Attributes {
        permissions: get_permissions(Mode::Executable, umask),
        user_id: root_attributes.user_id,
        group_id: root_attributes.group_id,
        modified: transaction.time,
        changed: transaction.time,
    })
}

/// Returns the attributes of a file that an update writes, from those of its new directories.
pub(super) fn derive_file_attributes(directory: Attributes, mode: Mode, umask: u32) -> Attributes {
    Attributes {
        permissions: get_permissions(mode, umask),
        // git compares whole seconds, and then sees every edit.
        changed: directory.changed - NANOSECONDS_PER_SECOND,
        ..directory
    }
}

fn get_permissions(mode: Mode, umask: u32) -> u16 {
    match mode {
        Mode::File => 0o666 & !umask as u16,
        Mode::Executable => 0o777 & !umask as u16,
        Mode::Symlink => 0o777,
    }
}

/// A file that was opened for writing at or after `start_time`, and still is, is not as expected.
pub(super) fn apply_changes(
    volume: &Volume,
    transaction: &mut Transaction<'_>,
    request: &UpdateRequest,
    start_time: u64,
    inline_ids: &InlineIds,
    stale_caches: &mut StaleCaches,
) -> Result<WrittenFiles, UpdateError> {
    let mut updater = Updater {
        volume,
        request,
        start_time,
        directory_attributes: create_directory_attributes(volume, transaction, request.umask)?,
        transaction,
        cursor: DirectoryCursor::default(),
        written_files: Vec::with_capacity(request.changes.len()),
    };
    // A deletion may make room for a directory, or for a file in place of its own.
    let deletions = request.changes.iter().filter(|change| change.new.is_none());
    let writes = request.changes.iter().filter(|change| change.new.is_some());
    for (index, change) in deletions.clone().chain(writes).enumerate() {
        match updater.apply_change(change, inline_ids) {
            Err(UpdateError::Conflict(_)) if request.skips_conflicts => {}
            result => result?,
        }
        if index.is_multiple_of(CHANGES_PER_BATCH) {
            stale_caches.add_changes(updater.transaction);
        }
    }
    for path in deletions
        .map(|change| &change.path)
        .chain(&request.absent_paths)
    {
        updater.remove_empty_ancestors(path)?;
    }
    let written_files = updater.written_files;
    stale_caches.add_changes(transaction);
    transaction.apply_operation(Operation::SetMarker(request.marker))?;
    Ok(written_files)
}

struct Updater<'a, 'table> {
    volume: &'a Volume,
    request: &'a UpdateRequest,
    start_time: u64,
    transaction: &'a mut Transaction<'table>,
    directory_attributes: Attributes,
    /// A change removes only directories at and below its own path, which the cursor has left by then.
    cursor: DirectoryCursor<'a>,
    written_files: WrittenFiles,
}

impl<'a> Updater<'a, '_> {
    fn apply_change(
        &mut self,
        change: &'a FileChange,
        inline_ids: &InlineIds,
    ) -> Result<(), UpdateError> {
        let create_conflict = || UpdateError::Conflict(change.path.clone());
        let (prefix, name) = split_path(&change.path);
        let parent = self
            .create_directories(prefix)?
            .ok_or_else(create_conflict)?;
        let old_id = self.transaction.table.find_child(parent, name);
        let is_expected = match (old_id, change.expected) {
            (None, expected) => matches!(expected, ExpectedFile::Absent),
            (Some(id), ExpectedFile::Absent) => self.remove_subdirectories(id)?,
            (Some(id), expected) => self.is_expected_file(id, expected)?,
        };
        if !is_expected {
            return Err(create_conflict());
        }
        let content = match change.new {
            None => return Ok(self.transaction.set_entry(parent, name, None)?),
            Some(NewFile::Inline(..)) => Content::Edited(inline_ids[&change.path]),
            Some(NewFile::Stored(file)) => {
                let attributes = derive_file_attributes(
                    self.directory_attributes,
                    file.mode,
                    self.request.umask,
                );
                Content::Stored(file, attributes)
            }
        };
        let is_stored_file =
            |content| matches!(content, Content::Stored(file, _) if file.mode != Mode::Symlink);
        let old_node = old_id
            .map(|id| self.transaction.table.get(id))
            .transpose()?;
        let old_node =
            old_node.filter(|node| is_stored_file(node.content) && is_stored_file(content));
        // A listing shows the same name and type, so the kernel keeps that of the directory.
        let id = match old_id.zip(old_node.map(|node| self.is_reusable(&node))) {
            Some((id, true)) => self.transaction.set_content(id, content).map(|()| id)?,
            Some((_, false)) => self.transaction.replace_node(parent, name, content)?,
            None => self.transaction.create_node(parent, name, content)?,
        };
        self.written_files.push((change.path.clone(), id));
        Ok(())
    }

    /// Whether the stored file `node` can take new content unnoticed. Within the second of its mtime, only a new inode
    /// number tells git that it has changed.
    fn is_reusable(&self, node: &Node) -> bool {
        let second = self.transaction.time / NANOSECONDS_PER_SECOND;
        !node.may_be_cached()
            && matches!(node.content, Content::Stored(_, old) if old.modified / NANOSECONDS_PER_SECOND != second)
    }

    fn is_expected_file(&self, id: NodeId, expected: ExpectedFile) -> io::Result<bool> {
        let node = self.transaction.table.get(id)?;
        if node.users.has_begun_edit_since(self.start_time) && node.users.writer_count > 0 {
            return Ok(false);
        }
        let file = match node.content {
            Content::Stored(file, _) => Some(file),
            Content::Edited(backing_id) => self.volume.files.hash_file(backing_id)?,
            Content::Directory(_) | Content::Native(_) => return Ok(false),
        };
        Ok(expected == file.map_or(ExpectedFile::Special, ExpectedFile::File))
    }

    fn is_directory(&self, id: NodeId) -> Result<bool, UpdateError> {
        Ok(self.transaction.table.get(id)?.content.is_directory())
    }

    /// Returns the directory with `prefix`, or `None` if a file is in its way.
    fn create_directories(&mut self, prefix: &'a [u8]) -> io::Result<Option<NodeId>> {
        let (transaction, content) = (
            &mut *self.transaction,
            Content::Directory(self.directory_attributes),
        );
        self.cursor.resolve_prefix(prefix, |parent, name| {
            match transaction.table.find_child(parent, name) {
                Some(id) => Ok(transaction
                    .table
                    .get(id)?
                    .content
                    .is_directory()
                    .then_some(id)),
                None => transaction.create_node(parent, name, content).map(Some),
            }
        })
    }

    /// Empties the directory `id`. Returns false, and changes nothing, if it is a file or has one below it.
    fn remove_subdirectories(&mut self, id: NodeId) -> Result<bool, UpdateError> {
        let mut entries = Vec::new();
        let mut pending_ids = vec![id];
        while let Some(id) = pending_ids.pop() {
            if !self.is_directory(id)? {
                return Ok(false);
            }
            for entry in self.transaction.table.iterate_entries(id, 0) {
                entries.push((id, entry.name.to_vec()));
                pending_ids.push(entry.node);
            }
        }
        for (parent, name) in entries.into_iter().rev() {
            self.transaction.set_entry(parent, &name, None)?;
        }
        Ok(true)
    }

    fn remove_empty_ancestors(&mut self, path: &[u8]) -> Result<(), UpdateError> {
        for ancestor in iterate_ancestors(path).rev() {
            let (id, true) = self.transaction.table.resolve_path(ancestor) else {
                continue;
            };
            let node = self.transaction.table.get(id)?;
            let is_empty = matches!(node.content, Content::Directory(_)) && node.entry_count == 0;
            if !is_empty || self.request.kept_directory == Some(id) {
                break;
            }
            let parent = node.parent;
            self.transaction
                .set_entry(parent, split_path(ancestor).1, None)?;
        }
        Ok(())
    }
}
