//! Uploads of Git LFS objects, made with curl.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use super::{Person, Server, read_file, start_repository};
use crate::support::CommandExt;

const CONTENT: &str = "content";
const HASH: &str = "ed7002b439e9ac845f22357d822bac1444730fbdb6016d3ec9432297b9ec9f73";

fn format_pointer() -> String {
    format!(
        "version https://git-lfs.github.com/spec/v1\noid sha256:{HASH}\nsize {}\n",
        CONTENT.len()
    )
}

fn build_request(server: &Server, token: &str, name: &str) -> Command {
    let mut command = Command::new("curl");
    command
        .args([
            "--disable",
            "--silent",
            "--fail",
            "--noproxy",
            "*",
            "--cacert",
        ])
        .arg(&server.certificate_path)
        .arg(format!(
            "{}/info/lfs/objects/{name}",
            server.format_url(token)
        ));
    command
}

fn build_object_request(server: &Server, token: &str) -> Command {
    build_request(server, token, &format!("{HASH}/{}", CONTENT.len()))
}

fn upload_object(server: &Server, token: &str) {
    build_object_request(server, token)
        .args(["--upload-file", "-"])
        .run_with_input(CONTENT.as_bytes())
        .expect_success();
}

fn is_downloadable(server: &Server, token: &str) -> bool {
    let objects = [serde_json::json!({"oid": HASH, "size": CONTENT.len()})];
    let request = serde_json::json!({"operation": "download", "objects": objects});
    let response = build_request(server, token, "batch")
        .args(["--data-binary", &request.to_string()])
        .run()
        .expect_json();
    response["objects"][0]["actions"]["download"].is_object()
}

#[test]
#[ignore = "needs curl"]
fn external_tools_an_acknowledged_upload_needs_nothing_of_its_server() {
    let (cluster, _agent, mut server, person) = start_repository(2);
    upload_object(&server, &person.token);
    server.kill_process();
    let other_server = Server::start(&cluster, "other-server");
    assert!(is_downloadable(&other_server, &person.token));
    let download = build_object_request(&other_server, &person.token).run();
    assert_eq!(download.expect_success(), CONTENT);
}

#[test]
#[ignore = "needs curl"]
fn external_tools_a_token_that_is_confined_to_branches_uploads() {
    let (cluster, _agent, server, _) = start_repository(2);
    let person = Person::clone_from(
        &cluster,
        &server,
        "confined",
        [&["--branch", "agent/*"], &[]],
    );
    upload_object(&server, &person.token);
    assert!(is_downloadable(&server, &person.token));
}

/// Restarts `server` with the mirror of an earlier release, which has the only copy of an upload, and a damaged one.
fn restart_with_old_upload(server: &mut Server) {
    server.kill_process();
    let directory = server
        .leaf
        .directory
        .join(".weir/git-server/mirror.git/lfs");
    let _ = fs::remove_dir_all(&directory);
    for hash in [HASH, &"0".repeat(64), &"f".repeat(64)] {
        let path = directory.join(format!("objects/{}/{}/{hash}", &hash[..2], &hash[2..4]));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, CONTENT).unwrap();
    }
    (server.process, server.url, _) = Server::spawn_process(&server.leaf);
}

#[test]
#[ignore = "needs curl"]
fn external_tools_a_server_with_write_access_sends_old_uploads_to_the_hubs_at_its_start() {
    let (cluster, _agent, server, person) = start_repository(2);
    let leaf = cluster.clone_with_token("old-server", &[]);
    let (process, url, certificate_path) = Server::spawn_process(&leaf);
    let mut old_server = Server {
        process,
        url,
        certificate_path,
        leaf,
    };
    restart_with_old_upload(&mut old_server);
    assert!(is_downloadable(&server, &person.token));
}

#[test]
#[ignore = "needs curl"]
fn external_tools_a_read_only_server_sends_old_uploads_to_the_hubs_with_pushes() {
    let (cluster, _agent, server, person) = start_repository(2);
    let mut old_server = Server::start(&cluster, "old-server");
    restart_with_old_upload(&mut old_server);
    let writer = Person::clone_from(&cluster, &old_server, "writer", [&[], &[]]);
    // Each push handles at least one of the three objects.
    for index in 0..3 {
        writer.run_git(&["push", "origin", &format!("main:task-{index}")]);
    }
    assert!(is_downloadable(&server, &person.token));
}

