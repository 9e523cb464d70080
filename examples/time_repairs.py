"""Times how soon ci_runner.py repairs `main` under a stream of landings, on a cluster of its own.

Every task starts at `main@passed` and adds one file. Five pairs of them pass separately and fail
together, and two of those land within a second. It prints one JSON document, and exits with 1 if a
task got a failing tree, or any landing but the later one of each pair was reverted.

Usage: python3 time_repairs.py WEIR [--rate 500] [--test-seconds 5] [--seconds 120] [--jobs 16]
           [--seed 1]
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path

from ci_repair import Branch
from weir_client import Client, JsonObject

# When each pair's later half starts, as a fraction of the run.
PAIR_FRACTIONS = [0.05, 0.3, 0.305, 0.6, 0.8]
# It sorts before the other tasks' files, so that the first page of a tree has every pair.
PAIR_DIRECTORY = "0-pairs"
FAILURE_TEST = f"! ls {PAIR_DIRECTORY} | cut -d. -f1 | uniq -d | grep ."
REPAIR_TIMEOUT_SECONDS = 300
MAX_WAITING_TASK_COUNT = 512


@dataclass
class Fleet:
    """The tasks, and what they have seen."""

    branch: Branch
    start_ids: set[str] = field(default_factory=set)
    # The landing of each task's file, and how long that took.
    landings: dict[str, tuple[str, float]] = field(default_factory=dict)
    # When each commit of the mainline was announced, in their order.
    tip_times: dict[str, float] = field(default_factory=dict)

    def run_task(self, path: str) -> None:
        """Adds the file `path` to `main@passed`, and lands that as soon as the branch allows."""
        client = self.branch.client
        start_id = client.request_json("GET", "/v1/revision?name=main@passed")["id"]
        self.start_ids.add(start_id)
        manifest = {"parents": [start_id], "baseline": "auto", "branch": path, "author": "agent"}
        manifest |= {"time": datetime.now(UTC).isoformat(timespec="seconds"), "message": path}
        entries = [{"path": path, "mode": "file", "text": path}]
        body = json.dumps(manifest | {"entries": entries}).encode()
        source_id = client.request_json("POST", "/v1/manifests", body)["id"]
        start_time = time.monotonic()
        self.landings[path] = (self.branch.land_commit(source_id), time.monotonic() - start_time)

    def record_tip_times(self) -> None:
        """Follows the mainline for ever."""
        for commit in self.branch.client.follow_events("start", branch="main"):
            self.tip_times[commit["id"]] = time.monotonic()

    def is_failing(self, commit_id: str) -> bool:
        """Returns whether the commit has both halves of a pair."""
        target = f"/v1/manifests/{commit_id}/files?limit={2 * len(PAIR_FRACTIONS)}"
        paths = [file["path"] for file in self.branch.client.request_json("GET", target)["files"]]
        pairs = [path.split(".")[0] for path in paths if path.startswith(PAIR_DIRECTORY)]
        return len(pairs) > len(set(pairs))

    def wait_until_passed(self) -> str:
        """Returns the tip, once it is the passed tip."""
        deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
        while (record := self.branch.get_record())["tip"] != record.get("passed_tip"):
            if time.monotonic() > deadline:
                sys.exit(f"the tip has not passed within {REPAIR_TIMEOUT_SECONDS} s")
            time.sleep(0.1)
        return str(record["tip"])

    def summarize(self, tip_id: str) -> JsonObject:
        """Compares the history up to `tip_id` with what the tasks did."""
        while tip_id not in self.tip_times:
            time.sleep(0.1)
        mainline = list(self.tip_times)
        culprits, repair_seconds = set(), []
        for pair in range(len(PAIR_FRACTIONS)):
            paths = [f"{PAIR_DIRECTORY}/{pair}.{half}" for half in "ab"]
            index, path = max((mainline.index(self.landings[path][0]), path) for path in paths)
            culprits.add(path)
            repair_id = next(commit for commit in mainline[index:] if not self.is_failing(commit))
            seconds = self.tip_times[repair_id] - self.tip_times[mainline[index]]
            repair_seconds.append(round(seconds, 1))
        files = self.branch.client.list_records(f"/v1/manifests/{tip_id}/files", "files")
        reverted_paths = self.landings.keys() - {file["path"] for file in files}
        landing_seconds = sorted(seconds for _, seconds in self.landings.values())
        return {
            "landing_count": len(self.landings),
            "distinct_start_count": len(self.start_ids),
            "failing_start_count": sum(map(self.is_failing, self.start_ids)),
            "wrongly_reverted": sorted(reverted_paths ^ culprits),
            "repair_seconds": repair_seconds,
            "landing_p50_seconds": round(landing_seconds[len(landing_seconds) // 2], 3),
            "landing_max_seconds": round(landing_seconds[-1], 1),
        }


def build_schedule(arguments: argparse.Namespace) -> list[tuple[float, str]]:
    """Returns the start time and the file of each task, in order."""
    generator = random.Random(arguments.seed)
    task_count = round(arguments.rate * arguments.seconds / 60)
    schedule = [(generator.uniform(0, arguments.seconds), f"tasks/{n}") for n in range(task_count)]
    for pair, fraction in enumerate(PAIR_FRACTIONS):
        start_time = fraction * arguments.seconds
        schedule.append((start_time, f"{PAIR_DIRECTORY}/{pair}.b"))
        lead_seconds = generator.uniform(0, arguments.test_seconds)
        schedule.append((start_time - lead_seconds, f"{PAIR_DIRECTORY}/{pair}.a"))
    return sorted(schedule)


def run_fleet(arguments: argparse.Namespace, root: Path, cleanup: ExitStack) -> JsonObject:
    """Starts the cluster and the runner in `root`, runs the tasks, and returns the summary."""

    def run_weir(*words: str) -> None:
        command = [str(arguments.weir.resolve()), *words]
        subprocess.run(command, cwd=root, check=True, stdout=subprocess.DEVNULL)

    cluster = ["--directory", "cluster"]
    run_weir("cluster", "up", *cluster)
    cleanup.callback(run_weir, "cluster", "down", *cluster)
    run_weir("token", "create", "ci", "--check=ci", "--output=cluster/ci.toml", *cluster)
    fleet = Fleet(Branch(Client.load(root / "cluster/client.toml"), "main"))
    fleet.branch.client.push_files({f"{PAIR_DIRECTORY}/README": b"Pairs\n"}, "main", "Start")
    run_weir("branch", "protect", "main", "--tip-check=ci", *cluster)
    for config, tree in [("cluster/ci.toml", "runner"), ("cluster/client.toml", "agent")]:
        run_weir("clone", config, tree, "--branch=main", "--depth=1")
        cleanup.callback(run_weir, "-C", tree, "daemon", "stop")
    script = str(Path(__file__).with_name("ci_runner.py").resolve())
    command = [sys.executable, script, "cluster/ci.toml", "runner", "--tips-only"]
    command += [f"--jobs={arguments.jobs}", "--"]
    command += ["sh", "-c", f"sleep {arguments.test_seconds}; {FAILURE_TEST}"]
    runner = cleanup.enter_context(subprocess.Popen(command, cwd=root, stdout=sys.stderr))
    cleanup.callback(runner.kill)
    threading.Thread(target=fleet.record_tip_times, daemon=True).start()
    fleet.wait_until_passed()

    def count_failing_checkouts() -> int:
        """Starts a task each second in the tree of a scoped leaf."""
        failure_count = 0
        while time.monotonic() < start_time + arguments.seconds:
            run_weir("-C", "agent", "checkout", "main@passed")
            failure_count += subprocess.call(FAILURE_TEST, shell=True, cwd=root / "agent")
            time.sleep(1)
        return failure_count

    start_time = time.monotonic()
    with ThreadPoolExecutor(MAX_WAITING_TASK_COUNT) as executor:
        checkouts = executor.submit(count_failing_checkouts)
        tasks = []
        for offset_seconds, path in build_schedule(arguments):
            time.sleep(max(0, start_time + offset_seconds - time.monotonic()))
            tasks.append(executor.submit(fleet.run_task, path))
    for task in tasks:
        task.result()
    summary = fleet.summarize(fleet.wait_until_passed())
    summary["failing_start_count"] += checkouts.result()
    return summary


def main() -> None:
    """Runs the command line."""
    parser = argparse.ArgumentParser(description="Time the repairs of ci_runner.py.")
    parser.add_argument("weir", type=Path, help="the path of the binary")
    parser.add_argument("--rate", type=float, default=500, help="landings a minute")
    parser.add_argument("--test-seconds", type=float, default=5)
    parser.add_argument("--seconds", type=float, default=120, help="how long tasks start")
    parser.add_argument("--jobs", type=int, default=16, help="tests at once")
    parser.add_argument("--seed", type=int, default=1)
    with ExitStack() as cleanup:
        root = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        summary = run_fleet(parser.parse_args(), root, cleanup)
    print(json.dumps(summary))
    sys.exit(bool(summary["failing_start_count"] or summary["wrongly_reverted"]))


if __name__ == "__main__":
    main()
