//! Protected branches.

use serde_json::{Value, json};
use weir_node::AdminConfig;

use super::client::Reply;
use super::events::EventStream;
use super::{Api, build_manifest, hash_blob};
use crate::support::proxy::{Network, Proxy};
use crate::support::{Cluster, collect_field, get_string, wait_until};

/// Returns a manifest on `branch` whose message is `text`, and that writes `text` to `path`.
pub(super) fn build_commit(branch: &str, parents: &[&str], path: &str, text: &str) -> Value {
    let mut manifest = build_manifest(
        parents,
        text,
        json!([{"path": path, "mode": "file", "text": text}]),
    );
    manifest["branch"] = branch.into();
    manifest
}

fn post_landing(api: &Api, source: &str, branch: &str) -> Reply {
    api.post_json("/v1/landings", &json!({"source": source, "branch": branch}))
}

pub(super) fn get_main(api: &Api) -> Value {
    api.get("/v1/branches").expect_json()["branches"][0].take()
}

pub(super) fn compute_id(api: &Api, manifest: &Value) -> String {
    get_string(
        &api.post_json("/v1/manifests?dry_run=true", manifest)
            .expect_json(),
        "id",
    )
}

#[test]
fn a_landing_merges_once_or_reports_its_own_conflicts() {
    let cluster = Cluster::start(3);
    let (api, other_api) = (
        Api::connect(&cluster, "hub-1"),
        Api::connect(&cluster, "hub-3"),
    );
    let root = api.push_manifest(&build_commit("main", &[], "shared", "root"));
    let first = api.push_manifest(&build_commit("first", &[&root], "shared", "first"));
    let second = api.push_manifest(&build_commit("second", &[&root], "shared", "second"));

    let landing = post_landing(&other_api, &first, "main").expect_json();
    assert_eq!(landing["already_landed"], false);
    let expected_main = json!({"name": "main", "tip": landing["id"], "fork_count": 0});
    assert_eq!(get_main(&other_api), expected_main);
    let repeat = post_landing(&api, &first, "main").expect_json();
    assert_eq!(
        (&repeat["id"], &repeat["already_landed"]),
        (&landing["id"], &json!(true))
    );

    let reply = post_landing(&api, &second, "main");
    assert_eq!(
        reply.expect_error(409, "merge_conflict")["tip"],
        landing["id"]
    );
    assert_eq!(reply.parse_json()["conflicts"][0]["path"], "shared");
    post_landing(&api, &second, "master").expect_error(404, "not_found");
    post_landing(&api, &second, "").expect_error(400, "invalid_input");
    let unrelated = api.push_manifest(&build_commit("unrelated", &[], "other", "unrelated"));
    post_landing(&api, &unrelated, "main").expect_error(409, "invalid_state");
    assert_eq!(get_main(&api), expected_main);
}

#[test]
fn a_write_to_a_protected_branch_lands_or_stays_a_fork() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let post = |manifest: Value| api.post_json("/v1/manifests", &manifest).expect_json();
    let root_manifest = build_commit("main", &[], "shared", "root");
    let root = compute_id(&api, &root_manifest);
    let manifests = [
        build_commit("main", &[&root], "shared", "child"),
        root_manifest,
    ];
    let result = api
        .post_json("/v1/push", &json!({"manifests": manifests}))
        .expect_json();
    for reported in [&result, &result["manifests"][0], &result["manifests"][1]] {
        assert_eq!(
            (&reported["landed"], &reported["landing_id"]),
            (&json!(true), &result["manifests"][0]["id"])
        );
    }

    let merged = post(build_commit("main", &[&root], "other", "stale parent"));
    let tip = get_string(&merged, "landing_id");
    assert_eq!(
        api.get(&format!("/v1/manifests/{tip}/files/shared"))
            .expect_bytes(),
        b"child"
    );
    let conflicted = post(build_commit("main", &[&root], "shared", "conflicting"));
    assert_eq!(
        (&conflicted["state"], &conflicted["landed"]),
        (&json!("visible"), &json!(false))
    );
    assert!(
        post(build_commit("task", &[&tip], "other", "task"))
            .get("landed")
            .is_none()
    );

    let abandoned = build_commit("main", &[&tip], "other", "abandoned");
    let mut closing = build_manifest(&[&compute_id(&api, &abandoned)], "Close", json!([]));
    closing["closed"] = true.into();
    api.post_json("/v1/push", &json!({"manifests": [abandoned, closing]}))
        .expect_json();
    assert!(post(abandoned).get("landed").is_none());
    assert_eq!(
        get_main(&api),
        json!({"name": "main", "tip": tip, "fork_count": 1})
    );
}

