"""Times the lists of open tasks, and `main@passed` beside `main`, on a cluster of its own.

The tree has 60,000 files. Each task starts at another tip, and has three commits of ten files and a
check result. It prints the milliseconds of each command's first run, and the median of 20 more.

Usage: python3 time_tasks.py WEIR [--tasks 3000]
"""

import argparse
import json
import random
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path

from ci_repair import Branch
from ci_tester import Tester
from weir_client import Client, JsonObject

PATHS = [f"d{n % 60}/e{n % 1700}/f{n}" for n in range(60_000)]
# One change in ten is of the busiest 100 files.
BUSY_FILE_COUNT = 100
REPEAT_COUNT = 20


def push_commit(client: Client, branch: str, parents: list[str], paths: list[str]) -> str:
    """Returns the id of a commit that gives each of `paths` new content."""
    manifest: JsonObject = {"parents": parents, "branch": branch, "author": branch}
    manifest |= {"baseline": "auto", "time": datetime.now(UTC).isoformat(), "message": branch}
    manifest["entries"] = [{"path": path, "mode": "file", "text": branch} for path in paths]
    return str(client.request_json("POST", "/v1/manifests", json.dumps(manifest).encode())["id"])


def push_tasks(client: Client, task_count: int) -> dict[str, set[str]]:
    """Pushes the tasks, with a landing before each. Returns the paths that each head changes."""
    main, tester = Branch(client, "main"), Tester(client, "ci", [], 0)
    root_id = push_commit(client, "main", [], PATHS)

    def push_task(number: int) -> tuple[str, set[str]]:
        generator = random.Random(number)
        source_id = push_commit(client, f"landed-{number}", [root_id], [f"landed/{number}"])
        head_id = main.land_commit(source_id)
        tester.record_result(head_id, "passed")
        changed_paths: set[str] = set()
        for _ in range(3):
            paths = {*generator.sample(PATHS, 9), generator.choice(PATHS[:BUSY_FILE_COUNT])}
            head_id = push_commit(client, f"task-{number}", [head_id], sorted(paths))
            changed_paths |= paths
        tester.record_result(head_id, "failed", "A test fails.")
        return head_id, changed_paths

    with ThreadPoolExecutor(8) as executor:
        return dict(executor.map(push_task, range(task_count)))


def time_commands(weir: Path, task_count: int, root: Path, cleanup: ExitStack) -> None:
    """Starts a cluster in `root`, and prints a line for each leaf and command."""

    def run_weir(*words: str) -> bytes:
        return subprocess.check_output([str(weir.resolve()), "--json", *words], cwd=root)

    cluster = ["--directory", "cluster"]
    run_weir("cluster", "up", *cluster)
    cleanup.callback(run_weir, "cluster", "down", *cluster)
    run_weir("token", "create", "ci", "--check=ci", "--output=cluster/ci.toml", *cluster)
    run_weir("branch", "protect", "main", "--tip-check=ci", *cluster)
    tasks = push_tasks(Client.load(root / "cluster/ci.toml"), task_count)
    for tree, scope in [("full", []), ("scoped", ["--branch=main", "--depth=1"])]:
        run_weir("clone", "cluster/client.toml", tree, "--no-checkout", "--no-git", *scope)
        cleanup.callback(run_weir, "-C", tree, "daemon", "stop")
        commands = [["files", revision, "--limit=1"] for revision in ["main", "main@passed"]]
        commands += [["heads", "--open", "--long"]]
        commands += [["heads", "--open", "--path", path] for path in [PATHS[0], "d0/e0"]]
        for command in commands:
            durations = []
            for _ in range(1 + REPEAT_COUNT):
                start_time = time.monotonic()
                output = run_weir("-C", tree, *command)
                durations.append((time.monotonic() - start_time) * 1000)
            if "--path" in command:
                expected_ids = {
                    head_id
                    for head_id, paths in tasks.items()
                    if any(f"{path}/".startswith(f"{command[-1]}/") for path in paths)
                }
                assert {head["id"] for head in json.loads(output)["leaves"]} == expected_ids
            median = statistics.median(durations[1:])
            print(f"{tree}: {' '.join(command)}: first {durations[0]:.1f}, median {median:.1f}")


def main() -> None:
    """Runs the command line."""
    parser = argparse.ArgumentParser(description="Time the lists of open tasks.")
    parser.add_argument("weir", type=Path, help="the path of the binary")
    parser.add_argument("--tasks", type=int, default=3000)
    arguments = parser.parse_args()
    with ExitStack() as cleanup:
        root = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        time_commands(arguments.weir, arguments.tasks, root, cleanup)


if __name__ == "__main__":
    main()
