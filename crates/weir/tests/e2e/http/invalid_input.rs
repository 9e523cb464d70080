//! Invalid requests get an error that names the cause, and store nothing.

use std::io::{self, Read};

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use ureq::SendBody;
use weir_format::limits::{MAX_BLOB_BYTES, MAX_MESSAGE_BYTES};
use weir_node::tls::{HTTP_PROTOCOL, build_client_config, connect_to_hub};

use super::client::Reply;
use super::{Api, build_manifest, hash_blob};
use crate::support::hubs::block_on;
use crate::support::{Cluster, get_string};

#[track_caller]
fn expect_refusal(reply: &Reply, expected_code: &str, expected_text: &str) {
    let error = reply.expect_error(
        if expected_code == "limit_exceeded" {
            413
        } else {
            400
        },
        expected_code,
    );
    assert!(
        get_string(&error, "message").contains(expected_text),
        "expected {expected_text:?} in {error}"
    );
    assert_eq!(error["retryable"], false);
}

#[track_caller]
fn expect_empty_store(api: &Api) {
    let status = api.get("/v1/status").expect_json();
    assert_eq!(
        [
            &status["blob_count"],
            &status["visible_count"],
            &status["deferred_count"]
        ],
        [0; 3]
    );
}

#[test]
fn invalid_manifests_are_refused_with_the_rest_of_their_push() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let id = hash_blob("a");
    let create_file = |path: &str| json!({"path": path, "mode": "file", "text": "a"});
    let mut cases: Vec<(&str, Value, &str, &str)> = vec![
        (
            "baselin",
            json!(id),
            "invalid_input",
            "unknown field `baselin`",
        ),
        ("parents", json!(["abc"]), "invalid_input", "parents[0]"),
        ("parents", json!([id, id]), "invalid_input", "listed twice"),
        ("time", json!("yesterday"), "invalid_input", "time"),
        (
            "time",
            json!("9999-06-01T00:00:00Z"),
            "invalid_input",
            "outside the years",
        ),
        ("branch", json!("two words"), "invalid_input", "two words"),
        ("author", json!(null), "invalid_input", "author"),
        (
            "message",
            json!("m".repeat(MAX_MESSAGE_BYTES + 1)),
            "limit_exceeded",
            "message length",
        ),
        (
            "entries",
            json!([create_file("a"), create_file("a")]),
            "invalid_path",
            "listed twice",
        ),
        (
            "entries",
            json!([create_file("a"), create_file("a/b")]),
            "invalid_path",
            "a/b",
        ),
        (
            "entries",
            json!([create_file(&"a/".repeat(3000))]),
            "limit_exceeded",
            "path length",
        ),
    ];
    for path in [
        "../outside",
        "/absolute",
        "a//b",
        "a/./b",
        ".weir/config",
        "a/.GIT/config",
        "a/",
    ] {
        cases.push(("entries", json!([create_file(path)]), "invalid_path", path));
    }
    for (entry, code, text) in [
        (
            json!({"path": "a", "mode": "file"}),
            "invalid_input",
            "entries[0]",
        ),
        (
            json!({"path": "a", "mode": "directory", "id": id}),
            "invalid_input",
            "entries[0].mode",
        ),
        (
            json!({"path": "a", "mode": "file", "id": id, "kind": "manifest"}),
            "invalid_input",
            "entries[0].kind",
        ),
        (
            json!({"path": "a", "mode": "symlink", "text": ""}),
            "invalid_path",
            "target is empty",
        ),
        (
            json!({"path": "a", "mode": "symlink", "text": "a\0"}),
            "invalid_path",
            "NUL",
        ),
        (
            json!({"path": "a", "mode": "symlink", "text": "a".repeat(4096)}),
            "limit_exceeded",
            "symlink target",
        ),
        (
            json!({"path": "a", "mode": "deleted", "id": id}),
            "invalid_input",
            "deletion",
        ),
        (
            json!({"path": "a", "mode": "file", "base64": "!"}),
            "invalid_input",
            "base64",
        ),
        (
            json!({"path": "a", "mode": "file", "base64": "", "text": ""}),
            "invalid_input",
            "not both",
        ),
        (
            json!({"path": "a", "mode": "file", "text": "b", "id": id}),
            "hash_mismatch",
            &id,
        ),
        (
            json!({"path": "a", "mode": "symlink", "id": id, "kind": "chunk_list"}),
            "invalid_path",
            "symlink",
        ),
    ] {
        cases.push(("entries", json!([entry]), code, text));
    }

    let valid_manifest = build_manifest(&[], "Valid", json!([create_file("valid")]));
    for (field, value, code, text) in cases {
        let mut manifest = valid_manifest.clone();
        manifest[field] = value;
        expect_refusal(&api.post_json("/v1/manifests", &manifest), code, text);
        let push = json!({"blobs": [{"text": "valid"}], "manifests": [valid_manifest, manifest]});
        let reply = api.post_json("/v1/push", &push);
        expect_refusal(&reply, code, text);
        expect_refusal(&reply, code, "manifests[1]");
    }
    for body in [
        &b""[..],
        b"{\"branch\": ",
        b"\xff\xfe",
        b"null",
        &[b'['; 100_000],
    ] {
        expect_refusal(
            &api.send("POST", "/v1/manifests", body),
            "invalid_input",
            "invalid JSON body",
        );
    }
    expect_refusal(
        &api.post_json("/v1/manifests?dryrun=true", &valid_manifest),
        "invalid_input",
        "dry_run",
    );
    let marked_body = format!("\u{feff}{valid_manifest}");
    let response = api.start_request(
        "POST",
        "/v1/manifests?dry_run=true",
        &[],
        marked_body.as_bytes(),
    );
    assert_eq!(response.unwrap().status(), 200);
    expect_empty_store(&api);
}

