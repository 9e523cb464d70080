//! Random edits, git commands, weir commands and faults, compared with git on an index without caches.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Fixture, Variant, run_variants};

const STEP_COUNT: usize = 300;
const DIRECTORIES: [&str; 8] = ["a", "a/b", "a.c", "c", "d", "d/e", "d/e/f", "c/w"];
const FILE_NAMES: [&str; 7] = ["x", "y", "w", "new", "k.o", "top", "b"];
const IGNORE_RULES: [&str; 6] = ["*.o\n", "new\n", "d/\n", "e/\n*.o\n!k.o\n", "a/\n", ""];
/// `PATH` stands for a random path. Any command may fail.
pub(super) const GIT_COMMANDS: [&str; 15] = [
    "add --force PATH",
    "status -uno",
    "status -uall",
    "add PATH",
    "add --force PATH",
    "add --all",
    "rm -r --cached --quiet PATH",
    "diff",
    "commit --all -m Private",
    "stash --include-untracked",
    "stash pop",
    "reset",
    "reset --hard",
    "config status.showUntrackedFiles all",
    "config status.showUntrackedFiles normal",
];

#[test]
fn git_lists_what_it_would_without_caches_after_any_sequence() {
    let seed_factor = std::env::var("WEIR_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    run_variants(|variant| {
        for seed in 0..2 * seed_factor {
            run_sequence(variant, seed);
        }
    });
}

fn choose_path(random: &mut ChaCha8Rng, name: &str) -> String {
    match random.random_bool(0.2) {
        true => name.to_owned(),
        false => format!("{}/{name}", DIRECTORIES.choose(random).unwrap()),
    }
}

pub(super) fn choose_file(random: &mut ChaCha8Rng) -> String {
    let name = FILE_NAMES.choose(random).unwrap();
    choose_path(random, name)
}

fn run_sequence(variant: &Variant, seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let fixture = Fixture::create(variant);
    let ids = [("d/e/x", "1\n"), ("a/x", "2\n"), ("a/.gitignore", "new\n")]
        .map(|(path, content)| fixture.publish_file(path, content));
    let mut log = Vec::new();
    let (mut path, mut monitored_count) = (String::new(), 0);
    for step in 0..STEP_COUNT {
        // A cache goes stale when several steps concern one path.
        if path.is_empty() || random.random_bool(0.25) {
            path = choose_file(&mut random);
        }
        log.push(match random.random_range(0..100) {
            0..38 => edit_randomly(&fixture, &mut random, &path, step),
            38..42 => {
                fixture.agent.kill_daemon();
                let edit = edit_randomly(&fixture, &mut random, &path, step);
                fixture.start_daemon();
                fixture.try_git("status -uno");
                format!("kill the daemon; {edit}; start it; git status -uno")
            }
            42..60 => {
                let command_line = GIT_COMMANDS.choose(&mut random).unwrap();
                let command_line = command_line.replace("PATH", &path);
                fixture.try_git(&command_line);
                format!("git {command_line}")
            }
            60..72 => {
                let id = ids.choose(&mut random).unwrap();
                let commands: [&[&str]; 6] = [
                    &["status"],
                    &["checkout", id],
                    &["checkout", id, "--force"],
                    &["commit", "-m", "Edit"],
                    &["commit", "-m", "Edit", &path],
                    &["restore", "."],
                ];
                let arguments = commands.choose(&mut random).unwrap();
                let exit_status = fixture.agent.run(arguments).exit_status;
                format!("weir {arguments:?}: {exit_status:?}")
            }
            72..74 => {
                fixture.agent.kill_daemon();
                "kill the daemon".to_owned()
            }
            74..80 => {
                fixture.start_daemon();
                "start the daemon".to_owned()
            }
            _ => {
                // This one does not write the index, so the next command gets the same token.
                let option = ["", "--no-optional-locks "].choose(&mut random).unwrap();
                let command_line = format!("{option}status --porcelain");
                let expected = fixture.run_uncached_git(&command_line);
                let actual = fixture.run_git(&command_line);
                assert_eq!(actual, expected, "seed {seed}:\n{}", log.join("\n"));
                monitored_count += usize::from(fixture.is_trusted("untouched/file"));
                format!("git {command_line}")
            }
        });
    }
    assert!(monitored_count > 0, "git has never trusted the hook");
}

/// Returns a description of the edit, which fails if a file is in the way of its path.
pub(super) fn edit_randomly(
    fixture: &Fixture,
    random: &mut ChaCha8Rng,
    path: &str,
    step: usize,
) -> String {
    let root = &fixture.agent.directory;
    let write_file = |path: &str, content: &str| {
        let full_path = root.join(path);
        let result = fs::create_dir_all(full_path.parent().unwrap())
            .and_then(|()| fs::write(&full_path, content));
        format!("write {content:?} to {path}: {result:?}")
    };
    let [directory, other_directory] = [(); 2].map(|()| DIRECTORIES.choose(random).unwrap());
    match random.random_range(0..20) {
        // git itself can miss an edit that keeps the size, so each has another.
        0..8 => write_file(path, &"x".repeat(step + 3)),
        8..11 => format!("delete {path}: {:?}", fs::remove_file(root.join(path))),
        11..14 => {
            let name = [".gitignore", ".weirignore"].choose(random).unwrap();
            let rules = IGNORE_RULES.choose(random).unwrap();
            let content = format!("{rules}{}\n", "#".repeat(step + 10));
            write_file(&choose_path(random, name), &content)
        }
        14 => {
            let result = fs::remove_dir_all(root.join(directory));
            format!("delete {directory}: {result:?}")
        }
        15 => {
            let result = fs::create_dir_all(root.join(directory));
            format!("create {directory}: {result:?}")
        }
        16 | 17 => {
            let result = fs::rename(root.join(directory), root.join(other_directory));
            format!("rename {directory} to {other_directory}: {result:?}")
        }
        18 => {
            let result = fs::set_permissions(root.join(path), PermissionsExt::from_mode(0o755));
            format!("make {path} executable: {result:?}")
        }
        _ => format!("link {path}: {:?}", symlink("absent/file", root.join(path))),
    }
}
