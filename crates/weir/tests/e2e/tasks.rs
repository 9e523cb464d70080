//! Seeing the open work, finding an agent's landings, and undoing several at once.

use std::fs;

use serde_json::{Value, json};

use crate::http::Api;
use crate::passed_tips::{land_task, push_task, start_with_runner};
use crate::support::socket::SocketClient;
use crate::support::{Agent, collect_field, get_string, wait_until};

const SCOPE: [&str; 4] = ["--branch", "main", "--depth", "1"];

/// Returns `field` of each record of a list, which it fetches one record at a time.
fn collect_paged_field(agent: &Agent, arguments: &[&str], key: &str, field: &str) -> Vec<String> {
    let (mut values, mut cursor) = (Vec::new(), None::<String>);
    loop {
        let mut options = vec![arguments[0], "--limit", "1"];
        options.extend(cursor.iter().flat_map(|cursor| ["--cursor", cursor]));
        let page = agent.run_json(&[&options, &arguments[1..]].concat());
        values.extend(collect_field(&page[key], field));
        cursor = page["next_cursor"].as_str().map(str::to_owned);
        if cursor.is_none() {
            return values;
        }
    }
}

#[test]
fn heads_are_listed_by_the_paths_that_their_unlanded_work_changes() {
    let (cluster, agent, runner) = start_with_runner(2, &[]);
    let start = |revision: &str| drop(agent.run_json(&["checkout", revision]));
    // Its first commit changes the path, and its head does not.
    push_task(&agent, "early", "src/a");
    agent.write_file("other", "text");
    let early = agent.commit_and_push("Polish\n\nThe body.");
    let stacked = push_task(&agent, "stacked", "docs/a");
    start("main");
    push_task(&agent, "undone", "src/a");
    agent.run_json(&["revert", "HEAD", "--push"]);
    start("main");
    push_task(&agent, "merging", "docs/b");
    start("main");
    let landed = push_task(&agent, "landed", "src/b");
    push_task(&agent, "continuing", "docs/c");
    let list = |agent: &Agent, path: &str| {
        collect_paged_field(
            agent,
            &["heads", "--open", "--path", path],
            "leaves",
            "branch",
        )
    };
    assert_eq!(list(&agent, "src/b"), ["continuing", "landed"]);
    start(&landed);
    agent.run_json(&["land"]);
    start("merging");
    agent.run_json(&["merge", "main", "--push"]);
    runner.run_json(&[
        "check",
        "set",
        &early,
        "unit",
        "failed",
        "--message",
        "Slow",
    ]);

    let scoped = cluster.clone_agent("scoped", &SCOPE);
    agent.run_json(&["pull"]);
    wait_until("the hub has every head", || {
        list(&scoped, "docs").len() == 3
    });
    for leaf in [&agent, &scoped] {
        for path in ["src", "src/", "src/a"] {
            assert_eq!(list(leaf, path), ["early", "stacked"], "{path}");
        }
        assert_eq!(list(leaf, "src/b"), [""; 0]);
        assert_eq!(
            list(leaf, "."),
            ["continuing", "early", "merging", "stacked"]
        );
        assert_eq!(list(leaf, "docs"), ["continuing", "merging", "stacked"]);
    }
    let query = "/v1/leaves?open=true&long=true&path=src";
    let api = Api::connect(&cluster, "hub-2");
    wait_until("the hub shows the result", || {
        api.get(query).expect_json()["leaves"][0]["checks"][0]["message"] == "Slow"
    });
    let page = agent.run_json(&["heads", "--open", "--long", "--path", "src"]);
    assert_eq!(page, api.get(query).expect_json());
    let parameters = json!({"open": true, "long": true, "path": "src"});
    assert_eq!(
        page,
        SocketClient::connect(&agent).run_operation(&agent.directory, "heads", parameters)
    );
    let get_fields = |head: &Value| {
        json!([
            head["id"],
            head["subject"],
            head["pushed_by"],
            head["checks"].as_array().unwrap().len()
        ])
    };
    assert_eq!(
        get_fields(&page["leaves"][0]),
        json!([early, "Polish", "default", 1])
    );
    assert_eq!(
        get_fields(&page["leaves"][1]),
        json!([stacked, "Do stacked", "default", 0])
    );
    let text = agent
        .run(&["heads", "--long", "--branch", "early"])
        .expect_success();
    assert!(text.ends_with("  default  unit=failed  Polish\n"), "{text}");
    assert_eq!(
        agent.run_json(&["heads", "--open"])["leaves"][0].get("subject"),
        None
    );
    api.get("/v1/leaves?path=../a")
        .expect_error(400, "invalid_path");
}

