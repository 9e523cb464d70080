//! `weir token`: creating, listing and revoking clients' tokens on a running cluster.

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::{Args, Subcommand};
use jiff::Timestamp;
use serde::Serialize;
use serde_json::json;
use weir_console::console::try_write_stdout;
use weir_console::context::CommandContext;
use weir_console::output::{escape_local_path, format_variant};
use weir_format::limits::MAX_TOKEN_CHECK_COUNT;
use weir_format::{FormatError, Id, validate_check_name};
use weir_lib::secrets::check_secret_path;
use weir_lib::text::escape_text;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::provision::{ADMIN_TOKEN_NAME, generate_token};
use weir_node::{ClientConfig, get_unix_time, keep_known_addresses, write_private_file};
use weir_protocol::{
    ISSUER_SEPARATOR, Limits, hash_issued_name, validate_issued_name, validate_token_name,
};
use weir_sync::{Access, AdminChange, Membership, NodeState, Token, hash_token};

use super::directory::{ClusterDirectory, DirectoryOption, is_present, remove_file_durably};
use super::membership::{
    ClusterView, connect_as_admin, has_stored_changes, list_hubs_without_changes,
    list_running_removed_hubs, publish_changes,
};
use super::revocations::{list_lost_tokens, record_created_token, record_revoked_token};
use super::status::map_hubs;
use super::token_issue::{IssueArguments, issue_token};

// The subcommands of `token`.
#[derive(Debug, Subcommand)]
pub enum TokenCommand {
    /// Create a token and print its secret, which no hub stores
    Create(CreateArguments),
    /// Sign a token that expires, within an issuer's limits and without a hub
    Issue(IssueArguments),
    /// List the created tokens, without their secrets
    List(DirectoryOption),
    /// Revoke a token permanently, and disconnect its clients
    Revoke {
        /// The token's name, such as ISSUER/NAME; an issuer's ends all that it has issued
        name: String,
        #[command(flatten)]
        directory: DirectoryOption,
    },
}

#[derive(Debug, Args)]
pub struct CreateArguments {
    /// A name that identifies the token's clients in status output
    #[arg(value_parser = parse_token_name)]
    name: String,
    #[command(flatten)]
    directory: DirectoryOption,
    /// Allow clones and queries, but no pushes
    #[arg(long)]
    read_only: bool,
    /// Allow recording the results of this check, also with --read-only; may be repeated
    #[arg(long = "check", value_name = "NAME", value_parser = parse_check_name)]
    checks: Vec<String>,
    #[command(flatten)]
    limits: LimitArguments,
    /// Let it sign other tokens, within its own limits, with `token issue FILE`
    #[arg(long, requires = "output")]
    issuer: bool,
    /// Expire after this time, such as 90m, 12h or 30d [default: never]
    #[arg(long, value_name = "DURATION", value_parser = parse_lifetime)]
    expires_in: Option<Duration>,
    /// Write a client.toml with the token to FILE, instead of printing the secret; refused if a commit could take FILE
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(Debug, Args)]
pub(super) struct LimitArguments {
    /// Commit on, close and land only branches that match GLOB, such as 'agent-7/*'; may be repeated
    #[arg(long = "branch", value_name = "GLOB")]
    branches: Vec<String>,
    /// Land only changes of paths that match GLOB, such as 'docs/**'; may be repeated
    #[arg(long = "path", value_name = "GLOB")]
    paths: Vec<String>,
}

