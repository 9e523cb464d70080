//! Fetches and pushes are shown the same landed branches.

use std::fs;

use super::branches::land_and_wait_until_closed;
use super::{Person, Server, start_repository};
use crate::support::{Agent, Cluster, wait_until};

/// Lands `task`, and returns once the server has its closing manifest.
fn land_task(agent: &Agent, server: &Server) {
    land_and_wait_until_closed(agent);
    server.leaf.run_json(&["pull"]);
}

/// Lands a `task` that git has never pushed.
fn land_agent_task(agent: &Agent, server: &Server) {
    crate::git_directory::start_task(agent, "task");
    agent.write_file("work", "landed");
    agent.commit_and_push("Work");
    land_task(agent, server);
}

/// Runs `git push --mirror` in a new mirror clone, and returns its report.
fn push_unchanged_mirror(cluster: &Cluster, server: &Server, person: &Person) -> String {
    let mirror = Person {
        directory: cluster.get_root().join("mirror"),
        token: person.token.clone(),
    };
    fs::create_dir(&mirror.directory).unwrap();
    let trust_option = format!("--config=http.sslCAInfo={}", server.certificate_path);
    let url = server.format_url(&person.token);
    mirror.run_git(&["clone", "--mirror", &trust_option, &url, "."]);
    mirror.run_git(&["push", "--mirror", "--porcelain"])
}

#[test]
fn pushed_branch_behaves_as_on_a_stock_remote_after_it_has_landed() {
    let (cluster, agent, server, person) = start_repository(2);
    person.run_git(&["clone", "--bare", ".", "../stock.git"]);
    person.run_git(&["remote", "add", "stock", "../stock.git"]);
    person.run_git(&["checkout", "-b", "task"]);
    let compare_remotes = |command: &str| {
        let [actual, expected] = ["origin", "stock"].map(|remote| {
            let command = command.replace("REMOTE", remote);
            let outcome = person.try_git(&Vec::from_iter(command.split(' ')));
            let listing = person.run_git(&["ls-remote", remote, "refs/heads/task"]);
            let tracking_ref = format!("refs/remotes/{remote}/task");
            let tracked_id =
                person.run_git(&["for-each-ref", "--format=%(objectname)", &tracking_ref]);
            ((outcome.exit_status, listing, tracked_id), outcome.stderr)
        });
        assert_eq!(actual.0, expected.0, "git {command}: {}", actual.1);
    };
    let pull = "-c branch.task.remote=REMOTE -c branch.task.merge=refs/heads/task pull --prune";
    let lease = "push --force-with-lease REMOTE task";
    // Whether the landed commit is amended, and the commands that follow.
    let workflows: [(bool, &[&str]); 7] = [
        (false, &["push REMOTE task", "fetch --prune REMOTE"]),
        (true, &["push REMOTE task", "push --force REMOTE task"]),
        (true, &[lease]),
        (true, &["fetch --prune REMOTE", lease]),
        (false, &[pull, "push --force-with-lease REMOTE task^:task"]),
        (false, &["push REMOTE --delete task", "fetch REMOTE task"]),
        (false, &["push --prune REMOTE refs/other/*:refs/heads/t*"]),
    ];
    for (index, (is_amended, commands)) in workflows.into_iter().enumerate() {
        person.commit_file(&format!("file-{index}"), "landed");
        compare_remotes("push --force REMOTE task");
        land_task(&agent, &server);
        if is_amended {
            person.run_git(&["commit", "--amend", "-m", "Amended"]);
        }
        commands.iter().for_each(|command| compare_remotes(command));
    }
    person.commit_file("last", "landed");
    compare_remotes("push REMOTE task");
    land_task(&agent, &server);
    let report = push_unchanged_mirror(&cluster, &server, &person);
    assert!(!report.contains("[deleted]"), "{report}");
    compare_remotes("fetch REMOTE task");
}

#[test]
fn pushed_branch_stays_listed_after_its_landing_and_a_restart() {
    let (_cluster, agent, mut server, person) = start_repository(2);
    person.commit_file("work", "landed");
    person.run_git(&["push", "origin", "HEAD:refs/heads/task"]);
    land_task(&agent, &server);
    server.kill_process();
    (server.process, server.url, _) = Server::spawn_process(&server.leaf);
    person.run_git(&[
        "remote",
        "set-url",
        "origin",
        &server.format_url(&person.token),
    ]);
    assert_eq!(person.list_remote_branches(), ["main", "task"]);
}

#[test]
fn server_refuses_a_diverged_push_to_a_landed_branch_that_is_not_listed() {
    let (_cluster, agent, server, person) = start_repository(2);
    land_agent_task(&agent, &server);
    let expected = person.commit_file("other", "diverged");
    let refspec = "HEAD:refs/heads/task";
    person.expect_failure(
        &["push", "origin", refspec],
        "has landed with other commits",
    );
    person.expect_failure(&["push", "origin", refspec], "[rejected]");
    person.run_git(&["push", "--force", "origin", refspec]);
    assert_eq!(person.read_remote_ref("task"), expected);
}

