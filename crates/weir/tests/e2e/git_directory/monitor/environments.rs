//! git where the daemon is absent, has lost events, or watches another directory.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use super::{EDITED_STATUS, Fixture, edit_files, run_variants};
use crate::identities::support::Host;
use crate::support::{CommandExt, Signal, report_skip, send_signal, wait_until};

#[test]
fn edits_are_listed_while_the_daemon_is_paused_and_after_it_is_killed() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        // A mounted tree needs the daemon for content that the kernel has not cached.
        fixture.run_uncached_git("status");
        fixture.wait_until_monitored();
        let pid = fixture.agent.get_daemon_pid().unwrap();
        send_signal(pid, Signal::STOP);
        edit_files(&fixture.agent.directory);
        let status = fixture.get_status();
        send_signal(pid, Signal::CONT);
        assert_eq!(status, EDITED_STATUS);
        assert_eq!(fixture.get_status(), EDITED_STATUS);

        fixture.wait_until_monitored();
        fixture.agent.kill_daemon();
        fixture.agent.write_file("top", "2\n");
        assert_eq!(fixture.get_status(), " M a/b/y\n D a/x\n M top\n?? c/new\n");
    });
}

#[test]
fn hook_of_a_large_mounted_tree_waits_for_a_late_reply() {
    run_variants(|variant| {
        // The hook names every path unless the `git` on its `PATH` is recent.
        if !variant.is_mounted || !variant.git_program.is_absolute() {
            return;
        }
        let fixture = Fixture::create(variant);
        fixture.wait_until_monitored();
        let root = &fixture.agent.directory;
        let pid = fixture.agent.get_daemon_pid().unwrap();
        // The daemon has timeouts of its own, so an attempt can fail on a busy machine.
        wait_until("the hook passes on the late reply", || {
            fixture.run_git("update-index --force-write-index");
            let mut index = fs::read(root.join(".git/index")).unwrap();
            let mut fields = index.split(|&byte| byte == 0);
            let Some(token) = fields.find_map(|field| field.strip_prefix(b"\x02weir:")) else {
                return false;
            };
            let token = format!("weir:{}", str::from_utf8(token).unwrap());
            // The hook reads no entry unless the reply has a path.
            index[8..12].copy_from_slice(&10_000_000_u32.to_be_bytes());
            let index_path = fixture.cluster.get_root().join("large-index");
            fs::write(&index_path, index).unwrap();
            let mut command = Command::new(root.join(".git/weir/fsmonitor"));
            command.args(["2", &token]).current_dir(root);
            command
                .env("GIT_INDEX_FILE", index_path)
                .stdout(Stdio::piped());
            command.env("PATH", variant.git_program.parent().unwrap());
            send_signal(pid, Signal::STOP);
            let hook = command.spawn();
            std::thread::sleep(Duration::from_secs(1));
            send_signal(pid, Signal::CONT);
            let output = hook.unwrap().wait_with_output().unwrap();
            output.stdout.starts_with(b"weir:")
        });
    });
}

#[test]
fn edits_are_listed_after_the_event_queue_overflows() {
    run_variants(|variant| {
        if variant.is_mounted {
            return;
        }
        let fixture = Fixture::create(variant);
        fixture.agent.write_file("untouched/old", "");
        fixture.wait_until_monitored();
        let read_limit = |name: &str| {
            let text = fs::read_to_string(format!("/proc/sys/fs/{name}/max_queued_events"));
            text.map_or(16384, |text| text.trim().parse::<usize>().unwrap())
        };
        let pid = fixture.agent.get_daemon_pid().unwrap();
        send_signal(pid, Signal::STOP);
        for index in 0..=read_limit("inotify")
            .max(read_limit("fanotify"))
            .min(100_000)
        {
            let path = fixture.agent.directory.join(format!("a.c/{index}"));
            fs::write(&path, "").unwrap();
            fs::remove_file(&path).unwrap();
        }
        fs::remove_file(fixture.agent.directory.join("untouched/old")).unwrap();
        edit_files(&fixture.agent.directory);
        send_signal(pid, Signal::CONT);
        fixture.run_git("status -uno");
        assert_eq!(fixture.get_status(), EDITED_STATUS);
    });
}

