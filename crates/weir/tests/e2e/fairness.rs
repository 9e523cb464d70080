//! A client that floods a hub is delayed and then refused, and another with the same token is not.

use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use tokio::task::JoinSet;
use weir_format::{Id, Kind, Lane, Record};
use weir_node::{ClientConfig, NodeError, WireClient};
use weir_protocol::{BranchRequest, LandingKind, LandingRequest};
use weir_sync::{ErrorCode, SyncError};

use crate::support::Cluster;
use crate::support::hubs::block_on;

async fn connect_client(config: &ClientConfig, name: &str) -> WireClient {
    WireClient::connect(config, &config.hubs[0], name, Lane::Small)
        .await
        .unwrap()
        .0
}

/// Requests landings of `source` on 100 connections at a time, until the hub is overloaded.
async fn flood_landings(config: &ClientConfig, source: Id) -> SyncError {
    loop {
        let mut requests = JoinSet::new();
        for _ in 0..100 {
            let mut client = connect_client(config, "greedy").await;
            let request = BranchRequest::Land(LandingRequest {
                source,
                branch: "main".to_owned(),
                message: None,
                limits: Default::default(),
                requested_by: None,
                kind: LandingKind::Explicit,
            });
            requests.spawn(async move { client.ask_leader(request).await });
        }
        while let Some(result) = requests.join_next().await {
            if let Err(NodeError::Refused(error)) = result.unwrap()
                && error.code == ErrorCode::Overloaded
            {
                return error;
            }
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

#[test]
fn only_the_client_that_floods_gets_a_retryable_error() {
    // A hub on one core gives such clients about 12 landings a second.
    let all_cores = sched_getaffinity(None).unwrap();
    let mut one_core = CpuSet::new();
    one_core.set(sched_getcpu());
    sched_setaffinity(None, &one_core).unwrap();
    let cluster = Cluster::start(2);
    sched_setaffinity(None, &all_cores).unwrap();
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    let source = agent.commit_and_push("Start").parse().unwrap();

    let config = cluster.load_client_config();
    let push_slowly = async {
        let mut client = connect_client(&config, "light").await;
        for index in 0..u32::MAX {
            let blob = Record::from_content(Kind::Blob, index.to_string()).unwrap();
            client.push(&[blob], false).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let error = block_on(async {
        tokio::select! {
            () = push_slowly => unreachable!("the test times out first"),
            error = flood_landings(&config, source) => error,
        }
    });
    assert!(error.code.is_retryable());
    let expected = r#"the client "greedy" of the token "default" is over its share"#;
    assert!(error.message.contains(expected), "{error}");
}
