//! A working tree's connection to the server of its mount, and what it knows of the edits there.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use weir_format::FileState;
use weir_format::path::{is_reserved, to_prefix};
use weir_history::Change;
use weir_os::unix_socket::connect_unix_socket;

use super::protocol::{Channel, ControlReply, ControlRequest, Listing, STORES_LOST};
use super::stats::read_stats;
use super::{CONTROL_SOCKET, MOUNT_DIRECTORY};
use crate::Result;
use crate::disk::Disk;
use crate::error::IoContext;
use crate::index::Index;
use crate::scan::{
    Backlog, Candidate, ChangeDetector, ChangeLog, ScanResult, Scanner, Scope,
    get_max_listing_bytes,
};

pub(super) struct ServerConnection {
    channel: Mutex<Channel>,
    /// That of the server's protocol, after [`Self::open_with_version`].
    pub version: u32,
    /// Outside this scope and `merged_changes` the mount equals the index, apart from changes that the server has yet
    /// to report.
    dirty_paths: Mutex<Scope>,
    /// The files that the pending merge has stored or deleted, sorted by path. Outside `dirty_paths` the mount still has
    /// exactly those. The server reports each edit of one, so no listing needs to name them.
    merged_changes: Mutex<Vec<Change>>,
    change_log: Mutex<ChangeLog>,
}

impl ServerConnection {
    pub(super) fn open(root: &Path) -> io::Result<Self> {
        let stream = connect_unix_socket(&root.join(MOUNT_DIRECTORY).join(CONTROL_SOCKET))?;
        Ok(Self {
            channel: Mutex::new(Channel::new(stream)),
            version: 0,
            dirty_paths: Mutex::new(Scope::all()),
            merged_changes: Mutex::default(),
            change_log: Mutex::default(),
        })
    }

    pub(super) fn open_with_version(root: &Path) -> io::Result<Self> {
        let connection = Self::open(root)?;
        match connection.send_request(&ControlRequest::GetVersion) {
            Ok(version) => Ok(Self {
                version,
                ..connection
            }),
            Err(_) => Self::open(root),
        }
    }

    /// Whether the server has ended, or a request has lost its answer.
    pub(super) fn is_closed(&self) -> bool {
        self.channel.lock().is_closed()
    }

    pub(super) fn send_request<T: DeserializeOwned>(&self, request: &ControlRequest) -> Result<T> {
        let max_bytes = match request {
            ControlRequest::ListFiles { .. } | ControlRequest::ListNestedTrees => {
                get_max_listing_bytes()
            }
            _ => u64::MAX,
        };
        let mut channel = self.channel.lock();
        let reply: ControlReply<T> = channel
            .send_message(request)
            .and_then(|()| channel.receive_limited_message(max_bytes))
            .and_then(|reply: ControlReply<T>| match reply {
                Err(code) if code == STORES_LOST.raw_os_error() => Err(io::Error::other(
                    "it could not write a mapped file to the disk; `weir status` names the file",
                )),
                reply => Ok(reply),
            })
            .inspect_err(|_| drop(channel.stream().shutdown(std::net::Shutdown::Both)))
            .map_err(|error| match error.kind() {
                io::ErrorKind::FileTooLarge => crate::Error::TooManyPaths,
                _ => crate::Error::MountDisconnected(error),
            })?;
        reply
            .map_err(io::Error::from_raw_os_error)
            .in_operation("update", MOUNT_DIRECTORY.as_bytes())
    }

    /// Returns the paths at which the mount has anything but the stored file that `index` lists, and those that
    /// another mount covers, since the server learns of no edit there.
    pub(super) fn list_dirty_paths(&self, disk: &Disk, index: &Index) -> Result<Scope> {
        self.refresh_dirty_paths(index, false)?;
        let mut paths = self.list_known_dirty_paths(disk)?;
        paths.extend(self.merged_changes.lock().iter().map(get_path));
        Ok(paths)
    }

    /// Records that the server has applied `changes`, which are relative to the index and sorted by path. The paths of the
    /// previous ones become dirty.
    pub(super) fn replace_merged_changes(&self, changes: Vec<Change>) {
        let previous_changes = std::mem::replace(&mut *self.merged_changes.lock(), changes);
        (self.dirty_paths.lock()).extend(previous_changes.iter().map(get_path));
    }

