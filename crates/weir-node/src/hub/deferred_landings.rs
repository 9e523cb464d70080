//! Lands the manifests that HTTP writes left deferred on protected branches, once they are visible.
//!
//! Each id is in a file with the hash of the token that wrote it, so a restart forgets none. A further entry has
//! the id of a child from the same write in place of that hash, or the id itself if it had none there.
//! The file may keep ids that are done, and marks those that have landed. Every hub has the entries, and requests the landing.

mod refusals;
mod replication;
mod visible_times;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use weir_format::Id;
use weir_os::files::{allow_absence, sync_directory};
use weir_protocol::{ErrorCode, LandingKind, LandingOutcome, LandingRequest, NodeState, SyncError};
use weir_store::disk::{Disk, FileDisk};
use weir_store::{ManifestInfo, Store, read_unless_damaged};

use self::refusals::Refusals;
use self::replication::Replication;
use super::HubHandle;
use crate::error::{IoContext, NodeError};
use crate::get_unix_time;

const FILE_NAME: &str = "deferred-landings";
const TEMPORARY_FILE_NAME: &str = "deferred-landings.new";
const ID_BYTES: usize = size_of::<Id>();
const ENTRY_BYTES: usize = 2 * ID_BYTES;
/// The value of the entry for a manifest that has landed. A later branch of the same name must not get it again.
const LANDED_MARKER: Id = Id([0xFF; ID_BYTES]);
const LANDING_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const TIMELINE_PAGE_SIZE: usize = 4096;
/// The most finished manifests in the file. Their refusals must still be known at the next start.
const MAX_FINISHED_COUNT: usize = refusals::RETAINED_REFUSAL_COUNT / 4;

/// The manifests that wait to be landed. Its synchronous methods block on the disk.
pub struct DeferredLandings {
    disk: FileDisk,
    state: Mutex<State>,
    addition: Notify,
    refusals: Mutex<Refusals>,
    replication: Replication,
}

#[derive(Default)]
struct State {
    /// Those that were not visible when the timeline had `checked_count` manifests.
    deferred: BTreeSet<Id>,
    checked_count: u64,
    /// Those that are visible, or have not been looked up.
    candidates: BTreeSet<Id>,
    /// The hashes of the tokens that wrote each of both sets.
    token_hashes: BTreeMap<Id, BTreeSet<Id>>,
    /// Those that the file had at the start.
    initial_ids: Vec<Id>,
    stored_count: usize,
    /// How many manifests have been forgotten since the file was last rewritten.
    finished_count: usize,
}

impl State {
    /// Moves the manifests that have become visible from `deferred` to `candidates`.
    fn scan_timeline(&mut self, store: &Store) -> Result<(), NodeError> {
        let visible_count = store.get_visible_count();
        while !self.deferred.is_empty() && self.checked_count < visible_count {
            for info in store.list_timeline_after(self.checked_count, TIMELINE_PAGE_SIZE)? {
                self.candidates.extend(self.deferred.take(&info.id));
                self.checked_count = info.ordinal;
            }
        }
        self.checked_count = visible_count;
        Ok(())
    }

    fn add_entry(&mut self, id: Id, token_hash: Id) {
        self.stored_count += 1;
        self.candidates.insert(id);
        self.token_hashes.entry(id).or_default().insert(token_hash);
    }
}

impl DeferredLandings {
    pub(super) fn open(directory: &Path) -> Result<Self, NodeError> {
        let open = || {
            remove_unreadable_files(directory)?;
            let mut state = State::default();
            for [id, token_hash] in read_entries(&directory.join(FILE_NAME))? {
                state.add_entry(id, token_hash);
            }
            state.initial_ids = state.token_hashes.keys().copied().collect();
            let landings = Self {
                disk: FileDisk::open(directory)?,
                state: Mutex::new(state),
                addition: Notify::new(),
                refusals: Mutex::new(Refusals::open(directory)?),
                replication: Replication::default(),
            };
            landings.remove_tokens(landings.list_refusals());
            io::Result::Ok(landings)
        };
        open().with_operation(|| format!("read {FILE_NAME}"))
    }

    /// Returns once the manifests of one write, which are the keys of `parents`, are recorded durably on `hub` and on
    /// another member. The token with `token_hash` wrote them.
    pub async fn add_manifests(
        &self,
        hub: &HubHandle,
        parents: &BTreeMap<Id, &[Id]>,
        token_hash: Id,
        timeout: Duration,
    ) -> Result<(), NodeError> {
        let continued_ids: HashSet<&Id> = parents.values().copied().flatten().collect();
        let mut entries = Vec::new();
        for (&id, parent_ids) in parents {
            entries.push([id, token_hash]);
            entries.extend((!continued_ids.contains(&id)).then_some([id, id]));
            let written_ids = parent_ids.iter().filter(|id| parents.contains_key(id));
            entries.extend(written_ids.map(|&parent_id| [parent_id, id]));
        }
        let own_entries = entries.clone();
        run_blocking(hub, move |landings| landings.store_entries(own_entries)).await?;
        self.replication
            .replicate_entries(hub, entries, timeout)
            .await
    }

