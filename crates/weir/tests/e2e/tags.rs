//! Tags on every kind of node, and what survives with them.

use serde_json::json;

use crate::http::Api;
use crate::support::{Cluster, CommandExt, build_command, collect_field, get_string};

#[test]
fn a_tag_never_moves_and_is_a_revision_on_every_kind_of_leaf() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let ids = ["0", "1", "2", "3"].map(|text| {
        agent.write_file("version", text);
        agent.commit_and_push(text)
    });
    let scope = ["--branch", "main", "--depth", "1"];
    let scoped = cluster.clone_agent("scoped", &scope);
    let relayed = cluster.clone_agent("relayed", &["--relay", agent.directory.to_str().unwrap()]);
    let offline = cluster.clone_agent("offline", &["--depth", "1", "--no-daemon"]);

    let expected = json!({"name": "v1", "id": ids[1], "already_tagged": false});
    assert_eq!(agent.run_json(&["tag", "v1", "main~2"]), expected);
    assert_eq!(agent.run_json(&["tag", "v1", "v1"])["already_tagged"], true);
    for arguments in [
        &["tag", "v1"][..],
        &["tag", "main"],
        &["checkout", "--new-branch", "v1"],
    ] {
        agent.try_json(arguments).expect_error(1, "already_exists");
    }
    agent
        .try_json(&["tag", "v1^"])
        .expect_error(1, "invalid_input");
    let api = Api::connect(&cluster, "hub-2");
    api.post_json("/v1/tags", &json!({"name": "v1", "id": ids[0]}))
        .expect_error(409, "already_exists");
    api.post_json("/v1/tags", &json!({"name": "2024", "id": ids[0]}))
        .expect_json();
    scoped.run_json(&["tag", "v3"]);
    let tags = scoped.run_json(&["tag", "--list"]);
    assert_eq!(collect_field(&tags["tags"], "name"), ["2024", "v1", "v3"]);
    assert_eq!(tags["tags"][0]["created_by"], "default");
    assert_eq!(
        api.get("/v1/tags").expect_json()["tags"][1],
        tags["tags"][1]
    );

    // A branch that is pushed under the same name does not change what the name means.
    let mut manifest = crate::http::build_manifest(&[&ids[3]], "Branch", json!([]));
    manifest["branch"] = "v1".into();
    let head = api.push_manifest(&manifest);
    assert_eq!(api.get("/v1/revision?name=v1").expect_json()["id"], ids[1]);
    assert_eq!(
        api.get("/v1/revision?name=refs/heads/v1").expect_json()["id"],
        head
    );

    let later = cluster.clone_agent("later", &scope);
    assert_eq!(
        later.run_json(&["cat", "refs/tags/v1", "version"])["content"],
        "1"
    );
    for leaf in [&agent, &scoped, &relayed, &offline, &later] {
        leaf.run_json(&["pull"]);
        assert_eq!(leaf.run_json(&["tag"]), tags);
        assert_eq!(leaf.run_json(&["checkout", "v1~1"])["id"], ids[0]);
        assert_eq!(leaf.run_json(&["checkout", "v1"])["id"], ids[1]);
        assert_eq!(leaf.run_json(&["checkout", "2024"])["id"], ids[0]);
    }
    cluster
        .clone_with_token("reader", &["--read-only"])
        .try_json(&["tag", "v4"])
        .expect_error(1, "forbidden");
    scoped.run_json(&["reclone"]);
    cluster.stop();
    assert_eq!(scoped.run_json(&["tag"]), tags);
}

#[test]
fn a_restored_backup_keeps_tags_policy_and_check_results() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_with_token("agent", &["--check", "unit"]);
    agent.write_file("file", "root");
    agent.commit_and_push("Start");
    cluster
        .run_admin_command(&["branch", "protect", "main", "--require-check", "unit"])
        .expect_json();
    agent.run_json(&["checkout", "--new-branch", "task"]);
    agent.write_file("file", "checked");
    let checked = get_string(&agent.run_json(&["commit", "-m", "Checked"]), "id");
    agent.run_json(&["tag", "v1"]);
    agent.run_json(&["check", "set", "v1", "unit", "passed"]);
    let backup = cluster.get_root().join("backup");
    build_command(["backup", "create"])
        .args([&cluster.get_client_config(), &backup])
        .run()
        .expect_success();

    agent.kill_daemon();
    cluster.stop();
    for name in ["hub-1", "hub-2"] {
        std::fs::remove_dir_all(cluster.get_hub(name).data_directory).unwrap();
    }
    build_command(["backup", "restore"])
        .arg(&backup)
        .arg("--config")
        .arg(cluster.get_hub_config("hub-2"))
        .run()
        .expect_success();
    cluster.restart();
    let reader = cluster.clone_agent("reader", &["--branch", "main", "--depth", "1"]);
    assert_eq!(reader.run_json(&["checkout", "v1"])["id"], checked);
    reader.run_json(&["land"]);
    reader.write_file("file", "unchecked");
    reader.commit_and_push("Unchecked");
    reader.try_json(&["land"]).expect_error(4, "checks_pending");
    reader
        .try_json(&["tag", "v1"])
        .expect_error(1, "already_exists");
}

#[test]
fn qualified_tag_name_never_means_a_branch() {
    let cluster = Cluster::start(2);
    let agent = crate::landing::start_repository(&cluster);
    let tagged_id = get_string(&agent.run_json(&["tag", "v1"]), "id");
    let api = Api::connect(&cluster, "hub-1");
    for name in ["refs/tags/v1", "refs/tags/v2"] {
        let mut manifest = crate::http::build_manifest(&[&tagged_id], name, json!([]));
        manifest["branch"] = name.into();
        let id = api.push_manifest(&manifest);
        api.post_json("/v1/landings", &json!({"source": id, "branch": name}));
        let revision = api.get(&format!("/v1/revision?name=refs/heads/{name}"));
        assert_eq!(revision.expect_json()["id"], id);
    }
    agent.run_json(&["pull"]);
    assert_eq!(agent.run_json(&["log", "refs/tags/v1"])["id"], tagged_id);
    let outcome = agent.try_json(&["log", "refs/tags/v2"]);
    outcome.expect_error(1, "not_found");
}

#[test]
fn a_tag_that_a_read_only_token_requests_leaves_no_unacknowledged_write() {
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    author.write_file("file", "content");
    author.commit_and_push("Start");
    let reader = cluster.clone_with_token("reader", &["--read-only"]);
    reader
        .try_json(&["tag", "v1", "main"])
        .expect_error(1, "forbidden");
    assert_eq!(reader.run_json(&["status"])["unacknowledged_count"], 0);
}
