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
use weir_format::{Id, Reference};
use weir_history::{Change, History};

use super::frame_loss::is_full_id;
use super::merge_base::{find_merge_base, split_range};
use super::{Access, Operation};
use crate::history::revision::resolve_revision;
use crate::{ApiResult, Context, Diff, DiffFormat, DiffResult, DiffSource, LocalPath, Session};

/// What `diff` and `show` print of a difference.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DiffOptions {
    /// The files or directories to compare. Empty means all.
    pub paths: Vec<LocalPath>,
    /// Whether to list the changed files without a patch.
    pub name_only: bool,
    /// Whether to count each file's changed lines, in place of the patch.
    pub stat: bool,
    /// Whether the bytes go to the caller's output stream, instead of into the result.
    pub stream: bool,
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
    /// What to print.
    #[serde(flatten)]
    pub options: DiffOptions,
    /// The device and inode numbers of the file that receives the difference, which is left out of it.
    pub output_file: Option<(u64, u64)>,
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
            if let Some([old, new]) = split_range(text, "...", queries, session, context)? {
                let heads = [resolve(old)?, resolve(new)?];
                return Ok((
                    Some(find_merge_base(heads, session, context)?.id),
                    Some(heads[1]),
                ));
            }
            if let Some([old, new]) = split_range(text, "..", queries, session, context)? {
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

    fn tolerates_lost_frame(&self) -> bool {
        [&self.old_revision, &self.new_revision]
            .iter()
            .all(|revision| revision.as_deref().is_some_and(is_full_id))
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<DiffResult> {
        let mut printer = DiffPrinter::new(&self.options, session, context)?;
        let (old_id, new_id) = self.resolve_sides(session, context)?;
        let current_id = match new_id {
            Some(_) if old_id.is_some() => None,
            Some(_) => session.get_current_id(context)?,
            None => printer.add_uncommitted_changes(self.output_file)?,
        };
        printer.print_diff(old_id.or(current_id), new_id.or(current_id))
    }
}

/// Returns or streams one difference.
pub(super) struct DiffPrinter<'a> {
    options: &'a DiffOptions,
    /// Those of `options`, from the root of the tree.
    paths: Vec<Vec<u8>>,
    uncommitted_changes: Vec<Change>,
    /// Where the content that is only in the working tree can be read.
    uncommitted_paths: HashMap<Reference, Vec<u8>>,
    session: &'a Session<'a>,
    context: &'a Context,
}

impl<'a> DiffPrinter<'a> {
    pub(super) fn new(
        options: &'a DiffOptions,
        session: &'a Session<'a>,
        context: &'a Context,
    ) -> ApiResult<Self> {
        Ok(Self {
            options,
            paths: session.to_tree_paths(&options.paths, context)?,
            uncommitted_changes: Vec::new(),
            uncommitted_paths: HashMap::new(),
            session,
            context,
        })
    }

    /// Adds the working tree's changes to the new side, and returns the checked-out manifest.
    fn add_uncommitted_changes(
        &mut self,
        output_file: Option<(u64, u64)>,
    ) -> ApiResult<Option<Id>> {
        let (current_id, mut changes) =
            self.session.read_tree(self.context, |tree, tree_context| {
                Ok((
                    tree.get_state(tree_context)?.id,
                    tree.list_changes(tree_context, &self.paths)?,
                ))
            })?;
        if let Some(identity) = output_file {
            changes.retain(|change| {
                let path = self.session.tree_root.join(OsStr::from_bytes(&change.path));
                !path
                    .symlink_metadata()
                    .is_ok_and(|metadata| (metadata.dev(), metadata.ino()) == identity)
            });
        }
        self.uncommitted_paths = changes
            .iter()
            .filter_map(|change| Some((change.new?.content, change.path.clone())))
            .collect();
        self.uncommitted_changes = changes;
        Ok(current_id)
    }

    /// `None` is the empty tree.
    pub(super) fn print_diff(
        &self,
        old_id: Option<Id>,
        new_id: Option<Id>,
    ) -> ApiResult<DiffResult> {
        let changes = self.list_changes(old_id, new_id)?;
        if changes.is_empty() {
            self.session.refuse_patterns(&self.paths)?;
        }
        let diff = Diff {
            changes,
            source: self,
        };
        let format = DiffFormat::choose(self.options.name_only, self.options.stat);
        if !self.options.stream {
            return diff.describe(format);
        }
        let mut output = BufWriter::with_capacity(64 << 10, self.context.get_output());
        diff.write_text(format, &mut output)?;
        output.flush()?;
        Ok(DiffResult::default())
    }

    fn list_changes(&self, old_id: Option<Id>, new_id: Option<Id>) -> ApiResult<Vec<Change>> {
        let committed_changes = self.get_history().diff(old_id, new_id)?;
        let mut changes: BTreeMap<&[u8], Change> = BTreeMap::new();
        for change in committed_changes.iter().chain(&self.uncommitted_changes) {
            if self.paths.is_empty() || self.paths.iter().any(|path| is_within(&change.path, path))
            {
                changes
                    .entry(&change.path)
                    .or_insert_with(|| change.clone())
                    .new = change.new;
            }
        }
        Ok(changes
            .into_values()
            .filter(|change| change.old != change.new)
            .collect())
    }
}

impl DiffSource for DiffPrinter<'_> {
    fn get_history(&self) -> &History {
        self.session.leaf.queries.history()
    }

    fn read_file(&self, content: Reference) -> ApiResult<Option<Bytes>> {
        let Some(path) = self.uncommitted_paths.get(&content) else {
            return self.get_history().read_file(content);
        };
        let mut bytes = Vec::new();
        let file = self
            .session
            .read_tree(self.context, |tree, _| tree.open_file(path))?;
        file.take(MAX_PATCH_FILE_BYTES as u64 + 1)
            .read_to_end(&mut bytes)?;
        Ok((bytes.len() <= MAX_PATCH_FILE_BYTES).then(|| bytes.into()))
    }

    fn report_notice(&self, message: &str) {
        self.context.report_notice(message);
    }
}
