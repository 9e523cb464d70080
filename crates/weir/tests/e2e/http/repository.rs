//! Writing and reading blobs, manifests, trees and lists.

use std::ffi::OsStr;
use std::fs;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::process::Command;

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use ureq::SendBody;
use weir_format::limits::{MAX_BASELINE_CHAIN_LENGTH, MAX_BLOB_BYTES, MAX_PARENT_COUNT};

use super::client::Reply;
use super::{Api, build_manifest, hash_blob};
use crate::support::{Cluster, CommandExt, collect_field, get_string, wait_until};

fn generate_bytes(length: usize) -> Vec<u8> {
    let mut content = vec![0; length];
    ChaCha8Rng::seed_from_u64(length as u64).fill_bytes(&mut content);
    content
}

#[test]
fn an_acknowledged_check_in_is_whole_on_another_hub_after_its_hub_dies() {
    let cluster = Cluster::start(3);
    let api = Api::connect(&cluster, "hub-1");
    let posted = api.send("POST", "/v1/blobs", b"posted\n").expect_json();
    assert_eq!(
        (&posted["id"], &posted["kind"]),
        (&json!(hash_blob("posted\n")), &json!("blob"))
    );
    api.send("PUT", &format!("/v1/blobs/{}", hash_blob("")), b"")
        .expect_json();
    let entries = json!([
        {"path": "src/posted.rs", "mode": "file", "id": posted["id"]},
        {"path": "inline", "mode": "executable", "text": "inline\n"},
        {"path": "empty", "mode": "file", "id": hash_blob("")},
    ]);
    let manifest = build_manifest(&[], "Add three files", entries);

    let id = get_string(
        &api.post_json("/v1/manifests?dry_run=true", &manifest)
            .expect_json(),
        "id",
    );
    assert_eq!(
        api.get(&format!("/v1/manifests/{id}"))
            .expect_error(404, "unknown_id")["retryable"],
        true
    );
    api.get(&format!("/v1/blobs/{}", hash_blob("inline\n")))
        .expect_error(404, "unknown_id");
    let result = api.post_json("/v1/manifests", &manifest).expect_json();
    assert_eq!(
        (&result["id"], &result["state"]),
        (&json!(id), &json!("visible"))
    );
    assert!(result["acknowledged_by"].as_array().unwrap().len() >= 2);
    cluster.kill_hub("hub-1");

    let api = Api::connect(&cluster, "hub-3");
    let record = api
        .get(&format!("/v1/manifests/{id}?wait_seconds=50"))
        .expect_json();
    for field in ["parents", "baseline", "branch", "author", "time", "message"] {
        assert_eq!(record[field], manifest[field]);
    }
    let files = api.list_records(&format!("/v1/manifests/{id}/files?limit=2"), "files");
    assert_eq!(
        collect_field(&files, "path"),
        ["empty", "inline", "src/posted.rs"]
    );
    for (path, expected) in [
        ("src/posted.rs", "posted\n"),
        ("src%2Fposted.rs", "posted\n"),
        ("empty", ""),
    ] {
        assert_eq!(
            api.get(&format!("/v1/manifests/{id}/files/{path}"))
                .expect_bytes(),
            expected.as_bytes()
        );
    }
    api.get(&format!("/v1/manifests/{id}/files/src"))
        .expect_error(404, "not_found");

    assert_eq!(api.push_manifest(&manifest), id);
    assert_eq!(
        collect_field(&api.list_records("/v1/timeline?limit=1", "manifests"), "id"),
        [id]
    );
}

