//! What a branch means after concurrent, forced, deleting and refused pushes.

use std::fs;

use super::{Person, Server, read_file, start_repository};
use crate::reclone::restored_hubs::{create_backup, restore_hubs};
use crate::support::proxy::Network;
use crate::support::{Cluster, collect_field, run_git, wait_until};

pub(super) fn list_open_heads(agent: &crate::support::Agent, branch: &str) -> Vec<String> {
    agent.run_json(&["pull"]);
    collect_field(
        &agent.run_json(&["leaves", "--branch", branch, "--open"])["leaves"],
        "id",
    )
}

#[test]
fn of_two_concurrent_pushes_through_two_servers_exactly_one_succeeds() {
    let (cluster, agent, _server, person) = start_repository(3);
    let other_server = Server::start(&cluster, "other-server");
    let rival = Person::clone_from(&cluster, &other_server, "rival", [&[], &[]]);
    // Each branch is created in one round, and advanced in the next.
    for round in 0..6 {
        let branch = format!("task-{}", round / 2);
        for (name, person) in [("person", &person), ("rival", &rival)] {
            person.commit_file(name, round.to_string());
        }
        let refspec = format!("HEAD:refs/heads/{branch}");
        let results = std::thread::scope(|scope| {
            [&person, &rival]
                .map(|person| scope.spawn(|| person.try_git(&["push", "origin", &refspec])))
                .map(|thread| thread.join().unwrap().exit_status == Some(0))
        });
        let (winner, loser) = match results {
            [true, false] => (&person, &rival),
            [false, true] => (&rival, &person),
            _ => panic!("the pushes of round {round} succeeded as {results:?}"),
        };
        let expected = winner.run_git(&["rev-parse", "HEAD"]);
        assert_eq!(winner.read_remote_ref(&branch), expected);
        wait_until("both servers list the accepted commit", || {
            loser.read_remote_ref(&branch) == expected
        });
        wait_until("the branch has one head", || {
            list_open_heads(&agent, &branch).len() == 1
        });
        loser.run_git(&["fetch", "origin", &branch]);
        loser.run_git(&["reset", "--hard", "FETCH_HEAD"]);
    }
}

#[test]
fn a_push_decides_what_a_branch_with_several_heads_means() {
    let (cluster, _agent, _server, person) = start_repository(2);
    person.run_git(&["checkout", "-b", "task"]);
    let base_id = person.commit_file("task", "base");
    person.run_git(&["push", "-u", "origin", "task"]);
    let agents = ["first", "second"].map(|name| (name, cluster.clone_agent(name, &[])));
    for (_, agent) in &agents {
        agent.run_json(&["checkout", "task"]);
    }
    for (name, agent) in &agents {
        agent.write_file("task", name);
        let id = agent.commit_and_push(name);
        wait_until("the server has the head", || {
            person
                .try_git(&["fetch", "origin", &format!("weir/{id}")])
                .exit_status
                == Some(0)
        });
    }

    // The other head is newer than this fast-forward.
    person.run_git(&["pull", "--ff-only"]);
    let tree_id = person.run_git(&["rev-parse", "HEAD^{tree}"]);
    let parent_id = person.run_git(&["rev-parse", "HEAD"]);
    let identity = "A <a@example.com> 1000 +0000";
    let object = format!(
        "tree {tree_id}\nparent {parent_id}\nauthor {identity}\ncommitter {identity}\n\nOld\n"
    );
    let old_id = person.write_commit(&object);
    person.run_git(&["push", "origin", &format!("{old_id}:task")]);
    assert_eq!(person.read_remote_ref("task"), old_id);

    person.run_git(&["push", "--force", "origin", &format!("{base_id}:task")]);
    assert_eq!(person.read_remote_ref("task"), base_id);
    wait_until("only the head that git never saw stays open", || {
        list_open_heads(&agents[0].1, "task").len() == 2
    });
    person.run_git(&["push", "origin", ":task"]);
    assert_eq!(person.list_remote_branches(), ["main"]);
}

