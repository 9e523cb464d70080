//! Deletions against a baseline that the hub does not show.

use serde_json::{Value, json};

use super::{Api, build_manifest};
use crate::support::{Cluster, collect_field, get_string};

#[test]
fn deletion_of_a_directory_is_never_accepted_without_effect() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let files = ["old/a", "other"].map(|path| json!({"path": path, "mode": "file", "text": path}));
    let root = build_manifest(&[], "Root", json!(files));
    let reply = api.post_json("/v1/manifests?dry_run=true", &root);
    let root_id = get_string(&reply.expect_json(), "id");
    let build_child = |entry: Value| build_manifest(&[&root_id], "Delete", json!([entry]));
    let [directory_deletion, file_deletion] =
        ["old", "old/a"].map(|path| build_child(json!({"path": path, "mode": "deleted"})));

    api.post_json("/v1/manifests", &directory_deletion)
        .expect_error(404, "unknown_id");
    api.post_json(
        "/v1/push",
        &json!({"manifests": [directory_deletion, root]}),
    )
    .expect_error(400, "invalid_input");
    let declared_deletion =
        build_child(json!({"path": "old/a", "mode": "deleted", "kind": "blob"}));
    let result = api
        .post_json("/v1/manifests", &declared_deletion)
        .expect_json();
    assert_eq!(result["state"], "deferred");

    let reply = api.post_json("/v1/push", &json!({"manifests": [file_deletion, root]}));
    assert_eq!(reply.expect_json()["manifests"][0]["id"], result["id"]);
    let target = format!("/v1/manifests/{}/files", get_string(&result, "id"));
    assert_eq!(
        collect_field(&api.list_records(&target, "files"), "path"),
        ["other"]
    );
}
