//! Commits on `main` whose landings a restore from a backup has undone.

use super::SCOPE;
use super::restored_hubs::{create_backup, restore_hubs, start_cluster};
use crate::support::{collect_field, get_string};

#[test]
fn status_lists_a_commit_whose_landing_the_hubs_have_lost() {
    let cluster = start_cluster();
    create_backup(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("work", "content");
    let id = agent.commit_and_push("Work");
    agent.run(&["cat", "main", "work"]).expect_success();
    restore_hubs(&cluster);
    agent.run_json(&["pull"]);
    let unlanded_ids = collect_field(&agent.run_json(&["status"])["unlanded"], "id");
    assert_eq!(agent.run(&["cat", "main", "work"]).exit_status, Some(1));
    assert_eq!(agent.run_json(&["push"])["landed"], true);
    agent.run(&["cat", "main", "work"]).expect_success();
    assert_eq!(
        unlanded_ids,
        [id],
        "status omits a commit whose landing a restore has undone"
    );
}

#[test]
fn push_without_a_pull_lands_only_the_lost_commits_again() {
    let cluster = start_cluster();
    let scopes = [("scoped", &SCOPE[..]), ("full", &[])];
    let agents = scopes.map(|(name, scope)| {
        let agent = cluster.clone_agent(name, &[scope, &["--no-daemon"]].concat());
        agent.write_file(name, "kept");
        agent.commit_and_push("Kept");
        (name, agent)
    });
    create_backup(&cluster);
    let lost_ids = agents.each_ref().map(|(name, agent)| {
        agent.write_file(name, "first");
        agent.commit_and_push("First");
        agent.write_file(name, "second");
        agent.commit_and_push("Second")
    });
    restore_hubs(&cluster);
    for ((name, agent), id) in agents.iter().zip(lost_ids) {
        let result = agent.run_json(&["push"]);
        assert_eq!(result["landed"], true, "{name}: {result}");
        assert_eq!(collect_field(&result["landings"], "source"), [id]);
        assert_eq!(agent.run(&["cat", "main", name]).expect_success(), "second");
        assert!(collect_field(&agent.run_json(&["status"])["unlanded"], "id").is_empty());
        assert!(agent.run_json(&["push"]).get("landed").is_none());
    }
}

#[test]
fn closing_a_lost_landing_abandons_its_source() {
    let cluster = start_cluster();
    let [other, agent] = ["other", "agent"].map(|name| cluster.clone_agent(name, &[]));
    other.write_file("other", "content");
    other.commit_and_push("Other");
    create_backup(&cluster);
    agent.write_file("work", "content");
    let result = agent.run_json(&["commit", "-m", "Work", "--push"]);
    assert_ne!(result["id"], result["landing_id"]);
    restore_hubs(&cluster);
    agent.run_json(&["pull"]);
    assert_eq!(
        agent.run_json(&["status"])["unlanded"][0]["id"],
        result["id"]
    );
    agent.run_json(&["close", &get_string(&result, "landing_id"), "--push"]);
    assert!(collect_field(&agent.run_json(&["status"])["unlanded"], "id").is_empty());
    assert!(agent.run_json(&["push"]).get("landed").is_none());
}

#[test]
fn scoped_leaf_does_not_land_the_source_of_a_lost_landing_that_another_has_closed() {
    let cluster = start_cluster();
    let other = cluster.clone_agent("other", &[]);
    let agent = cluster.clone_agent("agent", &[&SCOPE[..], &["--no-daemon"]].concat());
    other.write_file("other", "content");
    other.commit_and_push("Other");
    create_backup(&cluster);
    agent.write_file("work", "content");
    let result = agent.run_json(&["commit", "-m", "Work", "--push"]);
    other.run_json(&["pull"]);
    restore_hubs(&cluster);
    other.run_json(&["pull"]);
    other.run_json(&["close", &get_string(&result, "landing_id"), "--push"]);
    agent.run_json(&["pull"]);
    assert!(agent.run_json(&["push"]).get("landed").is_none());
}

#[test]
fn lost_landing_that_no_tree_recorded_stays_a_fork_until_it_is_landed() {
    let cluster = start_cluster();
    create_backup(&cluster);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("work", "content");
    let id = agent.commit_and_push("Work");
    // 0.4.0 kept no log of landings.
    std::fs::remove_dir_all(cluster.get_root().join("agent/.weir/landed")).unwrap();
    restore_hubs(&cluster);
    agent.run_json(&["pull"]);
    assert!(agent.run_json(&["push"]).get("landed").is_none());
    let heads = agent.run_json(&["heads", "--branch", "main", "--open"]);
    assert!(heads.to_string().contains(&id), "{heads}");
    agent.run_json(&["checkout", &id]);
    agent.run_json(&["land"]);
    agent.run(&["cat", "main", "work"]).expect_success();
}
