//! Sequences in which git would keep an outdated cache, if weir took the obvious shortcut.

use std::fs;
use std::time::{Duration, SystemTime};

use super::{Fixture, Variant, run_variants};
use crate::support::{CommandExt, can_mount_trees, wait_until};

fn sleep_until_next_second() {
    let fraction = SystemTime::UNIX_EPOCH.elapsed().unwrap().subsec_nanos();
    std::thread::sleep(Duration::from_millis(1020) - Duration::from_nanos(fraction.into()));
}

/// After the reply `/`, git saves its untracked cache unchecked beside the new token.
#[test]
fn new_file_is_listed_if_a_command_that_lists_none_follows_a_restart() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        fixture.run_git("config core.untrackedCache true");
        for command_line in ["add top", "status -uno"] {
            fixture.wait_until_monitored();
            fixture.agent.kill_daemon();
            fixture.agent.write_file("a/b/new", "1\n");
            fixture.agent.write_file("top", command_line);
            fixture.start_daemon();
            fixture.run_git(command_line);
            assert!(fixture.get_status().ends_with("?? a/b/new\n"));
            fs::remove_file(fixture.agent.directory.join("a/b/new")).unwrap();
        }
    });
}

/// git compares the times of a directory in whole seconds, and a later write of the index hides that they were racy.
#[test]
fn new_file_in_the_second_of_a_status_is_listed_without_a_daemon() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        fixture.run_git("worktree add --quiet ../linked");
        let linked_root = fixture.cluster.get_root().join("linked");
        fixture.wait_until_monitored();
        fixture.agent.kill_daemon();
        for root in [&fixture.agent.directory, &linked_root] {
            sleep_until_next_second();
            fs::write(root.join("c/first.o"), "").unwrap();
            assert_eq!(fixture.get_status_in(root), "");
            fs::write(root.join("c/new"), "").unwrap();
            sleep_until_next_second();
            fs::write(root.join("top"), "22\n").unwrap();
            let mut command = fixture.build_git_command(root, "add top");
            command.run().expect_success();
            assert_eq!(fixture.get_status_in(root), "M  top\n?? c/new\n");
        }
    });
}

/// The same, where no command has the hook's reply. Agent harnesses pass the first setting, and the hook cannot read the
/// index with the others.
#[test]
fn new_file_in_the_second_of_a_status_is_listed_without_the_hook() {
    run_variants(|variant| {
        for (setup, options) in [
            ("status", "-c core.fsmonitor=false "),
            ("update-index --index-version 4", ""),
            ("update-index --split-index", ""),
        ] {
            let fixture = Fixture::create(variant);
            fixture.run_git(setup);
            let run_git = |command_line| fixture.run_git(&format!("{options}{command_line}"));
            sleep_until_next_second();
            fixture.agent.write_file("c/first", "");
            assert_eq!(run_git("status --porcelain"), "?? c/first\n");
            // The number of entries stays.
            let directory = fixture.agent.directory.join("c");
            fs::rename(directory.join("first"), directory.join("other")).unwrap();
            sleep_until_next_second();
            fixture.agent.write_file("top", "22\n");
            run_git("add top");
            assert_eq!(
                run_git("status --porcelain"),
                "M  top\n?? c/other\n",
                "{setup}"
            );
        }
    });
}

/// The edit leaves the stat data as git compares it, and the next index is too new for git to distrust that.
#[test]
fn edit_of_the_same_size_in_the_second_of_a_checkout_is_listed_after_the_next_checkout() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        let first_id = fixture.publish_file("c/w", "2\n");
        let second_id = fixture.publish_file("top", "22\n");
        fixture.agent.run_json(&["wait", &second_id]);
        sleep_until_next_second();
        fixture.agent.run_json(&["checkout", &first_id]);
        fixture.agent.write_file("c/w", "3\n");
        sleep_until_next_second();
        fixture.agent.run_json(&["checkout", &second_id]);
        assert_eq!(fixture.get_status(), " M c/w\n");
        fixture.agent.kill_daemon();
        assert_eq!(fixture.get_status(), " M c/w\n");
    });
}

