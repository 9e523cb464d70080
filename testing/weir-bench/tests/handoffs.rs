//! Small runs of `fleet local` and `replay`, with and without planted wrong answers. They need `weir` beside
//! `weir-bench`, which `cargo test` builds for the whole workspace.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const SMALL_FLEET: &str = "fleet local --files 600 --hubs 2 --agents 3 --fleet-agents 24 --rate 1800 --warm-up 0 \
    --resolution-seconds 0.1 --seed 1";
/// No wrong content reaches main, so each violation is a receiver's.
const PLANTED_FLEET: &str = "--no-cgroups --duration 3 --landing-share 0 --sandbox-share 0";
const SMALL_REPLAY: &str = "replay ../source --no-cgroups --agents 2 --handoffs 5 --landings 2";

struct Benchmark {
    directory: TempDir,
}

impl Benchmark {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        for name in ["bin", "runs"] {
            fs::create_dir(directory.path().join(name)).unwrap();
        }
        Self { directory }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Replaces `program` with `script`, in which the real one is first on the `PATH` again.
    fn plant_wrapper(&self, program: &str, script: &str) {
        let path = self.get_path("bin").join(program);
        // A child of another test could inherit a descriptor of this process, and make the start fail with `ETXTBSY`.
        let mut command = Command::new("sh");
        command
            .args(["-c", r#"printf %s "$1" > "$0" && chmod 755 "$0""#])
            .arg(path);
        command.arg(format!("#!/bin/sh\nPATH=${{PATH#*:}}\n{script}\n"));
        assert!(command.status().unwrap().success());
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let search_path = format!(
            "{}:{}",
            self.get_path("bin").display(),
            std::env::var("PATH").unwrap()
        );
        let mut command = Command::new(env!("CARGO_BIN_EXE_weir-bench"));
        command
            .args(arguments.iter().flat_map(|text| text.split_whitespace()))
            .current_dir(self.get_path("runs"))
            .env("PATH", search_path);
        command
    }

    fn run_command(&self, command: &mut Command) -> Output {
        let output = command.output().unwrap();
        self.assert_nothing_remains();
        output
    }

    fn assert_nothing_remains(&self) {
        assert_eq!(fs::read_dir(self.get_path("runs")).unwrap().count(), 0);
        let prefix = self.get_path("runs").to_string_lossy().into_owned();
        assert!(
            !fs::read_to_string("/proc/self/mountinfo")
                .unwrap()
                .contains(&prefix)
        );
        for entry in fs::read_dir("/proc").unwrap() {
            let path = entry.unwrap().path();
            let environment = fs::read(path.join("environ")).unwrap_or_default();
            let is_running = String::from_utf8_lossy(&environment).contains(&prefix);
            assert!(!is_running, "{} remains", path.display());
        }
    }

    /// Returns the first line of a successful run as JSON, and its last line.
    fn read_report(&self, command: &mut Command) -> (Value, String) {
        let output = self.run_command(command);
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        let text = String::from_utf8(output.stdout).unwrap();
        let report = serde_json::from_str(text.lines().next().unwrap()).unwrap();
        (report, text.lines().last().unwrap().to_owned())
    }

    #[track_caller]
    fn assert_failure(&self, command: &mut Command, expected: &str) {
        let output = self.run_command(command);
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert!(
            !output.status.success() && text.contains(expected),
            "{text}"
        );
    }

    /// Creates a history with additions, deletions, a symlink, an executable, an ignored file and an empty commit.
    fn create_source_repository(&self) {
        let script = "git init -q source && cd source && echo '*.log' > .gitignore && echo '* text=auto' > .gitattributes
            for number in $(seq 14); do
                mkdir -p directory$number && echo \"TODO $number\" | tee -a notes $number.log > directory$number/file
                chmod +x directory$number/file && ln -sf directory$number/file link
                rm -rf directory$((number - 3))
                if [ $number = 6 ]; then git reset -q --hard; else git add --all --force; fi
                git -c user.name=a -c user.email=a@example.invalid commit -q --allow-empty -m $number
            done";
        let status = Command::new("sh")
            .args(["-ec", script])
            .current_dir(self.directory.path())
            .env("GIT_CONFIG_GLOBAL", "/dev/null")
            .status();
        assert!(status.unwrap().success());
    }
}

#[test]
fn cold_receivers_are_timed_and_a_wrong_file_fails_the_run() {
    let arguments = ["cold-receivers --files 600 --landings 60 --receivers 1 --seed 1"];
    let benchmark = Benchmark::new();
    let (report, _) = benchmark.read_report(&mut benchmark.build_command(&arguments));
    assert_eq!(report["kind"], "stale");
    let herd = ["cold-receivers --files 600 --landings 60 --receivers 3 --interval 0.1 --seed 1"];
    let (report, _) = benchmark.read_report(&mut benchmark.build_command(&herd));
    assert_eq!(report["kind"], "stale");

    let script = r#"if [ "$1" = ls-files ]; then echo wrong >"$(git ls-files | tail -1)"; fi
        exec git "$@""#;
    benchmark.plant_wrapper("git", script);
    benchmark.assert_failure(&mut benchmark.build_command(&arguments), "is wrong");
}

/// Returns false if the test must be skipped. In CI it fails instead.
fn has_privileges() -> bool {
    let is_permitted = rustix::process::geteuid().is_root()
        && weir_worktree::mount::check_mounting_is_permitted().is_ok();
    assert!(
        is_permitted || std::env::var_os("CI").is_none(),
        "CI must run this test as root"
    );
    is_permitted
}

/// Runs every part of the workload, often enough that each occurs.
fn check_whole_workload(benchmark: &Benchmark, command: &mut Command) {
    command.args(
        "--duration 6 --search-share 0.15 --sandbox-share 0.2 --large-landing-share 0.2".split(' '),
    );
    let (document, last_line) = benchmark.read_report(command);
    let report = &document["report"];
    assert_eq!(report["failures"], serde_json::json!([]));
    assert!(report["checked_search_count"].as_u64() > Some(0));
    assert_eq!(
        report["checked_git_status_count"],
        report["checked_checkout_count"]
    );
    let measures = report["measures"].as_object().unwrap();
    for name in [
        "sandbox_handoff_ms",
        "sandbox_removal_ms",
        "large_landing_file_count",
        "handoff.git_status_ms",
    ] {
        assert!(measures[name]["worst_minute"]["max"].is_number(), "{name}");
    }
    let get_total_ms =
        |measure: &Value| measure["mean"].as_f64().unwrap() * measure["count"].as_f64().unwrap();
    let stages = measures
        .iter()
        .filter(|(name, _)| name.starts_with("handoff."));
    let stage_total_ms: f64 = stages.map(|(_, measure)| get_total_ms(measure)).sum();
    assert!((stage_total_ms - get_total_ms(&measures["handoff_ms"])).abs() < 1.0);
    let (_, p99) = last_line.split_once(" handoff_p99_ms=").unwrap();
    assert!(p99.parse::<f64>().unwrap() > 0.0);
}

#[test]
fn plain_fleet_passes_its_checks() {
    let benchmark = Benchmark::new();
    check_whole_workload(
        &benchmark,
        &mut benchmark.build_command(&[SMALL_FLEET, "--no-cgroups"]),
    );
}

#[test]
fn old_tasks_and_steps_are_checked_and_reported_on_their_own() {
    let options = "--no-cgroups --duration 8 --search-share 0 --sandbox-share 0 --old-landings 120 \
        --old-task-share 0.5 --step-factors 0.5,2 --step-seconds 4";
    let benchmark = Benchmark::new();
    let (document, _) =
        benchmark.read_report(&mut benchmark.build_command(&[SMALL_FLEET, options]));
    let report = &document["report"];
    assert_eq!(report["failures"], serde_json::json!([]));
    assert!(report["measures"]["old_handoff_ms"]["max"].is_number());
    let counts = [0, 1].map(|index| report["steps"][index]["handoff_ms"]["count"].as_u64());
    assert!(Some(0) < counts[0] && counts[0] < counts[1], "{counts:?}");
}

#[test]
fn record_is_written_at_the_deadline_with_unfinished_handoffs_as_failures() {
    let benchmark = Benchmark::new();
    let mut command = benchmark.build_command(&[SMALL_FLEET, PLANTED_FLEET, "--drain-seconds 1"]);
    let output = benchmark.run_command(command.args(["--receiver-command", "sleep 300"]));
    let text = String::from_utf8(output.stdout).unwrap();
    let document: Value = serde_json::from_str(text.lines().next().unwrap()).unwrap();
    let report = &document["report"];
    let handoff = &report["measures"]["handoff_ms"];
    assert!(handoff["count"].as_u64() > Some(0) && handoff["p50"].is_null());
    assert!(report["failure_count"].as_u64() >= handoff["count"].as_u64());
}

#[test]
fn shared_fleet_runs_in_cgroups_and_removes_them() {
    if !has_privileges() {
        return;
    }
    let benchmark = Benchmark::new();
    let membership_path = benchmark.get_path("membership");
    let script = format!(
        "test $(nproc) = 1 && cat /proc/self/cgroup > {}",
        membership_path.display()
    );
    let mut command = benchmark.build_command(&[SMALL_FLEET, "--shared --machine-cores 1"]);
    check_whole_workload(&benchmark, command.args(["--receiver-command", &script]));

    let membership = fs::read_to_string(membership_path).unwrap();
    let lines = Vec::from_iter(membership.lines().filter(|line| line.contains("-machine-")));
    assert!(!lines.is_empty(), "{membership}");
    for line in lines {
        let (_, path) = line.split_once(':').unwrap();
        let directory =
            Path::new("/sys/fs/cgroup").join(path.replace(':', "").trim_start_matches('/'));
        assert!(directory.parent().unwrap().exists() && !directory.exists());
    }
}

#[test]
fn tokens_of_many_leaves_hand_off_through_a_restart_of_every_hub() {
    let benchmark = Benchmark::new();
    let arguments = "fleet many-leaves --token-leaves 3 --tokens 60 --faults kill-all --files 600 --agents 2 --rate 300 \
        --wire-rate 600 --resolution-seconds 0.1 --search-share 0 --sandbox-share 0 --setup-seconds 3 --duration 7 --seed 1";
    let (report, _) = benchmark.read_report(&mut benchmark.build_command(&[arguments]));
    let kinds = report["failure_counts_by_kind"].as_object().unwrap();
    assert!(
        !kinds.keys().any(|kind| kind.contains("token's")),
        "{kinds:?}"
    );
    let maximums = report["measures"]["token.handoff_ms"]["max"].as_array();
    assert!(maximums.unwrap().iter().any(Value::is_number));
}

#[test]
fn files_of_a_failed_commit_reach_no_later_task() {
    let options = "--no-cgroups --duration 8 --search-share 0 --sandbox-share 0 --landing-share 0.3 \
        --large-landing-share 1";
    // A commit through the socket fails while the tree has a hook.
    let toggle_hook =
        "mkdir -p .git/hooks; cd .git/hooks; rm pre-commit || ln -s /bin/false pre-commit";
    let benchmark = Benchmark::new();
    let mut command = benchmark.build_command(&[SMALL_FLEET, options]);
    let (document, last_line) =
        benchmark.read_report(command.args(["--receiver-command", toggle_hook]));
    let failures = document["report"]["failures"].to_string();
    assert!(failures.contains("hook_failed"), "{failures}");
    assert!(last_line.contains(" violations=0 "), "{last_line}");
}

#[test]
fn fleet_fails_on_a_wrong_file() {
    let benchmark = Benchmark::new();
    let mut command =
        benchmark.build_command(&[SMALL_FLEET, PLANTED_FLEET, "--no-git --search-share 0"]);
    command.args(["--receiver-command", "sed -i '1s/^/ /' */*.rs"]);
    benchmark.assert_failure(&mut command, ".rs is wrong in a checkout");
}

#[test]
fn fleet_fails_on_a_wrong_git_status() {
    for (script, expected) in [
        (
            "git \"$@\" && if [ $1 = status ]; then echo ' M phantom'; fi",
            "] }, is wrong in a checkout",
        ),
        (
            "if [ $1 = status ]; then git \"$@\" | grep -v '^ M'; else git \"$@\"; fi",
            "after edits, expected",
        ),
        (
            "git \"$@\" && if [ $1 = cat-file ]; then echo stale; fi",
            "git's HEAD is wrong in a checkout",
        ),
    ] {
        let benchmark = Benchmark::new();
        benchmark.plant_wrapper("git", script);
        let mut command =
            benchmark.build_command(&[SMALL_FLEET, PLANTED_FLEET, "--search-share 0"]);
        benchmark.assert_failure(&mut command, expected);
    }
}

#[test]
fn fleet_fails_on_a_wrong_search_result() {
    let benchmark = Benchmark::new();
    benchmark.plant_wrapper("rg", "rg \"$@\" | sed '1s/$/ /'");
    let mut command = benchmark.build_command(&[SMALL_FLEET, PLANTED_FLEET, "--search-share 0.3"]);
    benchmark.assert_failure(&mut command, "a search returned");
}

#[test]
fn interrupted_fleet_leaves_nothing_behind() {
    let benchmark = Benchmark::new();
    let marker_path = benchmark.get_path("has-received");
    let mut command = benchmark.build_command(&[SMALL_FLEET, "--no-cgroups --duration 120"]);
    command.args(has_privileges().then_some("--shared"));
    command.args([
        "--receiver-command",
        &format!("touch {}", marker_path.display()),
    ]);
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    let deadline = Instant::now() + Duration::from_secs(120);
    while !marker_path.exists() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(20));
    }
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(1));
    assert!(marker_path.exists());
    benchmark.assert_nothing_remains();
}

#[test]
fn replay_compares_both_tools() {
    let benchmark = Benchmark::new();
    benchmark.create_source_repository();
    let (report, last_line) = benchmark.read_report(&mut benchmark.build_command(&[SMALL_REPLAY]));
    for tool in ["git", "weir"] {
        assert_eq!(report[tool]["measures_ms"]["handoff"]["count"], 3);
    }
    assert!(last_line.contains(" handoff_ratio="));
}

#[test]
fn replay_fails_on_a_wrong_file_and_a_wrong_git_status() {
    for (program, fault, expected) in [
        ("rg", "echo >> notes", "a changed file is wrong with weir"),
        (
            "git",
            "[ \"$2\" != -z ] || printf ' M phantom'",
            "the receiver's git status is wrong with weir",
        ),
    ] {
        let benchmark = Benchmark::new();
        benchmark.create_source_repository();
        let script = format!("{program} \"$@\" && case $PWD in */weir/machine/*) {fault};; esac");
        benchmark.plant_wrapper(program, &script);
        benchmark.assert_failure(&mut benchmark.build_command(&[SMALL_REPLAY]), expected);
    }
}
