//! The daemon trusts nothing that a sandbox can write (I17).

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use serde_json::json;
use weir_format::limits::{MAX_COMMAND_FRAME_BYTES, MAX_SANDBOX_CONNECTION_COUNT};

use super::support::{Host, Sandbox};
use crate::git_directory::cache::{check_stash_survives_rebuilds, land_many_files};
use crate::support::socket::SocketClient;
use crate::support::{CommandExt, TEST_TIMEOUT, collect_field, wait_until};

pub(super) fn check_is_working(host: &Host, sandbox: &Sandbox, token_name: &str) {
    let content = rand::random::<u64>().to_string();
    let id = sandbox.commit_file("probe", &content, "--branch probe --push");
    assert_eq!(host.find_pusher(&id), token_name);
}

/// Returns the path, mode, mtime and content of everything at and below `path`.
fn describe_files(path: &Path) -> Vec<String> {
    let metadata = path.symlink_metadata().unwrap();
    let (mode, time) = (metadata.mode(), metadata.modified().unwrap());
    let content = fs::read_to_string(path).ok();
    let mut lines = vec![format!("{path:?} {mode:o} {time:?} {content:?}")];
    for entry in fs::read_dir(path).into_iter().flatten() {
        lines.extend(describe_files(&entry.unwrap().path()));
    }
    lines.sort();
    lines
}

#[test]
fn a_connection_from_before_a_new_mount_uses_that_mount() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let request = json!({ "operation": "status" });
    let mut client = SocketClient::connect(&sandbox.to_agent());
    assert!(client.send_request(&request)["result"].is_object());
    let pid_path = host.list_private_roots()[0].join(".weir/mount/server.pid");
    let pid = fs::read_to_string(pid_path).unwrap();
    let pid = pid.trim().parse().unwrap();
    crate::support::send_signal(pid, crate::support::Signal::KILL);
    crate::support::wait_until("the tree is mounted again", || {
        !crate::support::is_process_running(pid)
            && sandbox.try_json("status").exit_status == Some(0)
    });
    let reply = client.send_request(&request);
    assert!(reply["result"].is_object(), "{reply}");
}

#[test]
fn a_sandbox_sees_no_state_and_cannot_change_its_weir_directory() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let names = sandbox.run_script("ls -A .weir");
    for name in ["worktree", "mount", "leaf", "state", "config.toml"] {
        assert!(!names.lines().any(|line| line == name), "{names}");
    }
    for script in [
        "touch .weir/new",
        "rm .weir/daemon.sock",
        "mv .weir other",
        "mv .git other",
    ] {
        assert_ne!(
            sandbox.build_command(script).run().exit_status,
            Some(0),
            "{script}"
        );
    }
    // A bind mount that is not recursive leaves `.weir` without the kernel's protection of a mount point.
    let script = "mount --bind \"$0\" \"$1\" && umount -R \"$0\" \"$2\" && cd \"$1\" && ! rmdir .weir && ! mv .weir other";
    let mut command = std::process::Command::new("unshare");
    let target = host.cluster.get_root().join("target");
    fs::create_dir(&target).unwrap();
    command.args(["--mount", "sh", "-c", script]);
    command.args([&sandbox.directory, &target, &host.list_private_roots()[0]]);
    command.run().expect_success();

    // The daemon's view has the writable `.weir`, which Landlock does not protect.
    let other = host.add_sandbox("other");
    other.run_script("rm -rf .git/logs; ln -s ../.weir/public .git/logs; echo 1 > file");
    other.try_json("commit -m Change");
    assert!(!other.directory.join(".weir/HEAD").exists());

    let outcome = sandbox.try_json("diff -- ../leaf");
    outcome.expect_error(1, "invalid_path");
    let output = sandbox.run_script("weir --json status; weir status") + &outcome.get_text();
    assert!(
        !output.contains(host.cluster.get_root().to_str().unwrap()),
        "{output}"
    );
    check_is_working(&host, &sandbox, "agent");
}

