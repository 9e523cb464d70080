//! Injects a kill, a power loss or a full disk at every step of random commands. Afterwards the state and the files
//! must both be exactly those from before the command, or both those from after it.

use std::collections::BTreeMap;
use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::{Id, Kind, Mode, Reference};
use weir_history::Repository;

use super::faults::{FAULTS, Fault, Killed, PAGE_BYTES};
use super::fixture::{Content, Files, Fixture, assert_same_files, list_different_paths};
use super::operation::{Command, Edit, get_seed_count, store_random_commit};
use crate::TreeState;
use crate::open_tree::STATE_DIRECTORY;
use crate::path::is_within;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Failure {
    Kill,
    PowerLoss,
    DiskFull,
}

/// A tree on a simulated disk.
struct Simulation {
    fixture: Fixture,
    /// The versions of each path that a power loss can leave, whole or in pieces.
    unsynced_versions: BTreeMap<Vec<u8>, Vec<Content>>,
}

impl Simulation {
    /// Replays the history of `seed`, and returns its last command without running it.
    fn prepare(seed: u64) -> (Self, Command) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut simulation = Self { fixture: Fixture::new(false), unsynced_versions: BTreeMap::new() };
        simulation.mark_journals_synced();
        FAULTS.with_borrow_mut(|faults| faults.is_simulating = true);
        (0..4).for_each(|_| store_random_commit(&mut random, &simulation.fixture));
        for _ in 0..random.random_range(1..12) {
            if random.random_bool(0.35) {
                simulation.apply_edit(&Edit::generate(&mut random, &simulation.fixture.read_disk()));
            } else {
                let command = Command::generate(&mut random, &mut simulation.fixture);
                simulation.track_writes(|fixture| drop(command.run(fixture)));
            }
        }
        let command = Command::generate(&mut random, &mut simulation.fixture);
        (simulation, command)
    }

    /// The agent syncs its own edits. One that only deletes or moves content cannot be told from a lost write, so
    /// it comes after a flush.
    fn apply_edit(&mut self, edit: &Edit) {
        if let Edit::Overwrite(path, _) = edit {
            self.unsynced_versions.remove(path);
        } else {
            self.fixture.flush();
            self.unsynced_versions.clear();
        }
        edit.apply(&self.fixture);
    }

    /// Runs `function`, and records what it wrote. The files of a finished commit count as unsynced too.
    fn track_writes(&mut self, function: impl FnOnce(&mut Fixture)) {
        let read_trees = |fixture: &Fixture| {
            let id = fixture
                .tree
                .state()
                .id
                .filter(|&id| fixture.repository.get_graph_node(id).unwrap().is_some());
            (
                fixture.read_disk(),
                id.map(|id| fixture.read_manifest_files(Some(id))),
                fixture.repository.list_manifests(),
            )
        };
        let (old_disk, old_tracked, old_manifests) = read_trees(&self.fixture);
        function(&mut self.fixture);
        let (new_disk, new_tracked, new_manifests) = read_trees(&self.fixture);
        let mut pairs = vec![(old_disk.clone(), new_disk.clone())];
        if self.fixture.tree.is_recovered && old_disk == new_disk && old_manifests != new_manifests {
            pairs.extend(old_tracked.zip(new_tracked));
        }
        for (old_files, new_files) in pairs {
            for path in list_different_paths(&old_files, &new_files) {
                if new_files.get(&path) == new_disk.get(&path) {
                    let versions =
                        [old_files.get(&path), new_files.get(&path)].into_iter().flatten().cloned();
                    self.unsynced_versions.entry(path).or_default().extend(versions);
                }
            }
        }
    }

    /// Runs `function` with `fault` at the fault point `index`, and returns whether that point was reached.
    fn inject(&mut self, index: usize, fault: Fault, function: impl FnOnce(&mut Fixture)) -> bool {
        FAULTS.with_borrow_mut(|faults| faults.scheduled = Some((index, fault)));
        let mut was_killed = false;
        self.track_writes(|fixture| match catch_unwind(AssertUnwindSafe(|| function(fixture))) {
            Err(panic) if !panic.is::<Killed>() => std::panic::resume_unwind(panic),
            result => was_killed = result.is_err(),
        });
        if was_killed {
            self.fixture.reopen();
        }
        FAULTS.with_borrow_mut(|faults| faults.scheduled.take()).is_none()
    }

    fn read_state_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.fixture.root.join(STATE_DIRECTORY).join(name)).unwrap_or_default()
    }

    fn mark_journals_synced(&self) {
        let synced_journals =
            ["journal-0", "journal-1"].map(|name| (name, self.read_state_file(name))).into();
        FAULTS.with_borrow_mut(|faults| faults.synced_journals = synced_journals);
    }

    fn cut_power(&mut self, random: &mut impl Rng) {
        let write_state_file = |name: &str, content: &[u8]| {
            fs::write(self.fixture.root.join(STATE_DIRECTORY).join(name), content).unwrap();
        };
        for (name, synced) in FAULTS.with_borrow(|faults| faults.synced_journals.clone()) {
            let written = self.read_state_file(name);
            if written != synced {
                write_state_file(name, [&written[..], &synced, &written[..20]].choose(random).unwrap());
            }
        }
        let index = self.read_state_file("index");
        write_state_file("index", &index[..index.len().min(random.random_range(0..=2 * index.len()))]);
        for (path, versions) in &self.unsynced_versions {
            let is_blocked =
                |other: &Vec<u8>| other != path && (is_within(other, path) || is_within(path, other));
            if random.random_bool(0.3) || self.fixture.read_disk().keys().any(is_blocked) {
                continue;
            }
            match random.random_range(0..4) {
                0 => self.fixture.remove(path),
                1 => self.fixture.put(path, versions.choose(random).unwrap()),
                _ => self
                    .mix_versions(random, versions)
                    .into_iter()
                    .for_each(|content| self.fixture.put(path, &content)),
            }
        }
        self.mark_journals_synced();
        FAULTS.with_borrow_mut(|faults| faults.boot_count += 1);
        self.fixture.reopen();
    }

    /// Returns a file whose size and pages each come from some version, or were never written.
    fn mix_versions(&self, random: &mut impl Rng, versions: &[Content]) -> Option<Content> {
        let is_stored = |content: &[u8]| {
            self.fixture
                .repository
                .contains_artifact(Reference::blob(Id::compute(Kind::Blob, content)))
                .unwrap()
        };
        let versions: Vec<_> =
            versions.iter().filter(|(mode, content)| *mode != Mode::Symlink && is_stored(content)).collect();
        let (mode, sized_version) = versions.choose(random)?;
        let mut content = vec![0; if random.random_bool(0.2) { 0 } else { sized_version.len() }];
        for (page_index, page) in content.chunks_mut(PAGE_BYTES).enumerate() {
            if let Some(source) = versions
                .choose(random)?
                .1
                .chunks(PAGE_BYTES)
                .nth(page_index)
                .filter(|_| random.random_bool(0.7))
            {
                let length = page.len().min(source.len());
                page[..length].copy_from_slice(&source[..length]);
            }
        }
        Some((*mode, content))
    }

    fn observe(&mut self) -> (TreeState, Files, Vec<String>) {
        (self.fixture.get_state(), self.fixture.read_disk(), self.fixture.get_status_lines())
    }
}

