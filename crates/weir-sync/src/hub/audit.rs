//! The lines of a hub's audit log that describe admin records and answered requests.

use weir_protocol::{
    ADMIN_TOKEN_NAME, BranchRequest, BranchResponse, LandingOutcome, Policy, RefusalReason, Token,
};

use crate::authorization::{log_change, log_refusal};
use crate::{Access, AdminChange, Membership, Removal, SyncError};

/// Logs `change` unless `membership` reflects it already. Only the administrator's key signs one.
pub(super) fn log_admin_change(change: &AdminChange, membership: &Membership) {
    let text = match change {
        AdminChange::AddToken(token) if membership.find_token(token.hash).is_some() => return,
        AdminChange::AddToken(token) => format!(
            "created the token {:?}: {}",
            token.name,
            describe_token(token)
        ),
        AdminChange::RevokeToken { hash } => match membership.find_token(*hash) {
            Some(token) => format!("revoked the token {:?}", token.name),
            None => format!("revoked the token with the hash {hash}"),
        },
        AdminChange::RevokeIssuedName { name, .. } => format!("revoked the token {name:?}"),
        AdminChange::AddHub { hub, .. } => format!("added the hub {} at {}", hub.name, hub.address),
        AdminChange::RemoveHub {
            name,
            removal: Removal::Revoked,
        } => {
            format!("revoked the certificate of the hub {name}")
        }
        AdminChange::RemoveHub { name, .. } => format!("removed the hub {name}"),
        AdminChange::RebuildGroup { min_epoch }
        | AdminChange::RebuildAfterRemoval { min_epoch } => {
            format!("requested a consensus group of epoch {min_epoch} or later")
        }
        AdminChange::Finalize { release } => format!("finalized the cluster at {release}"),
    };
    log_change(ADMIN_TOKEN_NAME, text);
}

fn describe_token(token: &Token) -> String {
    let access = match token.access {
        Access::Read => "read",
        Access::Write => "write",
    };
    let mut parts = vec![format!("{access} access")];
    parts.extend(token.issuer_key.map(|_| "issuer".to_owned()));
    parts.extend(
        token
            .expiry_time
            .map(|time| format!("expires at Unix time {time}")),
    );
    parts.extend(describe_lists([
        ("branches", &token.limits.branches),
        ("paths", &token.limits.paths),
        ("checks", &token.checks),
    ]));
    parts.join("; ")
}

fn describe_policy(policy: &Policy) -> String {
    let lists = describe_lists([
        ("allowed tokens", policy.allowed_tokens()),
        ("required checks", policy.required_checks()),
        ("stack checks", &policy.controls().stack_checks),
        ("tip checks", &policy.controls().tip_checks),
    ]);
    lists.map(|text| format!("; {text}")).collect()
}

fn describe_lists<const COUNT: usize>(
    lists: [(&str, &[String]); COUNT],
) -> impl Iterator<Item = String> {
    let lists = lists.into_iter().filter(|(_, names)| !names.is_empty());
    lists.map(|(noun, names)| format!("{noun} {names:?}"))
}

/// Logs a client's `request` if the leader's `result` refuses it to its token, or has changed a policy.
pub(super) fn log_answer(request: &BranchRequest, result: &Result<BranchResponse, SyncError>) {
    let token_name = request.get_token_name();
    let text = match (request, result) {
        (BranchRequest::Fenced(_, request), _) => return log_answer(request, result),
        (
            _,
            Ok(BranchResponse::Landing(LandingOutcome::Refused {
                reason: RefusalReason::Forbidden,
                message,
            })),
        ) => {
            return log_refusal(token_name, message);
        }
        (BranchRequest::SetProtection { branch, policy }, Ok(BranchResponse::ConfirmedTips(_))) => {
            match policy {
                Some(policy) => format!("protected the branch {branch}{}", describe_policy(policy)),
                None => format!("unprotected the branch {branch}"),
            }
        }
        (BranchRequest::SetPause(request), Ok(BranchResponse::ConfirmedTips(_))) => {
            let verb = if request.is_paused {
                "paused"
            } else {
                "resumed"
            };
            format!("{verb} the branch {}", request.branch)
        }
        _ => return,
    };
    log_change(token_name.unwrap_or(ADMIN_TOKEN_NAME), text);
}
