//! `weir branch protect` and `unprotect`.

use std::collections::BTreeMap;
use std::time::Instant;

use clap::Args;
use serde_json::json;
use weir_console::context::CommandContext;
use weir_format::{FormatError, validate_branch, validate_literal_branch};
use weir_lib::text::escape_text;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::NodeError;
use weir_protocol::{BranchRequest, BranchResponse, LandingOutcome, Policy};

use super::directory::{ClusterDirectory, DirectoryOption};
use super::forks::list_forks;
use super::membership::{call_hub_while_reachable, list_pending_hubs};
use super::status::ClusterStatus;
use super::token::report_pending_hubs;

#[derive(Debug, Args)]
#[expect(missing_docs, reason = "a doc comment would replace the help summary")]
pub struct ProtectionArguments {
    /// The branch
    #[arg(value_parser = parse_branch)]
    name: String,
    #[command(flatten)]
    directory: DirectoryOption,
}

#[derive(Debug, Args)]
#[expect(missing_docs, reason = "a doc comment would replace the help summary")]
pub struct PolicyArguments {
    #[command(flatten)]
    protection: ProtectionArguments,
    /// Let only tokens with a matching name land; may be repeated [without either option: the present policy, or every write token]
    #[arg(long = "allow-token", value_name = "GLOB")]
    allowed_tokens: Vec<String>,
    /// Land only commits on which this check has passed; may be repeated
    #[arg(long = "require-check", value_name = "NAME")]
    required_checks: Vec<String>,
}

fn parse_branch(text: &str) -> Result<String, FormatError> {
    validate_branch(text)?;
    Ok(text.to_owned())
}

/// Runs `branch protect`.
pub fn protect_branch(arguments: PolicyArguments, context: &CommandContext) -> ApiResult<()> {
    validate_literal_branch(&arguments.protection.name)?;
    let policy = Policy::new(arguments.allowed_tokens, arguments.required_checks)?;
    set_protection(&arguments.protection, Some(policy), context)
}

/// Describes a policy as the end of a line. The result is empty for a policy that allows everything.
pub fn format_policy(allowed_tokens: &[String], required_checks: &[String]) -> String {
    let mut text = String::new();
    for (label, names) in [
        ("allowed tokens", allowed_tokens),
        ("required checks", required_checks),
    ] {
        if !names.is_empty() {
            text += &format!("; {label}: {}", escape_text(&names.join(", ")));
        }
    }
    text
}

/// Protects a branch under `policy` or, without one, ends its protection. Returns once that has committed.
pub fn set_protection(
    arguments: &ProtectionArguments,
    policy: Option<Policy>,
    context: &CommandContext,
) -> ApiResult<()> {
    let name = arguments.name.clone();
    let cluster = ClusterDirectory::open(&arguments.directory.resolve(context))?;
    let request = BranchRequest::SetProtection {
        branch: name.clone(),
        policy: policy.clone(),
    };
    let status = ClusterStatus::collect(&cluster)?;
    let peers = status.hubs.iter().flat_map(|hub| &hub.peers);
    let hubs: BTreeMap<_, _> = peers
        .chain(cluster.get_hubs())
        .map(|hub| (&hub.name, hub))
        .collect();
    // One hub at a time gets the request, since a copy could undo a concurrent command. Its fence protects later ones.
    let mut hub = hubs[status.choose_hub()?];
    let (start_time, timeout) = (Instant::now(), context.get_timeout());
    let result = loop {
        let remaining_time = timeout.saturating_sub(start_time.elapsed());
        let result =
            call_hub_while_reachable(&cluster.admin.client, hub, remaining_time, async |client| {
                client.ask_leader(request.clone()).await
            });
        if let Some(result) = result.transpose() {
            break result;
        }
        if let Ok(name) = ClusterStatus::collect(&cluster)?.choose_hub() {
            hub = hubs.get(name).copied().unwrap_or(hub);
        }
    };
    let records = match result {
        Ok(BranchResponse::ConfirmedTips(records)) => records,
        Ok(BranchResponse::Landing(LandingOutcome::Refused { message, .. })) => {
            return Err(ApiError::new(ErrorCode::AlreadyExists, message));
        }
        Ok(response) => {
            let message = format!("{} answered with {response:?}", hub.name);
            return Err(ApiError::new(ErrorCode::Incompatible, message));
        }
        Err(NodeError::Timeout { detail, .. }) => {
            let error = NodeError::Timeout { timeout, detail };
            return Err(
                ApiError::new(ErrorCode::OutcomeUnknown, error.to_string()).with_hint(
                    "run `weir cluster status`; once there is a leader, run the same command again",
                ),
            );
        }
        Err(error) => return Err(error.into()),
    };
    let record = records.into_iter().find(|record| record.branch == name);
    // 0.5.0 protected a glob as a name, and that protection can be ended.
    if record.is_none() {
        validate_literal_branch(&name)?;
    }
    let mut tip = record.as_ref().and_then(|record| record.get_tip());
    let is_protected = policy.is_some();
    let policy = record.map(|record| record.policy).unwrap_or_default();
    let (allowed_tokens, required_checks) = (policy.allowed_tokens(), policy.required_checks());
    let mut forks = None;
    if is_protected {
        // The protection has committed, so this is no failure of the command.
        match list_forks(
            &cluster,
            hub,
            &name,
            timeout.saturating_sub(start_time.elapsed()),
        ) {
            Ok((new_tip, list)) => (tip, forks) = (new_tip, Some(list)),
            Err(error) => context.report_notice(&format!(
                "cannot list the forks, so run the command again: {error}"
            )),
        }
    }
    // Each hub decides by its own record whether a write requests a landing.
    let hubs = Vec::from_iter(hubs.into_values().cloned());
    let pending_hubs = list_pending_hubs(&cluster, &hubs, |client| {
        let branches = client.list_branches()?.branches;
        let branch = branches.iter().find(|branch| branch.name == name);
        Ok(
            branch.map(|branch| (&branch.allowed_tokens[..], &branch.required_checks[..]))
                == is_protected.then_some((allowed_tokens, required_checks)),
        )
    });
    report_pending_hubs(&pending_hubs, context);
    let mut document = json!({ "name": name, "protected": is_protected, "tip": tip, "pending_hubs": pending_hubs });
    if is_protected && forks.as_ref().is_none_or(|forks| !forks.is_empty()) {
        document["forks"] = json!(forks);
    }
    for (key, names) in [
        ("allowed_tokens", allowed_tokens),
        ("required_checks", required_checks),
    ] {
        if !names.is_empty() {
            document[key] = json!(names);
        }
    }
    context.print_result(&document, || {
        let name = escape_text(&name);
        let mut policy = format_policy(allowed_tokens, required_checks);
        for fork in forks.iter().flatten() {
            let reason = fork
                .reason
                .as_deref()
                .unwrap_or("the leader's log says why");
            policy += &format!("\n{} stays a fork: {}", fork.id, escape_text(reason));
        }
        match tip {
            _ if !is_protected => format!("{name} is not protected"),
            Some(tip) => format!("{name} is protected, at {tip}{policy}"),
            None => format!("{name} is protected, and has no tip yet{policy}"),
        }
    })
}
