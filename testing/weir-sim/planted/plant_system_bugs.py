#!/usr/bin/env python3
"""Plants the bugs of system_bugs.toml in `weir`, and checks that the history checker catches each.

It needs what `weir-check local --shared-leaf` does. Exits with status 1 unless a run without a bug
passes, and each bug fails one of its checks.
"""

import argparse
import json
import sys
import tempfile
import tomllib
from pathlib import Path

from plant_bugs import Bug, build_executable, plant_bug, read_sources, run_with_bug, update_copy

LOAD_SECONDS = 45


def count_violations(weir: Path, checker: Path, bug: Bug) -> dict[str, int]:
    """Runs the history checker with `bug` enabled, and returns the count of each violated check."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        options = [f"--weir={weir}", f"--directory={directory}", "--round-count=0"]
        options += ["--shared-leaf", f"--warm-up-seconds={LOAD_SECONDS}", "--leaf-count=1"]
        options += ["--worktree-count=1", "--commits-per-minute=60"]
        run = run_with_bug(bug.name, [checker, "local", *options])
    if not run.stdout:
        sys.exit(f"{bug.name}: the checker exited with status {run.returncode}:\n{run.stderr}")
    return {name: entry["count"] for name, entry in json.loads(run.stdout)["violations"].items()}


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
    if not arguments.bug and (counts := count_violations(weir, checker, Bug("", []))):
        sys.exit(f"a run without a bug has the violations {counts}")
    missed_names = []
    for bug in bugs:
        if arguments.bug and bug.name not in arguments.bug:
            continue
        counts = count_violations(weir, checker, bug)
        print(f"{bug.name}: {counts}", flush=True)
        if not counts.keys() & bug.checks:
            missed_names.append(bug.name)
    print(f"not caught: {', '.join(missed_names) or 'none'}")
    return 1 if missed_names else 0


if __name__ == "__main__":
    sys.exit(main())
