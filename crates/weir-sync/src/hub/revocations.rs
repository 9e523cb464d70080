//! The revocations of a token of which a forwarded request or a batch has only the name.
//!
//! A revocation covers every token of a name. So the number of its revoked tokens tells an old token from a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::replica::Replica;
use crate::{ErrorCode, Membership, SyncError};

/// The names that have a revoked token.
#[derive(Default)]
pub(super) struct RevokedNames {
    /// Those that have no valid token.
    names: BTreeSet<String>,
    revocation_counts: BTreeMap<String, u64>,
    /// The membership from which both were computed.
    membership: Arc<Membership>,
}

impl RevokedNames {
    /// Returns how many tokens named `token_name` are revoked.
    pub(super) fn count_revocations(&mut self, replica: &Replica, token_name: Option<&str>) -> u64 {
        let Some(name) = token_name else { return 0 };
        self.update_names(replica);
        self.revocation_counts.get(name).copied().unwrap_or(0)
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
        match token_name.filter(|&name| is_outdated || self.names.contains(name)) {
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

    fn update_names(&mut self, replica: &Replica) {
        let membership = replica.shared.get_membership();
        if Arc::ptr_eq(&membership, &self.membership) {
            return;
        }
        self.revocation_counts.clear();
        for (token, is_revoked) in membership.list_tokens() {
            if is_revoked {
                *self
                    .revocation_counts
                    .entry(token.name.clone())
                    .or_default() += 1;
            }
        }
        self.names = self.revocation_counts.keys().cloned().collect();
        for (token, _) in membership.list_tokens() {
            if membership
                .check_token(token.hash, replica.unix_time)
                .is_ok()
            {
                self.names.remove(&token.name);
            }
        }
        self.membership = membership;
    }
}