#[test]
fn the_log_is_filtered_by_token_time_and_message_and_has_patches() {
    let (cluster, _, _) = start_with_runner(2, &[]);
    let api = Api::connect(&cluster, "hub-1");
    let root = get_string(&api.get("/v1/revision?name=main").expect_json(), "id");
    // The clock of the third is wrong.
    let mut parent = root;
    for (message, year) in [
        ("Old", 2001),
        ("Newer\n\nFixes (7)", 2011),
        ("Wrong clock", 1990),
        ("Newest", 2021),
    ] {
        let mut manifest = crate::http::build_manifest(&[&parent], message, json!([]));
        (manifest["branch"], manifest["time"]) =
            ("dated".into(), format!("{year}-06-01T00:00:00Z").into());
        parent = api.push_manifest(&manifest);
    }
    let agents = ["agent-1", "agent-10"].map(|name| cluster.clone_with_token(name, &[]));
    let landings = [(0, "one"), (1, "two"), (0, "three")].map(|(index, name)| {
        agents[index].run_json(&["pull"]);
        agents[index].run_json(&["checkout", "main"]);
        land_task(&agents[index], name, name)
    });
    let scoped = cluster.clone_agent("scoped", &SCOPE);
    for leaf in [&agents[0], &scoped] {
        let list = |arguments: &[&str], field: &str| {
            collect_paged_field(leaf, &[&["log"], arguments].concat(), "manifests", field)
        };
        let list_landings = |name| list(&["main", "--first-parent", "--pushed-by", name], "id");
        assert_eq!(list_landings("agent-1"), [&*landings[2], &landings[0]]);
        assert_eq!(list_landings("agent-1?"), [&*landings[1]]);
        assert_eq!(list_landings("agent-*").len(), 3);
        assert_eq!(
            list(
                &["--all", "--pushed-by", "agent-10", "--grep", "^Do "],
                "message"
            ),
            ["Do two"]
        );
        assert_eq!(
            list(
                &["dated", "--since", "2005-01-01", "--grep", "^(Old|New)"],
                "message"
            ),
            ["Newest", "Newer\n\nFixes (7)"]
        );
        assert_eq!(
            list(&["dated", "--grep", r"^Fixes \(7\)$"], "message").len(),
            1
        );
        assert_eq!(
            list(&["main", "--first-parent", "--since", "1 hour ago"], "id").len(),
            4
        );
        assert_eq!(list(&["main", "--since", "2999-01-01"], "id").len(), 0);

        let patches = leaf.run_json(&["log", "-p", "main", "--first-parent", "--limit", "2"]);
        assert!(
            get_string(&patches["manifests"][1], "diff").contains("\n+two\n"),
            "{patches}"
        );
        assert_eq!(patches["manifests"][0]["pushed_by"], "agent-1");
        let text = leaf
            .run(&["log", "-p", "main", "--since", "1h"])
            .expect_success();
        assert_eq!(
            (
                text.matches("Manifest: ").count(),
                text.matches("\n+two\n").count()
            ),
            (7, 1),
            "{text}"
        );
        let text = leaf
            .run(&["log", "-p", "main", "--", "one"])
            .expect_success();
        assert!(
            text.contains("    Do one\n\ndiff --git a/one b/one\n") && !text.contains("two"),
            "{text}"
        );
        leaf.try_json(&["log", "--grep", "("])
            .expect_error(1, "invalid_input");
        leaf.try_json(&["log", "--since", "soon"])
            .expect_error(1, "invalid_input");
    }
    let page = api
        .get("/v1/timeline?since=2015-01-01&grep=New&pushed_by=def*")
        .expect_json();
    assert_eq!(collect_field(&page["manifests"], "message"), ["Newest"]);
}

#[test]
fn several_landings_are_reverted_in_one_commit_in_any_order_or_not_at_all() {
    let (cluster, agent, _) = start_with_runner(2, &[]);
    let land_change = |name: &str, change: &dyn Fn()| {
        agent.run_json(&["checkout", "--new-branch", name]);
        change();
        get_string(
            &agent.run_json(&["commit", "-m", name, "--land"]),
            "landing_id",
        )
    };
    let land_lines = |name: &str, lines: [&str; 3]| {
        land_change(name, &|| {
            agent.write_file("lines", lines.join("\n-\n-\n-\n") + "\n")
        })
    };
    land_lines("base", ["a", "b", "c"]);
    let first = land_lines("first", ["A", "b", "c"]);
    let addition = land_change("addition", &|| agent.write_file("temporary", "text"));
    land_lines("other", ["A", "B", "c"]);
    let second = land_lines("second", ["AA", "B", "C"]);
    let deletion = land_change("deletion", &|| {
        fs::remove_file(agent.directory.join("temporary")).unwrap()
    });

    let scoped = cluster.clone_agent("scoped", &SCOPE);
    for (leaf, name) in [(&agent, "undo-full"), (&scoped, "undo-scoped")] {
        leaf.run_json(&["checkout", &deletion, "--new-branch", name]);
        let error = leaf
            .try_json(&["revert", &deletion, &first])
            .expect_error(1, "invalid_state");
        assert_eq!(
            (&error["conflicting_id"], &error["paths"]),
            (&json!(first), &json!(["lines"]))
        );
        // A script's unset variable must not shorten the list.
        leaf.try_json(&["revert", "", &deletion])
            .expect_error(1, "not_found");
        let status = leaf.run_json(&["status"]);
        assert_eq!(
            (&status["id"], &status["changes"]),
            (&json!(deletion), &json!([]))
        );

        leaf.run_json(&[
            "revert", &addition, &first, &deletion, &second, &first, "--push",
        ]);
        assert_eq!(leaf.read_file("lines"), "a\n-\n-\n-\nB\n-\n-\n-\nc\n");
        let commit = leaf.run_json(&["show"]);
        assert_eq!(commit["parents"], json!([deletion]));
        assert_eq!(collect_field(&commit["files"], "path"), ["lines"]);
        assert!(
            get_string(&commit, "message")
                .starts_with(&format!("Revert 4 commits\n\nThis reverts {deletion}"))
        );
        leaf.try_json(&["revert", &addition, &deletion])
            .expect_error(1, "nothing_to_commit");
        leaf.run_json(&["verify"]);
    }
    agent
        .try_json(&["cherry-pick", &first, &second])
        .expect_error(2, "usage");
    agent.run_json(&["checkout", &deletion, "--new-branch", "undo-socket"]);
    let parameters = json!({"revisions": [first, second], "land": true});
    SocketClient::connect(&agent).run_operation(&agent.directory, "revert", parameters);
    assert_eq!(
        agent.run_json(&["cat", "main", "lines"])["content"],
        scoped.read_file("lines")
    );
}