    /// Returns once `entries` are durable.
    fn store_entries(&self, mut entries: Vec<[Id; 2]>) -> Result<(), NodeError> {
        let mut state = self.state.lock();
        entries.retain(|[id, value]| {
            state
                .token_hashes
                .get(id)
                .is_none_or(|values| !values.contains(value))
        });
        // Several peers may have sent the same ones.
        let mut distinct_entries = HashSet::new();
        entries.retain(|&entry| distinct_entries.insert(entry));
        if entries.is_empty() {
            return Ok(());
        }
        let append = || {
            let file = if state.stored_count == 0 {
                self.disk.create(FILE_NAME)?
            } else {
                self.disk.open(FILE_NAME)?
            };
            let bytes = encode_entries(entries.iter().copied());
            file.write_all_at(&bytes, (state.stored_count * ENTRY_BYTES) as u64)?;
            file.sync_data()?;
            self.disk.sync_directory()
        };
        append().with_operation(|| format!("write {FILE_NAME}"))?;
        for [id, token_hash] in entries {
            state.add_entry(id, token_hash);
        }
        self.addition.notify_one();
        Ok(())
    }

    /// Returns all entries of the first `manifest_count` manifests from `start`, in order of id.
    fn list_entries(&self, start: Bound<Id>, manifest_count: usize) -> Vec<[Id; 2]> {
        let state = self.state.lock();
        state
            .token_hashes
            .range((start, Bound::Unbounded))
            .take(manifest_count)
            .flat_map(|(&id, values)| values.iter().map(move |&value| [id, value]))
            .collect()
    }

    /// Forgets the tokens of `entries`, in memory. Returns the entries that it had.
    fn remove_tokens(&self, mut entries: Vec<[Id; 2]>) -> Vec<[Id; 2]> {
        let mut state = self.state.lock();
        entries.retain(|[id, hash]| {
            state
                .token_hashes
                .get_mut(id)
                .is_some_and(|hashes| hashes.remove(hash))
        });
        entries
    }

    /// Records the answer `entry` to a request of this hub. A refused token is forgotten at once, since the pass over
    /// its branch is repeated after an error.
    fn add_own_refusal(&self, entry: [Id; 2]) {
        self.refusals.lock().add_entries(&self.disk, &[entry]);
        if entry[1] != LANDED_MARKER {
            self.remove_tokens(vec![entry]);
        }
    }

    /// Returns the manifests that are visible, parents first, and whether any other is deferred.
    fn find_visible(&self, store: &Store) -> Result<(Vec<ManifestInfo>, bool), NodeError> {
        let state = &mut *self.state.lock();
        state.scan_timeline(store)?;
        let mut visible = Vec::new();
        for id in state.candidates.clone() {
            match store.get_manifest_info(id)? {
                Some(info) => visible.push(info),
                None => state.deferred.extend(state.candidates.take(&id)),
            }
        }
        visible.sort_by_key(|info| info.ordinal);
        Ok((visible, !state.deferred.is_empty()))
    }

    /// Forgets `manifests`, and rewrites the file once much of it is done.
    fn remove_manifests(&self, manifests: &[ManifestInfo]) -> Result<(), NodeError> {
        let mut state = self.state.lock();
        for info in manifests {
            state.candidates.remove(&info.id);
            state.token_hashes.remove(&info.id);
        }
        state.finished_count += manifests.len();
        if state.finished_count > state.token_hashes.len().min(MAX_FINISHED_COUNT) {
            self.rewrite_file(&mut state)?;
        }
        Ok(())
    }

    /// Forgets the manifests of a rolled-back file, if a peer's `refusals` are so much newer that it may have dropped
    /// theirs. That peer then sends those that still wait.
    fn discard_outdated_manifests(&self, refusals: &[[Id; 2]]) -> Result<(), NodeError> {
        let known_refusals = self.refusals.lock();
        let is_new = |entry: &&[Id; 2]| !known_refusals.contains(entry);
        // Half, since each hub has its refusals in another order.
        if refusals.iter().filter(is_new).count() < refusals::RETAINED_REFUSAL_COUNT / 2 {
            return Ok(());
        }
        drop(known_refusals);
        let mut state = self.state.lock();
        for id in std::mem::take(&mut state.initial_ids) {
            state.deferred.remove(&id);
            state.candidates.remove(&id);
            state.token_hashes.remove(&id);
        }
        self.rewrite_file(&mut state)?;
        self.disk
            .sync_directory()
            .with_operation(|| format!("write {FILE_NAME}"))
    }

