//! When git uses the hook, and what that spares it.

use std::fs;
use std::os::unix::fs::MetadataExt;

use super::{Fixture, run_variants};
use crate::support::{CommandExt, wait_until};

/// Waits until `git status` opens `expected_count` directories, or in a plain tree has no untracked cache. It fails if git would examine an unchanged file.
fn wait_for_cached_status(fixture: &Fixture, expected_count: usize) {
    let is_mounted = fixture.agent.directory.join(".weir/mount").exists();
    // The hook may time out on a loaded machine. These commands leave the index as weir wrote it.
    wait_until("git trusts the index and its untracked cache", || {
        let command_line = "--no-optional-locks status";
        let mut command = fixture.build_git_command(&fixture.agent.directory, command_line);
        let trace = command.env("GIT_TRACE2_PERF", "1").run().stderr;
        let is_cached_as_expected = match is_mounted {
            true => trace.contains(&format!("opendir:{expected_count}\n")),
            false => !trace.contains("opendir:"),
        };
        is_cached_as_expected && fixture.is_trusted("a/b/y")
    });
}

#[test]
fn first_status_after_a_checkout_opens_only_directories_with_untracked_names() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        let check_out = |content| {
            let id = fixture.publish_file("a/b/y", content);
            fixture.agent.run_json(&["checkout", &id]);
        };
        check_out("2\n");
        wait_for_cached_status(&fixture, 0);
        fixture.agent.write_file("c/build.o/deep/file", "");
        check_out("3\n");
        wait_for_cached_status(&fixture, 2);
    });
}

#[test]
fn index_of_a_mounted_checkout_is_newer_than_the_second_of_its_files() {
    run_variants(|variant| {
        if !variant.is_mounted {
            return;
        }
        let fixture = Fixture::create(variant);
        let id = fixture.publish_file("top", "2\n");
        fixture.agent.run_json(&["checkout", &id]);
        let read_time = |path| {
            fixture
                .agent
                .directory
                .join(path)
                .metadata()
                .unwrap()
                .mtime()
        };
        assert!(read_time(".git/index") > read_time("top"));
    });
}

#[test]
fn monitor_of_the_user_stays_in_use() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        let get_setting = |name| fixture.try_git(&format!("config {name}")).get_text();
        fixture.run_git("config core.fsmonitor own-hook");
        assert_eq!(get_setting("core.fsmonitor"), "own-hook\n");
        fixture.run_git("config --unset core.fsmonitor");

        // weir's settings would override a global one.
        let global_path = fixture.cluster.get_root().join("global-config");
        fs::write(&global_path, "[core]\nfsmonitor = own-hook\n").unwrap();
        fixture.agent.run_json(&["daemon", "stop"]);
        let mut command = fixture.agent.build_command(&["daemon", "start"]);
        command.env("GIT_CONFIG_GLOBAL", &global_path);
        command.run().expect_success();
        let id = fixture.publish_file("top", "2\n");
        fixture.agent.run_json(&["checkout", &id]);
        assert_eq!(get_setting("core.fsmonitor"), "");
        assert_eq!(get_setting("core.untrackedCache"), "");
        let index = fs::read(fixture.agent.directory.join(".git/index")).unwrap();
        assert!(!index.windows(4).any(|bytes| bytes == b"FSMN"));
    });
}

#[test]
fn git_directory_of_an_earlier_release_and_an_added_tree_get_the_hook() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        for condition in ["gitdir:**/.git", "gitdir:**/.weir/git"] {
            fixture.run_git(&format!("config --remove-section includeIf.{condition}"));
        }
        fs::remove_file(fixture.agent.directory.join(".git/weir/fsmonitor")).unwrap();
        let id = fixture.publish_file("top", "2\n");
        fixture.agent.run_json(&["checkout", &id]);
        wait_for_cached_status(&fixture, 0);

        fixture.agent.run_json(&["worktree", "add", "../added"]);
        let root = fixture.cluster.get_root().join("added");
        let run_git = |line| fixture.build_git_command(&root, line).run().get_text();
        wait_until("git trusts the hook", || {
            run_git("ls-files -f top") == "h top\n"
        });
        assert_eq!(
            run_git("config --get-all core.fsmonitor").lines().count(),
            1
        );
    });
}
