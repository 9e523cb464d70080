"""Tests ci_runner.py on a cluster of its own, with the `weir` that WEIR_BINARY names."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from weir_client import Client, JsonObject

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

    def start_runner(self, *arguments: str) -> None:
        script = Path(__file__).with_name("ci_runner.py").resolve()
        command = [sys.executable, str(script), "cluster/ci.toml", "runner"]
        command += arguments or ["--", *COMMAND]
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

    def test_runner_reverts_no_commit_of_a_push_whose_tip_passes(self) -> None:
        self.run_weir("branch", "unprotect", "main", "--directory", "cluster")
        self.run_weir("branch", "protect", "main", "--directory", "cluster")
        self.start_runner()
        self.wait_for_line("following main")
        (self.root / "agent/bad").write_text("bad")
        self.run_weir("-C", "agent", "commit", "-m", "Fail")
        (self.root / "agent/bad").rename(self.root / "agent/good")
        tip_id = self.run_weir("-C", "agent", "commit", "-m", "Pass", "--push")["landing_id"]
        self.wait_for_line(f"tip {tip_id} passed")
        self.assertEqual([line for line in self.lines if "revert" in line], [])

        (self.root / "agent/bad").write_text("bad")
        self.run_weir("-C", "agent", "commit", "-m", "Fail")
        (self.root / "agent/other").write_text("other")
        result = self.run_weir("-C", "agent", "commit", "-m", "Still fail", "--push")
        self.wait_for_line(f"reverted {result['landing_id']}")

    def test_runner_reverts_two_culprits_at_once_and_ends_its_own_pause(self) -> None:
        self.run_weir("branch", "protect", "main", "--tip-check=ci", "--directory", "cluster")
        self.run_weir("-C", "runner", "check", "set", self.root_id, "ci", "passed")
        names = ["left", *"abcdefghij", "right", *"klm", "bad", *"nop"]
        landing_ids = {name: self.land_commit(self.push_task(name))["id"] for name in names}
        self.run_weir("-C", "runner", "branch", "pause", "main")
        self.start_runner()
        self.wait_for_line(f"reverted {landing_ids['bad']}")
        self.assertEqual(
            {line for line in self.lines if line.startswith("reverted")},
            {f"reverted {landing_ids[name]}" for name in ["right", "bad"]},
        )

        tip_id = self.land_commit(self.push_task("later"))["id"]
        self.wait_for_line(f"tip {tip_id} passed")
        self.run_weir("-C", "agent", "pull")
        files = self.run_weir("-C", "agent", "files", "main@passed")["files"]
        expected_paths = {"README", "later", *names} - {"right", "bad"}
        self.assertEqual({file["path"] for file in files}, expected_paths)
        heads = self.run_weir("-C", "agent", "heads", "--open")["leaves"]
        self.assertEqual([head for head in heads if head["branch"].startswith("revert/")], [])
        checks = self.run_weir("-C", "agent", "check", "list", landing_ids["right"])["checks"]
        self.assertEqual([check["message"] for check in checks], ["exit status 1"])

    def test_runner_ends_its_pause_while_its_revert_waits_for_a_review(self) -> None:
        cluster = ["--directory", "cluster"]
        output = "--output=cluster/reviewer.toml"
        self.run_weir("token", "create", "reviewer", "--check=review", output, *cluster)
        self.run_weir("clone", "cluster/reviewer.toml", "reviewer", "--no-daemon")
        self.run_weir("branch", "protect", "main", "--tip-check=ci", *cluster)
        self.run_weir("-C", "runner", "check", "set", self.root_id, "ci", "passed")
        names = ["left", "right", "bad"]
        landing_ids = [self.land_commit(self.push_task(name))["id"] for name in names]
        policy = ["--tip-check=ci", "--require-check=review"]
        self.run_weir("branch", "protect", "main", *policy, *cluster)
        self.start_runner()
        self.wait_for_line("paused main")
        self.wait_for_line("resumed main")
        [line] = [line for line in self.lines if line.startswith("waiting for checks on ")]
        revert_id = line.split()[4].rstrip(":")
        self.run_weir("-C", "reviewer", "check", "set", revert_id, "review", "passed")
        self.wait_for_line(f"reverted {landing_ids[-1]}")

    def test_runner_reverts_nothing_for_a_failure_that_does_not_repeat(self) -> None:
        self.run_weir("branch", "protect", "main", "--tip-check=ci", "--directory", "cluster")
        self.start_runner("--tips-only", "--", "sh", "-c", f"! rm {self.root}/fail-once")
        self.wait_for_line("following main")
        (self.root / "fail-once").touch()
        tip_id = self.land_commit(self.push_task("task"))["id"]
        self.wait_for_line(f"tip {tip_id} failed")
        self.wait_for_line(f"tip {tip_id} passed")
        self.wait_for_line(f"tip {self.land_commit(self.push_task('later'))['id']} passed")
        self.assertEqual(
            [line for line in self.lines if not line.startswith("tip")], ["following main"]
        )

    def test_runner_gives_a_result_to_heads_that_are_hard_to_extract(self) -> None:
        client = Client.load(self.root / "cluster/client.toml")

        def write_head(branch: str, entries: list[JsonObject]) -> str:
            manifest = {"parents": [self.root_id], "baseline": self.root_id, "branch": branch}
            manifest |= {"author": "agent", "time": "2027-01-08T09:30:00Z", "message": branch}
            body = json.dumps(manifest | {"entries": entries}).encode()
            return str(client.request_json("POST", "/v1/manifests", body)["id"])

        deep_id = write_head("deep", [{"path": "d/" * 2000 + "f", "mode": "file", "text": ""}])
        body = json.dumps({"blobs": [{"text": "a\0b"}]}).encode()
        target_id = client.request_json("POST", "/v1/push?dry_run=true", body)["blobs"][0]["id"]
        # The archive is already streaming when it reaches the symlink.
        entries = [{"path": name, "mode": "file", "text": name * 2**21} for name in "abc"]
        link_id = write_head("link", [*entries, {"path": "z", "mode": "symlink", "id": target_id}])
        client.request_json("POST", "/v1/blobs", b"a\0b")
        self.start_runner()
        self.wait_for_line(f"head {deep_id} passed")
        self.wait_for_line(f"head {link_id} failed")
