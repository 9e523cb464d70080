//! `weir branch protect` and `unprotect`, and the administrator's `pause` and `resume`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

use clap::Args;
use serde_json::json;
use weir_console::context::CommandContext;
use weir_format::{FormatError, validate_branch, validate_literal_branch};
use weir_lib::operations::pause::PauseResult;
use weir_lib::text::escape_text;
use weir_lib::{ApiError, ApiResult, ErrorCode, ProtectedBranch};
use weir_node::NodeError;
use weir_protocol::{
    BranchRecord, BranchRequest, BranchResponse, Companion, Controls, HubAddress, LandingOutcome,
    PASSED_SUFFIX, PauseRequest, Policy, SyncError,
};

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
    /// Let only tokens with a matching name land; may be repeated [without any option: the present policy, or every write token]
    #[arg(long = "allow-token", value_name = "GLOB")]
    allowed_tokens: Vec<String>,
    /// Land only commits on which this check has passed; may be repeated
    #[arg(long = "require-check", value_name = "NAME")]
    required_checks: Vec<String>,
    /// As --require-check, and also on each other branch's open head that the commit includes; may be repeated
    #[arg(long = "require-stack-check", value_name = "NAME")]
    stack_checks: Vec<String>,
    /// Make NAME@passed the newest tip on which this check has passed; may be repeated
    #[arg(long = "tip-check", value_name = "NAME")]
    tip_checks: Vec<String>,
}

#[derive(Debug, Args)]
#[expect(missing_docs, reason = "a doc comment would replace the help summary")]
pub struct PauseArguments {
    /// The protected branch
    pub name: String,
    /// Use the administrator's token of the cluster in DIR, instead of this leaf's token
    #[arg(long, value_name = "DIR")]
    pub directory: Option<PathBuf>,
}

fn parse_branch(text: &str) -> Result<String, FormatError> {
    validate_branch(text)?;
    Ok(text.to_owned())
}

/// Runs `branch protect`.
pub fn protect_branch(arguments: PolicyArguments, context: &CommandContext) -> ApiResult<()> {
    let branch = &arguments.protection.name;
    validate_literal_branch(branch)?;
    if branch.ends_with(PASSED_SUFFIX) {
        let error = FormatError::InvalidBranch {
            branch: branch.clone(),
            reason: "as a revision it means the newest tip that has passed its checks",
        };
        let hint = "protect the branch itself, with `--tip-check NAME`";
        return Err(ApiError::from(error).with_hint(hint));
    }
    let controls = Controls::new(arguments.tip_checks, arguments.stack_checks)?;
    let required_checks = [&arguments.required_checks[..], &controls.stack_checks].concat();
    let policy = Policy::new(arguments.allowed_tokens, required_checks)?.with_controls(controls);
    set_protection(&arguments.protection, Some(policy), context)
}

/// Describes the policy, the passed tip and the pause of `branch` as the end of a line, which may be empty.
pub fn format_policy(branch: &ProtectedBranch) -> String {
    let mut text = String::new();
    for (label, names) in [
        ("allowed tokens", &branch.allowed_tokens),
        ("required checks", &branch.required_checks),
        ("stack checks", &branch.required_stack_checks),
        ("tip checks", &branch.tip_checks),
    ] {
        if !names.is_empty() {
            text += &format!("; {label}: {}", escape_text(&names.join(", ")));
        }
    }
    if let Some(id) = branch.passed_tip {
        text += &format!("; passed tip: {id}");
    }
    if let Some(name) = &branch.paused_by {
        text += &format!("; paused by {}", escape_text(name));
    }
    text
}

/// Runs `branch pause` or `branch resume` with the administrator's token.
pub fn set_pause(
    arguments: &PauseArguments,
    is_paused: bool,
    context: &CommandContext,
) -> ApiResult<()> {
    let directory = arguments
        .directory
        .as_ref()
        .expect("the caller has checked it");
    let cluster = ClusterDirectory::open(&context.resolve_path(directory), context)?;
    let request = BranchRequest::SetPause(PauseRequest::new(arguments.name.clone(), is_paused)?);
    let (response, ..) = ask_leader(&cluster, &request, context)?;
    print_pause(
        &PauseResult::from_response(&arguments.name, response)?,
        context,
    )
}

/// Prints the result of `branch pause` or `branch resume`.
pub fn print_pause(result: &PauseResult, context: &CommandContext) -> ApiResult<()> {
    context.print_output(result, |result| {
        let name = escape_text(&result.name);
        match &result.paused_by {
            Some(token) => format!("{name} is paused: only {} may land", escape_text(token)),
            None => format!("{name} is not paused"),
        }
    })
}

