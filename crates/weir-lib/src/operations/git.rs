//! `git import` and `git export`. Whatever runs git or uses its files runs in the caller's
//! process, and reaches the leaf through a [`LeafStore`].

use std::io::{BufReader, BufWriter};
use std::path::Path;

use serde::{Deserialize, Serialize};
use weir_git::{
    Bridge, Catalog, ExportReport, GitError, ImportMatcher, ImportOptions, ImportReport,
    ImportedBranch, ObjectFormat,
};
use weir_history::{History, HistoryError, RecordSink};

use super::branch::refresh_tips;
use super::push::{PushResult, PushScope, push_and_land};
use super::{Access, Operation};
use crate::history::import_matches::fetch_import_matches;
use crate::json_content::JsonContent;
use crate::local_path::refuse_url;
use crate::progress::Progress;
use crate::tree_state::unlanded::{UnlandedCommit, record_imports};
use crate::{ApiError, ApiResult, Context, Encoding, ErrorCode, Session};

const STREAM_BUFFER_BYTES: usize = 256 << 10;

/// A leaf's store, in this process or in its daemon.
#[derive(Clone, Copy)]
pub struct LeafStore<'a> {
    /// Its heads, tips and timeline.
    pub catalog: &'a dyn Catalog,
    /// Its manifests and content.
    pub history: &'a History,
    /// Its outbox.
    pub sink: &'a dyn RecordSink,
    /// Its way to ask the hubs.
    pub matcher: ImportMatcher<'a>,
}

/// Calls `work` with the store of `session`.
pub fn use_session_store<T>(
    session: &Session,
    context: &Context,
    work: impl FnOnce(LeafStore<'_>) -> T,
) -> T {
    work(LeafStore {
        catalog: &session.leaf.catalog,
        history: session.leaf.queries.history(),
        sink: &session.sink,
        matcher: &|query| {
            fetch_import_matches(query, session, context)
                .map_err(|error| HistoryError::Storage(error.into()))
        },
    })
}

/// Imports a git repository, a file with a fast-import stream, or for `-` the caller's input. Commits that are
/// already here are skipped. Pass its branches to a [`FinishImportRequest`].
pub fn import_history(
    source: &Path,
    options: &ImportOptions,
    store: LeafStore<'_>,
    context: &Context,
) -> ApiResult<ImportReport> {
    refuse_url(source, "run `git clone --bare URL DIR`, and import DIR")?;
    let path = context.resolve_path(source);
    let options = &ImportOptions {
        matcher: Some(store.matcher),
        ..options.clone()
    };
    use_bridge(store, context, |bridge| {
        let result = if source != Path::new("-") && path.is_dir() {
            bridge.import_repository(&path, options, store.sink)
        } else {
            let mut input =
                BufReader::with_capacity(STREAM_BUFFER_BYTES, context.open_input(source)?);
            bridge.import_stream(&mut input, options, store.sink)
        };
        let report = result?;
        // A head that was already here is not in the outbox, and hubs that were restored may lack it.
        for head in &report.branches {
            store
                .sink
                .write_manifest(&store.history.read_manifest(head.id)?)?;
        }
        store.sink.flush()?;
        Ok(report)
    })
}

/// Records the imported heads of protected branches for the next push.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FinishImportRequest {
    /// Branches that [`import_history`] has returned.
    pub branches: Vec<ImportedBranch>,
    /// Whether to push now.
    pub push: bool,
}

impl Operation for FinishImportRequest {
    const NAME: &str = "finish_import";
    type Output = PushResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<Self::Output> {
        let mut heads = Vec::new();
        for head in &self.branches {
            if session.leaf.is_protected(&head.branch, context)? {
                let (branch, id) = (head.branch.clone(), head.id);
                heads.push(UnlandedCommit { branch, id });
            }
        }
        record_imports(heads, session)?;
        if self.push {
            return push_and_land(
                PushScope::Imports,
                &mut Default::default(),
                session,
                context,
            );
        }
        Ok(PushResult {
            acknowledged_by: Vec::new(),
            landing: None,
        })
    }
}

/// Exports a fast-import stream.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ExportStreamRequest {
    /// The branches to export. Empty means all.
    pub branches: Vec<String>,
    /// Whether the bytes go to the caller's output stream, instead of into the result.
    pub stream: bool,
}

/// The result of an export.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GitExportResult {
    /// What was exported.
    #[serde(flatten)]
    pub report: ExportReport,
    /// The encoding of `stream`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encoding: Option<Encoding>,
    /// The fast-import stream, unless it was streamed or written to a repository.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<String>,
}

