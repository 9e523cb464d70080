//! No file in a sandbox's `.git` blocks, exhausts or crashes the daemon (I17).

use std::fs;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::json;

use super::boundary::check_is_working;
use super::support::{Host, Sandbox};
use crate::support::socket::SocketClient;

/// A daemon without its guards then ends, and does not exhaust the machine.
const DAEMON_DATA_LIMIT_BYTES: u64 = 4 << 30;
const BUDGET_MESSAGE: &str = "needs over 1024 MiB";
const FIFO_MESSAGE: &str = "is not a regular file";
/// `commit_tree TREE` makes `HEAD` a new commit of that tree, without the index.
const SHELL_FUNCTIONS: &str = r#"git config user.name a; git config user.email a@example.com
    commit_tree() { git update-ref HEAD $(git commit-tree -p HEAD -m Change $1); }
    locate_object() { echo .git/objects/$(git rev-parse $1 | sed 's|..|&/|'); }
    "#;

/// Calls `prepare` for a new tree, and checks that its commit fails with `expected_message`, or else succeeds, and that
/// the leaf is unaffected.
fn check_guard(expected_message: Option<&str>, prepare: impl FnOnce(&Sandbox)) {
    let Some(host) = Host::start() else { return };
    let [sandbox, other] = ["agent", "other"].map(|name| host.add_sandbox(name));
    let daemon_pid = host.leaf.get_daemon_pid().unwrap();
    let limit = Rlimit {
        current: Some(DAEMON_DATA_LIMIT_BYTES),
        maximum: None,
    };
    prlimit(Pid::from_raw(daemon_pid as i32), Resource::Data, limit).unwrap();
    sandbox.run_script("weir checkout main --new-branch task; echo 1 > file");
    prepare(&sandbox);
    // A client that sends no settings makes the daemon read git's itself.
    let request = json!({ "operation": "commit", "parameters": { "message": "Change" } });
    let reply = SocketClient::connect(&sandbox.to_agent()).send_request(&request);
    match expected_message {
        Some(text) => assert!(reply["error"].to_string().contains(text), "{reply}"),
        None => assert!(reply["result"].is_object(), "{reply}"),
    }
    host.leaf.run_json(&["reclone"]);
    check_is_working(&host, &other, "other");
    host.remove_sandbox(&sandbox, &["--force"]).expect_success();
    assert_eq!(host.leaf.get_daemon_pid(), Some(daemon_pid));
}

fn check_script(expected_message: &str, script: &str) {
    check_guard(Some(expected_message), |sandbox| {
        sandbox.run_script(&[SHELL_FUNCTIONS, script].concat());
    });
}

fn write_loose_object(sandbox: &Sandbox, id: &str, object: &[u8]) {
    let directory = sandbox.directory.join(".git/objects").join(&id[..2]);
    fs::create_dir_all(&directory).unwrap();
    // A zlib stream with one stored block.
    let length = object.len() as u16;
    let sums = object.iter().fold((1, 0), |(low, high), &byte| {
        let low = (low + u32::from(byte)) % 65521;
        (low, (high + low) % 65521)
    });
    let header = [
        &b"\x78\x01\x01"[..],
        &length.to_le_bytes(),
        &(!length).to_le_bytes(),
    ]
    .concat();
    let stream = [&header, object, &(sums.1 << 16 | sums.0).to_be_bytes()].concat();
    fs::write(directory.join(&id[2..]), stream).unwrap();
}

#[test]
fn a_fifo_in_place_of_a_ref_is_refused() {
    check_script(
        FIFO_MESSAGE,
        "mkdir -p .git/refs/heads; mkfifo .git/refs/heads/task",
    );
}

#[test]
fn a_fifo_in_place_of_an_object_is_refused() {
    let script = "commit_tree HEAD^{tree}; path=$(locate_object HEAD); rm -f $path; mkfifo $path";
    check_script(FIFO_MESSAGE, script);
}