#[test]
fn a_refused_update_changes_no_branch_and_the_others_of_its_push_succeed() {
    let (_cluster, agent, _server, person) = start_repository(2);
    let base_id = person.commit_file("task", "base");
    person.run_git(&["push", "origin", "main:task"]);
    let next_id = person.commit_file("task", "next");
    let object = person.run_git(&["cat-file", "commit", "HEAD"]) + "\n";
    let repeated_parent = object.replacen("parent ", &format!("parent {base_id}\nparent "), 1);
    let bad_id = person.write_commit(&repeated_parent);
    let [branch, tag] = ["heads/task", "tags/v1"].map(|name| format!("{bad_id}:refs/{name}"));
    person.expect_failure(
        &["push", "origin", &branch, &tag, "main:other"],
        "another git id",
    );
    assert_eq!(person.list_remote_branches(), ["main", "other", "task"]);
    assert_eq!(person.read_remote_ref("task"), base_id);
    assert_eq!(person.read_remote_ref("other"), next_id);
    assert_eq!(read_file(&agent, "task", "task"), "base");

    // Only the export shows that a commit without a message and its blank line changes.
    let (headers, _) = object.split_once("\n\n").unwrap();
    let bad_id = person.write_commit(&format!("{headers}\n"));
    for branch in ["task", "new"] {
        let refspec = format!("{bad_id}:refs/heads/{branch}");
        person.expect_failure(&["push", "origin", &refspec], "another git id");
    }
    assert_eq!(person.list_remote_branches(), ["main", "other", "task"]);
    assert_eq!(person.read_remote_ref("task"), base_id);
}

#[test]
fn a_commit_that_the_policy_refused_is_not_served_as_the_protected_branch() {
    let cluster = Cluster::start(2);
    let server = Server::start(&cluster, "server");
    let person = Person::clone_from(&cluster, &server, "person", [&[], &[]]);
    cluster
        .run_admin_command(&["branch", "protect", "main", "--allow-token", "other"])
        .expect_json();
    person.commit_file("file", "refused");
    person.expect_failure(&["push", "origin", "main"], "rejected");
    assert_eq!(person.run_git(&["ls-remote", "origin"]), "");
    person.expect_failure(&["fetch", "origin", "main"], "couldn't find remote ref");
}

#[test]
fn a_detached_head_can_be_pushed_to_a_protected_branch_by_its_short_name() {
    let (_cluster, agent, _server, person) = start_repository(2);
    agent.write_file("file", "second\n");
    agent.commit_and_push("Move main");
    person.run_git(&["checkout", "--detach"]);
    person.commit_file("detached", "detached");
    person.run_git(&["push", "origin", "HEAD:main"]);
    assert_eq!(read_file(&agent, "main", "detached"), "detached");
}

#[test]
fn each_branch_is_refused_or_listed() {
    let (_cluster, agent, _server, person) = start_repository(2);
    person.run_git(&["push", "origin", "main:rel", "main:team/task"]);
    for name in ["rel/1", "team", "main/task"] {
        let refspec = format!("main:refs/heads/{name}");
        person.expect_failure(&["push", "origin", &refspec], "cannot hold it beside");
    }
    person.expect_failure(&["push", "origin", "main:refs/heads/HEAD"], "not allow");
    let git_id = person.commit_file("tagged", "");
    person.run_git(&["push", "origin", "main:refs/heads/tags/v1"]);
    person.run_git(&["push", "origin", "main:refs/tags/v1"]);
    assert_eq!(person.read_remote_ref("refs/heads/tags/v1"), git_id);

    // An agent names its branch without asking a hub.
    agent.run_json(&["checkout", "--new-branch", "rel/2"]);
    agent.write_file("file", "release\n");
    let id = agent.commit_and_push("Release");
    wait_until("the server lists the branch by its manifest", || {
        !person
            .read_remote_ref(&format!("refs/weir/{id}"))
            .is_empty()
    });
}