#[test]
#[ignore = "needs curl"]
fn external_tools_a_pointer_is_refused_until_some_server_has_acknowledged_its_object() {
    let (cluster, agent, _server, person) = start_repository(2);
    let pointer = format_pointer();
    fs::write(
        person.directory.join(".gitattributes"),
        "*.bin filter=lfs\n",
    )
    .unwrap();
    person.run_git(&["add", ".gitattributes"]);
    let git_id = person.commit_file("model.bin", pointer);
    person.expect_failure(&["push"], "git lfs push --all");

    upload_object(&Server::start(&cluster, "other-server"), &person.token);
    person.run_git(&["push"]);
    assert_eq!(person.read_remote_ref("main"), git_id);
    assert_eq!(read_file(&agent, "main", "model.bin"), CONTENT);
}

#[test]
#[ignore = "needs curl"]
fn external_tools_an_upload_that_was_opened_before_its_token_was_revoked_has_no_effect() {
    let (cluster, _agent, server, person) = start_repository(2);
    let mut upload = build_object_request(&server, &person.token)
        .args([
            "--verbose",
            "--expect100-timeout",
            "60",
            "--upload-file",
            "-",
        ])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    // The server asks for the body once it has accepted the token.
    let mut lines = BufReader::new(upload.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("100 Continue")));
    cluster
        .run_admin_command(&["token", "revoke", "person"])
        .expect_json();
    let mut body = upload.stdin.take().unwrap();
    body.write_all(CONTENT.as_bytes()).unwrap();
    drop(body);
    assert!(!upload.wait().unwrap().success());
    let token = cluster.read_client_setting("token");
    assert!(!is_downloadable(&server, &token));
}

#[test]
#[ignore = "needs curl"]
fn external_tools_a_landing_with_a_merge_keeps_a_conversion_to_a_pointer() {
    let pointer = format_pointer();
    for is_tracked_earlier in [false, true] {
        let (_cluster, agent, server, person) = start_repository(2);
        person.commit_file("model.bin", CONTENT);
        person.commit_file("raw.bin", "not converted");
        let track_files = || person.commit_file(".gitattributes", "*.bin filter=lfs\n");
        if is_tracked_earlier {
            track_files();
        }
        person.run_git(&["push"]);
        agent.run_json(&["pull"]);
        agent.run_json(&["checkout", "main"]);
        agent.write_file("file", "second\n");
        agent.commit_and_push("Move main");

        upload_object(&server, &person.token);
        person.commit_file("model.bin", &pointer);
        if !is_tracked_earlier {
            track_files();
        }
        person.run_git(&["push"]);
        person.run_git(&["fetch"]);
        assert_eq!(
            person.run_git(&["diff", "--name-only", "HEAD", "origin/main"]),
            "file"
        );
    }
}

#[test]
#[ignore = "needs curl"]
fn external_tools_a_new_mirror_has_the_object_of_an_agents_open_branch() {
    let (cluster, agent, _server, person) = start_repository(2);
    crate::git_directory::start_task(&agent, "task");
    agent.write_file(".gitattributes", "*.bin filter=lfs\n");
    agent.write_file("model.bin", CONTENT);
    agent.commit_and_push("Add a model");
    let other_server = Server::start(&cluster, "other-server");
    assert!(is_downloadable(&other_server, &person.token));
}

#[test]
#[ignore = "needs curl"]
#[should_panic(expected = "known issue: a new mirror lacks the LFS objects of unlisted branches")]
fn external_tools_a_new_mirror_has_the_object_of_an_agents_closed_branch() {
    let (cluster, agent, _server, person) = start_repository(2);
    crate::git_directory::start_task(&agent, "task");
    agent.write_file(".gitattributes", "*.bin filter=lfs\n");
    agent.write_file("model.bin", CONTENT);
    let id = agent.commit_and_push("Add a model");
    agent.run_json(&["close", &id, "--push"]);
    let other_server = Server::start(&cluster, "other-server");
    assert!(
        is_downloadable(&other_server, &person.token),
        "known issue: a new mirror lacks the LFS objects of unlisted branches"
    );
}
