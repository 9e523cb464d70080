#!/usr/bin/env python3
"""Compares weir's review commands with git's on a real history, for results and for time.

It imports GIT_DIR into a temporary cluster, and asks random questions of git, a full leaf and a
leaf of depth 1. It needs `weir` and git 2.47 on the PATH, and prints a Markdown table.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

LEAVES = ("full", "scoped")
CONFLICT = "conflict"


def run_program(*arguments: str, stdin: bytes = b"") -> bytes:
    return subprocess.run(arguments, input=stdin, stdout=subprocess.PIPE, check=True).stdout


def run_git(*arguments: str, stdin: bytes = b"") -> str:
    return run_program("git", "-C", "source.git", *arguments, stdin=stdin).decode().strip()


def list_files(tree: str) -> str:
    """Returns the mode, blob and path of each file. weir's diffs leave out submodules."""
    lines = run_git("ls-tree", "-r", tree).splitlines()
    return "\n".join(line for line in lines if not line.startswith("160000"))


def apply_patch(commit: str, patch: bytes) -> str:
    """Returns the files that `patch` makes of `commit`."""
    run_git("read-tree", commit)
    run_git("apply", "--cached", "--allow-empty", "--whitespace=nowarn", stdin=patch)
    return list_files(run_git("write-tree"))


