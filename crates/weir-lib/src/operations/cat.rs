//! `cat`.

use std::io::Write;
use std::os::unix::ffi::OsStrExt;

use serde::{Deserialize, Serialize};
use weir_format::{escape_path, unescape_path};

use super::frame_loss::is_full_id;
use super::{Access, Operation};
use crate::history::revision::resolve_revision;
use crate::json_content::JsonContent;
use crate::{ApiResult, Context, Encoding, ErrorCode, LocalPath, Revision, Session};

/// Reads a file of a revision.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatRequest {
    /// The revision.
    pub revision: String,
    /// The path from the root of the tree: literal, or else in the escaped form of `files`.
    pub path: LocalPath,
    /// Whether the bytes go to the caller's output stream, instead of into the result.
    #[serde(default)]
    pub stream: bool,
    /// The hub that answers, instead of this leaf.
    pub hub: Option<String>,
}

/// The result of a [`CatRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatResult {
    /// The manifest.
    #[serde(flatten)]
    pub revision: Revision,
    /// The file's path.
    pub path: String,
    /// The encoding of `content`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encoding: Option<Encoding>,
    /// The file's bytes, unless they were streamed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub content: Option<String>,
}

impl Operation for CatRequest {
    const NAME: &str = "cat";
    type Output = CatResult;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn tolerates_lost_frame(&self) -> bool {
        is_full_id(&self.revision)
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CatResult> {
        let queries = session.open_queries(self.hub.as_deref(), context)?;
        let revision = resolve_revision(&self.revision, &*queries, session, context)?;
        let path = self.path.as_os_str().as_bytes();
        let path = path.strip_prefix(b"./").unwrap_or(path);
        let write_file =
            |output: &mut dyn Write| {
                match (
        queries.write_file(revision.id, path, output),
        str::from_utf8(path),
    ) {
        (Err(error), Ok(text)) if error.code == ErrorCode::NotFound && text.starts_with('"') => {
            queries.write_file(revision.id, &unescape_path(text), output)
        }
        (Err(error), _)
            if error.code == ErrorCode::NotFound
                && context.environment.working_directory != session.tree_root =>
        {
            Err(error.with_hint(
                "the PATH of `cat` starts at the root of the tree, as `weir files` prints it",
            ))
        }
        (result, _) => result,
    }
            };
        let (encoding, content) = if self.stream {
            write_file(&mut context.get_output())?;
            (None, None)
        } else {
            let ((), encoding, content) = JsonContent::collect(write_file)?;
            (Some(encoding), Some(content))
        };
        Ok(CatResult {
            revision,
            path: escape_path(path).into_owned(),
            encoding,
            content,
        })
    }
}
