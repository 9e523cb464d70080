//! Which heads of other agents a confined token's landing closes, or makes a tip.

use super::Fixture;
use crate::backups::{create_backup, restore_cluster};
use crate::landing::{commit_task, land_task, list_main_files, start_repository};
use crate::support::{Agent, Cluster, collect_field, get_string, wait_until};

fn clone_confined(fixture: &Fixture, options: &[&str]) -> Agent {
    let options = [&["--branch", "bob/*"], options].concat();
    fixture.clone_with_secret("bob", &fixture.issue_token("bob", &options))
}

/// Lists the open branches, once the leader has closed all that it closes for earlier landings.
fn list_open_branches(agent: &Agent) -> Vec<String> {
    let count = agent.run_json(&["status"])["visible_count"].to_string();
    let branch = format!("barrier-{count}");
    land_task(agent, &branch, "barrier", &count);
    let mut branches = Vec::new();
    wait_until("the last landed source is closed", || {
        agent.run_json(&["pull"]);
        branches = collect_field(&agent.run_json(&["heads", "--open"])["leaves"], "branch");
        !branches.contains(&branch)
    });
    branches
}

#[test]
fn head_stays_open_if_the_source_has_undone_a_part_of_it() {
    let fixture = Fixture::start(&[]);
    let (alice, bob) = (&fixture.owner, clone_confined(&fixture, &[]));
    let text = |first, last| format!("{first}\n2\n3\n4\n5\n6\n7\n8\n{last}\n");
    let outcomes = [
        ("deleted", None),
        ("edited", Some(text("better", "new"))),
        ("halved", Some(text("1", "new"))),
    ];
    for (name, content) in outcomes {
        if content.is_some() {
            land_task(alice, &format!("before-{name}"), name, &text("1", "9"));
        }
        let head = commit_task(alice, name, name, &text("new", "new"));
        bob.run_json(&["checkout", &head, "--new-branch", &format!("bob/{name}")]);
        match content {
            Some(content) => bob.write_file(name, content),
            None => std::fs::remove_file(bob.directory.join(name)).unwrap(),
        }
        bob.run_json(&["commit", "-m", name, "--land"]);
    }
    assert_eq!(list_open_branches(alice), ["deleted", "halved", "main"]);

    // The tip contains that head, which the token may not close.
    bob.run_json(&["checkout", "deleted"]);
    assert_eq!(bob.run_json(&["land"])["already_landed"], true);
    assert_eq!(list_open_branches(alice), ["deleted", "halved", "main"]);
}

#[test]
fn path_limits_cover_a_change_that_was_made_in_a_merge() {
    let fixture = Fixture::start(&[]);
    let (alice, bob) = (
        &fixture.owner,
        clone_confined(&fixture, &["--path", "docs"]),
    );
    let head = commit_task(alice, "task", "docs/guide.md", "task\n");
    land_task(alice, "guide", "docs/guide.md", "main\n");
    land_task(alice, "code", "src/other.c", "int other;\n");
    alice.run_json(&["checkout", &head]);
    alice
        .try_json(&["merge", "main"])
        .expect_error(3, "merge_conflict");
    alice.write_file("docs/guide.md", "resolved\n");
    alice.write_file("src/main.c", "int fixed;\n");
    let merge = alice.commit_and_push("Resolve, and fix");
    bob.run_json(&["checkout", &merge, "--new-branch", "bob/review"]);
    bob.write_file("src/main.c", "int main;\n");
    let outcome = bob.try_json(&["commit", "-m", "Drop the fix", "--land"]);
    let message = get_string(&outcome.expect_error(1, "forbidden"), "message");
    assert!(
        message.contains("another branch's change of src/main.c"),
        "{message}"
    );

    // What a merge takes from the target is no change of that branch, although the tip has moved on.
    let head = commit_task(alice, "clean", "docs/clean.md", "text\n");
    land_task(alice, "code-2", "src/other.c", "int second;\n");
    alice.run_json(&["checkout", &head]);
    let merge = get_string(&alice.run_json(&["merge", "main", "--push"]), "id");
    land_task(alice, "code-3", "src/other.c", "int third;\n");
    bob.run_json(&["checkout", &merge, "--new-branch", "bob/clean"]);
    bob.write_file("docs/review.md", "text\n");
    bob.run_json(&["commit", "-m", "Review", "--land"]);
    assert!(list_main_files(alice).contains(&"docs/clean.md".to_owned()));
    assert!(!list_open_branches(alice).contains(&"clean".to_owned()));
}

#[test]
fn commit_that_has_lost_its_pusher_in_a_restore_does_not_enter_a_branch() {
    let fixture = Fixture::start(&[]);
    assert_supplied_commit_stays_a_fork(&fixture.cluster, &fixture.owner, || {
        let secret = fixture.issue_token("writer", &["--path", "docs"]);
        fixture.clone_with_secret("writer", &secret)
    });
}

#[test]
fn commit_of_the_first_confined_token_enters_no_branch_after_a_restore_has_lost_both() {
    let cluster = Cluster::start(2);
    assert_supplied_commit_stays_a_fork(&cluster, &start_repository(&cluster), || {
        cluster.clone_with_token("writer", &["--path", "docs"])
    });
}

/// `clone_writer` runs after the backup, and returns an agent whose token is confined to `docs`.
fn assert_supplied_commit_stays_a_fork(
    cluster: &Cluster,
    alice: &Agent,
    clone_writer: impl FnOnce() -> Agent,
) {
    let base = commit_task(alice, "release", "src/main.c", "int release;\n");
    create_backup(cluster).expect_success();
    let writer = clone_writer();
    writer.run_json(&["checkout", &base]);
    writer.write_file("src/main.c", "int forbidden;\n");
    let head = writer.commit_and_push("Outside docs");
    drop(writer);
    alice.run_json(&["wait", &head]);
    restore_cluster(cluster);
    // The hubs fetch the parent of this commit from its leaf.
    alice.run_json(&["checkout", &head, "--new-branch", "child"]);
    alice.write_file("child", "text");
    alice.commit_and_push("Child");
    let result = cluster
        .run_admin_command(&["branch", "protect", "release"])
        .expect_json();
    assert_eq!(result["tip"], base, "{result}");
    assert_eq!(result["forks"][0]["id"], head, "{result}");
}

#[test]
fn dropped_fork_stays_open_under_the_next_leader() {
    let fixture = Fixture::start(&[]);
    let (alice, bob) = (&fixture.owner, clone_confined(&fixture, &[]));
    let mut fork_ids = Vec::new();
    for name in ["dropped", "kept"] {
        let author = fixture.cluster.clone_agent(name, &[]);
        author.write_file(name, "text");
        let fork = get_string(&author.run_json(&["commit", "-m", name]), "id");
        bob.run_json(&["checkout", &fork, "--new-branch", &format!("bob/{name}")]);
        bob.write_file("notes", name);
        if name == "dropped" {
            std::fs::remove_file(bob.directory.join(name)).unwrap();
        }
        bob.run_json(&["commit", "-m", name, "--land"]);
        fork_ids.push(fork);
    }
    fixture.cluster.stop();
    fixture.cluster.restart();
    // The new leader's search runs beside these landings.
    for _ in 0..3 {
        list_open_branches(alice);
    }
    let heads = alice.run_json(&["heads", "--open", "--branch", "main"]);
    assert_eq!(collect_field(&heads["leaves"], "id")[1..], fork_ids[..1]);
}