#[test]
fn a_deferred_chain_lists_what_it_lacks_and_hides_its_files_until_that_arrives() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let blob_id = hash_blob("late");
    let root = build_manifest(
        &[],
        "Root",
        json!([{"path": "a/late", "mode": "file", "id": blob_id}]),
    );
    let root_id = get_string(
        &api.post_json("/v1/manifests?dry_run=true", &root)
            .expect_json(),
        "id",
    );
    let child = build_manifest(
        &[&root_id],
        "Child",
        json!([{"path": "b", "mode": "file", "text": "b"}]),
    );

    let result = api.post_json("/v1/manifests", &child).expect_json();
    assert_eq!(result["state"], "deferred");
    assert_eq!(
        result["missing"],
        json!([{"id": root_id, "kind": "manifest", "path": null}])
    );
    let child_id = get_string(&result, "id");
    api.push_manifest(&root);

    let expected_missing = json!([{"id": blob_id, "kind": "blob", "path": "a/late"}]);
    for suffix in ["?wait_seconds=0.05", "/files", "/files/b", "/archive"] {
        let reply = api.get(&format!("/v1/manifests/{child_id}{suffix}"));
        assert_eq!(reply.expect_error(409, "not_visible")["retryable"], true);
        assert_eq!(reply.parse_json()["missing"], expected_missing);
    }
    let deferred = api.list_records("/v1/deferred?limit=1", "deferred");
    assert_eq!(
        [&deferred[0]["missing"], &deferred[1]["missing"]],
        [&expected_missing; 2]
    );
    assert_eq!(api.get("/v1/status").expect_json()["deferred_count"], 2);
    assert_eq!(
        api.get("/v1/timeline").expect_json()["manifests"],
        json!([])
    );
    assert_eq!(api.get("/v1/leaves").expect_json()["leaves"], json!([]));

    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| {
            api.get(&format!(
                "/v1/manifests/{child_id}/files/a/late?wait_seconds=50"
            ))
        });
        Api::connect(&cluster, "hub-2")
            .send("PUT", &format!("/v1/blobs/{blob_id}"), b"late")
            .expect_json();
        assert_eq!(waiter.join().unwrap().expect_bytes(), b"late");
    });
    assert_eq!(
        api.get(&format!("/v1/deferred?id={child_id:.12}"))
            .expect_json()["deferred"],
        json!([])
    );
    // The two writes land one after the other, and only once they are visible.
    wait_until("the child is the committed tip", || {
        api.get("/v1/branches").expect_json()["branches"][0]["tip"] == child_id
    });
    assert_eq!(
        api.get("/v1/revision?name=main").expect_json(),
        json!({"id": child_id})
    );
}

#[test]
fn a_batch_push_takes_manifests_in_any_order_and_the_lists_filter_them() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let root = build_manifest(
        &[],
        "Root",
        json!([{"path": "a", "mode": "file", "id": hash_blob([0xff])}]),
    );
    let dry_run = api
        .post_json("/v1/push?dry_run=true", &json!({"manifests": [root]}))
        .expect_json();
    let root_id = get_string(&dry_run["manifests"][0], "id");
    let deletion = build_manifest(
        &[&root_id],
        "Delete",
        json!([{"path": "a", "mode": "deleted"}]),
    );
    let mut closed = build_manifest(&[&root_id], "Close", json!([]));
    closed["closed"] = json!(true);
    let mut topic = build_manifest(&[&root_id], "Topic", json!([]));
    topic["branch"] = json!("topic/α");

    let push = json!({"blobs": [{"base64": "/w=="}], "manifests": [deletion, closed, topic, root]});
    let result = api.post_json("/v1/push", &push).expect_json();
    assert_eq!(collect_field(&result["blobs"], "id"), [hash_blob([0xff])]);
    assert_eq!(collect_field(&result["manifests"], "state"), ["visible"; 4]);
    let ids = collect_field(&result["manifests"], "id");

    let list_ids = |target: &str, key| {
        collect_field(&api.list_records(&format!("{target}&limit=1"), key), "id")
    };
    assert_eq!(list_ids("/v1/leaves?open=false", "leaves").len(), 3);
    assert_eq!(
        list_ids("/v1/leaves?open=true&branch=main", "leaves"),
        [&*ids[0]]
    );
    assert_eq!(
        list_ids("/v1/leaves?branch=topic/%CE%B1", "leaves"),
        [&*ids[2]]
    );
    assert_eq!(
        list_ids("/v1/timeline?path=a", "manifests"),
        [&*ids[0], &root_id]
    );
    assert_eq!(
        list_ids(&format!("/v1/timeline?start={}", ids[2]), "manifests"),
        [&*ids[2], &root_id]
    );
    assert_eq!(
        api.post_json("/v1/push", &json!({})).expect_json()["manifests"],
        json!([])
    );
}

