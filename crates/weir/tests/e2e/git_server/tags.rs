//! Tags keep their ids, and cannot stand in for a branch or for each other.

use super::{Person, Server, start_repository};

#[test]
fn a_tag_of_a_tag_keeps_its_id() {
    let (cluster, _agent, _server, person) = start_repository(2);
    for (name, target) in [("rc1", "main"), ("rc2", "rc1"), ("v1", "rc2")] {
        person.run_git(&["tag", "-a", "-m", name, name, target]);
    }
    person.run_git(&["push", "origin", "v1"]);
    let other_server = Server::start(&cluster, "other-server");
    let reader = Person::clone_from(&cluster, &other_server, "reader", [&[], &[]]);
    reader.run_git(&["fsck", "--strict"]);
    let arguments = ["rev-parse", "v1"];
    assert_eq!(reader.run_git(&arguments), person.run_git(&arguments));
}

#[test]
fn no_tag_takes_the_name_that_git_gives_the_protected_branch_of_a_remote() {
    let (cluster, agent, _server, person) = start_repository(2);
    agent
        .try_json(&["tag", "fork/main"])
        .expect_error(1, "already_exists");
    person.expect_failure(&["push", "origin", "main:refs/tags/a/b/main"], "prefer it");

    person.run_git(&[
        "push",
        "origin",
        "main:refs/tags/fork/stable",
        "main:stable",
    ]);
    assert_ne!(person.read_remote_ref("refs/tags/fork/stable"), "");
    cluster
        .run_admin_command(&["branch", "protect", "stable"])
        .expect_json();
    assert_eq!(person.run_git(&["ls-remote", "--tags", "origin"]), "");
}

#[test]
fn a_tag_that_git_cannot_hold_beside_another_is_refused() {
    let (_cluster, agent, _server, person) = start_repository(2);
    person.run_git(&["push", "origin", "main:refs/tags/v", "main:refs/tags/rel/1"]);
    for name in ["v/1", "rel"] {
        let refspec = format!("main:refs/tags/{name}");
        person.expect_failure(&["push", "origin", &refspec], "cannot hold it beside");
        agent
            .try_json(&["tag", name])
            .expect_error(1, "already_exists");
    }
}

#[test]
fn a_mirror_follows_the_hubs_in_a_tag_that_they_lost() {
    let (_cluster, agent, mut server, person) = start_repository(2);
    server.kill_process();
    let mirror_directory = server.leaf.directory.join(".weir/git-server/mirror.git");
    for name in ["lost", "created-again"] {
        crate::support::run_git(&mirror_directory, &["tag", name, "main"], b"");
    }
    agent.write_file("file", "second\n");
    agent.commit_and_push("Move main");
    agent.run_json(&["tag", "created-again"]);
    (server.process, server.url, _) = Server::spawn_process(&server.leaf);

    person.run_git(&[
        "remote",
        "set-url",
        "origin",
        &server.format_url(&person.token),
    ]);
    assert_eq!(person.read_remote_ref("lost"), "");
    assert_eq!(
        person.read_remote_ref("created-again"),
        person.read_remote_ref("main")
    );
}
