//! `weir token issue`: signing a short-lived token with an issuer's secret, without a hub.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use serde_json::json;
use weir_console::context::CommandContext;
use weir_console::output::escape_local_path;
use weir_lib::secrets::check_secret_path;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::{ClientConfig, get_unix_time};
use weir_protocol::{Access, Issuer, Limits, validate_issued_name};

use super::directory::is_present;
use super::token::{
    LimitArguments, TokenReport, parse_check_name, parse_lifetime, parse_token_name,
};

const DEFAULT_LIFETIME: Duration = Duration::from_hours(24);

#[derive(Debug, Args)]
pub struct IssueArguments {
    /// The file from `token create --issuer --output FILE`
    #[arg(value_name = "FILE")]
    issuer: PathBuf,
    /// The token is called ISSUER/NAME
    #[arg(value_parser = parse_token_name)]
    name: String,
    #[command(flatten)]
    limits: LimitArguments,
    /// Allow clones and queries, but no pushes
    #[arg(long)]
    read_only: bool,
    /// Allow recording the results of this check of the issuer's; may be repeated
    #[arg(long = "check", value_name = "NAME", value_parser = parse_check_name)]
    checks: Vec<String>,
    /// Expire after this time, such as 90m, 12h or 30d [default: 1d, or with the issuer]
    #[arg(long, value_name = "DURATION", value_parser = parse_lifetime)]
    expires_in: Option<Duration>,
    /// Write a client.toml with the token to FILE, instead of printing the secret; refused if a commit could take FILE
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub(super) fn issue_token(arguments: IssueArguments, context: &CommandContext) -> ApiResult<()> {
    validate_issued_name(&arguments.name)?;
    let Limits { branches, paths } = arguments.limits.into_limits()?;
    let issuer_path = context.resolve_path(&arguments.issuer);
    let config = ClientConfig::load(&issuer_path)?;
    let issuer = Issuer::from_secret(&config.token).ok_or_else(|| {
        let message = format!("the token in {} is no issuer", issuer_path.display());
        ApiError::new(ErrorCode::InvalidInput, message)
            .with_hint("create one with `weir token create NAME --issuer --output FILE`")
    })?;
    let (unix_time, issuer_expiry_time) = (
        get_unix_time(),
        issuer.token().expiry_time.unwrap_or(u64::MAX),
    );
    if issuer_expiry_time <= unix_time {
        let message = format!("the issuer {:?} has expired", issuer.token().name);
        return Err(ApiError::new(ErrorCode::Unauthenticated, message));
    }
    let expiry_time = match arguments.expires_in {
        Some(lifetime) => unix_time + lifetime.as_secs(),
        None => issuer_expiry_time.min(unix_time + DEFAULT_LIFETIME.as_secs()),
    };
    let mut token = issuer.build_token(&arguments.name, expiry_time);
    token.checks = arguments.checks;
    if arguments.read_only {
        token.access = Access::Read;
    }
    for (globs, inherited) in [
        (branches, &mut token.limits.branches),
        (paths, &mut token.limits.paths),
    ] {
        if !globs.is_empty() {
            *inherited = globs;
        }
    }
    token.limits = Limits::new(token.limits.branches, token.limits.paths)?;
    let secret = issuer.issue_token(&token).map_err(|error| {
        ApiError::from(error)
            .with_hint("ask for less; `weir token list` shows what the issuer allows")
    })?;
    let mut document = json!(TokenReport::new(&token, false));
    let Some(path) = arguments.output.map(|path| context.resolve_path(&path)) else {
        document["token"] = json!(secret);
        return context.print_result(&document, || secret);
    };
    if is_present(&path)? {
        return Err(ApiError::new(
            ErrorCode::AlreadyExists,
            format!("{} exists", path.display()),
        ));
    }
    check_secret_path(&path)?;
    ClientConfig {
        token: secret,
        ..config
    }
    .save(&path)?;
    document["client_config"] = json!(escape_local_path(&path));
    context.print_result(&document, || format!("Wrote {}", path.display()))
}