#[test]
fn without_a_majority_a_write_is_acknowledged_and_a_landing_is_unavailable() {
    let cluster = Cluster::start(5);
    let api = Api::connect(&cluster, "hub-1");
    let root = api.push_manifest(&build_commit("main", &[], "file", "root"));
    // All stop at once, so that the voters cannot demote one after another.
    let dead_hubs = ["hub-3", "hub-4", "hub-5"];
    for name in dead_hubs {
        cluster.signal_hub(name, crate::support::Signal::STOP);
    }
    for name in dead_hubs {
        cluster.kill_hub(name);
    }
    let result = api
        .post_json(
            "/v1/manifests",
            &build_commit("main", &[&root], "file", "child"),
        )
        .expect_json();
    assert_eq!(
        (&result["state"], result.get("landed")),
        (&json!("visible"), Some(&Value::Null))
    );
    post_landing(&api, &get_string(&result, "id"), "main").expect_error(503, "unavailable");
    assert_eq!(get_main(&api)["tip"], root);
}

#[test]
fn branch_events_give_each_tip_in_order_and_resume_on_any_hub() {
    let cluster = Cluster::start(3);
    let api = Api::connect(&cluster, "hub-1");
    let mut events = EventStream::open(&api, "?branch=main", "");
    assert_eq!(events.cursor, "start");
    let root = api.push_manifest(&build_commit("main", &[], "file", "root"));
    let fork = api.push_manifest(&build_commit("main", &[], "file", "unrelated"));
    let mut landing_ids: Vec<String> = std::thread::scope(|scope| {
        let (api, root) = (&api, &root);
        let land_task = |name: String| {
            scope.spawn(move || {
                let source = api.push_manifest(&build_commit(&name, &[root], &name, &name));
                get_string(&post_landing(api, &source, "main").expect_json(), "id")
            })
        };
        let threads: Vec<_> = (0..12)
            .map(|index| land_task(format!("task-{index}")))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .collect()
    });

    assert_eq!(events.read_messages(1), ["root"]);
    let mut tips = vec![root];
    for _ in &landing_ids {
        let (_, manifest) = events.read_event().unwrap();
        assert_eq!(manifest["parents"][0], *tips.last().unwrap());
        assert_eq!(manifest["id"], events.cursor);
        tips.push(events.cursor.clone());
    }
    landing_ids.retain(|id| !tips.contains(id));
    assert_eq!(landing_ids, [""; 0]);
    for name in cluster.list_hub_names() {
        let api = Api::connect(&cluster, &name);
        api.get(&format!("/v1/manifests/{}?wait_seconds=60", tips[5]))
            .expect_json();
        for (cursor, expected) in [("start", &tips[..]), (&tips[5], &tips[6..])] {
            let mut events = EventStream::open(&api, "?branch=main", cursor);
            for id in expected {
                assert_eq!(events.read_event().unwrap().1["id"], *id);
            }
        }
    }
    api.get(&format!("/v1/events?branch=main&cursor={fork}"))
        .expect_error(400, "invalid_cursor");
    api.get("/v1/events?branch=master")
        .expect_error(404, "not_found");
}

#[test]
fn a_repeated_manifest_is_reported_as_landed_although_its_child_is_not() {
    let cluster = Cluster::start(3);
    let api = Api::connect(&cluster, "hub-1");
    let root = api.push_manifest(&build_commit("main", &[], "shared", "root"));
    let landed = build_commit("main", &[&root], "landed", "landed");
    let landed_id = api.push_manifest(&landed);
    api.push_manifest(&build_commit("main", &[&landed_id], "shared", "other"));
    let unlanded = build_commit("main", &[&landed_id], "unlanded", "unlanded");
    let conflicting = build_commit("main", &[&compute_id(&api, &unlanded)], "shared", "own");

    let push = json!({"manifests": [landed, unlanded, conflicting]});
    let result = Api::connect(&cluster, "hub-3")
        .post_json("/v1/push", &push)
        .expect_json();
    let outcomes = [0, 1, 2].map(|index| result["manifests"][index]["landed"].clone());
    assert_eq!(outcomes, [true, false, false]);
    assert_eq!(result["landed"], false);
    let tip = get_string(&result["manifests"][0], "landing_id");
    let content = api.get(&format!("/v1/manifests/{tip}/files/landed"));
    assert_eq!(content.expect_bytes(), b"landed");
}

