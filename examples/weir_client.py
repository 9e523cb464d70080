"""A client of weir's HTTP API that uses only the Python standard library (3.11 or later).

Usage:
    python3 weir_client.py CLIENT_TOML push -m MESSAGE [--branch NAME] [--allow-credentials] FILE...
    python3 weir_client.py CLIENT_TOML follow [--from-start] [--count N]
"""

import argparse
import base64
import http.client
import json
import os
import ssl
import stat
import sys
import time
import tomllib
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

JsonObject = dict[str, Any]
Result = TypeVar("Result")

SOCKET_TIMEOUT_SECONDS = 60.0
RETRY_DELAY_SECONDS = 0.2
MAX_ATTEMPT_COUNT = 10
WAIT_SECONDS = 10


class WeirError(Exception):
    """An error document that a hub or a daemon returned."""

    def __init__(self, error: JsonObject) -> None:
        super().__init__(f"{error['code']}: {error['message']}")
        self.code: str = error["code"]
        self.retryable: bool = error["retryable"]
        self.fields = error


@dataclass
class Client:
    """Sends each request to one hub, and moves to the next hub after a retryable failure."""

    addresses: list[str]
    token: str
    tls_context: ssl.SSLContext
    hub_index: int = 0
    allow_credentials: bool = False

    @classmethod
    def load(cls, config_path: Path) -> "Client":
        """Reads the hub addresses, CA certificate and, unless WEIR_TOKEN is set, the token."""
        config = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
        return cls(
            addresses=[hub["address"] for hub in config["hubs"]],
            token=os.environ.get("WEIR_TOKEN") or config["token"],
            tls_context=ssl.create_default_context(cadata=config["ca_certificate"]),
        )

    def send_once(self, method: str, target: str, body: bytes | None) -> http.client.HTTPResponse:
        """Sends one request to the current hub. Raises WeirError unless the status is 200."""
        connection = http.client.HTTPSConnection(
            self.addresses[self.hub_index], context=self.tls_context, timeout=SOCKET_TIMEOUT_SECONDS
        )
        headers = {"Authorization": f"Bearer {self.token}", "Connection": "close"}
        connection.request(method, target, body, headers)
        response = connection.getresponse()
        if response.status != http.client.OK:
            with response:
                raise WeirError(json.load(response)["error"])
        return response

    def run_with_retries(self, operation: Callable[[], Result]) -> Result:
        """Runs `operation`, with retries. Every write is idempotent, so a retry is safe."""
        for _ in range(MAX_ATTEMPT_COUNT - 1):
            # Threads that fail at one hub together must all move to the same next one.
            next_index = (self.hub_index + 1) % len(self.addresses)
            try:
                return operation()
            except WeirError as error:
                if not error.retryable:
                    raise
            except (OSError, http.client.HTTPException):
                pass
            self.hub_index = next_index
            time.sleep(RETRY_DELAY_SECONDS)
        return operation()

    def request_bytes(self, method: str, target: str, body: bytes | None = None) -> bytes:
        """Sends a request and reads the response. One that is cut off is retried too."""

        def exchange_messages() -> bytes:
            with self.send_once(method, target, body) as response:
                return response.read()

        return self.run_with_retries(exchange_messages)

    def request_json(self, method: str, target: str, body: bytes | None = None) -> JsonObject:
        """Sends a request and parses the response."""
        document: JsonObject = json.loads(self.request_bytes(method, target, body))
        return document

    def list_records(self, path: str, key: str, **parameters: str) -> Iterator[JsonObject]:
        """Yields the records under `key` from every page of a list."""
        while True:
            page = self.request_json("GET", f"{path}?{urlencode(parameters)}")
            yield from page[key]
            if page["next_cursor"] is None:
                return
            parameters["cursor"] = page["next_cursor"]

    def read_file(self, manifest_id: str, path: str) -> bytes:
        """Returns one file of a manifest, after waiting for the manifest to become visible."""
        target = f"/v1/manifests/{manifest_id}/files/{quote(path)}?wait_seconds={WAIT_SECONDS}"
        return self.request_bytes("GET", target)

    def resolve_branch(self, branch: str) -> str | None:
        """Returns an open head of `branch`, or its landed commit, or None if it has no commit."""
        for head in self.list_records("/v1/leaves", "leaves", branch=branch, open="true"):
            if not head["fork"]:
                return str(head["id"])
        try:
            return str(self.request_json("GET", f"/v1/revision?name={quote(branch)}")["id"])
        except WeirError as error:
            if error.code != "not_found":
                raise
            return None

    def resolve_on_serving_hub(self, branch: str) -> str | None:
        """As `resolve_branch`, but not on a full or isolated hub, whose heads may be stale."""
        while True:
            self.request_bytes("GET", "/healthz")
            serving_index = self.hub_index
            head = self.resolve_branch(branch)
            if self.hub_index == serving_index:
                return head

    def send_write(self, path: str, body: bytes) -> JsonObject:
        """Posts `body`, which the hub searches for credentials unless they are allowed."""
        query = "?allow_credentials=true" if self.allow_credentials else ""
        return self.request_json("POST", path + query, body)

    def upload_content(self, content: bytes) -> JsonObject:
        """Returns the fields with which a manifest's entry names or carries `content`."""
        try:
            blob = self.send_write("/v1/blobs", content)
        except WeirError as error:
            if error.code != "credentials_found":
                raise
            # With the entry's path, the hub can tell a test's key or an earlier version's token.
            return {"base64": base64.b64encode(content).decode()}
        return {"id": blob["id"], "kind": blob["kind"]}

    def push_files(
        self,
        files: Mapping[str, bytes],
        branch: str,
        message: str,
        executable_paths: frozenset[str] = frozenset(),
    ) -> JsonObject:
        """Pushes a check-in that writes `files` on top of the commit that `branch` names."""
        parent = self.resolve_on_serving_hub(branch)
        entries = []
        for path, content in files.items():
            mode = "executable" if path in executable_paths else "file"
            entries.append({"path": path, "mode": mode} | self.upload_content(content))
        manifest = {
            "parents": [] if parent is None else [parent],
            "baseline": "auto",
            "branch": branch,
            "author": "python-example",
            "time": datetime.now(UTC).isoformat(timespec="seconds"),
            "message": message,
            "entries": entries,
        }
        return self.send_write("/v1/manifests", json.dumps(manifest).encode())

    def follow_events(self, cursor: str | None = None, **filters: str) -> Iterator[JsonObject]:
        """Yields each new manifest, or each new tip of `branch`, after `cursor`, at least once.

        Once a hub has answered, it waits out any outage of the hubs.
        """
        has_connected = False

        def open_stream(target: str) -> http.client.HTTPResponse:
            nonlocal has_connected
            try:
                return self.send_once("GET", target, None)
            except WeirError:
                has_connected = True
                raise

        while True:
            parameters = filters if cursor is None else filters | {"cursor": cursor}
            target = f"/v1/events?{urlencode(parameters)}"
            try:
                response = self.run_with_retries(partial(open_stream, target))
            except (OSError, http.client.HTTPException):
                if has_connected:
                    continue
                raise
            except WeirError as error:
                if has_connected and error.retryable:
                    continue
                if error.code != "invalid_cursor":
                    raise
                # This hub linked the manifests in another order: replay, so that none is missed.
                cursor = "start"
                continue
            has_connected = True
            with response:
                for event in parse_events(response):
                    cursor = event["id"]
                    if event["event"] == "manifest":
                        yield json.loads(event["data"])


