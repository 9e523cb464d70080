//! Removes from the kernel's caches what an update has changed.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;

use fuser::INodeNo;
use weir_os::threads::{get_core_count, map_on_threads};

use super::Shared;
use super::mounting::run_isolated;
use super::nodes::{Content, NodeId, Operation, ROOT};
use super::requester::Requester;
use super::state::{State, Transaction};

const NOTIFICATIONS_PER_THREAD: usize = 500;
const MAX_THREAD_COUNT: usize = 4;
/// Beyond this many, the records of threads are merged into one for each directory.
const MAX_RECORDED_THREAD_COUNT: usize = 1024;

/// The directories whose answers the kernel may not have cached yet. A notification would miss those.
///
/// A thread caches one answer before it asks again, so only each thread's last directory counts.
#[derive(Default)]
pub(super) struct UnsettledDirectories {
    by_thread: foldhash::HashMap<u32, NodeId>,
    of_unknown_threads: BTreeSet<NodeId>,
}

impl UnsettledDirectories {
    pub(super) fn record_answer(&mut self, requester: Requester, directory: NodeId) {
        if self.by_thread.len() >= MAX_RECORDED_THREAD_COUNT {
            self.of_unknown_threads
                .extend(self.by_thread.drain().map(|(_, id)| id));
        }
        if requester.0 == 0 {
            self.of_unknown_threads.insert(directory);
        } else {
            self.by_thread.insert(requester.0, directory);
        }
    }

    /// Notes that the kernel has evicted `directory`.
    pub(super) fn remove_directory(&mut self, directory: NodeId) {
        self.of_unknown_threads.remove(&directory);
    }
}

/// What the kernel may have cached from before a transaction.
pub(super) struct StaleCaches {
    /// Each entry's directory and name, and whether a revalidation of it may be in flight.
    entries: Vec<(NodeId, Box<[u8]>, bool)>,
    /// The directories whose listings have changed, and the files whose link counts have.
    inodes: BTreeSet<NodeId>,
    /// The directories in which an entry has changed.
    directories: foldhash::HashSet<NodeId>,
    /// The nodes that have lost an entry.
    unlinked_ids: Vec<NodeId>,
}

impl StaleCaches {
    pub(super) fn list(transaction: &Transaction<'_>) -> Self {
        let find_cached_node = |id| {
            transaction
                .table
                .get(id)
                .ok()
                .filter(|node| node.may_be_cached())
        };
        let mut caches = Self {
            entries: Vec::new(),
            inodes: BTreeSet::new(),
            directories: Default::default(),
            unlinked_ids: Vec::new(),
        };
        for inverse in transaction.inverses() {
            // A directory whose listing changes gets new times.
            if let Operation::Define(id, Content::Directory(_)) = *inverse
                && find_cached_node(id).is_some()
            {
                caches.inodes.insert(id);
            }
            if let Operation::SetBase(_) = inverse {
                caches.directories.insert(ROOT);
                let entries = transaction.table.iterate_entries(ROOT, 0);
                let new_entries = entries.filter(|entry| find_cached_node(entry.node).is_none());
                caches
                    .entries
                    .extend(new_entries.map(|entry| (ROOT, entry.name.into(), false)));
            }
            if let Operation::SetEntry { parent, name, node } = inverse
                && let Some(directory) = find_cached_node(*parent)
            {
                caches.directories.insert(*parent);
                caches.unlinked_ids.extend(node);
                // A file's other names show its link count.
                caches.inodes.extend(
                    node.filter(|&id| find_cached_node(id).is_some_and(|node| node.link_count > 0)),
                );
                if node.map_or(directory.has_cached_absence, |id| {
                    find_cached_node(id).is_some()
                }) {
                    // A revalidation is a further lookup of a node that the kernel holds.
                    let may_be_revalidated = node.and_then(find_cached_node).is_some_and(|node| {
                        node.lookup_count > 1 || node.io_mode.first_id.is_some()
                    });
                    caches
                        .entries
                        .push((*parent, name.clone(), may_be_revalidated));
                }
            }
        }
        caches
    }

    /// Marks the files that only the kernel's stale entries and descriptors still name.
    pub(super) fn mark_replaced_nodes(&self, state: &mut State) {
        for &id in &self.unlinked_ids {
            if let Ok(node) = state.table.get_mut(id) {
                node.was_replaced = node.link_count == 0 && !node.content.is_directory();
            }
        }
    }

    /// Returns the paths of the stale directories that are unsettled. [`Self::invalidate`] settles them.
    pub(super) fn take_unsettled_directories(&self, state: &mut State) -> Vec<Vec<u8>> {
        let UnsettledDirectories {
            by_thread,
            of_unknown_threads,
        } = &mut state.unsettled_directories;
        let mut ids: BTreeSet<NodeId> = of_unknown_threads
            .extract_if(.., |id| self.directories.contains(id))
            .collect();
        ids.extend(
            by_thread
                .extract_if(|_, id| self.directories.contains(id))
                .map(|(_, id)| id),
        );
        ids.into_iter()
            .filter_map(|id| state.table.find_path(id))
            .collect()
    }

    /// Returns once no path leads to anything stale. The state must not be locked, since this waits for requests.
    pub(super) fn invalidate(
        &self,
        shared: &Shared,
        unsettled_paths: Vec<Vec<u8>>,
    ) -> io::Result<()> {
        if !unsettled_paths.is_empty() {
            let root = shared.find_root()?;
            run_isolated(move || {
                // A lookup or a listing shares the directory's lock until it has cached its answer, and `unlink` takes
                // that lock exclusively. No file can have a name this long.
                let name = "-".repeat(libc::NAME_MAX as usize + 1);
                for path in unsettled_paths {
                    let _ = std::fs::remove_file(root.join(OsStr::from_bytes(&path)).join(&name));
                }
                Ok(())
            })?;
        }
        let notifier = shared.notifier.wait();
        let thread_count = get_core_count()
            .min(MAX_THREAD_COUNT)
            .min((self.entries.len() + self.inodes.len()) / NOTIFICATIONS_PER_THREAD);
        map_on_threads(
            &self.entries,
            thread_count,
            |(parent, name, may_be_revalidated)| {
                let (parent, name) = (INodeNo(*parent), OsStr::from_bytes(name));
                if *may_be_revalidated {
                    // A revalidation takes no lock of the directory, so its late answer would renew an expired entry.
                    notifier.inval_entry(parent, name)
                } else {
                    // Unlike an invalidation, this leaves it to the next lookup to free the old file's pages.
                    notifier.expire_entry(parent, name)
                }
            },
        )?;
        map_on_threads(&Vec::from_iter(&self.inodes), thread_count, |&&id| {
            notifier.inval_inode(INodeNo(id), 0, 0)
        })?;
        Ok(())
    }
}
