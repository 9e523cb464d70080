//! `show`.

use std::fmt::Write;

use weir_api::{ApiResult, ErrorCode, ManifestRecord};

use super::diff::{Diff, print_diff};
use super::revision::{CURRENT_REVISION, resolve_revision};
use crate::arguments::ShowArguments;
use crate::context::Context;
use crate::leaf::Session;
use crate::output::to_json_object;
use crate::terminal::escape_text;

/// Runs `show`. A merge is compared with `REV^`, or with its first parent if that is ambiguous.
pub fn run_show(arguments: &ShowArguments, session: &Session, context: &Context) -> ApiResult<()> {
    let queries = &session.leaf.queries;
    let text = arguments.revision.as_deref().unwrap_or(CURRENT_REVISION);
    let manifest =
        queries.describe_manifest(resolve_revision(text, queries, session, context)?.id)?;
    let parent_id = match manifest.parents.first() {
        None => None,
        Some(&first_id) => {
            match resolve_revision(&format!("{}^", manifest.id), queries, session, context) {
                Err(error) if error.code == ErrorCode::AmbiguousRevision => Some(first_id),
                result => Some(result?.id),
            }
        }
    };
    let paths = session.to_tree_paths(&arguments.options.paths, context)?;
    let diff = Diff::between_manifests(parent_id, manifest.id, &paths, session)?;
    let mut document = to_json_object(&manifest);
    document.insert("old_id".to_owned(), serde_json::json!(parent_id));
    if !context.json && !arguments.options.name_only {
        context.print_result(&document, || format_header(&manifest))?;
    }
    print_diff(&diff, &arguments.options, document, session, context)
}

fn format_header(manifest: &ManifestRecord) -> String {
    let ManifestRecord {
        id,
        parents,
        branch,
        author,
        time,
        message,
        ..
    } = manifest;
    let mut text = format!("Manifest: {id}\n");
    for parent in parents {
        let _ = writeln!(text, "Parent:   {parent}");
    }
    let (branch, author) = (escape_text(branch), escape_text(author));
    let _ = writeln!(
        text,
        "Branch:   {branch}\nAuthor:   {author}\nTime:     {time:.0}\n"
    );
    for line in message.lines() {
        let _ = writeln!(text, "    {}", escape_text(&line.replace('\t', "    ")));
    }
    text + "\n"
}
