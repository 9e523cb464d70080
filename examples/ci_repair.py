"""The part of ci_runner.py that finds the landings which break a branch, and reverts them."""

import json
import secrets
import time
from collections.abc import Callable
from concurrent.futures import Executor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from http.client import HTTPException
from pathlib import Path

from ci_tester import Tester, print_event
from weir_client import RETRY_DELAY_SECONDS, Client, JsonObject, WeirError
from weir_socket_client import LeafClient

# Begins the name of each branch on which a repair commits.
REVERT_PREFIX = "revert/"
# With more culprits than this, the cause is more likely the command or its machine.
MAX_CULPRIT_COUNT = 10


def repeat_until_final(
    request: Callable[[], JsonObject], handle_retry: Callable[[WeirError], None] | None = None
) -> JsonObject:
    """Repeats `request` until its result is not a retryable error, each of which it reports."""
    while True:
        try:
            return request()
        except WeirError as error:
            if not error.retryable:
                raise
            if handle_retry:
                handle_retry(error)
        time.sleep(RETRY_DELAY_SECONDS)


@dataclass
class Branch:
    """A protected branch."""

    client: Client
    name: str

    def get_record(self) -> JsonObject:
        """Returns its entry in the list of branches, or an empty one."""
        branches = self.client.request_json("GET", "/v1/branches")["branches"]
        return next((branch for branch in branches if branch["name"] == self.name), {})

    def set_pause(self, is_paused: bool) -> None:
        """Pauses or resumes other tokens' landings."""
        body = json.dumps({"branch": self.name, "paused": is_paused}).encode()
        self.client.request_json("POST", "/v1/pauses", body)
        print_event(f"{'paused' if is_paused else 'resumed'} {self.name}")

    def land_commit(
        self, source_id: str, handle_retry: Callable[[WeirError], None] | None = None
    ) -> str:
        """Returns the id of the landing. `handle_retry` gets each retryable refusal."""
        body = json.dumps({"branch": self.name, "source": source_id}).encode()
        request = partial(self.client.request_json, "POST", "/v1/landings", body)
        while True:
            # A long pause uses up the client's attempts, and the last may be at a stopped hub.
            with suppress(OSError, HTTPException):
                return str(repeat_until_final(request, handle_retry)["id"])