#[test]
fn requests_for_the_leaf_or_another_tree_are_refused() {
    let Some(host) = Host::start() else { return };
    let [sandbox, other] = ["agent", "other"].map(|name| host.add_sandbox(name));
    for (arguments, name) in [
        ("daemon stop", "stop_daemon"),
        ("daemon run", "daemon run"),
        ("reclone", "reclone"),
        ("scope widen --branch other", "widen_scope"),
        ("worktree list", "list_worktrees"),
        ("worktree add /tmp/new", "add_worktree"),
        ("worktree remove --force .", "remove_worktree"),
        (
            "worktree set-token . --token-file README",
            "set_worktree_token",
        ),
        ("worktree unmount", "worktree"),
        ("git init", "initialize_git"),
        ("git export /tmp/new", "store"),
        ("verify", "verify"),
    ] {
        let error = sandbox.try_json(arguments).expect_error(1, "forbidden");
        let message = error["message"].as_str().unwrap();
        assert!(
            message.contains(&format!("`{name}` is not allowed")),
            "{message}"
        );
    }
    let mut client = SocketClient::connect(&sandbox.to_agent());
    let private_roots = host.list_private_roots();
    for tree in [
        &other.directory,
        &host.leaf.directory,
        &sandbox.directory.join("src"),
    ] {
        let reply = client.send_request(&json!({ "operation": "status", "tree": tree }));
        assert_eq!(reply["error"]["code"], "forbidden", "{reply}");
    }
    for directory in ["../other", "/etc"] {
        let reply = client.send_request(&json!({ "operation": "status", "directory": directory }));
        assert_eq!(reply["error"]["code"], "invalid_path", "{reply}");
    }
    let parameters = json!({ "record": "worktree/journal" });
    let reply = client
        .send_request(&json!({ "operation": "acknowledge_outcome", "parameters": parameters }));
    assert_eq!(reply["error"]["code"], "usage", "{reply}");
    assert!(client.send_request(&json!({ "operation": "status" }))["result"].is_object());

    // The leaf's own socket does not open such a tree either, since its threads are not confined.
    let mut host_client = SocketClient::connect(&host.leaf);
    for tree in private_roots.iter().chain([&sandbox.directory]) {
        let reply = host_client.send_request(&json!({ "operation": "status", "tree": tree }));
        assert!(reply["error"].is_object(), "{reply}");
    }

    // The next tree gets the removed one's number, but not its connections.
    host.remove_sandbox(&sandbox, &[]).expect_success();
    let next = host.add_sandbox("next");
    let reply = client.send_request(&json!({ "operation": "push" }));
    assert_eq!(reply["error"]["code"], "not_a_repository", "{reply}");
    check_is_working(&host, &next, "next");
}

#[test]
fn only_the_owner_connects_and_masked_or_read_only_paths_stay_so() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox_with("agent", &[], Some(4321));
    let stranger = Sandbox {
        uid: Some(4322),
        ..sandbox.clone()
    };
    stranger.try_json("status").expect_error(1, "forbidden");

    sandbox.run_script("echo secret > src/main.c");
    let masked = Sandbox {
        mounts: vec!["--tmpfs", "/workspace/src"],
        ..sandbox.clone()
    };
    for arguments in ["diff", "commit -m Masked"] {
        let output = masked.try_json(arguments).get_text();
        assert!(
            !output.contains("secret") && !output.contains("\"id\""),
            "{output}"
        );
    }
    let read_only = Sandbox {
        mounts: vec!["--remount-ro", "/workspace"],
        ..sandbox.clone()
    };
    assert_eq!(
        collect_field(&read_only.run_json("status")["changes"], "path"),
        ["src/main.c"]
    );
    read_only
        .try_json("restore src")
        .expect_error(1, "forbidden");
}

#[test]
fn a_sandbox_reads_the_shared_git_packs_and_cannot_change_them() {
    let Some(host) = Host::start() else { return };
    for (name, owner) in [("first", None), ("second", Some(4321))] {
        let sandbox = host.add_sandbox_with(name, &[], owner);
        let list_inodes = |directory: &Path| {
            let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
            BTreeSet::from_iter(entries.map(|entry| entry.metadata().unwrap().ino()))
        };
        let shared_inodes = list_inodes(&host.leaf.directory.join(".weir/git-packs"));
        assert_eq!(shared_inodes.len(), 3);
        let [linked_inodes, own_inodes] = [".weir/git-packs/pack", ".git/objects/pack"]
            .map(|path| list_inodes(&sandbox.directory.join(path)));
        assert_eq!(linked_inodes, shared_inodes);
        assert!(own_inodes.is_disjoint(&shared_inodes));
        let script = "for path in .weir/git-packs/pack/* .git/weir-objects/pack/*; do
              for command in 'chmod u+w' 'truncate -s 0' touch rm 'ln -t .git'; do
                if $command $path 2> /dev/null; then echo $command $path; fi
              done
            done
            echo two > README; git -c user.name=a -c user.email=a@example.com stash -q; git gc -q; git fsck --strict
            git show HEAD:README; git stash pop -q; weir commit -m Two > /dev/null; git show HEAD:README";
        assert_eq!(sandbox.run_script(script), "one\ntwo\n");
    }
}

