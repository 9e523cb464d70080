//! A protected branch that git has moved to a task's commit.

use super::{GitUser, start_project, start_task};
use crate::support::{collect_field, get_string};

#[test]
fn push_lands_a_task_to_which_git_has_fast_forwarded_main() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "task");
    alice.write_file("task.txt", "task");
    alice.commit_and_push("Task");
    alice.run_git("switch main");
    alice.run_git("merge --ff-only task");
    alice.try_json(&["commit", "-m", "Merge the task"]);
    alice.run_json(&["push"]);
    assert_eq!(
        alice.run(&["cat", "main", "task.txt"]).exit_status,
        Some(0),
        "a push does not land git's fast-forward of main"
    );
}

#[test]
fn task_is_unlanded_only_while_git_has_main_at_it() {
    let (cluster, _alice) = start_project();
    for (name, options) in [
        ("full", &[][..]),
        ("scoped", &["--branch", "main", "--no-daemon"]),
    ] {
        let agent = cluster.clone_agent(name, options);
        let list_unlanded_ids = || collect_field(&agent.run_json(&["status"])["unlanded"], "id");
        let assert_nothing_lands = || {
            assert!(list_unlanded_ids().is_empty());
            assert!(agent.run_json(&["push"]).get("landed").is_none());
        };
        start_task(&agent, name);
        agent.write_file(format!("{name}.txt"), "task");
        let id = agent.commit_and_push("Task");
        agent.run_git("switch main");
        assert_nothing_lands();
        agent.run_git(&format!("merge {name}"));
        assert_eq!(list_unlanded_ids(), [id]);
        agent.run_git("reset --hard origin/main");
        assert_nothing_lands();
        agent.run_git(&format!("switch --detach {name}"));
        assert_nothing_lands();
        agent.run_git("switch main");
        agent.run_git(&format!("merge {name}"));
        assert_eq!(agent.run_json(&["push"])["landed"], true);
        assert_nothing_lands();
    }
}

#[test]
fn reset_cancels_a_fast_forward_whose_push_timed_out() {
    let (cluster, alice) = start_project();
    start_task(&alice, "task");
    cluster.stop();
    alice.write_file("task.txt", "task");
    alice.run_json(&["commit", "-m", "Task"]);
    alice.run_git("switch main");
    alice.run_git("merge task");
    assert_eq!(alice.run(&["--timeout", "1", "push"]).exit_status, Some(4));
    alice.run_git("reset --hard origin/main");
    cluster.restart();
    assert!(alice.run_json(&["push"]).get("landed").is_none());
}

#[test]
fn push_lands_a_task_that_git_has_renamed_or_copied_to_main() {
    let (cluster, _alice) = start_project();
    for (name, option, clone_options) in [
        ("renamed", "-M", &[][..]),
        ("copied", "-C", &["--no-daemon"]),
    ] {
        let agent = cluster.clone_agent(name, clone_options);
        start_task(&agent, name);
        agent.write_file(name, "task");
        let id = agent.commit_and_push("Task");
        agent.run_git(&format!("branch {option} main"));
        agent.run_git("switch main");
        assert_eq!(
            collect_field(&agent.run_json(&["status"])["unlanded"], "id"),
            [id]
        );
        assert_eq!(agent.run_json(&["push"])["landed"], true);
        assert!(agent.run_json(&["push"]).get("landed").is_none());
    }
}

#[test]
fn push_lands_no_commit_that_git_has_taken_off_main() {
    let (_cluster, alice) = start_project();
    let list_unlanded_ids = || collect_field(&alice.run_json(&["status"])["unlanded"], "id");
    let commit_file = |path| {
        alice.write_file(path, "text");
        get_string(&alice.run_json(&["commit", "-m", path]), "id")
    };
    let [kept_id, mistake_id] = ["kept", "mistake"].map(commit_file);
    alice.run_git("switch --detach HEAD~1");
    assert_eq!(list_unlanded_ids(), [&*mistake_id]);
    alice.run_git("switch main");
    alice.run_git("reset --hard HEAD~1");
    assert_eq!(list_unlanded_ids(), [kept_id]);
    alice.run_git("reset --hard ORIG_HEAD");
    assert!(list_unlanded_ids().contains(&mistake_id));
    alice.run_git("reset --hard HEAD~1");
    assert_eq!(alice.run_json(&["push"])["landed"], true);

    commit_file("draft");
    alice.run_git("mv draft final");
    alice.run_git("commit --amend --no-edit");
    alice.run_json(&["commit", "-m", "Final"]);
    alice.run_json(&["push"]);
    assert_eq!(
        collect_field(&alice.run_json(&["files", "main"])["files"], "path"),
        [
            ".gitignore",
            "final",
            "kept",
            "library.txt",
            "source/main.txt"
        ]
    );
}

