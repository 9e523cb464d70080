#!/usr/bin/env python3
"""Plants each bug of bugs.toml in a temporary copy of the workspace, and runs the simulator on it.

Exits with status 1 unless the unmodified code passes and every bug is caught.
"""

import argparse
import functools
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

WORKSPACE = Path(__file__).resolve().parents[3]
BUILD_COMMAND = ["cargo", "build", "--quiet", "--release", "--package", "weir-sim"]
BUILD_OPTIONS = ["--config", "profile.release.lto='off'", "--target-dir", "target"]


def apply_substitutions(crates_directory: Path, substitutions: list[dict[str, str]]) -> None:
    """Replaces each `old` text, which must occur exactly once in its file, ignoring whitespace."""
    for substitution in substitutions:
        path = crates_directory / substitution["file"]
        source = path.read_text()
        pattern = r"\s*".join(map(re.escape, "".join(substitution["old"].split())))
        parts = re.split(pattern, source)
        match_count = len(parts) - 1
        if match_count != 1:
            sys.exit(f"{substitution['file']} has {match_count} matches of {substitution['old']!r}")
        path.write_text(substitution["new"].join(parts))


def run_simulator(directory: Path, first_seed: int, seed_count: int, profile: str) -> tuple[int, str]:
    """Returns the number of failing seeds, and a summary with the first of them."""
    build = subprocess.run(
        BUILD_COMMAND + BUILD_OPTIONS, cwd=directory, capture_output=True, text=True, check=False
    )
    if build.returncode != 0:
        sys.exit(f"the build failed:\n{build.stderr}")
    command = [
        "target/release/weir-sim",
        "run",
        f"--first-seed={first_seed}",
        f"--count={seed_count}",
        f"--profile={profile}",
    ]
    run = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
    summary = re.search(r"^\d+ runs, (\d+) violations.*", run.stdout, re.MULTILINE)
    if summary is None:
        sys.exit(f"the simulator exited with status {run.returncode}:\n{run.stderr}")
    first_failure = re.search(r"^replay .{0,160}", run.stdout, re.MULTILINE)
    return int(summary[1]), summary[0] + (f"\n    {first_failure[0]}" if first_failure else "")


def main() -> int:
    """Returns the exit status."""
    bugs = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bug", action="append", choices=list(bugs), help="default: all")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=2000, help="the number of seeds for each bug")
    parser.add_argument("--check", action="store_true", help="only check that each bug applies")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        for name in ["crates", "testing"]:
            shutil.copytree(WORKSPACE / name, directory / name)
        for name in ["Cargo.toml", "Cargo.lock"]:
            shutil.copy(WORKSPACE / name, directory)
        if arguments.check:
            for substitutions in bugs.values():
                apply_substitutions(directory / "crates", substitutions)
            return 0
        profiles = {name: bugs[name][0].get("profile", "all") for name in arguments.bug or bugs}
        run_seeds = functools.partial(
            run_simulator, directory, arguments.first_seed, arguments.count
        )
        has_passed = True
        for profile in sorted(set(profiles.values())):
            failure_count, summary = run_seeds(profile)
            print(f"no bug, profile {profile}: {summary}", flush=True)
            has_passed &= failure_count == 0
        for name, profile in profiles.items():
            paths = {directory / "crates" / substitution["file"] for substitution in bugs[name]}
            originals = {path: path.read_text() for path in paths}
            apply_substitutions(directory / "crates", bugs[name])
            failure_count, summary = run_seeds(profile)
            print(f"{name}: {'caught' if failure_count else 'NOT CAUGHT'}: {summary}", flush=True)
            has_passed &= failure_count > 0
            for path, source in originals.items():
                path.write_text(source)
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