impl Operation for ExportStreamRequest {
    const NAME: &str = "export_stream";
    type Output = GitExportResult;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<GitExportResult> {
        refresh_tips(session, context)?;
        let export_stream = |bridge: Bridge<'_>| {
            if self.stream {
                let mut output =
                    BufWriter::with_capacity(STREAM_BUFFER_BYTES, context.get_output());
                return Ok(bridge.export_stream(&self.branches, &mut output)?.into());
            }
            let (report, encoding, stream) =
                JsonContent::collect(|output| Ok(bridge.export_stream(&self.branches, output)?))?;
            Ok(GitExportResult {
                report,
                encoding: Some(encoding),
                stream: Some(stream),
            })
        };
        use_session_store(session, context, |store| {
            use_bridge(store, context, export_stream)
        })
    }
}

impl From<ExportReport> for GitExportResult {
    fn from(report: ExportReport) -> Self {
        Self {
            report,
            encoding: None,
            stream: None,
        }
    }
}

/// Exports `branches`, or everything if that is empty, into the git repository `destination`.
pub fn export_repository(
    destination: &Path,
    branches: &[String],
    object_format: Option<ObjectFormat>,
    store: LeafStore<'_>,
    context: &Context,
) -> ApiResult<ExportReport> {
    refuse_url(
        destination,
        "export to a directory, and run `git push` there",
    )?;
    let path = context.resolve_path(destination);
    use_bridge(store, context, |bridge| {
        bridge
            .export_repository(branches, &path, object_format)
            .map_err(|error| ApiError::from(error).with_context(path.display()))
    })
}

fn use_bridge<T>(
    store: LeafStore<'_>,
    context: &Context,
    convert: impl FnOnce(Bridge<'_>) -> ApiResult<T>,
) -> ApiResult<T> {
    let progress = Progress::start(context, "Converting commits");
    let report_progress = |commit_count| {
        progress.update(commit_count, 0);
        Ok(())
    };
    let bridge = Bridge {
        store: store.catalog,
        history: store.history,
        report_progress: &report_progress,
    };
    convert(bridge)
}

impl From<GitError> for ApiError {
    fn from(error: GitError) -> Self {
        let invalid_input = ApiError::new(ErrorCode::InvalidInput, error.to_string());
        match error {
        GitError::Stream { line_number, .. } => {
            invalid_input.with_detail("line", line_number).with_hint(
                "no commit was imported; run the import again with a whole, corrected stream",
            )
        }
        GitError::MissingDone => invalid_input.with_hint(
            "no commit was imported; use `git fast-export --use-done-feature`, or `(EXPORTER && echo done)`, or pass --allow-missing-done",
        ),
        GitError::Commit { .. } => {
            invalid_input.with_hint("no commit was imported; rewrite that commit in git first")
        }
        GitError::ShallowImport(_) => invalid_input.with_hint(
            "import the full history into a new cluster, or keep importing from the shallow clone",
        ),
        GitError::ShallowBoundary(_) => invalid_input.with_hint("no commit was imported; run `git fetch --unshallow` first"),
        GitError::AbsentLfsObject(_) => invalid_input.with_hint(
            "no commit was imported; run `git lfs fetch --all` and import the repository, or pass --allow-lfs-pointers if the object is lost",
        ),
        GitError::AbsentAbridgedCommit(id) => ApiError::new(ErrorCode::HistoryMissing, error.to_string())
            .with_hint(format!(
                "no commit was imported; run `weir wait {id}` and import again, or pass --allow-abridged-commits if that tree belongs to another repository"
            ))
            .with_detail("id", id),
        GitError::AmendedAbridgedCommit(_) => invalid_input.with_hint(
            "no commit was imported; run `weir commit --push` in that working tree instead",
        ),
        GitError::UnresolvedSubmoduleAlias(_) => invalid_input.with_hint(
            "no commit was imported; import on a full leaf after `weir pull`, or, if the source is from another \
             repository, pass --allow-abridged-commits to store the alias",
        ),
        GitError::DivergedBranch { id, .. } => ApiError::new(ErrorCode::InvalidState, error.to_string())
            .with_hint(format!(
                "no commit was imported; if the source is outdated, update it. Otherwise first undo each commit that git dropped, starting with `weir revert {id:.12} --push`, or with `weir close` if it has not landed; then import with --allow-divergence"
            ))
            .with_detail("id", id),
        GitError::RefOutsideScope(_) => ApiError::new(ErrorCode::HistoryMissing, error.to_string())
            .with_hint("no commit was imported; import on a full leaf"),
        GitError::OtherObjectFormat(_) => invalid_input.with_hint("leave out --object-format, or use a new repository"),
        GitError::Process { .. } | GitError::Request(_) => invalid_input,
        GitError::Interrupted(message) => {
            ApiError::new(ErrorCode::Unavailable, message).with_hint("run the same command again")
        }
        GitError::UnknownBranch(_) => ApiError {
            code: ErrorCode::NotFound,
            ..invalid_input
        },
        GitError::History(error) => error.into(),
    }
    }
}