def parse_events(response: http.client.HTTPResponse) -> Iterator[dict[str, str]]:
    """Yields the fields of each complete server-sent event, until the connection ends."""
    fields: dict[str, str] = {}
    try:
        for line in response:
            name, _, value = line.decode().rstrip("\n").partition(": ")
            if name:
                fields[name] = value
            elif line == b"\n" and fields:
                yield fields
                fields = {}
    except (OSError, http.client.HTTPException):
        return


def parse_arguments() -> argparse.Namespace:
    """Parses the command line."""
    parser = argparse.ArgumentParser(description="Push a check-in to weir, or follow its events.")
    parser.add_argument("config", type=Path, help="the path of client.toml")
    commands = parser.add_subparsers(dest="command", required=True)
    push = commands.add_parser("push", help="push FILEs, under their relative paths")
    push.add_argument("-m", "--message", required=True)
    push.add_argument("--branch", default="main")
    push.add_argument("--allow-credentials", action="store_true", help="push tokens and keys too")
    push.add_argument("files", nargs="+", type=Path, metavar="FILE")
    follow = commands.add_parser("follow", help="print newly visible manifests, one a line")
    follow.add_argument("--from-start", action="store_true", help="replay the timeline first")
    follow.add_argument("--count", type=int, help="exit after COUNT manifests")
    return parser.parse_args()


def main() -> None:
    """Runs the command line."""
    arguments = parse_arguments()
    try:
        client = Client.load(arguments.config)
        if arguments.command == "push":
            client.allow_credentials = arguments.allow_credentials
            files = {path.as_posix(): path.read_bytes() for path in arguments.files}
            executable_paths = frozenset(
                path for path in files if Path(path).stat().st_mode & stat.S_IXUSR
            )
            result = client.push_files(files, arguments.branch, arguments.message, executable_paths)
            print(json.dumps(result))
        else:
            events = client.follow_events("start" if arguments.from_start else None)
            for manifest in islice(events, arguments.count):
                print(json.dumps(manifest), flush=True)
    except (WeirError, OSError, http.client.HTTPException) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