#[test]
fn one_push_renames_a_branch_to_a_name_below_it_and_back() {
    let (_cluster, _agent, _server, person) = start_repository(2);
    person.commit_file("task", "work");
    person.run_git(&["push", "origin", "HEAD:refs/heads/rel"]);
    person.run_git(&["push", "origin", ":rel", "HEAD:refs/heads/rel/1"]);
    assert_eq!(person.list_remote_branches(), ["main", "rel/1"]);
    person.run_git(&["push", "origin", "HEAD:refs/heads/rel", ":rel/1"]);
    assert_eq!(person.list_remote_branches(), ["main", "rel"]);

    let [first, second] = ["team/1", "team/2"].map(|name| format!("HEAD:refs/heads/{name}"));
    person.run_git(&["push", "origin", &first, &second]);
    person.expect_failure(
        &["push", "origin", ":team/1", "HEAD:refs/heads/team"],
        "beside the branch team/2",
    );
}

#[test]
fn of_concurrent_pushes_of_a_branch_and_one_below_it_exactly_one_succeeds() {
    let (cluster, _agent, _server, person) = start_repository(2);
    let other_server = Server::start(&cluster, "other-server");
    let rival = Person::clone_from(&cluster, &other_server, "rival", [&[], &[]]);
    for round in 0..4 {
        let pushes = [(&person, ""), (&rival, "/1")].map(|(person, suffix)| {
            person.commit_file("task", format!("{round}{suffix}"));
            (person, format!("HEAD:refs/heads/rel-{round}{suffix}"))
        });
        let results = std::thread::scope(|scope| {
            pushes
                .map(|(person, refspec)| {
                    scope.spawn(move || person.try_git(&["push", "origin", &refspec]))
                })
                .map(|thread| thread.join().unwrap().exit_status == Some(0))
        });
        assert_ne!(results[0], results[1], "round {round}");
    }
}

#[test]
fn a_fetch_fails_if_the_hubs_cannot_confirm_the_tips() {
    let (cluster, _agent, _server, person) = start_repository(3);
    cluster.kill_hub("hub-1");
    cluster.kill_hub("hub-2");
    person.expect_failure(&["fetch"], "503");
    cluster.restart();
    wait_until("a fetch succeeds", || {
        person.try_git(&["fetch"]).exit_status == Some(0)
    });
}

impl Person {
    fn write_commit(&self, object: &str) -> String {
        fs::write(self.directory.join("object"), object).unwrap();
        self.run_git(&["hash-object", "-w", "--literally", "-t", "commit", "object"])
    }
}

#[test]
fn a_repeated_push_restores_branches_that_the_hubs_have_lost() {
    let cluster = Cluster::start(2);
    let founder = cluster.clone_agent("founder", &["--no-daemon"]);
    founder.write_file("base", "base");
    founder.commit_and_push("Start");
    let server = Server::start(&cluster, "server");
    let person = Person::clone_from(&cluster, &server, "person", [&[], &[]]);
    create_backup(&cluster);
    person.run_git(&["branch", "pointer"]);
    person.run_git(&["checkout", "-b", "feature"]);
    for name in ["first", "second"] {
        std::fs::write(person.directory.join(name), name).unwrap();
        person.run_git(&["add", name]);
        person.run_git(&["commit", "-m", name]);
    }
    person.run_git(&["push", "origin", "feature", "pointer"]);
    restore_hubs(&cluster);
    server.leaf.run_json(&["pull"]);
    person.run_git(&["push", "origin", "feature", "pointer"]);
    let reader = cluster.clone_agent("reader", &[]);
    reader.run_json(&["checkout", "pointer"]);
    reader.run_json(&["checkout", "feature"]);
    assert_eq!(reader.read_file("first"), "first");
}

pub(super) fn push_commit_with_time(
    person: &Person,
    path: &str,
    seconds: u32,
    parent: &str,
) -> String {
    let stream = format!(
        "commit refs/heads/task\ncommitter A <a> {seconds} +0000\ndata 0\nfrom {parent}\nM 644 inline {path}\ndata 0\n"
    );
    run_git(
        &person.directory,
        &["fast-import", "--force"],
        stream.as_bytes(),
    );
    person.run_git(&["push", "--force", "origin", "task"]);
    person.run_git(&["rev-parse", "task"])
}

