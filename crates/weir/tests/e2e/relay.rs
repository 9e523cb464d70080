//! Whom a relay serves.

use crate::support::{Agent, Cluster, get_string, wait_until};

#[test]
fn a_relay_serves_no_leaf_that_has_another_token() {
    let cluster = Cluster::start(2);
    let relay = cluster.clone_agent("relay", &[]);
    let root = Agent::new(cluster.get_root().to_owned(), "operator");
    root.run_json(&[
        "token",
        "create",
        "other",
        "--directory",
        "cluster",
        "--output",
        "cluster/other.toml",
    ]);
    let agent = Agent::new(cluster.get_root().join("agent"), "agent");
    root.run_json(&["clone", "cluster/other.toml", "agent", "--relay", "relay"]);
    relay.write_file("file", "public");
    agent.run_json(&["checkout", &relay.commit_and_push("Before")]);
    let connection = &agent.run_json(&["status"])["connection"];
    assert_eq!(connection["uses_relay"], false);
    assert!(get_string(connection, "detail").contains("its own token"));

    root.run_json(&["token", "revoke", "other", "--directory", "cluster"]);
    wait_until("the hub drops the leaf", || {
        agent.run_json(&["status"])["connection"]["hub"].is_null()
    });
    relay.write_file("file", "confidential");
    let id = relay.commit_and_push("After");
    agent
        .try_json(&["checkout", &id])
        .expect_error(1, "unauthenticated");
}
