//! The status page and the metrics.

use std::process::Command;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::json;

use super::{Api, build_manifest, hash_blob};
use crate::support::{Cluster, CommandExt, get_string, wait_until};

const MARKUP: &str = "<script>document.title='ran'</script><img/src=x>\"&amp;";
const ESCAPED_MARKUP: &str = "&lt;script&gt;document.title='ran'&lt;/script&gt;&lt;img/src=x&gt;";

/// Pushes forks, a merge and a deferred manifest. [`MARKUP`] is a branch, an author, a message and a missing path.
fn push_history(api: &Api) {
    let push = |parents: &[&str], branch: &str, author: &str, message: &str| {
        let mut manifest = build_manifest(parents, message, json!([]));
        (manifest["branch"], manifest["author"]) = (json!(branch), json!(author));
        api.push_manifest(&manifest)
    };
    let root = push(&[], "main", "agent-1", "Add the parser\n\nWith tests.");
    let topic = push(
        &[&root],
        "faster-lexer",
        "agent-2",
        "Tokenize without copying",
    );
    let main = push(
        &[&root],
        "main",
        "agent-3",
        "Report the line of a syntax error",
    );
    push(&[&main], MARKUP, MARKUP, MARKUP);
    let topic = push(
        &[&topic],
        "faster-lexer",
        "agent-2",
        &"A long message. ".repeat(1000),
    );
    let merge = push(&[&main, &topic], "main", "agent-2", "Merge faster-lexer");
    let paths = [MARKUP, "src/a.rs", "src/b.rs"];
    let entries = paths.map(|path| json!({"path": path, "mode": "file", "id": hash_blob(path)}));
    api.push_manifest(&build_manifest(&[&merge], "Deferred", json!(entries)));
    wait_until("the leader has closed the merged branch", || {
        let page = String::from_utf8(api.get("/").expect_bytes()).unwrap();
        page.contains("Close the landed")
    });
}

#[track_caller]
fn check_page(page: &str) {
    assert!(
        !page.contains("<script") && !page.contains("<img"),
        "{page}"
    );
    assert_eq!(page.matches(ESCAPED_MARKUP).count(), 6, "{page}");
    assert_eq!(page.matches("<circle").count(), 7, "{page}");
    for expected in [
        "<title>hub-1 - weir</title>",
        "<td>hub-2</td>",
        "Merge faster-lexer",
        &hash_blob(MARKUP),
    ] {
        assert!(page.contains(expected), "expected {expected:?} in {page}");
    }
}

/// Lands a commit with [`MARKUP`] as its author, message, path and content. Returns the status page's link to the tip.
fn push_markup_file(api: &Api) -> String {
    let tip = get_string(&api.get("/v1/revision?name=main").expect_json(), "id");
    let entries = json!([
        {"path": MARKUP, "mode": "file", "text": format!("{MARKUP}\u{202e}\n")},
        {"path": "large", "mode": "file", "text": format!("{:1000}\n", "line").repeat(1000)},
    ]);
    let mut manifest = build_manifest(&[&tip], &format!("Subject\n\n{MARKUP}"), entries);
    manifest["author"] = json!(MARKUP);
    let link = format!("/commits/{}", api.push_manifest(&manifest));
    wait_until("the status page links to the tip and its landing", || {
        let page = String::from_utf8(api.get("/").expect_bytes()).unwrap();
        page.matches(&format!("href=\"{link}\"")).count() == 3
    });
    link
}

#[track_caller]
fn check_commit_page(page: &str) {
    assert!(!page.contains("<script") && !page.contains("<img") && !page.contains('\u{202e}'));
    for expected in [
        &format!("<bdi>{ESCAPED_MARKUP}"),
        &format!("<div>{ESCAPED_MARKUP}"),
        &format!("<div class=\"good\">+{ESCAPED_MARKUP}"),
        " - weir</title>",
        "The diff is cut off",
    ] {
        assert!(
            page.contains(expected),
            "expected {expected:?} in {page:.9000}"
        );
    }
}

