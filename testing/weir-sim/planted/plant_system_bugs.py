#!/usr/bin/env python3
"""Plants the bugs of system_bugs.toml in `weir`, and checks that the history checker catches each.

It needs what `weir-check local --shared-leaf` does. Exits with status 1 unless a run without a bug
passes, and each bug fails one of its checks.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from plant_bugs import Bug, build_executable, plant_bug, read_sources, run_with_bug, update_copy

LOAD_SECONDS = 45
# A run reaches some bugs only by chance.
SEEDS = range(1, 11)
CONCURRENT_RUN_COUNT = 6


def count_violations(weir: Path, checker: Path, bug: Bug, seed: int) -> dict[str, int]:
    """Runs the history checker with `bug` enabled, and returns the count of each violated check."""
    directory = tempfile.mkdtemp()
    try:
        options = [f"--weir={weir}", f"--directory={directory}", "--round-count=0"]
        options += ["--shared-leaf", f"--warm-up-seconds={LOAD_SECONDS}", "--leaf-count=1"]
        options += ["--worktree-count=1", "--commits-per-minute=60", f"--seed={seed}"]
        run = run_with_bug(bug.name, [checker, "local", *options])
    finally:
        # A deletion inside a mount that the checker has left would wait for its deleted leaf.
        subprocess.run(["rm", "-rf", "--one-file-system", directory], check=False)
    if not run.stdout:
        sys.exit(f"{bug.name}: the checker exited with status {run.returncode}:\n{run.stderr}")
    return {name: entry["count"] for name, entry in json.loads(run.stdout)["violations"].items()}


def is_caught(weir: Path, checker: Path, bug: Bug) -> bool:
    """Returns whether a run with one of `SEEDS` violates one of the checks of `bug`."""
    for seed in SEEDS:
        counts = count_violations(weir, checker, bug, seed)
        print(f"{bug.name}, seed {seed}: {counts}", flush=True)
        if counts.keys() & bug.checks:
            return True
    return False


def main() -> int:
    """Returns the exit status."""
    tables = tomllib.loads(Path(__file__).with_name("system_bugs.toml").read_text())
    bugs = [Bug(name, **table) for name, table in tables.items()]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bug", action="append", choices=list(tables), help="default: all")
    parser.add_argument("--check", action="store_true", help="only check that each bug applies")
    parser.add_argument("--binaries", type=Path, help="a directory with an earlier build")
    arguments = parser.parse_args()

    sources = read_sources()
    for bug in bugs:
        plant_bug(sources, bug)
    if arguments.check:
        return 0
    names = ["weir", "weir-check"]
    if arguments.binaries:
        weir, checker = (arguments.binaries / name for name in names)
    else:
        update_copy(sources)
        weir, checker = (build_executable([f"--package={name}", f"--bin={name}"]) for name in names)
    if not arguments.bug and (counts := count_violations(weir, checker, Bug("", []), SEEDS[0])):
        sys.exit(f"a run without a bug has the violations {counts}")
    bugs = [bug for bug in bugs if not arguments.bug or bug.name in arguments.bug]
    with ThreadPoolExecutor(CONCURRENT_RUN_COUNT) as pool:
        results = pool.map(lambda bug: is_caught(weir, checker, bug), bugs)
    missed_names = [bug.name for bug, result in zip(bugs, results, strict=True) if not result]
    print(f"not caught: {', '.join(missed_names) or 'none'}")
    return 1 if missed_names else 0


if __name__ == "__main__":
    sys.exit(main())
