"""A chat completion server on loopback that gives fixed replies."""

import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

Message = dict[str, Any]


def build_shell_call(command: str) -> Message:
    """Returns a reply that asks the harness to run `command`."""
    function = {"name": "bash", "arguments": json.dumps({"command": command})}
    return {"content": "", "tool_calls": [{"id": "call", "type": "function", "function": function}]}


@contextmanager
def serve_replies(replies: list[Message]) -> Iterator[tuple[str, list[str]]]:
    """Yields the server's base URL, and the list that receives the body of each request."""
    requests: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            requests.append(self.rfile.read(int(self.headers["Content-Length"])).decode())
            if len(requests) > len(replies):
                self.send_error(400, f"the script has only {len(replies)} replies")
                return
            message = {"role": "assistant", **replies[len(requests) - 1]}
            completion = {
                "id": "completion",
                "object": "chat.completion",
                "created": 0,
                "model": "scripted",
                "choices": [{"index": 0, "message": message, "finish_reason": "stop"}],
                "usage": {"prompt_tokens": 1, "completion_tokens": 1, "total_tokens": 2},
            }
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(completion).encode())

        def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
            pass

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/v1", requests
        finally:
            server.shutdown()