#[test]
fn invalid_blobs_are_refused() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let target = format!("/v1/blobs/{}", hash_blob("expected"));
    expect_refusal(
        &api.send("PUT", &target, b"actual"),
        "hash_mismatch",
        &hash_blob("actual"),
    );
    expect_refusal(
        &api.send("PUT", "/v1/blobs/abc", b""),
        "invalid_input",
        "64 hexadecimal digits",
    );
    // These bodies exceed the socket buffers, so the client is still sending when the hub refuses.
    let oversized = vec![0; 8 * MAX_BLOB_BYTES];
    expect_refusal(
        &api.send("PUT", &target, &oversized),
        "limit_exceeded",
        "request body size",
    );
    let response = api.start_request(
        "PUT",
        &target,
        &[],
        SendBody::from_reader(&mut &oversized[..]),
    );
    expect_refusal(
        &Reply::read_from(response.unwrap()),
        "limit_exceeded",
        "request body size",
    );

    for (header, text) in [
        (("content-encoding", "gzip"), "Content-Encoding"),
        (
            ("content-type", "multipart/form-data; boundary=x"),
            "multipart",
        ),
    ] {
        let response = api.start_request("POST", "/v1/blobs", &[header], &b"wrapped"[..]);
        expect_refusal(&Reply::read_from(response.unwrap()), "invalid_input", text);
    }

    let mut interrupted_body = io::repeat(0).take(100_000).chain(FailingReader);
    api.start_request(
        "POST",
        "/v1/blobs",
        &[],
        SendBody::from_reader(&mut interrupted_body),
    )
    .unwrap_err();
    api.send("POST", "/v1/blobs", b"after the interruption")
        .expect_json();
    assert_eq!(api.get("/v1/status").expect_json()["blob_count"], 1);
}