#[test]
fn landed_branch_means_its_last_landed_commit_whatever_the_times_of_the_others() {
    let (cluster, agent, _server, person) = start_repository(2);
    let mut parent = person.run_git(&["rev-parse", "main"]);
    push_commit_with_time(&person, "dropped", 30, &parent);
    for (path, seconds) in [("first", 20), ("second", 10)] {
        parent = push_commit_with_time(&person, path, seconds, &parent);
        agent.run_json(&["pull"]);
        let expected = agent.run_json(&["checkout", "task"])["id"].clone();
        agent.run_json(&["land"]);
        wait_until("the task is closed", || {
            list_open_heads(&agent, "task").is_empty()
        });
        let scoped = cluster.clone_agent(path, &["--branch", "main", "--depth", "1"]);
        for leaf in [&agent, &scoped] {
            assert_eq!(leaf.run_json(&["show", "task"])["id"], expected, "{path}");
        }
        person.run_git(&["fetch", "origin", "task"]);
        assert_eq!(person.run_git(&["rev-parse", "FETCH_HEAD"]), parent);
    }
    push_commit_with_time(&person, "deleted", 5, &parent);
    person.run_git(&["push", "origin", ":task"]);
    person.expect_failure(&["fetch", "origin", "task"], "couldn't find remote ref");
}

#[test]
fn landed_branch_does_not_mean_a_newer_head_that_was_abandoned() {
    let (cluster, _agent, _server, person) = start_repository(2);
    let agent = cluster.clone_agent("author", &[]);
    agent.run_json(&["checkout", "main", "--new-branch", "task"]);
    agent.write_file("work", "start");
    let start_id = agent.commit_and_push("Start");
    let [landed_id, abandoned_id] = ["landed", "abandoned"].map(|text| {
        agent.run_json(&["checkout", &start_id]);
        agent.write_file("work", text);
        agent.commit_and_push(text)
    });
    agent.run_json(&["checkout", &landed_id]);
    agent.run_json(&["close", &abandoned_id, "--push"]);
    agent.run_json(&["land"]);
    wait_until("the task is closed", || {
        list_open_heads(&agent, "task").is_empty()
    });
    assert_eq!(read_file(&agent, "task", "work"), "landed");
    person.run_git(&["fetch", "origin", "task"]);
    assert_eq!(person.run_git(&["show", "FETCH_HEAD:work"]), "landed");
}

#[test]
fn deleted_branch_does_not_mean_its_earlier_landing() {
    let (_cluster, agent, _server, person) = start_repository(2);
    let parent = person.run_git(&["rev-parse", "main"]);
    push_commit_with_time(&person, "landed", 10, &parent);
    land_and_wait_until_closed(&agent);
    push_commit_with_time(&person, "amended", 20, &parent);
    person.run_git(&["push", "origin", ":task"]);
    person.expect_failure(&["fetch", "origin", "task"], "couldn't find remote ref");
}

#[test]
fn landed_branch_does_not_mean_a_closed_child_of_its_commit() {
    let (cluster, _agent) = crate::git_directory::start_project();
    for (name, clone_options) in [
        ("full", &[][..]),
        ("full-direct", &["--no-daemon"]),
        ("shallow-direct", &["--no-daemon", "--depth", "1"]),
        ("scoped-direct", &["--no-daemon", "--branch", "main"]),
    ] {
        assert_closed_child_is_ignored(&cluster.clone_agent(name, clone_options), name, &[]);
    }
}

/// The leader answers once it shows the closing manifest, but feeds that to its leaves only once two hubs have it.
#[test]
fn land_waits_for_the_closing_manifest_of_an_abandoned_source() {
    let cluster = Cluster::start(2);
    let network = Network::interpose(&cluster);
    let founder = cluster.clone_agent("founder", &["--no-daemon"]);
    founder.write_file("base", "base");
    founder.commit_and_push("Start");
    let agents = ["hub-1", "hub-2"].map(|name| (name, cluster.clone_pinned_agent(name, name)));
    network.set_rates(20_000, |_, _| true);
    for (name, agent) in &agents {
        for round in 0..4 {
            assert_closed_child_is_ignored(agent, &format!("{name}-{round}"), &["--no-checkout"]);
        }
    }
}

