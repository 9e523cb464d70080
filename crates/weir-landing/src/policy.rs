//! Applies a branch's policy to a landing. The sequencer does so for every source, whoever asked.

use weir_protocol::{CheckState, Policy, RefusalReason};
use weir_store::Store;

use crate::LedgerHeads;
use crate::error::LandingError;
use crate::landing::Landing;

/// Refuses `landing` unless `policy` allows its token, and each required check has passed on its source.
pub(crate) fn enforce_policy(
    policy: &Policy,
    branch: &str,
    landing: &Landing,
    store: &Store,
    ledgers: &LedgerHeads,
) -> Result<(), LandingError> {
    let source = landing.source;
    if !policy.allows_token(landing.token_name.as_deref()) {
        let token = match &landing.token_name {
            Some(name) => format!("the token {name:?}"),
            None => "an unknown token".to_owned(),
        };
        let patterns = policy.allowed_tokens().join(", ");
        let message = format!("{token} may not land into {branch}, which allows only {patterns}");
        return Err(LandingError::Refused(RefusalReason::Forbidden, message));
    }
    if policy.required_checks().is_empty() {
        return Ok(());
    }
    let results = ledgers.list_check_results(store, source)?;
    let (mut failed_names, mut pending_names) = (Vec::new(), Vec::new());
    for name in policy.required_checks() {
        match results
            .iter()
            .find(|result| result.name == *name)
            .map(|result| result.state)
        {
            Some(CheckState::Passed) => {}
            Some(CheckState::Failed) => failed_names.push(name.as_str()),
            None => pending_names.push(name.as_str()),
        }
    }
    let (reason, cause, names) = if !failed_names.is_empty() {
        (RefusalReason::Forbidden, "failed", failed_names)
    } else if !pending_names.is_empty() {
        (
            RefusalReason::ChecksPending,
            "have no result yet",
            pending_names,
        )
    } else {
        return Ok(());
    };
    let message = format!(
        "{branch} requires checks that {cause} on {source:.12}: {}",
        names.join(", ")
    );
    Err(LandingError::Refused(reason, message))
}
