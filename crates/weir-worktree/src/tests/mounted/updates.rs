//! What other processes see of a mount's updates and commits.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use memmap2::Mmap;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::OFlags;
use weir_format::{Id, Kind, Mode, Reference};

use super::run_mounted;
use crate::Error;
use crate::tests::faults::{FAULTS, Fault};
use crate::tests::fixture::{Files, Fixture, assert_same_files, make_files, read_directory};
use crate::tests::operation::get_seed_count;
use crate::tests::silent_writes::map_file;

#[test]
fn no_reader_sees_an_old_file_or_listing_after_a_checkout_has_returned() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("d/version", "0"), ("d/0", "")]);
        // It stands for the current directory of a shell.
        let directory = File::open(fixture.get_path("d")).unwrap();
        let path = fixture.get_path("d");
        let read_versions = || {
            let file = File::from(
                rustix::fs::openat(&directory, "version", OFlags::RDONLY, 0.into()).unwrap(),
            );
            let read: usize = std::io::read_to_string(file).unwrap().parse().unwrap();
            // This caches the absence of the next file.
            let _ = path.join((read + 1).to_string()).exists();
            let names = fs::read_dir(&path)
                .unwrap()
                .map(|entry| entry.unwrap().file_name());
            let listed = names.filter_map(|name| name.to_str()?.parse().ok());
            Vec::from_iter([read].into_iter().chain(listed))
        };
        let (finished_version, is_finished) = (AtomicUsize::new(0), AtomicBool::new(false));
        let mut stale_versions = Vec::new();
        std::thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| {
                    while !is_finished.load(Ordering::SeqCst) {
                        let min_version = finished_version.load(Ordering::SeqCst);
                        assert!(
                            read_versions()
                                .iter()
                                .all(|&version| version >= min_version)
                        );
                    }
                });
            }
            for version in 1..get_seed_count(1000) as usize {
                let text = version.to_string();
                let id = fixture.store_files(
                    None,
                    &make_files(&[("d/version", &text), (&format!("d/{text}"), "")]),
                );
                let result = fixture.checkout(id);
                finished_version.store(version, Ordering::SeqCst);
                if result.is_err()
                    || version % 3 == 0
                        && !(path.join(text).exists() && read_versions() == [version; 2])
                {
                    stale_versions.push(version);
                }
            }
            is_finished.store(true, Ordering::SeqCst);
        });
        assert_eq!(stale_versions, [0; 0]);
    });
}

#[test]
fn a_file_that_is_open_or_mapped_keeps_its_content() {
    run_mounted(|| {
        let paths = ["mapped", "open"];
        let mut fixture = Fixture::with_files(false, &paths.map(|path| (path, "old")));
        let open_file = File::open(fixture.get_path("open")).unwrap();
        // SAFETY: nothing truncates the file.
        let mapping =
            unsafe { Mmap::map(&File::open(fixture.get_path("mapped")).unwrap()) }.unwrap();
        let files = make_files(&paths.map(|path| (path, "newer")));
        let id = fixture.store_files(None, &files);
        fixture.checkout(id).unwrap();
        assert_eq!(fixture.read_disk(), files);
        assert_eq!(std::io::read_to_string(open_file).unwrap(), "old");
        assert_eq!(&*mapping, b"old");
    });
}

#[test]
fn store_through_a_mapping_reaches_its_backing_file_without_a_command() {
    run_mounted(|| {
        let fixture = Fixture::with_files(false, &[("file", "old")]);
        let mut mapping = map_file(&fixture, "file");
        mapping.copy_from_slice(b"new");
        // The kernel's own writeback starts after 30 s.
        let deadline = Instant::now() + Duration::from_secs(20);
        while !fs::read_dir(fixture.get_path(".weir/mount/files"))
            .unwrap()
            .any(|entry| fs::read(entry.unwrap().path()).is_ok_and(|content| content == b"new"))
        {
            assert!(Instant::now() < deadline, "no backing file has the store");
            std::thread::sleep(Duration::from_millis(20));
        }
    });
}

#[test]
fn only_a_changed_file_gets_a_new_inode_and_mtime() {
    run_mounted(|| {
        let paths = ["changed", "committed", "unchanged"];
        let mut fixture = Fixture::with_files(false, &paths.map(|path| (path, "old")));
        let identify_files = |fixture: &Fixture| {
            paths.map(|path| {
                fixture
                    .read_stat(path.as_bytes())
                    .map(|stat| (stat.modified, stat.inode))
            })
        };
        fixture.write("committed", "new");
        let before = identify_files(&fixture);
        fixture.commit(&[]).unwrap();
        let id = fixture.store_files(
            None,
            &make_files(&[
                ("changed", "new"),
                ("committed", "new"),
                ("unchanged", "old"),
            ]),
        );
        fixture.checkout(id).unwrap();
        fixture.mount = None;
        fixture.reopen();
        let after = identify_files(&fixture);
        assert!(after[0].unwrap().0 > before[1].unwrap().0);
        assert_eq!(after[1..], before[1..]);
    });
}

