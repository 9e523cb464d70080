//! `reclone_after`, under sandboxes with their own tokens.

use std::fs;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::{Rng, SeedableRng};

use super::{SCOPE, commit_file};
use crate::identities::support::{Host, Sandbox};
use crate::support::hubs::generate_bytes;
use crate::support::proxy::Proxy;
use crate::support::{Agent, Cluster, collect_field, get_string, wait_until};

const BLOB_BYTES: usize = 2_000_000;

pub(super) fn set_growth_limit(leaf: &Agent, limit: &str) {
    leaf.run_json(&["daemon", "stop"]);
    let config = leaf.read_file(".weir/config.toml");
    leaf.write_file(
        ".weir/config.toml",
        format!("reclone_after = {limit:?}\n{config}"),
    );
    leaf.run_json(&["daemon", "start"]);
    wait_until_measured(leaf);
}

fn wait_until_measured(leaf: &Agent) {
    wait_until("the daemon has measured its store", || {
        leaf.directory.join(".weir/store/initial-size").exists()
    });
}

pub(super) fn count_replacements(leaf: &Agent) -> usize {
    leaf.read_file(".weir/daemon.log")
        .matches("replaced the store")
        .count()
}

fn measure_store(leaf: &Agent) -> u64 {
    let entries = fs::read_dir(leaf.directory.join(".weir/store")).unwrap();
    let sizes = entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.blocks() * 512));
    sizes.sum()
}

/// Stores a blob that no commit references.
fn grow_store(sandbox: &Sandbox, seed: usize) {
    let content = generate_bytes(&seed.to_string(), BLOB_BYTES);
    fs::write(sandbox.directory.join("blob"), content).unwrap();
    sandbox.run_script("weir blob put blob; weir push; rm blob");
}

/// Returns a commit in the outbox of a token that the hubs refuse.
fn commit_with_read_only_token(host: &Host) -> (Sandbox, String) {
    let sandbox = host.add_sandbox_with("refused", &["--read-only"], None);
    let id = sandbox.commit_file("refused", "1", "--branch refused");
    (sandbox, id)
}

fn check_outbox(host: &Host, sandbox: &Sandbox, id: &str) {
    assert_eq!(sandbox.run_script(&format!("weir cat {id} refused")), "1\n");
    let outcome = host.remove_sandbox(sandbox, &["--force"]).expect_json();
    assert_eq!(outcome["unpushed"][0], id, "{outcome}");
}

#[test]
fn the_store_stays_bounded_and_no_running_command_fails() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    set_growth_limit(&host.leaf, "5 MB");
    let [grower, worker, waiter] =
        ["grower", "worker", "waiter"].map(|name| host.add_sandbox(name));
    let (refused, refused_id) = commit_with_read_only_token(&host);
    // The leaf's own token is read-only too.
    let own_id = commit_file(&host.leaf, "own", "own");
    host.remote.run_json(&["checkout", "--new-branch", "other"]);
    host.remote.write_file("other", "seen");
    let seen_id = host.remote.commit_and_push("Seen");
    worker.run_script(&format!(
        "weir wait {seen_id}; weir checkout main --new-branch task; echo kept > README"
    ));
    let offline = host.cluster.clone_agent("offline", &["--no-daemon"]);
    offline.run_json(&["checkout", "--new-branch", "awaited"]);
    let awaited_id = commit_file(&offline, "other", "awaited");
    let mut command = waiter.build_command(&format!("weir checkout {awaited_id} --timeout 300"));
    let mut waiting = command.stdout(Stdio::null()).spawn().unwrap();
    let daemon_pid = host.leaf.get_daemon_pid();

    let is_done = AtomicBool::new(false);
    let ids = std::thread::scope(|scope| {
        let commits = scope.spawn(|| {
            let mut ids = Vec::new();
            while !is_done.load(Ordering::Relaxed) && ids.len() < 200 {
                ids.push(worker.commit_file("count", &ids.len().to_string(), "--push count"));
                let script = "cat src/main.c; git status --short; git show HEAD:src/main.c";
                assert_eq!(
                    worker.run_script(script),
                    "int main;\n M README\nint main;\n"
                );
                std::thread::sleep(Duration::from_millis(100));
            }
            ids
        });
        for round in 0..4 {
            (0..3).for_each(|index| grow_store(&grower, 3 * round + index));
            wait_until("the store is replaced", || {
                count_replacements(&host.leaf) > round
            });
            // Up to 4 MiB are written ahead.
            let store_bytes = measure_store(&host.leaf);
            assert!(store_bytes < 6 * BLOB_BYTES as u64, "{store_bytes}");
        }
        is_done.store(true, Ordering::Relaxed);
        commits.join().unwrap()
    });

    assert_eq!(waiting.try_wait().unwrap(), None);
    offline.run_json(&["push"]);
    assert!(waiting.wait().unwrap().success());
    assert_eq!(waiter.run_script("cat other"), "awaited");
    assert_eq!(host.leaf.get_daemon_pid(), daemon_pid);
    assert_eq!(host.find_pusher(ids.last().unwrap()), "worker");
    worker.run_script("git fsck --strict");
    check_outbox(&host, &refused, &refused_id);
    // No hub can supply a dropped commit now.
    host.cluster.stop();
    for id in ids.iter().chain([&seen_id, &own_id]) {
        host.leaf.run_json(&["wait", id, "--timeout", "0.1"]);
    }
    assert_ne!(host.leaf.run_json(&["status"])["unacknowledged_count"], 0);
    host.leaf.run_json(&["verify"]);
}

