//! Runs the tests that hold for both kinds of tree on mounted ones, and has those that only a mount needs.

mod attributes;
mod build_directories;
pub(crate) mod delayed_replies;
mod differential;
mod foreign_mounts;
mod merges;
mod recovery;
mod shared_content;
mod updates;

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use parking_lot::RwLock;
use weir_history::History;
use weir_os::process::unshare_descriptors;

use super::faults::report_skip;
use super::model::check_random_commands;
use super::operation::get_seed_count;
use crate::Result;
use crate::mount::{
    ContentService, MountServer, check_mounting_is_permitted, create_mounted_tree, unmount_tree,
};

/// Is held for writing while the shared descriptor table is copied, and for reading by each command of a fixture.
pub(super) static DESCRIPTOR_COPY_LOCK: RwLock<()> = RwLock::new(());

thread_local! {
    static MOUNTS_TREES: Cell<bool> = const { Cell::new(false) };
    /// Whether a server that this thread starts rewrites its log when it stops.
    pub(crate) static REWRITES_LOG: Cell<bool> = const { Cell::new(true) };
}

/// Runs `test` with fixtures whose trees are mounted, with and without a rewrite of the log between mounts.
fn run_mounted(test: impl Fn() + Sync) {
    if let Err(error) = check_mounting_is_permitted() {
        return report_skip(&error.to_string());
    }
    let run_test = |rewrites_log| {
        // The server copies its descriptor table often, and the kernel grants no lease on a file that a copy has open.
        let guard = DESCRIPTOR_COPY_LOCK.write();
        // SAFETY: this new thread holds no descriptor.
        unsafe { unshare_descriptors() }.unwrap();
        drop(guard);
        MOUNTS_TREES.set(true);
        REWRITES_LOG.set(rewrites_log);
        test();
    };
    // With one test thread, the harness would run `test` on the main thread.
    for rewrites_log in [true, false] {
        let result = std::thread::scope(|scope| scope.spawn(|| run_test(rewrites_log)).join());
        if let Err(panic) = result {
            eprintln!("rewrites_log: {rewrites_log}");
            std::panic::resume_unwind(panic);
        }
    }
}

/// Unlike [`std::fs::File::set_len`], this does not open the file.
fn truncate_path(path: &Path, length: libc::off_t) {
    let path = std::ffi::CString::new(path.as_os_str().as_encoded_bytes()).unwrap();
    // SAFETY: `path` is a C string.
    assert_eq!(unsafe { libc::truncate(path.as_ptr(), length) }, 0);
}

/// Sets a lock of `lock_type` on all of the description `file`, without waiting.
fn lock_record(file: &std::fs::File, lock_type: libc::c_int) -> std::io::Result<()> {
    let lock = libc::flock {
        l_type: lock_type as _,
        l_whence: 0,
        l_start: 0,
        l_len: 0,
        l_pid: 0,
    };
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(file);
    // SAFETY: the descriptor is open, and `lock` outlives the call.
    match unsafe { libc::fcntl(descriptor, libc::F_OFD_SETLK, &lock) } {
        0 => Ok(()),
        _ => Err(std::io::Error::last_os_error()),
    }
}

/// The server of a fixture's tree, on threads of this process.
pub(crate) struct TestMount {
    root: PathBuf,
    server_thread: Option<JoinHandle<Result<()>>>,
    _content_service: ContentService,
}

impl TestMount {
    /// Returns `None` outside [`run_mounted`].
    pub(crate) fn start(root: &Path, history: &History) -> Option<Self> {
        if !MOUNTS_TREES.get() {
            return None;
        }
        create_mounted_tree(root).unwrap();
        let content_service = ContentService::start(&root.join(".weir"), history.clone()).unwrap();
        let server = MountServer::mount(root, |_| {}).unwrap().unwrap();
        Some(Self {
            root: root.to_owned(),
            server_thread: Some(std::thread::spawn(|| server.run(|| {}))),
            _content_service: content_service,
        })
    }
}

impl Drop for TestMount {
    fn drop(&mut self) {
        unmount_tree(&self.root).unwrap();
        self.server_thread.take().unwrap().join().unwrap().unwrap();
    }
}

#[test]
fn random_commands_match_the_model() {
    run_mounted(|| check_random_commands(get_seed_count(150)));
}

macro_rules! repeat_on_mounts {
    ($($module:ident::$test:ident,)*) => {$(
        #[test]
        fn $test() {
            run_mounted(super::$module::$test);
        }
    )*};
}

repeat_on_mounts! {
    behavior::a_missing_blob_is_named_and_changes_nothing,
    behavior::a_symlink_is_replaced_and_never_followed,
    behavior::unsafe_path_arguments_are_refused_by_name,
    behavior::a_path_longer_than_path_max_allows_is_checked_out,
    behavior::force_never_deletes_a_nested_repository,
    behavior::a_restart_without_a_power_loss_keeps_deletions_and_truncations,
    behavior::leftover_markers_are_refused_unless_a_parent_documents_them,
    conflicts::each_conflict_needs_an_edit_a_chosen_version_or_a_resolve,
    conflicts::a_restore_that_deleted_a_file_of_the_merge_can_be_repeated,
    conflicts::a_restore_returns_to_the_result_of_the_merge,
    conflicts::markers_that_each_side_documents_need_no_resolve,
    conflicts::the_landing_branch_lasts_until_the_tree_leaves_the_merge_commit,
    detection::an_edit_that_keeps_size_and_mtime_is_found,
    detection::a_tracked_file_in_an_ignored_directory_is_watched,
    detection::ignore_rules_follow_git_and_weirignore_takes_precedence,
    detection::a_special_file_is_never_opened_or_committed,
    ignore_rules::the_excludes_of_git_apply_with_the_lowest_precedence_and_their_changes_are_seen,
    ignore_rules::files_stay_untracked_when_a_checkout_removes_their_rule,
    ignore_rules::tracked_files_that_a_rule_matches_follow_their_directory,
    ignore_rules::a_file_that_was_moved_to_an_ignored_path_and_edited_needs_confirmation,
    ignore_rules::restored_files_are_committed_even_if_a_rule_matches_them,
    ignore_rules::an_ignored_file_is_allowed_by_its_path_or_its_ignored_directory,
    ignore_rules::a_path_that_differs_for_the_caller_is_neither_read_nor_written,
    ignore_rules::a_new_credential_is_refused_before_any_blob_is_stored,
    other_processes::the_current_directory_of_the_caller_stays_when_it_becomes_empty,
    other_processes::new_files_follow_the_umask_of_the_caller,
}
