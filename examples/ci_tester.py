"""The part of ci_runner.py that runs the command on a commit, and records the result."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from weir_client import Client, JsonObject, WeirError

POLL_INTERVAL_SECONDS = 0.1
# Each byte may become a replacement character of 3 bytes, and a message may have 4,096.
MAX_OUTPUT_BYTES = 1000


def print_event(line: str) -> None:
    """Prints `line` with one write, since several threads print."""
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
class Tester:
    """Tests commits. Any number of threads may call it."""

    client: Client
    check_name: str
    command: list[str]
    timeout_seconds: float
    # The name of the client's token, once it has recorded a result.
    token_name: str | None = None
    # How long the last finished command took.
    duration_seconds: float = 0

    def find_failure(self, manifest_id: str, cancel: threading.Event | None = None) -> str | None:
        """Runs the command in a fresh copy of the manifest's files. Says why it fails, if so."""
        target = f"/v1/manifests/{manifest_id}/archive?wait_seconds=10"
        try:
            archive = self.client.request_bytes("GET", target)
        except WeirError as error:
            if error.code != "invalid_path":
                raise
            return f"cannot extract the files: {error}"[:MAX_OUTPUT_BYTES]
        with create_directory() as directory:
            try:
                # Threads that extract with `tarfile` would take turns, and delay every result.
                command = ["tar", "--extract", "--no-same-owner", "--file=-"]
                subprocess.run(command, cwd=directory, input=archive, check=True)
                return self.run_command(directory, cancel or threading.Event())
            except (OSError, subprocess.CalledProcessError) as error:
                return f"cannot run the command: {error}"[:MAX_OUTPUT_BYTES]

    def run_command(self, directory: str, cancel: threading.Event) -> str | None:
        """Returns the exit status and the end of the output, unless the command succeeds."""
        environment = {name: value for name, value in os.environ.items() if name != "WEIR_TOKEN"}
        start_time = time.monotonic()
        with tempfile.TemporaryFile() as output:
            process = subprocess.Popen(
                self.command,
                cwd=directory,
                env=environment,
                stdout=output,
                stderr=output,
                process_group=0,
            )
            while process.poll() is None and not cancel.wait(POLL_INTERVAL_SECONDS):
                if time.monotonic() - start_time > self.timeout_seconds:
                    break
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            if not cancel.is_set():
                self.duration_seconds = time.monotonic() - start_time
            if process.wait() == 0:
                return None
            output.seek(max(0, output.seek(0, os.SEEK_END) - MAX_OUTPUT_BYTES))
            text = output.read().decode(errors="replace")
        return f"exit status {process.returncode}\n{text}".strip()

    def record_result(self, manifest_id: str, state: str, message: str | None = None) -> None:
        """Replaces the check's result on the commit."""
        target = f"/v1/manifests/{manifest_id}/checks/{self.check_name}"
        body = json.dumps({"state": state} | ({"message": message} if message else {})).encode()
        try:
            document = self.client.request_json("PUT", target, body)
        except WeirError as error:
            if error.code != "credentials_found":
                raise
            print(f"the output for {manifest_id} has a credential", file=sys.stderr)
            return self.record_result(manifest_id, state)
        self.token_name = self.select_result(document)["set_by"]

    def get_state(self, manifest_id: str) -> str | None:
        """Returns the state of the check on the commit, if it has one."""
        document = self.client.request_json("GET", f"/v1/manifests/{manifest_id}/checks")
        state: str | None = self.select_result(document).get("state")
        return state

    def select_result(self, document: JsonObject) -> JsonObject:
        """Returns this check's record in a list of results, or an empty one."""
        return next((check for check in document["checks"] if check["name"] == self.check_name), {})

    def check_commit(
        self, manifest_id: str, noun: str, cancel: threading.Event | None = None
    ) -> bool:
        """Returns whether the command succeeds. Records that, unless `cancel` has been set."""
        failure = self.find_failure(manifest_id, cancel)
        if cancel is None or not cancel.is_set():
            state = "passed" if failure is None else "failed"
            self.record_result(manifest_id, state, failure)
            print_event(f"{noun} {manifest_id} {state}")
        return failure is None
