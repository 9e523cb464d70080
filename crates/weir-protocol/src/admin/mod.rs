//! Membership and tokens: the configured ones, changed by signed records in which removal wins.

mod record;

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Id;

pub use record::{Access, AdminChange, AdminKey, HubAddress, Token, hash_token};

use crate::{ErrorCode, SyncError};

/// A removal of this generation ends a hub's membership, but lets it connect to the members to hand over its data.
pub const DRAINING_GENERATION: u64 = u64::MAX - 1;
/// A removal of this generation overrides every other change to the name, and so revokes its certificate.
pub const REVOKED_GENERATION: u64 = u64::MAX;

/// The hubs and tokens of a cluster. It depends on the set of applied changes, never on their order.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Membership {
    /// The highest generation of each name, with its address.
    added_hubs: BTreeMap<String, (u64, String)>,
    /// The highest removed generation of each name.
    removed_hubs: BTreeMap<String, u64>,
    tokens: BTreeMap<Id, Token>,
    revoked_tokens: BTreeSet<Id>,
}

impl Membership {
    /// Starts from the hubs and tokens of a configuration file.
    pub fn new(hubs: &[HubAddress], tokens: &[Token]) -> Self {
        let mut membership = Self::default();
        hubs.iter().for_each(|hub| {
            membership.apply_change(AdminChange::AddHub {
                hub: hub.clone(),
                generation: 0,
            })
        });
        tokens
            .iter()
            .for_each(|token| membership.apply_change(AdminChange::AddToken(token.clone())));
        membership
    }

    /// Applies a change whose signature has been verified.
    pub fn apply_change(&mut self, change: AdminChange) {
        match change {
            AdminChange::AddHub { hub, generation } => {
                let entry = self.added_hubs.entry(hub.name).or_default();
                *entry = (generation, hub.address).max(entry.clone());
            }
            AdminChange::RemoveHub { name, generation } => {
                let entry = self.removed_hubs.entry(name).or_default();
                *entry = generation.max(*entry);
            }
            AdminChange::AddToken(token) => {
                let entry = self
                    .tokens
                    .entry(token.hash)
                    .or_insert_with(|| token.clone());
                *entry = token.min(entry.clone());
            }
            AdminChange::RevokeToken { hash } => drop(self.revoked_tokens.insert(hash)),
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
        for (name, generation) in other.removed_hubs.clone() {
            self.apply_change(AdminChange::RemoveHub { name, generation });
        }
        other
            .tokens
            .values()
            .for_each(|token| self.apply_change(AdminChange::AddToken(token.clone())));
        self.revoked_tokens.extend(&other.revoked_tokens);
    }

    /// Whether `name` is a hub that has not been removed.
    pub fn is_member(&self, name: &str) -> bool {
        self.added_hubs.get(name).is_some_and(|(generation, _)| {
            self.removed_hubs
                .get(name)
                .is_none_or(|removed_generation| removed_generation < generation)
        })
    }

    /// Whether `name` has been removed with [`DRAINING_GENERATION`], and has not been revoked.
    pub fn is_draining(&self, name: &str) -> bool {
        self.removed_hubs.get(name) == Some(&DRAINING_GENERATION) && !self.is_member(name)
    }

    /// Returns the members and the draining hubs. The address of a draining hub is empty if no configuration has it.
    pub fn list_peers(&self) -> impl Iterator<Item = HubAddress> {
        let draining_hubs = self
            .removed_hubs
            .keys()
            .filter(|name| self.is_draining(name))
            .map(|name| HubAddress {
                name: name.clone(),
                address: self
                    .added_hubs
                    .get(name)
                    .map(|(_, address)| address.clone())
                    .unwrap_or_default(),
            });
        self.list_hubs().into_iter().chain(draining_hubs)
    }

    /// Returns the current members, sorted by name.
    pub fn list_hubs(&self) -> Vec<HubAddress> {
        self.added_hubs
            .iter()
            .filter(|(name, _)| self.is_member(name))
            .map(|(name, (_, address))| HubAddress {
                name: name.clone(),
                address: address.clone(),
            })
            .collect()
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
        let removals = removed.map(|(name, &generation)| AdminChange::RemoveHub {
            name: name.clone(),
            generation,
        });
        additions.chain(removals).collect()
    }

    /// Returns the highest generation of `name` in any change. Remove the hub with it, and add it with the next.
    pub fn get_generation(&self, name: &str) -> u64 {
        let added_generation = self.added_hubs.get(name).map(|(generation, _)| generation);
        added_generation
            .max(self.removed_hubs.get(name))
            .copied()
            .unwrap_or(0)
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
