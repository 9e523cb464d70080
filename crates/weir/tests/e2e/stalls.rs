//! A stalled client, log reader or disk delays nobody else, and is not reported as healthy.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use bytes::Bytes;
use weir_format::limits::MAX_FRAME_BYTES;
use weir_format::{Kind, Lane, Record};
use weir_node::WireClient;
use weir_sync::NodeState;

use crate::http::{Api, EventStream};
use crate::identities::support::Host;
use crate::support::hubs::{ChildProcess, block_on, generate_bytes, push_records};
use crate::support::{Cluster, build_command, wait_until};
use crate::tls::run_curl;

#[test]
fn clients_that_stall_in_large_frames_delay_no_other_push() {
    let cluster = Cluster::start(2);
    let config = cluster.load_client_config();
    let header = Bytes::from((MAX_FRAME_BYTES as u32).to_le_bytes().to_vec());
    for sent_bytes in [0, MAX_FRAME_BYTES - 1] {
        block_on(async {
            let parts = [header.clone(), vec![0; sent_bytes].into()];
            let mut stalled_clients = Vec::new();
            for _ in 0..4 {
                let (mut client, _) =
                    WireClient::connect(&config, &config.hubs[0], "stalled", Lane::Bulk)
                        .await
                        .unwrap();
                client.sender.send_frames(&parts).await.unwrap();
                stalled_clients.push(client);
            }
            let blob =
                Record::from_content(Kind::Blob, generate_bytes(&sent_bytes.to_string(), 200_000))
                    .unwrap();
            let start_time = Instant::now();
            push_records(&config, "hub-1", &[blob], false)
                .await
                .unwrap();
            assert!(start_time.elapsed() < Duration::from_secs(5));
        });
    }
}