#[test]
fn the_page_takes_a_basic_password_and_escapes_text() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    push_history(&api);
    let with_password = |password| {
        api.with_authorization(&format!(
            "Basic {}",
            STANDARD.encode(format!(":{password}"))
        ))
    };
    for client in [
        api.with_authorization(""),
        with_password("wrong".to_owned()),
    ] {
        client
            .get("/commits/main")
            .expect_error(401, "unauthenticated");
        let reply = client.get("/");
        reply.expect_error(401, "unauthenticated");
        assert!(reply.get_header("www-authenticate").starts_with("Basic "));
    }

    let browser = with_password(cluster.read_client_setting("token"));
    let reply = browser.get("/");
    assert!(
        reply
            .get_header("content-security-policy")
            .starts_with("default-src 'none'")
    );
    check_page(&String::from_utf8(reply.expect_bytes()).unwrap());
    let commit_page = browser.get(&push_markup_file(&api)).expect_bytes();
    check_commit_page(&String::from_utf8(commit_page).unwrap());
    // A browser would attach these credentials to another site's form, so they open nothing else.
    browser
        .send("POST", "/v1/blobs", b"")
        .expect_error(401, "unauthenticated");
}

/// Set `WEIR_SCREENSHOT` or `WEIR_COMMIT_SCREENSHOT` to a PNG file's path to keep a screenshot.
#[test]
#[ignore = "needs chromium on PATH"]
fn chromium_renders_the_page_with_text_as_text() {
    let cluster = Cluster::start(3);
    // A change of the leader after the pushes can add a second closing manifest to the graph.
    cluster.kill_hub("hub-3");
    push_history(&Api::connect(&cluster, "hub-1"));
    let hub_url = cluster.get_hub("hub-1").api_url;
    check_page(&render_in_chromium(&cluster, &hub_url, "WEIR_SCREENSHOT"));
    let link = push_markup_file(&Api::connect(&cluster, "hub-1"));
    check_commit_page(&render_in_chromium(
        &cluster,
        &(hub_url + &link),
        "WEIR_COMMIT_SCREENSHOT",
    ));
}

/// Follows the links from the status page to a task of two commits, and checks each page that `fetch_page` returns.
fn check_task_pages(fetch_page: impl Fn(&Cluster, &str) -> String) {
    use crate::passed_tips::{land_task, push_task, start_with_runner};

    let (cluster, agent, runner) = start_with_runner(2, &["--tip-check", "unit"]);
    let reviewer = cluster.clone_with_token("reviewer", &["--check", "review"]);
    push_task(&agent, "faster-lexer", "lexer.rs");
    agent.write_file("parser.rs", MARKUP);
    let head = agent.commit_and_push(MARKUP);
    agent.run_json(&["checkout", "main"]);
    let tip = land_task(&agent, "landed", "landed.rs");
    push_task(&agent, "manual", "README");
    let script_url = "javascript:document.title='ran'";
    let message = format!("Two problems:\n{MARKUP}");
    reviewer.run_json(&[
        "check",
        "set",
        &head,
        "review",
        "failed",
        "--message",
        &message,
        "--url",
        script_url,
    ]);
    runner.run_json(&[
        "check",
        "set",
        &head,
        "unit",
        "pending",
        "--url",
        "https://ci.example/runs/7?a=1&b=2",
    ]);
    runner.run_json(&["check", "set", &tip, "unit", "passed"]);
    runner.run_json(&["branch", "pause", "main"]);
    let api = Api::connect(&cluster, "hub-1");
    wait_until("the hub shows the pause and the results", || {
        let branch = &api.get("/v1/branches").expect_json()["branches"][0];
        branch["paused_by"] == "runner" && branch["passed_tip"] == tip
    });

    let link = format!("/tasks/{head}");
    let check_page = |path: &str, expected_texts: &[&str], unexpected_texts: &[&str]| {
        let page = fetch_page(&cluster, path);
        for text in expected_texts
            .iter()
            .chain(&[ESCAPED_MARKUP, " - weir</title>"])
        {
            assert!(page.contains(text), "expected {text:?} in {page}");
        }
        for text in unexpected_texts
            .iter()
            .chain(&["<script", "<img", "href=\"javascript"])
        {
            assert!(!page.contains(text), "unexpected {text:?} in {page}");
        }
    };
    let failure = "review <strong class=\"bad\">failed</strong>";
    check_page(
        "/",
        &[
            "href=\"/tasks\"",
            &link,
            failure,
            "is paused: only <bdi>runner",
            "@passed, by unit: <a",
        ],
        &[],
    );
    check_page("/tasks?path=", &[&link, failure, "Do manual"], &[&tip]);
    check_page(
        "/tasks?path=lexer.rs",
        &[&link, "value=\"lexer.rs\""],
        &["Do manual"],
    );
    let check_texts = [
        "<div>Two problems:</div>",
        script_url,
        "<a href=\"https://ci.example/runs/7?a=1&amp;b=2\"",
    ];
    check_page(
        &format!("/commits/{head}"),
        &[&check_texts[..], &[&link]].concat(),
        &["lexer.rs"],
    );
    check_page(
        &link,
        &[
            &check_texts[..],
            &["+faster-lexer", "b/parser.rs", "lacks: 2"],
        ]
        .concat(),
        &["landed.rs"],
    );
}