    fn rewrite_file(&self, state: &mut State) -> Result<(), NodeError> {
        let mut entries = Vec::new();
        for (&id, token_hashes) in &state.token_hashes {
            entries.extend(token_hashes.iter().map(|&hash| [id, hash]));
        }
        let replace = || {
            let file = self.disk.create(TEMPORARY_FILE_NAME)?;
            file.write_all_at(&encode_entries(entries.iter().copied()), 0)?;
            file.sync_data()?;
            self.disk.rename(TEMPORARY_FILE_NAME, FILE_NAME)
        };
        replace().with_operation(|| format!("write {FILE_NAME}"))?;
        state.stored_count = entries.len();
        state.finished_count = 0;
        Ok(())
    }

    fn list_refusals(&self) -> Vec<[Id; 2]> {
        self.refusals.lock().get_entries().to_vec()
    }

    /// Forgets the oldest `refusal_count` refusals, once the file has none of their entries.
    fn drop_refusals(&self, refusal_count: usize) -> Result<(), NodeError> {
        let mut entries = self.list_refusals();
        entries.truncate(refusal_count);
        self.remove_tokens(entries);
        self.rewrite_file(&mut self.state.lock())?;
        self.disk
            .sync_directory()
            .with_operation(|| format!("write {FILE_NAME}"))?;
        self.refusals.lock().remove_oldest(refusal_count)
    }
}

/// Removes the entries and the refusals if either file has a bad sector, since entries without their refusals would be
/// requested again. The peers then send both, as after the loss of the disk.
fn remove_unreadable_files(directory: &Path) -> io::Result<()> {
    let paths = [FILE_NAME, refusals::FILE_NAME].map(|name| directory.join(name));
    let read_files = || {
        paths
            .iter()
            .try_for_each(|path| read_entries(path).map(drop))
    };
    if read_unless_damaged(read_files)?.is_none() {
        tracing::warn!("discarding the deferred landings, which the disk cannot read");
        for path in paths {
            allow_absence(std::fs::remove_file(path))?;
            sync_directory(directory)?;
        }
    }
    Ok(())
}

/// Reads the whole entries of the file at `path`, which may be absent.
fn read_entries(path: &Path) -> io::Result<Vec<[Id; 2]>> {
    let content = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    let (ids, _torn_id) = content.as_chunks::<ID_BYTES>();
    Ok(ids
        .as_chunks()
        .0
        .iter()
        .map(|entry| entry.map(Id))
        .collect())
}

fn encode_entries(entries: impl Iterator<Item = [Id; 2]>) -> Vec<u8> {
    entries.flatten().flat_map(|id| id.0).collect()
}

/// Returns those of `manifests` that are open and have no child on their branch among the others. Landing these lands
/// the rest, but for those that were closed.
pub fn select_landing_sources(manifests: &[ManifestInfo]) -> Vec<LandingRequest> {
    let mut parents = HashSet::new();
    for info in manifests {
        parents.extend(info.parents.iter().map(|&parent| (parent, &info.branch)));
    }
    manifests
        .iter()
        .filter(|info| !info.closed && !parents.contains(&(info.id, &info.branch)))
        .map(|info| LandingRequest {
            source: info.id,
            branch: info.branch.clone(),
            message: None,
            limits: Default::default(),
            requested_by: None,
            kind: LandingKind::Implied,
        })
        .collect()
}

/// Lands the manifests of `hub` and of its peers as they become visible, until `hub` stops.
pub(super) async fn land_deferred_manifests(hub: &HubHandle) {
    tokio::select! {
        () = run_landing_loop(hub) => {}
        () = visible_times::record_visible_times(hub) => {}
        () = hub.deferred_landings.replication.serve_peers(hub) => {}
    }
    hub.wait_until_stopped().await;
}

