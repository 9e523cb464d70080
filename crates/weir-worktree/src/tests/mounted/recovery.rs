//! Kills, failed writes and power losses in a mounted tree.

use std::fs::{self, File};
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use weir_format::Record;
use weir_history::{HistoryError, PickDirection, RecordSink};

use super::run_mounted;
use crate::commands::{commit, pick_changes};
use crate::tests::faults::Fault;
use crate::tests::fixture::{DESCRIPTION, Fixture, make_files};
use crate::tests::operation::get_seed_count;
use crate::tests::simulation::Simulation;
use crate::{CommitRequest, Error, TreeContext, WarningKind};

const LOG_PATH: &str = ".weir/mount/nodes";

/// Unmounts the tree, and keeps only that part of the mount's log which has been fsynced.
pub(super) fn drop_unsynced_log(fixture: &mut Fixture) {
    let mut log = fs::read(fixture.get_path(LOG_PATH)).unwrap();
    log.truncate(u64::from_le_bytes(log[16..24].try_into().unwrap()) as usize);
    fixture.mount = None;
    fs::write(fixture.get_path(LOG_PATH), log).unwrap();
    // The copy is never fsynced.
    fs::write(fixture.get_path(".weir/mount/nodes.copy"), "").unwrap();
}

/// Starts a new boot after [`drop_unsynced_log`].
fn cut_power(fixture: &mut Fixture) {
    drop_unsynced_log(fixture);
    fixture.reboot();
}

#[test]
fn a_command_that_is_killed_or_fails_at_any_step_is_finished_or_has_no_effect() {
    run_mounted(|| {
        let mut outcome_counts = [0; 2];
        for seed in 0..get_seed_count(40) {
            let (mut reference, command) = Simulation::prepare(seed);
            let before = reference.observe();
            if command.run(&mut reference.fixture).is_err() {
                continue;
            }
            let after = reference.observe();
            for step in 0.. {
                let (mut simulation, _) = Simulation::prepare(seed);
                let fault = if seed % 2 == 0 {
                    Fault::Kill
                } else {
                    Fault::DiskFull
                };
                let was_reached =
                    simulation.inject(step, fault, |fixture| drop(command.run(fixture)));
                simulation.inject(seed as usize % 3, Fault::Kill, |fixture| {
                    drop(fixture.get_state())
                });
                let actual = simulation.observe();
                assert!(
                    actual == after || was_reached && actual == before,
                    "seed {seed}, step {step} of {command:?}"
                );
                outcome_counts[usize::from(actual == after)] += 1;
                if !was_reached {
                    break;
                }
            }
        }
        assert!(
            outcome_counts.iter().all(|&count| count >= 20),
            "{outcome_counts:?}"
        );
    });
}

#[test]
fn a_power_loss_keeps_updates_commits_and_fsynced_edits() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(
            false,
            &[("appended", "old"), ("committed", "old"), ("moved", "old")],
        );
        cut_power(&mut fixture);
        fixture.write("committed", "new");
        fixture.commit(&[]).unwrap();
        cut_power(&mut fixture);
        let mut file = File::options()
            .append(true)
            .open(fixture.get_path("appended"))
            .unwrap();
        file.write_all(b" new").unwrap();
        file.sync_data().unwrap();
        cut_power(&mut fixture);
        fs::rename(fixture.get_path("moved"), fixture.get_path("target")).unwrap();
        File::open(&fixture.root).unwrap().sync_all().unwrap();
        cut_power(&mut fixture);
        assert_eq!(
            fixture.read_disk(),
            make_files(&[
                ("appended", "old new"),
                ("committed", "new"),
                ("target", "old")
            ])
        );
        assert_eq!(
            fixture.get_status_lines(),
            ["modified appended", "deleted moved", "added target"]
        );
    });
}

/// Returns whether the mount's log has been fsynced up to its end.
fn is_log_durable(fixture: &Fixture) -> bool {
    let log = fs::read(fixture.get_path(LOG_PATH)).unwrap();
    log[16..24] == (log.len() as u64).to_le_bytes()
}

#[test]
fn an_unsynced_edit_becomes_durable_without_a_command() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("file", "old")]);
        fixture.write("file", "new");
        let deadline = Instant::now() + Duration::from_secs(60);
        while !is_log_durable(&fixture) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(100));
        }
        cut_power(&mut fixture);
        assert_eq!(fixture.read_disk(), make_files(&[("file", "new")]));
    });
}

