//! Fetching the closure of manifests, up to a horizon.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use weir_format::{Artifact, Id, Kind, Lane, Reference};
use weir_protocol::{DeltaFetch, DeltaTarget};
use weir_store::{
    ManifestInfo, ScopeRecord, Store, StoreError, UnresolvedEntries, VerifiedRecords,
};

use super::admission::{admit_manifest, is_local_head, write_record};
use super::requests::{FETCH_SIZE, Requests};
use crate::leaf::scope::{EarlierParents, EpochBoundary};
use crate::replica::{FetchPurpose, FetchReply, Replica, compute_backoff};
use crate::replication::store_fetched;
use crate::{BranchRule, ConnectionId, Listing, ListingQuery, Message, Time};

/// The delay before an artifact that was not found is requested again, which then doubles.
const FIRST_RETRY_DELAY: Duration = Duration::from_micros(6250);
/// The targets that one poll examines.
const STEP_SIZE: usize = 4096;
/// The most manifests whose depth is remembered. Forgetting costs one more walk of the local history.
const MAX_REMEMBERED_COUNT: usize = 1 << 17;
/// The smallest number of ancestors to ask for at once.
const MIN_ANCESTOR_COUNT: u32 = 32;
/// How many requests for a manifest must find nothing before it is reported as absent.
const ABSENCE_ATTEMPT_COUNT: u32 = 8;

/// Why and how far a manifest is needed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Target {
    /// The generations to hold, the manifest itself included.
    pub depth: u32,
    /// Whether it is a head unless the leaf holds a child. Otherwise it is held only as history or as a baseline.
    pub is_head: bool,
    /// Whether pulls wait for it.
    pub is_required: bool,
}

impl Target {
    /// The target of a manifest that was fetched only because a deferred one needs it.
    const REFERENCED: Self = Self {
        depth: 1,
        is_head: false,
        is_required: false,
    };

    pub(super) fn get_parent_target(self) -> Option<Self> {
        BranchRule::get_parent_depth(self.depth).map(|depth| Self {
            depth,
            is_head: false,
            ..self
        })
    }
}

#[derive(Default)]
pub(crate) struct Closure {
    /// The targets that have not been examined.
    queue: VecDeque<(Id, Target)>,
    /// The targets whose stored manifest could not be read, each with the time of the next attempt.
    unreadable: VecDeque<(Time, Id, Target)>,
    /// The depth to which each recently examined manifest is being held.
    depths: HashMap<Id, u32>,
    /// The targets that are absent.
    absent: BTreeMap<Id, Target>,
    /// The targets that are not visible, each with whether it is required.
    incomplete: BTreeMap<Id, bool>,
    requests: Requests,
    /// Baselines that came with a requested manifest. Each is admitted when it becomes a target, since only
    /// then is its depth known.
    prefetched: BTreeMap<Id, (ConnectionId, VerifiedRecords)>,
    /// What the hub did not have: the number of attempts and the time of the next.
    retries: BTreeMap<Reference, (u32, Option<Time>)>,
    /// Absent parents whose ancestors are needed too. Asking for a list of those saves a round trip a generation.
    ancestor_roots: Vec<(Id, u32)>,
    ancestor_request_id: Option<u64>,
    ancestor_limit: u32,
    pub epoch_boundary: EpochBoundary,
    earlier_parents: EarlierParents,
}

impl Closure {
    pub(crate) fn new() -> Self {
        Self {
            ancestor_limit: MIN_ANCESTOR_COUNT,
            ..Self::default()
        }
    }

    /// Resumes the fetches that the previous process left incomplete.
    pub(crate) fn load(replica: &Replica) -> Self {
        let mut closure = Self::new();
        for deferred in replica.store.list_deferred(0, usize::MAX) {
            if deferred.reference.kind == Kind::Manifest {
                closure.incomplete.insert(deferred.reference.id, false);
            }
            closure.request_references(
                deferred.reference.kind,
                deferred
                    .find_absent(&replica.store)
                    .into_iter()
                    .map(|reference| (reference, &[][..]))
                    .collect(),
                Target::REFERENCED,
            );
        }
        closure
    }

