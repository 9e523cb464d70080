//! The commit that last changed each line of a file.

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_format::limits::MAX_TEXT_MERGE_BYTES;
use weir_format::{Id, Reference};

use crate::lines::compare_as_git_blame;
use crate::text::is_binary;
use crate::{History, HistoryError, Result};

/// One line of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlamedLine {
    /// The manifest that introduced it.
    pub id: Id,
    /// Its bytes, with the line feed.
    pub text: Bytes,
}

/// A file as one manifest has it. Descendants sort after their ancestors.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct FileVersion {
    generation: u64,
    id: Id,
    path: Vec<u8>,
    content: Reference,
}

/// A line of the blamed file that an earlier version has too.
#[derive(Clone, Copy)]
struct TracedLine {
    version_index: usize,
    final_index: usize,
}

impl History {
    /// Attributes each line of the file `path` in the manifest `id`, as `git blame` does: through renames, and through
    /// a merge to the first of its parents that has the line.
    ///
    /// Returns `None` if the file is absent, binary or too large to merge. Fails with `HistoryMissing` unless every
    /// ancestor became visible before `id`.
    pub fn blame_file(&self, id: Id, path: &[u8]) -> Result<Option<Vec<BlamedLine>>> {
        if !self.get_visible_node(id)?.has_complete_history {
            return Err(HistoryError::HistoryMissing { missing: vec![id] });
        }
        let Some(version) = self.find_last_change(id, path)? else {
            return Ok(None);
        };
        let Some(text) = self.read_text(version.content)? else {
            return Ok(None);
        };
        let mut lines: Vec<BlamedLine> = text
            .split_inclusive(|&byte| byte == b'\n')
            .map(|line| BlamedLine {
                id,
                text: text.slice_ref(line),
            })
            .collect();
        let traced_lines = (0..lines.len()).map(|index| TracedLine {
            version_index: index,
            final_index: index,
        });
        let mut queue = BTreeMap::from([(version, (text, Vec::from_iter(traced_lines)))]);
        while let Some((version, (text, mut traced_lines))) = queue.pop_last() {
            for parent in self.list_parent_versions(&version)? {
                let parent_text = self.read_text(parent.content)?.unwrap_or_default();
                let common_lines = take_common_lines(&mut traced_lines, &parent_text, &text);
                if !common_lines.is_empty() {
                    queue
                        .entry(parent)
                        .or_insert((parent_text, Vec::new()))
                        .1
                        .extend(common_lines);
                }
            }
            for line in traced_lines {
                lines[line.final_index].id = version.id;
            }
        }
        Ok(Some(lines))
    }

    /// Returns the file `path` of the manifest `id`, in the ancestor that gave it that state.
    fn find_last_change(&self, id: Id, path: &[u8]) -> Result<Option<FileVersion>> {
        let Some(file) = self.load_tree(id)?.find_file(path) else {
            return Ok(None);
        };
        let last_change = self.iterate_path_log(&[id], vec![path.to_vec()])?.next();
        let id = last_change
            .transpose()?
            .map_or(id, |manifest| manifest.id());
        let generation = self.get_visible_node(id)?.generation;
        Ok(Some(FileVersion {
            generation,
            id,
            path: path.to_vec(),
            content: file.content,
        }))
    }

    /// Returns the versions that `version` was made from: one with the same content first, and then in git's order.
    fn list_parent_versions(&self, version: &FileVersion) -> Result<Vec<FileVersion>> {
        let mut versions = Vec::new();
        for parent in self.order_parents(self.read_manifest(version.id)?.header())? {
            if let Some(parent_version) = self.find_last_change(parent, &version.path)? {
                versions.push(parent_version);
            } else if let Some(old_path) =
                self.find_rename_source(parent, version.id, &version.path)?
            {
                versions.extend(self.find_last_change(parent, &old_path)?);
            }
        }
        versions.sort_by_key(|parent| parent.content != version.content);
        Ok(versions)
    }

    fn read_text(&self, content: Reference) -> Result<Option<Bytes>> {
        Ok(self
            .read_content(content, MAX_TEXT_MERGE_BYTES)?
            .filter(|text| !is_binary(text)))
    }
}

/// Removes those of `lines`, which are in `text`, that `parent_text` has too. Returns them with their indexes there.
fn take_common_lines(
    lines: &mut Vec<TracedLine>,
    parent_text: &[u8],
    text: &[u8],
) -> Vec<TracedLine> {
    let hunks = compare_as_git_blame(parent_text, text);
    let mut common_lines = Vec::new();
    for mut line in std::mem::take(lines) {
        let hunk_count = hunks.partition_point(|hunk| hunk.new.start <= line.version_index);
        match hunks[..hunk_count].last() {
            Some(hunk) if hunk.new.contains(&line.version_index) => lines.push(line),
            Some(hunk) => {
                line.version_index = line.version_index - hunk.new.end + hunk.old.end;
                common_lines.push(line);
            }
            None => common_lines.push(line),
        }
    }
    common_lines
}
