//! Membership and tokens: the configured ones, changed by signed records in which removal wins.

mod record;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_format::Id;

pub use record::{Access, AdminChange, AdminKey, HubAddress, Removal, Token, hash_token};

use crate::{ErrorCode, NodeState, Release, SyncError};

/// The name of the token in `admin.toml`. It cannot be revoked, so no other token can have the name.
pub const ADMIN_TOKEN_NAME: &str = "admin";

/// The duration of a flush from which a hub may lack a new token. It is less than the wait of `token create` for a hub.
pub const TOKEN_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// The hubs and tokens of a cluster. It depends on the set of applied changes, never on their order.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Membership {
    /// The highest generation of each name, with its address.
    added_hubs: BTreeMap<String, (u64, String)>,
    /// The greatest removal of each name.
    removed_hubs: BTreeMap<String, Removal>,
    tokens: BTreeMap<Id, Token>,
    revoked_tokens: BTreeSet<Id>,
    min_epoch: u64,
    #[serde(default)]
    finalized_release: Release,
    /// The addresses in this node's configuration, which may be those of gateways.
    #[serde(skip)]
    configured_addresses: BTreeMap<String, String>,
}

impl Membership {
    /// Starts from the hubs and tokens of a configuration file.
    pub fn new(hubs: &[HubAddress], tokens: &[Token]) -> Self {
        let mut membership = Self::default();
        for hub in hubs {
            membership
                .configured_addresses
                .insert(hub.name.clone(), hub.address.clone());
            membership.apply_change(AdminChange::AddHub {
                hub: hub.clone(),
                generation: 0,
            });
        }
        for token in tokens {
            membership.apply_change(AdminChange::AddToken(token.clone()));
        }
        membership
    }

    /// Applies a change whose signature has been verified.
    pub fn apply_change(&mut self, change: AdminChange) {
        match change {
            AdminChange::AddHub { hub, generation } => {
                let entry = self.added_hubs.entry(hub.name).or_default();
                *entry = (generation, hub.address).max(entry.clone());
            }
            AdminChange::RemoveHub { name, removal } => {
                let entry = self.removed_hubs.entry(name).or_insert(removal);
                *entry = removal.max(*entry);
            }
            AdminChange::AddToken(token) => {
                let entry = self
                    .tokens
                    .entry(token.hash)
                    .or_insert_with(|| token.clone());
                *entry = token.min(entry.clone());
            }
            AdminChange::RebuildGroup { min_epoch }
            | AdminChange::RebuildAfterRemoval { min_epoch } => {
                self.min_epoch = self.min_epoch.max(min_epoch)
            }
            AdminChange::Finalize { release } => {
                self.finalized_release = self.finalized_release.max(release);
            }
            AdminChange::RevokeToken { hash } => {
                self.revoked_tokens.insert(hash);
            }
        }
    }

    /// Applies every change that `other` reflects.
    pub fn merge(&mut self, other: &Self) {
        for (name, (generation, address)) in other.added_hubs.clone() {
            self.apply_change(AdminChange::AddHub {
                hub: HubAddress { name, address },
                generation,
            });
        }
        for (name, removal) in other.removed_hubs.clone() {
            self.apply_change(AdminChange::RemoveHub { name, removal });
        }
        for token in other.tokens.values() {
            self.apply_change(AdminChange::AddToken(token.clone()));
        }
        self.revoked_tokens.extend(&other.revoked_tokens);
        self.min_epoch = self.min_epoch.max(other.min_epoch);
        self.finalized_release = self.finalized_release.max(other.finalized_release);
    }

    /// Returns the release whose formats the cluster uses. No hub of an earlier one is admitted.
    pub fn get_finalized_release(&self) -> Release {
        self.finalized_release
    }

    /// Whether hubs may store and forward the formats of this release (I18). Once true, it stays true.
    pub fn is_finalized(&self) -> bool {
        self.finalized_release >= Release::FORMAT
    }

    /// Fails with [`SyncError::not_finalized`] for `feature` unless [`Self::is_finalized`].
    pub fn check_finalized(&self, feature: &str) -> Result<(), SyncError> {
        if self.is_finalized() {
            Ok(())
        } else {
            Err(SyncError::not_finalized(feature))
        }
    }

    /// Whether `name` is a hub that has not been removed.
    pub fn is_member(&self, name: &str) -> bool {
        self.added_hubs.get(name).is_some_and(|(generation, _)| {
            self.removed_hubs
                .get(name)
                .is_none_or(|&removal| removal < Removal::UpToGeneration(*generation))
        })
    }

