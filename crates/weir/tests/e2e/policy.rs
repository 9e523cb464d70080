//! Allowed tokens and required checks, through each interface.

use serde_json::json;

use crate::http::{Api, build_manifest, hash_blob};
use crate::support::{Agent, Cluster, get_string, run_git, wait_until};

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
