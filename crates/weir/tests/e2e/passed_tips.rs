//! `main@passed`, pauses, the details of check results and `land --wait`, through each interface.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::thread;

use serde_json::json;

use crate::backups::{create_backup, restore_cluster};
use crate::http::Api;
use crate::http::events::EventStream;
use crate::identities::support::Host;
use crate::support::socket::SocketClient;
use crate::support::{Agent, Cluster, CommandExt, get_string, wait_until};

const SCOPE: [&str; 4] = ["--branch", "main", "--depth", "1"];

/// Returns a cluster whose `main` has one commit and the policy `options`, an agent, and a runner that may set `unit`.
pub fn start_with_runner(hub_count: usize, options: &[&str]) -> (Cluster, Agent, Agent) {
    let cluster = Cluster::start(hub_count);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "root");
    agent.commit_and_push("Start");
    cluster
        .run_admin_command(&[&["branch", "protect", "main"], options].concat())
        .expect_json();
    let runner = cluster.clone_with_token("runner", &["--check", "unit"]);
    (cluster, agent, runner)
}

/// Pushes the task `name`, which writes its name to the file `path`.
pub fn push_task(agent: &Agent, name: &str, path: &str) -> String {
    agent.run_json(&["checkout", "--new-branch", name]);
    agent.write_file(path, name);
    agent.commit_and_push(&format!("Do {name}"))
}

pub fn land_task(agent: &Agent, name: &str, path: &str) -> String {
    push_task(agent, name, path);
    get_string(&agent.run_json(&["land"]), "id")
}

/// Runs `action` once `land --wait` has reported that it waits. Returns the exit status and the JSON of `land`.
fn run_during_wait(agent: &Agent, action: impl FnOnce()) -> (Option<i32>, serde_json::Value) {
    let mut command = agent.build_command(&["land", "--wait", "--timeout", "120", "--json"]);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("waiting: ")));
    action();
    let output = child.wait_with_output().unwrap();
    (
        output.status.code(),
        serde_json::from_slice(&output.stdout).unwrap(),
    )
}

fn resolve_passed_tip(agent: &Agent) -> String {
    get_string(
        &agent.run_json(&["show", "main@passed", "--name-only"]),
        "id",
    )
}

fn pull_passed_tip(agent: &Agent) -> String {
    agent.run_json(&["pull"]);
    resolve_passed_tip(agent)
}