#[test]
fn copies_and_clones_of_a_sandboxs_tree_stay_whole_after_its_removal() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let run_script = |script| {
        let mut command = std::process::Command::new("sh");
        command.args(["-ec", script]);
        let command = command.current_dir(sandbox.directory.parent().unwrap());
        crate::support::CommandExt::run(command.env("TREE", &sandbox.directory)).expect_success()
    };
    run_script("cp -a $TREE copy; git clone -q $TREE clone; git -C $TREE gc -q");
    sandbox.run_json("status");
    run_script("git clone -q $TREE later-clone");
    let path = sandbox.directory.to_str().unwrap();
    host.leaf.run_json(&["worktree", "remove", path]);
    let script = "for name in copy clone later-clone; do git -C $name fsck --no-dangling; git -C $name show HEAD:README; done";
    assert_eq!(run_script(script), "one\none\none\n");
}

#[test]
fn no_ref_of_a_sandbox_reaches_its_shallow_commit() {
    let Some(host) = Host::start() else { return };
    let script = "git init -q --bare .git/remote; git push -q --mirror .git/remote
        git clone -q --mirror . .git/mirror; git -C .git/mirror rev-parse --is-shallow-repository
        git rev-list --all | grep -c -f .git/shallow || true";
    assert_eq!(host.add_sandbox("agent").run_script(script), "false\n0\n");
}

#[test]
fn any_command_makes_an_absent_or_empty_shallow_file_outlast_git_gc() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    for command in ["rm", "truncate --size=0"] {
        let script = format!(
            "id=$(cat .git/shallow); rm -f .git/WEIR_SHALLOW .git/logs/WEIR_SHALLOW; git gc -q --prune=now
            if git cat-file -e $id 2> /dev/null; then echo 'the commit remains'; fi
            touch .git/shallow; {command} .git/shallow
            weir status > /dev/null; git gc -q --prune=now; git fsck --strict --no-dangling; wc -l < .git/shallow"
        );
        assert_eq!(sandbox.run_script(&script), "1\n");
    }
}

#[test]
fn clone_directly_after_git_gc_borrows_no_objects() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let script = "git reflog expire --expire=now --all; git gc -q --prune=now; git fsck --strict
        git clone -q . .git/clone; cd .git/clone; test ! -e .git/objects/info/alternates
        git rev-parse --is-shallow-repository; git fsck --strict; git show HEAD:README
        cd ../..; rm -rf .git/clone; git init -q --bare .git/remote; git push -q .git/remote HEAD:refs/heads/task
        rm -rf .git/remote";
    for content in ["one", "two"] {
        assert_eq!(sandbox.run_script(script), format!("false\n{content}\n"));
        sandbox.run_script(&format!(
            "echo two > README; touch {content}; weir commit -m Next"
        ));
    }
}

#[test]
fn a_sandboxs_stash_survives_rebuilds_of_the_shared_git_packs() {
    let Some(host) = Host::start() else { return };
    host.remote.write_file("library.txt", "old");
    host.remote.commit_and_push("Library");
    land_many_files(&host.remote, 0);
    host.leaf.run_json(&["pull"]);
    let tree = host.add_sandbox("agent").to_agent();
    tree.run_json(&["checkout", "main"]);
    check_stash_survives_rebuilds(&host.remote, &host.leaf, &[tree]);
}

