//! A list of changed files as a patch, a table or records.

use std::collections::HashMap;
use std::io::Write;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_format::limits::MAX_PATCH_FILE_BYTES;
use weir_format::{FileState, Id, Mode, Reference, escape_path};
use weir_history::{Change, History, count_changed_lines, quote_path, write_patch};
use weir_worktree::PathChange;

use crate::json_content::JsonContent;
use crate::text::{escape_text, format_count};
use crate::{ApiResult, Encoding};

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

/// What describes each changed file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DiffFormat {
    /// A patch that `git apply` accepts.
    Patch,
    /// Its path.
    Names,
    /// Its counts of changed lines.
    Statistics,
}

impl DiffFormat {
    /// Returns the format that the options of `diff` select.
    pub fn choose(name_only: bool, stat: bool) -> Self {
        if name_only {
            Self::Names
        } else if stat {
            Self::Statistics
        } else {
            Self::Patch
        }
    }
}

/// Where the content of a [`Diff`] is.
pub trait DiffSource {
    /// Returns the stored artifacts.
    fn get_history(&self) -> &History;

    /// Returns `content`, unless it has more than [`MAX_PATCH_FILE_BYTES`].
    fn read_file(&self, content: Reference) -> ApiResult<Option<Bytes>> {
        Ok(self
            .get_history()
            .read_content(content, MAX_PATCH_FILE_BYTES)?)
    }

    /// Tells the reader about a file that a patch leaves out.
    fn report_notice(&self, _message: &str) {}
}

impl DiffSource for History {
    fn get_history(&self) -> &History {
        self
    }
}

/// Changed files, with access to their content.
pub struct Diff<'a> {
    /// In order of path.
    pub changes: Vec<Change>,
    /// The content of both sides.
    pub source: &'a dyn DiffSource,
}

impl Diff<'_> {
    /// Returns the JSON form.
    pub fn describe(&self, format: DiffFormat) -> ApiResult<DiffResult> {
        let files = self.changes.iter().map(|change| FileChangeRecord {
            path: escape_path(&change.path).into_owned(),
            change: PathChange::from(change.clone()).kind.as_str().to_owned(),
            mode: change
                .new
                .map_or(NewMode::Deleted, |file| NewMode::Present(file.mode)),
            id: change.new.map(|file| file.content.id),
            old_mode: change.old.map(|file| file.mode),
            old_id: change.old.map(|file| file.content.id),
        });

        let mut result = DiffResult {
            files: Some(files.collect()),
            ..DiffResult::default()
        };
        if format != DiffFormat::Names {
            let ((), encoding, text) =
                JsonContent::collect(|output| self.write_text(format, output))?;
            result.encoding = Some(encoding);
            result.diff = Some(text);
        }
        Ok(result)
    }

    /// Writes the text form.
    pub fn write_text(&self, format: DiffFormat, output: &mut dyn Write) -> ApiResult<()> {
        match format {
            DiffFormat::Patch => self.write_patches(output),
            DiffFormat::Statistics => self.write_statistics(output),
            DiffFormat::Names => {
                for change in &self.changes {
                    writeln!(output, "{}", escape_text(&escape_path(&change.path)))?;
                }
                Ok(())
            }
        }
    }

    /// Writes the table of `git diff --stat`.
    fn write_statistics(&self, output: &mut dyn Write) -> ApiResult<()> {
        const MAX_GRAPH_WIDTH: usize = 40;
        let read_file = |file: Option<FileState>| match file {
            Some(file) => self.source.read_file(file.content),
            None => Ok(Some(Bytes::new())),
        };
        let mut rows = Vec::new();
        for change in &self.changes {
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
        let scale =
            |count: usize| (count * MAX_GRAPH_WIDTH).div_ceil(max_count.max(MAX_GRAPH_WIDTH));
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

    fn write_patches(&self, output: &mut dyn Write) -> ApiResult<()> {
        for change in &self.changes {
            let mut contents = HashMap::new();
            if change.old.map(|file| file.content) != change.new.map(|file| file.content) {
                for file in change.old.iter().chain(&change.new) {
                    contents.insert(file.content, self.source.read_file(file.content)?);
                }
            }
            if contents.values().all(Option::is_some) {
                let get_content = |file: FileState| match contents.get(&file.content) {
                    Some(Some(content)) => Ok(content.clone()),
                    // A file became a symlink with the same bytes, or the reverse.
                    _ => self.source.get_history().read_blob(file.content.id),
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
                self.source
                    .report_notice(&format!("{} is too large for a patch", escape_text(&path)));
            }
        }
        Ok(())
    }
}
