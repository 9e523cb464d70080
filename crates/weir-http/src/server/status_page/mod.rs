//! The read-only status page. It is rendered on the hub and has no script. maud escapes every value.

pub(super) mod commit;
mod graph;
pub(super) mod tasks;

use axum::extract::State;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use weir_consensus::ConsensusStatus;
use weir_format::Id;
use weir_lib::{
    ApiError, ApiResult, DeferredQuery, DeferredRecord, HubStatus, LocalQueries, LogQuery,
    ManifestRecord, PageRequest, Queries,
};
use weir_node::RecentRequests;
use weir_sync::NodeState;

use super::context::ServerContext;
use super::response::{HttpResult, create_response};

const REFRESH_SECONDS: u32 = 10;
const HTML_CONTENT_TYPE: &str = "text/html; charset=utf-8";
const TIME_FORMAT: &str = "%Y-%m-%d %H:%M:%S";
const TIP_ROW_COUNT: usize = 20;
const LANDING_ROW_COUNT: usize = 10;
const HISTORY_ROW_COUNT: usize = 40;
const DEFERRED_ROW_COUNT: usize = 20;
const MISSING_ROW_COUNT: usize = 4;
const MAX_TEXT_LENGTH: usize = 200;

/// `GET /`
pub(super) async fn get_status_page(State(context): State<ServerContext>) -> HttpResult {
    let status = context.get_status().await?;
    let recent_pushes = context.hub().get_recent_pushes(&status.node);
    let readiness = context.check_caught_up();
    let page = context.run_blocking(move |queries| {
        let create_page = |limit| PageRequest {
            limit: Some(limit),
            cursor: None,
        };
        let deferred = readiness.clone().and_then(|()| {
            Ok(queries
                .list_deferred(&DeferredQuery::default(), &create_page(DEFERRED_ROW_COUNT))?
                .deferred)
        });
        let branches = readiness.clone().and_then(|()| render_branches(queries));
        let manifests = readiness.and_then(|()| {
            Ok(queries
                .list_manifests(&LogQuery::default(), &create_page(HISTORY_ROW_COUNT))?
                .manifests)
        });
        Ok(render_page(&status, recent_pushes, branches, &deferred, &manifests).into_string())
    });
    Ok(create_response(HTML_CONTENT_TYPE, page.await?))
}

fn render_page(
    status: &HubStatus,
    recent_pushes: RecentRequests,
    branches: ApiResult<Markup>,
    deferred: &ApiResult<Vec<DeferredRecord>>,
    manifests: &ApiResult<Vec<ManifestRecord>>,
) -> Markup {
    let node = &status.node;
    let body = html! {
        h1 { "weir " (node.name) }
        p {
            (render_state(node.state)) " for " (format_duration(node.state_age_seconds))
            @if let Some(detail) = &node.detail { ": " (detail) }
            span.muted { ". Visible digest " code { (format!("{:.12}", status.summary.visible_digest)) } }
        }
        @if node.digest_alarm {
            p.bad { "A peer keeps showing different manifests. Reconciliation is running." }
        }
        (render_figures(status, recent_pushes))
        h2 { "Landings" }
        @if let Some(group) = &node.consensus { (render_group(group)) }
        (branches.unwrap_or_else(|error| render_error(&error)))
        h2 { "Peers" }
        section { (render_peers(status)) }
        h2 { "Deferred manifests" }
        (render_list(deferred, |deferred| render_deferred(deferred, status.summary.deferred_count)))
        h2 { "Recent history" }
        (render_list(manifests, render_history))
    };
    render_document(&node.name, Some(REFRESH_SECONDS), body)
}

fn render_document(title: &str, refresh_seconds: Option<u32>, body: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                @if let Some(seconds) = refresh_seconds { meta http-equiv="refresh" content=(seconds); }
                title { (title) " - weir" }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body { (body) }
        }
    }
}

