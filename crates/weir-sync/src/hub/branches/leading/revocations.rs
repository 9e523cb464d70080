//! The leader's check of a forwarded request's token, of which the request has only the name.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::replica::Replica;
use crate::{ErrorCode, Membership, SyncError};

/// The names that have a revoked token and no valid one.
#[derive(Default)]
pub(in crate::hub::branches) struct RevokedNames {
    names: BTreeSet<String>,
    /// The membership from which `names` was computed.
    membership: Arc<Membership>,
}

impl RevokedNames {
    /// Fails if `token_name` is revoked. The error is retryable, since this hub may lack a new token of that name.
    pub(in crate::hub::branches) fn check_name(
        &mut self,
        replica: &Replica,
        token_name: Option<&str>,
    ) -> Result<(), SyncError> {
        let membership = replica.shared.get_membership();
        if !Arc::ptr_eq(&membership, &self.membership) {
            let revoked_tokens = membership
                .list_tokens()
                .filter(|&(_, is_revoked)| is_revoked);
            self.names = revoked_tokens
                .map(|(token, _)| token.name.clone())
                .collect();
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
        match token_name.filter(|&name| self.names.contains(name)) {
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
}