#[test]
fn a_large_upload_has_the_id_that_a_commit_gives_it() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    assert_eq!(
        api.send("POST", "/v1/blobs", &vec![0; MAX_BLOB_BYTES])
            .expect_json()["kind"],
        "blob"
    );
    let content = generate_bytes(30 << 20);
    let mut reader = &content[..];
    let response = api.start_request("POST", "/v1/blobs", &[], SendBody::from_reader(&mut reader));
    let result = Reply::read_from(response.unwrap()).expect_json();
    assert_eq!(result["kind"], "chunk_list");
    let id = get_string(&result, "id");
    assert!(
        Api::connect(&cluster, "hub-2")
            .get(&format!("/v1/blobs/{id}"))
            .expect_bytes()
            == content
    );

    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("large", &content);
    let manifest_id = agent.commit_and_push("Add a large file");
    let files = api
        .get(&format!(
            "/v1/manifests/{manifest_id}/files?wait_seconds=50"
        ))
        .expect_json();
    assert_eq!(
        files["files"],
        json!([{"path": "large", "mode": "file", "id": id, "kind": "chunk_list"}])
    );
}

#[test]
fn tar_extracts_an_archive_to_the_tree() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let large = generate_bytes(MAX_BLOB_BYTES + 1001);
    let large_id = api.send("POST", "/v1/blobs", &large).expect_json()["id"].take();
    let long_path = format!("{0}/{0}", "d".repeat(255));
    let (full_field_path, long_target) = ("f".repeat(100), format!("./a//{}/", "t".repeat(200)));
    let entries = json!([
        {"path": "a-large", "mode": "file", "id": large_id, "kind": "chunk_list"},
        {"path": long_path, "mode": "file", "text": "long"},
        {"path": full_field_path, "mode": "executable", "text": ""},
        {"path": "link", "mode": "symlink", "text": long_target},
        {"path": r#""not\xFFutf8""#, "mode": "file", "text": "bytes"},
        {"path": "z-large", "mode": "file", "id": large_id, "kind": "chunk_list"},
    ]);
    let id = api.push_manifest(&build_manifest(&[], "Archive", entries));
    for path in ["not%FFutf8", "%22not%5CxFFutf8%22"] {
        assert_eq!(
            api.get(&format!("/v1/manifests/{id}/files/{path}"))
                .expect_bytes(),
            b"bytes"
        );
    }

    let archive = api
        .get(&format!("/v1/manifests/{id}/archive"))
        .expect_bytes();
    let root = cluster.get_root().join("extracted");
    fs::create_dir(&root).unwrap();
    Command::new("tar")
        .arg("-xf-")
        .current_dir(&root)
        .run_with_input(&archive)
        .expect_success();
    assert_eq!(fs::read_dir(&root).unwrap().count(), 6);
    assert!(
        fs::read(root.join("a-large")).unwrap() == large
            && fs::read(root.join("z-large")).unwrap() == large
    );
    assert_eq!(fs::read(root.join(long_path)).unwrap(), b"long");
    assert_eq!(
        fs::read(root.join(OsStr::from_bytes(b"not\xffutf8"))).unwrap(),
        b"bytes"
    );
    assert_eq!(
        fs::read_link(root.join("link")).unwrap().as_os_str(),
        &*long_target
    );
    assert_ne!(
        fs::metadata(root.join(full_field_path))
            .unwrap()
            .permissions()
            .mode()
            & 0o100,
        0
    );
}

#[test]
fn the_cli_prints_the_same_records_from_a_hub_as_from_its_leaf() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-2");
    let entries = json!([{"path": "a b/%25?#&+.txt", "mode": "file", "text": "content\n"}]);
    let id = api.push_manifest(&build_manifest(&[], "First", entries));
    let agent = cluster.clone_agent("agent", &[]);
    for (arguments, target, key) in [
        (
            &["log", "--all"][..],
            "/v1/timeline".to_owned(),
            "manifests",
        ),
        (&["leaves"], "/v1/leaves".to_owned(), "leaves"),
        (
            &["files", "main"],
            format!("/v1/manifests/{id}/files"),
            "files",
        ),
    ] {
        let expected = api.get(&target).expect_json()[key].take();
        assert_eq!(agent.run_json(arguments)[key], expected);
        assert_eq!(
            agent.run_json(&[arguments, &["--hub", "hub-2"]].concat())[key],
            expected
        );
    }
    assert_eq!(
        agent
            .run(&["cat", "main", "a b/%25?#&+.txt", "--hub", "hub-2"])
            .expect_success(),
        "content\n"
    );
    let digest = agent.run_json(&["status"])["visible_digest"].take();
    assert_eq!(
        agent.run_json(&["status", "--hub", "hub-2"])["visible_digest"],
        digest
    );
    cluster.kill_hub("hub-2");
    agent
        .try_json(&["leaves", "--hub", "hub-2"])
        .expect_error(4, "unavailable");
}