impl LimitArguments {
    pub(super) fn into_limits(self) -> ApiResult<Limits> {
        Ok(Limits::new(self.branches, self.paths)?)
    }
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum TokenState {
    Active,
    Expired,
    Revoked,
}

#[derive(Serialize)]
pub(super) struct TokenReport {
    name: String,
    access: Access,
    state: TokenState,
    expiry_time: Option<String>,
    checks: Vec<String>,
    branches: Vec<String>,
    paths: Vec<String>,
    issuer: bool,
}

impl TokenReport {
    pub(super) fn new(token: &Token, is_revoked: bool) -> Self {
        let state = match token.expiry_time {
            _ if is_revoked => TokenState::Revoked,
            Some(time) if time <= get_unix_time() => TokenState::Expired,
            _ => TokenState::Active,
        };
        let convert_time = |time: u64| {
            time.try_into()
                .ok()
                .and_then(|time| Timestamp::from_second(time).ok())
        };
        let expiry_time = token
            .expiry_time
            .map(|time| convert_time(time).unwrap_or(Timestamp::MAX).to_string());
        Self {
            name: token.name.clone(),
            access: token.access,
            checks: token.checks.clone(),
            branches: token.limits.branches.clone(),
            paths: token.limits.paths.clone(),
            issuer: token.issuer_key.is_some(),
            state,
            expiry_time,
        }
    }
}

pub(super) fn parse_token_name(text: &str) -> Result<String, FormatError> {
    validate_token_name(text)?;
    Ok(text.to_owned())
}

pub(super) fn parse_check_name(text: &str) -> Result<String, FormatError> {
    validate_check_name(text)?;
    Ok(text.to_owned())
}

pub(super) fn parse_lifetime(text: &str) -> Result<Duration, String> {
    let span: jiff::Span = text
        .parse()
        .map_err(|_| "expected a duration such as 90m, 12h or 30d")?;
    let duration = span.to_duration(jiff::SpanRelativeTo::days_are_24_hours());
    let duration = duration.map_err(|_| "months and years vary in length; give days instead")?;
    Duration::try_from(duration)
        .ok()
        .filter(|duration| duration.as_secs() > 0)
        .ok_or("expected at least 1s".into())
}

pub(super) fn run_token_command(command: TokenCommand, context: &CommandContext) -> ApiResult<()> {
    match command {
        TokenCommand::Create(arguments) => create_token(arguments, context),
        TokenCommand::Issue(arguments) => issue_token(arguments, context),
        TokenCommand::List(directory) => list_tokens(&directory.resolve(context), context),
        TokenCommand::Revoke { name, directory } => {
            revoke_token(&name, &directory.resolve(context), context)
        }
    }
}

fn create_token(arguments: CreateArguments, context: &CommandContext) -> ApiResult<()> {
    FormatError::check_limit(
        "check count",
        arguments.checks.len() as u64,
        MAX_TOKEN_CHECK_COUNT,
    )?;
    let limits = arguments.limits.into_limits()?;
    let cluster = ClusterDirectory::open_locked(&arguments.directory.resolve(context), context)?;
    let output_path = arguments.output.map(|path| context.resolve_path(&path));
    // Such a file says that the command that made the token with `hash` has not succeeded. It has that command's name
    // and output if the secret may be saved there, and is otherwise empty.
    let get_marker_path = |hash: Id| cluster.path.join(format!("discarded-token-{hash}"));
    let marker = output_path.as_ref().map_or_else(String::new, |path| {
        format!("{} {}\n", arguments.name, escape_local_path(path))
    });
    let read_marker = |hash| std::fs::read_to_string(get_marker_path(hash)).ok();
    if let Some(path) = &output_path
        && is_present(path)?
        && !(path.is_file()
            && ClientConfig::load(path).is_ok_and(|config| {
                read_marker(hash_token(&config.token)).as_ref() == Some(&marker)
            }))
    {
        return Err(ApiError::new(
            ErrorCode::AlreadyExists,
            format!("{} exists", path.display()),
        ));
    }
    output_path.as_deref().map(check_secret_path).transpose()?;
    let membership = ClusterView::fetch_complete(&cluster)?;
    let is_discarded =
        |hash| read_marker(hash).is_some_and(|text| text.is_empty() || text == marker);
    let discarded_hashes: Vec<Id> = membership
        .list_tokens()
        .filter(|(token, _)| token.name == arguments.name && is_discarded(token.hash))
        .map(|(token, _)| token.hash)
        .collect();
    let mut reports = membership
        .list_tokens()
        .filter(|(token, _)| !discarded_hashes.contains(&token.hash))
        .map(|(token, is_revoked)| TokenReport::new(token, is_revoked));
    if reports.any(|report| report.name == arguments.name && report.state == TokenState::Active) {
        let message = format!("an active token is already named {:?}", arguments.name);
        return Err(ApiError::new(ErrorCode::AlreadyExists, message)
            .with_hint("choose another name, or revoke that token first"));
    }
    let access = if arguments.read_only {
        Access::Read
    } else {
        Access::Write
    };
    let expiry_time = arguments
        .expires_in
        .map(|lifetime| get_unix_time() + lifetime.as_secs());
    let (mut token, mut secret) = generate_token(&arguments.name, access, expiry_time);
    (token.checks, token.limits) = (arguments.checks, limits);
    token.bind_secret(&mut secret, arguments.issuer)?;
    if token.needs_finalization() {
        membership.check_finalized(
            weir_sync::Release::PREVIOUS,
            "an issuer or a token with limits",
        )?;
    }
    let hubs = cluster.list_members(&membership);
    let marker_path = get_marker_path(token.hash);
    // The directory may be read-only.
    let _ = write_private_file(&marker_path, marker.as_bytes());
    // The secret is saved first: an unwritable path must not leave an active token that nobody has.
    if let Some(path) = &output_path {
        ClientConfig {
            token: secret.clone(),
            hubs: hubs.clone(),
            ..cluster.admin.client.clone()
        }
        .save(path)
        .inspect_err(|_| drop(std::fs::remove_file(&marker_path)))?;
    }
    let mut document = json!(TokenReport::new(&token, false));
    let revocations = discarded_hashes
        .iter()
        .map(|&hash| AdminChange::RevokeToken { hash });
    let changes = Vec::from_iter(revocations.chain([AdminChange::AddToken(token.clone())]));
    let pending_hubs = publish_changes(&cluster, &hubs, &changes, context).map_err(|error| {
        let _ = output_path.as_ref().map(std::fs::remove_file);
        match std::fs::write(&marker_path, "") {
            Ok(()) => error,
            Err(_) => error.with_hint(
            "once two hubs serve, run it again; if `token list` shows the name, revoke it first",
        ),
        }
    })?;
    if let Err(error) = record_created_token(&cluster, &token) {
        context.print_notice(&format!(
            "If the hubs lose this token, a restore can make it valid again: {error}"
        ));
    }
    for hash in discarded_hashes {
        let _ = std::fs::remove_file(get_marker_path(hash));
    }
    if is_present(&marker_path)? {
        remove_file_durably(&marker_path)?;
    }
    document["pending_hubs"] = json!(pending_hubs);
    match &output_path {
        Some(path) => document["client_config"] = json!(escape_local_path(path)),
        None => document["token"] = json!(secret),
    }
    report_pending_hubs(&pending_hubs, context);
    let text = context.format_result(&document, || {
        output_path
            .as_ref()
            .map_or(secret, |path| format!("Wrote {}", path.display()))
    });
    let result = try_write_stdout(text.as_bytes());
    Ok(result.inspect_err(|_| drop(std::fs::write(&marker_path, marker)))?)
}

fn list_tokens(path: &Path, context: &CommandContext) -> ApiResult<()> {
    let membership = ClusterView::fetch_complete(&ClusterDirectory::open(path, context)?)?;
    let mut reports: Vec<_> = membership
        .list_tokens()
        .map(|(token, is_revoked)| TokenReport::new(token, is_revoked))
        .collect();
    reports.sort_by(|left, right| left.name.cmp(&right.name));
    context.print_result(&json!({ "tokens": reports }), || {
        let format_line = |report: &TokenReport| {
            let (state, access) = (format_variant(report.state), format_variant(report.access));
            let expiry_time = report.expiry_time.as_deref().unwrap_or("no expiry");
            let mut details = String::from(if report.issuer { "  issuer" } else { "" });
            for (noun, names) in [
                ("branches", &report.branches),
                ("paths", &report.paths),
                ("checks", &report.checks),
            ] {
                if !names.is_empty() {
                    details += &format!("  {noun}: {}", escape_text(&names.join(", ")));
                }
            }
            format!(
                "{state:7}  {access:5}  {expiry_time:20}  {}{details}\n",
                escape_text(&report.name)
            )
        };
        reports.iter().map(format_line).collect()
    })
}

/// Returns the changes that revoke every token named `name`, each with the hash that it revokes. A restore could bring
/// back the `lost_tokens`.
fn list_revocations(
    name: &str,
    membership: &Membership,
    lost_tokens: &[(Id, String)],
) -> ApiResult<Vec<(Id, AdminChange)>> {
    let issued_name = name.split_once(ISSUER_SEPARATOR);
    let created_name = issued_name.map_or(name, |(issuer_name, _)| issuer_name);
    let tokens = membership.list_tokens().map(|(token, _)| token);
    let hashes = tokens
        .filter(|token| {
            token.name == created_name && (issued_name.is_none() || token.issuer_key.is_some())
        })
        .map(|token| token.hash);
    let lost_tokens = lost_tokens.iter().filter(|(_, name)| name == created_name);
    let hashes = hashes.chain(lost_tokens.map(|&(hash, _)| hash));
    let Some((_, own_name)) = issued_name else {
        return Ok(hashes
            .map(|hash| (hash, AdminChange::RevokeToken { hash }))
            .collect());
    };
    validate_issued_name(own_name)?;
    let build_revocation = |issuer_hash| {
        let change = AdminChange::RevokeIssuedName {
            issuer_hash,
            name: name.to_owned(),
        };
        (hash_issued_name(issuer_hash, name), change)
    };
    Ok(hashes.map(build_revocation).collect())
}

fn revoke_token(name: &str, path: &Path, context: &CommandContext) -> ApiResult<()> {
    if name == ADMIN_TOKEN_NAME {
        let message =
            "the token \"admin\" cannot be revoked: administration commands connect with it";
        return Err(ApiError::new(ErrorCode::InvalidInput, message));
    }
    // It takes no lock, which a replacement of a hub can hold for hours.
    let cluster = ClusterDirectory::open(path, context)?;
    let view = ClusterView::fetch(&cluster)?;
    let lost_tokens = list_lost_tokens(&cluster, &view.membership)?;
    let (hashes, changes): (Vec<_>, Vec<_>) =
        list_revocations(name, &view.membership, &lost_tokens)?
            .into_iter()
            .unzip();
    if changes.is_empty() {
        view.check_complete()?;
        let message = match name.split_once(ISSUER_SEPARATOR) {
            Some((issuer_name, _)) => format!("no issuer is named {issuer_name:?}"),
            None => format!("no token is named {name:?}"),
        };
        return Err(ApiError::new(ErrorCode::NotFound, message).with_hint("run `weir token list`"));
    }
    // A leaked token must not wait for a full or read-only directory either.
    if let Err(error) = hashes
        .iter()
        .try_for_each(|&hash| record_revoked_token(&cluster, hash))
    {
        context.print_notice(&format!(
            "Repeat this revocation after a restore or rebuild: {error}"
        ));
    }
    let hubs = cluster.list_members(&view.membership);
    let unapplied_names = publish_changes(&cluster, &hubs, &changes, context)?;
    // A hub that is full, hung or recovering may have the revocation only in memory, and lose it in a restart.
    let results = map_hubs(&hubs, |hub| {
        let is_stored = !unapplied_names.contains(&hub.name)
            && connect_as_admin(&cluster, hub)
                .and_then(|client| client.get_status())
                .is_ok_and(|status| {
                    !matches!(
                        status.node.state,
                        NodeState::DiskFull | NodeState::Recovering
                    )
                })
            && has_stored_changes(&cluster, hub, &changes);
        (!is_stored).then(|| hub.name.clone())
    });
    let mut pending_hubs = Vec::from_iter(results.into_iter().flatten());
    // A draining hub that is cut off may not know of its removal, and then still answers clients.
    let mut draining_hubs =
        keep_known_addresses(view.membership.list_peers().collect(), cluster.get_hubs());
    draining_hubs.retain(|hub| view.membership.is_draining(&hub.name));
    pending_hubs.extend(list_hubs_without_changes(
        &cluster,
        &draining_hubs,
        &changes,
    ));
    pending_hubs.extend(list_running_removed_hubs(&cluster, &view.membership));
    // A leaked token must not wait for absent hubs, so this check comes after the revocation.
    view.check_complete().map_err(|error| {
        error.with_context(format!(
            "revoked the known tokens named {name:?}, but there may be a newer one"
        ))
    })?;
    report_pending_hubs(&pending_hubs, context);
    let document =
        json!({ "name": name, "state": TokenState::Revoked, "pending_hubs": pending_hubs });
    context.print_result(&document, || format!("Revoked {}", escape_text(name)))
}

pub(super) fn report_pending_hubs(names: &[String], context: &CommandContext) {
    if !names.is_empty() {
        context.print_notice(&format!(
            "These hubs apply the change when they catch up: {}",
            names.join(", ")
        ));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lifetime_needs_a_unit_and_a_fixed_positive_length() {
        assert_eq!(
            parse_lifetime("1d 90m"),
            Ok(Duration::from_secs(86_400 + 5400))
        );
        for text in ["30", "-1h", "0s", "1y", ""] {
            assert!(parse_lifetime(text).is_err(), "{text}");
        }
    }
}