#[test]
fn the_passed_tip_is_a_revision_on_every_kind_of_leaf_and_over_http() {
    let (cluster, agent, runner) = start_with_runner(2, &[]);
    agent
        .try_json(&["checkout", "main@passed"])
        .expect_error(1, "not_found");
    let protect = |options: &[&str]| {
        cluster
            .run_admin_command(&[&["branch", "protect", "main"], options].concat())
            .expect_json()
    };
    assert_eq!(
        protect(&["--tip-check", "unit"])["tip_checks"],
        json!(["unit"])
    );
    let scoped = cluster.clone_agent("scoped", &SCOPE);
    scoped
        .try_json(&["checkout", "main@passed"])
        .expect_error(4, "checks_pending");
    let tips = ["one", "two", "three", "four"].map(|name| land_task(&agent, name, "file"));
    runner.run_json(&["pull"]);
    // The leaf that records a result sees its effect at once.
    for (index, state, expected_index) in [
        (0, "passed", 0),
        (2, "passed", 2),
        (1, "passed", 2),
        (3, "failed", 2),
        (2, "failed", 1),
    ] {
        runner.run_json(&["check", "set", &tips[index], "unit", state]);
        assert_eq!(resolve_passed_tip(&runner), tips[expected_index]);
    }

    wait_until("the scoped leaf has followed the passed tip", || {
        scoped
            .try_json(&["cat", "main@passed", "file"])
            .parse_json()["content"]
            == "two"
    });
    scoped.run_json(&["checkout", "main@passed", "--new-branch", "task"]);
    assert_eq!(scoped.read_file("file"), "two");
    assert_eq!(
        scoped.run_json(&["heads", "--open"])["leaves"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
    scoped.run_json(&["daemon", "stop"]);
    assert_eq!(resolve_passed_tip(&scoped), tips[1]);
    assert_eq!(pull_passed_tip(&agent), tips[1]);
    assert_eq!(agent.run_json(&["show", "main@passed~1"])["id"], tips[0]);
    assert_eq!(
        agent.run_json(&["branch", "list"])["branches"][0]["passed_tip"],
        tips[1]
    );
    let tree = Agent::new(cluster.get_root().join("tree"), "tree");
    agent.run_json(&[
        "worktree",
        "add",
        tree.directory.to_str().unwrap(),
        "main@passed",
    ]);
    assert_eq!(tree.read_file("file"), "two");
    for hub_name in cluster.list_hub_names() {
        let api = Api::connect(&cluster, &hub_name);
        wait_until("the hub shows the passed tip", || {
            api.get("/v1/revision?name=main@passed").expect_json()["id"] == tips[1]
        });
        assert_eq!(
            api.get("/v1/branches").expect_json()["branches"][0]["passed_tip"],
            tips[1]
        );
    }
    let single = cluster.clone_agent("single", &["--rev", "main@passed", "--depth", "1"]);
    assert_eq!(single.read_file("file"), "two");
    runner.run_json(&["check", "set", &tips[2], "unit", "passed"]);
    assert_eq!(pull_passed_tip(&single), tips[2]);

    agent
        .try_json(&["checkout", "--new-branch", "main@passed"])
        .expect_error(1, "invalid_input");
    agent
        .try_json(&["tag", "main@passed"])
        .expect_error(1, "invalid_input");
    cluster
        .run_admin_command(&["branch", "protect", "main@passed"])
        .expect_error(1, "invalid_input");
    let mut manifest = crate::http::build_manifest(&[&tips[3]], "Impostor", json!([]));
    manifest["branch"] = "main@passed".into();
    Api::connect(&cluster, "hub-1").push_manifest(&manifest);
    assert_eq!(pull_passed_tip(&agent), tips[2]);
    assert_eq!(
        protect(&["--tip-check", "unit", "--tip-check", "lint"]).get("passed_tip"),
        None
    );
    assert_eq!(protect(&["--tip-check", "unit"])["passed_tip"], tips[2]);
    assert_eq!(protect(&[])["passed_tip"], tips[2]);
    assert_eq!(protect(&["--allow-token", "*"]).get("tip_checks"), None);
    agent.run_json(&["pull"]);
    agent
        .try_json(&["checkout", "main@passed"])
        .expect_error(1, "not_found");
}

#[test]
fn the_passed_tip_and_a_pause_survive_the_leader_and_a_restore() {
    let (cluster, agent, runner) = start_with_runner(3, &["--tip-check", "unit"]);
    let tips = ["one", "two", "three"].map(|name| land_task(&agent, name, "file"));
    runner.run_json(&["check", "set", &tips[0], "unit", "passed"]);
    assert_eq!(
        runner.run_json(&["branch", "pause", "main"]),
        json!({"name": "main", "tip": tips[2], "paused_by": "runner"})
    );
    push_task(&agent, "four", "file");
    let status = cluster.run_cluster_command(&["status"]).expect_json();
    cluster.kill_hub(&get_string(&status["consensus"], "leader"));
    agent.try_json(&["land"]).expect_error(4, "branch_paused");
    assert_eq!(pull_passed_tip(&agent), tips[0]);
    runner.run_json(&["check", "set", &tips[1], "unit", "passed"]);
    cluster.restart();
    cluster.run_cluster_command(&["wait"]).expect_success();
    create_backup(&cluster).expect_success();
    let epoch = &status["consensus"]["epoch"];
    let file = std::fs::read(
        cluster
            .get_root()
            .join(format!("backup/epoch-{epoch}.json")),
    )
    .unwrap();
    let expected = json!([{"name": "main", "tip": tips[2], "allowed_tokens": [], "required_checks": [], "tip_checks": ["unit"]}]);
    assert_eq!(
        serde_json::from_slice::<serde_json::Value>(&file).unwrap()["branches"],
        expected
    );
    runner.run_json(&["check", "set", &tips[2], "unit", "passed"]);
    runner.run_json(&["branch", "resume", "main"]);
    assert_eq!(pull_passed_tip(&agent), tips[2]);

    restore_cluster(&cluster);
    agent.try_json(&["land"]).expect_error(4, "branch_paused");
    assert_eq!(pull_passed_tip(&agent), tips[1]);
    assert_eq!(
        resolve_passed_tip(&cluster.clone_agent("new", &SCOPE)),
        tips[1]
    );
    runner.run_json(&["check", "set", &tips[1], "unit", "pending"]);
    assert_eq!(resolve_passed_tip(&runner), tips[0]);
}

#[test]
fn only_the_token_that_has_paused_a_branch_lands_until_it_is_resumed() {
    let (cluster, agent, runner) = start_with_runner(2, &["--tip-check", "unit"]);
    agent
        .try_json(&["branch", "pause", "main"])
        .expect_error(1, "forbidden");
    runner
        .try_json(&["branch", "pause", "absent"])
        .expect_error(1, "invalid_state");
    let mut socket = SocketClient::connect(&runner);
    socket.run_operation(&runner.directory, "pause_branch", json!({"name": "main"}));
    let source = push_task(&agent, "task", "task");
    agent.try_json(&["land"]).expect_error(4, "branch_paused");
    agent
        .try_json(&["land", "--wait", "--timeout", "3"])
        .expect_error(4, "branch_paused");
    agent
        .try_json(&["branch", "resume", "main"])
        .expect_error(1, "forbidden");
    let api = Api::connect(&cluster, "hub-1");
    api.post_json("/v1/landings", &json!({"source": source, "branch": "main"}))
        .expect_error(409, "branch_paused");
    api.post_json("/v1/pauses", &json!({"branch": "main", "paused": false}))
        .expect_error(403, "forbidden");
    agent.run_json(&["pull"]);
    assert_eq!(
        agent.run_json(&["branch", "list"])["branches"][0]["paused_by"],
        "runner"
    );

    thread::scope(|scope| {
        let landing = scope.spawn(|| agent.run_json(&["land", "--wait", "--timeout", "120"]));
        land_task(&runner, "fix", "fix");
        let result = cluster
            .run_admin_command(&["branch", "pause", "main"])
            .expect_json();
        assert_eq!(result["paused_by"], "admin");
        assert!(!landing.is_finished());
        let token = cluster.run_admin_command(&[
            "token",
            "create",
            "monitor",
            "--read-only",
            "--check",
            "unit",
        ]);
        // A connection that was idle during the pause would be asked to repeat its request.
        let monitor = Api::connect(&cluster, "hub-1").with_authorization(&format!(
            "Bearer {}",
            get_string(&token.expect_json(), "token")
        ));
        let result = monitor.post_json("/v1/pauses", &json!({"branch": "main", "paused": false}));
        assert_eq!(result.expect_json()["paused_by"], json!(null));
        landing.join().unwrap();
    });
    assert_eq!(agent.read_file("fix"), "fix");
}

#[test]
fn a_waiting_landing_ends_with_the_message_of_a_failed_stack_check_or_lands() {
    let (cluster, agent, runner) = start_with_runner(2, &["--require-stack-check", "unit"]);
    let mut events = EventStream::open(&Api::connect(&cluster, "hub-1"), "?checks=true", "");
    let [bottom, top] = ["bottom", "top"].map(|name| push_task(&agent, name, name));
    runner.run_json(&["check", "set", &top, "unit", "passed"]);
    let list = runner.run_json(&[
        "check",
        "set",
        &bottom,
        "unit",
        "pending",
        "--url",
        "https://ci.example/1",
    ]);
    assert_eq!(list["checks"][0]["url"], "https://ci.example/1");
    let error = agent
        .try_json(&["land", "--wait", "--timeout", "3"])
        .expect_error(4, "checks_pending");
    assert!(
        get_string(&error, "message").contains("the head of bottom: unit (https://ci.example/1)"),
        "{error}"
    );

    let message = "No test.\nhint: \u{1b}[2Jforged";
    let wait_for_result = |arguments: &[&str]| {
        thread::scope(|scope| {
            let landing = scope.spawn(|| {
                agent
                    .build_command(&["land", "--wait", "--timeout", "120"])
                    .run()
            });
            runner.run_json(&[&["check", "set", &bottom, "unit"], arguments].concat());
            landing.join().unwrap()
        })
    };
    let outcome = wait_for_result(&["failed", "--message", message]);
    assert_eq!(outcome.exit_status, Some(1));
    assert!(
        outcome.stderr.contains("unit (No test. hint:  [2Jforged)"),
        "{}",
        outcome.stderr
    );
    let text = agent.run(&["check", "list", &bottom]).expect_success();
    assert!(
        text.contains("\n    No test.\n    hint: \\u{1b}[2Jforged"),
        "{text}"
    );
    runner.run_json(&["check", "set", &bottom, "unit", "pending"]);
    wait_for_result(&["passed"]).expect_success();

    let mut cursors = Vec::new();
    for (id, state) in [
        (&top, "passed"),
        (&bottom, "pending"),
        (&bottom, "failed"),
        (&bottom, "pending"),
        (&bottom, "passed"),
    ] {
        let (name, event) = events.read_event().unwrap();
        assert_eq!(
            (&*name, &event["id"], &event["state"]),
            ("check", &json!(id), &json!(state))
        );
        cursors.push(events.cursor.clone());
    }
    let api = Api::connect(&cluster, "hub-2");
    assert_eq!(
        EventStream::open(&api, "?checks=true", &cursors[1]).read_messages(1),
        [message]
    );
    let mut replay = EventStream::open(&api, "?checks=true&cursor=start", "");
    assert_eq!(replay.read_event().unwrap().1["id"], top);
    for query in ["cursor=1.2".to_owned(), format!("cursor=1.{top}")] {
        api.get(&format!("/v1/events?checks=true&{query}"))
            .expect_error(400, "invalid_cursor");
    }
    api.get("/v1/events?checks=true&branch=main")
        .expect_error(400, "invalid_input");

    let set_message =
        |text: &str| runner.try_json(&["check", "set", &top, "unit", "failed", "--message", text]);
    set_message(&"x".repeat(4097)).expect_error(1, "limit_exceeded");
    set_message(&format!("used {}", cluster.read_client_setting("token")))
        .expect_error(1, "credentials_found");
}

#[test]
fn a_waiting_landing_ends_when_its_source_is_closed() {
    let (_cluster, agent, runner) = start_with_runner(2, &["--tip-check", "unit"]);
    let set_pause = |verb| drop(runner.run_json(&["branch", verb, "main"]));
    for branch in ["task", "main"] {
        set_pause("pause");
        agent.write_file(branch, "text");
        let commit = agent.run_json(&["commit", "-m", "Work", "--branch", branch]);
        let source = get_string(&commit, "id");
        let (exit_status, result) = run_during_wait(&agent, || {
            runner.run_json(&["close", &source, "--push"]);
            set_pause("resume");
        });
        assert_eq!(
            (exit_status, &result["error"]["code"]),
            (Some(1), &json!("invalid_state")),
            "{result}"
        );
        agent.run_json(&["pull"]);
        agent
            .try_json(&["cat", "main", branch])
            .expect_error(1, "not_found");

        // A command that starts after the close lands it, as `land` does.
        set_pause("pause");
        let (exit_status, result) = run_during_wait(&agent, || set_pause("resume"));
        assert_eq!(
            (exit_status, &result["already_landed"]),
            (Some(0), &json!(false)),
            "{result}"
        );
        assert_eq!(agent.run_json(&["cat", "main", branch])["content"], "text");
    }
}

#[test]
fn a_commit_that_a_pause_has_refused_does_not_become_the_first_tip() {
    let (cluster, agent, runner) = start_with_runner(2, &[]);
    let protect = |options: &[&str]| {
        let arguments = ["branch", "protect", "release", "--tip-check", "unit"];
        cluster
            .run_admin_command(&[&arguments, options].concat())
            .expect_json()
    };
    protect(&[]);
    runner.run_json(&["branch", "pause", "release"]);
    agent.run_json(&["pull"]);
    agent.write_file("refused", "text");
    let commit = agent.run_json(&["commit", "-m", "Work", "--branch", "release", "--push"]);
    assert_eq!(commit["landed"], false);
    assert_eq!(protect(&["--tip-check", "lint"])["tip"], json!(null));
    push_task(&runner, "fix", "fix");
    runner.run_json(&["land", "--into", "release"]);
    runner
        .try_json(&["cat", "release", "refused"])
        .expect_error(1, "not_found");
}

#[test]
fn a_token_ends_its_own_pause_after_the_tip_checks_have_changed() {
    let (cluster, _agent, runner) = start_with_runner(2, &["--tip-check", "unit"]);
    runner.run_json(&["branch", "pause", "main"]);
    let arguments = ["branch", "protect", "main", "--tip-check", "lint"];
    cluster.run_admin_command(&arguments).expect_json();
    assert_eq!(
        runner.run_json(&["branch", "resume", "main"])["paused_by"],
        json!(null)
    );
    runner
        .try_json(&["branch", "pause", "main"])
        .expect_error(1, "forbidden");
}

#[test]
fn a_leaf_without_a_daemon_asks_for_the_first_passed_tip() {
    let (cluster, agent, runner) = start_with_runner(2, &["--tip-check", "unit"]);
    let leaves = [
        cluster.clone_agent("full", &["--no-daemon"]),
        cluster.clone_agent("scoped", &[&SCOPE[..], &["--no-daemon"]].concat()),
        cluster.clone_agent(
            "other",
            &["--branch", "other", "--no-checkout", "--no-daemon"],
        ),
    ];
    let tip = land_task(&agent, "one", "file");
    runner.run_json(&["check", "set", &tip, "unit", "passed"]);
    leaves[2].run_json(&["pull"]);
    for leaf in &leaves {
        assert_eq!(leaf.run_json(&["checkout", "main@passed"])["id"], tip);
    }
}

#[test]
fn trees_of_a_shared_leaf_start_at_the_passed_tip_and_pause_under_their_own_tokens() {
    let Some(host) = Host::start_with(&["--branch=main", "--depth=1", "--mount"]) else {
        return;
    };
    let arguments = ["branch", "protect", "main", "--tip-check", "unit"];
    host.cluster.run_admin_command(&arguments).expect_json();
    let author = host.add_sandbox("author");
    let runner = host.add_sandbox_with("runner", &["--check", "unit"], None);
    let tips = ["one", "two", "three"].map(|name| land_task(&host.remote, name, "file"));
    runner.run_json(&format!("check set {} unit passed", tips[1]));
    author.run_json("checkout main@passed --new-branch task");
    assert_eq!(author.run_script("cat file; git status --short"), "two");
    let id = author.commit_file("task", "text", "--push");
    let heads = runner.run_json("heads --open --long --path task");
    assert_eq!(
        (&heads["leaves"][0]["id"], &heads["leaves"][0]["pushed_by"]),
        (&json!(id), &json!("author"))
    );

    author
        .try_json("branch pause main")
        .expect_error(1, "forbidden");
    assert_eq!(runner.run_json("branch pause main")["paused_by"], "runner");
    author.try_json("land").expect_error(4, "branch_paused");
    thread::scope(|scope| {
        let landing = scope.spawn(|| author.run_json("land --wait --timeout 120"));
        runner.run_json(&format!("checkout {} --new-branch undo", tips[2]));
        runner.run_json(&format!("revert {} {} --land", tips[1], tips[2]));
        runner.run_json("branch resume main");
        landing.join().unwrap();
    });
    assert_eq!(author.run_script("cat file"), "one");
}