#[test]
fn the_stats_of_unedited_files_equal_those_of_lstat() {
    run_mounted(|| {
        let paths = ["d/edited", "d/unedited", "d", "absent/unedited", "other"];
        let files = [("d/edited", "old"), ("d/unedited", "text"), ("other", "")];
        let mut fixture = Fixture::with_files(false, &files);
        fixture.write("d/edited", "new");
        let stats = fixture.run(|tree, _| {
            tree.kind
                .read_mounted_stats(tree, &paths.map(str::as_bytes))
        });
        let stats = stats.unwrap().unwrap();
        assert_eq!(
            Vec::from_iter(stats.iter().map(Option::is_some)),
            [false, true, false, false, true]
        );
        for (path, stat) in paths.iter().zip(stats) {
            let Some(stat) = stat else { continue };
            let expected = fixture.read_stat(path.as_bytes()).unwrap();
            assert_eq!(
                (
                    stat.device,
                    stat.inode,
                    stat.size,
                    stat.modified.into(),
                    stat.changed.into()
                ),
                (
                    expected.device,
                    expected.inode,
                    expected.size,
                    expected.modified,
                    expected.changed
                )
            );
            assert_eq!(stat.modified - stat.changed, 1_000_000_000);
        }
    });
}

#[test]
fn stats_of_the_files_of_an_update_follow_a_later_rename() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("a", "")]);
        let id = fixture.store_files(None, &make_files(&[("a", "first"), ("b", "second")]));
        fixture.checkout(id).unwrap();
        fs::rename(fixture.get_path("a"), fixture.get_path("b")).unwrap();
        let stats = fixture.run(|tree, _| tree.kind.read_mounted_stats(tree, &[b"a", b"b"]));
        let sizes = (stats.unwrap().unwrap().into_iter()).map(|stat| Some(stat?.size));
        assert_eq!(Vec::from_iter(sizes), [None, Some(5)]);
    });
}

#[test]
fn each_store_through_a_mapping_is_found_by_the_next_command() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("a", "old")]);
        let mut mapping = map_file(&fixture, "a");
        for number in 100..400 {
            assert_eq!(fixture.get_status_lines(), [""; 0]);
            mapping.copy_from_slice(number.to_string().as_bytes());
            let id = fixture
                .commit(&[])
                .unwrap_or_else(|error| panic!("store {number}: {error}"));
            assert_eq!(
                fixture.read_manifest_files(Some(id)),
                make_files(&[("a", &number.to_string())])
            );
        }
    });
}

#[test]
fn an_edit_after_the_plan_is_kept_and_cancels_the_checkout() {
    run_mounted(|| {
        for path in ["modified", "deleted", "added", "directory"] {
            let mut fixture =
                Fixture::with_files(false, &[("deleted", "old"), ("modified", "old")]);
            let (state, mut files) = (fixture.get_state(), fixture.read_disk());
            let id = fixture.store_files(
                None,
                &make_files(&[("added", ""), ("directory/file", ""), ("modified", "new")]),
            );
            let edited_path = fixture.get_path(path);
            let edit = Fault::Run(Box::new(|| fs::write(edited_path, "edit").unwrap()));
            FAULTS.with_borrow_mut(|faults| faults.scheduled = Some((0, edit)));
            assert!(matches!(
                fixture.checkout(id),
                Err(Error::ConcurrentModification(_))
            ));
            files.extend(make_files(&[(path, "edit")]));
            assert_eq!((fixture.get_state(), fixture.read_disk()), (state, files));
            assert_eq!(fixture.get_status_lines().len(), 1);
        }
    });
}

#[test]
fn a_writable_open_during_a_checkout_cancels_it_before_any_write() {
    run_mounted(|| {
        for path in ["modified", "deleted"] {
            let mut fixture =
                Fixture::with_files(false, &[("deleted", "old"), ("modified", "old")]);
            let id = fixture.store_files(None, &make_files(&[("modified", "new")]));
            let edited_path = fixture.get_path(path);
            let (sender, receiver) = std::sync::mpsc::channel();
            let open = Fault::Run(Box::new(move || {
                let file = File::options().append(true).open(edited_path);
                sender.send(file.unwrap()).unwrap();
            }));
            FAULTS.with_borrow_mut(|faults| faults.scheduled = Some((0, open)));
            let result = fixture.checkout(id);
            receiver.try_recv().unwrap().write_all(b" edit").unwrap();
            assert!(
                matches!(result, Err(Error::ConcurrentModification(_))),
                "{result:?}"
            );
            assert_eq!(fs::read(fixture.get_path(path)).unwrap(), b"old edit");
            assert_eq!(fixture.get_status_lines(), [format!("modified {path}")]);
        }
    });
}

