//! A search of a whole tree with ripgrep, and the model's result for it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::{Add, Sub};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::process::{build_ripgrep_command, read_output};
use crate::workload::tasks::{File, TaskTree};

/// Summarizes ripgrep's output independently of its order, so that the model can update it for each changed file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SearchResult {
    searched_file_count: i64,
    line_count: i64,
    /// The sum of a 32-bit hash of each `PATH:NUMBER:LINE`.
    hash_sum: i64,
}

impl SearchResult {
    fn add_line(&mut self, line: &[u8]) {
        let mut hasher = DefaultHasher::new();
        line.hash(&mut hasher);
        self.line_count += 1;
        self.hash_sum += i64::from(hasher.finish() as u32);
    }
}

impl Add for SearchResult {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            searched_file_count: self.searched_file_count + other.searched_file_count,
            line_count: self.line_count + other.line_count,
            hash_sum: self.hash_sum + other.hash_sum,
        }
    }
}

impl Sub for SearchResult {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            searched_file_count: self.searched_file_count - other.searched_file_count,
            line_count: self.line_count - other.line_count,
            hash_sum: self.hash_sum - other.hash_sum,
        }
    }
}

/// The literals of every search: one that some initial files contain, and one that a sixteenth of all edited lines do.
fn list_patterns(tree: &TaskTree) -> [String; 2] {
    [
        format!("Error::{}(", tree.get_word(200)),
        "total += 0xa".to_owned(),
    ]
}

/// Runs ripgrep in `root`, and returns its output for [`parse_search_output`].
pub(super) fn run_search(tree: &TaskTree, root: &Path) -> Result<Vec<u8>> {
    let mut command = build_ripgrep_command(root);
    for pattern in list_patterns(tree) {
        command.args(["--fixed-strings", "--regexp", &pattern]);
    }
    read_output(command.args(["--stats", "."]))
}

pub(super) fn parse_search_output(output: &[u8]) -> Result<SearchResult> {
    let mut result = SearchResult::default();
    let mut file_count = None;
    for line in std::str::from_utf8(output)?.lines() {
        if let Some(line) = line.strip_prefix("./") {
            result.add_line(line.as_bytes());
        } else if let Some(count) = line.strip_suffix(" files searched") {
            file_count = Some(count.parse()?);
        }
    }
    result.searched_file_count = file_count.context("ripgrep printed no count of files")?;
    Ok(result)
}

/// Returns the part that `file` has in the result of a search.
pub(super) fn search_file(tree: &TaskTree, file: Option<&File>) -> SearchResult {
    let mut result = SearchResult::default();
    let Some(File { path, content, .. }) = file else {
        return result;
    };
    result.searched_file_count = 1;
    // No generated line has two matches.
    for pattern in list_patterns(tree) {
        for offset in memchr::memmem::find_iter(content, &pattern) {
            let (before, after) = content.split_at(offset);
            let start = memchr::memrchr(b'\n', before).map_or(0, |index| index + 1);
            let end = offset + memchr::memchr(b'\n', after).unwrap_or(after.len());
            let number = memchr::memchr_iter(b'\n', before).count() + 1;
            let prefix = format!("{path}:{number}:");
            result.add_line(&[prefix.as_bytes(), &content[start..end]].concat());
        }
    }
    result
}
