//! The identities of a leaf, and what other threads may know of them (I16).

use std::collections::{BTreeSet, HashMap};

use weir_format::{Id, Kind, Origin, Reference};

use crate::{SharedState, SyncError};

/// A token of a leaf, with an outbox and connections of its own. The number of a removed identity is used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Identity(pub u32);

impl Identity {
    /// The leaf's own token, with which it also follows and fetches.
    pub const LEAF: Self = Self(0);

    /// Returns the stream that holds the identity's writes.
    pub fn get_origin(self) -> Origin {
        Origin(Origin::OUTBOX.0 + 2 * u64::from(self.0))
    }

    /// Returns the identity whose stream is `origin`, if that is an outbox.
    pub fn from_origin(origin: Origin) -> Option<Self> {
        let number = origin.0.checked_sub(Origin::OUTBOX.0)? / 2;
        Some(Self(number.try_into().ok()?)).filter(|identity| identity.get_origin() == origin)
    }

    /// Returns the key of the identity's value `name` in the store's metadata.
    pub(crate) fn get_metadata_key(self, name: &str) -> String {
        match self {
            Self::LEAF => name.to_owned(),
            Self(number) => format!("{name}/{number}"),
        }
    }
}

/// The state of an identity other than [`Identity::LEAF`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IdentityStatus {
    /// The writes in its outbox.
    pub unacknowledged_count: u64,
    /// Why its writes are not being acknowledged.
    pub detail: Option<String>,
    /// The hubs' refusal of its token, until one accepts that again.
    pub refusal: Option<SyncError>,
}

/// The artifacts that no hub is known to hold, with the identities whose outboxes have them. Only those may send them,
/// or build on them. It is empty unless the leaf has several identities.
#[derive(Debug, Default)]
pub(crate) struct UnpublishedArtifacts {
    owners: HashMap<Id, Vec<Identity>>,
    manifest_ids: BTreeSet<Id>,
}

impl UnpublishedArtifacts {
    pub(crate) fn insert(&mut self, reference: Reference, identity: Identity) {
        let owners = self.owners.entry(reference.id).or_default();
        if !owners.contains(&identity) {
            owners.push(identity);
        }
        if reference.kind == Kind::Manifest {
            self.manifest_ids.insert(reference.id);
        }
    }

    pub(crate) fn remove(&mut self, ids: &[Id]) {
        for id in ids {
            self.owners.remove(id);
            self.manifest_ids.remove(id);
        }
        if self.owners.is_empty() {
            self.owners.shrink_to(1024);
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.owners.is_empty()
    }

    pub(crate) fn contains(&self, id: Id) -> bool {
        self.owners.contains_key(&id)
    }

    pub(crate) fn is_withheld(&self, id: Id, identity: Identity) -> bool {
        (self.owners.get(&id)).is_some_and(|owners| !owners.contains(&identity))
    }
}

impl SharedState {
    /// Returns the manifests for which [`Self::is_withheld`] holds, sorted.
    pub fn list_withheld_manifests(&self, identity: Identity) -> Vec<Id> {
        let unpublished = self.read_unpublished();
        let ids = unpublished.manifest_ids.iter().copied();
        Vec::from_iter(ids.filter(|&id| unpublished.is_withheld(id, identity)))
    }
}
