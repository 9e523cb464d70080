//! `git import` and `git export`.

use std::fmt::Write;
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};

use clap::{Args, Subcommand};
use serde_json::{Map, Value, json};
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_git::{Bridge, GitError, ImportOptions, Warning};
use weir_history::HistoryError;

use crate::context::Context;
use crate::json_content::JsonContent;
use crate::leaf::Session;
use crate::output::{format_count, format_variant, to_json_object};
use crate::progress::Progress;
use crate::terminal::escape_text;

const STREAM_BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Subcommand)]
pub enum GitCommand {
    /// Import a git repository or a fast-import stream; commits that are already here are skipped
    Import(ImportArguments),
    /// Write a fast-import stream to stdout, or export into a git repository
    Export(ExportArguments),
}

#[derive(Clone, Debug, Args)]
pub struct ImportArguments {
    /// A git repository, a file with a fast-import stream, or `-` for a stream on stdin
    #[arg(value_name = "GIT_DIR")]
    source: PathBuf,
    /// Import the git branch NAME as `main`
    #[arg(long, value_name = "NAME")]
    main_branch: Option<String>,
    /// Wait until the import is acknowledged
    #[arg(long)]
    push: bool,
}

#[derive(Clone, Debug, Args)]
pub struct ExportArguments {
    /// The git repository to update or create. Unlike a stream, it keeps signatures
    #[arg(value_name = "GIT_DIR")]
    destination: Option<PathBuf>,
    /// Export only this branch; may be repeated
    #[arg(long = "branch", value_name = "NAME")]
    branches: Vec<String>,
}

/// Runs `command` on the leaf of `session`, and prints its result through `context`.
pub fn run_command(command: GitCommand, session: &Session, context: &Context) -> ApiResult<()> {
    let progress = Progress::start(context, "Converting commits");
    let report_progress = |commit_count| {
        progress.update(commit_count, 0);
        session
            .leaf
            .check_caller(context)
            .map_err(|error| HistoryError::Storage(error.into()))
    };
    let (store, history) = (session.leaf.node.store(), session.leaf.queries.history());
    let bridge = Bridge {
        store,
        history,
        report_progress: &report_progress,
    };
    let (document, text, warnings) = match command {
        GitCommand::Import(arguments) => run_import(arguments, bridge, session, context)?,
        GitCommand::Export(arguments) => run_export(&arguments, bridge, context)?,
    };
    drop(progress);
    for Warning {
        kind,
        name,
        message,
    } in warnings.iter().filter(|_| !context.json)
    {
        let kind = format_variant(kind);
        context.print_notice(&escape_text(&format!("warning: {kind} {name}: {message}")));
    }
    context.print_result(&document, || text)
}

/// A command's JSON document, its text, and the warnings that the document includes.
type Outcome = (Map<String, Value>, String, Vec<Warning>);

fn run_import(
    arguments: ImportArguments,
    bridge: Bridge<'_>,
    session: &Session,
    context: &Context,
) -> ApiResult<Outcome> {
    let options = ImportOptions {
        main_branch: arguments.main_branch,
    };
    let path = context.resolve_path(&arguments.source);
    refuse_url(
        &arguments.source,
        "run `git clone --bare URL DIR`, and import DIR",
    )?;
    let result = if arguments.source != Path::new("-") && path.is_dir() {
        bridge.import_repository(&path, &options, &session.sink)
    } else {
        let mut input =
            BufReader::with_capacity(STREAM_BUFFER_BYTES, context.open_input(&arguments.source)?);
        bridge.import_stream(&mut input, &options, &session.sink)
    };
    let report = result.map_err(convert_error)?;

    let mut document = to_json_object(&report);
    let mut text = format!(
        "imported {}; {} already here\n",
        format_count(report.imported_count, "commit"),
        report.existing_count
    );
    for branch in &report.branches {
        let _ = writeln!(text, "{:.12} {}", branch.id, escape_text(&branch.branch));
    }
    if arguments.push {
        let hub_names = session.leaf.push(context)?;
        let _ = writeln!(text, "acknowledged by {}", hub_names.join(", "));
        document.insert("acknowledged_by".to_owned(), json!(hub_names));
    }
    Ok((document, text, report.warnings))
}

fn run_export(
    arguments: &ExportArguments,
    bridge: Bridge<'_>,
    context: &Context,
) -> ApiResult<Outcome> {
    let branches = &arguments.branches;
    if let Some(destination) = &arguments.destination {
        refuse_url(
            destination,
            "export to a directory, and run `git push` there",
        )?;
        let path = context.resolve_path(destination);
        let report = bridge
            .export_repository(branches, &path)
            .map_err(|error| convert_error(error).with_context(path.display()))?;
        let text = format!(
            "exported {} and {}",
            format_count(report.commit_count, "commit"),
            format_count(report.refs.len(), "ref")
        );
        return Ok((to_json_object(&report), text, report.warnings));
    }
    if !context.json {
        let mut output = BufWriter::with_capacity(STREAM_BUFFER_BYTES, context.get_stdout());
        let report = bridge
            .export_stream(branches, &mut output)
            .map_err(convert_error)?;
        return Ok((Map::new(), String::new(), report.warnings));
    }
    let (mut content, mut document) = (JsonContent::default(), Map::new());
    let result = bridge
        .export_stream(branches, &mut content)
        .map(|report| document = to_json_object(&report));
    content.insert_into(result.map_err(convert_error), "stream", &mut document)?;
    Ok((document, String::new(), Vec::new()))
}

/// An export would otherwise create a directory named after the URL.
fn refuse_url(argument: &Path, hint: &str) -> ApiResult<()> {
    let text = argument.to_string_lossy();
    if text.contains("://") || (text.starts_with("git@") && text.contains(':')) {
        return Err(ApiError::new(
            ErrorCode::InvalidInput,
            format!("{text} is a URL, not a local path"),
        )
        .with_hint(hint));
    }
    Ok(())
}

fn convert_error(error: GitError) -> ApiError {
    let invalid_input = ApiError::new(ErrorCode::InvalidInput, error.to_string());
    match error {
        GitError::Stream { line_number, .. } => {
            invalid_input.with_detail("line", line_number).with_hint(
                "no commit was imported; run the import again with a whole, corrected stream",
            )
        }
        GitError::Commit { .. } => {
            invalid_input.with_hint("no commit was imported; rewrite that commit in git first")
        }
        GitError::Process { .. } => invalid_input,
        GitError::Interrupted(message) => {
            ApiError::new(ErrorCode::Unavailable, message).with_hint("run the same command again")
        }
        GitError::UnknownBranch(_) => ApiError {
            code: ErrorCode::NotFound,
            ..invalid_input
        },
        GitError::History(error) => error.into(),
    }
}
