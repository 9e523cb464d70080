//! Injects a kill, a power loss or a full disk at every step of random commands. Afterwards the state and the files
//! must both be exactly those from before the command, or both those from after it.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::faults::{FAULTS, Fault};
use super::fixture::{assert_same_files, list_different_paths};
use super::operation::get_seed_count;
use super::simulation::Simulation;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Failure {
    Kill,
    /// The file system is known to stay mounted, so the recovery relies on the log of writes.
    KillWithIntactCache,
    PowerLoss,
    DiskFull,
}

fn check_every_step(failure: Failure) {
    let prepare = |seed| {
        let (mut simulation, command) = Simulation::prepare(seed);
        if failure == Failure::KillWithIntactCache {
            simulation.fixture.flush();
            FAULTS.with_borrow_mut(|faults| faults.superblock_id = Some(1));
            simulation.fixture.reopen();
            simulation.fixture.get_state();
        }
        (simulation, command)
    };
    let (mut undone_count, mut finished_count) = (0, 0);
    for seed in 0..get_seed_count(60) {
        let (mut reference, command) = prepare(seed);
        let before = reference.observe();
        if command.run(&mut reference.fixture).is_err() {
            continue;
        }
        let after = reference.observe();
        for step in 0.. {
            let description = format!("seed {seed}, {failure:?} at step {step} of {command:?}");
            let mut random = ChaCha8Rng::seed_from_u64(seed << 16 | step as u64);
            let (mut simulation, _) = prepare(seed);
            let fault = if failure == Failure::DiskFull {
                Fault::DiskFull
            } else {
                Fault::Kill
            };
            let was_reached = simulation.inject(step, fault, |fixture| drop(command.run(fixture)));
            // The recovery is itself killed, twice.
            let power_loss_rounds = *[[true, false], [false, true], [true, true]]
                .choose(&mut random)
                .unwrap();
            for has_power_loss in power_loss_rounds {
                if failure == Failure::PowerLoss && has_power_loss {
                    simulation.cut_power(&mut random);
                }
                simulation.inject(random.random_range(0..20), Fault::Kill, |fixture| {
                    drop(fixture.get_state())
                });
            }
            let (state, files, status_lines) = simulation.observe();
            let is_undone =
                was_reached && state == before.0 && (state != after.0 || files != after.1);
            *(if is_undone {
                &mut undone_count
            } else {
                &mut finished_count
            }) += 1;
            let expected = if is_undone { &before } else { &after };
            assert_eq!(state, expected.0, "{description}");
            if is_undone && failure == Failure::DiskFull && command.is_destructive() {
                // What the command was told to discard may have become the tracked version.
                let tracked = simulation.fixture.read_manifest_files(state.id);
                let paths = list_different_paths(&files, &before.1);
                let is_discarded = |path| {
                    files.get(path) == tracked.get(path) && before.1.get(path) != after.1.get(path)
                };
                assert!(paths.iter().all(is_discarded), "{description}");
            } else {
                assert_same_files(&files, &expected.1, &description);
                assert_eq!(status_lines, expected.2, "{description}");
            }
            if !was_reached {
                break;
            }
        }
    }
    println!("{failure:?}: {undone_count} commands undone, {finished_count} finished");
    assert!(undone_count >= 30 && finished_count >= 30);
}

#[test]
fn a_command_killed_at_any_step_is_finished_or_has_no_effect() {
    check_every_step(Failure::Kill);
}

#[test]
fn the_log_of_writes_takes_no_step_of_a_killed_command_for_an_edit() {
    check_every_step(Failure::KillWithIntactCache);
}

#[test]
fn a_power_loss_at_any_step_leaves_no_damage_as_uncommitted_work() {
    check_every_step(Failure::PowerLoss);
}

#[test]
fn a_full_disk_at_any_step_leaves_the_tree_whole() {
    check_every_step(Failure::DiskFull);
}

#[test]
fn a_power_loss_after_a_failed_fsync_of_the_journal_keeps_the_last_confirmed_state() {
    for step in 0.. {
        for seed in 0..20 {
            let mut simulation = Simulation::new();
            simulation.fixture.set_branch("confirmed").unwrap();
            if !simulation.inject(step, Fault::DiskFull, |fixture| {
                drop(fixture.set_branch("failed"))
            }) {
                return;
            }
            simulation.fixture.reopen();
            simulation.fixture.tree.journal.save().unwrap();
            simulation.cut_power(&mut ChaCha8Rng::seed_from_u64(seed));
            let branch = simulation.fixture.get_state().branch;
            assert!(
                ["confirmed", "failed"].contains(&&*branch),
                "seed {seed}, step {step}: {branch}"
            );
        }
    }
}
