#!/usr/bin/env python3
"""Plants the bugs of bugs.toml in a copy of the workspace, and checks that each is caught.

All bugs are in one build, and an environment variable enables one. Exits with status 1 unless each
makes a seed or a test fail that passes without it.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

WORKSPACE = Path(__file__).resolve().parents[3]
COPY_DIRECTORY = WORKSPACE / "target" / "planted"
BUG_VARIABLE = "WEIR_PLANTED_BUG"
SEED_COUNT = 2000


@dataclass(frozen=True)
class Bug:
    """One table of bugs.toml, whose header describes the fields."""

    name: str
    edits: list[dict[str, str]]
    checks: list[str] = field(default_factory=list)
    profile: str = "all"
    test: str = ""


def read_sources() -> dict[Path, bytes]:
    """Returns the content of each file that the build needs, by its relative path."""
    paths = [WORKSPACE / "Cargo.toml", WORKSPACE / "Cargo.lock"]
    for name in ["crates", "testing"]:
        paths += [path for path in (WORKSPACE / name).rglob("*") if path.is_file()]
    return {path.relative_to(WORKSPACE): path.read_bytes() for path in paths}


def plant_bug(sources: dict[Path, bytes], bug: Bug) -> None:
    """Applies the edits of `bug` to `sources`."""
    condition = (
        "bool::from({ static IS_PLANTED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| "
        f'std::env::var("{BUG_VARIABLE}").is_ok_and(|name| name == "{bug.name}")); *IS_PLANTED }})'
    )
    for edit in bug.edits:
        pattern = re.compile(r"\s*".join(map(re.escape, "".join(edit["old"].split()))).encode())
        matches = [
            (path, match)
            for path, content in sources.items()
            if path.is_relative_to(Path("crates", edit["path"]))
            for match in pattern.finditer(content)
        ]
        if len(matches) != 1:
            sys.exit(f"{bug.name}: {edit['path']} has {len(matches)} matches of {edit['old']!r}")
        path, match = matches[0]
        new_text = edit["new"].replace("PLANTED", condition).replace("OLD", edit["old"]).encode()
        sources[path] = sources[path][: match.start()] + new_text + sources[path][match.end() :]


def update_copy(sources: dict[Path, bytes]) -> None:
    """Makes the copy equal to `sources`, without touching unchanged files."""
    for name in ["crates", "testing"]:
        for path in sorted((COPY_DIRECTORY / name).rglob("*"), reverse=True):
            if path.is_file() and path.relative_to(COPY_DIRECTORY) not in sources:
                path.unlink()
            elif path.is_dir() and not any(path.iterdir()):
                path.rmdir()
    for relative_path, content in sources.items():
        path = COPY_DIRECTORY / relative_path
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def build_executable(options: list[str]) -> Path:
    """Builds the one executable of the copy that `options` select, and returns its path."""
    command = ["cargo", "build", "--quiet", "--release", "--target-dir=target", *options]
    command += ["--config=profile.release.lto='off'", "--config=profile.release.codegen-units=16"]
    command += ["--message-format=json-render-diagnostics"]
    build = subprocess.run(command, cwd=COPY_DIRECTORY, capture_output=True, text=True, check=False)
    if build.returncode != 0:
        sys.exit(f"the build failed:\n{build.stderr}")
    messages = map(json.loads, build.stdout.splitlines())
    return next(Path(message["executable"]) for message in messages if message.get("executable"))


def run_with_bug(bug_name: str, command: list[str | Path]) -> subprocess.CompletedProcess[str]:
    """Runs `command` with one bug or, if `bug_name` is empty, with none."""
    environment = os.environ | {BUG_VARIABLE: bug_name}
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


def is_caught_by_test(tests: Path, bug: Bug) -> bool:
    """Prints and returns whether `bug.test` fails because of `bug`."""
    statuses = [run_with_bug(name, [tests, bug.test]).returncode for name in ["", bug.name]]
    is_caught = statuses[0] == 0 and statuses[1] != 0
    print(f"{bug.name}:\n    {bug.test if is_caught else 'NOT CAUGHT'}", flush=True)
    return is_caught


def run_seeds(simulator: Path, bug_name: str, options: list[str]) -> str:
    """Returns the simulator's output."""
    run = run_with_bug(bug_name, [simulator, "run", *options])
    if run.returncode not in (0, 1):
        sys.exit(f"the simulator exited with status {run.returncode}:\n{run.stderr}")
    return run.stdout


def is_caught_by_seed(simulator: Path, bug: Bug, first_seed: int, should_run_all: bool) -> bool:
    """Prints and returns whether one of `bug.checks` fails because of `bug`."""
    start_time = time.monotonic()
    profile = f"--profile={bug.profile}"
    options = [profile, f"--first-seed={first_seed}", f"--count={SEED_COUNT}"]
    if not should_run_all:
        options += [f"--stop-at={check.lower()}" for check in bug.checks]
    output = run_seeds(simulator, bug.name, options)
    evidence = None
    for failure in re.finditer(r"^replay (\d+).*?: at .*?: (\w+): .{0,100}", output, re.MULTILINE):
        seed_options = [profile, f"--first-seed={failure[1]}", "--count=1"]
        if failure[2] in bug.checks and ", 0 violations" in run_seeds(simulator, "", seed_options):
            evidence = failure[0]
            break
    summary = f"{output.splitlines()[-1]}, {time.monotonic() - start_time:.0f} s"
    print(f"{bug.name}: {summary}\n    {evidence or 'NOT CAUGHT'}", flush=True)
    return evidence is not None


def main() -> int:
    """Returns the exit status."""
    tables = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())
    bugs = [Bug(name, **table) for name, table in tables.items()]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bug", action="append", choices=list(tables), help="default: all")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--all-seeds", action="store_true", help="go on after a violation")
    parser.add_argument("--check", action="store_true", help="only check that each bug applies")
    arguments = parser.parse_args()

    sources = read_sources()
    for bug in bugs:
        plant_bug(sources, bug)
    if arguments.check:
        return 0
    update_copy(sources)
    simulator = build_executable(["--package=weir-sim"])
    tests = build_executable(["--package=weir-sim", "--package=weir-sync", "--test=protocol"])
    missed_names = []
    for bug in bugs:
        if arguments.bug and bug.name not in arguments.bug:
            continue
        if bug.test:
            is_caught = is_caught_by_test(tests, bug)
        else:
            is_caught = is_caught_by_seed(simulator, bug, arguments.first_seed, arguments.all_seeds)
        if not is_caught:
            missed_names.append(bug.name)
    print(f"not caught: {', '.join(missed_names) or 'none'}")
    return 1 if missed_names else 0


if __name__ == "__main__":
    sys.exit(main())
