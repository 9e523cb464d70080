//! Ends the writes whose history no node has, as after a restore of the hubs from a backup.
//!
//! Such a write fails one request, and then leaves the outbox, so that it blocks no later one. The hubs keep its
//! manifests deferred, and show them if another leaf brings the history back.

use std::collections::BTreeSet;

use weir_format::{Artifact, Id, Kind, Reference};
use weir_protocol::{Action, Token};
use weir_store::{Presence, Store, StoreError};

use super::Outbox;
use crate::leaf::own_commits::{load_unresolvable_commits, save_unresolvable_commits};
use crate::replica::Replica;
use crate::{ErrorCode, Identity, SyncError};

/// The most commits that an error names.
const MAX_NAMED_COMMIT_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct UnresolvableWrites {
    identity: Identity,
    /// The writes in the outbox that the current hub has found unresolvable.
    sequences: BTreeSet<u64>,
    /// The manifests of the writes that have left the outbox unacknowledged.
    abandoned_ids: BTreeSet<Id>,
}

impl UnresolvableWrites {
    pub(super) fn new(identity: Identity) -> Self {
        Self {
            identity,
            ..Self::default()
        }
    }

    pub(super) fn load(store: &Store, identity: Identity) -> Self {
        Self {
            identity,
            abandoned_ids: load_unresolvable_commits(store, identity),
            ..Self::default()
        }
    }

    pub(super) fn reset_hub(&mut self) {
        self.sequences.clear();
    }

    pub(super) fn remove_write(&mut self, sequence: u64) {
        self.sequences.remove(&sequence);
    }

    pub(super) fn is_abandoned(&self, id: Id) -> bool {
        self.abandoned_ids.contains(&id)
    }

    /// Records that the manifests `ids` are in the outbox again.
    pub(super) fn resume_commits(&mut self, replica: &mut Replica, ids: &[Id]) {
        if ids.iter().any(|&id| self.is_abandoned(id)) {
            self.abandoned_ids.retain(|id| !ids.contains(id));
            save_unresolvable_commits(replica, self.identity, &self.abandoned_ids);
        }
    }
}

pub(super) fn make_unresolvable_error(ids: &[Id]) -> SyncError {
    let named_ids = ids.iter().take(MAX_NAMED_COMMIT_COUNT);
    let mut list = Vec::from_iter(named_ids.map(Id::to_string)).join(", ");
    if ids.len() > MAX_NAMED_COMMIT_COUNT {
        list += &format!(" and {} more", ids.len() - MAX_NAMED_COMMIT_COUNT);
    }
    let message = format!(
        "no hub can show {list}: the hubs lack part of the history, as after a restore from a backup, \
         and this leaf cannot supply it"
    );
    SyncError::new(ErrorCode::UnresolvableWrite, message)
}

fn list_manifests(store: &Store, identity: Identity, sequence: u64) -> Result<Vec<Id>, StoreError> {
    let origin = identity.get_origin();
    let batch = store
        .read_batch(origin, sequence)?
        .ok_or(StoreError::UnreadableBatch { origin, sequence })?;
    let mut records = batch.parse_records()?;
    records.retain(|record| record.kind == Kind::Manifest);
    Ok(records.iter().map(|record| record.id).collect())
}

fn is_refused_manifest(store: &Store, reference: Reference, token: &Token) -> bool {
    reference.kind == Kind::Manifest
        && matches!(
            store.read_artifact(reference),
            Ok(Some(Artifact::Manifest(manifest))) if token.authorize(Action::from_header(manifest.header())).is_err()
        )
}

fn is_closing_manifest(store: &Store, id: Id) -> bool {
    matches!(
        store.read_artifact(Reference::manifest(id)),
        Ok(Some(Artifact::Manifest(manifest))) if manifest.header().closed
    )
}

impl Outbox {
    /// Returns the manifests of the unacknowledged writes that are durable and readable, sorted.
    pub(in crate::leaf) fn list_unacknowledged_commits(&self, store: &Store) -> Vec<Id> {
        let sequences = self.writes.keys();
        let ids = sequences.flat_map(|&sequence| list_manifests(store, self.identity, sequence));
        Vec::from_iter(BTreeSet::from_iter(ids.flatten()))
    }

    pub(in crate::leaf) fn list_abandoned_commits(&self) -> Vec<Id> {
        self.unresolvable.abandoned_ids.iter().copied().collect()
    }

    /// Takes the hub's report that the writes `sequences` lack `references`, which no hub holds.
    pub(super) fn handle_unresolvable(
        &mut self,
        replica: &mut Replica,
        sequences: &[u64],
        references: &[Reference],
        token: &str,
    ) {
        // The hub is still fetching what this leaf has, unless it refuses that from `token`.
        let claims = Token::read_claims(token);
        let is_absent = |&reference: &Reference| {
            replica.store.get_presence(reference) == Ok(Presence::Absent)
                || (claims.as_ref())
                    .is_some_and(|token| is_refused_manifest(&replica.store, reference, token))
        };
        if !references.iter().all(is_absent) {
            return self.unresolvable.sequences.clear();
        }
        let mut sequences = sequences.to_vec();
        sequences.retain(|sequence| self.writes.contains_key(sequence));
        self.unresolvable.sequences.extend(sequences);
        if let Err(error) = self.report_unresolvable_writes(replica) {
            replica.stop_if_failed(&error);
        }
    }

    fn report_unresolvable_writes(&mut self, replica: &mut Replica) -> Result<(), StoreError> {
        let mut unreported = Vec::new();
        for sequence in self.unresolvable.sequences.clone() {
            let ids = list_manifests(&replica.store, self.identity, sequence)?;
            let mut request_ids = Vec::new();
            for &id in &ids {
                request_ids.extend(self.waiters.take_manifest_requests(id));
            }
            // Closing a commit that the hubs do not show loses nothing.
            if request_ids.is_empty()
                && !ids
                    .iter()
                    .all(|&id| is_closing_manifest(&replica.store, id))
            {
                unreported.push((sequence, ids));
                continue;
            }
            for request_id in request_ids {
                replica.reply(request_id, Err(make_unresolvable_error(&ids)));
            }
            self.abandon_write(replica, sequence, ids);
        }
        // A request gets one report, once nothing else is left of what it waits for.
        let first_live_sequence = self
            .writes
            .keys()
            .copied()
            .find(|sequence| !self.unresolvable.sequences.contains(sequence))
            .unwrap_or(u64::MAX);
        unreported.retain(|&(sequence, _)| sequence < first_live_sequence);
        if let Some(&(first_sequence, _)) = unreported.first()
            && self.audit.is_none()
        {
            let ids = Vec::from_iter(unreported.iter().flat_map(|(_, ids)| ids).copied());
            let request_ids = self
                .waiters
                .take_requests(first_sequence..first_live_sequence);
            for &request_id in &request_ids {
                replica.reply(request_id, Err(make_unresolvable_error(&ids)));
            }
            for (sequence, ids) in unreported.into_iter().filter(|_| !request_ids.is_empty()) {
                self.abandon_write(replica, sequence, ids);
            }
        }
        self.record_acknowledged_prefix(replica);
        Ok(())
    }

    fn abandon_write(&mut self, replica: &mut Replica, sequence: u64, ids: Vec<Id>) {
        replica.log_warning(make_unresolvable_error(&ids).message);
        self.unresolvable.abandoned_ids.extend(ids);
        save_unresolvable_commits(replica, self.identity, &self.unresolvable.abandoned_ids);
        self.finish_push(sequence, replica.now);
        self.remove_write(replica, sequence);
    }
}
