//! Removes from the kernel's caches what an update has changed.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread::JoinHandle;

use fuser::{INodeNo, Notifier};
use weir_os::threads::{get_core_count, map_on_threads};

use super::Shared;
use super::nodes::{Content, NodeId, Operation, ROOT};
use super::requester::Requester;
use super::state::{State, Transaction};

const NOTIFICATIONS_PER_THREAD: usize = 500;
const MIN_EARLY_EXPIRY_CHANGE_COUNT: usize = if cfg!(test) { 1 } else { 500 };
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

/// An entry's directory and name, and whether a revalidation of it may be in flight.
type StaleEntry = (NodeId, Box<[u8]>, bool);

/// Expires entries on a thread of its own while a transaction runs. Every lookup meanwhile waits for the state's lock,
/// and so gets the transaction's result. If that fails, the entries are merely looked up again.
pub(super) struct EarlyExpiry {
    /// An answer in one of these may be in flight, so its entries must wait.
    unsettled_ids: foldhash::HashSet<NodeId>,
    sender: Sender<Vec<StaleEntry>>,
    is_stopped: Arc<AtomicBool>,
    thread: JoinHandle<Vec<StaleEntry>>,
}

impl EarlyExpiry {
    /// Returns `None` if that gains nothing for `change_count` changes. `state` must stay locked during the transaction.
    pub(super) fn start(shared: &Shared, state: &State, change_count: usize) -> Option<Self> {
        if change_count < MIN_EARLY_EXPIRY_CHANGE_COUNT {
            return None;
        }
        let unsettled = &state.unsettled_directories;
        let ids = (unsettled.by_thread.values()).chain(&unsettled.of_unknown_threads);
        let (sender, receiver) = mpsc::channel::<Vec<StaleEntry>>();
        let is_stopped = Arc::new(AtomicBool::new(false));
        let (notifier, should_stop) = (shared.notifier.wait().clone(), Arc::clone(&is_stopped));
        let expire_entries = move || {
            let is_remaining = |entry: &StaleEntry| {
                should_stop.load(Ordering::Relaxed) || notify_entry(&notifier, entry).is_err()
            };
            Vec::from_iter(receiver.into_iter().flatten().filter(is_remaining))
        };
        Some(Self {
            unsettled_ids: ids.copied().collect(),
            sender,
            is_stopped,
            thread: std::thread::Builder::new().spawn(expire_entries).ok()?,
        })
    }

    /// Returns the entries that it has not expired. The state must not be locked, since a notification waits for lookups.
    fn stop(self) -> io::Result<Vec<StaleEntry>> {
        self.is_stopped.store(true, Ordering::Relaxed);
        drop(self.sender);
        let result = self.thread.join();
        result.map_err(|_| io::Error::other("the thread that expires entries panicked"))
    }
}

/// What the kernel may have cached from before a transaction.
#[derive(Default)]
pub(super) struct StaleCaches {
    /// Those that `early_expiry` has not taken.
    entries: Vec<StaleEntry>,
    /// The directories whose listings have changed, and the files whose link counts have.
    inodes: BTreeSet<NodeId>,
    /// The directories in which an entry has changed.
    directories: foldhash::HashSet<NodeId>,
    /// The nodes that have lost an entry.
    unlinked_ids: Vec<NodeId>,
    /// How many of the transaction's inverses these cover.
    inverse_count: usize,
    early_expiry: Option<EarlyExpiry>,
}

impl StaleCaches {
    pub(super) fn new(early_expiry: Option<EarlyExpiry>) -> Self {
        Self {
            early_expiry,
            ..Self::default()
        }
    }

    /// Adds what `transaction` has changed since the last call.
    pub(super) fn add_changes(&mut self, transaction: &Transaction<'_>) {
        let find_cached_node = |id| {
            transaction
                .table
                .get(id)
                .ok()
                .filter(|node| node.may_be_cached())
        };
        let inverses = &transaction.inverses()[self.inverse_count..];
        self.inverse_count += inverses.len();
        let old_entry_count = self.entries.len();
        for inverse in inverses {
            // A directory whose listing changes gets new times.
            if let Operation::Define(id, Content::Directory(_)) = *inverse
                && find_cached_node(id).is_some()
            {
                self.inodes.insert(id);
            }
            if let Operation::SetBase(_) = inverse {
                self.directories.insert(ROOT);
                let entries = transaction.table.iterate_entries(ROOT, 0);
                let new_entries = entries.filter(|entry| find_cached_node(entry.node).is_none());
                self.entries
                    .extend(new_entries.map(|entry| (ROOT, entry.name.into(), false)));
            }
            if let Operation::SetEntry { parent, name, node } = inverse
                && let Some(directory) = find_cached_node(*parent)
            {
                self.directories.insert(*parent);
                self.unlinked_ids.extend(node);
                // A file's other names show its link count.
                self.inodes.extend(
                    node.filter(|&id| find_cached_node(id).is_some_and(|node| node.link_count > 0)),
                );
                if node.map_or(directory.has_cached_absence, |id| {
                    find_cached_node(id).is_some()
                }) {
                    let may_be_revalidated = node
                        .and_then(find_cached_node)
                        .is_some_and(|node| node.was_revalidated);
                    self.entries
                        .push((*parent, name.clone(), may_be_revalidated));
                }
            }
        }
        if let Some(expiry) = &self.early_expiry {
            let is_settled = |(parent, _, may_be_revalidated): &mut StaleEntry| {
                !*may_be_revalidated && !expiry.unsettled_ids.contains(parent)
            };
            let entries = Vec::from_iter(self.entries.extract_if(old_entry_count.., is_settled));
            // If the thread has panicked, `stop` fails.
            let _ = expiry.sender.send(entries);
        }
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
        &mut self,
        shared: &Shared,
        unsettled_paths: Vec<Vec<u8>>,
    ) -> io::Result<()> {
        if !unsettled_paths.is_empty() {
            let root = shared.find_root()?;
            shared.invalidation_thread.run(move || {
                // A lookup or a listing shares the directory's lock until it has cached its answer, and `unlink` takes
                // that lock exclusively. No file can have a name this long.
                let name = "-".repeat(libc::NAME_MAX as usize + 1);
                for path in unsettled_paths {
                    let _ = std::fs::remove_file(root.join(OsStr::from_bytes(&path)).join(&name));
                }
            });
        }
        if let Some(expiry) = self.early_expiry.take() {
            self.entries.extend(expiry.stop()?);
        }
        let notifier = shared.notifier.wait();
        let thread_count = get_core_count()
            .min(MAX_THREAD_COUNT)
            .min((self.entries.len() + self.inodes.len()) / NOTIFICATIONS_PER_THREAD);
        map_on_threads(&self.entries, thread_count, |entry| {
            notify_entry(notifier, entry)
        })?;
        map_on_threads(&Vec::from_iter(&self.inodes), thread_count, |&&id| {
            notifier.inval_inode(INodeNo(id), 0, 0)
        })?;
        Ok(())
    }
}

fn notify_entry(notifier: &Notifier, entry: &StaleEntry) -> io::Result<()> {
    let (parent, name, may_be_revalidated) = entry;
    let (parent, name) = (INodeNo(*parent), OsStr::from_bytes(name));
    if *may_be_revalidated {
        // A revalidation takes no lock of the directory, so its late answer would renew an expired entry.
        notifier.inval_entry(parent, name)
    } else {
        // Unlike an invalidation, this leaves it to the next lookup to free the old file's pages.
        notifier.expire_entry(parent, name)
    }
}
