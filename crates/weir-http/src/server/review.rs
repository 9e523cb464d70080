//! The routes that compare revisions or search their history.

use axum::extract::State;
use serde::Deserialize;
use weir_format::path::is_within;
use weir_format::{Id, unescape_path, validate_literal_branch, validate_path};
use weir_lib::{ApiResult, Diff, DiffFormat, LocalQueries, MergeBaseResult, Queries, StoreCatalog};

use super::body::RequestBody;
use super::context::ServerContext;
use super::request::{NoParameters, Parameters, deserialize_flag, parse_json};
use super::response::{HttpResult, create_json_response};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DiffParameters {
    from: String,
    to: String,
    path: Option<String>,
    #[serde(default, deserialize_with = "deserialize_flag")]
    merge_base: bool,
    #[serde(default, deserialize_with = "deserialize_flag")]
    name_only: bool,
    #[serde(default, deserialize_with = "deserialize_flag")]
    stat: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct MergeBaseParameters {
    a: String,
    b: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BlameParameters {
    revision: String,
    path: String,
    wait_seconds: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LandingStatusParameters {
    source: Id,
    branch: String,
}

/// `GET /v1/diff`
pub(super) async fn get_diff(
    State(context): State<ServerContext>,
    Parameters(parameters): Parameters<DiffParameters>,
) -> HttpResult {
    let compare = move |queries: &LocalQueries| {
        let [mut old_id, new_id] = resolve_pair(queries, &parameters.from, &parameters.to)?;
        if parameters.merge_base {
            old_id = find_merge_base(queries, [old_id, new_id])?.id;
        }
        let source = queries.history();
        let mut changes = source.diff(Some(old_id), Some(new_id))?;
        if let Some(path) = parameters.path.as_deref().map(unescape_path) {
            validate_path(&path)?;
            changes.retain(|change| is_within(&change.path, &path));
        }
        let format = DiffFormat::choose(parameters.name_only, parameters.stat);
        Ok(create_json_response(
            &Diff { changes, source }.describe(format)?,
        ))
    };
    Ok(context.run_long_query(compare).await?)
}

/// `GET /v1/merge-base`
pub(super) async fn get_merge_base(
    State(context): State<ServerContext>,
    Parameters(parameters): Parameters<MergeBaseParameters>,
) -> HttpResult {
    let search = move |queries: &LocalQueries| {
        find_merge_base(
            queries,
            resolve_pair(queries, &parameters.a, &parameters.b)?,
        )
    };
    Ok(create_json_response(&context.run_long_query(search).await?))
}

/// `GET /v1/landing-status`
pub(super) async fn get_landing_status(
    State(context): State<ServerContext>,
    Parameters(LandingStatusParameters { source, branch }): Parameters<LandingStatusParameters>,
) -> HttpResult {
    validate_literal_branch(&branch)?;
    let search = move |queries: &LocalQueries| queries.get_landing_status(source, &branch);
    Ok(create_json_response(&context.run_long_query(search).await?))
}

/// `GET /v1/blame`
pub(super) async fn get_blame(
    State(context): State<ServerContext>,
    Parameters(parameters): Parameters<BlameParameters>,
) -> HttpResult {
    if let Ok(id) = parameters.revision.parse() {
        context
            .wait_until_visible(id, parameters.wait_seconds)
            .await?;
    }
    let blame = move |queries: &LocalQueries| {
        let id = queries.resolve_revision(&parameters.revision)?.id;
        Ok(create_json_response(
            &queries.blame_file(id, &unescape_path(&parameters.path))?,
        ))
    };
    Ok(context.run_long_query(blame).await?)
}

/// `POST /v1/import-matches`
pub(super) async fn match_import(
    State(context): State<ServerContext>,
    _: Parameters<NoParameters>,
    mut body: RequestBody,
) -> HttpResult {
    let content = body.read_json().await?;
    let find_matches = move |queries: &LocalQueries| {
        let catalog = StoreCatalog::new(queries.store().clone());
        let matches = weir_git::match_import(&parse_json(&content)?, &catalog, queries.history())?;
        Ok(create_json_response(&matches))
    };
    Ok(context.run_long_query(find_matches).await?)
}

fn resolve_pair(queries: &LocalQueries, first: &str, second: &str) -> ApiResult<[Id; 2]> {
    Ok([
        queries.resolve_revision(first)?.id,
        queries.resolve_revision(second)?.id,
    ])
}

fn find_merge_base(queries: &LocalQueries, heads: [Id; 2]) -> ApiResult<MergeBaseResult> {
    queries.describe_merge_bases(
        heads,
        queries.history().find_merge_bases(heads[0], heads[1])?,
    )
}