#[test]
fn a_kill_during_the_replacement_loses_no_commit_or_edit() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    set_growth_limit(&host.leaf, "1 MB");
    let worker = host.add_sandbox("worker");
    let (refused, refused_id) = commit_with_read_only_token(&host);
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    // These appear at the start of the copy, and just before the exchange.
    let paths = ["reclone/store", "reclone-retired"]
        .map(|name| host.leaf.directory.join(".weir").join(name));
    for round in 0..8 {
        let id = worker.commit_file("count", &round.to_string(), "--branch task");
        worker.run_script(&format!("echo {round} > README"));
        let old_count = count_replacements(&host.leaf);
        grow_store(&worker, round);
        let deadline = std::time::Instant::now() + crate::support::TEST_TIMEOUT;
        while !paths[round % 2].exists() && count_replacements(&host.leaf) == old_count {
            assert!(
                std::time::Instant::now() < deadline,
                "no replacement started in round {round}:\n{}",
                host.leaf.read_file(".weir/daemon.log")
            );
            std::thread::sleep(Duration::from_micros(200));
        }
        let max_delay = [200_000, 20_000][round % 2];
        std::thread::sleep(Duration::from_micros(random.random_range(0..max_delay)));
        host.leaf.kill_daemon();
        host.leaf.run_json(&["daemon", "start"]);
        let script = format!("cat README; weir cat {id} count; git fsck --strict --no-dangling");
        assert_eq!(worker.run_script(&script), format!("{round}\n{round}\n"));
        assert_eq!(host.find_pusher(&id), "worker");
        wait_until("the store is small again", || {
            let initial_size = host.leaf.directory.join(".weir/store/initial-size");
            initial_size.exists() && !paths.iter().any(|path| path.exists())
        });
    }
    check_outbox(&host, &refused, &refused_id);
    host.leaf.run_json(&["verify"]);
}

#[test]
fn kept_versions_of_a_file_stay_deltas_when_the_versions_between_them_are_dropped() {
    const FILE_BYTES: usize = 100_000;
    // More than a baseline chain's length, so that a collapse lets versions be dropped.
    const VERSION_COUNT: usize = 70;
    // It exceeds all versions together, and is kept if no hub has acknowledged it by the replacement.
    const TRIGGER_BYTES: usize = 8_000_000;
    let cluster = Cluster::start(2);
    let writer = cluster.clone_agent("writer", &[]);
    let mut content = generate_bytes("file", FILE_BYTES);
    writer.write_file("file", &content);
    writer.commit_and_push("Start");
    let leaf = cluster.clone_agent("leaf", &SCOPE);
    set_growth_limit(&leaf, "1 MB");
    let mut used_versions = Vec::new();
    for index in 0..VERSION_COUNT {
        content[index * 1000] ^= 1;
        writer.write_file("file", &content);
        let id = writer.commit_and_push("Edit");
        leaf.run_json(&["pull"]);
        if index % 33 == 0 {
            leaf.run_json(&["checkout", &id]);
            used_versions.push((id, content.clone()));
        }
    }
    leaf.write_file("blob", generate_bytes("blob", TRIGGER_BYTES));
    leaf.run_json(&["blob", "put", "blob"]);
    wait_until("the store is replaced", || count_replacements(&leaf) > 0);
    wait_until_measured(&leaf);
    let log_bytes: usize = leaf.read_file(".weir/store/initial-size").parse().unwrap();
    assert!(log_bytes % TRIGGER_BYTES < 2 * FILE_BYTES, "{log_bytes}");
    cluster.stop();
    for (id, expected) in used_versions {
        leaf.run_json(&["checkout", &id]);
        assert!(
            fs::read(leaf.directory.join("file")).unwrap() == expected,
            "{id}"
        );
    }
}

