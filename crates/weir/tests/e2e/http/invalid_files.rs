//! Files that a manifest can name and no working tree can use.

use serde_json::{Value, json};
use weir_format::limits::MAX_IGNORE_FILE_BYTES;
use weir_format::{Artifact, Manifest, ManifestHeader, Record};

use super::{Api, build_manifest, hash_blob};
use crate::support::{Cluster, CommandExt, build_command, get_string, wait_until};

fn build_task(parent: &str, branch: &str, entries: Value) -> Value {
    let mut manifest = build_manifest(&[parent], "Task", entries);
    manifest["branch"] = branch.into();
    manifest
}

fn build_ignore_rules(byte_count: usize) -> String {
    format!("#{}\n", "-".repeat(byte_count - 2))
}

#[test]
fn an_invalid_symlink_is_refused_at_once_or_when_it_lands() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let root = api.push_manifest(&build_manifest(&[], "Root", json!([])));
    for (index, target) in ["", "a\0b", &"a".repeat(4096)].into_iter().enumerate() {
        let entries = json!([{"path": "link", "mode": "symlink", "id": hash_blob(target)}]);
        // The hub cannot check these, since the target arrives after them.
        let task = api.push_manifest(&build_task(
            &root,
            &format!("task-{index}"),
            entries.clone(),
        ));
        let child = api.push_manifest(&build_manifest(&[&root], "Child", entries.clone()));
        api.send("POST", "/v1/blobs", target.as_bytes())
            .expect_json();
        for source in [task, child] {
            let reply = api.post_json("/v1/landings", &json!({"source": source, "branch": "main"}));
            let error = reply.expect_error(409, "invalid_state");
            assert!(get_string(&error, "message").contains("link"), "{error}");
        }
        let reply = api.post_json("/v1/manifests", &build_task(&root, "known", entries));
        assert!(matches!(reply.status, 400 | 413), "{}", reply.parse_json());
    }
    let agent = cluster.clone_agent("agent", &[]);
    assert_eq!(agent.run_json(&["status"])["id"], root);
}

#[test]
fn an_oversized_ignore_file_does_not_land_and_a_tree_can_leave_it() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let build_entries = |text: &str| json!([{"path": ".gitignore", "mode": "file", "text": text}]);
    let largest = build_ignore_rules(MAX_IGNORE_FILE_BYTES);
    let root = api.push_manifest(&build_manifest(&[], "Root", build_entries("target\n")));
    let tip = api.push_manifest(&build_manifest(&[&root], "Limit", build_entries(&largest)));
    let oversized = build_ignore_rules(MAX_IGNORE_FILE_BYTES + 1);
    api.post_json(
        "/v1/manifests",
        &build_task(&tip, "task", build_entries(&oversized)),
    )
    .expect_error(413, "limit_exceeded");

    let dry_run = api.post_json(
        "/v1/push?dry_run=true",
        &json!({"blobs": [{"text": oversized}]}),
    );
    let id = get_string(&dry_run.expect_json()["blobs"][0], "id");
    let entries = json!([{"path": ".gitignore", "mode": "file", "id": id, "kind": "chunk_list"}]);
    let task = api.push_manifest(&build_task(&tip, "task", entries));
    api.send("POST", "/v1/blobs", oversized.as_bytes())
        .expect_json();
    api.post_json("/v1/landings", &json!({"source": task, "branch": "main"}))
        .expect_error(409, "invalid_state");

    let agent = cluster.clone_agent("agent", &[]);
    wait_until("the leaf has the task", || {
        agent.run(&["checkout", &task]).exit_status == Some(0)
    });
    agent.write_file("untracked", "text");
    let error = agent
        .try_json(&["status"])
        .expect_error(1, "limit_exceeded");
    assert!(
        get_string(&error, "message").starts_with(".gitignore:"),
        "{error}"
    );
    agent.run_json(&["checkout", &root]);
    assert_eq!(agent.read_file(".gitignore"), "target\n");
}

/// Writes a root commit on `branch` whose symlink has an invalid target, which arrives after it.
fn push_invalid_root(api: &Api, branch: &str) -> String {
    let target = format!("{branch}\0");
    let entries = json!([{"path": "link", "mode": "symlink", "id": hash_blob(&target)}]);
    let mut manifest = build_manifest(&[], "Invalid", entries);
    manifest["branch"] = branch.into();
    let id = api.push_manifest(&manifest);
    api.send("POST", "/v1/blobs", target.as_bytes())
        .expect_json();
    id
}

#[test]
fn no_landing_makes_an_invalid_symlink_the_first_tip() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    for branch in ["task", "main"] {
        let source = push_invalid_root(&api, branch);
        api.post_json("/v1/landings", &json!({"source": source, "branch": "main"}))
            .expect_error(409, "invalid_state");
    }
    let root = api.push_manifest(&build_manifest(&[], "Root", json!([])));
    let agent = cluster.clone_agent("agent", &[]);
    assert_eq!(agent.run_json(&["status"])["id"], root);
}