#[test]
fn a_fifo_in_place_of_a_shared_index_is_refused() {
    let script = "git add file; git -c core.fsmonitor=false update-index --split-index
        for path in .git/sharedindex.*; do rm $path; mkfifo $path; done";
    check_script(FIFO_MESSAGE, script);
}

#[test]
fn a_sparse_file_is_refused() {
    check_script(BUDGET_MESSAGE, "truncate -s 3G .git/packed-refs");
}

#[test]
fn an_object_with_a_huge_length_is_refused() {
    check_guard(Some(BUDGET_MESSAGE), |sandbox| {
        let id = "11".repeat(20);
        write_loose_object(sandbox, &id, b"commit 3000000000\0tree and further text");
        sandbox.run_script(&format!("echo {id} > .git/HEAD"));
    });
}

#[test]
fn a_tree_that_names_one_subtree_many_times_is_refused() {
    // It has 10^12 files.
    let script = r#"entry="100644 blob $(git rev-parse HEAD:README)"
        for level in $(seq 12); do
          tree=$(for name in $(seq 10); do printf "$entry\t%0250d\n" $name; done | git mktree); entry="40000 tree $tree"
        done
        echo $tree"#;
    check_guard(Some(BUDGET_MESSAGE), |sandbox| {
        write_sparse_index(sandbox, sandbox.run_script(script).trim());
    });
}

#[test]
fn a_tree_that_contains_itself_is_refused() {
    check_guard(Some("has a path of over"), |sandbox| {
        let id = "11".repeat(20);
        write_loose_object(
            sandbox,
            &id,
            &[&b"tree 28\x0040000 a\0"[..], &[0x11; 20]].concat(),
        );
        write_sparse_index(sandbox, &id);
    });
}

/// Returns the fields of an index entry before its flags.
fn encode_entry_start(mode: u32, id: &str) -> Vec<u8> {
    let id = (0..20).map(|index| u8::from_str_radix(&id[2 * index..][..2], 16).unwrap());
    [
        &[0; 24][..],
        &mode.to_be_bytes(),
        &[0; 12],
        &Vec::from_iter(id),
    ]
    .concat()
}

fn write_index(sandbox: &Sandbox, version: u8, entry_count: u32, body: &[u8]) {
    let header = [&b"DIRC\0\0\0"[..], &[version], &entry_count.to_be_bytes()].concat();
    let content = [&header, body, &[0; 20]].concat();
    fs::write(sandbox.directory.join(".git/index"), content).unwrap();
}

/// Writes an index whose one entry is the directory `tree_id`.
fn write_sparse_index(sandbox: &Sandbox, tree_id: &str) {
    let rest = b"\x40\x02\x40\0d/\0\0\0\0\0\0sdir\0\0\0\0";
    write_index(
        sandbox,
        3,
        1,
        &[&encode_entry_start(0o40000, tree_id), &rest[..]].concat(),
    );
}

#[test]
fn an_index_whose_paths_expand_quadratically_is_refused() {
    check_guard(Some(BUDGET_MESSAGE), |sandbox| {
        // Each of the 20,000 paths extends the previous one by 50 bytes, which makes 10 GB.
        let start = encode_entry_start(0o100644, &"11".repeat(20));
        let entry = [&start[..], b"\x0f\xff\0", &[b'a'; 50], b"\0"].concat();
        write_index(sandbox, 4, 20_000, &entry.repeat(20_000));
    });
}

#[test]
fn an_index_with_deeply_nested_cached_trees_overflows_no_stack() {
    check_guard(None, |sandbox| {
        let data = [&b"a\0-1 1\n".repeat(200_000)[..], b"a\0-1 0\n"].concat();
        let extension = [b"TREE", &(data.len() as u32).to_be_bytes()[..], &data].concat();
        write_index(sandbox, 4, 0, &extension);
    });
}

#[test]
fn a_configuration_that_includes_itself_many_times_is_refused() {
    let script = r"{ printf '#%09999d\n[include]\n' 0; yes 'path = loop' | head -20; } > .git/loop
        echo '[include] path = loop' >> .git/config";
    check_script(BUDGET_MESSAGE, script);
}