#[test]
fn the_files_of_the_scope_are_not_downloaded_again() {
    let cluster = Cluster::start(2);
    let writer = cluster.clone_agent("writer", &[]);
    for index in 0..400 {
        writer.write_file(
            format!("files/{index}"),
            generate_bytes(&index.to_string(), 50_000),
        );
    }
    writer.commit_and_push("Start");
    let mut config = cluster.load_client_config();
    let proxies = Vec::from_iter(config.hubs.iter_mut().map(|hub| {
        let proxy = Proxy::start(&hub.address);
        hub.address.clone_from(&proxy.address);
        proxy
    }));
    config.scope.depth = Some(1);
    config.reclone_after = "1 MB".parse().ok();
    let agent = cluster.clone_with_config("agent", &config);
    wait_until_measured(&agent);
    let count_sent_bytes = || proxies.iter().map(Proxy::count_reply_bytes).sum::<u64>();
    let old_bytes = count_sent_bytes();
    agent.write_file("blob", generate_bytes("blob", BLOB_BYTES));
    agent.run_json(&["blob", "put", "blob"]);
    wait_until("the store is replaced", || count_replacements(&agent) > 0);
    let sent_bytes = count_sent_bytes() - old_bytes;
    assert!(
        old_bytes > 20_000_000 && sent_bytes < 10_000_000,
        "{sent_bytes}"
    );
    agent.run_json(&["verify"]);
}

#[test]
fn a_commit_that_waits_for_the_hubs_across_a_replacement_lands_once() {
    let cluster = Cluster::start(2);
    let writer = cluster.clone_agent("writer", &["--no-daemon"]);
    writer.write_file("file", "base");
    let base_id = writer.commit_and_push("Start");
    let agent = cluster.clone_agent("agent", &[&SCOPE[..], &["--hub", "hub-1"]].concat());
    set_growth_limit(&agent, "1 MB");
    cluster.kill_hub("hub-2");
    agent.write_file("file", generate_bytes("file", BLOB_BYTES));
    let result = std::thread::scope(|scope| {
        let command =
            scope.spawn(|| agent.run_json(&["commit", "-m", "Grow", "--push", "--timeout", "300"]));
        wait_until("the store is replaced", || count_replacements(&agent) > 0);
        assert!(!command.is_finished());
        cluster.restart();
        command.join().unwrap()
    });
    assert_eq!(result["landed"], true, "{result}");
    writer.run_json(&["pull"]);
    let log = writer.run_json(&["log", "main"]);
    assert_eq!(
        collect_field(&log["manifests"], "id"),
        [get_string(&result, "id"), base_id]
    );
}

#[test]
fn a_client_that_reads_no_output_causes_one_pause() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    host.remote
        .write_file("large", generate_bytes("large", BLOB_BYTES));
    let id = host.remote.commit_and_push("Large");
    host.leaf.run_json(&["wait", &id]);
    let [reader, other] = ["reader", "other"].map(|name| host.add_sandbox(name));
    set_growth_limit(&host.leaf, "1 MB");
    let mut command = reader.build_command(&format!("weir cat {id} large"));
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut output = child.stdout.take().unwrap();
    output.read_exact(&mut [0]).unwrap();

    grow_store(&other, 0);
    wait_until("the copy has begun", || {
        host.leaf.directory.join(".weir/reclone/store").exists()
    });
    // Without the rule, there is an attempt twice a second.
    std::thread::sleep(Duration::from_secs(5));
    assert_eq!(count_replacements(&host.leaf), 0);
    let log = host.leaf.read_file(".weir/daemon.log");
    assert!(
        log.matches("another command is still using").count() <= 1,
        "{log}"
    );
    let rest_bytes = std::io::copy(&mut output, &mut std::io::sink()).unwrap();
    assert_eq!(rest_bytes + 1, BLOB_BYTES as u64);
    assert!(child.wait().unwrap().success());
    wait_until("the store is replaced", || {
        count_replacements(&host.leaf) > 0
    });
}
