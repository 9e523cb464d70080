//! `diff`.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::io::{BufWriter, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_format::limits::MAX_PATCH_FILE_BYTES;
use weir_format::path::is_within;
use weir_format::{FileState, Id, Mode, Reference, escape_path};
use weir_history::{Change, count_changed_lines, quote_path, write_patch};
use weir_worktree::PathChange;

use super::merge_base::{find_merge_base, split_range};
use super::revision::resolve_revision;
use super::{Access, Operation};
use crate::context::Context;
use crate::json_content::JsonContent;
use crate::leaf::Session;
use crate::text::{escape_text, format_count};
use crate::{ApiResult, Encoding, LocalPath};

/// The changes to print, and where the content that is only in the working tree can be read.
pub(super) struct Diff {
    changes: Vec<Change>,
    uncommitted_paths: HashMap<Reference, Vec<u8>>,
}

impl Diff {
    /// Compares two trees at and below `paths`. Without `old_id`, the old side is empty.
    pub(super) fn between_manifests(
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
        output_file: Option<(u64, u64)>,
        session: &Session,
        context: &Context,
    ) -> ApiResult<Self> {
        let (current_id, mut uncommitted_changes) =
            session.use_tree(context, "Reading files", |tree, tree_context| {
                Ok((
                    tree.get_state(tree_context)?.id,
                    tree.list_changes(tree_context, paths)?,
                ))
            })?;
        if let Some(identity) = output_file {
            uncommitted_changes.retain(|change| {
                let path = session.tree_root.join(OsStr::from_bytes(&change.path));
                !path
                    .symlink_metadata()
                    .is_ok_and(|metadata| (metadata.dev(), metadata.ino()) == identity)
            });
        }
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

/// Compares two revisions, or one with the working tree.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiffRequest {
    /// The old side, or else the checked-out revision. Alone, `A..B` gives both sides, and `A...B` compares their merge
    /// base with `B`.
    pub old_revision: Option<String>,
    /// The new side, or else the working tree.
    pub new_revision: Option<String>,
    /// The files or directories to compare. Empty means all.
    #[serde(default)]
    pub paths: Vec<LocalPath>,
    /// Whether to list the changed files without a patch.
    #[serde(default)]
    pub name_only: bool,
    /// Whether to count each file's changed lines, in place of the patch.
    #[serde(default)]
    pub stat: bool,
    /// Whether the bytes go to the caller's output stream, instead of into the result.
    #[serde(default)]
    pub stream: bool,
    /// The device and inode numbers of the file that receives the difference, which is left out of it.
    pub output_file: Option<(u64, u64)>,
}

/// A difference. It has no field if it was streamed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiffResult {
    /// The changed files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub files: Option<Vec<FileChangeRecord>>,
    /// The encoding of `diff`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encoding: Option<Encoding>,
    /// A patch that `git apply` accepts, or the table of `stat`, unless `name_only` was set.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub diff: Option<String>,
}

/// One file of a difference.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileChangeRecord {
    /// The path from the root of the tree.
    pub path: String,
    /// `added`, `modified` or `deleted`.
    pub change: String,
    /// The mode on the new side.
    pub mode: NewMode,
    /// The content on the new side.
    pub id: Option<Id>,
    /// The mode on the old side.
    pub old_mode: Option<Mode>,
    /// The content on the old side.
    pub old_id: Option<Id>,
}

/// The mode of a changed file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NewMode {
    /// The file does not exist.
    Deleted,
    /// The file exists.
    #[serde(untagged)]
    Present(Mode),
}

impl DiffRequest {
    fn resolve_sides(
        &self,
        session: &Session,
        context: &Context,
    ) -> ApiResult<(Option<Id>, Option<Id>)> {
        let queries = &session.leaf.queries;
        let resolve = |text| ApiResult::Ok(resolve_revision(text, queries, session, context)?.id);
        if let (Some(text), None) = (&self.old_revision, &self.new_revision) {
            if let Some([old, new]) = split_range(text, "...", queries)? {
                let heads = [resolve(old)?, resolve(new)?];
                return Ok((
                    Some(find_merge_base(heads, session, context)?.id),
                    Some(heads[1]),
                ));
            }
            if let Some([old, new]) = split_range(text, "..", queries)? {
                return Ok((Some(resolve(old)?), Some(resolve(new)?)));
            }
        }
        Ok((
            self.old_revision.as_deref().map(resolve).transpose()?,
            self.new_revision.as_deref().map(resolve).transpose()?,
        ))
    }
}