/// It passes on a kernel that offers `FUSE_HAS_SYNCFS`, which Linux 7.3 does not.
#[test]
#[should_panic(expected = "known issue: syncfs leaves an edit unsynced")]
fn syncfs_makes_every_edit_durable() {
    let are_durable = AtomicBool::new(false);
    run_mounted(|| {
        let fixture = Fixture::new(false);
        // The periodic writeback cannot follow each of these.
        let is_durable = |index: u32| {
            fixture.write(&index.to_string(), "new");
            rustix::fs::syncfs(File::open(&fixture.root).unwrap()).unwrap();
            is_log_durable(&fixture)
        };
        are_durable.store((0..5).all(is_durable), Ordering::Relaxed);
    });
    assert!(
        are_durable.into_inner(),
        "known issue: syncfs leaves an edit unsynced"
    );
}

#[test]
fn a_commit_whose_edits_a_power_loss_dropped_is_not_reverted_by_the_next() {
    /// Stores each record, and then fails.
    struct UnconfirmedSink<'a>(&'a dyn RecordSink);
    impl RecordSink for UnconfirmedSink<'_> {
        fn write_record(&self, record: Record) -> Result<(), HistoryError> {
            self.0.write_record(record)
        }
        fn flush(&self) -> Result<(), HistoryError> {
            Err(HistoryError::Io(std::io::ErrorKind::TimedOut.into()))
        }
    }
    run_mounted(|| {
        let fixture = &mut Fixture::new(false);
        fixture.write("a", "new");
        let result = fixture.run(|tree, context| {
            let sink = &UnconfirmedSink(context.sink);
            commit(
                tree,
                TreeContext { sink, ..context },
                CommitRequest::new(DESCRIPTION),
            )
        });
        assert!(matches!(result, Err(Error::History(_))));
        cut_power(fixture);
        assert_eq!(fixture.get_status_lines(), ["deleted a"]);
        assert_eq!(fixture.list_warnings(WarningKind::PossiblyDamaged), ["a"]);
        assert!(matches!(
            fixture.commit(&[]),
            Err(Error::PossiblyDamaged(_))
        ));
    });
}

#[test]
fn a_revert_whose_manifest_cannot_be_stored_is_undone() {
    struct FullSink;
    impl RecordSink for FullSink {
        fn write_record(&self, _: Record) -> Result<(), HistoryError> {
            Err(HistoryError::Io(std::io::ErrorKind::StorageFull.into()))
        }
        fn flush(&self) -> Result<(), HistoryError> {
            Ok(())
        }
    }
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("a/b", "old"), ("c", "old")]);
        let files = make_files(&[("a", "new"), ("c", "new")]);
        let parent = fixture.get_state().id;
        let id = fixture.store_files(parent, &files);
        fixture.checkout(id).unwrap();
        let result = fixture.run(|tree, context| {
            let context = TreeContext {
                sink: &FullSink,
                ..context
            };
            pick_changes(tree, context, id, PickDirection::Reverse, Some(DESCRIPTION))
        });
        assert!(matches!(result, Err(Error::History(_))), "{result:?}");
        assert_eq!(
            (fixture.read_disk(), fixture.get_state().id),
            (files, Some(id))
        );
        assert_eq!(fixture.get_status_lines(), [""; 0]);
    });
}

#[test]
fn each_copy_of_the_base_repairs_the_other() {
    run_mounted(|| {
        let files = [("a/b/c", "1"), ("a/b.c", "2"), ("a/bc/d", "3"), ("e", "")];
        let mut fixture = Fixture::with_files(false, &files);
        for (name, is_deleted) in [
            ("base", false),
            ("base.copy", true),
            ("base", true),
            ("base.copy", false),
        ] {
            fixture.mount = None;
            let path = fixture.get_path(format!(".weir/mount/{name}"));
            let mut bytes = fs::read(&path).unwrap();
            fs::remove_file(&path).unwrap();
            if !is_deleted {
                *bytes.last_mut().unwrap() ^= 1;
                fs::write(&path, bytes).unwrap();
            }
            fixture.reopen();
            assert_eq!(fixture.read_disk(), make_files(&files));
        }
    });
}

#[test]
fn a_first_checkout_shows_its_files_after_lookups_and_without_a_base() {
    run_mounted(|| {
        for has_base in [true, false] {
            let mut fixture = Fixture::new(false);
            let files = make_files(&[("d/file", "1"), ("file", "2")]);
            let id = fixture.store_files(None, &files);
            assert!(!fixture.get_path("d/file").exists() && !fixture.get_path("file").exists());
            assert!(fixture.read_disk().is_empty());
            if !has_base {
                fs::create_dir(fixture.get_path(".weir/mount-base.new")).unwrap();
            }
            assert_eq!(fixture.checkout(id).unwrap(), 2);
            assert_eq!(fs::read(fixture.get_path("file")).unwrap(), b"2");
            assert_eq!(fixture.read_disk(), files);
            assert_eq!(fixture.get_path(".weir/mount/base").exists(), has_base);
            assert_eq!(fixture.get_status_lines(), [""; 0]);
        }
    });
}
