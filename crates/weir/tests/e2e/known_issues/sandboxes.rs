//! Sandboxes that share a leaf.

use std::process::Command;

use crate::identities::support::can_run_sandboxes;
use crate::support::{Agent, Cluster, CommandExt, get_string};

#[test]
#[should_panic(expected = "known issue: the copy lacks git's objects")]
fn a_copy_of_a_sandboxs_tree_that_the_previous_release_added_has_a_whole_git_directory() {
    let has_whole_copy = |previous_binary| {
        let cluster = Cluster::start(2);
        let author = cluster.clone_agent("author", &[]);
        author.write_file("file", "content");
        author.commit_and_push("Start");
        let token = (cluster.run_admin_command(&["token", "create", "agent"])).expect_json();
        let root = cluster.get_root();
        std::fs::write(root.join("token"), get_string(&token, "token")).unwrap();
        let script = "$0 clone cluster/client.toml leaf
            $0 -C leaf worktree add --mount ../tree --token-file ../token";
        let run_script = |script| {
            let mut command = Command::new("sh");
            command.args(["-ec", script]).arg(&previous_binary);
            command.current_dir(root).run()
        };
        run_script(script).expect_success();
        let leaf = Agent::new(root.join("leaf"), "host");
        leaf.run_json(&["daemon", "start"]);
        leaf.run_json(&["-C", "../tree", "status"]);
        run_script("cp -a tree copy").expect_success();
        leaf.run_json(&["worktree", "remove", "--force", "../tree"]);
        run_script("git -C copy fsck").exit_status == Some(0)
    };
    assert!(
        can_run_sandboxes() && std::env::var_os("WEIR_PREVIOUS_BINARY").is_some_and(has_whole_copy),
        "known issue: the copy lacks git's objects"
    );
}