    /// Forgets the merged changes, which the index must have by now.
    pub(super) fn clear_merged_changes(&self) {
        *self.merged_changes.lock() = Vec::new();
    }

    /// The server learns of no edit below a mount point.
    fn has_merged_changes(&self, disk: &Disk) -> Result<bool> {
        Ok(!self.merged_changes.lock().is_empty() && disk.list_mount_points()?.is_empty())
    }

    /// See [`crate::tree_kind::TreeKind::list_merged_deletions`].
    pub(super) fn list_merged_deletions(&self, disk: &Disk, index: &Index) -> Result<Vec<Vec<u8>>> {
        if !self.has_merged_changes(disk)? {
            return Ok(Vec::new());
        }
        self.refresh_dirty_paths(index, false)?;
        let changes = self.merged_changes.lock();
        let deletions = changes.iter().filter(|change| change.new.is_none());
        Ok(deletions.map(|change| change.path.clone()).collect())
    }

    /// See [`crate::tree_kind::TreeKind::scan_beside_merge`].
    pub(super) fn scan_beside_merge(
        &self,
        scanner: Scanner<'_>,
    ) -> Result<Option<(ScanResult, Vec<Change>)>> {
        if !self.has_merged_changes(scanner.disk)? {
            return Ok(None);
        }
        let stored_files = self.refresh_dirty_paths(scanner.index, false)?;
        let dirty_paths = self.list_known_dirty_paths(scanner.disk)?;
        let stored_paths = stored_files.iter().map(|(path, _)| &**path).collect();
        let result = self.scan_paths(scanner, &dirty_paths, &stored_paths)?;
        Ok(Some((result, self.merged_changes.lock().clone())))
    }

    /// Examines `dirty_paths`, and asks the server about the tracked ones among `stored_paths`. There can be thousands of
    /// those, and an `lstat` of each would be a request through the mount.
    fn scan_paths(
        &self,
        scanner: Scanner<'_>,
        dirty_paths: &Scope,
        stored_paths: &HashSet<&[u8]>,
    ) -> Result<ScanResult> {
        let (replaced_paths, mut other_paths): (Vec<_>, Vec<_>) = (dirty_paths.iterate_roots())
            .partition(|&path| stored_paths.contains(path) && scanner.index.get(path).is_some());
        let Some(stats) = read_stats(self, scanner.disk, &replaced_paths)? else {
            return scanner.scan(dirty_paths);
        };
        let mut candidates = Vec::new();
        for (path, stat) in replaced_paths.into_iter().zip(stats) {
            match stat {
                Some(stat) => candidates.push(Candidate {
                    path: path.to_vec(),
                    stat: Some(stat.into()),
                    stored_file: Some(stat.file),
                }),
                None => other_paths.push(path),
            }
        }
        let mut result = scanner.scan(&other_paths.into_iter().map(<[u8]>::to_vec).collect())?;
        result.candidates.extend(candidates);
        (result.candidates).sort_by(|left, right| left.path.cmp(&right.path));
        Ok(result)
    }

    /// As [`Self::list_dirty_paths`], without a request or the merged changes. The change log takes them as unobserved.
    fn list_known_dirty_paths(&self, disk: &Disk) -> Result<Scope> {
        let mut dirty_paths = self.dirty_paths.lock().clone();
        dirty_paths.extend(disk.list_mount_points()?.iterate_paths());
        let paths = dirty_paths
            .iterate_roots()
            .filter(|path| !is_reserved(path));
        self.change_log
            .lock()
            .replace_unobserved_paths(&Scope::all(), paths.map(<[u8]>::to_vec).collect());
        Ok(dirty_paths)
    }

    /// Returns the answer to [`ControlRequest::ListFiles`], whose roots include what has changed since the last one.
    fn list_files(&self, paths: Vec<Bytes>, opaque_paths: BTreeSet<Bytes>) -> Result<Listing> {
        let listing: Listing = self.send_request(&ControlRequest::ListFiles {
            paths,
            opaque_paths,
        })?;
        let mut change_log = self.change_log.lock();
        for root in listing.roots.iter().filter(|root| !is_reserved(root)) {
            change_log.record_change(root);
        }
        Ok(listing)
    }

    /// Returns the stored files that `index` does not list at their paths.
    pub(super) fn list_untracked_stored_files(
        &self,
        index: &Index,
    ) -> Result<Vec<(Bytes, FileState)>> {
        self.replace_merged_changes(Vec::new());
        self.refresh_dirty_paths(index, true)
    }

