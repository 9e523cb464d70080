//! An agent durably deletes, reverts or truncates unsynced files, and then the power fails.

use std::collections::BTreeMap;
use std::fs;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::path::{is_within, iterate_ancestors};
use weir_format::{Id, Kind, Mode};

use super::faults::{FAULTS, Fault, PAGE_BYTES};
use super::fixture::{Fixture, list_different_paths, make_files};
use super::operation::get_seed_count;
use super::simulation::Simulation;
use crate::disk::FileStat;
use crate::{REPAIR_REPORT_PATH, WarningKind};

/// Returns what was found at each path, if the user is told of a report.
fn read_report(fixture: &Fixture) -> BTreeMap<Vec<u8>, String> {
    if fixture.tree.journal.repaired_file_count() == 0 {
        return BTreeMap::new();
    }
    let report = fs::read_to_string(fixture.get_path(REPAIR_REPORT_PATH)).unwrap();
    let lines = report.lines().map(|line| line.split_once('\t').unwrap());
    lines
        .map(|(path, found)| (path.into(), found.to_owned()))
        .collect()
}

/// Returns a tree whose `a` and `b` a checkout has just overwritten.
pub(super) fn create_overwritten_tree(should_watch: bool) -> Fixture {
    let mut fixture = Fixture::with_files(should_watch, &[("a", "old"), ("b", "old")]);
    fixture.flush();
    let id = fixture.store_files(None, &make_files(&[("a", "new"), ("b", "new")]));
    fixture.checkout(id).unwrap();
    fixture
}

#[test]
fn the_deletion_of_an_overwritten_file_survives_a_power_loss() {
    let mut fixture = create_overwritten_tree(false);
    fixture.remove(b"a");
    fixture.damage("b", "old");
    for _ in 0..2 {
        fixture.reboot();
        assert_eq!(fixture.get_status_lines(), ["deleted a"]);
        let expected = (
            b"b".to_vec(),
            format!("stored {}", Id::compute(Kind::Blob, b"old")),
        );
        assert_eq!(read_report(&fixture), [expected].into());
    }
    fixture.commit(&[]).unwrap();
    assert_eq!(fixture.tree.journal.repaired_file_count(), 0);
}

#[test]
fn the_deletion_of_a_file_that_was_edited_in_place_and_committed_survives_a_power_loss() {
    let mut fixture = Fixture::with_files(
        false,
        &[("a/edited", "old"), ("b/replaced", "old"), ("c", "old")],
    );
    let read_change_time =
        |name| FileStat::from(rustix::fs::stat(fixture.get_path(name)).unwrap()).changed;
    while fixture.tree.state_directory.read_clock().unwrap() <= read_change_time("c") {}
    fixture.write("c", "new");
    fixture.commit(&[]).unwrap();
    fixture.flush();
    fixture.write("a/edited", "new");
    fixture.put(b"b/replaced", &(Mode::File, b"new".to_vec()));
    fixture.commit(&[]).unwrap();
    fixture.remove(b"a/edited");
    fixture.remove(b"b/replaced");
    fixture.hide_last_change(b"b");
    fixture.reboot();
    assert_eq!(fixture.get_status_lines(), ["deleted a/edited"]);
    assert_eq!(
        read_report(&fixture),
        [(b"b/replaced".to_vec(), "absent".to_owned())].into()
    );
}

#[test]
fn edits_that_the_background_thread_saw_survive_a_power_loss() {
    let mut fixture = create_overwritten_tree(true);
    fixture.write("a", "old");
    fixture.write("b", "");
    let (scanner, watcher) = fixture.tree.create_scanner();
    let candidates = watcher.scan(scanner).unwrap().candidates;
    crate::commands::record_recent_edits(&mut fixture.tree, candidates).unwrap();
    fixture.reboot();
    assert_eq!(fixture.get_status_lines(), ["modified a", "modified b"]);
    assert_eq!(read_report(&fixture), BTreeMap::new());
}

#[test]
fn a_lost_write_is_not_taken_for_an_edit_after_a_chmod_or_an_append() {
    for (mode, content) in [
        (Mode::Executable, ""),
        (Mode::Executable, "old"),
        (Mode::File, "old\0\0"),
        (Mode::Executable, "new"),
        (Mode::Executable, "edited"),
    ] {
        let mut fixture = create_overwritten_tree(false);
        fixture.put(b"a", &(mode, content.into()));
        fixture.reboot();
        assert_eq!(fixture.get_status_lines(), ["modified a"]);
        assert!(fixture.commit(&[]).is_err(), "{content:?}");
    }
}

#[test]
fn a_journal_of_the_first_release_is_read() {
    let mut fixture = create_overwritten_tree(false);
    // That release identified no superblock.
    FAULTS.with_borrow_mut(|faults| faults.superblock_id = None);
    fixture.reopen();
    // Both files then hold the finished transition.
    for _ in 0..2 {
        fixture.set_branch("main").unwrap();
    }
    for name in ["journal-0", "journal-1"] {
        let path = fixture
            .root
            .join(crate::state_directory::STATE_DIRECTORY)
            .join(name);
        let (bytes, seed) = (fs::read(&path).unwrap(), u64::from_le_bytes(*b"WEIRJNL1"));
        let body = crate::frame::read_frame(&mut weir_format::codec::Reader::new(&bytes), seed)
            .unwrap()
            .0;
        // That release ended before the repair count, the conflict records and the four fields of the one transition.
        let later_fields = [0, 0, 1, 0, 0, 0, 0, 0, 0, 3];
        let old_body = &body[..memchr::memmem::rfind(body, &later_fields).unwrap()];
        fs::write(path, crate::frame::encode_frame(old_body, seed).0).unwrap();
    }
    fixture.remove(b"a");
    fixture.reboot();
    assert_eq!(fixture.get_status_lines(), ["deleted a"]);
    assert_eq!(fixture.list_warnings(WarningKind::PossiblyDamaged), ["a"]);
}