/// A mounted tree's index is dated ahead, so that only the ctime reveals this edit.
#[test]
fn edit_of_the_same_size_in_the_second_of_a_checkout_is_listed_whether_git_compares_ctimes() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        for (content, trusts_ctime) in [("2\n", true), ("3\n", false)] {
            fixture.run_git(&format!("config core.trustCtime {trusts_ctime}"));
            let id = fixture.publish_file("c/w", content);
            fixture.agent.run_json(&["wait", &id]);
            sleep_until_next_second();
            fixture.agent.run_json(&["checkout", &id, "--force"]);
            fixture.agent.write_file("c/w", "x\n");
            assert_eq!(fixture.get_status(), " M c/w\n");
        }
    });
}

#[test]
fn restored_file_of_the_same_size_in_the_second_of_a_checkout_is_listed() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        let ids = ["2\n", "3\n"].map(|content| fixture.publish_file("c/new", content));
        fixture.agent.run_json(&["wait", &ids[1]]);
        sleep_until_next_second();
        fixture.agent.run_json(&["checkout", &ids[0]]);
        fixture
            .agent
            .run_json(&["restore", "--from", &ids[1], "c/new"]);
        assert_eq!(fixture.get_status(), " M c/new\n");
    });
}

/// git writes the index that it has read back, unless the checksum of the file has changed.
#[test]
fn status_that_spans_a_checkout_does_not_put_the_old_index_back() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        fixture
            .agent
            .run_json(&["checkout", &fixture.publish_file("top", "2\n")]);
        let id = fixture.publish_file("c/w", "22\n");
        // git runs this hook between its read and its write of the index, and its failure makes git write.
        let weir_program = env!("CARGO_BIN_EXE_weir");
        let hook = format!("'{weir_program}' checkout {id} > /dev/null; false");
        let mut command = fixture.build_git_command(&fixture.agent.directory, "status");
        command.envs([
            ("GIT_CONFIG_COUNT", "2"),
            ("GIT_CONFIG_KEY_1", "fsmonitor.allowRemote"),
            ("GIT_CONFIG_VALUE_1", "true"),
            ("GIT_CONFIG_KEY_0", "core.fsmonitor"),
            ("GIT_CONFIG_VALUE_0", &hook),
        ]);
        let outcome = command.run();
        outcome.expect_success();
        assert_eq!(fixture.agent.read_file("c/w"), "22\n", "{}", outcome.stderr);
        assert_eq!(fixture.get_status(), "");
    });
}

/// git does not read the `.gitignore` of a cached directory that has no id for one.
#[test]
fn rules_of_a_cached_directory_apply_below_it() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        // With this, git invalidates only the listing of a changed entry's own directory.
        fixture.run_git("config status.showUntrackedFiles all");
        fixture.get_status();
        fixture.publish_file("a/b/tracked.tmp", "");
        let id = fixture.publish_file("a/.gitignore", "*.tmp\n");
        fixture.agent.run_json(&["checkout", &id]);
        fixture.run_git("rm --cached a/b/tracked.tmp");
        assert_eq!(fixture.get_status(), "D  a/b/tracked.tmp\n");
        fixture.agent.write_file("a/b/ignored.o", "");
        assert_eq!(fixture.get_status(), "D  a/b/tracked.tmp\n");
    });
}

#[test]
fn edits_that_only_weir_ignores_are_listed() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        fixture.author.write_file(".gitignore", "*.o\nbuild/\n");
        let id = fixture.publish_file(".weirignore", "local/\n");
        fixture.agent.write_file("local/deep/first", "1\n");
        fixture.agent.run_json(&["checkout", &id]);
        fixture.agent.write_file("build/deep/forced", "1\n");
        fixture.run_git("add --force build/deep/forced local/deep/first");
        sleep_until_next_second();
        fixture.wait_until_monitored();
        fixture.agent.write_file("build/deep/forced", "2\n");
        fixture.agent.write_file("local/deep/second", "");
        let expected = "AM build/deep/forced\nA  local/deep/first\n?? local/deep/second\n";
        assert_eq!(fixture.get_status(), expected);
    });
}

#[test]
fn edit_through_a_hard_link_outside_the_tree_is_listed() {
    run_variants(|variant| {
        if variant.is_mounted {
            return;
        }
        let fixture = Fixture::create(variant);
        let link_path = fixture.cluster.get_root().join("link");
        fs::hard_link(fixture.agent.directory.join("c/w"), &link_path).unwrap();
        sleep_until_next_second();
        fixture.wait_until_monitored();
        fs::write(&link_path, "2\n").unwrap();
        assert_eq!(fixture.get_status(), " M c/w\n");
    });
}

