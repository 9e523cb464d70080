//! The list of open tasks, the page of one task, and check results.

use axum::extract::{Path, State};
use axum::http::Uri;
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_lib::operations::check::CheckRecord;
use weir_lib::{ApiResult, HeadRecord, HeadsPage, HeadsQuery, LocalQueries, PageRequest, Queries};
use weir_protocol::CheckState;

use super::commit::{render_diff, render_header, render_line};
use super::{
    HTML_CONTENT_TYPE, TIME_FORMAT, render_commits, render_document, render_id, render_link,
    render_list, render_table_head, render_text,
};
use crate::server::context::ServerContext;
use crate::server::request::{NoParameters, Parameters};
use crate::server::response::{HttpResult, create_response};

const SUMMARY_ROW_COUNT: usize = 20;
const PAGE_ROW_COUNT: usize = 500;
const COMMIT_ROW_COUNT: usize = 100;

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TaskParameters {
    path: Option<String>,
    cursor: Option<String>,
}

/// `GET /tasks`
pub(crate) async fn get_task_list(
    State(context): State<ServerContext>,
    Parameters(mut parameters): Parameters<TaskParameters>,
) -> HttpResult {
    // The form sends its empty field too.
    parameters.path.take_if(|path| path.is_empty());
    let page = context.run_long_query(move |queries| {
        let (tasks, cursor) = match list_tasks(queries, &parameters, PAGE_ROW_COUNT) {
            Ok(page) => (Ok(page.leaves), page.next_cursor),
            Err(error) => (Err(error), None),
        };
        let next = TaskParameters { cursor, ..parameters };
        let body = html! {
            p { a href="/" { "Status" } }
            h1 { "Open tasks" }
            form action="/tasks" {
                label { "That change the file or directory " input name="path" value=[&next.path]; }
                " " button { "Filter" }
            }
            (render_list(&tasks, render_tasks))
            @if next.cursor.is_some() {
                p { a href={ "/tasks?" (serde_urlencoded::to_string(&next).expect("the parameters are flat")) } { "Next page" } }
            }
        };
        Ok(render_document("Open tasks", None, body).into_string())
    });
    Ok(create_response(HTML_CONTENT_TYPE, page.await?))
}

/// Shows the first open tasks.
pub(super) fn render_task_summary(queries: &LocalQueries) -> Markup {
    let page = list_tasks(queries, &TaskParameters::default(), SUMMARY_ROW_COUNT);
    html! {
        (render_list(&page.map(|page| page.leaves), render_tasks))
        p { a href="/tasks" { "All open tasks" } }
    }
}

/// Returns the open heads other than tips.
fn list_tasks(
    queries: &LocalQueries,
    parameters: &TaskParameters,
    limit: usize,
) -> ApiResult<HeadsPage> {
    let query = HeadsQuery {
        branch: None,
        open: true,
        path: parameters.path.clone(),
        long: true,
    };
    let request = PageRequest {
        limit: Some(limit),
        cursor: parameters.cursor.clone(),
    };
    let mut page = queries.list_heads(&query, &request)?;
    for head in std::mem::take(&mut page.leaves) {
        if queries.find_tip(&head.branch)?.is_none() || head.fork {
            page.leaves.push(head);
        }
    }
    Ok(page)
}

fn render_tasks(heads: &[HeadRecord]) -> Markup {
    html! {
        table #tasks {
            (render_table_head(&["Head", "Branch", "Subject", "Token", "Time (UTC)", "Checks"]))
            tbody {
                @for (head, details) in heads.iter().filter_map(|head| Some((head, head.details.as_ref()?))) {
                    tr {
                        td { a href={ "/tasks/" (head.id) } { (render_id(head.id)) } }
                        td { (render_text(&head.branch)) }
                        td.wide { (render_text(&details.subject)) }
                        td { (render_text(details.pushed_by.as_deref().unwrap_or_default())) }
                        td.muted { (details.time.strftime(TIME_FORMAT)) }
                        td { ul { @for check in &details.checks { li { (check.name) " " (render_check_state(check.state)) } } } }
                    }
                }
            }
        }
    }
}