/// An edit stays, and needs no confirmation if a status saw it. No damage stays.
#[test]
fn an_edit_that_looks_like_damage_is_kept() {
    let mut kept_count = 0;
    let mut unconfirmed_count = 0;
    for seed in 0..get_seed_count(600) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut simulation, command) = Simulation::prepare(seed);
        simulation.track_writes(|fixture| drop(command.run(fixture)));
        let written_files = simulation.fixture.read_disk();
        for (path, versions) in simulation.unsynced_versions.clone() {
            let is_blocked = |other: &Vec<u8>| {
                *other != path && (is_within(other, &path) || is_within(&path, other))
            };
            // An ignored file that is not tracked is in no status.
            let is_ignored = path.split(|&byte| byte == b'/').any(|name| name == b"a.o");
            if random.random_bool(0.5)
                || is_ignored
                || simulation.fixture.read_disk().keys().any(is_blocked)
            {
                continue;
            }
            let (mode, content) = versions.choose(&mut random).unwrap();
            let length = if *mode == Mode::Symlink {
                None
            } else {
                [None, Some(0), Some(PAGE_BYTES)][random.random_range(0..3)]
            };
            if random.random_bool(0.4) {
                simulation.fixture.remove(&path);
            } else {
                simulation.fixture.put(
                    &path,
                    &(
                        *mode,
                        content[..length.unwrap_or(usize::MAX).min(content.len())].to_vec(),
                    ),
                );
            }
            simulation.unsynced_versions.remove(&path);
            let directories = iterate_ancestors(&path).chain([b"", &*path]);
            simulation
                .edited_directories
                .extend(directories.map(<[u8]>::to_vec));
        }
        let edited_files = simulation.fixture.read_disk();
        let was_seen = random.random_bool(0.5);
        if was_seen {
            simulation.fixture.get_status_lines();
        }
        for _ in 0..2 {
            simulation.cut_power(&mut random);
            simulation.inject(random.random_range(0..20), Fault::Kill, |fixture| {
                drop(fixture.get_state())
            });
        }
        let (_, files, _) = simulation.observe();
        let unconfirmed_paths = simulation
            .fixture
            .list_warnings(WarningKind::PossiblyDamaged);
        let is_unconfirmed =
            |path: &[u8]| unconfirmed_paths.contains(&path.escape_ascii().to_string());
        let edited_paths = list_different_paths(&edited_files, &written_files);
        for path in &edited_paths {
            let description = format!("seed {seed}, {}", path.escape_ascii());
            assert_eq!(files.get(path), edited_files.get(path), "{description}");
            assert!(!(was_seen && is_unconfirmed(path)), "{description}");
            kept_count += 1;
            unconfirmed_count += usize::from(is_unconfirmed(path));
        }
        // Only a file that was lost from a directory that the agent changed is not repaired. It is not committed either.
        for path in list_different_paths(&files, &edited_files) {
            assert!(
                !files.contains_key(&path) && is_unconfirmed(&path),
                "seed {seed}, {}",
                path.escape_ascii()
            );
        }
    }
    println!("{kept_count} edits kept, of which {unconfirmed_count} need confirmation");
    assert!(kept_count - unconfirmed_count >= 30 && unconfirmed_count >= 30);
}

#[test]
fn damage_with_a_later_timestamp_is_not_committed() {
    let mut refused_count = 0;
    for seed in 0..get_seed_count(300) {
        let (mut simulation, command) = Simulation::prepare(seed);
        simulation.track_writes(|fixture| drop(command.run(fixture)));
        let (_, written_files, expected_status) = simulation.observe();
        simulation.has_touched_files = true;
        simulation.cut_power(&mut ChaCha8Rng::seed_from_u64(seed));
        let (state, files, status) = simulation.observe();
        let unconfirmed_paths = simulation
            .fixture
            .list_warnings(WarningKind::PossiblyDamaged);
        let tracked_files = simulation.fixture.read_manifest_files(state.id);
        for path in list_different_paths(&files, &written_files) {
            // A lost `restore --from` leaves the tracked file, which is no change to commit.
            let is_unchanged =
                state.merge.is_none() && files.get(&path) == tracked_files.get(&path);
            let name = path.escape_ascii().to_string();
            assert!(
                is_unchanged || unconfirmed_paths.contains(&name),
                "seed {seed}, {name}: {status:?}, {expected_status:?}"
            );
        }
        if !unconfirmed_paths.is_empty() {
            assert!(simulation.fixture.commit(&[]).is_err(), "seed {seed}");
            refused_count += 1;
        }
    }
    assert!(refused_count >= 30);
}
