//! Faults with a request of their own, at a moment that the load rarely meets. Each request has one right answer.

use std::fs;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use serde_json::json;

use super::faults::{InjectFault, Injector};
use super::hubs::{LocalCluster, interpose_proxy};
use super::leader::{clone_reader, find_leader, heal_partition};
use crate::client::{get_field, load_hubs};
use crate::landing_files::MAIN_BRANCH;
use crate::load::api::Writer;
use crate::record::{Event, Expectation, Fault, Id};

/// The large file takes longer than [`SLOW_LINK_DURATION`] at this rate, and new tips pass at once.
const SLOW_BYTES_PER_SECOND: u64 = 250_000;
const LARGE_FILE_BYTES: usize = 3 << 20;
const SLOW_LINK_DURATION: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Enough for a request and a report, and less than an election timeout.
const FIRST_PEER_DURATION: Duration = Duration::from_millis(200);

/// These need the proxies between the hubs, and a repository that is quick to clone.
pub(super) const PROBE_FAULTS: &[InjectFault] = &[
    land_without_majority,
    pull_without_majority,
    |injector| pull_over_slow_links(injector, false),
    |injector| pull_over_slow_links(injector, true),
];

/// Cuts every link but the one between `leader` and `peer`. They can still store two copies, and no hub has a majority.
/// Of three hubs they would be one, so then every link is cut.
fn keep_one_link(cluster: &LocalCluster, leader: usize, peer: usize) {
    let pair = [leader, peer];
    cluster.keep_links_within(if cluster.hubs.len() > 3 { &pair } else { &[] });
}

/// Records a `response` that must be false without a majority, and ends the partition of [`keep_one_link`].
fn finish_partition(
    injector: &Injector,
    leader: usize,
    expectation: Expectation,
    response: bool,
) -> Result<()> {
    let (cluster, recorder) = (&*injector.cluster, &injector.session.recorder);
    cluster.wait_for_hubs([leader], "report its voters", |hub| {
        let voters: Vec<String> = get_field(&hub.get_json("/v1/status")?["consensus"], "voters")?;
        // A demotion just before the partition may have made two hubs a majority.
        if voters.len() >= cluster.hubs.len().min(4) {
            recorder.record_response(&hub.name, expectation, false, response);
        }
        Ok(())
    })?;
    heal_partition(injector);
    cluster.wait_for_landings(leader)
}

/// A leader that has lost its majority gets a pull before it steps down. It may not confirm the tips.
fn pull_without_majority(injector: &mut Injector) -> Result<()> {
    let (leader, others) = find_leader(injector)?;
    let hub = &injector.cluster.hubs[leader].name;
    let options = ["--branch", MAIN_BRANCH, "--depth", "1", "--hub", hub];
    let leaf = clone_reader(injector, "client.toml", &options)?;
    injector.record_fault(Fault::Partition, hub);
    keep_one_link(injector.cluster, leader, others[0]);
    let is_confirmed = leaf.run_with_retries(&["pull"])?["tips_confirmed"] != false;
    finish_partition(
        injector,
        leader,
        Expectation::ConfirmationNeedsMajority,
        is_confirmed,
    )
}

/// A leader proposes a landing only once a majority has reported its source (docs/reference/landing.md). This one hears that from
/// two peers in turn, so its entry reaches only the second. It may not acknowledge the landing.
fn land_without_majority(injector: &mut Injector) -> Result<()> {
    let session = injector.session;
    let recorder = &session.recorder;
    let hubs = load_hubs(&injector.cluster.get_client_config())?;
    let source = Writer::new(session, &hubs, &format!("probe-{}", recorder.get_time()))
        .push_task(&injector.leaves.machine.root)
        .context("no hub acknowledged a task")?;
    wait_until_shown(injector.cluster, &source)?;
    let (leader, others) = find_leader(injector)?;
    let (cluster, hub) = (&*injector.cluster, injector.cluster.create_client(leader)?);

    injector.record_fault(Fault::Partition, &hub.name);
    keep_one_link(cluster, leader, others[0]);
    let start = recorder.get_time();
    let response = thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(FIRST_PEER_DURATION);
            cluster.keep_links_within(&[]);
            keep_one_link(cluster, leader, others[1]);
        });
        hub.post_json(
            "/v1/landings",
            &json!({"source": source, "branch": MAIN_BRANCH}),
        )
    });
    let landing = response.and_then(|document| get_field(&document, "id"));
    match &landing {
        &Ok(id) => {
            let source = Id::parse(&source)?;
            recorder.record_since(start, Event::Landed { source, id });
        }
        Err(failure) => failure.record_as(recorder, start, &hub.name, "/v1/landings"),
    }
    finish_partition(
        injector,
        leader,
        Expectation::LandingNeedsMajority,
        landing.is_ok(),
    )
}

/// Waits until every hub shows the manifest `id`.
fn wait_until_shown(cluster: &LocalCluster, id: &str) -> Result<()> {
    cluster.wait_for_hubs(
        0..cluster.hubs.len(),
        "show an acknowledged check-in",
        |hub| hub.get_json(&format!("/v1/manifests/{id}")),
    )
}

/// A leaf without a daemon pulls over slow links, after every hub has shown a large check-in. Its process then ends, so
/// no feed can make up for a pull that returned early.
fn pull_over_slow_links(injector: &mut Injector, is_scoped: bool) -> Result<()> {
    let (cluster, recorder) = (&*injector.cluster, &injector.session.recorder);
    cluster.wait_until_serving()?;
    let mut config: toml::Table = fs::read_to_string(cluster.get_client_config())?.parse()?;
    let entries = config["hubs"].as_array_mut().context("hubs is no array")?;
    let proxies = entries
        .iter_mut()
        .map(interpose_proxy)
        .collect::<Result<Vec<_>>>()?;
    fs::write(cluster.cli.directory.join("slow.toml"), config.to_string())?;
    let branch = format!("large-{}", recorder.get_time());
    let scope_options = ["--branch", &branch];
    let options = if is_scoped { &scope_options[..] } else { &[] };
    let leaf = clone_reader(injector, "slow.toml", options)?;

    let hubs = load_hubs(&cluster.get_client_config())?;
    let id = Writer::new(injector.session, &hubs, &branch)
        .push_large_child(&injector.leaves.machine.root, LARGE_FILE_BYTES)
        .context("no hub acknowledged a check-in")?;
    wait_until_shown(cluster, &id)?;
    injector.record_fault(Fault::SlowLink, &leaf.node);
    let set_rate = |rate| proxies.iter().for_each(|proxy| proxy.set_rate(rate));
    set_rate(SLOW_BYTES_PER_SECOND);
    thread::scope(|scope| {
        let pull = scope.spawn(|| leaf.run_with_retries(&["pull"]));
        let deadline = Instant::now() + SLOW_LINK_DURATION;
        while !pull.is_finished() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
        }
        set_rate(u64::MAX);
        pull.join().map_err(|_| anyhow!("a client panicked"))?
    })?;
    let heads = leaf.run_with_retries(&["leaves", "--branch", &branch])?;
    let actual = heads["leaves"][0]["id"].as_str();
    recorder.record_response(&leaf.node, Expectation::PulledHead, Some(&*id), actual);
    Ok(fs::remove_dir_all(&leaf.directory)?)
}
