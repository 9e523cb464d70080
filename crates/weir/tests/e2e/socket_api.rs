//! The daemon's socket API, as a harness uses it.

use serde_json::json;
use weir_format::limits::MAX_COMMAND_FRAME_BYTES;
use weir_lib::operations::OPERATION_NAMES;

use crate::support::socket::SocketClient;
use crate::support::{Cluster, get_string};

#[test]
fn handoffs_use_one_connection_on_each_side_and_give_the_documents_of_the_commands() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    let [mut sender, mut receiver] = [&alice, &bob].map(SocketClient::connect);
    for content in ["first", "second"] {
        alice.write_file("file", content);
        let parameters = json!({ "message": content, "branch": "task", "push": true });
        let id = sender.run_operation(&alice.directory, "commit", parameters)["id"].take();
        receiver.run_operation(&bob.directory, "checkout", json!({ "revision": id }));
        assert_eq!(bob.read_file("file"), content);
    }
    bob.write_file("file", b"\xff\n");
    for (parameters, arguments) in [
        (json!({}), &["log"][..]),
        (json!({}), &["diff"]),
        (json!({}), &["show"]),
        (json!({ "revision": "task" }), &["files", "task"]),
        (
            json!({ "revision": "task", "path": "file" }),
            &["cat", "task", "file"],
        ),
    ] {
        let result = receiver.run_operation(&bob.directory, arguments[0], parameters);
        assert_eq!(result, bob.run_json(arguments));
    }
    receiver.run_operation(&bob.directory, "diff", json!({ "stream": true }));
    assert_eq!(receiver.output, bob.run(&["diff"]).stdout);
}

#[test]
fn invalid_request_gets_an_error_that_names_the_cause_and_leaves_the_connection_usable() {
    let cluster = Cluster::start(2);
    let [agent, other] = ["agent", "other"].map(|name| cluster.clone_agent(name, &[]));
    agent.write_file("file", "content");
    let mut client = SocketClient::connect(&agent);
    let tree = &agent.directory;
    let build_request = |operation: &str, parameters| json!({ "operation": operation, "tree": tree, "parameters": parameters });
    for (request, expected_text) in [
        (json!(7), "malformed"),
        (json!({ "operation": "status" }), "`tree`"),
        (
            json!({ "operation": "status", "tree": "agent" }),
            "absolute",
        ),
        (
            json!({ "operation": "status", "tree": other.directory }),
            "this daemon's leaf",
        ),
        (
            json!({ "operation": "status", "tree": tree, "timeout": 1 }),
            "`timeout`",
        ),
        (
            json!({ "operation": "pull", "tree": tree, "timeout_seconds": -1 }),
            "timeout_seconds",
        ),
        (
            json!({ "operation": "pull", "tree": tree, "version": "0.0.1" }),
            "0.0.1",
        ),
        (build_request("amend", json!({})), "amend"),
        (
            build_request("commit", json!({ "message": "Add", "path": "x" })),
            "`path`",
        ),
        (
            build_request("commit", json!({ "message": "Add", "push": 1 })),
            "push",
        ),
        (build_request("commit", json!({ "message": " " })), "blank"),
        (build_request("checkout", json!({})), "`revision`"),
        (build_request("merge", json!({})), "`revisions`"),
        (build_request("restore", json!({})), "`paths`"),
        (build_request("restore", json!({ "paths": [""] })), "empty"),
        (
            build_request("reclone", json!({ "dry_run": true })),
            "`dry_run`",
        ),
        (
            build_request("checkout", json!({ "new_branch": "task", "force": true })),
            "`force`",
        ),
    ] {
        let reply = client.send_request(&request);
        let message = get_string(&reply["error"], "message");
        assert!(message.contains(expected_text), "{request}: {reply}");
    }
    let status = client.run_operation(tree, "status", json!({}));
    assert_eq!(status["visible_count"], 0);
    assert_eq!(status["changes"][0]["path"], "file");

    client.send_bytes(&vec![b' '; MAX_COMMAND_FRAME_BYTES]);
    assert_eq!(client.read_reply()["error"]["code"], "limit_exceeded");
}

#[test]
fn callback_that_is_answered_but_not_done_gives_no_access() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    let mut client = SocketClient::connect(&agent);
    for (operation, parameters) in [
        ("diff", json!({})),
        ("commit", json!({ "message": "Add" })),
        ("add_worktree", json!({ "directory": "../second" })),
    ] {
        let tree = &agent.directory;
        let request = json!({ "operation": operation, "tree": tree, "parameters": parameters });
        client.send_bytes(format!("{request}\n").as_bytes());
        assert!(client.read_reply()["callback"].is_object());
        client.send_bytes(b"{}\n");
        assert_eq!(client.read_reply()["error"]["code"], "forbidden");
    }
    assert_eq!(agent.run_json(&["status"])["visible_count"], 0);
    assert!(!cluster.get_root().join("second").exists());
}

