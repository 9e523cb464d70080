//! A mirror recovers from killed git processes, and follows the repository's hash function.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use super::{Person, Server, start_repository};
use crate::support::hubs::generate_bytes;
use crate::support::{Cluster, run_git, wait_until};

fn get_mirror_directory(server: &Server) -> PathBuf {
    server.leaf.directory.join(".weir/git-server/mirror.git")
}

fn list_pack_names(server: &Server) -> BTreeSet<PathBuf> {
    let entries = fs::read_dir(get_mirror_directory(server).join("objects/pack")).unwrap();
    entries
        .map(|entry| entry.unwrap().file_name().into())
        .collect()
}

#[test]
fn the_keep_file_of_a_killed_export_does_not_stop_the_next() {
    let (cluster, agent, server, person) = start_repository(2);
    let mut other_server = Server::start(&cluster, "other-server");
    other_server.kill_process();
    let old_names = list_pack_names(&server);
    agent.write_file("file", "second\n");
    agent.commit_and_push("Move main");
    let expected = person.read_remote_ref("main");
    // The same commit gives the same pack on both servers.
    for name in list_pack_names(&server).difference(&old_names) {
        let path = get_mirror_directory(&other_server)
            .join("objects/pack")
            .join(name);
        fs::write(path.with_extension("keep"), "fast-import").unwrap();
    }

    (other_server.process, other_server.url, _) = Server::spawn_process(&other_server.leaf);
    let reader = Person::clone_from(&cluster, &other_server, "reader", [&[], &[]]);
    assert_eq!(reader.read_remote_ref("main"), expected);
}

#[test]
fn the_lock_file_of_a_killed_update_of_refs_does_not_stop_later_ones() {
    let (_cluster, agent, server, person) = start_repository(2);
    fs::write(
        get_mirror_directory(&server).join("refs/heads/main.lock"),
        "",
    )
    .unwrap();
    agent.write_file("file", "second\n");
    agent.commit_and_push("Move main");
    wait_until("a fetch succeeds", || {
        person.try_git(&["fetch"]).exit_status == Some(0)
    });
    assert_eq!(person.run_git(&["show", "origin/main:file"]), "second");
}

#[test]
fn a_server_that_was_started_before_an_import_of_sha_256_keeps_its_ids() {
    let cluster = Cluster::start(2);
    let server = Server::start(&cluster, "server");
    let source = cluster.get_root().join("source");
    run_git(&source, &["init", "--bare", "--object-format=sha256"], b"");
    let stream = b"commit refs/heads/main\ncommitter A <a> 1 +0000\ndata 0\n";
    run_git(&source, &["fast-import"], stream);
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&["git", "import", "../source", "--push"]);
    wait_until("the mirror has main", || {
        get_mirror_directory(&server)
            .join("refs/heads/main")
            .exists()
    });

    let person = Person::clone_from(&cluster, &server, "person", [&[], &[]]);
    let expected = run_git(&source, &["rev-parse", "main"], b"");
    assert_eq!(person.run_git(&["rev-parse", "main"]), expected.trim());
}

#[test]
fn first_request_after_an_import_of_sha_256_succeeds() {
    let cluster = Cluster::start(2);
    let server = Server::start(&cluster, "server");
    let source = cluster.get_root().join("source");
    run_git(&source, &["init", "--bare", "--object-format=sha256"], b"");
    // Only a request exports an unprotected branch.
    let stream = b"commit refs/heads/task\ncommitter A <a> 1 +0000\ndata 0\n";
    run_git(&source, &["fast-import"], stream);
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&["git", "import", "../source", "--push"]);

    let person = Person::clone_from(&cluster, &server, "person", [&[], &[]]);
    let expected = run_git(&source, &["rev-parse", "task"], b"");
    assert_eq!(
        person.run_git(&["rev-parse", "origin/task"]),
        expected.trim()
    );
}

/// Sets the size from which the server, and each git process that it starts, cannot write a file.
fn limit_file_size(server: &Server, byte_count: Option<u64>) {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
    let limit = Rlimit {
        current: byte_count,
        ..getrlimit(Resource::Fsize)
    };
    prlimit(
        Some(Pid::from_child(&server.process)),
        Resource::Fsize,
        limit,
    )
    .unwrap();
}

/// Restarts `server` so that a write beyond its limit fails as on a full disk, and kills no process.
fn restart_without_file_size_signal(server: &mut Server, person: &Person) {
    server.kill_process();
    (server.process, server.url, _) = Server::spawn_in_shell(&server.leaf, "trap '' XFSZ");
    let url = server.format_url(&person.token);
    person.run_git(&["remote", "set-url", "origin", &url]);
}

#[test]
fn failed_export_is_retryable_and_leaves_no_temporary_pack() {
    let (_cluster, agent, mut server, person) = start_repository(2);
    restart_without_file_size_signal(&mut server, &person);
    limit_file_size(&server, Some(2 << 20));
    agent.write_file("large", generate_bytes("large", 4 << 20));
    agent.commit_and_push("Add a large file");
    let report = person.try_git(&["fetch"]).stderr;
    limit_file_size(&server, None);
    person.run_git(&["pull"]);
    let mut names = list_pack_names(&server);
    names.retain(|name| !name.to_string_lossy().starts_with("pack-"));
    assert_eq!(names, BTreeSet::new());
    assert!(report.contains("503"), "{report}");
}

#[test]
fn fetch_succeeds_after_a_write_of_the_id_map_has_failed() {
    let (_cluster, agent, mut server, person) = start_repository(2);
    restart_without_file_size_signal(&mut server, &person);
    // Only the id map is that large.
    limit_file_size(&server, Some(4096));
    agent.write_file("file", "second\n");
    agent.commit_and_push("Move main");
    person.expect_failure(&["-c", "protocol.version=0", "fetch"], "weir-commits");
    limit_file_size(&server, None);
    person.run_git(&["fetch"]);
    assert_eq!(person.run_git(&["show", "origin/main:file"]), "second");
}

#[test]
fn export_streams_a_file_that_exceeds_the_memory_of_git() {
    let (_cluster, agent, mut server, person) = start_repository(2);
    server.kill_process();
    // git then refuses to allocate more at once.
    (server.process, server.url, _) =
        Server::spawn_in_shell(&server.leaf, "export GIT_ALLOC_LIMIT=40m");
    crate::git_directory::start_task(&agent, "task");
    agent.write_file("log", "a line of a build log\n".repeat(2 << 20));
    agent.commit_and_push("Add a log");
    server.leaf.run_json(&["pull"]);
    person.run_git(&[
        "remote",
        "set-url",
        "origin",
        &server.format_url(&person.token),
    ]);
    assert_eq!(person.list_remote_branches(), ["main", "task"]);
}

#[test]
fn push_to_main_succeeds_while_the_export_of_a_task_fails() {
    let (_cluster, agent, mut server, person) = start_repository(2);
    restart_without_file_size_signal(&mut server, &person);
    limit_file_size(&server, Some(8 << 20));
    crate::git_directory::start_task(&agent, "task");
    agent.write_file("large", generate_bytes("large", 12 << 20));
    agent.commit_and_push("Add a large file");
    person.commit_file("small", "");
    person.run_git(&["push"]);
    person.run_git(&["push", "origin", "HEAD:refs/heads/other"]);
    person.expect_failure(&["push", "origin", "HEAD:refs/heads/task"], "not confirmed");
    person.expect_failure(&["fetch", "--prune"], "503");
    limit_file_size(&server, None);
    assert_eq!(person.list_remote_branches(), ["main", "other", "task"]);
}
