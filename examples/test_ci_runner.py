"""Tests ci_runner.py on a cluster of its own, with the `weir` that WEIR_BINARY names."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from weir_client import JsonObject

# The files `left` and `right` pass separately, and fail together.
COMMAND = ["sh", "-c", "test ! -e bad && ! (test -e left && test -e right)"]


class RunnerTest(unittest.TestCase):
    """The runner is a real process, beside an agent that uses the command line."""

    def run_weir(self, *arguments: str) -> JsonObject:
        command = [os.environ["WEIR_BINARY"], "--json", *arguments]
        process = subprocess.run(command, cwd=self.root, stdout=subprocess.PIPE, check=False)
        document: JsonObject = json.loads(process.stdout)
        return document

    def push_task(self, name: str) -> str:
        self.run_weir("-C", "agent", "checkout", self.root_id, "--new-branch", name)
        (self.root / "agent" / name).write_text(name)
        return str(self.run_weir("-C", "agent", "commit", "-m", name, "--push")["id"])

    def land_commit(self, manifest_id: str) -> JsonObject:
        self.run_weir("-C", "agent", "checkout", manifest_id)
        return self.run_weir("-C", "agent", "land")

    def start_runner(self) -> None:
        script = Path(__file__).with_name("ci_runner.py").resolve()
        command = [sys.executable, str(script), "cluster/ci.toml", "runner", "--", *COMMAND]
        self.runner = self.enterContext(
            subprocess.Popen(command, cwd=self.root, stdout=subprocess.PIPE, text=True)
        )
        self.addCleanup(self.runner.kill)
        self.lines: set[str] = set()

    def wait_for_line(self, expected_line: str) -> None:
        assert self.runner.stdout is not None
        while expected_line not in self.lines:
            self.lines.add(next(self.runner.stdout).strip())

    def setUp(self) -> None:
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        cluster = ["--directory", "cluster"]
        self.addCleanup(self.run_weir, "cluster", "down", *cluster)
        self.run_weir("cluster", "up", *cluster)
        self.run_weir("token", "create", "ci", "--check=ci", "--output=cluster/ci.toml", *cluster)
        for config, tree in [("cluster/client.toml", "agent"), ("cluster/ci.toml", "runner")]:
            self.addCleanup(self.run_weir, "-C", tree, "daemon", "stop")
            self.run_weir("clone", config, tree)
        (self.root / "agent/README").write_text("Hello\n")
        self.root_id = self.run_weir("-C", "agent", "commit", "-m", "Start", "--push")["id"]
        self.run_weir("branch", "protect", "main", "--require-check=ci", *cluster)

    def test_runner_gates_heads_and_reverts_the_landing_that_breaks_main(self) -> None:
        left_id = self.push_task("left")
        self.assertEqual(self.land_commit(left_id)["error"]["code"], "checks_pending")
        self.start_runner()
        self.wait_for_line("following main")
        self.wait_for_line(f"head {left_id} passed")

        bad_id, right_id = self.push_task("bad"), self.push_task("right")
        self.wait_for_line(f"head {bad_id} failed")
        self.wait_for_line(f"head {right_id} passed")
        self.assertEqual(self.land_commit(bad_id)["error"]["code"], "forbidden")
        self.land_commit(left_id)
        self.wait_for_line(f"reverted {self.land_commit(right_id)['id']}")

        self.run_weir("-C", "agent", "pull")
        files = self.run_weir("-C", "agent", "files", "main")["files"]
        self.assertEqual([file["path"] for file in files], ["README", "left"])
