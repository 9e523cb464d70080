//! A checkout that runs while the kernel has yet to cache an answer from before it.

use std::fs;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, StatxFlags, statx};
use weir_format::Mode;

use super::{run_mounted, truncate_path};
use crate::tests::fixture::{Fixture, make_files};

/// A correct checkout waits for the delayed reply, so the delay must end by itself.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(1);

struct ReplyDelay {
    thread_id: u32,
    start_sender: Sender<()>,
    end_receiver: Receiver<()>,
}

static REPLY_DELAYS: Mutex<Vec<ReplyDelay>> = Mutex::new(Vec::new());

static EDIT_DELAYS: Mutex<Vec<ReplyDelay>> = Mutex::new(Vec::new());

static EXPIRED_REPLY_THREAD_ID: AtomicU32 = AtomicU32::new(u32::MAX);

/// Whether the answer to this lookup by `thread_id` must expire at once. That is the state of an entry that was cached
/// between an update's transaction and its notifications.
pub(crate) fn take_reply_expiry(thread_id: u32) -> bool {
    EXPIRED_REPLY_THREAD_ID
        .compare_exchange(thread_id, u32::MAX, Ordering::SeqCst, Ordering::SeqCst)
        .is_ok()
}

/// The server calls this between computing and sending the answer to a lookup or a listing by `thread_id`.
pub(crate) fn delay_reply(thread_id: u32) {
    apply_delay(&REPLY_DELAYS, thread_id, MAX_REPLY_DELAY);
}

/// The server calls this before it examines an `open` or a `setattr` by `thread_id`. No checkout waits for those.
pub(crate) fn delay_edit(thread_id: u32) {
    apply_delay(&EDIT_DELAYS, thread_id, Duration::from_secs(60));
}

static FILL_DELAYS: Mutex<Vec<ReplyDelay>> = Mutex::new(Vec::new());

/// The server calls this before it stores an object in the page cache for an `open` by `thread_id`.
pub(crate) fn delay_fill(thread_id: u32) {
    apply_delay(&FILL_DELAYS, thread_id, MAX_REPLY_DELAY);
}

fn apply_delay(delays: &Mutex<Vec<ReplyDelay>>, thread_id: u32, max_delay: Duration) {
    let delay = delays
        .lock()
        .extract_if(.., |delay| delay.thread_id == thread_id)
        .next();
    if let Some(delay) = delay {
        delay.start_sender.send(()).unwrap();
        let _ = delay.end_receiver.recv_timeout(max_delay);
    }
}

#[test]
fn answer_that_a_checkout_overtakes_is_not_cached() {
    run_mounted(|| {
        // The checkout changes one name, so that no notification for another one waits for the delayed reply.
        for (name, is_listing) in [("file", true), ("file", false), ("absent", false)] {
            let mut fixture = Fixture::with_files(false, &[("other", "")]);
            let mut files = make_files(&[("d/file", "old")]);
            let old_id = fixture.store_files(None, &files);
            fixture.checkout(old_id).unwrap();
            files.extend(make_files(&[(&format!("d/{name}"), "new")]));
            let id = fixture.store_files(None, &files);
            let path = fixture.get_path("d");
            assert!(path.is_dir());
            let ((start_sender, start_receiver), (end_sender, end_receiver)) =
                (channel(), channel());
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    REPLY_DELAYS.lock().push(ReplyDelay {
                        thread_id: rustix::thread::gettid().as_raw_pid() as u32,
                        start_sender,
                        end_receiver,
                    });
                    if is_listing {
                        drop(path.read_dir().unwrap().next());
                    } else {
                        drop(path.join(name).metadata());
                    }
                });
                start_receiver
                    .recv_timeout(Duration::from_secs(60))
                    .unwrap();
                fixture.checkout(id).unwrap();
                drop(end_sender);
            });
            let actual = fs::read_to_string(path.join(name)).ok();
            assert_eq!(
                actual.as_deref(),
                Some("new"),
                "{name}, is_listing: {is_listing}"
            );
        }
    });
}

#[test]
fn edit_by_a_path_that_a_checkout_has_yet_to_invalidate_is_kept() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("other", "")]);
        let [old_id, id] = ["old", "new"].map(|text| {
            let paths = ["d/delayed", "d/probe", "d/appended", "d/script"];
            fixture.store_files(None, &make_files(&paths.map(|path| (path, text))))
        });
        fixture.checkout(old_id).unwrap();
        let path = fixture.get_path("d");
        let probe = fs::File::open(path.join("probe")).unwrap();
        assert!(path.join("appended").exists() && path.join("script").exists());
        let ((start_sender, start_receiver), (end_sender, end_receiver)) = (channel(), channel());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                REPLY_DELAYS.lock().push(ReplyDelay {
                    thread_id: rustix::thread::gettid().as_raw_pid() as u32,
                    start_sender,
                    end_receiver,
                });
                drop(path.join("delayed").metadata());
            });
            let timeout = Duration::from_secs(60);
            start_receiver.recv_timeout(timeout).unwrap();
            let (deadline, path) = (Instant::now() + timeout, &path);
            scope.spawn(move || {
                let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
                while statx(&probe, "", flags, StatxFlags::NLINK)
                    .unwrap()
                    .stx_nlink
                    > 0
                {
                    assert!(Instant::now() < deadline, "the checkout replaced no file");
                    std::thread::sleep(Duration::from_millis(1));
                }
                let file = fs::File::options().append(true).open(path.join("appended"));
                file.unwrap().write_all(b" edit").unwrap();
                fs::set_permissions(path.join("script"), fs::Permissions::from_mode(0o755))
                    .unwrap();
                drop(end_sender);
            });
            fixture.checkout(id).unwrap();
        });
        assert_eq!(
            fs::read_to_string(path.join("appended")).unwrap(),
            "new edit"
        );
        let permissions = path.join("script").metadata().unwrap().permissions();
        assert_eq!(permissions.mode() & 0o777, 0o755);
    });
}

