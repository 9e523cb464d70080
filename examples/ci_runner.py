"""A small CI runner for weir, which uses only the Python standard library (3.11.4 or later).

It runs COMMAND on each open head, and records the result as the check NAME. It also runs COMMAND on
the newest tip of the branch, because commits that pass separately can fail together, and reverts
the landing that breaks it. COMMAND is other people's code: run it in a sandbox that cannot read
TREE or CLIENT_TOML.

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
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from queue import SimpleQueue

from weir_client import RETRY_DELAY_SECONDS, Client, JsonObject, WeirError, parse_events
from weir_socket_client import LeafClient

# Extraction recurses for each directory of a path, and a valid path has up to 2,047.
RECURSION_LIMIT = 5000


def print_event(line: str) -> None:
    """Prints `line` with one write, since two threads print."""
    print(f"{line}\n", end="", flush=True)


@contextmanager
def create_directory() -> Iterator[str]:
    """Yields a temporary directory. `shutil.rmtree` cannot remove a deep one."""
    directory = tempfile.mkdtemp()
    try:
        yield directory
    finally:
        subprocess.run(["rm", "-rf", directory], check=False)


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
        try:
            archive = io.BytesIO(self.client.request_bytes("GET", target))
        except WeirError as error:
            if error.code != "invalid_path":
                raise
            print(f"cannot extract {manifest_id}: {error}", file=sys.stderr)
            return False
        environment = {name: value for name, value in os.environ.items() if name != "WEIR_TOKEN"}
        with create_directory() as directory, tarfile.open(fileobj=archive) as files:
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

    def check_commit(self, manifest_id: str) -> bool:
        """Records a result on the commit, unless it has one. Returns whether it has passed."""
        target = f"/v1/manifests/{manifest_id}/checks"
        for check in self.client.request_json("GET", target)["checks"]:
            if check["name"] == self.check_name:
                return bool(check["state"] == "passed")
        state = "passed" if self.run_command(manifest_id) else "failed"
        body = json.dumps({"state": state}).encode()
        self.client.request_json("PUT", f"{target}/{self.check_name}", body)
        print_event(f"head {manifest_id} {state}")
        return state == "passed"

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
                # After a retry, requests go to another hub than the one that sent the event.
                self.client.request_bytes("GET", f"/v1/manifests/{manifest['id']}?wait_seconds=10")
                self.check_heads(branch=manifest["branch"])

    def follow_tips(self) -> None:
        """Tests the newest tip. If it fails and the last tested one passed, reverts the cause."""
        tip_id = self.get_tip()
        was_passing = tip_id is not None and self.run_command(tip_id)
        print_event(f"following {self.branch}")
        untested_ids: list[str] = []
        # The events include the commits that landed together with a later one, and were never tips.
        for commit in self.client.follow_events(tip_id or "start", branch=self.branch):
            if not commit["parents"]:
                untested_ids.clear()  # The stream has started again, after a rebuild.
            if not untested_ids:
                tip_id = self.wait_for_tip(commit["id"])
            untested_ids.append(commit["id"])
            if commit["id"] != tip_id:
                continue
            is_passing = self.run_command(commit["id"])
            print_event(f"tip {tip_id} {'passed' if is_passing else 'failed'}")
            if was_passing and not is_passing:
                self.revert_landing(self.find_breaking_commit(untested_ids))
            was_passing = is_passing
            untested_ids.clear()

    def get_tip(self) -> str | None:
        """Returns the tip of the branch, if it has one."""
        branches = self.client.request_json("GET", "/v1/branches")["branches"]
        tip_ids: dict[str, str | None] = {branch["name"]: branch["tip"] for branch in branches}
        return tip_ids.get(self.branch)

    def wait_for_tip(self, commit_id: str) -> str:
        """Returns a tip that contains `commit_id`. The hub that answers may be behind."""
        while True:
            if tip_id := self.get_tip():
                target = f"/v1/merge-base?a={tip_id}&b={commit_id}"
                if self.client.request_json("GET", target)["id"] == commit_id:
                    return tip_id
            time.sleep(RETRY_DELAY_SECONDS)

    def find_breaking_commit(self, commit_ids: list[str]) -> str:
        """Returns the commit after the newest passing one of a mainline whose last commit fails."""
        for index in range(len(commit_ids) - 1, 0, -1):
            if self.run_command(commit_ids[index - 1]):
                return commit_ids[index]
        return commit_ids[0]

    def revert_landing(self, landing_id: str) -> None:
        """Lands a revert, which must pass the check as any other commit must."""
        try:
            self.run_operation("pull")
            branch = f"revert-{landing_id[:12]}"
            self.run_operation("checkout", revision=self.branch, new_branch=branch, force=True)
            revert = self.run_operation("revert", revision=landing_id, push=True)
            if not self.check_commit(revert["id"]):
                print_event(f"cannot revert {landing_id}: the revert fails the check")
                return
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
    sys.setrecursionlimit(RECURSION_LIMIT)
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