fn assert_closed_child_is_ignored(
    agent: &crate::support::Agent,
    branch: &str,
    land_options: &[&str],
) {
    crate::git_directory::start_task(agent, branch);
    let [landed_id, abandoned_id] = ["landed", "abandoned"].map(|text| {
        agent.write_file(branch, text);
        agent.commit_and_push(text)
    });
    agent.run_json(&["checkout", &landed_id]);
    agent.run_json(&["close", &abandoned_id, "--push"]);
    agent.run_json(&[&["land"], land_options].concat());
    assert_eq!(
        agent.run_json(&["cat", branch, branch])["content"],
        "landed",
        "{branch}"
    );
}

#[test]
fn landed_branch_does_not_mean_a_child_that_was_open_at_the_landing() {
    let (_cluster, agent) = crate::git_directory::start_project();
    crate::git_directory::start_task(&agent, "task");
    let [landed_id, abandoned_id] = ["landed", "abandoned"].map(|text| {
        agent.write_file("work", text);
        agent.commit_and_push(text)
    });
    agent.run_json(&["checkout", &landed_id]);
    agent.run_json(&["land"]);
    assert_eq!(read_file(&agent, "task", "work"), "abandoned");
    agent.run_json(&["close", &abandoned_id, "--push"]);
    assert_eq!(read_file(&agent, "task", "work"), "landed");
}

#[test]
fn landed_branch_does_not_mean_an_earlier_deletion_of_a_newer_commit() {
    let (_cluster, agent, _server, person) = start_repository(2);
    let parent = person.run_git(&["rev-parse", "main"]);
    push_commit_with_time(&person, "rejected", 20, &parent);
    person.run_git(&["push", "origin", ":task"]);
    let expected = push_commit_with_time(&person, "landed", 10, &parent);
    agent.run_json(&["checkout", "task"]);
    agent.run_json(&["land"]);
    wait_until("the source is closed", || {
        agent.run_json(&["pull"]);
        let report = agent.run_json(&["leaves", "--branch", "task", "--open"]);
        report["leaves"].as_array().unwrap().is_empty()
    });
    person.run_git(&["fetch", "origin", "task"]);
    assert_eq!(person.run_git(&["rev-parse", "FETCH_HEAD"]), expected);
}

pub(super) fn land_and_wait_until_closed(agent: &crate::support::Agent) {
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "task"]);
    agent.run_json(&["land"]);
    wait_until("the task is closed", || {
        list_open_heads(agent, "task").is_empty()
    });
}

#[test]
fn landed_branch_takes_a_diverged_push_only_if_it_is_forced_and_can_be_deleted() {
    let (_cluster, agent, _server, person) = start_repository(2);
    let parent = person.run_git(&["rev-parse", "main"]);
    let diverged = push_commit_with_time(&person, "diverged", 10, &parent);
    push_commit_with_time(&person, "landed", 20, &parent);
    land_and_wait_until_closed(&agent);
    let refspec = format!("{diverged}:refs/heads/task");
    person.expect_failure(&["push", "origin", &refspec], "rejected");
    person.run_git(&["push", "--force", "origin", &refspec]);
    land_and_wait_until_closed(&agent);
    person.run_git(&["push", "origin", ":task"]);
    person.expect_failure(&["fetch", "origin", "task"], "couldn't find remote ref");
}

#[test]
fn mirror_push_deletes_no_internal_ref() {
    let (cluster, _agent, _server, person) = start_repository(2);
    person.run_git(&["clone", "--bare", ".", "../bare"]);
    let bare = cluster.get_root().join("bare");
    fs::copy(person.directory.join(".git/config"), bare.join("config")).unwrap();
    person.run_git(&["--git-dir=../bare", "push", "--mirror", "origin"]);
}

#[test]
fn imported_branch_that_landed_does_not_mean_an_earlier_deletion_of_a_newer_commit() {
    check_import_after_deletion(&[]);
}

#[test]
fn branch_that_a_scoped_leaf_imported_does_not_mean_an_earlier_deletion() {
    check_import_after_deletion(&["--branch", "main"]);
}

