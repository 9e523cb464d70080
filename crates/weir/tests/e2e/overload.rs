//! A hub on one core whose clients ask for minutes of work at once.

use std::io::{Read, Write};

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use weir_format::{Artifact, Id, Lane, Manifest, ManifestHeader, Record};
use weir_node::{ClientConfig, WireClient};
use weir_sync::{BranchRule, ListingQuery, Message};

use crate::http::{Api, connect_tls};
use crate::landing::{commit_task, start_repository};
use crate::support::hubs::generate_bytes;
use crate::support::{Cluster, get_string, wait_until};

const HUB: &str = "hub-1";
const CHAIN_LENGTH: usize = 30_000;
const CLIENT_COUNT: usize = 100;
const QUERIES_PER_CLIENT: usize = 8;

/// Pushes a chain of manifests on a branch that is not protected, so that its merge bases need a walk.
fn push_chain(cluster: &Cluster) -> Vec<Id> {
    let mut records: Vec<Record> = Vec::new();
    for index in 0..CHAIN_LENGTH {
        let header = ManifestHeader {
            branch: "chain".into(),
            parents: Vec::from_iter(records.last().map(|record| record.id)),
            time_microseconds: 1_000_000 * index as i64 + 1,
            ..Default::default()
        };
        let manifest = Manifest::build(&header, []).unwrap();
        records.push(Record::from_artifact(&Artifact::Manifest(manifest)));
    }
    for page in records.chunks(2000) {
        cluster.push(HUB, page, true);
    }
    records.iter().map(|record| record.id).collect()
}

fn create_token(cluster: &Cluster, name: &str) -> ClientConfig {
    let path = cluster.get_root().join(format!("{name}.toml"));
    let arguments = ["token", "create", name, "--output", path.to_str().unwrap()];
    cluster.run_admin_command(&arguments).expect_success();
    ClientConfig::load(&path).unwrap()
}

/// Sends `GET target`, and returns the connection without reading from it.
fn send_get_request(cluster: &Cluster, token: &str, target: &str) -> impl Read + use<> {
    let mut stream = connect_tls(cluster, HUB);
    let head =
        format!("GET {target} HTTP/1.1\r\nhost: hub\r\nauthorization: Bearer {token}\r\n\r\n");
    stream.write_all(head.as_bytes()).unwrap();
    stream
}

/// Returns the sum of the hub's metrics whose names start with one of `prefixes`.
fn sum_metrics(cluster: &Cluster, prefixes: &[&str]) -> u64 {
    let body = Api::connect(cluster, HUB).get("/metrics").expect_bytes();
    let text = String::from_utf8(body).unwrap();
    let lines = text
        .lines()
        .filter(|line| prefixes.iter().any(|prefix| line.starts_with(prefix)));
    let values =
        Vec::from_iter(lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()));
    assert_eq!(values.len(), prefixes.len(), "{text}");
    values.iter().sum()
}

/// Returns the hub's CPU time in hundredths of a second, and its number of threads.
fn read_process_usage(cluster: &Cluster) -> (u64, u64) {
    let pid = cluster.get_hub(HUB).pid.unwrap();
    let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let fields = Vec::from_iter(text.rsplit_once(") ").unwrap().1.split(' '));
    let parse_field = |index: usize| fields[index].parse::<u64>().unwrap();
    (parse_field(11) + parse_field(12), parse_field(17))
}

