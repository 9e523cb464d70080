"""Times two-file handoffs between two working trees, through the socket API and the CLI in turn.

Usage: python3 time_handoff.py WEIR_BINARY SENDER_TREE RECEIVER_TREE [--count N]

It commits on the sender's branch, so use a cluster that is made for the measurement.
"""

import argparse
import json
import secrets
import statistics
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from weir_socket_client import LeafClient

FILE_NAMES = ["first.txt", "second.txt"]


def hand_off_by_socket(sender: LeafClient, receiver: LeafClient) -> None:
    """Commits, pushes and checks out over open connections."""
    commit = sender.run_operation("commit", message="Edit", push=True)
    receiver.run_operation("checkout", revision=commit["id"])


def hand_off_by_command(binary: Path, sender: Path, receiver: Path) -> None:
    """Commits, pushes and checks out with two processes."""
    output = subprocess.check_output([binary, "-C", sender, "--json", "commit", "-mEdit", "--push"])
    subprocess.check_output([binary, "-C", receiver, "checkout", json.loads(output)["id"]])


def time_handoff(hand_off: Callable[[], None], sender: Path, receiver: Path) -> float:
    """Returns the milliseconds of one handoff of new content, and checks that it has arrived."""
    contents = {name: secrets.token_hex(1024) for name in FILE_NAMES}
    for name, content in contents.items():
        (sender / name).write_text(content)
    start_time = time.perf_counter()
    hand_off()
    duration_seconds = time.perf_counter() - start_time
    if {name: (receiver / name).read_text() for name in FILE_NAMES} != contents:
        raise AssertionError(f"{receiver} does not have the committed content")
    return duration_seconds * 1000


def main() -> None:
    """Runs the command line."""
    parser = argparse.ArgumentParser(description="Time two-file handoffs.")
    for name in ["binary", "sender", "receiver"]:
        parser.add_argument(name, type=Path)
    parser.add_argument("--count", type=int, default=300, help="handoffs for each interface")
    arguments = parser.parse_args()
    trees: tuple[Path, Path] = (arguments.sender, arguments.receiver)
    with LeafClient(arguments.sender) as sender, LeafClient(arguments.receiver) as receiver:
        interfaces = {
            "socket API": partial(hand_off_by_socket, sender, receiver),
            "CLI": partial(hand_off_by_command, arguments.binary, *trees),
        }
        samples: dict[str, list[float]] = {name: [] for name in interfaces}
        for _ in range(arguments.count):
            for name, hand_off in interfaces.items():
                samples[name].append(time_handoff(hand_off, *trees))
    for name, milliseconds in samples.items():
        percentiles = statistics.quantiles(milliseconds, n=100, method="inclusive")
        print(f"{name}: median {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms")


if __name__ == "__main__":
    main()