#[test]
fn hubs_whose_log_pipe_is_full_acknowledge_pushes() {
    let cluster = Cluster::start(2);
    cluster.stop();
    let (_reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(&[0]).is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    let names = ["hub-1", "hub-2"];
    let _hubs = names.map(|name| {
        let mut command = build_command(["hub", "--config"]);
        command
            .arg(cluster.get_hub_config(name))
            .stdout(Stdio::null())
            .stderr(writer.try_clone().unwrap());
        ChildProcess(command.spawn().unwrap())
    });
    cluster.assert_converged(&names, &[cluster.push_check_in("hub-1", "unlogged")]);
}

#[test]
fn a_hub_starts_although_a_small_file_is_unreadable() {
    let cluster = Cluster::start(3);
    for name in [
        "position",
        "data/deferred-landings",
        "data/refused-landings",
    ] {
        cluster.kill_hub("hub-1");
        let path = cluster.get_directory().join(format!("hub-1.{name}"));
        assert!(std::fs::remove_file(&path).is_ok() || name != "position");
        // A read at its offset 0 fails with EIO, as on a bad sector.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        cluster.restart();
        cluster.run_cluster_command(&["wait"]).expect_success();
        assert!(!path.is_symlink(), "{name} was not replaced");
    }
}

fn is_first_hub_healthy(cluster: &Cluster) -> bool {
    let output = run_curl(cluster, "127.0.0.1", "/healthz", &[]);
    output.status.success()
}

/// Applies strace's `fault` to each `system_call` of the hub `name`, until the result is dropped.
pub fn inject_fault(cluster: &Cluster, name: &str, system_call: &str, fault: &str) -> ChildProcess {
    let pid = std::fs::read_to_string(cluster.get_directory().join(format!("{name}.pid"))).unwrap();
    ChildProcess::spawn(Command::new("strace").args([
        "-f",
        "-e",
        &format!("trace={system_call}"),
        "-e",
        &format!("inject={system_call}:{fault}"),
        "-p",
        pid.trim(),
    ]))
}

#[test]
#[ignore = "needs strace and curl"]
fn external_tools_show_that_a_hub_whose_reads_fail_is_unhealthy() {
    let cluster = Cluster::start(3);
    assert!(is_first_hub_healthy(&cluster));
    let tracer = inject_fault(&cluster, "hub-1", "pread64", "error=EIO");
    wait_until("hub-1 is unhealthy", || !is_first_hub_healthy(&cluster));
    let metrics = run_curl(&cluster, "127.0.0.1", "/metrics", &[]).stdout;
    assert!(
        String::from_utf8(metrics)
            .unwrap()
            .contains("\nweir_stalled 1\n")
    );
    drop(tracer);
    wait_until("hub-1 is healthy", || is_first_hub_healthy(&cluster));
}

#[test]
#[ignore = "needs strace and curl"]
fn external_tools_show_that_a_hub_whose_reads_block_refuses_a_revoked_token() {
    let cluster = Cluster::start(3);
    let request_membership = || {
        let options = ["--max-time", "20", "--write-out", "%{http_code}"];
        run_curl(&cluster, "127.0.0.1", "/v1/membership", &options).stdout
    };
    assert!(request_membership().ends_with(b"200"));
    let _tracer = inject_fault(&cluster, "hub-1", "pread64", "delay_enter=300s");
    wait_until("hub-1 is unhealthy", || !is_first_hub_healthy(&cluster));
    // The hub's state machine blocks as it reads this record, so it never learns of the next.
    let output_path = cluster.get_root().join("other.toml");
    let arguments = [
        "token",
        "create",
        "other",
        "--output",
        output_path.to_str().unwrap(),
    ];
    cluster.run_admin_command(&arguments).expect_success();
    cluster
        .run_admin_command(&["token", "revoke", "default"])
        .expect_success();
    wait_until("hub-1 refuses the token", || {
        matches!(&request_membership()[..], b"401" | b"503")
    });
    // The metrics report the stall, and tell that token no more than `/healthz` does.
    let metrics = run_curl(&cluster, "127.0.0.1", "/metrics", &["--max-time", "20"]).stdout;
    let metrics = String::from_utf8(metrics).unwrap();
    let samples = metrics.lines().filter(|line| !line.starts_with('#'));
    assert_eq!(
        samples.collect::<Vec<_>>(),
        ["weir_serving 0", "weir_stalled 1"]
    );
}

#[test]
#[ignore = "needs strace and curl"]
fn external_tools_show_that_a_hub_whose_fsync_blocks_is_unhealthy() {
    let cluster = Cluster::start(3);
    let is_healthy = || is_first_hub_healthy(&cluster);
    assert!(is_healthy());
    cluster
        .run_admin_command(&["token", "create", "leaked"])
        .expect_success();
    let api = Api::connect(&cluster, "hub-1");
    let mut events = EventStream::open(&api, "", "");
    let tracer = inject_fault(&cluster, "hub-1", "fdatasync", "delay_enter=120s");
    let mut push_count = 0;
    wait_until("hub-1 is unhealthy", || {
        push_count += 1;
        cluster.push_check_in("hub-2", &push_count.to_string());
        !is_healthy()
    });
    let metrics = run_curl(&cluster, "127.0.0.1", "/metrics", &[]).stdout;
    let metrics = String::from_utf8(metrics).unwrap();
    assert!(metrics.contains("\nweir_stalled 1\n") && metrics.contains("\nweir_serving 0\n"));
    let get_status = |api: &Api| {
        api.start_request("GET", "/v1/events", &[], ())
            .unwrap()
            .status()
    };
    // The unknown token may be a new one, which the hub cannot store.
    assert_eq!(
        [&api, &api.with_authorization("Bearer unknown")].map(get_status),
        [503, 503]
    );
    let start_time = Instant::now();
    while events.read_event().is_some() {}
    // The client's own timeout would end the stream too.
    assert!(start_time.elapsed() < Duration::from_secs(40));
    let revocation = cluster.run_admin_command(&["token", "revoke", "leaked"]);
    assert_eq!(revocation.expect_json()["pending_hubs"][0], "hub-1");
    drop(tracer);
    wait_until("hub-1 is healthy", is_healthy);
    cluster.wait_for_state("hub-1", NodeState::Serving);
}

#[test]
fn wait_for_the_daemon_counts_towards_the_timeout() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("waiting");
    host.leaf.run_json(&["daemon", "stop"]);
    let start_time = Instant::now();
    let outcome = std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(15));
            host.leaf.run_json(&["daemon", "start"]);
        });
        let outcome = sandbox.try_json(&format!("--timeout 25 wait {}", "a".repeat(64)));
        let duration = start_time.elapsed();
        assert!(duration < Duration::from_secs(39), "{duration:?}");
        outcome
    });
    assert_eq!(outcome.exit_status, Some(4));
}