#[test]
fn a_flooded_hub_bounds_its_jobs_serves_handoffs_and_landings_and_is_idle_once_the_clients_leave() {
    let all_cores = sched_getaffinity(None).unwrap();
    let mut one_core = CpuSet::new();
    one_core.set(sched_getcpu());
    sched_setaffinity(None, &one_core).unwrap();
    let cluster = Cluster::start(2);
    sched_setaffinity(None, &all_cores).unwrap();
    start_repository(&cluster);
    let options = ["--hub", HUB, "--branch", "main", "--depth", "1"];
    let [sender, receiver] = ["sender", "receiver"].map(|name| cluster.clone_agent(name, &options));
    let (ids, config) = (push_chain(&cluster), create_token(&cluster, "flood"));
    let head = ids[CHAIN_LENGTH - 1];

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let connect_client = async |name: &str| {
        let hub = config.find_hub(HUB).unwrap();
        let result = WireClient::connect(&config, hub, name, Lane::Small).await;
        result.unwrap().0
    };
    let mut clients = Vec::from_iter(
        (0..=CLIENT_COUNT)
            .map(|index| runtime.block_on(connect_client(&format!("client-{index}")))),
    );
    let mut optional_client = clients.pop().unwrap();
    let mut flood = tokio::task::JoinSet::new();
    for (mut client, ids) in clients.into_iter().zip(ids.chunks(QUERIES_PER_CLIENT)) {
        let ancestors = ListingQuery::Ancestors {
            roots: vec![(head, BranchRule::UNLIMITED_DEPTH)],
            limit: 1000,
        };
        let walks = ids.iter().map(|&id| ListingQuery::MergeBases([id, head]));
        let queries = Vec::from_iter(walks.chain([ancestors]));
        let send_queries = async move {
            for (request_id, query) in (0..).zip(queries) {
                let message = Message::List { request_id, query };
                client.sender.send(&message).await.unwrap();
            }
            // The hub closes a silent connection.
            while client
                .sender
                .send(&Message::Ping { payload: 0 })
                .await
                .is_ok()
            {
                tokio::time::sleep(std::time::Duration::from_secs(5)).await;
            }
        };
        flood.spawn_on(send_queries, runtime.handle());
    }
    let http_streams = Vec::from_iter(ids[..20].iter().flat_map(|id| {
        let targets = [
            format!("/v1/merge-base?a={id}&b={head}"),
            format!("/v1/timeline?start={head}&limit=10000"),
        ];
        targets.map(|target| send_get_request(&cluster, &config.token, &target))
    }));

    let source = commit_task(&sender, "task", "file", "content");
    receiver.run_json(&["checkout", &source]);
    assert_eq!(receiver.read_file("file"), "content");
    let landing = sender.run_json(&["land"]);
    receiver.run_json(&["pull"]);
    assert_eq!(
        receiver.run_json(&["checkout", "main"])["id"],
        landing["id"]
    );

    // The limits of all classes of jobs allow 197 threads.
    let (_, thread_count) = read_process_usage(&cluster);
    assert!(thread_count < 256, "{thread_count} threads");
    wait_until("walks are queued", || {
        sum_metrics(&cluster, &["weir_queued_client_jobs"]) > 10
    });
    wait_until("the hub refuses an optional walk", || {
        runtime.block_on(async {
            let (request_id, heads) = (0, [ids[rand::random_range(1000..2000)], head]);
            let query = Message::FindOptionalMergeBases { request_id, heads };
            optional_client.sender.send(&query).await.unwrap();
            loop {
                match optional_client.receiver.receive().await.unwrap() {
                    Message::QueryRefused { .. } => return true,
                    Message::Listing { .. } => return false,
                    _ => {}
                }
            }
        })
    });

    let (start_time, _) = read_process_usage(&cluster);
    drop((flood, http_streams));
    wait_until("the jobs have ended", || {
        sum_metrics(
            &cluster,
            &["weir_running_client_jobs", "weir_queued_client_jobs"],
        ) == 0
    });
    let cpu_time = read_process_usage(&cluster).0 - start_time;
    assert!(
        cpu_time < 500,
        "{cpu_time} hundredths of a second without a client"
    );
    let target = format!("/v1/merge-base?a={}&b={head}", ids[0]);
    let answer = Api::connect(&cluster, HUB).get(&target).expect_json();
    assert!(answer.to_string().contains(&ids[0].to_string()), "{answer}");
}

#[test]
fn unread_downloads_take_bounded_memory_and_yield_to_one_that_is_read() {
    const DOWNLOAD_COUNT: usize = 200;
    let cluster = Cluster::start(2);
    let (api, content) = (
        Api::connect(&cluster, HUB),
        generate_bytes("file", 24 << 20),
    );
    let id = get_string(&api.send("POST", "/v1/blobs", &content).expect_json(), "id");
    let (token, target) = (
        cluster.read_client_setting("token"),
        format!("/v1/blobs/{id}"),
    );
    let mut streams = Vec::new();
    // The memory holds 192 downloads. The next waits, and gets a refusal unless an earlier one has stalled by then.
    for _ in 0..DOWNLOAD_COUNT {
        let mut stream = send_get_request(&cluster, &token, &target);
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).unwrap();
        match &status_line {
            b"HTTP/1.1 200" => streams.push(stream),
            _ => assert_eq!(&status_line, b"HTTP/1.1 503"),
        }
    }
    wait_until("the hub has memory for the download", || {
        let reply = api.get(&target);
        assert!(
            reply.status == 503 || reply.body == content,
            "{}",
            reply.status
        );
        reply.status == 200
    });
    let is_complete = |stream: &mut dyn Read| {
        let copy = std::io::copy(&mut stream.take(content.len() as u64), &mut std::io::sink());
        copy.is_ok_and(|length| length == content.len() as u64)
    };
    assert!(!is_complete(&mut streams[0]));
    assert!(is_complete(streams.last_mut().unwrap()));
}