#[test]
fn the_reports_of_a_long_deferred_chain_are_bounded() {
    const CHAIN_LENGTH: usize = 600;
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let (mut manifests, mut parent) = (Vec::new(), None::<String>);
    for index in 0..CHAIN_LENGTH {
        let entries = json!([{"path": "a", "mode": "file", "id": hash_blob(index.to_string())}]);
        let manifest = build_manifest(parent.as_deref().as_slice(), "Link", entries);
        parent = Some(get_string(
            &api.post_json("/v1/manifests?dry_run=true", &manifest)
                .expect_json(),
            "id",
        ));
        manifests.push(manifest);
    }
    manifests.push(build_manifest(&[], "Complete", json!([])));
    let results = api
        .post_json("/v1/push", &json!({"manifests": manifests}))
        .expect_json()["manifests"]
        .take();
    assert_eq!(results[99]["missing"].as_array().unwrap().len(), 100);
    assert_eq!(
        results[CHAIN_LENGTH - 1],
        json!({"id": parent, "state": "deferred", "missing": null,
            "landed": null, "landing_id": null,
            "reason": "it is deferred, and this hub requests its landing once it is visible"})
    );
    assert_eq!(results[CHAIN_LENGTH]["state"], "visible");
    let page = api
        .get(&format!("/v1/deferred?id={}", parent.unwrap()))
        .expect_json();
    assert_eq!(
        page["deferred"][0]["missing"].as_array().unwrap().len(),
        CHAIN_LENGTH
    );
}

#[test]
fn damaged_content_is_an_error_or_an_aborted_body_until_it_is_repaired() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let contents = [generate_bytes(1000), generate_bytes(3 * MAX_BLOB_BYTES)];
    let targets = contents.each_ref().map(|content| {
        format!(
            "/v1/blobs/{}",
            get_string(&api.send("POST", "/v1/blobs", content).expect_json(), "id")
        )
    });
    // A restart empties the caches, and without its peer the hub cannot repair anything.
    cluster.stop();
    cluster.restart();
    cluster.kill_hub("hub-2");
    for content in &contents {
        overwrite_stored_bytes(
            &cluster.get_hub("hub-1").data_directory,
            &content[content.len() - 32..],
        );
    }

    let api = Api::connect(&cluster, "hub-1");
    assert_eq!(
        api.get(&targets[0]).expect_error(503, "damaged")["retryable"],
        true
    );
    let read_body = |target, body: &mut Vec<u8>| {
        let response = api.start_request("GET", target, &[], ()).unwrap();
        response.into_body().into_reader().read_to_end(body)
    };
    let mut partial_body = Vec::new();
    read_body(&targets[1], &mut partial_body).unwrap_err();
    assert!(contents[1].starts_with(&partial_body));

    cluster.restart();
    for (target, expected) in targets.iter().zip(&contents) {
        wait_until("the blob is repaired", || {
            let mut body = Vec::new();
            read_body(target, &mut body).is_ok() && body == *expected
        });
    }
}

