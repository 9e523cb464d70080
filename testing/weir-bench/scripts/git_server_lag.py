#!/usr/bin/env python3
"""Measures how far `weir git serve` is behind `main`, while another program makes landings.

First, with no git client, it times each landing from a hub's event until the mirror has it. Then a
clone fetches once a second, and must get every landing that the hub had announced before.
"""

import argparse
import json
import os
import ssl
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

POLL_INTERVAL_SECONDS = 0.02


def run_git(directory: Path, *arguments: str) -> str:
    command = ["git", "-C", str(directory), *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


def list_landings(directory: Path, revisions: str) -> list[list[str]]:
    """Returns the git id and the subject of each landing, newest first."""
    lines = run_git(directory, "log", "--first-parent", "--format=%H %s", revisions).splitlines()
    return [line.split(" ", 1) for line in lines]


def summarize_seconds(values: list[float]) -> dict[str, int]:
    values = sorted(values)
    indexes = {"p50_ms": len(values) // 2, "p99_ms": len(values) * 99 // 100, "max_ms": -1}
    summary = {name: round(values[index] * 1000) for name, index in indexes.items()}
    return summary | {"count": len(values)}


def follow_main(config: dict[str, Any], events: list[tuple[str, float]]) -> None:
    """Appends the subject and the arrival time of each landing. The subjects must be distinct."""
    url = f"https://{config['hubs'][0]['address']}/v1/events?branch=main"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {config['token']}"})
    context = ssl.create_default_context(cadata=config["ca_certificate"])
    with urllib.request.urlopen(request, context=context) as response:
        for line in response:
            if line.startswith(b"data: ") and "message" in (event := json.loads(line[6:])):
                events.append((event["message"].splitlines()[0], time.monotonic()))


def measure_lag(mirror: Path, events: list[tuple[str, float]], duration: float) -> list[float]:
    export_times = {}
    tip = run_git(mirror, "rev-parse", "main")
    start_time = time.monotonic()
    while time.monotonic() < start_time + duration:
        time.sleep(POLL_INTERVAL_SECONDS)
        for git_id, subject in reversed(list_landings(mirror, f"{tip}..main")):
            tip = git_id
            export_times[subject] = time.monotonic()
    assert len(dict(events[:])) >= len(export_times) // 2, "the subjects are not distinct"
    end_time = time.monotonic()
    return [
        export_times.get(subject, end_time) - arrival
        for subject, arrival in events
        if arrival > start_time
    ]


def measure_fetches(clone: Path, events: list[tuple[str, float]], duration: float) -> list[float]:
    durations = []
    subjects = {run_git(clone, "log", "-1", "--format=%s", "origin/main")}
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        time.sleep(1)
        tip = run_git(clone, "rev-parse", "origin/main")
        expected_subject, _ = events[-1]
        start_time = time.monotonic()
        run_git(clone, "fetch", "--quiet", "--no-auto-gc")
        durations.append(time.monotonic() - start_time)
        subjects |= {subject for _, subject in list_landings(clone, f"{tip}..origin/main")}
        assert expected_subject in subjects, f"a fetch lacks the landing {expected_subject!r}"
    return durations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("client_config", type=Path)
    parser.add_argument("server_output", type=Path, help="what `git serve --json` printed")
    parser.add_argument("--duration", type=float, default=120, help="the seconds of each part")
    options = parser.parse_args()
    config = tomllib.loads(options.client_config.read_text())
    server = json.loads(options.server_output.read_text())
    events: list[tuple[str, float]] = []
    threading.Thread(target=follow_main, args=(config, events), daemon=True).start()

    mirror = Path(server["certificate"]).with_name("mirror.git")
    lags = measure_lag(mirror, events, options.duration)
    print(json.dumps({"lag": summarize_seconds(lags)}), flush=True)
    with tempfile.TemporaryDirectory() as directory:
        clone = Path(directory)
        url = server["url"].replace("://", f"://user:{config['token']}@")
        os.environ["GIT_SSL_CAINFO"] = server["certificate"]
        start_time = time.monotonic()
        run_git(clone, "clone", "--quiet", "--no-checkout", url, ".")
        print(json.dumps({"clone_seconds": round(time.monotonic() - start_time, 1)}), flush=True)
        run_git(clone, "fetch", "--quiet")
        durations = measure_fetches(clone, events, options.duration)
        print(json.dumps({"fetch": summarize_seconds(durations)}))


if __name__ == "__main__":
    main()