fn check_import_after_deletion(clone_options: &[&str]) {
    let (cluster, _agent, _server, person) = start_repository(2);
    let importer = cluster.clone_agent("importer", clone_options);
    let agent = cluster.clone_agent("full", &[]);
    let parent = person.run_git(&["rev-parse", "main"]);
    push_commit_with_time(&person, "rejected", 20, &parent);
    person.run_git(&["push", "origin", ":task"]);
    let stream = format!(
        "commit refs/heads/task\ncommitter A <a> 10 +0000\ndata 0\nfrom {parent}\nM 644 inline landed\ndata 0\n"
    );
    run_git(
        &person.directory,
        &["fast-import", "--force"],
        stream.as_bytes(),
    );
    importer.run_json(&["pull"]);
    for _ in 0..2 {
        importer.run_json(&[
            "git",
            "import",
            person.directory.to_str().unwrap(),
            "--push",
        ]);
        assert_eq!(list_open_heads(&agent, "task").len(), 1);
    }
    land_and_wait_until_closed(&agent);
    assert_eq!(
        agent.run(&["cat", "task", "landed"]).exit_status,
        Some(0),
        "the branch means the deleted commit"
    );
}

/// Pushes the files `fix` and `debug` to `task`, and rewinds it to the first.
fn push_rewound_branch(person: &Person) {
    let fix = push_commit_with_time(person, "fix", 10, &person.run_git(&["rev-parse", "main"]));
    push_commit_with_time(person, "debug", 20, &fix);
    person.run_git(&["push", "--force", "origin", "task~1:task"]);
}

#[test]
fn rewound_branch_is_picked_and_lands_with_the_author_of_its_commit() {
    let (cluster, agent, _server, person) = start_repository(2);
    push_rewound_branch(&person);
    let full = cluster.clone_agent("full", &[]);
    for (leaf, branch) in [(&full, "full"), (&agent, "scoped")] {
        crate::git_directory::start_task(leaf, branch);
        leaf.run_json(&["pull"]);
        leaf.run_json(&["cherry-pick", "task"]);
        assert!(leaf.directory.join("fix").exists());
        leaf.run_json(&["revert", "task"]);
        assert!(!leaf.directory.join("fix").exists());
    }
    land_and_wait_until_closed(&agent);
    assert_eq!(agent.run_json(&["show", "main"])["author"], "A <a>");
}

#[test]
fn parent_of_a_rewound_branch_lacks_its_commit() {
    let (_cluster, agent, _server, person) = start_repository(2);
    push_rewound_branch(&person);
    agent.run_json(&["pull"]);
    assert_ne!(agent.run(&["cat", "task~1", "fix"]).exit_status, Some(0),);
    let shown = agent.run_json(&["show", "task"]);
    assert_eq!(collect_field(&shown["files"], "path"), ["fix"]);
    assert_eq!(shown["author"], "A <a>");
}

#[test]
fn reused_branch_name_means_the_commit_that_landed_last() {
    let (_cluster, agent, server, person) = start_repository(2);
    let parent = person.run_git(&["rev-parse", "main"]);
    let [_, expected] = [("first", 20), ("second", 10)].map(|(path, seconds)| {
        let commit = push_commit_with_time(&person, path, seconds, &parent);
        land_and_wait_until_closed(&agent);
        server.leaf.run_json(&["pull"]);
        person.run_git(&["fetch", "origin", "task"]);
        commit
    });
    assert_eq!(person.run_git(&["rev-parse", "FETCH_HEAD"]), expected);
}

#[test]
fn landed_branch_does_not_hide_a_branch_with_a_conflicting_name_from_a_push() {
    let (_cluster, agent, server, person) = start_repository(2);
    let land_branch = |branch: &str| {
        person.commit_file(&branch.replace('/', "-"), "landed");
        person.run_git(&["push", "origin", &format!("HEAD:refs/heads/{branch}")]);
        agent.run_json(&["checkout", branch]);
        agent.run_json(&["land"]);
        wait_until("the branch is closed", || {
            list_open_heads(&agent, branch).is_empty()
        });
        server.leaf.run_json(&["pull"]);
        person.run_git(&["fetch", "origin", branch]);
        person.run_git(&["fetch", "--prune"]);
    };
    for (landed, open) in [("docs", "docs/api"), ("test/unit", "test")] {
        land_branch(landed);
        let refspec = format!("HEAD:refs/heads/{open}");
        person.commit_file("work", open);
        person.run_git(&["push", "origin", &refspec]);
        // A stock remote refuses that push until `landed` is deleted. Its remote-tracking branch must go either way.
        person.run_git(&["fetch", "--prune"]);
        person.run_git(&["commit", "--amend", "-m", "Amended"]);
        person.run_git(&["push", "--force-with-lease", "origin", &refspec]);
        person.run_git(&["push", "origin", "--delete", open]);
    }
    land_branch("docs/guide");
    person.run_git(&["push", "origin", "--delete", "docs/guide"]);
}