async fn run_landing_loop(hub: &HubHandle) {
    let mut visible_count = hub.subscribe_visible_count();
    loop {
        visible_count.mark_unchanged();
        match land_visible_manifests(hub).await {
            Ok(has_deferred) => tokio::select! {
                () = hub.deferred_landings.addition.notified() => {}
                Ok(()) = visible_count.changed(), if has_deferred => {}
            },
            Err(error) => {
                tracing::debug!(%error, "a deferred write's landing will be retried");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Returns whether any manifest is still deferred.
async fn land_visible_manifests(hub: &HubHandle) -> Result<bool, NodeError> {
    let store = hub.store().clone();
    let (mut visible, has_deferred) =
        run_blocking(hub, move |landings| landings.find_visible(&store)).await?;
    let replication = &hub.deferred_landings.replication;
    if !visible.is_empty() {
        // A peer may have landed or refused these while this hub was absent.
        replication.receive_refusals(hub).await?;
    }
    // The first error of each branch. Its later manifests wait, so that they land in order.
    let mut errors = BTreeMap::new();
    for request in visible.chunks(1).flat_map(select_landing_sources) {
        if errors.contains_key(&request.branch) {
            continue;
        }
        let (source, branch, store) = (request.source, request.branch.clone(), hub.store().clone());
        let lookup = run_blocking(hub, move |landings| {
            let values = landings.state.lock().token_hashes.get(&source).cloned();
            let values = values.unwrap_or_default();
            if values.contains(&LANDED_MARKER) {
                return Ok(None);
            }
            let marker = [source, LANDED_MARKER];
            let has_landed = landings.refusals.lock().contains(&marker);
            if has_landed {
                return landings.store_entries(vec![marker]).map(|()| None);
            }
            // Of one write, only the newest visible manifest of each line lands. A peer may have sent this one's
            // entries without its child's, so the store decides.
            if !values.contains(&source) {
                for &id in &values {
                    if store
                        .get_manifest_info(id)?
                        .is_some_and(|child| child.branch == branch)
                    {
                        return Ok(None);
                    }
                }
            }
            Ok(Some(values))
        });
        let Some(token_hashes) = lookup.await? else {
            continue;
        };
        match land_as_writers(hub, request.clone(), token_hashes).await {
            Ok(true) => {}
            Ok(false) => {
                tracing::info!("manifest {source} is visible now, and stays a fork: it cannot land")
            }
            Err(error) => {
                errors.insert(request.branch, error);
                replication.receive_refusals(hub).await?;
            }
        }
    }
    visible.retain(|info| !errors.contains_key(&info.branch));
    run_blocking(hub, move |landings| landings.remove_manifests(&visible)).await?;
    errors.into_values().next().map_or(Ok(has_deferred), Err)
}

/// Requests a landing for each token that wrote its source, is not revoked, and had not expired when that became visible.
/// Returns whether one succeeded, or none is needed any more.
async fn land_as_writers(
    hub: &HubHandle,
    mut request: LandingRequest,
    token_hashes: BTreeSet<Id>,
) -> Result<bool, NodeError> {
    request.kind = LandingKind::Delayed;
    let shared = hub.shared();
    // A hub that is catching up may lack a token, or its revocation.
    if shared.get_state() == NodeState::Recovering {
        return Err(SyncError::new(ErrorCode::Unavailable, "the hub is recovering").into());
    }
    let membership = shared.get_membership();
    let replication = &hub.deferred_landings.replication;
    let visible_time =
        visible_times::find_visible_time(&token_hashes).unwrap_or_else(get_unix_time);
    for token_hash in token_hashes {
        if let Ok(token) = membership.check_token(token_hash, visible_time) {
            request.authorize(token)?;
            let outcome = hub.land(request.clone(), LANDING_TIMEOUT).await?;
            if matches!(outcome, LandingOutcome::Landed { .. }) {
                let marker = [request.source, LANDED_MARKER];
                run_blocking(hub, move |landings| landings.store_entries(vec![marker])).await?;
                // A peer that is absent gets the marker with the refusals.
                replication.announce_refusal(hub, marker).await?;
                return Ok(true);
            }
            replication
                .announce_refusal(hub, [request.source, token_hash])
                .await?;
            if outcome.is_unneeded() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

async fn run_blocking<T: Send + 'static>(
    hub: &HubHandle,
    work: impl FnOnce(&DeferredLandings) -> Result<T, NodeError> + Send + 'static,
) -> Result<T, NodeError> {
    let landings = Arc::clone(&hub.deferred_landings);
    // The inner task contains the panic of a process that can start no thread.
    let task = tokio::spawn(async { tokio::task::spawn_blocking(move || work(&landings)).await });
    task.await.flatten().map_err(|_| NodeError::Stopped)?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_own_refusal_removes_its_token_and_a_landing_keeps_its_marker() {
        let directory = tempfile::tempdir().unwrap();
        let landings = DeferredLandings::open(directory.path()).unwrap();
        let (refusal, marker) = ([Id([1; 32]), Id([2; 32])], [Id([3; 32]), LANDED_MARKER]);
        landings.store_entries(vec![refusal, marker]).unwrap();
        for entry in [refusal, marker] {
            landings.add_own_refusal(entry);
        }
        assert_eq!(landings.list_entries(Bound::Unbounded, 2), [marker]);
        assert_eq!(landings.list_refusals(), [refusal, marker]);
    }
}
