//! The identities of a leaf, and what other threads may know of them (I16).

use std::collections::HashMap;

use weir_format::{Id, Origin};

use crate::SyncError;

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
pub(crate) struct UnpublishedArtifacts(HashMap<Id, Vec<Identity>>);

impl UnpublishedArtifacts {
    pub(crate) fn insert(&mut self, id: Id, identity: Identity) {
        let owners = self.0.entry(id).or_default();
        if !owners.contains(&identity) {
            owners.push(identity);
        }
    }

    pub(crate) fn remove(&mut self, ids: &[Id]) {
        for id in ids {
            self.0.remove(id);
        }
        if self.0.is_empty() {
            self.0.shrink_to(1024);
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn contains(&self, id: Id) -> bool {
        self.0.contains_key(&id)
    }

    pub(crate) fn is_withheld(&self, id: Id, identity: Identity) -> bool {
        (self.0.get(&id)).is_some_and(|owners| !owners.contains(&identity))
    }
}
