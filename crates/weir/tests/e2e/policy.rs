//! Allowed tokens and required checks, through each interface.

use std::io::{Read, Write};
use std::time::Duration;
use std::{fs, thread};

use serde_json::json;

use crate::http::{Api, build_manifest, connect_tls, hash_blob};
use crate::support::{Agent, Cluster, Signal, get_string, run_git, wait_until};

/// Returns a cluster whose `main` has one commit and the policy `options`, with an agent of the token `default`.
fn start_with_policy(options: &[&str]) -> (Cluster, Agent, String) {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "root");
    let root = agent.commit_and_push("Start");
    cluster
        .run_admin_command(&[&["branch", "protect", "main"], options].concat())
        .expect_json();
    (cluster, agent, root)
}

fn pull_tip(agent: &Agent) -> String {
    agent.run_json(&["pull"]);
    get_string(&agent.run_json(&["branch", "list"])["branches"][0], "tip")
}

fn connect_with_token(cluster: &Cluster, arguments: &[&str]) -> Api {
    let token = cluster
        .run_admin_command(&[&["token", "create"], arguments].concat())
        .expect_json();
    Api::connect(cluster, "hub-2")
        .with_authorization(&format!("Bearer {}", get_string(&token, "token")))
}

#[test]
fn only_an_allowed_token_lands() {
    let (cluster, agent, root) = start_with_policy(&["--allow-token", "release-*"]);
    agent.write_file("direct", "text");
    let commit = agent.run_json(&["commit", "-m", "Direct", "--push"]);
    assert_eq!(commit["landed"], false);
    assert_eq!(agent.run_json(&["push"])["landed"], false);
    let error = agent.try_json(&["land"]).expect_error(1, "forbidden");
    assert!(get_string(&error, "message").contains("release-*"));
    let api = Api::connect(&cluster, "hub-1");
    api.post_json(
        "/v1/landings",
        &json!({"source": commit["id"], "branch": "main"}),
    )
    .expect_error(403, "forbidden");
    let manifest = build_manifest(&[&root], "HTTP", json!([]));
    assert_eq!(
        api.post_json("/v1/manifests", &manifest).expect_json()["landed"],
        false
    );
    assert_eq!(pull_tip(&agent), root);
    assert_eq!(
        agent.run_json(&["branch", "list"])["branches"][0]["allowed_tokens"],
        json!(["release-*"])
    );

    let releaser = cluster.clone_with_token("release-1", &[]);
    releaser.run_json(&["checkout", &get_string(&commit, "id")]);
    assert_eq!(releaser.run_json(&["land"])["id"], commit["id"]);

    let protect = |options: &[&str]| {
        let arguments = [&["branch", "protect", "main"], options].concat();
        cluster.run_admin_command(&arguments).expect_json()
    };
    assert_eq!(protect(&[])["allowed_tokens"], json!(["release-*"]));
    assert_eq!(
        api.post_json("/v1/manifests", &manifest).expect_json()["landed"],
        false
    );
    protect(&["--allow-token", "*"]);
    assert_eq!(
        api.post_json("/v1/manifests", &manifest).expect_json()["landed"],
        true
    );
}

