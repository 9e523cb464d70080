"""A small CI runner for weir, which uses only the Python standard library (3.11.4 or later).

It runs COMMAND on each open head, and records the result as the check NAME. It also runs COMMAND on
each new tip of the branch, because commits that pass separately can fail together, and reverts the
landing that breaks it. COMMAND is other people's code: run it in a sandbox that cannot read TREE
or CLIENT_TOML.

Usage: python3 ci_runner.py CLIENT_TOML TREE [--check NAME] [--branch NAME] -- COMMAND...

CLIENT_TOML has a token from `weir token create --check NAME`. TREE is a clone of it, for reverts.
"""

import argparse
import io
import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from queue import SimpleQueue

from weir_client import RETRY_DELAY_SECONDS, Client, JsonObject, WeirError, parse_events
from weir_socket_client import LeafClient


def print_event(line: str) -> None:
    """Prints `line` with one write, since two threads print."""
    print(f"{line}\n", end="", flush=True)


@dataclass
class Runner:
    """Checks heads or tips, one at a time."""

    client: Client
    tree: Path
    check_name: str
    branch: str
    command: list[str]
    timeout_seconds: float

    def run_command(self, manifest_id: str) -> bool:
        """Returns whether the command succeeds in a fresh copy of the manifest's files."""
        target = f"/v1/manifests/{manifest_id}/archive?wait_seconds=10"
        archive = io.BytesIO(self.client.request_bytes("GET", target))
        environment = {name: value for name, value in os.environ.items() if name != "WEIR_TOKEN"}
        with tempfile.TemporaryDirectory() as directory, tarfile.open(fileobj=archive) as files:
            try:
                files.extractall(directory, filter="tar")
                process = subprocess.Popen(
                    self.command, cwd=directory, env=environment, stdout=sys.stderr, process_group=0
                )
            except (OSError, tarfile.TarError) as error:
                print(f"cannot run the command on {manifest_id}: {error}", file=sys.stderr)
                return False
            with suppress(subprocess.TimeoutExpired):
                process.wait(self.timeout_seconds)
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            return process.wait() == 0

    def check_commit(self, manifest_id: str) -> None:
        """Records a result on the commit, unless it has one."""
        target = f"/v1/manifests/{manifest_id}/checks"
        for check in self.client.request_json("GET", target)["checks"]:
            if check["name"] == self.check_name:
                return
        state = "passed" if self.run_command(manifest_id) else "failed"
        body = json.dumps({"state": state}).encode()
        self.client.request_json("PUT", f"{target}/{self.check_name}", body)
        print_event(f"head {manifest_id} {state}")

    def check_heads(self, **filters: str) -> None:
        """Checks the open heads that match `filters`, other than the branch's tip."""
        for head in self.client.list_records("/v1/leaves", "leaves", open="true", **filters):
            if head["branch"] != self.branch or head["fork"]:
                self.check_commit(head["id"])

    def follow_heads(self) -> None:
        """Checks the present open heads, and then each new one."""
        # The cursor precedes the listing, so no commit falls between the two.
        open_stream = partial(self.client.send_once, "GET", "/v1/events", None)
        with self.client.run_with_retries(open_stream) as response:
            cursor = next(parse_events(response))["id"]
        self.check_heads()
        for manifest in self.client.follow_events(cursor):
            if not manifest["closed"]:
                self.check_heads(branch=manifest["branch"])

    def follow_tips(self) -> None:
        """Reverts each landing that fails although the tip before it passed."""
        branches = self.client.request_json("GET", "/v1/branches")["branches"]
        tip_id = {branch["name"]: branch["tip"] for branch in branches}.get(self.branch)
        was_passing = tip_id is not None and self.run_command(tip_id)
        print_event(f"following {self.branch}")
        for tip in self.client.follow_events(tip_id or "start", branch=self.branch):
            is_passing = self.run_command(tip["id"])
            print_event(f"tip {tip['id']} {'passed' if is_passing else 'failed'}")
            if was_passing and not is_passing:
                self.revert_landing(tip["id"])
            was_passing = is_passing

    def revert_landing(self, landing_id: str) -> None:
        """Lands a revert, which must pass the check as any other commit must."""
        try:
            self.run_operation("pull")
            branch = f"revert-{landing_id[:12]}"
            self.run_operation("checkout", revision=self.branch, new_branch=branch, force=True)
            revert = self.run_operation("revert", revision=landing_id, push=True)
            self.check_commit(revert["id"])
            self.run_operation("land")
        except WeirError as error:
            print_event(f"cannot revert {landing_id}: {error}")
        else:
            print_event(f"reverted {landing_id}")

    def run_operation(self, operation: str, **parameters: str | bool) -> JsonObject:
        """Runs an operation in the tree, until its result is not a retryable error."""
        while True:
            try:
                with LeafClient(self.tree, author="ci") as leaf:
                    return leaf.run_operation(operation, timeout_seconds=None, **parameters)
            except WeirError as error:
                if not error.retryable:
                    raise
            time.sleep(RETRY_DELAY_SECONDS)


def main() -> None:
    """Runs until either thread fails. After a restart it checks the heads that it has missed."""
    parser = argparse.ArgumentParser(description="Check commits, and revert bad landings.")
    parser.add_argument("config", type=Path, help="the path of client.toml")
    parser.add_argument("tree", type=Path, help="a working tree with a running daemon")
    parser.add_argument("command", nargs="+")
    parser.add_argument("--check", default="ci")
    parser.add_argument("--branch", default="main")
    parser.add_argument("--timeout", type=float, default=3600, help="seconds for one COMMAND")
    arguments = parser.parse_args()
    errors: SimpleQueue[Exception] = SimpleQueue()

    def run_until_error(follow: Callable[[Runner], None]) -> None:
        try:
            runner = Runner(
                Client.load(arguments.config),
                arguments.tree,
                arguments.check,
                arguments.branch,
                arguments.command,
                arguments.timeout,
            )
            follow(runner)
        except Exception as error:
            errors.put(error)

    for follow in [Runner.follow_heads, Runner.follow_tips]:
        threading.Thread(target=run_until_error, args=[follow], daemon=True).start()
    raise errors.get()


if __name__ == "__main__":
    main()
