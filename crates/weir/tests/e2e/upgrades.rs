//! This release beside the one before it (I18). `WEIR_PREVIOUS_BINARY` names that one's binary, which
//! `.ci/build-previous-release` builds.

mod daemons;
mod finalization;
mod git_branches;

use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use weir_check::local::{UpgradeOptions, run_upgrade};

use crate::support::{Agent, Cluster, CommandExt, build_command, can_mount_trees, report_skip};

const CURRENT_VERSION: &str = env!("CARGO_PKG_VERSION");
const PREVIOUS_VERSION: &str = "0.6.0";

/// The binary of [`PREVIOUS_VERSION`].
struct PreviousRelease(PathBuf);

impl PreviousRelease {
    /// Returns `None`, and says that the test is skipped, if there is no such binary.
    fn find() -> Option<Self> {
        let path = std::env::var_os("WEIR_PREVIOUS_BINARY");
        if path.is_none() {
            report_skip("set WEIR_PREVIOUS_BINARY to the output of .ci/build-previous-release");
        }
        path.map(|path| Self(path.into()))
    }

    /// Returns `command` with this release's binary as its program.
    fn convert_command(&self, command: &Command) -> Command {
        let mut converted = Command::new(&self.0);
        converted.args(command.get_args());
        for (name, value) in command.get_envs() {
            match value {
                Some(value) => converted.env(name, value),
                None => converted.env_remove(name),
            };
        }
        if let Some(directory) = command.get_current_dir() {
            converted.current_dir(directory);
        }
        converted
    }

    /// As [`Agent::run_json`].
    #[track_caller]
    fn run_json(&self, agent: &Agent, arguments: &[&str]) -> Value {
        let mut command = self.convert_command(&agent.build_command(arguments));
        command.arg("--json").run().expect_json()
    }

    /// As [`Cluster::clone_agent`].
    #[track_caller]
    fn clone_agent(&self, cluster: &Cluster, name: &str, options: &[&str]) -> Agent {
        let agent = Agent::new(cluster.get_root().join(name), name);
        self.convert_command(&build_command(["clone"]))
            .args([&cluster.get_client_config(), &agent.directory])
            .args(options)
            .run()
            .expect_success();
        agent
    }
}

#[test]
fn a_rolling_upgrade_a_downgrade_and_a_finalization_fail_no_task_and_keep_every_promise() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let directory = tempfile::tempdir().unwrap();
    let result = run_upgrade(UpgradeOptions {
        binary: env!("CARGO_BIN_EXE_weir").into(),
        previous_binary: previous.0,
        directory: directory.path().to_owned(),
        has_mounted_trees: can_mount_trees(),
        has_faults: false,
        max_fault_seconds: None,
        seed: 1,
    });
    let report = match result {
        Ok(report) if report.history.violations.is_empty() => report,
        _ => panic!("the history is in {:?}: {result:#?}", directory.keep()),
    };
    eprintln!("{report:#?}");
    assert_eq!(report.history.counts["faults.Terminate"], 16);
    for count in [
        "compared_trees",
        "inspected_disks",
        "backups",
        "landings",
        "token_requests",
    ] {
        assert!(report.history.counts[count] > 0, "{count} is zero");
    }
}