#[test]
fn origin_main_lacks_an_unlanded_commit_after_the_tip_has_moved() {
    let (cluster, alice) = start_project();
    let agents = [
        ("full", &[][..]),
        (
            "scoped",
            &["--branch", "main", "--depth", "1", "--no-daemon"],
        ),
    ]
    .map(|(name, options)| cluster.clone_agent(name, options));
    super::land_task(&alice, "other", &["other.txt"]);
    for agent in agents {
        agent.run_json(&["pull"]);
        agent.write_file("library.txt", "edited");
        agent.run_json(&["commit", "-m", "Unlanded"]);
        assert_eq!(
            agent.run_git("log --format=%s origin/main..HEAD"),
            "Unlanded"
        );
    }
}

#[test]
fn merge_moves_main_past_a_fork_point_whose_time_is_in_the_future() {
    let cluster = crate::support::Cluster::start(2);
    let alice = cluster.clone_agent("alice", &[]);
    let time = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 120;
    alice.write_file("../stream", format!(
        "commit refs/heads/main\ncommitter A <a@example.com> {time} +0000\ndata 0\nM 644 inline base\ndata 0\n\ndone\n"
    ));
    alice.run_json(&["git", "import", "../stream", "--push"]);
    let scope = ["--branch", "main", "--depth", "1", "--no-daemon"];
    let agents = [("full", &[][..]), ("scoped", &scope)].map(|(name, options)| {
        let agent = cluster.clone_agent(name, options);
        start_task(&agent, name);
        agent
    });
    super::land_task(&alice, "other", &["other.txt"]);
    for agent in agents {
        agent.write_file("task.txt", "task");
        agent.commit_and_push("Task");
        agent.run_json(&["pull"]);
        agent.run_json(&["merge", "main"]);
        assert_eq!(agent.run_git("diff --name-only main"), "task.txt");
        agent.write_file("task.txt", "edited");
        agent.run_json(&["commit", "-m", "Edit"]);
        assert_eq!(agent.run_git("diff --name-only main"), "task.txt");
    }
}

#[test]
fn merge_moves_main_past_unlanded_commits_of_a_higher_generation() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    for text in ["1", "2", "3", "4", "5"] {
        bob.write_file("task.txt", text);
        bob.run_json(&["commit", "-m", text]);
    }
    bob.run_git("checkout -b task");
    let check_merge = || {
        bob.run_json(&["pull"]);
        bob.run_json(&["merge", "main"]);
        for name in ["main", "origin/main"] {
            assert_eq!(bob.run_git(&format!("diff --name-only {name}")), "task.txt");
        }
    };
    alice.write_file("library.txt", "edited");
    alice.commit_and_push("Fast-forward");
    check_merge();
    super::land_task(&alice, "other", &["other.txt"]);
    check_merge();
}

