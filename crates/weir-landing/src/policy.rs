//! Applies a branch's policy to a landing. The sequencer does so for every source, whoever asked.

use weir_format::Id;
use weir_protocol::{
    ADMIN_TOKEN_NAME, CheckResult, CheckState, Controls, PauseRequest, Policy, RefusalReason,
};
use weir_store::ManifestInfo;

use crate::LedgerHeads;
use crate::closing::find_restored_parent;
use crate::error::LandingError;
use crate::job::JobContext;
use crate::landing::Landing;

/// A refusal has the messages and URLs of this many results, which keeps it short.
const MAX_DETAILED_RESULT_COUNT: usize = 4;

/// Refuses `landing` unless its token may land now, and the required checks have passed. `commits` are its source and
/// then the other commits that it brings in; only stack checks need them.
pub(crate) fn enforce_policy(
    (policy, controls): (&Policy, &Controls),
    branch: &str,
    landing: &Landing,
    commits: &[ManifestInfo],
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
    let mut unmet_checks = UnmetChecks::default();
    if !policy.required_checks().is_empty() {
        let subject = format!("{source:.12}");
        let results = list_applicable_results(policy.required_checks(), source, context, ledgers)?;
        unmet_checks.add_commit(&subject, policy.required_checks(), &results);
    }
    if !controls.stack_checks.is_empty() {
        for commit in commits {
            if commit.branch != commits[0].branch
                && !commit.closed
                && context.store.is_head(commit.id)?
            {
                let subject = format!("{:.12}, the head of {}", commit.id, commit.branch);
                let results =
                    list_applicable_results(&controls.stack_checks, commit.id, context, ledgers)?;
                unmet_checks.add_commit(&subject, &controls.stack_checks, &results);
            }
        }
    }
    let (reason, message) = match (unmet_checks, &controls.paused_by) {
        (
            UnmetChecks {
                failed: Some(text), ..
            },
            _,
        ) => (
            RefusalReason::Forbidden,
            format!("{branch} requires checks that failed on {text}"),
        ),
        (_, Some(name)) if landing.token_name.as_deref() != Some(name) => {
            return Err(make_pause_error(branch, name));
        }
        (
            UnmetChecks {
                pending: Some(text),
                ..
            },
            _,
        ) => (
            RefusalReason::ChecksPending,
            format!("{branch} requires checks that have no result yet on {text}"),
        ),
        _ => return Ok(()),
    };
    Err(LandingError::Refused(reason, message))
}

/// Describes the first commit on which a check has failed, and the first on which one has not ended.
#[derive(Default)]
struct UnmetChecks {
    failed: Option<String>,
    pending: Option<String>,
}

impl UnmetChecks {
    /// Takes the `results` on the commit that `subject` describes, on which `names` must have passed.
    fn add_commit(&mut self, subject: &str, names: &[String], results: &[CheckResult]) {
        let (mut failed, mut pending) = (Vec::new(), Vec::new());
        for name in names {
            let result = results.iter().find(|result| result.name == *name);
            let entries = match result.map(|result| result.state) {
                Some(CheckState::Passed) => continue,
                Some(CheckState::Failed) => &mut failed,
                Some(CheckState::Pending) | None => &mut pending,
            };
            let result = result.filter(|_| entries.len() < MAX_DETAILED_RESULT_COUNT);
            let details = result
                .iter()
                .flat_map(|result| result.message.iter().chain(&result.url));
            let details = Vec::from_iter(details.map(String::as_str));
            // A line break would let a message pass for another line of the error.
            entries.push(match details[..] {
                [] => name.clone(),
                _ => format!(
                    "{name} ({})",
                    details.join("; ").replace(char::is_control, " ")
                ),
            });
        }
        for (text, entries) in [(&mut self.failed, failed), (&mut self.pending, pending)] {
            if !entries.is_empty() {
                text.get_or_insert_with(|| format!("{subject}: {}", entries.join(", ")));
            }
        }
    }
}

/// Returns `controls` after `request`, which needs the administrator's token or one that may set a tip check.
/// A token can always end its own pause.
pub(crate) fn apply_pause_request(
    controls: &Controls,
    request: &PauseRequest,
) -> Result<Controls, LandingError> {
    let PauseRequest {
        branch,
        requested_by,
        ..
    } = request;
    let is_administrator = requested_by == ADMIN_TOKEN_NAME;
    let ends_own_pause = !request.is_paused && controls.paused_by.as_ref() == Some(requested_by);
    if !is_administrator
        && !ends_own_pause
        && !controls
            .tip_checks
            .iter()
            .any(|name| request.token_checks.contains(name))
    {
        let message = format!(
            "the token {requested_by:?} may not pause or resume {branch}: that needs the administrator's token, or one \
             that may set a tip check of the branch"
        );
        return Err(LandingError::Refused(RefusalReason::Forbidden, message));
    }
    // Taking over the pause would stop the reverts of the token that has it.
    if let Some(name) = &controls.paused_by
        && request.is_paused
        && name != requested_by
        && !is_administrator
    {
        return Err(make_pause_error(branch, name));
    }
    Ok(Controls {
        paused_by: request.is_paused.then(|| requested_by.clone()),
        ..controls.clone()
    })
}

fn make_pause_error(branch: &str, token_name: &str) -> LandingError {
    let message = format!("the token {token_name:?} has paused the landings into {branch}");
    LandingError::Refused(RefusalReason::BranchPaused, message)
}

/// Returns `source` and then its ancestors, all of which the first tip of a branch brings in.
pub(crate) fn list_ancestors(
    context: &JobContext,
    source: ManifestInfo,
) -> Result<Vec<ManifestInfo>, LandingError> {
    let mut seen_ids = foldhash::HashSet::default();
    let mut commits = vec![source];
    let mut index = 0;
    while let Some(commit) = commits.get(index) {
        for parent in commit.parents.clone() {
            if seen_ids.insert(parent) {
                commits.push(context.read_info(parent)?);
            }
        }
        index += 1;
    }
    Ok(commits)
}

/// Returns the results on `source`, followed by those on the commit that it restores if one of `names` has none.
fn list_applicable_results(
    names: &[String],
    mut source: Id,
    context: &JobContext,
    ledgers: &LedgerHeads,
) -> Result<Vec<CheckResult>, LandingError> {
    let mut results = Vec::new();
    loop {
        results.extend(ledgers.list_check_results(&context.store, source)?);
        let has_result = |name: &String| results.iter().any(|result| result.name == *name);
        if names.iter().all(has_result) {
            return Ok(results);
        }
        match find_restored_parent(context, source)? {
            Some(parent) => source = parent,
            None => return Ok(results),
        }
    }
}
