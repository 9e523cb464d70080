//! `log`, `leaves`, `files`, `cat` and `deferred`: queries that the local store or one hub answers.

use std::fmt::Write as _;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;

use serde_json::{Map, json};
use weir_api::{
    ApiResult, DeferredQuery, DeferredRecord, ErrorCode, FileRecord, HeadRecord, HeadsQuery,
    LogPage, LogQuery, ManifestRecord, Revision,
};
use weir_format::{escape_path, unescape_path};

use super::listing::Listing;
use super::revision::resolve_revision;
use crate::arguments::{
    CatArguments, DeferredArguments, FilesArguments, LeavesArguments, LogArguments,
};
use crate::context::Context;
use crate::json_content::JsonContent;
use crate::leaf::Session;
use crate::output::{format_count, format_variant, to_json_object};
use crate::terminal::escape_text;

/// Runs `log`.
pub fn run_log(arguments: &LogArguments, session: &Session, context: &Context) -> ApiResult<()> {
    let queries = session.open_queries(&arguments.hub, context)?;
    let revision = match &arguments.revision {
        Some(text) => Some(resolve_revision(text, &*queries, session, context)?),
        None if arguments.all => None,
        None => session.get_current_id(context)?.map(|id| Revision {
            id,
            head_count: None,
        }),
    };
    let paths = session.to_tree_paths(arguments.path.as_slice(), context)?;
    let query = LogQuery {
        start: revision.as_ref().map(|revision| revision.id),
        path: paths.first().map(|path| escape_path(path).into_owned()),
    };
    let has_no_history = revision.is_none() && !arguments.all;
    let extra_fields = revision.as_ref().map(to_json_object).unwrap_or_default();
    let mut is_empty = arguments.page.cursor.is_none();
    Listing {
        field: "manifests",
        extra_fields,
        format_record: &format_manifest,
    }
    .print(&arguments.page, context, |page| match has_no_history {
        true => Ok(LogPage {
            manifests: Vec::new(),
            next_cursor: None,
        }),
        false => {
            let page = queries.list_manifests(&query, page)?;
            is_empty &= page.manifests.is_empty();
            if is_empty && page.next_cursor.is_none() {
                session.refuse_patterns(&paths)?;
            }
            Ok(page)
        }
    })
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

/// Runs `leaves`.
pub fn run_leaves(
    arguments: &LeavesArguments,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let queries = session.open_queries(&arguments.hub, context)?;
    let query = HeadsQuery {
        branch: arguments.branch.clone(),
        open: arguments.open,
    };
    let format_record = &|head: &HeadRecord| {
        format!(
            "{}  {}{}\n",
            head.id,
            escape_text(&head.branch),
            if head.closed { "  (closed)" } else { "" }
        )
    };
    let listing = Listing {
        field: "leaves",
        extra_fields: Map::new(),
        format_record,
    };
    listing.print(&arguments.page, context, |page| {
        queries.list_heads(&query, page)
    })
}

/// Runs `files`.
pub fn run_files(
    arguments: &FilesArguments,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let queries = session.open_queries(&arguments.hub, context)?;
    let revision = resolve_revision(&arguments.revision, &*queries, session, context)?;
    let format_record = &|file: &FileRecord| {
        let mode = format_variant(file.mode);
        format!("{}  {mode:10}  {}\n", file.id, escape_text(&file.path))
    };
    let listing = Listing {
        field: "files",
        extra_fields: to_json_object(&revision),
        format_record,
    };
    listing.print(&arguments.page, context, |page| {
        queries.list_files(revision.id, page)
    })
}

/// Runs `cat`. PATH is taken literally first, and then in the escaped form that `files` prints.
pub fn run_cat(arguments: &CatArguments, session: &Session, context: &Context) -> ApiResult<()> {
    let queries = session.open_queries(&arguments.hub, context)?;
    let revision = resolve_revision(&arguments.revision, &*queries, session, context)?;
    let path = arguments.path.as_bytes();
    let path = path.strip_prefix(b"./").unwrap_or(path);
    let write_file = |output: &mut dyn Write| match (
        queries.write_file(revision.id, path, output),
        str::from_utf8(path),
    ) {
        (Err(error), Ok(text)) if error.code == ErrorCode::NotFound && text.starts_with('"') => {
            queries.write_file(revision.id, &unescape_path(text), output)
        }
        (Err(error), _)
            if error.code == ErrorCode::NotFound
                && context.environment.working_directory != session.tree_root =>
        {
            Err(error.with_hint(
                "the PATH of `cat` starts at the root of the tree, as `weir files` prints it",
            ))
        }
        (result, _) => result,
    };
    if !context.json {
        return write_file(&mut context.get_stdout());
    }
    let mut content = JsonContent::default();
    let result = write_file(&mut content);
    let mut document = to_json_object(&revision);
    document.insert("path".to_owned(), json!(escape_path(path)));
    content.insert_into(result, "content", &mut document)?;
    context.print_result(&document, String::new)
}

/// Runs `deferred`.
pub fn run_deferred(
    arguments: &DeferredArguments,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let queries = session.open_queries(&arguments.hub, context)?;
    let query = DeferredQuery {
        id: arguments.id.clone(),
    };
    let listing = Listing {
        field: "deferred",
        extra_fields: Map::new(),
        format_record: &format_deferred,
    };
    listing.print(&arguments.page, context, |page| {
        queries.list_deferred(&query, page)
    })
}

fn format_deferred(deferred: &DeferredRecord) -> String {
    let mut text = format!(
        "{}  pushed by {}, {} s ago, {}\n",
        deferred.id,
        escape_text(deferred.pushed_by.as_deref().unwrap_or("an unknown sender")),
        deferred.age_seconds,
        format_count(deferred.attempt_count, "request"),
    );
    for missing in &deferred.missing {
        let path = missing
            .path
            .as_deref()
            .map(|path| format!("  {}", escape_text(path)))
            .unwrap_or_default();
        let _ = writeln!(text, "  missing {} {}{path}", missing.kind, missing.id);
    }
    text
}
