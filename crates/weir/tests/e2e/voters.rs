//! Operating the group that orders landings: restarts, lost disks, changes of hubs, rebuilds and protection.

use std::cell::Cell;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};
use weir_format::Lane;
use weir_node::{NodeError, TIP_LOG_DIRECTORY, WireClient};
use weir_protocol::{BranchRequest, ErrorCode};

use crate::http::Api;
use crate::support::hubs::block_on;
use crate::support::{
    Agent, Cluster, CommandExt, Outcome, Signal, build_command, get_string, wait_until,
};

/// A cluster, and an agent whose every landing adds one file to `main`.
struct Fixture {
    agent: Agent,
    cluster: Cluster,
    landing_count: Cell<usize>,
}

impl Fixture {
    fn start(hub_count: usize) -> Self {
        let cluster = Cluster::start(hub_count);
        let agent = cluster.clone_agent("agent", &[]);
        agent.write_file("README", "hello\n");
        agent.commit_and_push("Start");
        let fixture = Self {
            agent,
            cluster,
            landing_count: Cell::new(0),
        };
        fixture.land_file();
        fixture
    }

    #[track_caller]
    fn land_file(&self) {
        let name = format!("task-{}", self.landing_count.get());
        self.agent.run_json(&["checkout", "--new-branch", &name]);
        self.agent.write_file(&name, &name);
        self.agent.run_json(&["commit", "-m", &name]);
        self.agent.run_json(&["land"]);
        self.landing_count.update(|count| count + 1);
    }

    /// Lands once more, and checks that a new clone's confirmed `main` has every landing.
    #[track_caller]
    fn assert_landings_continue(&self) {
        self.land_file();
        let count = self.landing_count.get();
        let reader = self.cluster.clone_agent(&format!("reader-{count}"), &[]);
        assert_eq!(reader.run_json(&["pull"])["tips_confirmed"], true);
        reader.run_json(&["checkout", "main"]);
        for name in (0..count).map(|number| format!("task-{number}")) {
            assert_eq!(reader.read_file(&name), name);
        }
    }

    /// Runs a `cluster` command that must succeed, and returns its `consensus` object.
    #[track_caller]
    fn run_command(&self, arguments: &[&str]) -> Value {
        self.cluster.run_cluster_command(arguments).expect_json()["consensus"].take()
    }

    fn get_group(&self) -> Value {
        self.run_command(&["status"])
    }

    fn get_data_directory(&self, name: &str) -> PathBuf {
        self.cluster.get_hub(name).data_directory
    }

    /// Kills two hubs, and gives the voters no time to demote the first.
    fn kill_hubs_at_once(&self, [first, second]: [&str; 2]) {
        self.cluster.signal_hub(second, Signal::STOP);
        self.cluster.kill_hub(first);
        self.cluster.kill_hub(second);
    }

    fn wipe_hub(&self, name: &str) {
        self.cluster.kill_hub(name);
        fs::remove_dir_all(self.get_data_directory(name)).unwrap();
    }

    /// Copies the hub's data directory while it is paused.
    fn copy_disk(&self, name: &str) -> PathBuf {
        let copy = self.cluster.get_root().join(format!("{name}.copy"));
        self.cluster.signal_hub(name, Signal::STOP);
        Command::new("cp")
            .arg("-a")
            .args([&self.get_data_directory(name), &copy])
            .run()
            .expect_success();
        self.cluster.signal_hub(name, Signal::CONT);
        copy
    }

    fn roll_back_hub(&self, name: &str, copy: &Path) {
        self.wipe_hub(name);
        fs::rename(copy, self.get_data_directory(name)).unwrap();
    }

    fn run_branch_command(&self, arguments: &[&str]) -> Outcome {
        let mut command = build_command(["--json", "branch"]);
        command
            .args(arguments)
            .arg("--directory")
            .arg(self.cluster.get_directory());
        command.current_dir(self.cluster.get_root()).run()
    }
}

