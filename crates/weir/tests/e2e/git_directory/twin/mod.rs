//! Runs one random sequence in a weir tree and in its twin, a plain git repository that has the whole history.
//! Whatever weir accepts must give the twin's files, in the tree and on `main`.
//!
//! `WEIR_TWIN_FIRST_SEED` and `WEIR_TWIN_EPISODE_COUNT` choose the episodes, and `WEIR_TWIN_THREAD_COUNT` how many run at once.

mod actions;
mod episode;
mod repository;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use self::actions::generate_steps;
use self::episode::Episode;
use crate::support::can_mount_trees;

fn read_number(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect(name))
}

/// The lowest bits of `seed` choose the kind of leaf and tree.
fn list_clone_options(seed: u64, can_mount: bool) -> Vec<&'static str> {
    let mut options = Vec::new();
    if seed % 2 == 1 {
        options.extend(["--branch", "main", "--depth", "1"]);
    }
    match seed / 2 % 4 {
        1 if can_mount => options.push("--mount"),
        2 => options.push("--no-daemon"),
        _ => {}
    }
    options
}

#[test]
fn tree_has_the_files_of_plain_git_whenever_weir_accepts() {
    let first_seed = read_number("WEIR_TWIN_FIRST_SEED", 0);
    let end_seed = first_seed + read_number("WEIR_TWIN_EPISODE_COUNT", 8);
    let (next_seed, can_mount) = (AtomicU64::new(first_seed), can_mount_trees());
    let (event_counts, failed_seeds) = (Mutex::new(BTreeMap::new()), Mutex::new(Vec::new()));
    let run_episode = |seed| {
        let options = list_clone_options(seed, can_mount);
        let mut episode = Episode::start(&options);
        let result = catch_unwind(AssertUnwindSafe(|| episode.run(&generate_steps(seed))));
        for &event in &episode.events {
            *event_counts.lock().entry(event).or_insert(0_u64) += 1;
        }
        if let Err(difference) = result.unwrap_or(Err("a command failed".to_owned())) {
            let log = episode.log.join("\n  ");
            eprintln!("seed {seed} {options:?}: {difference}\n  {log}");
            failed_seeds.lock().push(seed);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..read_number("WEIR_TWIN_THREAD_COUNT", 4) {
            scope.spawn(|| {
                let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
                seeds
                    .take_while(|&seed| seed < end_seed)
                    .for_each(run_episode);
            });
        }
    });
    let event_counts = event_counts.into_inner();
    eprintln!("seeds {first_seed}..{end_seed}: {event_counts:#?}");
    assert_eq!(failed_seeds.into_inner(), [0; 0], "these seeds failed");
    assert!(event_counts.contains_key("weir lands"), "nothing landed");
}

#[test]
fn rebase_back_from_the_history_of_another_tree_replays_no_landing() {
    let seed = 21369;
    let result = Episode::start(&list_clone_options(seed, false)).run(&generate_steps(seed));
    assert_eq!(result, Ok(()));
}

#[test]
fn main_is_the_fork_point_on_a_branch_from_the_middle_of_a_landed_task() {
    let seed = 921_779;
    let result = Episode::start(&list_clone_options(seed, false)).run(&generate_steps(seed));
    assert_eq!(result, Ok(()));
}