/// Zeroes `pattern` in the log. Random content is stored uncompressed.
fn overwrite_stored_bytes(data_directory: &Path, pattern: &[u8]) {
    let paths = fs::read_dir(data_directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let (path, offset) = paths
        .filter(|path| path.extension().is_some_and(|extension| extension == "log"))
        .find_map(|path| {
            let offset = fs::read(&path)
                .unwrap()
                .windows(pattern.len())
                .position(|window| window == pattern)?;
            Some((path, offset))
        })
        .expect("the log holds the pattern");
    let file = fs::OpenOptions::new().write(true).open(path).unwrap();
    file.write_all_at(&vec![0; pattern.len()], offset as u64)
        .unwrap();
}

#[test]
fn automatic_baselines_keep_the_chain_short_and_give_one_id_on_every_hub() {
    let cluster = Cluster::start(2);
    let [api, other_api] = ["hub-1", "hub-2"].map(|name| Api::connect(&cluster, name));
    let build_child = |parents: &[&str], path: &str| {
        let mut manifest = build_manifest(
            parents,
            path,
            json!([{"path": path, "mode": "file", "text": path}]),
        );
        manifest["baseline"] = json!("auto");
        manifest
    };
    let commit_count = 2 * MAX_BASELINE_CHAIN_LENGTH;
    let mut tip_id = api.push_manifest(&build_child(&[], "0"));
    for index in 1..commit_count {
        let manifest = build_child(&[&tip_id], &index.to_string());
        tip_id = api.push_manifest(&manifest);
        assert_eq!(other_api.push_manifest(&manifest), tip_id);
    }
    let files = api.list_records(&format!("/v1/manifests/{tip_id}/files?limit=1000"), "files");
    assert_eq!(files.as_array().unwrap().len(), commit_count);
    let find_baseline = |id: &String| {
        api.get(&format!("/v1/manifests/{id}")).expect_json()["baseline"]
            .as_str()
            .map(str::to_owned)
    };
    assert!(
        std::iter::successors(Some(tip_id), find_baseline).count() <= MAX_BASELINE_CHAIN_LENGTH
    );

    let deferred = build_manifest(
        &[],
        "Deferred",
        json!([{"path": "a", "mode": "file", "id": hash_blob("absent")}]),
    );
    let post_child =
        |parent: &str| api.post_json("/v1/manifests", &build_child(&[parent], "child"));
    post_child(&api.push_manifest(&deferred)).expect_error(409, "not_visible");
    post_child(&hash_blob("unknown").to_string()).expect_error(404, "unknown_id");
}

#[test]
fn flags_and_base64_are_accepted_as_common_tools_write_them() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    for flag in ["True", "1"] {
        let push = json!({"blobs": [{"base64": "YWJj\r\nZA==\n"}]});
        let result = api
            .post_json(&format!("/v1/push?dry_run={flag}"), &push)
            .expect_json();
        assert_eq!(
            (&result["blobs"][0]["id"], result.get("acknowledged_by")),
            (&json!(hash_blob("abcd")), None)
        );
        api.get(&format!("/v1/leaves?open={flag}")).expect_json();
    }
    api.post_json("/v1/push?dry_run=maybe", &json!({}))
        .expect_error(400, "invalid_input");
}

#[test]
fn a_branch_named_like_an_ancestor_resolves_unless_that_ancestor_exists() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let root_id = api.push_manifest(&build_manifest(&[], "Root", json!([])));
    api.push_manifest(&build_manifest(&[&root_id], "Second", json!([])));
    let [topic_id, _] = ["topic~1", "main~1"].map(|branch| {
        let mut manifest = build_manifest(&[&root_id], branch, json!([]));
        manifest["branch"] = json!(branch);
        api.push_manifest(&manifest)
    });
    let agent = cluster.clone_agent("agent", &["--hub", "hub-1"]);
    assert_eq!(agent.run_json(&["files", "topic~1"])["id"], topic_id);
    agent
        .try_json(&["files", "main~1"])
        .expect_error(1, "ambiguous_revision");
}

#[test]
fn more_heads_than_one_merge_takes_are_merged_in_two() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let root_id = api.push_manifest(&build_manifest(&[], "Root", json!([])));
    let build_head = |index: usize| {
        let mut manifest = build_manifest(&[&root_id], &index.to_string(), json!([]));
        manifest["branch"] = json!("shared");
        manifest
    };
    let manifests: Vec<_> = (0..MAX_PARENT_COUNT + 10).map(build_head).collect();
    api.post_json("/v1/push", &json!({"manifests": manifests}))
        .expect_json();
    let agent = cluster.clone_agent("agent", &["--hub", "hub-1"]);
    let count_heads = || {
        agent.run_json(&["leaves", "--branch", "shared"])["leaves"]
            .as_array()
            .unwrap()
            .len()
    };
    assert_eq!(count_heads(), manifests.len());
    agent.run_json(&["checkout", "shared"]);
    agent.run_json(&["merge", "--all-heads"]);
    agent.run_json(&["merge", "--all-heads"]);
    assert_eq!(count_heads(), 1);
}