#[test]
fn new_file_under_a_mount_in_a_mounted_tree_is_listed_without_the_hook() {
    if !can_mount_trees() {
        return;
    }
    let fixture = Fixture::create(&Variant {
        git_program: "git".into(),
        is_mounted: true,
    });
    fs::create_dir(fixture.cluster.get_root().join("volume")).unwrap();
    // On a loaded machine, the two changes of the directory may fall into different seconds.
    for attempt in 0..20 {
        let script = format!(
            r#"mount --bind ../volume c
            git() {{ command git -c core.fsmonitor=false "$@"; }}
            touch c/first; git status > /dev/null; mv c/first c/new-{attempt}
            sleep 1.1; echo {attempt} >> top; git add top; git status --porcelain"#
        );
        sleep_until_next_second();
        let status = std::process::Command::new("unshare")
            .args(["--mount", "sh", "-ec", &script])
            .env("GIT_CONFIG_GLOBAL", "/dev/null")
            .current_dir(&fixture.agent.directory)
            .run()
            .expect_success();
        assert!(status.contains(&format!("c/new-{attempt}\n")), "{status}");
    }
}

/// dulwich 1.2 rewrites an index in this way.
#[test]
fn entry_that_a_library_has_renamed_beside_the_old_caches_is_listed() {
    let find = |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).position(|at| at == part);
    run_variants(|variant| {
        for command_line in ["status -s", "-c core.fsmonitor=false status -s"] {
            let fixture = Fixture::create(variant);
            let index_path = fixture.agent.directory.join(".git/index");
            // git must not take its listings as racy.
            sleep_until_next_second();
            for (old_name, new_name) in [(b"a/b/y", b"a/b/z"), (b"a/b/z", b"a/b/y")] {
                fixture.run_git(command_line);
                let mut index = fs::read(&index_path).unwrap();
                let start = find(&index, old_name).unwrap();
                index[start..][..new_name.len()].copy_from_slice(new_name);
                if let Some(start) = find(&index, b"TREE") {
                    let length = u32::from_be_bytes(*index[start + 4..].first_chunk().unwrap());
                    index.drain(start..start + 8 + length as usize);
                }
                fs::write(&index_path, index).unwrap();
                let expected = fixture.run_uncached_git("status -s");
                assert_eq!(fixture.run_git(command_line), expected, "{command_line}");
            }
        }
    });
}

#[test]
fn git_trusts_the_hook_beside_a_staged_file_and_after_its_own_writes() {
    run_variants(|variant| {
        let fixture = Fixture::create(variant);
        fixture.agent.write_file("c/new.o", "1\n");
        fixture.run_git("add --force c/new.o");
        let id = fixture.publish_file("top", "2\n");
        fixture.agent.run_json(&["checkout", &id]);
        assert_eq!(fixture.get_status(), "A  c/new.o\n");
        for command_line in ["status", "stash", "stash pop", "reset", "reset --hard"] {
            fixture.run_git(command_line);
            fixture.wait_until_monitored();
        }
    });
}

#[test]
fn git_before_2_43_examines_every_file() {
    let fixture = Fixture::create(&Variant {
        git_program: "git".into(),
        is_mounted: false,
    });
    let program_directory = fixture.cluster.get_root();
    let count_trusted_entries = |version: &str| {
        let mut command = std::process::Command::new("sh");
        command.args([
            "-ec",
            r#"printf '#!/bin/sh\necho git version %s\n' $0 > git; chmod +x git"#,
            version,
        ]);
        command
            .current_dir(program_directory)
            .run()
            .expect_success();
        // After `--exec-path`, the hook does not recognize the subcommand.
        let listing = fixture.run_git(&format!(
            "--exec-path={} ls-files -f",
            program_directory.display()
        ));
        listing.lines().filter(|line| line.starts_with('h')).count()
    };
    wait_until("git trusts an entry", || {
        fixture.get_status();
        count_trusted_entries("2.43.0") > 0
    });
    assert_eq!(count_trusted_entries("2.39.5"), 0);
}
