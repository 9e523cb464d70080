//! `git import` and `git export`.

use std::fmt::Write;
use std::path::PathBuf;

use clap::{Args, Subcommand};
use serde::Serialize;
use weir_console::context::CommandContext;
use weir_console::output::format_variant;
use weir_git::{ImportOptions, ImportReport, Warning};
use weir_lib::operations::git::{
    ExportStreamRequest, FinishImportRequest, export_repository, import_history,
};
use weir_lib::operations::imported_tags::encode_tags;
use weir_lib::operations::push::PushResult;
use weir_lib::operations::store::StoreRequest;
use weir_lib::operations::worktree::InitializeGitRequest;
use weir_lib::text::{escape_text, format_count};
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_protocol::{BranchRequest, split_tag_requests};

use super::git_serve::{ServeArguments, run_serve};
use super::push::format_landings;
use crate::client::LeafClient;

/// The most branches in one request to the daemon.
const MAX_REQUEST_BRANCH_COUNT: usize = 4096;

#[derive(Debug, Subcommand)]
pub(crate) enum GitCommand {
    /// Import a git repository or a fast-import stream; commits that are already here are skipped
    Import(ImportArguments),
    /// Write a fast-import stream to stdout, or export into a git repository
    Export(ExportArguments),
    /// Give this working tree a .git that weir keeps current, as `clone` does
    Init,
    /// Serve this leaf to git clients over HTTPS, with weir tokens as passwords
    Serve(ServeArguments),
}

#[derive(Debug, Args)]
pub(crate) struct ImportArguments {
    /// A git repository, a file with a fast-import stream, or `-` for a stream on stdin
    #[arg(value_name = "GIT_DIR")]
    source: PathBuf,
    /// Import the git branch NAME as `main`
    #[arg(long, value_name = "NAME")]
    main_branch: Option<String>,
    /// Store a Git LFS pointer whose object is absent as the file, for good, instead of failing
    #[arg(long)]
    allow_lfs_pointers: bool,
    /// Store the commits that the .git of another repository's working tree has without their real parents
    #[arg(long)]
    allow_abridged_commits: bool,
    /// Import a stream that does not end with `done`, although it may be cut off
    #[arg(long)]
    allow_missing_done: bool,
    /// Import a protected branch that lacks commits which git had on it before; their changes stay in weir
    #[arg(long)]
    allow_divergence: bool,
    /// Wait until the import is acknowledged, and land what it adds to protected branches
    #[arg(long)]
    push: bool,
}

#[derive(Debug, Args)]
pub(crate) struct ExportArguments {
    /// The git repository to update or create, or `-` for a stream, which does not keep signatures
    #[arg(value_name = "GIT_DIR")]
    destination: Option<PathBuf>,
    /// Export only this branch; may be repeated
    #[arg(long = "branch", value_name = "NAME")]
    branches: Vec<String>,
    /// The hash function of a new repository: sha1 or sha256 [default: that of the first commit of `main`]
    #[arg(long, value_name = "NAME", requires = "destination")]
    object_format: Option<weir_git::ObjectFormat>,
}

#[derive(Serialize)]
struct GitImportResult {
    #[serde(flatten)]
    report: ImportReport,
    #[serde(flatten)]
    push: Option<PushResult>,
}

/// Runs `git`.
pub(crate) fn run_git(
    arguments: GitCommand,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    match arguments {
        GitCommand::Import(arguments) => run_import(arguments, client, context),
        GitCommand::Export(arguments) => run_export(arguments, client, context),
        GitCommand::Init => {
            let result = client.run(&InitializeGitRequest {})?;
            weir_gitdir::settings::inherit_from_template(client.get_tree_root())?;
            context.print_output(&result, |result| {
                format!("weir keeps {} current.", result.git_directory.display())
            })
        }
        GitCommand::Serve(arguments) => run_serve(&arguments, context),
    }
}

fn run_import(
    arguments: ImportArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let options = ImportOptions {
        main_branch: arguments.main_branch,
        allow_lfs_pointers: arguments.allow_lfs_pointers,
        allow_abridged_commits: arguments.allow_abridged_commits,
        allow_missing_done: arguments.allow_missing_done,
        allow_divergence: arguments.allow_divergence,
        ..ImportOptions::default()
    };
    client.run(&StoreRequest::Pull)?;
    client.release_leaf();
    let mut report =
        client.use_store(|store| import_history(&arguments.source, &options, store, context))?;
    for request in split_tag_requests(std::mem::take(&mut report.new_tags)) {
        if let BranchRequest::CreateTags(tags) = request {
            client.run(&StoreRequest::QueueTags(encode_tags(&tags)))?;
        }
    }
    let finish_import = |branches, push| client.run(&FinishImportRequest { branches, push });
    for branches in report.branches.chunks(MAX_REQUEST_BRANCH_COUNT) {
        finish_import(branches.to_vec(), false)?;
    }
    let push = arguments
        .push
        .then(|| finish_import(Vec::new(), true))
        .transpose()?;
    let result = GitImportResult { report, push };
    print_warnings(&result.report.warnings, context);
    context.print_output(&result, format_import)
}

fn format_import(result: &GitImportResult) -> String {
    let report = &result.report;
    let mut text = format!(
        "imported {}; {} already here\n",
        format_count(report.imported_count, "commit"),
        report.existing_count
    );
    for branch in &report.branches {
        let _ = writeln!(text, "{:.12} {}", branch.id, escape_text(&branch.branch));
    }
    if !report.tags.is_empty() {
        let remark = if result.push.is_some() {
            ""
        } else {
            "; `weir push` creates the new ones"
        };
        let _ = writeln!(text, "{}{remark}", format_count(report.tags.len(), "tag"));
    }
    if let Some(push) = &result.push {
        let _ = writeln!(text, "acknowledged by {}", push.acknowledged_by.join(", "));
        text += &format_landings(push.landing.as_ref());
    }
    text
}

fn run_export(
    arguments: ExportArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let ExportArguments {
        destination,
        branches,
        object_format,
    } = arguments;
    let destination = destination.filter(|path| path.as_os_str() != "-");
    if destination.is_none() && object_format.is_some() {
        let message = "--object-format needs a repository, and `-` selects a stream";
        return Err(
            ApiError::new(ErrorCode::Usage, message).with_hint("pass GIT_DIR instead of `-`")
        );
    }
    let result = match &destination {
        Some(path) => client
            .use_store(|store| export_repository(path, &branches, object_format, store, context))?
            .into(),
        None => client.run(&ExportStreamRequest {
            branches,
            stream: !context.json,
        })?,
    };
    print_warnings(&result.report.warnings, context);
    context.print_output(&result, |result| {
        if destination.is_none() {
            return String::new();
        }
        format!(
            "exported {} and {}",
            format_count(result.report.commit_count, "commit"),
            format_count(result.report.refs.len(), "ref")
        )
    })
}

/// With `--json`, the warnings are part of the document instead.
fn print_warnings(warnings: &[Warning], context: &CommandContext) {
    if context.json {
        return;
    }
    for Warning {
        kind,
        name,
        message,
    } in warnings
    {
        let kind = format_variant(kind);
        context.print_notice(&escape_text(&format!("warning: {kind} {name}: {message}")));
    }
}
