"""Tests weir_client.py against the cluster whose client.toml is named by WEIR_CLIENT_CONFIG."""

import http.client
import json
import os
import time
import unittest
from dataclasses import replace
from itertools import islice
from pathlib import Path
from unittest.mock import patch

from weir_client import MAX_ATTEMPT_COUNT, Client, WeirError

CHUNKED_FILE_SIZE_BYTES = 5 << 20


class ClientTest(unittest.TestCase):
    """Each test writes to a branch of its own."""

    def setUp(self) -> None:
        self.client = Client.load(Path(os.environ["WEIR_CLIENT_CONFIG"]))

    def test_pushed_files_are_readable_on_another_hub(self) -> None:
        files = {"src/naïve file?.txt": b"text\n", "large.bin": os.urandom(CHUNKED_FILE_SIZE_BYTES)}
        result = self.client.push_files(files, "handoff", "Add two files")
        self.assertEqual(result["state"], "visible")
        self.assertGreaterEqual(len(result["acknowledged_by"]), 2)
        other_client = replace(self.client, hub_index=1)
        for path, content in files.items():
            self.assertEqual(other_client.read_file(result["id"], path), content)

    def test_only_a_new_credential_is_refused_unless_it_is_allowed(self) -> None:
        content = b"token = ghp_" + b"a7" * 18 + b"\n"
        with self.assertRaisesRegex(WeirError, "credentials_found: .env has"):
            self.client.push_files({".env": content}, "credentials", "Add")
        allowing_client = replace(self.client, allow_credentials=True)
        allowing_client.push_files({".env": content}, "credentials", "Add")
        content += b"debug = true\n"
        manifest_id = self.client.push_files({".env": content}, "credentials", "Edit")["id"]
        self.assertEqual(self.client.read_file(manifest_id, ".env"), content)

    def test_executable_file_keeps_its_mode(self) -> None:
        manifest_id = self.client.push_files({"a": b"1"}, "modes", "Add", frozenset("a"))["id"]
        files = self.client.list_records(f"/v1/manifests/{manifest_id}/files", "files")
        self.assertEqual([file["mode"] for file in files], ["executable"])

    def test_second_push_keeps_the_files_of_the_first(self) -> None:
        self.client.push_files({"a": b"1"}, "chain", "First")
        manifest_id = self.client.push_files({"b": b"2"}, "chain", "Second")["id"]
        files = self.client.list_records(f"/v1/manifests/{manifest_id}/files", "files", limit="1")
        self.assertEqual([file["path"] for file in files], ["a", "b"])

    def test_push_does_not_take_its_parent_from_a_hub_that_is_not_serving(self) -> None:
        first_id = self.client.push_files({"a": b"1"}, "stale", "First")["id"]
        replace(self.client, hub_index=1).read_file(first_id, "a")
        send_once = self.client.send_once

        def send_request(method: str, target: str, body: bytes | None) -> http.client.HTTPResponse:
            if self.client.hub_index != 0:
                return send_once(method, target, body)
            if method != "GET" or target == "/healthz":
                raise WeirError({"code": "unavailable", "message": "full", "retryable": True})
            return send_once(method, target.replace("stale", "absent"), body)

        with patch.object(self.client, "send_once", send_request):
            second_id = self.client.push_files({"b": b"2"}, "stale", "Second")["id"]
        self.assertEqual(self.client.read_file(second_id, "a"), b"1")

    def test_first_stream_is_retried_until_a_majority_returns(self) -> None:
        manifest_id = self.client.push_files({"a": b"1"}, "outage", "First")["id"]
        send_once = self.client.send_once
        errors: list[Exception] = [ConnectionRefusedError()] * (2 * MAX_ATTEMPT_COUNT)
        errors.append(WeirError({"code": "unavailable", "message": "", "retryable": True}))

        def send_request(method: str, target: str, body: bytes | None) -> http.client.HTTPResponse:
            if errors:
                raise errors.pop()
            return send_once(method, target, body)

        with patch.object(self.client, "send_once", send_request), patch("time.sleep"):
            events = self.client.follow_events("start")
            self.assertIn(manifest_id, (event["id"] for event in events))

    def test_branch_that_has_only_a_fork_names_no_commit(self) -> None:
        with patch.object(self.client, "list_records", return_value=[{"id": "", "fork": True}]):
            self.assertIsNone(self.client.resolve_branch("refused"))

    def test_push_to_a_landed_branch_continues_from_its_commit(self) -> None:
        root_id = self.client.push_files({"base": b""}, "main", "Root")["id"]
        task = {"parents": [root_id], "baseline": root_id, "branch": "task", "author": "agent"}
        task |= {"time": "2027-01-08T09:30:00Z", "message": "Task", "entries": []}
        task_id = self.client.request_json("POST", "/v1/manifests", json.dumps(task).encode())["id"]
        body = json.dumps({"source": task_id, "branch": "main"}).encode()
        self.client.request_json("POST", "/v1/landings", body)
        while list(self.client.list_records("/v1/leaves", "leaves", branch="task", open="true")):
            time.sleep(0.05)
        next_id = self.client.push_files({"next": b""}, "task", "Next")["id"]
        manifest = self.client.request_json("GET", f"/v1/manifests/{next_id}")
        self.assertEqual(manifest["parents"], [task_id])

    def test_events_list_parents_before_children(self) -> None:
        expected_ids = [
            self.client.push_files({"counter": bytes([index])}, "events", "Count")["id"]
            for index in range(3)
        ]
        events = replace(self.client, hub_index=2).follow_events("start")
        event_ids = (event["id"] for event in events if event["branch"] == "events")
        self.assertEqual(list(islice(event_ids, 3)), expected_ids)

    def test_invalid_path_is_not_retryable(self) -> None:
        with self.assertRaises(WeirError) as context:
            self.client.push_files({"../outside": b""}, "invalid", "Invalid path")
        self.assertEqual(context.exception.code, "invalid_path")
        self.assertFalse(context.exception.retryable)

    def test_cut_off_response_is_retried_at_another_hub(self) -> None:
        manifest_id = self.client.push_files({"a": b"whole"}, "retry", "Add")["id"]
        read_body = http.client.HTTPResponse.read

        def read_or_fail(response: http.client.HTTPResponse) -> bytes:
            if self.client.hub_index == 0:
                raise http.client.IncompleteRead(b"wh")
            return read_body(response)

        with patch.object(http.client.HTTPResponse, "read", read_or_fail):
            self.assertEqual(self.client.read_file(manifest_id, "a"), b"whole")