    /// As [`EpochBoundary::should_reopen`].
    pub(crate) fn should_reopen(
        &mut self,
        store: &Store,
        info: &ManifestInfo,
    ) -> Result<bool, StoreError> {
        self.epoch_boundary
            .should_reopen(store, info, &mut self.earlier_parents)
    }

    /// Whether the leaf showed the manifest, or a child of it, in an earlier epoch.
    pub(crate) fn was_known_earlier(
        &mut self,
        store: &Store,
        info: &ManifestInfo,
    ) -> Result<bool, StoreError> {
        self.earlier_parents
            .was_known_before(store, self.epoch_boundary, info)
    }

    pub(crate) fn add_target(&mut self, id: Id, target: Target) {
        self.queue.push_back((id, target));
    }

    pub(crate) fn abandon_target(&mut self, id: Id) {
        self.absent.remove(&id);
        self.handle_visible(id);
        self.retries.remove(&Reference::manifest(id));
        // Its descendants are not held to their depth after all, so the next listing must walk them again.
        self.depths.clear();
    }

    pub(crate) fn handle_visible(&mut self, id: Id) {
        self.incomplete.remove(&id);
        self.handle_stored(Reference::manifest(id));
    }

    /// Stops retrying `reference`. A target that is still in `absent` was stored by a local write instead of
    /// a fetch, so it is examined again for its ancestors. Such a write needs no record to be a head.
    fn handle_stored(&mut self, reference: Reference) {
        self.retries.remove(&reference);
        if reference.kind == Kind::Manifest
            && let Some(mut target) = self.absent.remove(&reference.id)
        {
            target.is_head = false;
            self.add_target(reference.id, target);
        }
    }