#[test]
fn no_link_or_path_in_the_tree_or_its_git_directory_leads_the_daemon_outside() {
    let Some(host) = Host::start() else { return };
    let other = host.add_sandbox("other");
    host.remote.write_file("src/main.c", "int changed;\n");
    let remote_id = host.remote.commit_and_push("Change");
    // It looks like a repository, so that a daemon which gets there finds something to read and to replace.
    let outside = host.cluster.get_root().join("outside");
    let mut command = std::process::Command::new("cp");
    (command
        .arg("-rL")
        .args([&other.directory.join(".git"), &outside])
        .run())
    .expect_success();
    fs::write(outside.join("secret"), "[confidential\nconfidential*\n").unwrap();
    fs::write(outside.join("info/exclude"), "confidential*\n").unwrap();
    fs::write(
        outside.join("settings"),
        format!("[core]\nexcludesFile = {}/secret\n", outside.display()),
    )
    .unwrap();
    fs::write(outside.join("main.c"), "confidential\n").unwrap();
    fs::set_permissions(&outside, fs::Permissions::from_mode(0o700)).unwrap();
    let expected_files = describe_files(&outside);

    let names = [
        "objects",
        "objects/pack",
        "refs",
        "refs/heads",
        "logs",
        "weir",
        "info",
        "index",
        "HEAD",
        "config",
    ];
    let scripts =
        names.map(|name| format!("rm -rf .git/{name}; ln -s $OUTSIDE/{name} .git/{name}"));
    let other_scripts = [
        "rm -r src; ln -s $OUTSIDE src",
        "rm README; ln -s $OUTSIDE/secret README; ln -s $OUTSIDE/secret .gitignore; ln -s $OUTSIDE/secret .gitmodules",
        "echo $OUTSIDE > .git/commondir",
        "echo $OUTSIDE/objects > .git/objects/info/alternates",
        "git config include.path $OUTSIDE/settings",
        "git config core.excludesFile $OUTSIDE/secret",
        "git config core.worktree $OUTSIDE",
        "echo \"ref: refs/heads/../../../../../../../../../../../..$OUTSIDE/secret\" > .git/HEAD",
        "echo \"gitdir: $OUTSIDE\" > src/.git; touch src/confidential",
        "for key in core.fsmonitor filter.x.clean core.pager; do git config $key \"touch $OUTSIDE/new\"; done
         git config filter.x.required true; echo '* filter=x' > .git/info/attributes",
    ];
    for (index, script) in scripts
        .iter()
        .map(String::as_str)
        .chain(other_scripts)
        .enumerate()
    {
        let sandbox = host.add_sandbox(&format!("agent-{index}"));
        sandbox.run_script(&format!(
            "weir checkout {remote_id}~1 --new-branch task-{index}; OUTSIDE={}; touch confidential; mkdir -p .git/objects/info; {script}",
            outside.display()
        ));
        // A client that sends no settings makes the daemon read git's itself.
        let mut client = SocketClient::connect(&sandbox.to_agent());
        for (operation, parameters) in [
            ("status", json!({})),
            ("diff", json!({})),
            ("commit", json!({ "message": "Change" })),
            ("checkout", json!({ "revision": remote_id, "force": true })),
        ] {
            let reply =
                client.send_request(&json!({ "operation": operation, "parameters": parameters }));
            assert!(
                !["usage", "internal"]
                    .iter()
                    .any(|code| reply["error"]["code"] == *code),
                "{script}: {reply}"
            );
            if let Some(changes) = reply["result"]
                .get("changes")
                .filter(|_| operation == "status")
            {
                let paths = collect_field(changes, "path");
                assert!(
                    paths.iter().any(|path| path == "confidential"),
                    "{script}: {reply}"
                );
            }
            let text = reply.to_string() + &String::from_utf8_lossy(&client.output);
            assert!(
                !text.contains("+confidential") && !text.contains("[confidential"),
                "{script}: {text}"
            );
        }
        host.leaf.run_json(&["worktree", "list"]);
        host.remove_sandbox(&sandbox, &[]);
        host.remove_sandbox(&sandbox, &["--force"]);
        assert!(!sandbox.directory.exists(), "{script}");
        assert_eq!(describe_files(&outside), expected_files, "{script}");
    }
    check_is_working(&host, &other, "other");
}