    /// Compares the mount with `index` wherever they may differ, and returns the stored files that it finds to.
    /// An untracked directory is dirty as a whole, so that an ignored one costs nothing for each of its files.
    fn refresh_dirty_paths(
        &self,
        index: &Index,
        enters_untracked: bool,
    ) -> Result<Vec<(Bytes, FileState)>> {
        let mut dirty_paths = self.dirty_paths.lock();
        let paths = Vec::from_iter(dirty_paths.iterate_roots().map(Bytes::copy_from_slice));
        let is_opaque =
            |path: &&Bytes| !enters_untracked && !path.is_empty() && !index.is_tracked(path);
        let opaque_paths = paths.iter().filter(is_opaque).cloned().collect();
        let listing = self.list_files(paths, opaque_paths)?;

        *dirty_paths = Scope::default();
        let mut stored_files = Vec::new();
        for (path, file) in &listing.files {
            if file.is_none() || *file != index.get_file(path) {
                dirty_paths.insert(index.find_untracked_ancestor(path).unwrap_or(path));
                stored_files.extend(file.map(|file| (path.clone(), file)));
            }
        }
        let listed_paths: HashSet<&[u8]> = listing.files.iter().map(|(path, _)| &**path).collect();
        for root in &listing.roots {
            if index.get(root).is_some() && !listed_paths.contains(&**root) {
                dirty_paths.insert(root);
            }
            for prefix in index.iterate_directories(&to_prefix(root)) {
                for name in index.iterate_names(prefix) {
                    let path = [prefix, name].concat();
                    if !listed_paths.contains(&*path) {
                        dirty_paths.insert(&path);
                    }
                }
            }
        }
        let mut merged_changes = self.merged_changes.lock();
        if !merged_changes.is_empty() {
            let mut examined_paths = dirty_paths.clone();
            examined_paths.extend(listing.roots.iter().map(|root| &**root));
            merged_changes.retain(|change| !examined_paths.contains(&change.path));
        }
        Ok(stored_files)
    }
}

fn get_path(change: &Change) -> &[u8] {
    &change.path
}

/// The server knows every edit, so only those are examined.
impl ChangeDetector for Arc<ServerConnection> {
    fn scan(&mut self, scanner: Scanner<'_>) -> Result<ScanResult> {
        self.scan_scope(scanner, &Scope::all())
    }

    fn scan_scope(&mut self, scanner: Scanner<'_>, scope: &Scope) -> Result<ScanResult> {
        let stored_files = self.refresh_dirty_paths(scanner.index, false)?;
        let mut dirty_paths = self.list_known_dirty_paths(scanner.disk)?;
        let mut stored_paths = HashSet::from_iter(stored_files.iter().map(|(path, _)| &**path));
        let merged_changes = self.merged_changes.lock();
        dirty_paths.extend(merged_changes.iter().map(get_path));
        let written_files = merged_changes.iter().filter(|change| change.new.is_some());
        stored_paths.extend(written_files.map(get_path));
        self.scan_paths(scanner, &dirty_paths.intersect(scope), &stored_paths)
    }

    fn mark_dirty(&mut self, path: &[u8]) {
        self.dirty_paths.lock().insert(path);
    }

    fn drain_events(&mut self) {}

    fn get_change_log(&self) -> Option<&Mutex<ChangeLog>> {
        Some(&self.change_log)
    }

    /// It asks for no dirty path, since the answer would not tell whether that has changed again.
    fn update_change_log(&mut self, scanner: Scanner<'_>) -> Result<()> {
        let listing = self.list_files(Vec::new(), BTreeSet::new())?;
        let mut dirty_paths = self.dirty_paths.lock();
        for root in &listing.roots {
            if !dirty_paths.contains(root) {
                dirty_paths.insert(root);
            }
        }
        let is_unknown = dirty_paths.is_all();
        drop(dirty_paths);
        if is_unknown {
            self.refresh_dirty_paths(scanner.index, false)?;
        }
        self.list_known_dirty_paths(scanner.disk).map(drop)
    }

    fn get_backlog(&self) -> Backlog {
        Backlog::Unsupported
    }

    fn refresh(&mut self, _scanner: Scanner<'_>, _min_age: Duration) -> Result<ScanResult> {
        Ok(ScanResult::default())
    }
}