/// `GET /tasks/{id}`
pub(crate) async fn get_task_page(
    State(context): State<ServerContext>,
    Path(id): Path<String>,
    _: Parameters<NoParameters>,
) -> HttpResult {
    let id = id.parse()?;
    let page = context.run_long_query(move |queries| render_task(queries, id));
    Ok(create_response(
        HTML_CONTENT_TYPE,
        page.await?.into_string(),
    ))
}

fn render_task(queries: &LocalQueries, id: Id) -> ApiResult<Markup> {
    let head = queries.describe_manifest(id)?;
    let task = queries.list_tasks(&[id])?.remove(0);
    let commits = task.commits.iter().take(COMMIT_ROW_COUNT);
    let commits = commits.map(|&id| queries.describe_manifest(id)).collect();
    let command = match task.base {
        Some(base) => format!("weir diff {base:.12} {id:.12}"),
        None => format!("weir log -p {id:.12}"),
    };
    let body = html! {
        p { a href="/" { "Status" } " · " a href="/tasks" { "Open tasks" } }
        h1 { "Task " (render_text(&head.branch)) }
        (render_header(&head))
        (render_checks(queries, id))
        @if task.commits.is_empty() {
            p { (render_link(id)) " has landed on " (render_text(&task.target_branch)) "." }
        } @else {
            h2 { "Commits that " (render_text(&task.target_branch)) " lacks: " (task.commits.len()) }
            (render_list(&commits, |commits| render_commits("commits", commits)))
            (render_diff(queries, task.base, id, &command)?)
        }
    };
    Ok(render_document(&format!("Task {id:.12}"), None, body))
}

/// Shows the latest result of each check on `id`.
pub(super) fn render_checks(queries: &LocalQueries, id: Id) -> Markup {
    let render_table = |checks: &[CheckRecord]| {
        html! {
            table #checks {
                (render_table_head(&["Check", "State", "Token", "Time (UTC)", "Details"]))
                tbody {
                    @for check in checks {
                        tr {
                            td { (check.name) }
                            td { (render_check_state(check.state)) }
                            td { (render_text(&check.set_by)) }
                            td.muted { (check.time.replace('T', " ").trim_end_matches('Z')) }
                            td.text.details {
                                @for line in check.message.iter().flat_map(|text| text.lines()) { (render_line(line, None)) }
                                @if let Some(url) = &check.url { (render_url(url)) }
                            }
                        }
                    }
                }
            }
        }
    };
    html! { h2 { "Checks" } (render_list(&queries.list_shown_checks(id), render_table)) }
}

fn render_check_state(state: CheckState) -> Markup {
    let (class, name) = match state {
        CheckState::Passed => ("good", "passed"),
        CheckState::Failed => ("bad", "failed"),
        CheckState::Pending => ("muted", "pending"),
    };
    html! { strong class=(class) { (name) } }
}

fn render_url(url: &str) -> Markup {
    html! {
        @if is_web_url(url) { a href=(url) rel="noreferrer" { (render_line(url, None)) } }
        @else { (render_line(url, None)) }
    }
}

/// Whether `url` is an absolute HTTP or HTTPS URL. With any other scheme, a click could run a script or open a program.
fn is_web_url(url: &str) -> bool {
    url.parse::<Uri>()
        .is_ok_and(|uri| matches!(uri.scheme_str(), Some("http" | "https")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_http_or_https_url_is_a_link() {
        for url in ["https://ci.example/runs/1?step=2&a=b#L3", "HTTP://ci:8080"] {
            assert!(is_web_url(url), "{url}");
        }
        for url in [
            "javascript:alert(1)",
            "javascript://https://a/%0aalert(1)",
            " https://a",
            "data:text/html,a",
            "file:///etc/passwd",
            "//ci.example",
            "/v1/status",
            "https:",
        ] {
            assert!(!is_web_url(url), "{url}");
        }
    }
}
