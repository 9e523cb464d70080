//! The node table with its log, and the transactions that change both.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::Path;

use rustix::fs::OFlags;
use rustix::io::Errno;
use weir_format::path::to_prefix;
use weir_os::files::allow_absence;

use super::access::RejectedRequests;
use super::backing::{BACKING_DIRECTORY, BackingFiles};
use super::base::load_base_file;
use super::clock::FileClock;
use super::copies::PreparedCopy;
use super::invalidation::UnsettledDirectories;
use super::log::NodeLog;
use super::native::import_native_directories;
use super::nodes::{Attributes, BackingId, Content, NodeId, NodeTable, Operation};
use super::searches::Searches;
use super::update::WrittenFiles;
use crate::scan::Scope;

/// After this many changes without a listing, the next one has the whole tree.
const MAX_UNREPORTED_CHANGE_COUNT: usize = 50_000;

const LOG_BYTES_PER_NODE: u64 = 100;

pub(super) struct State {
    pub table: NodeTable,
    pub log: NodeLog,
    /// The backing files that may be deleted once the log is durable. Until then a power loss can bring them back.
    pub unused_backing_ids: Vec<BackingId>,
    pub unsettled_directories: UnsettledDirectories,
    /// About the length of the log after a rewrite.
    pub compact_log_length: u64,
    pub rejected_requests: RejectedRequests,
    pub searches: Searches,
    /// The backing files that have been written since the last periodic writeback.
    pub dirty_backing_ids: HashSet<BackingId>,
    pub prepared_copies: HashMap<NodeId, PreparedCopy>,
    /// The edits that a process can change without a request. A killed server of 0.6.0 has passed their backing files
    /// through to it.
    pub unobserved_ids: HashSet<NodeId>,
    /// Those of the last transaction, if that was an update. git's index needs their attributes next, and resolving
    /// their paths again would cost as much as the update.
    pub written_files: WrittenFiles,
    clock: FileClock,
    unreported_paths: Scope,
    unreported_change_count: usize,
}

impl State {
    pub(super) fn load(directory: &Path) -> io::Result<(Self, BackingFiles)> {
        let mut table = NodeTable::default();
        let log = NodeLog::open(directory, |operations| {
            let mut unlinked_ids = Vec::new();
            for operation in operations {
                if let Operation::SetBase(Some(record)) = operation {
                    table.next_base_file = Some(load_base_file(directory, record.checksum)?);
                }
                if let Some(Operation::SetEntry { node, .. }) = table.apply_operation(operation)? {
                    unlinked_ids.extend(node);
                }
            }
            for id in unlinked_ids {
                table.remove_if_unused(id);
            }
            Ok(())
        })?;
        let ids: Vec<NodeId> = table.iterate_contents().map(|(id, _)| id).collect();
        for id in ids {
            table.remove_if_unused(id);
        }
        if let Some(sync) = log.begin_sync() {
            sync.run()?;
        }
        let contents = || table.iterate_contents().map(|(_, content)| content);
        let used_ids: HashSet<_> = contents().filter_map(Content::get_backing_id).collect();
        let files = BackingFiles::open(File::open(directory.join(BACKING_DIRECTORY))?, &used_ids)?;
        // A power loss can keep the record of a creation that was never fsynced, and lose its file.
        for content in contents() {
            if let Some(id) = content.get_backing_id()
                && allow_absence(files.stat_file(id))?.is_none()
            {
                if content.is_directory() {
                    fs::create_dir(files.get_path(id))?;
                } else {
                    files.open_file(id, OFlags::CREATE)?;
                }
            }
        }
        let has_writer = |content: Content| {
            content
                .get_backing_id()
                .is_some_and(|id| files.has_writer(id))
        };
        let written_nodes = table
            .iterate_contents()
            .filter(|&(_, content)| has_writer(content));
        let mut state = Self {
            unobserved_ids: written_nodes.map(|(id, _)| id).collect(),
            compact_log_length: table.count_nodes() as u64 * LOG_BYTES_PER_NODE,
            table,
            log,
            unused_backing_ids: Vec::new(),
            unsettled_directories: UnsettledDirectories::default(),
            rejected_requests: RejectedRequests::default(),
            searches: Searches::default(),
            written_files: WrittenFiles::new(),
            dirty_backing_ids: HashSet::new(),
            prepared_copies: HashMap::new(),
            clock: FileClock::new()?,
            unreported_paths: Scope::default(),
            unreported_change_count: 0,
        };
        import_native_directories(&mut state, &files)?;
        Ok((state, files))
    }