#[test]
fn push_lands_the_commits_that_main_has_after_several_moves() {
    for (commands, expected_count) in [
        ("reset --hard HEAD~1; reset --hard HEAD~1", 1),
        ("branch old; reset --hard old~2; reset --hard old~1", 2),
        (
            "reset --hard HEAD~1; weir status; reset --hard ORIG_HEAD; checkout -b next",
            3,
        ),
        (
            "branch old; reset --hard old~2; weir status; reset --hard old~1; checkout -b next",
            2,
        ),
        ("reset --hard HEAD~1; weir checkout", 3),
        ("reset --hard HEAD~1; weir checkout; weir checkout main", 2),
        ("reset --hard HEAD~1; branch -m task", 0),
        ("branch -m task; reset --hard HEAD~1", 0),
        ("branch -m task; weir pull", 0),
        ("branch -m task; branch -m main", 3),
        ("reset --hard HEAD~1; switch -c task; branch -D main", 0),
        ("switch -c task; branch -f main HEAD~2; weir pull", 1),
        (
            "switch -c task; weir pull; reset --hard HEAD~1; weir pull",
            3,
        ),
        (
            "reset --hard HEAD~1; weir pull; reset --hard ORIG_HEAD; weir checkout main",
            3,
        ),
        (
            "config core.logAllRefUpdates false; reset --hard HEAD~1; weir checkout main",
            2,
        ),
        ("reset --hard HEAD~1; reflog expire --expire=now --all", 2),
    ] {
        let (_cluster, alice) = start_project();
        let paths = ["first", "second", "third"];
        let [.., last_id] = paths.map(|path| {
            alice.write_file(path, path);
            get_string(&alice.run_json(&["commit", "-m", path]), "id")
        });
        for command in commands.split("; ") {
            match command {
                "weir checkout main" => drop(alice.run_json(&["checkout", "main"])),
                "weir pull" => drop(alice.run_json(&["pull"])),
                "weir status" => drop(alice.run_json(&["status"])),
                "weir checkout" => drop(alice.run_json(&["checkout", &last_id])),
                _ => drop(alice.run_git(command)),
            }
        }
        alice.run_json(&["push"]);
        let mut landed_paths = collect_field(&alice.run_json(&["files", "main"])["files"], "path");
        landed_paths.retain(|path| paths.contains(&&**path));
        assert_eq!(landed_paths, paths[..expected_count], "{commands}");
    }
}

#[test]
fn push_lands_the_commit_that_main_keeps_after_git_has_undone_a_merge() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    bob.write_file("work", "text");
    bob.run_json(&["commit", "-m", "Work"]);
    bob.run_git("branch saved");
    super::land_task(&alice, "other", &["other.txt"]);
    bob.run_json(&["pull"]);
    bob.run_json(&["merge", "main"]);
    bob.run_git("reset --hard saved");
    let notices = bob.run(&["push"]).stderr;
    bob.run(&["cat", "main", "work"]).expect_success();
    // Closing the merge would also cancel the commit.
    assert!(!notices.contains("weir close"), "{notices}");
}

#[test]
fn merge_moves_main_to_a_tip_whose_history_a_scoped_leaf_lacks() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--branch", "main", "--depth", "1", "--no-daemon"]);
    // On this leaf the fork point gets a high generation, and the tip a low one.
    for text in ["1", "2", "3", "4", "5"] {
        bob.write_file("library.txt", text);
        bob.commit_and_push(text);
    }
    start_task(&bob, "task");
    bob.write_file("task.txt", "task");
    bob.commit_and_push("Task");
    for index in 0..12 {
        super::land_task(
            &alice,
            &format!("other-{index}"),
            &["library.txt", "source/main.txt"],
        );
        if index % 3 == 2 {
            bob.run_json(&["pull"]);
            bob.run_json(&["merge", "main"]);
            for name in ["main", "origin/main"] {
                assert_eq!(bob.run_git(&format!("diff --name-only {name}")), "task.txt");
            }
        }
    }
}

#[test]
fn push_lands_the_parent_of_a_dropped_merge_to_which_git_returns_after_another_commit() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    bob.write_file("work", "text");
    bob.run_json(&["commit", "-m", "Work"]);
    bob.run_git("branch saved");
    super::land_task(&alice, "other", &["other.txt"]);
    bob.run_json(&["pull"]);
    bob.run_json(&["merge", "main"]);
    bob.run_git("reset --hard saved~1");
    bob.write_file("attempt", "text");
    bob.run_json(&["commit", "-m", "Attempt"]);
    bob.run_git("reset --hard saved");
    bob.run_json(&["push"]);
    bob.run(&["cat", "main", "work"]).expect_success();
}

#[test]
fn origin_main_has_a_landed_ancestor_of_a_dropped_commit_on_a_scoped_leaf() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--branch", "main", "--depth", "1", "--no-daemon"]);
    for name in ["first", "second", "dropped"] {
        bob.write_file(name, "text");
        bob.run_json(&["commit", "-m", name]);
    }
    super::land_task(&alice, "other", &["other.txt"]);
    bob.run_git("reset --hard HEAD~1");
    bob.run_json(&["push"]);
    bob.run_git("reset --hard HEAD~1");
    for name in ["before", "after"] {
        super::land_task(&alice, name, &[name]);
    }
    bob.write_file("new", "text");
    bob.run_json(&["commit", "-m", "New"]);
    assert_eq!(bob.run_git("diff --name-only origin/main"), "new");
}

