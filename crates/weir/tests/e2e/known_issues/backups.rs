//! Known issues of backups.

use weir_node::LeafHandle;
use weir_sync::{find_tag, list_branch_records};

use crate::backups::{create_backup, run_backup, run_while_stopped, write_slow_config};
use crate::support::hubs::generate_bytes;
use crate::support::{Cluster, wait_until};

#[test]
#[should_panic(expected = "known issue: a tag is restored without its commit")]
fn a_backup_whose_update_timed_out_restores_no_tag_without_its_commit() {
    let cluster = Cluster::start(2);
    create_backup(&cluster).expect_success();
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("large", generate_bytes("large", 16 << 20));
    let id = agent.commit_and_push("Add a file");
    agent.run_json(&["tag", "release", &id]);
    let _proxy = write_slow_config(&cluster, 100_000);
    let open_backup =
        || LeafHandle::open_read_only(&cluster.get_root().join("backup"), None).unwrap();
    wait_until("the backup has the tag", || {
        run_backup(
            &cluster,
            &["create", "slow.toml", "backup", "--timeout", "2"],
        );
        find_tag(open_backup().store(), "release")
            .unwrap()
            .is_some()
    });

    let options = [
        "--config",
        "cluster/hub-1.toml",
        "--data-directory",
        "restored",
    ];
    let outcome = run_backup(&cluster, &[&["restore", "backup"], &options[..]].concat());
    assert!(
        outcome.exit_status != Some(0)
            || open_backup()
                .store()
                .is_visible(id.parse().unwrap())
                .unwrap(),
        "known issue: a tag is restored without its commit"
    );
}

#[test]
#[should_panic(expected = "known issue: an update drops the only copy of a policy")]
fn hubs_that_are_rolled_back_with_their_position_files_replace_no_policy_of_the_backup() {
    const LANDING_COUNT: usize = 10;
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    let land_file = |name: &str| {
        agent.write_file(name, name);
        agent.commit_and_push(name);
    };
    let has_policy = || {
        let leaf = LeafHandle::open_read_only(&cluster.get_root().join("backup"), None).unwrap();
        let records = list_branch_records(leaf.store()).unwrap();
        records.iter().any(|record| !record.policy.is_empty())
    };
    land_file("base");
    cluster.assert_converged(&cluster.list_hub_names(), &[]);
    run_while_stopped(
        &cluster,
        "mkdir snapshot && cp -a cluster/*.data cluster/*.position snapshot",
    );
    cluster
        .run_admin_command(&["branch", "protect", "main", "--require-check", "unit"])
        .expect_success();
    create_backup(&cluster).expect_success();
    assert!(has_policy());

    run_while_stopped(&cluster, "rm -r cluster/*.data && cp -a snapshot/* cluster");
    for index in 0..LANDING_COUNT {
        land_file(&format!("later-{index}"));
    }
    create_backup(&cluster);
    assert!(
        has_policy(),
        "known issue: an update drops the only copy of a policy"
    );
}