#[test]
fn pruning_push_keeps_a_landed_branch_that_is_not_listed() {
    let (_cluster, agent, server, person) = start_repository(2);
    land_agent_task(&agent, &server);
    assert_eq!(person.list_remote_branches(), ["main"]);
    person.run_git(&["push", "--prune", "origin", "refs/heads/*:refs/heads/*"]);
    person.run_git(&["fetch", "origin", "task"]);
}

#[test]
fn mirror_push_and_lease_agree_with_fetches_on_a_landed_branch_that_was_fetched_by_name() {
    let (cluster, agent, server, person) = start_repository(2);
    land_agent_task(&agent, &server);
    person.run_git(&["fetch", "origin", "task:task"]);
    let report = push_unchanged_mirror(&cluster, &server, &person);
    assert!(!report.contains("[deleted]"), "{report}");

    person.run_git(&["fetch", "--prune"]);
    person.run_git(&["checkout", "task"]);
    person.run_git(&["commit", "--amend", "-m", "Amended"]);
    person.run_git(&["push", "--force-with-lease", "origin", "task"]);
}

#[test]
fn lease_holds_after_a_pull_of_a_landed_branch() {
    let (_cluster, agent, server, person) = start_repository(2);
    crate::git_directory::start_task(&agent, "task");
    agent.write_file("work", "landed");
    agent.commit_and_push("Work");
    server.leaf.run_json(&["pull"]);
    person.run_git(&["fetch", "origin", "task"]);
    person.run_git(&["checkout", "task"]);
    land_task(&agent, &server);
    person.commit_file("more", "more");
    person.run_git(&["pull", "--prune", "--no-rebase"]);
    person.run_git(&["push", "--force-with-lease"]);
}

#[test]
fn lease_on_the_absence_of_a_landed_branch_holds() {
    let (_cluster, agent, server, person) = start_repository(2);
    land_agent_task(&agent, &server);
    person.run_git(&["pull", "--prune"]);
    person.run_git(&["checkout", "-b", "task"]);
    person.commit_file("more", "more");
    person.run_git(&["push", "--force-with-lease", "origin", "task"]);
}

#[test]
#[should_panic(expected = "known issue: a pull fails on the tracking ref of a displaced branch")]
fn pull_succeeds_after_an_agents_branch_has_displaced_a_landed_one() {
    let (_cluster, agent, server, person) = start_repository(2);
    person.commit_file("work", "landed");
    person.run_git(&["push", "origin", "HEAD:refs/heads/task"]);
    land_task(&agent, &server);
    crate::git_directory::start_task(&agent, "task/api");
    agent.write_file("api", "open");
    agent.commit_and_push("Work");
    wait_until("only the open branch is listed", || {
        person.list_remote_branches() == ["main", "task/api"]
    });
    let outcome = person.try_git(&["pull", "--no-rebase"]);
    person.run_git(&["pull", "--no-rebase", "--prune"]);
    assert_eq!(
        outcome.exit_status,
        Some(0),
        "known issue: a pull fails on the tracking ref of a displaced branch"
    );
}

#[test]
fn landed_branch_does_not_return_after_an_agents_branch_has_displaced_it() {
    let (_cluster, agent, mut server, person) = start_repository(2);
    person.commit_file("work", "landed");
    person.run_git(&["push", "origin", "HEAD:refs/heads/task"]);
    land_task(&agent, &server);
    crate::git_directory::start_task(&agent, "task/api");
    agent.write_file("api", "landed");
    agent.commit_and_push("Work");
    wait_until("only the open branch is listed", || {
        person.list_remote_branches() == ["main", "task/api"]
    });
    agent.run_json(&["land"]);
    wait_until("neither branch is listed", || {
        person.list_remote_branches() == ["main"]
    });
    server.kill_process();
    (server.process, server.url, _) = Server::spawn_process(&server.leaf);
    let url = server.format_url(&person.token);
    person.run_git(&["remote", "set-url", "origin", &url]);
    assert_eq!(person.list_remote_branches(), ["main"]);
}

#[test]
fn rewound_branch_means_the_commit_that_landed_last() {
    let (_cluster, agent, server, person) = start_repository(2);
    person.commit_file("work", "landed");
    person.run_git(&["push", "origin", "HEAD:refs/heads/task"]);
    land_task(&agent, &server);
    person.run_git(&["push", "--force", "origin", "HEAD~1:refs/heads/task"]);
    let has_work = || {
        agent.run_json(&["pull"]);
        let listing = agent.run_json(&["files", "task"]);
        let files = listing["files"].as_array().unwrap();
        files.iter().any(|file| file["path"] == "work")
    };
    assert!(!has_work(), "the push has not rewound the branch");
    land_task(&agent, &server);
    assert!(!has_work(), "the name means its first landing");
}
