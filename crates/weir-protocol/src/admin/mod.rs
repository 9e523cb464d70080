//! Membership and tokens: the configured ones, changed by signed records in which removal wins.

mod glob;
mod limits;
mod record;
mod secret;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_format::Id;

pub use limits::{Action, LFS_BRANCH_PREFIX, Limits};
pub use record::{Access, AdminChange, AdminKey, HubAddress, Removal, Token, hash_token};
pub use secret::{
    ISSUER_SEPARATOR, Issuer, hash_issued_name, validate_issued_name, validate_token_name,
};
use secret::{IssuedToken, is_issued_secret};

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
    /// The names of those of `tokens` that have limits.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    confined_names: BTreeSet<String>,
    min_epoch: u64,
    /// The least of the values whose greatest is `min_epoch`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    first_min_epoch: Option<u64>,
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
                if !token.limits.is_empty() {
                    self.confined_names.insert(token.name.clone());
                }
                let entry = self
                    .tokens
                    .entry(token.hash)
                    .or_insert_with(|| token.clone());
                *entry = token.min(entry.clone());
            }
            AdminChange::RebuildGroup { min_epoch }
            | AdminChange::RebuildAfterRemoval { min_epoch } => {
                self.min_epoch = self.min_epoch.max(min_epoch);
                self.first_min_epoch =
                    Some(min_epoch.min(self.first_min_epoch.unwrap_or(u64::MAX)));
            }
            AdminChange::Finalize { release } => {
                self.finalized_release = self.finalized_release.max(release);
            }
            AdminChange::RevokeToken { hash } => {
                self.revoked_tokens.insert(hash);
            }
            AdminChange::RevokeIssuedName { issuer_hash, name } => {
                self.revoked_tokens
                    .insert(hash_issued_name(issuer_hash, &name));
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
        if let Some(min_epoch) = other.first_min_epoch {
            self.apply_change(AdminChange::RebuildGroup { min_epoch });
        }
        self.min_epoch = self.min_epoch.max(other.min_epoch);
        self.finalized_release = self.finalized_release.max(other.finalized_release);
    }

    /// Returns the release whose formats the cluster uses. No hub of an earlier one is admitted.
    pub fn get_finalized_release(&self) -> Release {
        self.finalized_release
    }

    /// Whether hubs may store and forward the formats of this release (I18). Once true, it stays true.
    pub fn is_finalized(&self) -> bool {
        self.is_finalized_at(Release::FORMAT)
    }

    /// Whether hubs may store and forward the formats of `release`.
    pub fn is_finalized_at(&self, release: Release) -> bool {
        self.finalized_release >= release
    }

    /// Fails with [`SyncError::not_finalized`] for `feature` unless the cluster is finalized at `release`.
    pub fn check_finalized(&self, release: Release, feature: &str) -> Result<(), SyncError> {
        if self.is_finalized_at(release) {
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

    /// Returns the hubs whose removal has ended. The address of one is empty if no configuration has it.
    pub fn list_removed_hubs(&self) -> impl Iterator<Item = HubAddress> {
        (self.removed_hubs.keys())
            .filter(|name| !self.is_member(name) && !self.is_draining(name))
            .map(|name| HubAddress {
                name: name.clone(),
                address: self.find_address(name).cloned().unwrap_or_default(),
            })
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

    /// Returns the created token with `hash`, whatever its state.
    pub fn find_token(&self, hash: Id) -> Option<&Token> {
        self.tokens.get(&hash)
    }

    /// Whether the created token or the issued name with `hash` has been revoked itself.
    pub fn is_revoked(&self, hash: Id) -> bool {
        self.revoked_tokens.contains(&hash)
    }

    /// Returns the name of the token whose secret is `secret`, if that is authentic, whatever its state.
    pub fn find_token_name(&self, secret: &str) -> Option<String> {
        if !is_issued_secret(secret) {
            return Some(self.find_token(hash_token(secret))?.name.clone());
        }
        let issued = IssuedToken::parse(secret).ok()?;
        let key = self.find_token(issued.issuer_hash)?.issuer_key?;
        issued.is_signed_with(key).then_some(issued.token.name)
    }

    /// Whether a token named `name` may have limits. Those of an issued one are known only while it is presented.
    pub fn may_be_confined(&self, name: &str) -> bool {
        name.contains(ISSUER_SEPARATOR) || self.confined_names.contains(name)
    }

    /// Whether an operator has started a second group, as after a restore, which may have lost tokens.
    pub fn has_been_rebuilt(&self) -> bool {
        self.first_min_epoch
            .is_some_and(|min_epoch| min_epoch < self.min_epoch)
    }

    /// Whether any token, valid or not, has limits or can issue tokens.
    pub fn has_had_confined_token(&self) -> bool {
        !self.confined_names.is_empty()
            || self.tokens.values().any(|token| token.issuer_key.is_some())
    }

    /// Returns the token whose secret is `secret`, if it is valid at `unix_time` seconds.
    pub fn authenticate_token(
        &self,
        secret: &str,
        unix_time: u64,
    ) -> Result<Cow<'_, Token>, SyncError> {
        self.authenticate_on_hub(secret, unix_time, NodeState::Serving, false)
    }

    /// As [`Self::authenticate_token`], on a hub in `state`. One that stores no new records refuses an unknown token
    /// retryably.
    pub fn authenticate_on_hub(
        &self,
        secret: &str,
        unix_time: u64,
        state: NodeState,
        is_stalled: bool,
    ) -> Result<Cow<'_, Token>, SyncError> {
        let issued = is_issued_secret(secret)
            .then(|| IssuedToken::parse(secret))
            .transpose()?;
        let hash =
            (issued.as_ref()).map_or_else(|| hash_token(secret), |issued| issued.issuer_hash);
        let token = match (self.tokens.get(&hash), issued) {
            (None, _)
                if is_stalled || matches!(state, NodeState::DiskFull | NodeState::Isolated) =>
            {
                let message = "the token is not known to this hub, which misses new ones while it has no peer or cannot write";
                return Err(SyncError::new(ErrorCode::Unavailable, message));
            }
            (None, _) => return Err(make_unknown_token_error()),
            (Some(token), None) => Cow::Borrowed(token),
            (Some(issuer), Some(issued)) => Cow::Owned(issued.verify(issuer)?),
        };
        self.check_validity(&token, unix_time)?;
        Ok(token)
    }

    /// Returns the created token with `hash`, if it is valid at `unix_time` seconds.
    pub fn check_token(&self, hash: Id, unix_time: u64) -> Result<&Token, SyncError> {
        let token = self.find_token(hash).ok_or_else(make_unknown_token_error)?;
        self.check_validity(token, unix_time).map(|()| token)
    }

    /// Fails if the authenticated `token` or its issuer is revoked, or if it has expired at `unix_time` seconds.
    pub fn check_validity(&self, token: &Token, unix_time: u64) -> Result<(), SyncError> {
        let state = if self.is_revoked(token.hash) {
            "is revoked"
        } else if token.issuer_hash.is_some_and(|hash| self.is_revoked(hash)) {
            "is revoked with its issuer"
        } else if token.expiry_time.is_some_and(|time| time <= unix_time) {
            "has expired"
        } else {
            return Ok(());
        };
        let message = format!("the token {:?} {state}", token.name);
        Err(SyncError::new(ErrorCode::Unauthenticated, message))
    }
}

fn make_unknown_token_error() -> SyncError {
    SyncError::new(
        ErrorCode::Unauthenticated,
        "the token is not known to this cluster",
    )
}