#[test]
fn a_task_has_a_page_with_its_whole_diff_and_its_checks() {
    check_task_pages(|cluster, path| {
        String::from_utf8(Api::connect(cluster, "hub-1").get(path).expect_bytes()).unwrap()
    });
}

/// Set `WEIR_TASK_SCREENSHOT` to a PNG file's path to keep a screenshot.
#[test]
#[ignore = "needs chromium on PATH"]
fn chromium_renders_a_task_with_its_checks_as_text() {
    check_task_pages(|cluster, path| {
        render_in_chromium(
            cluster,
            &(cluster.get_hub("hub-1").api_url + path),
            "WEIR_TASK_SCREENSHOT",
        )
    });
}

/// Returns the document at `url`, after any script has run.
fn render_in_chromium(cluster: &Cluster, url: &str, screenshot_variable: &str) -> String {
    let credentials = format!("://user:{}@", cluster.read_client_setting("token"));
    let screenshot = std::env::var(screenshot_variable).map(|path| format!("--screenshot={path}"));
    let outcome = Command::new("chromium")
        .args([
            "--headless",
            "--disable-gpu",
            "--no-first-run",
            "--no-proxy-server",
            "--window-size=1280,740",
        ])
        .args([
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
        ])
        // The cluster's certificate authority is not in the browser's trust store.
        .args(["--ignore-certificate-errors", "--dump-dom"])
        .args(
            rustix::process::geteuid()
                .is_root()
                .then_some("--no-sandbox"),
        )
        .args(screenshot)
        .arg(format!(
            "--user-data-dir={}",
            cluster.get_root().join("chromium").display()
        ))
        .arg(url.replace("://", &credentials))
        .run();
    outcome.expect_success()
}

#[test]
fn the_example_alerts_use_only_metrics_that_a_hub_exports() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let entries = json!([{"path": "a", "mode": "file", "id": hash_blob("absent")}]);
    let result = api
        .post_json("/v1/manifests", &build_manifest(&[], "Deferred", entries))
        .expect_json();
    assert_eq!(get_string(&result, "state"), "deferred");
    let metrics = String::from_utf8(api.get("/metrics").expect_bytes()).unwrap();
    assert!(
        metrics.contains("\nweir_deferred_manifests 1\n"),
        "{metrics}"
    );

    let list_names = |text: &str| -> Vec<String> {
        let words =
            text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
        words
            .filter(|word| word.starts_with("weir_"))
            .map(str::to_owned)
            .collect()
    };
    let exported_names = list_names(&metrics);
    for path in [
        "examples/prometheus/alerts.yml",
        "docs/reference/monitoring.md",
    ] {
        let text = std::fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR")))
            .unwrap();
        let names = list_names(&text);
        assert!(!names.is_empty());
        names
            .iter()
            .for_each(|name| assert!(exported_names.contains(name), "{path} names {name}"));
    }
}