#[test]
fn a_file_of_several_chunks_is_read_at_any_offset_and_edited() {
    run_mounted(|| {
        let mut fixture = Fixture::new(false);
        let mut content = vec![0; 9 << 20];
        ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut content);
        let create_files =
            |content: &[u8]| Files::from([(b"\xff\n".to_vec(), (Mode::File, content.to_vec()))]);
        let id = fixture.store_files(None, &create_files(&content));
        fixture.checkout(id).unwrap();
        let file = File::options()
            .read(true)
            .write(true)
            .open(fixture.get_path(b"\xff\n"))
            .unwrap();
        assert_eq!(file.metadata().unwrap().size(), content.len() as u64);
        for (index, expected) in content.chunks(300_001).enumerate().rev() {
            let mut actual = vec![0; expected.len()];
            file.read_exact_at(&mut actual, index as u64 * 300_001)
                .unwrap();
            assert!(actual == expected, "part {index}");
        }
        content[5 << 20] ^= 1;
        file.write_all_at(&content[5 << 20..][..1], 5 << 20)
            .unwrap();
        drop(file);
        fixture.commit(&[]).unwrap();
        fixture.mount = None;
        fixture.reopen();
        assert_same_files(&fixture.read_disk(), &create_files(&content), "the commit");
        assert_eq!(
            fs::read_dir(fixture.get_path(".weir/mount/files"))
                .unwrap()
                .count(),
            0
        );
    });
}

#[test]
fn a_missing_blob_fails_only_the_reads_of_its_file() {
    run_mounted(|| {
        let fixture = Fixture::with_files(false, &[("d/intact", "intact"), ("d/missing", "lost")]);
        fixture
            .repository
            .remove_artifact(Reference::blob(Id::compute(Kind::Blob, b"lost")));
        assert_eq!(
            fs::read_dir(fixture.get_path("d"))
                .unwrap()
                .map(Result::unwrap)
                .count(),
            2
        );
        assert_eq!(fs::read(fixture.get_path("d/intact")).unwrap(), b"intact");
        assert_eq!(
            fs::read(fixture.get_path("d/missing"))
                .unwrap_err()
                .raw_os_error(),
            Some(libc::EIO)
        );
    });
}

#[test]
fn a_mount_does_not_change_a_copy_made_with_hard_links() {
    run_mounted(|| {
        let mut fixture = Fixture::new(false);
        fixture.write("a", "old");
        fixture.mount = None;
        let copy = fixture.directory.path().join("copy");
        let mut command = std::process::Command::new("cp");
        assert!(
            command
                .arg("-al")
                .args([&fixture.get_path(".weir/mount"), &copy])
                .status()
                .unwrap()
                .success()
        );
        let before = read_directory(&copy);
        fixture.reopen();
        fixture.write("a", "new");
        fixture.write("b", "new");
        assert_eq!(read_directory(&copy), before);
    });
}

#[test]
fn a_replaced_file_is_changed_and_reopened_through_its_descriptor() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("open", "old")]);
        let file = File::open(fixture.get_path("open")).unwrap();
        let id = fixture.store_files(None, &make_files(&[("open", "new")]));
        fixture.checkout(id).unwrap();
        file.set_permissions(file.metadata().unwrap().permissions())
            .unwrap();
        let path = format!(
            "/proc/thread-self/fd/{}",
            std::os::fd::AsRawFd::as_raw_fd(&file)
        );
        fs::write(&path, "edit").unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), "edit");
    });
}

#[test]
fn a_file_that_once_had_a_second_name_is_committed_after_a_remount() {
    run_mounted(|| {
        for changes_mode in [false, true] {
            let mut fixture = Fixture::with_files(false, &[("d/file", "first")]);
            fs::hard_link(fixture.get_path("d/file"), fixture.get_path("link")).unwrap();
            fs::write(fixture.get_path("link"), "next").unwrap();
            fixture.remove(b"link");
            fixture.commit(&[]).unwrap();
            fixture.mount = None;
            fixture.reopen();
            // The first scan of a connection examines every file.
            assert!(fixture.get_status_lines().is_empty());
            let path = fixture.get_path("d/file");
            if changes_mode {
                rustix::fs::chmod(path, 0o755.into()).unwrap();
            } else {
                fs::write(path, "last").unwrap();
            }
            fixture.write("other", "");
            let id = fixture.commit(&[]).unwrap();
            let files = fixture.read_manifest_files(Some(id));
            assert_same_files(&files, &fixture.read_disk(), "the commit");
        }
    });
}