#[test]
fn cluster_up_returns_with_a_leader_and_five_voters_at_most() {
    let fixture = Fixture::start(7);
    let status = fixture.cluster.run_cluster_command(&["up"]).expect_json();
    assert_eq!(
        status["consensus"]["voters"],
        json!(["hub-1", "hub-2", "hub-3", "hub-4", "hub-5"])
    );
    assert!(status["consensus"]["leader"].is_string());
    assert_eq!(status["hubs"][6]["consensus"]["role"], "learner");
    assert!(status["consensus"]["landing_p99_seconds"].as_f64().unwrap() > 0.0);
}

#[test]
fn learner_replaces_a_voter_that_stays_dead() {
    let fixture = Fixture::start(6);
    fixture.cluster.kill_hub("hub-1");
    wait_until("hub-6 votes", || {
        fixture.get_group()["voters"] == json!(["hub-2", "hub-3", "hub-4", "hub-5", "hub-6"])
    });
    fixture.cluster.kill_hub("hub-2");
    fixture.cluster.kill_hub("hub-3");
    fixture.assert_landings_continue();
}

#[test]
fn status_page_and_metrics_name_the_leader_and_count_landings() {
    let fixture = Fixture::start(2);
    let leader = get_string(&fixture.get_group(), "leader");
    let fetch_text = |name, path| {
        String::from_utf8(
            Api::connect(&fixture.cluster, name)
                .get(path)
                .expect_bytes(),
        )
        .unwrap()
    };
    assert!(
        fetch_text("hub-2", "/")
            .contains(&format!(r#"The leader is <strong class="good">{leader}<"#))
    );
    let metrics = fetch_text("hub-1", "/metrics") + &fetch_text("hub-2", "/metrics");
    for (series, expected_sum) in [
        ("weir_is_leader ", 1),
        ("weir_has_leader ", 2),
        ("weir_is_voter ", 2),
        ("weir_landings_total{outcome=\"landed\"} ", 2),
        ("weir_landing_seconds_count ", 2),
    ] {
        let values = metrics.lines().filter_map(|line| line.strip_prefix(series));
        let sum: u64 = values.map(|value| value.parse::<u64>().unwrap()).sum();
        assert_eq!(sum, expected_sum, "{series}");
    }
}

#[test]
fn refused_and_repeated_requests_do_not_count_as_landings() {
    let fixture = Fixture::start(2);
    let (agent, cluster) = (&fixture.agent, &fixture.cluster);
    let land = |source: &Value| {
        let request = serde_json::json!({"source": source, "branch": "main"});
        Api::connect(cluster, "hub-1").post_json("/v1/landings", &request)
    };
    land(&agent.run_json(&["show"])["id"]).expect_json();
    cluster
        .run_admin_command(&["branch", "protect", "main", "--require-check", "unit"])
        .expect_json();
    agent.run_json(&["checkout", "main", "--new-branch", "unchecked"]);
    agent.write_file("unchecked", "text");
    assert_ne!(
        land(&agent.run_json(&["commit", "-m", "Work", "--push"])["id"]).status,
        200
    );
    let mut count = 0;
    for name in ["hub-1", "hub-2"] {
        let metrics = Api::connect(cluster, name).get("/metrics").expect_bytes();
        let metrics = String::from_utf8(metrics).unwrap();
        let value = metrics
            .lines()
            .find_map(|line| line.strip_prefix("weir_landing_seconds_count "));
        count += value.unwrap().parse::<u64>().unwrap();
    }
    assert_eq!(count, 2);
}

#[test]
fn rolling_restart_lands_at_every_step() {
    let fixture = Fixture::start(3);
    let mut processes = Vec::new();
    for name in fixture.cluster.list_hub_names() {
        fixture.cluster.kill_hub(&name);
        fixture.land_file();
        let error = fixture
            .cluster
            .run_cluster_command(&["wait", "--timeout", "0.2"])
            .expect_error(4, "timeout");
        assert!(
            error.to_string().contains(&format!("{name} is stopped")),
            "{error}"
        );
        processes.push(fixture.cluster.spawn_hub(&name));
        fixture.run_command(&["wait"]);
    }
    fixture.assert_landings_continue();
}

#[test]
fn hubs_with_empty_old_or_damaged_logs_vote_again_without_an_operator() {
    for hub_count in [2, 3] {
        let fixture = Fixture::start(hub_count);
        let epoch = fixture.get_group()["epoch"].take();
        fixture.wipe_hub("hub-1");
        fixture.cluster.restart();
        let copy = fixture.copy_disk("hub-2");
        fixture.assert_landings_continue();

        fixture.roll_back_hub("hub-2", &copy);
        fixture.cluster.restart();
        fixture.assert_landings_continue();

        fixture.cluster.kill_hub("hub-1");
        let log_directory = fixture.get_data_directory("hub-1").join(TIP_LOG_DIRECTORY);
        fs::write(log_directory.join(weir_consensus::LOG_FILE_NAME), "damaged").unwrap();
        fixture.cluster.restart();
        assert_eq!(fixture.get_group()["epoch"], epoch);
        if hub_count == 3 {
            fixture.cluster.kill_hub("hub-3");
        }
        fixture.assert_landings_continue();
    }
}

#[test]
fn stopped_cluster_of_three_starts_with_one_empty_disk() {
    let fixture = Fixture::start(3);
    fixture.cluster.stop();
    fs::remove_dir_all(fixture.get_data_directory("hub-1")).unwrap();
    assert!(fixture.run_command(&["up"])["leader"].is_string());
    fixture.assert_landings_continue();
}

#[test]
fn added_removed_and_replaced_hubs_change_the_voters_before_the_command_returns() {
    let fixture = Fixture::start(2);
    let epoch = fixture.get_group()["epoch"].take();
    for (dead_hub, arguments, expected_voters) in [
        (
            None,
            &["add-hub", "hub-3"][..],
            json!(["hub-1", "hub-2", "hub-3"]),
        ),
        (None, &["remove-hub", "hub-1"], json!(["hub-2", "hub-3"])),
        (
            None,
            &["replace-hub", "hub-2", "hub-4"],
            json!(["hub-3", "hub-4"]),
        ),
        (
            Some("hub-3"),
            &["replace-hub", "hub-3", "hub-5"],
            json!(["hub-4", "hub-5"]),
        ),
        (
            None,
            &["add-hub", "hub-6"],
            json!(["hub-4", "hub-5", "hub-6"]),
        ),
        (
            Some("hub-4"),
            &["replace-hub", "hub-4", "hub-7"],
            json!(["hub-5", "hub-6", "hub-7"]),
        ),
        (
            Some("hub-5"),
            &["remove-hub", "hub-5"],
            json!(["hub-6", "hub-7"]),
        ),
    ] {
        if let Some(name) = dead_hub {
            fixture.cluster.kill_hub(name);
        }
        assert_eq!(
            fixture.run_command(arguments)["voters"],
            expected_voters,
            "{arguments:?}"
        );
        fixture.land_file();
    }
    fixture.cluster.stop();
    assert_eq!(fixture.run_command(&["up"])["epoch"], epoch);
    fixture.assert_landings_continue();
}

#[test]
fn restart_beside_a_voter_that_has_exited_keeps_landings_going() {
    let fixture = Fixture::start(3);
    fixture.cluster.kill_hub("hub-3");
    wait_until("no restart waits for hub-3", || {
        let status = fixture
            .cluster
            .run_cluster_command(&["status"])
            .expect_json();
        let hubs = &status["hubs"].as_array().unwrap()[..2];
        hubs.iter()
            .all(|hub| hub["consensus"]["required_reporters"] == json!(["hub-1", "hub-2"]))
    });
    fixture.cluster.kill_hub("hub-1");
    let _process = fixture.cluster.spawn_hub("hub-1");
    fixture.assert_landings_continue();
    fixture.cluster.restart();
    assert_eq!(
        fixture.run_command(&["wait"])["voters"],
        json!(["hub-1", "hub-2", "hub-3"])
    );
}

#[test]
fn landings_resume_after_a_power_loss_although_one_of_five_voters_stays_dead() {
    let fixture = Fixture::start(5);
    assert_eq!(
        fixture.run_command(&["wait"])["voters"]
            .as_array()
            .unwrap()
            .len(),
        5
    );
    let names = ["hub-1", "hub-2", "hub-3", "hub-4", "hub-5"];
    for name in names {
        fixture.cluster.signal_hub(name, Signal::STOP);
    }
    for name in names {
        fixture.cluster.kill_hub(name);
    }
    let _processes = Vec::from_iter(
        names[1..]
            .iter()
            .map(|name| fixture.cluster.spawn_hub(name)),
    );
    fixture.assert_landings_continue();
}

#[test]
fn restart_beside_a_dead_voter_stops_landings_until_its_removal_is_forced() {
    let fixture = Fixture::start(3);
    let epoch = fixture.get_group()["epoch"].take();
    fixture.kill_hubs_at_once(["hub-3", "hub-2"]);
    let _process = fixture.cluster.spawn_hub("hub-2");
    let check_in = fixture.cluster.push_check_in("hub-2", "handoff");
    fixture
        .cluster
        .assert_converged(&["hub-1", "hub-2"], &[check_in]);
    let group = fixture.get_group();
    assert_eq!(
        (&group["leader"], &group["awaited_hubs"]),
        (&Value::Null, &json!(["hub-3"]))
    );
    let metrics = Api::connect(&fixture.cluster, "hub-2")
        .get("/metrics")
        .expect_bytes();
    assert!(
        String::from_utf8(metrics)
            .unwrap()
            .contains("weir_peer_awaited{peer=\"hub-3\"} 1")
    );
    fixture
        .run_branch_command(&["protect", "release", "--timeout", "1"])
        .expect_error(4, "outcome_unknown");

    let error = fixture
        .cluster
        .run_cluster_command(&["remove-hub", "hub-3"])
        .expect_error(4, "unavailable");
    assert!(error.to_string().contains("--force"), "{error}");
    let group = fixture.run_command(&["remove-hub", "hub-3", "--force"]);
    assert_eq!(
        (&group["voters"], &group["epoch"]),
        (&json!(["hub-1", "hub-2"]), &epoch)
    );
    fixture.assert_landings_continue();
}

#[test]
fn removing_a_dead_voter_beside_a_rolled_back_one_needs_force_and_starts_a_new_epoch() {
    let fixture = Fixture::start(3);
    let epoch = fixture.get_group()["epoch"].as_u64();
    let copy = fixture.copy_disk("hub-2");
    fixture.land_file();
    fixture.cluster.stop();
    fixture.cluster.restart();
    fixture.cluster.signal_hub("hub-2", Signal::STOP);
    fixture.cluster.kill_hub("hub-3");
    fixture.roll_back_hub("hub-2", &copy);
    let _process = fixture.cluster.spawn_hub("hub-2");
    fixture.cluster.wait_for_status("hub-2", "waits", |status| {
        status.node.waiting_for == ["hub-3"]
    });
    fixture
        .cluster
        .run_cluster_command(&["remove-hub", "hub-3"])
        .expect_error(4, "recovering");
    assert_eq!(fixture.get_group()["epoch"].as_u64(), epoch);
    assert!(fixture.run_command(&["remove-hub", "hub-3", "--force"])["epoch"].as_u64() > epoch);
    fixture.assert_landings_continue();
}

#[test]
fn rebuild_after_a_lost_majority_keeps_the_tips() {
    for (hub_count, wiped_hubs) in [(2, &["hub-1"][..]), (3, &["hub-1", "hub-2"])] {
        let fixture = Fixture::start(hub_count);
        let epoch = fixture.get_group()["epoch"].as_u64();
        fixture.cluster.stop();
        for name in wiped_hubs {
            fs::remove_dir_all(fixture.get_data_directory(name)).unwrap();
        }
        let outcome = build_command(["cluster", "up", "--directory"])
            .arg(fixture.cluster.get_directory())
            .run();
        assert_eq!(fixture.get_group()["needs_rebuild"], true);
        assert!(outcome.expect_success().contains("no leader"));
        assert!(
            outcome.stderr.contains("weir cluster rebuild"),
            "{}",
            outcome.stderr
        );

        let new_epoch = fixture.run_command(&["rebuild"])["epoch"].as_u64();
        assert!(new_epoch > epoch);
        assert_eq!(
            fixture.run_command(&["rebuild"])["epoch"].as_u64(),
            new_epoch
        );
        fixture.assert_landings_continue();
        assert!(fixture.run_command(&["rebuild", "--force"])["epoch"].as_u64() > new_epoch);
        fixture.assert_landings_continue();
    }
}

#[test]
fn rebuild_needs_the_dead_hubs_to_be_removed() {
    let fixture = Fixture::start(4);
    fixture
        .cluster
        .assert_converged(&fixture.cluster.list_hub_names(), &[]);
    fixture.kill_hubs_at_once(["hub-1", "hub-2"]);
    let error = fixture
        .cluster
        .run_cluster_command(&["rebuild"])
        .expect_error(4, "unavailable");
    assert!(
        error.to_string().contains("remove-hub hub-1 --force"),
        "{error}"
    );
    fixture
        .cluster
        .run_cluster_command(&["remove-hub", "hub-1", "--force", "--timeout", "6"])
        .expect_error(4, "timeout");
    assert_eq!(
        fixture.run_command(&["remove-hub", "hub-2", "--force"])["needs_rebuild"],
        true
    );
    assert_eq!(
        fixture.run_command(&["rebuild"])["voters"],
        json!(["hub-3", "hub-4"])
    );
    fixture.assert_landings_continue();
}

#[test]
fn restored_backup_keeps_tips_and_protection_and_lands_no_fork() {
    let fixture = Fixture::start(3);
    fixture
        .run_branch_command(&["protect", "release"])
        .expect_success();
    let forker = fixture.cluster.clone_agent("forker", &[]);
    forker.write_file("fork", "never landed\n");
    let fork_id = get_string(&forker.run_json(&["commit", "-m", "A fork of main"]), "id");
    fixture.agent.run_json(&["wait", &fork_id]);
    fixture.agent.run_json(&["pull"]);
    let branches = fixture.agent.run_json(&["branch", "list"]);
    assert_eq!(branches["branches"][0]["fork_count"], 1);
    let backup = fixture.cluster.get_root().join("backup");
    build_command(["backup", "create"])
        .args([&fixture.cluster.get_client_config(), &backup])
        .run()
        .expect_success();

    forker.kill_daemon();
    fixture.agent.kill_daemon();
    for name in fixture.cluster.list_hub_names() {
        fixture.wipe_hub(&name);
    }
    let mut restore = build_command(["backup", "restore"]);
    restore
        .arg(&backup)
        .arg("--config")
        .arg(fixture.cluster.get_hub_config("hub-2"))
        .run()
        .expect_success();
    assert!(fixture.run_command(&["up"])["leader"].is_string());
    let reader = fixture.cluster.clone_agent("reader", &[]);
    assert_eq!(reader.run_json(&["pull"])["tips_confirmed"], true);
    assert_eq!(reader.run_json(&["branch", "list"]), branches);
    fixture.assert_landings_continue();
}

#[test]
fn administrator_alone_protects_and_unprotects_a_branch() {
    let fixture = Fixture::start(2);
    let agent = &fixture.agent;
    let list_branches = || {
        agent.run_json(&["pull"]);
        crate::support::collect_field(&agent.run_json(&["branch", "list"])["branches"], "name")
    };
    agent.run_json(&["checkout", "--new-branch", "release"]);
    agent.write_file("VERSION", "1\n");
    let head = agent.commit_and_push("Release");

    let config = fixture.cluster.load_client_config();
    let result = block_on(async {
        let (mut client, _) =
            WireClient::connect(&config, &config.hubs[0], "admin", Lane::Small).await?;
        client
            .ask_leader(BranchRequest::SetProtection {
                branch: "release".to_owned(),
                policy: Some(Default::default()),
            })
            .await
    });
    assert!(
        matches!(&result, Err(NodeError::Refused(error)) if error.code == ErrorCode::PermissionDenied),
        "{result:?}"
    );
    assert_eq!(list_branches(), ["main"]);

    for _ in 0..2 {
        let document = fixture
            .run_branch_command(&["protect", "release"])
            .expect_json();
        assert_eq!(
            document,
            json!({"name": "release", "protected": true, "tip": head, "pending_hubs": []})
        );
    }
    assert_eq!(list_branches(), ["main", "release"]);
    assert_eq!(
        fixture
            .run_branch_command(&["unprotect", "release"])
            .expect_json()["protected"],
        false
    );
    assert_eq!(list_branches(), ["main"]);
    assert_eq!(
        fixture.run_branch_command(&["protect", ""]).exit_status,
        Some(2)
    );
}