#[test]
fn origin_main_is_a_landed_merge_that_has_the_time_of_its_parent_on_a_scoped_leaf() {
    let (cluster, alice) = start_project();
    super::land_task(&alice, "horizon", &["horizon"]);
    let bob = cluster.clone_agent("bob", &["--branch", "main", "--depth", "1", "--no-daemon"]);
    // An order by id would be right in half of the rounds.
    for round in 0..8 {
        let [own, merged, later, new] =
            ["own", "merged", "later", "new"].map(|name| format!("{name}-{round}"));
        bob.write_file(&own, "text");
        bob.run_json(&["commit", "-m", "Own"]);
        super::land_task(&alice, &merged, &[&merged]);
        bob.run_json(&["pull"]);
        bob.run_json(&["merge", "main"]);
        super::land_task(&alice, &later, &[&later]);
        bob.run_json(&["push"]);
        bob.write_file(&new, "text");
        bob.run_json(&["commit", "-m", "New"]);
        assert_eq!(bob.run_git("diff --name-only origin/main"), new);
    }
}

#[test]
fn checkout_does_not_say_that_push_lands_a_dropped_commit() {
    let (_cluster, alice) = start_project();
    alice.write_file("dropped", "text");
    let id = get_string(&alice.run_json(&["commit", "-m", "Dropped"]), "id");
    alice.run_git("reset --hard HEAD~1");
    alice.run_json(&["checkout", &id]);
    let notices = alice.run(&["checkout", "main"]).stderr;
    assert!(notices.contains("does not land it"), "{notices}");
    assert!(!notices.contains("lands it"), "{notices}");
}

#[test]
fn origin_main_has_the_landed_ancestors_of_a_commit_that_git_has_restored() {
    for command in ["push", "land"] {
        let (cluster, alice) = start_project();
        let bob = cluster.clone_agent("bob", &["--branch", "main", "--depth", "1", "--no-daemon"]);
        for name in ["first", "second", "dropped"] {
            bob.write_file(name, "text");
            bob.run_json(&["commit", "-m", name]);
        }
        super::land_task(&alice, "other", &["other.txt"]);
        bob.run_git("branch saved");
        bob.run_git("reset --hard HEAD~1");
        bob.write_file("replacement", "text");
        bob.run_json(&["commit", "-m", "Replacement"]);
        bob.run_json(&[command]);
        bob.run_git("reset --hard saved");
        for name in ["before", "after"] {
            super::land_task(&alice, name, &[name]);
        }
        bob.write_file("new", "text");
        bob.run_json(&["commit", "-m", "New"]);
        assert_eq!(bob.run_git("diff --name-only origin/main"), "dropped new");
    }
}

#[test]
fn origin_main_lacks_the_unlanded_ancestor_of_a_commit_that_git_has_restored() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--branch", "main", "--depth", "1", "--no-daemon"]);
    for name in ["first", "second"] {
        bob.write_file(name, "text");
        bob.run_json(&["commit", "-m", name]);
    }
    super::land_task(&alice, "other", &["other.txt"]);
    bob.run_git("branch saved");
    bob.run_git("reset --hard HEAD~2");
    bob.write_file("replacement", "text");
    bob.run_json(&["commit", "-m", "Replacement", "--push"]);
    bob.run_git("reset --hard saved");
    bob.write_file("new", "text");
    bob.run_json(&["commit", "-m", "New"]);
    assert_eq!(
        bob.run_git("diff --name-only origin/main"),
        "first new second"
    );
}

#[test]
fn origin_main_has_a_superseded_commit_that_another_agent_has_landed() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--branch", "main", "--depth", "1", "--no-daemon"]);
    let [first_id, _] = ["first", "second"].map(|name| {
        bob.write_file(name, "text");
        get_string(&bob.run_json(&["commit", "-m", name]), "id")
    });
    super::land_task(&alice, "other", &["other.txt"]);
    bob.run_json(&["close", "HEAD", "--push"]);
    for agent in [&bob, &alice] {
        agent.run_json(&["checkout", &first_id]);
    }
    alice.run_json(&["land"]);
    for name in ["before", "after"] {
        super::land_task(&alice, name, &[name]);
    }
    bob.write_file("new", "text");
    bob.run_json(&["commit", "-m", "New"]);
    super::land_task(&alice, "last", &["last"]);
    bob.run_json(&["pull"]);
    assert_eq!(bob.run_git("diff --name-only origin/main"), "new");
}
