//! Applies the limits of a landing's token, which the request carries.

use weir_history::{Change, Tree};
use weir_protocol::{Action, Membership, RefusalReason};

use crate::error::LandingError;
use crate::landing::Landing;

impl Landing {
    /// Refuses the landing unless its token's limits allow `action`.
    pub(crate) fn authorize(&self, action: Action<'_>) -> Result<(), LandingError> {
        let token_name = self.token_name.as_deref().unwrap_or_default();
        (self.limits.authorize(token_name, action))
            .map_err(|error| LandingError::Refused(RefusalReason::Forbidden, error.message))
    }

    /// As [`Self::authorize`], for all that the new tip changes. A rename is a deletion and an addition.
    pub(crate) fn authorize_changes(&self, changes: &[Change]) -> Result<(), LandingError> {
        (changes.iter()).try_for_each(|change| self.authorize(Action::LandPath(&change.path)))
    }

    /// As [`Self::authorize_changes`], for a branch's first tip.
    pub(crate) fn authorize_tree(&self, tree: &Tree) -> Result<(), LandingError> {
        self.authorize_changes(&Tree::default().diff(tree))
    }

    /// Refuses a landing that the leader has started on behalf of a pusher that may have limits. It has only the name.
    pub(crate) fn refuse_confined_pusher(
        &self,
        membership: &Membership,
    ) -> Result<(), LandingError> {
        let Some(name) =
            (self.token_name.as_deref()).filter(|name| membership.may_be_confined(name))
        else {
            return Ok(());
        };
        let message = format!(
            "the token {name:?} pushed it, and may have limits, so it lands only with `weir land`"
        );
        Err(LandingError::Refused(RefusalReason::Forbidden, message))
    }
}
