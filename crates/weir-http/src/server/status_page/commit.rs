//! The page of one commit, with its message and its diff.

use std::io::Cursor;

use axum::extract::{Path, State};
use maud::{Markup, html};
use weir_format::Id;
use weir_lib::text::escape_text;
use weir_lib::{ApiResult, Diff, DiffFormat, LocalQueries, ManifestRecord};

use super::tasks::render_checks;
use super::{HTML_CONTENT_TYPE, TIME_FORMAT, render_document, render_link, render_text};
use crate::server::context::ServerContext;
use crate::server::request::{NoParameters, Parameters};
use crate::server::response::{HttpResult, create_response};

const MAX_PATCH_BYTES: usize = 512 << 10;

/// `GET /commits/{id}`
pub(crate) async fn get_commit_page(
    State(context): State<ServerContext>,
    Path(id): Path<String>,
    _: Parameters<NoParameters>,
) -> HttpResult {
    let id = id.parse()?;
    let page = context.run_long_query(move |queries| render_page(queries, id));
    Ok(create_response(
        HTML_CONTENT_TYPE,
        page.await?.into_string(),
    ))
}

fn render_page(queries: &LocalQueries, id: Id) -> ApiResult<Markup> {
    let source = queries.history();
    let manifest = queries.describe_manifest(id)?;
    let parent = source.find_first_parent(source.read_manifest(id)?.header())?;
    let body = html! {
        p { a href="/" { "Status" } " · " a href={ "/tasks/" (id) } { "All unlanded work up to this commit" } }
        h1 { (render_text(&manifest.message)) }
        (render_header(&manifest))
        div #message.text { @for line in manifest.message.lines() { (render_line(line, None)) } }
        (render_checks(queries, id))
        (render_diff(queries, parent, id, &format!("weir show {id:.12}"))?)
    };
    Ok(render_document(&format!("{id:.12}"), None, body))
}

/// Shows the changes from `parent` to `id`, or their start and the `command` that prints all.
pub(super) fn render_diff(
    queries: &LocalQueries,
    parent: Option<Id>,
    id: Id,
    command: &str,
) -> ApiResult<Markup> {
    let source = queries.history();
    let diff = Diff {
        changes: source.diff(parent, Some(id))?,
        source,
    };
    let mut buffer = vec![0; MAX_PATCH_BYTES];
    let mut output = Cursor::new(&mut buffer[..]);
    let result = diff.write_text(DiffFormat::Patch, &mut output);
    let patch_length = output.position() as usize;
    let is_truncated = result.is_err() && patch_length == MAX_PATCH_BYTES;
    if !is_truncated {
        result?;
    }
    Ok(html! {
        h2 {
            "Changed files: " (diff.changes.len())
            @if let Some(parent) = parent { span.muted { ", since " (render_link(parent)) } }
        }
        (render_patch(&String::from_utf8_lossy(&buffer[..patch_length])))
        @if is_truncated {
            p.bad { "The diff is cut off. " code { (command) } " prints all of it." }
        }
    })
}

pub(super) fn render_header(manifest: &ManifestRecord) -> Markup {
    html! {
        table.fields {
            tr { th { "Manifest" } td { code { (manifest.id) } } }
            @for &parent in &manifest.parents { tr { th { "Parent" } td { (render_link(parent)) } } }
            tr { th { "Branch" } td.wide { (render_text(&manifest.branch)) } }
            tr { th { "Author" } td.wide { (render_text(&manifest.author)) } }
            @if let Some(name) = &manifest.pushed_by { tr { th { "Token" } td.wide { (render_text(name)) } } }
            tr { th { "Time (UTC)" } td { (manifest.time.strftime(TIME_FORMAT)) } }
        }
    }
}

fn render_patch(patch: &str) -> Markup {
    let mut is_in_hunk = false;
    let mut classify_line = |line: &str| {
        is_in_hunk = line.starts_with("@@") || (is_in_hunk && !line.starts_with("diff "));
        match line.as_bytes().first() {
            _ if line.starts_with("diff ") => Some("file"),
            Some(b'+') if is_in_hunk => Some("good"),
            Some(b'-') if is_in_hunk => Some("bad"),
            Some(b' ') => None,
            _ => Some("muted"),
        }
    };
    html! { div #diff.text { @for line in patch.lines() { (render_line(line, classify_line(line))) } } }
}

/// Shows control characters as escapes, so that a reviewer sees them.
pub(super) fn render_line(line: &str, class: Option<&str>) -> Markup {
    html! { div class=[class] { (escape_text(&line.replace('\t', "    "))) } }
}
