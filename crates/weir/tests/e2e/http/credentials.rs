//! The search for credentials in writes.

use serde_json::json;

use super::{Api, build_manifest, hash_blob};
use crate::support::hubs::generate_bytes;
use crate::support::{Cluster, get_string};

/// Returns a line with a token that differs for each `character`.
pub fn format_token_line(character: char) -> String {
    format!("token = ghp_{}\n", format!("{character}7").repeat(18))
}

#[test]
fn write_with_a_new_credential_stores_nothing_unless_it_is_allowed() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let line = format_token_line('a');
    let blob_target = format!("/v1/blobs/{}", hash_blob(&line));
    let build_entries = |text: &str| json!([{"path": ".env", "mode": "file", "text": text}]);
    let root = build_manifest(&[], "Root", build_entries(&line));
    let named_file = json!([{"path": line.trim(), "mode": "file", "text": ""}]);
    let padding = generate_bytes("padding", 20 << 20);
    for reply in [
        api.post_json("/v1/manifests", &root),
        api.post_json("/v1/manifests", &build_manifest(&[], &line, json!([]))),
        api.post_json("/v1/manifests", &build_manifest(&[], "Name", named_file)),
        api.post_json("/v1/push", &json!({"manifests": [root]})),
        api.post_json("/v1/push", &json!({"blobs": [{"text": line}]})),
        api.send("PUT", &blob_target, line.as_bytes()),
        api.send("POST", "/v1/blobs", line.as_bytes()),
        api.send("POST", "/v1/blobs", &[&padding, line.as_bytes()].concat()),
    ] {
        let error = reply.expect_error(409, "credentials_found").to_string();
        assert!(
            error.contains("allow_credentials") && !error.contains("ghp_"),
            "{error}"
        );
    }
    api.get(&blob_target).expect_error(404, "unknown_id");
    assert_eq!(api.list_records("/v1/timeline", "manifests"), json!([]));

    let reply = api.post_json("/v1/manifests?allow_credentials=true", &root);
    let root_id = get_string(&reply.expect_json(), "id");
    let tag = json!({"name": line.replace("token = ", "").trim(), "id": root_id});
    api.post_json("/v1/tags", &tag)
        .expect_error(409, "credentials_found");
    // Neither stored content nor the previous version's credential is new.
    api.send("POST", "/v1/blobs", line.as_bytes()).expect_json();
    let build_child =
        |suffix: &str| build_manifest(&[&root_id], "Edit", build_entries(&(line.clone() + suffix)));
    api.push_manifest(&build_child("debug = true\n"));
    api.post_json("/v1/manifests", &build_child(&format_token_line('b')))
        .expect_error(409, "credentials_found");
}
