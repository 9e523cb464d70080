"""A client of a leaf daemon's socket API that uses only the Python standard library.

It commits and checks out without starting a process:

    with LeafClient(Path("agent-1"), author="agent-1") as leaf:
        commit = leaf.run_operation("commit", message="Fix the parser", push=True)
    with LeafClient(Path("agent-2")) as leaf:
        leaf.run_operation("checkout", revision=commit["id"])

docs/reference/socket-api.md lists the operations.
"""

import json
import os
import socket
import sys
from contextlib import AbstractContextManager
from pathlib import Path

from weir_client import JsonObject, WeirError

# The daemon sends a heartbeat every second, however long an operation takes.
SILENCE_TIMEOUT_SECONDS = 30.0
# The capacity of `sun_path` on Linux.
MAX_SOCKET_PATH_BYTES = 107


def connect_socket(connection: socket.socket, path: Path) -> None:
    """Connects to the Unix socket at `path`, which may be of any length."""
    if len(os.fsencode(path)) <= MAX_SOCKET_PATH_BYTES:
        connection.connect(str(path))
        return
    descriptor = os.open(path.parent, os.O_PATH)
    try:
        connection.connect(f"/proc/self/fd/{descriptor}/{path.name}")
    finally:
        os.close(descriptor)


class LeafClient(AbstractContextManager["LeafClient"]):
    """Runs operations in one working tree, one at a time. The leaf's daemon must be running."""

    def __init__(self, tree: Path, author: str | None = None) -> None:
        self.tree = tree.resolve()
        self.author = author
        leaf_link = self.tree / ".weir/leaf"
        leaf_directory = leaf_link if leaf_link.is_symlink() else leaf_link.parent
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(SILENCE_TIMEOUT_SECONDS)
            connect_socket(connection, leaf_directory / "daemon.sock")
            # The descriptor stays open until the stream is closed too.
            self.stream = connection.makefile("rwb")

    def __exit__(self, *_: object) -> None:
        self.stream.close()

    def run_operation(
        self, operation: str, *, timeout_seconds: float | None = None, **parameters: object
    ) -> JsonObject:
        """Returns the result, or raises WeirError. After an OSError, use a new client."""
        request = {
            "operation": operation,
            "parameters": parameters,
            "tree": str(self.tree),
            "author": self.author,
            "timeout_seconds": timeout_seconds,
        }
        self.send_message(request)
        for line in self.stream:
            match json.loads(line) if line.endswith(b"\n") else None:
                case {"result": dict(result)}:
                    return result
                case {"error": error}:
                    raise WeirError(error)
                case {"callback": callback}:
                    self.answer_callback(callback)
                case {"notice": notice}:
                    print(f"notice: {notice}", file=sys.stderr)
        raise ConnectionResetError("the daemon closed the connection")

    def answer_callback(self, callback: JsonObject) -> None:
        """Shows the daemon that this process could itself read or write a directory."""
        path = Path(callback.get("path", ""))
        is_proof = path.name.startswith(".weir-access-")
        readable_paths = [self.tree / ".weir/access-key", Path("/proc/self/mountinfo")]
        content = b""
        try:
            match callback["action"]:
                case "read_file" if path in readable_paths and not path.is_symlink():
                    content = path.read_bytes()
                case "create_file" if is_proof:
                    path.touch(exist_ok=False)
                case "create_directory" if is_proof:
                    path.mkdir()
                case _:
                    raise PermissionError(f"this client refuses the callback {callback}")
        except OSError as error:
            self.send_message({"error": {"code": "forbidden", "message": str(error)}})
        else:
            self.send_message({"byte_count": len(content)}, content)

    def send_message(self, message: object, payload: bytes = b"") -> None:
        """Sends one line of JSON, and then `payload`."""
        self.stream.write(json.dumps(message).encode() + b"\n" + payload)
        self.stream.flush()
