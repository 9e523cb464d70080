//! Uploads that stall or would take much memory, and downloads of a range.

use std::time::{Duration, Instant};

use serde_json::json;
use tokio::io::AsyncWriteExt;
use weir_format::limits::MAX_JSON_CONTAINER_COUNT;
use weir_node::tls::{HTTP_PROTOCOL, build_client_config, connect_to_hub};

use super::client::Reply;
use super::{Api, build_manifest};
use crate::support::hubs::{block_on, generate_bytes};
use crate::support::{Cluster, get_string};

#[test]
fn stalled_uploads_delay_no_other_write() {
    let cluster = Cluster::start(2);
    let config = cluster.load_client_config();
    let api = Api::connect(&cluster, "hub-1");
    block_on(async {
        let tls_config = build_client_config(&config.ca_certificate, HTTP_PROTOCOL, None).unwrap();
        let mut uploads = Vec::new();
        for (target, rest_of_request) in [
            ("/v1/push", "Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n"),
            ("/v1/push", "Content-Length: 100000000\r\n\r\n{"),
            ("/v1/blobs", "Content-Length: 100000000\r\n\r\n{"),
        ]
        .repeat(25)
        {
            let request = format!(
                "POST {target} HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer {}\r\n{rest_of_request}",
                config.token
            );
            let mut stream = connect_to_hub(tls_config.clone(), &config.hubs[0])
                .await
                .unwrap();
            stream.write_all(request.as_bytes()).await.unwrap();
            stream.flush().await.unwrap();
            uploads.push(stream);
        }
        let start_time = Instant::now();
        api.send("POST", "/v1/blobs", &generate_bytes("content", 1 << 20))
            .expect_json();
        // A write that waited for the stalled ones would take 20 s.
        assert!(start_time.elapsed() < Duration::from_secs(10));
    });
}

#[test]
fn a_body_with_too_many_objects_is_refused_before_it_is_parsed() {
    let cluster = Cluster::start(2);
    let body = format!(
        r#"{{"blobs": [{}{{}}]}}"#,
        "{},".repeat(MAX_JSON_CONTAINER_COUNT)
    );
    let reply = Api::connect(&cluster, "hub-1").send("POST", "/v1/push", body.as_bytes());
    assert!(
        get_string(&reply.expect_error(413, "limit_exceeded"), "message").contains("JSON objects")
    );
}

#[test]
fn a_range_returns_exactly_those_bytes_of_a_blob_or_a_chunked_file() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    for size in [1000, 10 << 20] {
        let content = generate_bytes("content", size);
        let stored = api.send("POST", "/v1/blobs", &content).expect_json();
        let entries =
            json!([{"path": "file", "mode": "file", "id": stored["id"], "kind": stored["kind"]}]);
        let manifest_id = api.push_manifest(&build_manifest(&[], "Add a file", entries));
        for target in [
            format!("/v1/blobs/{}", get_string(&stored, "id")),
            format!("/v1/manifests/{manifest_id}/files/file"),
        ] {
            let get_range = |range: &str| {
                Reply::read_from(
                    api.start_request("GET", &target, &[("range", range)], ())
                        .unwrap(),
                )
            };
            for (range, expected) in [
                ("0-0".to_owned(), 0..1),
                ("7-".to_owned(), 7..size),
                ("-10".to_owned(), size - 10..size),
                (format!("-{}", size + 1), 0..size),
                (format!("{}-{}", size / 3, size / 2), size / 3..size / 2 + 1),
                (format!("{}-{}", size - 1, u64::MAX), size - 1..size),
            ] {
                let reply = get_range(&format!("bytes={range}"));
                assert_eq!(reply.status, 206);
                assert_eq!(
                    reply.get_header("content-range"),
                    format!("bytes {}-{}/{size}", expected.start, expected.end - 1)
                );
                assert!(reply.body == content[expected], "{range}");
            }
            let reply = get_range(&format!("bytes={size}-"));
            reply.expect_error(416, "invalid_input");
            assert_eq!(reply.get_header("content-range"), format!("bytes */{size}"));
            for ignored in ["bytes=0-1,5-6", "bytes=5-1", "lines=1-2"] {
                assert!(get_range(ignored).expect_bytes() == content, "{ignored}");
            }
        }
    }
}