    pub(crate) fn list_incomplete(&self) -> impl Iterator<Item = Id> + '_ {
        self.incomplete.keys().copied()
    }

    /// Drops the unexamined heads of an earlier listing, which may be stale.
    pub(crate) fn remove_queued_heads(&mut self) {
        self.queue.extend(
            self.unreadable
                .drain(..)
                .map(|(_, id, target)| (id, target)),
        );
        self.queue.retain(|(_, target)| !target.is_head);
    }

    pub(crate) fn list_required(&self) -> impl Iterator<Item = Id> + '_ {
        self.list_incomplete().filter(|&id| self.is_required(id))
    }

    /// Whether pulls wait for `id`, and it is not visible yet.
    pub(crate) fn is_required(&self, id: Id) -> bool {
        self.incomplete.get(&id) == Some(&true)
    }

    /// Whether pulls may turn out to need more manifests. A leaf with many trees is always fetching some commit by its id.
    pub(crate) fn is_planning(&self) -> bool {
        let may_extend_scope = |(&id, target): (&Id, &Target)| {
            (target.is_required || target.is_head || target.depth > 1)
                && self.requests.contains(Reference::manifest(id))
        };
        !self.queue.is_empty()
            || !self.unreadable.is_empty()
            || !self.prefetched.is_empty()
            || self.requests.has_manifests() && self.absent.iter().any(may_extend_scope)
            || self.ancestor_request_id.is_some()
    }

    pub(crate) fn has_unexamined_targets(&self) -> bool {
        !self.queue.is_empty()
    }

    pub(crate) fn is_fetching(&self) -> bool {
        self.requests.count() > 0
    }

    pub(crate) fn count_requested(&self) -> usize {
        self.requests.count() + self.retries.len()
    }

    /// Makes everything that is needed due to be requested, from a new hub.
    pub(crate) fn requeue_requests(&mut self) {
        self.requeue_fetches();
        self.ancestor_request_id = None;
    }

    pub(crate) fn has_fetch_in_flight(&self) -> bool {
        self.requests.has_fetch_in_flight()
    }

    /// Returns the most times that one artifact has not been found.
    pub(crate) fn get_max_miss_count(&self) -> u32 {
        self.retries
            .values()
            .map(|&(count, _)| count)
            .max()
            .unwrap_or(0)
    }

    /// Makes the fetches due to be sent again, to another hub.
    pub(crate) fn requeue_fetches(&mut self) {
        self.requests.requeue_sent();
        for retry in self.retries.values_mut() {
            *retry = (0, Some(Time::ZERO));
        }
    }

    /// Requests the absent `references` of an artifact of `kind`, each with its path. The manifests among them get `target`.
    fn request_references(
        &mut self,
        kind: Kind,
        references: Vec<(Reference, &[u8])>,
        target: Target,
    ) {
        let lane = if kind == Kind::ChunkList || references.len() > FETCH_SIZE {
            Lane::Bulk
        } else {
            Lane::Small
        };
        for (reference, path) in references {
            match reference.kind {
                Kind::Manifest => self.add_target(reference.id, target),
                _ => self.requests.add(lane, reference, path),
            }
        }
    }

    pub(crate) fn advance(
        &mut self,
        replica: &mut Replica,
        listing_connection: ConnectionId,
        connections: [Option<ConnectionId>; 2],
        build_fetch: impl Fn(DeltaTarget) -> DeltaFetch,
    ) {
        if replica.storage.get_fault().is_some() {
            return;
        }
        while let Some((_, id, target)) = self
            .unreadable
            .pop_front_if(|(time, ..)| *time <= replica.now)
        {
            self.add_target(id, target);
        }
        for _ in 0..STEP_SIZE {
            if let Some((id, target)) = self.queue.pop_front() {
                self.examine_target(replica, id, target);
            } else if !self.admit_prefetched(replica) {
                break;
            }
        }
        if let Some(&(time, ..)) = self.unreadable.front() {
            replica.wake_at(time);
        }
        if !self.queue.is_empty() || self.admit_prefetched(replica) {
            return replica.wake_at(replica.now);
        }
        self.prefetched.clear();
        self.retry_absent(replica);
        if self.has_unexamined_targets() {
            replica.wake_at(replica.now);
        }

        if self.ancestor_request_id.is_none() && !self.ancestor_roots.is_empty() {
            let (request_id, mut roots) = (
                replica.allocate_number(),
                std::mem::take(&mut self.ancestor_roots),
            );
            roots.truncate(STEP_SIZE);
            self.ancestor_request_id = Some(request_id);
            let query = ListingQuery::Ancestors {
                roots,
                limit: self.ancestor_limit,
            };
            replica.send(listing_connection, &Message::List { request_id, query });
        }
        self.requests
            .release_files(replica.store.get_visible_count() == 0);
        for (lane, id) in Lane::ALL.into_iter().zip(connections) {
            if let Some(id) = id {
                self.requests.send(replica, lane, id, &build_fetch);
            }
        }
    }

    fn examine_target(&mut self, replica: &mut Replica, id: Id, target: Target) {
        let reference = Reference::manifest(id);
        let info = replica.store.get_manifest_info(id).ok().flatten();
        if info.is_none() {
            *self.incomplete.entry(id).or_default() |= target.is_required;
            if replica.needs_artifact(reference) {
                let planned = self.absent.entry(id).or_insert(target);
                planned.depth = planned.depth.max(target.depth);
                planned.is_head |= target.is_head;
                planned.is_required |= target.is_required;
                if !self.prefetched.contains_key(&id) {
                    self.requests.add(Lane::Small, reference, &[]);
                }
                return;
            }
        }
        if target.is_head && (info.is_none() || !is_local_head(replica, id)) {
            let should_reopen = info
                .as_ref()
                .map_or(Ok(false), |info| self.should_reopen(&replica.store, info));
            match should_reopen {
                Ok(true) => _ = write_record(replica, ScopeRecord::ReopenHead(id)),
                Ok(false) => _ = write_record(replica, ScopeRecord::RestoreHead(id)),
                Err(error) => replica.stop_if_failed(&error),
            }
        }
        let parents = match info {
            _ if target.depth <= self.depths.get(&id).copied().unwrap_or(1) => return,
            Some(info) if info.has_complete_history => return,
            Some(info) => info.parents,
            None => match replica.store.read_artifact(reference) {
                Ok(Some(Artifact::Manifest(manifest))) => manifest.header().parents.clone(),
                // The error is transient, or the next attempt finds the manifest damaged and requests it.
                _ => {
                    let retry_time = replica.now + replica.tuning.heartbeat_interval;
                    return self.unreadable.push_back((retry_time, id, target));
                }
            },
        };
        self.add_parents(replica, id, &parents, target);
    }

    fn add_parents(&mut self, replica: &Replica, id: Id, parents: &[Id], target: Target) {
        let Some(parent_target) = target.get_parent_target() else {
            return;
        };
        if self.depths.len() >= MAX_REMEMBERED_COUNT && self.queue.is_empty() {
            self.depths = HashMap::new();
        }
        self.depths.insert(id, target.depth);
        for &parent in parents {
            if parent_target.depth > 1
                && !self.absent.contains_key(&parent)
                && replica.needs_artifact(Reference::manifest(parent))
            {
                self.ancestor_roots.push((parent, parent_target.depth));
            }
            self.add_target(parent, parent_target);
        }
    }

    pub(crate) fn handle_ancestors(
        &mut self,
        replica: &Replica,
        request_id: u64,
        mut listing: Listing,
    ) {
        if self
            .ancestor_request_id
            .take_if(|pending_id| *pending_id == request_id)
            .is_some()
        {
            listing
                .entries
                .retain(|&(id, _)| replica.needs_artifact(Reference::manifest(id)));
            let is_useful = listing.entries.len() > self.ancestor_limit as usize / 2;
            self.ancestor_limit = if is_useful {
                (self.ancestor_limit * 4).min(STEP_SIZE as u32)
            } else {
                MIN_ANCESTOR_COUNT
            };
            for (id, depth) in listing.entries {
                self.add_target(
                    id,
                    Target {
                        depth,
                        ..Target::REFERENCED
                    },
                );
            }
        }
    }

    /// Requests again what the hub did not have. A manifest that nothing needs any more is dropped.
    fn retry_absent(&mut self, replica: &mut Replica) {
        let mut due = Vec::new();
        for (&reference, (_, retry_time)) in &mut self.retries {
            match *retry_time {
                Some(time) if time <= replica.now => {
                    *retry_time = None;
                    due.push(reference);
                }
                Some(time) => replica.wake_at(time),
                None => {}
            }
        }
        for reference @ Reference { id, kind } in due {
            let is_awaited = self.is_required(id) || replica.is_awaited(id);
            if !replica.needs_artifact(reference) {
                self.handle_stored(reference);
            } else if kind == Kind::Manifest && !is_awaited {
                // If a deferred manifest needs it, healing goes on asking.
                self.abandon_target(id);
            } else {
                self.requests.add(Lane::Small, reference, &[]);
            }
        }
    }

    /// Stores a reply, and returns the manifests that many requests have not found.
    pub(crate) fn handle_fetched(&mut self, replica: &mut Replica, reply: FetchReply) -> Vec<Id> {
        let (mut searched_count, mut is_admitted) = (reply.searched_count, false);
        match reply.records {
            Some(records) if matches!(reply.purpose, FetchPurpose::Closure { .. }) => {
                let records = self.set_aside_baselines(replica, reply.connection, records);
                is_admitted = self.store_records(replica, reply.connection, records);
            }
            Some(records) => is_admitted = self.store_records(replica, reply.connection, records),
            None => {
                self.requests.suspend_deltas(replica.now);
                searched_count = 0;
            }
        }
        let FetchPurpose::Closure { number } = reply.purpose else {
            return Vec::new();
        };
        let mut absent_ids = Vec::new();
        for reference in self.requests.finish_fetch(number, searched_count) {
            if !replica.needs_artifact(reference) {
                self.handle_stored(reference);
                continue;
            }
            let (attempt_count, retry_time) = self.retries.entry(reference).or_default();
            let tuning = &replica.tuning;
            let limit = if reference.kind == Kind::Manifest {
                tuning.failover_timeout
            } else {
                tuning.max_fetch_interval
            };
            *retry_time =
                Some(replica.now + compute_backoff(FIRST_RETRY_DELAY, *attempt_count, limit));
            *attempt_count = attempt_count.saturating_add(1);
            if reference.kind == Kind::Manifest
                && *attempt_count >= ABSENCE_ATTEMPT_COUNT
                && is_admitted
            {
                absent_ids.push(reference.id);
            }
        }
        absent_ids
    }

    /// Moves the manifests that were not requested from `records` to `prefetched`.
    fn set_aside_baselines(
        &mut self,
        replica: &Replica,
        connection: ConnectionId,
        mut records: VerifiedRecords,
    ) -> VerifiedRecords {
        let is_unrequested = |reference: Reference| {
            reference.kind == Kind::Manifest && !self.requests.contains(reference)
        };
        for reference in records.artifacts().iter().map(Artifact::reference) {
            if is_unrequested(reference) && replica.needs_artifact(reference) {
                let mut baseline = records.clone();
                baseline.retain(|record| record.reference() == reference);
                self.prefetched.insert(reference.id, (connection, baseline));
            }
        }
        records.retain(|record| !is_unrequested(record.reference()));
        records
    }

    /// Stores one prefetched manifest that has become a target, and returns whether there was one.
    fn admit_prefetched(&mut self, replica: &mut Replica) -> bool {
        let Some((id, (connection, records))) = self
            .prefetched
            .extract_if(.., |id, _| self.absent.contains_key(id))
            .next()
        else {
            return false;
        };
        self.store_records(replica, connection, records);
        if self.absent.contains_key(&id) {
            self.requests.add(Lane::Small, Reference::manifest(id), &[]);
        }
        true
    }

    /// Admits and appends `records`, and requests what they reference. Returns whether they were admitted.
    fn store_records(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        records: VerifiedRecords,
    ) -> bool {
        let mut artifacts = records.artifacts().to_vec();
        artifacts.retain(|artifact| replica.needs_artifact(artifact.reference()));
        let is_admitted = artifacts.iter().all(|artifact| match artifact {
            Artifact::Manifest(manifest) if replica.is_scoped() => {
                let target = self
                    .absent
                    .get(&manifest.id())
                    .unwrap_or(&Target::REFERENCED);
                admit_manifest(replica, manifest, *target, &artifacts, |id| {
                    self.is_required(id)
                })
            }
            _ => true,
        });
        let unresolved = records.unresolved_entries().clone();
        if is_admitted && store_fetched(replica, connection, records) {
            for artifact in &artifacts {
                self.expand_artifact(replica, artifact, &unresolved);
            }
        }
        is_admitted
    }

    /// Requests what an artifact that was just appended references.
    fn expand_artifact(
        &mut self,
        replica: &Replica,
        artifact: &Artifact,
        unresolved: &UnresolvedEntries,
    ) {
        let Reference { id, kind } = artifact.reference();
        let mut baseline_target = Target::REFERENCED;
        let mut references: Vec<(Reference, &[u8])> = Vec::new();
        if let Artifact::Manifest(manifest) = artifact {
            let (target, header) = (
                self.absent.remove(&id).unwrap_or(Target::REFERENCED),
                manifest.header(),
            );
            self.add_parents(replica, id, &header.parents, target);
            references.extend(header.baseline.map(|id| (Reference::manifest(id), &[][..])));
            references.extend(
                unresolved
                    .list_entries(manifest)
                    .into_iter()
                    .filter_map(|entry| Some((entry.file?.content, entry.path))),
            );
            baseline_target.is_required = target.is_required;
            if target.depth == BranchRule::UNLIMITED_DEPTH {
                baseline_target.depth = target.depth;
            }
        } else {
            references.extend(artifact.references().map(|reference| (reference, &[][..])));
        }
        references.retain(|&(reference, _)| replica.needs_artifact(reference));
        self.request_references(kind, references, baseline_target);
    }
}