#[test]
fn revalidation_that_a_checkout_overtakes_does_not_renew_the_old_entry() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("other", "")]);
        let [old_id, id] =
            ["old", "new"].map(|text| fixture.store_files(None, &make_files(&[("d/file", text)])));
        fixture.checkout(old_id).unwrap();
        assert!(fixture.get_path("d").is_dir());
        let path = fixture.get_path("d/file");
        let ((start_sender, start_receiver), (end_sender, end_receiver)) = (channel(), channel());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
                EXPIRED_REPLY_THREAD_ID.store(thread_id, Ordering::SeqCst);
                path.metadata().unwrap();
                REPLY_DELAYS.lock().push(ReplyDelay {
                    thread_id,
                    start_sender,
                    end_receiver,
                });
                drop(path.metadata());
            });
            start_receiver
                .recv_timeout(Duration::from_secs(60))
                .unwrap();
            fixture.checkout(id).unwrap();
            drop(end_sender);
        });
        assert_eq!(fs::read_to_string(path).unwrap(), "new");
    });
}

#[test]
fn edit_that_resolved_its_path_before_a_checkout_does_not_reach_the_replaced_file() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("other", "")]);
        let [old_id, id] = ["old", "new"].map(|text| {
            fixture.store_files(None, &make_files(&[("resolved", text), ("open", text)]))
        });
        fixture.checkout(old_id).unwrap();
        // `O_PATH` sends no open request, so it has the state of a system call that has only resolved its path.
        let resolved_file = fs::File::options()
            .read(true)
            .custom_flags(libc::O_PATH)
            .open(fixture.get_path("resolved"))
            .unwrap();
        let open_file = fs::File::open(fixture.get_path("open")).unwrap();
        fixture.checkout(id).unwrap();

        let path = format!("/proc/thread-self/fd/{}", resolved_file.as_raw_fd());
        let permissions = fs::Permissions::from_mode(0o755);
        for result in [
            fs::set_permissions(&path, permissions.clone()),
            fs::File::options().append(true).open(&path).map(drop),
        ] {
            assert_eq!(result.unwrap_err().raw_os_error(), Some(libc::ESTALE));
        }
        open_file.set_permissions(permissions).unwrap();
    });
}

#[test]
fn late_edit_by_path_reaches_the_new_file_while_the_replaced_one_is_open() {
    type Edit = fn(&Path);
    let append: Edit = |path| {
        let file = fs::File::options().append(true).open(path);
        file.unwrap().write_all(b" edit").unwrap();
    };
    let change_mode: Edit =
        |path| fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
    let truncate: Edit = |path| truncate_path(path, 1);
    let cases = [
        (append, Mode::File, "new edit"),
        (change_mode, Mode::Executable, "new"),
        (truncate, Mode::File, "n"),
    ];
    run_mounted(move || {
        for (edit, expected_mode, expected_text) in cases {
            let mut fixture = Fixture::with_files(false, &[("file", "old")]);
            let id = fixture.store_files(None, &make_files(&[("file", "new")]));
            let path = fixture.get_path("file");
            let reader = fs::File::open(&path).unwrap();
            let ((start_sender, start_receiver), (end_sender, end_receiver)) =
                (channel(), channel());
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    EDIT_DELAYS.lock().push(ReplyDelay {
                        thread_id: rustix::thread::gettid().as_raw_pid() as u32,
                        start_sender,
                        end_receiver,
                    });
                    edit(&path);
                });
                start_receiver
                    .recv_timeout(Duration::from_secs(60))
                    .unwrap();
                fixture.checkout(id).unwrap();
                drop(end_sender);
            });
            assert_eq!(
                fixture.read_disk()[&b"file"[..]],
                (expected_mode, expected_text.into())
            );
            assert_eq!(std::io::read_to_string(reader).unwrap(), "old");
        }
    });
}

#[test]
fn edit_during_a_fill_of_the_page_cache_is_not_overwritten() {
    type Edit = fn(&Path);
    let edits: [(Edit, &str); 2] = [
        (|path| fs::write(path, "new").unwrap(), "new"),
        (|path| truncate_path(path, 1), "o"),
    ];
    run_mounted(|| {
        for (edit, expected) in edits {
            let fixture = Fixture::with_files(false, &[("first", "old"), ("second", "old")]);
            // This read creates the object.
            assert_eq!(fs::read(fixture.get_path("first")).unwrap(), b"old");
            let path = fixture.get_path("second");
            let ((start_sender, start_receiver), (end_sender, end_receiver)) =
                (channel(), channel());
            let reader = std::thread::scope(|scope| {
                let thread = scope.spawn(|| {
                    FILL_DELAYS.lock().push(ReplyDelay {
                        thread_id: rustix::thread::gettid().as_raw_pid() as u32,
                        start_sender,
                        end_receiver,
                    });
                    fs::File::open(&path).unwrap()
                });
                start_receiver
                    .recv_timeout(Duration::from_secs(60))
                    .unwrap();
                edit(&path);
                drop(end_sender);
                thread.join().unwrap()
            });
            assert_eq!(std::io::read_to_string(reader).unwrap(), expected);
        }
    });
}