#[test]
fn edits_are_listed_in_a_copy_and_in_a_linked_git_worktree() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        fixture.wait_until_monitored();
        let root = fixture.cluster.get_root();
        fixture.run_git("worktree add --quiet ../linked");
        let mut names = vec!["linked"];
        // A mounted tree does not list `.weir`, which holds its `.git`.
        if !variant.is_mounted {
            let mut command = Command::new("cp");
            command.args(["-a", "agent", "copy"]).current_dir(root);
            command.run();
            names.push("copy");
        }
        for name in names {
            let directory = root.join(name);
            // This link leads to the daemon of the original.
            let _ = fs::remove_dir_all(directory.join(".weir"));
            std::os::unix::fs::symlink("../agent/.weir", directory.join(".weir")).unwrap();
            for _ in 0..2 {
                assert_eq!(fixture.get_status_in(&directory), "", "{name}");
            }
            edit_files(&directory);
            assert_eq!(fixture.get_status_in(&directory), EDITED_STATUS, "{name}");
        }
        assert_eq!(fixture.get_status(), "");
    });
}

#[test]
fn edits_are_listed_in_a_sandbox_that_has_only_the_tree_and_mounts_of_its_own() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        fixture.wait_until_monitored();
        let sandbox_root = tempfile::tempdir().unwrap();
        let run_sandboxed = |script: &str| {
            let setup = r#"mount --rbind agent "$1" && mount -t tmpfs none "$PWD" && cd "$1""#;
            Command::new("unshare")
                .args(["--map-root-user", "--mount", "--net", "sh", "-ec"])
                .arg(format!("{setup} && {script}"))
                .args([&fixture.git_program, sandbox_root.path()])
                .env("GIT_CONFIG_GLOBAL", "/dev/null")
                .current_dir(fixture.cluster.get_root())
                .run()
        };
        let probe = run_sandboxed("true");
        if probe.exit_status != Some(0) {
            return report_skip(&format!("this user cannot mount: {}", probe.stderr));
        }
        let status = r#""$0" status --porcelain 2>&1"#;
        let run_status = |setup| run_sandboxed(&format!("{setup}; {status}")).expect_success();
        assert_eq!(run_status(":"), "");
        wait_until("git in the sandbox trusts the hook", || {
            let script = format!(r#"{status}; "$0" ls-files -f top"#);
            run_sandboxed(&script).expect_success() == "h top\n"
        });
        edit_files(&fixture.agent.directory);
        assert_eq!(run_status(":"), EDITED_STATUS);

        // The daemon sees none of these edits, and git without the mount must see none of the mount's files.
        let script = format!(
            "mount -t tmpfs none c; echo 1 > c/w; {status} > /dev/null; echo 22 > c/w; echo 1 > c/inside"
        );
        let expected = " M a/b/y\n D a/x\n M c/w\n?? c/inside\n";
        assert_eq!(run_status(&script), expected);
        assert_eq!(run_status(":"), EDITED_STATUS);
        let expected = " M a/b/y\n D a/x\n D c/w\n?? c/inside\n";
        assert_eq!(
            run_status("mount -t tmpfs none c; touch c/inside"),
            expected
        );
        assert_eq!(run_status(":"), EDITED_STATUS);
        assert_eq!(fixture.get_status(), EDITED_STATUS);
    });
}

#[test]
fn git_trusts_the_hook_in_the_sandbox_of_a_tree_with_its_own_token_and_owner() {
    let Some(host) = Host::start() else {
        return;
    };
    let sandbox = host.add_sandbox_with("agent", &[], Some(4321));
    wait_until("git trusts the hook", || {
        sandbox.run_script("git status --short 2>&1; git ls-files -f README") == "h README\n"
    });
    let script = "echo two > README; touch src/new; git status --short 2>&1";
    assert_eq!(sandbox.run_script(script), " M README\n?? src/new\n");
}