class Comparison:
    """Asks the questions, and keeps the durations and the differences under each one's label."""

    def __init__(self, branch: str, seed: int) -> None:
        self.random = random.Random(seed)
        self.commits = run_git("rev-list", "--branches").split()
        self.mainline = run_git("rev-list", "--first-parent", branch).split()
        self.merges = run_git("rev-list", "--merges", "--branches").split()
        self.durations: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        self.item_counts: Counter[str] = Counter()
        self.difference_counts: Counter[str] = Counter()
        self.git_ids = self.map_manifests()

    def map_manifests(self) -> dict[str, str]:
        """Returns each manifest's git id, by walking both graphs from the branches' commits."""
        records = json.loads(run_program("weir", "-C", "full", "--json", "log", "--all"))
        parents = {record["id"]: record["parents"] for record in records["manifests"]}
        lines = run_git("rev-list", "--parents", "--branches").splitlines()
        git_parents = {line.split()[0]: line.split()[1:] for line in lines}
        stack = []
        for git_id in run_git("rev-parse", "--branches").split():
            log = run_program("weir", "-C", "full", "--json", "log", "-n1", git_id)
            stack.append((json.loads(log)["manifests"][0]["id"], git_id))
        git_ids: dict[str, str] = {}
        while stack:
            manifest_id, git_id = stack.pop()
            if manifest_id not in git_ids:
                git_ids[manifest_id] = git_id
                stack.extend(zip(parents[manifest_id], git_parents[git_id], strict=True))
        return git_ids

    def time_command(self, label: str, source: str, arguments: list[str]) -> tuple[int, bytes]:
        program = ["git", "-C", "source.git"] if source == "git" else ["weir", "-C", source]
        start_time = time.perf_counter()
        result = subprocess.run([*program, *arguments], capture_output=True, check=False)
        self.durations[label][source].append(time.perf_counter() - start_time)
        return result.returncode, result.stdout

    def ask_git(self, label: str, *arguments: str) -> list[str]:
        exit_status, output = self.time_command(label, "git", list(arguments))
        assert exit_status == 0, arguments
        return output.decode(errors="replace").split("\n")[:-1]

    def check_leaves(
        self,
        label: str,
        arguments: list[str],
        parse: Callable[[bytes], Sequence[Any]],
        expected: Sequence[Any],
    ) -> None:
        for leaf in LEAVES:
            exit_status, output = self.time_command(label, leaf, arguments)
            assert exit_status == 0, (leaf, arguments, output)
            self.count_differences(label, arguments, parse(output), expected)

    def count_differences(
        self, label: str, arguments: list[str], actual: Sequence[Any], expected: Sequence[Any]
    ) -> None:
        count = sum(left != right for left, right in zip(actual, expected, strict=True))
        self.item_counts[label] += len(expected)
        self.difference_counts[label] += count
        if count:
            print(f"{count} of {len(expected)} differ:", *arguments, file=sys.stderr)

    def choose_sides(self) -> list[str]:
        """Returns two commits with one merge base: the parents of a merge, or any two."""
        while True:
            sides = self.random.sample(self.commits, 2)
            if self.random.random() < 0.5:
                sides = run_git("rev-parse", f"{self.random.choice(self.merges)}^@").split()[:2]
            expected = self.ask_git("merge-base A B", "merge-base", "--all", *sides)
            self.check_leaves(
                "merge-base A B",
                ["merge-base", "--all", *sides],
                lambda output: [{self.git_ids[line] for line in output.decode().split()}],
                [set(expected)],
            )
            if len(expected) == 1:
                return sides

    def compare_diffs(self, first: str, second: str) -> None:
        arguments = ["diff", f"{first}...{second}"]
        git_arguments = [*arguments, "--no-renames", "--histogram"]
        base = run_git("merge-base", first, second)
        self.ask_git("diff A...B", *git_arguments, "--binary")
        tree = list_files(second)
        self.check_leaves("diff A...B", arguments, lambda patch: [apply_patch(base, patch)], [tree])

        def parse_counts(lines: list[str]) -> list[str]:
            return [line.rsplit(" | ", 1)[1].split()[0] for line in lines[:-1]]

        label = "diff A...B --stat"
        lines = self.ask_git(label, *git_arguments, "--stat", "--ignore-submodules")
        self.check_leaves(
            label,
            [*arguments, "--stat"],
            lambda output: parse_counts(output.decode().splitlines()),
            parse_counts(lines),
        )

    def compare_log(self, label: str, *arguments: str) -> None:
        expected = self.ask_git(label, "log", "--format=%H", "-F", "--no-mailmap", *arguments)
        order: Callable[[Any], list[str]] = list if "--first-parent" in arguments else sorted

        def parse_ids(output: bytes) -> list[list[str]]:
            records = json.loads(output)["manifests"]
            return [order(self.git_ids[record["id"]] for record in records)]

        self.check_leaves(label, ["--json", "log", *arguments], parse_ids, [order(expected)])

    def compare_blame(self, commit: str) -> None:
        """Files are drawn in proportion to their recent changes."""
        text_paths = set(run_git("grep", "-I", "-l", "", commit).splitlines())
        changed_paths = run_git("log", "-100", "--name-only", "--format=", commit).splitlines()
        paths = [path for path in changed_paths if f"{commit}:{path}" in text_paths]
        if not paths:
            return
        path = self.random.choice(paths)
        lines = self.ask_git("blame PATH", "blame", "--root", "-ls", commit, "--", path)
        self.check_leaves(
            "blame PATH",
            ["--json", "blame", path, commit],
            lambda output: [self.git_ids[line["id"]] for line in json.loads(output)["lines"]],
            [line.split()[0] for line in lines],
        )

    def compare_pick(self, command: str, start: str, commit: str) -> None:
        base, other = (commit, f"{commit}^") if command == "revert" else (f"{commit}^", commit)
        arguments = ["merge-tree", "--write-tree", f"--merge-base={base}", start, other]
        arguments.insert(0, f"--attr-source={start}")
        exit_status, output = self.time_command(command, "git", arguments)
        expected = CONFLICT if exit_status else list_files(output.split()[0].decode())
        for leaf in LEAVES:
            branch = f"pick-{self.random.getrandbits(64)}"
            run_program("weir", "-C", leaf, "checkout", start, "--force", "--new-branch", branch)
            exit_status, _ = self.time_command(command, leaf, [command, commit])
            if exit_status == 3:
                actual = CONFLICT
                run_program("weir", "-C", leaf, "merge", "--abort")
            else:
                actual = apply_patch(start, run_program("weir", "-C", leaf, "diff", start, "HEAD"))
            self.count_differences(command, [command, commit, "on", start], [actual], [expected])

    def run_round(self) -> None:
        first, second = self.choose_sides()
        self.compare_diffs(first, second)
        self.compare_log("log A..B", f"{first}..{second}")
        self.compare_log("log --first-parent", second, "--first-parent")
        author = run_git("log", "-1", "--format=%an", second)
        self.compare_log("log --author", second, f"--author={author}")
        self.compare_blame(self.random.choice([self.mainline[0], second]))
        index = self.random.randrange(len(self.mainline) - 21)
        newer, older = self.mainline[index], self.mainline[index + 20]
        self.compare_pick("cherry-pick", older, newer)
        self.compare_pick("revert", newer, older)

    def print_table(self) -> None:
        print("| Command | git | Full leaf | Leaf of depth 1 | Results that differ |")
        print("|---|---|---|---|---|")
        for label, durations in self.durations.items():
            cells = [
                f"{statistics.median(values) * 1000:,.0f} ({max(values) * 1000:,.0f})"
                for values in durations.values()
            ]
            differences = f"{self.difference_counts[label]:,} of {self.item_counts[label]:,}"
            print("|", " | ".join([f"`{label}`", *cells, differences]), "|")


def create_leaves(source: Path, branch: str) -> None:
    run_program("git", "clone", "--quiet", "--bare", "--shared", str(source), "source.git")
    run_git("commit-graph", "write", "--reachable")
    run_program("weir", "cluster", "up", "--directory", "cluster")
    run_program("weir", "clone", "cluster/client.toml", "full")
    options = ["--push", "--json", "--main-branch", branch]
    run_program("weir", "-C", "full", "git", "import", "../source.git", *options)
    run_program("weir", "clone", "cluster/client.toml", "scoped", "--branch=main", "--depth=1")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", metavar="GIT_DIR", type=Path)
    parser.add_argument("--branch", default="main")
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    source = options.source.resolve()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        try:
            create_leaves(source, options.branch)
            comparison = Comparison(options.branch, options.seed)
            for _ in range(options.rounds):
                comparison.run_round()
            comparison.print_table()
        finally:
            commands = [["-C", leaf, "daemon", "stop"] for leaf in LEAVES]
            for command in [*commands, ["cluster", "down", "--directory", "cluster"]]:
                subprocess.run(["weir", *command], capture_output=True, check=False)


if __name__ == "__main__":
    main()