#[test]
fn truncated_body_is_retryable_and_a_malformed_one_is_not() {
    let cluster = Cluster::start(2);
    let config = cluster.load_client_config();
    for (rest_of_request, expected_code) in [
        ("Content-Length: 100\r\n\r\npart", "unavailable"),
        (
            "Transfer-Encoding: chunked\r\n\r\n64\r\npart",
            "unavailable",
        ),
        (
            "Transfer-Encoding: chunked\r\n\r\nnot a length\r\n",
            "invalid_input",
        ),
    ] {
        let request = format!(
            "POST /v1/blobs HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer {}\r\n{rest_of_request}",
            config.token
        );
        let mut response = String::new();
        block_on(async {
            let tls_config =
                build_client_config(&config.ca_certificate, HTTP_PROTOCOL, None).unwrap();
            let mut stream = connect_to_hub(tls_config, &config.hubs[0]).await?;
            stream.write_all(request.as_bytes()).await?;
            stream.shutdown().await?;
            stream.read_to_string(&mut response).await
        })
        .unwrap();
        let document: Value =
            serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        assert_eq!(document["error"]["code"], expected_code, "{document}");
    }
    expect_empty_store(&Api::connect(&cluster, "hub-1"));
}

struct FailingReader;

impl Read for FailingReader {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(io::Error::other("the upload was interrupted"))
    }
}

#[test]
fn invalid_queries_are_refused() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let id = api.push_manifest(&build_manifest(&[], "Empty", json!([])));
    for (target, code, text) in [
        ("/v1/timeline?limit=0".to_owned(), "invalid_input", "limit"),
        (
            "/v1/timeline?limit=100001".to_owned(),
            "invalid_input",
            "limit",
        ),
        (
            "/v1/status?unknown=1".to_owned(),
            "invalid_input",
            "unknown",
        ),
        ("/v1/timeline?limit=-1".to_owned(), "invalid_input", "limit"),
        ("/v1/timeline?path=../a".to_owned(), "invalid_path", "../a"),
        (
            "/v1/timeline?cursor=abc".to_owned(),
            "invalid_cursor",
            "abc",
        ),
        (
            "/v1/timeline?cursor=1-0".to_owned(),
            "invalid_cursor",
            "another order",
        ),
        (
            format!("/v1/timeline?start={id}&cursor=abcd"),
            "invalid_cursor",
            "abcd",
        ),
        ("/v1/leaves?open=maybe".to_owned(), "invalid_input", "open"),
        (
            "/v1/leaves?cursor=abcd".to_owned(),
            "invalid_cursor",
            "abcd",
        ),
        ("/v1/deferred?cursor=!".to_owned(), "invalid_cursor", "!"),
        ("/v1/events?cursor=x".to_owned(), "invalid_cursor", "x"),
        ("/v1/revision".to_owned(), "invalid_input", "name"),
        (
            format!("/v1/manifests/{id}?wait_seconds=NaN"),
            "invalid_input",
            "wait_seconds",
        ),
        (
            format!("/v1/manifests/{id}?wait_seconds=1e9"),
            "invalid_input",
            "wait_seconds",
        ),
        (
            format!("/v1/manifests/{id}/files/%2E%2E/a"),
            "invalid_path",
            "../a",
        ),
        (
            "/v1/manifests/main".to_owned(),
            "invalid_input",
            "64 hexadecimal digits",
        ),
    ] {
        expect_refusal(&api.get(&target), code, text);
    }
    api.get("/v2/timeline").expect_error(404, "not_found");
    api.get(&format!("/v1/blobs/{id}"))
        .expect_error(404, "unknown_id");
    api.get(&format!("/v1/timeline?cursor={}-0", u64::MAX))
        .expect_error(503, "unavailable");
    assert_eq!(
        api.list_records("/v1/timeline?limit=100000", "manifests")[0]["id"],
        id
    );
}

#[test]
fn an_array_is_refused_as_a_body() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let reply = api.post_json("/v1/push", &json!([[{"text": "a"}]]));
    expect_refusal(&reply, "invalid_input", "expected an object");
    expect_empty_store(&api);
}