/// Shows the tips that have moved last, the latest landings on `main`, and the first open tasks.
fn render_branches(queries: &LocalQueries) -> ApiResult<Markup> {
    let mut records = weir_sync::list_branch_records(queries.store())?;
    records.sort_by_key(|record| std::cmp::Reverse(record.position));
    let tips = records
        .iter()
        .filter_map(|record| record.get_tip())
        .take(TIP_ROW_COUNT);
    let tips = tips.map(|id| queries.describe_manifest(id)).collect();
    let mut landings = Vec::new();
    let mut next_id = queries.find_tip("main")?;
    while let Some(id) = next_id.filter(|_| landings.len() < LANDING_ROW_COUNT) {
        landings.push(queries.describe_manifest(id)?);
        let history = queries.history();
        next_id = history.find_first_parent(history.read_manifest(id)?.header())?;
    }
    Ok(html! {
        h3 { "Tips" }
        (render_list(&tips, |tips| render_commits("tips", tips)))
        @for record in records.iter().take(TIP_ROW_COUNT) { (render_controls(queries, &record.branch)?) }
        h3 { "Latest on main" }
        (render_list(&Ok(landings), |landings| render_commits("landings", landings)))
        h2 { "Open tasks" }
        (tasks::render_task_summary(queries))
    })
}

/// Shows the passed tip and the pause of `branch`, if it has tip checks or is paused.
fn render_controls(queries: &LocalQueries, branch: &str) -> ApiResult<Markup> {
    let controls = weir_sync::read_controls(queries.store(), branch)?;
    Ok(html! {
        @if !controls.tip_checks.is_empty() {
            p {
                (render_text(branch)) "@passed, by " (controls.tip_checks.join(", ")) ": "
                @match weir_sync::read_passed_tip(queries.store(), branch)? {
                    Some(id) => (render_link(id)),
                    None => "none yet",
                }
            }
        }
        @if let Some(name) = &controls.paused_by {
            p.bad { (render_text(branch)) " is paused: only " (render_text(name)) " may land." }
        }
    })
}

fn render_commits(table_id: &str, manifests: &[ManifestRecord]) -> Markup {
    html! {
        table id=(table_id) {
            (render_table_head(&["Manifest", "Branch", "Message", "Author", "Time (UTC)", "Token"]))
            tbody {
                @for manifest in manifests {
                    tr {
                        (render_commit_cells(manifest))
                        td { (render_text(manifest.pushed_by.as_deref().unwrap_or_default())) }
                    }
                }
            }
        }
    }
}

fn render_commit_cells(manifest: &ManifestRecord) -> Markup {
    html! {
        td { (render_link(manifest.id)) }
        td { (render_text(&manifest.branch)) }
        td.wide { (render_text(&manifest.message)) }
        td { (render_text(&manifest.author)) }
        td.muted { (manifest.time.strftime(TIME_FORMAT)) }
    }
}

fn render_figures(status: &HubStatus, recent_pushes: RecentRequests) -> Markup {
    let format_bound = |seconds: Option<f64>| {
        seconds.map_or("none".to_owned(), |seconds| {
            format!("≤ {} ms", seconds * 1000.0)
        })
    };
    let figures = [
        (
            "Pushes a minute",
            format!("{:.0}", recent_pushes.per_second * 60.0),
        ),
        ("Push latency p50", format_bound(recent_pushes.p50_seconds)),
        ("Push latency p99", format_bound(recent_pushes.p99_seconds)),
        (
            "Landings a minute",
            format!("{:.0}", status.recent_landings.per_second * 60.0),
        ),
        (
            "Landing latency p99",
            format_bound(status.recent_landings.p99_seconds),
        ),
        ("Release", status.node.release.to_string()),
        ("Clients", status.node.client_count.to_string()),
        (
            "Visible manifests",
            status.summary.visible_count.to_string(),
        ),
        (
            "Deferred manifests",
            status.summary.deferred_count.to_string(),
        ),
        ("Heads", status.head_count.to_string()),
        ("Damaged artifacts", status.damaged_count.to_string()),
    ];
    html! { dl { @for (label, value) in figures { div { dt { (label) } dd { (value) } } } } }
}

fn render_group(group: &ConsensusStatus) -> Markup {
    html! {
        p #consensus {
            @match &group.leader {
                Some(leader) => { "The leader is " strong.good { (leader) } ", in term " (group.term) "." },
                None => strong.bad { "There is no leader, so landings wait." },
            }
            " This hub's role: " (group.role.as_str()) "."
            @if !group.voters.is_empty() { " Voters: " (group.voters.join(", ")) "." }
            @if !group.awaited_hubs.is_empty() { " It waits for " (group.awaited_hubs.join(", ")) "." }
            @if group.needs_bootstrap { " No hub has a tip log: run " code { "weir cluster bootstrap" } "." }
            @else if group.needs_rebuild { " Too many voters have lost their logs: run " code { "weir cluster rebuild" } "." }
            @if let Some(error) = &group.flush_error { " It cannot write its tip log: " (error) "." }
        }
    }
}

