//! The automatic result of a pending merge, on which the command line runs git's hooks.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use weir_format::{Mode, escape_path};

use super::{Access, Operation};
use crate::ApiResult;
use crate::context::Context;
use crate::leaf::Session;

/// Lists what the pending merge, revert or cherry-pick left at the paths that it changed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MergedFilesRequest {}

/// The result of a [`MergedFilesRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergedFiles {
    /// `None` unless weir made a merge that is pending.
    pub files: Option<Vec<MergedFileRecord>>,
}

/// An entry of [`MergedFiles::files`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergedFileRecord {
    /// The escaped path.
    pub path: String,
    /// git's mode, or `None` if the merge deleted the file.
    pub git_mode: Option<String>,
    /// The content in base64, unless the file still has it.
    pub content: Option<String>,
}

impl MergedFileRecord {
    /// Returns the bytes of [`Self::content`].
    pub fn decode_content(&self) -> std::io::Result<Option<Vec<u8>>> {
        let content = self
            .content
            .as_ref()
            .map(|text| BASE64_STANDARD.decode(text));
        content.transpose().map_err(std::io::Error::other)
    }
}

impl Operation for MergedFilesRequest {
    const NAME: &str = "merged_files";
    type Output = MergedFiles;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<MergedFiles> {
        let files = session.read_tree(context, weir_worktree::WorkingTree::list_merged_files)?;
        let convert_file = |file: weir_worktree::MergedFile| MergedFileRecord {
            path: escape_path(&file.path).into_owned(),
            git_mode: file.mode.map(|mode| match mode {
                Mode::File => "100644".to_owned(),
                Mode::Executable => "100755".to_owned(),
                Mode::Symlink => "120000".to_owned(),
            }),
            content: file.content.map(|content| BASE64_STANDARD.encode(content)),
        };
        Ok(MergedFiles {
            files: files.map(|files| files.into_iter().map(convert_file).collect()),
        })
    }
}