#[test]
fn landed_branch_does_not_mean_its_earlier_empty_manifest() {
    let (cluster, agent, server, person) = start_repository(2);
    person.run_git(&["push", "origin", "main:refs/heads/task"]);
    land_and_wait_until_closed(&agent);
    let expected =
        push_commit_with_time(&person, "work", 10, &person.run_git(&["rev-parse", "main"]));
    land_and_wait_until_closed(&agent);
    server.leaf.run_json(&["pull"]);
    person.run_git(&["fetch", "origin", "task"]);
    assert_eq!(person.run_git(&["rev-parse", "FETCH_HEAD"]), expected);
    for leaf in [&agent, &cluster.clone_agent("full", &[])] {
        assert_eq!(read_file(leaf, "task", "work"), "");
    }
}

#[test]
fn the_passed_tip_is_a_branch_that_no_push_changes() {
    use crate::passed_tips::{land_task, start_with_runner};

    let (cluster, agent, runner) = start_with_runner(2, &["--tip-check", "unit"]);
    let tips = ["one", "two", "three"].map(|name| land_task(&agent, name, "file"));
    runner.run_json(&["check", "set", &tips[0], "unit", "passed"]);
    let server = Server::start(&cluster, "server");
    let person = Person::clone_from(
        &cluster,
        &server,
        "person",
        [&[], &["--branch", "main@passed"]],
    );
    assert_eq!(person.run_git(&["show", "HEAD:file"]), "one");
    runner.run_json(&["check", "set", &tips[1], "unit", "passed"]);
    crate::support::wait_until("git has pulled the new passed tip", || {
        person.run_git(&["pull", "--ff-only"]);
        person.run_git(&["show", "HEAD:file"]) == "two"
    });
    person.run_git(&["commit", "--allow-empty", "-m", "Mine"]);
    person.expect_failure(&["push"], "has passed its checks");
    person.expect_failure(
        &["push", "origin", "HEAD:refs/heads/main@passed/task"],
        "beside the branch main@passed",
    );
    runner.run_json(&["branch", "pause", "main"]);
    person.expect_failure(
        &["push", "origin", "HEAD:main"],
        "push again after the pause",
    );
}

#[test]
fn no_protected_branch_takes_the_name_of_the_passed_tip() {
    use serde_json::json;

    use crate::http::{Api, build_manifest};
    use crate::passed_tips::{land_task, start_with_runner};

    let (cluster, agent, runner) = start_with_runner(2, &["--tip-check", "unit"]);
    let tip = land_task(&agent, "passed", "file");
    runner.run_json(&["check", "set", &tip, "unit", "passed"]);
    let entries = json!([{"path": "file", "mode": "file", "text": "unchecked"}]);
    let mut manifest = build_manifest(&[&tip], "Unchecked", entries);
    manifest["branch"] = "main@passed".into();
    let api = Api::connect(&cluster, "hub-1");
    let body = json!({"source": api.push_manifest(&manifest), "branch": "main@passed"});
    api.post_json("/v1/landings", &body).expect_json();

    let server = Server::start(&cluster, "server");
    let person = Person::clone_from(&cluster, &server, "person", [&[], &[]]);
    assert_eq!(
        person.run_git(&["show", "origin/main@passed:file"]),
        "passed"
    );
    runner.run_json(&["check", "set", &tip, "unit", "failed"]);
    assert_eq!(person.run_git(&["ls-remote", "origin", "main@passed"]), "");
}