    /// Whether `name` has been removed with [`Removal::Draining`], and has not been revoked.
    pub fn is_draining(&self, name: &str) -> bool {
        self.removed_hubs.get(name) == Some(&Removal::Draining) && !self.is_member(name)
    }

    /// Returns the members and the draining hubs. The address of a draining hub is empty if no configuration has it.
    pub fn list_peers(&self) -> impl Iterator<Item = HubAddress> {
        let draining_hubs = self
            .removed_hubs
            .keys()
            .filter(|name| self.is_draining(name))
            .map(|name| HubAddress {
                name: name.clone(),
                address: self.find_address(name).cloned().unwrap_or_default(),
            });
        self.list_hubs().into_iter().chain(draining_hubs)
    }

    /// Returns the current members, sorted by name.
    pub fn list_hubs(&self) -> Vec<HubAddress> {
        self.added_hubs
            .keys()
            .filter(|name| self.is_member(name))
            .map(|name| HubAddress {
                name: name.clone(),
                address: self.find_address(name).cloned().unwrap_or_default(),
            })
            .collect()
    }

    /// A hub has one address for life, so a configured one wins. Only earlier releases could remove a name and add it again.
    fn find_address(&self, name: &str) -> Option<&String> {
        let (generation, address) = self.added_hubs.get(name)?;
        let has_moved =
            *generation > 1 || matches!(self.get_removal(name), Some(Removal::UpToGeneration(_)));
        let configured_address = self.configured_addresses.get(name).filter(|_| !has_moved);
        configured_address.or(Some(address))
    }

    /// Returns the changes that turn the configured list of hubs into the current one. Configured addresses are left
    /// out, because a client may reach a hub by another address than its peers do.
    pub fn list_hub_changes(&self) -> Vec<AdminChange> {
        let added = self
            .added_hubs
            .iter()
            .filter(|(_, (generation, _))| *generation > 0);
        let additions = added.map(|(name, (generation, address))| AdminChange::AddHub {
            hub: HubAddress {
                name: name.clone(),
                address: address.clone(),
            },
            generation: *generation,
        });
        let removed = self.removed_hubs.iter();
        let removals = removed.map(|(name, &removal)| AdminChange::RemoveHub {
            name: name.clone(),
            removal,
        });
        additions.chain(removals).collect()
    }

    /// Returns the lowest epoch that a consensus group may have, which `cluster bootstrap` and `rebuild` raise.
    pub fn get_min_epoch(&self) -> u64 {
        self.min_epoch
    }

    /// Returns the greatest removal of `name`, if there is one.
    pub fn get_removal(&self, name: &str) -> Option<Removal> {
        self.removed_hubs.get(name).copied()
    }

    /// Returns every token, each with whether it is revoked.
    pub fn list_tokens(&self) -> impl Iterator<Item = (&Token, bool)> {
        self.tokens
            .values()
            .map(|token| (token, self.revoked_tokens.contains(&token.hash)))
    }

    /// Returns the token whose secret is `secret`, if it is valid at `unix_time` seconds.
    pub fn authenticate_token(&self, secret: &str, unix_time: u64) -> Result<&Token, SyncError> {
        self.check_token(hash_token(secret), unix_time)
    }

    /// As [`Self::authenticate_token`], on a hub in `state`. One that stores no new records refuses an unknown token
    /// retryably.
    pub fn authenticate_on_hub(
        &self,
        secret: &str,
        unix_time: u64,
        state: NodeState,
        is_stalled: bool,
    ) -> Result<&Token, SyncError> {
        let hash = hash_token(secret);
        if (is_stalled || matches!(state, NodeState::DiskFull | NodeState::Isolated))
            && !self.tokens.contains_key(&hash)
        {
            let message = "the token is not known to this hub, which misses new ones while it has no peer or cannot write";
            return Err(SyncError::new(ErrorCode::Unavailable, message));
        }
        self.check_token(hash, unix_time)
    }

    /// Returns the token with `hash`, if it is valid at `unix_time` seconds.
    pub fn check_token(&self, hash: Id, unix_time: u64) -> Result<&Token, SyncError> {
        let message = match self.tokens.get(&hash) {
            None => "the token is not known to this cluster".to_owned(),
            Some(token) if self.revoked_tokens.contains(&hash) => {
                format!("the token {:?} is revoked", token.name)
            }
            Some(token)
                if token
                    .expiry_time
                    .is_some_and(|expiry_time| expiry_time <= unix_time) =>
            {
                format!("the token {:?} has expired", token.name)
            }
            Some(token) => return Ok(token),
        };
        Err(SyncError::new(ErrorCode::Unauthenticated, message))
    }
}