@dataclass
class Repair:
    """Makes a branch pass again.

    A commit of the mainline is tested without the culprits that are known so far, so that one
    failure does not hide the next.
    """

    branch: Branch
    tester: Tester
    tree: Path
    executor: Executor
    job_count: int
    # The first-parent chain, from a commit that has passed.
    mainline: list[str]
    # The index of each culprit in `mainline`, with that of the landing of its revert.
    culprits: dict[int, int | None] = field(default_factory=dict)
    # The commit that reverts some culprits on a commit of the mainline.
    reverts: dict[tuple[str, ...], str] = field(default_factory=dict)
    is_paused: bool = False

    def run(self, failed_id: str) -> str | None:
        """Returns a tip that has passed, or None if the failure is left to a person."""
        try:
            return self.revert_culprits(self.extend_mainline(failed_id))
        except WeirError as error:
            print_event(f"cannot repair {self.branch.name}: {error}")
            return None
        finally:
            self.resume_branch()
            for revert_id in self.reverts.values():
                self.run_operation("close", revision=revert_id, push=True)

    def revert_culprits(self, last_index: int) -> str | None:
        """As `run`. The first round repeats the failure, and each later one has the newest tip."""
        passed_index = 0
        while len(self.culprits) <= MAX_CULPRIT_COUNT:
            last_id, revert_id = self.mainline[last_index], self.build_commit(last_index)
            # The jobs that these two leave idle begin the search that follows if both fail.
            last_ids = {last_id, revert_id}
            bounds, has_passed = self.narrow_bounds((passed_index, last_index), last_ids)
            # The failure has not repeated, or its revert or a fix has landed.
            if has_passed[last_id]:
                return last_id
            if has_passed[revert_id]:
                landing_index = self.land_revert(revert_id)
                # With no landing in between, it has the files that have just passed.
                if landing_index == last_index + 1:
                    self.tester.record_result(self.mainline[landing_index], "passed")
                    return self.mainline[landing_index]
                passed_index = last_index
            elif passed_index == last_index:
                break
            else:
                # New failures may be landing faster than they are found.
                if self.culprits:
                    self.pause_branch()
                while bounds[1] - bounds[0] > 1:
                    bounds, _ = self.narrow_bounds(bounds, set())
                passed_index = bounds[1]
                self.culprits[passed_index] = None
                print_event(f"culprit {self.mainline[passed_index]}")
            self.extend_mainline(self.branch.get_record()["tip"])
            last_index = len(self.mainline) - 1
        print_event(f"cannot repair {self.branch.name}: it fails without its culprits")
        return None

    def narrow_bounds(
        self, bounds: tuple[int, int], other_ids: set[str]
    ) -> tuple[tuple[int, int], dict[str, bool]]:
        """Tests `other_ids` and, with the remaining jobs, commits that evenly divide `bounds`.

        Those are the indexes of a commit that passes, and of a later one that fails. It returns
        closer ones, and whether each tested commit has passed.
        """
        passed_index, failed_index = bounds
        span = failed_index - passed_index
        part_count = min(span, self.job_count - len(other_ids) + 1)
        indexes = [passed_index + span * part // part_count for part in range(1, part_count)]
        commit_ids = {index: self.build_commit(index) for index in indexes}
        has_passed = self.check_commits([*other_ids, *commit_ids.values()])
        for index in reversed(indexes):
            if has_passed[commit_ids[index]]:
                return (index, failed_index), has_passed
            failed_index = index
        return (passed_index, failed_index), has_passed

    def check_commits(self, commit_ids: list[str]) -> dict[str, bool]:
        """Tests the commits at once, and returns whether each has passed."""

        def check_commit(commit_id: str) -> bool:
            noun = "tip" if commit_id in self.mainline else "revert"
            return self.tester.check_commit(commit_id, noun)

        unique_ids = list(dict.fromkeys(commit_ids))
        return dict(zip(unique_ids, self.executor.map(check_commit, unique_ids), strict=True))

    def extend_mainline(self, tip_id: str) -> int:
        """Adds the commits up to `tip_id`, and returns its index. An older tip has the index 0."""
        query = {"start": tip_id, "exclude": self.mainline[-1], "first_parent": "true"}
        commits = self.branch.client.list_records("/v1/timeline", "manifests", **query)
        self.mainline += reversed([commit["id"] for commit in commits])
        return self.mainline.index(tip_id) if tip_id in self.mainline else 0

    def build_commit(self, index: int) -> str:
        """Returns a pushed commit with the files of `mainline[index]`, but without any culprit."""
        commit_id = self.mainline[index]
        culprit_ids = [
            self.mainline[culprit_index]
            for culprit_index, revert_index in self.culprits.items()
            if culprit_index <= index and (revert_index is None or index < revert_index)
        ]
        if not culprit_ids:
            return commit_id
        key = (commit_id, *culprit_ids)
        if key not in self.reverts:
            branch = f"{REVERT_PREFIX}{secrets.token_hex(6)}"
            self.run_operation("checkout", revision=commit_id, new_branch=branch, force=True)
            try:
                revert = self.run_operation("revert", revisions=culprit_ids, push=True)
            except WeirError as error:
                if error.code == "nothing_to_commit":
                    return commit_id
                if error.code == "merge_conflict":
                    self.run_operation("abort_merge")
                raise
            self.reverts[key] = revert["id"]
        return self.reverts[key]

    def land_revert(self, revert_id: str) -> int:
        """Lands the revert of the remaining culprits, and returns the landing's index."""
        is_waiting = False

        def handle_retry(error: WeirError) -> None:
            nonlocal is_waiting
            # Another required check, such as a review, may take hours.
            if error.code == "checks_pending" and not is_waiting:
                is_waiting = True
                print_event(f"waiting for checks on {revert_id}: {error}")
                self.resume_branch()

        landing_index = self.extend_mainline(self.branch.land_commit(revert_id, handle_retry))
        self.resume_branch()
        self.reverts = {key: value for key, value in self.reverts.items() if value != revert_id}
        for index, revert_index in self.culprits.items():
            if revert_index is None:
                self.culprits[index] = landing_index
                print_event(f"reverted {self.mainline[index]}")
        return landing_index

    def pause_branch(self) -> None:
        """Pauses the branch if the token may, which needs the check to be a tip check."""
        try:
            if not self.is_paused:
                self.branch.set_pause(True)
                self.is_paused = True
        except WeirError as error:
            print_event(f"cannot pause {self.branch.name}: {error}")

    def resume_branch(self) -> None:
        """Ends this repair's pause, if it has one."""
        if self.is_paused:
            self.branch.set_pause(False)
            self.is_paused = False

    def run_operation(self, operation: str, **parameters: str | bool | list[str]) -> JsonObject:
        """Runs an operation in the tree."""

        def send_request() -> JsonObject:
            with LeafClient(self.tree, author="ci") as leaf:
                return leaf.run_operation(operation, timeout_seconds=None, **parameters)

        return repeat_until_final(send_request)