fn check_every_step(failure: Failure) {
    let (mut undone_count, mut finished_count) = (0, 0);
    for seed in 0..get_seed_count(60) {
        let (mut reference, command) = Simulation::prepare(seed);
        let before = reference.observe();
        if command.run(&mut reference.fixture).is_err() {
            continue;
        }
        let after = reference.observe();
        for step in 0.. {
            let description = format!("seed {seed}, {failure:?} at step {step} of {command:?}");
            let mut random = ChaCha8Rng::seed_from_u64(seed << 16 | step as u64);
            let (mut simulation, _) = Simulation::prepare(seed);
            let fault = if failure == Failure::DiskFull { Fault::DiskFull } else { Fault::Kill };
            let was_reached = simulation.inject(step, fault, |fixture| drop(command.run(fixture)));
            // The recovery is itself killed, twice.
            let power_loss_rounds =
                *[[true, false], [false, true], [true, true]].choose(&mut random).unwrap();
            for has_power_loss in power_loss_rounds {
                if failure == Failure::PowerLoss && has_power_loss {
                    simulation.cut_power(&mut random);
                }
                simulation
                    .inject(random.random_range(0..20), Fault::Kill, |fixture| drop(fixture.get_state()));
            }
            let (state, files, status_lines) = simulation.observe();
            let is_undone = was_reached && state == before.0 && (state != after.0 || files != after.1);
            *(if is_undone { &mut undone_count } else { &mut finished_count }) += 1;
            let expected = if is_undone { &before } else { &after };
            assert_eq!(state, expected.0, "{description}");
            if is_undone && failure == Failure::DiskFull && command.is_destructive() {
                // What the command was told to discard may have become the tracked version.
                let tracked = simulation.fixture.read_manifest_files(state.id);
                let paths = list_different_paths(&files, &before.1);
                let is_discarded =
                    |path| files.get(path) == tracked.get(path) && before.1.get(path) != after.1.get(path);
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
fn a_power_loss_at_any_step_leaves_no_damage_as_uncommitted_work() {
    check_every_step(Failure::PowerLoss);
}

#[test]
fn a_full_disk_at_any_step_leaves_the_tree_whole() {
    check_every_step(Failure::DiskFull);
}
