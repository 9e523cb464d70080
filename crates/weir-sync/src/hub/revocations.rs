//! The revocations of a token of which a forwarded request or a batch has only the name.
//!
//! A revocation covers every token of a name. So the number of its revoked tokens tells an old token from a new one.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_format::Id;
use weir_protocol::{ISSUER_SEPARATOR, hash_issued_name};

use crate::replica::Replica;
use crate::{ErrorCode, Membership, SyncError};

/// The names that have a revoked token.
#[derive(Default)]
pub(crate) struct RevokedNames {
    /// The hashes of each one's other tokens. Their expiry depends on the clock, so it is evaluated at each use.
    unrevoked_hashes: BTreeMap<String, Vec<Id>>,
    revocation_counts: BTreeMap<String, u64>,
    /// The hashes of the issuers of each name, revoked or not.
    issuer_hashes: BTreeMap<String, Vec<Id>>,
    /// The membership from which these were computed.
    membership: Arc<Membership>,
}

/// Returns `name`, or its issuer's if it is that of an issued token.
fn get_created_name(name: &str) -> &str {
    name.split_once(ISSUER_SEPARATOR)
        .map_or(name, |(issuer_name, _)| issuer_name)
}

impl RevokedNames {
    /// Returns how many tokens named `token_name` are revoked.
    pub(crate) fn count_revocations(&mut self, replica: &Replica, token_name: Option<&str>) -> u64 {
        let Some(name) = token_name else { return 0 };
        self.update_names(replica);
        self.get_count(name)
    }

    /// As [`Self::count_revocations`], at the last [`Self::update_names`]. An issued name also counts its issuer's.
    pub(super) fn get_count(&self, name: &str) -> u64 {
        let issuer_name = get_created_name(name);
        let count = self
            .revocation_counts
            .get(issuer_name)
            .copied()
            .unwrap_or(0);
        let issuers = self.issuer_hashes.get(issuer_name).into_iter().flatten();
        count
            + issuers
                .filter(|&&hash| self.is_issued_name_revoked(hash, name))
                .count() as u64
    }

    fn is_issued_name_revoked(&self, issuer_hash: Id, name: &str) -> bool {
        name.contains(ISSUER_SEPARATOR)
            && self
                .membership
                .is_revoked(hash_issued_name(issuer_hash, name))
    }

    /// Fails if `token_name` is revoked, or has been since it had `revocation_count` revoked tokens. The error is
    /// retryable, since this hub may lack a new token of that name, or the sender an old revocation.
    pub(super) fn check_name(
        &mut self,
        replica: &Replica,
        token_name: Option<&str>,
        revocation_count: Option<u64>,
    ) -> Result<(), SyncError> {
        let current_count = self.count_revocations(replica, token_name);
        let is_outdated = revocation_count.is_some_and(|count| count < current_count);
        let has_no_valid_token = |name: &str| {
            let is_valid = |&hash: &Id| {
                self.membership.check_token(hash, replica.unix_time).is_ok()
                    && !self.is_issued_name_revoked(hash, name)
            };
            let hashes = match name.split_once(ISSUER_SEPARATOR) {
                Some((issuer_name, _)) => self.issuer_hashes.get(issuer_name),
                None => self.unrevoked_hashes.get(name),
            };
            current_count > 0 && hashes.is_some_and(|hashes| !hashes.iter().any(is_valid))
        };
        match token_name.filter(|&name| is_outdated || has_no_valid_token(name)) {
            None => Ok(()),
            Some(name) => {
                let message = format!(
                    "the token {name:?} is revoked on the leader {}",
                    replica.name
                );
                Err(SyncError::new(ErrorCode::Unavailable, message))
            }
        }
    }

    pub(super) fn update_names(&mut self, replica: &Replica) {
        let membership = replica.shared.get_membership();
        if Arc::ptr_eq(&membership, &self.membership) {
            return;
        }
        self.revocation_counts.clear();
        self.issuer_hashes.clear();
        for (token, is_revoked) in membership.list_tokens() {
            if token.issuer_key.is_some() {
                let hashes = self.issuer_hashes.entry(token.name.clone());
                hashes.or_default().push(token.hash);
            }
            if is_revoked {
                *self
                    .revocation_counts
                    .entry(token.name.clone())
                    .or_default() += 1;
            }
        }
        let names = self.revocation_counts.keys();
        self.unrevoked_hashes = names.map(|name| (name.clone(), Vec::new())).collect();
        for (token, is_revoked) in membership.list_tokens() {
            if !is_revoked && let Some(hashes) = self.unrevoked_hashes.get_mut(&token.name) {
                hashes.push(token.hash);
            }
        }
        self.membership = membership;
    }
}
