//! `log`.

use std::io::Write;
use std::path::PathBuf;

use clap::Args;
use serde_json::{Map, Value, json};
use weir_console::context::CommandContext;
use weir_console::output::to_json_object;
use weir_lib::operations::diff::DiffOptions;
use weir_lib::operations::log::LogRequest;
use weir_lib::operations::show::ShowRequest;
use weir_lib::text::escape_text;
use weir_lib::{ApiResult, ManifestRecord, Page, PageRequest, parse_time};

use super::listing::Listing;
use super::options::{HubOption, PageOptions, unescape_argument};
use super::show::format_header;
use crate::client::LeafClient;

/// The most patches that `--json` holds in memory.
const PATCH_PAGE_SIZE: usize = 32;

#[derive(Debug, Args)]
pub(crate) struct LogArguments {
    /// Show this revision and its ancestors; A..B leaves out those of A [default: the checked-out revision]
    #[arg(value_name = "REV")]
    revision: Option<String>,
    /// Show every visible manifest, on all branches
    #[arg(long, conflicts_with = "revision")]
    all: bool,
    /// Follow only the first parent of each merge: on a protected branch, its landings
    #[arg(long, conflicts_with = "all")]
    first_parent: bool,
    /// Show only the manifests whose author contains this text
    #[arg(long, value_name = "TEXT")]
    author: Option<String>,
    /// Show only the manifests whose token has this name, or matches this glob
    #[arg(long, value_name = "NAME")]
    pushed_by: Option<String>,
    /// Show only the manifests of this time or later, such as 2027-01-08 (UTC), 90m or '2 days ago'
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// Show only the manifests whose message matches this extended regular expression
    #[arg(long, value_name = "PATTERN", allow_hyphen_values = true)]
    grep: Option<String>,
    /// Show each manifest as `show` does; a merge has a patch only with --first-parent
    #[arg(long, short)]
    patch: bool,
    #[command(flatten)]
    page: PageOptions,
    #[command(flatten)]
    hub: HubOption,
    /// Show only the manifests that changed this file or directory
    #[arg(value_name = "PATH", last = true)]
    path: Option<PathBuf>,
}

/// Runs `log`.
pub(crate) fn run_log(
    arguments: LogArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let mut revision = arguments.revision.clone();
    // An age must mean the same time on every page.
    let since = arguments
        .since
        .as_deref()
        .map(|text| parse_time(text, jiff::Timestamp::now()))
        .transpose()?;
    let mut is_truncated = false;
    let mut fetch_page = |page: PageRequest| {
        let result = client.run(&LogRequest {
            revision: revision.take(),
            all: arguments.all,
            first_parent: arguments.first_parent,
            author: arguments.author.clone(),
            pushed_by: arguments.pushed_by.clone(),
            since: since.map(|time| time.to_string()),
            grep: arguments.grep.clone(),
            path: arguments.path.as_deref().map(unescape_argument),
            limit: page.limit,
            cursor: page.cursor,
            hub: arguments.hub.hub_name.clone(),
        })?;
        // A branch may move between two pages.
        revision = result
            .revision
            .as_ref()
            .map(|start| match result.excluded_id {
                Some(excluded_id) => format!("{excluded_id}..{}", start.id),
                None => start.id.to_string(),
            });
        let mut fields = result
            .revision
            .as_ref()
            .map(to_json_object)
            .unwrap_or_default();
        if result.truncated {
            is_truncated = true;
            fields.insert("truncated".to_owned(), true.into());
        }
        ApiResult::Ok((result.page, fields))
    };
    let field = "manifests";
    if arguments.patch {
        let listing = Listing {
            field,
            format_record: &|_| String::new(),
        };
        listing.print_with_fields(&arguments.page, context, |mut request| {
            request.limit = request.limit.min(Some(PATCH_PAGE_SIZE));
            let (page, fields) = fetch_page(request)?;
            let records = page
                .manifests
                .iter()
                .map(|manifest| show_patch(manifest, &arguments, client, context));
            Ok((
                PatchPage(records.collect::<ApiResult<_>>()?, page.next_cursor),
                fields,
            ))
        })?;
    } else {
        let listing = Listing {
            field,
            format_record: &format_manifest,
        };
        listing.print_with_fields(&arguments.page, context, fetch_page)?;
    }
    if is_truncated {
        context.print_notice("notice: this list lacks commits outside this leaf's scope; `weir log --hub NAME` lists them, and `weir scope widen --depth N` fetches them");
    }
    Ok(())
}

/// The JSON records of `log --patch`, and the next cursor.
struct PatchPage(Vec<Map<String, Value>>, Option<String>);

impl Page for PatchPage {
    type Record = Map<String, Value>;

    fn into_parts(self) -> (Vec<Self::Record>, Option<String>) {
        (self.0, self.1)
    }
}

/// Returns the JSON record of `manifest` with its changes or, for text, prints both.
fn show_patch(
    manifest: &ManifestRecord,
    arguments: &LogArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<Map<String, Value>> {
    if !context.json {
        context
            .get_output()
            .write_all(format_header(manifest).as_bytes())?;
    }
    let mut record = to_json_object(manifest);
    if manifest.git_pointer || manifest.parents.len() > 1 && !arguments.first_parent {
        return Ok(record);
    }
    let result = client.run(&ShowRequest {
        revision: Some(manifest.id.to_string()),
        options: DiffOptions {
            paths: Vec::from_iter(arguments.path.as_deref().map(unescape_argument)),
            stream: !context.json,
            ..DiffOptions::default()
        },
    })?;
    if !context.json {
        context.get_output().write_all(b"\n")?;
    }
    record.insert("old_id".to_owned(), json!(result.old_id));
    record.extend(to_json_object(&result.diff));
    Ok(record)
}

fn format_manifest(manifest: &ManifestRecord) -> String {
    let ManifestRecord {
        id,
        time,
        branch,
        author,
        message,
        ..
    } = manifest;
    let subject = message.lines().next().unwrap_or_default();
    let line = format!("{id:.12}  {time:.0}  {branch}  {author}  {subject}");
    format!("{}\n", escape_text(&line))
}
