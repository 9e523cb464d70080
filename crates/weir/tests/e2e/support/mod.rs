//! Fixtures that start real hubs and leaves in temporary directories, and stop them when dropped.

mod agent;
mod cluster;
pub mod hubs;
mod process;
pub mod proxy;
pub mod socket;
mod terminal;

use std::time::{Duration, Instant};

pub use agent::Agent;
pub use cluster::Cluster;
pub use process::{
    CommandExt, Outcome, build_command, is_process_in, is_process_running, run_git, send_signal,
    write_executable,
};
pub use rustix::process::Signal;
pub use terminal::run_on_terminal;

/// Bounds every wait of a test. It is long because tests share a loaded machine.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Says that the test is skipped for `reason`. In CI it fails instead.
#[track_caller]
pub fn report_skip(reason: &str) {
    assert!(
        std::env::var_os("CI").is_none(),
        "CI must run this test: {reason}"
    );
    eprintln!("skipped: {reason}");
}

/// Returns false, and says that the test is skipped, if this process may not mount working trees.
pub fn can_mount_trees() -> bool {
    let result = weir_worktree::mount::check_mounting_is_permitted();
    result
        .inspect_err(|error| report_skip(&error.to_string()))
        .is_ok()
}

/// Polls `condition` until it holds, and panics with `description` after [`TEST_TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the string `field` of every object in the array `list`.
#[track_caller]
pub fn collect_field(list: &serde_json::Value, field: &str) -> Vec<String> {
    let items = list
        .as_array()
        .unwrap_or_else(|| panic!("expected an array: {list}"));
    items.iter().map(|item| get_string(item, field)).collect()
}

/// Returns the string `field` of `document`.
#[track_caller]
pub fn get_string(document: &serde_json::Value, field: &str) -> String {
    document[field]
        .as_str()
        .unwrap_or_else(|| panic!("expected a string {field:?} in {document}"))
        .to_owned()
}
