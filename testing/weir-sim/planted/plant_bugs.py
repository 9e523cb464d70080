#!/usr/bin/env python3
"""Plants the bugs of bugs.toml in a copy of the workspace, and runs the simulator on each.

All bugs are in one build, and an environment variable enables one. Exits with status 1 unless each
makes a seed fail that passes without it.
"""

import argparse
import os
import re
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

WORKSPACE = Path(__file__).resolve().parents[3]
COPY_DIRECTORY = WORKSPACE / "target" / "planted"
BUG_VARIABLE = "WEIR_PLANTED_BUG"
DEFAULT_SEED_COUNT = 1000


@dataclass(frozen=True)
class Bug:
    """One table of bugs.toml, whose header describes the fields."""

    name: str
    checks: list[str]
    edits: list[dict[str, str]]
    profile: str = "all"
    seed_count: int = DEFAULT_SEED_COUNT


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


def build_simulator(sources: dict[Path, bytes]) -> None:
    """Makes the copy equal to `sources`, and builds it. Unchanged files are not compiled again."""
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
    command = ["cargo", "build", "--quiet", "--release", "--package=weir-sim"]
    command += ["--target-dir=target", "--config=profile.release.lto='off'"]
    command += ["--config=profile.release.codegen-units=16"]
    build = subprocess.run(command, cwd=COPY_DIRECTORY, capture_output=True, text=True, check=False)
    if build.returncode != 0:
        sys.exit(f"the build failed:\n{build.stderr}")


def run_simulator(bug_name: str, options: list[str]) -> str:
    """Runs seeds with one bug or, if `bug_name` is empty, with none. Returns the output."""
    run = subprocess.run(
        [COPY_DIRECTORY / "target/release/weir-sim", "run", *options],
        env=os.environ | {BUG_VARIABLE: bug_name},
        capture_output=True,
        text=True,
        check=False,
    )
    if run.returncode not in (0, 1):
        sys.exit(f"the simulator exited with status {run.returncode}:\n{run.stderr}")
    return run.stdout


def is_bug_caught(bug: Bug, first_seed: int, should_run_all: bool) -> bool:
    """Prints and returns whether one of `bug.checks` fails because of `bug`."""
    start_time = time.monotonic()
    profile = f"--profile={bug.profile}"
    options = [profile, f"--first-seed={first_seed}", f"--count={bug.seed_count}"]
    if not should_run_all:
        options += [f"--stop-at={check.lower()}" for check in bug.checks]
    output = run_simulator(bug.name, options)
    evidence = None
    for failure in re.finditer(r"^replay (\d+).*?: at .*?: (\w+): .{0,100}", output, re.MULTILINE):
        seed_options = [profile, f"--first-seed={failure[1]}", "--count=1"]
        if failure[2] in bug.checks and ", 0 violations" in run_simulator("", seed_options):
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
    parser.add_argument("--skip-rare", action="store_true", help="skip bugs with a seed_count")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--all-seeds", action="store_true", help="go on after a violation")
    parser.add_argument("--check", action="store_true", help="only check that each bug applies")
    arguments = parser.parse_args()

    sources = read_sources()
    for bug in bugs:
        plant_bug(sources, bug)
    if arguments.check:
        return 0
    build_simulator(sources)
    missed_names = [
        bug.name
        for bug in bugs
        if bug.name in (arguments.bug or tables)
        and not (arguments.skip_rare and bug.seed_count > DEFAULT_SEED_COUNT)
        and not is_bug_caught(bug, arguments.first_seed, arguments.all_seeds)
    ]
    print(f"not caught: {', '.join(missed_names) or 'none'}")
    return 1 if missed_names else 0


if __name__ == "__main__":
    sys.exit(main())