#[test]
fn a_landing_needs_its_checks_from_a_token_that_may_set_them() {
    let (cluster, agent, root) =
        start_with_policy(&["--require-check", "unit", "--require-check", "lint"]);
    let runner = cluster.clone_with_token("runner", &["--check", "unit"]);
    let linter = connect_with_token(&cluster, &["linter", "--read-only", "--check", "lint"]);
    agent.run_json(&["checkout", "--new-branch", "task"]);
    agent.write_file("task", "text");
    let id = agent.commit_and_push("Task");
    agent.try_json(&["land"]).expect_error(4, "checks_pending");
    Api::connect(&cluster, "hub-1")
        .post_json("/v1/landings", &json!({"source": id, "branch": "main"}))
        .expect_error(409, "checks_pending");

    agent
        .try_json(&["check", "set", &id, "unit", "passed"])
        .expect_error(1, "forbidden");
    let put_check = |name: &str, body: &str| {
        linter.send(
            "PUT",
            &format!("/v1/manifests/{id}/checks/{name}"),
            body.as_bytes(),
        )
    };
    put_check("unit", r#"{"state": "passed"}"#).expect_error(403, "forbidden");
    put_check("lint", r#"{"state": "green"}"#).expect_error(400, "invalid_input");
    put_check("li%20nt", r#"{"state": "passed"}"#).expect_error(400, "invalid_input");
    put_check("lint", r#"{"state": "passed"}"#).expect_json();
    runner.run_json(&["check", "set", &id, "unit", "failed"]);
    agent.try_json(&["land"]).expect_error(1, "forbidden");
    assert_eq!(pull_tip(&agent), root);

    let expected = runner.run_json(&["check", "set", &id, "unit", "passed"]);
    assert_eq!(expected["checks"][0]["set_by"], "linter");
    assert_eq!(agent.run_json(&["check", "list"]), expected);
    assert_eq!(
        linter
            .get(&format!("/v1/manifests/{id}/checks"))
            .expect_json(),
        expected
    );
    assert_eq!(agent.run_json(&["land"])["id"], pull_tip(&agent));
}

#[test]
fn an_import_lands_only_once_its_check_has_passed() {
    let (cluster, agent, root) = start_with_policy(&["--require-check", "unit"]);
    let runner = cluster.clone_with_token("runner", &["--check", "unit"]);
    let [exported, edited] = ["exported", "edited"].map(|name| cluster.get_root().join(name));
    agent.run_json(&["git", "export", exported.to_str().unwrap()]);
    run_git(
        cluster.get_root(),
        &["clone", "--branch", "main", "exported", "edited"],
        b"",
    );
    run_git(
        &edited,
        &[
            "-c",
            "user.name=a",
            "-c",
            "user.email=a@example.com",
            "commit",
            "--allow-empty",
            "-m",
            "In git",
        ],
        b"",
    );
    agent.run_json(&["git", "import", edited.to_str().unwrap()]);
    let push = agent.run_json(&["push"]);
    assert_eq!(push["landed"], false);
    assert_eq!(pull_tip(&agent), root);
    let source = get_string(&push["landings"][0], "source");
    runner.run_json(&["check", "set", &source, "unit", "passed"]);
    assert_eq!(agent.run_json(&["push"])["landed"], true);
}

#[test]
fn a_deferred_write_lands_under_the_token_that_wrote_it_after_a_restart() {
    let (cluster, agent, root) = start_with_policy(&["--allow-token", "release-*"]);
    let apis = ["other", "release-revoked", "release-1"].map(|name| {
        let api = connect_with_token(&cluster, &[name]);
        let entries = json!([{"path": name, "mode": "file", "id": hash_blob(name)}]);
        let written = api.post_json("/v1/manifests", &build_manifest(&[&root], name, entries));
        assert_eq!(written.expect_json()["state"], "deferred");
        (name, api)
    });
    cluster
        .run_admin_command(&["token", "revoke", "release-revoked"])
        .expect_json();
    cluster.stop();
    cluster.restart();
    // The hub requests the landings in the order in which the manifests become visible.
    for (name, _) in &apis {
        apis[0]
            .1
            .send("POST", "/v1/blobs", name.as_bytes())
            .expect_json();
    }
    wait_until("the allowed write has landed", || pull_tip(&agent) != root);
    let tip = agent.run_json(&["show", "main", "--name-only"]);
    assert_eq!(
        (&tip["message"], &tip["parents"]),
        (&json!("release-1"), &json!([root]))
    );
}

#[test]
fn a_refused_first_commit_is_not_what_the_branch_means() {
    let cluster = Cluster::start(2);
    cluster
        .run_admin_command(&["branch", "protect", "main", "--allow-token", "release"])
        .expect_json();
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("refused", "text");
    agent.commit_and_push("Refused");
    let releaser = cluster.clone_with_token("release", &[]);
    assert!(!releaser.directory.join("refused").exists());
    assert_eq!(releaser.run_json(&["heads"])["leaves"][0]["fork"], true);
    releaser.write_file("allowed", "text");
    assert_eq!(releaser.commit_and_push("Allowed"), pull_tip(&agent));
}

#[test]
fn tag_is_refused_the_name_of_a_branch_that_the_leaf_has_not_pulled() {
    let cluster = Cluster::start(3);
    let founder = crate::landing::start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    crate::landing::commit_task(&founder, "feature", "file", "content");
    let outcome = agent.try_json(&["tag", "feature", "main"]);
    outcome.expect_error(1, "already_exists");
}

/// Returns once every thread of the hub has stopped. They all run until one of them has taken the signal.
pub(crate) fn pause_hub(cluster: &Cluster, name: &str) {
    let directory = format!("/proc/{}/task", cluster.get_hub(name).pid.unwrap());
    cluster.signal_hub(name, Signal::STOP);
    wait_until("every thread of the hub has stopped", || {
        fs::read_dir(&directory).unwrap().all(|entry| {
            fs::read_to_string(entry.unwrap().path().join("status"))
                .is_ok_and(|status| status.contains("State:\tT"))
        })
    });
}

#[test]
fn a_result_that_waited_at_a_paused_hub_does_not_replace_a_later_one() {
    for is_leader_paused in [false, true] {
        let cluster = Cluster::start(3);
        let arguments = ["token", "create", "ci", "--check", "unit"];
        let token = get_string(
            &cluster.run_admin_command(&arguments).expect_json(),
            "token",
        );
        let status = cluster.run_cluster_command(&["wait"]).expect_json();
        let leader = get_string(&status["consensus"], "leader");
        let mut names = cluster.list_hub_names();
        names.sort_by_key(|name| (*name == leader) != is_leader_paused);
        let [paused_api, other_api] = [&names[0], &names[1]].map(|name| {
            Api::connect(&cluster, name).with_authorization(&format!("Bearer {token}"))
        });
        // The paused hub's request uses this connection.
        let id = paused_api.push_manifest(&build_manifest(&[], "Root", json!([])));
        let target = format!("/v1/manifests/{id}/checks");
        let put_result = |api: &Api, state: &str| {
            let body = json!({"state": state}).to_string();
            api.send("PUT", &format!("{target}/unit"), body.as_bytes())
        };
        pause_hub(&cluster, &names[0]);
        let reply = thread::scope(|scope| {
            let request = scope.spawn(|| put_result(&paused_api, "passed"));
            thread::sleep(Duration::from_secs(1));
            wait_until("the later result is recorded", || {
                put_result(&other_api, "failed").status == 200
            });
            cluster.signal_hub(&names[0], Signal::CONT);
            request.join().unwrap()
        });
        assert_eq!(reply.status, 503);
        wait_until("the later result is listed", || {
            other_api.get(&target).parse_json()["checks"][0]["state"] == "failed"
        });
        wait_until("a repeated request replaces it", || {
            put_result(&paused_api, "passed").parse_json()["checks"][0]["state"] == "passed"
        });
    }
}

#[test]
fn a_pipelined_request_does_not_hide_the_age_of_a_result() {
    let cluster = Cluster::start(3);
    let arguments = ["token", "create", "ci", "--check", "unit"];
    let token = get_string(
        &cluster.run_admin_command(&arguments).expect_json(),
        "token",
    );
    let api = Api::connect(&cluster, "hub-1").with_authorization(&format!("Bearer {token}"));
    let id = api.push_manifest(&build_manifest(&[], "Root", json!([])));
    let target = format!("/v1/manifests/{id}/checks/unit");
    let body = r#"{"state":"passed"}"#;
    let request = format!(
        "PUT {target} HTTP/1.1\r\nhost: hub\r\nauthorization: Bearer {token}\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut stream = connect_tls(&cluster, "hub-3");
    cluster.run_cluster_command(&["wait"]).expect_success();
    pause_hub(&cluster, "hub-3");
    stream.write_all(request.as_bytes()).unwrap();
    thread::sleep(Duration::from_secs(1));
    wait_until("the later result is recorded", || {
        api.send("PUT", &target, br#"{"state":"failed"}"#).status == 200
    });
    thread::sleep(Duration::from_secs(1));
    stream
        .write_all(b"GET /healthz HTTP/1.1\r\nhost: hub\r\nconnection: close\r\n\r\n")
        .unwrap();
    cluster.signal_hub("hub-3", Signal::CONT);
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).unwrap();
    assert_eq!(String::from_utf8_lossy(&status_line), "HTTP/1.1 503");
}

#[test]
fn a_resumption_that_has_waited_at_its_hub_does_not_end_a_later_pause() {
    let (cluster, agent, runner) =
        crate::passed_tips::start_with_runner(3, &["--tip-check", "unit"]);
    let arguments = ["token", "create", "ci", "--check", "unit"];
    let token = get_string(
        &cluster.run_admin_command(&arguments).expect_json(),
        "token",
    );
    let body = r#"{"branch":"main","paused":false}"#;
    let request = format!(
        "POST /v1/pauses HTTP/1.1\r\nhost: hub\r\nauthorization: Bearer {token}\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    crate::passed_tips::push_task(&agent, "task", "task");
    cluster.run_cluster_command(&["wait"]).expect_success();
    let mut stream = connect_tls(&cluster, "hub-3");
    pause_hub(&cluster, "hub-3");
    stream.write_all(request.as_bytes()).unwrap();
    thread::sleep(Duration::from_secs(1));
    runner.run_json(&["branch", "pause", "main"]);
    cluster.signal_hub("hub-3", Signal::CONT);
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).unwrap();
    assert_eq!(String::from_utf8_lossy(&status_line), "HTTP/1.1 503");
    agent.try_json(&["land"]).expect_error(4, "branch_paused");
}

#[test]
fn protecting_a_branch_tells_the_heads_of_a_revoked_token_from_those_of_its_successor() {
    let (cluster, _agent, root) = start_with_policy(&[]);
    let push_head = |api: &Api, day: u32| {
        let entries = json!([{"path": format!("file-{day}"), "mode": "file", "text": "text"}]);
        let mut manifest = build_manifest(&[&root], "Head", entries);
        manifest["branch"] = "release".into();
        manifest["time"] = format!("2027-01-0{day}T00:00:00Z").into();
        api.push_manifest(&manifest)
    };
    let leaked_id = push_head(&connect_with_token(&cluster, &["rotated"]), 2);
    cluster
        .run_admin_command(&["token", "revoke", "rotated"])
        .expect_success();
    let api = connect_with_token(&cluster, &["rotated"]);
    let [valid_id, _] = [1, 3].map(|day| push_head(&api, day));
    cluster
        .run_admin_command(&["branch", "protect", "release"])
        .expect_success();
    assert_adoption(&cluster, &api, &valid_id, &leaked_id);
}

#[test]
fn protecting_a_branch_does_not_land_a_head_of_a_revoked_token() {
    let (cluster, _agent, root) = start_with_policy(&[]);
    let api = Api::connect(&cluster, "hub-2");
    let leaked = connect_with_token(&cluster, &["leaked"]);
    // The leader lands the heads from the newest.
    let [oldest_id, leaked_id, _] = [(&api, 1), (&leaked, 2), (&api, 3)].map(|(api, day)| {
        let entries = json!([{"path": format!("file-{day}"), "mode": "file", "text": "text"}]);
        let mut manifest = build_manifest(&[&root], "Head", entries);
        manifest["branch"] = "release".into();
        manifest["time"] = format!("2027-01-0{day}T00:00:00Z").into();
        api.push_manifest(&manifest)
    });
    for arguments in [
        ["token", "revoke", "leaked"],
        ["branch", "protect", "release"],
    ] {
        cluster.run_admin_command(&arguments).expect_success();
    }
    assert_adoption(&cluster, &api, &oldest_id, &leaked_id);
}

/// Asserts that the leader lands `valid_id` on `release`, and refuses `leaked_id`.
fn assert_adoption(cluster: &Cluster, api: &Api, valid_id: &str, leaked_id: &str) {
    let get_status = |id: &str| {
        let target = format!("/v1/landing-status?source={id}&branch=release");
        get_string(&api.get(&target).expect_json(), "status")
    };
    let is_refusal_logged = |name: &String| {
        let log = fs::read_to_string(cluster.get_directory().join(format!("{name}.log")));
        log.unwrap()
            .contains(&format!("{leaked_id} of release was not landed"))
    };
    wait_until("the leader has decided on both heads", || {
        get_status(valid_id) == "landed"
            && (get_status(leaked_id) == "landed"
                || cluster.list_hub_names().iter().any(is_refusal_logged))
    });
    assert_eq!(get_status(leaked_id), "unlanded");
}