fn render_peers(status: &HubStatus) -> Markup {
    html! {
        table #peers {
            (render_table_head(&["Hub", "Address", "State", "Lag in batches", "Last heard"]))
            tbody {
                @for peer in &status.node.peers {
                    tr {
                        td { (peer.name) }
                        td { code { (peer.address) } }
                        td {
                            @match peer.state.filter(|_| peer.connected) {
                                Some(state) => (render_state(state)),
                                None => strong.bad { "unreachable" },
                            }
                        }
                        td { (peer.lag_batch_count) }
                        td { (format_duration(peer.silence_seconds)) " ago" }
                    }
                }
            }
        }
    }
}

fn render_deferred(deferred: &[DeferredRecord], deferred_count: u64) -> Markup {
    html! {
        table #deferred {
            (render_table_head(&["Manifest", "Pushed by", "Age", "Attempts", "Missing"]))
            tbody {
                @for record in deferred {
                    tr {
                        td { (render_id(record.id)) }
                        td { (render_text(record.pushed_by.as_deref().unwrap_or("unknown"))) }
                        td { (format_duration(record.age_seconds as f64)) }
                        td { (record.attempt_count) }
                        td.wide { ul {
                            @for missing in record.missing.iter().take(MISSING_ROW_COUNT) {
                                li {
                                    (missing.kind) " " (render_id(missing.id))
                                    @if let Some(path) = &missing.path { " " (render_text(path)) }
                                }
                            }
                            @if record.missing.len() > MISSING_ROW_COUNT {
                                li.muted { "and " (record.missing.len() - MISSING_ROW_COUNT) " more" }
                            }
                        } }
                    }
                }
            }
        }
        @if deferred_count > deferred.len() as u64 {
            p.muted { (deferred.len()) " of " (deferred_count) " are shown. " code { "weir deferred" } " lists all." }
        }
    }
}

fn render_history(manifests: &[ManifestRecord]) -> Markup {
    html! {
        table #history.history {
            (render_table_head(&["Graph", "Manifest", "Branch", "Message", "Author", "Time (UTC)"]))
            tbody {
                @for (manifest, row) in manifests.iter().zip(graph::lay_out_rows(manifests)) {
                    tr {
                        td { (row.render_svg()) }
                        (render_commit_cells(manifest))
                    }
                }
            }
        }
    }
}

fn render_list<T>(records: &ApiResult<Vec<T>>, render_table: impl Fn(&[T]) -> Markup) -> Markup {
    html! {
        @match records {
            Err(error) => (render_error(error)),
            Ok(records) if records.is_empty() => p.muted { "None." },
            Ok(records) => section { (render_table(records)) },
        }
    }
}

fn render_error(error: &ApiError) -> Markup {
    html! { p.bad { "Not available: " (error) "." } }
}

fn render_link(id: Id) -> Markup {
    html! { a href={ "/commits/" (id) } { (render_id(id)) } }
}

fn render_table_head(labels: &[&str]) -> Markup {
    html! { thead { tr { @for label in labels { th scope="col" { (label) } } } } }
}

fn render_state(state: NodeState) -> Markup {
    let name = serde_json::json!(state)
        .as_str()
        .unwrap_or_default()
        .replace('_', " ");
    html! { strong class=(if state == NodeState::Serving { "good" } else { "bad" }) { (name) } }
}

fn render_id(id: Id) -> Markup {
    html! { code title=(id) { (format!("{id:.12}")) } }
}

/// Shows the start of a user's text. `bdi` keeps its direction overrides from reordering its neighbours.
fn render_text(text: &str) -> Markup {
    let first_line = text.lines().next().unwrap_or_default();
    html! { bdi { (format!("{first_line:.MAX_TEXT_LENGTH$}")) } }
}

fn format_duration(seconds: f64) -> String {
    match seconds as u64 {
        0..10 => format!("{seconds:.1} s"),
        seconds @ 10..120 => format!("{seconds} s"),
        seconds @ 120..7200 => format!("{} min", seconds / 60),
        seconds @ 7200..172_800 => format!("{} h", seconds / 3600),
        seconds => format!("{} days", seconds / 86_400),
    }
}