    /// Applies the operations of `build` and logs them, or else undoes them.
    pub(super) fn run_transaction<T, E: From<io::Error>>(
        &mut self,
        build: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<T, E> {
        self.written_files = WrittenFiles::new();
        let mut transaction = Transaction {
            table: &mut self.table,
            time: self.clock.read_time()?,
            operations: Vec::new(),
            inverses: Vec::new(),
        };
        let result = build(&mut transaction).and_then(|output| {
            self.log.append(&transaction.operations)?;
            Ok(output)
        });
        let Transaction {
            operations,
            inverses,
            ..
        } = transaction;
        if result.is_ok() {
            self.release_replaced(&inverses);
        } else {
            for inverse in inverses.iter().rev() {
                self.table
                    .apply_operation(inverse)
                    .expect("an inverse refers to existing nodes");
            }
            self.release_replaced(&operations);
        }
        result
    }

    /// Frees what only `operations` referred to, which are not in effect.
    fn release_replaced(&mut self, operations: &[Operation]) {
        for operation in operations {
            match *operation {
                Operation::Define(id, content) => {
                    self.unused_backing_ids.extend(content.get_backing_id());
                    self.release_node(id);
                }
                Operation::SetEntry { node: Some(id), .. } => self.release_node(id),
                _ => {}
            }
        }
    }

    /// Drops `count` of the kernel's references to the node `id`.
    pub(super) fn forget_node(&mut self, id: NodeId, count: u64) {
        if let Ok(node) = self.table.get_mut(id) {
            node.lookup_count = node.lookup_count.saturating_sub(count);
            if node.lookup_count == 0 {
                (node.is_cached, node.was_revalidated) = (false, false);
                self.unsettled_directories.remove_directory(id);
                self.release_node(id);
            }
        }
    }

    pub(super) fn release_node(&mut self, id: NodeId) {
        if let Some(content) = self.table.remove_if_unused(id) {
            self.unused_backing_ids.extend(content.get_backing_id());
            self.rejected_requests.remove_node(id);
        }
    }

    /// Notes that a process has changed `name` in the directory `id`, or the node `id` itself.
    pub(super) fn record_change(&mut self, id: NodeId, name: Option<&[u8]>) {
        self.unreported_change_count += 1;
        if self.unreported_change_count > MAX_UNREPORTED_CHANGE_COUNT {
            self.unreported_paths.insert(b"");
        } else if let Some(path) = self.table.find_path(id) {
            self.unreported_paths.insert(&match name {
                Some(name) => [&to_prefix(&path), name].concat(),
                None => path,
            });
        } else if self.table.get(id).is_ok_and(|node| node.link_count > 0) {
            // The latest entry of the node was removed, and an earlier one may be anywhere.
            self.unreported_paths.insert(b"");
        }
    }

    pub(super) fn take_changed_paths(&mut self) -> Scope {
        self.unreported_change_count = 0;
        std::mem::take(&mut self.unreported_paths)
    }
}

pub(super) struct Transaction<'a> {
    pub table: &'a mut NodeTable,
    /// When it began, in nanoseconds since the Unix epoch.
    pub time: i64,
    operations: Vec<Operation>,
    inverses: Vec<Operation>,
}

impl Transaction<'_> {
    /// The operations that would undo it, in reverse.
    pub(super) fn inverses(&self) -> &[Operation] {
        &self.inverses
    }

    pub(super) fn apply_operation(&mut self, operation: Operation) -> io::Result<()> {
        self.inverses
            .extend(self.table.apply_operation(&operation)?);
        self.operations.push(operation);
        Ok(())
    }

    pub(super) fn set_content(&mut self, id: NodeId, content: Content) -> io::Result<()> {
        self.apply_operation(Operation::Define(id, content))
    }

    /// Sets or removes an entry, and updates the times of its directory.
    pub(super) fn set_entry(
        &mut self,
        parent: NodeId,
        name: &[u8],
        node: Option<NodeId>,
    ) -> io::Result<()> {
        self.update_directory_times(parent)?;
        let name = name.into();
        self.apply_operation(Operation::SetEntry { parent, name, node })
    }

    /// Fails unless `id` is a directory that has not been removed.
    pub(super) fn update_directory_times(&mut self, id: NodeId) -> io::Result<()> {
        let directory = self.table.get(id)?;
        let (Content::Directory(attributes), 1..) = (directory.content, directory.link_count)
        else {
            return Err(Errno::NOENT.into());
        };
        if attributes.changed != self.time {
            let attributes = Attributes {
                modified: self.time,
                changed: self.time,
                ..attributes
            };
            self.set_content(id, Content::Directory(attributes))?;
        }
        Ok(())
    }

    /// Gives an entry a new node of the same type. Its directory keeps its times, as when a file is overwritten.
    pub(super) fn replace_node(
        &mut self,
        parent: NodeId,
        name: &[u8],
        content: Content,
    ) -> io::Result<NodeId> {
        let id = self.table.allocate_id();
        self.set_content(id, content)?;
        let (name, node) = (name.into(), Some(id));
        self.apply_operation(Operation::SetEntry { parent, name, node })?;
        Ok(id)
    }

    pub(super) fn create_node(
        &mut self,
        parent: NodeId,
        name: &[u8],
        content: Content,
    ) -> io::Result<NodeId> {
        let id = self.table.allocate_id();
        self.set_content(id, content)?;
        self.set_entry(parent, name, Some(id))?;
        Ok(id)
    }
}