#[test]
fn a_write_that_was_closed_through_another_hub_does_not_land() {
    let cluster = Cluster::start(3);
    let (api, other_api) = (
        Api::connect(&cluster, "hub-1"),
        Api::connect(&cluster, "hub-2"),
    );
    let root = api.push_manifest(&build_commit("main", &[], "file", "root"));
    let build_deferred = |path: &str| {
        let entries = json!([{"path": path, "mode": "file", "id": hash_blob("late")}]);
        build_manifest(&[&root], path, entries)
    };
    // One is closed itself, and one through its child.
    let mut closing_ids = Vec::new();
    for (path, child_count) in [("closed", 0), ("closed-child", 1)] {
        let mut head = api.push_manifest(&build_deferred(path));
        for _ in 0..child_count {
            head = other_api.push_manifest(&build_manifest(&[&head], "Child", json!([])));
        }
        let mut closing = build_manifest(&[&head], "Close", json!([]));
        closing["closed"] = true.into();
        closing_ids.push(other_api.push_manifest(&closing));
    }
    for id in &closing_ids {
        wait_until("the closing manifest is deferred on hub-1", || {
            api.get(&format!("/v1/manifests/{id}")).status == 409
        });
    }
    // A hub lands its deferred writes in order, so this one is the last.
    let entries = json!([{"path": "open", "mode": "file", "id": hash_blob("later")}]);
    api.push_manifest(&build_manifest(&[&root], "Open", entries));
    for content in ["late", "later"] {
        api.send("POST", "/v1/blobs", content.as_bytes())
            .expect_json();
    }
    let list_paths = || {
        let tip = get_string(&get_main(&api), "tip");
        let files = api.list_records(&format!("/v1/manifests/{tip}/files?limit=10"), "files");
        let paths = files.as_array().unwrap().iter();
        Vec::from_iter(paths.map(|file| get_string(file, "path")))
    };
    wait_until("the open write has landed", || {
        list_paths().contains(&"open".to_owned())
    });
    assert_eq!(list_paths(), ["file", "open"]);

    for path in ["closed", "closed-child"] {
        api.push_manifest(&build_deferred(path));
    }
    assert_eq!(list_paths(), ["file", "open"]);
}

#[test]
fn protect_returns_once_each_hub_shows_it_or_names_the_hub() {
    let cluster = Cluster::start(3);
    let links = Network::interpose(&cluster);
    let api = Api::connect(&cluster, "hub-1");
    let root = api.push_manifest(&build_commit("release", &[], "file", "root"));
    let lagging_api = Api::connect(&cluster, "hub-3");
    lagging_api
        .get(&format!("/v1/manifests/{root}?wait_seconds=30"))
        .expect_json();
    links.isolate_hub("hub-3");
    let protect = || {
        let mut result = Value::Null;
        wait_until("the branch is protected", || {
            let outcome = cluster.run_admin_command(&["branch", "protect", "release"]);
            result = outcome.parse_json();
            result["protected"] == true
        });
        result
    };
    assert_eq!(protect()["pending_hubs"], json!(["hub-3"]));

    links.heal();
    wait_until("no hub is pending", || {
        protect()["pending_hubs"] == json!([])
    });
    let branches = lagging_api.get("/v1/branches").expect_json();
    assert_eq!(branches["branches"][1]["name"], "release");
}

#[test]
fn a_deletion_of_a_directory_deletes_its_files_or_is_refused() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let build_file = |path| json!({"path": path, "mode": "file", "text": path});
    let build_deletion = |path| json!({"path": path, "mode": "deleted"});
    let files = ["old/a", "old/b", "old/nested/c", "older"].map(build_file);
    let root = api.push_manifest(&build_manifest(&[], "Root", json!(files)));
    let mut entries = Vec::from(["absent", "old", "old/a", "old/nested"].map(build_deletion));
    entries.push(build_file("old/b"));
    let mut manifest = build_manifest(&[&root], "Delete", json!(entries));
    api.post_json("/v1/manifests", &manifest)
        .expect_error(400, "invalid_input");
    manifest["baseline"] = "auto".into();
    let id = api.push_manifest(&manifest);
    let files = api.list_records(&format!("/v1/manifests/{id}/files"), "files");
    assert_eq!(collect_field(&files, "path"), ["old/b", "older"]);
}

#[test]
fn protect_uses_another_hub_if_the_leader_becomes_unreachable() {
    let cluster = Cluster::start(3);
    let status = cluster.run_cluster_command(&["wait"]).expect_json();
    let leader = get_string(&status["consensus"], "leader");
    let path = cluster.get_directory().join("admin.toml");
    let mut config = AdminConfig::load(&path).unwrap();
    let hub = config
        .client
        .hubs
        .iter_mut()
        .find(|hub| hub.name == leader)
        .unwrap();
    let proxy = Proxy::start(&hub.address);
    proxy.filter_connections(|index| index == 0);
    hub.address.clone_from(&proxy.address);
    config.save(&path).unwrap();
    let result = cluster
        .run_admin_command(&["branch", "protect", "release"])
        .expect_json();
    assert_eq!(result["protected"], true);
}