#[test]
fn repeated_request_is_a_retry_only_while_its_record_is_kept() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    for content in ["good", "bad"] {
        agent.write_file("file", content);
        agent.commit_and_push(content);
    }
    let mut request = json!({ "operation": "revert", "tree": agent.directory });
    request["parameters"] = json!({ "revision": "HEAD" });
    for expected_content in ["good", "bad"].repeat(10) {
        SocketClient::connect(&agent).send_request(&request);
        assert_eq!(agent.read_file("file"), expected_content);
    }
    request["keep_record"] = true.into();
    let mut client = SocketClient::connect(&agent);
    for _ in 0..2 {
        client.send_request(&request);
        assert_eq!(agent.read_file("file"), "good");
    }
    std::fs::remove_file(client.record_path.take().unwrap()).unwrap();
    client.send_request(&request);
    assert_eq!(agent.read_file("file"), "bad");
}

/// The daemon goes on with the request of a killed command, which keeps its record, while the retry arrives.
#[test]
fn retry_that_overlaps_the_first_attempt_has_its_outcome() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let [root_id, _] = ["good", "bad"].map(|content| {
        agent.write_file("file", content);
        agent.commit_and_push(content)
    });
    let send_concurrently = |operation: &str, parameters: serde_json::Value| {
        let request = &json!({
            "operation": operation, "tree": agent.directory, "parameters": parameters, "keep_record": true,
        });
        let mut clients = [&agent; 4].map(SocketClient::connect);
        let replies = std::thread::scope(|scope| {
            clients
                .each_mut()
                .map(|client| scope.spawn(move || client.send_request(request)))
                .map(|thread| thread.join().unwrap())
        });
        (replies, clients[0].record_path.take().unwrap())
    };
    for expected_content in ["good", "bad"].repeat(3) {
        let (replies, record_path) = send_concurrently("revert", json!({ "revision": "HEAD" }));
        let expected_id = agent.run_json(&["status"])["id"].take();
        for reply in replies {
            assert_eq!(reply["result"]["id"], expected_id, "{reply}");
        }
        assert_eq!(agent.read_file("file"), expected_content);
        std::fs::remove_file(record_path).unwrap();
    }
    agent.run_json(&["checkout", &root_id, "--new-branch", "task"]);
    agent.write_file("file", "task");
    agent.commit_and_push("task");
    for (operation, parameters) in [
        ("merge", json!({ "revisions": ["main"] })),
        ("land", json!({})),
    ] {
        for reply in send_concurrently(operation, parameters).0 {
            assert_eq!(reply["error"]["code"], "merge_conflict", "{reply}");
        }
        agent.run_json(&["merge", "--abort"]);
    }
}

#[test]
fn idle_connection_does_not_delay_the_stop_of_the_daemon() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let mut client = SocketClient::connect(&agent);
    client.run_operation(&agent.directory, "status", json!({}));
    agent.run_json(&["daemon", "stop", "--timeout", "8"]);
    assert_eq!(client.read_reply(), json!({ "closed": {} }));
}

#[test]
fn every_operation_is_documented() {
    let documentation = include_str!("../../../../docs/reference/socket-api.md");
    for name in OPERATION_NAMES {
        assert!(
            documentation.contains(&format!("| `{name}` |")),
            "docs/reference/socket-api.md has no row for the operation {name}"
        );
    }
}

#[test]
fn request_whose_result_the_client_has_not_read_is_retried_by_default() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    for content in ["good", "bad"] {
        agent.write_file("file", content);
        agent.commit_and_push(content);
    }
    let mut request = json!({ "operation": "revert", "tree": agent.directory });
    request["parameters"] = json!({ "revision": "HEAD" });
    for (is_connection_kept, expected_content) in [(false, "good"), (true, "bad")] {
        let mut client = SocketClient::connect(&agent);
        client.send_request_and_leave_result_unread(&request);
        let _client = is_connection_kept.then_some(client);
        let revert_id = agent.run_json(&["status"])["id"].take();
        let reply = SocketClient::connect(&agent).send_request(&request);
        assert_eq!(reply["result"]["id"], revert_id);
        assert_eq!(agent.read_file("file"), expected_content);
    }
}