#[test]
fn floods_malformed_requests_and_deep_directories_affect_only_their_tree() {
    let Some(host) = Host::start() else { return };
    let [sandbox, other] = ["agent", "other"].map(|name| host.add_sandbox(name));
    let daemon_pid = host.leaf.get_daemon_pid();
    let mut client = SocketClient::connect(&sandbox.to_agent());
    for line in [
        &b"\xff\x00\n"[..],
        b"{}\n",
        b"{\"operation\":\"status\",\"identity\":0}\n",
    ] {
        client.send_bytes(line);
        assert_eq!(client.read_reply()["error"]["code"], "usage");
    }
    client.send_bytes(&vec![b' '; MAX_COMMAND_FRAME_BYTES]);
    assert_eq!(client.read_reply()["error"]["code"], "limit_exceeded");
    drop(client);

    let connect = |_| UnixStream::connect(sandbox.directory.join(".weir/daemon.sock")).unwrap();
    let streams = Vec::from_iter((0..4 * MAX_SANDBOX_CONNECTION_COUNT).map(connect));
    for stream in &streams[MAX_SANDBOX_CONNECTION_COUNT + 1..] {
        let line = BufReader::new(stream).lines().next().unwrap().unwrap();
        assert!(line.contains("connections to the daemon"), "{line}");
    }
    sandbox.try_json("status").expect_error(4, "unavailable");
    check_is_working(&host, &other, "other");
    drop(streams);
    wait_until("the tree has a free connection", || {
        sandbox.try_json("status").exit_status == Some(0)
    });

    sandbox.run_script("cd .git; for level in $(seq 20); do mkdir -p $(seq -s / 200); cd -P $(seq -s / 200) || break; done 2>/dev/null");
    host.remove_sandbox(&sandbox, &["--force"]).expect_success();
    check_is_working(&host, &other, "other");
    assert_eq!(host.leaf.get_daemon_pid(), daemon_pid);
}

#[test]
fn a_tree_with_a_blocked_command_stops_no_other_tree_and_can_be_removed() {
    let Some(host) = Host::start() else { return };
    let [sandbox, other] = ["agent", "other"].map(|name| host.add_sandbox(name));
    sandbox.run_script("seq 1000000 > large; weir commit -m Large --branch large --push");
    // The daemon blocks in a write, since nothing reads the rest of the output.
    let mut command = sandbox.build_command("weir cat HEAD large");
    let mut child = command
        .stdout(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    std::io::Read::read_exact(child.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    check_is_working(&host, &other, "other");
    host.leaf.run_json(&["worktree", "list"]);
    host.remove_sandbox(&sandbox, &["--force"]).expect_success();
    assert_eq!(child.try_wait().unwrap(), None);
    child.kill().unwrap();
    child.wait().unwrap();
}

#[test]
fn a_tree_with_fifos_stops_no_other_tree_and_can_be_removed() {
    let Some(host) = Host::start() else { return };
    let [sandbox, other] = ["agent", "other"].map(|name| host.add_sandbox(name));
    // The maintenance of the packs, which follows a commit, opens these.
    sandbox.run_script(
        "echo 1 > file; weir commit -m Change
        for path in .git/objects/pack/*; do rm -f $path; mkfifo $path; done",
    );
    check_is_working(&host, &other, "other");
    // The request to git's hook never ends.
    let mut stream = UnixStream::connect(other.directory.join(".weir/fsmonitor.sock")).unwrap();
    let writer = std::thread::spawn(move || {
        let deadline = Instant::now() + TEST_TIMEOUT;
        while stream.write_all(b" ").is_ok() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(50));
        }
    });
    host.leaf.run_json(&["daemon", "stop"]);
    writer.join().unwrap();
    host.leaf.run_json(&["daemon", "start"]);
    host.remove_sandbox(&sandbox, &["--force"]).expect_success();

    let sandbox = host.add_sandbox("second");
    sandbox.run_script("echo 2 > file; rm .git/HEAD; mkfifo .git/HEAD");
    let mut client = SocketClient::connect(&sandbox.to_agent());
    let request = json!({ "operation": "commit", "parameters": { "message": "Change" } });
    let reply = client.send_request(&request).to_string();
    assert!(reply.contains("HEAD is not a regular file"), "{reply}");
    check_is_working(&host, &other, "other");
    host.leaf.run_json(&["worktree", "list"]);
    host.remove_sandbox(&sandbox, &["--force"]).expect_success();
    host.leaf.run_json(&["daemon", "stop"]);
    host.leaf.run_json(&["daemon", "start"]);
    check_is_working(&host, &other, "other");
}
