//! The options that several commands share.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use clap::Args;
use weir_format::{escape_path, unescape_path};
use weir_lib::LocalPath;
use weir_lib::operations::diff::DiffOptions;

// Selects a hub to answer a query instead of the local store.
#[derive(Debug, Args)]
pub(crate) struct HubOption {
    /// Ask this hub, and no other
    #[arg(long = "hub", value_name = "NAME")]
    pub hub_name: Option<String>,
}

// Limits what a leaf holds.
#[derive(Debug, Args)]
pub(crate) struct ScopeOptions {
    /// Hold the branches that match GLOB; may be repeated
    #[arg(long = "branch", value_name = "GLOB")]
    pub branches: Vec<String>,
    /// Hold N generations of history below each head
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub depth: Option<u32>,
    /// Hold this revision, such as an id or main@passed, whatever its branch
    #[arg(long = "rev", value_name = "REV")]
    pub revision: Option<String>,
}

// The message of a new commit.
#[derive(Debug, Args)]
pub(crate) struct MessageOption {
    /// The commit message, or with several -m its paragraphs; merges and reverts have a default
    #[arg(
        id = "message",
        short,
        long,
        value_name = "MESSAGE",
        allow_hyphen_values = true
    )]
    paragraphs: Vec<String>,
}

// Lands a new commit.
#[derive(Debug, Args)]
pub(crate) struct LandOptions {
    /// Then do as `land`: succeed only once the commit is in main, and check the landing out
    #[arg(long)]
    pub land: bool,
    /// Land on this branch instead
    #[arg(long, value_name = "BRANCH", requires = "land")]
    pub into: Option<String>,
}

// Selects one page of a list.
#[derive(Debug, Args)]
pub(crate) struct PageOptions {
    /// Print at most N entries
    #[arg(long, short = 'n', value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    pub limit: Option<u64>,
    /// Continue from the `next_cursor` of an earlier call
    #[arg(long, allow_hyphen_values = true)]
    pub cursor: Option<String>,
}

// Selects what is printed of a difference.
#[derive(Debug, Args)]
pub(crate) struct DiffOutputOptions {
    /// List the changed files instead of printing a patch
    #[arg(long)]
    name_only: bool,
    /// Count each file's changed lines instead of printing a patch
    #[arg(long, conflicts_with = "name_only")]
    stat: bool,
    /// Compare only these files or directories
    #[arg(value_name = "PATH", last = true)]
    paths: Vec<PathBuf>,
}

impl DiffOutputOptions {
    /// Returns the options of a request. Output that is not `json` is streamed.
    pub(crate) fn to_request_options(&self, json: bool) -> DiffOptions {
        DiffOptions {
            paths: unescape_arguments(&self.paths),
            name_only: self.name_only,
            stat: self.stat,
            stream: !json,
        }
    }
}

impl MessageOption {
    /// Returns the message without its blank paragraphs, if one was given.
    pub(crate) fn join_paragraphs(mut self) -> Option<String> {
        if self.paragraphs.is_empty() {
            return None;
        }
        self.paragraphs.retain(|text| !text.trim().is_empty());
        Some(self.paragraphs.join("\n\n"))
    }
}

/// Returns the path that is printed as `argument`: itself, unless it has the escaped form.
pub(crate) fn unescape_argument(argument: &Path) -> LocalPath {
    let text = argument.to_str().unwrap_or_default();
    let bytes = unescape_path(text);
    if !text.is_empty() && escape_path(&bytes) == text {
        OsStr::from_bytes(&bytes).into()
    } else {
        argument.into()
    }
}

/// Applies [`unescape_argument`] to each `PATH` of a working tree.
pub(crate) fn unescape_arguments(arguments: &[PathBuf]) -> Vec<LocalPath> {
    arguments
        .iter()
        .map(|path| unescape_argument(path))
        .collect()
}