#[test]
fn a_branch_without_a_tip_is_cloned_beside_a_head_with_an_invalid_symlink() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let id = push_invalid_root(&api, "main");
    for name in cluster.list_hub_names() {
        Api::connect(&cluster, &name)
            .get(&format!("/v1/manifests/{id}?wait_seconds=30"))
            .expect_json();
    }
    let outcome = build_command(["clone", "cluster/client.toml", "agent", "--no-daemon"])
        .current_dir(cluster.get_root())
        .run();
    outcome.expect_success();
}

#[test]
fn no_protection_makes_an_invalid_symlink_the_first_tip() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let protect_branch = |branch| {
        let outcome = cluster.run_admin_command(&["branch", "protect", branch]);
        outcome.expect_json()["tip"].take()
    };
    let land_source = |source: &str, branch: &str| {
        let reply = api.post_json("/v1/landings", &json!({"source": source, "branch": branch}));
        get_string(&reply.expect_json(), "id")
    };
    let repair = json!([{"path": "link", "mode": "symlink", "text": "target"}]);
    let invalid_root = push_invalid_root(&api, "empty");
    assert_eq!(protect_branch("empty"), Value::Null);
    let root = api.push_manifest(&build_task(&invalid_root, "empty", repair));
    assert_eq!(land_source(&root, "empty"), root);

    for branch in ["protected", "landed"] {
        let valid_id = api.push_manifest(&build_task(&root, branch, json!([])));
        let target = format!("{branch}\0");
        let entries = json!([{"path": "invalid", "mode": "symlink", "id": hash_blob(&target)}]);
        let head = api.push_manifest(&build_task(&valid_id, branch, entries));
        api.send("POST", "/v1/blobs", target.as_bytes())
            .expect_json();
        if branch == "protected" {
            assert_eq!(protect_branch(branch), valid_id);
        }
        let task = api.push_manifest(&build_task(&valid_id, "task", json!([])));
        let files = api.get(&format!(
            "/v1/manifests/{}/files",
            land_source(&task, branch)
        ));
        assert_eq!(files.expect_json()["files"].as_array().unwrap().len(), 1);
        let repair = json!([{"path": "invalid", "mode": "file", "text": "text"}]);
        land_source(
            &api.push_manifest(&build_task(&head, "repair", repair)),
            branch,
        );
    }
}

#[test]
fn a_first_landing_starts_at_the_next_head_if_the_newest_is_invalid() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    cluster.run_cluster_command(&["wait"]).expect_success();
    // A push over the wire protocol requests no landing.
    let header = ManifestHeader {
        branch: "main".to_owned(),
        ..ManifestHeader::default()
    };
    let record = Record::from_artifact(&Artifact::Manifest(Manifest::build(&header, []).unwrap()));
    let valid_id = record.id.to_string();
    cluster.push("hub-1", &[record], true);
    push_invalid_root(&api, "main");
    let source = api.push_manifest(&build_task(&valid_id, "task", json!([])));
    let reply = api.post_json("/v1/landings", &json!({"source": source, "branch": "main"}));
    let target = format!("/v1/manifests/{}", get_string(&reply.expect_json(), "id"));
    assert_eq!(
        api.get(&target).expect_json()["parents"],
        json!([valid_id, source])
    );
}

#[test]
fn a_landing_that_is_unrelated_to_the_next_valid_head_protects_nothing() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let root = api.push_manifest(&build_manifest(&[], "Root", json!([])));
    let mut unrelated = build_manifest(&[], "Unrelated", json!([]));
    unrelated["branch"] = "release".into();
    api.push_manifest(&unrelated);
    let entries = json!([{"path": "link", "mode": "symlink", "id": super::hash_blob("a\0b")}]);
    let mut invalid = build_manifest(&[&root], "Invalid", entries);
    invalid["branch"] = "release".into();
    invalid["time"] = "2027-01-08T10:30:00Z".into();
    api.push_manifest(&invalid);
    api.send("POST", "/v1/blobs", b"a\0b").expect_json();
    let source = api.push_manifest(&build_task(&root, "task", json!([])));
    let reply = api.post_json(
        "/v1/landings",
        &json!({"source": source, "branch": "release"}),
    );
    assert!((400..500).contains(&reply.status));
    // The hub shows every earlier change once it shows this landing.
    api.push_manifest(&build_manifest(&[&root], "Later", json!([])));
    let branches = api.get("/v1/branches").expect_json().to_string();
    assert!(!branches.contains("release"), "{branches}");
}