/// Returns the leader's response to `request`, the hub that passed it on, and all hubs.
fn ask_leader(
    cluster: &ClusterDirectory,
    request: &BranchRequest,
    context: &CommandContext,
) -> ApiResult<(BranchResponse, HubAddress, Vec<HubAddress>)> {
    let status = ClusterStatus::collect(cluster)?;
    // A hub of the previous release cannot decode such a request.
    let required_release = request.get_required_capabilities().get_required_release();
    if status.finalized == Some(false)
        && (status.hubs.iter()).any(|hub| {
            hub.release
                .is_some_and(|release| release < required_release)
        })
    {
        return Err(SyncError::not_finalized("this request").into());
    }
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
        if let Ok(name) = ClusterStatus::collect(cluster)?.choose_hub() {
            hub = hubs.get(name).copied().unwrap_or(hub);
        }
    };
    match result {
        Ok(response) => Ok((response, hub.clone(), hubs.into_values().cloned().collect())),
        Err(NodeError::Timeout { detail, .. }) => {
            let error = NodeError::Timeout { timeout, detail };
            Err(
                ApiError::new(ErrorCode::OutcomeUnknown, error.to_string()).with_hint(
                    "run `weir cluster status`; once there is a leader, run the same command again",
                ),
            )
        }
        Err(error) => Err(error.into()),
    }
}

/// Describes the branch `name` by the `records` of a group, without its forks.
fn describe_branch(name: &str, records: &[BranchRecord]) -> ProtectedBranch {
    let find_record = |name: &str| records.iter().find(|record| record.branch == name);
    let get_policy = |name: &str| {
        find_record(name)
            .map(|record| record.policy.clone())
            .unwrap_or_default()
    };
    let get_tip = |name: &str| find_record(name).and_then(BranchRecord::get_tip);
    let policy = get_policy(name);
    let controls = get_policy(&Companion::Controls.get_record_name(name))
        .controls()
        .clone();
    ProtectedBranch {
        name: name.to_owned(),
        tip: get_tip(name),
        fork_count: 0,
        allowed_tokens: policy.allowed_tokens().to_vec(),
        required_checks: policy.required_checks().to_vec(),
        required_stack_checks: controls.stack_checks,
        tip_checks: controls.tip_checks,
        passed_tip: get_tip(&Companion::PassedTip.get_record_name(name)),
        paused_by: controls.paused_by,
    }
}

fn list_policy_fields(branch: &ProtectedBranch) -> [(&'static str, &[String]); 4] {
    [
        ("allowed_tokens", &branch.allowed_tokens),
        ("required_checks", &branch.required_checks),
        ("required_stack_checks", &branch.required_stack_checks),
        ("tip_checks", &branch.tip_checks),
    ]
}

/// Protects a branch under `policy` or, without one, ends its protection. Returns once that has committed.
pub fn set_protection(
    arguments: &ProtectionArguments,
    policy: Option<Policy>,
    context: &CommandContext,
) -> ApiResult<()> {
    let name = arguments.name.clone();
    let cluster = ClusterDirectory::open(&arguments.directory.resolve(context), context)?;
    let is_protected = policy.is_some();
    let request = BranchRequest::SetProtection {
        branch: name.clone(),
        policy,
    };
    let (start_time, timeout) = (Instant::now(), context.get_timeout());
    let (response, hub, hubs) = ask_leader(&cluster, &request, context)?;
    let records = match response {
        BranchResponse::ConfirmedTips(records) => records,
        BranchResponse::Landing(LandingOutcome::Refused { message, .. }) => {
            return Err(ApiError::new(ErrorCode::AlreadyExists, message));
        }
        response => {
            let message = format!("{} answered with {response:?}", hub.name);
            return Err(ApiError::new(ErrorCode::Incompatible, message));
        }
    };
    // 0.5.0 protected a glob as a name, and that protection can be ended.
    if records.iter().all(|record| record.branch != name) {
        validate_literal_branch(&name)?;
    }
    let committed = describe_branch(&name, &records);
    let mut tip = committed.tip;
    let mut forks = None;
    if is_protected {
        // The protection has committed, so this is no failure of the command.
        match list_forks(
            &cluster,
            &hub,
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
    let pending_hubs = list_pending_hubs(&cluster, &hubs, |client| {
        let branches = client.list_branches()?.branches;
        let branch = branches.iter().find(|branch| branch.name == name);
        Ok(branch.map(list_policy_fields) == is_protected.then(|| list_policy_fields(&committed)))
    });
    report_pending_hubs(&pending_hubs, context);
    let mut document = json!({ "name": name, "protected": is_protected, "tip": tip, "pending_hubs": pending_hubs });
    if is_protected && forks.as_ref().is_none_or(|forks| !forks.is_empty()) {
        document["forks"] = json!(forks);
    }
    for (key, names) in list_policy_fields(&committed) {
        if !names.is_empty() {
            document[key] = json!(names);
        }
    }
    if let Some(id) = committed.passed_tip {
        document["passed_tip"] = json!(id);
    }
    context.print_result(&document, || {
        let name = escape_text(&name);
        let mut policy = format_policy(&committed);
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