impl Operation for DiffRequest {
    const NAME: &str = "diff";
    type Output = DiffResult;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<DiffResult> {
        let paths = session.to_tree_paths(&self.paths, context)?;
        let diff = match self.resolve_sides(session, context)? {
            (None, Some(new_id)) => {
                Diff::between_manifests(session.get_current_id(context)?, new_id, &paths, session)?
            }
            (old_id, Some(new_id)) => Diff::between_manifests(old_id, new_id, &paths, session)?,
            (old_id, None) => {
                Diff::to_working_tree(old_id, &paths, self.output_file, session, context)?
            }
        };
        describe_diff(
            &diff,
            &paths,
            DiffFormat::choose(self.name_only, self.stat),
            self.stream,
            session,
            context,
        )
    }
}

/// What describes each changed file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DiffFormat {
    Patch,
    Names,
    Statistics,
}

impl DiffFormat {
    pub(super) fn choose(name_only: bool, stat: bool) -> Self {
        if name_only {
            Self::Names
        } else if stat {
            Self::Statistics
        } else {
            Self::Patch
        }
    }
}

/// Returns or streams `diff`, which was limited to `paths`.
pub(super) fn describe_diff(
    diff: &Diff,
    paths: &[Vec<u8>],
    format: DiffFormat,
    stream: bool,
    session: &Session,
    context: &Context,
) -> ApiResult<DiffResult> {
    if diff.changes.is_empty() {
        session.refuse_patterns(paths)?;
    }
    let name_only = format == DiffFormat::Names;
    let write_text = if format == DiffFormat::Statistics {
        write_statistics
    } else {
        write_diff
    };
    let mut result = DiffResult::default();
    if stream {
        let mut output = BufWriter::with_capacity(64 << 10, context.get_output());
        if name_only {
            for change in &diff.changes {
                writeln!(output, "{}", escape_text(&escape_path(&change.path)))?;
            }
        } else {
            write_text(diff, session, context, &mut output)?;
        }
        output.flush()?;
        return Ok(result);
    }
    let files = diff.changes.iter().map(|change| FileChangeRecord {
        path: escape_path(&change.path).into_owned(),
        change: PathChange::from(change.clone()).kind.as_str().to_owned(),
        mode: change
            .new
            .map_or(NewMode::Deleted, |file| NewMode::Present(file.mode)),
        id: change.new.map(|file| file.content.id),
        old_mode: change.old.map(|file| file.mode),
        old_id: change.old.map(|file| file.content.id),
    });
    result.files = Some(files.collect());
    if !name_only {
        let ((), encoding, patch) =
            JsonContent::collect(|output| write_text(diff, session, context, output))?;
        result.encoding = Some(encoding);
        result.diff = Some(patch);
    }
    Ok(result)
}

/// Writes the table of `git diff --stat`.
fn write_statistics(
    diff: &Diff,
    session: &Session,
    context: &Context,
    output: &mut dyn Write,
) -> ApiResult<()> {
    const MAX_GRAPH_WIDTH: usize = 40;
    let read_file = |file: Option<FileState>| match file {
        Some(file) => read_content(file.content, diff, session, context),
        None => Ok(Some(Bytes::new())),
    };
    let mut rows = Vec::new();
    for change in &diff.changes {
        let contents = read_file(change.old)?.zip(read_file(change.new)?);
        let counts = contents.and_then(|(old, new)| count_changed_lines(&old, &new));
        rows.push((escape_text(&escape_path(&change.path)).to_string(), counts));
    }
    let Some(path_width) = rows.iter().map(|(path, _)| path.chars().count()).max() else {
        return Ok(());
    };
    let all_counts = rows.iter().filter_map(|(_, counts)| *counts);
    let max_count = all_counts
        .clone()
        .map(|[added, removed]| added + removed)
        .max()
        .unwrap_or(0);
    let count_width = max_count.to_string().len();
    let scale = |count: usize| (count * MAX_GRAPH_WIDTH).div_ceil(max_count.max(MAX_GRAPH_WIDTH));
    for (path, counts) in &rows {
        let description = match *counts {
            Some([added, removed]) => format!(
                "{:count_width$} {}{}",
                added + removed,
                "+".repeat(scale(added)),
                "-".repeat(scale(removed))
            ),
            None => "Bin".to_owned(),
        };
        writeln!(output, " {path:path_width$} | {}", description.trim_end())?;
    }
    write!(output, " {} changed", format_count(rows.len(), "file"))?;
    for (index, noun, sign) in [(0, "insertion", '+'), (1, "deletion", '-')] {
        let total: usize = all_counts.clone().map(|counts| counts[index]).sum();
        if total > 0 {
            write!(output, ", {}({sign})", format_count(total, noun))?;
        }
    }
    Ok(writeln!(output)?)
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
            context.report_notice(&format!("{} is too large for a patch", escape_text(&path)));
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
