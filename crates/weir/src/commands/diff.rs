//! `diff`.

use std::collections::{BTreeMap, HashMap};
use std::io::{BufWriter, Read, Write};

use bytes::Bytes;
use serde_json::{Map, Value, json};
use weir_api::ApiResult;
use weir_format::limits::MAX_PATCH_FILE_BYTES;
use weir_format::path::is_within;
use weir_format::{FileState, Id, Reference, escape_path};
use weir_history::{Change, quote_path, write_patch};
use weir_worktree::PathChange;

use super::revision::resolve_revision;
use crate::arguments::{DiffArguments, DiffOptions};
use crate::context::Context;
use crate::json_content::JsonContent;
use crate::leaf::Session;
use crate::terminal::escape_text;

/// The changes to print, and where the content that is only in the working tree can be read.
pub struct Diff {
    changes: Vec<Change>,
    uncommitted_paths: HashMap<Reference, Vec<u8>>,
}

impl Diff {
    /// Compares two trees at and below `paths`. Without `old_id`, the old side is empty.
    pub fn between_manifests(
        old_id: Option<Id>,
        new_id: Id,
        paths: &[Vec<u8>],
        session: &Session,
    ) -> ApiResult<Self> {
        Ok(Self::combine(
            session.leaf.queries.history().diff(old_id, Some(new_id))?,
            Vec::new(),
            paths,
        ))
    }

    /// Compares `old_id`, or else the checked-out manifest, with the working tree at and below `paths`.
    fn to_working_tree(
        old_id: Option<Id>,
        paths: &[Vec<u8>],
        session: &Session,
        context: &Context,
    ) -> ApiResult<Self> {
        let (current_id, uncommitted_changes) =
            session.use_tree(context, "Reading files", |tree, tree_context| {
                Ok((
                    tree.get_state(tree_context)?.id,
                    tree.list_changes(tree_context, paths)?,
                ))
            })?;
        let committed_changes = session
            .leaf
            .queries
            .history()
            .diff(old_id.or(current_id), current_id)?;
        Ok(Self::combine(committed_changes, uncommitted_changes, paths))
    }

    fn combine(
        committed_changes: Vec<Change>,
        uncommitted_changes: Vec<Change>,
        paths: &[Vec<u8>],
    ) -> Self {
        let mut changes: BTreeMap<Vec<u8>, Change> = BTreeMap::new();
        for change in committed_changes.iter().chain(&uncommitted_changes) {
            if paths.is_empty() || paths.iter().any(|path| is_within(&change.path, path)) {
                changes
                    .entry(change.path.clone())
                    .or_insert_with(|| change.clone())
                    .new = change.new;
            }
        }
        let uncommitted_paths = uncommitted_changes
            .into_iter()
            .filter_map(|change| Some((change.new?.content, change.path)));
        Diff {
            changes: changes
                .into_values()
                .filter(|change| change.old != change.new)
                .collect(),
            uncommitted_paths: uncommitted_paths.collect(),
        }
    }
}

/// Runs `diff`.
pub fn run_diff(arguments: &DiffArguments, session: &Session, context: &Context) -> ApiResult<()> {
    let paths = session.to_tree_paths(&arguments.options.paths, context)?;
    let resolve = |text: &Option<String>| {
        let revision = text
            .as_ref()
            .map(|text| resolve_revision(text, &session.leaf.queries, session, context));
        revision
            .transpose()
            .map(|revision| revision.map(|revision| revision.id))
    };
    let diff = match (
        resolve(&arguments.old_revision)?,
        resolve(&arguments.new_revision)?,
    ) {
        (old_id, Some(new_id)) => Diff::between_manifests(old_id, new_id, &paths, session)?,
        (old_id, None) => Diff::to_working_tree(old_id, &paths, session, context)?,
    };
    print_diff(&diff, &arguments.options, Map::new(), session, context)
}

/// Prints `diff` as text, or with `--json` as further fields of `document`.
pub fn print_diff(
    diff: &Diff,
    options: &DiffOptions,
    mut document: Map<String, Value>,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    if diff.changes.is_empty() {
        session.refuse_patterns(&session.to_tree_paths(&options.paths, context)?)?;
    }
    if !context.json {
        let mut output = BufWriter::with_capacity(64 << 10, context.get_stdout());
        if options.name_only {
            let mut paths = diff.changes.iter().map(|change| escape_path(&change.path));
            paths.try_for_each(|path| writeln!(output, "{}", escape_text(&path)))?;
        } else {
            write_diff(diff, session, context, &mut output)?;
        }
        return Ok(output.flush()?);
    }
    let files = diff.changes.iter().map(|change| {
        json!({
            "path": escape_path(&change.path),
            "change": PathChange::from(change.clone()).kind.as_str(),
            "mode": change.new.map_or(json!("deleted"), |file| json!(file.mode)),
            "id": change.new.map(|file| file.content.id),
            "old_mode": change.old.map(|file| file.mode),
            "old_id": change.old.map(|file| file.content.id),
        })
    });
    document.insert("files".to_owned(), files.collect());
    if !options.name_only {
        let mut patch = JsonContent::default();
        let result = write_diff(diff, session, context, &mut patch);
        patch.insert_into(result, "diff", &mut document)?;
    }
    context.print_result(&document, String::new)
}

fn write_diff(
    diff: &Diff,
    session: &Session,
    context: &Context,
    output: &mut dyn Write,
) -> ApiResult<()> {
    for change in &diff.changes {
        let mut contents = HashMap::new();
        if change.old.map(|file| file.content) != change.new.map(|file| file.content) {
            for file in change.old.iter().chain(&change.new) {
                contents.insert(
                    file.content,
                    read_content(file.content, diff, session, context)?,
                );
            }
        }
        if contents.values().all(Option::is_some) {
            let get_content = |file: FileState| match contents.get(&file.content) {
                Some(Some(content)) => Ok(content.clone()),
                // A file became a symlink with the same bytes, or the reverse.
                _ => session.leaf.queries.history().read_blob(file.content.id),
            };
            write_patch(change, &get_content, output)?;
        } else {
            // `git apply` refuses this form instead of skipping the file.
            let [old_name, new_name] =
                [b"a/", b"b/"].map(|prefix| quote_path(&[prefix, &change.path[..]].concat()));
            writeln!(
                output,
                "diff --git {old_name} {new_name}\nindex 0000000..1111111"
            )?;
            writeln!(output, "Binary files {old_name} and {new_name} differ")?;
            let path = escape_path(&change.path);
            context.print_notice(&format!(
                "notice: {} is too large for a patch",
                escape_text(&path)
            ));
        }
    }
    Ok(())
}

/// Returns `None` for content of more than [`MAX_PATCH_FILE_BYTES`].
fn read_content(
    content: Reference,
    diff: &Diff,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<Bytes>> {
    let Some(path) = diff.uncommitted_paths.get(&content) else {
        return Ok(session
            .leaf
            .queries
            .history()
            .read_content(content, MAX_PATCH_FILE_BYTES)?);
    };
    let mut bytes = Vec::new();
    let file = session.use_tree(context, "Reading files", |tree, _| tree.open_file(path))?;
    file.take(MAX_PATCH_FILE_BYTES as u64 + 1)
        .read_to_end(&mut bytes)?;
    Ok((bytes.len() <= MAX_PATCH_FILE_BYTES).then(|| bytes.into()))
}
