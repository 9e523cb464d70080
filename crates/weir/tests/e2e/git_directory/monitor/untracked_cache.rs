//! git's untracked cache is on only where it is exact without the hook.

use std::fs::{self, File};
use std::process::Command;
use std::time::{Duration, SystemTime};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::model::{GIT_COMMANDS, choose_file, edit_randomly};
use super::{Fixture, Variant, run_variants};
use crate::identities::support::Host;
use crate::support::{CommandExt, report_skip, wait_until};

const STEP_COUNT: usize = 200;
const RELOCATE_SCRIPT: &str = "mount --rbind . ../workspace; cd ../workspace";
const VOLUME_SCRIPT: &str = "mount --bind ../volume untouched";
const MASK_SCRIPT: &str = "mount --bind ../volume/file untouched/file";

/// Returns a fixture with the directories of the scripts, unless this user cannot mount.
fn create_fixture(variant: &Variant) -> Option<Fixture> {
    let mut fixture = Fixture::create(variant);
    let root = fixture.cluster.get_root();
    for name in ["workspace", "volume"] {
        fs::create_dir(root.join(name)).unwrap();
    }
    fs::write(root.join("volume/file"), "1\n").unwrap();
    fixture.sandbox_script = Some(RELOCATE_SCRIPT.to_owned());
    let probe = fixture.try_git("version");
    fixture.sandbox_script = None;
    if probe.exit_status != Some(0) {
        report_skip(&format!("this user cannot mount: {}", probe.stderr));
        return None;
    }
    Some(fixture)
}

/// Has the effect of a `git add` in a later second: git takes no cached listing as racy.
fn date_index_ahead(fixture: &Fixture) {
    let index = File::open(fixture.agent.directory.join(".git/index")).unwrap();
    let time = SystemTime::now() + Duration::from_secs(2);
    index.set_modified(time).unwrap();
}

#[test]
fn git_lists_what_it_would_without_caches_in_any_view_with_or_without_the_hook() {
    let seed_factor = std::env::var("WEIR_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    run_variants(|variant| {
        for seed in 0..2 * seed_factor {
            run_sequence(variant, seed);
        }
    });
}

fn run_sequence(variant: &Variant, seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let Some(mut fixture) = create_fixture(variant) else {
        return;
    };
    let ids = ["d/e/x", "a/new"].map(|path| fixture.publish_file(path, "1\n"));
    let (mut log, mut option) = (Vec::new(), "");
    for step in 0..STEP_COUNT {
        let path = choose_file(&mut random);
        log.push(match random.random_range(0..100) {
            0..20 => edit_randomly(&fixture, &mut random, &path, step),
            20..32 => {
                let path = fixture.cluster.get_root().join(format!("volume/{step}"));
                format!("create {path:?}: {:?}", fs::write(&path, ""))
            }
            32..40 => {
                let scripts = [RELOCATE_SCRIPT, VOLUME_SCRIPT, MASK_SCRIPT];
                let script = scripts.get(random.random_range(0..=scripts.len()));
                fixture.sandbox_script = script.map(|&script| script.to_owned());
                option = ["-c core.fsmonitor=false ", ""][usize::from(random.random_bool(0.4))];
                format!("run git {option}after {script:?}")
            }
            40..48 => {
                let command_line = GIT_COMMANDS.choose(&mut random).unwrap();
                let command_line = format!("{option}{}", command_line.replace("PATH", &path));
                fixture.try_git(&command_line);
                format!("git {command_line}")
            }
            48..53 => {
                let arguments = ["checkout", ids.choose(&mut random).unwrap()];
                let exit_status = fixture.agent.run(&arguments).exit_status;
                format!("weir {arguments:?}: {exit_status:?}")
            }
            53..55 => {
                fixture.agent.kill_daemon();
                "kill the daemon".to_owned()
            }
            55..59 => {
                fixture.start_daemon();
                "start the daemon".to_owned()
            }
            _ => {
                date_index_ahead(&fixture);
                let expected = fixture.run_uncached_git("status --porcelain");
                let command_line = format!("{option}status --porcelain");
                let outcome = fixture.try_git(&command_line);
                let actual = (outcome.get_text(), outcome.stderr);
                let log = log.join("\n");
                assert_eq!(actual, (expected, String::new()), "seed {seed}:\n{log}");
                format!("git {command_line}")
            }
        });
    }
}

#[test]
fn cache_is_on_only_in_a_mounted_tree_without_a_foreign_directory() {
    run_variants(|variant| {
        let Some(mut fixture) = create_fixture(variant) else {
            return;
        };
        let is_on = |fixture: &Fixture| {
            let outcome = fixture.try_git("config --type=bool --default=no core.untrackedCache");
            outcome.expect_success() == "true\n"
        };
        for (script, is_exact) in [
            (":", true),
            ("cd a/b", true),
            (RELOCATE_SCRIPT, true),
            (MASK_SCRIPT, true),
            ("mount --bind a a", true),
            (VOLUME_SCRIPT, false),
            ("mount -t tmpfs none a/b", false),
            (r#""$0" status > /dev/null; mount -t tmpfs none a"#, false),
            (r#"export GIT_DIR="$PWD/.git"; cd ../volume"#, false),
            ("cp -rL .git ../workspace/; cd ../workspace", false),
        ] {
            fixture.sandbox_script = Some(script.to_owned());
            assert_eq!(is_on(&fixture), is_exact && variant.is_mounted, "{script}");
        }
    });
}

#[test]
fn new_file_in_another_work_tree_is_listed() {
    run_variants(|variant| {
        let Some(fixture) = create_fixture(variant) else {
            return;
        };
        for attempt in 0..3 {
            let path = fixture.cluster.get_root().join(format!("volume/{attempt}"));
            fs::write(path, "").unwrap();
            date_index_ahead(&fixture);
            let status = fixture.run_git("--work-tree=../volume status --porcelain");
            assert!(status.contains(&format!("?? {attempt}\n")), "{status}");
        }
    });
}

#[test]
fn first_status_in_a_new_sandbox_lists_no_directory() {
    let Some(host) = Host::start() else {
        return;
    };
    // The hook may time out on a loaded machine. The command leaves the index as weir wrote it.
    let script = "GIT_TRACE2_PERF=1 git --no-optional-locks status 2>&1";
    let first = host.add_sandbox("first");
    wait_until("git on the host trusts the untracked cache", || {
        let mut command = Command::new("sh");
        command.args(["-c", script]).current_dir(&first.directory);
        command.env("GIT_CONFIG_GLOBAL", "/dev/null");
        command.run().get_text().contains("opendir:0\n")
    });
    let second = host.add_sandbox("second");
    wait_until("the daemon has answered git in a sandbox", || {
        second.run_script("git status --short; git ls-files -f README") == "h README\n"
    });
    let third = host.add_sandbox("third");
    wait_until("git in the next sandbox trusts the untracked cache", || {
        third.run_script(script).contains("opendir:0\n")
    });
}
