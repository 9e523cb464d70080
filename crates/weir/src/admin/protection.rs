//! `weir branch protect` and `unprotect`.

use clap::Args;
use serde_json::json;
use weir_format::{FormatError, validate_branch};
use weir_lib::text::escape_text;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::NodeError;
use weir_protocol::{BranchRequest, BranchResponse};

use super::consensus::ask_leader;
use super::directory::{ClusterDirectory, DirectoryOption};
use super::status::ClusterStatus;
use crate::context::Context;

#[derive(Debug, Args)]
pub(crate) struct ProtectionArguments {
    /// The branch
    #[arg(value_parser = parse_branch)]
    name: String,
    #[command(flatten)]
    directory: DirectoryOption,
}

fn parse_branch(text: &str) -> Result<String, FormatError> {
    validate_branch(text)?;
    Ok(text.to_owned())
}

/// Protects a branch or ends its protection, and returns once that has committed.
pub(crate) fn set_protection(
    arguments: &ProtectionArguments,
    is_protected: bool,
    context: &Context,
) -> ApiResult<()> {
    let name = arguments.name.clone();
    let cluster = ClusterDirectory::open(&arguments.directory.resolve(context))?;
    let request = BranchRequest::SetProtection {
        branch: name.clone(),
        is_protected,
    };
    // Only one hub gets the request: a delayed copy could undo a later command.
    let status = ClusterStatus::collect(&cluster)?;
    let hub = cluster.admin.client.find_hub(status.choose_hub()?)?;
    let records = match ask_leader(
        &cluster,
        std::slice::from_ref(hub),
        &request,
        context.get_timeout(),
    ) {
        Ok(BranchResponse::ConfirmedTips(records)) => records,
        Ok(response) => {
            let message = format!("{} answered with {response:?}", hub.name);
            return Err(ApiError::new(ErrorCode::Incompatible, message));
        }
        Err(error @ NodeError::Timeout { .. }) => {
            return Err(
                ApiError::new(ErrorCode::OutcomeUnknown, error.to_string()).with_hint(
                    "run `weir cluster status`; once there is a leader, run the same command again",
                ),
            );
        }
        Err(error) => return Err(error.into()),
    };
    let tip = records
        .iter()
        .find(|record| record.branch == name)
        .and_then(|record| record.get_tip());
    context.print_result(
        &json!({ "name": name, "protected": is_protected, "tip": tip }),
        || {
            let name = escape_text(&name);
            match tip {
                _ if !is_protected => format!("{name} is not protected"),
                Some(tip) => format!("{name} is protected, at {tip}"),
                None => format!("{name} is protected, and has no tip yet"),
            }
        },
    )
}
