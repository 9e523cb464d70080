//! Applies a branch's policy to a landing. The sequencer does so for every source, whoever asked.

use weir_format::Id;
use weir_protocol::{CheckResult, CheckState, Policy, RefusalReason};

use crate::LedgerHeads;
use crate::closing::find_restored_parent;
use crate::error::LandingError;
use crate::job::JobContext;
use crate::landing::Landing;

/// Refuses `landing` unless `policy` allows its token, and each required check has passed on its source.
pub(crate) fn enforce_policy(
    policy: &Policy,
    branch: &str,
    landing: &Landing,
    context: &JobContext,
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
    let results = list_applicable_results(policy, source, context, ledgers)?;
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

/// Returns the results on `source`, followed by those on the commit that it restores if `policy` needs them.
fn list_applicable_results(
    policy: &Policy,
    mut source: Id,
    context: &JobContext,
    ledgers: &LedgerHeads,
) -> Result<Vec<CheckResult>, LandingError> {
    let mut results = Vec::new();
    loop {
        results.extend(ledgers.list_check_results(&context.store, source)?);
        let has_result = |name: &String| results.iter().any(|result| result.name == *name);
        if policy.required_checks().iter().all(has_result) {
            return Ok(results);
        }
        match find_restored_parent(context, source)? {
            Some(parent) => source = parent,
            None => return Ok(results),
        }
    }
}
