"""A small CI runner for weir, which uses only tar and the Python standard library (3.11 or later).

It runs COMMAND on each open head, and records the result as the check NAME. It does the same for
the newest tips of the branch, because commits that pass separately can fail together. That moves
`main@passed`. If a tip fails, it finds the landings that break it, and reverts them. COMMAND is
other people's code: run it in a sandbox that cannot read TREE or CLIENT_TOML.

Usage: python3 ci_runner.py CLIENT_TOML TREE [--check NAME] [--branch NAME] [--jobs N]
           [--tips-only] -- COMMAND...

CLIENT_TOML has a token from `weir token create --check NAME`. TREE is a clone of it, for reverts.
"""

import argparse
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from queue import SimpleQueue

from ci_repair import REVERT_PREFIX, Branch, Repair
from ci_tester import POLL_INTERVAL_SECONDS, Tester, print_event
from weir_client import Client, parse_events


@dataclass
class HeadFollower:
    """Gives each open head a result."""

    branch: Branch
    tester: Tester
    job_count: int
    start_thread: Callable[[Callable[[], None]], None]
    running_ids: set[str] = field(default_factory=set)

    def follow_heads(self) -> None:
        """Checks the present open heads, and then each new one."""
        client = self.branch.client
        free_jobs = threading.Semaphore(self.job_count)
        # The cursor precedes the listing, so no commit falls between the two.
        open_stream = partial(client.send_once, "GET", "/v1/events", None)
        with client.run_with_retries(open_stream) as response:
            cursor = next(parse_events(response))["id"]
        self.check_heads(free_jobs)
        for manifest in client.follow_events(cursor):
            if not manifest["closed"]:
                # After a retry, requests go to another hub than the one that sent the event.
                client.request_bytes("GET", f"/v1/manifests/{manifest['id']}?wait_seconds=10")
                self.check_heads(free_jobs, branch=manifest["branch"])

    def check_heads(self, free_jobs: threading.Semaphore, **filters: str) -> None:
        """Starts to check the open heads that match `filters`, other than tips and reverts."""
        for head in self.branch.client.list_records("/v1/leaves", "leaves", open="true", **filters):
            is_tip = head["branch"] == self.branch.name and not head["fork"]
            is_revert = head["branch"].startswith(REVERT_PREFIX)
            if not is_tip and not is_revert and head["id"] not in self.running_ids:
                free_jobs.acquire()
                self.running_ids.add(head["id"])
                self.start_thread(partial(self.check_head, head["id"], free_jobs))

    def check_head(self, head_id: str, free_jobs: threading.Semaphore) -> None:
        """Records a result on the head, unless it has a final one."""
        if self.tester.get_state(head_id) in {None, "pending"}:
            self.tester.record_result(head_id, "pending")
            self.tester.check_commit(head_id, "head")
        self.running_ids.remove(head_id)
        free_jobs.release()


def follow_tips(branch: Branch, tester: Tester, tree: Path, job_count: int) -> None:
    """Tests up to `job_count` tips at once, and repairs a failure that follows a passing tip."""
    executor = ThreadPoolExecutor(job_count)
    tests: deque[tuple[str, Future[bool]]] = deque()
    cancel = threading.Event()
    record = branch.get_record()
    passed_id, started_id = record.get("passed_tip"), None
    if passed_id is None and (started_id := record.get("tip")):
        passed_id = started_id if tester.check_commit(started_id, "tip") else None
    print_event(f"following {branch.name}")
    start_time = 0.0
    while True:
        record = branch.get_record()
        # An earlier process was killed during its repair.
        if tester.token_name is not None and record.get("paused_by") == tester.token_name:
            branch.set_pause(False)
        # Even intervals leave the fewest landings between two results.
        is_due = time.monotonic() - start_time >= tester.duration_seconds / job_count
        if record.get("tip") not in {None, started_id} and len(tests) < job_count and is_due:
            started_id, start_time = record["tip"], time.monotonic()
            test = executor.submit(tester.check_commit, started_id, "tip", cancel)
            tests.append((started_id, test))
        while tests and tests[0][1].done():
            tip_id, test = tests.popleft()
            if test.result():
                passed_id = tip_id
            elif passed_id is not None:
                cancel.set()
                cancel, started_id = threading.Event(), None
                tests.clear()
                repair = Repair(branch, tester, tree, executor, job_count, [passed_id])
                passed_id = started_id = repair.run(tip_id)
        time.sleep(POLL_INTERVAL_SECONDS)


def main() -> None:
    """Runs until any thread fails. After a restart it checks the heads that it has missed."""
    parser = argparse.ArgumentParser(description="Check commits, and revert bad landings.")
    parser.add_argument("config", type=Path, help="the path of client.toml")
    parser.add_argument("tree", type=Path, help="a working tree with a running daemon")
    parser.add_argument("command", nargs="+")
    parser.add_argument("--check", default="ci")
    parser.add_argument("--branch", default="main")
    parser.add_argument("--jobs", type=int, default=16, help="tips, and heads, to test at once")
    parser.add_argument("--tips-only", action="store_true", help="do not test open heads")
    parser.add_argument("--timeout", type=float, default=3600, help="seconds for one COMMAND")
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error(f"--jobs is {arguments.jobs}, and must be at least 1")
    errors: SimpleQueue[Exception] = SimpleQueue()

    def start_thread(work: Callable[[], None]) -> None:
        def run_until_error() -> None:
            try:
                work()
            except Exception as error:
                errors.put(error)

        threading.Thread(target=run_until_error, daemon=True).start()

    client = Client.load(arguments.config)
    branch = Branch(client, arguments.branch)
    create_tester = partial(Tester, client, arguments.check, arguments.command, arguments.timeout)
    start_thread(partial(follow_tips, branch, create_tester(), arguments.tree, arguments.jobs))
    if not arguments.tips_only:
        follower = HeadFollower(branch, create_tester(), arguments.jobs, start_thread)
        start_thread(follower.follow_heads)
    raise errors.get()


if __name__ == "__main__":
    main()
